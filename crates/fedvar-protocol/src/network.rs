//! The rules for URLs that carry credentials or data.

use url::{Host, Url};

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

/// Returns whether two URLs have the same host and port.
pub fn have_same_server(left: &str, right: &str) -> bool {
    let root = Url::parse(left).and_then(|url| url.join("/"));
    are_urls_overlapping(root.as_ref().map_or(left, Url::as_str), right)
}

/// Returns whether `url` is `https:`, or `http:` on loopback.
pub fn is_secure_url(url: &Url) -> bool {
    let is_loopback = match url.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    };
    url.scheme() == "https" || (url.scheme() == "http" && is_loopback)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn server_comparison_ignores_only_the_path() {
        assert!(have_same_server("https://a.example/old/", "https://a.example:443/new/"));
        assert!(!have_same_server("https://a.example/old/", "https://a.example:4430/old/"));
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
