//! `fedvar query`.

use std::io::{self, IsTerminal, Read};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use fedvar_api::admin::AssemblyList;
use fedvar_api::export::ExportFormat;
use fedvar_api::query::{GeneFeature, QueryDocument, QueryKind, QueryRequest, QueryState};
use fedvar_client::{Client, ClientConfig, generate_idempotency_key};
use fedvar_tables::list::{ListError, MAX_LIST_SIZE, parse_region_list, parse_variant_list};

use crate::output::{Destination, parse_api_name};
use crate::progress::create_progress_bar;
use crate::table::format_document;

/// Exit code 1 is an error, and 2 is a usage error.
const PARTIAL_EXIT_CODE: u8 = 3;
/// A query that ends within this time shows no progress.
const PROGRESS_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Format {
    Table,
    Json,
    Tsv,
    Parquet,
    /// Sites-only.
    Vcf,
}

#[derive(clap::Args)]
#[command(after_help = "Exit code: 0 for a complete answer, 3 for a partial one, 1 for an error.")]
#[command(group = clap::ArgGroup::new("input").required(true))]
pub struct Arguments {
    /// exists, count or records.
    #[arg(value_parser = parse_api_name::<QueryKind>, required_unless_present = "id")]
    kind: Option<QueryKind>,
    /// A variant (chr17:43045712:G:A, HGVS or SPDI), a region (chr1:100-200, chr1) or a gene.
    #[arg(group = "input")]
    target: Option<String>,
    /// A VCF, CSV or TSV file of variants, each of which gets an answer; - is standard input.
    #[arg(long, group = "input", value_name = "FILE")]
    variants_file: Option<PathBuf>,
    /// A BED file, whose union is queried; - is standard input.
    #[arg(long, group = "input", value_name = "FILE")]
    regions_file: Option<PathBuf>,
    /// Prints or saves the answer of an earlier query instead.
    #[arg(long, group = "input", conflicts_with_all = ["kind", "feature", "sites", "datasets", "pass_only", "limit", "timeout_s"])]
    id: Option<String>,
    /// The part of a gene: gene, exon or cds [default: gene].
    #[arg(long, value_parser = parse_api_name::<GeneFeature>)]
    feature: Option<GeneFeature>,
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
    /// The number of rows in a table [default: 1000] or in JSON [default: all].
    #[arg(long)]
    limit: Option<u32>,
    /// After this time, unfinished sites are reported as incomplete [default: by plan size].
    #[arg(long, value_name = "SECONDS")]
    timeout_s: Option<f64>,
    /// Adds the answer of each site to the table.
    #[arg(long)]
    by_site: bool,
    /// The output format [default: the extension of --output, or table].
    #[arg(long, ignore_case = true)]
    format: Option<Format>,
    /// Writes the answer to this file, which is replaced only once it is whole.
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    connection: ClientConfig,
}

pub async fn run(arguments: Arguments) -> Result<ExitCode> {
    let format = select_format(&arguments)?;
    let mut destination = Destination::open(arguments.output.as_deref())?;
    let client = Client::new(&arguments.connection)?;
    let document = match &arguments.id {
        Some(id) => client.get_query(id, Duration::ZERO).await?,
        None => {
            client
                .submit_query(&build_request(&client, &arguments).await?, &generate_idempotency_key(), PROGRESS_DELAY)
                .await?
        }
    };
    let document = wait_with_progress(&client, document).await?;
    if let Some(error) = &document.error {
        bail!("query {} failed: {} ({})", document.id, error.message, error.code);
    }
    let has_more_rows = document.result.as_ref().is_some_and(|result| matches!(result.next_cursor, Some(Some(_))));
    match format {
        Format::Table => destination.write_bytes(format_document(&document, arguments.by_site).as_bytes())?,
        Format::Json if !has_more_rows || arguments.limit.is_some() => {
            destination.write_bytes((serde_json::to_string_pretty(&document)? + "\n").as_bytes())?;
        }
        Format::Json => copy_export(&client, &document, ExportFormat::Json, &mut destination).await?,
        Format::Tsv => copy_export(&client, &document, ExportFormat::Tsv, &mut destination).await?,
        Format::Parquet => copy_export(&client, &document, ExportFormat::Parquet, &mut destination).await?,
        Format::Vcf => copy_export(&client, &document, ExportFormat::Vcf, &mut destination).await?,
    }
    destination.finish()?;
    if document.state == QueryState::Complete {
        return Ok(ExitCode::SUCCESS);
    }
    eprintln!("warning: the answer is partial; these sites are not counted: {}", document.incomplete_sites.join(" "));
    Ok(PARTIAL_EXIT_CODE.into())
}

async fn build_request(client: &Client, arguments: &Arguments) -> Result<QueryRequest> {
    Ok(QueryRequest {
        kind: arguments.kind.unwrap_or_default(),
        target: arguments.target.clone(),
        variants: arguments.variants_file.as_ref().map(|path| read_list(path, parse_variant_list)).transpose()?,
        regions: arguments.regions_file.as_ref().map(|path| read_list(path, parse_region_list)).transpose()?,
        feature: arguments.feature,
        assembly: resolve_assembly(client, arguments.assembly.clone()).await?,
        sites: arguments.sites.clone(),
        datasets: arguments.datasets.clone(),
        pass_only: arguments.pass_only,
        limit: arguments.limit,
        timeout_s: arguments.timeout_s,
        ..QueryRequest::default()
    })
}

fn select_format(arguments: &Arguments) -> Result<Format> {
    let format = match (arguments.format, &arguments.output) {
        (Some(format), _) => format,
        (None, None) => Format::Table,
        (None, Some(path)) => {
            path.extension().and_then(|extension| Format::from_str(extension.to_str()?, true).ok()).with_context(
                || format!("--output {} does not end in .json, .tsv, .parquet or .vcf; pass --format", path.display()),
            )?
        }
    };
    ensure!(
        arguments.limit.is_none() || matches!(format, Format::Table | Format::Json),
        "--limit applies to table and json only; the other formats hold every row"
    );
    ensure!(
        format != Format::Parquet || arguments.output.is_some() || !io::stdout().is_terminal(),
        "--format parquet is binary; pass --output"
    );
    Ok(format)
}

fn read_list(path: &Path, parse_list: fn(&[u8]) -> Result<Vec<String>, ListError>) -> Result<Vec<String>> {
    let read_entries = || {
        let reader: Box<dyn Read> =
            if path == "-" { Box::new(io::stdin()) } else { Box::new(std::fs::File::open(path)?) };
        let mut content = Vec::new();
        reader.take(MAX_LIST_SIZE as u64 + 1).read_to_end(&mut content)?;
        anyhow::Ok(parse_list(&content)?)
    };
    read_entries().with_context(|| format!("cannot read {}", path.display()))
}

async fn copy_export(
    client: &Client,
    document: &QueryDocument,
    format: ExportFormat,
    destination: &mut Destination,
) -> Result<()> {
    let mut response = client.open_export(&document.id, format).await?;
    while !destination.is_closed()
        && let Some(bytes) = response.chunk().await.context("the download was interrupted")?
    {
        destination.write_bytes(&bytes)?;
    }
    Ok(())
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

async fn wait_with_progress(client: &Client, document: QueryDocument) -> Result<QueryDocument> {
    let mut progress = None;
    let report_progress = |document: &QueryDocument| {
        let progress = progress.get_or_insert_with(|| create_progress_bar("Reading sites"));
        let sites = document.sites.iter().filter_map(|site| site.progress);
        progress.set_length(sites.clone().map(|site| site.task_count).sum());
        progress.set_position(sites.map(|site| site.completed_task_count).sum());
    };
    Ok(client.wait_for_query(document, report_progress).await?)
}
