//! Builds the variants of a row from the cells that define them, and checks that no other cell contradicts them.

use std::cell::LazyCell;
use std::collections::HashSet;

use fedvar_genome::target::RowError;
use fedvar_genome::text::parse_formatted_number;
use itertools::Itertools;

use super::ListError;
use super::cells::{ColumnRole, Spelling, VariantCell, compute_width, get_cell, join_cells, parse_variant_cell};
use super::ends::{add_end, has_span, list_ends};
use super::layout::Layout;
use super::rules::PATTERNS;
use super::statements::{AssemblySet, has_other_position, is_other_marker};
use super::text::{Row, clean_cells};
use super::transcripts::add_transcript;

/// Bounds the text of one row's entries, each of which repeats REF.
const MAX_ROW_SIZE: usize = 4 << 20;
const MAX_ALLELE_COUNT: usize = 10_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Columns {
    /// The indexes of the contig, the position, REF and ALT.
    Coordinates([usize; 4]),
    Variant(usize),
}

impl Columns {
    pub const VCF: Self = Self::Coordinates([0, 1, 3, 4]);

    pub fn list_indexes(&self) -> &[usize] {
        match self {
            Self::Coordinates(indexes) => indexes,
            Self::Variant(index) => std::slice::from_ref(index),
        }
    }

    pub fn get_first_index(self) -> usize {
        self.list_indexes()[0]
    }

    pub fn has_coordinates(self) -> bool {
        matches!(self, Self::Coordinates(_))
    }

    pub fn join_cells(self, cells: &[String]) -> String {
        join_cells(self.list_indexes().iter().map(|&index| get_cell(cells, index)))
    }

    /// Returns whether `cells` are meant as a variant.
    pub fn has_variant(self, cells: &[String]) -> bool {
        self.compute_directness(cells) > 0
    }

    /// Of several columns, the one that states the most variants most directly is used.
    pub fn compute_directness(self, cells: &[String]) -> usize {
        let spelling = match self {
            Self::Variant(index) => parse_variant_cell(get_cell(cells, index)).map(|variant| variant.spelling),
            Self::Coordinates([_, position, reference, _]) => parse_formatted_number(get_cell(cells, position))
                .filter(|_| PATTERNS.reference.is_match(get_cell(cells, reference)))
                .map(|_| Spelling::Fields),
        };
        spelling.map_or(0, |spelling| match spelling {
            Spelling::Identifier => 4,
            Spelling::Change => 5,
            Spelling::Gene => 6,
            Spelling::Transcript => 7,
            Spelling::Spdi | Spelling::Fields | Spelling::Genomic => 8,
        })
    }
}

/// Returns one variant for each ALT allele. The outer error refuses the list, and the inner one only `row`.
///
/// `expected` is the assembly of the query.
pub(super) fn build_variants(
    layout: &Layout,
    row: &Row,
    expected: AssemblySet,
) -> Result<Result<Vec<VariantCell>, RowError>, ListError> {
    if has_surplus_cells(layout, row) {
        return Ok(Err(RowError::SurplusCells));
    }
    if layout.columns != Columns::Variant(0)
        && compute_width(&row.cells) == 1
        && let Some(variant) = parse_variant_cell(&row.cells[0])
        && !matches!(variant.spelling, Spelling::Change | Spelling::Gene)
    {
        return Ok(Ok(vec![variant]));
    }
    let get_text = |index| get_cell(&row.cells, index);
    let variants = match layout.columns {
        Columns::Coordinates(indexes) => build_coordinate_variants(layout, &row.cells, indexes.map(get_text)),
        Columns::Variant(index) => {
            parse_variant_cell(get_text(index)).map(|cell| vec![cell]).ok_or(RowError::NoVariant)
        }
    };
    let mut variants = match variants {
        Ok(variants) if !variants.is_empty() => variants,
        result => return Ok(result),
    };
    if has_other_variant(layout, row, &variants, expected)? {
        return Ok(Err(RowError::SeveralVariants));
    }
    let text = match variants[0].get_notation() {
        Spelling::Identifier => add_alleles(layout, &row.cells, &variants[0].text),
        Spelling::Change => add_transcript(layout, &row.cells, &variants[0]),
        Spelling::Fields if !layout.columns.has_coordinates() => add_end(layout, &row.cells, &variants[0].text),
        _ => return Ok(Ok(variants)),
    };
    Ok(text.map(|text| vec![VariantCell { text, ..variants.remove(0) }]))
}

/// Returns whether `row` has cells that would be lost, such as a second ALT after an unquoted delimiter.
fn has_surplus_cells(layout: &Layout, row: &Row) -> bool {
    let next_index = layout.columns.list_indexes().iter().max().map_or(0, |index| index + 1);
    let is_untitled = row.cells.len() > layout.roles.len() || next_index >= layout.title_count;
    compute_width(&row.cells) > layout.column_count
        || is_untitled && PATTERNS.surplus_allele.is_match(get_cell(&row.cells, next_index))
}

fn build_coordinate_variants(
    layout: &Layout,
    cells: &[String],
    [contig, position, reference, alternate]: [&str; 4],
) -> Result<Vec<VariantCell>, RowError> {
    if !PATTERNS.contig.is_match(contig) {
        return Err(RowError::InvalidContig);
    }
    let position = parse_formatted_number(position).ok_or(RowError::InvalidPosition)?;
    if !PATTERNS.reference.is_match(reference) {
        return Err(RowError::InvalidReference);
    }
    if PATTERNS.reference_block.is_match(alternate) {
        return Ok(Vec::new());
    }
    let contig =
        layout.mitochondrial_accession.filter(|_| PATTERNS.mitochondrial_contig.is_match(contig)).unwrap_or(contig);
    // With colons, an accession would be read as SPDI, which is 0-based.
    let prefix = format!("{}-{position}-{reference}-", contig.strip_suffix(".0").unwrap_or(contig));
    let alleles = alternate.split(',').take(MAX_ALLELE_COUNT + 1).map(str::trim_ascii).collect_vec();
    let is_too_large = alleles.len() > MAX_ALLELE_COUNT || prefix.len() * alleles.len() > MAX_ROW_SIZE;
    if is_too_large || !alleles.iter().all(|allele| PATTERNS.alternate.is_match(allele)) {
        return Err(RowError::InvalidAlternate);
    }
    let is_variant = |allele: &&str| !PATTERNS.placeholder_allele.is_match(allele);
    let has_variant = alleles.iter().any(is_variant);
    let ends = match alleles.iter().any(|allele| has_span(allele)) {
        true => list_ends(layout, cells, position, alleles.len())?,
        false => vec![None; alleles.len()],
    };
    let alleles = alleles.into_iter().zip(ends).filter(|(allele, _)| !has_variant || is_variant(allele));
    let texts = alleles.map(|(allele, end)| match end {
        Some(end) if has_span(allele) => format!("{prefix}{allele} END={end}"),
        _ => format!("{prefix}{allele}"),
    });
    Ok(texts.map(|text| VariantCell { spelling: Spelling::Fields, text, assemblies: AssemblySet::default() }).collect())
}

/// A table's column in another notation is taken for the same variant, unless its position contradicts that.
fn has_other_variant(
    layout: &Layout,
    row: &Row,
    variants: &[VariantCell],
    expected: AssemblySet,
) -> Result<bool, ListError> {
    let Layout { columns, delimiter, .. } = *layout;
    let lines = row.multiline_text.lines().map(|line| clean_cells(line.split(char::from(delimiter)), delimiter));
    if lines.filter(|cells| columns.has_variant(cells)).nth(1).is_some() {
        return Ok(true);
    }
    let has_fields = |(position, reference, alternate): (&String, &String, &String)| {
        [reference, alternate].iter().all(|allele| PATTERNS.plain_bases.is_match(allele))
            && parse_formatted_number(position).is_some()
    };
    let later_cells = row.cells.iter().skip(columns.list_indexes().iter().max().map_or(0, |index| index + 1));
    if layout.title_count <= 1 && later_cells.tuple_windows().any(has_fields) {
        return Ok(true);
    }
    // The second position of a structural variant is its other breakpoint.
    if layout.list_values(&row.cells, ColumnRole::SecondPosition).iter().any(|cell| PATTERNS.digit.is_match(cell))
        && !PATTERNS.structural_allele.is_match(&variants[0].text)
    {
        return Ok(true);
    }
    // Without titles, this distinguishes a table's cell from the next variant of a pasted line.
    let is_table = LazyCell::new(|| {
        delimiter != b' '
            && layout.variant_count > 1
            && row.cells.iter().any(|cell| !cell.is_empty() && !PATTERNS.mention.is_match(cell))
    });
    let is_column = |other: &VariantCell| delimiter == b'\t' || other.spelling == Spelling::Identifier && *is_table;
    let keys = LazyCell::new(|| variants.iter().map(VariantCell::build_key).collect::<HashSet<_>>());
    for (index, cell) in row.cells.iter().enumerate() {
        let title = get_cell(&layout.titles.cells, index);
        let is_untitled = title.is_empty() || layout.title_count <= 1;
        let is_alias =
            layout.has_role(index, ColumnRole::Alias) || is_untitled && index == 2 && columns == Columns::VCF;
        if is_alias || columns.list_indexes().contains(&index) || !PATTERNS.mention.is_match(cell) {
            continue;
        }
        if columns.has_coordinates() && PATTERNS.marker_title.is_match(title) {
            if parse_variant_cell(cell).is_some_and(|other| is_other_marker(variants, &other)) {
                return Ok(true);
            }
            continue;
        }
        let find_change =
            || PATTERNS.embedded_change.find_matches(cell).find(|change| !variants[0].text.contains(change));
        let other = parse_variant_cell(cell)
            .or_else(|| parse_variant_cell(layout.has_role(index, ColumnRole::Variant).then(find_change)??));
        let is_table_cell = !is_untitled || columns.has_coordinates() || other.as_ref().is_some_and(is_column);
        let comparable = other.as_ref().filter(|other| other.get_notation() == variants[0].get_notation());
        let is_equal = comparable.is_some_and(|other| keys.contains(&other.build_key()));
        if is_equal && (!is_untitled || columns.has_coordinates()) {
            continue;
        }
        if !is_untitled && layout.repeated_indexes.contains(&index) {
            return Err(ListError::RepeatedColumn(layout.used_titles.clone(), title.into()));
        }
        let is_second =
            [index, columns.get_first_index()].iter().any(|&index| layout.has_role(index, ColumnRole::SecondVariant));
        if !is_table_cell
            || is_second
            || other.is_none() && is_other_legacy_name(layout, &variants[0], cell, title)
            || comparable.is_some() && (is_untitled || !layout.assembly_indexes.contains(&index))
            || other.is_some_and(|other| has_other_position(layout, variants, &other, index, expected))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether `cell` is the legacy name of another intronic substitution than `variant`.
///
/// Only the bases are compared, because the numberings differ: `IVS1-110G>A` is `c.93-21G>A`.
fn is_other_legacy_name(layout: &Layout, variant: &VariantCell, cell: &str, title: &str) -> bool {
    let Some(bases) = PATTERNS.legacy_intronic_name.capture_group(cell) else { return false };
    let own_bases = PATTERNS.intronic_bases.capture_group(&variant.text).unwrap_or_default();
    let [key, own_key] = [bases, own_bases].map(|text| PATTERNS.non_letter.remove_matches(text).to_ascii_lowercase());
    PATTERNS.parent_titles.is_match(&format!("{}\t{title}", layout.used_titles))
        || variant.get_notation() == Spelling::Change && key != own_key && !PATTERNS.alias_title.is_match(title)
}

fn add_alleles(layout: &Layout, cells: &[String], identifier: &str) -> Result<String, RowError> {
    let allele_cells = layout.list_values(cells, ColumnRole::Allele).into_iter();
    let mut stated_alleles =
        allele_cells.filter_map(|cell| PATTERNS.stated_allele.capture_group(cell)).unique().collect_vec();
    let mut alleles = layout.list_values(cells, ColumnRole::Reference);
    // A column titled `Reference` can hold citations.
    alleles.retain(|cell| PATTERNS.plain_bases.is_match(cell));
    // MAF has both alleles of the genotype, and writes those of an indel without the anchor base.
    if stated_alleles.len() > 1 {
        stated_alleles.retain(|allele| !alleles.contains(allele));
    }
    let is_empty_allele = |(index, cell): (usize, &String)| {
        [ColumnRole::Reference, ColumnRole::Allele].into_iter().any(|role| layout.has_role(index, role))
            && PATTERNS.empty_allele.is_match(cell)
    };
    if cells.iter().enumerate().any(is_empty_allele) {
        // An annotator gives an indel the rsID of any variant at its position.
        let is_indel = !alleles.is_empty()
            || !stated_alleles.is_empty()
            || layout.has_role(layout.columns.get_first_index(), ColumnRole::Alias);
        if is_indel && layout.list_values(cells, ColumnRole::Alternate).is_empty() {
            return Err(RowError::InvalidAlternate);
        }
        stated_alleles.clear();
    }
    let candidates = [layout.list_values(cells, ColumnRole::Alternate), stated_alleles];
    let Some(alternates) = candidates.iter().find(|values| !values.is_empty()) else { return Ok(identifier.into()) };
    alleles.extend(alternates);
    if alternates.len() > 1 || !alleles.iter().all(|allele| PATTERNS.plain_bases.is_match(allele)) {
        return Err(RowError::InvalidAlternate);
    }
    Ok(format!("{identifier}:{}", alleles.join(":")))
}
