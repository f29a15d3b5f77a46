//! Totals each queried variant over the complete sites.

use std::collections::BTreeMap;

use fedvar_api::query::QueryKind;
use fedvar_evaluate::{MAX_RELATED_VARIANT_COUNT, RelatedVariant, VariantCounts};
use fedvar_genome::breakend::Breakend;
use fedvar_genome::matching::{Relation, select_components};
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_genome::variant::Variant;
use fedvar_protocol::task::{GroupValues, LookupResult};
use serde::{Deserialize, Serialize};

use super::Merger;
use super::dataset::count_samples;
use super::totals::{GroupAnswer, MergedRow, TotalsBuilder, VariantTotals};
use crate::plan::{Locus, Plan, Work, format_variant};

/// The answer for one variant. Datasets are indexes into the plan's datasets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct VariantAnswer {
    pub totals: VariantTotals,
    pub sample_count: u64,
    pub overlapping_variant_count: u64,
    pub uncounted_datasets: Vec<u32>,
    pub uncovered_datasets: Vec<u32>,
    /// For `records`. A symbolic ALT has one row for each end and subtype.
    pub rows: Vec<MergedRow>,
    pub lacks_genotypes: bool,
    /// It is also set by a dataset whose `max_detail` keeps its variants out of `related_variants`.
    pub has_related_variants: bool,
    /// The text of each, and its carriers unless its only evidence is uncounted.
    pub related_variants: Vec<(String, Option<u64>)>,
    pub groups: Vec<GroupAnswer>,
}

struct RelatedTotals {
    relation: Relation,
    /// A dataset that adds counts has it.
    is_visible: bool,
    carrier_count: u64,
    has_uncounted_evidence: bool,
}

#[derive(Default)]
struct VariantBuilder {
    sample_count: u64,
    uncounted_datasets: Vec<u32>,
    uncovered_datasets: Vec<u32>,
    totals: TotalsBuilder,
    /// The matching variants of an ALT that is not spelled out, without `baseline`.
    rows: BTreeMap<Variant, TotalsBuilder>,
    baseline: VariantCounts,
    overlapping_variants: Vec<u64>,
    /// Keyed by whether the variant is on the mate's contig.
    related_variants: BTreeMap<(bool, Variant), RelatedTotals>,
    groups: BTreeMap<GroupValues, VariantCounts>,
    has_genotypes: bool,
    has_call: bool,
    /// A dataset lists the variant, and nobody in it is called or assumed to be reference.
    is_listed_without_genotypes: bool,
}

/// Returns one answer for each locus.
pub(crate) fn merge_lookups(merger: &Merger) -> Vec<VariantAnswer> {
    let plan = merger.plan;
    let mut builders: Vec<_> = plan.target.loci.iter().map(|_| VariantBuilder::default()).collect();
    let get_loci = |task_index: usize| match &plan.tasks[task_index].work {
        Work::Lookups(locus_indexes) => locus_indexes.as_slice(),
        Work::Selection(_) => &[],
    };
    for (site_index, site) in plan.sites.iter().enumerate() {
        let is_complete = merger.is_complete(site_index);
        for dataset_index in site.datasets.clone() {
            let mut queried_loci = plan.datasets[dataset_index].tasks.clone().flat_map(get_loci).peekable();
            for (locus_index, builder) in (0..).zip(&mut builders) {
                if queried_loci.next_if_eq(&&locus_index).is_none() {
                    builder.uncovered_datasets.push(dataset_index as u32);
                }
            }
            for (task_index, results) in merger.get_totals(dataset_index).list_lookups().take_while(|_| is_complete) {
                for (&locus_index, result) in get_loci(task_index).iter().zip(results) {
                    builders[locus_index as usize].add_result(merger, dataset_index, result);
                }
            }
        }
    }
    builders.into_iter().zip(&plan.target.loci).map(|(builder, locus)| builder.finish(plan, locus)).collect()
}

impl VariantBuilder {
    fn add_result(&mut self, merger: &Merger, dataset_index: usize, mut result: LookupResult) {
        let (planned, counts) = (&merger.plan.datasets[dataset_index], result.counts);
        let details = result.details.take().map(|details| *details).unwrap_or_default();
        self.has_genotypes |= counts.has_genotypes() || result.is_covered_by_sites_only_file;
        self.has_call |= counts.called_sample_count > 0;
        self.is_listed_without_genotypes |= result.is_listed && !counts.has_genotypes();
        self.uncovered_datasets.extend((!result.is_covered()).then_some(dataset_index as u32));
        if counts.has_uncounted_evidence() || (counts.exists() && !planned.adds_counts) {
            self.uncounted_datasets.push(dataset_index as u32);
        }
        for related in details.related_variants {
            self.add_related_variant(related, planned.adds_counts);
        }
        if !planned.adds_counts {
            return;
        }
        self.sample_count += u64::from(count_samples(&result, merger.plan.echo.kind));
        self.totals.add_counts(counts, planned.site_index as u32);
        self.baseline += details.baseline;
        for (variant, counts) in details.rows {
            self.rows.entry(variant).or_default().add_counts(counts, planned.site_index as u32);
        }
        if !result.overlapping_variants.is_empty() {
            self.overlapping_variants.extend(result.overlapping_variants);
            self.overlapping_variants.sort();
            self.overlapping_variants.dedup();
        }
        for (index, values) in merger.get_totals(dataset_index).group_values.iter().enumerate() {
            *self.groups.entry(values.clone()).or_default() +=
                details.group_counts.get(index).copied().unwrap_or(counts);
        }
    }

    fn add_related_variant(&mut self, related: RelatedVariant, is_visible: bool) {
        let RelatedVariant { variant, is_on_mate_contig, relation, carrier_count, has_uncounted_evidence } = related;
        let no_totals = RelatedTotals { relation, is_visible, carrier_count: 0, has_uncounted_evidence: false };
        let totals = self.related_variants.entry((is_on_mate_contig, variant)).or_insert(no_totals);
        if is_visible {
            totals.is_visible = true;
            totals.carrier_count += u64::from(carrier_count);
            totals.has_uncounted_evidence |= has_uncounted_evidence;
        }
    }

    /// Removes the parts of a substitution that do not together make up `query`.
    fn remove_incomplete_components(&mut self, query: &Variant) {
        let components = self.related_variants.iter().filter(|(_, totals)| totals.relation == Relation::Component);
        let components: Vec<_> = components.map(|((_, variant), _)| variant).collect();
        let mut is_selected = select_components(query, &components).into_iter();
        self.related_variants
            .retain(|_, totals| totals.relation != Relation::Component || is_selected.next() == Some(true));
    }

    fn list_related_variants(&self, contig_name: &str, query: &Variant) -> Vec<(String, Option<u64>)> {
        let mut entries = Vec::new();
        let visible_variants = self.related_variants.iter().filter(|(_, totals)| totals.is_visible);
        for ((is_on_mate_contig, variant), totals) in visible_variants.take(MAX_RELATED_VARIANT_COUNT) {
            let mate = is_on_mate_contig.then(|| Breakend::parse(&query.alternate)?.mate).flatten();
            let is_counted = totals.carrier_count > 0 || !totals.has_uncounted_evidence;
            let text = format_variant(mate.map_or(contig_name, |(name, _)| name), variant);
            entries.push((text, is_counted.then_some(totals.carrier_count)));
        }
        entries
    }

    fn finish(mut self, plan: &Plan, locus: &Locus) -> VariantAnswer {
        let (contig_index, query) = (locus.contig_index, locus.variant.as_ref().expect("a lookup has a variant"));
        let has_unknown_ploidy = plan.get_ploidy(contig_index).is_unknown(query.position);
        self.remove_incomplete_components(query);
        let related_variants = self.list_related_variants(&plan.target.contigs[contig_index as usize].name, query);
        let mut rows = Vec::new();
        if plan.echo.kind == QueryKind::Records {
            if classify_allele(&query.alternate) == AlleleKind::Sequence {
                self.rows.insert(query.clone(), self.totals);
            }
            for (variant, mut totals) in self.rows.into_iter().filter(|(_, totals)| totals.exists()) {
                totals.counts += self.baseline;
                rows.push(MergedRow { contig_index, variant, totals: totals.finish(has_unknown_ploidy) });
            }
        }
        let mut groups = Vec::new();
        for (values, counts) in self.groups.into_iter().filter(|(_, counts)| counts.count_samples() > 0) {
            let totals = VariantTotals::new(&counts, 0, has_unknown_ploidy);
            groups.push(GroupAnswer { values, sample_count: counts.count_samples() as u64, totals });
        }
        VariantAnswer {
            totals: self.totals.finish(has_unknown_ploidy),
            sample_count: self.sample_count,
            overlapping_variant_count: if self.totals.exists() { 0 } else { self.overlapping_variants.len() as u64 },
            uncounted_datasets: self.uncounted_datasets,
            uncovered_datasets: self.uncovered_datasets,
            rows,
            lacks_genotypes: !self.has_genotypes || (self.is_listed_without_genotypes && !self.has_call),
            has_related_variants: !self.related_variants.is_empty(),
            related_variants,
            groups,
        }
    }
}

impl VariantAnswer {
    pub fn has_hit(&self) -> bool {
        self.totals.site_count > 0 || !self.uncounted_datasets.is_empty()
    }
}
