//! Runs the real ledger, query engine and grants on a simulated network, clock and disk.
//!
//! A seed determines a whole run. Each seed has its own process, because libraries keep random
//! state in globals.

mod coordinators;
mod entropy;
mod host_disk;
mod network;
mod permits;
mod queries;
mod refusals;
mod report;

use std::process::{Command, ExitCode};

use anyhow::Result;
use clap::{Parser, ValueEnum};
use rayon::prelude::*;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

use crate::report::Report;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Scenario {
    /// Queries, takeovers and registrations through crashes, partitions, lost disks and membership changes.
    Queries,
    /// The same with releases, erasures, cancellations of large queries and read errors.
    Removals,
    /// The result store alone under the same faults, with many short queries and concurrent uses of one idempotency key.
    Commits,
    /// The same, but a minority loses its disks right after one of several uses of a key is acknowledged.
    Keys,
    /// The cap through crashes, pauses, partitions, restarts and changes of the site.
    Permits,
}

/// A deliberate defect, which shows that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Defect {
    /// A power loss discards every write since the first query, even synced ones.
    IgnoreSync,
    /// A worker sometimes reports an unreadable range as an empty one.
    EmptyOnError,
    /// A restarted worker takes over the grants of its earlier incarnation.
    ReuseWorkerId,
}

#[derive(Parser)]
#[command(about = "Seeded simulation of coordinators and workers under faults. RUST_LOG shows the events of a seed.")]
struct Arguments {
    scenario: Scenario,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    #[arg(long)]
    defect: Option<Defect>,
}

fn get_name(value: &impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is hidden").get_name().into()
}

fn run_seed(arguments: &Arguments) -> Result<Report> {
    entropy::seed_system_entropy(arguments.seed);
    // Tokio catches the panic of a task, and the run would go on without it.
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        std::process::exit(1);
    }));
    let format_time: fn(&mut Writer) -> _ =
        |writer| write!(writer, "{:.3?}", turmoil::sim_elapsed().unwrap_or_default());
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "off".into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_timer(format_time)
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .init();
    match arguments.scenario {
        scenario @ (Scenario::Queries | Scenario::Removals | Scenario::Commits | Scenario::Keys) => {
            queries::run_scenario(arguments.seed, arguments.defect, scenario)
        }
        Scenario::Permits => permits::run_scenario(arguments.seed, arguments.defect),
    }
}

fn run_seed_process(arguments: &Arguments, seed: u64) -> Option<Report> {
    let mut options = vec![get_name(&arguments.scenario), format!("--seed={seed}")];
    options.extend(arguments.defect.map(|defect| format!("--defect={}", get_name(&defect))));
    let run = || -> Result<Report> {
        let output = Command::new(std::env::current_exe()?).args(&options).output()?;
        anyhow::ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(serde_json::from_slice(&output.stdout)?)
    };
    run().inspect_err(|error| eprintln!("FAILED, replay with `fedvar-simulation {}`: {error}", options.join(" "))).ok()
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    if arguments.seed_count == 1 {
        let Ok(report) = run_seed(&arguments).inspect_err(|error| eprintln!("{error:#}")) else {
            return Ok(ExitCode::FAILURE);
        };
        println!("{}", serde_json::to_string(&report)?);
        return Ok(ExitCode::SUCCESS);
    }
    let seeds = arguments.seed..arguments.seed + arguments.seed_count;
    let reports: Vec<_> = seeds.into_par_iter().filter_map(|seed| run_seed_process(&arguments, seed)).collect();
    println!("{} of {} seeds passed", reports.len(), arguments.seed_count);
    let mut total = Report::default();
    reports.iter().flat_map(|report| &report.counts).for_each(|(name, count)| total.add_count(name, *count));
    total.counts.iter().for_each(|(name, count)| println!("{count:>10} {name}"));
    Ok(if reports.len() as u64 == arguments.seed_count { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
