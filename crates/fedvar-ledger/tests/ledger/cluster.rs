//! A cluster of ledgers whose sockets are in-memory pipes.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fedvar_ledger::disk::{Disk, FjallDisk, MemoryDisk};
use fedvar_ledger::{Ledger, LedgerConfig, Outcome, QueryRecord, Submission};
use fedvar_protocol::catalog::{CatalogChange, Site};
use fedvar_rpc::{Router, Transport};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

const TEST_TIMEOUT: Duration = Duration::from_secs(120);

/// The router of each reachable node, and a token that closes its connections.
type Network = Arc<Mutex<BTreeMap<String, (Router, CancellationToken)>>>;

pub struct Cluster {
    pub config: LedgerConfig,
    pub disks: BTreeMap<usize, Arc<MemoryDisk>>,
    /// If set, nodes use real stores in its subdirectories.
    pub directory: Option<PathBuf>,
    ledgers: BTreeMap<usize, Ledger>,
    network: Network,
    start_count: u64,
}

pub fn get_address(node_index: usize) -> String {
    format!("node{node_index}:1")
}

impl Cluster {
    pub fn new(node_count: usize, config: LedgerConfig) -> Self {
        let filter = tracing_subscriber::EnvFilter::builder().with_default_directive("off".parse().unwrap());
        let _ = tracing_subscriber::fmt().with_env_filter(filter.from_env_lossy()).with_test_writer().try_init();
        let config = LedgerConfig { peers: (0..node_count).map(get_address).collect(), ..config };
        let (disks, ledgers, network) = Default::default();
        Self { config, disks, directory: None, ledgers, network, start_count: 0 }
    }

    pub async fn start(node_count: usize, config: LedgerConfig) -> Self {
        let mut cluster = Self::new(node_count, config);
        cluster.start_all().await;
        cluster
    }

    pub async fn start_all(&mut self) {
        for node_index in 0..self.config.peers.len() {
            self.start_node(node_index).await;
        }
        self.wait_until_ready().await;
    }

    pub async fn stop_all(&mut self) {
        for node_index in self.ledgers.keys().copied().collect::<Vec<_>>() {
            self.stop_node(node_index).await;
        }
    }

    pub async fn start_node(&mut self, node_index: usize) {
        self.try_start_node(node_index).await.unwrap();
    }

    pub async fn try_start_node(&mut self, node_index: usize) -> fedvar_ledger::LedgerResult<()> {
        let (network, own_address) = (self.network.clone(), get_address(node_index));
        let transport = Transport::with_connector(move |address| {
            let network = network.lock();
            let endpoints = network.get(&own_address).cloned().zip(network.get(&address).cloned());
            async move {
                let ((_, client_token), (router, server_token)) = endpoints.ok_or(io::ErrorKind::ConnectionRefused)?;
                let (client, server) = tokio::io::duplex(1 << 20);
                let serve = async move { router.serve_connection(server).await };
                tokio::spawn(client_token.run_until_cancelled_owned(server_token.run_until_cancelled_owned(serve)));
                Ok(client)
            }
        });
        let disk: Arc<dyn Disk> = match &self.directory {
            Some(directory) => Arc::new(FjallDisk::new(&directory.join(node_index.to_string()))?),
            None => self.disks.entry(node_index).or_default().clone(),
        };
        self.start_count += 1;
        let (random, address) = (StdRng::seed_from_u64(self.start_count), get_address(node_index));
        let ledger =
            Ledger::start_on_disk(&self.config, disk, random, &address, transport, &mut Registry::default()).await?;
        self.ledgers.insert(node_index, ledger);
        self.connect_node(node_index);
        Ok(())
    }

    pub fn connect_node(&self, node_index: usize) {
        let endpoint = (self[node_index].build_router(), CancellationToken::new());
        self.network.lock().insert(get_address(node_index), endpoint);
    }

    pub fn isolate_node(&self, node_index: usize) {
        self.network.lock().remove(&get_address(node_index)).into_iter().for_each(|(_, token)| token.cancel());
    }

    /// Stops a node without notice to its peers. A simulated disk loses its unsynced writes.
    pub async fn stop_node(&mut self, node_index: usize) {
        self.isolate_node(node_index);
        if self.directory.is_none() {
            self.disks.insert(node_index, self.copy_disk(node_index));
        }
        self.ledgers.remove(&node_index).unwrap().shut_down().await;
    }

    pub fn copy_disk(&self, node_index: usize) -> Arc<MemoryDisk> {
        Arc::new(self.disks[&node_index].copy_after_power_loss(|_| 0))
    }

    pub async fn restart_on_disk(&mut self, node_index: usize, disk: Arc<MemoryDisk>) {
        self.stop_node(node_index).await;
        self.disks.insert(node_index, disk);
        self.start_node(node_index).await;
    }

    pub async fn wait_until_ready(&self) {
        for ledger in self.ledgers.values() {
            wait_until(async || ledger.is_ready() && ledger.read_catalog().await.is_ok()).await;
        }
    }

    pub async fn find_leader(&self) -> usize {
        loop {
            for (node_index, ledger) in &self.ledgers {
                if ledger.confirm_leadership().await.is_ok() {
                    return *node_index;
                }
            }
            sleep(Duration::from_millis(20)).await;
        }
    }

    /// Asserts that every running node returns each of `records`.
    pub async fn assert_records(&self, records: &[QueryRecord]) {
        for ledger in self.ledgers.values() {
            for record in records {
                assert_eq!(ledger.get_query(record.id).await.as_ref(), Ok(record));
                let Some(chunks) = record.state.get_outcome().and_then(|outcome| outcome.chunks) else { continue };
                for chunk_index in 0..chunks.chunk_count {
                    assert_eq!(ledger.read_chunk(record.id, &chunks, chunk_index).await, Ok(create_chunk(chunk_index)));
                }
            }
        }
    }
}

impl std::ops::Index<usize> for Cluster {
    type Output = Ledger;

    fn index(&self, node_index: usize) -> &Ledger {
        &self.ledgers[&node_index]
    }
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !condition().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TEST_TIMEOUT, wait).await.expect("the condition did not become true");
}

pub fn create_submission(ledger: &Ledger, idempotency_key: Option<&str>) -> Submission {
    Submission {
        id: ledger.create_query_id(),
        owner: "alice".into(),
        idempotency_key: idempotency_key.map(Into::into),
        request: "request".into(),
        sites: vec!["s1".into()],
    }
}

pub fn create_outcome(document: &str) -> Outcome {
    Outcome { document: document.to_owned().into(), chunks: None }
}

pub fn create_chunk(chunk_index: u32) -> Bytes {
    vec![chunk_index as u8; 3_000].into()
}

pub fn create_site_change(id: &str) -> CatalogChange {
    CatalogChange::PutSite(Arc::new(Site { id: id.into(), ..Default::default() }))
}

/// Commits a finished query with three result chunks.
pub async fn commit_query(ledger: &Ledger) -> QueryRecord {
    let submission = create_submission(ledger, None);
    let mut writer = ledger.create_chunk_writer(submission.id);
    for chunk_index in 0..3 {
        writer.append_chunk(create_chunk(chunk_index)).await.unwrap();
    }
    let outcome = Outcome { chunks: Some(writer.finish().await.unwrap()), ..create_outcome("complete") };
    ledger.submit_query(submission, Some(outcome)).await.unwrap()
}
