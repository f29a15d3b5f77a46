//! Every fault of `fedvar site`, on real sockets.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use fedvar_protocol::catalog::Site;
use fedvar_protocol::site_access::{SecretReference, SiteCredentials};
use fedvar_site::{Behavior, Fault, FaultKind};
use fedvar_storage::{ReadError, SiteReader, TcpConnector};
use tempfile::TempDir;

use crate::harness::{INTERACTIVE, build_site, create_storage, generate_content, grant_permits, open_reader};

const PATH: &str = "a b+c#d?é%20.vcf.gz";

async fn start_site(content: &[u8], cap: u32) -> (fedvar_site::Site, SiteReader, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join(PATH), content).unwrap();
    let behavior = Behavior { max_concurrent_reads: cap, max_read_duration_s: 0.2, ..Behavior::default() };
    let server = fedvar_site::Site::serve_directory(directory.path(), behavior).await.unwrap();
    let reader = open_reader(&Site { max_read_duration_ms: 200, ..build_site(&server.get_url(), cap) });
    (server, reader, directory)
}

#[tokio::test]
async fn returns_exactly_the_requested_range() {
    let content = generate_content(5_000_001);
    let (_server, reader, _directory) = start_site(&content, 2).await;
    let object = reader.pin_object(PATH, INTERACTIVE).await.unwrap();
    for range in [0..0, 0..1, 7..70_000, 5_000_000..5_000_001, 0..5_000_001, 3..(2 << 20) + 4] {
        let bytes = reader.read_range(&object, range.start as u64..range.end as u64, INTERACTIVE).await.unwrap();
        assert!(bytes == content[range]);
    }
    assert!(matches!(reader.read_range(&object, 0..5_000_002, INTERACTIVE).await, Err(ReadError::InvalidRange { .. })));
    assert!(matches!(reader.pin_object("missing", INTERACTIVE).await, Err(ReadError::NotFound { .. })));
    assert!(matches!(reader.pin_object("../a", INTERACTIVE).await, Err(ReadError::InvalidPath { .. })));
}

#[tokio::test]
async fn empty_file_has_a_version() {
    let (_server, reader, _directory) = start_site(b"", 1).await;
    let object = reader.pin_object(PATH, INTERACTIVE).await.unwrap();
    assert_eq!((object.version.size, reader.verify_object(&object, INTERACTIVE).await), (0, Ok(())));
}

#[tokio::test]
async fn replaced_file_is_reported_as_changed() {
    let (_server, reader, directory) = start_site(&[1; 100], 1).await;
    let object = reader.pin_object(PATH, INTERACTIVE).await.unwrap();
    for size in [100, 10, 200] {
        std::fs::write(directory.path().join("new"), vec![2; size]).unwrap();
        std::fs::rename(directory.path().join("new"), directory.path().join(PATH)).unwrap();
        assert!(matches!(reader.read_range(&object, 50..60, INTERACTIVE).await, Err(ReadError::Changed { .. })));
        assert!(matches!(reader.verify_object(&object, INTERACTIVE).await, Err(ReadError::Changed { .. })));
    }
}

/// A corrupt body is left to the checksums of the file formats.
#[tokio::test]
async fn fault_is_retried_or_reported_and_never_exceeds_the_cap() {
    let content = generate_content(100_000);
    let check_fault = async |kind: FaultKind, remaining_count: Option<u64>| {
        let (server, reader, _directory) = start_site(&content, 1).await;
        let object = reader.pin_object(PATH, INTERACTIVE).await.unwrap();
        server.set_fault(Some(Fault { remaining_count, ..kind.into() })).await;
        match (kind, reader.read_range(&object, 10..50_000, INTERACTIVE).await) {
            (FaultKind::NotFound, Err(ReadError::NotFound { .. })) => {}
            (FaultKind::ChangedEtag | FaultKind::ChangedEtagUnconditional, Err(ReadError::Changed { .. })) => {}
            (FaultKind::RefuseConnections, Err(ReadError::SiteUnavailable(_))) => {}
            (_, Err(ReadError::SiteUnavailable(_) | ReadError::CircuitOpen { .. })) if remaining_count.is_none() => {}
            (_, Ok(bytes)) if remaining_count.is_some() => assert!(bytes == content[10..50_000], "{kind:?}"),
            (_, result) => panic!("{kind:?} for {remaining_count:?} requests gave {:?}", result.map(drop)),
        }
        assert_eq!(server.get_counters().over_cap_count, 0, "{kind:?}");
    };
    let kinds = FaultKind::ALL.into_iter().filter(|&kind| kind != FaultKind::CorruptBody);
    futures::future::join_all(kinds.flat_map(|kind| [check_fault(kind, Some(2)), check_fault(kind, None)])).await;
}

#[tokio::test]
async fn report_does_not_wait_for_slow_credentials() {
    let (server, _, directory) = start_site(b"", 1).await;
    let program = directory.path().join("print-token");
    std::fs::write(&program, "#!/bin/sh\nexec sleep 25").unwrap();
    std::fs::set_permissions(&program, PermissionsExt::from_mode(0o700)).unwrap();
    let storage =
        create_storage(&Default::default(), TcpConnector).with_command_directory(Some(directory.path().into()));
    let credentials = Some(SiteCredentials::Bearer { token: SecretReference::Command("print-token".into()) });
    grant_permits(&storage, &Site { credentials, ..build_site(&server.get_url(), 1) }, 1, Duration::from_secs(3600));
    let error = storage.list_site_reports().await.remove(0).error.unwrap();
    assert!(error.contains("cannot load the site's credentials within"), "{error}");
}
