//! Numbers the people of a dataset, and decides whose calls the previous version can supply.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail, ensure};
use fedvar_coverage::sample_names::{UnlabeledFile, check_sample_names};
use fedvar_evaluate::sample_set::MAX_SAMPLE_COUNT;
use fedvar_evaluate::{SampleNumbering, SampleSet};
use fedvar_genome::genotype_sample::MAX_SAMPLED_COLUMN_COUNT;
use fedvar_protocol::inspection::NameHash;
use itertools::Itertools;

use super::sources::Source;
use super::withdrawals::VersionWithdrawals;
use crate::merge::KeptData;
use crate::run::{Run, RunFile};
use crate::state::{FileState, Fingerprint};
use crate::version::Version;

/// Everybody who is or was in the dataset. A person keeps one number in all versions.
pub struct People {
    /// By person number.
    pub names: Vec<NameHash>,
    numbers: HashMap<NameHash, u32>,
}

pub fn collect_people<'a>(files: impl IntoIterator<Item = &'a FileState>) -> SampleSet {
    files.into_iter().flat_map(FileState::iter_people).map(|person| person.0).collect()
}

pub fn iter_run_files(runs: &[Run]) -> impl Iterator<Item = &FileState> + Clone {
    runs.iter().flat_map(|run| &run.footer.files).map(|file| &file.state)
}

impl People {
    pub fn new(names: Vec<NameHash>) -> Self {
        Self { numbers: names.iter().copied().zip(0..).collect(), names }
    }

    /// Also leaves out the records of the files without genotypes whose people are all in `withdrawn_names`.
    pub fn number_files(&mut self, run: &mut Run, withdrawn_names: &HashSet<NameHash>) -> Result<()> {
        for index in 0..run.footer.files.len() {
            let numbers = run.read_people(index)?.into_iter().map(|name| self.number_person(name)).collect_vec();
            run.footer.files[index].state.numbering = match numbers.is_sorted_by(|&left, &right| left + 1 == right) {
                true => SampleNumbering::Consecutive { first_number: numbers.first().copied().unwrap_or(0) },
                false => SampleNumbering::Explicit(numbers),
            };
            // They are in no stratum, but a sheet can withdraw them after their file is removed.
            let file = &mut run.footer.files[index].state;
            for &name in &file.ungenotyped_people {
                self.number_person(name);
            }
            if file.must_be_withdrawn(withdrawn_names) {
                file.withdraw_records();
            }
        }
        ensure!(self.names.len() <= MAX_SAMPLE_COUNT as usize, "the dataset has over {MAX_SAMPLE_COUNT} people");
        Ok(())
    }

    fn number_person(&mut self, name: NameHash) -> u32 {
        *self.numbers.entry(name).or_insert_with(|| {
            self.names.push(name);
            self.names.len() as u32 - 1
        })
    }

    /// Returns the numbers of `names`. An erased name that no version had gets one, so that later versions remember it.
    pub fn number_people(&mut self, names: &HashSet<NameHash>) -> SampleSet {
        names.iter().sorted().map(|&name| self.number_person(name)).collect()
    }

    /// Fails if one of `files` is read as sites-only, and only some of its samples are withdrawn.
    pub fn check_withdrawals<'a>(
        &self,
        mut files: impl Iterator<Item = &'a FileState>,
        withdrawn_people: &SampleSet,
        sources: &[Source],
    ) -> Result<()> {
        let is_withdrawn =
            |name: &NameHash| self.numbers.get(name).is_some_and(|&number| withdrawn_people.contains(number));
        let file = files.find(|file| !file.is_withdrawn && file.ungenotyped_people.iter().any(is_withdrawn));
        match file.and_then(|file| sources.iter().find(|source| source.fingerprint == file.fingerprint)) {
            None => Ok(()),
            Some(source) => bail!(
                "file {:?} has a withdrawn sample, and its caller does not genotype; remove it from the manifest",
                source.definition.path
            ),
        }
    }

    /// Fails if files of different people have a caller's default names. Files that share a person are always read
    /// together, so `runs` suffice.
    pub fn check_names(&self, runs: &[Run], sources: &[Source]) -> Result<()> {
        let definitions: HashMap<_, _> =
            sources.iter().map(|source| (source.fingerprint, &source.definition)).collect();
        let files = runs.iter().flat_map(|run| &run.footer.files).filter(|file| {
            let definition = definitions[&file.state.fingerprint];
            file.state.column_count > 0 && definition.person.is_none() && definition.sample_prefix.is_none()
        });
        let list_people =
            |file: &FileState| file.iter_people().map(|person| self.names[person.0 as usize]).collect_vec();
        let files = files.filter(|file| file.state.column_count as usize <= MAX_SAMPLED_COLUMN_COUNT);
        let files = files.map(|file| (file, list_people(&file.state))).collect_vec();
        let files = files.iter().map(|(RunFile { state, genotypes, .. }, people)| UnlabeledFile {
            path: &definitions[&state.fingerprint].path,
            people,
            pipeline: state.collect_facts().identify_pipeline(),
            has_small_variants: state.profile.content.covers_small,
            snv_extents: state.contigs.iter().map(|contig| (&contig.key, contig.snv_extent)).collect(),
            genotypes,
        });
        Ok(check_sample_names(&files.collect_vec())?)
    }
}

/// Selects the files of `version` that need not be read.
///
/// A summary merges the calls of a person's files, and the lines without GT of all files. A file is therefore kept
/// only together with every file that it was, or will be, merged with.
pub fn select_kept_data<'a>(
    version: &'a Version,
    unread_fingerprints: &HashSet<Fingerprint>,
    runs: &[Run],
    withdrawals: &VersionWithdrawals,
) -> KeptData<'a> {
    let is_unchanged = |file: &&FileState| {
        unread_fingerprints.contains(&file.fingerprint)
            && file.is_withdrawn == file.must_be_withdrawn(&withdrawals.names)
    };
    let (mut files, mut dropped_files): (Vec<_>, Vec<_>) = version.files.iter().partition(is_unchanged);
    let mut changed_people = collect_people(iter_run_files(runs));
    let mut has_changed_evidence = iter_run_files(runs).any(|file| file.has_sites_only_evidence);
    changed_people.insert_all(&withdrawals.reinstated_people);
    loop {
        has_changed_evidence |= dropped_files.iter().any(|file| file.has_sites_only_evidence);
        changed_people.insert_all(&collect_people(dropped_files));
        let is_affected = |file: &mut &FileState| {
            file.has_sites_only_evidence && has_changed_evidence
                || file.iter_people().any(|person| changed_people.contains(person.0))
        };
        dropped_files = files.extract_if(.., is_affected).collect();
        if dropped_files.is_empty() {
            let people = collect_people(files.iter().copied());
            return KeptData { version, files, people, has_sites_only_evidence: !has_changed_evidence };
        }
    }
}
