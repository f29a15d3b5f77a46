//! Binds each secret to the origins that it was used at, so that no mistake sends it to another one.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use fedvar_protocol::catalog::{Catalog, CatalogChange, Site};
use fedvar_protocol::site_access::{SecretReference, SiteCredentials};
use url::Url;

use crate::error::{ApiError, ApiResult};

/// Returns `file:PATH`, without redundant components, or `env:NAME`.
fn format_source(reference: &SecretReference) -> String {
    match reference {
        SecretReference::File(path) => format!("file:{}", Path::new(path).components().collect::<PathBuf>().display()),
        SecretReference::Environment(name) => format!("env:{name}"),
        SecretReference::Command(name) => format!("command:{name}"),
    }
}

fn list_sources(site: &Site) -> BTreeSet<String> {
    let references = match &site.credentials {
        None => Vec::new(),
        Some(SiteCredentials::S3Role { role, .. }) => return [format!("role:{role:?}").to_lowercase()].into(),
        Some(
            SiteCredentials::Bearer { token: secret }
            | SiteCredentials::S3Process { keys: secret, .. }
            | SiteCredentials::S3WebIdentity { token: secret, .. }
            | SiteCredentials::Basic { password: secret, .. }
            | SiteCredentials::AzureSas { token: secret }
            | SiteCredentials::AzureSharedKey { key: secret, .. },
        ) => vec![secret],
        Some(SiteCredentials::S3 { secret_access_key, session_token, .. }) => {
            session_token.iter().chain([secret_access_key]).collect()
        }
    };
    references.into_iter().map(format_source).collect()
}

/// Returns the origins that receive the secrets of `site`, or keys that derive from them.
fn list_origins(site: &Site) -> BTreeSet<String> {
    let mut urls = vec![&site.url];
    if let Some(SiteCredentials::S3WebIdentity { sts_url, .. }) = &site.credentials {
        urls.push(sts_url);
    }
    parse_origins(urls)
}

fn parse_origins(urls: Vec<&String>) -> BTreeSet<String> {
    urls.into_iter().flat_map(|url| Url::parse(url)).map(|url| url.origin().ascii_serialization()).collect()
}

/// Returns each source of `site` and of its proxy, with the origins that receive it.
fn list_bindings(site: &Site) -> Vec<(String, BTreeSet<String>)> {
    let proxy_binding = (site.access.proxy.as_ref())
        .and_then(|proxy| Some((format_source(proxy.credentials.as_ref()?), parse_origins(vec![&proxy.url]))));
    list_sources(site).into_iter().map(|source| (source, list_origins(site))).chain(proxy_binding).collect()
}

/// Returns the changes that record the origin of `site` for its secrets. A second origin needs `is_forced`.
pub fn bind_secrets(catalog: &Catalog, site: &Site, is_forced: bool) -> ApiResult<Vec<CatalogChange>> {
    let mut changes = BTreeMap::new();
    for (source, site_origins) in list_bindings(site) {
        let mut origins = changes.get(&source).or(catalog.secret_origins.get(&source)).cloned().unwrap_or_default();
        // A site that an earlier release stored has no entry.
        let bindings = catalog.sites.values().flat_map(|other| list_bindings(other));
        origins.extend(bindings.filter(|binding| binding.0 == source).flat_map(|binding| binding.1));
        if !is_forced
            && let Some((known_origin, origin)) = origins.first().zip(site_origins.difference(&origins).next())
        {
            let message = format!(
                "credential {source} was used at {known_origin}; to send it to {origin} too, add --force (\"force\": true)"
            );
            return Err(ApiError::conflict("credential_in_use", message));
        }
        origins.extend(site_origins.clone());
        changes.insert(source, origins);
    }
    Ok(changes.into_iter().map(|(source, origins)| CatalogChange::PutSecretOrigins(source, origins)).collect())
}
