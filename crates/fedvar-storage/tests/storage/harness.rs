//! A worker's storage with fixed grants.

use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::catalog::Site;
use fedvar_protocol::task::{UserKey, WorkClass};
use fedvar_protocol::tuning::StorageTuning;
use fedvar_storage::{Allowance, Connector, ReadContext, SiteReader, Storage, TcpConnector};
use prometheus_client::registry::Registry;
use tokio::time::Instant;

pub const INTERACTIVE: ReadContext = ReadContext { class: WorkClass::Interactive, user: UserKey(1) };
pub const SCAN: ReadContext = ReadContext { class: WorkClass::Scan, user: UserKey(2) };

pub fn build_site(url: &str, cap: u32) -> Site {
    Site {
        id: "site".into(),
        url: url.into(),
        max_concurrent_reads: cap,
        max_read_duration_ms: 60_000,
        ..Site::default()
    }
}

pub fn create_storage(tuning: &StorageTuning, connector: impl Connector) -> Storage {
    Storage::with_connector(tuning, &mut Registry::default(), connector)
}

pub fn grant_permits(storage: &Storage, site: &Site, permit_count: u32, lease_duration: Duration) -> SiteReader {
    let allowance = Allowance { permit_count, ..Allowance::default() };
    storage.apply_grants([(Arc::new(site.clone()), allowance)], Instant::now() + lease_duration);
    storage.get_reader(&site.id).unwrap()
}

/// Returns a reader that holds the whole cap of `site`.
pub fn open_reader(site: &Site) -> SiteReader {
    let storage = create_storage(&StorageTuning::default(), TcpConnector);
    grant_permits(&storage, site, site.max_concurrent_reads, Duration::from_secs(3600))
}

/// Returns bytes in which no range of 8 or more equals another.
pub fn generate_content(size: usize) -> Vec<u8> {
    (0..size as u32).flat_map(|index| index.wrapping_mul(0x9e37_79b9).to_le_bytes()).take(size).collect()
}
