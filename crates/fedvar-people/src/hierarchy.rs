//! The relations between the terms of a column.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use itertools::Itertools;

const MAX_CODE_LENGTH: usize = 32;

#[derive(Clone, Debug)]
pub enum Hierarchy {
    Ontology(Arc<Ontology>),
    /// A code is a descendant of each of its prefixes, as in ICD. Dots and letter case are ignored.
    Prefix,
}

/// How a term relates to a set of terms, in order of increasing closeness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Relation {
    Disjoint,
    /// One of its descendants is a descendant of the set.
    Overlapping,
    /// Its meaning is unknown, so it can be in the set.
    Undetermined,
    /// It is in the set, or is a descendant of it.
    Contained,
}

impl Hierarchy {
    pub(crate) fn resolve_term(&self, text: &str) -> Vec<String> {
        match self {
            Self::Ontology(ontology) => {
                let indexes = ontology.indexes_by_id.get(&normalize_id(text)).into_iter().flatten();
                indexes.map(|&index| ontology.terms[index as usize].id.clone()).collect()
            }
            Self::Prefix => {
                let code = text.replace('.', "").to_ascii_uppercase();
                let has_valid_length = (1..=MAX_CODE_LENGTH).contains(&code.len());
                let is_valid = has_valid_length && code.bytes().all(|byte| byte.is_ascii_alphanumeric());
                Vec::from_iter(is_valid.then_some(code))
            }
        }
    }

    /// Returns a resolved `term` and its ancestors, without the root of an ontology, which says nothing.
    pub(crate) fn list_ancestors(&self, term: &str) -> Vec<String> {
        let Self::Ontology(ontology) = self else {
            return (1..=term.len()).map(|length| term[..length].to_owned()).collect();
        };
        let (mut pending_indexes, mut indexes) = (vec![ontology.get_index(term)], BTreeSet::new());
        while let Some(index) = pending_indexes.pop() {
            if indexes.insert(index) {
                pending_indexes.extend(ontology.terms[index].parent_indexes.iter().map(|&index| index as usize));
            }
        }
        let terms = indexes.into_iter().map(|index| &ontology.terms[index]);
        terms.filter(|other| other.id == term || !other.parent_indexes.is_empty()).map(|term| term.id.clone()).collect()
    }

    /// Returns the relation of each of `terms` to `queried_terms`. All are resolved.
    pub(crate) fn relate_terms<'a>(
        &self,
        terms: impl Iterator<Item = &'a String>,
        queried_terms: &[String],
    ) -> Vec<Relation> {
        let Self::Ontology(ontology) = self else {
            let relate_codes = |code: &str, queried_code: &str| match code.starts_with(queried_code) {
                true => Relation::Contained,
                false if queried_code.starts_with(code) => Relation::Overlapping,
                false => Relation::Disjoint,
            };
            let relate_code = |code| queried_terms.iter().map(|queried| relate_codes(code, queried)).max();
            return terms.map(|code| relate_code(code).unwrap_or(Relation::Disjoint)).collect();
        };
        let relations = ontology.relate_all_terms(queried_terms);
        terms.map(|term| relations[ontology.get_index(term)]).collect()
    }
}

/// A term as its ontology's file defines it.
#[derive(Clone, Debug, Default)]
pub struct TermDefinition {
    pub id: String,
    pub label: String,
    pub parent_ids: Vec<String>,
    pub alternative_ids: Vec<String>,
    /// The terms that replace an obsolete one.
    pub replacement_ids: Vec<String>,
    pub is_obsolete: bool,
    /// The terms that can apply instead of an obsolete one.
    pub suggested_ids: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct Term {
    pub id: String,
    pub label: String,
    parent_indexes: Vec<u32>,
}

#[derive(Clone, Debug)]
pub struct Ontology {
    /// Each term follows its parents. The obsolete terms that nothing replaces are last.
    terms: Vec<Term>,
    /// For each of those, the terms to consider instead.
    suggested_ids: Vec<Vec<String>>,
    /// By [`normalize_id`] of an ID, an alternative ID or the ID of a replaced term.
    indexes_by_id: BTreeMap<String, Vec<u32>>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum OntologyError {
    #[error("it has no term")]
    Empty,
    #[error("the term {0:?} is in a cycle of is_a or replaced_by, or descends from one")]
    Cycle(String),
}

fn normalize_id(id: &str) -> String {
    let id = id.to_ascii_uppercase();
    if id.contains(':') { id } else { id.replacen('_', ":", 1) }
}

impl Ontology {
    /// A parent or a replacement that `definitions` lack is ignored, because it belongs to another ontology.
    pub fn new(definitions: &[TermDefinition]) -> Result<Self, OntologyError> {
        let mut ontology = Self { terms: Vec::new(), suggested_ids: Vec::new(), indexes_by_id: BTreeMap::new() };
        let (obsolete, current): (Vec<_>, Vec<_>) =
            sort_definitions(definitions)?.into_iter().partition(|definition| definition.is_obsolete);
        for definitions in [current, obsolete] {
            definitions.iter().for_each(|definition| ontology.add_definition(definition));
            for definition in definitions {
                let indexes = ontology.indexes_by_id[&normalize_id(&definition.id)].clone();
                for id in &definition.alternative_ids {
                    ontology.indexes_by_id.entry(normalize_id(id)).or_insert_with(|| indexes.clone());
                }
            }
        }
        if ontology.terms.is_empty() { Err(OntologyError::Empty) } else { Ok(ontology) }
    }

    fn add_definition(&mut self, definition: &TermDefinition) {
        let find_indexes = |ids: &[String]| {
            let indexes = ids.iter().filter_map(|id| self.indexes_by_id.get(&normalize_id(id)));
            indexes.flatten().copied().unique().collect_vec()
        };
        let (mut indexes, parent_indexes) =
            (find_indexes(&definition.replacement_ids), find_indexes(&definition.parent_ids));
        // HPO marks some merges only by the `alt_id` of the current term.
        if indexes.is_empty() && definition.is_obsolete {
            indexes = find_indexes(std::slice::from_ref(&definition.id));
        }
        if indexes.is_empty() {
            indexes.push(self.terms.len() as u32);
            self.terms.push(Term { id: definition.id.clone(), label: definition.label.clone(), parent_indexes });
            self.suggested_ids.extend(definition.is_obsolete.then(|| definition.suggested_ids.clone()));
        }
        self.indexes_by_id.insert(normalize_id(&definition.id), indexes);
    }

    /// Returns the terms that are not obsolete.
    pub fn list_terms(&self) -> &[Term] {
        &self.terms[..self.terms.len() - self.suggested_ids.len()]
    }

    pub(crate) fn find_obsolete_term(&self, resolved_term: &str) -> Option<&[String]> {
        Some(&self.suggested_ids[self.get_index(resolved_term).checked_sub(self.list_terms().len())?])
    }

    fn get_index(&self, resolved_term: &str) -> usize {
        self.indexes_by_id[&normalize_id(resolved_term)][0] as usize
    }

    fn relate_all_terms(&self, queried_terms: &[String]) -> Vec<Relation> {
        let mut relations = vec![Relation::Disjoint; self.terms.len()];
        queried_terms.iter().for_each(|term| relations[self.get_index(term)] = Relation::Contained);
        for (index, term) in self.terms.iter().enumerate() {
            if term.parent_indexes.iter().any(|&parent| relations[parent as usize] == Relation::Contained) {
                relations[index] = Relation::Contained;
            }
        }
        for (index, term) in self.terms.iter().enumerate().rev() {
            let parent_relation = relations[index].min(Relation::Overlapping);
            for &parent in &term.parent_indexes {
                relations[parent as usize] = relations[parent as usize].max(parent_relation);
            }
        }
        for relation in &mut relations[self.list_terms().len()..] {
            *relation = Relation::Undetermined.max(*relation);
        }
        relations
    }
}

/// Returns each definition after those of its parents and replacements.
fn sort_definitions(definitions: &[TermDefinition]) -> Result<Vec<&TermDefinition>, OntologyError> {
    let indexes: HashMap<_, usize> = definitions.iter().map(|definition| &definition.id).zip(0..).collect();
    let (mut successors, mut predecessor_counts) = (vec![Vec::new(); definitions.len()], vec![0; definitions.len()]);
    for (index, definition) in definitions.iter().enumerate() {
        let ids = definition.parent_ids.iter().chain(&definition.replacement_ids);
        for &predecessor in ids.filter_map(|id| indexes.get(id)) {
            successors[predecessor].push(index);
            predecessor_counts[index] += 1;
        }
    }
    let mut order = predecessor_counts.iter().positions(|&count| count == 0).collect_vec();
    let mut visited_count = 0;
    while let Some(&index) = order.get(visited_count) {
        visited_count += 1;
        for &successor in &successors[index] {
            predecessor_counts[successor] -= 1;
            order.extend((predecessor_counts[successor] == 0).then_some(successor));
        }
    }
    match predecessor_counts.iter().position(|&count| count > 0) {
        Some(index) => Err(OntologyError::Cycle(definitions[index].id.clone())),
        None => Ok(order.into_iter().map(|index| &definitions[index]).collect()),
    }
}
