//! Runs: the temporary files of the external merge. Each holds the sorted calls of one batch of source files.
//!
//! A run consists of chunks, one list of chunks for each contig, a [`RunFooter`] and the footer's size. It gets its
//! name only once it is complete and synced, so the next invocation can use it after a kill.

mod line;
mod writer;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use fedvar_coverage::survey::DatasetSurvey;
use fedvar_formats::VirtualRange;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::genotype_sample::GenotypeSample;
use fedvar_genome::interval::Interval;
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_protocol::inspection::NameHash;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::line::{RunLine, StoredLine, decode_span};
pub use self::writer::{RunWriteError, RunWriter};
use crate::checksum::{decode_with_checksum, verify_checksum};
use crate::state::{FileIdentity, FileState};
use crate::storage::read_range;

const EXTENSION: &str = "run";
/// A part of the summary decodes about one chunk of each run in vain.
pub const CHUNK_SIZE: usize = 8 << 10;

/// Rows or called spans of one contig, in ascending order of position.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Chunk {
    /// Contains the span of each entry.
    pub extent: Interval,
    pub offset: u64,
    pub size: u32,
    pub has_spans: bool,
    checksum: u32,
}

impl Chunk {
    /// `file` is the chunk's run.
    pub fn read_content(&self, file: &File) -> Result<Bytes> {
        let content = read_range(file, self.offset..self.offset + u64::from(self.size))?;
        verify_checksum(&content, self.checksum).map(|()| content)
    }
}

/// A source file that was read successfully.
#[derive(Serialize, Deserialize)]
pub struct RunFile {
    /// Identifies its entries in the run. Entries with any other number are those of a failed attempt.
    pub number: u32,
    /// Without person numbers.
    pub state: FileState,
    pub genotypes: GenotypeSample,
    /// The location of the name of each column. The shards of a cohort have too many to keep in memory.
    pub people: Range<u64>,
}

/// The outlines and the interval links of consecutive records of a slice.
#[derive(Serialize, Deserialize)]
pub struct LoggedRecords {
    pub contig_name: String,
    pub moved_region: Option<PseudoautosomalRegion>,
    pub location: Range<u64>,
}

/// See [`crate::slice`].
#[derive(Serialize, Deserialize)]
pub struct RunSlice {
    /// See [`RunFile::number`].
    pub number: u32,
    /// With the slice's part of the digest.
    pub source: FileIdentity,
    pub range: VirtualRange,
    /// See [`crate::SourceFile::hash_slice_bounds`].
    pub bounds_digest: fedvar_protocol::Digest,
    pub keeps_spans: bool,
    pub has_sites_only_evidence: bool,
    pub records: Vec<LoggedRecords>,
}

pub enum RunContent {
    Files(Vec<RunFile>),
    Slice(RunSlice),
    /// A file whose entries are in the runs of its slices.
    SlicedFile(Box<RunFile>),
}

#[derive(Default, Serialize, Deserialize)]
pub struct RunFooter {
    pub files: Vec<RunFile>,
    pub slice: Option<RunSlice>,
    /// It holds all entries of its `files`.
    is_self_contained: bool,
    survey: Range<u64>,
    chunk_lists: BTreeMap<ContigKey, Range<u64>>,
}

pub struct Run {
    pub path: PathBuf,
    pub footer: RunFooter,
}

impl Run {
    /// Opens the run of another process, and fails if it is damaged.
    pub fn open(path: PathBuf) -> Result<Self> {
        let (run, file) = (Self { footer: read_footer(&path)?, path: path.clone() }, File::open(path)?);
        for key in run.footer.chunk_lists.keys() {
            run.read_chunk_list(key)?.iter().try_for_each(|chunk| chunk.read_content(&file).map(drop))?;
        }
        (0..run.footer.files.len()).try_for_each(|index| run.read_people(index).map(drop))?;
        run.read_survey().map(|_| run)
    }

    pub fn read_value<T: DeserializeOwned>(&self, location: Range<u64>) -> Result<T> {
        read_value(&self.path, location)
    }

    /// Returns the complete and intact runs in `directory`, and deletes its other files.
    pub fn recover_runs(directory: &Path) -> Result<Vec<Self>> {
        let mut runs = Vec::new();
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            match path.extension().filter(|&extension| extension == EXTENSION).map(|_| Self::open(path.clone())) {
                Some(Ok(run)) if run.footer.is_self_contained => runs.push(run),
                _ => fs::remove_file(path)?,
            }
        }
        Ok(runs)
    }

    pub fn read_chunk_list(&self, key: &ContigKey) -> Result<Vec<Chunk>> {
        self.footer.chunk_lists.get(key).map_or(Ok(Vec::new()), |range| read_value(&self.path, range.clone()))
    }

    pub fn read_people(&self, file_index: usize) -> Result<Vec<NameHash>> {
        read_value(&self.path, self.footer.files[file_index].people.clone())
    }

    pub fn read_survey(&self) -> Result<DatasetSurvey> {
        read_value(&self.path, self.footer.survey.clone())
    }
}

fn read_value<T: DeserializeOwned>(path: &Path, range: Range<u64>) -> Result<T> {
    let decode = || decode_with_checksum(&read_range(&File::open(path)?, range)?);
    decode().with_context(|| format!("cannot read {}", path.display()))
}

fn read_footer(path: &Path) -> Result<RunFooter> {
    let end = path.metadata()?.len().saturating_sub(8);
    let size = u64::from_le_bytes(read_range(&File::open(path)?, end..end + 8)?[..].try_into()?);
    read_value(path, end.saturating_sub(size)..end)
}
