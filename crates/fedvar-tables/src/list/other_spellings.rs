//! The other notations of a row's variant, which only the query can compare with it.

use fedvar_genome::target::{MAX_OTHER_SPELLING_COUNT, OTHER_SPELLING_PREFIX};
use itertools::Itertools;

use super::cells::{ColumnRole, Spelling, VariantCell, get_cell, parse_variant_cell};
use super::layout::Layout;
use super::rules::PATTERNS;
use super::statements::{AssemblySet, is_lifted, parse_position};
use super::transcripts::format_stated_change;

/// Returns the text to append to the entry of a row with one variant. `expected` is the assembly of the query.
pub(super) fn format_other_spellings(
    layout: &Layout,
    cells: &[String],
    variants: &[VariantCell],
    expected: AssemblySet,
) -> String {
    let [variant] = variants else { return String::new() };
    if variant.spelling == Spelling::Identifier || PATTERNS.structural_allele.is_match(&variant.text) {
        return String::new();
    }
    let format_cell = |index: usize| {
        let is_variant_column = layout.has_role(index, ColumnRole::Variant);
        if !is_variant_column && !layout.identifier_indexes.contains(&index) {
            return None;
        }
        let other = parse_variant_cell(get_cell(cells, index))?;
        let is_located_snv =
            |text: &String| PATTERNS.single_base_variant.is_match(text) && parse_position(text).is_some();
        match other.get_notation() {
            Spelling::Identifier => Some(other.text),
            notation if !is_variant_column || [notation, Spelling::Change].contains(&variant.get_notation()) => None,
            Spelling::Change => format_stated_change(layout, cells, &other, index),
            // The parser has compared two SNVs.
            _ if [&variant.text, &other.text].into_iter().all(is_located_snv) => None,
            _ => (!is_lifted(layout, variant, &other, index, expected)).then_some(other.text),
        }
    };
    let indexes = (0..layout.title_count).filter(|index| !layout.columns.list_indexes().contains(index));
    let texts = indexes.filter_map(format_cell).unique().take(MAX_OTHER_SPELLING_COUNT);
    texts.flat_map(|text| [OTHER_SPELLING_PREFIX.into(), text]).collect()
}
