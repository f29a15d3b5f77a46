//! Adds the possible rows of one record to a batch, each with the people who may have its variant.

use std::ops::Range;

use fedvar_evaluate::RowKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::possible_interval::{Placement, PossibleInterval, PossibleKey};
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::{TypeSet, VariantClass, compute_variant_length};
use fedvar_protocol::file::FieldKey;

use super::fields::{SampleFields, SiteFields, is_unspecified_allele};
use super::outline::is_repeat_record;
use crate::genotypes::Genotypes;
use crate::records::RecordBatch;

/// The possible rows that wait for the calls of the current record.
pub(super) struct PendingRows {
    /// Each after the selected variant whose people it has.
    pub keys: Vec<(Variant, PossibleKey)>,
    /// The allele index of each ALT such as `<NON_REF>` or `*`, and whether it stands for a deletion.
    placeholders: Vec<(u16, bool)>,
    has_people: bool,
}

impl PendingRows {
    pub fn new(has_people: bool) -> Self {
        Self { keys: Vec::new(), placeholders: Vec::new(), has_people }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.placeholders.is_empty()
    }

    #[inline]
    pub fn clear(&mut self) {
        self.keys.clear();
        self.placeholders.clear();
    }

    /// Notes the ALT at `allele_index` if it is a carried allele without being a variant.
    #[inline(always)]
    pub fn add_placeholder(&mut self, allele_index: u16, alternate: &[u8]) {
        let is_deletion = matches!(alternate, b"*" | b"<*:DEL>");
        if is_deletion || is_unspecified_allele(alternate) {
            self.placeholders.push((allele_index, is_deletion));
        }
    }

    pub fn remove_placeholders(&mut self) {
        self.placeholders.clear();
    }

    /// Returns false if [`Self::store_rows`] would add no row.
    #[inline(always)]
    pub fn may_have_rows(&self, genotypes: Option<&Genotypes>) -> bool {
        let is_carried = |&(allele, _): &(u16, bool)| {
            genotypes.is_some_and(
                |genotypes| if allele == 1 { genotypes.has_carrier() } else { !genotypes.carriers.is_empty() },
            )
        };
        !self.keys.is_empty() || self.placeholders.iter().any(is_carried)
    }

    /// Ends a record of `span`, whose selected alleles have their calls and are at `indexes` of `batch`.
    #[inline(never)]
    pub fn store_rows(
        &mut self,
        site: &impl SiteFields,
        span: Interval,
        indexes: Range<usize>,
        genotypes: Option<&Genotypes>,
        batch: &mut RecordBatch,
    ) {
        let is_passing = site.is_passing();
        self.keys.sort_by(|left, right| left.0.cmp(&right.0));
        for index in indexes {
            let variant = &batch.alleles[index].variant;
            let keys = &self.keys[self.keys.partition_point(|entry| entry.0 < *variant)..];
            for (_, key) in &keys[..keys.partition_point(|entry| entry.0 == *variant)] {
                batch.copy_to_possible_row(index, key, self.has_people);
            }
        }
        for &(allele, is_deletion) in &self.placeholders {
            let possible = match is_deletion {
                true => PossibleInterval::new(
                    Interval::new(span.start, span.start),
                    VariantClass::ShortDeletion,
                    Placement::DeletedBase,
                ),
                false => PossibleInterval::new(span, TypeSet::SMALL, Placement::Overlap(None)),
            };
            let mut columns = Vec::new();
            genotypes.iter().for_each(|genotypes| genotypes.visit_carriers(allele, |column, _| columns.push(column)));
            batch.push_possible_row(&PossibleKey { possible, is_passing, origin: None }, columns, false);
        }
    }
}

/// Adds a row for each selected ALT of which the only sample of a passing line has reads, although its GT is `0/0`.
/// The ALTs have `allele_indexes`, and are the last variants of `batch`.
#[cold]
pub(super) fn store_uncalled_reads(
    site: &impl SiteFields,
    samples: &impl SampleFields,
    allele_indexes: &[u16],
    batch: &mut RecordBatch,
) {
    // The caller of a gVCF also lists the ALTs that it has rejected.
    if !site.is_passing() || site.alternates().any(is_unspecified_allele) {
        return;
    }
    let first_index = batch.alleles.len() - allele_indexes.len();
    let mut allele_depths = Vec::new();
    samples.for_each_number(FieldKey::AlleleDepths, |_, allele, depth| allele_depths.push((allele, depth)));
    let has_structural_reads = may_have_structural_reads(samples);
    for (offset, &allele_index) in allele_indexes.iter().enumerate() {
        let allele = &batch.alleles[first_index + offset];
        let class = VariantClass::from_variant(&allele.variant, allele.attributes);
        let has_reads = match allele_depths.binary_search_by_key(&allele_index.into(), |&(allele, _)| allele) {
            Ok(index) => allele_depths[index].1 > 0.0,
            Err(_) => has_structural_reads && !class.is_small() && !is_repeat_record(site),
        };
        if !has_reads {
            continue;
        }
        let key = RowKey::new(&allele.variant, allele.attributes);
        let interval = key.get_affected_bases().intersect(key.get_certain_interval()).unwrap_or(key.span);
        let types = class.list_other_readings();
        let possible = PossibleInterval::new(
            interval,
            types,
            Placement::Overlap(compute_variant_length(&allele.variant, allele.attributes)),
        );
        batch.push_possible_row(&PossibleKey { possible, is_passing: true, origin: None }, vec![0], false);
    }
}

/// Returns false if the fields of the only sample show that a structural ALT has no reads, or can show no reads.
///
/// Each structural caller has its own keys, so a field that decoding does not know can hold them.
fn may_have_structural_reads(samples: &impl SampleFields) -> bool {
    use FieldKey::*;
    let get_last_number = |key| {
        let mut last_number = None;
        samples.for_each_number(key, |_, _, number| last_number = Some(number));
        last_number
    };
    let read_counts = [VariantPairs, VariantJunctionReads, PairedReads, SplitReads, AlternateObservations]
        .into_iter()
        .filter_map(get_last_number);
    match read_counts.reduce(f64::max) {
        Some(read_count) => read_count > 0.0,
        None => samples.get_keys().has_other_keys && !samples.has_key(CopyNumber),
    }
}
