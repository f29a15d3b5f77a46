//! `fedvar dataset`.

use anyhow::Result;
use fedvar_api::admin::{DatasetDocument, DatasetFile, DatasetList, DatasetRequest};
use fedvar_client::{Client, ClientConfig};

use super::query::resolve_assembly;
use crate::output::{print_json, print_text};
use crate::progress::create_progress_bar;
use crate::table::format_table;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connection: ClientConfig,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Registers or replaces a dataset, and waits until it is active.
    Add {
        id: String,
        /// Data files, relative to the site's URL. Each has a .tbi or .csi index beside it.
        #[arg(required = true)]
        paths: Vec<String>,
        /// The site that holds the files.
        #[arg(long)]
        site: String,
        /// The assembly [default: the only registered one].
        #[arg(long, env = "FEDVAR_ASSEMBLY")]
        assembly: Option<String>,
    },
    /// Lists the datasets.
    List,
    /// Prints one dataset as JSON.
    Show { id: String },
    /// Removes a dataset from every later query.
    Remove { id: String },
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let client = Client::new(&arguments.connection)?;
    match arguments.action {
        Action::Add { id, paths, site, assembly } => {
            let files = paths.into_iter().map(|path| DatasetFile { path, ..DatasetFile::default() }).collect();
            let assembly = resolve_assembly(&client, assembly).await?;
            let request = DatasetRequest { site, assembly, files, ..DatasetRequest::default() };
            let progress = create_progress_bar("Validating files");
            let report_progress = |document: &DatasetDocument| {
                if let Some(counts) = &document.progress {
                    progress.set_length(counts.file_count);
                    progress.set_position(counts.validated_file_count);
                }
            };
            let document = client.register_dataset(&id, &request, report_progress).await?;
            progress.finish_and_clear();
            print_datasets(vec![document])
        }
        Action::List => print_datasets(client.get_collection::<DatasetList>("datasets").await?.datasets),
        Action::Show { id } => print_json(&client.get_resource::<DatasetDocument>("datasets", &id).await?),
        Action::Remove { id } => Ok(client.delete_resource("datasets", &id).await?),
    }
}

fn print_datasets(datasets: Vec<DatasetDocument>) -> Result<()> {
    let rows = datasets.into_iter().map(|dataset| {
        let counts =
            dataset.active.map(|active| [active.sample_count, active.file_count].map(|count| count.to_string()));
        let [sample_count, file_count] = counts.unwrap_or_default();
        let state = format!("{:?}", dataset.state).to_lowercase();
        vec![dataset.id, dataset.site, dataset.assembly, state, sample_count, file_count]
    });
    print_text(&format_table(&["DATASET", "SITE", "ASSEMBLY", "STATE", "PEOPLE", "FILES"], rows))
}
