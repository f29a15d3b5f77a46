//! Requests that wait, while later ones change the state on which they rest.

use fedvar_cluster::ClusterOptions;
use fedvar_site::{Fault, FaultKind};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::harness::wait_until;
use crate::http_fixture::{NO_BODY, Session, build_dataset_body, copy_dataset, start_with_two_sites};

/// A request that the coordinator has authenticated, and whose body it waits for.
struct DelayedRequest(BufReader<TcpStream>, String);

impl DelayedRequest {
    async fn send_head(session: &Session, route: &str, body: Value) -> Self {
        let socket = TcpStream::connect(session.url.trim_start_matches("http://")).await.unwrap();
        let mut request = Self(BufReader::new(socket), body.to_string());
        let (token, size) = (session.token.as_ref().unwrap(), request.1.len());
        let head = format!(
            "{route} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\nExpect: 100-continue\r\n\
             Content-Length: {size}\r\n\r\n"
        );
        request.0.write_all(head.as_bytes()).await.unwrap();
        assert_eq!(request.read_status().await, 100, "{route}");
        request
    }

    async fn read_status(&mut self) -> u16 {
        let mut lines = (&mut self.0).lines();
        let status_line = lines.next_line().await.unwrap().unwrap();
        while !lines.next_line().await.unwrap().unwrap().is_empty() {}
        status_line.split(' ').nth(1).unwrap().parse().unwrap()
    }

    async fn send_body(mut self) -> u16 {
        self.0.write_all(self.1.as_bytes()).await.unwrap();
        self.read_status().await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn revoked_token_cannot_finish_a_request() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    let admin = test.get_admin_session(0);
    let former_admin = test.get_admin_session(1).create_session(json!({"user": "former", "role": "admin"})).await;
    let mut requests = Vec::new();
    for (route, body) in [
        ("POST /v1/tokens", json!({"user": "former", "role": "admin"})),
        ("PATCH /v1/sites/s1", json!({"paused": true})),
        ("PUT /v1/assemblies/other", json!({"allow_missing_reference": true})),
        ("PUT /v1/datasets/d1", build_dataset_body("s1", &["two.vcf.gz"])),
        ("POST /v1/sites/s1/check", json!({})),
        ("POST /v1/queries", json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:G"})),
    ] {
        requests.push((route, DelayedRequest::send_head(&former_admin, route, body).await));
    }
    // This request has its body, and its validation is throttled until after the revocation.
    let request_count = sites[1].server.get_counters().read_count;
    sites[1].server.set_fault(Some(Fault::from(FaultKind::ServerError))).await;
    let registration =
        former_admin.send_request("PUT /v1/datasets/d2?wait=60", build_dataset_body("s2", &["two.vcf.gz"]));
    let token_id = admin.fetch_document("GET /v1/tokens", NO_BODY).await["tokens"][0]["id"].clone();
    let revoke_token = async {
        wait_until("the validation runs", async || sites[1].server.get_counters().read_count > request_count).await;
        admin.fetch_document(&format!("DELETE /v1/tokens/{}", token_id.as_str().unwrap()), NO_BODY).await;
        sites[1].server.set_fault(None).await;
    };
    assert_eq!(tokio::join!(registration, revoke_token).0.0, 401);
    for (route, request) in requests {
        assert_eq!(request.send_body().await, 401, "{route}");
    }
    assert_eq!(admin.fetch_document("GET /v1/tokens", NO_BODY).await["tokens"], json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn earlier_request_does_not_undo_a_later_one() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    let (first, second) = (test.get_admin_session(0), test.get_admin_session(1));
    let (early_body, late_body) = (copy_dataset(&sites[0], "early.vcf.gz"), copy_dataset(&sites[0], "late.vcf.gz"));
    for wait_s in [60, 0] {
        for later_methods in [&["PUT", "DELETE"][..], &["PUT"], &["PUT"], &["DELETE"]] {
            let route = format!("PUT /v1/datasets/d3?wait={wait_s}");
            let request = DelayedRequest::send_head(&first, &route, early_body.clone()).await;
            for &method in later_methods {
                let (query, body) = if method == "PUT" { ("?wait=60", late_body.clone()) } else { ("", NO_BODY) };
                second.fetch_document(&format!("{method} /v1/datasets/d3{query}"), body).await;
            }
            let expected = second.send_request("GET /v1/datasets/d3", NO_BODY).await;
            assert_eq!(request.send_body().await, 409, "{route} before {later_methods:?}");
            assert_eq!(second.send_request("GET /v1/datasets/d3", NO_BODY).await, expected);
        }
    }

    let assembly = json!({"allow_missing_reference": true});
    let site = json!({"url": "http://127.0.0.1:1/", "max_concurrent_reads": 1, "paused": true});
    for (path, body) in [("/v1/assemblies/other", assembly), ("/v1/sites/other", site)] {
        let request = DelayedRequest::send_head(&first, &format!("PUT {path}"), body.clone()).await;
        second.fetch_document(&format!("PUT {path}"), body).await;
        second.fetch_document(&format!("DELETE {path}"), NO_BODY).await;
        assert_eq!(request.send_body().await, 409, "{path}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn later_registration_replaces_an_earlier_one_that_ends_meanwhile() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    let (admin, route) = (test.get_admin_session(0), "PUT /v1/datasets/d3?wait=60");
    let early_request = DelayedRequest::send_head(&admin, route, copy_dataset(&sites[0], "early.vcf.gz")).await;
    let late_request = DelayedRequest::send_head(&admin, route, copy_dataset(&sites[0], "late.vcf.gz")).await;
    assert_eq!((early_request.send_body().await, late_request.send_body().await), (201, 200));
    assert_eq!(admin.fetch_document("GET /v1/datasets/d3", NO_BODY).await["files"][0]["path"], "late.vcf.gz");
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_registrations_both_succeed() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    let (route, body) = ("PUT /v1/datasets/d1?wait=60", copy_dataset(&sites[0], "copy.vcf.gz"));
    let request = DelayedRequest::send_head(&test.get_admin_session(0), route, body.clone()).await;
    test.get_admin_session(1).fetch_document(route, body).await;
    assert_eq!(request.send_body().await, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_first_registrations_both_succeed_unless_their_people_differ() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    for (id, late_person, expected_status) in [("d3", "A", 200), ("d4", "B", 409)] {
        let (route, mut body) =
            (format!("PUT /v1/datasets/{id}?wait=60"), copy_dataset(&sites[0], &format!("{id}.vcf.gz")));
        (body["name"], body["files"][0]["person"]) = (json!("Lab"), json!("A"));
        let request = DelayedRequest::send_head(&test.get_admin_session(0), &route, body.clone()).await;
        body["files"][0]["person"] = json!(late_person);
        test.get_admin_session(1).fetch_document(&route, body).await;
        assert_eq!(request.send_body().await, expected_status, "{id}");
    }
    sites[0].server.set_fault(Some(Fault::from(FaultKind::ServerError))).await;
    let (route, body) = ("PUT /v1/datasets/d5?wait=0", copy_dataset(&sites[0], "d5.vcf.gz"));
    let request = DelayedRequest::send_head(&test.get_admin_session(0), route, body.clone()).await;
    test.get_admin_session(1).fetch_document(route, body).await;
    assert_eq!(request.send_body().await, 409, "an earlier request must not replace a later validation");
}
