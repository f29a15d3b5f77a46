//! The answers to operations, and how the answers of consecutive parts combine.

use fedvar_genome::interval::Interval;
use fedvar_genome::matching::Relation;
use fedvar_genome::variant::Variant;
use serde::{Deserialize, Serialize};

use crate::baseline::Baseline;
use crate::combination::LookupPeople;
use crate::counts::VariantCounts;
use crate::coverage::Coverage;
use crate::lookup_results::LookupResults;
use crate::operation::Operation;
use crate::row_batch::RowBatch;
use crate::sample_set::SampleSet;
use crate::version::OmittedBefore;

/// An answer names at most this many related variants: the first in row order.
pub const MAX_RELATED_VARIANT_COUNT: usize = 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelatedVariant {
    pub variant: Variant,
    /// It is on the contig of the queried breakend's mate, which is not the query's.
    pub is_on_mate_contig: bool,
    pub relation: Relation,
    pub carrier_count: u32,
    pub has_uncounted_evidence: bool,
}

impl RelatedVariant {
    /// Stands for the existing variants that match `query` and that the filter leaves out. No other related variant
    /// equals its query, and a coordinator of protocol 2 answers "inconclusive" for it too.
    pub(crate) fn from_filtered_match(query: &Variant) -> Self {
        Self {
            variant: query.clone(),
            is_on_mate_contig: false,
            relation: Relation::Related,
            carrier_count: 0,
            has_uncounted_evidence: true,
        }
    }

    /// Stands for the matching and related variants with [`crate::LineFact::WithdrawnEvidence`], or for a mate without
    /// a record, and names none of them.
    /// No other variant with this relation lacks both carriers and evidence.
    pub fn from_withdrawn_evidence(query: &Variant) -> Self {
        Self { has_uncounted_evidence: false, ..Self::from_filtered_match(query) }
    }

    pub fn is_withdrawn_evidence(&self) -> bool {
        (self.relation, self.carrier_count, self.has_uncounted_evidence) == (Relation::Related, 0, false)
    }
}

/// One dataset's answer for one variant.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookupResult {
    pub counts: VariantCounts,
    pub covered_sample_count: u32,
    /// Somebody is on a line of the variant.
    pub is_listed: bool,
    pub is_covered_by_sites_only_file: bool,
    /// Hashes of the other existing variants that overlap the span. Empty if the variant exists.
    pub overlapping_variants: Vec<u64>,
    pub details: Option<Box<LookupDetails>>,
}

impl LookupResult {
    pub(crate) fn set_details(&mut self, details: LookupDetails) {
        self.details = (details != LookupDetails::default()).then(|| details.into());
    }

    /// Returns whether somebody's call, or the assumption that they are reference, supports "absent".
    pub fn has_genotypes(&self) -> bool {
        self.counts.has_genotypes() && self.details.as_ref().is_none_or(|details| !details.has_uncalled_base)
    }

    pub fn is_covered(&self) -> bool {
        self.covered_sample_count > 0 || self.is_covered_by_sites_only_file
    }

    /// Adds the related variants that the search at a breakend's mate found, and this result lacks.
    pub fn add_related_variants(&mut self, mate_result: Self) {
        for related in mate_result.details.into_iter().flat_map(|details| details.related_variants) {
            let variants = &mut self.details.get_or_insert_default().related_variants;
            if !variants.contains(&related) {
                variants.push(related);
            }
        }
    }
}

/// The parts of a [`LookupResult`] that most lookups lack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookupDetails {
    /// By group, if there are several.
    pub group_counts: Vec<VariantCounts>,
    /// By group, for [`crate::EvaluationOptions::returns_carriers`].
    pub carriers: Vec<SampleSet>,
    pub related_variants: Vec<RelatedVariant>,
    /// For an ALT that is not spelled out, each matching variant with its counts minus `baseline`.
    pub rows: Vec<(Variant, VariantCounts)>,
    pub baseline: VariantCounts,
    /// Nobody is called, and each unlisted person has no call on the line of another small variant at the same position.
    #[serde(with = "OmittedBefore::<3>")]
    pub(crate) has_uncalled_base: bool,
    /// For [`crate::EvaluationOptions::returns_carriers`]. It stays on the worker, which combines those of a task.
    #[serde(skip)]
    pub(crate) people: Option<Box<LookupPeople>>,
}

/// An entry of [`GenotypeEvidence::uncalled_variants`] that stands for a related variant. A coordinator of protocol 2
/// answers "inconclusive" for it too.
const RELATED_VARIANT_HASH: u64 = 0;
/// The hashes up to this one stand for structural variants, for which only a call on their own lines counts.
const MAX_STRUCTURAL_HASH: u64 = (1 << 40) - 1;

impl LookupDetails {
    fn estimate_size(&self) -> usize {
        let variants =
            self.rows.iter().map(|row| &row.0).chain(self.related_variants.iter().map(|entry| &entry.variant));
        let variant_sizes =
            variants.map(|variant| size_of::<Variant>() + variant.reference.len() + variant.alternate.len());
        let set_sizes = self.carriers.iter().map(|carriers| size_of_val(carriers.as_words()));
        size_of_val(&*self.group_counts) + variant_sizes.chain(set_sizes).sum::<usize>()
    }
}

/// What decides whether the lack of a hit in a region is an "absent".
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenotypeEvidence {
    /// Somebody is called or assumed to be reference, or a sites-only file covers the target.
    pub has_genotypes: bool,
    /// At a single position, somebody is in a reference block that is a call for small variants.
    pub has_block_call: bool,
    /// The hashes of the called variants that are structural or at a single position.
    pub called_variants: Vec<u64>,
    /// The hashes of such variants that a dataset lists without any genotype.
    pub uncalled_variants: Vec<u64>,
}

impl GenotypeEvidence {
    pub fn merge(&mut self, other: &Self) {
        self.has_genotypes |= other.has_genotypes;
        self.has_block_call |= other.has_block_call;
        self.called_variants.extend(&other.called_variants);
        self.uncalled_variants.extend(&other.uncalled_variants);
    }

    /// Records withdrawn evidence, or that a variant exists which the filter leaves out and which may be one that it keeps.
    pub fn add_related_variant(&mut self) {
        if self.uncalled_variants.last() != Some(&RELATED_VARIANT_HASH) {
            self.uncalled_variants.push(RELATED_VARIANT_HASH);
        }
    }

    /// Records a structural variant that has people on its lines.
    pub(crate) fn add_structural_variant(&mut self, hash: u64, is_called: bool) {
        let hashes = if is_called { &mut self.called_variants } else { &mut self.uncalled_variants };
        hashes.push(hash & MAX_STRUCTURAL_HASH | 1);
    }

    pub fn has_related_variant(&self) -> bool {
        self.uncalled_variants.contains(&RELATED_VARIANT_HASH)
    }

    pub fn supports_absent(&self) -> bool {
        let is_called =
            |hash: &u64| self.has_block_call && *hash > MAX_STRUCTURAL_HASH || self.called_variants.contains(hash);
        self.has_genotypes && !self.has_related_variant() && self.uncalled_variants.iter().all(is_called)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupTotals {
    /// For a count, all carriers. For rows, at least those who are not in `covered_people`.
    pub carriers: SampleSet,
    /// Set for a count.
    pub allele_count: u64,
    pub covered_people: SampleSet,
    /// The people whom [`Self::count_people`] has taken out of `carriers`.
    pub carrier_count: u64,
    /// The same for `covered_people`.
    pub sample_count: u64,
}

impl GroupTotals {
    /// Replaces the sets, which must hold all of a dataset's parts, by their sizes. A carrier counts as covered,
    /// except in an existence test, which does not find all carriers.
    pub fn count_people(&mut self, is_existence_test: bool) {
        let (carriers, mut covered_people) =
            (std::mem::take(&mut self.carriers), std::mem::take(&mut self.covered_people));
        if !is_existence_test {
            covered_people.insert_all(&carriers);
        }
        self.carrier_count += carriers.count_samples();
        self.sample_count += covered_people.count_samples();
    }
}

/// One dataset's answer for a selection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionAnswer {
    pub has_carrier: bool,
    pub has_uncounted_evidence: bool,
    /// By group.
    pub groups: Vec<GroupTotals>,
    /// Complete only if there is no hit.
    pub genotypes: GenotypeEvidence,
    /// Set, like the covered people, by [`crate::Evaluator::finish_answer`].
    pub coverage: Option<Coverage>,
    pub rows: RowBatch,
    pub baseline: Baseline,
    /// With rows, some intervals for which everybody carries a variant that starts there.
    pub saturated_intervals: Vec<Interval>,
    /// The blocks held [`crate::Evaluator::select_left_margin`]. It stays on the worker.
    #[serde(skip)]
    pub has_left_margin: bool,
}

impl RegionAnswer {
    pub fn has_hit(&self) -> bool {
        self.has_carrier || self.has_uncounted_evidence
    }

    /// Adds `margin_answer`, which answers the left margin with the selection's start as `min_end`.
    pub fn add_left_margin(&mut self, margin_answer: Self) {
        self.baseline.invariant_changes.splice(..0, margin_answer.baseline.invariant_changes);
        self.has_left_margin = true;
    }

    /// Adds the answer of the same dataset for a later selection.
    pub fn append(&mut self, other: Self) {
        self.has_left_margin |= other.has_left_margin;
        self.has_carrier |= other.has_carrier;
        self.has_uncounted_evidence |= other.has_uncounted_evidence;
        let mut other_groups = other.groups.into_iter();
        for (totals, other_totals) in self.groups.iter_mut().zip(&mut other_groups) {
            totals.carriers.insert_all(&other_totals.carriers);
            totals.allele_count = totals.allele_count.saturating_add(other_totals.allele_count);
            totals.covered_people.insert_all(&other_totals.covered_people);
        }
        self.groups.extend(other_groups);
        self.genotypes.merge(&other.genotypes);
        self.coverage = self.coverage.into_iter().chain(other.coverage).reduce(Coverage::combine);
        self.rows.append(&other.rows);
        self.saturated_intervals.extend(other.saturated_intervals);
        self.baseline.coverage.append(&other.baseline.coverage);
        self.baseline.tracks.extend(other.baseline.tracks);
        self.baseline.invariant_changes.extend(other.baseline.invariant_changes);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskAnswer {
    /// One result for each lookup.
    Lookup(LookupResults),
    Region(Box<RegionAnswer>),
}

impl TaskAnswer {
    /// Adds the answer to the next part of the same operation.
    ///
    /// # Panics
    /// If the two are of different kinds.
    pub fn append(&mut self, other: Self) {
        match (self, other) {
            (Self::Lookup(results), Self::Lookup(other_results)) => results.append(other_results),
            (Self::Region(answer), Self::Region(other_answer)) => answer.append(*other_answer),
            _ => panic!("the parts of an operation have one kind"),
        }
    }

    /// Returns whether the later parts of `operation` cannot change the answer.
    pub fn decides(&self, operation: &Operation) -> bool {
        matches!((operation, self), (Operation::Exists(_), Self::Region(answer)) if answer.has_carrier)
    }

    /// Estimates the size of the encoded answer.
    pub fn estimate_size(&self) -> usize {
        match self {
            Self::Lookup(results) => {
                let details = results.runs().iter().filter_map(|(_, result)| result.details.as_deref());
                size_of_val(results.runs()) + details.map(LookupDetails::estimate_size).sum::<usize>()
            }
            Self::Region(answer) => {
                let sets_size: usize = answer.groups.iter().map(|totals| size_of_val(totals.carriers.as_words())).sum();
                size_of::<RegionAnswer>() + sets_size + answer.rows.byte_count() + answer.baseline.byte_count()
            }
        }
    }
}
