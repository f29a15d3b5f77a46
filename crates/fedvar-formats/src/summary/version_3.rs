//! The update state of a dataset's summary of version 3, which shows its withdrawals to the next version.

use std::io::Read;

use fedvar_evaluate::{PersonNumber, SampleNumbering};
use fedvar_protocol::codec;
use fedvar_protocol::inspection::NameHash;
use flate2::read::DeflateDecoder;
use serde::Deserialize;

use super::contig_files::has_known_people;
use super::head::describe_invalid_summary;
use super::version_4::{FileProfile, Interval};
use crate::Result;

const STATE_VERSION: u8 = 2;
/// The limit of the decompressed states of one group of 512 files.
const MAX_GROUP_SIZE: u64 = 1 << 30;

#[derive(Deserialize)]
struct ContigRecords {
    _key: String,
    _record_count: u64,
    _clusters: Vec<Interval>,
    _snv_extent: Option<Interval>,
}

/// The state of one source file. Postcard depends on the order of fields, so never edit this type.
#[derive(Deserialize)]
pub struct Version3File {
    _fingerprint: [u8; 16],
    _profile: FileProfile,
    column_count: u32,
    numbering: SampleNumbering,
    pub ungenotyped_people: Vec<NameHash>,
    _has_sites_only_evidence: bool,
    _contigs: Vec<ContigRecords>,
    _ignored_contigs: Vec<String>,
    _contradicted_keys: Vec<String>,
}

impl Version3File {
    pub fn iter_people(&self) -> impl Iterator<Item = PersonNumber> {
        (0..self.column_count).map(|column| self.numbering.get_person(column))
    }
}

/// Decodes the update state of a summary with `number_count` person numbers.
pub fn decode_version_3_files(state: &[u8], number_count: u32) -> Result<Vec<Version3File>> {
    let decode_groups = || {
        let mut files = Vec::new();
        for group in codec::decode::<Vec<&[u8]>>(state.strip_prefix(&[STATE_VERSION])?).ok()? {
            let mut content = Vec::new();
            DeflateDecoder::new(group).take(MAX_GROUP_SIZE).read_to_end(&mut content).ok()?;
            let mut input = content.as_slice();
            while !input.is_empty() {
                let file: Version3File;
                (file, input) = codec::split_prefix(input).ok()?;
                files.push(has_known_people(&file.numbering, file.column_count, number_count).then_some(file)?);
            }
        }
        Some(files)
    };
    decode_groups().ok_or_else(|| describe_invalid_summary("its list of files is malformed"))
}
