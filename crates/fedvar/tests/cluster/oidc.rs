//! JWTs from an OpenID Connect provider that the test serves.

use std::sync::{Arc, Mutex};

use axum::routing::get;
use axum::{Json, Router};
use fedvar_cluster::ClusterOptions;
use fedvar_rpc::CertificateAuthority;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header, get_current_timestamp};
use serde_json::{Value, json};

use crate::harness::wait_until;
use crate::http_fixture::{NO_BODY, build_dataset_body, start_with_two_sites};

struct SigningKey {
    id: &'static str,
    key: EncodingKey,
}

impl SigningKey {
    fn generate(id: &'static str) -> Self {
        let key_pem = CertificateAuthority::generate().unwrap().identity.key_pem;
        Self { id, key: EncodingKey::from_ec_pem(key_pem.as_bytes()).unwrap() }
    }

    fn build_key_set(&self) -> Value {
        let mut jwk = Jwk::from_encoding_key(&self.key, Algorithm::ES384).unwrap();
        jwk.common.key_id = Some(self.id.into());
        json!({"keys": [jwk]})
    }

    fn sign_claims(&self, algorithm: Algorithm, claims: &Value) -> String {
        jsonwebtoken::encode(&Header { kid: Some(self.id.into()), ..Header::new(algorithm) }, claims, &self.key)
            .unwrap()
    }
}

/// Returns the issuer URL of a provider that publishes `key_set`.
async fn start_provider(key_set: Arc<Mutex<Value>>) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let issuer = format!("http://{}", listener.local_addr().unwrap());
    let discovery = Json(json!({"issuer": issuer, "jwks_uri": format!("{issuer}/keys")}));
    let router = Router::new()
        .route("/.well-known/openid-configuration", get(async || discovery))
        .route("/keys", get(async move || Json(key_set.lock().unwrap().clone())));
    tokio::spawn(axum::serve(listener, router).into_future());
    issuer
}

#[tokio::test(flavor = "multi_thread")]
async fn jwt_is_accepted_only_with_a_published_key_and_valid_claims() {
    let key = SigningKey::generate("first");
    let key_set = Arc::new(Mutex::new(key.build_key_set()));
    let issuer = start_provider(key_set.clone()).await;
    let coordinator_arguments =
        vec![format!("--oidc-issuer={issuer}"), "--oidc-audience=fedvar".into(), "--oidc-role-claim=roles".into()];
    let options = ClusterOptions { coordinators: Some(1), coordinator_arguments, ..ClusterOptions::default() };
    let (test, _sites) = start_with_two_sites(options).await;
    let admin = test.get_admin_session(0);
    let now = get_current_timestamp();
    let claims = json!({"iss": issuer, "aud": "fedvar", "sub": "admin", "exp": now + 3600, "groups": ["cardiology"]});
    let create_session = |key: &SigningKey, changes: Value| {
        let mut claims = claims.as_object().unwrap().clone();
        claims.extend(changes.as_object().unwrap().clone());
        claims.retain(|_, value| !value.is_null());
        admin.with_token(Some(&key.sign_claims(Algorithm::ES384, &claims.into())))
    };

    let researcher = create_session(&key, json!({}));
    let identity = researcher.fetch_document("GET /v1/identity", NO_BODY).await;
    assert_eq!(identity, json!({"user": "oidc:admin", "role": "researcher", "groups": ["cardiology"]}));
    assert_eq!(researcher.query_variant("count").await["result"]["carrier_count"], 2);
    researcher.assert_refusal("GET /v1/tokens", NO_BODY, 403, "admin").await;
    let steward = create_session(&key, json!({"roles": ["other", "steward:s1"]}));
    steward.fetch_document("GET /v1/sites/s1/audit", NO_BODY).await;
    steward.assert_refusal("GET /v1/sites/s2/audit", NO_BODY, 403, "steward").await;
    admin.assert_refusal("POST /v1/tokens", json!({"user": "oidc:admin"}), 400, "prefix").await;

    for changes in [
        json!({"exp": now - 1}),
        json!({"exp": null}),
        json!({"nbf": now + 3000}),
        json!({"aud": "another service"}),
        json!({"aud": null}),
        json!({"iss": "another provider"}),
        json!({"sub": null}),
    ] {
        assert_eq!(
            create_session(&key, changes.clone()).send_request("GET /v1/sites", NO_BODY).await.0,
            401,
            "{changes}"
        );
    }
    for marker in
        [json!({"groups": null, "_claim_names": {"groups": "src1"}}), json!({"groups": null, "hasgroups": true})]
    {
        create_session(&key, marker).assert_refusal("GET /v1/identity", NO_BODY, 401, "above 200 groups").await;
    }
    create_session(&key, json!({"groups": null, "_claim_names": {"address": "src1"}}))
        .fetch_document("GET /v1/identity", NO_BODY)
        .await;
    let unpublished_key = SigningKey::generate("first");
    create_session(&unpublished_key, json!({})).assert_refusal("GET /v1/sites", NO_BODY, 401, "invalid_token").await;
    let symmetric_key = SigningKey { id: "first", key: EncodingKey::from_secret(&[7; 32]).unwrap() };
    let session = admin.with_token(Some(&symmetric_key.sign_claims(Algorithm::HS256, &claims)));
    session.assert_refusal("GET /v1/sites", NO_BODY, 401, "invalid_token").await;

    let next_key = SigningKey::generate("second");
    *key_set.lock().unwrap() = next_key.build_key_set();
    let session = create_session(&next_key, json!({}));
    wait_until("the next key is loaded", async || session.send_request("GET /v1/sites", NO_BODY).await.0 == 200).await;
    researcher.assert_refusal("GET /v1/sites", NO_BODY, 401, "key is unknown").await;

    let replaced_key = SigningKey::generate("second");
    *key_set.lock().unwrap() = replaced_key.build_key_set();
    let next_session = create_session(&replaced_key, json!({}));
    wait_until("the key with the same ID is loaded", async || {
        next_session.send_request("GET /v1/sites", NO_BODY).await.0 == 200
    })
    .await;
    session.assert_refusal("GET /v1/sites", NO_BODY, 401, "signature does not match").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_query_is_refused_to_an_owner_who_has_lost_its_group() {
    let key = SigningKey::generate("first");
    let issuer = start_provider(Arc::new(Mutex::new(key.build_key_set()))).await;
    let coordinator_arguments = vec![format!("--oidc-issuer={issuer}"), "--oidc-audience=fedvar".into()];
    let options = ClusterOptions { coordinators: Some(1), coordinator_arguments, ..ClusterOptions::default() };
    let (test, _sites) = start_with_two_sites(options).await;
    let (admin, mut body) = (test.get_admin_session(0), build_dataset_body("s1", &["one.vcf.gz"]));
    body["groups"] = json!(["cardiology"]);
    admin.fetch_document("PUT /v1/datasets/d1?wait=60", body).await;
    let create_session = |groups: &[&str]| {
        let claims = json!({"iss": issuer, "aud": "fedvar", "sub": "a", "exp": get_current_timestamp() + 3600, "groups": groups});
        admin.with_token(Some(&key.sign_claims(Algorithm::ES384, &claims)))
    };

    let body = json!({"kind": "records", "assembly": "test", "region": "chr1", "wait_for_sites": true});
    let document = create_session(&["cardiology", "choir"]).fetch_document("POST /v1/queries?wait=60", body).await;
    let path = format!("/v1/queries/{}", document["id"].as_str().unwrap());
    for route in [format!("GET {path}"), format!("GET {path}/records"), format!("DELETE {path}")] {
        create_session(&["choir"]).assert_refusal(&route, NO_BODY, 403, "cardiology").await;
        create_session(&["cardiology"]).fetch_document(&route, NO_BODY).await;
    }
}
