//! Client of a site's control endpoint.

use std::time::Duration;

use anyhow::{Context, Result};
use fedvar_site::{Behavior, Counters, Fault};
use reqwest::{RequestBuilder, Response};

use crate::Node;

#[derive(Clone)]
pub struct SiteControl {
    http_client: reqwest::Client,
    url: String,
}

impl SiteControl {
    pub fn new(site: &Node) -> Result<Self> {
        let url = site.control_url.clone().with_context(|| format!("node {} has no control_url", site.id))?;
        Ok(Self { http_client: build_loopback_client()?, url })
    }

    pub async fn get_counters(&self) -> Result<Counters> {
        Ok(send_request(self.http_client.get(format!("{}/counters", self.url))).await?.json().await?)
    }

    /// Returns the counters and resets them, atomically.
    pub async fn reset_counters(&self) -> Result<Counters> {
        Ok(send_request(self.http_client.delete(format!("{}/counters", self.url))).await?.json().await?)
    }

    pub async fn get_behavior(&self) -> Result<Behavior> {
        Ok(send_request(self.http_client.get(format!("{}/behavior", self.url))).await?.json().await?)
    }

    pub async fn set_behavior(&self, behavior: Behavior) -> Result<()> {
        send_request(self.http_client.put(format!("{}/behavior", self.url)).json(&behavior)).await.map(drop)
    }

    /// Replaces the active fault. `None` clears it.
    pub async fn set_fault(&self, fault: Option<Fault>) -> Result<()> {
        send_request(self.http_client.put(format!("{}/fault", self.url)).json(&fault)).await.map(drop)
    }
}

pub(crate) fn build_loopback_client() -> Result<reqwest::Client> {
    Ok(reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(Duration::from_secs(30)).build()?)
}

async fn send_request(request: RequestBuilder) -> Result<Response> {
    Ok(request.send().await?.error_for_status()?)
}
