//! Finds the bases at which a file has both a fully called one-base line without an ALT, and a line with an uncalled
//! sample and either an ALT or a longer REF.
//!
//! The called line has a row only at those bases, so that an all-sites file does not get one for each base.

use fedvar_genome::variant::{Variant, VariantAttributes};
use fedvar_genome::variant_type::MIN_STRUCTURAL_LENGTH;

use crate::genotypes::{CallClass, Genotypes, PolyploidCall};
use crate::records::RecordBatch;

/// A one-base line without an ALT on which every sample is called.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReferenceCalls {
    base: u8,
    /// Empty if no sample has exactly one called allele.
    pub singly_called_bitmap: Vec<u64>,
    pub polyploid_calls: Vec<PolyploidCall>,
}

impl ReferenceCalls {
    pub fn new(base: u8, genotypes: &Genotypes) -> Self {
        let bitmap = genotypes.get_bitmap(CallClass::SinglyCalled);
        let singly_called_bitmap = if bitmap.iter().any(|&word| word != 0) { bitmap.to_vec() } else { Vec::new() };
        Self { base, singly_called_bitmap, polyploid_calls: genotypes.polyploid_calls.clone() }
    }

    fn store_row(&self, position: u64, batch: &mut RecordBatch) {
        let allele = char::from(self.base).to_string();
        let variant = Variant { position, reference: allele.as_str().into(), alternate: allele.into(), end: position };
        batch.push_allele(variant, VariantAttributes::default(), true);
        batch.store_reference_calls(self);
    }
}

/// A position, and the calls of one line there or `None` for a line with an uncalled sample.
type BaseEntry = (u64, Option<ReferenceCalls>);

/// The bases of consecutive records that an earlier or a later record can overlap, sorted and distinct.
///
/// Each base is less than [`MIN_STRUCTURAL_LENGTH`] after the POS of its record.
#[derive(Default)]
pub(crate) struct LineOverlaps(Vec<BaseEntry>);

impl LineOverlaps {
    /// Adds `entry`, and appends the rows of the new overlaps to `batch`.
    pub fn add_base(&mut self, entry: BaseEntry, batch: &mut RecordBatch) {
        let Err(index) = self.0.binary_search(&entry) else { return };
        match entry {
            (position, Some(ref calls)) if self.is_uncalled(position) => calls.store_row(position, batch),
            (_, Some(_)) => {}
            (position, None) => {
                let entries = self.0[index..].iter().take_while(|other| other.0 == position);
                entries.flat_map(|other| &other.1).for_each(|calls| calls.store_row(position, batch));
            }
        }
        self.0.insert(index, entry);
    }

    /// Adds the bases of the `next` records, and appends the rows of the overlaps between both parts to `batch`.
    pub fn append(&mut self, next: Self, batch: &mut RecordBatch) {
        for (own, other) in [(&*self, &next), (&next, &*self)] {
            for (position, calls) in &own.0 {
                if let Some(calls) = calls
                    && other.is_uncalled(*position)
                    && !own.is_uncalled(*position)
                {
                    calls.store_row(*position, batch);
                }
            }
        }
        self.0.extend(next.0);
        self.0.sort();
        self.0.dedup();
    }

    /// Removes the bases before `last_position`, the last record's POS, that no record before the first can overlap.
    pub fn remove_inner_bases(&mut self, last_position: u64) {
        let Some(&(first_position, _)) = self.0.first() else { return };
        let end = self.0.partition_point(|entry| entry.0 < last_position);
        let start = self.0[..end].partition_point(|entry| entry.0 < first_position + MIN_STRUCTURAL_LENGTH);
        self.0.drain(start..end);
    }

    fn is_uncalled(&self, position: u64) -> bool {
        self.0.binary_search(&(position, None)).is_ok()
    }
}
