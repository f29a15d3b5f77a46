//! The subcommands, one in each file.

mod admin;
mod annotate;
mod bench;
mod carriers;
mod certificates;
mod cluster;
mod column;
mod coordinator;
mod dataset;
mod demo;
mod demo_phenotypes;
mod history;
mod query;
mod site;
mod summarize;
mod synth;
mod watch;
mod worker;

use std::process::ExitCode;

use anyhow::Result;

// A launcher overrides an option of a node or a test run by appending it. Elsewhere, a repeated value would be lost input.
#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "one value exists for each process")]
pub enum Command {
    /// Creates a cluster's certificate authority, and its certificates for nodes and for HTTPS.
    Certificates(certificates::Arguments),
    /// Starts a small federation and a cluster, and runs three example queries.
    Demo(demo::Arguments),
    /// Asks whether a variant exists, how many people carry it, or which records are in a region.
    Query(query::Arguments),
    /// Copies a VCF or BCF file, and adds the consortium's counts and frequency to each ALT allele.
    Annotate(annotate::Arguments),
    /// Watches a variant, a list or a gene for new carriers.
    Watch(watch::Arguments),
    /// Registers, lists and removes datasets.
    Dataset(dataset::Arguments),
    /// Lists and declares the columns of sample sheets by which queries select people.
    Column(column::Arguments),
    /// Manages tokens, assemblies and sites.
    Admin(admin::Arguments),
    /// Runs a cluster on this machine.
    #[command(subcommand, args_override_self = true)]
    Cluster(cluster::Arguments),
    /// Runs one coordinator, which serves the HTTP API.
    #[command(args_override_self = true)]
    Coordinator(coordinator::Arguments),
    /// Runs one worker, which reads sites and decodes their files.
    #[command(args_override_self = true)]
    Worker(worker::Arguments),
    /// Serves a directory by byte range, with a cap and injected latency and faults.
    #[command(args_override_self = true)]
    Site(site::Arguments),
    /// Generates a synthetic federation.
    #[command(args_override_self = true)]
    Synth(synth::Arguments),
    /// Drives load against a synthetic federation, and checks every answer.
    #[command(args_override_self = true)]
    Bench(bench::Arguments),
    /// Writes the summary of a dataset or a file, which makes queries independent of the number of files and samples.
    Summarize(summarize::Arguments),
    /// Names the carriers of a variant, from a member's own summary and files. It uses no service.
    Carriers(carriers::Arguments),
    /// Records clients and sites while nodes fail under load, and checks the five promises.
    #[command(subcommand, args_override_self = true)]
    History(history::Arguments),
}

impl Command {
    pub async fn run(self) -> Result<ExitCode> {
        match self {
            Self::Certificates(arguments) => certificates::run(&arguments)?,
            Self::Demo(arguments) => demo::run(arguments).await?,
            Self::Query(arguments) => return query::run(arguments).await,
            Self::Annotate(arguments) => return annotate::run(arguments).await,
            Self::Watch(arguments) => watch::run(arguments).await?,
            Self::Dataset(arguments) => dataset::run(arguments).await?,
            Self::Column(arguments) => column::run(arguments).await?,
            Self::Admin(arguments) => admin::run(arguments).await?,
            Self::Cluster(arguments) => cluster::run(arguments).await?,
            Self::Coordinator(arguments) => coordinator::run(arguments).await?,
            Self::Worker(arguments) => worker::run(arguments).await?,
            Self::History(arguments) => history::run(arguments).await?,
            Self::Site(arguments) => site::run(arguments).await?,
            Self::Synth(arguments) => synth::run(arguments)?,
            Self::Bench(arguments) => bench::run(arguments).await?,
            Self::Carriers(arguments) => carriers::run(&arguments)?,
            Self::Summarize(arguments) => summarize::run(arguments).await?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
