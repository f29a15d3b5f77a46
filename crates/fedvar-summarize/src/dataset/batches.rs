//! Reads source files into runs, one batch of files on each thread.

use std::cell::Cell;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use fedvar_coverage::survey::{DatasetSurvey, FileSurvey};
use fedvar_evaluate::{FileProfile, SampleNumbering};
use fedvar_formats::description::{hash_path, identify_file};
use fedvar_genome::Name;
use fedvar_genome::survey::ContigSurvey;
use itertools::Itertools;
use rayon::ThreadPool;

use super::sources::Source;
use super::{DatasetOptions, Progress, Stage};
use crate::assembly::Assembly;
use crate::local_file::LocalFile;
use crate::run::{Run, RunFile, RunWriteError, RunWriter};
use crate::scan::Scanner;
use crate::state::{FileState, list_contig_records};
use crate::version::VersionDirectory;

/// A kill loses the work on one batch for each thread. A larger batch has fewer rows for the same calls.
const MAX_BATCH_SIZE: u64 = 64 << 20;
const MIN_BATCH_SIZE: u64 = 256 << 10;
/// The positions that all files together contribute to the sample that registration compares with the targets.
const SAMPLED_POSITION_COUNT: usize = 4096;

pub struct BatchReader<'a> {
    pub options: &'a DatasetOptions<'a>,
    pub pool: &'a ThreadPool,
    pub manifest_file_count: usize,
    pub report_progress: &'a (dyn Fn(Progress) + Sync),
    /// One message for each file that cannot be read.
    pub faults: Mutex<Vec<String>>,
}

/// Batches shrink towards the end, so that the threads finish together.
fn divide_sources<'a, 'b>(mut sources: &'a [&'b Source], thread_count: u64) -> Vec<&'a [&'b Source]> {
    let (mut batches, mut remaining_size) = (Vec::new(), sources.iter().map(|source| source.size).sum::<u64>());
    while !sources.is_empty() {
        let batch_size = (remaining_size / (2 * thread_count)).clamp(MIN_BATCH_SIZE, MAX_BATCH_SIZE);
        let (mut size, mut file_count) = (sources[0].size, 1);
        while let Some(source) = sources.get(file_count).filter(|source| size + source.size <= batch_size) {
            (size, file_count) = (size + source.size, file_count + 1);
        }
        batches.extend(sources.split_off(..file_count));
        remaining_size -= size;
    }
    batches
}

impl BatchReader<'_> {
    pub fn read_sources(&self, sources: &[&Source]) -> Result<Vec<Run>> {
        let thread_count = self.pool.current_num_threads();
        let batches = divide_sources(sources, thread_count as u64);
        let (next_index, unfinished_count) = (AtomicUsize::new(0), AtomicUsize::new(batches.len()));
        // Threads without a batch decode pieces of the others' files.
        let get_piece_limit = &|| (2 * thread_count - 1) / unfinished_count.load(Relaxed).max(1);
        let assembly = Assembly(self.options.reference);
        let scanner = Scanner { assembly, pool: self.pool, get_piece_limit, moves_regions: true };
        let (read_size, total) = (AtomicU64::new(0), sources.iter().map(|source| source.size).sum());
        let add_size = |size| {
            let completed = read_size.fetch_add(size, Relaxed) + size;
            (self.report_progress)(Progress { stage: Stage::Reading, completed, total });
        };
        let read_batches = || -> Result<Vec<_>> {
            let mut runs = Vec::new();
            loop {
                let index = next_index.fetch_add(1, Relaxed);
                let Some(batch) = batches.get(index) else { return Ok(runs) };
                let outcome = self.read_batch(&scanner, batch, &add_size);
                runs.push((index, outcome.inspect_err(|_| next_index.store(batches.len(), Relaxed))?));
                unfinished_count.fetch_sub(1, Relaxed);
            }
        };
        let outcomes = std::thread::scope(|threads| {
            let readers = (0..thread_count.min(batches.len())).map(|_| threads.spawn(read_batches)).collect_vec();
            let outcomes = readers.into_iter().map(|reader| reader.join());
            outcomes.map(|outcome| outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))).collect_vec()
        });
        let runs: Result<Vec<_>> = outcomes.into_iter().flatten_ok().collect();
        let runs = runs.with_context(|| VersionDirectory(self.options.output_directory).describe_write_error())?;
        Ok(runs.into_iter().sorted_by_key(|&(index, _)| index).map(|(_, run)| run).collect())
    }

    fn read_batch(&self, scanner: &Scanner<'_>, sources: &[&Source], add_size: &dyn Fn(u64)) -> Result<Run> {
        let mut writer = RunWriter::new(&VersionDirectory(self.options.output_directory).get_work_directory())?;
        let (mut files, mut survey) = (Vec::new(), DatasetSurvey::default());
        for source in sources {
            let reported_offset = Cell::new(0);
            let report_offset = |offset: u64| {
                let offset = offset.clamp(reported_offset.get(), source.size);
                add_size(offset - reported_offset.replace(offset));
            };
            match self.read_source(scanner, source, &mut writer, &report_offset) {
                Ok((file, file_survey)) => {
                    survey.add_file(&file_survey, source.targets.is_some());
                    files.push(file);
                }
                Err(error) => match error.downcast::<RunWriteError>() {
                    Ok(error) => return Err(error.into()),
                    Err(error) => self.faults.lock().expect("no holder panics").push(format!("{error:#}")),
                },
            }
            report_offset(source.size);
        }
        Ok(writer.finish(files, &survey)?)
    }

    fn read_source(
        &self,
        scanner: &Scanner<'_>,
        source: &Source,
        writer: &mut RunWriter,
        report_offset: &dyn Fn(u64),
    ) -> Result<(RunFile, FileSurvey)> {
        let (definition, root_directory) = (&source.definition, self.options.root_directory);
        let path = root_directory.join(&definition.path);
        let describe_error = || format!("cannot summarize {}", path.display());
        let index_path = definition.index_path.as_ref().map(|path| root_directory.join(path));
        let file = LocalFile::open(&path, index_path.as_deref())?;
        let mut scanned = scanner.scan_file(&file, writer, report_offset).with_context(describe_error)?;
        // The merge takes the long intervals from their rows, which have the people.
        scanned.contigs.iter_mut().for_each(|contig| contig.survey.interval_links = Vec::new());
        let metadata = path.metadata().with_context(describe_error)?;
        ensure!(source.is_unchanged(&metadata), "{} changed while it was read", path.display());
        let survey = FileSurvey::new(
            scanned.contigs,
            |key| scanner.assembly.has_contig(key),
            |key| scanner.assembly.get_length(key),
        );
        let mut survey = survey.with_context(describe_error)?;
        let mut contig_surveys = survey.contigs.iter_mut().map(|contig| &mut contig.survey).collect_vec();
        ContigSurvey::thin_samples(&mut contig_surveys, (SAMPLED_POSITION_COUNT / self.manifest_file_count).max(16));
        let column_count = scanned.column_count;
        let is_single_sample = column_count == 1 || column_count > 0 && definition.person.is_some();
        let content = scanned.kinds.to_content();
        let mut people = file.header.sample_names.iter().map(|name| definition.identify_person(name)).collect_vec();
        if people.is_empty() {
            people.extend(definition.identify_owner());
        }
        let ignored_keys = survey.ignored_contigs.iter().map(|name| scanner.assembly.resolve_key(name));
        let state = FileState {
            fingerprint: source.fingerprint,
            identity: identify_file(&definition.path, source.size, &file.index_digest),
            path_hash: hash_path(&definition.path),
            header_hash: file.header.hash_sample_names(),
            signature: file.header.signature.clone(),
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
            contradicted_keys: ignored_keys.filter(|key| scanner.assembly.has_contig(key)).collect(),
        };
        Ok((
            RunFile {
                number: scanned.number,
                state,
                genotypes: survey.genotypes.clone(),
                people: writer.write_people(&people)?,
            },
            survey,
        ))
    }
}
