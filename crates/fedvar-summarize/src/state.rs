//! What a summary remembers of each source file, so that the next version need not read it again.

use std::collections::HashSet;
use std::io::{Read, Write};

use anyhow::Result;
use fedvar_coverage::file_gaps::FileOutline;
use fedvar_coverage::survey::FileSurvey;
use fedvar_coverage::{Assay, FileFacts, Signature};
use fedvar_evaluate::{FileProfile, PersonNumber, SampleNumbering, SampleSet};
use fedvar_genome::Name;
use fedvar_genome::call_statistics::CallStatistics;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::{RecordDistribution, RecordKinds};
use fedvar_genome::interval::Interval;
use fedvar_genome::survey::PositionSample;
use fedvar_protocol::codec;
use fedvar_protocol::inspection::NameHash;
use flate2::Compression;
use flate2::read::DeflateDecoder;
use flate2::write::DeflateEncoder;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::content_digest::ContentDigest;

/// Changes with the encoding of [`FileState`]. All files of a state that [`decode_files`] does not know are read again.
const STATE_VERSION: u8 = 11;
/// That of fedvar 0.4.
const PREVIOUS_STATE_VERSION: u8 = 10;

/// The states of this many files are compressed together.
const GROUP_FILE_COUNT: usize = 512;

pub type Fingerprint = [u8; 16];

/// What shows whether a source file must be read again.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct FileIdentity {
    /// A hash of the file's manifest row, size and targets, and of the reference.
    pub key: Fingerprint,
    /// A hash of `key` and of the file's times or ETag. While it is the same, so is `content_digest`.
    pub fingerprint: Fingerprint,
    pub content_digest: ContentDigest,
}

/// The records of one file on one contig.
#[derive(Clone, Serialize, Deserialize)]
pub struct ContigRecords {
    pub key: ContigKey,
    pub record_count: u64,
    /// The first POS and the last.
    pub positions: Interval,
    /// Contains each of their rows and called spans.
    pub extent: Interval,
    /// Together with the summary's rows, they give the clusters of the records.
    pub clusters: Box<[Interval]>,
    /// See [`fedvar_genome::survey::ContigSurvey::extract_own_distribution`].
    pub own_distribution: Option<RecordDistribution>,
    /// See [`fedvar_genome::survey::ContigSurvey::extract_mixed_distribution`].
    pub mixed_distribution: Option<Box<RecordDistribution>>,
    pub declared_length: Option<u64>,
    pub sample: PositionSample,
    /// Only a run has it.
    pub snv_extent: Option<Interval>,
}

/// The parts of a [`FileState`] that differ in [`PREVIOUS_STATE_VERSION`]. They are in postcard, so never edit them.
#[derive(Serialize, Deserialize)]
struct PreviousSignature {
    name: String,
    shows_listed_assay: bool,
    declares_blocks: bool,
}

#[derive(Serialize, Deserialize)]
struct PreviousCallStatistics {}

#[derive(Clone, Serialize, Deserialize)]
pub struct FileState<S = Signature, C = CallStatistics> {
    pub source: FileIdentity,
    /// See [`fedvar_formats::description::identify_file`].
    pub identity: Vec<NameHash>,
    pub path_hash: NameHash,
    /// See [`fedvar_protocol::inspection::SampleList::header_hash`].
    pub header_hash: NameHash,
    pub signature: S,
    pub calls: C,
    /// The cells of its manifest row.
    pub call_set: Option<String>,
    pub assay: Option<Assay>,
    /// See [`FileSurvey::kinds`].
    pub kinds: RecordKinds,
    /// That of a contig with records. Its call set depends on the other files, and is not set.
    pub profile: FileProfile,
    /// 0 for a file that is read as sites-only.
    pub column_count: u32,
    pub numbering: SampleNumbering,
    /// The samples, or the `person`, of a file that is read as sites-only.
    pub ungenotyped_people: Vec<NameHash>,
    /// All `ungenotyped_people` are withdrawn, so the file's records are left out.
    pub is_withdrawn: bool,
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

    /// Returns whether the file is read as sites-only, has people, and all are in `withdrawn_names`.
    pub fn must_be_withdrawn(&self, withdrawn_names: &HashSet<NameHash>) -> bool {
        !self.ungenotyped_people.is_empty() && self.ungenotyped_people.iter().all(|name| withdrawn_names.contains(name))
    }

    pub fn withdraw_records(&mut self) {
        (self.is_withdrawn, self.has_sites_only_evidence) = (true, false);
        (self.contigs, self.ignored_contigs, self.contradicted_keys) = Default::default();
    }

    pub fn get_whole_path_identity(&self) -> NameHash {
        self.identity.last().copied().unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.contigs.is_empty() && self.ignored_contigs.is_empty()
    }

    /// Returns whether the file has people, and all are in `excluded_people`.
    pub fn is_excluded(&self, excluded_people: &SampleSet) -> bool {
        self.column_count > 0 && self.iter_people().all(|person| excluded_people.contains(person.0))
    }

    pub fn collect_facts(&self) -> FileFacts<'_> {
        FileFacts {
            call_set: self.call_set.as_deref(),
            assay: self.assay,
            signature: &self.signature,
            kinds: self.kinds,
            record_count: self.contigs.iter().map(|contig| contig.record_count).sum(),
            calls: Some(self.calls),
            person_count: if self.profile.is_single_sample { 1 } else { self.column_count },
            identity: self.get_whole_path_identity(),
        }
    }

    pub fn create_outline(&self) -> FileOutline {
        let distributions =
            self.contigs.iter().filter_map(|contig| Some((contig.key.clone(), contig.own_distribution.clone()?)));
        let mixed_distributions =
            self.contigs.iter().filter_map(|contig| Some((contig.key.clone(), *contig.mixed_distribution.clone()?)));
        FileOutline {
            people: self.iter_people().map(|person| person.0).collect(),
            kinds: self.kinds,
            targets: self.profile.targets,
            distributions: distributions.collect(),
            mixed_distributions: mixed_distributions.collect(),
        }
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

/// `has_all_rows` is false if a variant of the file can lack a row, as one with AC=0 and without GT does.
pub fn list_contig_records(file: &FileSurvey, has_all_rows: bool) -> Vec<ContigRecords> {
    let distributions = file.contigs.iter().filter_map(|contig| Some((contig, contig.survey.distribution.as_ref()?)));
    let mut contigs = Vec::with_capacity(file.contigs.len());
    let covers_small = file.kinds.to_content().covers_small;
    contigs.extend(distributions.map(|(contig, distribution)| {
        ContigRecords {
            key: contig.key.clone(),
            record_count: distribution.record_count,
            positions: distribution.positions,
            extent: (contig.survey.get_extent().unwrap_or(Interval::WHOLE_CONTIG))
                .extend_left(contig.survey.max_left_shift)
                .extend_right(contig.survey.max_right_extension),
            clusters: if has_all_rows { &*contig.survey.residual_clusters } else { &distribution.clusters }.into(),
            own_distribution: contig.survey.extract_own_distribution(covers_small),
            mixed_distribution: contig.survey.extract_mixed_distribution(covers_small).map(Box::new),
            declared_length: contig.survey.get_declared_length(),
            sample: contig.survey.sample.clone(),
            snv_extent: contig.survey.snv_extent,
        }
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

/// Returns no file for a state of another version.
pub fn decode_files(bytes: &[u8]) -> Result<Vec<FileState>> {
    let [version @ (STATE_VERSION | PREVIOUS_STATE_VERSION), content @ ..] = bytes else { return Ok(Vec::new()) };
    let groups: Vec<&[u8]> = postcard::from_bytes(content)?;
    let groups: Vec<_> = groups.into_par_iter().map(|group| decode_group(group, *version)).collect::<Result<_>>()?;
    Ok(groups.into_iter().flatten().collect())
}

fn decode_group(bytes: &[u8], version: u8) -> Result<Vec<FileState>> {
    let (mut content, mut files) = (Vec::new(), Vec::new());
    DeflateDecoder::new(bytes).read_to_end(&mut content)?;
    let mut input = content.as_slice();
    while !input.is_empty() {
        let (file, remainder) = match version {
            STATE_VERSION => postcard::take_from_bytes(input)?,
            _ => {
                let (file, remainder): (FileState<PreviousSignature, PreviousCallStatistics>, _) =
                    postcard::take_from_bytes(input)?;
                (codec::decode_named(&codec::encode_named(&file))?, remainder)
            }
        };
        files.push(file);
        input = remainder;
    }
    Ok(files)
}
