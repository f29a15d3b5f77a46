//! A cluster of ledgers and result stores, whose sockets are in-memory pipes.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fedvar_ledger::disk::{Disk, FjallDisk, MemoryDisk};
use fedvar_ledger::{Ledger, LedgerConfig, WallClock};
use fedvar_protocol::catalog::{CatalogChange, Site};
use fedvar_protocol::tuning::ResultTuning;
use fedvar_results::directory::{Directory, MemoryDirectory, RealDirectory};
use fedvar_results::{IdempotencyKey, Outcome, QueryRecord, ResultStore, Submission};
use fedvar_rpc::{Router, Transport};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf, duplex, split};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

const TEST_TIMEOUT: Duration = Duration::from_secs(120);
const MIN_LARGE_WRITE_SIZE: usize = 16 << 10;

/// The router of each reachable node, and a token that closes its connections.
type Network = Arc<Mutex<BTreeMap<String, (Router, CancellationToken)>>>;

#[derive(Default)]
pub struct LinkFaults {
    /// No other node can connect to this address.
    pub blocked_address: Option<String>,
    /// By the address of the node that opens a connection, the time that each KiB of a large write takes on it.
    pub delays_per_kib: BTreeMap<String, Duration>,
}

#[derive(Clone)]
pub struct Member {
    ledger: Ledger,
    pub results: ResultStore,
}

impl std::ops::Deref for Member {
    type Target = Ledger;

    fn deref(&self) -> &Ledger {
        &self.ledger
    }
}

pub struct Cluster {
    pub config: LedgerConfig,
    pub disks: BTreeMap<usize, Arc<MemoryDisk>>,
    pub tuning: ResultTuning,
    pub segments: BTreeMap<usize, Arc<MemoryDirectory>>,
    /// If set, nodes use real stores in its subdirectories.
    pub directory: Option<PathBuf>,
    /// By address, the time that a node's link adds to each message that the node sends or receives.
    pub link_delays: BTreeMap<String, Duration>,
    pub link_faults: Arc<Mutex<LinkFaults>>,
    ledgers: BTreeMap<usize, Member>,
    network: Network,
    start_count: u64,
}

pub fn get_address(node_index: usize) -> String {
    format!("node{node_index}:1")
}

async fn forward_bytes(
    mut source: ReadHalf<DuplexStream>,
    mut target: WriteHalf<DuplexStream>,
    delay: Duration,
    delay_per_kib: Duration,
) {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut bytes = Vec::with_capacity(4 * MIN_LARGE_WRITE_SIZE);
        while source.read_buf(&mut bytes).await.is_ok_and(|byte_count| byte_count > 0) {
            let _ = sender.send((Instant::now() + delay, bytes.clone()));
            bytes.clear();
        }
    });
    while let Some((arrival_time, bytes)) = receiver.recv().await {
        sleep_until(arrival_time).await;
        if bytes.len() >= MIN_LARGE_WRITE_SIZE {
            sleep(delay_per_kib * (bytes.len() >> 10) as u32).await;
        }
        let _ = target.write_all(&bytes).await;
    }
    let _ = target.shutdown().await;
}

fn create_link(delay: Duration, delay_per_kib: Duration) -> (DuplexStream, DuplexStream) {
    let [(client, client_peer), (server, server_peer)] = [(); 2].map(|()| duplex(1 << 20));
    if delay.is_zero() && delay_per_kib.is_zero() {
        return (client, client_peer);
    }
    let [(client_output, client_input), (server_output, server_input)] = [client_peer, server_peer].map(split);
    tokio::spawn(forward_bytes(client_output, server_input, delay, delay_per_kib));
    tokio::spawn(forward_bytes(server_output, client_input, delay, delay_per_kib));
    (client, server)
}

impl Cluster {
    pub fn new(node_count: usize, config: LedgerConfig) -> Self {
        let filter = tracing_subscriber::EnvFilter::builder().with_default_directive("off".parse().unwrap());
        let _ = tracing_subscriber::fmt().with_env_filter(filter.from_env_lossy()).with_test_writer().try_init();
        let (peers, wall_clock) = ((0..node_count).map(get_address).collect(), WallClock::follow_runtime());
        let config = LedgerConfig { peers, wall_clock, ..config };
        // An extra copy would hide a mistake in the handling of the majority's copies.
        let tuning = ResultTuning { makes_extra_copies: false, ..Default::default() };
        let (segments, disks, ledgers, network) = Default::default();
        Self {
            config,
            disks,
            tuning,
            segments,
            directory: None,
            link_delays: BTreeMap::new(),
            link_faults: Default::default(),
            ledgers,
            network,
            start_count: 0,
        }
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

    /// Stops every node as a crash of its process does: its simulated ledger keeps the unsynced writes.
    pub async fn kill_all(&mut self) {
        let copy_disk = |index: &usize| (*index, self.disks[index].copy_after_power_loss(|count| count).into());
        let disks: Vec<_> = self.ledgers.keys().map(copy_disk).collect();
        self.stop_all().await;
        self.disks.extend(disks);
    }

    pub async fn start_node(&mut self, node_index: usize) {
        self.try_start_node(node_index).await.unwrap();
    }

    pub async fn try_start_node(&mut self, node_index: usize) -> fedvar_ledger::LedgerResult<()> {
        let (network, own_address) = (self.network.clone(), get_address(node_index));
        let (link_delays, link_faults) = (self.link_delays.clone(), self.link_faults.clone());
        let transport = Transport::with_connector(move |address| {
            let delay = [&own_address, &address].into_iter().filter_map(|address| link_delays.get(address)).sum();
            let network = network.lock();
            let endpoints = network.get(&own_address).cloned().zip(network.get(&address).cloned());
            let faults = link_faults.lock();
            let endpoints = endpoints.filter(|_| faults.blocked_address.as_ref() != Some(&address));
            let delay_per_kib = faults.delays_per_kib.get(&own_address).copied().unwrap_or_default();
            async move {
                let ((_, client_token), (router, server_token)) = endpoints.ok_or(io::ErrorKind::ConnectionRefused)?;
                let (client, server) = create_link(delay, delay_per_kib);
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
            Ledger::start_on_disk(&self.config, disk, random, &address, transport.clone(), &mut Registry::default())
                .await?;
        let segments: Arc<dyn Directory> = match &self.directory {
            Some(directory) => Arc::new(RealDirectory(directory.join(format!("{node_index}/results")))),
            None => self.segments.entry(node_index).or_default().clone(),
        };
        let results =
            ResultStore::start(ledger.clone(), segments, transport, self.tuning.clone(), &mut Registry::default())?;
        self.ledgers.insert(node_index, Member { ledger, results });
        self.connect_node(node_index);
        Ok(())
    }

    pub fn connect_node(&self, node_index: usize) {
        let endpoint =
            (self[node_index].build_router().merge(self[node_index].results.build_router()), CancellationToken::new());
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
            self.segments.insert(node_index, Arc::new(self.segments[&node_index].copy_after_power_loss(|_| 0)));
        }
        self.ledgers.remove(&node_index).unwrap().shut_down().await;
    }

    pub fn copy_disk(&self, node_index: usize) -> Arc<MemoryDisk> {
        Arc::new(self.disks[&node_index].copy_after_power_loss(|_| 0))
    }

    /// The node also loses its result segments.
    pub async fn restart_on_disk(&mut self, node_index: usize, disk: Arc<MemoryDisk>) {
        self.stop_node(node_index).await;
        self.disks.insert(node_index, disk);
        self.segments.remove(&node_index);
        self.start_node(node_index).await;
    }

    pub async fn wait_until_ready(&self) {
        for ledger in self.ledgers.values() {
            wait_until(async || ledger.results.is_ready() && ledger.read_catalog().await.is_ok()).await;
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
        for member in self.ledgers.values() {
            member.assert_records(records).await;
        }
    }
}

impl Member {
    pub async fn assert_records(&self, records: &[QueryRecord]) {
        for record in records {
            let stored = self.results.get_query(record.id).await.unwrap();
            assert_eq!(stored, *record);
            let Some(Outcome { chunks, .. }) = stored.state.get_outcome() else { continue };
            for chunk_index in 0..chunks.count_chunks() {
                assert_eq!(self.results.read_chunk(chunks, chunk_index).await, Ok(create_chunk(chunk_index)));
            }
        }
    }
}

impl std::ops::Index<usize> for Cluster {
    type Output = Member;

    fn index(&self, node_index: usize) -> &Member {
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
        submitted_at_unix_ms: ledger.get_unix_time_ms(),
        owner: "alice".into(),
        idempotency_key: idempotency_key.map(|key| IdempotencyKey::new("alice", key)),
        request: "request".into(),
        sites: [0].into_iter().collect(),
    }
}

pub fn create_outcome(document: &str) -> Outcome {
    Outcome { document: document.to_owned().into(), chunks: Default::default() }
}

pub fn create_chunk(chunk_index: usize) -> Bytes {
    vec![chunk_index as u8; 3_000].into()
}

pub fn create_site_change(id: &str) -> CatalogChange {
    CatalogChange::PutSite(Arc::new(Site { id: id.into(), ..Default::default() }))
}

/// Commits a finished query with three result chunks.
pub async fn commit_query(member: &Member) -> QueryRecord {
    commit_submission(member, create_submission(member, None), 3).await
}

pub async fn commit_submission(member: &Member, submission: Submission, chunk_count: usize) -> QueryRecord {
    let mut writer = member.results.create_chunk_writer(&submission.owner, submission.sites.clone(), Bytes::clone);
    for chunk_index in 0..chunk_count {
        writer.append_chunk(create_chunk(chunk_index)).await.unwrap();
    }
    let outcome = Outcome { chunks: writer.finish().await.unwrap(), ..create_outcome("complete") };
    member.results.submit_query(submission, Some(outcome)).await.unwrap()
}
