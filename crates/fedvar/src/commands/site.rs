//! `fedvar site`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use fedvar_site::{DirectorySource, ObjectSource, SiteConfig, run_site};
use fedvar_testkit::full::ComputedSource;

use crate::process::listen_for_shutdown;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to serve.
    #[arg(long)]
    directory: PathBuf,
    /// Computes the files from the template that `fedvar synth --profile full` wrote to the directory.
    #[arg(long)]
    computed: bool,
    #[command(flatten)]
    config: SiteConfig,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let source: Arc<dyn ObjectSource> = if arguments.computed {
        Arc::new(ComputedSource::open(&arguments.directory)?)
    } else {
        Arc::new(DirectorySource::new(arguments.directory)?)
    };
    run_site(&arguments.config, source, listen_for_shutdown()?).await
}
