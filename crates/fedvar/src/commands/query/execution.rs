//! Runs a request with progress, as several queries if its list is longer than one query takes.

use std::time::Duration;

use anyhow::{Result, bail};
use fedvar_api::query::{
    MAX_GROUPED_LIST_LENGTH, MAX_LIST_LENGTH, QueryDocument, QueryKind, QueryRequest, QueryState, SiteState,
};
use fedvar_client::{Client, generate_idempotency_key};

use crate::progress::create_progress_bar;

/// A query that ends within this time shows no progress.
const PROGRESS_DELAY: Duration = Duration::from_secs(1);

/// Returns a complete or partial document. That of a split list has the IDs of its queries, separated by commas.
pub async fn run_request(client: &Client, mut request: QueryRequest) -> Result<QueryDocument> {
    let part_length = get_max_list_length(&request);
    let is_divisible = request.combine.is_none() && request.kind != QueryKind::Records;
    let Some(variants) = request.variants.take_if(|variants| is_divisible && variants.len() > part_length) else {
        return run_query(client, &request).await;
    };
    let mut whole = None;
    for (index, part) in variants.chunks(part_length).enumerate() {
        let document = run_query(client, &QueryRequest { variants: Some(part.to_vec()), ..request.clone() }).await?;
        eprintln!("Answered {} of {} variants.", index * part_length + part.len(), variants.len());
        match &mut whole {
            Some(whole) => append_part(whole, document),
            None => whole = Some(document),
        }
    }
    Ok(whole.expect("the list is not empty"))
}

fn get_max_list_length(request: &QueryRequest) -> usize {
    if request.group_by.is_some() { MAX_GROUPED_LIST_LENGTH } else { MAX_LIST_LENGTH }
}

async fn run_query(client: &Client, request: &QueryRequest) -> Result<QueryDocument> {
    wait_with_progress(client, client.submit_query(request, &generate_idempotency_key(), PROGRESS_DELAY).await?).await
}

/// Returns a complete or partial document.
pub async fn wait_with_progress(client: &Client, document: QueryDocument) -> Result<QueryDocument> {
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
    let complete_count = document.sites.iter().filter(|site| site.state == SiteState::Complete).count();
    Some(format!("So far, at {complete_count} of {} sites: {finding}", document.sites.len()))
}

/// A site that is incomplete for one part of a list is incomplete for the list.
fn append_part(whole: &mut QueryDocument, part: QueryDocument) {
    whole.id = format!("{},{}", whole.id, part.id);
    whole.query.variants.get_or_insert_default().extend(part.query.variants.into_iter().flatten());
    whole.duration_ms = whole.duration_ms.zip(part.duration_ms).map(|(earlier, later)| earlier + later);
    whole.has_read_site |= part.has_read_site;
    if part.state == QueryState::Partial {
        whole.state = QueryState::Partial;
    }
    extend_distinct(&mut whole.incomplete_sites, part.incomplete_sites);
    for site in part.sites {
        match whole.sites.iter_mut().find(|earlier| earlier.id == site.id) {
            Some(earlier) if earlier.state == SiteState::Incomplete => {}
            Some(earlier) if site.state == SiteState::Incomplete || site.exists > earlier.exists => *earlier = site,
            Some(_) => {}
            None => whole.sites.push(site),
        }
    }
    let (Some(result), Some(part)) = (&mut whole.result, part.result) else { return };
    let mut reasons = std::mem::take(&mut result.verdict_reasons);
    extend_distinct(&mut reasons, part.verdict_reasons);
    result.set_verdict(result.exists == Some(true) || part.exists == Some(true), reasons);
    result.sample_count = result.sample_count.max(part.sample_count);
    result.variants.get_or_insert_default().extend(part.variants.into_iter().flatten());
    let (uncovered, newly_uncovered): (Vec<_>, Vec<_>) =
        part.uncovered_datasets.into_iter().partition(|id| result.uncovered_datasets.contains(id));
    let newly_covered = result.uncovered_datasets.extract_if(.., |id| !uncovered.contains(id)).collect();
    extend_distinct(
        &mut result.partly_covered_datasets,
        [part.partly_covered_datasets, newly_uncovered, newly_covered].concat(),
    );
    extend_distinct(&mut result.uncounted_datasets, part.uncounted_datasets);
    extend_distinct(&mut result.unconsulted_datasets, part.unconsulted_datasets);
    extend_distinct(&mut result.unverified_datasets, part.unverified_datasets);
    extend_distinct(&mut result.lifted_datasets, part.lifted_datasets);
}

fn extend_distinct<T: PartialEq>(values: &mut Vec<T>, mut other_values: Vec<T>) {
    other_values.retain(|value| !values.contains(value));
    values.extend(other_values);
}

/// Makes each error of a list name the row of the file, instead of an index into its query.
pub fn name_rows(document: &mut QueryDocument, row_numbers: &[u64]) {
    let part_length = get_max_list_length(&document.query);
    let entries = document.result.iter_mut().flat_map(|result| result.variants.iter_mut().flatten());
    for (index, (entry, row_number)) in entries.zip(row_numbers).enumerate() {
        if let Some(error) = &mut entry.error {
            let field = format!("variants[{}]", index % part_length);
            error.message = error.message.replacen(&field, &format!("row {row_number},"), 1);
        }
    }
}
