//! What a summary remembers of each source file, so that the next version need not read it again.

use std::io::{Read, Write};

use anyhow::{Result, ensure};
use fedvar_evaluate::{FileProfile, PersonNumber, SampleNumbering};
use fedvar_genome::Name;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_protocol::inspection::NameHash;
use fedvar_protocol::survey::FileSurvey;
use flate2::Compression;
use flate2::read::DeflateDecoder;
use flate2::write::DeflateEncoder;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// Changes with the encoding of [`FileState`] or of a run.
pub const STATE_VERSION: u8 = 2;

/// The states of this many files are compressed together.
const GROUP_FILE_COUNT: usize = 512;
/// A file's clusters are kept if it has at most this many, or this many records for each one.
const MAX_KEPT_CLUSTER_COUNT: u64 = 8;
const MIN_RECORDS_PER_KEPT_CLUSTER: u64 = 200;

/// A hash of a file's manifest row, size, modification time and targets, and of the reference.
pub type Fingerprint = [u8; 16];

/// The records of one file on one contig.
#[derive(Clone, Serialize, Deserialize)]
pub struct ContigRecords {
    pub key: ContigKey,
    pub record_count: u64,
    /// Empty if they would be a large part of the summary, as those of an exome are.
    pub clusters: Box<[Interval]>,
    /// Only a run has it.
    pub snv_extent: Option<Interval>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct FileState {
    pub fingerprint: Fingerprint,
    /// That of a contig with records.
    pub profile: FileProfile,
    /// 0 for a file that is read as sites-only.
    pub column_count: u32,
    pub numbering: SampleNumbering,
    /// The samples of a file that is read as sites-only.
    pub ungenotyped_people: Vec<NameHash>,
    /// A line without GT shows a variant. The summary does not record which file has that line.
    pub has_sites_only_evidence: bool,
    /// Sorted by key, which several contig names can share.
    pub contigs: Vec<ContigRecords>,
    /// See [`FileSurvey::ignored_contigs`].
    pub ignored_contigs: Vec<Name>,
    /// The contigs of the reference that the file's records contradict.
    pub contradicted_keys: Vec<ContigKey>,
}

impl FileState {
    pub fn iter_people(&self) -> impl Iterator<Item = PersonNumber> {
        (0..self.column_count).map(|column| self.numbering.get_person(column))
    }

    pub fn get_records(&self, key: &ContigKey) -> &[ContigRecords] {
        let contigs = &self.contigs[self.contigs.partition_point(|contig| contig.key < *key)..];
        &contigs[..contigs.iter().take_while(|contig| contig.key == *key).count()]
    }

    /// `key` is `None` for a contig on which no file has a record.
    pub fn get_profile(&self, key: Option<&ContigKey>) -> FileProfile {
        let has_records = key.is_some_and(|key| !self.get_records(key).is_empty());
        // A single-sample file would otherwise cover its targets there.
        let is_single_sample = self.profile.is_single_sample && (has_records || !self.has_ignored_records(key));
        FileProfile { has_records, is_single_sample, ..self.profile }
    }

    /// If the reference has none of a file's nuclear contig names, its ignored records can belong to any contig.
    fn has_ignored_records(&self, key: Option<&ContigKey>) -> bool {
        let has_unknown_name = self.ignored_contigs.len() > self.contradicted_keys.len();
        key.is_some_and(|key| self.contradicted_keys.contains(key))
            || (has_unknown_name && self.contigs.iter().all(|contig| contig.key.is_mitochondrial()))
    }
}

pub fn list_contig_records(file: &FileSurvey) -> Vec<ContigRecords> {
    let distributions =
        || file.contigs.iter().filter_map(|contig| Some((contig, contig.survey.distribution.as_ref()?)));
    let record_count: u64 = distributions().map(|(_, distribution)| distribution.record_count).sum();
    let cluster_count: u64 = distributions().map(|(_, distribution)| distribution.clusters.len() as u64).sum();
    let keeps_clusters = cluster_count <= MAX_KEPT_CLUSTER_COUNT.max(record_count / MIN_RECORDS_PER_KEPT_CLUSTER);
    let mut contigs = Vec::with_capacity(file.contigs.len());
    contigs.extend(distributions().map(|(contig, distribution)| ContigRecords {
        key: contig.key.clone(),
        record_count: distribution.record_count,
        clusters: if keeps_clusters { distribution.clusters.as_slice().into() } else { Box::default() },
        snv_extent: contig.survey.snv_extent,
    }));
    contigs.sort_by(|left, right| left.key.cmp(&right.key));
    contigs
}

pub fn encode_files(files: &[&FileState]) -> Result<Vec<u8>> {
    let groups: Vec<_> = files.par_chunks(GROUP_FILE_COUNT).map(encode_group).collect::<Result<_>>()?;
    Ok(postcard::to_vec(&(STATE_VERSION, groups))?)
}

fn encode_group(files: &[&FileState]) -> Result<Vec<u8>> {
    let mut encoder = DeflateEncoder::new(Vec::new(), Compression::new(3));
    for mut file in files.iter().copied().cloned() {
        file.contigs.iter_mut().for_each(|contig| contig.snv_extent = None);
        encoder.write_all(&postcard::to_vec(&file)?)?;
    }
    Ok(encoder.finish()?)
}

pub fn decode_files(bytes: &[u8]) -> Result<Vec<FileState>> {
    ensure!(bytes.first() == Some(&STATE_VERSION), "its list of files does not have version {STATE_VERSION}");
    let groups: Vec<&[u8]> = postcard::from_bytes(&bytes[1..])?;
    let groups: Vec<_> = groups.into_par_iter().map(decode_group).collect::<Result<_>>()?;
    Ok(groups.into_iter().flatten().collect())
}

fn decode_group(bytes: &[u8]) -> Result<Vec<FileState>> {
    let (mut content, mut files) = (Vec::new(), Vec::new());
    DeflateDecoder::new(bytes).read_to_end(&mut content)?;
    let mut input = content.as_slice();
    while !input.is_empty() {
        let (file, remainder) = postcard::take_from_bytes(input)?;
        files.push(file);
        input = remainder;
    }
    Ok(files)
}
