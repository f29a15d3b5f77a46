//! `fedvar watch`.

use std::collections::BTreeMap;

use anyhow::Result;
use fedvar_api::query::{QueryKind, QueryRequest};
use fedvar_api::watch::{WatchDocument, WatchEvent, WatchEventKind, WatchRequest};
use fedvar_client::{Client, ClientConfig};

use super::admin::{OutputFormat, format_api_name, format_optional};
use super::query::contacts::Members;
use super::query::{RequestArguments, resolve_assembly};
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
    /// Stores a count, which gives an event whenever a site gains carriers, and prints its ID.
    #[command(group = clap::ArgGroup::new("input").required(true), mut_arg("group_by", |argument| argument.hide(true)))]
    Add {
        #[command(flatten)]
        request: Box<RequestArguments>,
        /// The assembly [default: the only registered one].
        #[arg(long, env = "FEDVAR_ASSEMBLY")]
        assembly: Option<String>,
        /// A name, which only you and admins see.
        #[arg(long)]
        label: Option<String>,
    },
    /// Lists your watches. An admin gets everybody's.
    List,
    /// Lists events, oldest first, with whom to contact.
    Events {
        /// The ID of a watch [default: all of yours].
        id: Option<String>,
        /// Lists only the events after this one.
        #[arg(long, value_name = "EVENT_ID")]
        after: Option<String>,
    },
    /// Deletes a watch and its events.
    Remove { id: String },
}

fn format_target(query: &QueryRequest) -> String {
    let name = query.variants.as_ref().map_or(query.get_target_name(), |list| format!("{} variants", list.len()));
    format!("{name} ({})", query.assembly)
}

fn format_watches(watches: Vec<WatchDocument>) -> String {
    let rows = watches.into_iter().map(|watch| {
        let state = watch.error.map_or(format_api_name(watch.state), |error| format!("failing: {}", error.message));
        vec![watch.id, watch.owner, format_optional(watch.label), format_target(&watch.query), state]
    });
    format_table(&["ID", "OWNER", "LABEL", "TARGET", "STATE"], rows)
}

fn format_events(events: Vec<WatchEvent>, watches: &[WatchDocument], members: &Members) -> String {
    let watches: BTreeMap<_, _> = watches.iter().map(|watch| (&watch.id, watch)).collect();
    let rows = events.into_iter().map(|event| {
        let watch = watches.get(&event.watch_id);
        let label = format_optional(watch.and_then(|watch| watch.label.as_ref()));
        let contact = members.format_event_contacts(&event);
        let target = format_optional(event.variant.or(watch.map(|watch| format_target(&watch.query))));
        let carriers = match event.kind {
            WatchEventKind::Carriers => [event.previous_carrier_count, event.carrier_count]
                .map(|count| count.map_or("not counted".to_owned(), |count| count.to_string()))
                .join(" -> "),
            WatchEventKind::UncountedHit => "new hit, not counted".to_owned(),
            WatchEventKind::PossibleHit => "possible new carrier".to_owned(),
        };
        vec![event.time, label, target, event.site, carriers, format_optional(contact), event.id]
    });
    format_table(&["TIME", "LABEL", "TARGET", "SITE", "CARRIERS", "CONTACT", "EVENT"], rows)
}

pub async fn run(Arguments { action, format, connection }: Arguments) -> Result<()> {
    let client = Client::new(&connection)?;
    match action {
        Action::Add { request, assembly, label } => {
            let assembly = resolve_assembly(&client, assembly).await?;
            let (query, _) = request.build_request(&client, QueryKind::Count, assembly).await?;
            if query.limit.is_some() || query.timeout_s.is_some() || query.wait_for_sites {
                eprintln!("warning: --limit, --timeout-s and --wait-for-sites have no effect on a watch");
            }
            format.print_document(
                client.create_watch(&WatchRequest { query, label, ..WatchRequest::default() }).await?,
                |watch| watch.id + "\n",
            )
        }
        Action::List => format.print_document(client.list_watches().await?, format_watches),
        Action::Events { id, after } => {
            let events = client.list_watch_events(id.as_deref(), after).await?;
            let (watches, members) = (client.list_watches().await?, Members::fetch(&client).await?);
            format.print_document(events, |events| format_events(events, &watches, &members))
        }
        Action::Remove { id } => Ok(client.delete_resource("watches", &id).await?),
    }
}
