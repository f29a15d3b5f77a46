//! `fedvar admin`.

mod assembly;
mod audit;
mod backup;
mod nodes;
mod site;
mod site_access;
mod site_check;
mod status;
mod summaries;
mod token;

use std::path::PathBuf;

use anyhow::Result;
use fedvar_client::{Client, ClientConfig};
use serde::Serialize;

use crate::output::{print_json, print_text};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    resource: Resource,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ClientConfig,
}

#[derive(Clone, Copy, clap::Args)]
pub struct OutputFormat {
    /// Prints the API's JSON instead of a table.
    #[arg(long, global = true)]
    json: bool,
}

impl OutputFormat {
    pub fn print_document<T: Serialize>(self, document: T, format_text: impl FnOnce(T) -> String) -> Result<()> {
        if self.json { print_json(&document) } else { print_text(&format_text(document)) }
    }
}

/// Returns the API's name of an enumeration's value.
pub fn format_api_name(value: impl Serialize) -> String {
    serde_json::json!(value).as_str().unwrap_or_default().to_owned()
}

pub fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

#[derive(clap::Subcommand)]
enum Resource {
    /// Shows the nodes, the permits in use, the queues, and each site's health and latency.
    Status,
    /// Manages tokens.
    #[command(subcommand)]
    Token(token::Action),
    /// Manages assemblies.
    #[command(subcommand)]
    Assembly(assembly::Action),
    /// Manages sites. A steward can use every action except `add` and `remove` on their own site.
    #[command(subcommand)]
    Site(site::Action),
    /// Manages the cluster's membership.
    #[command(subcommand)]
    Coordinator(nodes::CoordinatorAction),
    /// Manages workers.
    #[command(subcommand)]
    Worker(nodes::WorkerAction),
    /// Shows all queries, admin actions and refused tokens, newest first.
    Audit {
        /// Leaves out the queries.
        #[arg(long)]
        events_only: bool,
        #[command(flatten)]
        options: audit::Options,
    },
    /// Saves the sites, assemblies, datasets, token hashes, watches and audit log to a file.
    Backup {
        file: PathBuf,
        /// Leaves out the audit log.
        #[arg(long)]
        catalog_only: bool,
    },
    /// Lets a restored or recreated cluster read the sites. Stop the former cluster's workers first.
    ConfirmRecovery {
        /// Keeps the stored tokens, also those that were revoked after the recovered state, instead of deleting them.
        #[arg(long)]
        keep_tokens: bool,
    },
    /// Registers the newest summary of each outdated dataset, after an upgrade.
    RegisterSummaries,
    /// Loads a backup into a cluster with an empty catalog.
    Restore {
        file: PathBuf,
        /// Loads only the audit log, to continue a restore that was interrupted after the catalog.
        #[arg(long)]
        audit_only: bool,
    },
}

pub async fn run(Arguments { resource, format, connection }: Arguments) -> Result<()> {
    let client = &Client::new(&connection)?;
    match resource {
        Resource::Status => format.print_document(client.get_collection("status").await?, status::format_status),
        Resource::Token(action) => token::run(client, action, format).await,
        Resource::Assembly(action) => assembly::run(client, action, format).await,
        Resource::Site(action) => site::run(client, action, format).await,
        Resource::Coordinator(action) => nodes::run_coordinator_action(client, action).await,
        Resource::Worker(action) => nodes::run_worker_action(client, action).await,
        Resource::Audit { events_only, options } => audit::show_whole_log(client, events_only, options, format).await,
        Resource::Backup { file, catalog_only } => backup::save_backup(client, &file, catalog_only).await,
        Resource::ConfirmRecovery { keep_tokens } => backup::confirm_recovery(client, keep_tokens).await,
        Resource::RegisterSummaries => summaries::register_summaries(client).await,
        Resource::Restore { file, audit_only } => backup::restore_backup(client, &file, audit_only).await,
    }
}
