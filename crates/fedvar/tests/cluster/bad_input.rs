//! Bad input gets a clear error and changes nothing.

use std::fs;

use fedvar_api::query::QueryState;
use fedvar_client::{ClientError, Method, Request};
use fedvar_site::Behavior;
use serde_json::{Value, json};

use crate::harness::{TestCluster, TestSite, format_vcf, run_script};

const RECORD_COUNT: u64 = 20_000;

/// Returns a VCF of several blocks whose positions are multiples of `step`.
fn format_long_vcf(step: u64, record_count: u64) -> String {
    format_vcf((1..=record_count).map(|index| ("chr1", index * step, "A", "C", ["0/1", "0/0"])))
}

/// Starts a cluster with dataset `dataset` of assembly `GRCh38` at site `site`.
async fn start_cluster() -> (TestCluster, TestSite) {
    let cluster = TestCluster::start().await;
    let site = cluster.add_site("site", Behavior::default()).await;
    site.write_file("good.vcf.gz", format_long_vcf(100, RECORD_COUNT), "vcf.gz+tbi");
    cluster.add_assembly("GRCh38", None).await;
    cluster.add_dataset("dataset", "site", "GRCh38", &["good.vcf.gz"]).await.unwrap();
    (cluster, site)
}

async fn assert_dataset_is_unchanged(cluster: &TestCluster) {
    let result = cluster.fetch_result(json!({"kind": "count", "assembly": "GRCh38", "region": "chr1"})).await;
    assert_eq!((&result["allele_count"], &result["sample_count"]), (&json!(RECORD_COUNT), &json!(2)));
    cluster.assert_nodes_are_healthy();
}

/// Fails unless `error` is a refusal of invalid input whose message or code has each of `expected_parts`.
fn assert_refusal(error: &ClientError, expected_parts: &[&str]) {
    let is_invalid = matches!(error, ClientError::DatasetRejected { .. } | ClientError::Api { status: 400 | 422, .. });
    let text = error.to_string().to_lowercase();
    println!("{error}");
    assert!(is_invalid, "{error}");
    assert!(
        expected_parts.iter().all(|part| text.contains(&part.to_lowercase())),
        "{error}: expected {expected_parts:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_queries_are_refused_with_their_cause() {
    let (cluster, site) = start_cluster().await;
    for (fields, expected_parts) in [
        (json!({}), &["variant", "region"][..]),
        (json!({"variant": "chr1:100:A:C", "region": "chr1"}), &["variant", "region"]),
        (json!({"variant": "chr1:abc:A:C"}), &["chr1:abc:A:C"]),
        (json!({"variant": "chr1:100:A:Z!"}), &["Z!"]),
        (json!({"variant": "chr1:99999999999999999999999:A:C"}), &["99999999999999999999999"]),
        (json!({"variant": "rs80357906"}), &["rs80357906"]),
        (json!({"variant": ""}), &["variant"]),
        (json!({"region": "chr1:200-100"}), &["200-100"]),
        (json!({"region": "chr99:1-100"}), &["chr99"]),
        (json!({"region": "chr2:1-100"}), &["no_coverage"]),
        (json!({"regions": []}), &["regions"]),
        (json!({"gene": "BRCA1"}), &["annotation"]),
        (json!({"region": "chr1", "assembly": "GRCh99"}), &["GRCh99"]),
        (json!({"region": "chr1", "kind": "sum"}), &["sum"]),
        (json!({"region": "chr1", "colour": 1}), &["colour"]),
        (json!({"region": "chr1", "sites": ["missing"]}), &["missing"]),
        (json!({"region": "chr1", "datasets": ["missing"]}), &["missing"]),
        (json!({"region": "chr1", "timeout_s": -1}), &["timeout_s", "-1"]),
        (json!({"region": "chr1", "timeout_s": 1e300}), &["timeout_s"]),
        (json!({"region": "chr1", "limit": -1}), &["limit", "-1"]),
    ] {
        let mut body = json!({"kind": "count", "assembly": "GRCh38"});
        body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        assert_refusal(&cluster.run_query(body).await.expect_err(&fields.to_string()), expected_parts);
    }
    for content in ["", "{", "[1]", "\u{0}", &"[".repeat(100_000)] {
        let body = Some(("application/json", content.to_owned().into()));
        let request = Request { body, ..Request::new(Method::POST, &["v1", "queries"]) };
        assert_refusal(&cluster.client.fetch_json::<Value>(&request).await.unwrap_err(), &[]);
    }
    assert_dataset_is_unchanged(&cluster).await;
    assert_eq!(site.server.get_counters().over_cap_count, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_site_or_dataset_is_absent_for_a_list_with_an_invalid_entry() {
    let (cluster, _site) = start_cluster().await;
    for (variants, expected_exists) in [
        (["chr1:100:A:G", "chr1:200:A:G"], Some(false)),
        (["chr1:100:A:G", "chr2:200:A:G"], None),
        (["chr1:100:A:C", "chr2:200:A:G"], Some(true)),
    ] {
        let body = json!({"kind": "exists", "assembly": "GRCh38", "variants": variants, "include_datasets": true});
        let document = cluster.run_query(body).await.unwrap();
        let dataset_exists = document.result.unwrap().datasets.unwrap().first().map(|dataset| dataset.exists);
        assert_eq!((document.sites[0].exists, dataset_exists), (expected_exists, expected_exists), "{variants:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_files_are_rejected_and_the_active_dataset_stays() {
    let (cluster, site) = start_cluster().await;
    site.write_file("other.vcf.gz", format_long_vcf(37, RECORD_COUNT), "vcf.gz+tbi");
    site.write_file("longer.vcf.gz", format_long_vcf(100, RECORD_COUNT + 1), "vcf.gz+tbi");
    site.write_file("good.bcf", format_long_vcf(100, RECORD_COUNT), "bcf+csi");
    let grch37_text = format_long_vcf(100, 10).replace("<ID=chr1>", "<ID=chr1,length=249250621>");
    site.write_file("grch37.vcf.gz", grch37_text, "vcf.gz+tbi");
    let copy_index = "cp good.vcf.gz.tbi $0.tbi";
    let copy_data = "cp good.vcf.gz $0";
    for (name, scripts, expected_part) in [
        ("a.vcf.gz", [copy_index, "true"], "does not exist"),
        ("b.vcf.gz", [copy_index, "gzip -dc good.vcf.gz | gzip > $0"], "bgzip"),
        ("c.vcf.gz", [copy_index, "gzip -dc good.vcf.gz > $0"], "BGZF"),
        ("d.vcf.gz", [copy_index, "touch $0"], ""),
        ("e.vcf.gz", [copy_index, "head -c 20000 good.vcf.gz > $0"], "truncated"),
        ("f.vcf.gz", [copy_index, "head -c -28 good.vcf.gz > $0"], "truncated"),
        ("g.vcf.gz", [copy_index, "gzip -dc good.vcf.gz | head -n 9000 | bgzip > $0"], "index"),
        ("h.vcf.gz", [copy_index, "cp longer.vcf.gz $0"], "index"),
        ("i.vcf.gz", [copy_index, "echo text | bgzip > $0"], "VCF"),
        ("j.vcf.gz", [copy_data, "true"], "index"),
        ("k.vcf.gz", [copy_data, "touch $0.tbi"], "index"),
        ("l.vcf.gz", [copy_data, "head -c 200 good.vcf.gz.tbi > $0.tbi"], "truncated"),
        ("m.vcf.gz", [copy_data, "gzip -dc good.vcf.gz.tbi | head -c 300 | bgzip > $0.tbi"], "index"),
        ("n.vcf.gz", [copy_data, r"printf 'TBI\001\377\377\377\177' | bgzip > $0.tbi"], "index"),
        ("o.vcf.gz", [copy_data, "cp other.vcf.gz.tbi $0.tbi"], "index"),
        ("p.vcf.gz", [copy_data, "cp good.bcf.csi $0.csi"], "index"),
        ("q.vcf.gz", ["cp grch37.vcf.gz $0", "cp grch37.vcf.gz.tbi $0.tbi"], "249250621"),
        ("../site/good.vcf.gz", ["true", "true"], "path"),
    ] {
        run_script(&site.directory, &scripts.join("; "), name);
        for id in ["dataset", "new"] {
            let error = cluster.add_dataset(id, "site", "GRCh38", &[name]).await.expect_err(name);
            assert_refusal(&error, &[name, expected_part]);
        }
    }
    assert_refusal(&cluster.add_dataset("new", "s9", "GRCh38", &["good.vcf.gz"]).await.unwrap_err(), &["s9"]);
    assert_refusal(&cluster.add_dataset("new", "site", "a9", &["good.vcf.gz"]).await.unwrap_err(), &["a9"]);
    assert_refusal(&cluster.add_dataset("new", "site", "GRCh38", &[]).await.unwrap_err(), &["files"]);
    assert_dataset_is_unchanged(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn file_that_changes_after_registration_makes_its_site_incomplete() {
    let (cluster, site) = start_cluster().await;
    site.write_file("good.vcf.gz", format_long_vcf(37, RECORD_COUNT), "vcf.gz+tbi");
    let body = json!({"kind": "exists", "assembly": "GRCh38", "variant": "chr1:370037:A:C"});
    let document = cluster.run_query(body.clone()).await.unwrap();
    assert_eq!((document.state, document.result.unwrap().exists), (QueryState::Partial, None));
    let reason = document.sites[0].reason.as_ref().unwrap();
    assert!(reason.contains("changed") && reason.contains("register"), "{reason}");

    cluster.add_dataset("dataset", "site", "GRCh38", &["good.vcf.gz"]).await.unwrap();
    assert_eq!(cluster.fetch_result(body).await["exists"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_inside_a_file_is_never_an_empty_result() {
    let (cluster, site) = start_cluster().await;
    let text = format_long_vcf(100, RECORD_COUNT);
    let line = "chr1\t1000100\t.\tA\tC\t.\tPASS\t.\tGT\t0/1\t0/0\n";
    site.write_file("allele.vcf.gz", text.replace(line, &line.replace("0/1", "0/7")), "vcf.gz+tbi");
    site.write_file("columns.vcf.gz", text.replace(line, &line.replace("\t0/1", "")), "vcf.gz+tbi");
    site.write_file("checksum.vcf.gz", &text, "vcf.gz+tbi");
    let mut bytes = fs::read(site.directory.join("checksum.vcf.gz")).unwrap();
    let middle_index = bytes.len() / 2;
    bytes[middle_index] ^= 1;
    fs::write(site.directory.join("checksum.vcf.gz"), bytes).unwrap();

    for name in ["allele.vcf.gz", "columns.vcf.gz", "checksum.vcf.gz"] {
        // Registration samples the file, so either it or the query finds the damage.
        if let Err(error) = cluster.add_dataset(name, "site", "GRCh38", &[name]).await {
            assert_refusal(&error, &[name]);
            continue;
        }
        let body =
            json!({"kind": "count", "assembly": "GRCh38", "region": "chr1", "datasets": [name], "timeout_s": 20});
        let document = cluster.run_query(body).await.unwrap();
        assert_eq!((document.state, document.result.unwrap().exists), (QueryState::Partial, None), "{name}");
        assert_eq!(document.incomplete_sites, ["site"]);
    }
    cluster.assert_nodes_are_healthy();
}
