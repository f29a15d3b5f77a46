//! Reads source files into runs, one batch of files on each thread.

use std::cell::Cell;
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use fedvar_coverage::survey::{DatasetSurvey, FileSurvey};
use fedvar_evaluate::{FileProfile, SampleNumbering};
use fedvar_formats::description::{hash_path, identify_file};
use fedvar_genome::Name;
use fedvar_genome::survey::ContigSurvey;
use itertools::Itertools;

use super::Invocation;
use super::sources::{Source, require_no_faults};
use crate::assembly::Assembly;
use crate::run::{Run, RunContent, RunFile, RunSlice, RunWriteError, RunWriter};
use crate::scan::{ScannedFile, Scanner};
use crate::source_file::SourceFile;
use crate::state::{FileIdentity, FileState, list_contig_records};
use crate::{Progress, Stage};

/// A kill loses the work on one batch for each thread. A larger batch has fewer rows for the same calls.
const MAX_BATCH_SIZE: u64 = 64 << 20;
const MIN_BATCH_SIZE: u64 = 256 << 10;
/// The positions that all files together contribute to the sample that registration compares with the targets.
const SAMPLED_POSITION_COUNT: usize = 4096;

pub struct BatchReader<'a> {
    invocation: &'a Invocation<'a>,
    work_directory: &'a Path,
    report_progress: &'a (dyn Fn(Progress) + Sync),
    /// One message for each file that cannot be read.
    faults: Mutex<Vec<String>>,
}

pub fn open_source(source: &Source) -> Result<SourceFile> {
    SourceFile::open_location(&source.location, Some(&source.version), source.index_location.clone())
}

fn describe_fault(source: &Source) -> String {
    format!("cannot summarize {}", source.location)
}

/// Batches shrink towards the end, so that the threads finish together.
fn divide_sources<'a, 'b>(mut sources: &'a [&'b Source], thread_count: u64) -> Vec<&'a [&'b Source]> {
    let (mut batches, mut remaining_size) = (Vec::new(), sources.iter().map(|source| source.version.size).sum::<u64>());
    while !sources.is_empty() {
        let batch_size = (remaining_size / (2 * thread_count)).clamp(MIN_BATCH_SIZE, MAX_BATCH_SIZE);
        let (mut size, mut file_count) = (sources[0].version.size, 1);
        while let Some(source) = sources.get(file_count).filter(|source| size + source.version.size <= batch_size) {
            (size, file_count) = (size + source.version.size, file_count + 1);
        }
        batches.extend(sources.split_off(..file_count));
        remaining_size -= size;
    }
    batches
}

impl<'a> BatchReader<'a> {
    pub fn new(
        invocation: &'a Invocation<'a>,
        work_directory: &'a Path,
        report_progress: &'a (dyn Fn(Progress) + Sync),
    ) -> Self {
        Self { invocation, work_directory, report_progress, faults: invocation.sources.faults.clone().into() }
    }

    fn create_scanner<'s>(&'s self, get_piece_limit: &'s (dyn Fn() -> usize + Sync)) -> Scanner<'s> {
        let Invocation { options, pool, .. } = self.invocation;
        Scanner { assembly: Assembly(options.reference), pool, get_piece_limit, moves_regions: true }
    }

    /// Reads the records at the given bytes of each source. It fails once it has tried all, if some cannot be read.
    pub fn read_ranges(&self, ranges: &[(&Source, Range<u64>)]) -> Result<Vec<Run>> {
        let pool = &self.invocation.pool;
        if !ranges.is_empty() {
            self.invocation.require_reference()?;
        }
        let (whole_files, slices): (Vec<_>, Vec<_>) =
            ranges.iter().partition(|(source, range)| *range == (0..source.version.size));
        let (sources, thread_count) =
            (whole_files.iter().map(|(source, _)| *source).collect_vec(), pool.current_num_threads());
        let batches = divide_sources(&sources, thread_count as u64);
        let batch_count = slices.len() + batches.len();
        let (next_index, unfinished_count) = (AtomicUsize::new(0), AtomicUsize::new(batch_count));
        // Threads without a batch decode pieces of the others' files.
        let get_piece_limit = &|| (2 * thread_count - 1) / unfinished_count.load(Relaxed).max(1);
        let scanner = self.create_scanner(get_piece_limit);
        let (read_size, total) = (AtomicU64::new(0), ranges.iter().map(|(_, range)| range.end - range.start).sum());
        let add_size = |size| {
            let completed = read_size.fetch_add(size, Relaxed) + size;
            (self.report_progress)(Progress { stage: Stage::Reading, completed, total });
        };
        let read_batches = || -> Result<Vec<_>> {
            let mut runs = Vec::new();
            loop {
                let index = next_index.fetch_add(1, Relaxed);
                let outcome = match slices.get(index) {
                    Some((source, range)) => self.read_slice(&scanner, source, range, &add_size),
                    None if index < batch_count => self.read_batch(&scanner, batches[index - slices.len()], &add_size),
                    None => return Ok(runs),
                };
                runs.push((index, outcome.inspect_err(|_| next_index.store(batch_count, Relaxed))?));
                unfinished_count.fetch_sub(1, Relaxed);
            }
        };
        let outcomes = std::thread::scope(|threads| {
            let readers = (0..thread_count.min(batch_count)).map(|_| threads.spawn(read_batches)).collect_vec();
            let outcomes = readers.into_iter().map(|reader| reader.join());
            outcomes.map(|outcome| outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))).collect_vec()
        });
        let runs: Result<Vec<_>> = outcomes.into_iter().flatten_ok().collect();
        let runs = runs.with_context(|| format!("cannot write to {}", self.work_directory.display()))?;
        require_no_faults(std::mem::take(&mut *self.faults.lock().expect("no holder panics")))?;
        Ok(runs.into_iter().sorted_by_key(|&(index, _)| index).map(|(_, run)| run).collect())
    }

    /// Returns the output of `read`, or `None` after a fault of its source, of which it reads the bytes `range`.
    fn record_fault<T>(
        &self,
        range: &Range<u64>,
        add_size: &dyn Fn(u64),
        read: impl FnOnce(&dyn Fn(u64)) -> Result<T>,
    ) -> Result<Option<T>> {
        let reported_offset = Cell::new(range.start);
        let report_offset = |offset: u64| {
            let offset = offset.clamp(reported_offset.get(), range.end);
            add_size(offset - reported_offset.replace(offset));
        };
        let outcome = read(&report_offset).map_err(|error| error.downcast::<RunWriteError>());
        report_offset(range.end);
        match outcome {
            Ok(output) => return Ok(Some(output)),
            Err(Ok(write_error)) => return Err(write_error.into()),
            Err(Err(fault)) => self.faults.lock().expect("no holder panics").push(format!("{fault:#}")),
        }
        Ok(None)
    }

    fn read_batch(&self, scanner: &Scanner<'_>, sources: &[&Source], add_size: &dyn Fn(u64)) -> Result<Run> {
        let mut writer = RunWriter::new(self.work_directory)?;
        let (mut files, mut survey) = (Vec::new(), DatasetSurvey::default());
        for source in sources {
            let read_source = |report_offset: &dyn Fn(u64)| {
                let file = open_source(source)?;
                let scan_file = || scanner.scan_file(&file, None, &mut writer, report_offset);
                let outcome = file.hash_while_reading(file.get_record_range(), scan_file);
                let (scanned, content_digest) = outcome.with_context(|| describe_fault(source))?;
                source.require_unchanged()?;
                let identity = FileIdentity { key: source.key, fingerprint: source.fingerprint, content_digest };
                self.describe_source(source, identity, &file, scanned, &mut writer)
            };
            if let Some((file, file_survey)) = self.record_fault(&(0..source.version.size), add_size, read_source)? {
                survey.add_file(&file_survey, source.targets.is_some());
                files.push(file);
            }
        }
        Ok(writer.finish(RunContent::Files(files), &survey)?)
    }

    fn read_slice(
        &self,
        scanner: &Scanner<'_>,
        source: &Source,
        bytes: &Range<u64>,
        add_size: &dyn Fn(u64),
    ) -> Result<Run> {
        let mut writer = RunWriter::new(self.work_directory)?;
        let read_source = |report_offset: &dyn Fn(u64)| {
            let file = open_source(source)?;
            let range = file.find_slice(bytes);
            let outcome =
                file.hash_while_reading(range, || scanner.scan_file(&file, Some(range), &mut writer, report_offset));
            let (scanned, content_digest) = outcome.with_context(|| describe_fault(source))?;
            let bounds_digest = file.hash_slice_bounds(range)?;
            source.require_unchanged()?;
            let ScannedFile { number, keeps_spans, has_sites_only_evidence, logged_records: records, .. } = scanned;
            let source = FileIdentity { key: source.key, fingerprint: source.fingerprint, content_digest };
            Ok(RunSlice { number, source, range, bounds_digest, keeps_spans, has_sites_only_evidence, records })
        };
        let content =
            self.record_fault(bytes, add_size, read_source)?.map_or(RunContent::Files(Vec::new()), RunContent::Slice);
        Ok(writer.finish(content, &DatasetSurvey::default())?)
    }

    /// Returns `runs`, which have all slices of `source`, and one that describes the file. Returns none if the file
    /// must be read again.
    pub fn join_slices(&self, source: &Source, identity: FileIdentity, mut runs: Vec<Run>) -> Result<Vec<Run>> {
        let file = open_source(source)?;
        for slice in runs.iter().filter_map(|run| run.footer.slice.as_ref()) {
            ensure!(
                file.hash_slice_bounds(slice.range)? == slice.bounds_digest,
                "{} has other content than its part has read; run the parts again",
                source.location
            );
        }
        let scanned = self.create_scanner(&|| 1).join_slices(&file, &runs).with_context(|| describe_fault(source))?;
        let Some(scanned) = scanned else { return Ok(Vec::new()) };
        let (mut writer, mut survey) = (RunWriter::new(self.work_directory)?, DatasetSurvey::default());
        let (file, file_survey) = self.describe_source(source, identity, &file, scanned, &mut writer)?;
        survey.add_file(&file_survey, source.targets.is_some());
        runs.push(writer.finish(RunContent::SlicedFile(file.into()), &survey)?);
        Ok(runs)
    }

    fn describe_source(
        &self,
        source: &Source,
        identity: FileIdentity,
        file: &SourceFile,
        mut scanned: ScannedFile,
        writer: &mut RunWriter,
    ) -> Result<(RunFile, FileSurvey)> {
        let (definition, assembly) = (&source.definition, Assembly(self.invocation.options.reference));
        // The merge takes the long intervals from their rows, which have the people.
        scanned.contigs.iter_mut().for_each(|contig| contig.survey.interval_links = Vec::new());
        let survey = FileSurvey::new(scanned.contigs, |key| assembly.has_contig(key), |key| assembly.get_length(key));
        let mut survey = survey.with_context(|| describe_fault(source))?;
        let mut contig_surveys = survey.contigs.iter_mut().map(|contig| &mut contig.survey).collect_vec();
        ContigSurvey::thin_samples(
            &mut contig_surveys,
            (SAMPLED_POSITION_COUNT / self.invocation.sources.files.len()).max(16),
        );
        let column_count = scanned.column_count;
        scanned
            .kinds
            .check_genotyping(column_count)
            .map_err(anyhow::Error::msg)
            .with_context(|| describe_fault(source))?;
        file.header
            .check_forced_names(definition)
            .map_err(anyhow::Error::msg)
            .with_context(|| describe_fault(source))?;
        if column_count > 0 {
            definition.check_genotyped_person().map_err(anyhow::Error::msg).with_context(|| describe_fault(source))?;
        }
        let is_single_sample = column_count == 1 || column_count > 0 && definition.person.is_some();
        let content = scanned.kinds.to_content();
        let mut people = file.header.sample_names.iter().map(|name| definition.identify_person(name)).collect_vec();
        if people.is_empty() {
            people.extend(definition.identify_owner());
        }
        let ignored_keys = survey.ignored_contigs.iter().map(|name| assembly.resolve_key(name));
        let state = FileState {
            source: identity,
            identity: identify_file(&definition.path, source.version.size, &file.index_digest),
            path_hash: hash_path(&definition.path),
            header_hash: file.header.hash_sample_names(),
            signature: file.header.signature.clone(),
            calls: survey.sum_calls(),
            call_set: definition.call_set.clone(),
            assay: definition.assay,
            kinds: survey.kinds,
            profile: FileProfile {
                has_records: true,
                content,
                is_single_sample,
                targets: source.targets,
                call_set: None,
            },
            column_count,
            numbering: SampleNumbering::Consecutive { first_number: 0 },
            ungenotyped_people: people.split_off(column_count as usize),
            is_withdrawn: false,
            has_sites_only_evidence: scanned.has_sites_only_evidence,
            contigs: list_contig_records(&survey, column_count > 0 && !scanned.has_sites_only_evidence),
            ignored_contigs: survey.ignored_contigs.iter().map(Name::new).collect(),
            contradicted_keys: ignored_keys.filter(|key| assembly.has_contig(key)).collect(),
        };
        Ok((
            RunFile {
                number: scanned.number,
                state,
                genotypes: survey.genotypes.clone(),
                people: writer.write_value(&people)?,
            },
            survey,
        ))
    }
}
