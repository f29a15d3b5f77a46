//! `fedvar admin site check`.

use anyhow::{Result, anyhow};
use fedvar_api::admin::{SiteCheckDocument, SiteCheckRequest};
use fedvar_client::{Client, Method, Request};

use super::{OutputFormat, format_optional};
use crate::table::format_table;

#[derive(clap::Args)]
pub struct Arguments {
    id: String,
    /// A file to read, relative to the site's URL [default: a few registered files].
    #[arg(long)]
    path: Option<String>,
}

fn format_check(document: SiteCheckDocument) -> String {
    let rows = document.readers.into_iter().map(|reader| {
        let latency = format_optional(reader.median_latency_ms.map(|latency| format!("{latency:.1}")));
        vec![reader.worker, if reader.problem.is_some() { "failed" } else { "passed" }.into(), latency]
    });
    format_table(&["READER", "CHECK", "MEDIAN MS"], rows)
}

pub async fn run(client: &Client, Arguments { id, path }: Arguments, format: OutputFormat) -> Result<()> {
    let request = Request::build_change(Method::POST, &["v1", "sites", &id, "check"]);
    let document: SiteCheckDocument = client.fetch_json(&request.with_json(&SiteCheckRequest { path })).await?;
    let problem = document.readers.iter().find_map(|reader| reader.problem.clone());
    format.print_document(document, format_check)?;
    problem.map_or(Ok(()), |problem| Err(anyhow!(problem)))
}
