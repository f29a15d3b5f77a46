//! What one record shows about the caller that wrote it.

use fedvar_genome::call_statistics::MIN_COHORT_SAMPLE_COUNT;
use fedvar_genome::coverage::{MIN_STRUCTURAL_CALLER_LENGTH, RecordKinds};
use fedvar_genome::coverage_class::CoverageClass;
use fedvar_genome::genotype_sample::{MAX_SAMPLED_COLUMN_COUNT, SnvCalls};
use fedvar_genome::normalize::{ContigSequence, compare_first_base, get_symbolic_id, is_base};
use fedvar_genome::survey::RecordOutline;
use fedvar_genome::variant::{Variant, VariantAttributes};
use fedvar_genome::variant_type::{VariantClass, is_mobile_element, is_tandem_repeat};
use fedvar_protocol::file::FieldKey;

use super::RecordDecoder;
use super::fields::SiteFields;
use crate::genotypes::{CallClass, Genotypes};

/// A repeat genotyper examines only the loci of its catalog, so its records show no other caller and are no blocks.
#[inline(always)]
pub(super) fn is_repeat_record(site: &impl SiteFields) -> bool {
    [FieldKey::RepeatId, FieldKey::ExpansionId].into_iter().any(|key| site.get_info_text(key).is_some())
}

pub(super) fn classify_variant(
    variant: &Variant,
    attributes: VariantAttributes,
    site: &impl SiteFields,
    outline: &mut RecordOutline,
) {
    if get_symbolic_id(&variant.alternate).is_some_and(is_tandem_repeat) || is_repeat_record(site) {
        return outline.kinds.insert(RecordKinds::REPEAT);
    }
    let class = VariantClass::from_variant(variant, attributes);
    let length_change = variant.reference.len().abs_diff(variant.alternate.len()) as u64;
    outline.has_snv |= class == VariantClass::Snv;
    outline.has_indel |= class.is_spelled() && length_change > 0;
    // A structural caller also reports some shorter variants, with SVTYPE, and finds no SNV.
    let has_type = class != VariantClass::Snv && site.get_info_text(FieldKey::Type).is_some();
    if !class.is_small() {
        outline.kinds.insert(RecordKinds::STRUCTURAL);
        outline.changes_copy_number |=
            variant.end > variant.position && CoverageClass::from_types(class.into()) == CoverageClass::CopyNumber;
        if has_type || !class.is_spelled() {
            outline.kinds.insert(RecordKinds::TYPED_STRUCTURAL_VARIANT);
        }
    } else if !has_type {
        outline.kinds.insert(RecordKinds::SMALL);
    }
    let shows_structural_caller = !class.is_spelled() || length_change >= MIN_STRUCTURAL_CALLER_LENGTH;
    if shows_structural_caller {
        outline.kinds.insert(RecordKinds::STRUCTURAL_CALLER);
    }
    if shows_structural_caller || (has_type && !class.is_small()) {
        add_structural_class(class, get_symbolic_id(&variant.alternate), &mut outline.kinds);
    }
}

/// Classifies a long line without a variant by its SVTYPE, such as a deletion whose unused ALT was trimmed.
pub(super) fn classify_typed_line(site: &impl SiteFields, kinds: &mut RecordKinds) {
    let name = site.get_info_text(FieldKey::Type).and_then(|text| str::from_utf8(text).ok());
    kinds.insert(RecordKinds::STRUCTURAL_CALLER);
    kinds.insert(RecordKinds::TYPED_STRUCTURAL_VARIANT);
    let class = match name {
        Some("NEUTR" | "NEUTRAL") => VariantClass::CopyNumber,
        name => name.and_then(VariantClass::from_type_name).unwrap_or(VariantClass::OtherSymbolic),
    };
    add_structural_class(class, name, kinds);
}

/// `name` is the symbolic ID or the SVTYPE.
fn add_structural_class(class: VariantClass, name: Option<&str>, kinds: &mut RecordKinds) {
    let is_mobile_element = name.is_some_and(is_mobile_element);
    let is_rearrangement = matches!(name, Some("CPX" | "CTX" | "COMPLEX"));
    if class == VariantClass::OtherSymbolic && !is_mobile_element && !is_rearrangement {
        return kinds.insert(RecordKinds::UNKNOWN_STRUCTURAL_VARIANT);
    }
    let is_copy_number = CoverageClass::from_types(class.into()) == CoverageClass::CopyNumber;
    // Every structural caller reports deletions and duplications, except one of mobile elements.
    if is_copy_number || !is_mobile_element {
        kinds.insert(RecordKinds::COPY_NUMBER_VARIANT);
    }
    if !is_copy_number {
        kinds.insert(RecordKinds::OTHER_STRUCTURAL_VARIANT);
    }
}

/// The first bases of a record's alleles. Reading the reference misses the cache, and only the misses of a loop over
/// many records overlap.
pub(super) struct FirstBases {
    outline_index: u32,
    reference: u8,
    /// One bit for the letter that starts each ALT.
    alternate_letters: u32,
}

impl FirstBases {
    /// REF of `site` is not empty.
    #[inline(always)]
    pub fn new(outline_index: usize, site: &impl SiteFields) -> Self {
        let letters = site.alternates().filter_map(<[u8]>::first).filter(|letter| letter.is_ascii_alphabetic());
        let alternate_letters = letters.fold(0, |mask, letter| mask | 1 << (letter % 32));
        Self { outline_index: outline_index as u32, reference: site.reference()[0], alternate_letters }
    }

    #[inline]
    pub fn compare_with_reference(&self, sequence: &dyn ContigSequence, outlines: &mut [RecordOutline]) {
        let outline = &mut outlines[self.outline_index as usize];
        outline.matches_reference = compare_first_base(outline.span.start, &[self.reference], sequence);
        let starts_alternate = |base: u8| is_base(base) && self.alternate_letters >> (base % 32) & 1 == 1;
        outline.is_exchanged = outline.matches_reference == Some(false)
            && sequence.get_base(outline.span.start).is_some_and(starts_alternate);
    }
}

/// Adds what the genotypes show to the outlines of consecutive records.
pub(super) struct CallOutliner {
    /// No record so far has had a [`RecordKinds::REFERENCE_CALL`].
    seeks_reference_call: bool,
    samples_snvs: bool,
    counts_carriers: bool,
    column_count: usize,
}

impl CallOutliner {
    pub fn new(decoder: &RecordDecoder<'_>) -> Self {
        let column_count = decoder.sample_count as usize;
        let is_enabled = decoder.measures_spans && column_count > 0;
        Self {
            seeks_reference_call: is_enabled,
            samples_snvs: is_enabled && column_count <= MAX_SAMPLED_COLUMN_COUNT,
            counts_carriers: is_enabled && decoder.sample_count >= MIN_COHORT_SAMPLE_COUNT,
            column_count,
        }
    }

    #[inline(always)]
    pub fn needs_genotypes(&self, outline: &RecordOutline) -> bool {
        (self.samples_snvs && outline.has_snv)
            || ((self.seeks_reference_call || self.counts_carriers) && outline.kinds.contains(RecordKinds::VARIANT))
    }

    /// `outline` is that of `site`, and [`Self::needs_genotypes`].
    #[inline]
    pub fn add_genotypes(&mut self, site: &impl SiteFields, genotypes: &Genotypes, outline: &mut RecordOutline) {
        if self.counts_carriers {
            outline.carrier_count = genotypes.count_first_carriers();
        }
        if self.seeks_reference_call && genotypes.has_reference_call() {
            outline.kinds.insert(RecordKinds::REFERENCE_CALL);
            self.seeks_reference_call = false;
        }
        if self.seeks_reference_call && genotypes.has_uncalled_sample() {
            outline.kinds.insert(RecordKinds::MISSING_CALL);
        }
        if self.samples_snvs
            && genotypes.carriers.is_empty()
            && site.is_passing()
            && let (&[_], Some(&[alternate])) = (site.reference(), site.alternates().next())
        {
            let codes = (0..self.column_count).map(|column| encode_call(genotypes, column) << (2 * column)).sum();
            outline.snv_calls = SnvCalls { alternate: alternate.to_ascii_uppercase(), codes };
        }
    }
}

/// See [`SnvCalls`].
fn encode_call(genotypes: &Genotypes, column: usize) -> u32 {
    let get_bit = |class| u32::from(genotypes.bitmaps.contains(class, column));
    match genotypes.get_called_count(column) {
        2 => 1 + get_bit(CallClass::Heterozygous) + 2 * get_bit(CallClass::Homozygous),
        _ => 0,
    }
}
