//! What a summary of version 3 or 4 tells registration about its sources.

use std::collections::{BTreeMap, BTreeSet};

use fedvar_coverage::density::{CoverageFindings, FileFaults};
use fedvar_coverage::survey::{DatasetSurvey, SurveyedContig};
use fedvar_coverage::{CallSet, CallSetId};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::RecordKinds;
use fedvar_genome::genotype_sample::GenotypeSample;
use fedvar_genome::interval_link::IntervalLink;
use fedvar_protocol::evidence_version::EvidenceVersion;
use fedvar_protocol::inspection::NameHash;
use fedvar_protocol::{Digest, codec};
use serde::{Deserialize, Serialize};

use crate::summary::{PagedSummary, Section, SourceContent, SourceIdentity};
use crate::{FormatError, Result};

const TARGETED_MARKER: u8 = 2;
/// An all-sites VCF of one person has about 700.
const MIN_RECORDS_PER_ALLELE: u64 = 4;

/// It has no `Debug` implementation, which keeps the hashes of names out of logs.
#[derive(Clone, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a summary has one description")]
pub enum SummaryDescription {
    File(FileDescription),
    Dataset(DatasetDescription),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct FileDescription {
    pub identity: SourceIdentity,
    pub content: Option<SourceContent>,
    /// That of the file, in seconds since 1970. Set with `content`.
    #[serde(default)]
    pub modification_time_s: Option<i64>,
    /// The result of [`fedvar_genome::record_statistics::classify_file`].
    #[serde(default)]
    pub classification: RecordKinds,
    #[serde(default)]
    pub genotypes: GenotypeSample,
    /// One for each contig name with a record, whether or not it fits the reference.
    pub contigs: Vec<SurveyedContig>,
    /// For each of `contigs`, the links to its long possible intervals.
    #[serde(default)]
    pub interval_links: Vec<Vec<IntervalLink>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DatasetDescription {
    /// The reference that indels were left-aligned against.
    pub reference_digest: Option<Digest>,
    /// It omits the records that were moved from Y to X from the survey of Y.
    pub survey: DatasetSurvey,
    /// Empty before version 5.
    #[serde(default)]
    pub call_sets: Vec<CallSet>,
    /// The contigs with a long possible interval.
    #[serde(default)]
    pub long_interval_contigs: Vec<ContigKey>,
    /// By person number.
    pub people: Vec<NameHash>,
    /// The sorted numbers of the people whom this version leaves out, because they were removed or withdrawn.
    pub excluded_people: Vec<u32>,
    /// The samples of the files whose caller does not genotype. No mask can withdraw their records.
    #[serde(default)]
    pub ungenotyped_people: Vec<NameHash>,
    /// The [`hash_path`] of each source file.
    pub file_hashes: Vec<NameHash>,
    /// The contigs on which a single-sample file has its own targets.
    pub target_contigs: BTreeSet<ContigKey>,
    /// A single-sample file has no targets of its own, so it covers all of the dataset's.
    pub has_untargeted_single_sample_file: bool,
    /// The sorted numbers of the withdrawn people, with or without files. `None` in version 3.
    #[serde(default)]
    pub withdrawn_people: Option<Vec<u32>>,
    /// The sites-only files without `person`. `None` before version 5.
    #[serde(default)]
    pub ownerless_files: Option<Vec<OwnerlessFile>>,
    /// The hashes of the heads of the last versions whose withdrawals this one inherited, newest first.
    #[serde(default)]
    pub ancestor_head_digests: Vec<Digest>,
    /// The [`identify_file`] of each source file with records, and the [`mark_targeted_identity`] of each one with its
    /// own targets. `None` in version 3.
    #[serde(default)]
    pub file_identities: Option<Vec<NameHash>>,
    /// The distinct [`fedvar_protocol::inspection::SampleList::header_hash`] values of the source files.
    #[serde(default)]
    pub header_hashes: Vec<NameHash>,
    /// The length in the reference of each contig with records.
    #[serde(default)]
    pub reference_lengths: BTreeMap<ContigKey, u64>,
    /// By contig, the lengths in the headers of the files with records on it. `None` is a header without one.
    #[serde(default)]
    pub declared_lengths: BTreeMap<ContigKey, BTreeSet<Option<u64>>>,
    /// `None` if the release that wrote the summary did not examine each file.
    #[serde(default)]
    pub coverage_findings: Option<CoverageFindings>,
    /// `None` if the release that wrote the summary stored only `coverage_findings`.
    #[serde(default)]
    pub faulty_files: Option<Vec<FaultyFile>>,
    /// The hashes of the heads of the last versions before this one that knew all of its `people`, newest first.
    #[serde(default)]
    pub earlier_head_digests: Vec<Digest>,
    /// The assemblies that the headers of the files' own targets state.
    #[serde(default)]
    pub target_assemblies: BTreeSet<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct OwnerlessFile {
    pub path_hash: NameHash,
    /// The [`identify_file`] of its whole path.
    pub identity: NameHash,
}

impl DatasetDescription {
    /// Returns [`CallSet::needs_new_read`] for the summary with this description and `head`.
    pub fn needs_new_read(&self, head: &PagedSummary) -> bool {
        let has_lines_without_alternate = |(key, contig): (&ContigKey, &SurveyedContig)| {
            let Some(index) = head.contigs.get(key).map(|contig| &contig.index) else { return false };
            let totals = index.sum_totals(index.count_pages(Section::Counts), false);
            let record_count = contig.survey.distribution.as_ref().map_or(0, |records| records.record_count);
            // Nearly every record of a file of variants has an allele that somebody carries.
            !contig.survey.kinds.to_content().has_blocks()
                && record_count / MIN_RECORDS_PER_ALLELE > totals.allele_count + totals.uncounted_row_count
        };
        head.evidence_version == EvidenceVersion::RELEASE_0_4
            && (!head.targets.is_empty() || self.survey.contigs.iter().any(has_lines_without_alternate))
    }

    /// Version 3 does not tell the withdrawn people from the removed ones, so it returns both.
    pub fn iter_withdrawn_people(&self) -> impl Iterator<Item = &NameHash> {
        let numbers = self.withdrawn_people.as_ref().unwrap_or(&self.excluded_people);
        numbers.iter().filter_map(|&number| self.people.get(number as usize))
    }

    /// Returns whether [`Self::list_ownerless_hashes`] returns the path hashes of all files.
    pub fn lists_every_path(&self) -> bool {
        self.ownerless_files.is_none() && self.file_identities.is_none()
    }

    /// Returns the path hash of each of `ownerless_files`. A version without that list returns the identities of all
    /// its files with records, or else their path hashes.
    pub fn list_ownerless_hashes(&self) -> Vec<NameHash> {
        match &self.ownerless_files {
            Some(files) => files.iter().map(|file| file.path_hash).collect(),
            None => self.file_identities.as_ref().unwrap_or(&self.file_hashes).clone(),
        }
    }
}

impl OwnerlessFile {
    /// `is_previous` tests the [`DatasetDescription::list_ownerless_hashes`] of the previous release. Returns the
    /// hash to compare with them.
    pub fn select_hash(&self, is_previous: impl Fn(&NameHash) -> bool) -> NameHash {
        if is_previous(&self.identity) { self.identity } else { self.path_hash }
    }
}

/// A source file that registration can refuse.
#[derive(Clone, Serialize, Deserialize)]
pub struct FaultyFile {
    pub manifest_index: usize,
    /// The [`identify_file`] of its whole path.
    pub identity: NameHash,
    pub faults: FileFaults,
    #[serde(default)]
    pub call_set: Option<CallSetId>,
}

/// Identifies a source file without its path, which can name a patient.
pub fn hash_path(path: &str) -> NameHash {
    fedvar_protocol::inspection::hash_person_name(path)
}

/// Names the file at `path` if `is_listed` selects its [`hash_path`], or the first of its `people` that it selects.
pub fn describe_listed_file(path: &str, people: &[NameHash], is_listed: impl Fn(&NameHash) -> bool) -> Option<String> {
    match people.iter().position(&is_listed) {
        Some(index) => Some(format!("sample {} of file {path:?}", index + 1)),
        None => is_listed(&hash_path(path)).then(|| format!("file {path:?}")),
    }
}

/// Identifies a source file whatever directory its `path` is relative to, by one hash for each suffix of the path.
/// The first byte is 1 for the whole path, and otherwise 0.
pub fn identify_file(path: &str, size: u64, index_digest: &Digest) -> Vec<NameHash> {
    let names: Vec<_> =
        path.rsplit('/').filter(|name| !matches!(*name, "" | ".")).take_while(|&name| name != "..").collect();
    let hash_suffix = |name_count| {
        let digest = blake3::hash(&codec::encode(&(&names[..name_count], size, index_digest)));
        let mut hash: NameHash = *digest.as_bytes().first_chunk().expect("a digest has 32 bytes");
        hash[0] = u8::from(name_count == names.len());
        hash
    };
    (1..=names.len()).map(hash_suffix).collect()
}

/// Returns a hash that states that the file with `identity` has its own targets. It equals no result of [`identify_file`].
pub fn mark_targeted_identity(mut identity: NameHash) -> NameHash {
    identity[0] = TARGETED_MARKER;
    identity
}

pub fn is_targeted_identity(identity: &NameHash) -> bool {
    identity[0] == TARGETED_MARKER
}

/// Returns the results of [`identify_file`] that can stand for the same file as one of `identities`: those whose path
/// is a suffix of the other's.
pub fn list_matching_identities(identities: &[NameHash]) -> Vec<NameHash> {
    let flip_marker = |mut hash: NameHash| {
        hash[0] ^= 1;
        hash
    };
    identities.iter().copied().map(flip_marker).chain(identities.iter().copied().filter(|hash| hash[0] == 1)).collect()
}

impl SummaryDescription {
    pub fn encode(&self) -> Vec<u8> {
        codec::encode_named(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        codec::decode_named(bytes).map_err(|_| FormatError::InvalidSummary("its description is malformed".into()))
    }
}
