//! `fedvar synth`.

use std::path::PathBuf;

use anyhow::Result;
use fedvar_testkit::model::ModelOptions;
use fedvar_testkit::synth::generate_federation;
use indicatif::HumanBytes;

use crate::progress::create_progress_bar;

#[derive(clap::Args)]
pub struct Arguments {
    /// An empty or new directory for the federation.
    #[arg(long)]
    directory: PathBuf,
    #[command(flatten)]
    options: ModelOptions,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let progress = create_progress_bar("Generating files");
    let federation = generate_federation(&arguments.options, &arguments.directory, &progress)?;
    progress.finish_and_clear();
    let datasets = || federation.sites.iter().flat_map(|site| &site.datasets);
    println!(
        "{}: {} sites, {} people, {} files, {}",
        arguments.directory.display(),
        federation.sites.len(),
        datasets().map(|dataset| dataset.sample_count).sum::<u32>(),
        datasets().map(|dataset| dataset.files.len()).sum::<usize>(),
        HumanBytes(federation.compute_source_size()),
    );
    Ok(())
}
