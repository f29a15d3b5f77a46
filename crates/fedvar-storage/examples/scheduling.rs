//! The comparisons in `journal/hedging.md` and `journal/site-scheduling.md`.
//!
//! `cargo run --release -p fedvar-storage --example scheduling [PART_OF_A_NAME]`

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/storage/harness.rs"]
mod harness;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/storage/model.rs"]
mod model;

use std::time::Duration;

use fedvar_protocol::task::{UserKey, WorkClass};
use fedvar_protocol::tuning::{HedgingPolicy, StorageTuning};
use fedvar_site::Behavior;
use fedvar_storage::{ReadContext, TcpConnector};
use futures::future::join_all;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::harness::{INTERACTIVE, SCAN, build_site, create_storage, grant_permits};
use crate::model::{ModelSite, measure_mixed_load, start_load, time_read, time_reads};

fn main() {
    let pattern = std::env::args().nth(1).unwrap_or_default();
    let benchmarks: [(&str, fn()); _] = [
        ("hedging_policies", compare_hedging_policies),
        ("scheduling_features", compare_scheduling_features),
        ("stalling_site_near_saturation", measure_stalling_site_near_saturation),
        ("first_second", measure_first_second),
        ("bulk_window_on_real_sockets", compare_bulk_window_on_real_sockets),
        ("link_near_saturation", measure_link_near_saturation),
        ("link_with_panels", measure_link_with_panels),
    ];
    for (_, run_benchmark) in benchmarks.iter().filter(|(name, _)| name.contains(&pattern)) {
        run_benchmark();
    }
}

fn format_quantiles(times: &[Duration]) -> String {
    [500, 990, 999].map(|permille| times[times.len() * permille / 1000].as_millis().to_string()).join(" / ")
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn compare_hedging_policies() {
    const QUERY_COUNT: u64 = 6000;
    println!("\n| Site medians (ms) | Policy | Slowest of 40 reads: p50 / p99 / p99.9 (ms) | Extra reads |");
    for hedging in [HedgingPolicy::Off, HedgingPolicy::Fixed, HedgingPolicy::Adaptive] {
        for medians_ms in [&[30.0][..], &[10.0, 30.0, 100.0], &[8.0]] {
            let tuning = StorageTuning { hedging, ..StorageTuning::default() };
            let sites: Vec<_> = (0..40)
                .map(|index| {
                    ModelSite::with_random_latency(
                        index,
                        medians_ms[index as usize % medians_ms.len()],
                        if index == 2 { 0.02 } else { 0.0 },
                    )
                })
                .collect();
            let readers: Vec<_> = sites.iter().map(|site| site.open_reader(90, &tuning)).collect();
            let mut queries = JoinSet::new();
            for _ in 0..QUERY_COUNT {
                let reads = join_all(readers.iter().map(|reader| time_read(reader.clone(), 1, INTERACTIVE)));
                queries.spawn(async { reads.await.into_iter().map(Result::unwrap).max().unwrap() });
                sleep(Duration::from_millis(25)).await;
            }
            let mut times = queries.join_all().await;
            times.sort();
            let request_count: u64 = sites.iter().map(ModelSite::get_request_count).sum();
            let extra_percent = request_count as f64 / (40 * QUERY_COUNT) as f64 * 100.0 - 100.0;
            println!("| {medians_ms:?} | {hedging:?} | {} | {extra_percent:.1}% |", format_quantiles(&times));
        }
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn compare_scheduling_features() {
    let default = StorageTuning::default;
    println!("\n| Link (Mbit/s) | Variant | Interactive read: p50 / p99 / p99.9 (ms) | Link use |");
    for megabits in [240.0, 1000.0, 10_000.0] {
        for (name, tuning) in [
            (
                "none of the three",
                StorageTuning { priority: false, bulk_window: false, hedging: HedgingPolicy::Off, ..default() },
            ),
            ("no priority", StorageTuning { priority: false, ..default() }),
            ("no bulk window", StorageTuning { bulk_window: false, ..default() }),
            ("no hedging", StorageTuning { hedging: HedgingPolicy::Off, ..default() }),
            ("default", default()),
        ] {
            let site = ModelSite::with_random_latency(5, 30.0, 0.02);
            site.0.lock().bytes_per_second = megabits * 1e6 / 8.0;
            let (times, throughput) = measure_mixed_load(&site, &tuning, 60).await;
            println!("| {megabits} | {name} | {} | {:.0}% |", format_quantiles(&times), throughput * 8e-4 / megabits);
        }
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn measure_stalling_site_near_saturation() {
    println!("\n| Reads/s at one of three readers | p50 / p99 / p99.9 (ms) |");
    for rate in [300, 350, 400, 430, 460] {
        let reader = ModelSite::with_random_latency(7, 30.0, 0.02).open_reader(90, &StorageTuning::default());
        println!("| {rate} | {} |", format_quantiles(&time_reads(&reader, 120 * rate, rate, 1, INTERACTIVE).await));
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn measure_first_second() {
    let mut times = Vec::new();
    for run in 0..50 {
        let sites = (0..40)
            .map(|index| ModelSite::with_random_latency(40 * run + index, 30.0, if index == 0 { 0.02 } else { 0.0 }));
        let readers: Vec<_> = sites.map(|site| site.open_reader(90, &StorageTuning::default())).collect();
        let mut queries = JoinSet::new();
        for _ in 0..40 {
            let reads = join_all(readers.iter().map(|reader| time_read(reader.clone(), 1, INTERACTIVE)));
            queries.spawn(async { reads.await.into_iter().map(Result::unwrap).max().unwrap() });
            sleep(Duration::from_millis(25)).await;
        }
        times.extend(queries.join_all().await);
    }
    times.sort();
    println!("\n| slowest of 40 reads in a reader's first second | {} |", format_quantiles(&times));
}

/// `fedvar site` shares its link equally among the responses, where the model queues them.
#[tokio::main(flavor = "multi_thread", worker_threads = 4)]
async fn compare_bulk_window_on_real_sockets() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("file"), vec![0; 1 << 20]).unwrap();
    let behavior = Behavior {
        latency_median_ms: 30.0,
        latency_p99_ms: 150.0,
        bandwidth_mbit_s: Some(1000.0),
        ..Behavior::default()
    };
    println!("\n| bulk_window | Interactive read of 256 KiB: p50 / p99 / p99.9 (ms) | Link use |");
    for bulk_window in [false, true].repeat(3) {
        let server = fedvar_site::Site::serve_directory(directory.path(), behavior).await.unwrap();
        let (site, tuning) = (build_site(&server.get_url(), 300), StorageTuning { bulk_window, ..Default::default() });
        let readers =
            [(); 3].map(|()| grant_permits(&create_storage(&tuning, TcpConnector), &site, 90, Duration::from_secs(99)));
        let object = readers[0].pin_object("file", INTERACTIVE).await.unwrap();
        let time_real_read = |index: usize, size, context| {
            let (reader, object, start_time) = (readers[index % 3].clone(), object.clone(), Instant::now());
            async move { reader.read_range(&object, 0..size, context).await.map(|_| start_time.elapsed()).unwrap() }
        };
        let _scans: JoinSet<_> = (0..3000).map(|index| time_real_read(index, 1 << 20, SCAN)).collect();
        let (mut reads, start_time) = (JoinSet::new(), Instant::now());
        for index in 0..1200 {
            reads.spawn(time_real_read(index, 256 << 10, INTERACTIVE));
            sleep(Duration::from_millis(8)).await;
        }
        let link_use = server.get_counters().byte_count as f64 / start_time.elapsed().as_secs_f64() / 125e6;
        let mut times = reads.join_all().await;
        times.sort();
        println!("| {bulk_window} | {} | {:.0}% |", format_quantiles(&times), link_use * 100.0);
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn measure_link_near_saturation() {
    println!("\n| Demand on a 1 Gbit/s link | p50 / p99 / p99.9 (ms) | Extra reads |");
    for size in [125_000, 175_000, 190_000, 200_000] {
        let site = ModelSite::with_random_latency(8, 30.0, 0.0);
        site.0.lock().bytes_per_second = 125e6;
        let readers = [(); 3].map(|()| site.open_reader(90, &StorageTuning::default()));
        // As a registration does.
        join_all(readers.iter().map(|reader| time_reads(reader, 40, 40, 1000, SCAN))).await;
        let mut times =
            join_all(readers.iter().map(|reader| time_reads(reader, 4000, 200, size, INTERACTIVE))).await.concat();
        times.sort();
        let extra_percent = (site.get_request_count() - 120) as f64 / 120.0 - 100.0;
        println!("| {}% | {} | {extra_percent:.1}% |", size * 600 / 1_250_000, format_quantiles(&times));
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn measure_link_with_panels() {
    let site = ModelSite::with_random_latency(9, 30.0, 0.0);
    site.0.lock().bytes_per_second = 125e6;
    let readers = [(); 3].map(|()| site.open_reader(90, &StorageTuning::default()));
    let _scans = readers.each_ref().map(|reader| start_load(reader, 200, 1 << 20, SCAN));
    let run_panels = async {
        let (mut times, context) = (Vec::new(), ReadContext { class: WorkClass::Batch, user: UserKey(3) });
        for _ in 0..6 {
            sleep(Duration::from_secs(4)).await;
            let reads = join_all((0..500).map(|index| time_read(readers[index % 3].clone(), 85_000, context)));
            times.extend(reads.await.into_iter().map(Result::unwrap).max());
        }
        times
    };
    let reads = join_all(readers.iter().map(|reader| time_reads(reader, 1200, 40, 200_000, INTERACTIVE)));
    let (panel_times, times) = tokio::join!(run_panels, reads);
    let mut times = times.concat();
    times.sort();
    println!("\n| panels {panel_times:.2?} | interactive {} |", format_quantiles(&times));
}
