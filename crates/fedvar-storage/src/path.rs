//! Object paths, which cannot leave their site's URL.

use fedvar_genome::text::truncate_text;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC};

use crate::ReadError;

/// The longest S3 key.
const MAX_PATH_SIZE: usize = 1024;

/// Every byte except the unreserved characters of RFC 3986, as SigV4 requires.
pub(crate) const QUERY_ESCAPES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

pub(crate) const PATH_ESCAPES: &AsciiSet = &QUERY_ESCAPES.remove(b'/');

/// Checks that `path` names an object below a site's URL. A path is literal text, not URL-encoded.
pub fn validate_path(path: &str) -> Result<(), ReadError> {
    // Some servers decode a path twice, or drop what follows a semicolon in a segment.
    let decoded_path = percent_encoding::percent_decode_str(path).decode_utf8_lossy();
    let is_dot_segment = |segment: &str| matches!(segment.split(';').next(), Some("." | ".."));
    let cause = if path.len() > MAX_PATH_SIZE {
        "it is longer than 1024 bytes"
    } else if decoded_path.contains(|character: char| character.is_control() || character == '\\') {
        "it contains a control character or a backslash"
    } else if decoded_path.split('/').any(str::is_empty) {
        "it must be relative to the site's URL and have no empty segment"
    } else if decoded_path.split('/').any(is_dot_segment) {
        "it contains the segment \".\" or \"..\""
    } else {
        return Ok(());
    };
    Err(ReadError::InvalidPath { path: truncate_text(path, 200), cause })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_relative_paths() {
        for path in ["a.vcf.gz", "cohort 1/a+b#c?.vcf.gz", "ü/..a/100%.bcf"] {
            assert_eq!(validate_path(path), Ok(()));
        }
    }

    #[test]
    fn rejects_paths_that_can_leave_the_site_url() {
        let long_path = "a".repeat(MAX_PATH_SIZE + 1);
        for path in
            ["", "/a", "a//b", "a/", "../a", "a/./b", "%2e%2e/a", "..;/a", "a\\b", "a\r\nb", "s://a", &long_path]
        {
            assert!(validate_path(path).is_err(), "{path:?}");
        }
    }
}
