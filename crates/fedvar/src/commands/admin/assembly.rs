//! `fedvar admin assembly`.

use anyhow::Result;
use fedvar_api::admin::{AssemblyDocument, AssemblyList, AssemblyRequest};
use fedvar_client::Client;

use super::{OutputFormat, format_api_name, format_optional};
use crate::output::parse_assignment;
use crate::table::format_table;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Registers or replaces an assembly.
    Add {
        id: String,
        /// An indexed FASTA file, as a file: or https: URL that every node can read.
        #[arg(long, value_name = "URL", required_unless_present = "allow_missing_reference")]
        reference_url: Option<String>,
        /// Registers the assembly without a reference, so indels are not left-aligned.
        #[arg(long)]
        allow_missing_reference: bool,
        /// A GFF3 or GTF file, for genes and transcript HGVS.
        #[arg(long, value_name = "URL")]
        annotation_url: Option<String>,
        /// A VCF file with rsIDs in ID or INFO/RS, such as ClinVar's.
        #[arg(long, value_name = "URL")]
        identifiers_url: Option<String>,
        /// A chain file that maps from this assembly to another. It can be repeated.
        #[arg(long = "chain-url", value_name = "ASSEMBLY=URL", value_parser = parse_assignment)]
        chain_urls: Vec<(String, String)>,
    },
    /// Lists the assemblies.
    List,
    /// Removes an assembly that no dataset uses.
    Remove { id: String },
}

fn format_assemblies(assemblies: Vec<AssemblyDocument>) -> String {
    let rows = assemblies.into_iter().map(|assembly| {
        let [reference, annotation] = [assembly.reference_url, assembly.annotation_url].map(format_optional);
        vec![assembly.id, format_api_name(assembly.matching), reference, annotation]
    });
    format_table(&["ASSEMBLY", "MATCHING", "REFERENCE", "ANNOTATION"], rows)
}

pub async fn run(client: &Client, action: Action, format: OutputFormat) -> Result<()> {
    match action {
        Action::Add { id, reference_url, allow_missing_reference, annotation_url, identifiers_url, chain_urls } => {
            let chain_urls = chain_urls.into_iter().collect();
            let request =
                AssemblyRequest { reference_url, allow_missing_reference, annotation_url, identifiers_url, chain_urls };
            format
                .print_document(client.put_assembly(&id, &request).await?, |assembly| format_assemblies(vec![assembly]))
        }
        Action::List => {
            let list: AssemblyList = client.get_collection("assemblies").await?;
            format.print_document(list, |list| format_assemblies(list.assemblies))
        }
        Action::Remove { id } => Ok(client.delete_resource("assemblies", &id).await?),
    }
}
