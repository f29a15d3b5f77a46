//! The permits of requests whose connection the site closes.

use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::catalog::Site;
use fedvar_protocol::task::{UserKey, WorkClass};
use fedvar_storage::{Allowance, ReadContext, ReadError, Storage};
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep};

use crate::harness::{TIMEOUT, wait_until};
use crate::servers::{Nginx, Secrets};

const CONTEXT: ReadContext = ReadContext { class: WorkClass::Interactive, user: UserKey(1) };

/// A withheld permit of this site does not return during a test.
fn build_site(url: &str) -> Site {
    Site {
        id: "site".into(),
        url: url.into(),
        max_concurrent_reads: 8,
        max_read_duration_ms: 3_600_000,
        ..Site::default()
    }
}

fn grant_permits(storage: &Storage, site: &Site, permit_count: u32) {
    let allowance = Allowance { permit_count, ..Allowance::default() };
    storage.apply_grants([(Arc::new(site.clone()), allowance)], Instant::now() + 2 * TIMEOUT);
}

/// Skips the connections of probes, which send nothing.
async fn read_request(listener: &TcpListener) -> TcpStream {
    loop {
        let (mut socket, _) = listener.accept().await.unwrap();
        if let Ok(1..) = socket.read(&mut [0; 4096]).await {
            return socket;
        }
    }
}

/// Reads with 8 permits during 6 reloads, and then revokes the permits.
async fn read_during_reloads(
    max_read_duration_ms: u64,
    check_result: impl Fn(Result<(), ReadError>),
) -> (Nginx, Storage) {
    let secrets = Secrets::generate();
    let nginx = Nginx::start(&secrets, secrets.0.path(), "limit_conn reads 8;").await;
    let site = Site { ca_file: Some(secrets.get_path("ca.pem")), max_read_duration_ms, ..build_site(&nginx.url) };
    let storage = Storage::new(&Default::default(), &mut Default::default());
    grant_permits(&storage, &site, 8);
    let reader = storage.get_reader("site").unwrap();
    let read_repeatedly = async |_| {
        loop {
            let result = reader.pin_object("ca.pem", CONTEXT).await.map(drop);
            let has_failed = result.is_err();
            check_result(result);
            if has_failed {
                sleep(Duration::from_millis(10)).await;
            }
        }
    };
    let reload_repeatedly = async {
        for _ in 0..6 {
            sleep(Duration::from_millis(700)).await;
            nginx.request_reload();
        }
    };
    tokio::select! {
        _ = join_all((0..8).map(read_repeatedly)) => {}
        () = reload_repeatedly => {}
    }
    grant_permits(&storage, &site, 0);
    (nginx, storage)
}

#[tokio::test(flavor = "multi_thread")]
async fn graceful_reload_of_nginx_fails_no_read_and_keeps_the_cap() {
    let (nginx, storage) = read_during_reloads(200, Result::unwrap).await;
    wait_until("all permits are free", async || storage.get_usage().values().all(|usage| usage.occupied_count == 0))
        .await;
    assert_eq!(nginx.count_responses("503"), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn graceful_reload_of_nginx_withholds_only_the_permits_of_unanswered_requests() {
    let (nginx, storage) = read_during_reloads(3_600_000, drop).await;
    let get_usage = || storage.get_usage().into_values().next().unwrap();
    wait_until("all requests have ended", async || get_usage().in_flight_count == 0).await;
    // Each request is charged with 1 byte.
    let count_unanswered = || get_usage().byte_count - nginx.count_responses("206") as u64;
    wait_until("the other permits are free", async || u64::from(get_usage().occupied_count) <= count_unanswered())
        .await;
    println!("{} unanswered requests, {:?}", count_unanswered(), get_usage());
    assert_eq!(nginx.count_responses("503"), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn close_after_the_request_was_read_withholds_its_permit() {
    for (sends_fin, is_abortive) in [(false, false), (false, true), (true, true)] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let storage = Storage::new(&Default::default(), &mut Default::default());
        grant_permits(&storage, &build_site(&format!("http://{}/", listener.local_addr().unwrap())), 1);
        let close_connection = async {
            let mut socket = read_request(&listener).await;
            if sends_fin {
                socket.shutdown().await.unwrap();
                sleep(Duration::from_millis(50)).await;
            }
            if is_abortive {
                socket.set_zero_linger().unwrap();
            }
            drop(socket);
            read_request(&listener).await
        };
        let reader = storage.get_reader("site").unwrap();
        // The second read starts after the check for an undelivered request, which takes at most 1 s.
        let read_twice = async {
            for delay_ms in [0, 1500] {
                sleep(Duration::from_millis(delay_ms)).await;
                assert_eq!(reader.pin_object("file", CONTEXT).await.err(), Some(ReadError::PermitsWithheld));
            }
        };
        tokio::select! {
            _ = close_connection => panic!("the permit was used again with sends_fin {sends_fin} and is_abortive {is_abortive}"),
            () = read_twice => {}
        }
    }
}

/// The runtime has one thread, so the reader cannot notice the close before it writes its request.
#[tokio::test]
async fn request_that_meets_a_closed_connection_keeps_its_permit() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let storage = Storage::new(&Default::default(), &mut Default::default());
    grant_permits(&storage, &build_site(&format!("http://{}/", listener.local_addr().unwrap())), 1);
    let reader = storage.get_reader("site").unwrap();
    let respond = async || {
        let mut socket = read_request(&listener).await;
        let response = "HTTP/1.1 206 OK\r\nETag: \"1\"\r\nContent-Length: 1\r\nContent-Range: bytes 0-0/9\r\n\r\nx";
        socket.write_all(response.as_bytes()).await.unwrap();
        Ok(socket)
    };
    for _ in 0..3 {
        let (object, _socket) = tokio::try_join!(reader.pin_object("file", CONTEXT), respond()).unwrap();
        assert_eq!(object.version.size, 9);
    }
}
