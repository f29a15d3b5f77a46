//! The one accumulator. Every count of a variant, at workers and coordinators, is a sum of [`VariantCounts::add_people`].

use std::ops::{AddAssign, SubAssign};

use serde::{Deserialize, Serialize};

use crate::call::Call;
use crate::callability::{BaseCall, Callability};
use crate::coverage::VariantCoverage;
use crate::quality::CallQuality;

/// Declares the fields once, for the struct and for its conversions to and from an array.
macro_rules! declare_counts {
    ($($(#[$attribute:meta])* $field:ident,)*) => {
        /// The counts of one variant among some people, or the difference between two such counts.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct VariantCounts {
            $($(#[$attribute])* pub $field: i32,)*
        }

        pub(crate) const FIELD_COUNT: usize = [$(stringify!($field)),*].len();

        impl VariantCounts {
            #[inline]
            pub(crate) fn to_array(self) -> [i32; FIELD_COUNT] {
                [$(self.$field),*]
            }

            #[inline]
            pub(crate) fn from_array([$($field),*]: [i32; FIELD_COUNT]) -> Self {
                Self { $($field),* }
            }

            #[inline(always)]
            fn combine(self, other: Self, operator: impl Fn(i32, i32) -> i32) -> Self {
                Self { $($field: operator(self.$field, other.$field)),* }
            }
        }
    };
}

// The fields that are most often stored come first, and a row packs the first four.
declare_counts! {
    carrier_count,
    /// People with a called allele on a line of the variant, or a reference call at each affected base.
    called_sample_count,
    missing_sample_count,
    /// Carriers with two or more copies and no other called allele.
    homozygous_count,
    /// Carriers with a haploid call.
    hemizygous_count,
    /// Carriers in at least one record that fails FILTER.
    filtered_carrier_count,
    allele_number,
    allele_count,
    /// Covered people who are assumed to be reference.
    unlisted_sample_count,
    /// The rows without GT, and the uncalled people, that show the variant.
    uncounted_evidence_count,
    off_target_carrier_count,
    /// The part of `allele_count` that belongs to the off-target carriers.
    off_target_allele_count,
    /// The part of `allele_number` that belongs to the off-target carriers.
    off_target_allele_number,
    /// People whose every call with the variant has [`CallQuality::Low`], also if the blocks make those calls missing.
    low_quality_carrier_count,
    unknown_quality_carrier_count,
    /// The unlisted people whose sex gives them one copy of the contig, and those whom it gives two.
    unlisted_haploid_count,
    unlisted_diploid_count,
    /// Carriers with [`Genotype::has_unknown_zygosity`](crate::Genotype::has_unknown_zygosity).
    unknown_zygosity_carrier_count,
}

impl VariantCounts {
    /// Adds `person_count` people, or removes them if it is negative.
    ///
    /// Sums wrap, because the counts in a summary are external input.
    #[inline(always)]
    pub(crate) fn add_people(
        &mut self,
        person_count: i32,
        (call, callability): (&Call, Callability),
        coverage: VariantCoverage,
        pass_only: bool,
    ) {
        let add = |field: &mut i32, factor: u8| *field = field.wrapping_add(person_count.wrapping_mul(factor.into()));
        let (listed_genotype, is_listed) = (call.get_genotype(pass_only), call.get_genotype(false).is_some());
        let genotype = call.get_genotype_for_ploidy(pass_only, coverage.ploidy);
        // A reference call of the base must not stand for a call that `pass_only` leaves out.
        let is_filtered = pass_only && is_listed && (listed_genotype.is_none() || call.is_filtered_carrier());
        let (reference_ploidy, is_base_missing) = match callability.select_call(coverage.block_kinds) {
            BaseCall::Reference { ploidy } => (if coverage.ploidy == Some(1) { 1 } else { ploidy }, false),
            BaseCall::VariantLine => (0, false),
            BaseCall::NoCall => (0, coverage.has_missing_calls),
            BaseCall::Omitted => (0, coverage.requires_call),
        };
        let called_count = if genotype.called_count > 0 || is_filtered || call.is_withheld() {
            genotype.called_count
        } else {
            reference_ploidy
        };
        let has_missing_call = is_listed && (coverage.has_missing_calls || coverage.covers_listed_people);
        // Unlike `./.` in a merged call set, a call that an option hides never stands for a reference call.
        let is_hidden = is_filtered || call.has_low_quality();
        let is_missing =
            has_missing_call || is_base_missing || (is_hidden && coverage.is_covered) || call.is_withheld();
        if coverage.has_only_carriers && genotype.copy_count == 0 {
            add(&mut self.missing_sample_count, (called_count > 0 || is_missing || coverage.is_covered).into());
        } else if called_count > 0 {
            add(&mut self.called_sample_count, 1);
            add(&mut self.allele_number, called_count);
        } else if is_missing {
            add(&mut self.missing_sample_count, 1);
        } else {
            add(&mut self.unlisted_sample_count, coverage.is_covered.into());
            add(&mut self.unlisted_haploid_count, (coverage.is_covered && coverage.ploidy == Some(1)).into());
            add(&mut self.unlisted_diploid_count, (coverage.is_covered && coverage.ploidy == Some(2)).into());
        }
        add(&mut self.filtered_carrier_count, call.is_filtered_carrier().into());
        add(&mut self.uncounted_evidence_count, genotype.is_uncounted_evidence.into());
        let haploid_quality = if coverage.ploidy == Some(1) { call.get_haploid_quality(pass_only) } else { None };
        let quality = call.get_quality(pass_only).max(haploid_quality);
        add(&mut self.low_quality_carrier_count, (quality == Some(CallQuality::Low)).into());
        add(&mut self.unknown_quality_carrier_count, (quality == Some(CallQuality::Unknown)).into());
        if genotype.copy_count == 0 {
            return;
        }
        add(&mut self.carrier_count, 1);
        add(&mut self.allele_count, genotype.copy_count);
        add(&mut self.homozygous_count, (genotype.is_exclusive && genotype.copy_count > 1).into());
        add(&mut self.hemizygous_count, (genotype.is_exclusive && genotype.copy_count == 1).into());
        let has_unknown_zygosity = listed_genotype.is_some_and(|genotype| genotype.has_unknown_zygosity());
        add(&mut self.unknown_zygosity_carrier_count, has_unknown_zygosity.into());
        // A reference call of the base is never off target.
        let is_on_target =
            call.get_called_profiles(pass_only) & coverage.on_target_profiles != 0 || reference_ploidy > 0;
        if !is_on_target || coverage.has_only_carriers {
            add(&mut self.off_target_carrier_count, 1);
            add(&mut self.off_target_allele_count, genotype.copy_count);
            add(&mut self.off_target_allele_number, called_count);
        }
    }

    #[inline(always)]
    pub(crate) fn add_multiple(&mut self, counts: &Self, factor: i32) {
        *self = self.combine(*counts, |sum, count| sum.wrapping_add(count.wrapping_mul(factor)));
    }

    #[inline]
    pub fn exists(&self) -> bool {
        self.carrier_count > 0 || self.has_uncounted_evidence()
    }

    #[inline]
    pub fn has_uncounted_evidence(&self) -> bool {
        self.uncounted_evidence_count > 0
    }

    /// Returns whether somebody is called or assumed to be reference.
    pub fn has_genotypes(&self) -> bool {
        self.called_sample_count > 0 || self.unlisted_sample_count > 0
    }

    /// Returns the people who are called or assumed to be reference.
    pub fn count_genotyped_people(&self) -> i32 {
        self.called_sample_count.wrapping_add(self.unlisted_sample_count)
    }

    pub fn count_samples(&self) -> i32 {
        self.called_sample_count.wrapping_add(self.missing_sample_count).wrapping_add(self.unlisted_sample_count)
    }
}

/// Adds the counts of other people.
impl AddAssign for VariantCounts {
    #[inline(always)]
    fn add_assign(&mut self, other: Self) {
        *self = self.combine(other, i32::wrapping_add);
    }
}

impl SubAssign for VariantCounts {
    #[inline(always)]
    fn sub_assign(&mut self, other: Self) {
        *self = self.combine(other, i32::wrapping_sub);
    }
}
