//! Workers, a ledger and a site on real sockets. The simulation covers crashes and partitions.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use fedvar_grants::GrantService;
use fedvar_lease::LeaseKeeper;
use fedvar_ledger::{Ledger, LedgerConfig};
use fedvar_protocol::catalog::{CatalogChange, Site};
use fedvar_protocol::task::{UserKey, WorkClass};
use fedvar_protocol::tuning::StorageTuning;
use fedvar_rpc::Transport;
use fedvar_site::Behavior;
use fedvar_storage::{ReadContext, Storage};
use prometheus_client::registry::Registry;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

/// Shorter than a quarantine, which takes over 70 s with the sites of these tests.
const TIMEOUT: Duration = Duration::from_secs(40);

struct Cluster {
    ledger: Ledger,
    grants: GrantService,
    address: String,
    server: fedvar_site::Site,
    _directory: TempDir,
}

struct Worker {
    keeper: LeaseKeeper,
    read_count: Arc<AtomicU64>,
}

impl Cluster {
    async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("file"), b"content").unwrap();
        let behavior = Behavior { latency_median_ms: 50.0, max_concurrent_reads: 1000, ..Behavior::default() };
        let server = fedvar_site::Site::serve_directory(directory.path(), behavior).await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, transport) = (listener.local_addr().unwrap().to_string(), Transport::plain());
        let (config, mut registry) = (LedgerConfig::default(), Registry::default());
        let ledger =
            Ledger::start(&config, directory.path(), &address, transport.clone(), &mut registry).await.unwrap();
        let grants = GrantService::start(ledger.clone(), transport.clone(), &StorageTuning::default());
        let router = ledger.build_router().merge(grants.build_router());
        tokio::spawn(async move { transport.serve(listener, router).await });
        ledger.wait_until_ready().await;
        Self { ledger, grants, address, server, _directory: directory }
    }

    async fn put_site(&self, id: &str, cap: u32) {
        let url = self.server.get_url();
        let site =
            Site { id: id.into(), url, max_concurrent_reads: cap, max_read_duration_ms: 60_000, ..Site::default() };
        let version = self.ledger.change_catalog(None, vec![CatalogChange::PutSite(Arc::new(site))]).await.unwrap();
        timeout(TIMEOUT, self.grants.wait_until_in_force(version, Some(id))).await.unwrap();
    }

    /// Starts a worker that keeps more reads waiting than it can have permits.
    fn start_worker(&self, name: &str, reader_count: usize) -> Worker {
        let storage = Storage::new(&StorageTuning::default(), &mut Registry::default());
        let keeper = LeaseKeeper::start_with_id(
            rand::random(),
            storage.clone(),
            Transport::plain(),
            vec![self.address.clone()],
            name.to_owned(),
            |_| {},
        );
        let read_count = Arc::new(AtomicU64::new(0));
        for index in 0..reader_count {
            let (storage, read_count) = (storage.clone(), read_count.clone());
            tokio::spawn(async move {
                let context = ReadContext { class: WorkClass::Interactive, user: UserKey(index as u64) };
                for site in ["a", "b"].into_iter().cycle() {
                    let read = async { storage.get_reader(site)?.pin_object("file", context).await };
                    match read.await {
                        Ok(_) => drop(read_count.fetch_add(1, Ordering::Relaxed)),
                        Err(_) => sleep(Duration::from_millis(5)).await,
                    }
                }
            });
        }
        Worker { keeper, read_count }
    }

    async fn wait_for_reads(&self, read_count: u64) {
        let expected_count = self.server.get_counters().read_count + read_count;
        wait_until(|| self.server.get_counters().read_count >= expected_count).await;
    }

    async fn wait_for_concurrency(&self, concurrency: u32) {
        wait_until(|| self.server.get_counters().max_concurrency >= concurrency).await;
    }
}

async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(TIMEOUT, poll).await.expect("the condition did not become true");
}

#[tokio::test]
async fn joining_workers_saturate_the_cap_and_never_exceed_it() {
    for (cap, usable_count) in [(1, 1), (2, 2), (300, 270)] {
        let cluster = Cluster::start().await;
        cluster.put_site("a", cap).await;
        let mut workers = Vec::new();
        for name in ["w1", "w2", "w3", "w4"] {
            workers.push(cluster.start_worker(name, 2 * cap as usize));
            cluster.wait_for_reads(3 * u64::from(cap)).await;
        }
        cluster.wait_for_concurrency(usable_count).await;
        assert!(cluster.server.get_counters().max_concurrency <= cap);
        for worker in workers {
            worker.keeper.shut_down().await;
        }
    }
}

#[tokio::test]
async fn lowered_cap_is_in_force_when_it_is_acknowledged() {
    let cluster = Cluster::start().await;
    let _workers = ["w1", "w2", "w3"].map(|name| cluster.start_worker(name, 60));
    for cap in [60, 7, 2, 1] {
        cluster.put_site("a", cap).await;
        cluster.server.reset_counters();
        cluster.wait_for_reads(5 * u64::from(cap)).await;
        assert!(cluster.server.get_counters().max_concurrency <= cap);
    }
}

#[tokio::test]
async fn site_that_is_added_again_waits_for_the_reads_of_the_deleted_one() {
    let cluster = Cluster::start().await;
    let _workers = ["w1", "w2", "w3"].map(|name| cluster.start_worker(name, 8));
    for id in ["a", "a", "b", "a", "b"] {
        cluster.put_site(id, 4).await;
        cluster.wait_for_reads(10).await;
        cluster.ledger.change_catalog(None, vec![CatalogChange::DeleteSite(id.into())]).await.unwrap();
    }
    assert!(cluster.server.get_counters().max_concurrency <= 4);
    wait_until(|| cluster.ledger.get_local_grants().pools.is_empty()).await;
}

#[tokio::test]
async fn shutdown_and_drain_release_the_only_permit_without_a_quarantine() {
    let cluster = Cluster::start().await;
    cluster.put_site("a", 1).await;
    let first = cluster.start_worker("w1", 2);
    cluster.wait_for_reads(2).await;
    let second = cluster.start_worker("w2", 2);
    first.keeper.shut_down().await;
    wait_until(|| second.read_count.load(Ordering::Relaxed) > 0).await;

    assert!(!cluster.grants.drain_worker("w2").await, "it is the last worker");
    let third = cluster.start_worker("w3", 2);
    wait_until(|| !cluster.ledger.get_local_grants().is_last_worker("w2")).await;
    assert!(timeout(TIMEOUT, cluster.grants.drain_worker("w2")).await.unwrap());
    wait_until(|| third.read_count.load(Ordering::Relaxed) > 0).await;
    assert_eq!(cluster.server.get_counters().max_concurrency, 1);
}
