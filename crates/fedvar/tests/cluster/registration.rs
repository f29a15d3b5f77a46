//! Registration against queries, other registrations and crashes, across coordinators.

use std::fs;
use std::time::Duration;

use fedvar_cluster::{ClusterOptions, Signal};
use fedvar_site::Behavior;
use futures::future::join_all;
use serde_json::{Value, json};

use crate::harness::{TestSite, run_script, wait_until};
use crate::http_fixture::{NO_BODY, Session, build_dataset_body, copy_dataset, start_with_two_sites};

/// Returns the carrier count of `chr1:100:A:G` in a complete answer.
async fn count_carriers(session: &Session) -> u64 {
    let document = session.query_variant("count").await;
    assert_eq!(document["state"], "complete", "{document}");
    document["result"]["carrier_count"].as_u64().unwrap()
}

/// Returns the document of dataset `id` once it is not validating.
async fn wait_for_validation(session: &Session, id: &str) -> Value {
    let route = format!("GET /v1/datasets/{id}");
    wait_until("validation ends", async || session.fetch_document(&route, NO_BODY).await["state"] != "validating")
        .await;
    session.fetch_document(&route, NO_BODY).await
}

fn set_latency(site: &TestSite, latency_ms: f64) {
    let behavior = Behavior { latency_median_ms: latency_ms, latency_p99_ms: latency_ms, ..site.server.get_behavior() };
    site.server.set_behavior(behavior).unwrap();
}

/// Copies `two.vcf.gz` and its index `count` times, and returns the body of a dataset of the copies.
fn create_copies(site: &TestSite, count: usize) -> Value {
    let paths: Vec<_> = (0..count).map(|number| format!("copy {number}.vcf.gz")).collect();
    for (path, suffix) in paths.iter().flat_map(|path| [(path, ""), (path, ".tbi")]) {
        fs::copy(site.directory.join(format!("two.vcf.gz{suffix}")), site.directory.join(format!("{path}{suffix}")))
            .unwrap();
    }
    fs::write(site.directory.join("manifest.tsv"), format!("sample_prefix\tpath\nequal\t{}", paths.join("\nequal\t")))
        .unwrap();
    json!({"site": "s1", "assembly": "test", "manifest_path": "manifest.tsv"})
}

#[tokio::test(flavor = "multi_thread")]
async fn acknowledged_change_is_in_the_next_query_at_every_coordinator() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    let sessions = [0, 1, 2].map(|index| test.get_admin_session(index));
    let steps = [
        ("PUT /v1/datasets/d3", copy_dataset(&sites[0], "copy"), 3),
        ("PUT /v1/datasets/d3", build_dataset_body("s2", &["two.vcf.gz"]), 4),
        ("PUT /v1/datasets/d3?wait=0", build_dataset_body("s1", &["copy"]), 3),
        ("DELETE /v1/datasets/d3", NO_BODY, 2),
    ];
    for (step_index, (route, body, expected_count)) in steps.iter().cycle().take(48).enumerate() {
        if sessions[step_index % 3].fetch_document(route, body.clone()).await["state"] == "validating" {
            assert_eq!(wait_for_validation(&sessions[(step_index + 1) % 3], "d3").await["state"], "active");
        }
        // The second round of queries finds whatever the first one cached.
        for _ in 0..2 {
            assert_eq!(join_all(sessions.iter().map(count_carriers)).await, [*expected_count; 3], "step {step_index}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn coordinator_that_missed_a_registration_and_a_revocation_obeys_both() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    // One of the three is the leader when it is paused.
    for paused_index in 0..3 {
        let [paused, other] = [paused_index, (paused_index + 1) % 3].map(|index| test.get_admin_session(index));
        let token = other.fetch_document("POST /v1/tokens", json!({"user": "alice"})).await;
        let revoked = paused.with_token(token["token"].as_str());
        let (carrier_count, _) =
            tokio::join!(count_carriers(&paused), revoked.fetch_document("GET /v1/sites", NO_BODY));

        test.cluster.send_signal(paused_index, Signal::SIGSTOP);
        let route = format!("PUT /v1/datasets/e{paused_index}?wait=100");
        assert_eq!(
            other.fetch_document(&route, copy_dataset(&sites[0], &format!("e{paused_index}"))).await["state"],
            "active"
        );
        other.send_request(&format!("DELETE /v1/tokens/{}", token["id"].as_str().unwrap()), NO_BODY).await;
        // The requests are in its sockets when it wakes, and race with the entries that it lacks.
        let resume = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            test.cluster.send_signal(paused_index, Signal::SIGCONT);
        };
        let refusal = revoked.assert_refusal("GET /v1/sites", NO_BODY, 401, "revoked");
        assert_eq!(tokio::join!(count_carriers(&paused), refusal, resume).0, carrier_count + 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_changes_at_all_coordinators_are_each_applied() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    let sessions = &[0, 1, 2].map(|index| test.get_admin_session(index));
    let register_dataset = async |number: usize| {
        let session = &sessions[number % 3];
        session.fetch_document("POST /v1/tokens", json!({"user": format!("user{number}")})).await;
        session
            .fetch_document(
                &format!("PUT /v1/datasets/e{number}?wait=100"),
                copy_dataset(&sites[0], &format!("e{number}")),
            )
            .await
    };
    assert!(join_all((0..60).map(register_dataset)).await.iter().all(|document| document["state"] == "active"));
    assert_eq!(count_carriers(&sessions[0]).await, 62);

    sessions[0].fetch_document("DELETE /v1/datasets/d2", NO_BODY).await;
    sessions[0].fetch_document("DELETE /v1/sites/s2", NO_BODY).await;
    let body = &json!({"url": sites[1].server.get_url(), "max_concurrent_reads": 4});
    let claim_url =
        async |number: usize| sessions[number].send_request(&format!("PUT /v1/sites/t{number}"), body.clone()).await.0;
    let mut statuses = join_all((0..3).map(claim_url)).await;
    statuses.sort();
    assert_eq!(statuses, [201, 409, 409]);
}

#[tokio::test(flavor = "multi_thread")]
async fn later_request_supersedes_a_running_validation() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    let [first, second, third] = &[0, 1, 2].map(|index| test.get_admin_session(index));
    let researcher = first.create_session(json!({"user": "alice"})).await;

    let (status, document) =
        first.send_request("PUT /v1/datasets/d1?wait=0", build_dataset_body("s1", &["missing.vcf.gz"])).await;
    assert_eq!((status, &document["state"]), (202, &json!("validating")));
    let document = wait_for_validation(second, "d1").await;
    assert!(
        document["state"] == "rejected" && document["error"]["message"].to_string().contains("missing.vcf.gz"),
        "{document}"
    );
    assert_eq!(researcher.fetch_document("GET /v1/datasets/d1", NO_BODY).await["state"], "active");
    assert_eq!(count_carriers(third).await, 2);

    // The earlier requests are slow, and would commit last if nothing stopped them.
    set_latency(&sites[0], 1000.0);
    for id in ["d1", "d3"] {
        first.fetch_document(&format!("PUT /v1/datasets/{id}?wait=0"), build_dataset_body("s1", &["two.vcf.gz"])).await;
    }
    second.fetch_document("PUT /v1/datasets/d1?wait=100", build_dataset_body("s2", &["two.vcf.gz"])).await;
    third.fetch_document("DELETE /v1/datasets/d3", NO_BODY).await;
    // This validation starts later at the same site, so the earlier ones have ended when it has.
    first.fetch_document("PUT /v1/datasets/d4?wait=100", build_dataset_body("s1", &["one.vcf.gz"])).await;
    set_latency(&sites[0], 0.0);
    assert_eq!(first.fetch_document("GET /v1/datasets/d1", NO_BODY).await["site"], "s2");
    first.assert_refusal("GET /v1/datasets/d3", NO_BODY, 404, "d3").await;
    assert_eq!(count_carriers(first).await, 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn registration_survives_its_coordinator_and_a_worker() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    let [first, second] = &[0, 1].map(|index| test.get_admin_session(index));
    let body = create_copies(&sites[0], 400);
    first.fetch_document("PATCH /v1/sites/s1", json!({"max_concurrent_reads": 12})).await;
    set_latency(&sites[0], 200.0);
    assert_eq!(first.send_request("PUT /v1/datasets/d1?wait=0", body).await.0, 202);
    let has_progress = async || {
        let progress = &second.fetch_document("GET /v1/datasets/d1", NO_BODY).await["progress"];
        progress["file_count"] == 400 && progress["validated_file_count"].as_u64() > Some(0)
    };
    wait_until("another coordinator reports progress", has_progress).await;
    test.cluster.kill_node(0).await;
    assert_eq!(second.fetch_document("GET /v1/datasets/d1", NO_BODY).await["state"], "validating");
    wait_until("the registration is taken over", has_progress).await;
    test.cluster.kill_node(3).await;
    set_latency(&sites[0], 0.0);

    let document = wait_for_validation(second, "d1").await;
    assert_eq!(
        [&document["state"], &document["file_count"], &document["sample_count"]],
        [&json!("active"), &json!(400), &json!(2)]
    );
    assert_eq!(count_carriers(second).await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn targets_and_variant_types_limit_coverage() {
    let (test, sites) =
        start_with_two_sites(ClusterOptions { coordinators: Some(1), ..ClusterOptions::default() }).await;
    let admin = test.get_admin_session(0);
    let script = r"printf '1\t90\t150\n1\t140\t200\n' | gzip > exome.bed.gz; printf 'chr9\t1\t5\n' > other.bed; echo 1 x y > bad.bed";
    run_script(&sites[0].directory, script, "");
    let build_body = |targets_path: &str| {
        let mut body = build_dataset_body("s1", &["one.vcf.gz"]);
        (body["targets_path"], body["variant_types"]) = (json!(targets_path), json!(["snv"]));
        body
    };
    for (path, expected_text) in [("other.bed", "no interval"), ("bad.bed", "line 1"), ("none.bed", "targets_path")] {
        admin.assert_refusal("PUT /v1/datasets/d1", build_body(path), 422, expected_text).await;
    }
    let document = admin.fetch_document("PUT /v1/datasets/d1", build_body("exome.bed.gz")).await;
    assert_eq!((&document["target_base_count"], &document["variant_types"]), (&json!(110), &json!(["SNV"])));
    for (variant, expected) in [
        ("1:90:A:G", json!(["d1"])),
        ("1:91:A:G", json!([])),
        ("1:201:A:G", json!(["d1"])),
        ("1:120:AT:A", json!(["d1"])),
    ] {
        let result = test.fetch_result(json!({"kind": "exists", "assembly": "test", "variant": variant})).await;
        assert_eq!(result["uncovered_datasets"], expected, "{variant}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_administration_request_names_its_cause_and_changes_nothing() {
    let (test, sites) =
        start_with_two_sites(ClusterOptions { coordinators: Some(1), ..ClusterOptions::default() }).await;
    let admin = test.get_admin_session(0);
    let url = sites[0].server.get_url();
    run_script(&sites[0].directory, r"printf '>chr1\nACGT\n' > a.fa; printf 'chr1\t4\t6\t4\t5\n' > a.fa.fai", "");
    let reference_url = format!("file://{}/a.fa", sites[0].directory.display());
    let build_site = |url: &str, cap: i64| json!({"url": url, "max_concurrent_reads": cap});
    let version = admin.fetch_document("GET /v1/status", NO_BODY).await["catalog_version"].clone();
    for (route, body, expected_status, expected_text) in [
        ("GET /v1/unknown", NO_BODY, 404, "/v1/unknown"),
        ("POST /v1/sites/s1", NO_BODY, 405, "POST"),
        ("GET /v1/sites/%FF", NO_BODY, 400, "UTF-8"),
        ("POST /v1/queries?wiat=1", json!({}), 400, "wiat"),
        ("POST /v1/tokens", json!("{\"user\": "), 400, "EOF"),
        ("POST /v1/tokens", json!({"user": "a", "rol": "admin"}), 400, "rol"),
        ("POST /v1/tokens", json!({"user": "a\nb"}), 400, "control character"),
        ("POST /v1/tokens", json!({"user": "a", "role": "steward", "site": "s9"}), 422, "s9"),
        ("POST /v1/tokens", json!({"user": "a", "expires_in_s": 0}), 400, "expires_in_s"),
        ("PUT /v1/assemblies/other", json!({}), 400, "reference_url"),
        ("PUT /v1/assemblies/other", json!({"reference_url": format!("{reference_url}.missing")}), 422, "a.fa.missing"),
        ("PUT /v1/assemblies/test", json!({"reference_url": reference_url}), 409, "d1"),
        ("DELETE /v1/assemblies/test", NO_BODY, 409, "d1"),
        ("PUT /v1/sites/a%20b", build_site(&url, 1), 400, "site id"),
        ("PUT /v1/sites/s1", build_site(&url, 0), 400, "max_concurrent_reads"),
        ("PUT /v1/sites/s1", build_site(&url, -1), 400, "max_concurrent_reads"),
        ("PUT /v1/sites/s3", build_site(url.trim_end_matches('/'), 1), 409, "s1"),
        ("PUT /v1/sites/s3", build_site(&format!("{url}inner/"), 1), 409, "s1"),
        ("PATCH /v1/sites/s1", json!({"cache_ttl_s": -1}), 400, "cache_ttl_s"),
        ("DELETE /v1/sites/s1", NO_BODY, 409, "d1"),
        ("PUT /v1/datasets/d1", build_dataset_body("s9", &["one.vcf.gz"]), 422, "s9"),
        ("PUT /v1/datasets/d1", build_dataset_body("s1", &[]), 400, "files"),
        ("PUT /v1/datasets/d1", build_dataset_body("s1", &["one.vcf.gz", "one.vcf.gz"]), 400, "twice"),
        ("PUT /v1/datasets/d1", build_dataset_body("s1", &["one.vcf.gz", "missing.vcf.gz"]), 422, "missing.vcf.gz"),
        ("PUT /v1/datasets/d1", json!({"site": "s1", "assembly": "test", "files": [{"paht": "a"}]}), 400, "files[0]"),
        ("PUT /v1/datasets/d1", json!({"site": "s1", "assembly": "hg19", "files": [{"path": "a"}]}), 422, "GRCh37"),
        ("PUT /v1/datasets/d1", json!({"site": "s1", "assembly": "test", "prefix": ""}), 422, "prefix"),
        ("DELETE /v1/datasets/d9", NO_BODY, 404, "d9"),
    ] {
        admin.assert_refusal(route, body, expected_status, expected_text).await;
    }
    assert_eq!(admin.fetch_document("GET /v1/status", NO_BODY).await["catalog_version"], version);
}

/// The deletion starts on target, and the region holds only its off-target end. The second dataset lacks the row,
/// so the merge requests the baselines at its position.
#[tokio::test(flavor = "multi_thread")]
async fn region_outside_targets_counts_the_carrier_of_an_earlier_deletion() {
    let (test, sites) =
        start_with_two_sites(ClusterOptions { coordinators: Some(1), ..ClusterOptions::default() }).await;
    let header = "##fileformat=VCFv4.2\n##contig=<ID=chr1>\n##ALT=<ID=NON_REF,Description=\"Any allele\">\n\
                  ##GVCFBlock0-99=minGQ=0(inclusive),maxGQ=99(exclusive)\n\
                  ##INFO=<ID=END,Number=1,Type=Integer,Description=\"End\">\n\
                  #CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tA\n";
    let deletion = format!("100\t.\tA{}\tA,<NON_REF>\t.\tPASS\t.\tGT:GQ:DP\t0/1:60:30", "C".repeat(40_000));
    let reference_block = "91\t.\tA\t<NON_REF>\t.\t.\tEND=50000\tGT:GQ:DP\t0/0:60:30";
    for (id, record, target_end) in [("carrier", deletion.as_str(), 150), ("reference", reference_block, 50_000)] {
        let (path, targets_path) = (format!("{id}.g.vcf.gz"), format!("{id}.bed"));
        let text = format!("{header}chr1\t1\t.\tA\t<NON_REF>\t.\t.\tEND=90\tGT:GQ:DP\t0/0:60:30\nchr1\t{record}\n");
        sites[0].write_file(&path, text, "vcf.gz+tbi");
        fs::write(sites[0].directory.join(&targets_path), format!("chr1\t0\t{target_end}\n")).unwrap();
        let mut body = build_dataset_body("s1", &[&path]);
        body["targets_path"] = json!(targets_path);
        test.get_admin_session(0).fetch_document(&format!("PUT /v1/datasets/{id}"), body).await;
    }
    for kind in ["records", "count"] {
        let datasets = ["carrier", "reference"];
        let query = json!({"kind": kind, "assembly": "test", "datasets": datasets, "region": "chr1:40080-40090"});
        let result = test.fetch_result(query).await;
        assert_eq!(result["sample_count"], 2, "{kind}: {result}");
    }

    // A reference block at the start of the deletion is no genotype in the region.
    let blocks = [(1, 150), (45_000, 45_100)]
        .map(|(start, end)| format!("chr1\t{start}\t.\tA\t<NON_REF>\t.\t.\tEND={end}\tGT:GQ:DP\t0/0:60:30\n"));
    sites[1].write_file("uncalled.g.vcf.gz", header.to_owned() + &blocks.concat(), "vcf.gz+tbi");
    test.add_dataset("uncalled", "s2", "test", &["uncalled.g.vcf.gz"]).await.unwrap();
    let datasets = ["carrier", "uncalled"];
    let query = json!({"kind": "records", "assembly": "test", "datasets": datasets, "region": "chr1:40080-40090", "pass_only": true});
    let document = test.run_query(query).await.unwrap();
    assert_eq!((document.incomplete_sites.len(), document.sites[1].exists), (0, None));
}
