//! Applies the rules of [`fedvar_people::withdrawal`] between two versions of a summary.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, anyhow};
use fedvar_evaluate::SampleSet;
use fedvar_formats::description::{DatasetDescription, OwnerlessFile, describe_listed_file};
use fedvar_formats::tables::Sheet;
use fedvar_people::withdrawal::{ConsentSheet, Release, Withdrawals};
use fedvar_protocol::inspection::{NameHash, hash_person_name};
use itertools::Itertools;

use super::sources::Source;
use crate::state::FileState;

/// The withdrawals of the new version. They are known before any file is read.
pub struct VersionWithdrawals {
    pub names: HashSet<NameHash>,
    /// The people who were withdrawn in the previous version, and are no longer.
    pub reinstated_people: SampleSet,
    sheet: Option<Sheet>,
    consents: ConsentSheet<NameHash>,
    previous_withdrawals: Withdrawals<NameHash>,
    previous_release: Option<Release<NameHash>>,
}

fn create_release(description: &DatasetDescription) -> Release<NameHash> {
    let is_included = |(number, _): &(u32, _)| description.excluded_people.binary_search(number).is_err();
    let people = (0..).zip(&description.people).filter(is_included).map(|(_, name)| name);
    Release {
        people: people.chain(&description.ungenotyped_people).copied().collect(),
        ownerless_files: description.list_ownerless_hashes().into_iter().collect(),
        lists_every_path: description.lists_every_path(),
    }
}

impl VersionWithdrawals {
    pub fn new(previous: Option<&DatasetDescription>, sheet: Option<Sheet>) -> Self {
        let rows = sheet.iter().flat_map(|sheet| &sheet.rows);
        let consents: ConsentSheet<_> = rows.map(|row| (hash_person_name(&row.sample), row.to_consent_row())).collect();
        let people = previous.into_iter().flat_map(DatasetDescription::iter_withdrawn_people).copied().collect();
        let previous_withdrawals = Withdrawals { people, unidentified_count: 0 };
        let candidates = previous_withdrawals.people.iter().chain(consents.keys()).copied();
        let names: HashSet<_> = candidates.filter(|name| previous_withdrawals.is_withdrawn(&consents, name)).collect();
        let is_reinstated = |name: &NameHash| previous_withdrawals.people.contains(name) && !names.contains(name);
        let numbers = previous.into_iter().flat_map(|description| &description.people).positions(is_reinstated);
        let reinstated_people = numbers.map(|number| number as u32).collect();
        let previous_release = previous.map(create_release);
        Self { names, reinstated_people, sheet, consents, previous_withdrawals, previous_release }
    }

    /// Fails unless the sheet accounts for the new version's `files`. Returns its ownerless files.
    /// `numbered_names` are by person number.
    pub fn check_files<'a>(
        &self,
        files: impl Iterator<Item = &'a FileState>,
        sources: &[Source],
        numbered_names: &[NameHash],
    ) -> Result<Vec<OwnerlessFile>> {
        let files: HashMap<_, _> = files.map(|file| (file.source.fingerprint, file)).collect();
        let iter_files = || sources.iter().map(|source| (&source.definition, files[&source.fingerprint]));
        let list_people = |file: &FileState| {
            let samples = file.iter_people().map(|person| numbered_names[person.0 as usize]);
            samples.chain(file.ungenotyped_people.iter().copied()).collect_vec()
        };
        let (mut release, mut ownerless_files) = (Release::default(), Vec::new());
        for (definition, file) in iter_files() {
            let people = list_people(file);
            if people.is_empty() && definition.person.is_none() {
                ownerless_files
                    .push(OwnerlessFile { path_hash: file.path_hash, identity: file.get_whole_path_identity() });
            }
            release.people.extend(people);
        }
        let previous_release = self.previous_release.as_ref();
        let is_previous =
            |hash: &NameHash| previous_release.is_some_and(|release| release.ownerless_files.contains(hash));
        release.ownerless_files = ownerless_files.iter().map(|file| file.select_hash(is_previous)).collect();

        let describe_first = |hashes: &HashSet<NameHash>| {
            iter_files().find_map(|(definition, file)| {
                describe_listed_file(&definition.path, &list_people(file), |hash| hashes.contains(hash))
            })
        };
        self.check_release(previous_release, &release, describe_first).map(|()| ownerless_files)
    }

    /// Counts the people of the previous version who are now withdrawn, and those who are reinstated.
    pub fn count_changes(&self) -> usize {
        let previous_people = self.previous_release.iter().flat_map(|release| &release.people);
        let is_newly_withdrawn =
            |name: &&NameHash| self.names.contains(*name) && !self.previous_withdrawals.people.contains(*name);
        previous_people.filter(is_newly_withdrawn).count() + self.reinstated_people.count_samples() as usize
    }

    /// Fails if a row of the sheet may be a withdrawal that misses its person in the previous version.
    pub fn check_sheet(&self) -> Result<()> {
        self.previous_release.iter().try_for_each(|release| self.check_release(None, release, |_| None))
    }

    fn check_release(
        &self,
        previous: Option<&Release<NameHash>>,
        release: &Release<NameHash>,
        describe_first: impl Fn(&HashSet<NameHash>) -> Option<String>,
    ) -> Result<()> {
        let has_person = |name: &str| release.people.contains(&hash_person_name(name));
        if let Some(row) = self.sheet.iter().flat_map(|sheet| &sheet.rows).find(|row| row.is_ambiguous(has_person)) {
            return Err(row.describe_wrong_delimiter()).context("invalid sample sheet");
        }
        let withdrawals = self.previous_withdrawals.accept_release(&self.consents, previous, release);
        withdrawals.map(drop).map_err(|error| anyhow!(error.format_message(describe_first)))
    }
}
