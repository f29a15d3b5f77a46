//! `fedvar summarize`

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use fedvar_api::admin::DatasetList;
use fedvar_client::{Client, ClientConfig};
use fedvar_coordinator::describe_call_set;
use fedvar_reference::Reference;
use fedvar_summarize::{
    DEFAULT_MAX_REQUEST_COUNT, DatasetOptions, PartNumber, Progress, RegisteredVersion, SourceChanges, Stage,
    SummarizeOptions, check_sources, merge_parts, prune_versions, require_local_path, summarize_dataset,
    summarize_file, summarize_part,
};
use indicatif::{DecimalBytes, HumanCount, ProgressBar};

use super::dataset::{format_call_set, format_ignored_contigs};
use crate::progress::create_progress_bar;

#[derive(clap::Args)]
pub struct Arguments {
    /// One indexed VCF (bgzip) or BCF file
    #[arg(required_unless_present = "manifest", conflicts_with_all = ["manifest", "root", "samples", "check", "prune", "rebuild", "part", "merge"])]
    file: Option<PathBuf>,
    /// A table of a dataset's files, with the column `path` and optionally `index_path`, `person`, `sample_prefix`,
    /// `targets_path`, `targets_format`, `call_set` and `assay`. Only new and changed files are read
    #[arg(long, value_name = "TSV", requires = "output")]
    manifest: Option<PathBuf>,
    /// With --manifest, the directory of the summary's versions, or a URL as for --root. Otherwise the summary [default: FILE.fvs]
    #[arg(long, short)]
    output: Option<PathBuf>,
    /// The indexed FASTA of the assembly. Omit it only if the assembly is registered without one
    #[arg(long, value_name = "FASTA")]
    reference: Option<PathBuf>,
    /// The index of FILE that will be registered [default: FILE.tbi, or else FILE.csi]
    #[arg(long, conflicts_with = "manifest")]
    index: Option<PathBuf>,
    /// The site's directory, or s3://BUCKET/PREFIX or az://CONTAINER/PREFIX, to which the manifest's paths are relative
    #[arg(long, value_name = "DIRECTORY", default_value = ".")]
    root: PathBuf,
    /// A sample sheet, whose withdrawn people the new version leaves out [default: those of the previous version]
    #[arg(long, value_name = "TSV")]
    samples: Option<PathBuf>,
    /// Writes nothing, and fails if a file was added, changed or removed since the newest version
    #[arg(long, conflicts_with_all = ["prune", "rebuild"])]
    check: bool,
    /// Then deletes all versions but the newest, the registered ones, and the second newest unless it has a person who has
    /// since withdrawn. It needs a steward's or an admin's token
    #[arg(long)]
    prune: bool,
    /// Reads every file, whether or not it has changed
    #[arg(long)]
    rebuild: bool,
    /// Reads only the I-th of N parts, from 1, and leaves it in --output. Parts can run anywhere, and be repeated
    #[arg(long, value_name = "I/N", conflicts_with_all = ["check", "prune", "merge"])]
    part: Option<PartNumber>,
    /// Writes the version from all parts. The other options must be those of the parts
    #[arg(long, conflicts_with = "check")]
    merge: bool,
    /// The most requests to buckets that this process has in progress
    #[arg(long, value_name = "COUNT", default_value_t = NonZeroUsize::new(DEFAULT_MAX_REQUEST_COUNT).unwrap())]
    max_concurrent_requests: NonZeroUsize,
    /// Number of threads [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    #[command(flatten, next_help_heading = "Service, for --prune")]
    connection: ClientConfig,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { file, manifest, output, reference, index, samples, .. } = &arguments;
    let paths = [file, manifest, reference, index, samples].into_iter().flatten();
    paths.chain(file.as_ref().and(output.as_ref())).try_for_each(|path| require_local_path(&path.to_string_lossy()))?;
    let reference = arguments.reference.as_deref().map(Reference::open_local).transpose()?;
    let (reference, thread_count) = (reference.as_ref(), arguments.threads.unwrap_or(0));
    if reference.is_none() {
        eprintln!("Without --reference, a new summary fits only an assembly that is registered without a reference.");
    }
    if let Some(data_path) = &arguments.file {
        let output_path = &arguments.output.unwrap_or_else(|| data_path.with_added_extension("fvs"));
        let index_path = arguments.index.as_deref();
        return write_file_summary(&SummarizeOptions { data_path, index_path, output_path, reference, thread_count });
    }
    let options = DatasetOptions {
        manifest_path: arguments.manifest.as_deref().context("--manifest is required")?,
        root_directory: &arguments.root,
        output_directory: arguments.output.as_deref().context("--output is required")?,
        reference,
        samples_path: arguments.samples.as_deref(),
        rebuilds: arguments.rebuild,
        thread_count,
        max_request_count: arguments.max_concurrent_requests.get(),
    };
    if arguments.check {
        return report_changes(&check_sources(&options)?);
    }
    if let Some(part) = arguments.part {
        return write_part(&options, part);
    }
    let client = arguments.prune.then(|| Client::new(&arguments.connection)).transpose()?;
    write_dataset_summary(&options, arguments.merge)?;
    match client {
        Some(client) => prune_directory(&client, options.output_directory).await.context("cannot prune"),
        None => Ok(()),
    }
}

fn show_progress(bar: &ProgressBar, Progress { stage, completed, total }: Progress) {
    let (message, unit) = match stage {
        Stage::Reading => ("Reading MB", 1_000_000),
        Stage::Merging => ("Merging contigs", 1),
    };
    if completed == 0 || bar.length() != Some(total / unit) {
        bar.set_message(message);
        bar.set_length(total / unit);
    }
    bar.set_position(completed / unit);
}

fn describe_size(summary_size: u64, source_size: u64) -> String {
    format!("{}, {:.3}% of the source", DecimalBytes(summary_size), 100.0 * summary_size as f64 / source_size as f64)
}

fn write_file_summary(options: &SummarizeOptions<'_>) -> Result<()> {
    let (bar, start_time) = (create_progress_bar("Reading MB"), Instant::now());
    let summary_size = summarize_file(options, move |progress| show_progress(&bar, progress))?;
    println!(
        "Wrote {} ({}) in {:.1} s. Register it as the file's summary_path.",
        options.output_path.display(),
        describe_size(summary_size, options.data_path.metadata()?.len()),
        start_time.elapsed().as_secs_f64(),
    );
    Ok(())
}

fn write_part(options: &DatasetOptions<'_>, part: PartNumber) -> Result<()> {
    let (bar, start_time) = (create_progress_bar("Listing files"), Instant::now());
    let outcome = summarize_part(options, part, move |progress| show_progress(&bar, progress))?;
    println!(
        "Part {part} read {} of {} files in {:.1} s. After all parts, run the command with --merge in place of --part.",
        DecimalBytes(outcome.read_size),
        HumanCount(outcome.read_file_count as u64),
        start_time.elapsed().as_secs_f64(),
    );
    Ok(())
}

fn write_dataset_summary(options: &DatasetOptions<'_>, merges_parts: bool) -> Result<()> {
    let (bar, start_time) = (create_progress_bar("Listing files"), Instant::now());
    let report_progress = move |progress| show_progress(&bar, progress);
    let outcome =
        if merges_parts { merge_parts(options, report_progress) } else { summarize_dataset(options, report_progress) }?;
    println!(
        "{} people, {} records, {} files, of which {} were read",
        HumanCount(outcome.person_count),
        HumanCount(outcome.record_count),
        HumanCount(outcome.file_count as u64),
        HumanCount(outcome.read_file_count as u64),
    );
    let call_sets = outcome.call_sets.iter().map(|call_set| format_call_set(&describe_call_set(call_set)));
    call_sets.chain(format_ignored_contigs(&outcome.ignored_contigs)).for_each(|line| eprintln!("{line}"));
    if !outcome.is_new_version {
        println!("{} is up to date.", outcome.version_path.display());
        return Ok(());
    }
    println!(
        "Wrote {} ({}) in {:.1} s. Queries use it after `fedvar dataset add ID --summary {}`.",
        outcome.version_path.display(),
        describe_size(outcome.version_size, outcome.source_size),
        start_time.elapsed().as_secs_f64(),
        options.output_directory.strip_prefix(options.root_directory).unwrap_or(options.output_directory).display(),
    );
    Ok(())
}

fn report_changes(changes: &SourceChanges) -> Result<()> {
    changes.added_paths.iter().for_each(|path| println!("added\t{path}"));
    changes.changed_paths.iter().for_each(|path| println!("changed\t{path}"));
    let consent_note = match changes.changed_consent_count {
        0 => String::new(),
        count => format!(", and the sheet withdraws or reinstates {count} people"),
    };
    ensure!(
        *changes == SourceChanges::default(),
        "the summary is out of date: {} files were added, {} changed and {} removed{consent_note}",
        changes.added_paths.len(),
        changes.changed_paths.len(),
        changes.removed_count,
    );
    println!("The summary is up to date.");
    Ok(())
}

async fn prune_directory(client: &Client, directory: &Path) -> Result<()> {
    let list: DatasetList = client.get_collection("datasets").await?;
    let registered_versions = list.datasets.into_iter().filter_map(|dataset| {
        let active = dataset.active?;
        let path = active.summary_version_path.map(Into::into);
        Some(RegisteredVersion { dataset: dataset.id, digest: active.summary_version_digest?, path })
    });
    for (path, dataset) in prune_versions(
        &directory.canonicalize().unwrap_or_else(|_| directory.into()),
        &Vec::from_iter(registered_versions),
    )? {
        match dataset {
            Some(dataset) => println!("Kept {}, which dataset {dataset} uses", path.display()),
            None => println!("Deleted {}", path.display()),
        }
    }
    Ok(())
}
