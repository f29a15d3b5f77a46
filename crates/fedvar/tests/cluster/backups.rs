//! Backups whose audit log is truncated or damaged.

use std::fs;

use fedvar_client::{Method, Request};
use fedvar_cluster::ClusterOptions;

use crate::harness::TestCluster;
use crate::http_fixture::{NO_BODY, start_with_two_sites};

#[tokio::test(flavor = "multi_thread")]
async fn incomplete_audit_log_fails_the_restore_and_is_a_recorded_gap() {
    let options = || ClusterOptions { coordinators: Some(1), workers: Some(1), ..ClusterOptions::default() };
    let (test, _sites) = start_with_two_sites(options()).await;
    test.get_admin_session(0).query_variant("count").await;
    let path = test.directory.path().join("backup").display().to_string();
    assert_eq!(test.run_command(&["admin", "backup", &path]).await.0, 0);
    let backup = fs::read(&path).unwrap();
    let catalog_size = backup.windows(4).position(|magic| magic == b"\x50\x2a\x4d\x18").unwrap();
    let mut damaged = backup.clone();
    damaged[catalog_size + 50] ^= 1;
    for content in [&backup[..catalog_size], &backup[..catalog_size + 50], &damaged, &backup] {
        let (restored, is_whole) = (TestCluster::start_with_options(options()).await, content == backup);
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
        let starts_at_zero =
            page["gaps"].as_array().unwrap().iter().any(|gap| gap["start"].as_str().unwrap().starts_with("1970"));
        assert_eq!((page["entries"].as_array().unwrap().len(), starts_at_zero), (is_whole.into(), !is_whole), "{page}");
    }
}
