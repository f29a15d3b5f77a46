//! `fedvar bench`.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use fedvar_cluster::ClusterOptions;
use fedvar_cluster::federation::Federation;
use fedvar_testkit::bench::run::Benchmark;
use fedvar_testkit::bench::scenario::{LoadOverrides, Scenario, ScenarioName};
use fedvar_testkit::model::Model;

use crate::process::listen_for_shutdown;
use crate::progress::create_progress_bar;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Table,
    /// One line for each run, with latencies in milliseconds.
    Summary,
    /// One JSON document on each line.
    Json,
}

#[derive(clap::Args)]
#[command(mut_arg("directory", |argument| argument.required(false).default_value(".").help(
    "The directory under which each run creates a temporary cluster, or that of the cluster for --attach"
)))]
#[command(mut_arg("cache_mib", |argument| argument.help(
    "The total size of all caches of member-derived data [default: 1% of the source bytes, at most 32768 for 40 sites]"
)))]
pub struct Arguments {
    /// The directory of a federation from `fedvar synth`.
    #[arg(long)]
    federation: PathBuf,
    /// One or more scenarios, separated by commas.
    #[arg(long = "scenario", value_name = "SCENARIO", value_delimiter = ',', default_value = "peak")]
    scenarios: Vec<ScenarioName>,
    /// The seed of the traffic, which also selects the hot genes [default: a new one].
    #[arg(long)]
    seed: Option<u64>,
    /// Runs each scenario this many times, with consecutive seeds.
    #[arg(long, default_value_t = 1, value_name = "COUNT")]
    repeat: u64,
    #[command(flatten)]
    overrides: LoadOverrides,
    /// Waits this long after the last registration, whose stalled reads otherwise hold permits during the run.
    #[arg(long, default_value_t = 0, value_name = "SECONDS")]
    start_delay_s: u32,
    /// Then measures the CPU time without load for this long, and subtracts it from that of each query.
    #[arg(long, default_value_t = 0, value_name = "SECONDS")]
    idle_s: u32,
    /// Queries that still run this long after the schedule's end count as failed.
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    drain_timeout_s: u32,
    #[arg(long, default_value = "table")]
    format: Format,
    /// A file to which each run's report is appended as one line of JSON.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Uses the cluster that `fedvar cluster up` runs in --directory, with its caches as they are.
    #[arg(long, conflicts_with_all = ["peer_command", "coordinators", "workers", "cache_mib", "tls", "tuning"])]
    attach: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
    /// A program to measure instead of fedvar on the same sites, such as benchmarks/peer/server.py.
    #[arg(last = true)]
    peer_command: Vec<String>,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let shutdown = listen_for_shutdown()?;
    shutdown.run_until_cancelled(run_scenarios(&arguments)).await.context("interrupted")?
}

async fn run_scenarios(arguments: &Arguments) -> Result<()> {
    let federation = Federation::read_manifest(&arguments.federation)?;
    let open_output =
        |path| File::options().create(true).append(true).open(path).with_context(|| format!("cannot open {path:?}"));
    let mut output_file = arguments.output.as_ref().map(open_output).transpose()?;
    let progress = create_progress_bar("Starting nodes");
    let benchmark = Benchmark {
        executable: &std::env::current_exe()?,
        federation_directory: &arguments.federation,
        federation: &federation,
        model: Model::open(&arguments.federation, &federation)?.into(),
        cluster_options: &arguments.cluster,
        is_attached: arguments.attach,
        peer_command: &arguments.peer_command,
        start_delay: Duration::from_secs(arguments.start_delay_s.into()),
        idle_duration: Duration::from_secs(arguments.idle_s.into()),
        drain_timeout: Duration::from_secs(arguments.drain_timeout_s.into()),
        progress: &progress,
    };
    let first_seed = arguments.seed.unwrap_or(SystemTime::UNIX_EPOCH.elapsed()?.as_secs());
    let mut failed_run_count = 0;
    for seed in (0..arguments.repeat).map(|run_index| first_seed.wrapping_add(run_index)) {
        for scenario in
            arguments.scenarios.iter().flat_map(|&name| Scenario::build_variants(name, &arguments.overrides))
        {
            let report = benchmark.run_scenario(&scenario, seed).await?;
            let json = serde_json::to_string(&report)?;
            if let Some(file) = &mut output_file {
                writeln!(file, "{json}")?;
            }
            progress.suspend(|| match arguments.format {
                Format::Table => println!("{report}"),
                Format::Summary => println!("{}", report.format_summary()),
                Format::Json => println!("{json}"),
            });
            failed_run_count += u32::from(!report.has_passed());
        }
    }
    progress.finish_and_clear();
    ensure!(failed_run_count == 0, "{failed_run_count} runs had a wrong answer, a lost ID or a read above a cap");
    Ok(())
}
