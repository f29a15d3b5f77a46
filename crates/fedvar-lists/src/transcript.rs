//! The transcript or the gene of a `c.` or `n.` change.

use std::collections::BTreeSet;

use fedvar_syntax::row_error::RowError;
use itertools::Itertools;

use crate::entry::EntryBuilder;
use crate::layout::{Column, Layout};
use crate::notation::{Notation, is_variant_like};
use crate::pattern::declare_patterns;
use crate::role::Role;
use crate::row::{Row, read_rows};

/// Bounds the time for each row.
const MAX_NOTED_TRANSCRIPT_COUNT: usize = 1000;

declare_patterns! {
    TRANSCRIPT = "{transcript}";
    /// Also matches a misspelled transcript.
    TRANSCRIPT_MENTION = "{transcript}|(?:nm|enst)[ _-]*[0-9]{5}|(?:isoform|transcript variant) [a-z0-9]+";
    TRANSCRIPT_CELL = "^(?:{gene}{name_separator})?({transcript})(?:{name_separator}(?:{gene}|mane select))?[)]?$";
    NOTED_TRANSCRIPT = "(?:(?-i:([A-Z][A-Z0-9-]{0,30}))[ :(]{1,3})?({transcript})";
    WHOLE_CHANGE = "{transcript}{name_separator}(?:(?-i:[A-Z]){gene}{name_separator})?[cn]{edit}";
    NUMBERING_ORIGIN = "(?:c[.]1|p[.]met1)(?: (?:is|being|corresponds) | ?=)";
    CHANGE_ON_TRANSCRIPT = "^(?:({gene}){name_separator})??((?:{accession}{name_separator})?({transcript}){name_separator}\
        (?:({gene}){name_separator})?([cn][.].*))$";
    CHANGE_ON_GENE = "^(?:({gene}){name_separator})??([cn][.].*)$";
}

/// The parts of a change's text. A missing one is empty.
#[derive(Default)]
struct Change<'a> {
    /// A word beside the transcript or the edit, which can also name a person.
    gene: &'a str,
    transcript: &'a str,
    edit: &'a str,
    /// The text without a word before the transcript.
    text: &'a str,
    is_gene_in_text: bool,
}

impl<'a> Change<'a> {
    fn split(text: &'a str) -> Self {
        if let Some([word, text, transcript, gene, edit]) = CHANGE_ON_TRANSCRIPT.capture_groups(text) {
            let is_gene_in_text = !gene.is_empty();
            return Self { gene: if is_gene_in_text { gene } else { word }, transcript, edit, text, is_gene_in_text };
        }
        let [gene, edit] = CHANGE_ON_GENE.capture_groups(text).unwrap_or_default();
        Self { gene, edit, text, is_gene_in_text: !gene.is_empty(), ..Self::default() }
    }
}

/// What the whole list states about the transcripts of rows that have only a gene.
#[derive(Default)]
pub(crate) struct ListTranscripts {
    /// The transcripts of titles, headings and comments, each after its gene or an empty text.
    noted: BTreeSet<(String, String)>,
    /// The genes, in upper case, of the rows that have a transcript.
    genes_with_transcript: BTreeSet<String>,
    /// A transcript can be that of any gene: it is misspelled, is in a note about a variant, or its row has no gene.
    is_uncertain: bool,
}

impl ListTranscripts {
    pub fn collect(layout: &Layout, content: &str) -> Self {
        let mut transcripts = Self::default();
        if layout.variant_indexes.is_empty() || !TRANSCRIPT_MENTION.is_match(content) {
            return transcripts;
        }
        for row in read_rows(content, layout.delimiter).map_while(Result::ok) {
            match TRANSCRIPT_MENTION.is_match(&row.text) {
                true if layout.is_data_row(&row) => transcripts.add_row(layout, &row),
                true => transcripts.add_note(layout, &row),
                false => {}
            }
        }
        transcripts
    }

    fn add_note(&mut self, layout: &Layout, row: &Row) {
        if row.number > layout.titles.number
            && layout.list_values(row, Role::Transcript).any(|cell| TRANSCRIPT_CELL.is_match(cell))
        {
            return self.add_row(layout, row);
        }
        let text = NUMBERING_ORIGIN.remove_matches(&row.text);
        let (is_about_variant, text) = (is_variant_like(&text), WHOLE_CHANGE.remove_matches(&text));
        self.is_uncertain |= is_about_variant && TRANSCRIPT_MENTION.is_match(&text)
            || TRANSCRIPT_MENTION.is_match(&TRANSCRIPT.remove_matches(&text))
            || self.noted.len() == MAX_NOTED_TRANSCRIPT_COUNT;
        let pairs = NOTED_TRANSCRIPT.find_matches(&text).filter_map(|pair| NOTED_TRANSCRIPT.capture_groups(pair));
        let pairs = pairs.take(MAX_NOTED_TRANSCRIPT_COUNT - self.noted.len());
        self.noted.extend(pairs.map(|[gene, transcript]| (gene.into(), transcript.into())));
    }

    fn add_row(&mut self, layout: &Layout, row: &Row) {
        // The query compares the entries of a list of lines with each other.
        if row.cells.len() == 1 && Notation::parse_variant(&row.text).is_some() {
            return;
        }
        let has_transcript =
            |(column, cell): (&Column, &str)| column.role != Some(Role::Ignore) && TRANSCRIPT_MENTION.is_match(cell);
        if layout.list_cells(row).any(has_transcript) {
            let own_genes = layout.list_values(row, Role::Variant).map(|cell| Change::split(cell).gene);
            let genes =
                own_genes.filter(|gene| !gene.is_empty()).chain(layout.list_values(row, Role::Gene)).collect_vec();
            self.is_uncertain |= genes.is_empty();
            self.genes_with_transcript.extend(genes.into_iter().map(str::to_ascii_uppercase));
        }
    }

    /// Returns the transcripts that notes give `gene`, or else all of their transcripts.
    fn list_noted(&self, gene: Option<&str>) -> Vec<&str> {
        let is_own = |noted_gene: &str| gene.is_some_and(|gene| gene.eq_ignore_ascii_case(noted_gene));
        let has_own = self.noted.iter().any(|(gene, _)| is_own(gene));
        let noted = self.noted.iter().filter(|(gene, _)| !has_own || gene.is_empty() || is_own(gene));
        noted.map(|(_, transcript)| transcript.as_str()).collect()
    }
}

impl EntryBuilder<'_> {
    /// Returns the change `text` of `column` on the transcript that is stated for it, or else on its gene.
    pub fn format_queried_change(&self, row: &Row, column: &Column, text: &str) -> Result<String, RowError> {
        let change = Change::split(text);
        let mut stated = self.list_column_transcripts(row, &change)?;
        if !change.transcript.is_empty() {
            let transcript = select_transcript(&[vec![change.transcript], stated].concat())?;
            return Ok(match change.is_gene_in_text && !self.names.has_gene(change.gene) {
                true => format!("{transcript}:{}", change.edit),
                false => change.text.replacen(change.transcript, transcript, 1),
            });
        }
        let gene = self.find_gene(row, change.gene);
        stated.extend(TRANSCRIPT_MENTION.find_matches(&column.title));
        if stated.is_empty() {
            stated = self.list_other_transcripts(row)?;
        }
        if stated.is_empty() {
            let transcripts = &self.transcripts;
            let has_other_row =
                gene.is_ok_and(|gene| transcripts.genes_with_transcript.contains(&gene.to_ascii_uppercase()));
            if transcripts.is_uncertain || has_other_row {
                return Err(RowError::InvalidTranscript);
            }
            stated = transcripts.list_noted(gene.ok());
        }
        match gene {
            _ if stated.is_empty() && change.is_gene_in_text => gene.map(|_| text.into()),
            _ if stated.is_empty() => Ok(format!("{}:{}", gene?, change.edit)),
            Ok(gene) if !is_gene_identifier(gene) => {
                Ok(format!("{}({gene}):{}", select_transcript(&stated)?, change.edit))
            }
            _ => Ok(format!("{}:{}", select_transcript(&stated)?, change.edit)),
        }
    }

    /// Without a certain transcript, the query compares the change on those of its gene, or on all at the variant.
    pub fn format_compared_change(&self, row: &Row, column: &Column, text: &str) -> String {
        self.format_queried_change(row, column, text).unwrap_or_else(|_| {
            let change = Change::split(text);
            let name = match change.transcript {
                "" => self.find_gene(row, change.gene).or_else(|_| self.find_gene(row, "")),
                transcript => Ok(transcript),
            };
            name.into_iter().chain([change.edit]).join(":")
        })
    }

    /// Returns `own_gene`, or without it the one gene of the row's columns, if the assembly has it.
    fn find_gene<'a>(&'a self, row: &'a Row, own_gene: &'a str) -> Result<&'a str, RowError> {
        let words =
            if own_gene.is_empty() { self.layout.list_values(row, Role::Gene).collect() } else { vec![own_gene] };
        let genes = words.iter().copied().filter(|word| self.names.has_gene(word)).unique();
        match genes.min_set_by_key(|gene| is_gene_identifier(gene))[..] {
            [gene] => Ok(gene),
            [] if !words.is_empty() => Err(RowError::UnknownGene),
            _ => Err(RowError::InvalidTranscript),
        }
    }

    /// Returns the transcripts of the columns with [`Role::Transcript`] that can be that of `change`.
    fn list_column_transcripts<'a>(&'a self, row: &'a Row, change: &Change<'a>) -> Result<Vec<&'a str>, RowError> {
        let cells = self.layout.list_values(row, Role::Transcript);
        // In a MAF file, a change is on the transcript of `Transcript_ID`, and `RefSeq` has its cross-references.
        let maf_cell = self.layout.list_cells(row).find(|(column, cell)| {
            column.title == "Transcript_ID" && column.role == Some(Role::Transcript) && cell.starts_with("ENS")
        });
        let own = if change.transcript.is_empty() { maf_cell.map_or("", |(_, cell)| cell) } else { change.transcript };
        if own.is_empty() {
            return cells.map(|cell| find_cell_transcript(cell).ok_or(RowError::InvalidTranscript)).collect();
        }
        // RefSeq and Ensembl name one transcript differently.
        let names = cells
            .filter_map(find_cell_transcript)
            .filter(|name| name[..2].eq_ignore_ascii_case(&own[..2]))
            .collect_vec();
        if names.is_empty() && change.transcript.is_empty() { Err(RowError::InvalidTranscript) } else { Ok(names) }
    }

    /// Returns the transcripts of the row's other notations and of its columns without a role.
    fn list_other_transcripts<'a>(&'a self, row: &'a Row) -> Result<Vec<&'a str>, RowError> {
        let cells = self.layout.list_cells(row).filter(|(column, _)| column.role != Some(Role::Ignore));
        let cells = cells.filter(|(_, cell)| TRANSCRIPT_MENTION.is_match(cell));
        cells.map(|(_, cell)| find_cell_transcript(cell).ok_or(RowError::InvalidTranscript)).collect()
    }
}

fn is_gene_identifier(gene: &str) -> bool {
    gene.contains(':') || gene.starts_with("ENS") && gene.len() > 12
}

fn find_cell_transcript(cell: &str) -> Option<&str> {
    TRANSCRIPT_CELL
        .capture_group(cell)
        .or_else(|| Notation::parse_variant(cell).and(TRANSCRIPT.find_matches(cell).next()))
}

/// Returns the one transcript of `names`, with its version if any has one.
fn select_transcript<'a>(names: &[&'a str]) -> Result<&'a str, RowError> {
    let longest = names.iter().rev().copied().max_by_key(|name| name.len()).unwrap_or_default();
    if !TRANSCRIPT.is_match(longest) {
        return Err(RowError::InvalidTranscript);
    }
    let accession = longest.split('.').next().unwrap_or_default();
    let is_equal = |name: &&str| name.eq_ignore_ascii_case(longest) || name.eq_ignore_ascii_case(accession);
    names.iter().all(is_equal).then_some(longest).ok_or(RowError::SeveralTranscripts)
}
