//! The other notations of a row's variant, which only the query can compare with it.

use fedvar_genome::target::{MAX_OTHER_SPELLING_COUNT, OTHER_SPELLING_PREFIX};
use itertools::Itertools;

use super::cells::{ColumnRole, Spelling, VariantCell, get_cell, parse_variant_cell};
use super::layout::Layout;
use super::rules::PATTERNS;
use super::statements::{AssemblySet, is_lifted, parse_position};
use super::transcripts::{format_gene_change, format_stated_change};

/// Returns the text to append to the entry of a row with one variant. `expected` is the assembly of the query.
pub(super) fn format_other_spellings(
    layout: &Layout,
    cells: &[String],
    variants: &[VariantCell],
    expected: AssemblySet,
) -> String {
    let [variant] = variants else { return String::new() };
    if PATTERNS.structural_allele.is_match(&variant.text) {
        return String::new();
    }
    let format_cell = |index: usize| {
        let is_variant_column = layout.has_role(index, ColumnRole::Variant);
        if !is_variant_column && !layout.identifier_indexes.contains(&index) {
            return None;
        }
        let other = parse_variant_cell(get_cell(cells, index))?;
        if other.get_notation() == variant.get_notation()
            || PATTERNS.alias_title.is_match(get_cell(&layout.titles.cells, index))
        {
            return None;
        }
        match other.get_notation() {
            // In upper case, it can be a person's number in a study.
            Spelling::Identifier => (!other.text.starts_with("RS")).then_some(other.text),
            _ if !is_variant_column => None,
            Spelling::Change if variant.spelling != Spelling::Identifier => {
                format_stated_change(layout, cells, &other, index)
            }
            // An rsID states no allele, so it is also compared with a change without a transcript.
            Spelling::Change => format_stated_change(layout, cells, &other, index)
                .or_else(|| format_gene_change(layout, cells, &other))
                .or_else(|| PATTERNS.change.capture_group(&other.text).map(Into::into)),
            _ => (needs_comparison(variant, &other) && !is_lifted(layout, variant, &other, index, expected))
                .then_some(other.text),
        }
    };
    let indexes = (0..layout.title_count).filter(|index| !layout.columns.list_indexes().contains(index));
    let texts = indexes.filter_map(format_cell).unique().take(MAX_OTHER_SPELLING_COUNT);
    texts.flat_map(|text| [OTHER_SPELLING_PREFIX.into(), text]).collect()
}

/// The parser has compared two SNVs. A contig that is no chromosome or accession can be a person's name.
fn needs_comparison(variant: &VariantCell, other: &VariantCell) -> bool {
    let is_located_snv = |text: &String| PATTERNS.single_base_variant.is_match(text) && parse_position(text).is_some();
    (parse_position(&other.text).is_some() || PATTERNS.mitochondrial_change.is_match(&other.text))
        && !PATTERNS.structural_allele.is_match(&other.text)
        && ![&variant.text, &other.text].into_iter().all(is_located_snv)
}
