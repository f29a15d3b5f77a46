//! The rule for URLs that carry credentials or data.

use url::{Host, Url};

/// Returns whether `url` is `https:`, or `http:` on loopback.
pub fn is_secure_url(url: &Url) -> bool {
    let is_loopback = match url.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    };
    url.scheme() == "https" || (url.scheme() == "http" && is_loopback)
}
