//! Measures the ledger alone: three nodes on loopback and real disks, under an open-loop load.
//!
//! Each query passes the read barrier and commits once, like a query that ends within its `wait`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_ledger::{Ledger, LedgerConfig, LedgerResult, Outcome, Submission};
use fedvar_protocol::catalog::CatalogChange;
use fedvar_protocol::dataset::{Dataset, DatasetFiles};
use fedvar_protocol::file::{FileContig, FileEntry, ObjectVersion, PinnedObject, RecordLayout};
use fedvar_protocol::tuning::LedgerTuning;
use fedvar_rpc::Transport;
use hdrhistogram::Histogram;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::runtime::Runtime;
use tokio_util::task::TaskTracker;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// The directory in which the nodes' temporary directories are created.
    #[arg(long)]
    directory: PathBuf,
    /// Queries a second, over all nodes.
    #[arg(long, default_value_t = 10_000)]
    rate: u32,
    #[arg(long, default_value_t = 10)]
    duration_s: u32,
    #[arg(long, default_value_t = 300)]
    document_size: usize,
    /// Registers a dataset of this many files during the load.
    #[arg(long)]
    file_count: Option<usize>,
    /// After the load, empties a node and times its return.
    #[arg(long)]
    empty_node: bool,
    /// Sets `ledger.follower_confirms_reads` to false.
    #[arg(long)]
    leader_confirms_reads: bool,
    #[arg(long, default_value_t = LedgerTuning::default().max_entries_in_flight)]
    max_entries_in_flight: NonZeroUsize,
    #[command(flatten)]
    ledger: LedgerConfig,
}

struct Member {
    runtime: Runtime,
    ledger: Ledger,
}

fn start_member(config: &LedgerConfig, directory: PathBuf, address: &str) -> Member {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let ledger = runtime.block_on(async {
        let (listener, transport) = (tokio::net::TcpListener::bind(address).await.unwrap(), Transport::plain());
        let ledger =
            Ledger::start(config, &directory, address, transport.clone(), &mut Default::default()).await.unwrap();
        let router = ledger.build_router();
        tokio::spawn(async move { transport.serve(listener, router).await });
        ledger
    });
    Member { runtime, ledger }
}

/// Returns the CPU microseconds and the context switches of this process.
fn measure_usage() -> [i64; 2] {
    let usage = getrusage(UsageWho::RUSAGE_SELF).unwrap();
    [(usage.user_time() + usage.system_time()).num_microseconds(), usage.voluntary_context_switches()]
}

/// Returns the durations of the barrier and of the commit.
async fn run_query(ledger: &Ledger, start_time: Instant, document_size: usize) -> LedgerResult<[Duration; 2]> {
    ledger.read_catalog().await?;
    let barrier_duration = start_time.elapsed();
    let mut document = vec![0; document_size];
    rand::rng().fill(&mut document[..]);
    let submission = Submission {
        id: ledger.create_query_id(),
        owner: "researcher".into(),
        idempotency_key: Some(rand::random::<u64>().to_string()),
        request: vec![1; 40].into(),
        sites: (b'A'..b'A' + 40).map(|letter| str::from_utf8(&[b's', letter]).unwrap().into()).collect(),
    };
    ledger.submit_query(submission, Some(Outcome { document: document.into(), chunks: None })).await?;
    Ok([barrier_duration, start_time.elapsed() - barrier_duration])
}

fn create_file(file_index: usize) -> FileEntry {
    let pin_object = |extension| PinnedObject {
        path: format!("cohort/batch{}/sample{file_index}.{extension}", file_index / 1_000),
        version: ObjectVersion {
            size: 1 << 30,
            etag: Some(format!("{:032x}", rand::random::<u128>())),
            last_modified: None,
        },
    };
    let contig = FileContig {
        key: ContigKey::new("1"),
        name: "chr1".into(),
        index_number: 0,
        extent: Interval { start: 10_000, end: 240_000_000 },
        compressed_size: 1 << 30,
        left_margin: 1_000,
        max_left_shift: None,
        moved_region: None,
    };
    FileEntry {
        data: pin_object("vcf.gz"),
        index: pin_object("vcf.gz.tbi"),
        index_digest: rand::random(),
        summary: None,
        layout: RecordLayout::Vcf,
        sample_count: 1,
        sample_list_digest: rand::random(),
        contigs: vec![contig],
        content: Default::default(),
        is_one_person: false,
        lacks_genotypes: false,
        targets: None,
    }
}

fn create_dataset(file_count: usize) -> CatalogChange {
    CatalogChange::PutDataset(
        Arc::new(Dataset::default()),
        Arc::new(DatasetFiles { files: (0..file_count).map(create_file).collect(), ..Default::default() }),
    )
}

fn main() {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory).unwrap();
    let listeners = [(); 3].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let peers = listeners.map(|listener| listener.local_addr().unwrap().to_string()).to_vec();
    let tuning = LedgerTuning {
        follower_confirms_reads: !arguments.leader_confirms_reads,
        max_entries_in_flight: arguments.max_entries_in_flight,
    };
    let config = LedgerConfig { peers, tuning, ..arguments.ledger };
    let start = |index: usize| start_member(&config, directory.path().join(index.to_string()), &config.peers[index]);
    let mut members: Vec<_> = (0..3).map(start).collect();
    members.iter().for_each(|member| member.runtime.block_on(member.ledger.wait_until_ready()));

    let tasks = TaskTracker::new();
    if let Some(file_count) = arguments.file_count {
        let (change, ledger) = (create_dataset(file_count), members[0].ledger.clone());
        let size_mb = fedvar_protocol::codec::encode(&change).len() as f64 / 1e6;
        let register = async move {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let start_time = Instant::now();
            ledger.change_catalog(None, vec![change]).await.unwrap();
            println!("committed a dataset of {size_mb:.1} MB in {:.2?}", start_time.elapsed());
        };
        tasks.spawn_on(register, members[0].runtime.handle());
    }
    let histograms = Arc::new(Mutex::new([(); 2].map(|()| Histogram::<u64>::new(3).unwrap())));
    let (start_time, start_usage, query_count) =
        (Instant::now(), measure_usage(), arguments.rate * arguments.duration_s);
    for query_index in 0..query_count {
        std::thread::sleep(
            (Duration::from_secs(1) * query_index / arguments.rate).saturating_sub(start_time.elapsed()),
        );
        let member = &members[query_index as usize % 3];
        let (ledger, histograms, send_time) = (member.ledger.clone(), histograms.clone(), Instant::now());
        let query = async move {
            let Ok(durations) = run_query(&ledger, send_time, arguments.document_size).await else { return };
            for (histogram, duration) in histograms.lock().iter_mut().zip(durations) {
                histogram.record(duration.as_micros() as u64).unwrap();
            }
        };
        tasks.spawn_on(query, member.runtime.handle());
    }
    tasks.close();
    members[0].runtime.block_on(tasks.wait());
    let (committed_count, elapsed, usage) = (histograms.lock()[1].len(), start_time.elapsed(), measure_usage());
    let [cpu_us, switch_count] =
        [0, 1].map(|index| (usage[index] - start_usage[index]) as f64 / f64::from(query_count));
    println!("{committed_count} of {query_count} committed in {elapsed:.2?}");
    println!("a query: {cpu_us:.0} us of CPU, {switch_count:.1} context switches");
    for (name, histogram) in ["barrier", "commit"].iter().zip(&*histograms.lock()) {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| histogram.value_at_quantile(quantile));
        println!("{name} us: p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}");
    }

    for should_empty in [false, true].into_iter().filter(|_| arguments.empty_node) {
        let member = members.pop().unwrap();
        member.runtime.block_on(member.ledger.shut_down());
        drop(member);
        if should_empty {
            std::fs::remove_dir_all(directory.path().join("2")).unwrap();
        }
        let start_time = Instant::now();
        members.push(start(2));
        members[2].runtime.block_on(members[2].ledger.wait_until_ready());
        println!("restart (emptied: {should_empty}) took {:.2?}", start_time.elapsed());
    }
    members.iter().for_each(|member| member.runtime.block_on(member.ledger.shut_down()));
}
