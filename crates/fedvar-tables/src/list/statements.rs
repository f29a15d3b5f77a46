//! The assemblies that a list and its rows state.

use std::ops::{BitAnd, BitOr};

use fedvar_genome::assembly_names::AssemblyConflict;
use fedvar_genome::interval::Interval;
use fedvar_genome::target::RowError;
use fedvar_genome::text::parse_formatted_number;
use itertools::Itertools;

use super::ListError;
use super::cells::{ColumnRole, Spelling, VariantCell, join_cells, parse_variant_cell};
use super::layout::Layout;
use super::rules::{PATTERNS, Pattern, RULES};
use super::text::Row;

const MAX_PATH_DEPTH: usize = 64;
/// The notations of one indel differ in their position.
const MAX_POSITION_OFFSET: u64 = 100;
/// HGVS and VCF write an indel at opposite ends of its repeat.
const MAX_REPEAT_OFFSET: u64 = 1000;

/// One bit for each of `RULES.assemblies`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct AssemblySet(u32);

impl AssemblySet {
    pub fn from_text(text: &str) -> Self {
        Self::from_table(&RULES.assemblies, text)
    }

    fn from_table(table: &[(String, Pattern)], text: &str) -> Self {
        let entries = table.iter().filter(|(_, pattern)| !text.is_empty() && pattern.is_match(text));
        let indexes = entries.filter_map(|(name, _)| RULES.assemblies.iter().position(|entry| entry.0 == *name));
        Self(indexes.map(|index| 1 << index).sum())
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    fn list_names(self) -> impl Iterator<Item = &'static str> {
        let entries = RULES.assemblies.iter().enumerate().filter(move |(index, _)| self.0 >> index & 1 == 1);
        entries.map(|(_, (name, _))| name.as_str())
    }
}

impl BitOr for AssemblySet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for AssemblySet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct RowAssemblies {
    /// From the variant's cell or an assembly column. They replace the list's.
    declared: AssemblySet,
    /// From other cells that hold only an assembly. They must agree with the list's.
    named: AssemblySet,
    /// From free text. They count if nothing else states an assembly.
    mentioned: AssemblySet,
}

fn scan_cells(cells: impl Iterator<Item = impl AsRef<str>>) -> RowAssemblies {
    let mut assemblies = RowAssemblies::default();
    for cell in cells {
        let cell = cell.as_ref();
        let is_distinct = PATTERNS.distinct_assembly.is_match(cell);
        // `B37` can be a sample.
        if PATTERNS.assembly_cell.is_match(cell) && (is_distinct || !cell.contains(char::is_uppercase)) {
            assemblies.named = assemblies.named | AssemblySet::from_text(cell);
        } else if is_distinct {
            assemblies.mentioned = assemblies.mentioned | AssemblySet::from_text(cell);
        }
    }
    assemblies
}

/// Returns whether `name`, the fourth field of a BED line, shows that its column does not hold assemblies.
pub(super) fn is_feature_name(name: &str) -> bool {
    !PATTERNS.missing_value.is_match(name) && !PATTERNS.assembly_cell.is_match(name)
}

/// `cells` follow the region's `interval`. Skips a feature name such as `hs1`, and a locus outside the region.
pub(super) fn scan_bed_cells(
    cells: impl Iterator<Item = impl AsRef<str>>,
    interval: Interval,
    has_feature_names: bool,
) -> RowAssemblies {
    let own_positions =
        interval.start.saturating_sub(MAX_POSITION_OFFSET)..=interval.end.saturating_add(MAX_POSITION_OFFSET);
    let is_statement = |index: usize, cell: &str| {
        if index == 0 && has_feature_names && PATTERNS.bed_numbered_name.is_match(cell) {
            return false;
        }
        !cell.contains(':') || parse_position(cell).is_none_or(|position| own_positions.contains(&position))
    };
    scan_cells(cells.enumerate().filter(|(index, cell)| is_statement(*index, cell.as_ref())).map(|(_, cell)| cell))
}

fn list_assembly_cells<'a>(layout: &Layout, cells: &'a [String]) -> impl Iterator<Item = &'a str> {
    let mut genome_cells = layout.list_values(cells, ColumnRole::Genome);
    genome_cells.retain(|cell| PATTERNS.assembly_value.is_match(cell));
    layout.list_values(cells, ColumnRole::Assembly).into_iter().chain(genome_cells)
}

pub(super) fn find_row_assemblies(
    layout: &Layout,
    cells: &[String],
    variant: &VariantCell,
    query_assembly: &str,
) -> Result<RowAssemblies, RowError> {
    let mut declared = variant.assemblies;
    for cell in list_assembly_cells(layout, cells) {
        let names = AssemblySet::from_text(&format!("build {cell}"));
        if names.is_empty() && !PATTERNS.species_name.is_match(cell) && !cell.eq_ignore_ascii_case(query_assembly) {
            return Err(RowError::UnknownAssembly);
        }
        declared = declared | names;
    }
    if !declared.is_empty() {
        return Ok(RowAssemblies { declared: declared | layout.used_title_assemblies, ..RowAssemblies::default() });
    }
    let is_other =
        |index: &usize| !layout.columns.list_indexes().contains(index) && !layout.has_role(*index, ColumnRole::Alias);
    let own_position = parse_position(&variant.text);
    // The position of an SNV differs only with the coordinate base.
    let max_offset = if PATTERNS.single_base_variant.is_match(&variant.text) { 1 } else { MAX_POSITION_OFFSET };
    let (mut other_cells, mut implied) = (Vec::new(), AssemblySet::default());
    let (mut title_names, mut exact_names) = (AssemblySet::default(), AssemblySet::default());
    for (index, cell) in cells.iter().enumerate().filter(|(index, cell)| !cell.is_empty() && is_other(index)) {
        if layout.person_indexes.contains(&index) && PATTERNS.person_identifier.is_match(cell) {
            continue;
        }
        if let Some(own_position) = own_position
            && let Some(position) = parse_position(cell)
        {
            // The assembly of another position, such as a lifted one, is not that of the variant.
            if position.abs_diff(own_position) > max_offset && !variant.text.ends_with(&format!("={position}")) {
                continue;
            }
            let names = layout.title_assemblies.get(index).copied().unwrap_or_default();
            // GRCh37 and GRCh38 have the same mitochondrial sequence, unlike hg19.
            if !(layout.grch_indexes.contains(&index) && PATTERNS.mitochondrial_variant.is_match(&variant.text)) {
                title_names = title_names | names;
            }
            if position == own_position {
                exact_names = exact_names | names;
            }
        }
        implied = implied | AssemblySet::from_table(&RULES.accessions, cell.split(':').next().unwrap_or_default());
        other_cells.push(cell);
    }
    if !exact_names.is_empty() {
        title_names = title_names & exact_names;
    }
    // A position that is equal on several assemblies does not select one.
    if exact_names.list_names().count() < 2 || exact_names | AssemblySet::from_text(query_assembly) != exact_names {
        implied = implied | title_names;
    }
    let mut assemblies = scan_cells(other_cells.into_iter());
    assemblies.mentioned = assemblies.mentioned | implied;
    if matches!(variant.get_notation(), Spelling::Change | Spelling::Identifier) {
        assemblies.mentioned = AssemblySet::default();
    }
    Ok(assemblies)
}

/// Returns whether `other`, in column `index`, states another assembly than that of `variant`.
pub(super) fn is_lifted(
    layout: &Layout,
    variant: &VariantCell,
    other: &VariantCell,
    index: usize,
    expected: AssemblySet,
) -> bool {
    let list_names =
        |variant: &VariantCell| variant.assemblies | AssemblySet::from_table(&RULES.accessions, &variant.text);
    let own_names = list_names(variant) | layout.used_title_assemblies;
    let other_names = list_names(other) | layout.title_assemblies.get(index).copied().unwrap_or_default();
    !other_names.is_empty() && other_names != if own_names.is_empty() { expected } else { own_names }
}

/// X, Y and MT count as one contig, because they have many names and share the pseudoautosomal regions.
fn has_other_contig(variant: &VariantCell, other: &VariantCell) -> bool {
    [variant, other].iter().all(|variant| !PATTERNS.foreign_accession.is_match(&variant.text))
        && PATTERNS.autosome_number.capture_group(&variant.text) != PATTERNS.autosome_number.capture_group(&other.text)
}

/// Returns a number that is equal for an SNV, for its exchanged alleles and for those of the other strand.
fn compute_substitution_class(variant: &VariantCell) -> Option<usize> {
    let bases = PATTERNS.substitution_bases.capture_group(&variant.text)?.to_ascii_uppercase();
    bases.chars().filter_map(|base| "ACGT".find(base)).reduce(|left, right| left ^ right)
}

/// Returns whether the marker name `other` is none of `variants` on any assembly or strand.
pub(super) fn is_other_marker(variants: &[VariantCell], other: &VariantCell) -> bool {
    let class = compute_substitution_class(other);
    let has_other_bases =
        |variant| compute_substitution_class(variant).zip(class).is_some_and(|(own, class)| own != class);
    [&variants[0], other].iter().all(|variant| parse_position(&variant.text).is_some())
        && !PATTERNS.structural_allele.is_match(&variants[0].text)
        && (has_other_contig(&variants[0], other) || variants.iter().all(has_other_bases))
}

/// Returns whether `other`, in column `index`, has other genomic coordinates than `variants` on their assembly.
pub(super) fn has_other_position(
    layout: &Layout,
    variants: &[VariantCell],
    other: &VariantCell,
    index: usize,
    expected: AssemblySet,
) -> bool {
    let compute_position =
        |variant: &VariantCell| Some(parse_position(&variant.text)? + u64::from(variant.spelling == Spelling::Spdi));
    let (Some(position), Some(other_position)) = (compute_position(&variants[0]), compute_position(other)) else {
        return false;
    };
    if is_lifted(layout, &variants[0], other, index, expected) || PATTERNS.structural_allele.is_match(&variants[0].text)
    {
        return false;
    }
    if has_other_contig(&variants[0], other) {
        return true;
    }
    let find_base =
        |variant: &VariantCell| PATTERNS.single_base_variant.capture_group(&variant.text).map(str::to_ascii_uppercase);
    match (variants.iter().map(find_base).collect::<Option<Vec<_>>>(), find_base(other)) {
        (Some(bases), Some(base)) => position != other_position || !bases.contains(&base),
        _ => position.abs_diff(other_position) > MAX_REPEAT_OFFSET + variants[0].text.len() as u64,
    }
}

/// Returns whether the comment `text` is only a variant, at another position than `previous_variant`.
pub(super) fn is_other_variant_comment(text: &str, previous_variant: &str) -> bool {
    let variant = PATTERNS.variant_comment.capture_group(text).and_then(parse_variant_cell);
    let positions = variant.and_then(|variant| parse_position(&variant.text).zip(parse_position(previous_variant)));
    positions.is_some_and(|(position, previous_position)| position.abs_diff(previous_position) > MAX_POSITION_OFFSET)
}

/// Returns the number that `cell` is, or the position of the locus or the variant with which it starts.
pub(super) fn parse_position(cell: &str) -> Option<u64> {
    if !cell.contains(':') && !PATTERNS.mention.is_match(cell) {
        return parse_formatted_number(cell);
    }
    parse_formatted_number(PATTERNS.locus_position.capture_group(&PATTERNS.assembly_statement.remove_matches(cell))?)
}

/// Among adjacent notes, only those of the highest priority count.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
enum Priority {
    #[default]
    Comment,
    Declaration,
    Coordinate,
}

/// Collects what the notes of a list state.
#[derive(Default)]
pub(super) struct Statements {
    pub query_assembly: String,
    pub expected: AssemblySet,
    /// The list names GRCh37 only as hg19, whose chrM has other positions.
    is_hg19: bool,
    list_names: AssemblySet,
    row_names: AssemblySet,
    block_names: AssemblySet,
    block_priority: Priority,
}

impl Statements {
    /// `assembly` is that of the query, if it is known.
    pub fn new(assembly: Option<&str>) -> Self {
        let query_assembly = assembly.unwrap_or_default().to_owned();
        Self { expected: AssemblySet::from_text(&query_assembly), query_assembly, ..Self::default() }
    }

    /// `text` is the whole file.
    pub fn detect_hg19(&mut self, text: &str) {
        self.is_hg19 = PATTERNS.hg19_name.is_match(text) && !PATTERNS.cambridge_assembly_name.is_match(text);
    }

    pub fn add_note(&mut self, text: &str) {
        self.add_names(Priority::Coordinate, AssemblySet::from_table(&RULES.contig_headers, text));
        let database = PATTERNS.bed_database.capture_group(text).unwrap_or_default();
        self.add_names(Priority::Declaration, AssemblySet::from_text(database));
        // The last name of a path is the file's own.
        let parts = text.rsplitn(if text.contains(' ') { 1 } else { MAX_PATH_DEPTH }, '/');
        let names = parts.map(AssemblySet::from_text).find(|names| !names.is_empty());
        let names = names.unwrap_or_else(|| AssemblySet::from_table(&RULES.accessions, text));
        let is_declaration = PATTERNS.assembly_declaration.is_match(text);
        self.add_names(if is_declaration { Priority::Declaration } else { Priority::Comment }, names);
    }

    /// Returns the text that describes the variants: their titles, and cells that are not the title of other data.
    pub fn add_titles(&mut self, layout: &Layout, titles: &[String]) -> String {
        let used_titles = layout.columns.join_cells(titles);
        self.add_names(Priority::Coordinate, AssemblySet::from_text(&used_titles));
        let is_heading = !layout.has_known_titles() || PATTERNS.assembly_sentence.is_match(&join_cells(titles));
        let is_note =
            |index: &usize| is_heading || *index >= layout.max_width || layout.has_role(*index, ColumnRole::Assembly);
        let note = join_cells((0..titles.len()).filter(is_note).map(|index| &titles[index]));
        self.add_note(&note);
        format!("{used_titles} {note}")
    }

    fn add_names(&mut self, priority: Priority, names: AssemblySet) {
        if !names.is_empty() && priority > self.block_priority {
            (self.block_priority, self.block_names) = (priority, names);
        } else if priority == self.block_priority {
            self.block_names = self.block_names | names;
        }
    }

    /// Ends the block of adjacent notes. `assemblies` also apply to rows that state none, as merged cells do.
    pub fn add_row(&mut self, assemblies: RowAssemblies) {
        self.row_names = self.row_names | assemblies.declared | assemblies.named;
        self.list_names = self.list_names | self.block_names;
        (self.block_priority, self.block_names) = Default::default();
    }

    /// The assembly cell, and the `heading` of a row that fills most titled cells, apply only to rows that state none.
    pub fn add_invalid_row(&mut self, layout: &Layout, row: &Row, heading: &str) {
        let used_text = layout.columns.join_cells(&row.cells);
        let first_cell = row.cells.iter().find(|cell| !cell.is_empty()).map_or("", String::as_str);
        let is_data = layout.title_count > 1
            && layout.delimiter != b' '
            && row.number > layout.titles.number
            && 2 * row.cells.iter().filter(|cell| !cell.is_empty()).count() > layout.title_count
            && !PATTERNS.comment.is_match(heading)
            && !PATTERNS.assembly_sentence.is_match(heading)
            && AssemblySet::from_text(&used_text).is_empty()
            && (AssemblySet::from_text(first_cell).is_empty() || PATTERNS.variant_data.is_match(&used_text));
        if is_data {
            self.row_names = self.row_names | AssemblySet::from_text(heading);
        } else {
            self.add_note(heading);
        }
        let footers = row.cells.iter().map(String::as_str).filter(|cell| PATTERNS.assembly_footer.is_match(cell));
        for cell in list_assembly_cells(layout, &row.cells).chain(footers) {
            self.row_names = self.row_names | AssemblySet::from_text(&format!("build {cell}"));
        }
    }

    /// Returns the text to append to `entry`, or `None` for several assemblies. Call it after all rows.
    pub fn build_suffix(&self, entry: &str, assemblies: RowAssemblies) -> Result<Option<String>, ListError> {
        let mut names = assemblies.declared;
        if names.is_empty() {
            let candidates = [self.check_list_names()? | assemblies.named, assemblies.mentioned, self.row_names];
            names = candidates.into_iter().find(|names| !names.is_empty()).unwrap_or_default();
        }
        Ok(names.list_names().at_most_one().ok().map(|name| match name {
            Some("GRCh37") if self.is_hg19 && PATTERNS.hg19_mitochondrial_variant.is_match(entry) => " (hg19)".into(),
            Some(name) if !self.is_expected(names) => format!(" ({name})"),
            _ => String::new(),
        }))
    }

    fn is_expected(&self, names: AssemblySet) -> bool {
        self.expected | names == self.expected
    }

    fn check_list_names(&self) -> Result<AssemblySet, ListError> {
        let names = self.list_names | self.block_names;
        let mut stated_names = names.list_names();
        match (stated_names.next(), stated_names.next(), self.expected.list_names().next()) {
            (Some(first), Some(second), _) => Err(ListError::AmbiguousAssembly(first, second)),
            (Some(stated), _, Some(expected)) if !self.is_expected(names) => {
                Err(ListError::OtherAssembly(AssemblyConflict { stated, expected }))
            }
            _ => Ok(names),
        }
    }
}
