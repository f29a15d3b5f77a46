//! A list of variants in which an SNV takes 16 bytes and no allocation.

use fedvar_genome::variant::{Variant, VariantAttributes};

use crate::key::{Bases, RowKey};
use crate::row_batch::BatchKey;

#[derive(Clone, Copy)]
enum Alleles {
    Snv(Bases),
    /// An index into [`RowKeys::other_variants`].
    Other(u32),
}

#[derive(Default)]
pub(crate) struct RowKeys {
    keys: Vec<(u64, Alleles)>,
    other_variants: Vec<(Variant, VariantAttributes)>,
}

impl RowKeys {
    pub fn count_keys(&self) -> usize {
        self.keys.len()
    }

    #[inline]
    pub fn push_key(&mut self, position: u64, key: BatchKey<'_>) {
        let alleles = match key {
            BatchKey::Snv(bases) => Alleles::Snv(bases),
            BatchKey::Other(key) => key.find_bases().map(Alleles::Snv).unwrap_or_else(|| {
                self.other_variants.push((key.to_variant(), key.attributes));
                Alleles::Other(self.other_variants.len() as u32 - 1)
            }),
        };
        self.keys.push((position, alleles));
    }

    #[inline(always)]
    pub fn get_position(&self, index: usize) -> u64 {
        self.keys[index].0
    }

    #[inline(always)]
    pub fn get_key(&self, index: usize) -> RowKey<'_> {
        match self.keys[index] {
            (position, Alleles::Snv(bases)) => RowKey::from_bases(position, bases),
            (_, Alleles::Other(index)) => {
                let (variant, attributes) = &self.other_variants[index as usize];
                RowKey::new(variant, *attributes)
            }
        }
    }

    /// Gives the variant at `index` the `attributes` of another of its rows too.
    pub fn merge_attributes(&mut self, index: usize, attributes: VariantAttributes) {
        if let Alleles::Other(index) = self.keys[index].1 {
            let own_attributes = &mut self.other_variants[index as usize].1;
            *own_attributes = own_attributes.merge(attributes);
        }
    }

    /// The keys must be ascending.
    pub fn count_keys_before(&self, position: u64) -> usize {
        self.keys.partition_point(|key| key.0 < position)
    }

    pub fn clear(&mut self) {
        self.keys.clear();
        self.other_variants.clear();
    }

    pub fn shrink_to_fit(&mut self) {
        self.keys.shrink_to_fit();
        self.other_variants.shrink_to_fit();
    }

    pub fn memory_size(&self) -> usize {
        let variants = self.other_variants.iter().map(|(variant, _)| variant);
        let allele_size: usize = variants.map(|variant| variant.reference.len() + variant.alternate.len()).sum();
        size_of_val(&*self.keys) + size_of_val(&*self.other_variants) + allele_size
    }
}
