//! The `fedvar` command.

#![forbid(unsafe_code)]

// Unlike the standard macros, these do not panic if the reader has closed the pipe.
#[macro_use(print, println, eprintln)]
extern crate anstream;

mod commands;
mod config_file;
#[cfg(test)]
mod option_reference;
mod output;
mod process;
mod progress;
mod resumable_writer;
mod table;
mod tuning;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{CommandFactory, Parser};

use crate::commands::Command;
use crate::output::UsageError;
use crate::process::LogFormat;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Federated, in-place genomic variant query service.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// A TOML file whose keys are this command's long options. The command line overrides it.
    #[arg(long, global = true, value_name = "FILE", help_heading = "Process options")]
    config: Option<PathBuf>,
    /// The format of the log on standard error. FEDVAR_LOG sets its level.
    #[arg(long, global = true, default_value = "text", help_heading = "Process options")]
    log_format: LogFormat,
    /// The number of threads for network work [default: the core count].
    #[arg(long, global = true, value_name = "COUNT", help_heading = "Process options")]
    runtime_threads: Option<NonZeroUsize>,
    /// The file through which `bench` and `history` cut this node's links and slow its disk.
    #[arg(long, global = true, hide = true)]
    fault_file: Option<PathBuf>,
}

fn run_command() -> Result<ExitCode> {
    let arguments = config_file::append_file_options(Arguments::command(), std::env::args_os().collect())?;
    let arguments = Arguments::parse_from(arguments);
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the open-file limit")?;
    process::initialize_logging(arguments.log_format);
    arguments.fault_file.into_iter().for_each(fedvar_faults::watch_file);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    // A client sends one request at a time, and starting 32 threads takes longer than a cached query.
    let is_client =
        matches!(arguments.command, Command::Query(_) | Command::Watch(_) | Command::Dataset(_) | Command::Admin(_));
    if let Some(thread_count) = arguments.runtime_threads.or(is_client.then_some(NonZeroUsize::MIN)) {
        builder.worker_threads(thread_count.get());
    }
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(arguments.command.run());
    runtime.shutdown_background();
    result
}

fn main() -> ExitCode {
    run_command().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        if error.is::<UsageError>() { ExitCode::from(2) } else { ExitCode::FAILURE }
    })
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn arguments_are_consistent() {
        super::Arguments::command().debug_assert();
    }
}
