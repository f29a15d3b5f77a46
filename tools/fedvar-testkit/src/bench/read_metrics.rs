//! The reads of each site as the workers saw them.

use std::collections::BTreeMap;

use anyhow::Result;
use fedvar_client::Request;
use fedvar_cluster::ClusterDescription;
use reqwest::Method;
use serde::Serialize;

/// Totals since the start of the workers that are running.
#[derive(Debug, Default, Serialize)]
pub struct ReadMetrics {
    /// With retries and hedges.
    pub request_count: f64,
    pub hedge_count: f64,
    pub interactive_read_count: f64,
    /// With the wait for a permit.
    pub interactive_duration_s: f64,
}

impl ReadMetrics {
    /// Returns the hedges as a percentage of the other requests.
    pub fn compute_hedge_percent(&self) -> f64 {
        100.0 * self.hedge_count / (self.request_count - self.hedge_count).max(1.0)
    }
}

/// Returns the metrics by site ID.
pub async fn fetch_read_metrics(description: &ClusterDescription) -> Result<BTreeMap<String, ReadMetrics>> {
    let text = description.build_client()?.fetch_bytes(&Request::new(Method::GET, &["metrics", "workers"])).await?;
    let mut sites = BTreeMap::<String, ReadMetrics>::new();
    for (name, site, value) in std::str::from_utf8(&text)?.lines().filter_map(parse_site_sample) {
        let metrics = sites.entry(site.to_owned()).or_default();
        match name {
            "requests_total" => metrics.request_count += value,
            "hedges_total" => metrics.hedge_count += value,
            "read_duration_seconds_count" => metrics.interactive_read_count += value,
            "read_duration_seconds_sum" => metrics.interactive_duration_s += value,
            _ => {}
        }
    }
    Ok(sites)
}

/// Splits `fedvar_site_NAME{...,site="SITE"} VALUE`.
fn parse_site_sample(line: &str) -> Option<(&str, &str, f64)> {
    let (name, labels) = line.strip_prefix("fedvar_site_")?.split_once('{')?;
    let (site, value) = labels.split_once("site=\"")?.1.split_once("\"} ")?;
    Some((name, site, value.parse().ok()?))
}
