//! The end of a row's variant.

use fedvar_genome::target::RowError;
use fedvar_genome::text::parse_formatted_number;
use itertools::Itertools;

use super::cells::{ColumnRole, get_cell, join_cells};
use super::columns::Columns;
use super::layout::Layout;
use super::rules::PATTERNS;

/// Returns whether `text` ends with a symbolic allele that its end helps to identify.
pub(super) fn has_span(text: &str) -> bool {
    text.ends_with('>') && !PATTERNS.spanless_allele.is_match(text) && !PATTERNS.placeholder_allele.is_match(text)
}

/// Returns the numbers in the end columns, or that in the third of five untitled ones.
fn parse_end_cells(layout: &Layout, cells: &[String]) -> Vec<u64> {
    if layout.title_count <= 1 && layout.columns == Columns::VCF {
        return parse_formatted_number(get_cell(cells, 2)).into_iter().collect();
    }
    list_base_cells(layout, cells, ColumnRole::End).filter_map(parse_formatted_number).collect()
}

fn list_base_cells<'a>(layout: &'a Layout, cells: &'a [String], role: ColumnRole) -> impl Iterator<Item = &'a str> {
    let indexes = layout.base_unit_indexes.iter().filter(move |&&index| layout.has_role(index, role));
    indexes.map(|&index| get_cell(cells, index))
}

/// Returns the cell of the column titled `SVLEN`.
fn find_vcf_length<'a>(layout: &Layout, cells: &'a [String]) -> Option<&'a str> {
    let index = layout.base_unit_indexes.iter().find(|&&index| {
        layout.has_role(index, ColumnRole::Length) && PATTERNS.vcf_length_title.is_match(&layout.titles.cells[index])
    });
    Some(get_cell(cells, *index?))
}

/// Returns the end of each ALT allele. Refuses a row with two, or without one if any of its cells can state it.
pub(super) fn list_ends(
    layout: &Layout,
    cells: &[String],
    position: u64,
    allele_count: usize,
) -> Result<Vec<Option<u64>>, RowError> {
    let text = join_cells(cells);
    let add_length = |length: &str| {
        let length = parse_formatted_number(length.strip_prefix('-').unwrap_or(length))?;
        (length > 0).then_some(position + length)
    };
    let info_length = PATTERNS.info_length.capture_group(&text);
    let column_length = find_vcf_length(layout, cells);
    let allele_lengths =
        info_length.or(column_length).filter(|lengths| allele_count > 1 && lengths.split(',').count() == allele_count);
    // A comma in SVLEN can separate the lengths of a record before its ALTs were split.
    let add_single_length = |length: &str| add_length(length).filter(|_| !length.contains(','));
    let other_lengths = list_base_cells(layout, cells, ColumnRole::Length)
        .filter(|&cell| Some(cell) != column_length && (allele_count == 1 || !cell.contains(',')));
    let sources: [Vec<u64>; 6] = [
        PATTERNS.info_end.capture_group(&text).and_then(parse_formatted_number).into_iter().collect(),
        info_length.and_then(add_single_length).into_iter().collect(),
        parse_end_cells(layout, cells),
        column_length.and_then(add_single_length).into_iter().collect(),
        other_lengths.filter_map(add_length).collect(),
        list_base_cells(layout, cells, ColumnRole::SecondPosition).filter_map(parse_formatted_number).collect(),
    ];
    let row_ends = sources.into_iter().find(|ends| ends.iter().any(|&end| end > position)).unwrap_or_default();
    let row_ends = row_ends.into_iter().filter(|&end| end > position).dedup();
    let row_end = row_ends.at_most_one().map_err(|_| RowError::InvalidPosition)?;
    let ends = match allele_lengths {
        Some(lengths) => lengths.split(',').map(|length| add_length(length).or(row_end)).collect(),
        None => vec![row_end; allele_count],
    };
    let is_unread = ends.iter().all(Option::is_none)
        && (0..cells.len()).any(|index| can_state_end(layout, index, &cells[index], position));
    if is_unread { Err(RowError::InvalidPosition) } else { Ok(ends) }
}

fn can_state_end(layout: &Layout, index: usize, cell: &str, position: u64) -> bool {
    let (title, number) = (get_cell(&layout.titles.cells, index), parse_formatted_number(cell));
    let is_other_data = layout.columns.list_indexes().contains(&index) || layout.person_indexes.contains(&index);
    if is_other_data || !PATTERNS.digit.is_match(cell) || [Some(0), Some(position)].contains(&number) {
        return false;
    }
    match layout.roles.get(index).copied().flatten() {
        Some(role) => matches!(role, ColumnRole::End | ColumnRole::Length),
        None => {
            PATTERNS.extent_title.is_match(title)
                || cell
                    .split(';')
                    .any(|field| field != format!("END={position}") && PATTERNS.extent_value.is_match(field))
                || number.is_some_and(|number| number > position) && !PATTERNS.count_title.is_match(title)
        }
    }
}

/// Appends the row's end to `text`, if that is a symbolic allele without one.
pub(super) fn add_end(layout: &Layout, cells: &[String], text: &str) -> Result<String, RowError> {
    let position = PATTERNS.symbolic_position.capture_group(text).and_then(parse_formatted_number);
    let Some(position) = position.filter(|_| has_span(text)) else { return Ok(text.into()) };
    Ok(list_ends(layout, cells, position, 1)?[0].map_or_else(|| text.into(), |end| format!("{text} END={end}")))
}

/// Returns whether the end of spelled alleles shows that the position is 0-based.
pub(super) fn has_half_open_end(layout: &Layout, cells: &[String]) -> bool {
    let Columns::Coordinates(indexes) = layout.columns else { return false };
    let [_, position, reference, alternate] = indexes.map(|index| get_cell(cells, index));
    // A 1-based table ends an insertion at the next base, and ClinVar shifts the end of a deletion within its repeat.
    let alternate_length = alternate.find(',').unwrap_or(alternate.len());
    let is_ambiguous =
        alternate_length > reference.len() || alternate_length < reference.len() && layout.has_vcf_positions;
    if is_ambiguous && layout.title_count > 1 {
        return false;
    }
    let compute_end = || Some(parse_formatted_number(position)? + reference.len() as u64);
    !alternate.contains('<') && parse_end_cells(layout, cells).into_iter().any(|end| Some(end) == compute_end())
}
