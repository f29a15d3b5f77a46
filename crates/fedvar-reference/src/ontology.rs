//! Reads the terms of an OBO file.

use std::fs::File;
use std::io::BufReader;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use fastobo::ast::{Frame, TermClause, TermFrame};
use fastobo::parser::SequentialParser;
use fedvar_people::{Ontology, TermDefinition};
use fedvar_protocol::Digest;

pub(crate) struct OntologyFile {
    pub ontology: Arc<Ontology>,
    digest: Digest,
}

impl OntologyFile {
    pub fn open(path: &Path) -> Result<Self> {
        let mut definitions = Vec::new();
        for frame in SequentialParser::from(BufReader::new(File::open(path)?)) {
            if let Frame::Term(term) = frame.map_err(describe_error)? {
                definitions.push(convert_term(&term));
            }
        }
        Ok(Self { ontology: Ontology::new(&definitions)?.into(), digest: crate::hash_file(path)? })
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }
}

/// Keeps the line and the column, and drops the quotation of the file that follows them.
fn describe_error(error: fastobo::error::Error) -> anyhow::Error {
    anyhow!("it is not an OBO file: {}", error.to_string().lines().next().unwrap_or_default())
}

fn convert_term(term: &TermFrame) -> TermDefinition {
    let mut definition = TermDefinition { id: term.id().as_inner().to_string(), ..TermDefinition::default() };
    for line in term.clauses() {
        match line.as_inner() {
            TermClause::Name(name) => definition.label = name.as_str().trim().to_owned(),
            TermClause::IsA(id) => definition.parent_ids.push(id.to_string()),
            TermClause::AltId(id) => definition.alternative_ids.push(id.to_string()),
            TermClause::ReplacedBy(id) => definition.replacement_ids.push(id.to_string()),
            TermClause::IsObsolete(is_obsolete) => definition.is_obsolete = *is_obsolete,
            TermClause::Consider(id) => definition.suggested_ids.push(id.to_string()),
            _ => {}
        }
    }
    definition
}
