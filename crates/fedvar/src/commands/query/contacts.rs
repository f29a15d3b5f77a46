//! Whom to contact about a hit.

use std::collections::BTreeSet;

use anyhow::Result;
use fedvar_api::query::QueryDocument;
use fedvar_api::watch::WatchEvent;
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

/// The sites and the datasets that the user can see.
pub struct Members {
    sites: Vec<Member>,
    datasets: Vec<Member>,
}

impl Members {
    pub async fn fetch(client: &Client) -> Result<Self> {
        let (sites, datasets): (MemberList, MemberList) =
            tokio::try_join!(client.get_collection("sites"), client.get_collection("datasets"))?;
        Ok(Self { sites: sites.members, datasets: datasets.members })
    }

    /// Returns the contacts of the event's datasets, or else its site's. An event without datasets means any of them.
    pub fn format_event_contacts(&self, event: &WatchEvent) -> Option<String> {
        let site_contact =
            self.sites.iter().find(|site| site.id == event.site).and_then(|site| site.contact.as_deref());
        let contacts: BTreeSet<_> = (self.datasets.iter())
            .filter(|dataset| dataset.site.as_ref() == Some(&event.site))
            .filter(|dataset| event.datasets.is_empty() || event.datasets.contains(&dataset.id))
            .filter_map(|dataset| dataset.contact.as_deref().or(site_contact))
            .collect();
        if contacts.is_empty() { site_contact.map(str::to_owned) } else { Some(Vec::from_iter(contacts).join(", ")) }
    }
}

/// Lists the contacts of each site with a hit and of its consulted datasets, or nothing if there are none.
pub async fn format_contacts(client: &Client, document: &QueryDocument) -> Result<String> {
    let Members { sites, datasets } = Members::fetch(client).await?;
    let mut rows = Vec::new();
    for site in document.sites.iter().filter(|site| site.exists == Some(true)) {
        let own_datasets = datasets.iter().filter(|dataset| site.datasets.iter().any(|id| id == dataset.id));
        for member in sites.iter().filter(|member| member.id == site.id).chain(own_datasets) {
            let name = member.name.as_ref().unwrap_or(&member.id);
            rows.extend(member.contact.clone().map(|contact| vec![site.id.clone(), name.clone(), contact]));
        }
    }
    Ok(if rows.is_empty() { String::new() } else { format!("\n{}", format_table(&["SITE", "NAME", "CONTACT"], rows)) })
}
