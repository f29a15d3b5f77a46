//! Finds the delimiter, the title row and the columns of a variant list.

use std::cmp::Reverse;

use fedvar_genome::assembly_names::list_named_assemblies;
use itertools::Itertools;

use super::ListError;
use super::cells::{ColumnRole, classify_title, is_spreadsheet_error};
use super::columns::{Columns, Directness, classify_text, get_cell, is_bases};

/// The rows, and the columns of each, that are examined.
const SAMPLE_SIZE: usize = 200;

const DELIMITERS: [u8; 5] = *b"\t,;| ";

/// The last line of the text. A quotation that is never closed consumes it, and no text file can contain it.
pub(super) const END_MARKER: &str = "\0";

#[derive(Clone, Default)]
pub(super) struct Row {
    /// As a spreadsheet counts: from 1, with empty rows.
    pub number: u64,
    pub cells: Vec<String>,
}

impl Row {
    /// Returns the number of cells up to the last one with content.
    fn compute_width(&self) -> usize {
        self.cells.iter().rposition(|cell| !cell.is_empty()).map_or(0, |index| index + 1)
    }

    pub fn has_spreadsheet_error(&self) -> bool {
        self.cells.iter().any(|cell| is_spreadsheet_error(cell))
    }

    /// `#101` is an identifier, and not the start of a comment.
    pub fn starts_like_comment(&self) -> bool {
        let text = self.cells.iter().find(|cell| !cell.is_empty()).and_then(|cell| cell.strip_prefix('#'));
        text.is_some_and(|text| !text.starts_with(|character: char| character.is_ascii_digit()))
            && !self.has_spreadsheet_error()
    }
}

/// Yields the trimmed cells of each row that is not empty.
pub(super) fn read_rows(text: &str, delimiter: u8) -> impl Iterator<Item = Result<Row, ListError>> {
    let reader =
        csv::ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.as_bytes());
    let rows = reader.into_records().zip(1..).map(move |(record, number)| {
        let record = record?;
        if record.iter().any(|cell| cell.ends_with(END_MARKER) && cell != END_MARKER) {
            return Err(ListError::UnclosedQuote(number));
        }
        let cells = record.iter().filter(|cell| delimiter != b' ' || !cell.is_empty());
        let trim_cell =
            |cell: &str| cell.trim().trim_matches(['"', '\'', '\0', '\x1a', '\u{feff}', '\u{200b}']).to_owned();
        Ok(Row { number, cells: cells.map(trim_cell).collect() })
    });
    rows.filter_ok(|row| row.compute_width() > 0)
}

pub(super) struct Layout {
    pub delimiter: u8,
    pub columns: Columns,
    /// Row 0, without cells, if the list has no titles.
    pub titles: Row,
    column_count: usize,
}

impl Layout {
    /// Uses a title row with the four coordinates, or else the columns that state the most variants most directly.
    pub fn find(text: &str) -> Result<Self, ListError> {
        let read_sample = |delimiter| read_rows(text, delimiter).take(SAMPLE_SIZE).map_while(Result::ok).collect_vec();
        let samples = DELIMITERS.map(|delimiter| (delimiter, read_sample(delimiter)));
        let mut candidates = Vec::new();
        for (delimiter, rows) in &samples {
            for titles in rows {
                if let Some(columns) = find_coordinate_columns(&titles.cells)? {
                    let column_count = titles.compute_width();
                    return Ok(Self { delimiter: *delimiter, columns, titles: titles.clone(), column_count });
                }
            }
            candidates.extend(list_candidate_columns(rows).into_iter().map(|columns| (*delimiter, rows, columns)));
        }
        let compute_score = |rows: &[Row], columns: Columns| -> usize {
            rows.iter().map(|row| columns.classify_row(&row.cells) as usize).sum()
        };
        let best = candidates.into_iter().min_by_key(|&(_, rows, columns)| Reverse(compute_score(rows, columns)));
        match best.filter(|(_, rows, _)| !rows.is_empty()) {
            Some((delimiter, rows, columns)) => Self::from_content(delimiter, rows, columns),
            None => Err(ListError::Empty),
        }
    }

    fn from_content(delimiter: u8, rows: &[Row], columns: Columns) -> Result<Self, ListError> {
        let has_variant = |row: &Row| columns.has_variant(&row.cells);
        let first_variant_index = rows.iter().position(has_variant).ok_or(ListError::NoVariantColumn)?;
        // Invalid entries can precede the first valid one. A title is a known word, or has no digit but those of an assembly.
        let has_known_title = |row: &&Row| row.cells.iter().any(|cell| classify_title(cell).is_some());
        let is_text = |row: &&Row| {
            let text = columns.build_variants(&row.cells).concat();
            let has_digit = text.contains(|character: char| character.is_ascii_digit());
            (!has_digit || !list_named_assemblies(&text).is_empty() && !text.contains([':', '>']))
                && !row.has_spreadsheet_error()
                && !["NA", "N/A", "nan", "<NA>"].contains(&text.as_str())
                && !row.starts_like_comment()
        };
        let earlier_rows = || rows[..first_variant_index].iter();
        let titles = earlier_rows().rfind(has_known_title).or_else(|| earlier_rows().rfind(is_text));
        // Titles that name other columns contradict the assumed order of coordinates.
        if matches!(columns, Columns::Coordinates(_)) && titles.is_some_and(|titles| titles.compute_width() > 1) {
            return Err(ListError::NoVariantColumn);
        }
        let titles = titles.cloned().unwrap_or_default();
        let min_width = rows.iter().filter(|row| has_variant(row)).map(Row::compute_width).min().unwrap_or(0);
        Ok(Self { delimiter, columns, column_count: titles.compute_width().max(min_width), titles })
    }

    /// Returns whether `row` has cells that would be lost, such as a second ALT after an unquoted delimiter.
    pub fn has_surplus_cells(&self, row: &Row) -> bool {
        let next_index = self.columns.list_indexes().iter().max().map_or(0, |index| index + 1);
        let next_cell = get_cell(&row.cells, next_index);
        let is_untitled = row.cells.len() > self.titles.cells.len() || next_index >= self.titles.compute_width();
        row.compute_width() > self.column_count
            || is_untitled
                && (is_bases(next_cell)
                    || classify_text(next_cell) >= self.columns.classify_row(&row.cells).max(Directness::Identifier))
    }
}

fn list_candidate_columns(rows: &[Row]) -> Vec<Columns> {
    let column_count = rows.iter().map(|row| row.cells.len()).max().unwrap_or(0).min(SAMPLE_SIZE);
    let find_column =
        |is_match: fn(&str) -> bool| rows.iter().find_map(|row| row.cells.iter().position(|cell| is_match(cell)));
    let name_index = find_column(|cell| ["NM_", "ENST"].iter().any(|prefix| cell.starts_with(prefix)))
        .or_else(|| find_column(|cell| classify_title(cell) == Some(ColumnRole::Gene)));
    let transcript_indexes = name_index.zip(find_column(|cell| cell.starts_with("c.")));
    (0..column_count)
        .map(Columns::Variant)
        .chain([[0, 1, 2, 3], [0, 1, 3, 4]].map(Columns::Coordinates))
        .chain(transcript_indexes.map(|indexes| Columns::Transcript(indexes.into())))
        .collect()
}

fn find_coordinate_columns(titles: &[String]) -> Result<Option<Columns>, ListError> {
    let roles = titles.iter().map(|title| classify_title(title)).collect::<Vec<_>>();
    let find_indexes = |role| roles.iter().positions(|candidate| *candidate == Some(role)).collect::<Vec<_>>();
    let indexes =
        [ColumnRole::Contig, ColumnRole::Position, ColumnRole::Reference, ColumnRole::Alternate].map(find_indexes);
    if let Some(&start_index) = find_indexes(ColumnRole::Start).first()
        && indexes.each_ref().map(Vec::is_empty) == [false, true, false, false]
    {
        return Err(ListError::AmbiguousStart(titles[start_index].clone()));
    }
    if indexes.iter().any(Vec::is_empty) {
        return Ok(None);
    }
    if let Some(repeated) = indexes.iter().find(|indexes| indexes.len() > 1) {
        return Err(ListError::RepeatedColumn(titles[repeated[0]].clone(), titles[repeated[1]].clone()));
    }
    Ok(Some(Columns::Coordinates(indexes.map(|indexes| indexes[0]))))
}
