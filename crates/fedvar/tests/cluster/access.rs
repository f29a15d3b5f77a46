//! Tokens, roles and the access rules of datasets.

use std::collections::BTreeSet;

use fedvar_cluster::ClusterOptions;
use serde_json::{Value, json};

use crate::harness::wait_until;
use crate::http_fixture::{NO_BODY, Session, build_dataset_body, start_with_two_sites};

/// The expected statuses for the query's owner, another researcher, the stewards of `s2` and of `s1`, and an admin.
type Statuses = [u16; 5];

const fn allow_all(status: u16) -> Statuses {
    [status; 5]
}

const fn allow_steward(status: u16) -> Statuses {
    [403, 403, 403, status, status]
}

const fn allow_admin(status: u16) -> Statuses {
    [403, 403, 403, 403, status]
}

/// Another user cannot tell a query from one that does not exist.
const ALLOW_OWNER: Statuses = [200, 404, 404, 404, 200];

/// The operations that need no token, and their status without a body or a provider.
const OPEN_OPERATIONS: [(&str, u16); 5] = [
    ("GET /healthz", 200),
    ("GET /readyz", 200),
    ("GET /sign-in", 200),
    ("GET /sign-in/authorization", 422),
    ("POST /sign-in/token", 400),
];

/// Returns each operation of the OpenAPI document as `METHOD PATH`, and whether it declares that it is open.
async fn list_operations(session: &Session) -> Vec<(String, bool)> {
    let document = session.with_token(None).fetch_document("GET /openapi.json", NO_BODY).await;
    let paths = document["paths"].as_object().unwrap().iter();
    let operations =
        paths.flat_map(|(path, methods)| methods.as_object().unwrap().iter().map(move |entry| (path, entry)));
    let describe = |(path, (method, operation)): (_, (&String, &Value))| {
        (format!("{} {path}", method.to_uppercase()), operation.get("security").is_some())
    };
    operations.map(describe).collect()
}

fn fill_path(operation: &str, value: &str) -> String {
    operation.replace("{id}", value).replace("{address}", value)
}

#[tokio::test(flavor = "multi_thread")]
async fn every_route_refuses_a_missing_unknown_expired_or_revoked_token() {
    let (test, _sites) = start_with_two_sites(ClusterOptions::default()).await;
    let admin = test.get_admin_session(0);
    let expired = admin.create_session(json!({"user": "eve", "role": "admin", "expires_in_s": 1})).await;
    wait_until("the token expires", async || expired.send_request("GET /v1/sites", NO_BODY).await.0 == 401).await;
    expired.assert_refusal("GET /v1/sites", NO_BODY, 401, "expired_token").await;

    let created = admin.fetch_document("POST /v1/tokens", json!({"user": "rob", "role": "admin"})).await;
    let secret = created["token"].as_str().unwrap();
    let revoked = test.get_admin_session(1).with_token(Some(secret));
    let token_list = revoked.fetch_document("GET /v1/tokens", NO_BODY).await.to_string();
    assert!(token_list.contains("rob") && !token_list.contains(secret), "{token_list}");
    admin.fetch_document(&format!("DELETE /v1/tokens/{}", created["id"].as_str().unwrap()), NO_BODY).await;

    let sessions = [revoked, expired, admin.with_token(None), admin.with_token(Some("fedvar_unknown"))];
    let beacon_operations =
        ["GET /beacon/v2/g_variants", "POST /beacon/v2/g_variants", "GET /beacon/v2/datasets", "GET /vlm/match"];
    for (operation, is_open) in
        list_operations(&admin).await.into_iter().chain(beacon_operations.map(|name| (name.into(), false)))
    {
        let open_status = OPEN_OPERATIONS.iter().find(|(name, _)| *name == operation).map(|(_, status)| *status);
        assert_eq!(is_open, open_status.is_some(), "{operation}");
        for session in &sessions {
            let (status, body) = session.send_request(&fill_path(&operation, "s1"), NO_BODY).await;
            assert_eq!(status, open_status.unwrap_or(401), "{operation}: {body}");
        }
    }
    for node in &test.cluster.get_description().nodes {
        assert!(!std::fs::read_to_string(&node.log_path).unwrap().contains(secret));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_route_admits_only_its_roles() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    let admin = test.get_admin_session(0);
    let sessions = [
        admin.create_session(json!({"user": "alice"})).await,
        admin.create_session(json!({"user": "bob"})).await,
        admin.create_session(json!({"user": "sam", "role": "steward", "site": "s2"})).await,
        admin.create_session(json!({"user": "sue", "role": "steward", "site": "s1"})).await,
        test.get_admin_session(1),
    ];
    let get_id = |document: Value| document["id"].as_str().unwrap().to_owned();
    let query = &get_id(sessions[0].query_variant("records").await);
    let admin_query = &get_id(admin.query_variant("records").await);
    let token = &get_id(admin.fetch_document("POST /v1/tokens", json!({"user": "tom"})).await);
    let query_body = json!({"kind": "exists", "assembly": "test", "region": "chr1"});
    let watch_body = json!({"query": {"kind": "count", "assembly": "test", "region": "chr1"}});
    let watch = &get_id(sessions[0].fetch_document("POST /v1/watches", watch_body.clone()).await);
    let admin_watch = &get_id(admin.fetch_document("POST /v1/watches", watch_body.clone()).await);
    let site_body = json!({"url": sites[0].server.get_url(), "max_concurrent_reads": 300, "max_read_duration_s": 2});
    // Another site's address is a listener of this test that is not a node.
    let unknown_node = &sites[1].server.get_address().to_string();
    let cases: &[(&str, &str, Value, Statuses)] = &[
        ("POST /v1/queries", "", query_body, allow_all(200)),
        ("GET /v1/queries/{id}", query, NO_BODY, ALLOW_OWNER),
        ("GET /v1/queries/{id}/summary", query, NO_BODY, ALLOW_OWNER),
        ("GET /v1/queries/{id}/records", query, NO_BODY, ALLOW_OWNER),
        ("GET /v1/queries/{id}/export?format=tsv", query, NO_BODY, ALLOW_OWNER),
        ("POST /v1/watches", "", watch_body, allow_all(201)),
        ("GET /v1/watches", "", NO_BODY, allow_all(200)),
        ("GET /v1/watches?owner=alice", "", NO_BODY, [200, 403, 403, 403, 200]),
        ("GET /v1/watch-events", "", NO_BODY, allow_all(200)),
        ("GET /v1/watches/{id}", watch, NO_BODY, ALLOW_OWNER),
        ("GET /v1/watches/{id}/events", watch, NO_BODY, ALLOW_OWNER),
        ("DELETE /v1/watches/{id}", admin_watch, NO_BODY, [404, 404, 404, 404, 204]),
        ("DELETE /v1/watches/{id}", watch, NO_BODY, [204, 404, 404, 404, 404]),
        ("GET /v1/names", "", NO_BODY, allow_all(200)),
        ("POST /v1/lists?kind=variants", "", json!("chr1:100:A:G"), allow_all(200)),
        ("POST /v1/annotations?assembly=test", "", json!("chr1:100:A:G"), allow_all(200)),
        ("POST /v1/annotations/check?assembly=test", "", json!({"allele_count": 1}), allow_all(204)),
        ("DELETE /v1/queries/{id}", query, NO_BODY, ALLOW_OWNER),
        ("GET /v1/identity", "", NO_BODY, allow_all(200)),
        ("POST /v1/tokens", "", json!({"user": "new"}), allow_admin(200)),
        ("GET /v1/tokens", "", NO_BODY, allow_admin(200)),
        ("GET /v1/tokens/{id}", token, NO_BODY, allow_admin(200)),
        ("DELETE /v1/tokens/{id}", token, NO_BODY, allow_admin(204)),
        ("PUT /v1/assemblies/{id}", "other", json!({"allow_missing_reference": true}), allow_admin(201)),
        ("GET /v1/assemblies", "", NO_BODY, allow_all(200)),
        ("GET /v1/assemblies/{id}", "other", NO_BODY, allow_all(200)),
        ("GET /v1/assemblies/{id}/examples", "other", NO_BODY, allow_all(200)),
        ("GET /v1/assemblies/{id}/genes?name=A", "other", NO_BODY, allow_all(404)),
        ("DELETE /v1/assemblies/{id}", "other", NO_BODY, allow_admin(204)),
        ("PUT /v1/columns/{id}", "age", json!({"type": "number"}), allow_admin(201)),
        ("GET /v1/columns", "", NO_BODY, allow_all(200)),
        ("GET /v1/columns/{id}", "age", NO_BODY, allow_all(200)),
        ("GET /v1/columns/{id}/terms?search=a", "age", NO_BODY, allow_all(404)),
        ("DELETE /v1/columns/{id}", "age", NO_BODY, allow_admin(204)),
        ("PUT /v1/sites/{id}", "s1", site_body, allow_steward(200)),
        ("PATCH /v1/sites/{id}", "s1", json!({"cache_ttl_s": 5}), allow_steward(200)),
        ("GET /v1/sites", "", NO_BODY, allow_all(200)),
        ("GET /v1/sites/{id}", "s1", NO_BODY, allow_all(200)),
        ("GET /v1/sites/{id}/audit", "s1", NO_BODY, allow_steward(200)),
        ("PUT /v1/datasets/{id}", "d1", build_dataset_body("s1", &["two.vcf.gz"]), allow_steward(200)),
        ("POST /v1/datasets/{id}/estimate", "d1", build_dataset_body("s1", &["two.vcf.gz"]), allow_steward(200)),
        // The steward of `s2` cannot take the ID of another site's dataset.
        ("PUT /v1/datasets/{id}", "d2", build_dataset_body("s1", &["one.vcf.gz"]), allow_admin(200)),
        ("GET /v1/datasets", "", NO_BODY, allow_all(200)),
        ("GET /v1/datasets/{id}", "d1", NO_BODY, allow_all(200)),
        ("DELETE /v1/datasets/{id}", "d1", NO_BODY, [403, 403, 403, 204, 404]),
        ("GET /v1/status", "", NO_BODY, [403, 403, 200, 200, 200]),
        ("GET /metrics", "", NO_BODY, allow_admin(200)),
        ("GET /metrics/workers", "", NO_BODY, allow_admin(200)),
        ("GET /v1/backup", "", NO_BODY, allow_admin(200)),
        ("PUT /v1/backup", "", json!("not a backup"), allow_admin(400)),
        ("PUT /v1/coordinators/{address}", unknown_node, json!({"role": "?"}), allow_admin(400)),
        ("DELETE /v1/coordinators/{address}", unknown_node, NO_BODY, allow_admin(422)),
        ("POST /v1/coordinators/{address}/lost", unknown_node, NO_BODY, allow_admin(422)),
        ("DELETE /v1/users/{id}", "nobody", NO_BODY, allow_admin(404)),
        ("POST /v1/workers/{address}/drain", unknown_node, NO_BODY, allow_admin(404)),
        ("GET /v1/queries", "", NO_BODY, allow_all(200)),
        ("DELETE /v1/queries/{id}/records", admin_query, NO_BODY, [404, 404, 404, 404, 204]),
        ("DELETE /v1/queries/{id}/records", query, NO_BODY, [204, 404, 404, 404, 410]),
        ("GET /v1/sites/{id}/audit/export", "s1", NO_BODY, allow_steward(200)),
        ("GET /v1/audit", "", NO_BODY, allow_admin(200)),
        ("GET /v1/audit/export", "", NO_BODY, allow_admin(200)),
        ("POST /v1/backup/steps", "", json!("not a backup"), allow_admin(400)),
        ("POST /v1/backup/audit/gap", "", NO_BODY, allow_admin(204)),
        ("POST /v1/backup/audit", "", json!("not a backup"), allow_admin(422)),
        ("POST /v1/recovery/confirm", "", NO_BODY, allow_admin(409)),
        ("POST /v1/sites/{id}/check", "s1", json!({"path": "one.vcf.gz"}), allow_steward(200)),
        ("POST /v1/workers/{address}/undrain", unknown_node, NO_BODY, allow_admin(404)),
        ("DELETE /v1/sites/{id}", "s2", NO_BODY, allow_admin(204)),
        ("DELETE /v1/sites/{id}/results", "s2", NO_BODY, [403, 403, 401, 403, 204]),
    ];
    for (operation, id, body, expected_statuses) in cases {
        for (index, session) in sessions.iter().enumerate() {
            let (status, document) = session.send_request(&fill_path(operation, id), body.clone()).await;
            assert_eq!(status, expected_statuses[index], "{operation} as session {index}: {document}");
        }
    }
    sessions[2].assert_refusal("GET /v1/identity", NO_BODY, 401, "revoked").await;

    let tested_operations: BTreeSet<_> =
        cases.iter().filter_map(|case| case.0.split('?').next()).chain(OPEN_OPERATIONS.map(|(name, _)| name)).collect();
    for (operation, _) in list_operations(&admin).await {
        assert!(tested_operations.contains(operation.as_str()), "{operation} has no case");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn researcher_sees_no_location_and_withheld_data_is_never_absent() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    let admin = test.get_admin_session(0);
    let researcher = admin.create_session(json!({"user": "alice"})).await;
    let member = admin.create_session(json!({"user": "bob", "groups": ["cardiology"]})).await;
    let other_steward = admin.create_session(json!({"user": "sam", "role": "steward", "site": "s2"})).await;
    let address = sites[0].server.get_address().to_string();
    for route in ["GET /v1/sites", "GET /v1/sites/s1", "GET /v1/datasets/d1"] {
        let reveals_location =
            |document: Value| [&address, ".vcf.gz"].iter().any(|text| document.to_string().contains(text));
        assert!(reveals_location(admin.fetch_document(route, NO_BODY).await), "{route}");
        assert!(!reveals_location(researcher.fetch_document(route, NO_BODY).await), "{route}");
        assert!(!reveals_location(other_steward.fetch_document(route, NO_BODY).await), "{route}");
    }

    for (id, site, field, value) in
        [("d1", "s1", "groups", json!(["cardiology"])), ("d2", "s2", "max_detail", json!("exists"))]
    {
        let mut body = build_dataset_body(site, &["one.vcf.gz"]);
        body[field] = value;
        admin.fetch_document(&format!("PUT /v1/datasets/{id}"), body).await;
    }
    let result = &researcher.query_variant("exists").await["result"];
    assert_eq!((&result["exists"], &result["sample_count"]), (&json!(true), &json!(2)));
    assert_eq!(result["unconsulted_datasets"], json!([{"id": "d1", "reason": "access_denied"}]));
    let result = &member.query_variant("count").await["result"];
    assert_eq!(result["carrier_count"], 1);
    assert_eq!(result["uncounted_datasets"], json!(["d2"]));
    let result = &researcher.query_variant("count").await["result"];
    assert_eq!(
        json!([result["verdict"], result["carrier_count"], result["sample_count"]]),
        json!(["present", null, 0])
    );
    admin.fetch_document("DELETE /v1/datasets/d2", NO_BODY).await;
    let body = json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:G"});
    researcher.assert_refusal("POST /v1/queries", body, 422, "no_coverage").await;
}
