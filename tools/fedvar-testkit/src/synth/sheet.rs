//! Sample sheets.

use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::Result;
use fixedbitset::FixedBitSet;
use itertools::Itertools;

use super::phenotypes::{PHENOTYPE_COLUMN, Term, list_terms};
use crate::model::cohort::Dataset;
use crate::model::random::{Random, Stream};
use crate::model::{Model, Profile};

const CATEGORY_COLUMNS: [&str; 3] = ["sex", "ancestry", "status"];
const ANCESTRIES: [&str; 6] = ["european", "european", "european", "african", "east_asian", "south_asian"];
const AFFECTED_FRACTION: f64 = 0.3;

pub fn has_phenotypes(model: &Model) -> bool {
    model.options.profile == Profile::Hospitals
}

pub fn list_queryable_columns(model: &Model) -> Vec<String> {
    CATEGORY_COLUMNS.into_iter().chain(has_phenotypes(model).then_some(PHENOTYPE_COLUMN)).map(String::from).collect()
}

/// Returns the value of each of [`CATEGORY_COLUMNS`] for one of the people of `dataset`.
pub fn compute_sheet_values(model: &Model, dataset: &Dataset, person: u32) -> [&'static str; 3] {
    let mut random = Random::new(model.options.seed, Stream::Sheet).derive(person.into());
    [
        if dataset.is_male[(person - dataset.people.start) as usize] { "male" } else { "female" },
        random.draw_item::<&str>(&ANCESTRIES),
        if random.draw_bool(AFFECTED_FRACTION) { "affected" } else { "unaffected" },
    ]
}

/// Returns the terms of one of the people of `dataset`. An unaffected person has none.
pub fn list_phenotypes(model: &Model, dataset: &Dataset, person: u32) -> Vec<Term> {
    let [.., status] = compute_sheet_values(model, dataset, person);
    if status == "affected" { list_terms(model, person) } else { Vec::new() }
}

/// Writes one sheet for the people of all `batches`.
pub fn write_sheet(model: &Model, batches: &[Dataset], withdrawn_people: &FixedBitSet, path: &Path) -> Result<()> {
    let mut text = format!("sample\twithdrawn\t{}\n", list_queryable_columns(model).join("\t"));
    for (dataset, person) in batches.iter().flat_map(|batch| batch.people.clone().map(move |person| (batch, person))) {
        let is_withdrawn = withdrawn_people.contains(person as usize);
        write!(text, "PERSON{person:07}\t{is_withdrawn}\t{}", compute_sheet_values(model, dataset, person).join("\t"))?;
        if has_phenotypes(model) {
            write!(text, "\t{}", list_phenotypes(model, dataset, person).into_iter().map(Term::get_id).format(";"))?;
        }
        text.push('\n');
    }
    Ok(fs::write(path, text)?)
}
