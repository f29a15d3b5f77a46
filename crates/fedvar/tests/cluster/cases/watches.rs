//! Compares the events of a watch that starts from 0 with the answer of the same `count`.

use fedvar_api::query::{QueryDocument, QueryResult, VerdictReason};
use fedvar_api::watch::{WatchEvent, WatchEventKind, WatchRequest, WatchState};
use futures::future::join_all;
use serde_json::{Value, json};

use crate::harness::{TestCluster, wait_until};

/// Checks the `events` of one entry, or of a single target, against its `result`.
fn compare_events(result: &QueryResult, events: &[&WatchEvent]) -> Result<(), String> {
    let carrier_count: u64 = events.iter().filter_map(|event| event.carrier_count).sum();
    let has_hit = events.iter().any(|event| event.kind != WatchEventKind::PossibleHit);
    let names_reason = |reason: VerdictReason| {
        json!(result)["verdict_reasons"].as_array().is_some_and(|names| names.contains(&json!(reason)))
    };
    let is_possible = [VerdictReason::RelatedVariants, VerdictReason::UnknownValues].into_iter().any(names_reason);
    let is_equal =
        (carrier_count, has_hit) == (result.carrier_count.flatten().unwrap_or(0), result.exists == Some(true));
    if is_equal && !(is_possible && events.is_empty()) {
        return Ok(());
    }
    Err(format!("the events are {}, but the result is {}", json!(events), json!(result)))
}

fn compare_document(document: &QueryDocument, events: &[WatchEvent]) -> Result<(), String> {
    let result = document.result.as_ref().unwrap();
    if document.query.has_single_verdict() {
        let is_absent =
            |event: &&WatchEvent| document.sites.iter().any(|site| site.id == event.site && site.exists == Some(false));
        if let Some(event) = events.iter().find(is_absent) {
            return Err(format!("{event:?} is of a site that answers \"absent\""));
        }
        return compare_events(result, &Vec::from_iter(events));
    }
    result.variants.iter().flatten().try_for_each(|entry| {
        let mut events = Vec::from_iter(events.iter().filter(|event| event.variant == entry.variant));
        // Several entries can be one variant.
        events.dedup_by_key(|event| &event.site);
        compare_events(entry.result.as_ref().unwrap(), &events)
    })
}

/// Returns the number of events. A request that is no valid `count`, or that no watch can have, gives none.
async fn check_request(cluster: &TestCluster, body: Value) -> Result<usize, String> {
    let Ok(document) = cluster.run_query(body.clone()).await else { return Ok(0) };
    let Some(result) = &document.result else { return Ok(0) };
    let has_frequency = body["filter"].get("max_carrier_frequency").is_some();
    if result.variants.iter().flatten().any(|entry| entry.error.is_some())
        || (has_frequency && !document.query.has_single_verdict())
    {
        return Ok(0);
    }
    let query = serde_json::from_value(body.clone()).unwrap();
    let request = WatchRequest { query, catalog_version: Some(0), ..WatchRequest::default() };
    let mut watch = cluster.client.create_watch(&request).await.map_err(|error| format!("{error} for {body}"))?;
    wait_until("the watch is evaluated", async || {
        watch = cluster.client.get_resource("watches", &watch.id).await.unwrap();
        watch.state == WatchState::Active || watch.error.is_some()
    })
    .await;
    let events = cluster.client.list_watch_events(Some(&watch.id), None).await.unwrap();
    let outcome = watch.error.map_or_else(|| compare_document(&document, &events), |error| Err(error.message));
    outcome.map(|()| events.len()).map_err(|failure| format!("{failure} for a watch of {body}"))
}

/// Watches all `steps` together, so that variants share queries, and each variant also as a list. Returns the number of
/// events of each watch, or its failure.
pub async fn check_watched_steps(
    cluster: &TestCluster,
    assembly: &Value,
    steps: &[&Value],
) -> Vec<Result<usize, String>> {
    let mut bodies = Vec::new();
    for step in steps {
        let mut body = step["query"].clone();
        (body["kind"], body["assembly"]) = (json!("count"), assembly.clone());
        let fields = body.as_object_mut().unwrap();
        fields
            .retain(|name, _| !["group_by", "dataset_limit", "skipped_sites", "site_detail"].contains(&name.as_str()));
        bodies.push(json!(fields));
        if let Some(variant) = fields.remove("variant") {
            body["variants"] = json!([variant]);
            bodies.push(body);
        }
    }
    let outcomes = join_all(bodies.into_iter().map(|body| check_request(cluster, body))).await;
    for watch in cluster.client.list_watches().await.unwrap() {
        cluster.client.delete_resource("watches", &watch.id).await.unwrap();
    }
    outcomes
}
