//! Measures the registration of many small files, and point queries against them.
//!
//! `cargo run --release --example catalog_scale -- target/release/fedvar --site-count 40 --file-count 1400`
//!
//! The sites run in this process and compute their files. File `n` covers its own 16,384 bases.

use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use fedvar_api::admin::{AssemblyRequest, DatasetDocument, DatasetFile, DatasetRequest, SiteRequest, TokenRequest};
use fedvar_api::query::{QueryKind, QueryRequest, QueryState};
use fedvar_client::Client;
use fedvar_cluster::{Cluster, ClusterOptions, Role};
use fedvar_formats::{BgzfWriter, IndexFormat, IndexWriter, VirtualRange};
use fedvar_genome::interval::Interval;
use fedvar_site::{Behavior, Object, ObjectSource, Site};
use fedvar_testkit::bench::resources::ResourceMonitor;
use futures::future::try_join_all;
use indicatif::ProgressBar;

const CONTIG_COUNT: u64 = 24;
const WINDOW_SIZE: u64 = 1 << 14;
const SAMPLE_COUNT: u64 = 100;
const QUERY_COUNT: u64 = 300;
/// Above the rate at which a site's idle files are rechecked.
const MAX_IDLE_READS_PER_SECOND: u64 = 100;

#[derive(Parser)]
struct Arguments {
    /// The `fedvar` binary.
    executable: PathBuf,
    #[arg(long, default_value_t = 1)]
    site_count: u64,
    /// The files of each site's dataset.
    #[arg(long, default_value_t = 150_000)]
    file_count: u64,
    /// Also creates a token at each coordinator at this interval during the registration.
    #[arg(long)]
    token_interval_ms: Option<u64>,
    #[command(flatten)]
    behavior: Behavior,
}

/// Returns the contig, the position and the carrier count of the one record in file `number`.
fn describe_record(number: u64) -> (String, u64, u64) {
    (format!("chr{}", number % CONTIG_COUNT + 1), number / CONTIG_COUNT * WINDOW_SIZE + 8000, number % SAMPLE_COUNT + 1)
}

struct ComputedFiles;

struct ComputedFile(Vec<u8>);

impl ObjectSource for ComputedFiles {
    fn open_object(&self, path: &str) -> io::Result<Arc<dyn Object>> {
        let number = path.split(['-', '.']).nth(1).and_then(|text| text.parse().ok()).ok_or(io::ErrorKind::NotFound)?;
        let (contig, position, carrier_count) = describe_record(number);
        let mut writer = BgzfWriter::new(Vec::new(), 1);
        write!(writer, "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT")?;
        (0..SAMPLE_COUNT).try_for_each(|sample| write!(writer, "\tsample{sample}"))?;
        writeln!(writer)?;
        let start = writer.get_virtual_offset();
        write!(writer, "{contig}\t{position}\t.\tA\tG\t.\tPASS\t.\tGT")?;
        (0..SAMPLE_COUNT).try_for_each(|sample| write!(writer, "\t0/{}", u8::from(sample < carrier_count)))?;
        writeln!(writer)?;
        let mut index = IndexWriter::new(IndexFormat::Tbi);
        index.add_record(
            0,
            Interval::new(position, position),
            VirtualRange { start, end: writer.get_virtual_offset() },
        );
        Ok(Arc::new(ComputedFile(if path.ends_with(".tbi") {
            index.finish_vcf(&[contig])
        } else {
            writer.finish()?
        })))
    }
}

impl Object for ComputedFile {
    fn get_size(&self) -> u64 {
        self.0.len() as u64
    }

    fn get_etag(&self) -> String {
        "1".into()
    }

    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        buffer.copy_from_slice(&self.0[offset as usize..][..buffer.len()]);
        Ok(())
    }
}

/// Checks the carrier count of file `number`'s record over `site_count` sites, and returns the wait.
async fn run_query(client: &Client, assembly: &str, number: u64, site_count: u64) -> Result<Duration> {
    let (contig, position, carrier_count) = describe_record(number);
    let variant = Some(format!("{contig}:{position}:A:G"));
    let request = QueryRequest { kind: QueryKind::Count, assembly: assembly.into(), variant, ..Default::default() };
    let started_at = Instant::now();
    let document = client.run_query(&request).await?;
    let count = document.result.as_ref().and_then(|result| result.carrier_count.flatten());
    ensure!(document.state == QueryState::Complete && count == Some(carrier_count * site_count), "{document:?}");
    Ok(started_at.elapsed())
}

fn report_waits(description: &str, mut waits: Vec<Duration>) {
    waits.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!("{description}: {} queries, p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}", waits.len());
}

/// Registers a new site with one dataset of `file_count` files.
async fn add_site(
    client: &Client,
    id: &str,
    assembly: &str,
    file_count: u64,
    behavior: Behavior,
) -> Result<(Site, u64)> {
    let site = Site::start(&behavior.into(), Arc::new(ComputedFiles)).await?;
    let max_concurrent_reads = behavior.max_concurrent_reads;
    client.put_site(id, &SiteRequest { url: site.get_url(), max_concurrent_reads, ..Default::default() }).await?;
    let describe_file =
        |number| DatasetFile { path: format!("release/joint-{number:06}.vcf.gz"), ..Default::default() };
    let files = (0..file_count).map(describe_file).collect();
    let request =
        DatasetRequest { site: id.into(), assembly: assembly.into(), files, whole_genome: true, ..Default::default() };
    let report_count = AtomicU64::new(0);
    let count_report = |document: &DatasetDocument| {
        report_count.fetch_add(document.progress.is_some().into(), Ordering::Relaxed);
    };
    client.register_dataset(id, &request, count_report).await?;
    Ok((site, report_count.into_inner()))
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { executable, site_count, file_count, token_interval_ms, behavior } = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions { directory: directory.path().into(), ..Default::default() };
    let cluster = Cluster::start(&executable, &options, None, &ProgressBar::hidden()).await?;
    let client = cluster.get_client();
    for assembly in ["large", "small"] {
        client.put_assembly(assembly, &AssemblyRequest { allow_missing_reference: true, ..Default::default() }).await?;
    }
    let _small_site = add_site(client, "small", "small", 1, Behavior::default()).await?;
    let nodes = cluster.get_description().nodes.iter();
    let processes = nodes.map(|node| (format!("{:?}", node.role), node.pid)).collect();
    let monitor = ResourceMonitor::start(&processes);

    let started_at = Instant::now();
    let add_large_site = async |number| add_site(client, &format!("s{number}"), "large", file_count, behavior).await;
    let mut waits = Vec::new();
    let query_small_site = async {
        loop {
            waits.push(run_query(client, "small", 0, 1).await?);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let create_tokens = async |coordinator_index| -> Result<()> {
        loop {
            let request = TokenRequest { user: "alice".into(), ..Default::default() };
            client.with_coordinator(coordinator_index).create_token(&request).await?;
            tokio::time::sleep(token_interval_ms.map_or(Duration::MAX, Duration::from_millis)).await;
        }
    };
    let sites = tokio::select! {
        result = try_join_all((0..client.get_coordinator_count()).map(create_tokens)) => return result.map(drop),
        sites = try_join_all((0..site_count).map(add_large_site)) => sites?,
        result = query_small_site => return result,
    };
    let count_reads = || sites.iter().map(|(site, _)| site.get_counters().read_count).sum::<u64>();
    let read_count = count_reads();
    let over_cap_count: u64 = sites.iter().map(|(site, _)| site.get_counters().over_cap_count).sum();
    println!(
        "registered {site_count} x {file_count} files in {:.1?}: {read_count} reads, {over_cap_count} over a cap, {} progress reports",
        started_at.elapsed(),
        sites.iter().map(|(_, report_count)| report_count).sum::<u64>(),
    );
    report_waits("another dataset meanwhile", waits);

    println!("first query: {:.1?}", run_query(client, "large", 0, site_count).await?);
    let measure_queries = async |description, first_number: u64| -> Result<()> {
        let (mut waits, read_count) = (Vec::new(), count_reads());
        for query_number in first_number..first_number + QUERY_COUNT {
            waits.push(run_query(client, "large", query_number * 7919 % file_count, site_count).await?);
        }
        report_waits(&format!("{description} ({} reads)", count_reads() - read_count), waits);
        Ok(())
    };
    measure_queries("uncached variants at once", 1).await?;
    let mut read_count = 0;
    while count_reads() - read_count > site_count * MAX_IDLE_READS_PER_SECOND {
        read_count = count_reads();
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    measure_queries("uncached variants after the indexes are prefetched", 1 + QUERY_COUNT).await?;
    monitor.finish(&processes).iter().for_each(|(role, usage)| println!("{role}: {usage:?}"));

    let node_index = *cluster.get_node_indexes(Role::Coordinator).last().context("no coordinator")?;
    cluster.kill_node(node_index).await;
    let started_at = Instant::now();
    cluster.restart_node(node_index)?;
    cluster.wait_until_ready(node_index).await?;
    println!("a killed coordinator is ready after {:.1?}", started_at.elapsed());
    cluster.stop().await;
    Ok(())
}
