//! The summary of one file: that of a dataset whose people are the file's columns.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::mpsc;

use anyhow::{Context, Result, ensure};
use fedvar_coverage::survey::{DatasetSurvey, FileSurvey, keep_unpaired_links};
use fedvar_evaluate::{FileProfile, SampleNumbering, SampleSet};
use fedvar_formats::description::{FileDescription, SummaryDescription};
use fedvar_formats::summary::{MAX_WHOLLY_SAMPLED_SIZE, SourceContent, SummaryMetadata};
use fedvar_genome::record_statistics::{classify_file, sample_genotypes};
use fedvar_reference::Reference;

use crate::assembly::Assembly;
use crate::content::compute_content_digest;
use crate::merge::Merge;
use crate::run::{RunContent, RunFile, RunWriter};
use crate::scan::{ScannedFile, Scanner};
use crate::state::{FileState, list_contig_records};
use crate::storage::{get_parent_directory, persist_file};
use crate::{Progress, SourceFile, Stage};

pub struct SummarizeOptions<'a> {
    pub data_path: &'a Path,
    /// By default `data_path` plus `.tbi`, or else plus `.csi`.
    pub index_path: Option<&'a Path>,
    pub output_path: &'a Path,
    /// The reference of the assembly that the file will be registered with, if it has one.
    pub reference: Option<&'a Reference>,
    /// 0 selects one thread for each core.
    pub thread_count: usize,
}

/// Writes the summary, and returns its size. `output_path` changes only on success, atomically.
pub fn summarize_file(options: &SummarizeOptions<'_>, report_progress: impl Fn(Progress)) -> Result<u64> {
    let (data_path, output_path) = (options.data_path, options.output_path);
    let file = SourceFile::open(data_path, options.index_path)?;
    let source_metadata = data_path.metadata()?;
    let identify_file = |path: &Path| path.metadata().ok().map(|metadata| (metadata.dev(), metadata.ino()));
    let inputs = [data_path, &file.index_location.to_path()].map(identify_file);
    ensure!(!inputs.contains(&identify_file(output_path)), "the output {} is an input", output_path.display());
    let identity = file.compute_identity(options.reference.map(Reference::digest))?;
    let directory = get_parent_directory(output_path);
    let describe_write_error = || format!("cannot write {}", output_path.display());
    let work_directory = tempfile::tempdir_in(directory).with_context(describe_write_error)?;
    let mut writer = RunWriter::new(work_directory.path()).with_context(describe_write_error)?;
    let pool = &rayon::ThreadPoolBuilder::new().num_threads(options.thread_count).build()?;
    let get_piece_limit = &|| 2 * pool.current_num_threads() - 1;
    let scanner = Scanner { assembly: Assembly(options.reference), pool, get_piece_limit, moves_regions: false };
    let (scanned, content_digest) = std::thread::scope(|threads| -> Result<_> {
        let (offset_sender, offset_receiver) = mpsc::channel();
        let hasher = (identity.size > MAX_WHOLLY_SAMPLED_SIZE)
            .then(|| threads.spawn(|| compute_content_digest(&file, identity.size, pool, offset_receiver)));
        let report_offset = |offset| {
            let _ = offset_sender.send(offset);
            report_progress(Progress { stage: Stage::Reading, completed: offset, total: identity.size });
        };
        let scanned = scanner.scan_file(&file, None, &mut writer, &report_offset);
        let scanned = scanned.with_context(|| format!("cannot summarize {}", data_path.display()))?;
        report_offset(identity.size);
        let digest = hasher.map(|hasher| hasher.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        Ok((scanned, digest.transpose()?))
    })?;
    ensure!(!file.reader.has_changed()?, "{} changed while it was read", data_path.display());

    let run = writer
        .finish(RunContent::Files(vec![describe_file(&scanned)]), &DatasetSurvey::default())
        .with_context(describe_write_error)?;
    let (runs, excluded_people) = ([run], SampleSet::default());
    // Registration derives the file's coverage, which depends on the other files of its dataset.
    let merge = Merge {
        pool,
        runs: &runs,
        kept: None,
        excluded_people: &excluded_people,
        assembly: Assembly(options.reference),
        assignment: None,
        coverage: Default::default(),
    };
    let file_name = data_path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let content = content_digest.map(|digest| SourceContent { file_name, digest });
    let modification_time_s = content.is_some().then(|| source_metadata.mtime());
    let classification = classify_file(scanned.contigs.iter().map(|contig| &contig.survey));
    let genotypes = sample_genotypes(scanned.contigs.iter().map(|contig| (&contig.key, &contig.survey)));
    let mut contigs = scanned.contigs;
    keep_unpaired_links(&mut contigs, file.header.sample_names.len());
    let interval_links = contigs.iter_mut().map(|contig| std::mem::take(&mut contig.survey.interval_links)).collect();
    let description =
        FileDescription { identity, content, modification_time_s, classification, genotypes, contigs, interval_links };
    let metadata = SummaryMetadata {
        number_count: scanned.column_count,
        other_strata: merge.build_strata(None),
        description: SummaryDescription::File(description).encode(),
        ..SummaryMetadata::default()
    };
    let output = merge.write_summary(work_directory.path(), |_, _| Ok(metadata), &report_progress);
    let output = output.with_context(describe_write_error)?;
    persist_file(output, output_path, Some(&source_metadata)).with_context(describe_write_error)?;
    Ok(output_path.metadata()?.len())
}

/// Registration, not the summary, decides which contigs belong to the assembly.
fn describe_file(scanned: &ScannedFile) -> RunFile {
    let (content, column_count) = (scanned.kinds.to_content(), scanned.column_count);
    let state = FileState {
        source: Default::default(),
        identity: Default::default(),
        path_hash: Default::default(),
        header_hash: Default::default(),
        signature: Default::default(),
        calls: Default::default(),
        call_set: None,
        assay: None,
        kinds: scanned.kinds,
        profile: FileProfile {
            has_records: true,
            content,
            is_single_sample: column_count == 1,
            targets: None,
            call_set: None,
        },
        column_count,
        numbering: SampleNumbering::Consecutive { first_number: 0 },
        ungenotyped_people: Vec::new(),
        is_withdrawn: false,
        has_sites_only_evidence: scanned.has_sites_only_evidence,
        contigs: list_contig_records(&FileSurvey { contigs: scanned.contigs.clone(), ..FileSurvey::default() }, true),
        ignored_contigs: Vec::new(),
        contradicted_keys: Vec::new(),
    };
    RunFile { number: scanned.number, state, genotypes: Default::default(), people: 0..0 }
}
