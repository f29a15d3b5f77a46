//! Listing of an S3 prefix with `ListObjectsV2`.

use percent_encoding::{percent_decode_str, utf8_percent_encode};
use serde::Deserialize;
use url::Url;

use crate::ReadError;
use crate::attempt::Failure;
use crate::connection::Response;
use crate::endpoint::Target;
use crate::path::QUERY_ESCAPES;
use crate::validation::{reject_response, validate_status};

/// A page has at most 1,000 keys of 1,024 bytes.
pub(crate) const MAX_PAGE_SIZE: u64 = 2 << 20;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct Page {
    is_truncated: bool,
    pub next_continuation_token: Option<String>,
    #[serde(default)]
    pub contents: Vec<Entry>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct Entry {
    pub key: String,
}

/// A site's URL, divided into its bucket and the key prefix of its objects.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Bucket {
    path: String,
    pub key_prefix: String,
}

impl Bucket {
    /// The bucket is in the host if that has the form `BUCKET.s3.*` or `BUCKET.s3-*`, and otherwise it
    /// is the first segment of the path.
    pub fn from_url(url: &Url) -> Result<Self, ReadError> {
        let path = url.path().trim_start_matches('/');
        let is_virtual_hosted = url.domain().is_some_and(|host| host.contains(".s3.") || host.contains(".s3-"));
        let parts = if is_virtual_hosted { Some(("", path)) } else { path.split_once('/') };
        let (bucket, key_prefix) =
            parts.ok_or_else(|| ReadError::Unsupported("the site's url names no bucket".into()))?;
        Ok(Self { path: format!("/{bucket}"), key_prefix: percent_decode_str(key_prefix).decode_utf8_lossy().into() })
    }

    pub fn build_target(&self, prefix: &str, continuation_token: Option<&str>) -> Target {
        let encode = |text: &str| utf8_percent_encode(text, QUERY_ESCAPES).to_string();
        let token =
            continuation_token.map(|token| format!("continuation-token={}&", encode(token))).unwrap_or_default();
        let query = format!("{token}list-type=2&prefix={}{}", encode(&self.key_prefix), encode(prefix));
        Target::Listing { bucket_path: self.path.clone(), query }
    }
}

/// Returns a page that has a continuation token if and only if it is not the last.
pub(crate) fn validate_page(response: Response, prefix: &str) -> Result<Page, Failure> {
    validate_status(&response, prefix)?;
    let page = response.body.and_then(|body| quick_xml::de::from_reader::<_, Page>(&body[..]).ok());
    let mut page = page.ok_or_else(|| reject_response("it is not an S3 listing".into()))?;
    page.next_continuation_token.take_if(|token| token.is_empty() || !page.is_truncated);
    if page.is_truncated && page.next_continuation_token.is_none() {
        return Err(reject_response("its listing is truncated and has no continuation token".into()));
    }
    Ok(page)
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
            let expected = Bucket { path: path.into(), key_prefix: key_prefix.into() };
            assert_eq!(Bucket::from_url(&url.parse().unwrap()), Ok(expected));
        }
        assert!(Bucket::from_url(&"https://storage.example/".parse().unwrap()).is_err());
    }
}
