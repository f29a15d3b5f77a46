//! Compares the document that a probe's sums give with the one that names every dataset.

use futures::future::try_join_all;
use serde_json::{Value, json};

use crate::harness::TestCluster;

/// Returns the parts of `document` that do not depend on `site_detail`, with the length of each list of datasets.
fn extract_totals(document: &Value) -> Value {
    let mut result = serde_json::Map::new();
    for (name, value) in document["result"].as_object().unwrap() {
        match name.strip_suffix("_datasets") {
            Some(prefix) => result.insert(format!("{prefix}_dataset_count"), json!(value.as_array().unwrap().len())),
            None => result.insert(name.clone(), value.clone()),
        };
    }
    let mut sites = document["sites"].as_array().unwrap().clone();
    sites.retain(|site| site["exists"] == true);
    sites.iter_mut().for_each(|site| site["data_age_s"] = Value::Null);
    json!({"result": result, "sites": sites})
}

/// Does nothing for a step whose query is a list, sets `site_detail` or is refused.
pub async fn check_sums_step(cluster: &TestCluster, assembly: &Value, step: &Value) -> Result<(), String> {
    if step["query"].get("variants").is_some() || step["query"].get("site_detail").is_some() {
        return Ok(());
    }
    let check_kind = async |kind| {
        let mut body = step["query"].clone();
        (body["kind"], body["assembly"], body["site_detail"]) = (json!(kind), assembly.clone(), json!("all"));
        // The tasks of this query leave the sums of a region.
        let Ok(expected) = cluster.run_query(body.clone()).await else { return Ok(()) };
        body["site_detail"] = json!("hits");
        let actual = cluster.run_query(body.clone()).await.map_err(|error| format!("{error} for {body}"))?;
        let [actual, expected] = [actual, expected].map(|document| extract_totals(&json!(document)));
        if actual == expected { Ok(()) } else { Err(format!("{body} gives {actual}, expected {expected}")) }
    };
    try_join_all(["exists", "count"].map(check_kind)).await.map(drop)
}
