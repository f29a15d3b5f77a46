//! A small part of the Human Phenotype Ontology, and the terms of affected people.

use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::Result;
use itertools::Itertools;

use crate::model::Model;
use crate::model::random::{Random, Stream};

pub const PHENOTYPE_COLUMN: &str = "hpo";
pub const ONTOLOGY_PATH: &str = "phenotypes.obo";
const MAX_TERM_COUNT: u64 = 3;

/// The ID and the label of each term, and the index of its parent. The first is the root.
const TERMS: [(&str, &str, usize); 16] = [
    ("HP:0000118", "Phenotypic abnormality", 0),
    ("HP:0000707", "Abnormality of the nervous system", 0),
    ("HP:0001250", "Seizure", 1),
    ("HP:0002069", "Bilateral tonic-clonic seizure", 2),
    ("HP:0007359", "Focal-onset seizure", 2),
    ("HP:0001251", "Ataxia", 1),
    ("HP:0001263", "Global developmental delay", 1),
    ("HP:0001626", "Abnormality of the cardiovascular system", 0),
    ("HP:0001638", "Cardiomyopathy", 7),
    ("HP:0001639", "Hypertrophic cardiomyopathy", 8),
    ("HP:0001644", "Dilated cardiomyopathy", 8),
    ("HP:0011675", "Arrhythmia", 7),
    ("HP:0000478", "Abnormality of the eye", 0),
    ("HP:0000518", "Cataract", 12),
    ("HP:0000556", "Retinal dystrophy", 12),
    ("HP:0000365", "Hearing impairment", 0),
];

/// Any term but the root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Term(usize);

impl Term {
    pub fn draw_term(random: &mut Random) -> Self {
        Self(random.draw_between(1, TERMS.len() as u64 - 1) as usize)
    }

    pub fn get_id(self) -> &'static str {
        TERMS[self.0].0
    }

    /// Returns whether `other` is this term or one of its descendants.
    pub fn includes(self, other: Self) -> bool {
        other == self || other.0 > 0 && self.includes(Self(TERMS[other.0].2))
    }
}

/// Returns the terms that `person` has if affected.
pub fn list_terms(model: &Model, person: u32) -> Vec<Term> {
    let mut random = Random::new(model.options.seed, Stream::Sheet).derive(person.into()).derive(1);
    (0..random.draw_between(1, MAX_TERM_COUNT)).map(|_| Term::draw_term(&mut random)).sorted().dedup().collect()
}

pub fn write_ontology(path: &Path) -> Result<()> {
    let mut text = "format-version: 1.2\n".to_owned();
    for (index, (id, label, parent_index)) in TERMS.into_iter().enumerate() {
        write!(text, "\n[Term]\nid: {id}\nname: {label}\n")?;
        if index > 0 {
            writeln!(text, "is_a: {}", TERMS[parent_index].0)?;
        }
    }
    Ok(fs::write(path, text)?)
}
