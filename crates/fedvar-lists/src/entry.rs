//! Builds the entries of one row: the queried notation, and each other one for the query to compare with it.

use fedvar_syntax::number::parse_formatted_number;
use fedvar_syntax::row_error::RowError;
use fedvar_syntax::{MAX_OTHER_SPELLING_COUNT, OTHER_SPELLING_PREFIX};
use itertools::Itertools;

use crate::alleles::StatedAlleles;
use crate::assembly::AssemblySet;
use crate::coordinates::{add_end, build_location, build_notations};
use crate::layout::{Column, Layout};
use crate::names::NameLookup;
use crate::notation::{MENTION, Notation, NotationKind};
use crate::pattern::declare_patterns;
use crate::role::Role;
use crate::row::{Row, is_missing};
use crate::transcript::ListTranscripts;

declare_patterns! {
    IDENTIFIER = "^{identifier}$";
}

pub(crate) struct EntryBuilder<'a> {
    pub layout: &'a Layout,
    pub names: NameLookup<'a>,
    pub transcripts: ListTranscripts,
    /// The assembly of the query, if it is known.
    pub expected: AssemblySet,
    pub mitochondrial_accession: Option<&'static str>,
}

pub(crate) struct RowEntries {
    /// One for each ALT allele.
    pub queried: Vec<Notation>,
    /// The other notations, as each entry ends with them.
    pub suffix: String,
}

impl EntryBuilder<'_> {
    pub fn build_entries(&self, row: &Row) -> Result<RowEntries, RowError> {
        let layout = self.layout;
        if row.cells.len() > layout.columns.len() {
            return Err(RowError::SurplusCells);
        }
        // Two ditto marks quote the rows between them.
        if row.lines.iter().filter(|line| layout.has_variant(line)).nth(1).is_some() {
            return Err(RowError::SeveralVariants);
        }
        let alleles = StatedAlleles::read(layout, row)?;
        let (queried_index, queried) = match self.find_queried_cell(row)? {
            Some((index, notation)) => (Some(index), vec![self.complete_queried(row, index, notation, &alleles)?]),
            None => (None, build_notations(layout, row, self.mitochondrial_accession)?),
        };
        let Some(first) = queried.first() else { return Ok(RowEntries { queried, suffix: String::new() }) };
        if !first.contig.is_empty() && !self.names.has_contig(&first.contig) {
            return Err(RowError::UnknownContig);
        }
        if first.kind != NotationKind::Identifier && !queried.iter().any(|notation| alleles.can_describe(notation)) {
            return Err(RowError::OtherAlleles);
        }
        let mut others = Vec::from_iter(first.attachment.clone());
        for (_, (column, cell)) in layout.list_cells(row).enumerate().filter(|(index, _)| Some(*index) != queried_index)
        {
            for notation in list_compared_notations(column, cell, &queried)? {
                // Only an rsID can describe all alleles of a site.
                if queried.len() > 1 && notation.kind != NotationKind::Identifier {
                    return Err(RowError::SeveralVariants);
                }
                others.extend(self.format_compared(row, column, notation, first));
            }
        }
        let location = build_location(layout, row)?;
        others.extend(location.filter(|location| self.can_resolve(location, first)).map(|location| location.text));
        let others = others.into_iter().filter(|text| *text != first.text).unique().collect_vec();
        if others.len() > MAX_OTHER_SPELLING_COUNT {
            return Err(RowError::SeveralVariants);
        }
        Ok(RowEntries { suffix: others.iter().flat_map(|text| [OTHER_SPELLING_PREFIX, text]).collect(), queried })
    }

    /// Returns the index and the notation of the queried cell, or `None` if the row's fields are queried.
    fn find_queried_cell(&self, row: &Row) -> Result<Option<(usize, Notation)>, RowError> {
        // A line that was added to a table can be a whole variant.
        if !row.has_delimiter
            && self
                .layout
                .columns
                .first()
                .is_some_and(|column| !column.is_ignored() && column.role != Some(Role::Lifted))
            && let Some(notation) = Notation::parse_variant(&row.text)
        {
            return Ok(Some((0, notation)));
        }
        if self.layout.has_fields {
            return Ok(None);
        }
        let index = self.layout.variant_indexes.iter().copied().find(|&index| !is_missing(row.get_cell(index)));
        let notation = index.and_then(|index| Notation::parse_variant(row.get_cell(index)));
        index.zip(notation).map(Some).ok_or(RowError::NoVariant)
    }

    /// Adds what the row's other columns state: the alleles of an rsID, the transcript of a change, or an end.
    fn complete_queried(
        &self,
        row: &Row,
        index: usize,
        mut notation: Notation,
        alleles: &StatedAlleles,
    ) -> Result<Notation, RowError> {
        notation.text = match notation.kind {
            NotationKind::Identifier => alleles.add_to_identifier(&notation.text)?,
            NotationKind::Fields => add_end(self.layout, row, notation.text)?,
            _ if notation.is_change() => {
                let text = self.format_queried_change(row, &self.layout.columns[index], &notation.text)?;
                append_protein_change(text, notation.attachment.take())
            }
            _ => notation.text,
        };
        Ok(notation)
    }

    /// Returns nothing for a notation that the assembly of `queried` cannot resolve.
    fn format_compared(&self, row: &Row, column: &Column, notation: Notation, queried: &Notation) -> Vec<String> {
        if notation.is_change() {
            let text = self.format_compared_change(row, column, &notation.text);
            return vec![append_protein_change(text, notation.attachment)];
        }
        if !notation.contig.is_empty() && !self.can_resolve(&notation, queried) {
            return Vec::new();
        }
        [notation.text].into_iter().chain(notation.attachment).collect()
    }

    /// Returns whether the contig of `notation` is one of the assembly of `queried`.
    fn can_resolve(&self, notation: &Notation, queried: &Notation) -> bool {
        let find_assemblies = |notation: &Notation| notation.assemblies | AssemblySet::from_accession(&notation.contig);
        let (stated, own) = (find_assemblies(notation), find_assemblies(queried).or(self.expected));
        (stated.is_empty() || stated == own) && self.names.has_contig(&notation.contig)
    }
}

/// A protein change stays with the change of its cell, because both are on one transcript.
fn append_protein_change(text: String, protein_change: Option<String>) -> String {
    protein_change.into_iter().fold(text, |text, change| format!("{text} ({change})"))
}

fn list_compared_notations(column: &Column, cell: &str, queried: &[Notation]) -> Result<Vec<Notation>, RowError> {
    let create_identifier = |text: &str| Notation::new(NotationKind::Identifier, text);
    match column.role {
        _ if cell.is_empty() => Ok(Vec::new()),
        Some(Role::Variant | Role::Protein) => Notation::parse_all(cell),
        Some(Role::RsNumber) => match parse_formatted_number(cell) {
            Some(number) => Ok(vec![create_identifier(&format!("rs{number}"))]),
            None => Notation::parse_all(cell),
        },
        // VCF does not say to which of several alleles an ID belongs.
        Some(Role::Id) if queried.len() == 1 => {
            Ok(cell.split([';', ',']).filter(|id| IDENTIFIER.is_match(id)).map(create_identifier).collect())
        }
        Some(Role::Gene | Role::Transcript | Role::End | Role::Length | Role::Svlen)
            if MENTION.is_match(cell) || cell.contains("p.") =>
        {
            Notation::parse_all(cell)
        }
        _ => Ok(Vec::new()),
    }
}
