//! Backups that are large, truncated or damaged, and restores that are interrupted or misdirected.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::body::Bytes;
use axum::http::{StatusCode, Uri};
use fedvar_client::{Method, Request};
use fedvar_cluster::ClusterOptions;
use fedvar_protocol::catalog::CatalogChange;
use fedvar_results::backup_file::{BackupReader, encode_catalog_frame};
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tokio_util::task::AbortOnDropHandle;

use crate::harness::{TestCluster, TestSite};
use crate::http_fixture::{NO_BODY, start_with_two_sites};

fn create_options() -> ClusterOptions {
    ClusterOptions { coordinators: Some(1), workers: Some(1), ..ClusterOptions::default() }
}

/// Returns a cluster with two datasets and one query, and the path of its backup.
async fn create_backup() -> (TestCluster, [TestSite; 2], String) {
    let (test, sites) = start_with_two_sites(create_options()).await;
    test.get_admin_session(0).query_variant("count").await;
    let path = test.directory.path().join("backup").display().to_string();
    assert_eq!(test.run_command(&["admin", "backup", &path]).await.0, 0);
    (test, sites, path)
}

fn has_gap_from_zero(page: &Value) -> bool {
    page["gaps"].as_array().into_iter().flatten().any(|gap| gap["start"].as_str().unwrap().starts_with("1970"))
}

/// Returns whether the command succeeds with `router` as its coordinator.
async fn run_through_proxy(test: &TestCluster, router: axum::Router, arguments: &[&str]) -> bool {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let _server = AbortOnDropHandle::new(tokio::spawn(axum::serve(listener, router).into_future()));
    test.create_command(arguments).env("FEDVAR_URL", url).output().await.unwrap().status.success()
}

/// Returns whether the restore of `path` finishes within `request_count` requests.
async fn restore_with_request_limit(test: &TestCluster, path: &str, request_count: usize) -> bool {
    let (client, next_index) = (test.client.clone(), Arc::new(AtomicUsize::new(0)));
    let forward_request = move |method: Method, uri: Uri, body: Bytes| async move {
        if next_index.fetch_add(1, Ordering::Relaxed) >= request_count {
            return StatusCode::BAD_REQUEST;
        }
        let segments: Vec<_> = uri.path().split('/').skip(1).collect();
        let request =
            Request { body: Some(("application/octet-stream", body)), ..Request::build_change(method, &segments) };
        client.fetch_bytes(&request).await.map_or(StatusCode::BAD_REQUEST, |_| StatusCode::NO_CONTENT)
    };
    run_through_proxy(test, axum::Router::new().fallback(forward_request), &["admin", "restore", path]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn incomplete_audit_log_fails_the_restore_and_is_a_recorded_gap() {
    let (_test, _sites, path) = create_backup().await;
    let backup = fs::read(&path).unwrap();
    let catalog_size = backup.windows(4).position(|magic| magic == b"\x50\x2a\x4d\x18").unwrap();
    let mut damaged = backup.clone();
    damaged[catalog_size + 50] ^= 1;
    for content in [&backup[..catalog_size], &backup[..catalog_size + 50], &damaged, &backup] {
        let (restored, is_whole) = (TestCluster::start_with_options(create_options()).await, content == backup);
        if !is_whole {
            let body = Some(("application/zstd", content.to_vec().into()));
            let request = Request { body, ..Request::new(Method::PUT, &["v1", "backup"]) };
            assert_eq!(restored.client.fetch_bytes(&request).await.unwrap_err().get_status(), Some(400));
        }
        fs::write(&path, content).unwrap();
        let (exit_code, _, stderr) = restored.run_command(&["admin", "restore", &path]).await;
        assert_eq!(
            (exit_code == 0, stderr.contains("the catalog is restored, but")),
            (is_whole, !is_whole),
            "{stderr}"
        );
        let page = restored.get_admin_session(0).fetch_document("GET /v1/sites/s1/audit", NO_BODY).await;
        let starts_at_zero = has_gap_from_zero(&page);
        assert_eq!((page["entries"].as_array().unwrap().len(), starts_at_zero), (is_whole.into(), !is_whole), "{page}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_that_is_interrupted_after_any_request_never_looks_finished() {
    let (_test, _sites, path) = create_backup().await;
    let restored = TestCluster::start_with_options(create_options()).await;
    let (admin, mut request_count, mut partial_catalog_count) = (restored.get_admin_session(0), 2, 0);
    // The first request only checks the format version.
    assert!(!restore_with_request_limit(&restored, &path, 1).await);
    assert_eq!(admin.fetch_document("GET /v1/sites", NO_BODY).await["sites"], json!([]));
    while !restore_with_request_limit(&restored, &path, request_count).await {
        let page = admin.fetch_document("GET /v1/sites/s1/audit", NO_BODY).await;
        assert!(has_gap_from_zero(&page), "after {request_count} requests: {page}");
        if admin.fetch_document("GET /v1/datasets", NO_BODY).await["datasets"].as_array().unwrap().len() < 2 {
            for route in ["POST /v1/recovery/confirm", "GET /v1/backup"] {
                admin.assert_refusal(route, NO_BODY, 409, "restore_unfinished").await;
            }
            admin.assert_refusal("PATCH /v1/sites/s1", json!({"paused": false}), 422, "fedvar admin restore").await;
            partial_catalog_count += 1;
        }
        request_count += 1;
        assert!(request_count < 20, "the repeated restore does not finish");
    }
    assert_eq!(partial_catalog_count, 2);
    let page = admin.fetch_document("GET /v1/sites/s1/audit", NO_BODY).await;
    assert!(page["entries"].as_array().unwrap().len() == 1 && !has_gap_from_zero(&page), "{page}");
    assert_eq!(restored.run_command(&["admin", "confirm-recovery"]).await.0, 0);
    assert_eq!(admin.query_variant("count").await["result"]["carrier_count"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn catalog_whose_sites_are_paused_is_not_overwritten() {
    let (test, _sites, path) = create_backup().await;
    let restored = TestCluster::start_with_options(create_options()).await;
    assert_eq!(restored.run_command(&["admin", "restore", &path]).await.0, 0);
    for cluster in [&test, &restored] {
        for site in ["s1", "s2"] {
            assert_eq!(cluster.run_command(&["admin", "site", "pause", site]).await.0, 0);
        }
        let (exit_code, _, stderr) = cluster.run_command(&["admin", "restore", &path]).await;
        assert!(exit_code != 0 && stderr.contains("empty catalog"), "{stderr}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_audit_page_names_the_gap_until_an_intact_backup_is_restored() {
    let (_test, _sites, path) = create_backup().await;
    let (content, truncated_path) = (fs::read(&path).unwrap(), format!("{path}.truncated"));
    fs::write(&truncated_path, &content[..content.len() - 40]).unwrap();
    let restored = TestCluster::start_with_options(create_options()).await;
    assert_ne!(restored.run_command(&["admin", "restore", &truncated_path]).await.0, 0);
    assert_eq!(restored.run_command(&["admin", "confirm-recovery"]).await.0, 0);
    let (admin, mut parameters) = (restored.get_admin_session(0), String::new());
    for _ in 0..3 {
        admin.query_variant("count").await;
    }
    for _ in 0..3 {
        let page = admin.fetch_document(&format!("GET /v1/sites/s1/audit?limit=1{parameters}"), NO_BODY).await;
        assert!(has_gap_from_zero(&page), "{page}");
        parameters = format!("&cursor={}", page["next_cursor"].as_str().unwrap_or_default());
    }
    assert_eq!(restored.run_command(&["admin", "restore", "--audit-only", &path]).await.0, 0);
    let page = admin.fetch_document("GET /v1/sites/s1/audit", NO_BODY).await;
    assert!(page["entries"].as_array().unwrap().len() == 4 && !has_gap_from_zero(&page), "{page}");
}

#[tokio::test(flavor = "multi_thread")]
async fn truncated_download_does_not_replace_a_backup() {
    let (test, _sites, path) = create_backup().await;
    let content = Bytes::from(fs::read(&path).unwrap());
    for size in [100, content.len() - 8, content.len()] {
        let body = content.slice(..size);
        let router = axum::Router::new().fallback(move || async move { body });
        assert_eq!(run_through_proxy(&test, router, &["admin", "backup", &path]).await, size == content.len());
        assert_eq!(fs::read(&path).unwrap(), content);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn dataset_above_the_size_of_a_request_is_restored() {
    let (_test, _sites, path) = create_backup().await;
    let read_backup = || BackupReader::open(fs::File::open(&path).unwrap(), u64::MAX).unwrap().0;
    // The record grows with the files of a dataset, and only its next registration decodes it.
    let mut record = vec![0; fedvar_results::backup_file::MAX_FRAME_SIZE + 1];
    rand_chacha::ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut record);
    let (mut backup, record) = (read_backup(), Bytes::from(record));
    let index = backup.changes.iter().position(|change| matches!(change, CatalogChange::PutDataset(..))).unwrap();
    if let CatalogChange::PutDataset(_, files) = &mut backup.changes[index] {
        Arc::make_mut(files).registration_record = record.clone();
    }
    backup.audit_end_unix_ms = 0;
    fs::write(&path, encode_catalog_frame(&backup).unwrap()).unwrap();

    let restored = TestCluster::start_with_options(create_options()).await;
    for arguments in [&["admin", "restore", &path][..], &["admin", "confirm-recovery"], &["admin", "backup", &path]] {
        let (exit_code, _, stderr) = restored.run_command(arguments).await;
        assert_eq!(exit_code, 0, "{arguments:?}: {stderr}");
    }
    let change = read_backup().changes.swap_remove(index);
    assert!(matches!(change, CatalogChange::PutDataset(_, files) if files.registration_record == record));
    assert_eq!(restored.get_admin_session(0).query_variant("count").await["result"]["carrier_count"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn site_is_not_restored_into_the_cluster_that_erased_it() {
    let (test, _sites, path) = create_backup().await;
    for resource in ["datasets/d1", "datasets/d2", "sites/s1", "sites/s2", "sites/s1/results"] {
        test.get_admin_session(0).fetch_document(&format!("DELETE /v1/{resource}"), NO_BODY).await;
    }
    let (exit_code, _, stderr) = test.run_command(&["admin", "restore", &path]).await;
    assert!(exit_code != 0 && stderr.contains("has erased a site"), "exit code {exit_code}: {stderr}");
}
