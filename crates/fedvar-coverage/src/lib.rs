//! The rules that decide what the files of a dataset cover, without I/O.
//!
//! Registration and `fedvar summarize` divide the files into call sets ([`CallSetAssignment`]), find their gaps
//! ([`file_gaps`]), and refuse what would mislead ([`density`], [`sample_names`], [`survey`]). Workers turn a call set
//! into the types that a file covers ([`FileScope`]), and find the gaps that a withdrawal opens ([`file_extents`]).

#![forbid(unsafe_code)]

mod call_set;
pub mod density;
pub mod file_extents;
pub mod file_gaps;
mod inference;
pub mod sample_names;
mod signature;
mod stray_records;
pub mod survey;

use std::collections::BTreeMap;

use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;

pub use self::call_set::{Assay, CallSet, CallSetId, FileScope};
pub use self::inference::{CallSetAssignment, CallSetError, FileFacts, MAX_CALL_SET_COUNT, check_call_set_name};
pub use self::signature::{Signature, SignatureBuilder};

/// The covered loci of each contig, sorted and merged.
pub type Targets = BTreeMap<ContigKey, Vec<Interval>>;
