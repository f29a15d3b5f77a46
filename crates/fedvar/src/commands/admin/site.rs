//! `fedvar admin site`.

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use fedvar_api::admin::{Resident, SiteDocument, SiteList, SiteRequest, SiteUpdate};
use fedvar_client::{Client, Method, Request};

use super::site_access::AccessOptions;
use super::{OutputFormat, format_api_name, format_optional, site_check};
use crate::table::format_table;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Registers or replaces a site. An existing site keeps the limits and descriptions that are omitted.
    Add {
        id: String,
        /// The URL below which the site serves its files.
        site_url: String,
        /// The site's cap.
        #[arg(long, value_name = "COUNT")]
        max_concurrent_reads: u32,
        #[command(flatten)]
        settings: Settings,
        #[command(flatten)]
        access: Box<AccessOptions>,
        /// Allows a credential that was used at another origin.
        #[arg(long)]
        force: bool,
    },
    /// Changes the given limits, and waits until they are in force.
    Set {
        id: String,
        /// The site's cap.
        #[arg(long, value_name = "COUNT")]
        max_concurrent_reads: Option<u32>,
        #[command(flatten)]
        settings: Settings,
    },
    /// Tries the site's connection, credentials, ranges, versions and latency from each of its readers.
    Check(site_check::Arguments),
    /// Stops all reads of a site and purges its data from the caches. Answers become partial.
    Pause { id: String },
    /// Ends a pause.
    Resume { id: String },
    /// Shows who asked what of a site's data, newest first.
    Audit {
        id: String,
        #[command(flatten)]
        options: super::audit::Options,
    },
    /// Lists the sites.
    List,
    /// Removes a site that has no dataset, and revokes its stewards' tokens.
    Remove { id: String },
    /// Erases every stored result that consulted a removed site. The audit log stays.
    EraseResults { id: String },
}

#[derive(clap::Args)]
pub struct Settings {
    /// How long the site works on a request whose client has gone [a new site, or `none`: 60].
    #[arg(long, value_name = "SECONDS", value_parser = parse_resettable::<f64>)]
    max_read_duration_s: Option<Resettable<f64>>,
    /// How long derived data is used without a version check [a new site, or `none`: 300].
    #[arg(long, value_name = "SECONDS", value_parser = parse_resettable::<f64>)]
    cache_ttl_s: Option<Resettable<f64>>,
    /// While the site is down, use its data in memory until it is this old [a new site, or `none`: 0].
    #[arg(long, value_name = "SECONDS", value_parser = parse_resettable::<f64>)]
    stale_if_error_s: Option<Resettable<f64>>,
    /// What workers keep in memory of each dataset summary [a new site: keys].
    #[arg(long, value_parser = PossibleValuesParser::new(["keys", "counts"]).map(|name| match &*name {
        "counts" => Resident::Counts,
        _ => Resident::Keys,
    }))]
    resident: Option<Resident>,
    /// A number, or `none`.
    #[arg(long, value_name = "BYTES", value_parser = parse_resettable::<u64>)]
    max_bytes_per_second: Option<Resettable<u64>>,
    /// A number, or `none`. Days are in UTC.
    #[arg(long, value_name = "BYTES", value_parser = parse_resettable::<u64>)]
    max_bytes_per_day: Option<Resettable<u64>>,
    /// The name that researchers see, or `none`.
    #[arg(long, value_name = "TEXT", value_parser = parse_resettable::<String>)]
    name: Option<Resettable<String>>,
    /// The description that researchers see, or `none`.
    #[arg(long, value_name = "TEXT", value_parser = parse_resettable::<String>)]
    description: Option<Resettable<String>>,
    /// How researchers reach the site, or `none`.
    #[arg(long, value_name = "TEXT", value_parser = parse_resettable::<String>)]
    contact: Option<Resettable<String>>,
}

/// `None` resets a setting.
type Resettable<T> = Option<T>;

fn parse_resettable<T: std::str::FromStr>(text: &str) -> Result<Resettable<T>, T::Err> {
    (text != "none").then(|| text.parse()).transpose()
}

fn format_sites(sites: Vec<SiteDocument>) -> String {
    let rows = sites.into_iter().map(|site| {
        vec![
            site.id,
            if site.paused { "paused" } else { "active" }.into(),
            site.max_concurrent_reads.to_string(),
            site.cache_ttl_s.to_string(),
            site.stale_if_error_s.to_string(),
            format_api_name(site.resident),
            format_optional(site.max_bytes_per_second),
            format_optional(site.max_bytes_per_day),
            site.datasets.len().to_string(),
            format_optional(site.url),
        ]
    });
    format_table(
        &["SITE", "STATE", "CAP", "CACHE S", "STALE S", "RESIDENT", "BYTES/S", "BYTES/DAY", "DATASETS", "URL"],
        rows,
    )
}

pub async fn run(client: &Client, action: Action, format: OutputFormat) -> Result<()> {
    let build_pause = |paused| SiteUpdate { paused: Some(paused), ..SiteUpdate::default() };
    let site = match action {
        Action::Add { id, site_url, max_concurrent_reads, settings, access, force } => {
            let request = SiteRequest {
                url: site_url,
                max_concurrent_reads,
                max_read_duration_s: settings.max_read_duration_s,
                cache_ttl_s: settings.cache_ttl_s,
                stale_if_error_s: settings.stale_if_error_s,
                resident: settings.resident.map(Some),
                max_bytes_per_second: settings.max_bytes_per_second,
                max_bytes_per_day: settings.max_bytes_per_day,
                paused: None,
                name: settings.name,
                description: settings.description,
                contact: settings.contact,
                force,
                ..access.build_request()?
            };
            let site = client.put_site(&id, &request).await?;
            if !site.sites_at_same_address.is_empty() {
                let others = site.sites_at_same_address.join(", ");
                eprintln!(
                    "Site {id} has the same address and port as {others}. If that is one server, divide its cap among them."
                );
            }
            site
        }
        Action::Set { id, max_concurrent_reads, settings } => {
            let update = SiteUpdate {
                max_concurrent_reads,
                max_read_duration_s: settings.max_read_duration_s,
                cache_ttl_s: settings.cache_ttl_s,
                stale_if_error_s: settings.stale_if_error_s,
                resident: settings.resident.map(Some),
                max_bytes_per_second: settings.max_bytes_per_second,
                max_bytes_per_day: settings.max_bytes_per_day,
                paused: None,
                name: settings.name,
                description: settings.description,
                contact: settings.contact,
            };
            client.update_site(&id, &update).await?
        }
        Action::Check(arguments) => return site_check::run(client, arguments, format).await,
        Action::Pause { id } => client.update_site(&id, &build_pause(true)).await?,
        Action::Resume { id } => client.update_site(&id, &build_pause(false)).await?,
        Action::Audit { id, options } => {
            return super::audit::show_log(
                client,
                Request::new(Method::GET, &["v1", "sites", &id, "audit"]),
                options,
                format,
            )
            .await;
        }
        Action::EraseResults { id } => {
            client.fetch_bytes(&Request::new(Method::DELETE, &["v1", "sites", &id, "results"])).await?;
            return Ok(());
        }
        Action::List => {
            let list: SiteList = client.get_collection("sites").await?;
            return format.print_document(list, |list| format_sites(list.sites));
        }
        Action::Remove { id } => return Ok(client.delete_resource("sites", &id).await?),
    };
    format.print_document(site, |site| format_sites(vec![site]))
}
