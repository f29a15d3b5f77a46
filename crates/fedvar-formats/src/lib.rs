//! BGZF, TBI, CSI, VCF and BCF decoding, without I/O.
//!
//! An [`Index`] turns genomic intervals into ranges of a file. A [`RecordDecoder`] turns the bytes of
//! each range into [`Records`]. [`SortedLines`] merge the records of a dataset's files into
//! blocks, and a [`summary`] stores such blocks.

pub mod bgzf;
mod blocks;
mod byte_reader;
mod decode;
pub mod description;
mod error;
mod genotypes;
mod header;
mod index;
#[cfg(target_arch = "x86_64")]
mod mask;
mod records;
pub mod summary;
pub mod tables;

pub use bgzf::{BgzfWriter, VirtualOffset, VirtualRange};
pub use blocks::{FileRecords, RecordLine, SortedLines};
pub use decode::{DecodedPiece, Piece, PieceSplitter, RangeAssembler, RecordDecoder, decode_consecutive_ranges};
pub use error::{FormatError, Result};
pub use header::{Header, HeaderContig, SampleNames, find_field};
pub use index::{Index, IndexContig, IndexFormat, IndexWriter, coalesce_ranges, estimate_end_byte};
pub use records::{RecordStatistics, Records};
