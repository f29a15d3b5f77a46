//! Finds the sites that may be one server, which would get the sum of their caps.

use std::collections::{BTreeSet, HashMap};
use std::net::IpAddr;
use std::sync::LazyLock;
use std::time::Duration;

use fedvar_protocol::catalog::{Catalog, Site};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};
use url::{Host, Url};

/// The result is only advice, so it delays a registration by at most this.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_CONCURRENT_LOOKUP_COUNT: usize = 16;
/// Registering a consortium then resolves each name once.
const CACHE_LIFETIME: Duration = Duration::from_secs(600);

type Addresses = BTreeSet<IpAddr>;

static RESOLVED_HOSTS: LazyLock<Mutex<HashMap<String, (Addresses, Instant)>>> = LazyLock::new(Mutex::default);

fn parse_server(site: &Site) -> Option<(Host, u16)> {
    let url = Url::parse(&site.url).ok()?;
    Some((url.host()?.to_owned(), url.port_or_known_default()?))
}

/// Returns no address if the lookup fails, or does not end by `deadline`.
async fn resolve_host(host: &Host, deadline: Instant) -> Addresses {
    let name = match host {
        Host::Ipv4(address) => return [IpAddr::from(*address)].into(),
        Host::Ipv6(address) => return [IpAddr::from(*address)].into(),
        Host::Domain(name) => name,
    };
    if let Some((addresses, _)) = RESOLVED_HOSTS.lock().get(name) {
        return addresses.clone();
    }
    if Instant::now() >= deadline {
        return Addresses::new();
    }
    let result = timeout_at(deadline, tokio::net::lookup_host((name.as_str(), 0))).await;
    let addresses: Addresses = result.into_iter().flatten().flatten().map(|address| address.ip()).collect();
    RESOLVED_HOSTS.lock().insert(name.clone(), (addresses.clone(), Instant::now()));
    addresses
}

/// Returns the other sites with the port of `site`, and with its host or one of its addresses.
pub async fn list_sites_at_same_address(catalog: &Catalog, site: &Site) -> Vec<String> {
    let Some((host, port)) = parse_server(site) else { return Vec::new() };
    let other_sites = catalog.sites.values().filter(|other| other.id != site.id);
    let other_hosts: Vec<_> = other_sites
        .filter_map(|other| {
            parse_server(other).filter(|server| server.1 == port).map(|server| (other.id.to_string(), server.0))
        })
        .collect();
    if other_hosts.is_empty() {
        return Vec::new();
    }
    RESOLVED_HOSTS.lock().retain(|_, (_, time)| time.elapsed() < CACHE_LIFETIME);
    let deadline = Instant::now() + LOOKUP_TIMEOUT;
    let (host, addresses) = (&host, &resolve_host(&host, deadline).await);
    let compare_host = |(id, other_host): (String, Host)| async move {
        let is_same = other_host == *host
            || (!addresses.is_empty() && !resolve_host(&other_host, deadline).await.is_disjoint(addresses));
        is_same.then_some(id)
    };
    let results: Vec<_> =
        stream::iter(other_hosts).map(compare_host).buffered(MAX_CONCURRENT_LOOKUP_COUNT).collect().await;
    results.into_iter().flatten().collect()
}
