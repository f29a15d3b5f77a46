//! Registration of a generated federation.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, anyhow};
use fedvar_api::admin::{AssemblyRequest, DatasetDocument, DatasetFile, DatasetRequest, SiteList, SiteRequest};
use fedvar_api::people::{ColumnDocument, ColumnKind, ColumnRequest};
use fedvar_client::Client;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use url::Url;

use crate::federation::{Federation, FederationDataset, FederationSite};
use crate::{ClusterDescription, Role};

const MAX_CONCURRENT_REGISTRATIONS: usize = 128;

fn build_file_url(directory: &Path, path: &Path) -> Result<String> {
    let url = Url::from_file_path(directory.join(path));
    url.map(String::from).map_err(|()| anyhow!("{} is not an absolute path", directory.display()))
}

/// `directory` is absolute.
pub fn build_assembly_request(directory: &Path, federation: &Federation) -> Result<AssemblyRequest> {
    Ok(AssemblyRequest {
        reference_url: Some(build_file_url(directory, &federation.reference_path)?),
        annotation_url: Some(build_file_url(directory, &federation.annotation_path)?),
        ..AssemblyRequest::default()
    })
}

pub fn build_site_request(site: &FederationSite, url: &str, ca_file: Option<&Path>) -> SiteRequest {
    SiteRequest {
        url: url.into(),
        max_concurrent_reads: site.max_concurrent_reads,
        max_read_duration_s: Some(Some(site.max_read_duration_s.into())),
        cache_ttl_s: Some(Some(site.cache_ttl_s.into())),
        stale_if_error_s: site.stale_if_error_s.map(|duration_s| Some(duration_s.into())),
        resident: site.resident.map(Some),
        ca_file: ca_file.map(|path| path.display().to_string()),
        ..SiteRequest::default()
    }
}

pub fn build_dataset_request(assembly: &str, site_id: &str, dataset: &FederationDataset) -> DatasetRequest {
    let files = dataset.files.iter().map(|file| DatasetFile {
        path: file.path.clone(),
        index_path: Some(file.index_path.clone()),
        summary_path: file.summary_path.clone(),
        ..DatasetFile::default()
    });
    DatasetRequest {
        contact: Some(dataset.contact.clone()),
        samples_path: Some(dataset.samples_path.clone()),
        queryable_columns: Some(dataset.samples_path.as_ref().map(|_| dataset.queryable_columns.clone())),
        min_cohort_size: Some(dataset.min_cohort_size),
        site: site_id.into(),
        assembly: assembly.into(),
        files: if dataset.summary_path.is_some() { Vec::new() } else { files.collect() },
        summary_path: dataset.summary_path.clone(),
        trust_index: dataset.trust_index,
        targets_path: Some(dataset.targets_path.clone()),
        // At a small scale, a generated genome is sparser than a real one.
        whole_genome: dataset.targets_path.is_none(),
        ..DatasetRequest::default()
    }
}

/// Registers the assembly, the sites and the datasets. `directory` is absolute, and `progress` counts files, and a
/// dataset without any as one.
pub async fn register_federation(
    description: &ClusterDescription,
    directory: &Path,
    federation: &Federation,
    progress: &ProgressBar,
) -> Result<()> {
    let client = &description.build_client()?;
    let assembly = build_assembly_request(directory, federation)?;
    client.put_assembly(&federation.assembly, &assembly).await.context("cannot register the assembly")?;
    for (name, path) in &federation.ontology_paths {
        let ontology_url = Some(build_file_url(directory, path)?);
        let request = ColumnRequest { kind: ColumnKind::Terms, ontology_url, ..ColumnRequest::default() };
        let result = client.put_resource::<ColumnDocument>("columns", name, &request).await;
        result.with_context(|| format!("cannot declare column {name}"))?;
    }

    let datasets = federation.sites.iter().flat_map(|site| &site.datasets);
    progress.set_length(datasets.map(|dataset| dataset.files.len().max(1) as u64).sum());
    progress.set_position(0);
    let sites: Vec<_> = federation.sites.iter().map(|site| register_site(client, description, site)).collect();
    stream::iter(sites).buffer_unordered(MAX_CONCURRENT_REGISTRATIONS).try_collect::<()>().await?;

    // The datasets of each site are spread over the whole order, so that a large site is never the only one left.
    let mut datasets = Vec::new();
    for site in &federation.sites {
        let fractions = (0..site.datasets.len()).map(|index| index as f64 / site.datasets.len() as f64);
        datasets.extend(fractions.zip(&site.datasets).map(|(fraction, dataset)| (fraction, site, dataset)));
    }
    datasets.sort_by(|left, right| left.0.total_cmp(&right.0));
    let registrations: Vec<_> = datasets
        .iter()
        .map(|&(_, site, dataset)| register_dataset(client, federation, site, dataset, progress))
        .collect();
    stream::iter(registrations).buffer_unordered(MAX_CONCURRENT_REGISTRATIONS).try_collect().await
}

/// Changes only `url` and `ca_file` of each site that is registered at the HTTP URL of a site node.
pub(crate) async fn switch_sites_to_https(description: &ClusterDescription) -> Result<()> {
    let client = description.build_client()?;
    for site in client.get_collection::<SiteList>("sites").await?.sites {
        let url = site.url.and_then(|url| Some(format!("https://{}", url.strip_prefix("http://")?)));
        let is_local = |url: &String| description.iter_nodes(Role::Site).any(|node| url.starts_with(&node.url));
        let Some(url) = url.filter(is_local) else { continue };
        // The omitted limits and descriptions keep their values.
        let request = SiteRequest {
            url,
            ca_file: description.ca_file.as_ref().map(|path| path.display().to_string()),
            max_concurrent_reads: site.max_concurrent_reads,
            credentials: site.credentials,
            client_certificate: site.client_certificate,
            proxy: site.proxy,
            requester_pays: site.requester_pays,
            // The server and its files are the same, although the origin differs.
            force: true,
            skip_check: true,
            ..SiteRequest::default()
        };
        client
            .put_site(&site.id, &request)
            .await
            .with_context(|| format!("cannot change the url of site {}", site.id))?;
    }
    Ok(())
}

async fn register_site(client: &Client, description: &ClusterDescription, site: &FederationSite) -> Result<()> {
    let node = description.iter_nodes(Role::Site).find(|node| node.id == site.id);
    let node = node.with_context(|| format!("site {} is not in the cluster", site.id))?;
    let request = build_site_request(site, &node.url, description.ca_file.as_deref());
    client.put_site(&site.id, &request).await.map(drop).with_context(|| format!("cannot register site {}", site.id))
}

async fn register_dataset(
    client: &Client,
    federation: &Federation,
    site: &FederationSite,
    dataset: &FederationDataset,
    progress: &ProgressBar,
) -> Result<()> {
    let reported_count = AtomicU64::new(0);
    let report_count = |file_count: u64| {
        progress.inc(file_count.saturating_sub(reported_count.fetch_max(file_count, Ordering::Relaxed)));
    };
    let report_progress = |document: &DatasetDocument| {
        report_count(document.progress.as_ref().map_or(0, |progress| progress.validated_file_count));
    };
    let request = build_dataset_request(&federation.assembly, &site.id, dataset);
    let result = client.register_dataset(&dataset.id, &request, report_progress).await;
    result.with_context(|| format!("cannot register dataset {}", dataset.id))?;
    report_count(dataset.files.len().max(1) as u64);
    Ok(())
}
