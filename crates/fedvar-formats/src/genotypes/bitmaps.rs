//! The sets of samples of one record. Most records differ from the reference in few samples, so only the groups of 64
//! samples that were written are cleared and read.

use std::ops::{Index, IndexMut};

use fedvar_evaluate::sample_set::for_each_set_bit;

/// The frequent kinds of call, each stored as a set of samples.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CallClass {
    /// One copy of the first ALT, in a call that is not haploid.
    Heterozygous,
    /// Two copies of the first ALT and no other called allele.
    Homozygous,
    /// A haploid call of the first ALT.
    Hemizygous,
    /// No called allele.
    Uncalled,
    /// Exactly one called allele.
    SinglyCalled,
    LowQuality,
    /// Only carriers have it.
    HighQuality,
    /// The other classes do not describe the call for the allele that is being stored.
    Irregular,
}

/// The number of classes that follow from GT alone. They precede the others.
pub(super) const GENOTYPE_CLASS_COUNT: usize = 5;

/// By class, one bit for each of 64 consecutive samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(align(64))]
pub(crate) struct SampleGroup([u64; 8]);

impl Index<CallClass> for SampleGroup {
    type Output = u64;

    #[inline(always)]
    fn index(&self, class: CallClass) -> &u64 {
        &self.0[class as usize]
    }
}

impl IndexMut<CallClass> for SampleGroup {
    #[inline(always)]
    fn index_mut(&mut self, class: CallClass) -> &mut u64 {
        &mut self.0[class as usize]
    }
}

impl SampleGroup {
    /// Returns one bit for each class, which is set if the first sample is in it.
    #[inline(always)]
    pub fn encode_first_sample(&self) -> u8 {
        self.0.iter().rev().fold(0, |code, &word| code << 1 | word as u8 & 1)
    }

    /// Returns the samples that carry the first ALT.
    #[inline(always)]
    pub fn get_carriers(&self) -> u64 {
        self[CallClass::Heterozygous] | self[CallClass::Homozygous] | self[CallClass::Hemizygous]
    }
}

#[derive(Debug, Default)]
pub(crate) struct ClassBitmaps {
    /// A spare group follows the last sample.
    groups: Vec<SampleGroup>,
    /// A bitmap of the `groups` that can have a set bit.
    used_groups: Vec<u64>,
}

impl ClassBitmaps {
    /// Removes every sample from every class.
    #[inline]
    pub fn reset(&mut self, sample_count: usize) {
        for (word_index, word) in self.used_groups.iter_mut().enumerate() {
            let groups = &mut self.groups[64 * word_index..];
            for_each_set_bit(&[std::mem::take(word)], |index| groups[index as usize] = SampleGroup::default());
        }
        let group_count = sample_count.div_ceil(64) + 1;
        if group_count != self.groups.len() {
            self.groups.resize(group_count, SampleGroup::default());
            self.used_groups.resize(group_count.div_ceil(64), 0);
        }
    }

    #[inline(always)]
    pub fn get_group(&self, group_index: usize) -> &SampleGroup {
        &self.groups[group_index]
    }

    #[inline(always)]
    pub fn get_group_mut(&mut self, group_index: usize) -> &mut SampleGroup {
        self.used_groups[group_index / 64] |= 1 << (group_index % 64);
        &mut self.groups[group_index]
    }

    /// Visits at least each group with a sample in any class, after its index, in ascending order.
    #[inline(always)]
    pub fn for_each_group(&self, mut visit: impl FnMut(usize, &SampleGroup)) {
        for_each_set_bit(
            &self.used_groups,
            #[inline(always)]
            |index| visit(index as usize, &self.groups[index as usize]),
        );
    }

    /// Returns whether `select_samples` returns a set bit for any group. It must return 0 for an empty one.
    #[inline]
    pub fn has_sample(&self, select_samples: impl Fn(&SampleGroup) -> u64) -> bool {
        let mut union = 0;
        self.for_each_group(|_, group| union |= select_samples(group));
        union != 0
    }

    #[inline]
    pub fn contains(&self, class: CallClass, column: usize) -> bool {
        self.groups[column / 64][class] >> (column % 64) & 1 == 1
    }

    #[inline]
    pub fn insert(&mut self, class: CallClass, column: usize) {
        self.get_group_mut(column / 64)[class] |= 1 << (column % 64);
    }

    #[inline]
    pub fn remove(&mut self, class: CallClass, column: usize) {
        self.groups[column / 64][class] &= !(1 << (column % 64));
    }

    /// Inserts the samples of each class's mask, whose lowest bit is `first_column`.
    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    pub(super) fn insert_masks(&mut self, first_column: usize, masks: [u64; GENOTYPE_CLASS_COUNT]) {
        let masks = masks.map(|mask| u128::from(mask) << (first_column % 64));
        for half in 0..2 {
            let group = self.get_group_mut(first_column / 64 + half);
            group.0.iter_mut().zip(masks).for_each(|(word, mask)| *word |= (mask >> (64 * half)) as u64);
        }
    }
}

#[cfg(test)]
impl ClassBitmaps {
    pub fn new(sample_count: usize) -> Self {
        let mut bitmaps = Self::default();
        bitmaps.reset(sample_count);
        bitmaps
    }

    /// Returns each sample of each class.
    pub fn list_members(&self) -> Vec<(u32, usize)> {
        let mut members = Vec::new();
        self.for_each_group(|group_index, group| {
            for (class_index, &word) in group.0.iter().enumerate() {
                for_each_set_bit(&[word], |bit| members.push((64 * group_index as u32 + bit, class_index)));
            }
        });
        members
    }
}
