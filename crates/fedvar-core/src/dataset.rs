//! A registered dataset: what coordinators plan from, and what workers read.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::contig::ContigKey;
use crate::file::FileEntry;
use crate::interval::Interval;
use crate::{Digest, Name};

/// The catalog version that registered a dataset. It identifies immutable content.
pub type DatasetVersion = u64;

/// The layout of one contig over all files of a dataset, derived from their indexes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatasetContig {
    /// The spelling in the dataset's first file on this contig.
    pub name: String,
    pub extent: Interval,
    /// The bytes that a scan of `extent` fetches.
    pub compressed_size: u64,
    /// The bytes that an uncached query of one position fetches, on average.
    pub point_read_size: u64,
    /// Shard `n` is the positions `p` with `(p.max(1) - 1) >> shard_shift == n`.
    pub shard_shift: u8,
    /// The initial [`crate::task::Task::right_margin`].
    pub right_margin: u64,
    /// Every file on this contig has a summary.
    pub is_summarized: bool,
}

/// The part of a dataset that planning needs. Its size does not depend on the number of files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dataset {
    pub id: Name,
    /// Set by the catalog when the registration commits.
    pub version: DatasetVersion,
    pub site: Name,
    pub assembly: Name,
    /// The number of distinct sample names over all files.
    pub sample_count: u32,
    pub file_count: u32,
    /// The contigs with at least one record.
    pub contigs: BTreeMap<ContigKey, DatasetContig>,
}

/// Maps a file's sample columns to the dataset's sample numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SampleNumbering {
    Consecutive { first_number: u32 },
    Explicit(Vec<u32>),
}

/// The part of a dataset that only workers need.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatasetFiles {
    pub files: Vec<FileEntry>,
    /// Keyed by [`FileEntry::sample_list_digest`].
    pub sample_numberings: BTreeMap<Digest, SampleNumbering>,
}
