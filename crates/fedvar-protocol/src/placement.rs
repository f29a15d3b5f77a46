//! Which reader of a site has which part of a dataset. Coordinators send tasks by it, and workers load resident data by it.
//!
//! A contig is divided into aligned *runs*, and rendezvous hashing gives each run to one reader.

use std::collections::BTreeMap;

use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use serde::{Deserialize, Serialize};

use crate::Name;
use crate::dataset::{Dataset, DatasetContig};
use crate::grants::WorkerId;
use crate::hash::mix_hash;
use crate::method::Method;
use crate::tuning::{Placement, QueryTuning};

/// The most runs in a small contig. A scan sends all of its tasks at once, so that workers can share them.
const MAX_RUN_COUNT: u64 = 32;
/// A larger contig has more runs of this size, so that a region of wide files spreads over the workers.
const LARGE_RUN_SIZE: u64 = 16 << 20;
const MAX_LARGE_RUN_COUNT: u64 = 4096;
/// The runs of every dataset's summary have this many bases, so a site's datasets share their readers at a position.
pub const RANGE_SHIFT: u32 = 22;
/// The readers with the highest ranks hold the resident data of a run.
pub const COPY_COUNT: usize = 2;

impl DatasetContig {
    /// Returns the smallest shift at which the contig has about `piece_count` aligned pieces or fewer.
    pub fn compute_shift(&self, piece_count: u64) -> u32 {
        let piece_length = self.extent.base_count().div_ceil(piece_count.max(1));
        piece_length.next_power_of_two().ilog2().max(self.shard_shift.into())
    }

    fn compute_run_shift(&self, run_size_kib: u64) -> u32 {
        let run_count = (self.compressed_size / (run_size_kib << 10).max(1)).min(MAX_RUN_COUNT);
        self.compute_shift(run_count.max((self.compressed_size / LARGE_RUN_SIZE).min(MAX_LARGE_RUN_COUNT)))
    }

    /// Positions outside the extent belong to its first or last piece.
    pub fn get_piece_index(&self, position: u64, shift: u32) -> u64 {
        (position.clamp(self.extent.start, self.extent.end).max(1) - 1) >> shift
    }
}

pub fn hash_text(text: &str) -> u64 {
    text.bytes().fold(0, |hash, byte| mix_hash(hash, byte.into()))
}

/// The settings that divide datasets into runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunLayout {
    placement: Placement,
    run_size_kib: u64,
}

impl From<&QueryTuning> for RunLayout {
    fn from(tuning: &QueryTuning) -> Self {
        Self { placement: tuning.placement, run_size_kib: tuning.run_size_kib }
    }
}

impl RunLayout {
    pub fn compute_run_shift(self, dataset: &Dataset, contig: &DatasetContig) -> u32 {
        if dataset.summary_path.is_some() { RANGE_SHIFT } else { contig.compute_run_shift(self.run_size_kib) }
    }

    pub fn compute_run_key(self, dataset: &Dataset, contig: &ContigKey, run_index: u64) -> u64 {
        if dataset.summary_path.is_some() || self.placement == Placement::Site {
            return self.compute_range_key(&dataset.site, contig, run_index << RANGE_SHIFT | 1);
        }
        mix_hash(mix_hash(dataset.version, hash_text(contig.as_str())), run_index)
    }

    /// Returns the key of the run at `position` in every summarized dataset of `site`.
    pub fn compute_range_key(self, site: &str, contig: &ContigKey, position: u64) -> u64 {
        let site_key = match self.placement {
            Placement::Site => return hash_text(site),
            Placement::Window => hash_text(site),
            Placement::Range => 0,
        };
        mix_hash(mix_hash(site_key, hash_text(contig.as_str())), find_range_index(position))
    }
}

/// Returns the index of the run at `position` in the summary of a dataset.
pub fn find_range_index(position: u64) -> u64 {
    position.saturating_sub(1) >> RANGE_SHIFT
}

/// Returns the positions from 1 on that have `range_index`.
pub fn get_range_interval(range_index: u64) -> Interval {
    Interval::new((range_index << RANGE_SHIFT) + 1, (range_index + 1) << RANGE_SHIFT)
}

/// A run belongs to the reader with the highest rank.
pub fn rank_reader(run_key: u64, reader: WorkerId) -> u64 {
    mix_hash(run_key, reader)
}

/// Returns how many of `readers` have a higher rank for a run than `reader`.
pub fn count_higher_readers(run_key: u64, reader: WorkerId, readers: impl Iterator<Item = WorkerId>) -> usize {
    let rank = rank_reader(run_key, reader);
    readers.filter(|&other| rank_reader(run_key, other) > rank).count()
}

/// Fetches what a worker needs to find its runs. Unary; served by every coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchPlacement;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderPlacement {
    pub readers_by_site: BTreeMap<Name, Vec<WorkerId>>,
    /// The RPC address of each reader.
    pub addresses: BTreeMap<WorkerId, String>,
    pub layout: RunLayout,
}

impl Method for FetchPlacement {
    const NAME: &'static str = "fetch_placement";
    type Response = ReaderPlacement;
}
