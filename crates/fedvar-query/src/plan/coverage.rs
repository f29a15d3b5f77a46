//! Which datasets can support an "absent" at a locus.

use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::dataset::Dataset;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Coverage {
    None,
    Part,
    Whole,
}

impl Coverage {
    /// Returns the coverage of the union of two loci.
    pub fn combine(self, other: Self) -> Self {
        if self == other { self } else { Self::Part }
    }
}

/// What one dataset covers on one contig where it has a record.
#[derive(Clone, Copy)]
pub(crate) struct ContigCoverage<'a> {
    /// Sorted intervals that neither overlap nor touch. `None` is the whole contig.
    targets: Option<&'a [Interval]>,
    types: TypeSet,
}

impl<'a> ContigCoverage<'a> {
    pub fn find(dataset: &'a Dataset, contig: &ContigKey) -> Option<Self> {
        dataset.contigs.get(contig)?;
        Some(Self {
            targets: dataset.targets.as_ref().map(|targets| targets.get(contig).map_or(&[][..], Vec::as_slice)),
            types: dataset.variant_types.as_deref().map_or(TypeSet::ALL, TypeSet::from_types),
        })
    }

    pub fn is_unrestricted(self) -> bool {
        self.targets.is_none() && self.types == TypeSet::ALL
    }

    pub fn compute_region_coverage(self, interval: Interval, types: TypeSet) -> Coverage {
        let target = self.targets.map_or(Some(&Interval::WHOLE_CONTIG), |targets| {
            targets.get(targets.partition_point(|target| target.end < interval.start))
        });
        match target.filter(|target| target.overlaps(interval) && self.types.overlaps(types)) {
            None => Coverage::None,
            Some(target) if target.contains(interval) && self.types.contains(types) => Coverage::Whole,
            Some(_) => Coverage::Part,
        }
    }

    /// A variant is covered if its type is, and any base of its span is.
    pub fn covers_variant(self, variant: &Variant) -> bool {
        self.is_unrestricted()
            || self.compute_region_coverage(variant.span(), TypeSet::from_variant(variant, Default::default()))
                != Coverage::None
    }
}
