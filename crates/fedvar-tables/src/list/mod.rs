//! Variant lists from VCF, CSV and TSV, and region lists from BED.
//!
//! Clients parse a file themselves, so that only its variants are sent. These modules are therefore mirrored in
//! `clients/python/src/fedvar/lists` and `web/src/lists`. `tests/lists` holds the cases of all three.

mod cells;
mod columns;
mod ends;
mod entries;
mod layout;
mod other_spellings;
mod rules;
mod statements;
mod text;
mod transcripts;

use std::io::Read;

use fedvar_genome::assembly_names::AssemblyConflict;
use fedvar_genome::bed::{BedError, parse_bed_line, split_bed_fields};
use fedvar_genome::target::RowError;
use itertools::Itertools;

use self::cells::clean_cell;
use self::entries::read_entries;
use self::rules::{PATTERNS, format_message};
use self::statements::{RowAssemblies, Statements, is_feature_name, scan_bed_cells};
use self::text::{MAX_COLUMN_COUNT, read_text};

#[derive(Clone, Copy, Debug)]
pub struct ListLimits {
    /// In bytes, of the file after decompression and also of its entries.
    pub size: usize,
    pub entry_count: usize,
}

impl ListLimits {
    /// For a file that is sent to a coordinator.
    pub const UPLOAD: Self = Self { size: 64 << 20, entry_count: 1_000_000 };
    /// For a file that the command line reads, such as the annotated VCF of a genome.
    pub const LOCAL: Self = Self { size: 16 << 30, entry_count: 10_000_000 };
}

#[derive(Debug, thiserror::Error)]
pub enum ListError {
    #[error("{}", format_message("too_large", &[&.0.size, &.0.entry_count]))]
    TooLarge(ListLimits),
    #[error("{}", format_message("too_wide", &[.0, &MAX_COLUMN_COUNT]))]
    TooWide(u64),
    #[error(transparent)]
    Read(#[from] std::io::Error),
    #[error("{}", format_message("binary", &[]))]
    Binary,
    #[error("{}", format_message("truncated", &[]))]
    Truncated,
    #[error("{}", format_message("empty", &[]))]
    Empty,
    #[error("{}", format_message("no_variant_column", &[]))]
    NoVariantColumn,
    #[error("{}", format_message("repeated_column", &[.0, .1]))]
    RepeatedColumn(String, String),
    #[error("{}", format_message("ambiguous_start", &[.0]))]
    AmbiguousStart(String),
    #[error("{}", format_message("zero_based", &[.0]))]
    ZeroBased(u64),
    #[error("{}", format_message("one_based", &[.0]))]
    OneBased(u64),
    #[error("{}", format_message("changed_titles", &[.0]))]
    ChangedTitles(u64),
    #[error("{}", format_message("unclosed_quote", &[.0]))]
    UnclosedQuote(u64),
    #[error("{}", format_message("other_assembly", &[&.0.stated, &.0.expected]))]
    OtherAssembly(AssemblyConflict),
    #[error("{}", format_message("ambiguous_assembly", &[.0, .1]))]
    AmbiguousAssembly(&'static str, &'static str),
    #[error(transparent)]
    Bed(#[from] BedError),
}

/// The `variants` or the `regions` of a query.
#[derive(Debug, Default)]
pub struct TargetList {
    pub entries: Vec<String>,
    /// The row of each entry, as a spreadsheet counts.
    pub row_numbers: Vec<u64>,
}

#[derive(Clone, Copy)]
pub struct ListParser<'a> {
    /// The assembly of the query. Without it, each entry names the assembly that the list states, for the query to check.
    pub assembly: Option<&'a str>,
    pub limits: ListLimits,
}

impl ListParser<'_> {
    /// Returns the regions of a BED file in the spelling of a query. One invalid line refuses the list.
    pub fn parse_regions(self, input: impl Read) -> Result<TargetList, ListError> {
        let (mut entries, mut statements) = (EntryBuffer::new(self.limits), Statements::new(self.assembly));
        let create_error = |number, cause| ListError::Bed(BedError { line_number: number as usize, cause });
        let content = read_text(input, self.limits)?;
        statements.detect_hg19(&content);
        let has_feature_names = content.lines().any(|line| {
            split_bed_fields(line).nth(3).is_some_and(|name| is_feature_name(&clean_cell(name)))
                && matches!(parse_bed_line(line), Ok(Some(_)))
        });
        for (line, number) in content.lines().zip(1..) {
            let fields = split_bed_fields(line);
            if let Some((contig, interval)) = parse_bed_line(line).map_err(|cause| create_error(number, cause))? {
                let assemblies = scan_bed_cells(fields.skip(3).map(clean_cell), interval, has_feature_names);
                statements.add_row(assemblies);
                let region = format!("{}:{}-{}", clean_cell(contig), interval.start, interval.end);
                entries.push_entry(region, number, Some(assemblies))?;
                continue;
            }
            let text = fields.map(clean_cell).join(" ");
            if PATTERNS.one_based.is_match(&text) && !PATTERNS.zero_based.is_match(&text) {
                return Err(ListError::OneBased(number));
            }
            statements.add_note(&text);
        }
        entries.build_list(&statements, |number| Err(create_error(number, "several assemblies are stated for it")))
    }

    /// Returns one entry for each ALT allele of each row, in order.
    ///
    /// That of an invalid row has only its number and the cause, so that the query reports an error for that row alone.
    pub fn parse_variants(self, input: impl Read) -> Result<TargetList, ListError> {
        let (mut entries, mut statements) = (EntryBuffer::new(self.limits), Statements::new(self.assembly));
        read_entries(&read_text(input, self.limits)?, &mut entries, &mut statements)?;
        entries.build_list(&statements, |number| Ok(RowError::SeveralAssemblies.format_entry(number)))
    }
}

/// Entries without their assembly, which a later row can state.
struct EntryBuffer {
    list: TargetList,
    /// `None` for an invalid row.
    assemblies: Vec<Option<RowAssemblies>>,
    size: usize,
    limits: ListLimits,
}

impl EntryBuffer {
    fn new(limits: ListLimits) -> Self {
        Self { list: TargetList::default(), assemblies: Vec::new(), size: 0, limits }
    }

    fn push_entry(
        &mut self,
        entry: String,
        row_number: u64,
        assemblies: Option<RowAssemblies>,
    ) -> Result<(), ListError> {
        self.size += entry.len();
        if self.size > self.limits.size || self.list.entries.len() == self.limits.entry_count {
            return Err(ListError::TooLarge(self.limits));
        }
        self.list.entries.push(entry);
        self.list.row_numbers.push(row_number);
        self.assemblies.push(assemblies);
        Ok(())
    }

    fn invalidate_entries(&mut self, is_invalid: impl Fn(&str) -> bool, error: RowError) {
        let rows = self.list.entries.iter_mut().zip(&self.list.row_numbers).zip(&mut self.assemblies);
        for ((entry, &row_number), assemblies) in rows {
            if is_invalid(entry) {
                (*entry, *assemblies) = (error.format_entry(row_number), None);
            }
        }
    }

    /// `handle_conflict` takes the number of a row for which several assemblies are stated, and returns its entry.
    fn build_list(
        self,
        statements: &Statements,
        handle_conflict: impl Fn(u64) -> Result<String, ListError>,
    ) -> Result<TargetList, ListError> {
        let mut list = self.list;
        for ((entry, &row_number), assemblies) in list.entries.iter_mut().zip(&list.row_numbers).zip(self.assemblies) {
            let Some(assemblies) = assemblies else { continue };
            match statements.build_suffix(entry, assemblies)? {
                Some(suffix) => *entry += &suffix,
                None => *entry = handle_conflict(row_number)?,
            }
        }
        if list.entries.is_empty() { Err(ListError::Empty) } else { Ok(list) }
    }
}
