//! Listing of a prefix with S3's `ListObjectsV2` or Azure's `List Blobs`.

use percent_encoding::{percent_decode_str, utf8_percent_encode};
use serde::Deserialize;
use url::Url;

use crate::ReadError;
use crate::attempt::Failure;
use crate::connection::Response;
use crate::endpoint::Target;
use crate::path::QUERY_ESCAPES;
use crate::service_error::find_element;
use crate::validation::{reject_response, validate_status};

/// A page has at most 1,000 keys of 1,024 bytes, with their properties.
pub(crate) const MAX_PAGE_SIZE: u64 = 2 << 20;

pub(crate) struct Page {
    pub keys: Vec<String>,
    /// `None` if and only if this page is the last.
    pub continuation_token: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Listing {
    ListBucketResult {
        is_truncated: bool,
        next_continuation_token: Option<String>,
        #[serde(default)]
        contents: Vec<Entry>,
    },
    EnumerationResults {
        blobs: Blobs,
        next_marker: String,
    },
}

#[derive(Deserialize)]
struct Blobs {
    #[serde(default, rename = "Blob")]
    entries: Vec<Entry>,
}

#[derive(Deserialize)]
struct Entry {
    #[serde(rename = "Key", alias = "Name")]
    key: String,
}

/// A site's URL, divided into its bucket or container and the key prefix of its objects.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Bucket {
    is_azure: bool,
    path: String,
    pub key_prefix: String,
}

fn refuse_listing() -> ReadError {
    ReadError::Unsupported("only an S3 bucket or an Azure container can list a prefix; use a manifest".into())
}

impl Bucket {
    /// The bucket is the first segment of the path, unless the host has the form `BUCKET.s3.*` or `BUCKET.s3-*`.
    /// An Azure URL without a DNS name has its account before the container.
    pub fn from_url(url: &Url, is_azure: bool) -> Result<Self, ReadError> {
        let segment_count = match url.domain() {
            None | Some("localhost") if is_azure => 2,
            Some(host) if !is_azure && (host.contains(".s3.") || host.contains(".s3-")) => 0,
            _ => 1,
        };
        let (separator_index, _) = url.path().match_indices('/').nth(segment_count).ok_or_else(refuse_listing)?;
        let key_prefix = percent_decode_str(&url.path()[separator_index + 1..]).decode_utf8_lossy().into();
        Ok(Self { is_azure, path: url.path()[..separator_index.max(1)].into(), key_prefix })
    }

    pub fn build_target(&self, prefix: &str, continuation_token: Option<&str>) -> Target {
        let encode = |text| utf8_percent_encode(text, QUERY_ESCAPES);
        let (token_name, operation) = match self.is_azure {
            true => ("marker", "restype=container&comp=list&maxresults=1000"),
            false => ("continuation-token", "list-type=2"),
        };
        let token = continuation_token.map(|token| format!("{token_name}={}&", encode(token))).unwrap_or_default();
        let query = format!("{token}{operation}&prefix={}{}", encode(&self.key_prefix), encode(prefix));
        Target::Listing { bucket_path: self.path.clone(), query }
    }
}

pub(crate) fn validate_page(response: Response, prefix: &str) -> Result<Page, Failure> {
    if matches!(response.head.status.as_u16(), 300..=405) && find_element(&response.error_body, "Code").is_none() {
        return Err(refuse_listing().into());
    }
    validate_status(&response, prefix)?;
    let listing = response.body.and_then(|body| quick_xml::de::from_reader(&body[..]).ok());
    let (entries, continuation_token) = match listing.ok_or_else(refuse_listing)? {
        Listing::ListBucketResult { is_truncated: false, contents, .. } => (contents, None),
        Listing::ListBucketResult { next_continuation_token: Some(token), contents, .. } if !token.is_empty() => {
            (contents, Some(token))
        }
        Listing::ListBucketResult { .. } => {
            return Err(reject_response("its listing is truncated and has no continuation token".into()));
        }
        Listing::EnumerationResults { blobs, next_marker } => {
            (blobs.entries, Some(next_marker).filter(|marker| !marker.is_empty()))
        }
    };
    Ok(Page { keys: entries.into_iter().map(|entry| entry.key).collect(), continuation_token })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_bucket_in_both_url_styles() {
        for (url, path, key_prefix) in [
            ("https://s3.region.example/cohort/a%20b/", "/cohort", "a b/"),
            ("https://storage.example/cohort/", "/cohort", ""),
            ("https://cohort.s3.region.example/a/", "/", "a/"),
        ] {
            let expected = Bucket { is_azure: false, path: path.into(), key_prefix: key_prefix.into() };
            assert_eq!(Bucket::from_url(&url.parse().unwrap(), false), Ok(expected));
        }
        assert!(Bucket::from_url(&"https://storage.example/".parse().unwrap(), false).is_err());
    }
}
