//! `fedvar history`.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use fedvar_client::{Client, ClientConfig};
use fedvar_history::{
    ExternalCluster, HISTORY_FILE_NAME, History, RecordOptions, Scenario, check_history, prepare_federation,
    record_external_history, record_local_history, scan_disks,
};

use crate::output::print_text;
use crate::progress::create_progress_bar;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Starts a local cluster, fails its nodes under load, checks the history and scans the disks.
    Run {
        #[command(flatten)]
        options: RecordOptions,
        /// The fedvar that the nodes run, such as an earlier release [default: this one].
        #[arg(long, value_name = "PATH")]
        node_executable: Option<PathBuf>,
    },
    /// Records and checks an empty test cluster on other machines, whose nodes you fail yourself.
    Attach {
        #[command(flatten)]
        options: RecordOptions,
        #[command(flatten)]
        cluster: ExternalCluster,
        #[command(flatten)]
        connection: ClientConfig,
    },
    /// Generates the federation of a run. With `attach`, every node needs it for its reference.
    Prepare(RunLocation),
    /// Checks a recorded history again.
    Check {
        /// The directory of the run.
        #[arg(long)]
        directory: PathBuf,
    },
    /// Searches a node's data directory and logs for the run's source bytes, index bytes, names and carrier sets.
    Scan {
        #[command(flatten)]
        run: RunLocation,
        /// Files and directories.
        #[arg(required = true)]
        paths: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
pub struct RunLocation {
    /// The directory of the run.
    #[arg(long)]
    directory: PathBuf,
    /// The seed of the run.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::Run { options, node_executable } => {
            let executable = node_executable.map_or_else(std::env::current_exe, Ok)?;
            let paths = record_local_history(&executable, &options, &create_progress_bar("Seconds")).await?;
            let history_result = check_directory(&options.directory);
            scan_paths(&options.directory, options.seed, &options.scenarios, &paths).and(history_result)
        }
        Arguments::Attach { options, cluster, connection } => {
            let client = Client::new(&connection)?;
            record_external_history(&client, &cluster, &options, &create_progress_bar("Seconds")).await?;
            check_directory(&options.directory)
        }
        Arguments::Prepare(run) => prepare_federation(&run.directory, run.seed).map(drop),
        Arguments::Check { directory } => check_directory(&directory),
        Arguments::Scan { run, paths } => scan_paths(&run.directory, run.seed, &[], &paths),
    }
}

fn check_directory(directory: &Path) -> Result<()> {
    let report = check_history(&History::read_file(&directory.join(HISTORY_FILE_NAME))?)?;
    print_text(&report.to_string())?;
    ensure!(report.violations.is_empty(), "the history has {} violations", report.violations.len());
    Ok(())
}

fn scan_paths(directory: &Path, seed: u64, scenarios: &[Scenario], paths: &[PathBuf]) -> Result<()> {
    let scan = scan_disks(directory, seed, scenarios, paths)?;
    print_text(&scan.to_string())?;
    ensure!(scan.findings.is_empty(), "{} files hold members' data", scan.findings.len());
    Ok(())
}
