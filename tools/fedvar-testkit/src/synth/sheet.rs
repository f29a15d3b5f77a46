//! Sample sheets.

use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::Result;
use fixedbitset::FixedBitSet;

use crate::model::Model;
use crate::model::cohort::Dataset;
use crate::model::random::{Random, Stream};

pub const QUERYABLE_COLUMNS: [&str; 3] = ["sex", "ancestry", "status"];
const ANCESTRIES: [&str; 6] = ["european", "european", "european", "african", "east_asian", "south_asian"];
const AFFECTED_FRACTION: f64 = 0.3;

/// Returns the value of each of [`QUERYABLE_COLUMNS`] for one of the people of `dataset`.
pub fn compute_sheet_values(model: &Model, dataset: &Dataset, person: u32) -> [&'static str; 3] {
    let mut random = Random::new(model.options.seed, Stream::Sheet).derive(person.into());
    [
        if dataset.is_male[(person - dataset.people.start) as usize] { "male" } else { "female" },
        random.draw_item::<&str>(&ANCESTRIES),
        if random.draw_bool(AFFECTED_FRACTION) { "affected" } else { "unaffected" },
    ]
}

/// Writes one sheet for the people of all `batches`.
pub fn write_sheet(model: &Model, batches: &[Dataset], withdrawn_people: &FixedBitSet, path: &Path) -> Result<()> {
    let mut text = format!("sample\twithdrawn\t{}\n", QUERYABLE_COLUMNS.join("\t"));
    for (dataset, person) in batches.iter().flat_map(|batch| batch.people.clone().map(move |person| (batch, person))) {
        let is_withdrawn = withdrawn_people.contains(person as usize);
        writeln!(
            text,
            "PERSON{person:07}\t{is_withdrawn}\t{}",
            compute_sheet_values(model, dataset, person).join("\t")
        )?;
    }
    Ok(fs::write(path, text)?)
}
