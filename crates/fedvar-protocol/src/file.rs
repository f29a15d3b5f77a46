//! What registration pins about one variant file.

use serde::{Deserialize, Serialize};

use crate::Digest;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;

/// The validator that a site reports for an object.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectVersion {
    pub size: u64,
    pub etag: Option<String>,
    pub last_modified: Option<String>,
}

/// An object at a site, at the version that was registered.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PinnedObject {
    /// Relative to the site's URL.
    pub path: String,
    pub version: ObjectVersion,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedSummary {
    pub object: PinnedObject,
    pub head_size: u64,
    pub head_digest: Digest,
}

/// The header facts that decoding needs, so that a query never fetches the header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordLayout {
    Vcf,
    /// Dictionary indexes of the keys, where the header declares them.
    Bcf {
        genotype_key: Option<u32>,
        end_key: Option<u32>,
        length_key: Option<u32>,
        allele_count_key: Option<u32>,
    },
}

/// A contig on which a file has at least one record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileContig {
    pub key: ContigKey,
    /// The spelling in the file.
    pub name: String,
    /// The contig's number in the index, which for BCF is also its number in the records.
    pub index_number: u32,
    /// Contains the span of every record.
    pub extent: Interval,
    pub compressed_size: u64,
    /// The longest span that the index may have stored too short. Index queries extend left by it.
    pub left_margin: u64,
    /// The largest left shift of any record, if every record was scanned.
    pub max_left_shift: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileEntry {
    pub data: PinnedObject,
    pub index: PinnedObject,
    pub index_digest: Digest,
    pub summary: Option<PinnedSummary>,
    pub layout: RecordLayout,
    pub sample_count: u32,
    /// The hash of the ordered sample names, and the key of the file's numbering in its dataset.
    pub sample_list_digest: Digest,
    pub contigs: Vec<FileContig>,
}
