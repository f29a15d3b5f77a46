//! A registered dataset: what coordinators plan from, and what workers read.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::file::FileEntry;
use crate::{Digest, Name};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::VariantType;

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
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    /// The covered loci, sorted and merged; `None` if the dataset covers whole contigs.
    pub targets: Option<BTreeMap<ContigKey, Vec<Interval>>>,
    /// The BED file from which `targets` were read.
    pub targets_path: Option<String>,
    /// The covered types; `None` if the dataset covers all.
    pub variant_types: Option<Vec<VariantType>>,
    /// Only users in one of these groups can query the dataset; empty for all users.
    pub groups: Vec<Name>,
    pub max_detail: AnswerDetail,
}

/// The kinds of answer, in order of increasing disclosure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AnswerDetail {
    Exists,
    Count,
    #[default]
    Records,
}

/// A registration whose validation outlasted its request. It is removed when it succeeds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    /// Drawn at random for each request and each takeover. Only this attempt can end the registration.
    pub attempt: u64,
    pub site: Name,
    pub assembly: Name,
    pub state: RegistrationState,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RegistrationState {
    Validating {
        /// The coordinator incarnation that runs the validation.
        executor: u64,
        /// The request's JSON body, from which another coordinator can start again.
        request: String,
    },
    Rejected {
        code: String,
        message: String,
    },
}

pub use fedvar_evaluate::SampleNumbering;

/// The part of a dataset that only workers need.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatasetFiles {
    pub files: Vec<FileEntry>,
    /// Keyed by [`FileEntry::sample_list_digest`].
    pub sample_numberings: BTreeMap<Digest, SampleNumbering>,
}
