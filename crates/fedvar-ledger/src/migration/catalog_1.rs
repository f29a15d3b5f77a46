//! The catalog and the grants of format 1. Postcard depends on the order of fields, so never edit these types.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

type Digest = [u8; 32];
type ContigKey = String;

#[derive(Serialize, Deserialize)]
pub enum CatalogChange {
    PutSite(Site),
    DeleteSite(String),
    PutAssembly(Assembly),
    DeleteAssembly(String),
    PutDataset(Dataset, DatasetFiles),
    DeleteDataset(String),
    PutToken(Digest, Token),
    DeleteToken(Digest),
    PutRegistration(String, Registration),
    DeleteRegistration(String),
}

#[derive(Serialize, Deserialize)]
pub struct Site {
    id: String,
    url: String,
    max_concurrent_reads: u32,
    max_read_duration_ms: u64,
    cache_ttl_ms: u64,
    paused: bool,
    max_bytes_per_second: Option<u64>,
    max_bytes_per_day: Option<u64>,
    credentials: Option<SiteCredentials>,
    ca_file: Option<String>,
}

#[derive(Serialize, Deserialize)]
enum SecretReference {
    File(String),
    Environment(String),
}

#[derive(Serialize, Deserialize)]
enum SiteCredentials {
    Bearer {
        token: SecretReference,
    },
    S3 {
        region: String,
        access_key_id: SecretReference,
        secret_access_key: SecretReference,
        session_token: Option<SecretReference>,
    },
}

#[derive(Serialize, Deserialize)]
struct ReferenceContig {
    name: String,
    base_count: u64,
}

#[derive(Serialize, Deserialize)]
struct PinnedReference {
    url: String,
    digest: Digest,
    contigs: BTreeMap<ContigKey, ReferenceContig>,
}

#[derive(Serialize, Deserialize)]
struct PinnedAnnotation {
    url: String,
    digest: Digest,
}

#[derive(Serialize, Deserialize)]
pub struct Assembly {
    id: String,
    reference: Option<PinnedReference>,
    annotation: Option<PinnedAnnotation>,
}

#[derive(Serialize, Deserialize)]
enum Role {
    Researcher,
    Steward { site: String },
    Admin,
}

#[derive(Serialize, Deserialize)]
struct Principal {
    user: String,
    role: Role,
    groups: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Token {
    principal: Principal,
    expires_at_unix_s: u64,
}

#[derive(Serialize, Deserialize)]
struct Interval {
    start: u64,
    end: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
enum VariantType {
    Snv,
    Mnv,
    Indel,
    Ins,
    Del,
    Dup,
    Inv,
    Cnv,
    Bnd,
    Sv,
}

#[derive(Serialize, Deserialize)]
struct DatasetContig {
    name: String,
    extent: Interval,
    compressed_size: u64,
    point_read_size: u64,
    shard_shift: u8,
    right_margin: u64,
    is_summarized: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Dataset {
    id: String,
    version: u64,
    site: String,
    assembly: String,
    sample_count: u32,
    file_count: u32,
    contigs: BTreeMap<ContigKey, DatasetContig>,
    targets: Option<BTreeMap<ContigKey, Vec<Interval>>>,
    targets_path: Option<String>,
    variant_types: Option<Vec<VariantType>>,
    groups: Vec<String>,
    max_detail: AnswerDetail,
}

#[derive(Serialize, Deserialize)]
enum AnswerDetail {
    Exists,
    Count,
    Records,
}

#[derive(Serialize, Deserialize)]
pub struct Registration {
    attempt: u64,
    site: String,
    assembly: String,
    state: RegistrationState,
}

#[derive(Serialize, Deserialize)]
enum RegistrationState {
    Validating { executor: u64, request: String },
    Rejected { code: String, message: String },
}

#[derive(Serialize, Deserialize)]
enum SampleNumbering {
    Consecutive { first_number: u32 },
    Explicit(Vec<u32>),
}

#[derive(Serialize, Deserialize)]
pub struct DatasetFiles {
    files: Vec<FileEntry>,
    sample_numberings: BTreeMap<Digest, SampleNumbering>,
}

#[derive(Serialize, Deserialize)]
struct ObjectVersion {
    size: u64,
    etag: Option<String>,
    last_modified: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct PinnedObject {
    path: String,
    version: ObjectVersion,
}

#[derive(Serialize, Deserialize)]
struct PinnedSummary {
    object: PinnedObject,
    head_size: u64,
    head_digest: Digest,
}

#[derive(Serialize, Deserialize)]
enum RecordLayout {
    Vcf,
    Bcf { genotype_key: Option<u32>, end_key: Option<u32>, length_key: Option<u32>, allele_count_key: Option<u32> },
}

#[derive(Serialize, Deserialize)]
struct FileContig {
    key: ContigKey,
    name: String,
    index_number: u32,
    extent: Interval,
    compressed_size: u64,
    left_margin: u64,
    max_left_shift: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct FileEntry {
    data: PinnedObject,
    index: PinnedObject,
    index_digest: Digest,
    summary: Option<PinnedSummary>,
    layout: RecordLayout,
    sample_count: u32,
    sample_list_digest: Digest,
    contigs: Vec<FileContig>,
}

#[derive(Serialize, Deserialize)]
struct WorkerEntry {
    rpc_address: String,
    revision: u64,
    suspended_revision: Option<u64>,
    is_draining: bool,
}

#[derive(Serialize, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct PoolKey {
    site: String,
    url: String,
}

#[derive(Serialize, Deserialize)]
struct Grant {
    is_member: bool,
    permit_count: u32,
    held_count: u32,
    is_reserve: bool,
    byte_ceiling: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct DailyBudget {
    day: u64,
    max_byte_count: u64,
    granted_byte_count: u64,
}

#[derive(Serialize, Deserialize)]
struct Pool {
    cap: u32,
    max_read_duration_ms: u64,
    daily_budget: Option<DailyBudget>,
    grants: BTreeMap<u64, Grant>,
}

#[derive(Serialize, Deserialize)]
pub struct GrantTable {
    revision: u64,
    catalog_version: u64,
    workers: BTreeMap<u64, WorkerEntry>,
    pools: BTreeMap<PoolKey, Pool>,
}
