//! The replicated catalog: sites, assemblies, datasets and tokens.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::contig::ContigKey;
use crate::dataset::{Dataset, DatasetFiles};
use crate::{Digest, Name};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    pub id: Name,
    /// Ends with `/`.
    pub url: String,
    pub max_concurrent_reads: u32,
    pub max_read_duration_ms: u64,
    pub cache_ttl_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReferenceContig {
    /// The spelling in the FASTA file.
    pub name: String,
    pub base_count: u64,
}

/// An indexed FASTA file, pinned by the hash of its sequences.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedReference {
    pub url: String,
    pub digest: Digest,
    pub contigs: BTreeMap<ContigKey, ReferenceContig>,
}

/// A GFF3 or GTF file, pinned by the hash of its bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedAnnotation {
    pub url: String,
    pub digest: Digest,
}

/// The `reference` digest of an assembly cannot change while a dataset uses the assembly.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assembly {
    pub id: Name,
    pub reference: Option<PinnedReference>,
    pub annotation: Option<PinnedAnnotation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Researcher,
    Steward { site: Name },
    Admin,
}

/// An authenticated caller.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Principal {
    pub user: Name,
    pub role: Role,
    pub groups: Vec<Name>,
}

/// A token, stored under the hash of its secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub principal: Principal,
    pub expires_at_unix_s: u64,
}

/// One change. The ledger applies it without validation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CatalogChange {
    PutSite(Arc<Site>),
    DeleteSite(Name),
    PutAssembly(Arc<Assembly>),
    DeleteAssembly(Name),
    PutDataset(Arc<Dataset>, Arc<DatasetFiles>),
    DeleteDataset(Name),
    PutToken(Digest, Arc<Token>),
    DeleteToken(Digest),
}

/// An immutable snapshot. `version` is the log index of the last change.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    pub version: u64,
    pub sites: BTreeMap<Name, Arc<Site>>,
    pub assemblies: BTreeMap<Name, Arc<Assembly>>,
    pub datasets: BTreeMap<Name, Arc<Dataset>>,
    /// Has the same keys as `datasets`.
    pub dataset_files: BTreeMap<Name, Arc<DatasetFiles>>,
    pub tokens: BTreeMap<Digest, Arc<Token>>,
}
