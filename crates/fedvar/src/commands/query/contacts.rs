//! Whom to contact about a hit.

use anyhow::Result;
use fedvar_api::query::QueryDocument;
use fedvar_client::Client;
use serde::Deserialize;

use crate::table::format_table;

/// The fields that a site and a dataset share.
#[derive(Deserialize)]
struct Member {
    id: String,
    name: Option<String>,
    contact: Option<String>,
}

#[derive(Deserialize)]
struct MemberList {
    #[serde(alias = "sites", alias = "datasets")]
    members: Vec<Member>,
}

/// Lists the contacts of each site with a hit and of its consulted datasets, or nothing if there are none.
pub async fn format_contacts(client: &Client, document: &QueryDocument) -> Result<String> {
    let (sites, datasets): (MemberList, MemberList) =
        tokio::try_join!(client.get_collection("sites"), client.get_collection("datasets"))?;
    let mut rows = Vec::new();
    for site in document.sites.iter().filter(|site| site.exists == Some(true)) {
        let own_datasets = datasets.members.iter().filter(|dataset| site.datasets.iter().any(|id| id == dataset.id));
        for member in sites.members.iter().filter(|member| member.id == site.id).chain(own_datasets) {
            let name = member.name.as_ref().unwrap_or(&member.id);
            rows.extend(member.contact.clone().map(|contact| vec![site.id.clone(), name.clone(), contact]));
        }
    }
    Ok(if rows.is_empty() { String::new() } else { format!("\n{}", format_table(&["SITE", "NAME", "CONTACT"], rows)) })
}
