//! The frozen decoders of the head of versions 3 and 4, and of the Files page of version 4.
//!
//! Postcard depends on the order of fields, so never edit these types. They are converted to today's types by their
//! field names, so a new field there needs only `#[serde(default)]`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fedvar_evaluate::{Strata, StrataGaps};
use fedvar_genome::contig::{ContigKey, PaddedContigKey};
use fedvar_protocol::codec::{self, DecodeError};
use fedvar_protocol::evidence_version::EvidenceVersion;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::head::describe_invalid_summary;
use super::{ContigIndex, PagedContig, PagedSummary};
use crate::Result;

#[derive(Deserialize)]
struct Head {
    number_count: u32,
    contigs: BTreeMap<PaddedContigKey, Contig>,
    other_strata: StrataDefinition,
    targets: BTreeMap<[u8; 32], BTreeMap<String, Vec<Interval>>>,
    description: PageLocation,
    update_state: PageLocation,
}

/// Follows the [`Head`] in version 4, with its field names.
#[derive(Default, Deserialize)]
#[serde(default)]
struct HeadExtension {
    gaps: BTreeMap<ContigKey, StrataGaps>,
    other_gaps: StrataGaps,
    files_pages: BTreeMap<ContigKey, super::PageLocation>,
}

#[derive(Deserialize)]
struct Contig {
    strata: StrataDefinition,
    extent: Option<Interval>,
    /// For each of [`SECTION_NAMES`], the table of its pages and their checksums.
    sections: [(Bytes, Vec<[u8; 4]>); 5],
    totals: [Bytes; 2],
    saturated_intervals: [Bytes; 2],
}

/// As version 5 names them. It has another encoding of keys, and ignores this one.
const SECTION_NAMES: [&str; 5] = ["keys", "counts", "calls", "dosages", "passing_dosages"];

#[derive(Serialize, Deserialize)]
pub(super) struct Interval {
    start: u64,
    end: u64,
}

#[derive(Serialize, Deserialize)]
struct PageLocation {
    range: Range<u64>,
    checksum: u32,
}

#[derive(Serialize, Deserialize)]
struct StrataDefinition {
    profiles: Vec<Vec<FileProfile>>,
    sites_only_profiles: Vec<FileProfile>,
    runs: Vec<(u32, u32)>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct FileProfile {
    has_records: bool,
    content: FileContent,
    is_single_sample: bool,
    targets: Option<[u8; 32]>,
}

#[derive(Serialize, Deserialize)]
struct FileContent {
    covers_small: bool,
    covers_structural: bool,
    has_reference_blocks: bool,
    has_copy_number_blocks: bool,
}

#[derive(Serialize, Deserialize)]
struct ContigFile {
    profile: FileProfile,
    column_count: u32,
    numbering: SampleNumbering,
}

#[derive(Serialize, Deserialize)]
enum SampleNumbering {
    Consecutive { first_number: u32 },
    Explicit(Vec<u32>),
}

#[derive(Serialize, Deserialize)]
struct FileExtent {
    distribution: Option<RecordDistribution>,
    mixed_clusters: Vec<Interval>,
    classes: Vec<(FileClass, bool)>,
}

#[derive(Serialize, Deserialize)]
struct RecordDistribution {
    record_count: u64,
    positions: Interval,
    clusters: Vec<Interval>,
}

#[derive(Serialize, Deserialize)]
enum FileClass {
    Structural,
    Small,
    Split(SmallType),
}

#[derive(Serialize, Deserialize)]
enum SmallType {
    Substitution,
    Indel,
}

fn convert<T: DeserializeOwned>(frozen: &impl Serialize) -> Result<T> {
    codec::decode_named(&codec::encode_named(frozen)).map_err(describe_invalid_summary)
}

fn convert_strata(definition: &StrataDefinition, gaps: StrataGaps) -> Result<Arc<Strata>> {
    if !gaps.is_valid() {
        return Err(describe_invalid_summary("its gaps are malformed"));
    }
    let mut strata: Strata = convert(definition)?;
    strata.gaps = gaps;
    Ok(strata.into())
}

fn convert_index(contig: &Contig) -> Result<ContigIndex> {
    let sections = SECTION_NAMES.into_iter().zip(contig.sections.iter().map(codec::encode));
    let tables = [("totals", &contig.totals), ("saturated_intervals", &contig.saturated_intervals)];
    let parts = sections.chain(tables.map(|(name, table)| (name, codec::encode(table))));
    ContigIndex::decode_sections(&parts.map(|(name, content)| (name.into(), content.into())).collect())
        .map_err(describe_invalid_summary)
}

pub(super) fn decode_head(content: &[u8]) -> Result<PagedSummary> {
    let (head, extension): (Head, _) = codec::split_prefix(content).map_err(describe_invalid_summary)?;
    let (evidence_version, mut extension) = match extension {
        [] => (EvidenceVersion::BEFORE_0_3, HeadExtension::default()),
        _ => (EvidenceVersion::RELEASE_0_3, codec::decode_named(extension).map_err(describe_invalid_summary)?),
    };
    let (mut contigs, mut duplicate_contigs) = (BTreeMap::new(), Vec::new());
    for (key, contig) in head.contigs {
        let key = ContigKey::from(key);
        duplicate_contigs.extend(contigs.contains_key(&key).then(|| key.clone()));
        let mut strata = convert_strata(&contig.strata, extension.gaps.remove(&key).unwrap_or_default())?;
        Arc::make_mut(&mut strata).has_version_4_blocks = true;
        Arc::make_mut(&mut strata).has_version_3_blocks = evidence_version == EvidenceVersion::BEFORE_0_3;
        let (extent, index) = (convert(&contig.extent)?, convert_index(&contig)?);
        let files_page = extension.files_pages.remove(&key);
        contigs.insert(key, PagedContig { extent, index, files_page, ..PagedContig::new(strata) });
    }
    Ok(PagedSummary {
        evidence_version,
        number_count: head.number_count,
        contigs,
        duplicate_contigs,
        other_strata: convert_strata(&head.other_strata, extension.other_gaps)?,
        targets: convert(&head.targets)?,
        description: convert(&head.description)?,
        update_state: convert(&head.update_state)?,
        ..PagedSummary::default()
    })
}

/// Converts a Files page to `T`, which is today's pair of files and common clusters.
pub(super) fn decode_files_page<T: DeserializeOwned>(page: &[u8]) -> std::result::Result<T, DecodeError> {
    codec::upgrade::<(Vec<(ContigFile, Option<FileExtent>)>, Vec<Interval>), T>(page)
}
