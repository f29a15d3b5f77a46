//! Listing, releasing and erasing results, the quota, and the audit log, as clients see them.

use std::time::Duration;

use fedvar_api::query::QueryState;
use fedvar_client::{Client, ClientError, Method, Request};
use fedvar_cluster::ClusterOptions;
use fedvar_site::Behavior;
use serde_json::{Value, json};

use crate::harness::{TIMEOUT, TestCluster, TestSite, format_vcf, wait_until};

const ROW_COUNT: u64 = 3_000;

async fn start_cluster(coordinator_arguments: &[&str]) -> (TestCluster, [TestSite; 2]) {
    let coordinator_arguments = coordinator_arguments.iter().map(ToString::to_string).collect();
    let test = TestCluster::start_with_options(ClusterOptions {
        workers: Some(1),
        coordinator_arguments,
        ..Default::default()
    })
    .await;
    test.add_assembly("test", None).await;
    let sites = [test.add_site("s1", Behavior::default()).await, test.add_site("s2", Behavior::default()).await];
    for (site, id) in sites.iter().zip(["s1", "s2"]) {
        let records = (1..=ROW_COUNT).map(|row_number| ("chr1", 10 * row_number, "A", "C", ["0/1", "1/1"]));
        site.write_file("a.vcf.gz", format_vcf(records), "vcf.gz+tbi");
        test.add_dataset(id, id, "test", &["a.vcf.gz"]).await.unwrap();
    }
    (test, sites)
}

/// Returns the JSON body of a success, or the status of an error. `target` is a path below `/v1` with its parameters.
async fn send(client: &Client, method: Method, target: &str) -> Result<Value, u16> {
    let (path, parameters) = target.split_once('?').unwrap_or((target, ""));
    let mut request = Request::new(method, &["v1"].into_iter().chain(path.split('/')).collect::<Vec<_>>());
    for (name, value) in parameters.split('&').filter_map(|parameter| parameter.split_once('=')) {
        request = request.with_parameter(name.to_owned().leak(), value);
    }
    match client.fetch_bytes(&request).await {
        Ok(body) => Ok(serde_json::from_slice(&body).unwrap_or_default()),
        Err(ClientError::Api { status, .. }) => Err(status),
        Err(error) => panic!("{target}: {error}"),
    }
}

async fn create_user(test: &TestCluster, request: Value) -> Client {
    test.client.with_token(&test.client.create_token(&serde_json::from_value(request).unwrap()).await.unwrap().token)
}

async fn run_query(client: &Client, mut body: Value) -> String {
    (body["assembly"], body["timeout_s"]) = (json!("test"), json!(TIMEOUT.as_secs()));
    let document = client.run_query(&serde_json::from_value(body).unwrap()).await.unwrap();
    assert_eq!(document.state, QueryState::Complete, "{document:?}");
    document.id
}

fn list_field(list: &Value, field: &str) -> Value {
    list.as_array().unwrap().iter().map(|entry| entry[field].clone()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn user_lists_and_releases_only_their_own_queries() {
    let (test, _sites) = start_cluster(&[]).await;
    let alice = create_user(&test, json!({"user": "alice"})).await.with_coordinator(0);
    let bob = create_user(&test, json!({"user": "bob"})).await;
    let first = run_query(&alice, json!({"kind": "records", "region": "chr1"})).await;
    let second = run_query(&alice, json!({"kind": "count", "variant": "chr1:10:A:C"})).await;
    let queries = &send(&alice, Method::GET, "queries").await.unwrap()["queries"];
    assert_eq!(
        (list_field(queries, "id"), list_field(queries, "row_count")),
        (json!([second, first]), json!([0, ROW_COUNT]))
    );
    assert_eq!((&queries[0]["state"], &queries[0]["query"]["kind"]), (&json!("complete"), &json!("count")));
    assert_eq!(send(&bob, Method::GET, "queries?limit=5").await, Ok(json!({"queries": [], "has_more": false})));
    assert!(matches!(send(&bob, Method::GET, "queries?limit=0").await, Err(400 | 422)));

    let get_byte_count =
        async || send(&test.client, Method::GET, "status").await.unwrap()["storage"]["byte_count"].as_u64();
    let (records, byte_count) = (format!("queries/{first}/records"), get_byte_count().await);
    assert_eq!(send(&bob, Method::DELETE, &records).await, Err(404));
    send(&alice, Method::DELETE, &records).await.unwrap();
    for (index, suffix) in ["", "/records", "/export?format=tsv"].into_iter().enumerate() {
        assert_eq!(
            send(&test.client.with_coordinator(index), Method::GET, &format!("queries/{first}{suffix}")).await,
            Err(410)
        );
    }
    assert!(get_byte_count().await < byte_count);
    assert_eq!(list_field(&send(&alice, Method::GET, "queries").await.unwrap()["queries"], "id"), json!([second]));
    let page = send(&test.client, Method::GET, "sites/s1/audit").await.unwrap();
    assert_eq!(list_field(&page["entries"], "query_id"), json!([second, first]));
}

#[tokio::test(flavor = "multi_thread")]
async fn idempotency_key_is_refused_with_another_json_value() {
    let (test, _sites) = start_cluster(&[]).await;
    let submit = async |index: usize, body: &'static str| {
        let request = Request {
            body: Some(("application/json", body.into())),
            idempotency_key: Some("key".into()),
            ..Request::new(Method::POST, &["v1", "queries"])
        };
        test.client.with_coordinator(index).fetch_json::<Value>(&request).await.map(|document| document["id"].clone())
    };
    let id = submit(0, r#"{"kind":"count","assembly":"test","variant":"1:10:A:C","timeout_s":99.1}"#).await.unwrap();
    assert_eq!(
        submit(1, r#"{"timeout_s": 9.91e1, "variant": "1:10:A:C", "assembly": "test", "kind": "count"}"#)
            .await
            .unwrap(),
        id
    );
    let refused = submit(2, r#"{"kind":"count","assembly":"test","variant":"1:20:A:C","timeout_s":99.1}"#).await;
    assert!(matches!(refused, Err(ClientError::Api { status: 422, .. })), "{refused:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn queries_that_do_not_wait_cannot_overdraw_the_row_budget() {
    let (test, sites) = start_cluster(&["--user-rows-per-hour=1000"]).await;
    sites[0]
        .server
        .set_behavior(Behavior { latency_median_ms: 3_000.0, latency_p99_ms: 3_000.0, ..Default::default() })
        .unwrap();
    let client = test.client.with_coordinator(0).with_retry_timeout(Duration::ZERO);
    let query = serde_json::from_value(json!({"kind": "records", "assembly": "test", "region": "chr1"})).unwrap();
    let mut admitted_count = 0;
    for index in 0..40 {
        match client.submit_query(&query, &index.to_string(), Duration::ZERO).await {
            Err(ClientError::Api { status: 429, error, .. }) => assert_eq!(error.code, "budget_exceeded"),
            result => admitted_count += result.map(|_| 1).unwrap(),
        }
    }
    assert!((1..=2).contains(&admitted_count), "{admitted_count} queries were admitted");
}

#[tokio::test(flavor = "multi_thread")]
async fn results_of_a_removed_site_can_be_erased() {
    let (test, _sites) = start_cluster(&[]).await;
    let erased = run_query(&test.client, json!({"kind": "records", "region": "chr1"})).await;
    let kept = run_query(&test.client, json!({"kind": "records", "region": "chr1", "sites": ["s2"]})).await;
    assert_eq!(send(&test.client, Method::DELETE, "sites/s1/results").await, Err(409));
    assert_eq!(send(&test.client, Method::DELETE, "sites/s9/results").await, Err(404));
    for collection in ["datasets", "sites"] {
        test.client.delete_resource(collection, "s1").await.unwrap();
    }
    assert_eq!(test.run_command(&["admin", "site", "erase-results", "s1"]).await.0, 0);
    for _ in 0..2 {
        assert_eq!(send(&test.client, Method::GET, &format!("queries/{erased}")).await, Err(410));
        assert_eq!(test.client.get_records(&kept, None, 5_000).await.unwrap().records.len() as u64, ROW_COUNT);
        let is_rewritten = async || {
            send(&test.client, Method::GET, "status").await.unwrap()["storage"]["pending_rewrite_segment_count"] == 0
        };
        wait_until("the segments are rewritten", is_rewritten).await;
    }
    assert_eq!(
        list_field(&send(&test.client, Method::GET, "sites/s1/audit").await.unwrap()["entries"], "query_id"),
        json!([erased])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_log_filters_exports_and_hides_lists_from_stewards() {
    let (test, _sites) = start_cluster(&[]).await;
    let alice = create_user(&test, json!({"user": "alice"})).await;
    let steward = create_user(&test, json!({"user": "sam", "role": "steward", "site": "s1"})).await;
    let list = run_query(&alice, json!({"kind": "exists", "variants": ["1:10:A:C", "1:20:A:C"]})).await;
    tokio::time::sleep(Duration::from_millis(2)).await;
    let single = run_query(&test.client, json!({"kind": "exists", "variant": "1:30:A:C"})).await;
    let read_entries = async |client, parameters: &str| {
        send(client, Method::GET, &format!("sites/s1/audit?{parameters}")).await.map(|page| page["entries"].clone())
    };

    let entries = read_entries(&steward, "user=alice").await.unwrap();
    assert_eq!(list_field(&entries, "variant_count"), json!([2]));
    assert!(!entries.to_string().contains("10:A:C"));
    assert!(read_entries(&test.client, "user=alice").await.unwrap().to_string().contains("10:A:C"));
    let time = read_entries(&steward, "user=admin&since=2020-01-01").await.unwrap()[0]["submitted_at"].clone();
    for (bound, expected_id) in [("since", &single), ("until", &list)] {
        let entries = read_entries(&steward, &format!("{bound}={}", time.as_str().unwrap())).await.unwrap();
        assert_eq!(list_field(&entries, "query_id"), json!([expected_id]));
    }
    assert!(matches!(read_entries(&steward, "since=2020-01-01T10:00").await, Err(400 | 422)));
    assert_eq!(send(&steward, Method::GET, "sites/s2/audit/export").await, Err(403));

    let (_, stdout, stderr) = test.run_command(&["admin", "site", "audit", "s1", "--export", "-"]).await;
    let lines: Value = stdout.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()).collect();
    assert_eq!(lines.as_array().unwrap().len(), 2, "{stderr}");
    assert_eq!(lines, read_entries(&test.client, "").await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_log_records_admin_actions_and_refused_tokens_without_secrets() {
    let test = TestCluster::start_with_options(ClusterOptions { workers: Some(1), ..Default::default() }).await;
    let created = test.client.create_token(&serde_json::from_value(json!({"user": "alice"})).unwrap()).await.unwrap();
    let alice = test.client.with_token(&created.token).with_coordinator(1);
    assert_eq!(send(&alice, Method::GET, "audit").await, Err(403));
    assert_eq!(send(&test.client, Method::DELETE, &format!("tokens/{}", created.token)).await, Err(404));
    test.client.delete_resource("tokens", &created.document.id).await.unwrap();
    for index in 0..50 {
        let client = if index < 3 { alice.clone() } else { alice.with_token(&format!("guess{index}")) };
        assert_eq!(send(&client, Method::GET, "identity").await, Err(401));
    }
    let mut events = Vec::new();
    wait_until("every refusal is counted", async || {
        events = send(&test.client, Method::GET, "audit?events_only=true").await.unwrap()["events"]
            .as_array()
            .unwrap()
            .clone();
        let refusals = events.iter().filter(|event| event["event"] == "refused_token");
        refusals.map(|event| event["count"].as_u64().unwrap()).sum::<u64>() == 51
    })
    .await;
    let find_event = |request: &str| {
        events.iter().find(|event| event["request"] == request).unwrap_or_else(|| panic!("{request}: {events:?}"))
    };
    let creation = find_event("POST /v1/tokens");
    assert_eq!((&creation["user"], &creation["resource"]["user"]), (&json!("admin"), &json!("alice")));
    assert_eq!(find_event(&format!("DELETE /v1/tokens/{}", created.document.id))["status"], 204);
    assert_eq!(find_event("GET /v1/audit")["user"], "alice");
    assert!(events.iter().any(|event| event["token_id"] == created.document.id && event["status"] == 401));
    let (_, export, _) = test.run_command(&["admin", "audit", "--export", "-"]).await;
    assert!(export.contains("DELETE /v1/tokens/{id}") && !export.contains(&created.token) && !export.contains("guess"));
    assert!(test.run_command(&["admin", "audit"]).await.1.contains("refused_token"));
}
