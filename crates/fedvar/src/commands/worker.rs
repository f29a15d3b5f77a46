//! `fedvar worker`.

use anyhow::Result;
use fedvar_worker::{WorkerConfig, run_worker};

use crate::process::{listen_for_reload, listen_for_shutdown};
use crate::tuning::TuningArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: WorkerConfig,
    #[command(flatten)]
    tuning: TuningArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    listen_for_reload()?;
    run_worker(arguments.config, arguments.tuning.build_tuning()?, listen_for_shutdown()?).await
}
