//! One user's requests cost bounded memory, bytes and queries.

use fedvar_site::Behavior;
use futures::future::join_all;
use serde_json::json;

use crate::harness::{TestCluster, format_vcf, wait_until};
use crate::http_fixture::{NO_BODY, Session, copy_dataset, start_with_two_sites};
use crate::limits::{assert_memory_is_capped, build_options};

const EXPORT_ROW_COUNT: u64 = 300_000;

/// Returns the URL of the JSON export of a new query of all rows.
async fn prepare_export(session: &Session) -> String {
    let body = json!({"kind": "records", "assembly": "test", "region": "chr1", "timeout_s": 120});
    let document = session.fetch_document("POST /v1/queries?wait=120", body).await;
    assert_eq!(document["state"], "complete");
    format!("{}/v1/queries/{}/export?format=json", session.url, document["id"].as_str().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_exports_of_one_user_take_bounded_memory_and_leave_room_for_others() {
    let test = TestCluster::start_with_options(build_options(&[])).await;
    let site = test.add_site("s1", Behavior::default()).await;
    let records = (1..=EXPORT_ROW_COUNT).map(|row_number| ("chr1", 10 * row_number, "A", "C", ["0/1", "1/1"]));
    site.write_file("a.vcf.gz", format_vcf(records), "vcf.gz+tbi");
    test.add_assembly("test", None).await;
    test.add_dataset("d1", "s1", "test", &["a.vcf.gz"]).await.unwrap();
    let admin = test.get_admin_session(0);
    let other = admin.create_session(json!({"user": "alice"})).await;
    let (url, other_url) = (prepare_export(&admin).await, prepare_export(&other).await);

    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let open_export = async |session: &Session, url: &str| {
        let request = client.get(url).header("accept-encoding", "identity");
        request.bearer_auth(session.token.as_ref().unwrap()).send().await.unwrap()
    };
    let mut responses = join_all((0..64).map(|_| open_export(&admin, &url))).await;
    responses.retain(|response| response.status() != 429);
    assert!((1..=16).contains(&responses.len()), "{} exports run", responses.len());
    let export = open_export(&other, &other_url).await.error_for_status().unwrap().text().await.unwrap();
    assert_eq!(export.matches("\"position\"").count() as u64, EXPORT_ROW_COUNT);
    assert_memory_is_capped(&test);

    drop(responses);
    wait_until("the abandoned exports have ended", async || open_export(&admin, &url).await.status() == 200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn costs_of_a_beacon_record_request_and_a_filtered_list_do_not_grow_with_the_datasets() {
    const ADDED_DATASET_COUNT: usize = 12;
    let (test, sites) = start_with_two_sites(build_options(&[])).await;
    let admin = test.get_admin_session(0);
    // Returns the queries of the Beacon request, and the size of the list's answer.
    let measure_costs = async |user: &str, dataset_count: usize| {
        let session = admin.create_session(json!({"user": user})).await;
        let route = "GET /beacon/v2/g_variants?assemblyId=test&referenceName=chr1&start=99&referenceBases=A\
                     &alternateBases=G&requestedGranularity=record";
        let response = session.fetch_document(route, NO_BODY).await;
        assert_eq!(response["response"]["resultSets"].as_array().unwrap().len(), dataset_count);
        let queries = session.fetch_document("GET /v1/queries", NO_BODY).await;
        let variants: Vec<_> = (1..=1_000).map(|position| format!("chr1:{position}:A:G")).collect();
        let body = json!({"kind": "exists", "assembly": "test", "variants": variants, "datasets": ["d1"]});
        (queries["queries"].as_array().unwrap().len(), test.fetch_result(body).await.to_string().len())
    };
    let (first_query_count, first_size) = measure_costs("alice", 2).await;
    for index in 0..ADDED_DATASET_COUNT {
        let path = format!("copy{index}.vcf.gz");
        copy_dataset(&sites[0], &path);
        test.add_dataset(&format!("copy{index}"), "s1", "test", &[&path]).await.unwrap();
    }
    let (query_count, size) = measure_costs("bob", 2 + ADDED_DATASET_COUNT).await;
    assert!(query_count == first_query_count && (1..=2).contains(&query_count), "{query_count} queries");
    assert!(size < first_size + 100 * ADDED_DATASET_COUNT, "the answer grew from {first_size} to {size} bytes");
}
