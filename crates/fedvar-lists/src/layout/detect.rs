//! Finds the delimiter and the title row from the first rows of a list.

use fedvar_syntax::number::parse_formatted_number;
use itertools::Itertools;

use super::roles::find_untitled_fields;
use super::{Column, Layout, count_fields};
use crate::ListParser;
use crate::assembly::AssemblySet;
use crate::notation::{MENTION, Notation, is_variant_like};
use crate::role::{ColumnRoles, Role};
use crate::row::{METADATA, Row, is_missing, read_rows};
use crate::titles::find_title_roles;

const SAMPLE_ROW_COUNT: usize = 200;
const DELIMITERS: [u8; 5] = *b"\t,;| ";

impl Layout {
    /// Uses the first delimiter that separates known titles, or else the first that gives the most variants.
    pub fn find(content: &str, parser: &ListParser) -> Self {
        let mut candidates = Vec::new();
        for delimiter in DELIMITERS {
            let mut sample = read_sample(content, delimiter);
            let titles = find_titles(&sample, &parser.columns).cloned().unwrap_or_default();
            sample.retain(|row| row.number > titles.number);
            let known_count = list_known_roles(&titles, &parser.columns).flatten().count();
            let layout = Self::assign_roles(delimiter, titles, sample, parser);
            let variant_count = layout.count_variants();
            // Spaces also separate the words of one title.
            let has_titles =
                known_count > 0 && layout.titles.cells.len() > 1 && (delimiter != b' ' || layout.has_fields);
            if variant_count > 0 && has_titles || layout.has_undecided_fields() {
                return layout;
            }
            // Without variants, the user needs columns to give roles to.
            let table_rank = (variant_count == 0).then_some((known_count, layout.columns.len() > 1));
            candidates.push(((variant_count, table_rank), layout));
        }
        candidates.into_iter().rev().max_by_key(|(rank, _)| *rank).expect("there are delimiters").1
    }

    /// Returns whether the rows look like VCF fields, and their titles leave doubt, as `start` and `Exon` do.
    /// With another delimiter, each row would be one variant, and the titles would be lost.
    fn has_undecided_fields(&self) -> bool {
        let rows = self.sample.iter().filter(|row| row.cells.len() == self.titles.cells.len());
        let Some(field_roles) = rows.filter_map(find_untitled_fields).next() else { return false };
        let title_roles = find_title_roles(&self.titles.cells);
        let is_misplaced = |(role, expected): (&Option<Role>, &Role)| {
            role.is_some_and(|role| role != *expected && !role.list_fields().is_empty())
        };
        // A heading can have as many words as a row has fields.
        let is_heading = self.delimiter == b' ' && count_fields(title_roles.iter().copied()) < 2;
        let has_other_order =
            title_roles[0] != Some(Role::Contig) || title_roles.iter().zip(field_roles).any(is_misplaced);
        (has_other_order && !is_heading) || self.columns.get(1).is_some_and(Column::may_hold_positions)
    }

    /// Counts the sampled rows with a variant in the queried columns, or else in the best column without a role.
    fn count_variants(&self) -> usize {
        if self.has_fields || !self.variant_indexes.is_empty() {
            return self
                .sample
                .iter()
                .filter(|row| row.cells.len() <= self.columns.len() && self.has_variant(row))
                .count();
        }
        let index = self.columns.iter().position_max_by_key(|column| column.variant_score).unwrap_or(0);
        let rows = self.sample.iter().filter(|row| Notation::parse_variant(row.get_cell(index)).is_some());
        rows.min_set_by_key(|row| row.cells.len()).len()
    }
}

/// Ends before an invalid row, because `delimiter` can be the wrong one.
fn read_sample(content: &str, delimiter: u8) -> Vec<Row> {
    let is_header =
        |row: &Row| METADATA.is_match(&row.text) || row.text.starts_with("## ") && !MENTION.is_match(&row.text);
    read_rows(content, delimiter).map_while(Result::ok).filter(|row| !is_header(row)).take(SAMPLE_ROW_COUNT).collect()
}

/// Yields the role that each cell of `row` would give as a title.
fn list_known_roles(row: &Row, given: &ColumnRoles) -> impl Iterator<Item = Option<Role>> {
    let find_given = |title: &str| {
        let is_title = |name: &str| name.eq_ignore_ascii_case(title) && name.parse::<usize>().is_err();
        given.0.iter().find(|(name, _)| is_title(name)).map(|&(_, role)| role)
    };
    row.cells.iter().zip(find_title_roles(&row.cells)).map(move |(title, role)| find_given(title).or(role))
}

/// Returns the first row with the titles of coordinates, or else the last row above the data with the most known titles.
fn find_titles<'a>(sample: &'a [Row], given: &ColumnRoles) -> Option<&'a Row> {
    if let Some(row) = sample.iter().find(|row| count_fields(list_known_roles(row, given)) >= 3) {
        return Some(row);
    }
    let find_first = |is_data: fn(&Row) -> bool| sample.iter().position(|row| is_data(row) && !row.is_comment());
    let has_variant = |row: &Row| {
        find_untitled_fields(row).is_some() || row.cells.iter().any(|cell| Notation::parse_variant(cell).is_some())
    };
    let has_value =
        |row: &Row| row.cells.iter().any(|cell| is_variant_like(cell) || parse_formatted_number(cell).is_some());
    let data_index =
        find_first(has_variant).or_else(|| find_first(has_value)).unwrap_or(sample.len().saturating_sub(1));
    let data_width = sample.get(data_index).map_or(0, |row| row.cells.len());
    let compute_score = |row: &Row| {
        let is_note = row.is_comment() && (!row.text.starts_with('#') || row.cells.len() == 1);
        if is_note || MENTION.is_match(&row.text) || row.has_spreadsheet_error() {
            return 0;
        }
        let is_title_like = !row.is_comment() && are_title_like(&row.cells, data_width);
        usize::from(is_title_like).max(2 * list_known_roles(row, given).flatten().count())
    };
    let scores = sample[..data_index].iter().map(|row| (compute_score(row), row)).collect_vec();
    scores.into_iter().filter(|&(score, _)| score > 0).max_by_key(|&(score, _)| score).map(|(_, row)| row)
}

/// Distinguishes unknown titles from an invalid row above the first valid one.
fn are_title_like(cells: &[String], data_width: usize) -> bool {
    let is_text = |cell: &String| {
        let has_digit = cell.contains(|character: char| character.is_ascii_digit());
        // Among several titles, one can have a number, as `Allele 1` has.
        let is_numbered = data_width > 1 && cell.starts_with(char::is_alphabetic);
        (!has_digit || is_numbered || !AssemblySet::from_text(cell).is_empty()) && !is_missing(cell)
    };
    cells.iter().filter(|cell| !cell.is_empty()).all(is_text)
}
