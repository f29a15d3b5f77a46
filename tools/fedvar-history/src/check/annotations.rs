//! Each annotated batch is exact over its complete sites, for one catalog between its request and its response.

use std::cmp::Reverse;
use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use fedvar_api::query::Verdict;
use fedvar_testkit::bench::workload::VariantTarget;
use fedvar_testkit::oracle::Oracle;
use itertools::Itertools;
use rayon::prelude::*;

use super::answers::{AnswerChecker, Content};
use super::{Promise, Report};
use crate::history::{AnnotationRecord, Entry, Event, Outcome};
use crate::scenario::generate_annotated_batches;

fn check_row(oracle: &Oracle, target: &VariantTarget, row: &AnnotationRecord, is_partial: bool) -> Result<()> {
    let (contig_index, variant) = (target.contig_index, &target.variant);
    let counts = oracle.look_up_variant(contig_index, variant).0;
    let is_witnessed = || {
        counts.called_sample_count + counts.unlisted_sample_count > 0
            && oracle.list_related_rows(contig_index, variant).is_empty()
            && oracle.find_related_composites(contig_index, variant).people.is_empty()
    };
    let verdict = match counts.carrier_count {
        0 if !is_partial && is_witnessed() => Verdict::Absent,
        0 => Verdict::Inconclusive,
        _ => Verdict::Present,
    };
    let is_autosome = !matches!(oracle.model.contigs[contig_index].get_name(false), "X" | "Y");
    let has_counts = verdict != Verdict::Inconclusive;
    let has_frequency =
        match (row.allele_frequency, counts.compute_allele_frequency(is_autosome).filter(|_| has_counts)) {
            (Some(actual), Some(expected)) => (actual - expected).abs() <= 1e-12 * expected,
            (actual, expected) => actual == expected,
        };
    let actual_counts = [row.carrier_count, row.allele_count, row.homozygous_count];
    let expected_counts = [counts.carrier_count, counts.allele_count, counts.homozygous_count];
    ensure!(
        (row.verdict, row.is_partial) == (verdict, is_partial)
            && has_frequency
            && actual_counts == expected_counts.map(|count| has_counts.then_some(count as u32))
            && u64::from(row.sample_count) == counts.count_samples(),
        "{} has {row:?}, expected {verdict:?} and {counts:?}",
        target.text
    );
    Ok(())
}

/// `is_counted` tells whether a site is selected and complete.
fn check_rows(
    checker: &AnswerChecker,
    entry: &Entry,
    rows: &[(&VariantTarget, &AnnotationRecord)],
    is_counted: impl Fn(&String) -> bool,
    is_partial: bool,
) -> Result<()> {
    let (catalog, period) = (&checker.catalog, entry.start_us..=entry.end_us);
    let candidates = catalog.iter_dataset_ids().map(|dataset| {
        let contents = catalog.list_possible_contents(dataset, &period).into_iter();
        let contents = contents.filter(|(value, _)| is_counted(&value.site));
        let values = catalog.list_possible_values(dataset, &period);
        let may_be_omitted = values.iter().any(|value| value.is_none_or(|value| !is_counted(&value.site)));
        let contents = contents.map(|(value, weeks)| Some((value.site.as_str(), (value.cohort, weeks))));
        contents.chain(may_be_omitted.then_some(None)).unique().collect_vec()
    });
    // The alleles and the people of datasets add up, which excludes nearly every choice without its own oracle.
    let mut totals: HashMap<(&str, Content), u64> = HashMap::new();
    let mut compute_total = |&dataset: &_| {
        *totals.entry(dataset).or_insert_with(|| {
            let oracle = checker.get_oracle(&[dataset]);
            let counts = rows.iter().map(|(target, _)| oracle.look_up_variant(target.contig_index, &target.variant).0);
            counts.map(|counts| counts.allele_count + counts.count_samples()).sum()
        })
    };
    let total: u64 = rows.iter().map(|(_, row)| u64::from(row.allele_count.unwrap_or(0) + row.sample_count)).sum();
    let choices = candidates.multi_cartesian_product().map(|choice| choice.into_iter().flatten().collect_vec());
    let choices = choices.filter(|choice| choice.iter().map(&mut compute_total).sum::<u64>() == total);
    let results = choices.map(|choice| {
        let oracle = checker.get_oracle(&choice);
        rows.iter().try_for_each(|(target, row)| check_row(&oracle, target, row, is_partial))
    });
    { results }
        .find_or_first(Result::is_ok)
        .with_context(|| format!("no possible catalog has {total} alleles and people"))?
}

pub(super) fn check_annotations(checker: &AnswerChecker, entries: &[Entry], report: &mut Report) {
    let batches = generate_annotated_batches(checker.model);
    let check_entry = |entry: &Entry| {
        let Event::Annotate { batch_index, sites, outcome } = &entry.event else { return Ok(()) };
        ensure!(!matches!(outcome, Outcome::Error { status: 0, .. }), "the response is {outcome:?}");
        let (Outcome::Success((status, rows)), batch) = (outcome, &batches[*batch_index]) else { return Ok(()) };
        // The last row is that of the marker.
        ensure!(rows.len() == batch.len() + 1, "the response has {} rows, expected {}", rows.len(), batch.len() + 1);
        let rows = batch.iter().zip(rows).map(|(target, row)| {
            Ok((target, row.as_ref().ok().with_context(|| format!("{} has {row:?}", target.text))?))
        });
        let rows = rows.collect::<Result<Vec<_>>>()?;
        // A site can fail after it has answered for some variants, so each row can lack other sites.
        for rows in rows.chunks(if status.incomplete_reasons.is_empty() { rows.len() } else { 1 }) {
            let is_partial = rows[0].1.is_partial;
            let subsets = status.incomplete_reasons.keys().powerset().filter(|sites| sites.is_empty() != is_partial);
            let subsets = subsets.sorted_by_key(|sites| Reverse(sites.len()));
            let results = subsets.map(|incomplete_sites| {
                let is_counted = |site: &String| {
                    sites.as_ref().is_none_or(|sites| sites.contains(site)) && !incomplete_sites.contains(&site)
                };
                check_rows(checker, entry, rows, is_counted, is_partial)
            });
            { results }.find_or_first(Result::is_ok).context("a row is partial, but no site is incomplete")??;
        }
        Ok(())
    };
    report.violations.par_extend(entries.par_iter().filter_map(|entry| {
        let error = check_entry(entry).err()?;
        Some(Promise::Annotations.create_violation(format!("annotation at {} us: {error:#}", entry.start_us)))
    }));
}
