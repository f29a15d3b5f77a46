//! `fedvar summarize`

use std::path::PathBuf;

use anyhow::{Context, Result};
use fedvar_reference::Reference;
use fedvar_summarize::{SummarizeOptions, summarize_file};
use indicatif::DecimalBytes;

use crate::progress::create_progress_bar;

#[derive(clap::Args)]
pub struct Arguments {
    /// An indexed VCF (bgzip) or BCF file
    file: PathBuf,
    /// The indexed FASTA of the file's assembly. Omit it only if the assembly is registered without one
    #[arg(long, value_name = "FASTA")]
    reference: Option<PathBuf>,
    /// The index that will be registered [default: FILE.tbi, or else FILE.csi]
    #[arg(long)]
    index: Option<PathBuf>,
    /// The summary to write [default: FILE.fvs]
    #[arg(long, short)]
    output: Option<PathBuf>,
    /// Number of decoding threads [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let data_path = &arguments.file;
    let data_size = data_path.metadata().with_context(|| format!("cannot read {}", data_path.display()))?.len();
    let reference = arguments.reference.as_deref().map(Reference::open_local).transpose()?;
    let output_path = &arguments.output.unwrap_or_else(|| data_path.with_added_extension("fvs"));
    let options = SummarizeOptions {
        data_path,
        index_path: arguments.index.as_deref(),
        output_path,
        reference: reference.as_ref(),
        thread_count: arguments.threads.unwrap_or(0),
    };
    let progress = create_progress_bar("Reading MB");
    progress.set_length(data_size / 1_000_000);
    let outcome = summarize_file(&options, |offset| progress.set_position(offset / 1_000_000));
    progress.finish_and_clear();
    let summary_size = outcome?;
    println!(
        "Wrote {} ({}, {:.3}% of the source) in {:.1} s. Register it as the file's summary_path.",
        output_path.display(),
        DecimalBytes(summary_size),
        100.0 * summary_size as f64 / data_size as f64,
        progress.elapsed().as_secs_f64(),
    );
    if reference.is_none() {
        eprintln!("Without --reference, the summary fits only an assembly that is registered without a reference.");
    }
    Ok(())
}
