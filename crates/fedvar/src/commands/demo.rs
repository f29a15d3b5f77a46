//! `fedvar demo`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use fedvar_api::query::{QueryRequest, QueryState};
use fedvar_cluster::{Cluster, ClusterOptions};
use fedvar_testkit::model::ModelOptions;
use fedvar_testkit::synth::generate_federation;

use super::cluster::{print_environment, serve_until_shutdown, start_cluster};
use super::demo_phenotypes::{add_phenotypes, declare_columns};
use super::query::format_document;
use crate::process::listen_for_shutdown;
use crate::progress::create_progress_bar;

const DISPLAYED_ROW_COUNT: u32 = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// Stops after the queries.
    #[arg(long)]
    exit: bool,
    /// Keeps the files and the cluster in this directory [default: a temporary directory].
    #[arg(long)]
    directory: Option<PathBuf>,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let shutdown = listen_for_shutdown()?;
    let temporary_directory = tempfile::Builder::new().prefix("fedvar-demo-").tempdir()?;
    let directory = arguments.directory.unwrap_or_else(|| temporary_directory.path().into());
    let Some((cluster, assembly)) = shutdown.run_until_cancelled(run_examples(directory)).await.transpose()? else {
        return Ok(());
    };
    if arguments.exit {
        cluster.stop().await;
        println!("\nRun `fedvar demo` without --exit to keep the cluster running and send your own queries.");
        return Ok(());
    }
    print_environment(&cluster);
    println!("  fedvar query count chr1 --assembly {assembly}\n  fedvar dataset list\n  fedvar column list");
    println!("\nThe web page is at {}/ and takes the same token.", cluster.get_description().nodes[0].url);
    serve_until_shutdown(cluster, &shutdown).await;
    Ok(())
}

/// Returns the cluster and the name of its assembly.
async fn run_examples(directory: PathBuf) -> Result<(Cluster, String)> {
    let federation_directory = directory.join("federation");
    let progress = create_progress_bar("Generating files");
    let mut federation = tokio::task::block_in_place(|| {
        generate_federation(
            &ModelOptions { has_exome: true, ..ModelOptions::default() },
            &federation_directory,
            &progress,
        )
    })?;
    add_phenotypes(&federation_directory, &mut federation)?;
    progress.finish_and_clear();
    let options = ClusterOptions { directory: directory.join("cluster"), ..ClusterOptions::default() };
    let cluster = start_cluster(&options, Some((&federation_directory, &federation))).await?;
    declare_columns(cluster.get_client(), &federation_directory).await?;

    for example in federation.example_queries {
        let request: QueryRequest = serde_json::from_value(example.clone())?;
        let kind = example["kind"].as_str().unwrap_or_default();
        let target = [&request.variant, &request.region, &request.gene].into_iter().find_map(Option::as_deref);
        println!("\n$ fedvar query {kind} {} --assembly {}", target.unwrap_or_default(), request.assembly);
        let request = QueryRequest { limit: Some(DISPLAYED_ROW_COUNT), ..request };
        let document = cluster.get_client().run_query(&request).await?;
        print!("{}", format_document(&document, false));
        ensure!(document.state == QueryState::Complete, "query {} is not complete", document.id);
    }
    Ok((cluster, federation.assembly))
}
