//! What ties a summary to its source file and its reference.

use std::ops::Range;

use fedvar_protocol::Digest;
use serde::{Deserialize, Serialize};

/// A file of up to this size is hashed whole.
pub const MAX_WHOLLY_SAMPLED_SIZE: u64 = 8 << 20;
const SAMPLED_RANGE_COUNT: u64 = 16;
const SAMPLED_RANGE_SIZE: u64 = 4 << 10;
const CONTENT_CHUNK_SIZE: u64 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceIdentity {
    pub size: u64,
    /// The BLAKE3 hash of the index file.
    pub index_digest: Digest,
    /// The result of [`compute_sampled_digest`].
    pub sampled_digest: Digest,
    pub sample_list_digest: Digest,
    pub sample_count: u32,
    /// The reference that indels were left-aligned against.
    pub reference_digest: Option<Digest>,
}

/// Identifies a file above [`MAX_WHOLLY_SAMPLED_SIZE`] exactly.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceContent {
    /// The last component of the path that was summarized.
    pub file_name: String,
    /// The [`compute_sampled_digest`] of the BLAKE3 hashes of [`list_content_chunks`].
    pub digest: Digest,
}

impl SourceIdentity {
    /// Returns the name of the first property that differs.
    pub fn find_difference(&self, other: &Self) -> Option<&'static str> {
        let comparisons = [
            (self.size == other.size, "the file size"),
            (self.index_digest == other.index_digest, "the index"),
            (
                (self.sample_list_digest, self.sample_count) == (other.sample_list_digest, other.sample_count),
                "the sample list",
            ),
            (self.sampled_digest == other.sampled_digest, "the file content"),
            (self.reference_digest == other.reference_digest, "the reference (`--reference`)"),
        ];
        comparisons.into_iter().find(|(is_equal, _)| !is_equal).map(|(_, property)| property)
    }
}

/// Returns the byte ranges that identify a file of `file_size` bytes. They include its start and its end.
pub fn list_sampled_ranges(file_size: u64) -> Vec<Range<u64>> {
    if file_size <= MAX_WHOLLY_SAMPLED_SIZE {
        return std::iter::once(0..file_size).collect();
    }
    let compute_start =
        |index| u128::from(file_size - SAMPLED_RANGE_SIZE) * index / u128::from(SAMPLED_RANGE_COUNT - 1);
    let starts = (0..SAMPLED_RANGE_COUNT.into()).map(|index| compute_start(index) as u64);
    starts.map(|start| start..start + SAMPLED_RANGE_SIZE).collect()
}

/// Returns consecutive ranges that cover a file of `file_size` bytes, and can be hashed in parallel.
pub fn list_content_chunks(file_size: u64) -> impl Iterator<Item = Range<u64>> {
    (0..file_size)
        .step_by(CONTENT_CHUNK_SIZE as usize)
        .map(move |start| start..file_size.min(start + CONTENT_CHUNK_SIZE))
}

/// Hashes the concatenation of `parts`, such as the bytes of [`list_sampled_ranges`].
pub fn compute_sampled_digest(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Digest {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(part.as_ref());
    }
    hasher.finalize().into()
}
