//! The coordinator's own cost on one thread: `cargo bench -p fedvar-query [-- SCENARIO]`.
//!
//! The workers return prepared results, and the ledger is in memory.

#[path = "../tests/engine/cluster.rs"]
#[allow(dead_code)]
mod cluster;
#[path = "../tests/engine/model.rs"]
#[allow(dead_code)]
mod model;

use std::collections::HashMap;
use std::time::Instant;

use fedvar_evaluate::{RowBatch, RowKey, VariantCounts};
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fedvar_protocol::task::{Operation, TaskAnswer};
use fedvar_results::QueryState;
use futures::{StreamExt, stream};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::cluster::{Cluster, Reaction, create_user};
use crate::model::{ModelDataset, Record};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// chr22 has 6 million variants.
const CONTIG_LENGTH: u64 = 48_000_000;
const VARIANT_SPACING: u64 = 8;
/// Datasets share this many different lists, to bound the memory of the prepared results.
const PATTERN_COUNT: u64 = 8;

/// Each dataset lists a variant with probability `listed_fraction`.
async fn start_cluster((site_count, dataset_count): (u32, u32), listed_fraction: f64) -> Cluster {
    let create_dataset = |index| {
        let mut model = ModelDataset::new(
            &format!("site{index:02}-genomes"),
            &format!("site{:02}", index % site_count),
            vec![Record::parse("22:1:A:G", "1")],
        );
        model.dataset.sample_count = 75_000;
        for contig in model.dataset.contigs.values_mut() {
            contig.compressed_size = (9.0 * listed_fraction) as u64 * CONTIG_LENGTH / VARIANT_SPACING;
            (contig.extent, contig.is_summarized) = (Interval::new(1, CONTIG_LENGTH), true);
        }
        model
    };
    let cluster = Cluster::start((0..dataset_count).map(create_dataset).collect()).await;
    cluster.workers.lock().is_recording = false;
    let counts = VariantCounts {
        carrier_count: 3,
        allele_count: 3,
        called_sample_count: 74_000,
        allele_number: 148_000,
        missing_sample_count: 1_000,
        unlisted_sample_count: -75_000,
        ..Default::default()
    };
    let (model, mut outputs) = (create_dataset(0), HashMap::new());
    cluster.set_reaction(move |_, _, task| {
        let pattern = task.dataset / 3 % PATTERN_COUNT;
        let create_batch = |interval: Interval| {
            let (mut batch, mut random) = (RowBatch::default(), StdRng::seed_from_u64(pattern ^ interval.start << 8));
            let positions = (interval.start.max(1)..=interval.end.min(CONTIG_LENGTH)).step_by(VARIANT_SPACING as usize);
            for position in positions.filter(|_| random.random_bool(listed_fraction)) {
                let variant = Variant { position, reference: "A".into(), alternate: "G".into(), end: position };
                batch.push_row(&RowKey::new(&variant, Default::default()), counts);
            }
            batch
        };
        let output = outputs.entry((pattern, task.operation.clone())).or_insert_with(|| {
            let mut output = model.run_task(task);
            match (&task.operation, &mut output.answer) {
                (Operation::Rows(selection), TaskAnswer::Region(answer)) => {
                    answer.rows = create_batch(selection.interval)
                }
                (_, TaskAnswer::Lookup(results)) if pattern < 2 => results.runs_mut()[0].1.counts += counts,
                _ => {}
            }
            output
        });
        Reaction::Send(output.clone())
    });
    cluster
}

async fn measure_small_queries(name: &str, (site_count, dataset_count): (u32, u32), query_count: u32, request: Value) {
    let cluster = start_cluster((site_count, dataset_count), 0.25).await;
    let run_query = async |_| serde_json::to_vec(&cluster.try_query(request.clone()).await.unwrap()).unwrap().len();
    let document = cluster.try_query(request.clone()).await.unwrap();
    let record = cluster.results.get_query(document.id.parse().unwrap()).await.unwrap();
    let QueryState::Finished(outcome) = record.state else { panic!("the query is running") };
    let (json_size, start_time) = (run_query(0).await, Instant::now());
    let concurrency = (query_count as usize / 10).clamp(1, 24);
    stream::iter(0..query_count).map(run_query).buffer_unordered(concurrency).count().await;
    println!(
        "{name}, {site_count} sites, {dataset_count} datasets: {:.1?} a query, {json_size} bytes of JSON, {} bytes stored",
        start_time.elapsed() / query_count,
        record.request.len() + outcome.document.len()
    );
}

async fn measure_whole_contig(listed_fraction: f64) {
    let cluster = start_cluster((40, 40), listed_fraction).await;
    let request = json!({"kind": "records", "region": "22"});
    cluster.try_query(request.clone()).await.unwrap();
    let start_time = Instant::now();
    let document = cluster.try_query(request).await.unwrap();
    let (merge_time, row_count) = (start_time.elapsed(), document.result.unwrap().variant_count.unwrap());
    let (start_time, mut cursor) = (Instant::now(), Some("0".to_owned()));
    while cursor.is_some() {
        let page = cluster
            .engine
            .get_records(&document.id, &create_user("alice"), cursor.as_deref(), Some(100_000))
            .await
            .unwrap();
        std::hint::black_box(serde_json::to_vec(&page).unwrap());
        cursor = page.next_cursor;
    }
    let input_row_count = 40.0 * listed_fraction * (CONTIG_LENGTH / VARIANT_SPACING) as f64;
    println!(
        "contig, 40 sites that list {listed_fraction} of the variants: {row_count} rows merged in {merge_time:.2?} \
         ({:.1} ns an input row), paged to JSON at {:.2} million rows/s",
        merge_time.as_nanos() as f64 / input_row_count,
        row_count as f64 / start_time.elapsed().as_secs_f64() / 1e6
    );
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with('-')).unwrap_or_default();
    if "variant".contains(&filter) {
        for counts in [(40, 40), (200, 200), (40, 2000)] {
            let request = json!({"kind": "count", "variant": "22:801:A:G"});
            measure_small_queries("variant", counts, 800_000 / counts.1, request).await;
        }
    }
    if "region".contains(&filter) {
        measure_small_queries(
            "region of 1,400 rows",
            (40, 40),
            2000,
            json!({"kind": "records", "region": "22:1-12400"}),
        )
        .await;
    }
    if "contig".contains(&filter) {
        measure_whole_contig(0.25).await;
        measure_whole_contig(1.0).await;
    }
}
