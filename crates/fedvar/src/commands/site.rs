//! `fedvar site`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use fedvar_site::{DirectorySource, SiteConfig, run_site};

use crate::process::listen_for_shutdown;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to serve.
    #[arg(long)]
    directory: PathBuf,
    #[command(flatten)]
    config: SiteConfig,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    run_site(&arguments.config, Arc::new(DirectorySource::new(arguments.directory)?), listen_for_shutdown()?).await
}
