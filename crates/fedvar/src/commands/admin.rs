//! `fedvar admin`.

use anyhow::Result;
use fedvar_api::admin::{AssemblyList, AssemblyRequest, SiteList, SiteRequest, TokenRequest};
use fedvar_client::{Client, ClientConfig};

use crate::output::{print_json, print_text};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    resource: Resource,
    #[command(flatten)]
    connection: ClientConfig,
}

#[derive(clap::Subcommand)]
enum Resource {
    /// Manages tokens.
    #[command(subcommand)]
    Token(TokenAction),
    /// Manages assemblies.
    #[command(subcommand)]
    Assembly(AssemblyAction),
    /// Manages sites.
    #[command(subcommand)]
    Site(SiteAction),
}

#[derive(clap::Subcommand)]
enum TokenAction {
    /// Prints a new token for a researcher.
    Create { user: String },
}

#[derive(clap::Subcommand)]
enum AssemblyAction {
    /// Registers or replaces an assembly.
    Add {
        id: String,
        /// An indexed FASTA file, as a file: or https: URL.
        #[arg(long, required_unless_present = "allow_missing_reference")]
        reference_url: Option<String>,
        /// Registers the assembly without a reference, so indels are not left-aligned.
        #[arg(long)]
        allow_missing_reference: bool,
        /// A GFF3 or GTF file, for gene queries.
        #[arg(long)]
        annotation_url: Option<String>,
    },
    /// Lists the assemblies.
    List,
    /// Removes an assembly.
    Remove { id: String },
}

#[derive(clap::Subcommand)]
enum SiteAction {
    /// Registers or replaces a site.
    Add {
        id: String,
        /// The URL below which the site serves its files.
        site_url: String,
        /// The site's cap.
        #[arg(long)]
        max_concurrent_reads: u32,
        /// How long the site works on a request whose client has gone [default: 60].
        #[arg(long)]
        max_read_duration_s: Option<f64>,
        /// How long derived data is used without a version check [default: 300].
        #[arg(long)]
        cache_ttl_s: Option<f64>,
    },
    /// Lists the sites.
    List,
    /// Removes a site.
    Remove { id: String },
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let client = Client::new(&arguments.connection)?;
    match arguments.resource {
        Resource::Token(TokenAction::Create { user }) => {
            print_text(&(client.create_token(&TokenRequest { user, ..TokenRequest::default() }).await?.token + "\n"))
        }
        Resource::Assembly(AssemblyAction::Add { id, reference_url, allow_missing_reference, annotation_url }) => {
            let request = AssemblyRequest { reference_url, allow_missing_reference, annotation_url };
            print_json(&client.put_assembly(&id, &request).await?)
        }
        Resource::Assembly(AssemblyAction::List) => {
            print_json(&client.get_collection::<AssemblyList>("assemblies").await?)
        }
        Resource::Assembly(AssemblyAction::Remove { id }) => Ok(client.delete_resource("assemblies", &id).await?),
        Resource::Site(SiteAction::Add { id, site_url, max_concurrent_reads, max_read_duration_s, cache_ttl_s }) => {
            let request = SiteRequest {
                url: site_url,
                max_concurrent_reads,
                max_read_duration_s,
                cache_ttl_s,
                ..Default::default()
            };
            print_json(&client.put_site(&id, &request).await?)
        }
        Resource::Site(SiteAction::List) => print_json(&client.get_collection::<SiteList>("sites").await?),
        Resource::Site(SiteAction::Remove { id }) => Ok(client.delete_resource("sites", &id).await?),
    }
}
