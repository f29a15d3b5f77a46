//! `fedvar admin site`.

use anyhow::Result;
use fedvar_api::admin::{SiteDocument, SiteList, SiteRequest, SiteUpdate};
use fedvar_client::{Client, Method, Request};

use super::site_access::AccessOptions;
use super::{OutputFormat, format_optional};
use crate::table::format_table;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Registers or replaces a site.
    Add {
        id: String,
        /// The URL below which the site serves its files.
        site_url: String,
        /// The site's cap.
        #[arg(long, value_name = "COUNT")]
        max_concurrent_reads: u32,
        #[command(flatten)]
        limits: Limits,
        #[command(flatten)]
        access: Box<AccessOptions>,
    },
    /// Changes the given limits, and waits until they are in force.
    Set {
        id: String,
        /// The site's cap.
        #[arg(long, value_name = "COUNT")]
        max_concurrent_reads: Option<u32>,
        #[command(flatten)]
        limits: Limits,
    },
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
pub struct Limits {
    /// How long the site works on a request whose client has gone [a new site: 60].
    #[arg(long, value_name = "SECONDS")]
    max_read_duration_s: Option<f64>,
    /// How long derived data is used without a version check [a new site: 300].
    #[arg(long, value_name = "SECONDS")]
    cache_ttl_s: Option<f64>,
    /// A number, or `none`.
    #[arg(long, value_name = "BYTES", value_parser = parse_byte_limit)]
    max_bytes_per_second: Option<ByteLimit>,
    /// A number, or `none`. Days are in UTC.
    #[arg(long, value_name = "BYTES", value_parser = parse_byte_limit)]
    max_bytes_per_day: Option<ByteLimit>,
}

type ByteLimit = Option<u64>;

fn parse_byte_limit(text: &str) -> Result<ByteLimit> {
    Ok(if text == "none" { None } else { Some(text.parse()?) })
}

fn format_sites(sites: Vec<SiteDocument>) -> String {
    let rows = sites.into_iter().map(|site| {
        vec![
            site.id,
            if site.paused { "paused" } else { "active" }.into(),
            site.max_concurrent_reads.to_string(),
            site.cache_ttl_s.to_string(),
            format_optional(site.max_bytes_per_second),
            format_optional(site.max_bytes_per_day),
            site.datasets.len().to_string(),
            format_optional(site.url),
        ]
    });
    format_table(&["SITE", "STATE", "CAP", "CACHE S", "BYTES/S", "BYTES/DAY", "DATASETS", "URL"], rows)
}

pub async fn run(client: &Client, action: Action, format: OutputFormat) -> Result<()> {
    let build_pause = |paused| SiteUpdate { paused: Some(paused), ..SiteUpdate::default() };
    let site = match action {
        Action::Add { id, site_url, max_concurrent_reads, limits, access } => {
            let request = SiteRequest {
                url: site_url,
                max_concurrent_reads,
                max_read_duration_s: limits.max_read_duration_s,
                cache_ttl_s: limits.cache_ttl_s,
                max_bytes_per_second: limits.max_bytes_per_second.flatten(),
                max_bytes_per_day: limits.max_bytes_per_day.flatten(),
                paused: None,
                ..access.build_request()?
            };
            client.put_site(&id, &request).await?
        }
        Action::Set { id, max_concurrent_reads, limits } => {
            let update = SiteUpdate {
                max_concurrent_reads,
                max_read_duration_s: limits.max_read_duration_s,
                cache_ttl_s: limits.cache_ttl_s,
                max_bytes_per_second: limits.max_bytes_per_second,
                max_bytes_per_day: limits.max_bytes_per_day,
                paused: None,
            };
            client.update_site(&id, &update).await?
        }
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
