//! `fedvar site`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use fedvar_site::{DirectorySource, ObjectSource, SiteConfig, run_site};
use fedvar_testkit::computed::open_source;

use crate::process::listen_for_shutdown;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to serve.
    #[arg(long)]
    directory: PathBuf,
    /// Computes the files from the templates that `fedvar synth` wrote to the directory for `full` or `consortium`.
    #[arg(long)]
    computed: bool,
    #[command(flatten)]
    config: SiteConfig,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let source: Arc<dyn ObjectSource> = if arguments.computed {
        open_source(&arguments.directory)?
    } else {
        Arc::new(DirectorySource::new(arguments.directory)?)
    };
    run_site(&arguments.config, source, listen_for_shutdown()?).await
}
