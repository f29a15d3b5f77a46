//! `fedvar query`.

use std::process::ExitCode;

use anyhow::{Result, bail};
use fedvar_api::admin::AssemblyList;
use fedvar_api::query::{QueryDocument, QueryKind, QueryRequest, QueryState};
use fedvar_client::{Client, ClientConfig};

use crate::output::{parse_api_name, print_json, print_text};
use crate::progress::create_progress_bar;
use crate::table::format_document;

/// Exit code 1 is an error, and 2 is a usage error.
const PARTIAL_EXIT_CODE: u8 = 3;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Table,
    Json,
}

#[derive(clap::Args)]
#[command(after_help = "Exit code: 0 for a complete answer, 3 for a partial one, 1 for an error.")]
pub struct Arguments {
    /// exists, count or records.
    #[arg(value_parser = parse_api_name::<QueryKind>)]
    kind: QueryKind,
    /// A variant (chr17:43045712:G:A), a region (chr1:100-200, chr1) or a gene.
    target: String,
    /// The assembly [default: the only registered one].
    #[arg(long, env = "FEDVAR_ASSEMBLY")]
    assembly: Option<String>,
    /// Consults only these sites, separated by commas.
    #[arg(long, value_delimiter = ',')]
    sites: Option<Vec<String>>,
    /// Consults only these datasets, separated by commas.
    #[arg(long, value_delimiter = ',')]
    datasets: Option<Vec<String>>,
    /// Counts only records whose FILTER is PASS or missing.
    #[arg(long)]
    pass_only: bool,
    /// The number of rows in the first page [default: 1000].
    #[arg(long)]
    limit: Option<u32>,
    /// After this time, unfinished sites are reported as incomplete [default: by plan size].
    #[arg(long, value_name = "SECONDS")]
    timeout_s: Option<f64>,
    /// Adds the answer of each site to the table.
    #[arg(long)]
    by_site: bool,
    /// The output format.
    #[arg(long, default_value = "table")]
    format: Format,
    #[command(flatten)]
    connection: ClientConfig,
}

pub async fn run(arguments: Arguments) -> Result<ExitCode> {
    let client = Client::new(&arguments.connection)?;
    let request = QueryRequest {
        kind: arguments.kind,
        assembly: resolve_assembly(&client, arguments.assembly).await?,
        target: Some(arguments.target),
        sites: arguments.sites,
        datasets: arguments.datasets,
        pass_only: arguments.pass_only,
        limit: arguments.limit,
        timeout_s: arguments.timeout_s,
        ..QueryRequest::default()
    };
    let document = run_with_progress(&client, &request).await?;
    match arguments.format {
        Format::Table => print_text(&format_document(&document, arguments.by_site))?,
        Format::Json => print_json(&document)?,
    }
    Ok(match document.state {
        QueryState::Complete => ExitCode::SUCCESS,
        QueryState::Partial => PARTIAL_EXIT_CODE.into(),
        QueryState::Running | QueryState::Failed => ExitCode::FAILURE,
    })
}

pub async fn resolve_assembly(client: &Client, assembly: Option<String>) -> Result<String> {
    if let Some(assembly) = assembly {
        return Ok(assembly);
    }
    let list: AssemblyList = client.get_collection("assemblies").await?;
    let ids: Vec<_> = list.assemblies.into_iter().map(|assembly| assembly.id).collect();
    let [id] = &ids[..] else { bail!("pass --assembly; the registered assemblies are {ids:?}") };
    Ok(id.clone())
}

async fn run_with_progress(client: &Client, request: &QueryRequest) -> Result<QueryDocument> {
    let mut progress = None;
    let report_progress = |document: &QueryDocument| {
        let progress = progress.get_or_insert_with(|| create_progress_bar("Reading sites"));
        let sites = document.sites.iter().filter_map(|site| site.progress);
        progress.set_length(sites.clone().map(|site| site.task_count).sum());
        progress.set_position(sites.map(|site| site.completed_task_count).sum());
    };
    Ok(client.run_query_with_progress(request, report_progress).await?)
}
