//! `fedvar admin audit` and `fedvar admin site audit`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use fedvar_api::admin::{AuditEntry, AuditEvent, AuditPage};
use fedvar_client::{Client, Method, Request};

use super::{OutputFormat, format_api_name, format_optional};
use crate::output::Destination;
use crate::table::format_table;

/// A coordinator can read much of the log before it sends the next record.
pub const AUDIT_READ_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
pub struct Options {
    /// Shows only this user's records.
    #[arg(long)]
    user: Option<String>,
    /// Starts at this time, such as 2026-03-01 (UTC) or 2026-03-01T14:00:00+01:00.
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// Ends before this time.
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
    /// The most records to show, up to 10,000 [default: 100, and all for --export].
    #[arg(long)]
    limit: Option<u32>,
    /// Shows the records before this query ID.
    #[arg(long, value_name = "QUERY_ID")]
    cursor: Option<String>,
    /// Writes the records to this file, or `-`, as one JSON object on each line.
    #[arg(long, value_name = "FILE")]
    export: Option<PathBuf>,
}

fn list_entry_cells(entry: AuditEntry) -> Vec<String> {
    let query = entry.query;
    let target = (query.variant.or(query.gene).or(query.region).or(query.target))
        .or(entry.variant_count.map(|count| format!("{count} variants")))
        .or(entry.region_count.map(|count| format!("{count} regions")));
    vec![entry.submitted_at, entry.user, format_api_name(query.kind), format_optional(target), entry.query_id]
}

fn list_event_cells(event: AuditEvent) -> Vec<String> {
    let [user, request, token_id] = [event.user, event.request, event.token_id].map(format_optional);
    vec![
        event.time,
        user,
        format_api_name(event.event),
        request,
        format_optional(event.status),
        event.count.to_string(),
        token_id,
    ]
}

fn format_page(page: AuditPage) -> String {
    let mut sections = Vec::new();
    if !page.entries.is_empty() || page.events.is_empty() {
        sections.push(format_table(
            &["TIME", "USER", "KIND", "TARGET", "QUERY ID"],
            page.entries.into_iter().map(list_entry_cells),
        ));
    }
    if !page.events.is_empty() {
        let header = ["TIME", "USER", "EVENT", "REQUEST", "STATUS", "COUNT", "TOKEN ID"];
        sections.push(format_table(&header, page.events.into_iter().map(list_event_cells)));
    }
    let mut text = sections.join("\n");
    text.extend(page.gaps.iter().map(|gap| format!("Records from {} to {} are lost\n", gap.start, gap.end)));
    text.extend(page.next_cursor.map(|cursor| format!("For earlier queries, add --cursor {cursor}\n")));
    text
}

/// `request` asks for the first page of a log.
pub async fn show_log(client: &Client, mut request: Request, options: Options, format: OutputFormat) -> Result<()> {
    let Options { user, since, until, limit, cursor, export } = options;
    let limit = limit.or(export.is_none().then_some(100)).map(|limit| limit.to_string());
    for (name, value) in [("user", user), ("since", since), ("until", until), ("limit", limit), ("cursor", cursor)] {
        request.parameters.extend(value.map(|value| (name, value)));
    }
    let Some(path) = export else { return format.print_document(client.fetch_json(&request).await?, format_page) };
    request.path_segments.push("export".into());
    let mut destination = Destination::open(Some(&*path).filter(|path| path.as_os_str() != "-"))?;
    let result = client.download_file(Request { timeout: AUDIT_READ_TIMEOUT, ..request }, destination.get_sink()).await;
    destination.check_download(result)?;
    destination.finish()
}

pub async fn show_whole_log(client: &Client, events_only: bool, options: Options, format: OutputFormat) -> Result<()> {
    let request = Request::new(Method::GET, &["v1", "audit"]).with_parameter("events_only", events_only);
    show_log(client, request, options, format).await
}
