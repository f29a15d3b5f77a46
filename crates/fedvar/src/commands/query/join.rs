//! Joins the documents of the parts of a split list. Python's `split_result.py` has the same rules.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use fedvar_api::query::{QueryDocument, QueryRequest, QueryResult, QueryState, SiteResult, SiteState};
use fedvar_genome::contig::ContigKey;

/// `parts` has at least one complete or partial document. A joined record list has all of its rows.
pub fn join_documents(mut parts: Vec<QueryDocument>) -> Result<QueryDocument> {
    let mut whole = parts.remove(0);
    if parts.is_empty() {
        return Ok(whole);
    }
    let describe_question = |query: &QueryRequest| (query.kind, query.assembly.clone(), query.list_scope());
    for part in parts {
        let is_list = !whole.query.has_single_verdict() && !part.query.has_single_verdict();
        ensure!(
            is_list && describe_question(&part.query) == describe_question(&whole.query),
            "queries {} and {} are not parts of one list",
            whole.id,
            part.id
        );
        append_part(&mut whole, part);
    }
    whole.query.skipped_sites = None;
    if let Some(result) = whole.result.as_mut().filter(|result| result.records.is_some()) {
        collect_rows(result);
    }
    Ok(whole)
}

fn list_datasets(sites: &[SiteResult]) -> impl Iterator<Item = String> {
    sites.iter().flat_map(|site| &site.datasets).map(ToString::to_string)
}

fn list_covered_datasets(document: &QueryDocument) -> BTreeSet<String> {
    let is_covered = |id: &String| document.result.iter().all(|result| !result.uncovered_datasets.contains(id));
    list_datasets(&document.sites).filter(is_covered).collect()
}

fn append_part(whole: &mut QueryDocument, part: QueryDocument) {
    let (earlier_covered, later_covered) = (list_covered_datasets(whole), list_covered_datasets(&part));
    let partly_covered = &earlier_covered ^ &later_covered;
    whole.id = format!("{},{}", whole.id, part.id);
    whole.query.variants.get_or_insert_default().extend(part.query.variants.into_iter().flatten());
    whole.duration_ms = whole.duration_ms.zip(part.duration_ms).map(|(earlier, later)| earlier + later);
    whole.has_read_site |= part.has_read_site;
    if part.state == QueryState::Partial {
        whole.state = QueryState::Partial;
    }
    extend_distinct(&mut whole.incomplete_sites, part.incomplete_sites);
    let skipped_sites = part.query.skipped_sites.unwrap_or_default();
    for site in part.sites {
        match whole.sites.iter_mut().find(|earlier| earlier.id == site.id) {
            // Only the part that did not skip the site has the cause of its failure.
            Some(earlier) if earlier.state == SiteState::Incomplete && skipped_sites.contains(&site.id) => {}
            Some(earlier) => append_site(earlier, site),
            None => whole.sites.push(site),
        }
    }
    for site in &mut whole.sites {
        site.exists.take_if(|exists| !*exists && site.datasets.iter().any(|id| partly_covered.contains(id.as_str())));
    }

    let (Some(result), Some(part)) = (&mut whole.result, part.result) else { return };
    append_result(result, part);
    let complete_sites = whole.sites.iter().filter(|site| site.state == SiteState::Complete);
    result.sample_count = complete_sites.map(|site| site.sample_count).sum();
    let is_uncovered = |id: &String| !earlier_covered.contains(id) && !later_covered.contains(id);
    result.uncovered_datasets = list_datasets(&whole.sites).filter(is_uncovered).collect();
    result.partly_covered_datasets.extend(partly_covered);
    for ids in [&mut result.partly_covered_datasets, &mut result.uncounted_datasets] {
        *ids = list_datasets(&whole.sites).filter(|id| ids.contains(id)).collect();
    }
}

fn append_site(whole: &mut SiteResult, part: SiteResult) {
    let sample_count = whole.sample_count.max(part.sample_count);
    let mut dataset_counts = BTreeMap::new();
    for site in [&*whole, &part] {
        let counts = if site.datasets.len() == 1 { &[site.sample_count] } else { &site.dataset_sample_counts[..] };
        for (id, &count) in site.datasets.iter().zip(counts) {
            dataset_counts
                .entry(id.clone())
                .and_modify(|max_count| *max_count = count.max(*max_count))
                .or_insert(count);
        }
    }
    if part.state == SiteState::Incomplete {
        *whole = part;
    } else if whole.state == SiteState::Complete {
        let has_hit = whole.exists == Some(true) || part.exists == Some(true);
        whole.exists = if has_hit { Some(true) } else { whole.exists.and(part.exists) };
        whole.data_age_s = whole.data_age_s.max(part.data_age_s);
        extend_distinct(&mut whole.datasets, part.datasets);
    }
    // A coordinator of version 0.2 gives only the count of the site.
    whole.sample_count = sample_count.max(dataset_counts.values().sum());
    let counts: Option<Vec<_>> = whole.datasets.iter().map(|id| dataset_counts.get(id).copied()).collect();
    whole.dataset_sample_counts = counts.filter(|counts| counts.len() > 1).unwrap_or_default();
}

fn append_result(whole: &mut QueryResult, part: QueryResult) {
    let evidence = fedvar_api::query::Evidence::from_iter([whole.get_decision(), part.get_decision()]);
    whole.set_decision(evidence.decide_verdict());
    let entries = whole.variants.get_or_insert_default();
    for (index, mut entry) in part.variants.into_iter().flatten().enumerate() {
        if let Some(error) = &mut entry.error {
            error.message = error.message.replacen(&format!("[{index}]"), &format!("[{}]", entries.len()), 1);
        }
        entries.push(entry);
    }
    // A dataset without a hit has a verdict only if it has one in every part.
    if let (Some(datasets), Some(later_datasets)) = (&mut whole.datasets, part.datasets) {
        datasets.retain(|dataset| dataset.exists || later_datasets.iter().any(|later| later.id == dataset.id));
        for later in later_datasets {
            match datasets.iter_mut().find(|dataset| dataset.id == later.id) {
                Some(dataset) => {
                    dataset.exists |= later.exists;
                    dataset.sample_count = dataset.sample_count.max(later.sample_count);
                    // Parts can share a variant.
                    dataset.variant_count = None;
                }
                None => datasets.extend(later.exists.then_some(later)),
            }
        }
        datasets.sort_by(|left, right| (&left.site, &left.id).cmp(&(&right.site, &right.id)));
    }
    extend_distinct(&mut whole.uncounted_datasets, part.uncounted_datasets);
    extend_distinct(&mut whole.unconsulted_datasets, part.unconsulted_datasets);
    extend_distinct(&mut whole.unverified_datasets, part.unverified_datasets);
    extend_distinct(&mut whole.lifted_datasets, part.lifted_datasets);
}

/// Replaces the first page of `result` by the distinct rows of its entries.
fn collect_rows(result: &mut QueryResult) {
    let entries = result.variants.iter().flatten().filter_map(|entry| entry.result.as_ref());
    let mut rows: Vec<_> = entries.flat_map(|entry| entry.records.iter().flatten().cloned()).collect();
    rows.sort_by_cached_key(|row| {
        let contig = ContigKey::new(&row.contig);
        (contig.compute_rank(), contig, row.position, row.reference.clone(), row.alternate.clone(), row.end)
    });
    rows.dedup();
    (result.variant_count, result.next_cursor) = (Some(rows.len() as u64), Some(None));
    result.records = Some(rows);
}

fn extend_distinct<T: PartialEq>(values: &mut Vec<T>, mut other_values: Vec<T>) {
    other_values.retain(|value| !values.contains(value));
    values.extend(other_values);
}
