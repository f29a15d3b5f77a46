//! The products of a query's dimensions have limits, below which it gets its answer.

use fedvar_cluster::ClusterOptions;
use itertools::Itertools;
use serde_json::{Value, json};

use crate::harness::{TestCluster, TestSite, format_vcf, wait_until};
use crate::http_fixture::{NO_BODY, build_dataset_body, start_with_two_sites};

const SUBMIT_ROUTE: &str = "POST /v1/queries?wait=100";

async fn start_cluster() -> (TestCluster, [TestSite; 2]) {
    start_with_two_sites(ClusterOptions { coordinators: Some(1), workers: Some(1), ..ClusterOptions::default() }).await
}

/// Replaces `d1` by people whose columns `a`, `b` and `c` are the digits of their number in base 50.
/// Those with an odd number carry `chr1:100:A:G`.
async fn register_people(test: &TestCluster, site: &TestSite, person_count: usize) {
    let names = (0..person_count).map(|number| format!("P{number}")).join("\t");
    let calls = (0..person_count).map(|number| format!("0/{}", number % 2)).join("\t");
    let text = format_vcf([]).replace("A\tB", &names) + &format!("chr1\t100\t.\tA\tG\t.\tPASS\t.\tGT\t{calls}\n");
    site.write_file("people.vcf.gz", text, "vcf.gz+tbi");
    let format_row = |number| format!("P{number},{},{},{}\n", number % 50, number / 50 % 50, number / 2500);
    let sheet = "sample,a,b,c\n".to_owned() + &(0..person_count).map(format_row).join("");
    std::fs::write(site.directory.join("people.csv"), sheet).unwrap();
    let mut body = build_dataset_body("s1", &["people.vcf.gz"]);
    body["min_cohort_size"] = json!(1);
    (body["samples_path"], body["queryable_columns"]) = (json!("people.csv"), json!(["a", "b", "c"]));
    let session = test.get_admin_session(0);
    session.fetch_document("DELETE /v1/datasets/d1", NO_BODY).await;
    assert_eq!(session.fetch_document("PUT /v1/datasets/d1?wait=100", body).await["state"], "active");
}

fn build_grouped_list(positions: impl Iterator<Item = u64>, columns: &[&str]) -> Value {
    let variants: Vec<_> = positions.map(|position| format!("chr1:{position}:A:G")).collect();
    json!({"kind": "count", "assembly": "test", "datasets": ["d1"], "variants": variants, "group_by": columns, "timeout_s": 100})
}

#[tokio::test(flavor = "multi_thread")]
async fn entries_times_groups_are_limited() {
    let (test, sites) = start_cluster().await;
    register_people(&test, &sites[0], 100).await;
    let session = test.get_admin_session(0);
    for positions in [(1..=2501).collect(), vec![100; 2501]] {
        let (status, document) =
            session.send_request(SUBMIT_ROUTE, build_grouped_list(positions.into_iter(), &["a", "b"])).await;
        assert_eq!((status, &document["error"]["code"]), (413, &json!("too_large")));
    }
    assert_eq!(session.fetch_document("GET /v1/queries", NO_BODY).await["queries"], json!([]));

    let request = build_grouped_list(1..=2501, &["a", "b"]);
    let running = session.fetch_document("POST /v1/queries?wait=0", request).await;
    let route = format!("GET /v1/queries/{}?wait=100", running["id"].as_str().unwrap());
    assert_eq!(session.fetch_document(&route, NO_BODY).await["error"]["code"], "too_large");

    let document = test.run_query(build_grouped_list(1..=2500, &["a", "b"])).await.unwrap();
    let groups = document.result.unwrap().variants.unwrap().swap_remove(99).result.unwrap().groups.unwrap();
    assert_eq!((groups.len(), groups.iter().map(|group| group.carrier_count).sum()), (100, Some(50)));
}

#[tokio::test(flavor = "multi_thread")]
async fn groups_times_people_are_limited() {
    let (test, sites) = start_cluster().await;
    register_people(&test, &sites[0], 25_000).await;
    let mut request = json!({"kind": "count", "assembly": "test", "regions": ["chr1:1-150", "chr1:200-300"],
        "datasets": ["d1"], "group_by": ["a", "b"], "timeout_s": 100});
    let groups = test.run_query(request.clone()).await.unwrap().result.unwrap().groups.unwrap();
    assert_eq!(groups.len(), 2500);
    for group in groups {
        let digit: u64 = group.values["a"].as_ref().unwrap().parse().unwrap();
        assert_eq!((group.sample_count, group.carrier_count), (10, Some(digit % 2 * 10)));
    }
    request["group_by"] = json!(["a", "b", "c"]);
    let (status, document) = test.get_admin_session(0).send_request(SUBMIT_ROUTE, request).await;
    assert_eq!((status, &document["error"]["code"]), (413, &json!("too_large")));
}

#[tokio::test(flavor = "multi_thread")]
async fn grouped_lists_that_wait_for_a_site_leave_memory_for_other_merges() {
    let (test, sites) = start_cluster().await;
    register_people(&test, &sites[0], 100).await;
    let session = test.get_admin_session(0);
    sites[1].write_file("late.vcf.gz", format_vcf([]) + "chr1\t100\t.\tA\tG\t.\tPASS\t.\tGT\t0/1\t0/0\n", "vcf.gz+tbi");
    std::fs::write(sites[1].directory.join("late.csv"), "sample,a,b\nA,0,0\nB,0,0\n").unwrap();
    let mut body = build_dataset_body("s2", &["late.vcf.gz"]);
    body["min_cohort_size"] = json!(1);
    (body["samples_path"], body["queryable_columns"]) = (json!("late.csv"), json!(["a", "b"]));
    assert_eq!(session.fetch_document("PUT /v1/datasets/late?wait=100", body).await["state"], "active");
    sites[1].server.set_fault(Some(fedvar_site::FaultKind::Hang.into())).await;
    let mut request = build_grouped_list(1..=2500, &["a", "b"]);
    (request["datasets"], request["timeout_s"]) = (json!(["d1", "late"]), json!(3600));
    for _ in 0..5 {
        let running = session.fetch_document("POST /v1/queries?wait=0", request.clone()).await;
        let route = format!("GET /v1/queries/{}?wait=0", running["id"].as_str().unwrap());
        wait_until("s1 has answered", async || {
            let document = session.fetch_document(&route, NO_BODY).await;
            assert_eq!(document["state"], "running");
            let progress = &document["sites"][0]["progress"];
            progress["completed_task_count"] == progress["task_count"]
        })
        .await;
    }
    let document = session.fetch_document(SUBMIT_ROUTE, build_grouped_list(1..=2500, &["a", "b"])).await;
    assert_eq!(document["state"], "complete");
}

#[tokio::test(flavor = "multi_thread")]
async fn reference_bases_of_invalid_entries_are_limited() {
    let (test, sites) = start_cluster().await;
    let (session, path) = (test.get_admin_session(0), sites[0].directory.join("other.fa"));
    std::fs::write(&path, format!(">chr1\n{}\n", "CGTA".repeat(50_000))).unwrap();
    std::fs::write(path.with_extension("fa.fai"), "chr1\t200000\t6\t200000\t200001\n").unwrap();
    let body = json!({"reference_url": format!("file://{}", path.display())});
    session.fetch_document("PUT /v1/assemblies/other", body).await;
    let text = "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\nchr1\t100\t.\tA\tG\t.\tPASS\t.\n";
    sites[0].write_file("other.vcf.gz", text, "vcf.gz+tbi");
    test.add_dataset("other", "s1", "other", &["other.vcf.gz"]).await.unwrap();
    for (entry_count, expected_status) in [(20, 200), (200, 413)] {
        let variants = [vec!["chr1:100:A:G"], vec!["chr1:g.2_100000delinsANA"; entry_count]].concat();
        let request = json!({"kind": "exists", "assembly": "other", "variants": variants});
        assert_eq!(session.send_request(SUBMIT_ROUTE, request).await.0, expected_status);
    }
}
