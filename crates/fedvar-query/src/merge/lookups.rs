//! Totals each queried variant over the complete sites.

use std::collections::BTreeMap;

use fedvar_api::query::QueryKind;
use fedvar_genome::filter::VariantFilter;
use fedvar_genome::variant::{Variant, VariantCounts};
use fedvar_protocol::task::LookupResult;
use serde::{Deserialize, Serialize};

use super::Merger;
use super::totals::{MergedRow, TotalsBuilder, VariantTotals};
use crate::plan::{Locus, Work};

/// The answer for one variant. Datasets are indexes into the plan's datasets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VariantAnswer {
    pub totals: VariantTotals,
    pub sample_count: u64,
    pub overlapping_variant_count: u64,
    pub uncounted_datasets: Vec<u32>,
    pub uncovered_datasets: Vec<u32>,
    /// For `records`. A symbolic ALT has one row for each end.
    pub rows: Vec<MergedRow>,
}

#[derive(Clone, Default)]
struct VariantBuilder {
    answer: VariantAnswer,
    totals: TotalsBuilder,
    totals_by_end: BTreeMap<u64, TotalsBuilder>,
    overlapping_variants: Vec<u64>,
}

/// Removes the rows that `matcher` rejects. The result's `counts` then tell only whether a row exists.
pub(super) fn filter_lookup(result: &mut LookupResult, variant: &Variant, matcher: &VariantFilter) {
    if result.counts_by_end.is_empty() {
        result.counts = result.counts.filter(|_| matcher.matches(variant, Default::default()));
        return;
    }
    result.counts_by_end.retain(|&(end, _)| matcher.matches(&Variant { end, ..variant.clone() }, Default::default()));
    result.counts = result.counts_by_end.iter().map(|(_, counts)| *counts).reduce(|left, right| VariantCounts {
        carrier_count: left.carrier_count.max(right.carrier_count),
        has_uncounted_evidence: left.has_uncounted_evidence || right.has_uncounted_evidence,
        ..left
    });
}

/// Returns one answer for each locus.
pub(crate) fn merge_lookups(merger: &Merger) -> Vec<VariantAnswer> {
    let plan = merger.plan;
    let mut builders = vec![VariantBuilder::default(); plan.target.loci.len()];
    for (dataset_index, (planned, merge)) in plan.datasets.iter().zip(&merger.datasets).enumerate() {
        let sample_count = if merger.has_failed(dataset_index) { 0 } else { u64::from(planned.dataset.sample_count) };
        let mut covered_loci = plan.tasks[planned.tasks.clone()]
            .iter()
            .flat_map(|task| if let Work::Lookups(locus_indexes) = &task.work { locus_indexes.as_slice() } else { &[] })
            .peekable();
        for (locus_index, builder) in (0..).zip(&mut builders) {
            match covered_loci.next_if_eq(&&locus_index) {
                Some(_) => builder.answer.sample_count += sample_count,
                None => builder.answer.uncovered_datasets.push(dataset_index as u32),
            }
        }
        for (locus_index, result) in &merge.lookups {
            let builder = &mut builders[*locus_index as usize];
            builder.overlapping_variants.extend(&result.overlapping_variants);
            let Some(counts) = &result.counts else { continue };
            builder.totals.add_counts(counts, planned.site_index as u32, sample_count);
            for (end, counts) in &result.counts_by_end {
                builder.totals_by_end.entry(*end).or_default().add_counts(
                    counts,
                    planned.site_index as u32,
                    sample_count,
                );
            }
            if counts.has_uncounted_evidence {
                builder.answer.uncounted_datasets.push(dataset_index as u32);
            }
        }
    }
    let finish_answer = |(builder, locus): (VariantBuilder, &Locus)| {
        let VariantBuilder { mut answer, totals, mut totals_by_end, mut overlapping_variants } = builder;
        overlapping_variants.sort_unstable();
        overlapping_variants.dedup();
        answer.overlapping_variant_count = if totals.exists() { 0 } else { overlapping_variants.len() as u64 };
        answer.totals = totals.finish(answer.sample_count);
        if let Some(variant) = locus.variant.as_ref().filter(|_| plan.echo.kind == QueryKind::Records) {
            if totals_by_end.is_empty() {
                totals_by_end.insert(variant.end, totals);
            }
            let existing = totals_by_end.into_iter().filter(|(_, totals)| totals.exists());
            answer.rows.extend(existing.map(|(end, totals)| MergedRow {
                contig_index: locus.contig_index,
                variant: Variant { end, ..variant.clone() },
                totals: totals.finish(answer.sample_count),
            }));
        }
        answer
    };
    builders.into_iter().zip(&plan.target.loci).map(finish_answer).collect()
}
