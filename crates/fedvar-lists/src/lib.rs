//! Variant lists from VCF, CSV and TSV, region lists from BED, and the parts of a long list.
//!
//! The command line, Python and the page all run this crate on the user's machine, so that only variants are sent. It
//! does no I/O: the caller pushes the file's bytes, and fetches the assembly's names if a parser asks for them.
//!
//! ```
//! use fedvar_lists::{ListLimits, ListParser, ListText};
//!
//! let text = ListText::from_bytes(b"Patient,Chr,Pos,Ref,Alt,rsID\nSmith,17,101,A,G,rs11", ListLimits::LOCAL)?;
//! assert_eq!(ListParser::default().parse_variants(&text)?.entries, ["17-101-A-G ALSO=rs11"]);
//! # Ok::<(), fedvar_lists::ListError>(())
//! ```
//!
//! Each column has at most one [`Role`]. A cell that looks like a variant is sent, or is checked against what is sent, or
//! causes an error, unless its column has the role `ignore`.

#![forbid(unsafe_code)]

mod alleles;
mod assembly;
mod coordinates;
mod entry;
mod error;
mod join;
mod layout;
mod names;
mod notation;
mod notes;
mod parts;
mod pattern;
mod regions;
mod role;
mod row;
mod search_text;
mod statements;
mod text;
mod titles;
mod transcript;
mod variants;

use serde::Serialize;

pub use self::error::ListError;
pub use self::join::{JoinError, RecordKey, join_documents, order_records};
pub use self::layout::ColumnPreview;
pub use self::names::AssemblyNames;
pub use self::notes::{StatedAssembly, identify_header_assembly};
pub use self::parts::{PartLimits, PartSchedule, split_list};
pub use self::role::{ColumnRoles, Role};
pub use self::search_text::is_table_row;
pub use self::text::{ListReader, ListText};
pub use self::titles::is_context_column;

#[derive(Clone, Copy, Debug)]
pub struct ListLimits {
    /// In bytes, of the file after decompression and also of its entries.
    pub size: u64,
    pub entry_count: usize,
}

impl ListLimits {
    /// For a file that is sent to a coordinator.
    pub const UPLOAD: Self = Self { size: 64 << 20, entry_count: 1_000_000 };
    /// For a file that a client reads, such as the annotated VCF of a genome.
    pub const LOCAL: Self = Self { size: 16 << 30, entry_count: 10_000_000 };
}

/// The `variants` or the `regions` of a query.
#[derive(Debug, Default, Serialize)]
pub struct TargetList {
    pub entries: Vec<String>,
    /// The row of each entry, as a spreadsheet counts.
    pub row_numbers: Vec<u64>,
    /// The entries that no sample of a VCF file carries. It needs [`ListReader::with_genotypes`].
    pub uncarried_indexes: Vec<usize>,
}

#[derive(Clone, Debug, Default)]
pub struct ListParser {
    /// The assembly of the query. Without it, each entry names the assembly that the list states, for the query to check.
    pub assembly: Option<String>,
    pub columns: ColumnRoles,
    /// Without them, a list with a gene or an unusual contig gives [`ListError::NamesRequired`].
    pub names: Option<AssemblyNames>,
}

impl ListParser {
    /// Returns one entry for each ALT allele of each row, in order.
    ///
    /// That of an invalid row has only its number and the cause, so that the query reports an error for that row alone.
    pub fn parse_variants(&self, text: &ListText) -> Result<TargetList, ListError> {
        variants::parse_variants(self, text)
    }

    /// Returns the regions of a BED file in the spelling of a query. One invalid line refuses the list.
    pub fn parse_regions(&self, text: &ListText) -> Result<TargetList, ListError> {
        regions::parse_regions(self, text)
    }

    /// Returns the columns as [`Self::parse_variants`] reads them, also if it refuses the list.
    pub fn preview_columns(&self, text: &ListText) -> Vec<ColumnPreview> {
        layout::Layout::find(&text.content, self).preview_columns()
    }
}
