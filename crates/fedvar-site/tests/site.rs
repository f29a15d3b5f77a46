//! The site, over real sockets.

use std::sync::Arc;
use std::time::Duration;

use fedvar_site::{Behavior, DirectorySource, FaultKind, Site, SiteConfig};
use reqwest::{Client, RequestBuilder};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// Several parts of a response.
const FILE_SIZE: usize = 700_000;

fn create_directory() -> (TempDir, Vec<u8>) {
    let directory = TempDir::new().unwrap();
    let content: Vec<_> = (0..FILE_SIZE).map(|index| (index % 251) as u8).collect();
    std::fs::write(directory.path().join("a b"), &content).unwrap();
    (directory, content)
}

fn build_request(site: &Site, range: &str) -> RequestBuilder {
    let client = Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none()).build().unwrap();
    client.get(format!("{}a%20b", site.get_url())).header("Range", format!("bytes={range}"))
}

async fn fetch_status(request: RequestBuilder) -> u16 {
    request.send().await.unwrap().status().as_u16()
}

async fn send_raw_request(site: &Site, path: &str) -> TcpStream {
    let mut socket = TcpStream::connect(site.get_address()).await.unwrap();
    socket.write_all(format!("GET {path} HTTP/1.1\r\nConnection: close\r\n\r\n").as_bytes()).await.unwrap();
    socket
}

async fn wait_for_concurrency(site: &Site, concurrency: u32) {
    let poll_counters = async {
        while site.get_counters().concurrency != concurrency {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), poll_counters).await.unwrap();
}

#[tokio::test]
async fn file_that_is_replaced_at_once_gets_another_etag() {
    let directory = TempDir::new().unwrap();
    let site = Site::serve_directory(directory.path(), Behavior::default()).await.unwrap();
    let mut etags = std::collections::HashSet::new();
    for request in [(); 10].map(|()| build_request(&site, "0-0")) {
        std::fs::write(directory.path().join("new"), [etags.len() as u8]).unwrap();
        std::fs::rename(directory.path().join("new"), directory.path().join("a b")).unwrap();
        assert!(etags.insert(request.send().await.unwrap().headers()["ETag"].clone()));
    }
}

#[tokio::test]
async fn ranges_and_preconditions_follow_the_http_specification() {
    let (directory, content) = create_directory();
    let site = Site::serve_directory(directory.path(), Behavior::default()).await.unwrap();
    for (header, start, end) in
        [("0-0", 0, 1), ("5-", 5, FILE_SIZE), ("-7", FILE_SIZE - 7, FILE_SIZE), ("9-99999999", 9, FILE_SIZE)]
    {
        let response = build_request(&site, header).send().await.unwrap();
        assert_eq!(response.status(), 206);
        assert_eq!(response.headers()["content-range"], format!("bytes {start}-{}/{FILE_SIZE}", end - 1));
        assert!(response.bytes().await.unwrap() == content[start..end]);
    }
    assert_eq!(fetch_status(build_request(&site, "700000-")).await, 416);

    let etag = build_request(&site, "0-0").send().await.unwrap().headers()["etag"].clone();
    assert_eq!(fetch_status(build_request(&site, "0-0").header("If-Match", &etag)).await, 206);
    std::fs::write(directory.path().join("a b"), "changed").unwrap();
    assert_eq!(fetch_status(build_request(&site, "0-0").header("If-Match", &etag)).await, 412);
}

#[tokio::test]
async fn path_cannot_leave_the_directory() {
    let (directory, _) = create_directory();
    std::fs::create_dir(directory.path().join("served")).unwrap();
    let site = Site::serve_directory(&directory.path().join("served"), Behavior::default()).await.unwrap();
    let absolute_path = format!("/{}/a%20b", directory.path().display());
    for (path, status) in [("/../a%20b", 400), ("/%2e%2e%2fa%20b", 400), (&absolute_path, 404), ("/", 404)] {
        let mut response = String::new();
        send_raw_request(&site, path).await.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with(&format!("HTTP/1.1 {status}")), "{path}: {response}");
    }
}

#[tokio::test]
async fn read_occupies_its_slot_after_its_client_has_gone() {
    let (directory, _) = create_directory();
    let behavior = Behavior { max_concurrent_reads: 2, latency_median_ms: 50_000.0, ..Behavior::default() };
    let site = Site::serve_directory(directory.path(), behavior).await.unwrap();
    let sockets = [send_raw_request(&site, "/a%20b").await, send_raw_request(&site, "/a%20b").await];
    wait_for_concurrency(&site, 2).await;
    drop(sockets);
    assert_eq!(fetch_status(build_request(&site, "0-0")).await, 429);
    let counters = site.get_counters();
    assert_eq!((counters.read_count, counters.over_cap_count, counters.max_concurrency), (3, 1, 3));
}

#[tokio::test]
async fn hanging_read_ends_after_the_maximum_duration() {
    let (directory, _) = create_directory();
    let behavior = Behavior { max_read_duration_s: 0.05, ..Behavior::default() };
    let site = Site::serve_directory(directory.path(), behavior).await.unwrap();
    site.set_fault(Some(FaultKind::Hang.into())).await;
    assert!(build_request(&site, "0-0").send().await.is_err());
    wait_for_concurrency(&site, 0).await;
}

#[tokio::test]
async fn every_fault_changes_the_response_until_it_is_cleared() {
    let (directory, content) = create_directory();
    let behavior = Behavior { max_read_duration_s: 2.0, ..Behavior::default() };
    let site = Site::serve_directory(directory.path(), behavior).await.unwrap();
    let fetch_range = async || {
        let response = build_request(&site, "10-99").send().await.ok()?;
        Some((response.status(), response.headers().get("etag").cloned(), response.bytes().await.ok()?))
    };
    let expected = fetch_range().await;
    assert_eq!(expected.as_ref().unwrap().2, content[10..100]);
    for kind in FaultKind::ALL {
        site.set_fault(Some(kind.into())).await;
        assert!(fetch_range().await != expected, "{kind:?}");
        site.set_fault(None).await;
        assert!(fetch_range().await == expected, "{kind:?}");
    }
}

#[tokio::test]
async fn token_is_required_if_configured() {
    let (directory, _) = create_directory();
    let token_file = directory.path().join("token");
    std::fs::write(&token_file, "secret\n").unwrap();
    let config = SiteConfig { token_file: Some(token_file), ..Behavior::default().into() };
    let site = Site::start(&config, Arc::new(DirectorySource::new(directory.path()).unwrap())).await.unwrap();
    assert_eq!(fetch_status(build_request(&site, "0-0")).await, 401);
    assert_eq!(fetch_status(build_request(&site, "0-0").bearer_auth("other")).await, 401);
    assert_eq!(fetch_status(build_request(&site, "0-0").bearer_auth("secret")).await, 206);
}
