//! Computes each variant of a periodic model once, because one can have millions of carriers.

use fixedbitset::FixedBitSet;

use super::{Oracle, Row};
use crate::model::loci::{Locus, MAX_ALTERNATE_COUNT};

enum Carriers {
    List(Vec<u32>),
    Bitmap(FixedBitSet),
}

pub(super) struct PeriodicVariant {
    /// Its position is in any period.
    pub row: Row,
    carriers: Carriers,
}

impl PeriodicVariant {
    pub fn insert_carriers(&self, people: &mut FixedBitSet) {
        match &self.carriers {
            Carriers::List(list) => list.iter().for_each(|&person| people.insert(person as usize)),
            Carriers::Bitmap(bitmap) => people.union_with(bitmap),
        }
    }
}

impl Oracle<'_> {
    /// Returns `None` unless the oracle keeps variants, and in a contig's last period, where the coverage ends.
    pub(super) fn find_periodic_variant(&self, locus: Locus, alternate_index: usize) -> Option<&PeriodicVariant> {
        let index = locus.contig.reduce_coordinate(locus.position) as usize * MAX_ALTERNATE_COUNT + alternate_index;
        let entry = self.periodic_variants.get(index)?;
        let compute_variant = || {
            let mut bitmap = FixedBitSet::with_capacity(self.model.person_count as usize);
            let variant = locus.build_variants().swap_remove(alternate_index);
            let row = self.compute_row(locus.contig.index, variant, Some((locus, alternate_index)), Some(&mut bitmap));
            let carriers = match row.counts.carrier_count < bitmap.len() as u64 / 128 {
                true => Carriers::List(bitmap.ones().map(|person| person as u32).collect()),
                false => Carriers::Bitmap(bitmap),
            };
            Box::new(PeriodicVariant { row, carriers })
        };
        (locus.position + locus.contig.period <= locus.contig.last_locus_position)
            .then(|| &**entry.get_or_init(compute_variant))
    }
}
