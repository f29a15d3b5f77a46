//! Adds the possible rows of one record to a batch, each with the people who may have its variant.

use std::ops::Range;

use fedvar_evaluate::RowKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::possible_interval::{Placement, PossibleInterval, PossibleKey};
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::{TypeSet, VariantClass, compute_variant_length};
use fedvar_protocol::file::FieldKey;

use super::fields::{SampleFields, SiteFields};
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

    /// Finds the ALTs of `site` that are carried alleles without being variants.
    #[inline]
    pub fn add_placeholders(&mut self, site: &impl SiteFields) {
        for (alternate, index) in site.alternates().zip(1..=u16::MAX) {
            match alternate {
                b"*" | b"<*:DEL>" => self.placeholders.push((index, true)),
                b"<NON_REF>" | b"<*>" | b"<X>" => self.placeholders.push((index, false)),
                _ => {}
            }
        }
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
            let columns = genotypes.map(|genotypes| genotypes.list_carriers(allele)).unwrap_or_default();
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
    if !site.is_passing() || site.alternates().any(|alternate| matches!(alternate, b"<NON_REF>" | b"<*>" | b"<X>")) {
        return;
    }
    let first_index = batch.alleles.len() - allele_indexes.len();
    samples.for_each_number(FieldKey::AlleleDepths, |_, allele, depth| {
        let Some(offset) = allele_indexes.iter().position(|&index| usize::from(index) == allele && depth > 0.0) else {
            return;
        };
        let allele = &batch.alleles[first_index + offset];
        let key = RowKey::new(&allele.variant, allele.attributes);
        let interval = key.get_affected_bases().intersect(key.get_certain_interval()).unwrap_or(key.span);
        let types = VariantClass::from_variant(&allele.variant, allele.attributes).list_other_readings();
        let possible = PossibleInterval::new(
            interval,
            types,
            Placement::Overlap(compute_variant_length(&allele.variant, allele.attributes)),
        );
        batch.push_possible_row(&PossibleKey { possible, is_passing: true, origin: None }, vec![0], false);
    });
}
