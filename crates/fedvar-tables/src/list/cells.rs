//! Titles and variants as spreadsheets save them.

use fedvar_genome::target::MAX_TARGET_LENGTH;
use itertools::Itertools;
use serde::Deserialize;

use super::rules::{PATTERNS, RULES};
use super::statements::AssemblySet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum ColumnRole {
    Contig,
    Position,
    /// A position that is 0-based, or whose origin or unit is not certain.
    Start,
    End,
    /// The length of a symbolic allele.
    Length,
    SecondPosition,
    Reference,
    Alternate,
    /// The allele of an rsID.
    Allele,
    Variant,
    SecondVariant,
    Gene,
    Transcript,
    Assembly,
    /// An assembly, or other data such as a frequency or a sample.
    Genome,
    /// Another name or an earlier form of the row's variant.
    Alias,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Spelling {
    Spdi,
    Fields,
    /// `g.` or `m.` HGVS.
    Genomic,
    /// A change after a transcript.
    Transcript,
    /// A change after a gene alone.
    Gene,
    /// `c.` or `n.` HGVS without a name.
    Change,
    Identifier,
}

pub(super) struct VariantCell {
    pub spelling: Spelling,
    /// Without the assembly, the protein change and remarks such as the zygosity.
    pub text: String,
    pub assemblies: AssemblySet,
}

impl VariantCell {
    pub fn get_notation(&self) -> Spelling {
        if matches!(self.spelling, Spelling::Transcript | Spelling::Gene) { Spelling::Change } else { self.spelling }
    }

    /// Returns a text that is equal for two cells of one notation that state the same change.
    pub fn build_key(&self) -> String {
        let key = PATTERNS.spelling_details.remove_matches(&self.text).to_ascii_lowercase();
        match self.spelling {
            Spelling::Fields => key.replace('-', ""),
            _ => PATTERNS.stated_bases.capture_group(&key).unwrap_or(&key).to_owned(),
        }
    }
}

/// Returns `None` unless all of `cell` is one variant with its annotations.
pub(super) fn parse_variant_cell(cell: &str) -> Option<VariantCell> {
    if cell.len() > MAX_TARGET_LENGTH || !PATTERNS.mention.is_match(cell) {
        return None;
    }
    let assemblies = AssemblySet::from_text(&PATTERNS.assembly_statement.find_matches(cell).join(" "));
    let text = PATTERNS.assembly_statement.remove_matches(cell);
    let (spelling, pattern) = RULES.spellings.iter().find(|(_, pattern)| pattern.is_match(&text))?;
    if *spelling == Spelling::Fields && PATTERNS.legacy_intronic_name.is_match(&text) {
        return None;
    }
    Some(VariantCell { spelling: *spelling, text: pattern.capture_group(&text)?.to_owned(), assemblies })
}

pub(super) fn get_cell(cells: &[String], index: usize) -> &str {
    cells.get(index).map_or("", String::as_str)
}

pub(super) fn join_cells<'a, T: AsRef<str> + ?Sized + 'a>(cells: impl IntoIterator<Item = &'a T>) -> String {
    cells.into_iter().map(AsRef::as_ref).filter(|cell| !cell.is_empty()).join(" ")
}

/// Returns the number of cells up to the last one with content.
pub(super) fn compute_width(cells: &[String]) -> usize {
    cells.iter().rposition(|cell| !cell.is_empty()).map_or(0, |index| index + 1)
}

/// Replaces typographic characters and whitespace with their plain forms, and trims quotation marks.
pub(super) fn clean_cell(cell: &str) -> String {
    let cell = cell.trim_matches(' ');
    let replacements = if PATTERNS.irregular_text.is_match(cell) { &RULES.replacements[..] } else { &[] };
    replacements
        .iter()
        .fold(cell.to_owned(), |cell, (pattern, replacement)| pattern.replace_matches(&cell, replacement))
}

/// Ignores case, punctuation, the name of an assembly and a suffix in parentheses.
pub(super) fn classify_title(title: &str) -> Option<ColumnRole> {
    let name = PATTERNS.non_alphanumeric.remove_matches(&PATTERNS.title_details.remove_matches(title));
    Some(match RULES.titles.iter().find(|(_, pattern)| pattern.is_match(&name))?.0 {
        ColumnRole::Position | ColumnRole::Start if PATTERNS.zero_based.is_match(title) || !has_base_unit(title) => {
            ColumnRole::Start
        }
        ColumnRole::Start if PATTERNS.one_based.is_match(title) => ColumnRole::Position,
        role => role,
    })
}

/// Returns whether each word in the parentheses of `title` is known to leave its numbers genomic bases.
pub(super) fn has_base_unit(title: &str) -> bool {
    PATTERNS.base_unit_text.remove_matches(title).is_empty()
}

pub(super) fn classify_titles(titles: &[String]) -> Vec<Option<ColumnRole>> {
    titles.iter().map(|title| classify_title(title)).collect()
}
