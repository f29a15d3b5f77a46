//! The weeks of a hospital's dataset, in which patients are added, withdraw, and are removed.
//!
//! An even week has a new version of the summary. In an odd one, only the sample sheet withdraws more people.

use std::fs;
use std::path::Path;

use anyhow::Result;
use fedvar_cluster::federation::{FederationDataset, FederationSite};
use fedvar_testkit::model::Model;
use fedvar_testkit::model::cohort::{Dataset, FileLayout};
use fedvar_testkit::synth::hospitals::{MANIFEST_PATH, SiteSummary};
use fedvar_testkit::synth::sheet::write_sheet;
use itertools::Itertools;

pub(crate) const WEEK_COUNT: u32 = 6;
const SUMMARY_PATH: &str = "weekly-summary";

fn has_file(dataset: &Dataset, person: u32, week: u32) -> bool {
    dataset.file_layout != FileLayout::FilePerPerson || !matches!((person % 8, week), (7, ..2) | (6, 4..))
}

fn is_withdrawn(person: u32, week: u32) -> bool {
    person % 8 < week
}

fn get_batches(model: &Model, cohort: usize) -> &[Dataset] {
    let find_start = |cohort| model.datasets.partition_point(|dataset| dataset.site_index < cohort);
    &model.datasets[find_start(cohort)..find_start(cohort + 1)]
}

/// A registration commits its withdrawals first, so they can be those of a later week than the files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Weeks {
    pub file_week: u32,
    pub withdrawal_week: u32,
}

impl Weeks {
    /// Returns the state of week `file_week` after a registration of `later_week` has committed only its withdrawals.
    pub fn new(file_week: u32, later_week: u32) -> Self {
        Self { file_week, withdrawal_week: file_week.max(later_week) }
    }
}

/// Returns the people of `cohort` whom no answer may count.
pub(crate) fn iter_excluded_people(model: &Model, cohort: usize, weeks: Weeks) -> impl Iterator<Item = usize> {
    get_batches(model, cohort).iter().flat_map(move |batch| {
        let is_excluded = move |&person: &u32| {
            is_withdrawn(person, weeks.withdrawal_week) || !has_file(batch, person, weeks.file_week)
        };
        batch.people.clone().filter(is_excluded).map(|person| person as usize)
    })
}

fn format_version_path(week: u32) -> String {
    format!("{SUMMARY_PATH}/{:08}.fvs", 1 + week / 2)
}

fn format_sheet_path(week: u32) -> String {
    format!("samples{week}.tsv")
}

pub(crate) fn select_week(dataset: &mut FederationDataset, week: u32) {
    (dataset.summary_path, dataset.samples_path) = (Some(format_version_path(week)), Some(format_sheet_path(week)));
}

/// Writes the sheets and the versions of all weeks, unless they exist. Each version is an update of the one before.
pub(crate) fn write_weeks(model: &Model, cohort: usize, directory: &Path, site: &FederationSite) -> Result<()> {
    let (summary, batches) = (SiteSummary::new(directory, site, SUMMARY_PATH), get_batches(model, cohort));
    let get_path = |path: &str| summary.site_directory.join(path);
    if get_path(&format_sheet_path(WEEK_COUNT - 1)).exists() {
        return Ok(());
    }
    let manifest = fs::read_to_string(get_path(MANIFEST_PATH))?;
    for week in 0..WEEK_COUNT {
        let (sheet_path, manifest_path) = (format_sheet_path(week), format!("files{week}.tsv"));
        let withdrawn_people = (0..model.person_count).positions(|person| is_withdrawn(person, week)).collect();
        write_sheet(model, batches, &withdrawn_people, &get_path(&sheet_path))?;
        if week % 2 == 0 {
            let mut rows = manifest.lines();
            let titles = rows.next().unwrap_or_default();
            let rows = rows.zip(batches[0].people.start..).filter(|&(_, person)| has_file(&batches[0], person, week));
            fs::write(get_path(&manifest_path), format!("{titles}\n{}\n", rows.map(|(row, _)| row).format("\n")))?;
            summary.write_version(&manifest_path, Some(&sheet_path), 2)?;
        }
    }
    Ok(())
}
