//! The subcommands, one in each file.

mod certificates;
mod coordinator;
mod site;
mod worker;

use std::process::ExitCode;

use anyhow::Result;

#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "one value exists for each process")]
pub enum Command {
    /// Creates a cluster's certificate authority, and its certificates for nodes and for HTTPS.
    Certificates(certificates::Arguments),
    /// Runs one coordinator, which serves the HTTP API.
    Coordinator(coordinator::Arguments),
    /// Runs one worker, which reads sites and decodes their files.
    Worker(worker::Arguments),
    /// Serves a directory by byte range, with a cap and injected latency and faults.
    Site(site::Arguments),
}

impl Command {
    pub async fn run(self) -> Result<ExitCode> {
        match self {
            Self::Certificates(arguments) => certificates::run(&arguments)?,
            Self::Coordinator(arguments) => coordinator::run(arguments).await?,
            Self::Worker(arguments) => worker::run(arguments).await?,
            Self::Site(arguments) => site::run(arguments).await?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
