//! `fedvar query`.

pub mod contacts;
mod execution;
mod join;
mod list_file;
mod report;
mod request;
mod retained;

use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use fedvar_api::admin::AssemblyList;
use fedvar_api::export::ExportFormat;
use fedvar_api::query::{QueryDocument, QueryKind, QueryState, Verdict};
use fedvar_client::{Client, ClientConfig};
use fedvar_tables::export::{create_exporter, needs_pages};

use self::execution::{fetch_answer, name_rows, run_request};
pub use self::report::format_document;
pub use self::request::RequestArguments;
use crate::output::{Destination, UsageError, parse_api_name};

/// Exit code 1 is an error, and 2 is a usage error.
pub const PARTIAL_EXIT_CODE: u8 = 3;
const INCONCLUSIVE_EXIT_CODE: u8 = 4;
const DEFAULT_TABLE_ROW_COUNT: u32 = 1000;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Format {
    Table,
    Json,
    Tsv,
    Parquet,
    /// An Arrow IPC file, also known as Feather.
    Arrow,
    /// Sites-only.
    Vcf,
}

#[derive(clap::Args)]
#[command(after_help = "Exit code: 0 for present, absent or an answered list, 3 for a partial answer, \
    4 for a complete one that is inconclusive, and 1 for an error.")]
#[command(group = clap::ArgGroup::new("input").required(true))]
pub struct Arguments {
    /// exists, count or records.
    #[arg(value_parser = parse_api_name::<QueryKind>, required_unless_present_any = ["id", "recent"], conflicts_with_all = ["id", "recent"])]
    kind: Option<QueryKind>,
    #[command(flatten)]
    request: RequestArguments,
    /// The assembly [default: the only registered one].
    #[arg(long, env = "FEDVAR_ASSEMBLY")]
    assembly: Option<String>,
    /// Prints or saves the answer of an earlier query instead.
    #[arg(long, group = "input", conflicts_with = "RequestArguments")]
    id: Option<String>,
    /// Releases the stored answer of --id, which frees its quota.
    #[arg(long, requires = "id", conflicts_with_all = ["RequestArguments", "recent", "output", "format"])]
    release: bool,
    /// Lists your latest queries instead [default: 20].
    #[arg(long, group = "input", value_name = "COUNT", num_args = 0..=1, default_missing_value = "20", conflicts_with_all = ["RequestArguments", "output"])]
    recent: Option<u32>,
    /// Adds the answer of each site, and whom to contact about a hit, to the table.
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
    let format = select_format(&arguments).map_err(UsageError)?;
    let mut destination = Destination::open(arguments.output.as_deref())?;
    let client = Client::new(&arguments.connection)?;
    if let Some(limit) = arguments.recent {
        destination
            .write_bytes(retained::format_recent_queries(&client, limit, format == Format::Json).await?.as_bytes())?;
        return Ok(ExitCode::SUCCESS);
    }
    if let Some(id) = arguments.id.as_ref().filter(|_| arguments.release) {
        for part_id in id.split(',') {
            client.release_records(part_id).await?;
        }
        return Ok(ExitCode::SUCCESS);
    }
    if arguments.by_site && !matches!(format, Format::Table | Format::Json) {
        eprintln!("warning: --by-site has no effect on an export; the table and JSON have each site's answer");
    }
    let has_limit = arguments.request.limit.is_some();
    let mut document = match &arguments.id {
        Some(id) => fetch_answer(&client, id).await?,
        None => {
            let assembly = resolve_assembly(&client, arguments.assembly).await?;
            let (mut request, row_numbers) =
                arguments.request.build_request(&client, arguments.kind.unwrap_or_default(), assembly).await?;
            // It gives each site the allele frequency of a variant.
            request.include_datasets |= arguments.by_site && request.target.is_some();
            let mut document = run_request(&client, request).await?;
            name_rows(&mut document, &row_numbers);
            document
        }
    };
    // A joined document has every row.
    let row_limit = document.query.limit.unwrap_or(DEFAULT_TABLE_ROW_COUNT);
    if let Some(result) = document.result.as_mut().filter(|_| has_limit || format == Format::Table) {
        result.records.iter_mut().for_each(|rows| rows.truncate(row_limit as usize));
    }
    let warning = find_warning(&document);
    let has_more_rows = document.result.as_ref().is_some_and(|result| matches!(result.next_cursor, Some(Some(_))));
    match format {
        Format::Table => {
            destination.write_bytes(format_document(&document, arguments.by_site).as_bytes())?;
            if arguments.by_site {
                destination.write_bytes(contacts::format_contacts(&client, &document).await?.as_bytes())?;
            }
        }
        Format::Json if !has_more_rows || has_limit => {
            destination.write_bytes((serde_json::to_string_pretty(&document)? + "\n").as_bytes())?;
        }
        Format::Json => write_export(&client, document, ExportFormat::Json, &mut destination).await?,
        Format::Tsv => write_export(&client, document, ExportFormat::Tsv, &mut destination).await?,
        Format::Parquet => write_export(&client, document, ExportFormat::Parquet, &mut destination).await?,
        Format::Arrow => write_export(&client, document, ExportFormat::Arrow, &mut destination).await?,
        Format::Vcf => write_export(&client, document, ExportFormat::Vcf, &mut destination).await?,
    }
    destination.finish()?;
    let Some((exit_code, message)) = warning else { return Ok(ExitCode::SUCCESS) };
    eprintln!("{message}");
    Ok(exit_code)
}

/// Returns the exit code and the message for an answer that a script must not take for "present" or "absent".
fn find_warning(document: &QueryDocument) -> Option<(ExitCode, String)> {
    let result = document.result.as_ref()?;
    let entries = result.variants.as_deref().unwrap_or_default();
    let error_count = entries.iter().filter(|entry| entry.error.is_some()).count();
    if error_count > 0 && error_count == entries.len() {
        Some((ExitCode::FAILURE, "error: every entry of the list has an error".into()))
    } else if document.state == QueryState::Partial {
        let sites = document.incomplete_sites.join(" ");
        let remedy = if document.query.wait_for_sites { "" } else { "\nTo wait for them, add --wait-for-sites." };
        Some((
            PARTIAL_EXIT_CODE.into(),
            format!("warning: the answer is partial; these sites are not counted: {sites}{remedy}"),
        ))
    } else if result.verdict == Verdict::Inconclusive && document.query.has_single_verdict() {
        let reasons: Vec<_> = result.verdict_reasons.iter().map(ToString::to_string).collect();
        Some((INCONCLUSIVE_EXIT_CODE.into(), format!("warning: the answer is inconclusive: {}", reasons.join(", "))))
    } else {
        (error_count > 0)
            .then(|| (ExitCode::SUCCESS, format!("warning: {error_count} of {} entries have an error", entries.len())))
    }
}

fn select_format(arguments: &Arguments) -> Result<Format> {
    let format = match (arguments.format, &arguments.output) {
        (Some(format), _) => format,
        (None, None) => Format::Table,
        (None, Some(path)) => path
            .extension()
            .and_then(|extension| Format::from_str(extension.to_str()?, true).ok())
            .with_context(|| {
            format!("--output {} does not end in .json, .tsv, .parquet, .arrow or .vcf; pass --format", path.display())
        })?,
    };
    ensure!(
        arguments.request.limit.is_none() || matches!(format, Format::Table | Format::Json),
        "--limit applies to table and json only; the other formats hold every row"
    );
    ensure!(
        !matches!(format, Format::Parquet | Format::Arrow) || arguments.output.is_some() || !io::stdout().is_terminal(),
        "--format parquet and --format arrow are binary; pass --output"
    );
    Ok(format)
}

/// Only rows are downloaded, because `document` holds everything else.
async fn write_export(
    client: &Client,
    document: QueryDocument,
    format: ExportFormat,
    destination: &mut Destination,
) -> Result<()> {
    if !needs_pages(format, &document.query) {
        return destination.write_bytes(&create_exporter(format, document)?.finish()?);
    }
    let result = client.download_export(&document.id, format, destination.get_sink()).await;
    destination.check_download(result)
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
