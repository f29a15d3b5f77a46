//! The variants of a row whose columns give the contig, the position, REF and ALT.

use std::borrow::Cow;

use fedvar_syntax::number::parse_formatted_number;
use fedvar_syntax::row_error::RowError;
use itertools::Itertools;

use crate::layout::{Column, Layout};
use crate::notation::{Notation, NotationKind, is_variant_like};
use crate::pattern::declare_patterns;
use crate::role::Role;
use crate::row::{Row, is_missing};
use crate::text::REFERENCE_BLOCK_ALLELES;

/// Bounds the text of one row's entries, each of which repeats REF.
const MAX_ROW_SIZE: usize = 4 << 20;
const MAX_ALLELE_COUNT: usize = 10_000;

declare_patterns! {
    pub(crate) CONTIG = "^(?:(?:[a-z][a-z_.*:|+-]*)?[0-9][a-z0-9_.*:|+-]*|{contig})$";
    RANGE_START = "^({number}) ?[-_] ?{number}$";
    MITOCHONDRIAL_CONTIG = "^(?:chr)?mt?$";
    pub(crate) REFERENCE = "^[acgtnryswkmbdhv]+$";
    ALTERNATE = "^{alternate}$";
    PLACEHOLDER_ALLELE = "^(?:[.*]|<(?:non_ref|[*])>)$";
    SPANLESS_ALLELE = "<(?:ins|bnd|tra|ctx)[:>]";
    INFO_END = "(?:^|;)end=([^;]*)";
    INFO_LENGTH = "(?:^|;)svlen=([^;]*)";
    SYMBOLIC_POSITION = "{separator}({number})(?: (?:[.]|rs[0-9]+) )?{separator}*{bases}{separator}+[acgtn]*<[^<]*>$";
    EXTENT_TITLE = "(?:^|[^a-z]|sv|cnv|del|dup)(?:end|stop|len|span|width|[km]bp?{after})|length|size";
    EXTENT_VALUE = "^[~<>][0-9]|[0-9]e[+][0-9]|[0-9] ?(?:bp|[km]bp?){after}|[0-9]{3} ?[-_] ?[0-9]{3}|(?:^|[; ])(?:end|svlen)=";
    COUNT_TITLE = "count|number|qual|score|depth|id$|^(?:patient|sample|proband|subject|family)";
}

#[derive(Default)]
pub(crate) struct Fields<'a> {
    contig: &'a str,
    position: &'a str,
    pub reference: &'a str,
    /// Commas separate several alleles.
    pub alternate: Cow<'a, str>,
}

impl<'a> Fields<'a> {
    /// A field without a column is empty.
    pub fn read(layout: &'a Layout, row: &'a Row) -> Self {
        let mut fields = Self::default();
        for (column, cell) in layout.list_cells(row) {
            match column.role {
                // A spreadsheet can format a contig as a decimal number.
                Some(Role::Contig) => fields.contig = cell.strip_suffix(".0").unwrap_or(cell),
                Some(Role::Position) => fields.position = cell,
                Some(Role::Reference) => fields.reference = cell,
                Some(Role::Alternate) => fields.alternate = cell.into(),
                Some(Role::Locus) => (fields.contig, fields.position) = cell.rsplit_once(':').unwrap_or((cell, "")),
                Some(Role::Alleles) => {
                    let list = cell.strip_prefix('[').and_then(|list| list.strip_suffix(']')).unwrap_or(cell);
                    let separators: &[char] = if list.contains('<') { &['/', ','] } else { &['/', ',', '>'] };
                    let mut alleles = list.split(separators).map(|allele| allele.trim_matches([' ', '"', '\'']));
                    fields.reference = alleles.next().unwrap_or_default();
                    fields.alternate = alleles.join(",").into();
                }
                _ => {}
            }
        }
        fields
    }

    pub fn has_position_and_reference(&self) -> bool {
        REFERENCE.is_match(self.reference) && parse_formatted_number(self.position).is_some()
    }

    pub fn count_valid_fields(&self) -> usize {
        let has_position = parse_formatted_number(self.position).is_some();
        let has_alleles = [self.reference, &self.alternate].map(|allele| ALTERNATE.is_match(allele));
        [CONTIG.is_match(self.contig), has_position].into_iter().chain(has_alleles).filter(|&is_valid| is_valid).count()
    }
}

/// Returns one notation for each ALT allele, and none for a reference block.
///
/// `mitochondrial_accession` names the sequence whose length a VCF header states.
pub(crate) fn build_notations(
    layout: &Layout,
    row: &Row,
    mitochondrial_accession: Option<&str>,
) -> Result<Vec<Notation>, RowError> {
    let Fields { contig, position, reference, alternate } = Fields::read(layout, row);
    if !CONTIG.is_match(contig) {
        return Err(RowError::InvalidContig);
    }
    let position = parse_formatted_number(position).ok_or(RowError::InvalidPosition)?;
    if !REFERENCE.is_match(reference) {
        return Err(RowError::InvalidReference);
    }
    if REFERENCE_BLOCK_ALLELES.contains(&&*alternate) {
        return Ok(Vec::new());
    }
    let contig = mitochondrial_accession.filter(|_| MITOCHONDRIAL_CONTIG.is_match(contig)).unwrap_or(contig);
    // With colons, an accession would be read as SPDI, which is 0-based.
    let prefix = format!("{contig}-{position}-{reference}-");
    let alleles = alternate.split(',').take(MAX_ALLELE_COUNT + 1).map(str::trim_ascii).collect_vec();
    let is_too_large = alleles.len() > MAX_ALLELE_COUNT || prefix.len() > MAX_ROW_SIZE / alleles.len();
    if is_too_large || is_missing(&alternate) || !alleles.iter().all(|allele| ALTERNATE.is_match(allele)) {
        return Err(RowError::InvalidAlternate);
    }
    if has_contradicting_end(layout, row, position, reference.len().max(alternate.len())) && !alternate.contains('<') {
        return Err(RowError::OtherEnd);
    }
    let has_variant = alleles.iter().any(|allele| !PLACEHOLDER_ALLELE.is_match(allele));
    let ends = match alleles.iter().any(|allele| has_span(allele)) {
        true => list_ends(layout, row, position, alleles.len())?,
        false => vec![None; alleles.len()],
    };
    let alleles =
        alleles.into_iter().zip(ends).filter(|(allele, _)| !has_variant || !PLACEHOLDER_ALLELE.is_match(allele));
    let texts = alleles.map(|(allele, end)| format_with_end(format!("{prefix}{allele}"), end));
    Ok(texts.map(|text| Notation { contig: contig.into(), ..Notation::new(NotationKind::Fields, text) }).collect())
}

/// Without titles, only the end tells ANNOVAR's columns from a row number or a digit separator before four fields.
fn has_contradicting_end(layout: &Layout, row: &Row, position: u64, allele_length: usize) -> bool {
    let is_guessed = layout.titles.cells.len() <= 1
        && !layout.columns.iter().any(|column| column.is_explicit && column.role == Some(Role::Position));
    let mut ends = layout.list_values(row, Role::End).filter_map(parse_formatted_number);
    is_guessed && ends.any(|end| !(position..=position + allele_length as u64).contains(&end))
}

/// Returns `CONTIG:POSITION` for a row whose location has no alleles. A range stands for its start.
pub(crate) fn build_location(layout: &Layout, row: &Row) -> Result<Option<Notation>, RowError> {
    let Fields { contig, position, .. } = Fields::read(layout, row);
    if !layout.has_compared_location() || is_missing(position) && !is_variant_like(contig) {
        return Ok(None);
    }
    if !CONTIG.is_match(contig) {
        return Err(RowError::InvalidContig);
    }
    let start = RANGE_START.capture_group(position).unwrap_or(position);
    let start = parse_formatted_number(start).ok_or(RowError::InvalidPosition)?;
    Ok(Some(Notation { contig: contig.into(), ..Notation::new(NotationKind::Partial, format!("{contig}:{start}")) }))
}

/// Appends the row's end to `text`, if that is a symbolic allele without one.
pub(crate) fn add_end(layout: &Layout, row: &Row, text: String) -> Result<String, RowError> {
    match SYMBOLIC_POSITION.capture_group(&text).and_then(parse_formatted_number) {
        Some(position) if has_span(&text) => Ok(format_with_end(text, list_ends(layout, row, position, 1)?[0])),
        _ => Ok(text),
    }
}

fn format_with_end(text: String, end: Option<u64>) -> String {
    match end {
        Some(end) if has_span(&text) => format!("{text} END={end}"),
        _ => text,
    }
}

/// Returns whether `text` ends with a symbolic allele that its end helps to identify.
fn has_span(text: &str) -> bool {
    text.ends_with('>') && !SPANLESS_ALLELE.is_match(text) && !PLACEHOLDER_ALLELE.is_match(text)
}

/// Returns the end of each ALT allele. Refuses a row with two, or without one if any of its cells can state it.
fn list_ends(layout: &Layout, row: &Row, position: u64, allele_count: usize) -> Result<Vec<Option<u64>>, RowError> {
    let add_length = |length: &str| {
        let length = parse_formatted_number(length.strip_prefix('-').unwrap_or(length))?;
        (length > 0).then_some(position + length)
    };
    let info = layout.list_values(row, Role::Info).next().unwrap_or_default();
    let end_cells = INFO_END.capture_group(info).into_iter().chain(layout.list_values(row, Role::End)).collect_vec();
    let allele_lengths = INFO_LENGTH.capture_group(info).or_else(|| layout.list_values(row, Role::Svlen).next());
    let lengths = layout.list_values(row, Role::Length).collect_vec();
    let sources: [Vec<u64>; 3] = [
        end_cells.iter().filter_map(|end| parse_formatted_number(end)).filter(|&end| end > position).collect(),
        // A comma in SVLEN can separate the lengths of a record before its ALTs were split.
        allele_lengths.filter(|length| !length.contains(',')).and_then(add_length).into_iter().collect(),
        lengths
            .iter()
            .copied()
            .filter(|length| allele_count == 1 || !length.contains(','))
            .filter_map(add_length)
            .collect(),
    ];
    // As in a dataset, SVLEN replaces an END that it exceeds by more than the base at POS.
    let is_end_short = matches!((&sources[0][..], &sources[1][..]), ([end], [other_end]) if *other_end > end + 1);
    let row_ends = sources.into_iter().skip(is_end_short.into()).find(|ends| !ends.is_empty()).unwrap_or_default();
    let row_end = row_ends.into_iter().dedup().at_most_one().map_err(|_| RowError::InvalidPosition)?;
    let ends = match allele_lengths.filter(|lengths| allele_count > 1 && lengths.split(',').count() == allele_count) {
        Some(lengths) => lengths.split(',').map(|length| add_length(length).or(row_end)).collect(),
        None => vec![row_end; allele_count],
    };
    let other_cells = layout.list_cells(row).filter(|(column, cell)| can_state_end(column, cell, position));
    let mut cells = end_cells.into_iter().chain(allele_lengths).chain(lengths).chain(other_cells.map(|(_, cell)| cell));
    let is_unread = |cell: &str| {
        cell.contains(|character: char| character.is_ascii_digit())
            && ![Some(0), Some(position)].contains(&parse_formatted_number(cell))
    };
    if ends.iter().all(Option::is_none) && cells.any(is_unread) { Err(RowError::InvalidPosition) } else { Ok(ends) }
}

fn can_state_end(column: &Column, cell: &str, position: u64) -> bool {
    let is_later_position = parse_formatted_number(cell) > Some(position) && !COUNT_TITLE.is_match(&column.title);
    matches!(column.role, None | Some(Role::Lifted))
        && (EXTENT_TITLE.is_match(&column.title) || EXTENT_VALUE.is_match(cell) || is_later_position)
}

/// Returns whether the end of spelled alleles shows that the position is 0-based.
pub(crate) fn has_half_open_end(layout: &Layout, row: &Row) -> bool {
    layout.list_values(row, Role::End).filter_map(parse_formatted_number).any(|end| {
        let Fields { position, reference, alternate, .. } = Fields::read(layout, row);
        // A titled 1-based table ends an insertion at the next base.
        let is_insertion = alternate.find(',').unwrap_or(alternate.len()) > reference.len();
        let is_ambiguous = alternate.contains('<') || is_insertion && layout.titles.cells.len() > 1;
        let half_open_end = parse_formatted_number(position).map(|position| position + reference.len() as u64);
        !is_ambiguous && REFERENCE.is_match(reference) && half_open_end == Some(end)
    })
}
