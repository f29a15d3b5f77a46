//! The transcript or the gene of a row's `c.` or `n.` change.

use fedvar_genome::target::RowError;
use itertools::Itertools;

use super::cells::{ColumnRole, Spelling, VariantCell, compute_width, get_cell, join_cells, parse_variant_cell};
use super::columns::Columns;
use super::layout::Layout;
use super::rules::{PATTERNS, Pattern};
use super::text::Row;

/// Stands for the gene of a transcript whose row names none.
pub(super) const ANY_GENE: &str = "*";

/// Returns `variant` on the transcript that its row states, or else on its gene.
pub(super) fn add_transcript(layout: &Layout, cells: &[String], variant: &VariantCell) -> Result<String, RowError> {
    let text = variant.text.as_str();
    let titled_cells = list_transcript_cells(layout, cells, variant);
    let mut stated = titled_cells.iter().filter_map(|cell| find_cell_transcript(cell)).collect_vec();
    if let Some(own) = PATTERNS.transcript.find_matches(text).next() {
        // RefSeq and Ensembl name one transcript differently.
        stated.retain(|name| name.as_bytes()[..2].eq_ignore_ascii_case(&own.as_bytes()[..2]));
        stated.insert(0, own);
        // A word before the transcript can be a gene or a person.
        let text = PATTERNS.word_before_transcript.capture_group(text).unwrap_or(text);
        return Ok(text.replacen(own, select_transcript(&stated)?, 1));
    }
    if stated.len() < titled_cells.len() {
        return Err(RowError::InvalidTranscript);
    }
    stated.extend(layout.used_title_transcript.as_deref());
    let other_cells = cells.iter().enumerate().filter(|&(index, _)| !layout.has_role(index, ColumnRole::Alias));
    if stated.is_empty() {
        stated.extend(other_cells.clone().filter_map(|(_, cell)| find_cell_transcript(cell)));
    }
    if stated.is_empty() {
        let is_required =
            layout.has_ambiguous_transcript || variant.spelling == Spelling::Change && layout.has_transcripts;
        if is_required || other_cells.clone().any(|(_, cell)| PATTERNS.transcript_mention.is_match(cell)) {
            return Err(RowError::InvalidTranscript);
        }
    }
    let change = PATTERNS.change.capture_group(text).unwrap_or_default();
    let own_gene = text[..text.len() - change.len()].trim_end_matches([' ', ':', '(', ')', ',', ';']);
    let genes = if own_gene.is_empty() { list_genes(layout, cells) } else { vec![own_gene] };
    if stated.is_empty() {
        let has_gene = |pair: &&String| PATTERNS.leading_gene.capture_group(pair).is_some_and(|gene| genes == [gene]);
        stated
            .extend(layout.noted_pairs.iter().filter(has_gene).flat_map(|pair| PATTERNS.transcript.find_matches(pair)));
    }
    if stated.is_empty() {
        stated.extend(layout.noted_transcripts.iter().map(String::as_str));
    }
    match (stated.is_empty(), &genes[..]) {
        (false, [gene]) if !PATTERNS.gene_identifier.is_match(gene) => {
            Ok(format!("{}({gene}):{change}", select_transcript(&stated)?))
        }
        (false, _) => Ok(format!("{}:{change}", select_transcript(&stated)?)),
        (true, [_]) if variant.spelling == Spelling::Gene => Ok(text.into()),
        (true, [gene]) => Ok(format!("{gene}:{change}")),
        (true, _) => Err(RowError::InvalidTranscript),
    }
}

/// Returns `other` as [`add_transcript`] does, but without a word before the change that can be a person's name.
pub(super) fn format_gene_change(layout: &Layout, cells: &[String], other: &VariantCell) -> Option<String> {
    let word = PATTERNS.leading_gene.capture_group(&other.text).unwrap_or_default();
    let genes = list_genes(layout, cells);
    let is_symbol = genes.is_empty() && word.replace("orf", "ORF") == word.to_ascii_uppercase();
    if other.spelling != Spelling::Gene || is_symbol || genes.iter().any(|gene| gene.eq_ignore_ascii_case(word)) {
        return add_transcript(layout, cells, other).ok();
    }
    add_transcript(layout, cells, &parse_variant_cell(PATTERNS.change.capture_group(&other.text)?)?).ok()
}

/// In a MAF file, a change without a transcript is on that of `Transcript_ID`, and `RefSeq` has its cross-references.
fn list_transcript_cells<'a>(layout: &Layout, cells: &'a [String], variant: &VariantCell) -> Vec<&'a str> {
    let find_cell = |pattern: &Pattern| {
        layout.titles.cells.iter().position(|title| pattern.is_match(title)).map_or("", |index| get_cell(cells, index))
    };
    let mut values = layout.list_values(cells, ColumnRole::Transcript);
    if values.len() > 1
        && variant.spelling != Spelling::Transcript
        && PATTERNS.ensembl_transcript.is_match(find_cell(&PATTERNS.maf_transcript_title))
    {
        let references = find_cell(&PATTERNS.maf_refseq_title);
        values.retain(|cell| *cell != references || PATTERNS.ensembl_transcript.is_match(cell));
    }
    values
}

/// Returns `other`, in column `index`, on the one transcript of its cell, or else of its title and the transcript columns.
pub(super) fn format_stated_change(
    layout: &Layout,
    cells: &[String],
    other: &VariantCell,
    index: usize,
) -> Option<String> {
    let mut names = PATTERNS.transcript.find_matches(&other.text).take(1).collect_vec();
    if names.is_empty() {
        names.extend(PATTERNS.transcript_mention.find_matches(get_cell(&layout.titles.cells, index)));
        let titled_cells = list_transcript_cells(layout, cells, other).into_iter();
        names.extend(titled_cells.map(|cell| find_cell_transcript(cell).unwrap_or_default()));
    }
    Some(format!("{}:{}", select_transcript(&names).ok()?, PATTERNS.change.capture_group(&other.text)?))
}

/// Returns the row's genes in upper case, if its `entry` has a transcript.
pub(super) fn list_transcript_genes(layout: &Layout, cells: &[String], entry: &str) -> Vec<String> {
    if !PATTERNS.transcript.is_match(entry) {
        return Vec::new();
    }
    let genes = [
        PATTERNS.gene_before_change.capture_group(entry),
        PATTERNS.leading_gene.capture_group(get_cell(cells, layout.columns.get_first_index())),
        list_genes(layout, cells).first().copied(),
    ];
    let genes = genes.into_iter().flatten().filter(|gene| !PATTERNS.transcript.is_match(gene));
    genes.pad_using(1, |_| ANY_GENE).map(str::to_ascii_uppercase).collect()
}

/// Returns the genes in upper case for which the invalid `row` can state the transcript of other rows.
pub(super) fn list_invalid_row_genes(layout: &Layout, row: &Row) -> Vec<String> {
    let is_statement = |(index, cell): (usize, &String)| match layout.columns.has_variant(&row.cells) {
        _ if compute_width(&row.cells) == 1 => {
            PATTERNS.transcript_mention.is_match(&PATTERNS.transcript_with_position.remove_matches(cell))
        }
        false => PATTERNS.transcript_mention.is_match(cell),
        true => {
            PATTERNS.transcript_mention.is_match(cell)
                && (layout.has_role(index, ColumnRole::Transcript) || find_cell_transcript(cell).is_some())
        }
    };
    if !row.cells.iter().enumerate().any(is_statement) {
        let line = get_cell(&row.cells, 0);
        if compute_width(&row.cells) > 1 || PATTERNS.comment.is_match(line) {
            return Vec::new();
        }
        return list_transcript_genes(layout, &row.cells, line);
    }
    let genes = if compute_width(&row.cells) == 1 { Vec::new() } else { list_genes(layout, &row.cells) };
    genes.into_iter().pad_using(1, |_| ANY_GENE).map(str::to_ascii_uppercase).collect()
}

/// Returns the gene in upper case, if the query would resolve `entry` on that gene's main transcript.
pub(super) fn find_fallback_gene(entry: &str) -> Option<String> {
    let gene = PATTERNS.gene_before_change.capture_group(entry).filter(|_| !PATTERNS.transcript.is_match(entry));
    gene.map(str::to_ascii_uppercase)
}

fn find_cell_transcript(cell: &str) -> Option<&str> {
    let name = PATTERNS.transcript.find_matches(cell).next()?;
    (PATTERNS.transcript_cell.is_match(cell) || parse_variant_cell(cell).is_some()).then_some(name)
}

/// Returns the one transcript of `names`, with its version if any has one.
fn select_transcript<'a>(names: &[&'a str]) -> Result<&'a str, RowError> {
    let longest = names.iter().rev().copied().max_by_key(|name| name.len()).unwrap_or_default();
    if !PATTERNS.transcript.is_match(longest) {
        return Err(RowError::InvalidTranscript);
    }
    let accession = longest.split('.').next().unwrap_or_default();
    let is_equal = |name: &&str| name.eq_ignore_ascii_case(longest) || name.eq_ignore_ascii_case(accession);
    names.iter().all(is_equal).then_some(longest).ok_or(RowError::SeveralTranscripts)
}

/// Returns nothing if the cells can have moved, because another column's text would be sent as the gene.
fn list_genes<'a>(layout: &Layout, cells: &'a [String]) -> Vec<&'a str> {
    if layout.title_count <= 1 {
        let is_variant =
            parse_variant_cell(&join_cells(cells)).is_some_and(|variant| variant.spelling == Spelling::Gene);
        return if is_variant && layout.columns == Columns::Variant(1) { vec![&cells[0]] } else { Vec::new() };
    }
    let can_be_shifted = layout.delimiter == b' ' || cells.len() > layout.roles.len();
    if can_be_shifted && !layout.has_role(layout.columns.get_first_index(), ColumnRole::Variant) {
        return Vec::new();
    }
    let genes = layout.list_values(cells, ColumnRole::Gene).into_iter().filter(|cell| PATTERNS.gene.is_match(cell));
    let (identifiers, symbols): (Vec<_>, Vec<_>) =
        genes.unique().partition(|gene| PATTERNS.gene_identifier.is_match(gene));
    if symbols.is_empty() { identifiers } else { symbols }
}
