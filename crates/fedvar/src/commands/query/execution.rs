//! Runs a request with progress, as several queries if its list is longer than one query takes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail};
use fedvar_api::query::{QueryDocument, QueryRequest, QueryState, SiteState};
use fedvar_client::{Client, ClientError, generate_idempotency_key};
use fedvar_lists::{PartLimits, PartSchedule, split_list};

use super::join::join_documents;
use crate::progress::create_progress_bar;

/// A query that ends within this time shows no progress.
const PROGRESS_DELAY: Duration = Duration::from_secs(1);
const BUSY_STATUS: u16 = 429;

/// Returns a complete or partial document. That of a split list has the IDs of its queries, separated by commas.
pub async fn run_request(client: &Client, mut request: QueryRequest) -> Result<QueryDocument> {
    let entry_sizes = request.variants.iter().flatten().map(String::len);
    let ranges = split_list(entry_sizes, PartLimits::new(request.group_by.is_some()));
    let Some(variants) = request.variants.take_if(|_| request.combine.is_none() && ranges.len() > 1) else {
        if request.wait_for_sites {
            return Ok(run_waiting_queries(client, [request]).await?.remove(&0).expect("each request has a document"));
        }
        return run_query(client, &request).await;
    };
    // The parts are joined by the IDs of their sites and datasets.
    request.site_detail = None;
    let build_part =
        |range: &Range<usize>| QueryRequest { variants: Some(variants[range.clone()].to_vec()), ..request.clone() };
    let waiting_ranges = if request.wait_for_sites { &ranges[..] } else { &[] };
    let mut awaited_parts = run_waiting_queries(client, waiting_ranges.iter().map(build_part)).await?;
    let (mut schedule, mut parts) = (PartSchedule::new(ranges.len()), BTreeMap::new());
    while let Some((index, skipped_sites)) = schedule.get_next_part() {
        let document = match awaited_parts.remove(&index) {
            Some(part) if skipped_sites.iter().all(|site| part.incomplete_sites.contains(site)) => part,
            _ => {
                let skipped_sites = Some(skipped_sites).filter(|sites| !sites.is_empty());
                run_query(client, &QueryRequest { skipped_sites, ..build_part(&ranges[index]) }).await?
            }
        };
        eprintln!("Answered {} of {} variants.", ranges[index].end, variants.len());
        schedule.finish_part(&document.incomplete_sites);
        parts.insert(index, document);
    }
    join_documents(parts.into_values().collect())
}

/// Waits for an earlier query, or for the parts of a split list whose IDs `id` separates by commas.
pub async fn fetch_answer(client: &Client, id: &str) -> Result<QueryDocument> {
    let mut parts = Vec::new();
    for part_id in id.split(',') {
        parts.push(wait_with_progress(client, client.get_query(part_id, Duration::ZERO).await?).await?);
    }
    join_documents(parts)
}

async fn submit_query(client: &Client, request: &QueryRequest, key: &str) -> Result<QueryDocument, ClientError> {
    client.submit_query(request, key, PROGRESS_DELAY).await
}

async fn run_query(client: &Client, request: &QueryRequest) -> Result<QueryDocument> {
    wait_with_progress(client, submit_query(client, request, &generate_idempotency_key()).await?).await
}

/// Submits all parts of a list before it waits, so that the printed ID covers each of them. Returns them by index.
async fn run_waiting_queries(
    client: &Client,
    requests: impl IntoIterator<Item = QueryRequest>,
) -> Result<BTreeMap<usize, QueryDocument>> {
    let is_running = |document: &QueryDocument| document.state == QueryState::Running;
    let mut documents = Vec::new();
    for request in requests {
        let key = generate_idempotency_key();
        let document = loop {
            match (submit_query(client, &request, &key).await, documents.iter().position(is_running)) {
                (Err(error), Some(index)) if error.get_status() == Some(BUSY_STATUS) => {
                    eprintln!("The rest of the list is not submitted yet, so keep this command running: {error}");
                    documents[index] = wait_with_progress(client, documents[index].clone()).await?;
                }
                (result, _) => break result?,
            }
        };
        documents.push(document);
    }
    if documents.iter().any(is_running) {
        let id = Vec::from_iter(documents.iter().map(|document| document.id.as_str())).join(",");
        eprintln!("The query goes on if you stop this command; `fedvar query --id {id}` gets its answer.");
    }
    let mut parts = BTreeMap::new();
    for (index, document) in documents.into_iter().enumerate() {
        parts.insert(index, wait_with_progress(client, document).await?);
    }
    Ok(parts)
}

/// Returns a complete or partial document.
async fn wait_with_progress(client: &Client, document: QueryDocument) -> Result<QueryDocument> {
    let mut progress = None;
    let report_progress = |document: &QueryDocument| {
        let progress = progress.get_or_insert_with(|| create_progress_bar("Reading sites"));
        let sites = document.sites.iter().filter_map(|site| site.progress);
        progress.set_length(sites.clone().map(|site| site.task_count).sum());
        progress.set_position(sites.map(|site| site.completed_task_count).sum());
        if let Some(message) = describe_interim(document) {
            progress.set_message(message);
        }
    };
    let document = client.wait_for_query(document, report_progress).await?;
    if let Some(error) = &document.error {
        bail!("query {} failed: {} ({})", document.id, error.message, error.code);
    }
    Ok(document)
}

fn describe_interim(document: &QueryDocument) -> Option<String> {
    let interim = document.interim.as_ref().filter(|_| document.query.variants.is_none())?;
    let finding = match (interim.exists, interim.carrier_count.flatten()) {
        (Some(true), Some(carrier_count)) => format!("{carrier_count} of {} people are carriers", interim.sample_count),
        (Some(true), None) => "present".into(),
        _ => "no hit".into(),
    };
    if !document.query.names_datasets() {
        return Some(format!("So far: {finding}"));
    }
    let complete_count = document.sites.iter().filter(|site| site.state == SiteState::Complete).count();
    Some(format!("So far, at {complete_count} of {} sites: {finding}", document.sites.len()))
}

/// Makes each error of a list name the row of the file, instead of an index into its query.
pub fn name_rows(document: &mut QueryDocument, row_numbers: &[u64]) {
    let entries = document.result.iter_mut().flat_map(|result| result.variants.iter_mut().flatten());
    for (index, (entry, row_number)) in entries.zip(row_numbers).enumerate() {
        if let Some(error) = &mut entry.error {
            let field = format!("variants[{index}]");
            error.message = error.message.replacen(&field, &format!("row {row_number},"), 1);
        }
    }
}
