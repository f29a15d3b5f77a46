//! The frozen decoder of registration records 2 and 3. They are in postcard, so never edit these types.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::codec;
use crate::dataset::REGISTRATION_RECORD_VERSION;
use crate::evidence_version::EvidenceVersion;

/// In [`Measurements::kinds`] if fedvar 0.3 read the file's records, for a registration or for a summary.
const CLASSIFIED_KIND: u16 = 1 << 7;

type Pseudonym = [u8; 8];
type Interval = (u64, u64);
/// The number of records, their positions and their clusters.
type Distribution = (u64, Interval, Vec<Interval>);
/// The distribution of small records, the number of exchanged records, and the declared length.
type ContigDetails = (Option<Distribution>, u64, Option<u64>);
type CallerSignature = (u64, bool);

/// `Details` and `Caller` are `()` in version 2. It is serialized as the current record, which has the same names.
#[derive(Serialize, Deserialize)]
#[serde(bound(serialize = ""))]
struct Record<Details, Caller> {
    key: [u8; 32],
    site_url: String,
    people: Vec<Pseudonym>,
    paths: Vec<Pseudonym>,
    /// They are outdated, so the next registration inspects each file again.
    #[serde(skip_serializing)]
    measurements: Vec<Option<Measurements<Details, Caller>>>,
    #[serde(skip_serializing)]
    _omitted_clusters: Vec<(String, Vec<Interval>)>,
    coverage_fault_digest: Option<[u8; 32]>,
    summary_description_offset: Option<u64>,
    /// This field and the next follow the others in version 3.
    #[serde(skip_deserializing)]
    file_identities: Option<Vec<Pseudonym>>,
    #[serde(skip_deserializing)]
    header_hashes: Vec<Pseudonym>,
}

#[derive(Deserialize)]
struct Measurements<Details, Caller> {
    _read_sizes: Vec<(u64, u64, u64)>,
    _header_size: u64,
    is_verified: bool,
    contigs: Vec<Contig<Details>>,
    _ignored_contigs: Vec<String>,
    kinds: u16,
    _exonic_counts: (u64, u64),
    _omits_clusters: bool,
    _caller: Caller,
}

#[derive(Deserialize)]
struct Contig<Details> {
    _name: String,
    _key: String,
    _kinds: u16,
    _distribution: Option<Distribution>,
    _snv_extent: Option<Interval>,
    _comparison: (u64, u64),
    _max_left_shift: u64,
    _max_span_length: u64,
    _sample: (u32, Vec<(u64, u32)>),
    _occupied_regions: Vec<Interval>,
    _details: Details,
}

pub(super) struct ConvertedRecord {
    /// The record in [`REGISTRATION_RECORD_VERSION`].
    pub bytes: Vec<u8>,
    /// That of the dataset's summary, if it has one.
    pub summary_version: EvidenceVersion,
    /// By file. Empty in version 2, all of whose files are [`EvidenceVersion::BEFORE_0_3`].
    pub file_versions: Vec<EvidenceVersion>,
}

fn select_version(is_from_0_3: bool) -> EvidenceVersion {
    if is_from_0_3 { EvidenceVersion::RELEASE_0_3 } else { EvidenceVersion::BEFORE_0_3 }
}

fn decode<T: DeserializeOwned>(content: &[u8]) -> Option<T> {
    codec::decode(content).ok()
}

fn encode<Details, Caller>(record: &Record<Details, Caller>) -> Vec<u8> {
    [&[REGISTRATION_RECORD_VERSION][..], &codec::encode_named(record)].concat()
}

/// Returns `None` unless `bytes` hold a record of version 2 or 3.
pub(super) fn convert_record(bytes: &[u8]) -> Option<ConvertedRecord> {
    match bytes {
        [2, content @ ..] => Some(ConvertedRecord {
            bytes: encode(&decode::<Record<(), ()>>(content)?),
            summary_version: EvidenceVersion::BEFORE_0_3,
            file_versions: Vec::new(),
        }),
        [3, content @ ..] => {
            let (record, file_identities, header_hashes) = decode(content)?;
            let record = Record::<Option<ContigDetails>, CallerSignature> { file_identities, header_hashes, ..record };
            let get_file_version = |file: &Option<Measurements<_, _>>| {
                let has_summary_3 = |file: &Measurements<_, _>| {
                    file.is_verified && !file.contigs.is_empty() && file.kinds & CLASSIFIED_KIND == 0
                };
                select_version(!file.as_ref().is_some_and(has_summary_3))
            };
            Some(ConvertedRecord {
                bytes: encode(&record),
                summary_version: select_version(record.file_identities.is_some()),
                file_versions: record.measurements.iter().map(get_file_version).collect(),
            })
        }
        _ => None,
    }
}
