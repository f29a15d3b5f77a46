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

impl GenotypeSample {
    /// Adds an SNV to the sample of one contig.
    #[inline]
    pub(crate) fn add_snv(&mut self, position: u64, calls: SnvCalls) {
        if calls.codes != 0 {
            self.insert(mix_bits(position << 8 | u64::from(calls.alternate)), calls.codes);
        }
    }

    fn insert(&mut self, hash: u32, codes: u32) {
        if self.0.len() < MAX_SAMPLED_SNV_COUNT || self.0.last_key_value().is_some_and(|(&last, _)| hash < last) {
            self.0.insert(hash, codes);
        }
        if self.0.len() > MAX_SAMPLED_SNV_COUNT {
            self.0.pop_last();
        }
    }

    /// Adds another part of the same contig.
    pub(crate) fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&hash, &codes)| self.insert(hash, codes));
    }

    /// Returns the sample of a whole file, whose hashes also identify the contig.
    pub(crate) fn from_contigs<'a>(contigs: impl Iterator<Item = (&'a ContigKey, &'a Self)>) -> Self {
        let mut snvs = Vec::from_iter(contigs.flat_map(|(key, sample)| sample.0.iter().map(move |snv| (snv, key))));
        snvs.sort_unstable();
        snvs.truncate(MAX_SAMPLED_SNV_COUNT);
        let append_byte = |hash: u32, byte: u8| mix_bits(u64::from(hash) << 8 | u64::from(byte));
        Self(
            snvs.into_iter()
                .map(|((&hash, &codes), key)| (key.as_str().bytes().fold(hash, append_byte), codes))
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
