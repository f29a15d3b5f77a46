//! Copies a VCF or BCF file of any size, and adds the consortium's totals to each ALT allele.
//!
//! It has three stages, whose memory does not depend on the file's size:
//!
//! 1. [`ScannedFile::scan`] reads the file, and sorts its alleles in a temporary file.
//! 2. [`ScannedFile::fetch_annotations`] sends them in batches. Sorted batches read each page of a site once.
//! 3. [`AnnotatedFile::write`] reads the file again. Only now is it known which sites the header must name.

#![forbid(unsafe_code)]

mod alleles;
mod bcf;
mod header;
mod info;
mod input;
mod output;
mod requests;
mod scan;
mod sorter;
mod store;
mod upload_limiter;

pub use output::OutputFormat;
pub use requests::{AnnotatedFile, Summary, fetch_batch};
pub use scan::ScannedFile;
