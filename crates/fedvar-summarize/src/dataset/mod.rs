//! Writes one summary for all files of a manifest, and reads only those that its previous version cannot supply.

mod batches;
mod carriers;
mod kept;
mod parts;
mod people;
mod sources;
mod unchanged;
mod withdrawals;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use fedvar_coverage::CallSet;
use fedvar_evaluate::SampleSet;
use fedvar_formats::description::{DatasetDescription, SummaryDescription, hash_path, mark_targeted_identity};
use fedvar_formats::summary::SummaryMetadata;
use fedvar_formats::tables::{Sheet, parse_new_sheet};
use fedvar_genome::contig::ContigKey;
use fedvar_protocol::evidence_version::EvidenceVersion;
use fedvar_reference::Reference;
use itertools::Itertools;
use rayon::ThreadPool;

use self::batches::BatchReader;
pub use self::carriers::{Carrier, list_carriers};
use self::kept::KeptSelector;
pub use self::parts::{PartNumber, PartOutcome, summarize_part};
use self::people::{People, collect_people, iter_run_files};
use self::sources::{Sources, read_table};
use self::unchanged::DigestCache;
use self::withdrawals::VersionWithdrawals;
use crate::Progress;
use crate::assembly::Assembly;
use crate::merge::{KeptData, LongIntervals, Merge, RowClusters};
use crate::run::Run;
use crate::state::{FileIdentity, Fingerprint, encode_files};
use crate::storage::{Location, RequestLimit};
use crate::version::{Version, VersionDirectory};

#[derive(Clone, Copy)]
pub struct DatasetOptions<'a> {
    pub manifest_path: &'a Path,
    /// The manifest's paths are relative to it. Like `output_directory`, it can be a URL with `s3://` or `az://`.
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
    /// The most concurrent requests to buckets.
    pub max_request_count: usize,
}

#[derive(Debug)]
pub struct DatasetOutcome {
    pub version_path: PathBuf,
    pub version_size: u64,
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
    /// The people whom the sheet withdraws from that version, or reinstates.
    pub changed_consent_count: usize,
}

/// What every command on a manifest starts with.
struct Invocation<'a> {
    options: &'a DatasetOptions<'a>,
    pool: ThreadPool,
    sheet: Option<Sheet>,
    sources: Sources,
    directory: VersionDirectory,
    /// Set by [`Self::open_previous_version`].
    previous: Option<Version>,
}

impl<'a> Invocation<'a> {
    fn new(options: &'a DatasetOptions<'a>) -> Result<Self> {
        let limit = RequestLimit::new(options.max_request_count);
        let root = Location::parse(options.root_directory, &limit)?;
        let directory = VersionDirectory(Location::parse(options.output_directory, &limit)?);
        let pool = rayon::ThreadPoolBuilder::new().num_threads(options.thread_count).build()?;
        let sheet = options.samples_path.map(|path| read_table(path, parse_new_sheet)).transpose()?;
        let sources = pool.install(|| Sources::read_manifest(options, &root))?;
        Ok(Self { options, pool, sheet, sources, directory, previous: None })
    }

    fn open_previous_version(&mut self) -> Result<()> {
        if self.sheet.is_none() {
            self.directory.require_pointer_target(self.options.rebuilds)?;
        }
        // A rebuild needs only the people of the previous version, and is the remedy if that is damaged.
        self.previous = match self.pool.install(|| self.directory.open_newest()) {
            Err(_) if self.options.rebuilds && self.sheet.is_some() => self.directory.open_newest_readable(),
            previous if self.options.rebuilds => previous.context(
                "the withdrawals of the previous version are unreadable; pass --samples, or use a new --output directory if nobody has withdrawn",
            )?,
            previous => previous?,
        };
        if let Some(version) = self.previous.as_ref().filter(|_| !self.options.rebuilds) {
            self.sources.inherit_reference(version);
            if version.head.evidence_version == EvidenceVersion::RELEASE_0_4 {
                // The next version adds the repeat rows, and no later update would.
                self.require_reference()?;
                if self.has_changed_caller() {
                    self.previous.iter_mut().for_each(|version| version.files.clear());
                }
            }
        }
        Ok(())
    }

    fn require_reference(&self) -> Result<()> {
        ensure!(
            self.options.reference.is_some() || self.sources.reference_digest.is_none(),
            "the previous version was made with a reference; pass it as --reference, or use --rebuild to do without one"
        );
        Ok(())
    }

    /// Returns whether a file of the previous version is of PLINK or has GQX or RGQ. Version 0.4 stored neither, and the name
    /// of a call set need not show them. It reads one header of each pipeline.
    fn has_changed_caller(&self) -> bool {
        let sources: HashMap<_, _> =
            self.sources.files.iter().map(|source| (hash_path(&source.definition.path), source)).collect();
        let files = self.previous.iter().flat_map(|version| &version.files);
        let files = files.filter_map(|file| Some((&file.signature, *sources.get(&file.path_hash)?)));
        files.unique_by(|(signature, _)| *signature).any(|(_, source)| {
            // The read of all files reports a fault.
            batches::open_source(source)
                .map_or(true, |file| file.header.declares_other_quality || file.header.signature.is_from_plink)
        })
    }

    fn get_reusable_version(&self) -> Option<&Version> {
        self.previous.as_ref().filter(|_| !self.options.rebuilds)
    }

    fn list_known_files(&self) -> Vec<FileIdentity> {
        self.get_reusable_version().iter().flat_map(|version| &version.files).map(|file| file.source).collect()
    }

    /// Does [`DigestCache::adopt_fingerprints`] for all sources.
    fn adopt_fingerprints(&mut self, cache: &DigestCache, known_files: &[FileIdentity]) -> Result<DigestCache> {
        self.pool.install(|| cache.adopt_fingerprints(self.sources.files.iter_mut(), known_files))
    }

    /// Also returns the length of each of its contigs in the reference.
    fn create_merge<'m>(
        &'m self,
        runs: &'m [Run],
        kept: Option<&'m KeptData<'m>>,
        excluded_people: &'m SampleSet,
    ) -> Result<(Merge<'m>, BTreeMap<ContigKey, u64>)> {
        let mut merge = Merge {
            pool: &self.pool,
            runs,
            kept,
            excluded_people,
            assembly: Assembly(self.options.reference),
            assignment: None,
            coverage: Default::default(),
        };
        // An update that reads no file needs no reference.
        let get_length = |key| match self.options.reference {
            Some(_) => Assembly(self.options.reference).get_length(key),
            None => self.get_reusable_version()?.description.reference_lengths.get(key).copied(),
        };
        let keys = merge.iter_files().flat_map(|file| &file.contigs).map(|contig| &contig.key).unique();
        let lengths: BTreeMap<_, _> = keys.filter_map(|key| Some((key.clone(), get_length(key)?))).collect();
        merge.resolve_coverage(|key| lengths.get(key).copied())?;
        Ok((merge, lengths))
    }
}

/// Compares the sources with the newest version, and writes nothing.
pub fn check_sources(options: &DatasetOptions<'_>) -> Result<SourceChanges> {
    let mut invocation = Invocation::new(options)?;
    invocation.sources.require_all_files()?;
    let version = invocation.directory.open_newest()?;
    let version = version.with_context(|| format!("{} holds no summary", invocation.directory.0))?;
    invocation.directory.check_pointer(&version)?;
    invocation.sources.inherit_reference(&version);
    let known_files = version.files.iter().map(|file| file.source).collect_vec();
    invocation.adopt_fingerprints(&DigestCache::read(&invocation.directory.0), &known_files)?;
    let fingerprints: HashSet<_> = known_files.iter().map(|file| file.fingerprint).collect();
    let withdrawals = VersionWithdrawals::new(Some(&version.description), invocation.sheet);
    withdrawals.check_sheet()?;
    let mut path_hashes: HashSet<_> = version.description.file_hashes.into_iter().collect();
    let mut changes = SourceChanges { changed_consent_count: withdrawals.count_changes(), ..SourceChanges::default() };
    for source in invocation.sources.files {
        if !path_hashes.remove(&hash_path(&source.definition.path)) {
            changes.added_paths.push(source.definition.path);
        } else if !fingerprints.contains(&source.fingerprint) {
            changes.changed_paths.push(source.definition.path);
        }
    }
    Ok(SourceChanges { removed_count: path_hashes.len(), ..changes })
}

/// Adds a version to the output directory, unless the newest is current. A failure or a kill changes no version, and
/// the next invocation with a local output reuses the batches of files that were read.
pub fn summarize_dataset(
    options: &DatasetOptions<'_>,
    report_progress: impl Fn(Progress) + Sync,
) -> Result<DatasetOutcome> {
    write_version(options, false, &report_progress)
}

/// Does [`summarize_dataset`] with what each [`summarize_part`] has read, and then deletes the parts.
pub fn merge_parts(options: &DatasetOptions<'_>, report_progress: impl Fn(Progress) + Sync) -> Result<DatasetOutcome> {
    write_version(options, true, &report_progress)
}

fn write_version(
    options: &DatasetOptions<'_>,
    merges_parts: bool,
    report_progress: &(dyn Fn(Progress) + Sync),
) -> Result<DatasetOutcome> {
    let mut invocation = Invocation::new(options)?;
    let work_directory = invocation.directory.open_work_directory()?;
    let next_number = invocation.directory.find_next_number()?;
    invocation.open_previous_version()?;
    let recovered_runs = Run::recover_runs(&work_directory.path)?;
    let (part_runs, digests) = if merges_parts {
        invocation.collect_parts(&work_directory.path, report_progress)?
    } else {
        let (cache, known_files) = (DigestCache::read(&invocation.directory.0), invocation.list_known_files());
        (Vec::new(), invocation.adopt_fingerprints(&cache, &known_files)?)
    };
    let sheet = invocation.sheet.take();
    let Invocation { sources, directory, previous, .. } = &invocation;
    let withdrawals = VersionWithdrawals::new(previous.as_ref().map(|version| &version.description), sheet);
    let mut inputs = Inputs {
        invocation: &invocation,
        reader: BatchReader::new(&invocation, &work_directory.path, report_progress),
        withdrawals: &withdrawals,
        people: People::new(previous.as_ref().map_or(Vec::new(), |version| version.description.people.clone())),
        runs: Vec::new(),
        unread_fingerprints: sources.collect_fingerprints(),
        read_file_count: 0,
    };
    part_runs.into_iter().try_for_each(|run| inputs.add_run(run))?;
    recovered_runs.into_iter().try_for_each(|run| inputs.add_recovered_run(run))?;
    let kept = inputs.read_missing_files()?;
    let Inputs { mut people, runs, read_file_count, .. } = inputs;
    people.check_names(&runs, &sources.files)?;

    let iter_files = || kept.iter().flat_map(|kept| kept.files.iter().copied()).chain(iter_run_files(&runs));
    let ownerless_files = withdrawals.check_files(iter_files(), &sources.files, &people.names)?;
    let withdrawn_people = people.number_people(&withdrawals.names);
    people.check_withdrawals(iter_files(), &withdrawn_people, &sources.files)?;
    let mut included_people = collect_people(iter_files());
    included_people.remove_all(&withdrawn_people);
    let excluded_numbers =
        (0..people.names.len() as u32).filter(|&number| !included_people.contains(number)).collect_vec();
    let excluded_people = &excluded_numbers.iter().copied().collect();
    let withdrawn_numbers =
        Some(excluded_numbers.iter().copied().filter(|&number| withdrawn_people.contains(number)).collect_vec());
    let (merge, reference_lengths) = invocation.create_merge(&runs, kept.as_ref(), excluded_people)?;
    let current_version = kept.as_ref().map(|kept| kept.version).filter(|version| {
        // The service can take a version of 0.4 for outdated by declarations that are unknown here.
        version.head.evidence_version == EvidenceVersion::CURRENT
            && runs.is_empty()
            && iter_files().count() == version.files.len()
            && version.description.excluded_people == excluded_numbers
            && version.description.withdrawn_people == withdrawn_numbers
    });
    let location = match current_version {
        Some(version) => directory.update_pointer().map(|()| version.location.clone()),
        None => {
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
                |clusters, intervals| build_metadata(&merge, sources, description, clusters, intervals);
            let file = merge.write_summary(&work_directory.path, describe_summary, report_progress);
            let file = file.with_context(|| work_directory.describe_write_error())?;
            directory.publish_version(file, next_number, &sources.files[0].location)
        }
    };
    let location = location.with_context(|| directory.0.describe_write_error())?;
    digests.write(&directory.0, &location).with_context(|| directory.0.describe_write_error())?;
    fs::remove_dir_all(&work_directory.path).with_context(|| work_directory.describe_write_error())?;
    // A new version outdates all parts, which can hold the calls of withdrawn people.
    if merges_parts || current_version.is_none() {
        parts::delete_parts(&directory.0)?;
    }
    Ok(DatasetOutcome {
        version_path: location.to_path(),
        version_size: location.fetch_version()?.size,
        is_new_version: current_version.is_none(),
        file_count: sources.files.len(),
        source_size: sources.files.iter().map(|source| source.version.size).sum(),
        read_file_count,
        call_sets: merge.get_call_sets().into(),
        ignored_contigs: list_ignored_contigs(&merge).collect(),
        person_count: included_people.count_samples(),
        record_count: merge.iter_files().flat_map(|file| &file.contigs).map(|contig| contig.record_count).sum(),
    })
}

/// The files that were read, with their people.
struct Inputs<'a> {
    invocation: &'a Invocation<'a>,
    reader: BatchReader<'a>,
    withdrawals: &'a VersionWithdrawals,
    people: People,
    runs: Vec<Run>,
    /// Those of the manifest's files that are in no run.
    unread_fingerprints: HashSet<Fingerprint>,
    read_file_count: usize,
}

impl<'a> Inputs<'a> {
    fn add_run(&mut self, mut run: Run) -> Result<()> {
        for file in &run.footer.files {
            assert!(self.unread_fingerprints.remove(&file.state.source.fingerprint), "each file is in one run");
        }
        self.people.number_files(&mut run, &self.withdrawals.names)?;
        self.runs.push(run);
        Ok(())
    }

    /// Deletes `run` unless all its files are needed.
    fn add_recovered_run(&mut self, run: Run) -> Result<()> {
        let mut fingerprints = run.footer.files.iter().map(|file| file.state.source.fingerprint);
        let is_current = fingerprints.all(|fingerprint| self.unread_fingerprints.contains(&fingerprint));
        if self.invocation.options.rebuilds || run.footer.files.is_empty() || !is_current {
            return Ok(fs::remove_file(run.path)?);
        }
        self.add_run(run)
    }

    /// Reads files until each one of the manifest is in a run or in the returned data.
    fn read_missing_files(&mut self) -> Result<Option<KeptData<'a>>> {
        let (invocation, withdrawals) = (self.invocation, self.withdrawals);
        let fingerprints = invocation.sources.collect_fingerprints();
        let version = invocation.get_reusable_version();
        let mut selector =
            version.map(|version| KeptSelector { version, withdrawals, fingerprints, keeps_shards: true });
        // Only a new file's records show that it overlaps an old file of its people, which the next round then reads.
        loop {
            let kept = selector.as_ref().map(|selector| selector.select_data(&self.runs));
            let kept = kept.filter(|kept| !kept.files.is_empty());
            let kept_files = kept.iter().flat_map(|kept| &kept.files);
            let kept_fingerprints: HashSet<_> = kept_files.map(|file| file.source.fingerprint).collect();
            let sources = invocation.sources.files.iter().filter(|source| {
                self.unread_fingerprints.contains(&source.fingerprint)
                    && !kept_fingerprints.contains(&source.fingerprint)
            });
            let ranges = sources.map(|source| (source, 0..source.version.size)).collect_vec();
            self.read_file_count += ranges.len();
            self.reader.read_ranges(&ranges)?.into_iter().try_for_each(|run| self.add_run(run))?;
            if !ranges.is_empty() {
                continue;
            }
            let has_shards = kept.as_ref().is_some_and(|kept| !kept.shard_people.is_empty());
            let nobody = SampleSet::default();
            if !has_shards || invocation.create_merge(&self.runs, kept.as_ref(), &nobody)?.0.keeps_profiles() {
                return Ok(kept);
            }
            selector.as_mut().expect("some data is kept").keeps_shards = false;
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
    description.target_assemblies = sources.target_assemblies.clone();
    description.file_hashes = sources.files.iter().map(|source| hash_path(&source.definition.path)).collect();
    let collect_faults = || merge.collect_faults(&description, &sources.targets);
    let encode_state = || encode_files(&merge.iter_files().collect_vec());
    let (survey, (faulty_files, update_state)) =
        merge.pool.join(|| merge.build_survey(row_clusters), || rayon::join(collect_faults, encode_state));
    description.survey = survey?;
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
        update_state: update_state?,
    })
}
