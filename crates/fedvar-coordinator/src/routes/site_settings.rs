//! The conversion between a site's request fields and its catalog entry.

use fedvar_api::admin::{Resident, SiteRequest, SiteUpdate};
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Residency, Site};

use super::site_access::{check_absolute_path, parse_access_options, parse_credentials, parse_secure_url};
use crate::error::{ApiError, ApiResult};
use crate::validation::{check_range, parse_seconds};

const DEFAULT_MAX_READ_DURATION_MS: u64 = 60_000;
const DEFAULT_CACHE_TTL_MS: u64 = 300_000;
const MAX_TEXT_LENGTH: usize = 4096;
const MAX_CAP: u32 = 100_000;
const MAX_READ_DURATION_S: f64 = 3600.0;
const MAX_CACHE_TTL_S: f64 = 365.0 * 24.0 * 3600.0;
const MAX_STALE_IF_ERROR_S: f64 = 7.0 * 24.0 * 3600.0;

/// Takes the omitted limits and descriptions from `previous`.
pub fn parse_site(id: Name, previous: Option<&Site>, request: &SiteRequest) -> ApiResult<Site> {
    let create_site = || Site {
        id,
        incarnation: rand::random_range(1..=u64::MAX),
        max_read_duration_ms: DEFAULT_MAX_READ_DURATION_MS,
        cache_ttl_ms: DEFAULT_CACHE_TTL_MS,
        ..Site::default()
    };
    let site = Site {
        url: parse_secure_url("url", &request.url)?,
        credentials: request.credentials.as_ref().map(parse_credentials).transpose()?,
        ca_file: request.ca_file.as_ref().map(|path| check_absolute_path("ca_file", path)).transpose()?,
        access: parse_access_options(request)?,
        ..previous.cloned().unwrap_or_else(create_site)
    };
    let update = SiteUpdate {
        max_concurrent_reads: Some(request.max_concurrent_reads),
        max_read_duration_s: request.max_read_duration_s,
        cache_ttl_s: request.cache_ttl_s,
        stale_if_error_s: request.stale_if_error_s,
        resident: request.resident,
        max_bytes_per_second: request.max_bytes_per_second,
        max_bytes_per_day: request.max_bytes_per_day,
        paused: request.paused,
        name: request.name.clone(),
        description: request.description.clone(),
        contact: request.contact.clone(),
    };
    apply_update(site, &update)
}

pub fn apply_update(mut site: Site, update: &SiteUpdate) -> ApiResult<Site> {
    if let Some(cap) = update.max_concurrent_reads {
        site.max_concurrent_reads = check_range("max_concurrent_reads", cap, 1..=MAX_CAP)?;
    }
    if let Some(seconds) = update.max_read_duration_s {
        let duration = seconds.map(|value| parse_seconds("max_read_duration_s", value, 0.001..=MAX_READ_DURATION_S));
        site.max_read_duration_ms =
            duration.transpose()?.map_or(DEFAULT_MAX_READ_DURATION_MS, |value| value.as_millis() as u64);
    }
    if let Some(seconds) = update.cache_ttl_s {
        let duration = seconds.map(|value| parse_seconds("cache_ttl_s", value, 0.0..=MAX_CACHE_TTL_S));
        site.cache_ttl_ms = duration.transpose()?.map_or(DEFAULT_CACHE_TTL_MS, |value| value.as_millis() as u64);
    }
    if let Some(seconds) = update.stale_if_error_s {
        let duration = seconds.map(|value| parse_seconds("stale_if_error_s", value, 0.0..=MAX_STALE_IF_ERROR_S));
        site.stale_if_error_ms = duration.transpose()?.map_or(0, |value| value.as_millis() as u64);
    }
    site.resident = match update.resident.map(Option::unwrap_or_default) {
        None => site.resident,
        Some(Resident::Keys) => Residency::Keys,
        Some(Resident::Counts) => Residency::Counts,
    };
    for (field, new_text, text) in [
        ("name", &update.name, &mut site.name),
        ("description", &update.description, &mut site.description),
        ("contact", &update.contact, &mut site.contact),
    ] {
        match new_text {
            Some(Some(value)) if value.len() > MAX_TEXT_LENGTH => {
                return Err(ApiError::invalid_field(field, value, format!("exceeds {MAX_TEXT_LENGTH} bytes")));
            }
            Some(value) => text.clone_from(value),
            None => {}
        }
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
