//! Results of several MiB, which are stored in row segments while their queries run.
//!
//! The federation is too small for them, so they come from a file of long insertions, with its own site and assembly.
//! All are submitted to one coordinator, so that the retained ones share their segments with the removed ones.

use std::fs;
use std::io::Write;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use fedvar_api::admin::{AssemblyRequest, DatasetFile, DatasetRequest, SiteRequest};
use fedvar_api::query::{QueryDocument, QueryKind, QueryRequest, QueryState};
use fedvar_api::status::ClusterStatus;
use fedvar_client::{Client, ClientError, generate_idempotency_key};
use fedvar_formats::{BgzfWriter, IndexFormat, IndexWriter, VirtualRange};
use fedvar_genome::interval::Interval;
use fedvar_site::{Behavior, DirectorySource, Site, SiteConfig};
use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::Recorder;
use crate::history::{Event, LargeResult, Outcome};
use crate::scenario::Scenario;

/// The ID of the assembly, the site and the dataset.
const ID: &str = "large";
const FILE_NAME: &str = "insertions.vcf.gz";
const HEADER: &str = "##fileformat=VCFv4.2\n##contig=<ID=chr1>\n\
    ##FORMAT=<ID=GT,Number=1,Type=String,Description=\"Genotype\">\n\
    #CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tcarrier\n";
const ROW_COUNT: u64 = 30_000;
const RETAINED_ROW_COUNT: u64 = 1_500;
const ROW_SPACING: u64 = 1_000;
const INSERTION_LENGTH: usize = 1_000;
const CAP: u32 = 2;
/// A query is cancelled once the stored bytes have grown by this much, which is a quarter of its rows.
const CANCELLATION_BYTE_COUNT: u64 = 2 << 20;
const POLL_WAIT: Duration = Duration::from_millis(20);
const RETRY_TIMEOUT: Duration = Duration::from_secs(120);
const LARGE_QUERY_STREAM: u64 = 3;

/// A query's ID, and what every later read must return.
type ExpectedResult = (String, LargeResult);

/// Returns the position and the ALT of each row.
fn generate_rows(row_numbers: RangeInclusive<u64>) -> impl Iterator<Item = (u64, String)> {
    row_numbers.map(|number| {
        let mut random = StdRng::seed_from_u64(number);
        let insertion = (0..INSERTION_LENGTH).map(|_| ['C', 'G', 'T'][random.random_range(0..3)]);
        (number * ROW_SPACING, std::iter::once('A').chain(insertion).collect())
    })
}

fn hash_rows(rows: impl Iterator<Item = (u64, String)>) -> LargeResult {
    let mut hasher = blake3::Hasher::new();
    rows.for_each(|(position, alternate)| _ = hasher.update(&position.to_le_bytes()).update(alternate.as_bytes()));
    LargeResult::Complete { row_digest: hasher.finalize().to_string() }
}

fn classify_result(document: &QueryDocument, rows: impl Iterator<Item = (u64, String)>) -> LargeResult {
    match &document.error {
        Some(error) if error.code == "cancelled" => LargeResult::Cancelled,
        _ if document.state == QueryState::Complete => hash_rows(rows),
        _ => LargeResult::Incomplete,
    }
}

fn write_data_file(directory: &Path) -> Result<()> {
    let (mut writer, mut index_writer) = (BgzfWriter::new(Vec::new(), 1), IndexWriter::new(IndexFormat::Tbi));
    writer.write_all(HEADER.as_bytes())?;
    for (position, alternate) in generate_rows(1..=ROW_COUNT) {
        let start = writer.get_virtual_offset();
        writeln!(writer, "chr1\t{position}\t.\tA\t{alternate}\t.\tPASS\t.\tGT\t0/1")?;
        let range = VirtualRange { start, end: writer.get_virtual_offset() };
        index_writer.add_record(0, Interval::new(position, position), range);
    }
    fs::create_dir_all(directory)?;
    fs::write(directory.join(FILE_NAME), writer.finish()?)?;
    Ok(fs::write(directory.join(format!("{FILE_NAME}.tbi")), index_writer.finish_vcf(&["chr1"]))?)
}

async fn start_site(client: &Client, directory: &Path) -> Result<Site> {
    let output_directory = directory.to_owned();
    tokio::task::spawn_blocking(move || write_data_file(&output_directory)).await??;
    // The bandwidth makes a scan last long enough to be cancelled.
    let behavior = Behavior { max_concurrent_reads: CAP, bandwidth_mbit_s: Some(40.0), ..Behavior::default() };
    let site = Site::start(&SiteConfig::from(behavior), Arc::new(DirectorySource::new(directory)?)).await?;
    client.put_assembly(ID, &AssemblyRequest { allow_missing_reference: true, ..Default::default() }).await?;
    let request = SiteRequest {
        url: site.get_url(),
        max_concurrent_reads: CAP,
        cache_ttl_s: Some(Some(0.0)),
        ..Default::default()
    };
    client.put_site(ID, &request).await?;
    let files = vec![DatasetFile { path: FILE_NAME.into(), ..Default::default() }];
    let request =
        DatasetRequest { site: ID.into(), assembly: ID.into(), files, whole_genome: true, ..Default::default() };
    client.register_dataset(ID, &request, |_| {}).await?;
    Ok(site)
}

async fn fetch_stored_byte_count(client: &Client) -> Result<u64> {
    Ok(client.get_collection::<ClusterStatus>("status").await?.storage.map_or(0, |storage| storage.byte_count))
}

/// Queries the rows with `row_numbers`, and cancels or releases the query according to `removal`.
async fn run_query(
    client: &Client,
    row_numbers: RangeInclusive<u64>,
    removal: Option<Scenario>,
) -> Result<ExpectedResult> {
    let request = QueryRequest {
        kind: QueryKind::Records,
        assembly: ID.into(),
        region: Some(format!("chr1:{}-{}", row_numbers.start() * ROW_SPACING, row_numbers.end() * ROW_SPACING)),
        timeout_s: Some(120.0),
        ..QueryRequest::default()
    };
    let initial_byte_count = fetch_stored_byte_count(client).await?;
    let mut document = client.submit_query(&request, &generate_idempotency_key(), Duration::ZERO).await?;
    if removal == Some(Scenario::Cancellations) {
        while document.state == QueryState::Running
            && fetch_stored_byte_count(client).await? < initial_byte_count + CANCELLATION_BYTE_COUNT
        {
            document = client.get_query(&document.id, POLL_WAIT).await?;
        }
        client.cancel_query(&document.id).await?;
    }
    let document = client.wait_for_query(document, |_| {}).await?;
    if removal == Some(Scenario::Releases) {
        return match client.release_records(&document.id).await {
            // A repeated attempt gets 410.
            Err(error) if error.get_status() != Some(410) => Err(error.into()),
            _ => Ok((document.id, LargeResult::Released)),
        };
    }
    Ok((document.id.clone(), classify_result(&document, generate_rows(row_numbers))))
}

async fn fetch_result(client: &Client, id: &str) -> Result<LargeResult, ClientError> {
    let document = match client.get_query(id, Duration::ZERO).await {
        Err(error) if error.get_status() == Some(410) => return Ok(LargeResult::Released),
        result => result?,
    };
    let rows = client.fetch_all_records(&document).await?;
    Ok(classify_result(&document, rows.into_iter().map(|row| (row.position, row.alternate.into()))))
}

impl Recorder {
    pub(super) async fn run_large_queries(&self) -> Vec<ExpectedResult> {
        let mut results = Vec::new();
        if self.options.has_large_queries()
            && let Err(error) = self.alternate_large_queries(&mut results).await
        {
            let event = Event::RecoveryFailure { message: format!("a large query failed: {error:#}") };
            self.history.append_event(self.history.get_time_us(), event);
        }
        results
    }

    /// Runs a retained query before and after each removed one. Each kind of removal occurs at least once.
    async fn alternate_large_queries(&self, results: &mut Vec<ExpectedResult>) -> Result<()> {
        let client = self.client.with_coordinator(0).with_retry_timeout(RETRY_TIMEOUT);
        let _site = start_site(&client, &self.options.directory.join(ID)).await?;
        let mut random = self.create_random(LARGE_QUERY_STREAM);
        results.push(run_query(&client, 1..=RETAINED_ROW_COUNT, None).await?);
        loop {
            for removal in [Scenario::Releases, Scenario::Cancellations] {
                if self.options.has_scenario(removal) {
                    results.push(run_query(&client, 1..=ROW_COUNT, Some(removal)).await?);
                    // The next rows arrive before, during or after the rewrite of the segment.
                    self.wait_for_next_step(&mut random, 2.0).await;
                    results.push(run_query(&client, 1..=RETAINED_ROW_COUNT, None).await?);
                }
            }
            if self.load_end.is_cancelled() {
                return Ok(());
            }
        }
    }

    /// Reads each of `results` from every coordinator, until that coordinator's first error.
    pub(super) async fn read_large_queries(&self, results: &[ExpectedResult]) {
        let read_from_coordinator = async |index| {
            for (id, expected) in results.iter().cloned() {
                let client = self.client.with_coordinator(index).with_retry_timeout(RETRY_TIMEOUT);
                let start_us = self.history.get_time_us();
                let result = fetch_result(&client, &id).await;
                let outcome = result.as_ref().cloned().map_or_else(Outcome::from, Outcome::Success);
                self.history.append_event(start_us, Event::ReadLargeQuery { id, expected, outcome });
                if result.is_err() {
                    return;
                }
            }
        };
        join_all((0..self.client.get_coordinator_count()).map(read_from_coordinator)).await;
    }
}
