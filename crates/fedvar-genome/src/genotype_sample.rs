//! A sample of a file's SNV calls, which shows whether two files with one sample name hold the same person.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::contig::ContigKey;

/// A file with more columns is a cohort's, and is not sampled.
pub const MAX_SAMPLED_COLUMN_COUNT: usize = 16;
const MAX_SAMPLED_SNV_COUNT: usize = 256;

/// The calls of one SNV, in two bits for each column: 0 without a diploid call, or else 1 plus the copies of the ALT.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnvCalls {
    pub alternate: u8,
    pub codes: u32,
}

/// By the hash of an SNV, its [`SnvCalls::codes`]. It keeps the lowest hashes, so all files select the same SNVs.
///
/// It holds genotypes, so no node may store it.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenotypeSample(BTreeMap<u32, u32>);

impl fmt::Debug for GenotypeSample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "GenotypeSample({} SNVs)", self.0.len())
    }
}

fn mix_bits(value: u64) -> u32 {
    let hash = value.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((hash ^ hash >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32) as u32
}

/// Selects the SNVs of one contig with the lowest hashes.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct SnvSampler {
    /// Each hash with its [`SnvCalls::codes`]. It has those of the sample, and up to as many others.
    snvs: Vec<(u32, u32)>,
    /// The highest hash of an earlier full sample.
    max_hash: Option<u32>,
}

impl fmt::Debug for SnvSampler {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SnvSampler({} SNVs)", self.snvs.len())
    }
}

impl SnvSampler {
    #[inline]
    pub fn add_snv(&mut self, position: u64, calls: SnvCalls) {
        if calls.codes != 0 {
            self.insert(mix_bits(position << 8 | u64::from(calls.alternate)), calls.codes);
        }
    }

    #[inline]
    fn insert(&mut self, hash: u32, codes: u32) {
        if self.max_hash.is_none_or(|max_hash| hash <= max_hash) {
            self.snvs.push((hash, codes));
        }
        if self.snvs.len() == 2 * MAX_SAMPLED_SNV_COUNT {
            select_lowest(&mut self.snvs, |&(hash, _)| hash);
            self.max_hash = self.snvs.get(MAX_SAMPLED_SNV_COUNT - 1).map(|&(hash, _)| hash);
        }
    }

    /// Adds another part of the same contig.
    pub fn merge(&mut self, other: &Self) {
        other.snvs.iter().for_each(|&(hash, codes)| self.insert(hash, codes));
    }
}

/// Keeps the [`MAX_SAMPLED_SNV_COUNT`] lowest `snvs`, sorted. Of two lines of one SNV, it keeps the higher codes.
fn select_lowest<T: Ord + Copy, K: Eq>(snvs: &mut Vec<T>, identify_snv: impl Fn(&T) -> K) {
    snvs.sort_unstable();
    snvs.dedup_by(|next, kept| {
        let is_repeated = identify_snv(next) == identify_snv(kept);
        *kept = if is_repeated { *next } else { *kept };
        is_repeated
    });
    snvs.truncate(MAX_SAMPLED_SNV_COUNT);
}

impl GenotypeSample {
    /// Returns the sample of a whole file, whose hashes also identify the contig.
    pub(crate) fn from_contigs<'a>(contigs: impl Iterator<Item = (&'a ContigKey, &'a SnvSampler)>) -> Self {
        let mut contigs = Vec::from_iter(contigs);
        contigs.sort_by_key(|&(key, _)| key);
        let mut snvs = Vec::new();
        for (index, (_, sampler)) in (0u32..).zip(&contigs) {
            snvs.extend(sampler.snvs.iter().map(|&(hash, codes)| (hash, index, codes)));
        }
        if snvs.len() > 2 * MAX_SAMPLED_SNV_COUNT {
            snvs.select_nth_unstable(2 * MAX_SAMPLED_SNV_COUNT);
            snvs.truncate(2 * MAX_SAMPLED_SNV_COUNT);
        }
        select_lowest(&mut snvs, |&(hash, index, _)| (hash, index));
        let append_byte = |hash: u32, byte: u8| mix_bits(u64::from(hash) << 8 | u64::from(byte));
        Self(
            snvs.into_iter()
                .map(|(hash, index, codes)| (contigs[index as usize].0.as_str().bytes().fold(hash, append_byte), codes))
                .collect(),
        )
    }

    /// Returns the hash of each SNV that `column` has a call of, with the copies of its ALT.
    pub fn iter_calls(&self, column: usize) -> impl Iterator<Item = (u32, u8)> {
        self.0.iter().filter_map(move |(&hash, &codes)| {
            let code = codes.checked_shr(2 * column as u32)? & 3;
            Some((hash, (code as u8).checked_sub(1)?))
        })
    }
}
