//! Runs a request with progress, as several queries if its list is longer than one query takes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail};
use fedvar_api::query::{MAX_GROUPED_LIST_LENGTH, MAX_LIST_LENGTH, QueryDocument, QueryRequest, SiteState};
use fedvar_client::{Client, ClientError, generate_idempotency_key};

use super::join::join_documents;
use crate::progress::create_progress_bar;

/// A query that ends within this time shows no progress.
const PROGRESS_DELAY: Duration = Duration::from_secs(1);
/// The most bytes in the entries of one part: half of the limit on their normalized text, which can be longer.
const MAX_PART_SIZE: usize = 8 << 20;

/// Returns a complete or partial document. That of a split list has the IDs of its queries, separated by commas.
pub async fn run_request(client: &Client, mut request: QueryRequest) -> Result<QueryDocument> {
    let part_length = if request.group_by.is_some() { MAX_GROUPED_LIST_LENGTH } else { MAX_LIST_LENGTH };
    let is_long = |variants: &mut Vec<String>| split_list(variants, part_length).len() > 1;
    let Some(variants) = request.variants.take_if(|variants| request.combine.is_none() && is_long(variants)) else {
        return run_query(client, &request).await;
    };
    let ranges = split_list(&variants, part_length);
    // A site that is incomplete in one part must add nothing to any part, so a part that counts it runs again.
    let mut incomplete_sites = BTreeSet::new();
    // Each document, with the length of `incomplete_sites` after its query.
    let mut parts = BTreeMap::<usize, (QueryDocument, usize)>::new();
    while parts.is_empty() || parts.values().any(|(_, site_count)| *site_count < incomplete_sites.len()) {
        for (index, range) in ranges.iter().enumerate() {
            if parts.get(&index).is_some_and(|(_, site_count)| *site_count == incomplete_sites.len()) {
                continue;
            }
            let skipped_sites = (!incomplete_sites.is_empty()).then(|| incomplete_sites.iter().cloned().collect());
            let part_request =
                QueryRequest { variants: Some(variants[range.clone()].to_vec()), skipped_sites, ..request.clone() };
            let document = match run_query(client, &part_request).await {
                Err(error) if is_skipping_refused(&error) => {
                    eprintln!(
                        "Until every coordinator has version 0.3, part {} of the list can count a site that is incomplete in another.",
                        index + 1
                    );
                    match parts.remove(&index) {
                        Some((document, _)) => document,
                        None => run_query(client, &QueryRequest { skipped_sites: None, ..part_request }).await?,
                    }
                }
                outcome => outcome?,
            };
            eprintln!("Answered {} of {} variants.", range.end, variants.len());
            incomplete_sites.extend(document.incomplete_sites.iter().cloned());
            parts.insert(index, (document, incomplete_sites.len()));
        }
    }
    join_documents(parts.into_values().map(|(document, _)| document).collect())
}

/// Returns the index ranges of parts with at most `part_length` entries and, unless one is longer, [`MAX_PART_SIZE`] bytes.
fn split_list(variants: &[String], part_length: usize) -> Vec<Range<usize>> {
    let (mut ranges, mut size) = (Vec::<Range<usize>>::new(), 0);
    for (index, variant) in variants.iter().enumerate() {
        size += variant.len();
        match ranges.last_mut().filter(|range| range.len() < part_length && size <= MAX_PART_SIZE) {
            Some(range) => range.end += 1,
            None => {
                ranges.push(index..index + 1);
                size = variant.len();
            }
        }
    }
    ranges
}

/// Returns whether `error` is the refusal of `skipped_sites` by a cluster with a coordinator of version 0.2.
fn is_skipping_refused(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(ClientError::Api { status: 400, error, .. }) if error.message.contains("skipped_sites"))
}

/// Waits for an earlier query, or for the parts of a split list whose IDs `id` separates by commas.
pub async fn fetch_answer(client: &Client, id: &str) -> Result<QueryDocument> {
    let mut parts = Vec::new();
    for part_id in id.split(',') {
        parts.push(wait_with_progress(client, client.get_query(part_id, Duration::ZERO).await?).await?);
    }
    join_documents(parts)
}

async fn run_query(client: &Client, request: &QueryRequest) -> Result<QueryDocument> {
    wait_with_progress(client, client.submit_query(request, &generate_idempotency_key(), PROGRESS_DELAY).await?).await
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn part_ends_at_the_limit_of_entries_or_of_bytes() {
        let variants = [1, 1, 1, MAX_PART_SIZE - 1, 1, MAX_PART_SIZE + 1, 1].map(|size| "A".repeat(size));
        assert_eq!(split_list(&variants, 3), [0..3, 3..5, 5..6, 6..7]);
    }

    #[test]
    fn part_fits_the_limit_after_normalization() {
        let variants = vec![format!("17-100-{}-A", "A".repeat(900)); 20_000];
        let normalized_size = "chr".len() + variants[0].len();
        assert!(split_list(&variants, 250_000).iter().all(|range| range.len() * normalized_size <= 16 << 20));
    }
}
