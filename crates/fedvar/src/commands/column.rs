//! `fedvar column`.

use anyhow::Result;
use fedvar_api::people::{ColumnDocument, ColumnKind, ColumnList, ColumnRequest, TermHierarchy};
use fedvar_client::{Client, ClientConfig};

use super::admin::{OutputFormat, format_api_name};
use crate::output::parse_api_name;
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
    /// Declares a queryable column for all datasets, as an admin.
    Add {
        name: String,
        /// category, number or terms.
        #[arg(long = "type", value_name = "TYPE", value_parser = parse_api_name::<ColumnKind>)]
        kind: ColumnKind,
        /// The values of a category, separated by commas.
        #[arg(long, value_delimiter = ',', value_name = "VALUE")]
        values: Option<Vec<String>>,
        /// The OBO file of the terms, as a file: or https: URL that every node can read.
        #[arg(long, value_name = "URL")]
        ontology_url: Option<String>,
        /// prefix, for terms such as ICD codes, which have no OBO file.
        #[arg(long, value_parser = parse_api_name::<TermHierarchy>)]
        hierarchy: Option<TermHierarchy>,
    },
    /// Lists the columns that --people and --group-by can use.
    List,
    /// Finds terms of a column's ontology by an ID or a part of their label.
    Terms { name: String, text: String },
    /// Removes a declaration, as an admin.
    Remove { name: String },
}

fn format_columns(columns: Vec<ColumnDocument>) -> String {
    let rows = columns.into_iter().map(|column| {
        let values = column.values.map(|values| values.join(", ")).or(column.ontology_url);
        let values = values.or(column.hierarchy.map(format_api_name)).unwrap_or("any".into());
        vec![column.name, format_api_name(column.kind), column.dataset_count.to_string(), values]
    });
    format_table(&["COLUMN", "TYPE", "DATASETS", "VALUES"], rows)
}

pub async fn run(Arguments { action, format, connection }: Arguments) -> Result<()> {
    let client = &Client::new(&connection)?;
    match action {
        Action::Add { name, kind, values, ontology_url, hierarchy } => {
            let request = ColumnRequest { kind, values, ontology_url, hierarchy };
            format.print_document(client.put_resource("columns", &name, &request).await?, |column| {
                format_columns(vec![column])
            })
        }
        Action::List => {
            let list: ColumnList = client.get_collection("columns").await?;
            format.print_document(list, |list| format_columns(list.columns))
        }
        Action::Terms { name, text } => format.print_document(client.search_terms(&name, &text).await?, |list| {
            format_table(&["TERM", "LABEL"], list.terms.into_iter().map(|term| vec![term.id, term.label]))
        }),
        Action::Remove { name } => Ok(client.delete_resource("columns", &name).await?),
    }
}
