//! BGZF, TBI, CSI, VCF and BCF decoding, without I/O.
//!
//! An [`Index`] turns genomic intervals into virtual ranges and byte ranges.

pub mod bgzf;
mod byte_reader;
mod error;
mod header;
mod index;

pub use bgzf::{BgzfWriter, VirtualOffset, VirtualRange};
pub use error::{FormatError, Result};
pub use header::{Header, HeaderContig};
pub use index::{Index, IndexContig, IndexFormat, IndexWriter, coalesce_ranges};
