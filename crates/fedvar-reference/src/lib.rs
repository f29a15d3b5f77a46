//! Reference sequences and gene annotations.
//!
//! Both are public data. Registration pins each by a hash, and every node verifies its own copy.

mod annotation;
mod fasta;
mod store;

pub use annotation::{Annotation, Feature, GeneLocus};
pub use fasta::Reference;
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
