//! Variant lists from VCF, CSV and TSV, and region lists from BED.

use std::io::Read;

use fedvar_genome::bed::{BedError, parse_bed};
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_genome::target::{TargetError, parse_variant};
use itertools::Itertools;

use crate::cells::{ColumnRole, classify_title, remove_number_format};

/// The largest list, after decompression.
pub const MAX_LIST_SIZE: usize = 16 << 20;

/// The most entries that a list can have. A query has lower limits.
const MAX_ENTRY_COUNT: usize = 1_000_000;

/// The rows that are examined to find the delimiter and the columns.
const SAMPLE_ROW_COUNT: usize = 200;

const DELIMITERS: [u8; 5] = *b"\t,;| ";

#[derive(Debug, thiserror::Error)]
pub enum ListError {
    #[error("the list exceeds the limit of {MAX_LIST_SIZE} bytes or {MAX_ENTRY_COUNT} entries")]
    TooLarge,
    #[error("cannot decompress the list: {0}")]
    Decompress(#[from] std::io::Error),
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
    #[error("row {0} opens a quotation that is never closed")]
    UnclosedQuote(u64),
    #[error(transparent)]
    Csv(#[from] csv::Error),
    #[error(transparent)]
    Bed(#[from] BedError),
}

/// Returns the regions of a BED file in the spelling of a query.
pub fn parse_region_list(bytes: &[u8]) -> Result<Vec<String>, ListError> {
    let text = decode_text(bytes)?;
    let entries = parse_bed(&text)?;
    collect_entries(
        entries.iter().map(|(contig, interval)| Ok(format!("{contig}:{}-{}", interval.start, interval.end))),
    )
}

/// Returns one entry for each ALT allele of each row, in order.
///
/// An invalid row is returned as it is, so that the query reports an error for that row alone.
pub fn parse_variant_list(bytes: &[u8]) -> Result<Vec<String>, ListError> {
    let text = decode_text(bytes)?;
    let lines =
        text.split(['\n', '\r']).filter(|line| !line.is_empty() && !line.trim_start_matches('"').starts_with("##"));
    // A quotation that is never closed consumes the final row, which no text file can contain.
    let text = lines.chain(["\0"]).join("\n");
    let layout = find_layout(&text)?;
    let rows = read_rows(&text, layout.delimiter).skip(layout.first_row_index);
    let variants =
        rows.map_ok(|row| if row == layout.titles { Vec::new() } else { layout.columns.build_variants(&row) });
    collect_entries(variants.flatten_ok())
}

fn collect_entries(entries: impl Iterator<Item = Result<String, ListError>>) -> Result<Vec<String>, ListError> {
    match entries.take(MAX_ENTRY_COUNT + 1).collect::<Result<Vec<_>, _>>()? {
        entries if entries.is_empty() => Err(ListError::Empty),
        entries if entries.len() > MAX_ENTRY_COUNT => Err(ListError::TooLarge),
        entries => Ok(entries),
    }
}

fn decode_text(input: &[u8]) -> Result<String, ListError> {
    let mut inflated = Vec::new();
    let mut bytes = input;
    if bytes.starts_with(&[0x1f, 0x8b]) {
        flate2::read::MultiGzDecoder::new(bytes).take(MAX_LIST_SIZE as u64 + 1).read_to_end(&mut inflated)?;
        bytes = &inflated;
    }
    if bytes.len() > MAX_LIST_SIZE {
        return Err(ListError::TooLarge);
    }
    let (text, ..) = encoding_rs::UTF_8.decode(bytes);
    if text.contains('\0') { Err(ListError::Binary) } else { Ok(text.into_owned()) }
}

/// Yields the trimmed cells of each row that is neither empty nor a comment.
fn read_rows(text: &str, delimiter: u8) -> impl Iterator<Item = Result<Vec<String>, ListError>> {
    let reader =
        csv::ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.as_bytes());
    let rows = reader.into_records().map(move |record| {
        let record = record?;
        if record.iter().any(|cell| cell.ends_with("\n\0")) {
            return Err(ListError::UnclosedQuote(record.position().map_or(0, csv::Position::record) + 1));
        }
        let cells = record.iter().filter(|cell| delimiter != b' ' || !cell.is_empty());
        Ok(cells
            .map(|cell| cell.trim().trim_matches(['"', '\'', '\0', '\u{feff}', '\u{200b}']).to_owned())
            .collect::<Vec<_>>())
    });
    rows.filter_ok(|row| {
        let first_cell = row.iter().find(|cell| !cell.is_empty());
        first_cell.is_some_and(|cell| !cell.starts_with('#') || cell == "#" || classify_title(cell).is_some())
    })
}

#[derive(Clone, Copy)]
enum Columns {
    /// The indexes of the contig, the position, REF and ALT.
    Coordinates([usize; 4]),
    Variant(usize),
}

impl Columns {
    fn build_variants(self, row: &[String]) -> Vec<String> {
        let get_cell = |index: usize| row.get(index).map_or("", String::as_str);
        let [contig, position, reference, alternate] = match self {
            Self::Variant(index) => return vec![get_cell(index).to_owned()],
            Self::Coordinates(indexes) => indexes.map(get_cell),
        };
        let is_variant = |allele: &&str| classify_allele(allele) != AlleleKind::Placeholder;
        let has_variant = alternate.split(',').any(|allele| is_variant(&allele));
        let alleles = alternate.split(',').map(str::trim).filter(|allele| !has_variant || is_variant(allele));
        let (contig, position) = (contig.strip_suffix(".0").unwrap_or(contig), remove_number_format(position));
        // With colons, an accession or an empty allele would be read as SPDI, which is 0-based.
        alleles.map(|allele| format!("{contig}-{position}-{reference}-{allele}")).collect()
    }

    /// Returns whether `row` has a variant, possibly in a spelling that the query refuses with a hint.
    fn has_variant(self, row: &[String]) -> bool {
        let is_recognized = |text: &String| matches!(parse_variant(text), Ok(_) | Err(TargetError::Unsupported(_)));
        self.build_variants(row).iter().any(is_recognized)
    }

    fn count_supported_rows(self, rows: &[Vec<String>]) -> usize {
        rows.iter().filter(|row| self.build_variants(row).iter().any(|text| parse_variant(text).is_ok())).count()
    }
}

struct Layout {
    delimiter: u8,
    columns: Columns,
    titles: Vec<String>,
    first_row_index: usize,
}

/// Uses a title row with the four coordinates, or else the columns in which most rows parse.
fn find_layout(text: &str) -> Result<Layout, ListError> {
    let read_sample =
        |delimiter| read_rows(text, delimiter).take(SAMPLE_ROW_COUNT).map_while(Result::ok).collect::<Vec<_>>();
    let samples = DELIMITERS.map(|delimiter| (delimiter, read_sample(delimiter)));
    for (delimiter, rows) in &samples {
        for (index, titles) in rows.iter().enumerate() {
            if let Some(columns) = find_coordinate_columns(titles)? {
                return Ok(Layout {
                    delimiter: *delimiter,
                    columns,
                    titles: titles.clone(),
                    first_row_index: index + 1,
                });
            }
        }
    }
    let candidates = samples.iter().flat_map(|(delimiter, rows)| {
        let column_count = rows.iter().map(Vec::len).max().unwrap_or(0).min(SAMPLE_ROW_COUNT);
        let columns =
            (0..column_count).map(Columns::Variant).chain([[0, 1, 2, 3], [0, 1, 3, 4]].map(Columns::Coordinates));
        columns.filter_map(move |columns| {
            Some((*delimiter, rows, columns, rows.iter().position(|row| columns.has_variant(row))?))
        })
    });
    let best = candidates.min_by_key(|(_, rows, columns, _)| std::cmp::Reverse(columns.count_supported_rows(rows)));
    let no_layout_error = if samples[0].1.is_empty() { ListError::Empty } else { ListError::NoVariantColumn };
    let (delimiter, rows, columns, first_variant_index) = best.ok_or(no_layout_error)?;
    // Invalid entries can precede the first valid one. A title has no digit, or is a known word.
    let is_title = |row: &Vec<String>| {
        row.iter().any(|cell| classify_title(cell).is_some())
            || !columns.build_variants(row).concat().contains(|character: char| character.is_ascii_digit())
    };
    let title_index = rows[..first_variant_index].iter().rposition(is_title);
    let titles = title_index.map(|index| rows[index].clone()).unwrap_or_default();
    // Titles that name other columns contradict the assumed order of coordinates.
    if matches!(columns, Columns::Coordinates(_)) && !titles.is_empty() {
        return Err(ListError::NoVariantColumn);
    }
    Ok(Layout { delimiter, columns, titles, first_row_index: title_index.map_or(0, |index| index + 1) })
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
