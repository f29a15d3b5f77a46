//! Measures the ledger and the result store alone, on real sockets and disks. It needs Linux.
//!
//! Each query passes the read barrier, looks up its idempotency key and commits once, like a query that
//! ends within its `wait`. It can also fill the directories of a stopped `fedvar cluster up`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use fedvar_ledger::{Ledger, LedgerConfig, LedgerResult, MemberRole};
use fedvar_protocol::tuning::ResultTuning;
use fedvar_results::directory::{Directory, RealDirectory};
use fedvar_results::{IdempotencyKey, Outcome, ResultStore, Submission};
use fedvar_rpc::{Runtimes, Transport};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;
use tokio::time::sleep;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Parser)]
struct Arguments {
    /// The parent of the data directories `coordinator1`, `coordinator2` and so on.
    #[arg(long)]
    directory: PathBuf,
    /// The addresses of the coordinators in this process [default: --peers].
    #[arg(long, value_delimiter = ',')]
    local_members: Vec<String>,
    /// The addresses that the first peer adds as non-voters.
    #[arg(long, value_delimiter = ',')]
    non_voters: Vec<String>,
    #[arg(long)]
    certificate_directory: Option<PathBuf>,
    /// Queries a second in this process.
    #[arg(long, default_value_t = 15_000)]
    rate: u32,
    /// The load waits while this many queries are in flight.
    #[arg(long, default_value_t = 4_000)]
    concurrency: u32,
    #[arg(long, default_value_t = 300_000)]
    query_count: u32,
    #[arg(long, default_value_t = 400)]
    document_size: usize,
    /// The bytes of rows of every tenth query.
    #[arg(long, default_value_t = 0)]
    row_size: usize,
    #[command(flatten)]
    ledger: LedgerConfig,
}

async fn start_member(arguments: &Arguments, directory: &Path, address: &str) -> ResultStore {
    let (runtimes, mut registry) = (Runtimes::start().unwrap(), Default::default());
    let transport = Transport::new(arguments.certificate_directory.as_deref()).unwrap().with_runtimes(runtimes.clone());
    let listener = runtimes.poll_in_control(tokio::net::TcpListener::bind(address)).await.unwrap();
    let start_ledger = Ledger::start(&arguments.ledger, directory, address, transport.clone(), &mut registry);
    let ledger = runtimes.poll_in_control(start_ledger).await.unwrap();
    let tuning = ResultTuning::default();
    let segments = Arc::new(RealDirectory(directory.join("results")));
    let results = ResultStore::start(ledger.clone(), segments, transport.clone(), tuning, &mut registry).unwrap();
    let router = ledger.build_router().merge(results.build_router());
    tokio::spawn(async move { runtimes.run_control(async move { transport.serve(listener, router).await }).await });
    results
}

async fn wait_for_members(arguments: &Arguments, results: &ResultStore) {
    let ledger = results.get_ledger();
    for address in arguments.non_voters.iter().filter(|_| *ledger.get_rpc_address() == arguments.ledger.peers[0]) {
        while results.add_member(address, MemberRole::NonVoter).await.is_err() {
            sleep(POLL_INTERVAL).await;
        }
    }
    let member_count = arguments.ledger.peers.len() + arguments.non_voters.len();
    while ledger.list_members().await.iter().filter(|member| member.has_restored_copies).count() < member_count {
        sleep(POLL_INTERVAL).await;
    }
}

fn draw_bytes(size: usize) -> Bytes {
    let mut bytes = vec![0; size];
    rand::rng().fill(&mut bytes[..]);
    bytes.into()
}

async fn run_query(arguments: &Arguments, results: &ResultStore) -> LedgerResult<()> {
    let (ledger, owner) = (results.get_ledger(), format!("user{}", rand::random_range(0..2_000)));
    ledger.read_catalog().await?;
    let mut key = IdempotencyKey::new(&owner, &rand::random::<u128>().to_string());
    results.find_query_by_key(&mut key).await?;
    results.check_admission(&owner)?;
    let mut writer = results.create_chunk_writer(&owner, (0..40).collect(), Bytes::clone);
    if arguments.row_size > 0 && rand::random_bool(0.1) {
        writer.append_chunk(draw_bytes(arguments.row_size)).await?;
    }
    let outcome = Outcome { document: draw_bytes(arguments.document_size), chunks: writer.finish().await? };
    let position = rand::random_range(0..200_000_000);
    let submission = Submission {
        id: ledger.create_query_id(),
        submitted_at_unix_ms: ledger.get_unix_time_ms(),
        owner: owner.into(),
        idempotency_key: Some(key),
        request: format!(r#"{{"kind":"count","assembly":"GRCh38","variant":"chr1:{position}:A:G"}}"#).into(),
        sites: (0..40).collect(),
    };
    results.submit_query(submission, Some(outcome)).await.map(drop)
}

/// Returns the microseconds that each committed query took.
fn run_load(arguments: &'static Arguments, members: &[(Runtime, ResultStore)]) -> Histogram<u64> {
    let histogram = Arc::new(Mutex::new(Histogram::new(3).unwrap()));
    let (permits, start_time) = (Arc::new(Semaphore::new(arguments.concurrency as usize)), Instant::now());
    for (query_index, (runtime, results)) in (0..arguments.query_count).zip(members.iter().cycle()) {
        let send_offset = Duration::from_millis(1_000 * u64::from(query_index) / u64::from(arguments.rate));
        std::thread::sleep(send_offset.saturating_sub(start_time.elapsed()));
        let permit = futures::executor::block_on(permits.clone().acquire_owned());
        let (results, histogram, send_time) = (results.clone(), histogram.clone(), Instant::now());
        runtime.spawn(async move {
            if run_query(arguments, &results).await.is_ok() {
                histogram.lock().record(send_time.elapsed().as_micros() as u64).unwrap();
            }
            drop(permit);
        });
    }
    drop(futures::executor::block_on(permits.acquire_many(arguments.concurrency)));
    histogram.lock().clone()
}

/// Returns this process's CPU microseconds and the bytes that it has sent to disks, and the size of the segments.
fn measure_usage(directories: &[PathBuf]) -> [f64; 3] {
    let process = procfs::process::Process::myself().unwrap();
    let cpu_us = process.stat().map(|stat| stat.utime + stat.stime).unwrap() * 1_000_000 / procfs::ticks_per_second();
    let files = directories.iter().flat_map(|directory| RealDirectory(directory.join("results")).list_files().unwrap());
    [cpu_us, process.io().unwrap().write_bytes, files.map(|(_, size)| size).sum()].map(|value| value as f64)
}

fn main() {
    let arguments: &Arguments = Box::leak(Box::new(Arguments::parse()));
    let addresses = if arguments.local_members.is_empty() { &arguments.ledger.peers } else { &arguments.local_members };
    let directories: Vec<_> =
        (1..=addresses.len()).map(|number| arguments.directory.join(format!("coordinator{number}"))).collect();
    let mut members = Vec::new();
    for (directory, address) in directories.iter().zip(addresses) {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build().unwrap();
        let results = runtime.block_on(start_member(arguments, directory, address));
        members.push((runtime, results));
    }
    members.iter().for_each(|(runtime, results)| runtime.block_on(wait_for_members(arguments, results)));

    let (start_time, start_usage) = (Instant::now(), measure_usage(&directories));
    let histogram = run_load(arguments, &members);
    let (count, elapsed, usage) = (histogram.len() as f64, start_time.elapsed(), measure_usage(&directories));
    let [cpu_us, written_size, retained_size] = [0, 1, 2].map(|index| (usage[index] - start_usage[index]) / count);
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| histogram.value_at_quantile(quantile) as f64 / 1e3);
    println!("{count} of {} committed at {:.0}/s", arguments.query_count, count / elapsed.as_secs_f64());
    println!("latency in ms: p50 {p50:.1}, p99 {p99:.1}, max {max:.1}");
    println!("a query: {cpu_us:.0} us of CPU, {written_size:.0} bytes written, {retained_size:.0} retained");
    if !arguments.local_members.is_empty() {
        // The other processes still need this one.
        std::thread::sleep(elapsed);
    }
    members.iter().for_each(|(runtime, results)| runtime.block_on(results.get_ledger().shut_down()));
}
