//! The permits of requests on which the site may still be working, and the rate at which they are lost.

use std::io;
use std::time::Duration;

use fedvar_protocol::catalog::Site;
use fedvar_protocol::tuning::StorageTuning;
use fedvar_rpc::Socket;
use fedvar_storage::{Allowance, Connector, ReadError, SiteAddress, SiteReader};
use futures::future::{BoxFuture, join_all};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::harness::{INTERACTIVE, create_storage, grant_permits};
use crate::model::{Action, ModelSite, build_model_site, start_load, time_path_read, time_read};

const SECOND: Duration = Duration::from_secs(1);
const BAD_GATEWAY: Action = Action::FailAtGateway { status: 502, latency: Duration::from_millis(5), duration: SECOND };

/// Returns three readers that share the assignable part of `cap`.
pub fn open_reader_group(site: &ModelSite, cap: u32) -> [SiteReader; 3] {
    [0, 1, 2].map(|reader_index| {
        let storage = create_storage(&StorageTuning::default(), site.clone());
        let permit_count = (cap - (cap / 10).max(1) + 2 - reader_index) / 3;
        let allowance = Allowance { permit_count, reader_index, reader_count: 3, ..Default::default() };
        storage.apply_grants([(build_model_site(cap).into(), allowance)], Instant::now() + 3600 * SECOND);
        storage.get_reader("site").unwrap()
    })
}

#[tokio::test(start_paused = true)]
async fn cut_body_withholds_the_permit_whatever_its_framing() {
    for response in [
        "HTTP/1.1 206 OK\r\nETag: \"1\"\r\nContent-Range: bytes 0-9/1099511627776\r\n\r\nabc",
        "HTTP/1.1 206 OK\r\nETag: \"1\"\r\nContent-Range: bytes 0-9/1099511627776\r\n\
         Transfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\n\r\n",
        "HTTP/1.1 200 OK\r\n\r\nabc",
    ] {
        let site = ModelSite::new(move || Action::SendAndClose(response, 30 * SECOND));
        assert!(time_read(site.open_reader(2, &StorageTuning::default()), 10, INTERACTIVE).await.is_err());
        assert_eq!(site.0.lock().max_concurrency, 2, "{response}");
    }
}

#[tokio::test(start_paused = true)]
async fn throttling_without_a_length_keeps_the_permit() {
    let site = ModelSite::new(|| Action::SendAndClose("HTTP/1.1 503 Busy\r\n\r\nbusy", Duration::ZERO));
    let reader = site.open_reader(1, &StorageTuning::default());
    assert!(time_read(reader.clone(), 10, INTERACTIVE).await.is_err());
    site.set_action(Action::Respond(Duration::ZERO));
    assert!(time_read(reader, 10, INTERACTIVE).await.unwrap() < SECOND);
}

#[tokio::test(start_paused = true)]
async fn request_on_a_replaced_connection_waits_for_the_end_of_the_previous_one() {
    for closes_connection in [false, true] {
        let site = ModelSite::new(move || Action::Linger { closes_connection });
        let storage = create_storage(&StorageTuning::default(), site.clone());
        for delay_ms in 0..20 {
            let ca_file = (!closes_connection).then(|| format!("authority{delay_ms}.pem"));
            let reader = grant_permits(&storage, &Site { ca_file, ..build_model_site(1) }, 1, 3600 * SECOND);
            sleep(Duration::from_millis(6 + delay_ms)).await;
            time_read(reader, 1, INTERACTIVE).await.unwrap();
        }
        assert_eq!(site.0.lock().max_concurrency, 1, "closes_connection {closes_connection}");
    }
}

#[tokio::test(start_paused = true)]
async fn request_keeps_the_max_read_duration_under_which_it_was_sent() {
    let site = ModelSite::with_latency(45_000);
    let storage = create_storage(&StorageTuning::default(), site.clone());
    let reader = grant_permits(&storage, &build_model_site(1), 1, 3600 * SECOND);
    let _load = start_load(&reader, 1, 1, INTERACTIVE);
    sleep(SECOND).await;
    site.set_action(Action::Respond(SECOND / 5));
    grant_permits(&storage, &Site { max_read_duration_ms: 1_000, ..build_model_site(1) }, 1, 3600 * SECOND);
    for (delay, expected_duration_ms) in [(10 * SECOND, 60_000), (40 * SECOND, 60_000), (50 * SECOND, 1_000)] {
        sleep(delay).await;
        assert_eq!(site.0.lock().max_concurrency, 1);
        assert_eq!(storage.get_usage().pop_first().unwrap().1.max_read_duration_ms, Some(expected_duration_ms));
    }
    assert!(site.get_request_count() > 1);
}

/// One of three readers of a site with a cap of 40, whose recovery may take 11 s.
#[tokio::test(start_paused = true)]
async fn faulty_file_leaves_permits_for_other_files_and_for_its_recovery() {
    for fault_duration_s in [5, 25, 59, 130] {
        let site = ModelSite::with_latency(10);
        site.0.lock().faulty_path_action = Some(Action::Reset(Duration::ZERO));
        let storage = create_storage(&StorageTuning::default(), site.clone());
        let reader = grant_permits(&storage, &build_model_site(40), 12, 3600 * SECOND);
        for _ in 0..10 * fault_duration_s {
            tokio::spawn(time_path_read(reader.clone(), "faulty".into(), 1, INTERACTIVE));
            assert!(time_read(reader.clone(), 1, INTERACTIVE).await.unwrap() < SECOND / 10);
            sleep(SECOND / 10).await;
        }
        site.0.lock().faulty_path_action = None;
        sleep(10 * SECOND).await;
        assert!(time_path_read(reader, "faulty".into(), 1, INTERACTIVE).await.unwrap() < SECOND);
    }
}

#[tokio::test(start_paused = true)]
async fn many_faulty_files_leave_permits_for_the_recovery() {
    for fault_duration_s in [10, 25, 59, 130] {
        let site = ModelSite::with_latency(10);
        site.0.lock().faulty_path_action = Some(Action::Reset(Duration::ZERO));
        let reader = site.open_reader(90, &StorageTuning::default());
        for index in 0..20 * fault_duration_s {
            tokio::spawn(time_read(reader.clone(), 1, INTERACTIVE));
            tokio::spawn(time_path_read(reader.clone(), format!("faulty{index}"), 1, INTERACTIVE));
            sleep(SECOND / 20).await;
        }
        site.0.lock().faulty_path_action = None;
        sleep(8 * SECOND).await;
        assert!(time_read(reader, 1, INTERACTIVE).await.unwrap() < 2 * SECOND, "after {fault_duration_s} s");
    }
}

#[tokio::test(start_paused = true)]
async fn faulty_file_does_not_stop_other_files_at_a_small_cap() {
    let site = ModelSite::with_latency(10);
    site.0.lock().faulty_path_action = Some(Action::Reset(Duration::ZERO));
    let storage = create_storage(&StorageTuning::default(), site.clone());
    let reader = grant_permits(&storage, &build_model_site(20), 6, 3600 * SECOND);
    for _ in 0..1_300 {
        tokio::spawn(time_path_read(reader.clone(), "faulty".into(), 1, INTERACTIVE));
        time_read(reader.clone(), 1, INTERACTIVE).await.unwrap();
        sleep(SECOND / 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn first_reader_takes_the_first_turn_after_a_burst_of_losses() {
    let site = ModelSite::new(|| Action::FailAtGateway { status: 502, latency: SECOND / 50, duration: SECOND });
    let [reader, ..] = open_reader_group(&site, 40);
    let reads = (0..10).map(|index| time_path_read(reader.clone(), index.to_string(), 1, INTERACTIVE));
    join_all(reads).await;
    site.set_action(Action::Respond(Duration::ZERO));
    sleep(11 * SECOND).await;
    time_read(reader, 1, INTERACTIVE).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn bursts_for_a_faulty_file_leave_each_reader_a_permit() {
    for (cap, action) in [7, 10, 13, 20].into_iter().flat_map(|cap| [(cap, BAD_GATEWAY), (cap, Action::Reset(SECOND))])
    {
        let site = ModelSite::with_latency(10);
        site.0.lock().faulty_path_action = Some(action);
        let readers = open_reader_group(&site, cap);
        for second in 0..130 {
            for reader in &readers {
                for _ in 0..8 {
                    tokio::spawn(time_path_read(reader.clone(), "faulty".into(), 1, INTERACTIVE));
                }
            }
            sleep(SECOND).await;
            // The healthy file is idle at first.
            for reader in readers.iter().filter(|_| second > 15) {
                let result = time_read(reader.clone(), 1, INTERACTIVE).await;
                assert!(
                    result.as_ref().is_ok_and(|&time| time < SECOND / 10),
                    "cap {cap}, second {second}: {result:?}"
                );
            }
        }
        assert!(site.0.lock().max_concurrency <= cap);
    }
}

#[tokio::test(start_paused = true)]
async fn site_is_read_within_the_promised_time_after_gateway_errors() {
    for (cap, file_count) in [10, 20, 40, 300].into_iter().flat_map(|cap| [(cap, 1), (cap, 12)]) {
        let max_recovery_time = (5 * 91 * SECOND / cap).max(10 * SECOND);
        for fault_duration_s in (2..130).step_by(7) {
            let site = ModelSite::new(|| BAD_GATEWAY);
            let readers = open_reader_group(&site, cap);
            let start_read = |index: usize| {
                tokio::spawn(time_path_read(
                    readers[index % 3].clone(),
                    (index / 3 % file_count).to_string(),
                    1,
                    INTERACTIVE,
                ))
            };
            for index in 0..6 * fault_duration_s {
                start_read(index);
                sleep(SECOND / 6).await;
            }
            site.set_action(Action::Respond(Duration::ZERO));
            sleep(max_recovery_time - SECOND / 2).await;
            let reads = (0..3 * file_count).map(|index| tokio::time::timeout(SECOND / 2, start_read(index)));
            let results = join_all(reads).await;
            let is_read = results.chunks(3).all(|results| results.iter().any(|result| matches!(result, Ok(Ok(Ok(_))))));
            assert!(is_read, "cap {cap}, {file_count} files, a fault of {fault_duration_s} s");
        }
    }
}

/// 2% of 7 reads a second withhold 8.6 of the reader's 12 permits on average.
#[tokio::test(start_paused = true)]
async fn isolated_gateway_errors_rarely_fail_a_read_while_the_permits_suffice() {
    let mut random = StdRng::seed_from_u64(0);
    let site =
        ModelSite::new(move || if random.random_bool(0.02) { BAD_GATEWAY } else { Action::Respond(SECOND / 100) });
    let [_, _, reader] = open_reader_group(&site, 40);
    let mut reads = tokio::task::JoinSet::new();
    for index in 0..7 * 3000 {
        reads.spawn(time_path_read(reader.clone(), (index % 12).to_string(), 1, INTERACTIVE));
        sleep(SECOND / 7).await;
    }
    let failure_count = reads.join_all().await.iter().filter(|result| result.is_err()).count();
    assert!(failure_count < 7 * 3000 / 10, "{failure_count} reads failed");
}

/// Opens sockets whose buffer of 1 byte is full, and passes on their other ends.
struct FullSocketConnector(mpsc::UnboundedSender<DuplexStream>);

impl Connector for FullSocketConnector {
    fn connect(&self, _: SiteAddress) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> {
        let (mut client, server) = tokio::io::duplex(1);
        self.0.send(server).unwrap();
        Box::pin(async { client.write_all(b"\n").await.map(|()| Box::new(client) as Box<dyn Socket>) })
    }
}

#[tokio::test(start_paused = true)]
async fn refused_write_withholds_the_permit_only_after_an_earlier_byte_of_its_request() {
    for written_byte_count in [0, 1] {
        let (sender, mut sockets) = mpsc::unbounded_channel();
        let storage = create_storage(&StorageTuning::default(), FullSocketConnector(sender));
        let read =
            tokio::spawn(time_read(grant_permits(&storage, &build_model_site(1), 1, 60 * SECOND), 1, INTERACTIVE));
        let mut socket = sockets.recv().await.unwrap();
        socket.read_exact(&mut vec![0; written_byte_count]).await.unwrap();
        sleep(SECOND / 100).await;
        storage.revoke_grants();
        assert_eq!(socket.read_to_end(&mut Vec::new()).await.unwrap(), 1);
        assert!(read.await.unwrap().is_err());
        assert_eq!(storage.get_usage().values().next().unwrap().occupied_count as usize, written_byte_count);
    }
}

/// The smallest cap at which a reader has two permits.
#[tokio::test(start_paused = true)]
async fn faulty_file_leaves_a_permit_at_a_cap_of_five() {
    let site = ModelSite::with_latency(10);
    site.0.lock().faulty_path_action = Some(BAD_GATEWAY);
    let readers = open_reader_group(&site, 5);
    join_all(readers.clone().map(|reader| time_path_read(reader, "faulty".into(), 1, INTERACTIVE))).await;
    let results = join_all(readers.map(|reader| time_read(reader, 1, INTERACTIVE))).await;
    assert!(results.iter().any(|result| result.as_ref().is_ok_and(|&time| time < SECOND)), "{results:?}");
}

#[tokio::test(start_paused = true)]
async fn fault_that_meets_every_permit_in_flight_lasts_for_max_read_duration() {
    let site = ModelSite::with_latency(100);
    let reader = site.open_reader(4, &StorageTuning::default());
    time_read(reader.clone(), 1, INTERACTIVE).await.unwrap();
    for _ in 0..100 {
        tokio::spawn(time_path_read(reader.clone(), "faulty".into(), 1, INTERACTIVE));
    }
    sleep(SECOND).await;
    site.0.lock().faulty_path_action =
        Some(Action::FailAtGateway { status: 502, latency: SECOND / 2, duration: SECOND });
    sleep(2 * SECOND).await;
    assert_eq!(time_read(reader.clone(), 1, INTERACTIVE).await, Err(ReadError::PermitsWithheld));
    sleep(60 * SECOND).await;
    let result = time_read(reader, 1, INTERACTIVE).await;
    assert!(result.as_ref().is_ok_and(|&time| time < SECOND), "{result:?}");
}
