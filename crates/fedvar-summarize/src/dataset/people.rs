//! Numbers the people of a dataset, and decides whose calls the previous version can supply.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use fedvar_coverage::sample_names::{UnlabeledFile, check_sample_names};
use fedvar_evaluate::sample_set::MAX_SAMPLE_COUNT;
use fedvar_evaluate::{PersonNumber, SampleNumbering, SampleSet};
use fedvar_formats::description::RENAMED_WITHDRAWAL;
use fedvar_formats::tables::Sheet;
use fedvar_genome::genotype_sample::MAX_SAMPLED_COLUMN_COUNT;
use fedvar_protocol::inspection::{NameHash, hash_person_name};
use itertools::Itertools;

use super::sources::Source;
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

/// The withdrawals of the new version, as far as they are known before any file is read.
pub struct Withdrawals {
    pub names: HashSet<NameHash>,
    /// The people who were withdrawn in the previous version, and are no longer.
    reinstated_people: SampleSet,
}

impl Withdrawals {
    /// Without a `sheet`, the people who were `withdrawn_before` stay so.
    pub fn new(people: &People, withdrawn_before: &SampleSet, sheet: Option<&Sheet>) -> Self {
        let former_people = (0..).zip(&people.names).filter(|&(number, _)| withdrawn_before.contains(number));
        let names: HashSet<_> = match sheet {
            Some(sheet) => {
                sheet.rows.iter().filter(|row| row.is_withdrawn).map(|row| hash_person_name(&row.sample)).collect()
            }
            None => former_people.clone().map(|(_, &name)| name).collect(),
        };
        let reinstated_people = former_people.filter(|(_, name)| !names.contains(*name)).map(|(number, _)| number);
        Self { reinstated_people: reinstated_people.collect(), names }
    }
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

    /// Returns the number of each withdrawn person of `sheet`, or an error for a name that is unknown.
    pub fn iter_withdrawn(&self, sheet: &Sheet) -> impl Iterator<Item = Result<u32>> {
        let has_person = |name: &str| self.numbers.contains_key(&hash_person_name(name));
        let ambiguous_rows = sheet.rows.iter().filter(move |row| row.is_ambiguous(has_person));
        let numbers = sheet.rows.iter().filter(|row| row.is_withdrawn).map(|row| {
            self.numbers.get(&hash_person_name(&row.sample)).copied().with_context(|| {
                format!(
                    "line {} of the sample sheet withdraws a sample that was never in the dataset under that name; spell it as \
                     the files do, with any sample_prefix or as their person, or delete the line if its files were removed",
                    row.line_number
                )
            })
        });
        ambiguous_rows.map(|row| Err(row.describe_wrong_delimiter()).context("invalid sample sheet")).chain(numbers)
    }

    /// Returns the numbers of the `genotyped_people` and the `ungenotyped_people` of a file, in column order.
    fn list_columns(
        &self,
        genotyped_people: impl Iterator<Item = PersonNumber>,
        ungenotyped_people: &[NameHash],
    ) -> Vec<u32> {
        let ungenotyped_numbers = ungenotyped_people.iter().filter_map(|name| self.numbers.get(name).copied());
        genotyped_people.map(|person| person.0).chain(ungenotyped_numbers).collect()
    }

    /// Returns the sorted numbers of the people without any file who can be in one of `files` under another name.
    pub fn list_renamed_people(&self, previous: &Version, files: &[&FileState]) -> Vec<u32> {
        let list_columns = |file: &FileState| self.list_columns(file.iter_people(), &file.ungenotyped_people);
        let columns_by_path: HashMap<_, _> = files.iter().map(|file| (file.path_hash, list_columns(file))).collect();
        let mut former_people = previous.description.renamed_people.clone();
        for file in &previous.files {
            let Some(columns) = columns_by_path.get(&file.path_hash) else { continue };
            former_people.extend(match file.column_count {
                0 | 1 => list_columns(file),
                _ => list_renamed_columns(&list_columns(file), columns),
            });
        }
        let people: SampleSet = columns_by_path.values().flatten().copied().collect();
        if previous.files.is_empty() {
            former_people.extend(self.infer_renamed_people(previous, files, &columns_by_path, &people));
        }
        former_people.into_iter().filter(|&person| !people.contains(person)).sorted().dedup().collect()
    }

    /// Returns a superset of the renamed people of a `previous` version that does not store which file has which path.
    /// `people` are those of `columns_by_path`.
    fn infer_renamed_people(
        &self,
        previous: &Version,
        files: &[&FileState],
        columns_by_path: &HashMap<NameHash, Vec<u32>>,
        people: &SampleSet,
    ) -> Vec<u32> {
        let former_files = previous.version_3_files.iter();
        let former_files: HashSet<_> =
            former_files.map(|file| self.list_columns(file.iter_people(), &file.ungenotyped_people)).collect();
        let former_people: HashSet<u32> = match !previous.version_3_files.is_empty() {
            true => former_files.iter().flatten().copied().collect(),
            false => (0..previous.description.people.len() as u32).collect(),
        };
        let former_paths = &previous.description.file_hashes;
        let has_all_paths = former_paths.iter().all(|path| columns_by_path.contains_key(path));
        // Version 3 does not store the `person` of a file without samples, so that name is no evidence of a renaming.
        let has_unnamed_file = former_files.contains(&Vec::new());
        let unnamed_files = files.iter().filter(|file| has_unnamed_file && !has_sample_columns(file));
        let unnamed_paths: HashSet<_> = unnamed_files.map(|file| &file.path_hash).collect();
        let compared_paths = former_paths.iter().filter(|path| !unnamed_paths.contains(path));
        let remaining_files = compared_paths.filter_map(|path| columns_by_path.get(path));
        let has_new_name = |columns: &&Vec<u32>| columns.iter().any(|person| !former_people.contains(person));
        let changed_files = remaining_files.filter(has_new_name).unique().collect_vec();
        if previous.version_3_files.is_empty() && !changed_files.is_empty() {
            return former_people.into_iter().collect();
        }
        let column_counts: HashSet<_> = changed_files.iter().map(|columns| columns.len()).collect();
        let has_changed_cohort = column_counts.iter().any(|&count| count > 1);
        let list_indexes =
            |(index, columns): (usize, &&Vec<u32>)| columns.iter().map(|&person| (person, index)).collect_vec();
        let indexes_by_person = changed_files.iter().enumerate().flat_map(list_indexes).into_group_map();
        let mut renamed_people = Vec::new();
        for columns in former_files {
            let has_lost_all_people = !columns.iter().any(|&person| people.contains(person));
            if column_counts.contains(&columns.len())
                || has_lost_all_people && (has_all_paths || columns.len() > 1 && has_changed_cohort)
            {
                renamed_people.extend(columns);
                continue;
            }
            for &index in columns.iter().filter_map(|person| indexes_by_person.get(person)).flatten().unique() {
                renamed_people.extend(list_renamed_columns(&columns, changed_files[index]));
            }
        }
        renamed_people
    }

    /// Fails if one of `renamed_people` is in `withdrawn_people`. The error has their line numbers in `sheet`.
    pub fn check_renamed_withdrawals(
        &self,
        renamed_people: &[u32],
        withdrawn_people: &SampleSet,
        sheet: Option<&Sheet>,
    ) -> Result<()> {
        let numbers = renamed_people.iter().filter(|&&person| withdrawn_people.contains(person));
        let numbers: HashSet<_> = numbers.collect();
        if numbers.is_empty() {
            return Ok(());
        }
        let Some(sheet) = sheet else { bail!("{RENAMED_WITHDRAWAL}. Pass --samples to get the line numbers") };
        let is_renamed =
            |name| self.numbers.get(&hash_person_name(name)).is_some_and(|number| numbers.contains(number));
        let line_numbers =
            sheet.rows.iter().filter(|row| is_renamed(&row.sample)).map(|row| row.line_number).join(", ");
        bail!("line {line_numbers} of the sample sheet: {RENAMED_WITHDRAWAL}")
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

/// Returns whether the header of `file` has a sample, genotyped or not.
fn has_sample_columns(file: &FileState) -> bool {
    !blake3::hash(b"").as_bytes().starts_with(&file.header_hash)
}

/// Returns the people of `former_columns` who can have another name in `columns`, a later release of the same file.
///
/// A person was erased if the number of columns changed, the remaining people kept their order, and no new name lies
/// between the person's remaining neighbors.
fn list_renamed_columns(former_columns: &[u32], columns: &[u32]) -> Vec<u32> {
    // Returns the people who are also in `other_columns`, and each other person with the number of those before it.
    let partition_columns = |columns: &[u32], other_columns: &[u32]| {
        let other_people: HashSet<_> = other_columns.iter().collect();
        let (mut shared_people, mut differing_people) = (Vec::new(), Vec::new());
        for &person in columns {
            match other_people.contains(&person) {
                true => shared_people.push(person),
                false => differing_people.push((person, shared_people.len())),
            }
        }
        (shared_people, differing_people)
    };
    let (former_order, removed_people) = partition_columns(former_columns, columns);
    let (order, added_people) = partition_columns(columns, former_columns);
    let added_indexes: HashSet<_> = added_people.into_iter().map(|(_, index)| index).collect();
    let can_have_moved = former_columns.len() == columns.len() || former_order != order && !added_indexes.is_empty();
    let renamed_people =
        removed_people.into_iter().filter(|(_, index)| can_have_moved || added_indexes.contains(index));
    renamed_people.map(|(person, _)| person).collect()
}

pub fn select_withdrawn(version: &Version) -> SampleSet {
    version.description.withdrawn_people.iter().flatten().copied().collect()
}

/// Selects the files of `version` that need not be read.
///
/// A summary merges the calls of a person's files, and the lines without GT of all files. A file is therefore kept
/// only together with every file that it was, or will be, merged with.
pub fn select_kept_data<'a>(
    version: &'a Version,
    unread_fingerprints: &HashSet<Fingerprint>,
    runs: &[Run],
    withdrawals: &Withdrawals,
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
