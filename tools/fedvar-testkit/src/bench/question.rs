//! Grouped counts and rare-variant burdens: their targets, requests and checks. They need sample sheets.

use anyhow::{Context, Result};
use fedvar_api::filter::RowFilter;
use fedvar_api::query::{GeneFeature, GroupResult, QueryKind, QueryRequest, QueryResult};
use fedvar_genome::interval::Interval;
use fixedbitset::FixedBitSet;
use itertools::Itertools;

use super::check::{check_equal, check_field, check_variant};
use super::workload::{Origin, Query, Target, Workload};
use crate::model::Model;
use crate::model::genome::Gene;
use crate::oracle::alignment::Edit;
use crate::oracle::composites::MAX_CLUSTER_GAP;
use crate::oracle::{Counts, GROUP_COLUMNS, Oracle};

pub(super) const MAX_CARRIER_FREQUENCY: f64 = 0.01;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Question {
    /// The count of a variant in each group.
    GroupedCount,
    /// The carriers in each group of the rare variants of the gene that is the target.
    Burden(GeneFeature),
}

/// A fifth of the questions are burdens.
pub fn draw_question(workload: &mut Workload, question_index: usize, is_hot: bool) -> Query {
    let (question, target) = match question_index % 10 {
        0 => (Question::Burden(GeneFeature::Cds), workload.draw_gene(is_hot)),
        1 => (Question::Burden(GeneFeature::Gene), workload.draw_gene(is_hot)),
        _ => (Question::GroupedCount, workload.draw_exonic_variant(is_hot)),
    };
    Query { kind: QueryKind::Count, target, origin: Origin::Question(question) }
}

pub(super) fn find_gene<'a>(model: &'a Model, target: &Target) -> &'a Gene {
    let gene = model.genes.iter().find(|gene| {
        matches!(*target, Target::Region { contig_index, interval } if (contig_index, interval) == (gene.contig_index, gene.span))
    });
    gene.expect("the target of a burden is the span of a gene")
}

impl Question {
    /// Adds the question to the plain `request` for `target`.
    pub fn extend_request(self, request: &mut QueryRequest, model: &Model, target: &Target) {
        request.group_by = Some(GROUP_COLUMNS.map(String::from).into());
        if let Self::Burden(feature) = self {
            (request.region, request.feature) = (None, Some(feature));
            request.gene = Some(find_gene(model, target).name.clone());
            request.filter =
                Some(RowFilter { max_carrier_frequency: Some(MAX_CARRIER_FREQUENCY), ..Default::default() });
        }
    }

    /// Returns the expected carriers, or an error unless `result` is exact over the sites of `oracle`.
    pub fn check_result(
        self,
        oracle: &Oracle,
        target: &Target,
        result: &QueryResult,
        is_complete: bool,
    ) -> Result<FixedBitSet> {
        if let Target::Variant(target) = target {
            check_groups(oracle, result, |oracle, group| {
                check_variant_group(group, oracle.look_up_variant(target.contig_index, &target.variant).0)
            })?;
            return check_variant(oracle, QueryKind::Count, target, result, is_complete);
        }
        let (contig_index, intervals) = self.get_intervals(oracle.model, target);
        check_burden(oracle, contig_index, intervals, result)
    }

    /// Returns the contig index and the intervals of a burden.
    pub fn get_intervals<'a>(self, model: &'a Model, target: &Target) -> (usize, &'a [Interval]) {
        let gene = find_gene(model, target);
        let is_coding = self == Self::Burden(GeneFeature::Cds);
        (gene.contig_index, if is_coding { gene.get_coding_exons() } else { std::slice::from_ref(&gene.span) })
    }
}

/// A group may be omitted only if all its counts are 0.
fn check_groups(
    oracle: &Oracle,
    result: &QueryResult,
    check_group: impl Fn(&Oracle, &GroupResult) -> Result<()>,
) -> Result<()> {
    let mut groups = result.groups.clone().context("groups is missing")?;
    for (values, oracle) in oracle.get_groups() {
        let index = groups.iter().position(|group| group.values.values().map(Option::as_deref).eq(values.map(Some)));
        let group = index.map(|index| groups.swap_remove(index));
        let group =
            group.unwrap_or(GroupResult { carrier_count: Some(0), allele_count: Some(0), ..GroupResult::default() });
        check_group(oracle, &group).with_context(|| format!("group {values:?}"))?;
    }
    check_equal("the list of unknown groups", &groups, &Vec::new())
}

fn check_variant_group(group: &GroupResult, expected: Counts) -> Result<()> {
    check_field!(group.sample_count, expected.count_samples());
    check_field!(group.carrier_count, Some(expected.carrier_count));
    check_field!(group.allele_count, Some(expected.allele_count));
    check_field!(group.homozygous_count.unwrap_or(Some(0)), Some(expected.homozygous_count));
    check_field!(group.hemizygous_count.unwrap_or(Some(0)), Some(expected.hemizygous_count));
    check_field!(group.filtered_carrier_count.unwrap_or(Some(0)), Some(expected.filtered_carrier_count));
    check_field!(group.called_sample_count.unwrap_or(0), expected.called_sample_count);
    check_field!(group.allele_number.unwrap_or(0), expected.allele_number);
    check_field!(group.unlisted_sample_count.unwrap_or(0), expected.unlisted_sample_count);
    check_field!(group.missing_sample_count.unwrap_or(0), expected.missing_sample_count);
    check_field!(group.off_target_carrier_count.unwrap_or(Some(0)), Some(expected.off_target_carrier_count));
    Ok(())
}

pub(super) fn is_rare(counts: &Counts) -> bool {
    counts.compute_carrier_frequency() <= Some(MAX_CARRIER_FREQUENCY)
}

fn count_max_rare_carriers(oracle: &Oracle) -> u64 {
    ((MAX_CARRIER_FREQUENCY * f64::from(oracle.model.person_count)) as u64).max(1)
}

/// Returns by site whether somebody carries a variant of a burden that has one carrier, or is rare only with the uncovered and the missing
/// people of its carriers' datasets as reference.
pub(super) fn find_possibly_rare_sites(oracle: &Oracle, query: &Query) -> Vec<bool> {
    let Origin::Question(question @ Question::Burden(_)) = query.origin else {
        return vec![false; oracle.model.options.site_count];
    };
    let (contig_index, intervals) = question.get_intervals(oracle.model, &query.target);
    let max_carrier_count = count_max_rare_carriers(oracle);
    let rows = intervals.iter().flat_map(|&interval| oracle.iter_rows(contig_index, interval));
    let rows = rows.filter(|row| {
        !is_rare(&row.counts) && row.counts.carrier_count - row.counts.off_target_carrier_count <= max_carrier_count
    });
    let rows = rows.filter(|row| {
        let unlisted_sample_count =
            row.counts.unlisted_sample_count + oracle.count_unexamined_people(contig_index, &row.to_variant());
        row.counts.carrier_count - row.counts.off_target_carrier_count == 1
            || is_rare(&Counts { unlisted_sample_count, ..row.counts })
    });
    let variants = rows.map(|row| row.to_variant()).sorted().dedup().collect_vec();
    let carrier_counts = oracle.count_carriers_by_site(&oracle.count_variants(contig_index, &variants).carriers);
    carrier_counts.into_iter().map(|carrier_count| carrier_count > 0).collect()
}

/// Returns by site whether somebody carries two common variants of a burden that can be adjacent, and that few people of
/// their dataset carry together. Their composite can be rare.
pub(super) fn find_sites_with_rare_pairs(oracle: &Oracle, query: &Query) -> Vec<bool> {
    let mut has_pair = vec![false; oracle.model.options.site_count];
    let Origin::Question(question @ Question::Burden(_)) = query.origin else { return has_pair };
    let (contig_index, intervals) = question.get_intervals(oracle.model, &query.target);
    let max_carrier_count = count_max_rare_carriers(oracle);
    let rows =
        intervals.iter().flat_map(|interval| oracle.iter_rows(contig_index, interval.extend_left(2).extend_right(2)));
    let variants = rows
        .filter(|row| !is_rare(&row.counts) && !row.alternate.starts_with('<'))
        .map(|row| row.to_variant())
        .sorted()
        .dedup()
        .collect_vec();
    for (index, left) in variants.iter().enumerate() {
        // An indel can move in its repeat.
        let end = Edit::from_variant(left).shift_fully(&oracle.model.contigs[contig_index], true).get_end();
        for right in variants[index + 1..].iter().take_while(|right| right.position <= end + MAX_CLUSTER_GAP) {
            let has_indel = [left, right].iter().any(|variant| variant.reference.len() != variant.alternate.len());
            if has_indel || right.position <= left.end + 2 {
                let [mut carriers, other_carriers] =
                    [left, right].map(|variant| oracle.look_up_variant(contig_index, variant).1);
                carriers.intersect_with(&other_carriers);
                for dataset in &oracle.model.datasets {
                    let carrier_count = carriers.count_ones(dataset.people.start as usize..dataset.people.end as usize);
                    has_pair[dataset.site_index] |= (1..=max_carrier_count).contains(&(carrier_count as u64));
                }
            }
        }
    }
    has_pair
}

fn check_burden(
    oracle: &Oracle,
    contig_index: usize,
    intervals: &[Interval],
    result: &QueryResult,
) -> Result<FixedBitSet> {
    let rare_variants = (intervals.iter().flat_map(|&interval| oracle.iter_rows(contig_index, interval)))
        .filter(|row| is_rare(&row.counts))
        .map(|row| row.to_variant())
        .sorted()
        .dedup()
        .collect_vec();
    let check_counts = |oracle: &Oracle, [sample_count, carrier_count, allele_count]: [u64; 3]| {
        let expected = oracle.count_variants(contig_index, &rare_variants);
        check_field!(carrier_count, expected.carriers.count_ones(..) as u64);
        check_field!(allele_count, expected.allele_count);
        check_field!(sample_count, oracle.count_union_samples(contig_index, intervals, Some(&expected.carriers)));
        Ok(expected.carriers)
    };
    check_groups(oracle, result, |oracle, group| {
        let (carrier_count, allele_count) =
            group.carrier_count.zip(group.allele_count).context("calls are withheld")?;
        check_counts(oracle, [group.sample_count, carrier_count, allele_count]).map(drop)
    })?;
    let counts = result.carrier_count.flatten().zip(result.allele_count.flatten());
    let (carrier_count, allele_count) = counts.context("carrier_count or allele_count is missing")?;
    check_counts(oracle, [result.sample_count, carrier_count, allele_count])
}
