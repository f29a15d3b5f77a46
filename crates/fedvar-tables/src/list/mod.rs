//! Variant lists from VCF, CSV and TSV, and region lists from BED.

mod cells;
mod columns;
mod layout;
mod text;

use std::io::Read;

use fedvar_genome::assembly_names::{AssemblyConflict, find_conflict, identify_vcf_assembly, list_named_assemblies};
use fedvar_genome::bed::{BedError, parse_bed};
use fedvar_genome::target::SURPLUS_CELLS_SUFFIX;
use itertools::Itertools;

use self::cells::{ColumnRole, classify_title};
use self::columns::{Directness, classify_text, get_cell};
use self::layout::{END_MARKER, Layout, Row, read_rows};
use self::text::read_text;

#[derive(Clone, Copy, Debug)]
pub struct ListLimits {
    /// In bytes, after decompression.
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
    #[error("the list exceeds the limit of {} bytes or {} entries; split it, or remove columns", .0.size, .0.entry_count)]
    TooLarge(ListLimits),
    #[error(transparent)]
    Read(#[from] std::io::Error),
    #[error("the list is a binary file; save it as CSV, TSV, VCF or BED")]
    Binary,
    #[error("the list has no entries")]
    Empty,
    #[error(
        "no column holds variants; expected the titles CHROM, POS, REF and ALT, or a column of variants such as chr17:43045712:G:A"
    )]
    NoVariantColumn,
    #[error("columns {0:?} and {1:?} have the same meaning; remove or rename one")]
    RepeatedColumn(String, String),
    #[error("column {0:?} can be 0-based or 1-based; rename it to POS if it holds 1-based VCF positions")]
    AmbiguousStart(String),
    #[error("row {0} opens a quotation that is never closed; remove the quotation mark, or close it")]
    UnclosedQuote(u64),
    #[error("the list states assembly {}, and the query is on {}; query the list's assembly", .0.stated, .0.expected)]
    OtherAssembly(AssemblyConflict),
    #[error("the list names assemblies {0} and {1}; put the right one in the position's title, as in \"POS ({0})\"")]
    AmbiguousAssembly(&'static str, &'static str),
    #[error(transparent)]
    Csv(#[from] csv::Error),
    #[error(transparent)]
    Bed(#[from] BedError),
}

/// The `variants` or the `regions` of a query.
#[derive(Debug, Default)]
pub struct TargetList {
    pub entries: Vec<String>,
    /// For variants, the row of each entry, as a spreadsheet counts.
    pub row_numbers: Vec<u64>,
}

#[derive(Clone, Copy)]
pub struct ListParser<'a> {
    /// The assembly of the query. Without it, each entry names the assembly that the list states, for the query to check.
    pub assembly: Option<&'a str>,
    pub limits: ListLimits,
}

impl ListParser<'_> {
    /// Returns the regions of a BED file in the spelling of a query.
    pub fn parse_regions(self, input: impl Read) -> Result<TargetList, ListError> {
        let text = read_text(input, self.limits)?;
        let is_note = |line: &&str| line.trim_start_matches('"').starts_with('#') || line.starts_with("track");
        let notes = text.lines.lines().filter(is_note).chain(text.header_lines.iter().map(String::as_str)).join(" ");
        let database = notes.split_whitespace().find(|word| word.starts_with("db="));
        let suffix = self.build_suffix(find_only_assembly(database.unwrap_or(&notes))?)?;
        let mut list = TargetList::default();
        for (contig, interval) in parse_bed(&text.lines)? {
            self.push_entry(&mut list, format!("{contig}:{}-{}{suffix}", interval.start, interval.end))?;
        }
        if list.entries.is_empty() { Err(ListError::Empty) } else { Ok(list) }
    }

    /// Returns one entry for each ALT allele of each row, in order.
    ///
    /// An invalid row is returned as it is, so that the query reports an error for that row alone.
    pub fn parse_variants(self, input: impl Read) -> Result<TargetList, ListError> {
        let mut text = read_text(input, self.limits)?;
        text.lines += END_MARKER;
        let layout = Layout::find(&text.lines)?;
        let titles = &layout.titles.cells;
        let assembly_index = titles.iter().position(|title| classify_title(title) == Some(ColumnRole::Assembly));
        let assembly_index = assembly_index.filter(|index| !layout.columns.list_indexes().contains(index));
        let parse_row_assembly =
            |row: &Row| assembly_index.and_then(|index| parse_assembly_cell(get_cell(&row.cells, index)));
        let lacks_assembly =
            |row: Row| parse_row_assembly(&row).is_none() && !list_row_entries(&layout, &row).is_empty();
        let stated_assembly = match identify_vcf_assembly(text.header_lines.iter().map(String::as_str)) {
            None if assembly_index.is_none()
                || read_rows(&text.lines, layout.delimiter).map_while(Result::ok).any(lacks_assembly) =>
            {
                find_table_assembly(&text.lines, &layout)?
            }
            stated_assembly => stated_assembly,
        };
        let list_suffix = self.build_suffix(stated_assembly)?;
        let mut list = TargetList::default();
        for row in read_rows(&text.lines, layout.delimiter) {
            let row = row?;
            let row_assembly = parse_row_assembly(&row);
            // A row of another assembly gets its own error from the query.
            let row_suffix = row_assembly.map(|name| self.build_suffix(Some(name)).unwrap_or(format!(" ({name})")));
            for variant in list_row_entries(&layout, &row) {
                self.push_entry(&mut list, variant + row_suffix.as_ref().unwrap_or(&list_suffix))?;
                list.row_numbers.push(row.number);
            }
        }
        if list.entries.is_empty() { Err(ListError::Empty) } else { Ok(list) }
    }

    /// Returns the text to append to each entry of a list that states `stated_assembly`.
    fn build_suffix(self, stated_assembly: Option<&'static str>) -> Result<String, ListError> {
        match (stated_assembly, self.assembly) {
            (Some(stated), None) => Ok(format!(" ({stated})")),
            (Some(stated), Some(id)) => {
                find_conflict(stated, id).map_or(Ok(String::new()), |conflict| Err(ListError::OtherAssembly(conflict)))
            }
            (None, _) => Ok(String::new()),
        }
    }

    fn push_entry(self, list: &mut TargetList, entry: String) -> Result<(), ListError> {
        if list.entries.len() == self.limits.entry_count {
            return Err(ListError::TooLarge(self.limits));
        }
        list.entries.push(entry);
        Ok(())
    }
}

/// Returns none only for titles, and for a comment or a row above the titles that holds no variant.
fn list_row_entries(layout: &Layout, row: &Row) -> Vec<String> {
    if row.cells == layout.titles.cells {
        return Vec::new();
    }
    let is_outside_table = row.number < layout.titles.number || row.starts_like_comment();
    if is_outside_table && !layout.columns.has_variant(&row.cells) && !row.has_spreadsheet_error() {
        let is_variant = |text: &String| classify_text(text) > Directness::Unsupported;
        let variants = row.cells.iter().filter(|cell| is_variant(cell)).cloned().collect_vec();
        let whole_row = Some(row.cells.join(" ")).filter(|text| variants.is_empty() && is_variant(text));
        return variants.into_iter().chain(whole_row).collect();
    }
    if layout.has_surplus_cells(row) {
        return vec![row.cells.join(&char::from(layout.delimiter).to_string()) + SURPLUS_CELLS_SUFFIX];
    }
    layout.columns.build_variants(&row.cells)
}

/// Looks in the titles of the columns that are used, and then in the rows above the first entry.
fn find_table_assembly(text: &str, layout: &Layout) -> Result<Option<&'static str>, ListError> {
    let titles = layout.columns.list_indexes().iter().map(|&index| get_cell(&layout.titles.cells, index)).join(" ");
    if let Some(name) = find_only_assembly(&titles)? {
        return Ok(Some(name));
    }
    let rows = read_rows(text, layout.delimiter).map_while(Result::ok);
    let notes = rows.take_while(|row| list_row_entries(layout, row).is_empty());
    find_only_assembly(&notes.filter(|row| row.number != layout.titles.number).flat_map(|row| row.cells).join(" "))
}

fn find_only_assembly(text: &str) -> Result<Option<&'static str>, ListError> {
    match list_named_assemblies(text).into_iter().unique().collect_vec()[..] {
        [first, second, ..] => Err(ListError::AmbiguousAssembly(first, second)),
        ref names => Ok(names.first().copied()),
    }
}

/// Also accepts the bare number of a build.
fn parse_assembly_cell(cell: &str) -> Option<&'static str> {
    ["", "b", "hg"].iter().find_map(|prefix| list_named_assemblies(&format!("{prefix}{cell}")).pop())
}
