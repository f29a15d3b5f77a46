//! Totals each queried variant over the complete sites.

use std::collections::BTreeMap;

use fedvar_api::query::QueryKind;
use fedvar_evaluate::{
    DatasetSums, Decision, Evidence, MAX_RELATED_VARIANT_COUNT, Reason, Reasons, RelatedVariant, VariantCounts,
    has_call_quality,
};
use fedvar_genome::allele_spelling::format_alternate;
use fedvar_genome::breakend::Breakend;
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::task::{GroupValues, LookupResult};
use serde::{Deserialize, Serialize};

use super::Merger;
use super::dataset::count_samples;
use super::runs::{UncoveredDatasets, UnlistedRuns, UnlistedTotals};
use super::totals::{GroupAnswer, MergedRow, TotalsBuilder, VariantTotals};
use crate::plan::{Plan, PlannedDataset, format_variant};

/// Bounds the names in one field of all entries of a list.
const MAX_NAMED_DATASET_COUNT: usize = 4_000_000;

/// The answer for one variant. Datasets are indexes into the plan's datasets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct VariantAnswer {
    pub decision: Decision,
    /// Those of its evidence, also beside a hit. Only [`Reason::WithheldCalls`] is stored, after the document.
    #[serde(skip)]
    pub reasons: Reasons,
    /// There is no hit, and the filter leaves out the variant or an existing match, so its counts are unknown.
    pub is_excluded: bool,
    pub totals: VariantTotals,
    /// The carriers of low and of unknown quality. `None` in the answers that 0.3 stored.
    pub quality_counts: Option<(u64, u64)>,
    pub sample_count: u64,
    pub overlapping_variant_count: u64,
    /// `None` without `people`, and in the answers of earlier versions.
    pub unknown_value_carrier_count: Option<u64>,
    pub uncounted_datasets: Vec<u32>,
    pub uncovered_datasets: Vec<u32>,
    /// For `records`. A symbolic ALT has one row for each end and subtype.
    pub rows: Vec<MergedRow>,
    /// The text of each, and its carriers unless its only evidence is uncounted.
    pub related_variants: Vec<(String, Option<u64>)>,
    pub groups: Vec<GroupAnswer>,
    /// It exceeds the length of `uncovered_datasets` if that was truncated.
    pub uncovered_dataset_count: u32,
    /// As `uncovered_dataset_count`. Both are 0 in format 1.
    pub uncounted_dataset_count: u32,
    /// The index of each lift that does not map the variant, and the cause.
    pub lift_failures: Vec<(usize, String)>,
}

#[derive(Default)]
struct RelatedTotals {
    /// A dataset that may disclose it has it.
    is_visible: bool,
    carrier_count: u64,
    has_uncounted_evidence: bool,
}

#[derive(Default)]
struct VariantBuilder {
    sample_count: u64,
    unknown_value_carrier_count: u64,
    max_name_count: usize,
    uncounted_datasets: Vec<u32>,
    uncounted_dataset_count: u32,
    totals: TotalsBuilder,
    /// The matching variants of an ALT that is not spelled out, without `baseline`.
    rows: BTreeMap<Variant, TotalsBuilder>,
    baseline: VariantCounts,
    /// The hash of each depends on its assembly, so each has the lift index of its dataset.
    overlapping_variants: Vec<(Option<usize>, u64)>,
    /// Keyed by the lift whose assembly the variant is in, and by whether it is on the mate's contig.
    related_variants: BTreeMap<(Option<usize>, bool, Variant), RelatedTotals>,
    /// Each with [`GroupAnswer::has_withheld_calls`].
    groups: BTreeMap<GroupValues, (VariantCounts, bool)>,
    evidence: Evidence,
    is_excluded: bool,
}

/// Returns the most datasets that a list in the result of one of `entry_count` variants names.
pub(crate) fn compute_max_name_count(entry_count: usize) -> usize {
    MAX_NAMED_DATASET_COUNT / entry_count.max(1)
}

/// Returns one answer for each locus.
pub(crate) fn merge_lookups(merger: &Merger) -> Vec<VariantAnswer> {
    let plan = merger.plan;
    let entry_count = plan.echo.variants.as_ref().map_or(plan.target.loci.len(), Vec::len);
    // The document takes the datasets of a single variant from its sites.
    let names_datasets = plan.echo.names_datasets() && plan.echo.variants.is_some();
    let max_name_count = if names_datasets { compute_max_name_count(entry_count) } else { 0 };
    // As for a single query, only the incomplete sites that have an annotated variant's contig affect it.
    let reasons = if plan.is_annotation { Reasons::empty() } else { merger.list_query_reasons() };
    let evidence = Evidence { reasons, ..Evidence::default() };
    let create_builder = |_| VariantBuilder { max_name_count, evidence: evidence.clone(), ..VariantBuilder::default() };
    let mut builders: Vec<_> = plan.target.loci.iter().map(create_builder).collect();
    for (builder, counts) in builders.iter_mut().zip(plan.summed_loci.iter().flat_map(|summed| &summed.sums)) {
        builder.add_sum(counts.unwrap_or_default());
    }
    let get_loci = |task_index: usize| plan.tasks[task_index].work.get_loci();
    let (mut uncovered, mut unlisted) =
        (UncoveredDatasets::new(builders.len(), max_name_count), UnlistedRuns::default());
    for (site_index, site) in plan.sites.iter().enumerate() {
        let is_complete = merger.is_complete(site_index);
        if let Some(sums) = site.unplanned.sums.as_deref().filter(|_| is_complete) {
            builders[0].add_sums(sums, site_index);
        }
        for dataset_index in site.datasets.clone() {
            let (mut next_index, locus_count) = (0, builders.len());
            let mut reasons = if is_complete { Reasons::empty() } else { Reason::IncompleteSites.into() };
            reasons.extend(plan.datasets[dataset_index].may_hide_target().then_some(Reason::UnverifiedDatasets));
            let queried_loci = plan.datasets[dataset_index].tasks.clone().map(get_loci);
            for loci in queried_loci.chain(std::iter::once(locus_count..locus_count)) {
                // A dataset to whose assembly the variant does not lift is unconsulted, and not uncovered.
                for index in (next_index..loci.start).take_while(|_| !plan.is_annotation) {
                    if plan.target.get_locus(plan.datasets[dataset_index].lift_index, index as u32).is_some() {
                        uncovered.add_run(index..index + 1, dataset_index);
                    }
                }
                if !reasons.is_empty() {
                    builders[loci.clone()].iter_mut().for_each(|builder| builder.evidence.reasons |= reasons);
                }
                next_index = loci.end;
            }
            if is_complete {
                merger.get_totals(dataset_index).visit_lookups(|task_index, offsets, result| {
                    let first_index = get_loci(task_index).start;
                    let loci = first_index + offsets.start..first_index + offsets.end;
                    if !result.is_covered() && !plan.is_annotation {
                        uncovered.add_run(loci.clone(), dataset_index);
                    }
                    match (loci.len() > 1).then(|| total_unlisted_result(merger, dataset_index, result)).flatten() {
                        Some(totals) => unlisted.add_run(loci, &totals),
                        None => loci.for_each(|index| builders[index].add_result(merger, dataset_index, index, result)),
                    }
                });
            }
        }
    }
    builders.iter_mut().zip(unlisted.into_totals()).for_each(|(builder, totals)| builder.add_unlisted_totals(totals));
    let finish_variant = |(locus_index, builder): (usize, VariantBuilder)| VariantAnswer {
        uncovered_datasets: std::mem::take(&mut uncovered.dataset_indexes[locus_index]),
        uncovered_dataset_count: uncovered.counts[locus_index],
        ..builder.finish(plan, locus_index as u32)
    };
    builders.into_iter().enumerate().map(finish_variant).collect()
}

/// Returns the counts of the query's only variant at one complete site.
pub(crate) fn sum_dataset_counts(merger: &Merger, dataset_indexes: std::ops::Range<usize>) -> VariantCounts {
    let (plan, mut counts) = (merger.plan, VariantCounts::default());
    for dataset_index in dataset_indexes.filter(|&index| plan.datasets[index].adds_counts) {
        merger.get_totals(dataset_index).visit_lookups(|_, _, result| counts += result.counts);
    }
    counts
}

/// Returns all that [`VariantBuilder::add_result`] adds for `result`, if that is only a sum.
fn total_unlisted_result(merger: &Merger, dataset_index: usize, result: &LookupResult) -> Option<UnlistedTotals> {
    let (counts, adds_counts) = (result.counts, merger.plan.datasets[dataset_index].adds_counts);
    let is_sum = result.is_plain_miss() && merger.get_totals(dataset_index).group_values.is_empty();
    let witnesses = result.to_evidence(false).witnesses;
    is_sum.then(|| UnlistedTotals {
        counts: if adds_counts { counts } else { VariantCounts::default() },
        sample_count: if adds_counts { count_samples(result, merger.plan.echo.kind).into() } else { 0 },
        genotyped_dataset_count: witnesses.has_witness.into(),
        called_dataset_count: witnesses.has_call.into(),
    })
}

impl VariantBuilder {
    fn add_sums(&mut self, sums: &DatasetSums, site_index: usize) {
        self.evidence.counts += sums.hits;
        self.evidence.witnesses.merge(&sums.to_witnesses());
        self.sample_count += sums.sample_count;
        self.totals.add_counts(sums.counts, site_index as u32);
    }

    /// Adds `counts`, the sum of any datasets, as if they were those of one more site.
    fn add_sum(&mut self, counts: VariantCounts) {
        let result = LookupResult { counts, ..LookupResult::default() };
        self.evidence.merge(&result.to_evidence(false));
        self.sample_count += u64::from(result.count_samples(false));
        self.totals.add_counts(counts, u32::MAX);
    }

    fn add_unlisted_totals(&mut self, totals: UnlistedTotals) {
        self.evidence.witnesses.has_witness |= totals.genotyped_dataset_count > 0;
        self.evidence.witnesses.has_call |= totals.called_dataset_count > 0;
        self.sample_count += totals.sample_count.cast_unsigned();
        self.totals.counts += totals.counts;
    }

    fn add_result(&mut self, merger: &Merger, dataset_index: usize, locus_index: usize, result: &LookupResult) {
        let (planned, counts) = (&merger.plan.datasets[dataset_index], result.counts);
        let details = result.details.as_deref();
        let is_structural = result.is_listed && merger.plan.target.loci[locus_index].is_structural();
        self.evidence.merge(&result.to_evidence(is_structural));
        let is_uncounted = counts.has_uncounted_evidence()
            || (counts.exists() && !planned.adds_counts)
            || result.reasons.contains(Reason::WithheldCalls);
        self.uncounted_dataset_count += u32::from(is_uncounted);
        if is_uncounted && self.uncounted_datasets.len() < self.max_name_count {
            self.uncounted_datasets.push(dataset_index as u32);
        }
        for related in details.map_or(&[][..], |details| &details.related_variants) {
            self.add_related_variant(related.clone(), planned);
        }
        self.is_excluded |= details.is_some_and(|details| details.is_excluded);
        if !planned.adds_counts {
            return;
        }
        self.sample_count += u64::from(count_samples(result, merger.plan.echo.kind));
        self.totals.add_counts(counts, planned.site_index as u32);
        if let Some(details) = details {
            self.baseline += details.baseline;
            self.unknown_value_carrier_count += u64::from(details.unknown_value_carrier_count);
            for (variant, counts) in &details.rows {
                self.rows.entry(variant.clone()).or_default().add_counts(*counts, planned.site_index as u32);
            }
        }
        if !result.overlapping_variants.is_empty() && planned.discloses_other_variants() {
            self.overlapping_variants
                .extend(result.overlapping_variants.iter().map(|&hash| (planned.lift_index, hash)));
            self.overlapping_variants.sort();
            self.overlapping_variants.dedup();
        }
        for (index, values) in merger.get_totals(dataset_index).group_values.iter().enumerate() {
            let group_counts = details.and_then(|details| details.group_counts.get(index)).copied().unwrap_or(counts);
            let is_withheld =
                details.is_some_and(|details| details.withheld_group_indexes.binary_search(&(index as u32)).is_ok());
            match self.groups.get_mut(values) {
                Some((total_counts, has_withheld_calls)) => {
                    *total_counts += group_counts;
                    *has_withheld_calls |= is_withheld;
                }
                None => _ = self.groups.insert(values.clone(), (group_counts, is_withheld)),
            }
        }
    }

    fn add_related_variant(&mut self, related: RelatedVariant, dataset: &PlannedDataset) {
        let is_visible = dataset.discloses_other_variants();
        let RelatedVariant { variant, is_on_mate_contig, carrier_count, has_uncounted_evidence, .. } = related;
        let totals = self.related_variants.entry((dataset.lift_index, is_on_mate_contig, variant)).or_default();
        if is_visible {
            totals.is_visible = true;
            totals.carrier_count += u64::from(carrier_count);
            totals.has_uncounted_evidence |= has_uncounted_evidence;
        }
    }

    /// A variant of a lifted dataset keeps the coordinates of its assembly, and names it.
    fn list_related_variants(&self, plan: &Plan, locus_index: u32, query: &Variant) -> Vec<(String, Option<u64>)> {
        let mut entries = Vec::new();
        let visible_variants = self.related_variants.iter().filter(|(_, totals)| totals.is_visible);
        for ((lift_index, is_on_mate_contig, variant), totals) in visible_variants.take(MAX_RELATED_VARIANT_COUNT) {
            let locus = plan.target.get_locus(*lift_index, locus_index).expect("a task had this locus");
            let contig_name = plan.target.contigs[locus.contig_index as usize].name.as_str();
            let mate = is_on_mate_contig.then(|| Breakend::parse(&query.alternate)?.mate).flatten();
            let is_counted = totals.carrier_count > 0 || !totals.has_uncounted_evidence;
            let variant = Variant { alternate: format_alternate(contig_name, &variant.alternate), ..variant.clone() };
            let mut text = format_variant(mate.map_or(contig_name, |(name, _)| name), &variant);
            if locus.find_stated_end().is_some() && classify_allele(&variant.alternate) == AlleleKind::Symbolic {
                text += &format!(" END={}", variant.end);
            }
            text.extend(lift_index.map(|index| format!(" ({})", plan.target.lifts[index].assembly)));
            entries.push((text, is_counted.then_some(totals.carrier_count)));
        }
        entries
    }

    fn finish(mut self, plan: &Plan, locus_index: u32) -> VariantAnswer {
        let locus = &plan.target.loci[locus_index as usize];
        let (contig_index, query) = (locus.contig_index, locus.variant.as_ref().expect("a lookup has a variant"));
        let has_unknown_ploidy = plan.get_ploidy(contig_index).is_unknown(query.position);
        self.is_excluded |= !plan.keeps_locus(locus_index);
        self.evidence.add_reason_if(self.is_excluded, Reason::Filtered);
        self.evidence.add_reason_if(!self.related_variants.is_empty(), Reason::RelatedVariants);
        let decision = self.evidence.decide_verdict();
        let is_excluded = self.is_excluded && decision != Decision::Present;
        if is_excluded {
            // The counts take the people on the variant's lines for unlisted.
            (self.totals, self.groups) = Default::default();
        }
        let related_variants = self.list_related_variants(plan, locus_index, query);
        let lifted_loci = plan.target.lifts.iter().map(|lift| &lift.loci[locus_index as usize]).enumerate();
        let mut rows = Vec::new();
        if plan.echo.kind == QueryKind::Records {
            if classify_allele(&query.alternate) == AlleleKind::Sequence {
                self.rows.insert(query.clone(), self.totals);
            }
            for (variant, mut totals) in self.rows.into_iter().filter(|(_, totals)| totals.exists()) {
                totals.counts += self.baseline;
                let annotator = plan.target.consequences.annotator.as_ref();
                let consequence = annotator
                    .filter(|_| classify_allele(&variant.alternate) == AlleleKind::Symbolic)
                    .map(|annotator| {
                        annotator
                            .create_cursor()
                            .annotate(&plan.target.contigs[contig_index as usize].key, &variant)
                            .into()
                    });
                rows.push(MergedRow { contig_index, variant, totals: totals.finish(has_unknown_ploidy), consequence });
            }
        }
        let mut groups = Vec::new();
        for (values, (counts, has_withheld_calls)) in
            self.groups.into_iter().filter(|(_, (counts, _))| counts.count_samples() > 0)
        {
            let totals = VariantTotals::new(&counts, 0, has_unknown_ploidy);
            groups.push(GroupAnswer {
                values,
                sample_count: counts.count_samples() as u64,
                totals,
                has_withheld_calls,
            });
        }
        let types = TypeSet::for_coverage(&query.reference, &query.alternate);
        let is_judged = has_call_quality(&plan.target.contigs[contig_index as usize].key, types);
        let VariantCounts { low_quality_carrier_count, unknown_quality_carrier_count, .. } = self.totals.counts;
        let quality_counts = [low_quality_carrier_count, unknown_quality_carrier_count];
        // The highest number in one assembly counts no variant twice.
        let overlapping_count =
            self.overlapping_variants.chunk_by(|left, right| left.0 == right.0).map(<[_]>::len).max().unwrap_or(0);
        VariantAnswer {
            quality_counts: Some(
                quality_counts.map(|count| if is_judged { count.cast_unsigned().into() } else { 0 }).into(),
            ),
            decision,
            is_excluded,
            reasons: self.evidence.reasons,
            totals: self.totals.finish(has_unknown_ploidy),
            sample_count: self.sample_count,
            overlapping_variant_count: if self.totals.exists() { 0 } else { overlapping_count as u64 },
            unknown_value_carrier_count: plan.echo.people.is_some().then_some(self.unknown_value_carrier_count),
            uncounted_datasets: self.uncounted_datasets,
            uncounted_dataset_count: self.uncounted_dataset_count,
            rows,
            related_variants,
            groups,
            lift_failures: lifted_loci
                .filter_map(|(index, locus)| Some((index, locus.as_ref().err()?.to_string())))
                .collect(),
            ..VariantAnswer::default()
        }
    }
}

impl VariantAnswer {
    pub fn has_hit(&self) -> bool {
        self.decision == Decision::Present
    }
}
