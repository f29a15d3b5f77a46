//! `fedvar dataset`.

use anyhow::Result;
use fedvar_api::admin::{DatasetDocument, DatasetFile, DatasetList, DatasetRequest};
use fedvar_api::query::QueryKind;
use fedvar_client::{Client, ClientConfig};

use super::admin::{OutputFormat, format_api_name, format_optional};
use super::query::resolve_assembly;
use crate::output::{parse_api_name, print_json};
use crate::progress::create_progress_bar;
use crate::table::format_table;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ClientConfig,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Registers or replaces a dataset, and waits until it is active. All paths are relative to the site's URL.
    Add(Box<Definition>),
    /// Lists the datasets.
    List,
    /// Prints one dataset as JSON.
    Show { id: String },
    /// Removes a dataset from every later query and from every cache.
    Remove { id: String },
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true))]
struct Definition {
    id: String,
    /// Data files. Each has a .tbi or .csi index beside it.
    #[arg(group = "source")]
    paths: Vec<String>,
    /// A text file at the site. Each line has a path and, after tabs, an optional index path and summary path.
    #[arg(long, group = "source", value_name = "PATH")]
    manifest: Option<String>,
    /// At an S3 site, every VCF and BCF file whose path starts with this text, with its index and summary.
    #[arg(long, group = "source")]
    prefix: Option<String>,
    /// Each of PATHS has the PATH.fvs of `fedvar summarize` beside it.
    #[arg(long, conflicts_with_all = ["manifest", "prefix"])]
    summaries: bool,
    /// The site that holds the files.
    #[arg(long)]
    site: String,
    /// The assembly [default: the only registered one].
    #[arg(long, env = "FEDVAR_ASSEMBLY")]
    assembly: Option<String>,
    /// A BED file at the site with the loci that an exome or a panel covers.
    #[arg(long, value_name = "PATH")]
    targets: Option<String>,
    /// The types that were called, such as SNV,INDEL [default: all].
    #[arg(long, value_delimiter = ',', value_name = "TYPE")]
    variant_types: Option<Vec<String>>,
    /// Limits queries to the users in one of these groups.
    #[arg(long, value_delimiter = ',', value_name = "GROUP")]
    groups: Vec<String>,
    /// The most detailed kind of query that may consult the dataset: exists, count or records [default: records].
    #[arg(long, value_name = "KIND", value_parser = parse_api_name::<QueryKind>)]
    max_detail: Option<QueryKind>,
    /// Reads every file whole instead of sampling it, to measure its records or to compare it with its summary.
    #[arg(long)]
    full_scan: bool,
}

async fn register_dataset(client: &Client, definition: Definition) -> Result<DatasetDocument> {
    let describe_file = |path: String| DatasetFile {
        summary_path: definition.summaries.then(|| format!("{path}.fvs")),
        index_path: None,
        path,
    };
    let request = DatasetRequest {
        site: definition.site,
        assembly: resolve_assembly(client, definition.assembly).await?,
        files: definition.paths.into_iter().map(describe_file).collect(),
        manifest_path: definition.manifest,
        prefix: definition.prefix,
        targets_path: definition.targets,
        variant_types: definition.variant_types,
        groups: definition.groups,
        max_detail: definition.max_detail,
        full_scan: definition.full_scan,
    };
    let progress = create_progress_bar("Validating files");
    let report_progress = |document: &DatasetDocument| {
        if let Some(counts) = &document.progress {
            progress.set_length(counts.file_count);
            progress.set_position(counts.validated_file_count);
        }
    };
    Ok(client.register_dataset(&definition.id, &request, report_progress).await?)
}

fn format_datasets(datasets: Vec<DatasetDocument>) -> String {
    let rows = datasets.into_iter().map(|dataset| {
        let active = dataset.active.as_ref();
        vec![
            dataset.id,
            dataset.site,
            dataset.assembly,
            format_api_name(dataset.state),
            format_optional(active.map(|active| active.sample_count)),
            format_optional(active.map(|active| active.file_count)),
            format_optional(active.map(|active| format_api_name(active.max_detail))),
            format_optional(active.map(|active| active.groups.join(",")).filter(|groups| !groups.is_empty())),
        ]
    });
    format_table(&["DATASET", "SITE", "ASSEMBLY", "STATE", "PEOPLE", "FILES", "DETAIL", "GROUPS"], rows)
}

pub async fn run(Arguments { action, format, connection }: Arguments) -> Result<()> {
    let client = &Client::new(&connection)?;
    match action {
        Action::Add(definition) => format
            .print_document(register_dataset(client, *definition).await?, |dataset| format_datasets(vec![dataset])),
        Action::List => {
            let list: DatasetList = client.get_collection("datasets").await?;
            format.print_document(list, |list| format_datasets(list.datasets))
        }
        Action::Show { id } => print_json(&client.get_resource::<DatasetDocument>("datasets", &id).await?),
        Action::Remove { id } => Ok(client.delete_resource("datasets", &id).await?),
    }
}
