//! Collects a list's entries, and gives each the assembly that the list or its row states.

use fedvar_syntax::row_error::RowError;
use itertools::Itertools;

use crate::assembly::AssemblySet;
use crate::layout::Layout;
use crate::notation::{Notation, NotationKind, parse_position};
use crate::notes::{Notes, names_only_hg19};
use crate::pattern::declare_patterns;
use crate::role::Role;
use crate::row::Row;
use crate::{ListError, ListLimits, ListParser, ListText, TargetList};

/// The notations of one indel differ in their position.
pub(crate) const MAX_POSITION_OFFSET: u64 = 100;

declare_patterns! {
    pub(crate) ASSEMBLY_CELL = "^[(\\[]?{assemblies}(?: [(]{assembly})?[)\\]]?$";
    /// Unlike `B37`, such a word names no sample.
    DISTINCT_ASSEMBLY = "grc[hm]|hg ?[13]|hs3[78]|chm13|build|ncbi|assembly|gc[af]_";
    SPECIES = "^(?:human|homo.?sapiens|primary.?assembly)$";
    PERSON_IDENTIFIER = "^hg ?3[67]$";
    SUBSTITUTION = "[0-9](?: (?:[.]|rs[0-9]+) )?{separator}*[acgt]{separator}+[acgt]$";
    MITOCHONDRIAL_VARIANT = "^(?:(?:chr)?mt?|nc_012920){after}";
    HG19_MITOCHONDRIAL_VARIANT = "^chrm{separator}+(?:g[.] ?)?[0-9]";
}

#[derive(Clone, Copy, Default)]
pub(crate) struct RowAssemblies {
    /// From the variant's cell or an assembly column. They replace the list's.
    declared: AssemblySet,
    /// From other cells that hold only an assembly. They must agree with the list's.
    named: AssemblySet,
    /// From free text, and from the title of a cell with the row's position. They count if nothing else states one.
    mentioned: AssemblySet,
    /// From the title of a cell near the row's indel. They count if another row has exactly its position there.
    nearby: AssemblySet,
}

impl RowAssemblies {
    /// `cell` is under the title of a column of assemblies.
    pub fn declare_assembly(&mut self, cell: &str) {
        self.declared |= parse_assembly_cell(cell);
    }

    pub fn scan_cell(&mut self, cell: &str) {
        let is_distinct = DISTINCT_ASSEMBLY.is_match(cell);
        if ASSEMBLY_CELL.is_match(cell) && (is_distinct || !cell.contains(char::is_uppercase)) {
            self.named |= AssemblySet::from_text(cell);
        } else if is_distinct {
            self.mentioned |= AssemblySet::from_text(cell);
        }
    }
}

pub(crate) struct Statements<'a> {
    query_assembly: &'a str,
    pub expected: AssemblySet,
    /// The list names GRCh37 only as hg19, whose chrM has other positions.
    is_hg19: bool,
    pub notes: Notes,
    /// From the cells of any row. They apply to the rows that state none, as merged cells do.
    shared: AssemblySet,
    /// The assemblies under whose title some row has its own position.
    matched: AssemblySet,
    /// The assemblies under whose title some row has another position than its own.
    lifted: AssemblySet,
    /// The first column whose position near an indel can be that indel's own, and the assemblies of its title.
    nearby_column: Option<(String, AssemblySet)>,
    list: TargetList,
    /// For each entry; `None` for an invalid row.
    assemblies: Vec<Option<RowAssemblies>>,
    entry_size: u64,
    limits: ListLimits,
}

impl<'a> Statements<'a> {
    pub fn new(parser: &'a ListParser, text: &ListText) -> Self {
        let query_assembly = parser.assembly.as_deref().unwrap_or_default();
        Self {
            query_assembly,
            expected: AssemblySet::from_text(query_assembly),
            is_hg19: names_only_hg19(&text.content),
            notes: Notes::default(),
            shared: AssemblySet::default(),
            matched: AssemblySet::default(),
            lifted: AssemblySet::default(),
            nearby_column: None,
            list: TargetList::default(),
            assemblies: Vec::new(),
            entry_size: 0,
            limits: text.limits,
        }
    }

    /// What an invalid row of the table states applies only to the rows that state nothing.
    pub fn add_invalid_row(&mut self, layout: &Layout, row: &Row) {
        for (index, cell) in row.cells.iter().enumerate() {
            match layout.columns.get(index).and_then(|column| column.role) {
                Some(Role::Ignore | Role::Lifted) => {}
                Some(Role::Assembly) => self.shared |= parse_assembly_cell(cell),
                // The assembly after a position is that position's own.
                _ if parse_position(cell).is_some() => {}
                _ => self.shared |= AssemblySet::from_text(cell),
            }
        }
    }

    /// Returns what `row` states about the assembly of its `queried` notation.
    pub fn read_row(&mut self, layout: &Layout, row: &Row, queried: &Notation) -> Result<RowAssemblies, RowError> {
        let mut declared = queried.assemblies;
        for cell in layout.list_values(row, Role::Assembly) {
            let stated = parse_assembly_cell(cell);
            if stated.is_empty() && !SPECIES.is_match(cell) && !cell.eq_ignore_ascii_case(self.query_assembly) {
                return Err(RowError::UnknownAssembly);
            }
            declared |= stated;
            self.shared |= stated;
        }
        // The query refuses an accession of another assembly.
        declared = declared.or(AssemblySet::from_accession(&queried.contig) & self.expected);
        if declared.is_empty() {
            return Ok(self.scan_other_cells(layout, row, queried));
        }
        let titled = (0..layout.columns.len()).filter(|&index| layout.is_queried(index));
        declared = titled.fold(declared, |declared, index| declared | layout.columns[index].assemblies);
        Ok(RowAssemblies { declared, ..RowAssemblies::default() })
    }

    /// The assembly of a cell with another position than that of `queried`, such as a lifted one, does not count.
    fn scan_other_cells(&mut self, layout: &Layout, row: &Row, queried: &Notation) -> RowAssemblies {
        let own_position = std::cell::LazyCell::new(|| parse_position(&queried.text));
        let (mut assemblies, mut exact, mut adjacent) =
            (RowAssemblies::default(), AssemblySet::default(), AssemblySet::default());
        for (index, (column, cell)) in layout.list_cells(row).enumerate() {
            let is_person = PERSON_IDENTIFIER.is_match(cell) && column.identifies_people();
            if is_person || layout.is_queried(index) || matches!(column.role, Some(Role::Ignore | Role::Id)) {
                continue;
            }
            let mut own = RowAssemblies::default();
            own.scan_cell(cell);
            own.mentioned |= AssemblySet::from_accession(cell.split(':').next().unwrap_or_default());
            // GRCh37 and GRCh38 have the same mitochondrial sequence, unlike hg19.
            let is_shared =
                || column.title.to_ascii_lowercase().contains("grch") && MITOCHONDRIAL_VARIANT.is_match(&queried.text);
            let titled =
                Some(column.assemblies).filter(|titled| !titled.is_empty() && !is_shared()).unwrap_or_default();
            let stated = own.mentioned | titled;
            let positions = (!stated.is_empty()).then(|| parse_position(cell).zip(*own_position)).flatten();
            let Some((position, own_position)) = positions else {
                assemblies.named |= own.named;
                assemblies.mentioned |= own.mentioned;
                continue;
            };
            let is_indel = !SUBSTITUTION.is_match(&queried.text);
            // SPDI and a column of starts can be 0-based, and the position of an indel can be that of its anchor base.
            let can_differ = is_indel || column.normalized_title.contains("start") || !own.mentioned.is_empty();
            match position.abs_diff(own_position) {
                0 => exact |= stated,
                _ if queried.text.ends_with(&format!("={position}")) => exact |= stated,
                1 if can_differ => adjacent |= stated,
                ..=MAX_POSITION_OFFSET if is_indel => {
                    assemblies.nearby |= stated;
                    if !column.is_explicit && stated != self.expected {
                        self.nearby_column.get_or_insert_with(|| (layout.name_column(index), stated));
                    }
                }
                _ => self.lifted |= stated,
            }
        }
        // A position can be equal on several assemblies.
        let matched = (exact & self.expected).or(exact).or(adjacent);
        self.matched |= matched;
        assemblies.mentioned |= matched;
        if queried.kind < NotationKind::Genomic {
            (assemblies.mentioned, assemblies.nearby) = Default::default();
        }
        assemblies
    }

    /// `assemblies` is `None` for an invalid row. A valid one ends the block of adjacent notes.
    pub fn push_entry(
        &mut self,
        entry: String,
        row_number: u64,
        assemblies: Option<RowAssemblies>,
    ) -> Result<(), ListError> {
        self.entry_size += entry.len() as u64;
        if self.entry_size > self.limits.size || self.list.entries.len() == self.limits.entry_count {
            return Err(ListError::TooLarge(self.limits));
        }
        if let Some(assemblies) = assemblies {
            self.shared |= assemblies.named;
            self.notes.finish_block();
        }
        self.list.entries.push(entry);
        self.list.row_numbers.push(row_number);
        self.assemblies.push(assemblies);
        Ok(())
    }

    /// `handle_error` takes the number of a row for which several assemblies are stated, and returns its entry.
    pub fn build_list(
        mut self,
        handle_error: fn(u64, RowError) -> Result<String, ListError>,
    ) -> Result<TargetList, ListError> {
        let mut list = std::mem::take(&mut self.list);
        for ((entry, &row_number), row) in list.entries.iter_mut().zip(&list.row_numbers).zip(&self.assemblies) {
            let Some(row) = row else { continue };
            let stated = match row.declared.is_empty() {
                true => {
                    (self.check_notes()? | row.named).or(row.mentioned).or(row.nearby & self.matched).or(self.shared)
                }
                false => row.declared,
            };
            if stated.is_empty() && !row.nearby.is_empty() {
                self.check_nearby_column()?;
            }
            match stated.list_names().at_most_one() {
                Ok(Some("GRCh37")) if self.is_hg19 && HG19_MITOCHONDRIAL_VARIANT.is_match(entry) => *entry += " (hg19)",
                Ok(Some(name)) if stated != self.expected => *entry += &format!(" ({name})"),
                Ok(_) => {}
                Err(_) => *entry = handle_error(row_number, RowError::SeveralAssemblies)?,
            }
        }
        if list.entries.is_empty() { Err(ListError::Empty) } else { Ok(list) }
    }

    /// Refuses a list in which no row shows whether a titled position is the variant's own, or a lifted one.
    fn check_nearby_column(&self) -> Result<(), ListError> {
        match &self.nearby_column {
            Some((name, assemblies)) if (*assemblies & self.lifted).is_empty() => {
                Err(ListError::AmbiguousLift(name.clone()))
            }
            _ => Ok(()),
        }
    }

    fn check_notes(&self) -> Result<AssemblySet, ListError> {
        let noted = self.notes.find_assembly()?;
        match noted.list_names().next().zip(self.expected.list_names().next()) {
            Some((stated, expected)) if stated != expected => Err(ListError::OtherAssembly { stated, expected }),
            _ => Ok(noted),
        }
    }
}

fn parse_assembly_cell(cell: &str) -> AssemblySet {
    AssemblySet::from_text(&format!("build {cell}"))
}
