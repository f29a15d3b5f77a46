//! What planning knows about coverage and ploidy. Workers tell who is covered.

use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::matching::VariantMatcher;
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::{TypeSet, VariantClass};
use fedvar_protocol::dataset::{Dataset, DatasetContig};

use super::{Locus, Plan, PlannedDataset};

impl Locus {
    /// Returns whether it is a variant that needs structural coverage.
    pub fn is_structural(&self) -> bool {
        let classify = |variant: &Variant| VariantClass::classify_for_coverage(&variant.reference, &variant.alternate);
        self.variant.as_ref().is_some_and(|variant| !classify(variant).is_small())
    }
}

/// Where on one contig a person without a call has two alleles.
#[derive(Clone, Copy)]
pub(crate) struct ContigPloidy {
    diploid_intervals: Option<[Interval; 2]>,
}

impl ContigPloidy {
    pub fn new(assembly: &str, contig: &ContigKey) -> Self {
        let diploid_intervals = match contig.as_str() {
            "X" => HumanAssembly::from_name(assembly)
                .map(|assembly| PseudoautosomalRegion::list_regions(assembly).map(|region| region.on_x)),
            _ => contig.is_autosome().then_some([Interval::WHOLE_CONTIG; 2]),
        };
        Self { diploid_intervals }
    }

    #[inline]
    pub fn is_unknown(&self, position: u64) -> bool {
        !self.diploid_intervals.iter().flatten().any(|interval| (interval.start..=interval.end).contains(&position))
    }
}

/// Returns the contig of `dataset` that is searched for `locus` on `contig`: that one, or else a breakend's mate's.
pub(super) fn find_searched_contig<'a>(
    dataset: &'a Dataset,
    contig: &ContigKey,
    locus: &Locus,
) -> Option<&'a DatasetContig> {
    dataset.contigs.get(contig).or_else(|| {
        let (mate_contig, _) = VariantMatcher::new(contig, locus.variant.as_ref()?, None, None).get_mate_interval()?;
        dataset.contigs.get(&mate_contig)
    })
}

impl PlannedDataset {
    /// Returns whether the dataset can hold the target although it has no hit. Without a whole read, neither the
    /// spans and types of its records nor its genotypes are known, so that holds anywhere on its contigs.
    pub fn may_hide_target(&self) -> bool {
        self.has_unverified_type && !self.tasks.is_empty()
    }
}

impl Plan {
    /// Returns whether a variant of the target can have one of `types`.
    pub(super) fn has_target_type(&self, types: TypeSet) -> bool {
        if types == TypeSet::NONE {
            return false;
        }
        let region_types = self.matcher.as_ref().map_or(TypeSet::ALL, |filter| filter.compute_queried_types());
        self.target.loci.iter().any(|locus| {
            let get_types = |variant: &Variant| TypeSet::for_coverage(&variant.reference, &variant.alternate);
            types.overlaps(locus.variant.as_ref().map_or(region_types, get_types))
        })
    }

    pub fn has_unverified_dataset(&self) -> bool {
        self.datasets.iter().any(PlannedDataset::may_hide_target)
    }
}
