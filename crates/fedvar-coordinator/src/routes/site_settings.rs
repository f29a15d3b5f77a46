//! The conversion between a site's request fields and its catalog entry.

use fedvar_api::admin::{Credentials, SecretSource, SiteRequest, SiteUpdate};
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{SecretReference, Site, SiteCredentials};
use fedvar_protocol::network::is_secure_url;
use url::Url;

use crate::error::{ApiError, ApiResult};
use crate::validation::{check_range, parse_id, parse_seconds};

const DEFAULT_MAX_READ_DURATION_MS: u64 = 60_000;
const DEFAULT_CACHE_TTL_MS: u64 = 300_000;
const MAX_CAP: u32 = 100_000;
const MAX_READ_DURATION_S: f64 = 3600.0;
const MAX_CACHE_TTL_S: f64 = 365.0 * 24.0 * 3600.0;
const MAX_LOCATION_LENGTH: usize = 2048;

/// Returns the normalized URL, which ends with `/`.
fn parse_site_url(text: &str) -> ApiResult<String> {
    // These messages omit the value, which can hold a secret.
    if text.contains(['?', '#']) || Url::parse(text).is_ok_and(|url| url.authority().contains('@')) {
        return Err(ApiError::malformed(
            "url must have no user, password, query or fragment; use the field credentials",
        ));
    }
    let refuse = |requirement: &str| ApiError::invalid_field("url", text, requirement);
    let url = Url::parse(text).map_err(|error| refuse(&format!("is invalid: {error}")))?;
    if text.len() > MAX_LOCATION_LENGTH {
        return Err(refuse(&format!("exceeds {MAX_LOCATION_LENGTH} bytes")));
    }
    if !is_secure_url(&url) {
        return Err(refuse("must start with https://, or with http:// on loopback"));
    }
    Ok(format!("{}/", url.as_str().trim_end_matches('/')))
}

/// Returns whether one URL is below the other, so that one request can count against two caps.
pub fn are_urls_overlapping(left: &str, right: &str) -> bool {
    let [left, right] = [left, right].map(|text| {
        let Ok(url) = Url::parse(text) else { return text.to_owned() };
        let host = url.host_str().unwrap_or_default().trim_end_matches('.');
        let host = if host == "localhost" { "127.0.0.1" } else { host };
        let path = percent_encoding::percent_decode_str(url.path()).decode_utf8_lossy();
        format!("{host}:{}{path}", url.port_or_known_default().unwrap_or_default())
    });
    left.starts_with(&right) || right.starts_with(&left)
}

/// Errors omit the value, which can be a secret that was passed by mistake.
fn check_absolute_path(field: &str, path: &str) -> ApiResult<String> {
    let is_valid = path.starts_with('/') && path.len() <= MAX_LOCATION_LENGTH && !path.contains(char::is_control);
    is_valid.then(|| path.to_owned()).ok_or_else(|| ApiError::malformed(format!("{field} must be an absolute path")))
}

fn parse_secret_source(field: &str, source: &SecretSource) -> ApiResult<SecretReference> {
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_';
    match source {
        SecretSource::File(path) => {
            check_absolute_path(&format!("credentials.{field}.file"), path).map(SecretReference::File)
        }
        SecretSource::Env(name) if (1..=128).contains(&name.len()) && name.bytes().all(is_name_byte) => {
            Ok(SecretReference::Environment(name.clone()))
        }
        SecretSource::Env(_) => {
            Err(ApiError::malformed(format!("credentials.{field}.env must be the name of an environment variable")))
        }
    }
}

fn parse_credentials(credentials: &Credentials) -> ApiResult<SiteCredentials> {
    Ok(match credentials {
        Credentials::Bearer { token } => SiteCredentials::Bearer { token: parse_secret_source("token", token)? },
        Credentials::S3 { region, access_key_id, secret_access_key, session_token } => SiteCredentials::S3 {
            region: parse_id("credentials.region", region)?.into(),
            access_key_id: parse_secret_source("access_key_id", access_key_id)?,
            secret_access_key: parse_secret_source("secret_access_key", secret_access_key)?,
            session_token: session_token
                .as_ref()
                .map(|token| parse_secret_source("session_token", token))
                .transpose()?,
        },
    })
}

pub fn describe_credentials(credentials: &SiteCredentials) -> Credentials {
    let describe = |reference: &SecretReference| match reference {
        SecretReference::File(path) => SecretSource::File(path.clone()),
        SecretReference::Environment(name) => SecretSource::Env(name.clone()),
    };
    match credentials {
        SiteCredentials::Bearer { token } => Credentials::Bearer { token: describe(token) },
        SiteCredentials::S3 { region, access_key_id, secret_access_key, session_token } => Credentials::S3 {
            region: region.clone(),
            access_key_id: describe(access_key_id),
            secret_access_key: describe(secret_access_key),
            session_token: session_token.as_ref().map(describe),
        },
    }
}

pub fn parse_site(id: Name, request: &SiteRequest) -> ApiResult<Site> {
    let site = Site {
        id,
        url: parse_site_url(&request.url)?,
        max_read_duration_ms: DEFAULT_MAX_READ_DURATION_MS,
        cache_ttl_ms: DEFAULT_CACHE_TTL_MS,
        credentials: request.credentials.as_ref().map(parse_credentials).transpose()?,
        ca_file: request.ca_file.as_ref().map(|path| check_absolute_path("ca_file", path)).transpose()?,
        ..Site::default()
    };
    let update = SiteUpdate {
        max_concurrent_reads: Some(request.max_concurrent_reads),
        max_read_duration_s: request.max_read_duration_s,
        cache_ttl_s: request.cache_ttl_s,
        max_bytes_per_second: Some(request.max_bytes_per_second),
        max_bytes_per_day: Some(request.max_bytes_per_day),
        paused: request.paused,
    };
    apply_update(site, &update)
}

pub fn apply_update(mut site: Site, update: &SiteUpdate) -> ApiResult<Site> {
    if let Some(cap) = update.max_concurrent_reads {
        site.max_concurrent_reads = check_range("max_concurrent_reads", cap, 1..=MAX_CAP)?;
    }
    if let Some(seconds) = update.max_read_duration_s {
        let duration = parse_seconds("max_read_duration_s", seconds, 0.001..=MAX_READ_DURATION_S)?;
        site.max_read_duration_ms = duration.as_millis() as u64;
    }
    if let Some(seconds) = update.cache_ttl_s {
        site.cache_ttl_ms = parse_seconds("cache_ttl_s", seconds, 0.0..=MAX_CACHE_TTL_S)?.as_millis() as u64;
    }
    for (field, new_limit, limit) in [
        ("max_bytes_per_second", update.max_bytes_per_second, &mut site.max_bytes_per_second),
        ("max_bytes_per_day", update.max_bytes_per_day, &mut site.max_bytes_per_day),
    ] {
        if let Some(new_limit) = new_limit {
            *limit = new_limit.map(|byte_count| check_range(field, byte_count, 1..=1 << 60)).transpose()?;
        }
    }
    site.paused = update.paused.unwrap_or(site.paused);
    Ok(site)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn site_url_is_normalized_or_refused() {
        assert_eq!(parse_site_url("HTTPS://Example.org:443/a/../b").unwrap(), "https://example.org/b/");
        assert_eq!(parse_site_url("http://[::1]:9001").unwrap(), "http://[::1]:9001/");
        for url in ["http://example.org/", "file:///data/", "example.org", "https://example.org/?a", ""] {
            assert!(parse_site_url(url).is_err(), "{url}");
        }
        assert!(!parse_site_url("https://user:secret@example.org/").unwrap_err().message.contains("secret"));
    }

    #[test]
    fn urls_overlap_if_one_contains_the_other() {
        for (left, right, expected) in [
            ("http://localhost:9001/", "http://127.0.0.1:9001/", true),
            ("https://example.org/a/", "https://example.org./%61/b/", true),
            ("https://example.org/a/", "https://example.org/ab/", false),
            ("http://127.0.0.1:900/", "http://127.0.0.1:9001/", false),
        ] {
            assert_eq!(are_urls_overlapping(left, right), expected, "{left} {right}");
        }
    }
}
