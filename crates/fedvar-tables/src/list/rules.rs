//! The patterns and messages of `rules.json`, which the Python package and the page also embed.

use std::collections::HashMap;
use std::fmt::Display;
use std::sync::LazyLock;

use fedvar_genome::text::abbreviate_text;
use regex::{Captures, Regex};
use serde::Deserialize;

use super::cells::{ColumnRole, Spelling};

const SOURCE: &str = include_str!("../../../../clients/python/src/fedvar/lists/rules.json");

pub(super) static RULES: LazyLock<Rules> = LazyLock::new(|| serde_json::from_str(SOURCE).expect("the rules are valid"));
pub(super) static PATTERNS: LazyLock<&Patterns> = LazyLock::new(|| &RULES.patterns);
static TEMPLATES: LazyLock<Templates> = LazyLock::new(|| serde_json::from_str(SOURCE).expect("the rules are valid"));
static FRAGMENT_NAME: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"\{([a-z_]+)\}").expect("the pattern is valid"));

#[derive(Deserialize)]
struct Templates {
    fragments: HashMap<String, String>,
    messages: HashMap<String, String>,
}

#[derive(Deserialize)]
pub(super) struct Rules {
    patterns: Patterns,
    pub replacements: Vec<(Pattern, String)>,
    pub spellings: Vec<(Spelling, Pattern)>,
    pub titles: Vec<(ColumnRole, Pattern)>,
    pub assemblies: Vec<(String, Pattern)>,
    pub accessions: Vec<(String, Pattern)>,
    pub contig_headers: Vec<(String, Pattern)>,
    pub mitochondrial_headers: Vec<(String, Pattern)>,
}

#[derive(Deserialize)]
pub(super) struct Patterns {
    pub alias_title: Pattern,
    pub alternate: Pattern,
    pub answer_titles: Pattern,
    pub assembly_cell: Pattern,
    pub assembly_declaration: Pattern,
    pub assembly_footer: Pattern,
    pub assembly_sentence: Pattern,
    pub assembly_statement: Pattern,
    pub assembly_value: Pattern,
    pub autosome_number: Pattern,
    pub base_unit_text: Pattern,
    pub bed_database: Pattern,
    pub bed_numbered_name: Pattern,
    pub cambridge_assembly_name: Pattern,
    pub change: Pattern,
    pub command_line: Pattern,
    pub comment: Pattern,
    pub contig: Pattern,
    pub count_title: Pattern,
    pub cytoband_name: Pattern,
    pub digit: Pattern,
    pub distinct_assembly: Pattern,
    pub embedded_change: Pattern,
    pub empty_allele: Pattern,
    pub ensembl_transcript: Pattern,
    pub extent_title: Pattern,
    pub extent_value: Pattern,
    pub field_definition: Pattern,
    pub foreign_accession: Pattern,
    pub gene: Pattern,
    pub gene_before_change: Pattern,
    pub gene_identifier: Pattern,
    pub gene_with_transcript: Pattern,
    pub grch_name: Pattern,
    pub hg19_mitochondrial_variant: Pattern,
    pub hg19_name: Pattern,
    pub identifier_title: Pattern,
    pub info_end: Pattern,
    pub info_length: Pattern,
    pub intronic_bases: Pattern,
    pub irregular_text: Pattern,
    pub leading_gene: Pattern,
    pub leading_words: Pattern,
    /// A substitution such as `IVS8-1G>C` or `1717-1G>A`. Captures its bases.
    pub legacy_intronic_name: Pattern,
    pub locus_position: Pattern,
    pub maf_refseq_title: Pattern,
    pub maf_transcript_title: Pattern,
    pub marker_title: Pattern,
    pub mention: Pattern,
    pub metadata: Pattern,
    pub missing_value: Pattern,
    pub mitochondrial_change: Pattern,
    pub mitochondrial_contig: Pattern,
    pub mitochondrial_variant: Pattern,
    pub non_alphanumeric: Pattern,
    pub non_letter: Pattern,
    pub numbering_origin: Pattern,
    pub one_based: Pattern,
    /// Two titles, separated by a tab, that name different parents.
    pub parent_titles: Pattern,
    pub person_identifier: Pattern,
    pub person_title: Pattern,
    pub placeholder_allele: Pattern,
    pub plain_bases: Pattern,
    pub protein: Pattern,
    pub reference: Pattern,
    pub reference_block: Pattern,
    pub single_base_variant: Pattern,
    pub spanless_allele: Pattern,
    pub species_name: Pattern,
    pub spelling_details: Pattern,
    pub spreadsheet_error: Pattern,
    pub stated_allele: Pattern,
    pub stated_bases: Pattern,
    pub structural_allele: Pattern,
    pub substitution_bases: Pattern,
    pub surplus_allele: Pattern,
    pub symbolic_position: Pattern,
    pub title_details: Pattern,
    pub transcript: Pattern,
    pub transcript_cell: Pattern,
    pub transcript_mention: Pattern,
    pub transcript_with_change: Pattern,
    pub transcript_with_position: Pattern,
    pub unlocated_text: Pattern,
    pub variant_comment: Pattern,
    pub variant_data: Pattern,
    pub vcf_length_title: Pattern,
    pub vcf_position_title: Pattern,
    pub vcf_titles: Pattern,
    pub word_before_transcript: Pattern,
    pub zero_based: Pattern,
    pub zero_based_cell: Pattern,
}

/// A regular expression that ignores case.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub(super) struct Pattern(Regex);

impl TryFrom<String> for Pattern {
    type Error = regex::Error;

    fn try_from(source: String) -> Result<Self, Self::Error> {
        Regex::new(&format!("(?i){}", expand_fragments(&source))).map(Self)
    }
}

impl Pattern {
    pub fn is_match(&self, text: &str) -> bool {
        self.0.is_match(text)
    }

    pub fn replace_matches(&self, text: &str, replacement: &str) -> String {
        self.0.replace_all(text, replacement).into_owned()
    }

    pub fn remove_matches(&self, text: &str) -> String {
        self.replace_matches(text, "")
    }

    pub fn capture_group<'a>(&self, text: &'a str) -> Option<&'a str> {
        Some(self.0.captures(text)?.get(1)?.as_str())
    }

    pub fn find_matches<'a>(&self, text: &'a str) -> impl Iterator<Item = &'a str> {
        self.0.find_iter(text).map(|found| found.as_str())
    }
}

fn expand_fragments(source: &str) -> String {
    FRAGMENT_NAME.replace_all(source, |name: &Captures| expand_fragments(&TEMPLATES.fragments[&name[1]])).into_owned()
}

pub(super) fn format_message(name: &str, values: &[&dyn Display]) -> String {
    values.iter().enumerate().fold(TEMPLATES.messages[name].clone(), |message, (index, value)| {
        message.replace(&format!("{{{index}}}"), &abbreviate_text(&value.to_string()))
    })
}
