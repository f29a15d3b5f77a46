//! Reference sequences, gene annotations, rsIDs, chains and ontologies.
//!
//! All are public data. Registration pins each by a hash, and every node verifies its own copy.

#![forbid(unsafe_code)]

mod annotation;
mod chain;
mod fasta;
mod fasta_file;
mod identifiers;
mod ontology;
mod packed;
mod store;
mod transcript_models;

pub use annotation::{AnnotatedTranscript, Annotation, Feature, GeneLocus, TranscriptRank, is_transcript_accession};
pub use chain::{Chain, LiftError};
pub use fasta::Reference;
pub use identifiers::{IdentifiedAllele, Identifiers};
pub use store::ReferenceStore;

#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot use {location}: {cause}")]
pub struct ReferenceError {
    location: String,
    cause: String,
}

impl ReferenceError {
    fn new(location: impl ToString, cause: anyhow::Error) -> Self {
        Self { location: location.to_string(), cause: format!("{cause:#}") }
    }
}

fn hash_file(path: &std::path::Path) -> std::io::Result<fedvar_protocol::Digest> {
    Ok(blake3::Hasher::new().update_reader(std::fs::File::open(path)?)?.finalize().into())
}
