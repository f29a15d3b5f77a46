//! Numbers the people of a dataset.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail, ensure};
use fedvar_coverage::sample_names::{UnlabeledFile, check_sample_names};
use fedvar_evaluate::sample_set::MAX_SAMPLE_COUNT;
use fedvar_evaluate::{SampleNumbering, SampleSet};
use fedvar_genome::genotype_sample::MAX_SAMPLED_COLUMN_COUNT;
use fedvar_protocol::inspection::NameHash;
use itertools::Itertools;

use super::sources::Source;
use crate::run::{Run, RunFile};
use crate::state::FileState;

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
        match file.and_then(|file| sources.iter().find(|source| source.fingerprint == file.source.fingerprint)) {
            None => Ok(()),
            Some(source) => bail!(
                "file {:?} has a withdrawn sample, and its caller does not genotype; remove it from the manifest",
                source.definition.path
            ),
        }
    }

    /// Fails if files of different people have a caller's default names. Overlapping files that share a person
    /// are always read together, so `runs` suffice.
    pub fn check_names(&self, runs: &[Run], sources: &[Source]) -> Result<()> {
        let definitions: HashMap<_, _> =
            sources.iter().map(|source| (source.fingerprint, &source.definition)).collect();
        let files = runs.iter().flat_map(|run| &run.footer.files).filter(|file| {
            let definition = definitions[&file.state.source.fingerprint];
            file.state.column_count > 0 && definition.person.is_none() && definition.sample_prefix.is_none()
        });
        let list_people =
            |file: &FileState| file.iter_people().map(|person| self.names[person.0 as usize]).collect_vec();
        let files = files.filter(|file| file.state.column_count as usize <= MAX_SAMPLED_COLUMN_COUNT);
        let files = files.map(|file| (file, list_people(&file.state))).collect_vec();
        let files = files.iter().map(|(RunFile { state, genotypes, .. }, people)| UnlabeledFile {
            path: &definitions[&state.source.fingerprint].path,
            people,
            pipeline: state.collect_facts().identify_pipeline(),
            has_small_variants: state.profile.content.covers_small,
            snv_extents: state.contigs.iter().map(|contig| (&contig.key, contig.snv_extent)).collect(),
            genotypes,
        });
        Ok(check_sample_names(&files.collect_vec())?)
    }
}
