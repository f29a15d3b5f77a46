//! Whom to contact about a hit.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use fedvar_api::query::QueryDocument;
use fedvar_client::Client;
use serde::Deserialize;

use crate::table::format_table;

/// The fields that a site and a dataset share.
#[derive(Deserialize)]
struct Member {
    id: String,
    /// Only a dataset has it.
    site: Option<String>,
    name: Option<String>,
    contact: Option<String>,
}

#[derive(Deserialize)]
struct MemberList {
    #[serde(alias = "sites", alias = "datasets")]
    members: Vec<Member>,
}

async fn fetch_sites_and_datasets(client: &Client) -> Result<(MemberList, MemberList)> {
    Ok(tokio::try_join!(client.get_collection("sites"), client.get_collection("datasets"))?)
}

/// Returns each site's own contact, or else those of its datasets, by the site's ID.
pub async fn fetch_site_contacts(client: &Client) -> Result<BTreeMap<String, String>> {
    let (sites, datasets) = fetch_sites_and_datasets(client).await?;
    let contacts = sites.members.into_iter().filter_map(|site| {
        let own_datasets = datasets.members.iter().filter(|dataset| dataset.site.as_ref() == Some(&site.id));
        let contacts: BTreeSet<_> = own_datasets.filter_map(|dataset| dataset.contact.as_deref()).collect();
        let contact = site.contact.or_else(|| (!contacts.is_empty()).then(|| Vec::from_iter(contacts).join(", ")))?;
        Some((site.id, contact))
    });
    Ok(contacts.collect())
}

/// Lists the contacts of each site with a hit and of its consulted datasets, or nothing if there are none.
pub async fn format_contacts(client: &Client, document: &QueryDocument) -> Result<String> {
    let (sites, datasets) = fetch_sites_and_datasets(client).await?;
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
