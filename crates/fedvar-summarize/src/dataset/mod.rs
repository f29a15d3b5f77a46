//! Writes one summary for all files of a manifest, and reads only those that its previous version cannot supply.

mod batches;
mod people;
mod sources;
mod withdrawals;

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use fedvar_coverage::CallSet;
use fedvar_formats::description::{DatasetDescription, SummaryDescription, hash_path, mark_targeted_identity};
use fedvar_formats::summary::SummaryMetadata;
use fedvar_formats::tables::parse_new_sheet;
use fedvar_reference::Reference;
use itertools::Itertools;

use self::batches::BatchReader;
use self::people::{People, collect_people, iter_run_files, select_kept_data};
use self::sources::{Sources, read_table, require_no_faults};
use self::withdrawals::VersionWithdrawals;
use crate::assembly::Assembly;
use crate::merge::{KeptData, LongIntervals, Merge, RowClusters};
use crate::run::Run;
use crate::state::encode_files;
use crate::version::{Version, VersionDirectory};
use crate::{Progress, Stage};

#[derive(Clone, Copy)]
pub struct DatasetOptions<'a> {
    pub manifest_path: &'a Path,
    /// The manifest's paths are relative to it.
    pub root_directory: &'a Path,
    pub output_directory: &'a Path,
    /// The reference of the assembly that the dataset will be registered with, if it has one.
    pub reference: Option<&'a Reference>,
    /// A sample sheet, whose withdrawn people are left out. So are those of the previous version,
    /// unless it reinstates them.
    pub samples_path: Option<&'a Path>,
    /// Reads every file, and takes nothing from earlier invocations.
    pub rebuilds: bool,
    /// 0 selects one thread for each core.
    pub thread_count: usize,
}

#[derive(Debug)]
pub struct DatasetOutcome {
    pub version_path: PathBuf,
    /// False if the newest version was already current.
    pub is_new_version: bool,
    pub file_count: usize,
    pub source_size: u64,
    /// The files that this invocation read.
    pub read_file_count: usize,
    /// Without the withdrawn people.
    pub person_count: u64,
    pub record_count: u64,
    pub call_sets: Vec<CallSet>,
    /// The contigs with records that the reference lacks or contradicts.
    pub ignored_contigs: Vec<String>,
}

/// How the files of a manifest differ from those of the newest version.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct SourceChanges {
    pub added_paths: Vec<String>,
    pub changed_paths: Vec<String>,
    /// A summary holds no path.
    pub removed_count: usize,
}

/// Compares the sources with the newest version, and writes nothing.
pub fn check_sources(options: &DatasetOptions<'_>) -> Result<SourceChanges> {
    let (mut sources, directory) = (Sources::read_manifest(options)?, options.output_directory);
    require_no_faults(sources.faults.clone())?;
    let version = VersionDirectory(directory).open_newest()?;
    let version = version.with_context(|| format!("{} holds no summary", directory.display()))?;
    VersionDirectory(directory).check_pointer(&version.path)?;
    sources.inherit_reference(&version);
    let fingerprints: HashSet<_> = version.files.iter().map(|file| file.fingerprint).collect();
    let mut path_hashes: HashSet<_> = version.description.file_hashes.into_iter().collect();
    let mut changes = SourceChanges::default();
    for source in sources.files {
        if !path_hashes.remove(&hash_path(&source.definition.path)) {
            changes.added_paths.push(source.definition.path);
        } else if !fingerprints.contains(&source.fingerprint) {
            changes.changed_paths.push(source.definition.path);
        }
    }
    Ok(SourceChanges { removed_count: path_hashes.len(), ..changes })
}

/// Adds a version to the output directory, unless the newest is current. A failure or a kill changes no version, and
/// the next invocation reuses the batches of files that were read.
pub fn summarize_dataset(
    options: &DatasetOptions<'_>,
    report_progress: impl Fn(Progress) + Sync,
) -> Result<DatasetOutcome> {
    let pool = &rayon::ThreadPoolBuilder::new().num_threads(options.thread_count).build()?;
    let sheet = options.samples_path.map(|path| read_table(path, parse_new_sheet)).transpose()?;
    let mut sources = pool.install(|| Sources::read_manifest(options))?;
    let directory = VersionDirectory(options.output_directory);
    let (work_directory, describe_write_error) = (directory.get_work_directory(), || directory.describe_write_error());
    fs::create_dir_all(directory.0).with_context(describe_write_error)?;
    let _lock = directory.lock()?;
    directory.create_work_directory().with_context(describe_write_error)?;
    if sheet.is_none() {
        directory.require_pointer_target()?;
    }
    // A rebuild needs only the people of the previous version, and is the remedy if that is damaged.
    let previous = match pool.install(|| directory.open_newest()) {
        Err(_) if options.rebuilds && sheet.is_some() => directory.open_newest_readable(),
        previous if options.rebuilds => previous.context(
            "the withdrawals of the previous version are unreadable; pass --samples, or use a new --output directory if nobody has withdrawn",
        )?,
        previous => previous?,
    };

    let mut people = People::new(previous.as_ref().map_or(Vec::new(), |version| version.description.people.clone()));
    let withdrawals = VersionWithdrawals::new(previous.as_ref().map(|version| &version.description), sheet);
    let (manifest_file_count, faults) = (sources.files.len(), sources.faults.clone().into());
    let reader = BatchReader { options, pool, manifest_file_count, report_progress: &report_progress, faults };
    let reusable_version = previous.as_ref().filter(|_| !options.rebuilds);
    if let Some(version) = reusable_version {
        sources.inherit_reference(version);
    }
    let Inputs { runs, kept, read_file_count } =
        read_inputs(reader, &sources, reusable_version, &mut people, &withdrawals)?;
    people.check_names(&runs, &sources.files)?;

    let kept_files = || kept.iter().flat_map(|kept| kept.files.iter().copied());
    let ownerless_files =
        withdrawals.check_files(kept_files().chain(iter_run_files(&runs)), &sources.files, &people.names)?;
    let withdrawn_people = people.number_people(&withdrawals.names);
    people.check_withdrawals(kept_files().chain(iter_run_files(&runs)), &withdrawn_people, &sources.files)?;
    let mut included_people = collect_people(kept_files().chain(iter_run_files(&runs)));
    included_people.remove_all(&withdrawn_people);
    let excluded_numbers =
        (0..people.names.len() as u32).filter(|&number| !included_people.contains(number)).collect_vec();
    let excluded_people = &excluded_numbers.iter().copied().collect();
    let withdrawn_numbers =
        Some(excluded_numbers.iter().copied().filter(|&number| withdrawn_people.contains(number)).collect_vec());
    let mut merge = Merge {
        pool,
        runs: &runs,
        kept: kept.as_ref(),
        excluded_people,
        assignment: None,
        coverage: Default::default(),
    };
    // An update that reads no file needs no reference.
    let get_length = |key| match options.reference {
        Some(_) => Assembly(options.reference).get_length(key),
        None => reusable_version?.description.reference_lengths.get(key).copied(),
    };
    let keys = merge.iter_files().flat_map(|file| &file.contigs).map(|contig| &contig.key).unique();
    let reference_lengths: BTreeMap<_, _> = keys.filter_map(|key| Some((key.clone(), get_length(key)?))).collect();
    merge.resolve_coverage(|key| reference_lengths.get(key).copied())?;
    let current_version = kept.as_ref().map(|kept| kept.version).filter(|version| {
        runs.is_empty()
            && kept_files().count() == version.files.len()
            && version.description.excluded_people == excluded_numbers
            && version.description.withdrawn_people == withdrawn_numbers
    });
    let version_path = match current_version {
        Some(version) => directory.write_pointer(&version.path).map(|()| version.path.clone()),
        None => {
            let metadata = options.root_directory.join(&sources.files[0].definition.path).metadata()?;
            let mut description = DatasetDescription {
                reference_digest: sources.reference_digest,
                people: people.names,
                excluded_people: excluded_numbers,
                withdrawn_people: withdrawn_numbers,
                reference_lengths,
                ownerless_files: Some(ownerless_files),
                ..DatasetDescription::default()
            };
            previous.iter().try_for_each(|version| version.link_next_version(&mut description))?;
            let describe_summary =
                |clusters, intervals| build_metadata(&merge, &sources, description, clusters, intervals);
            let file = merge.write_summary(&work_directory, describe_summary, &report_progress);
            directory.publish_version(file.with_context(describe_write_error)?, &metadata)
        }
    };
    let version_path = version_path.with_context(describe_write_error)?;
    fs::remove_dir_all(work_directory).with_context(describe_write_error)?;
    Ok(DatasetOutcome {
        version_path,
        is_new_version: current_version.is_none(),
        file_count: sources.files.len(),
        source_size: sources.files.iter().map(|source| source.size).sum(),
        read_file_count,
        call_sets: merge.get_call_sets().into(),
        ignored_contigs: list_ignored_contigs(&merge).collect(),
        person_count: included_people.count_samples(),
        record_count: merge.iter_files().flat_map(|file| &file.contigs).map(|contig| contig.record_count).sum(),
    })
}

/// Each file of the manifest is in a run or is kept.
struct Inputs<'a> {
    runs: Vec<Run>,
    kept: Option<KeptData<'a>>,
    read_file_count: usize,
}

fn read_inputs<'a>(
    mut reader: BatchReader<'_>,
    sources: &Sources,
    previous: Option<&'a Version>,
    people: &mut People,
    withdrawals: &VersionWithdrawals,
) -> Result<Inputs<'a>> {
    let (mut unread_fingerprints, mut runs, mut read_file_count) = (sources.collect_fingerprints(), Vec::new(), 0);
    for mut run in Run::recover_runs(&VersionDirectory(reader.options.output_directory).get_work_directory())? {
        let fingerprints = run.footer.files.iter().map(|file| file.state.fingerprint).collect_vec();
        let is_current = fingerprints.iter().all(|fingerprint| unread_fingerprints.contains(fingerprint));
        if reader.options.rebuilds || fingerprints.is_empty() || !is_current {
            fs::remove_file(run.path)?;
            continue;
        }
        fingerprints.iter().for_each(|fingerprint| _ = unread_fingerprints.remove(fingerprint));
        people.number_files(&mut run, &withdrawals.names)?;
        runs.push(run);
    }
    // Only a new file's header shows that it shares a person with an old file, which the second round then reads.
    loop {
        let kept = previous.map(|version| select_kept_data(version, &unread_fingerprints, &runs, withdrawals));
        let kept_fingerprints: HashSet<_> =
            kept.iter().flat_map(|kept| &kept.files).map(|file| file.fingerprint).collect();
        let files = sources.files.iter().filter(|source| !kept_fingerprints.contains(&source.fingerprint));
        let files = files.filter(|source| unread_fingerprints.remove(&source.fingerprint)).collect_vec();
        ensure!(
            files.is_empty() || reader.options.reference.is_some() || sources.reference_digest.is_none(),
            "the previous version was made with a reference; pass it as --reference, or use --rebuild to do without one"
        );
        let new_runs = reader.read_sources(&files)?;
        require_no_faults(std::mem::take(reader.faults.get_mut().expect("no holder panics")))?;
        if files.is_empty() {
            return Ok(Inputs { runs, kept: kept.filter(|kept| !kept.files.is_empty()), read_file_count });
        }
        read_file_count += files.len();
        for mut run in new_runs {
            people.number_files(&mut run, &withdrawals.names)?;
            runs.push(run);
        }
    }
}

fn list_ignored_contigs(merge: &Merge<'_>) -> impl Iterator<Item = String> {
    merge.iter_files().flat_map(|file| &file.ignored_contigs).unique().map(ToString::to_string)
}

/// Completes `description`.
fn build_metadata(
    merge: &Merge<'_>,
    sources: &Sources,
    mut description: DatasetDescription,
    row_clusters: RowClusters<'_>,
    long_intervals: LongIntervals,
) -> Result<SummaryMetadata> {
    description.call_sets = merge.get_call_sets().into();
    description.survey = merge.build_survey(row_clusters)?;
    description.long_interval_contigs = long_intervals.keys().cloned().collect();
    for contig in merge.iter_files().flat_map(|file| &file.contigs) {
        description.declared_lengths.entry(contig.key.clone()).or_default().insert(contig.declared_length);
    }
    description.header_hashes = merge.iter_files().map(|file| file.header_hash).sorted_unstable().dedup().collect();
    let identities = merge.iter_files().filter(|file| !file.is_empty()).flat_map(|file| {
        let marker = file.profile.targets.map(|_| mark_targeted_identity(file.get_whole_path_identity()));
        file.identity.iter().copied().chain(marker)
    });
    description.file_identities = Some(identities.collect());
    description.survey.ignored_contigs = list_ignored_contigs(merge).collect();
    description.file_hashes = sources.files.iter().map(|source| hash_path(&source.definition.path)).collect();
    let faulty_files = merge.collect_faults(&description, &sources.targets);
    description.coverage_findings = Some(faulty_files.iter().map(|file| (file.manifest_index, file.faults)).collect());
    description.faulty_files = Some(faulty_files);
    let remaining_files = merge.iter_files().filter(|file| !file.is_withdrawn);
    description.ungenotyped_people = remaining_files.flat_map(|file| file.ungenotyped_people.clone()).collect();
    let profiles = merge.iter_files().map(|file| file.profile).filter(|profile| profile.is_single_sample);
    for targets in profiles.map(|profile| profile.targets).unique() {
        match targets {
            Some(digest) => description.target_contigs.extend(sources.targets[&digest].keys().cloned()),
            None => description.has_untargeted_single_sample_file = true,
        }
    }
    Ok(SummaryMetadata {
        number_count: description.people.len() as u32,
        other_strata: merge.build_strata(None),
        targets: sources.targets.clone(),
        long_intervals,
        description: SummaryDescription::Dataset(description).encode(),
        update_state: merge.pool.install(|| encode_files(&merge.iter_files().collect_vec()))?,
    })
}
