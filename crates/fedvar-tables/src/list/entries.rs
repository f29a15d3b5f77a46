//! Turns each row of a variant list into entries, or into a note about the other rows.

use std::collections::HashSet;

use fedvar_genome::target::RowError;

use super::cells::{ColumnRole, Spelling, classify_titles, compute_width, get_cell, join_cells};
use super::columns::build_variants;
use super::ends::has_half_open_end;
use super::layout::{Layout, has_comment_cell};
use super::other_spellings::format_other_spellings;
use super::rules::PATTERNS;
use super::statements::{RowAssemblies, Statements, find_row_assemblies, is_other_variant_comment, parse_position};
use super::text::{Row, read_rows};
use super::transcripts::{ANY_GENE, find_fallback_gene, list_invalid_row_genes, list_transcript_genes};
use super::{EntryBuffer, ListError};

#[derive(PartialEq)]
enum RowKind {
    Titles,
    Note,
    Entry,
}

pub(super) fn read_entries(
    lines: &str,
    entries: &mut EntryBuffer,
    statements: &mut Statements,
) -> Result<(), ListError> {
    let mut layout = Layout::find(lines)?;
    layout.exclude_lifted_columns(statements.expected);
    statements.detect_hg19(lines);
    let (mut zero_based_row, mut has_positions, mut previous_variant) = (None, false, String::new());
    let mut transcript_genes = HashSet::new();
    for row in read_rows(lines, layout.delimiter) {
        let row = row?;
        let mut text = join_cells(&row.cells);
        match classify_row(&layout, &row, &text)? {
            RowKind::Note if PATTERNS.field_definition.is_match(&text) => continue,
            RowKind::Note => statements.add_note(&text),
            RowKind::Titles => text = statements.add_titles(&layout, &row.cells),
            RowKind::Entry => {
                let variants = build_variants(&layout, &row, statements.expected)?;
                if variants.as_ref().is_ok_and(Vec::is_empty) {
                    continue;
                }
                match variants.and_then(|variants| {
                    Ok((find_row_assemblies(&layout, &row.cells, &variants[0], &statements.query_assembly)?, variants))
                }) {
                    Ok((assemblies, variants)) => {
                        statements.add_row(if variants[0].assemblies.is_empty() {
                            assemblies
                        } else {
                            RowAssemblies::default()
                        });
                        has_positions |= variants[0].spelling == Spelling::Fields;
                        previous_variant.clone_from(&variants[0].text);
                        if compute_width(&row.cells) > 1 {
                            transcript_genes.extend(list_transcript_genes(&layout, &row.cells, &variants[0].text));
                        }
                        let spellings = format_other_spellings(&layout, &row.cells, &variants, statements.expected);
                        for variant in variants {
                            entries.push_entry(variant.text + &spellings, row.number, Some(assemblies))?;
                        }
                    }
                    Err(error) => {
                        entries.push_entry(error.format_entry(row.number), row.number, None)?;
                        transcript_genes.extend(list_invalid_row_genes(&layout, &row));
                        if !is_other_variant_comment(&text, &previous_variant) {
                            let heading = find_heading(&layout, &row, &text, !previous_variant.is_empty());
                            statements.add_invalid_row(&layout, &row, &heading);
                        }
                    }
                }
            }
        }
        if has_zero_based_text(&layout, &row, &text) || has_half_open_end(&layout, &row.cells) {
            zero_based_row.get_or_insert(row.number);
        }
    }
    if !transcript_genes.is_empty() {
        let lacks_transcript = |entry: &str| {
            find_fallback_gene(entry)
                .is_some_and(|gene| transcript_genes.contains(&gene) || transcript_genes.contains(ANY_GENE))
        };
        entries.invalidate_entries(lacks_transcript, RowError::InvalidTranscript);
    }
    let is_one_based =
        PATTERNS.one_based.is_match(&layout.used_titles) && !PATTERNS.zero_based.is_match(&layout.used_titles);
    zero_based_row.filter(|_| has_positions && !is_one_based).map_or(Ok(()), |number| Err(ListError::ZeroBased(number)))
}

/// Returns the text of an invalid row that can be a comment, a heading, or the unknown titles of a table.
fn find_heading(layout: &Layout, row: &Row, text: &str, has_valid_row: bool) -> String {
    if row.number < layout.titles.number || row.is_comment() {
        return text.into();
    }
    let is_sentence = PATTERNS.assembly_sentence.is_match(text);
    let has_variant = layout.columns.has_variant(&row.cells);
    // An assembly can be that of a variant with which the cell starts, or of coordinates that precede it.
    let used_text = layout.columns.join_cells(&row.cells);
    let is_own_statement =
        PATTERNS.mention.is_match(PATTERNS.leading_words.capture_group(&used_text).unwrap_or_default())
            || PATTERNS.mention.is_match(&PATTERNS.unlocated_text.remove_matches(text));
    if has_variant && PATTERNS.mention.is_match(text) || has_valid_row && !is_sentence && is_own_statement {
        return String::new();
    }
    if has_variant {
        return used_text;
    }
    if is_sentence || layout.delimiter == b' ' || row.cells.iter().filter(|cell| !cell.is_empty()).count() <= 2 {
        return text.into();
    }
    // A footer starts at the left. The titled cells after the variant are a row's own data.
    let last_index = layout.columns.list_indexes().iter().copied().max().unwrap_or(0);
    let is_note = |(index, cell): &(usize, &String)| {
        let has_own_assembly = layout.has_role(*index, ColumnRole::Assembly)
            || layout.has_role(*index, ColumnRole::Genome)
            || PATTERNS.person_identifier.is_match(cell)
            || parse_position(cell).is_some();
        // ClinVar names a copy number variant by its own assembly and cytoband.
        if PATTERNS.cytoband_name.is_match(cell) {
            return false;
        }
        layout.columns.list_indexes().contains(index)
            || !(last_index..layout.column_count).contains(index)
                && PATTERNS.distinct_assembly.is_match(cell)
                && !has_own_assembly
    };
    join_cells(row.cells.iter().enumerate().filter(is_note).map(|(_, cell)| cell))
}

/// Ignores a program's options, and words such as "half open" within a variant's free text.
fn has_zero_based_text(layout: &Layout, row: &Row, text: &str) -> bool {
    PATTERNS.zero_based.is_match(text)
        && !PATTERNS.command_line.is_match(text)
        && (!layout.columns.has_variant(&row.cells)
            || row.cells.iter().any(|cell| PATTERNS.zero_based_cell.is_match(cell)))
}

/// A row with a variant or a spreadsheet error is an entry.
fn classify_row(layout: &Layout, row: &Row, text: &str) -> Result<RowKind, ListError> {
    if row.cells == layout.titles.cells {
        return Ok(RowKind::Titles);
    }
    let is_in_table = row.number > layout.titles.number;
    let is_entry = if PATTERNS.metadata.is_match(text) {
        is_in_table && layout.delimiter != b' ' && layout.columns.has_variant(&row.cells)
    } else if PATTERNS.mention.is_match(text) || layout.columns.has_variant(&row.cells) || row.has_spreadsheet_error() {
        true
    } else if is_in_table && is_title_row(layout, row)? {
        return Ok(RowKind::Titles);
    } else {
        let is_full_row = layout.delimiter != b' '
            && row.cells.len() == layout.roles.len()
            && layout.columns.list_indexes().iter().all(|&index| index > 0 && !get_cell(&row.cells, index).is_empty());
        is_in_table && (is_full_row || !row.is_comment())
    };
    Ok(if is_entry { RowKind::Entry } else { RowKind::Note })
}

/// Refuses the titles of a further table unless its columns have the same roles.
fn is_title_row(layout: &Layout, row: &Row) -> Result<bool, ListError> {
    let roles = classify_titles(&row.cells);
    let has_role = |role| roles.contains(&Some(role));
    let has_coordinates = [ColumnRole::Contig, ColumnRole::Reference, ColumnRole::Alternate].into_iter().all(has_role);
    let has_variants = roles.get(layout.columns.get_first_index()) == Some(&Some(ColumnRole::Variant))
        || has_role(ColumnRole::Variant) && roles.iter().flatten().count() > 1;
    if !has_coordinates && (!has_variants || row.is_comment()) {
        return Ok(false);
    }
    let roles = &roles[usize::from(has_comment_cell(row, layout.delimiter))..];
    let is_equal = list_defining_roles(roles).eq(list_defining_roles(&layout.roles));
    if is_equal { Ok(true) } else { Err(ListError::ChangedTitles(row.number)) }
}

fn list_defining_roles(roles: &[Option<ColumnRole>]) -> impl Iterator<Item = (usize, &Option<ColumnRole>)> {
    roles.iter().enumerate().filter(|(_, role)| !matches!(role, None | Some(ColumnRole::Variant | ColumnRole::Alias)))
}
