//! `fedvar cluster`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use fedvar_cluster::federation::Federation;
use fedvar_cluster::{Cluster, ClusterOptions, Role};
use futures::future::join_all;
use tokio_util::sync::CancellationToken;

use crate::process::listen_for_shutdown;
use crate::progress::create_progress_bar;
use crate::tuning::TuningArguments;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Starts each node as its own process on loopback, and runs until SIGINT or SIGTERM.
    Up {
        #[command(flatten)]
        options: ClusterOptions,
        /// The output of `fedvar synth`, whose sites are started and registered too.
        #[arg(long, value_name = "DIRECTORY")]
        federation: Option<PathBuf>,
    },
}

pub async fn run(Arguments::Up { options, federation }: Arguments) -> Result<()> {
    let shutdown = listen_for_shutdown()?;
    let manifest = federation.as_deref().map(Federation::read_manifest).transpose()?;
    let start = start_cluster(&options, federation.as_deref().zip(manifest.as_ref()));
    let Some(cluster) = shutdown.run_until_cancelled(start).await.transpose()? else { return Ok(()) };
    print_environment(&cluster);
    serve_until_shutdown(cluster, &shutdown).await;
    Ok(())
}

pub async fn start_cluster(options: &ClusterOptions, federation: Option<(&Path, &Federation)>) -> Result<Cluster> {
    TuningArguments { assignments: options.tuning.clone() }.build_tuning()?;
    let progress = create_progress_bar("Starting nodes");
    let cluster = Cluster::start(&std::env::current_exe()?, options, federation, &progress).await?;
    progress.finish_and_clear();
    let [coordinator_count, worker_count, site_count] =
        [Role::Coordinator, Role::Worker, Role::Site].map(|role| cluster.get_node_indexes(role).len());
    println!("Started {coordinator_count} coordinators, {worker_count} workers and {site_count} sites.");
    Ok(cluster)
}

/// Prints the shell commands that point the client commands at `cluster`.
pub fn print_environment(cluster: &Cluster) {
    let quote_path = |path: &Path| format!("'{}'", path.display().to_string().replace('\'', r"'\''"));
    let config = cluster.get_description().build_client_config();
    println!(
        "\nThe nodes are listed in {}. In another shell:\n",
        cluster.get_directory().join("cluster.json").display()
    );
    println!("  export FEDVAR_URL={}", config.urls.join(","));
    println!("  export FEDVAR_TOKEN=$(cat {})", quote_path(&cluster.get_admin_token_path()));
    if let Some(ca_file) = config.ca_file {
        println!("  export FEDVAR_CA_FILE={}", quote_path(&ca_file));
    }
}

/// Reports each node that exits, and stops the others after `shutdown` is cancelled.
pub async fn serve_until_shutdown(cluster: Cluster, shutdown: &CancellationToken) {
    println!("\nPress Ctrl-C to stop the cluster.");
    let report_exit = async |(node_index, node): (usize, &fedvar_cluster::Node)| {
        let status = cluster.wait_for_exit(node_index).await;
        tracing::warn!(node = node.id, log_path = %node.log_path.display(), "node ended with {status}");
    };
    shutdown.run_until_cancelled(join_all(cluster.get_description().nodes.iter().enumerate().map(report_exit))).await;
    shutdown.cancelled().await;
    cluster.stop().await;
}
