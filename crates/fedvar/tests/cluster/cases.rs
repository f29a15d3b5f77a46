//! Every case of `tests/cases`, in each of its encodings, through the HTTP API.

use std::fs;
use std::path::Path;

use fedvar_site::Behavior;
use futures::future::join_all;
use serde_json::{Value, json};

use crate::harness::{TestCluster, TestSite, get_repository_path, list_directory};

#[tokio::test(flavor = "multi_thread")]
async fn every_case_gives_its_expected_answers() {
    let cluster = TestCluster::start().await;
    let site = cluster.add_site("site", Behavior::default()).await;
    let mut cases = list_directory(&get_repository_path("tests/cases"));
    cases.retain(|path| path.is_dir());
    let mismatches = join_all(cases.iter().map(|directory| check_case(&cluster, &site, directory))).await.concat();
    assert!(cases.len() > 20);
    assert!(mismatches.is_empty(), "{}", mismatches.join("\n"));
    cluster.assert_nodes_are_healthy();
}

/// Returns a description of each wrong answer.
async fn check_case(cluster: &TestCluster, site: &TestSite, directory: &Path) -> Vec<String> {
    let case: Value = serde_json::from_slice(&fs::read(directory.join("case.json")).unwrap()).unwrap();
    let assembly = directory.file_name().unwrap().to_str().unwrap();
    cluster.add_assembly(assembly, case["reference"].as_str().map(|name| directory.join(name)).as_deref()).await;
    let mut mismatches = Vec::new();
    for encoding in case["encodings"].as_array().unwrap().iter().map(|encoding| encoding.as_str().unwrap()) {
        let id = format!("{assembly}.{}", encoding.replace('+', "-"));
        site.write_file(&id, fs::read(directory.join("input.vcf")).unwrap(), encoding);
        cluster.add_dataset(&id, "site", assembly, &[&id]).await.unwrap();
        for query in case["queries"].as_array().unwrap() {
            for (kind, fields) in [
                ("exists", &["exists"][..]),
                ("count", &["exists", "carrier_count", "allele_count"]),
                ("records", &["exists", "variant_count"]),
            ] {
                let mut body = query.clone();
                let expected = body.as_object_mut().unwrap().remove("expected").unwrap();
                (body["kind"], body["assembly"], body["datasets"]) = (json!(kind), json!(assembly), json!([id]));
                if let Err(actual) = check_answer(cluster, &body, &expected, fields).await {
                    mismatches.push(format!("{body}: got {actual}, expected {expected}"));
                }
            }
        }
    }
    mismatches
}

/// Returns the answer as an error if one of its `fields` differs from `expected`.
async fn check_answer(cluster: &TestCluster, body: &Value, expected: &Value, fields: &[&str]) -> Result<(), Value> {
    let (is_correct, actual) = match cluster.run_query(body.clone()).await {
        Ok(document) => {
            let (document, is_answer_expected) = (json!(document), expected.get("error").is_none());
            let result = &document["result"];
            let is_equal = |field: &&str| expected.get(field).is_none_or(|value| result.get(field) == Some(value));
            let has_all_rows = result["records"].as_array().is_none_or(|rows| result["variant_count"] == rows.len());
            let is_complete = document["state"] == "complete";
            (is_answer_expected && is_complete && has_all_rows && fields.iter().all(is_equal), document)
        }
        Err(error) => {
            let is_refusal = matches!(error.get_status(), Some(400 | 422));
            (is_refusal && expected["error"] == error.get_detail().unwrap().code, json!(error.to_string()))
        }
    };
    if is_correct { Ok(()) } else { Err(actual) }
}
