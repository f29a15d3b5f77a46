//! A data directory and a backup of format version 1, which must keep opening.
//!
//! If they fail after a stored type has changed, a new field lacks `#[serde(default)]`, or a renamed one its alias.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_ledger::disk::{Disk, FjallDisk, Table};
use fedvar_ledger::{Backup, LedgerConfig};
use fedvar_protocol::catalog::*;
use fedvar_protocol::codec;
use fedvar_protocol::dataset::*;
use fedvar_protocol::file::*;
use fedvar_protocol::grants::*;
use fedvar_protocol::site_access::*;
use fedvar_results::{AuditFilter, IdempotencyKey};

use crate::cluster::*;
use crate::stored_data::unpack_archive;

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)
}

/// Uses every stored catalog type.
fn list_changes() -> Vec<CatalogChange> {
    let (key, extent) = (ContigKey::new("1"), Interval::new(3, 400));
    let credentials = Some(SiteCredentials::Bearer { token: SecretReference::File("/token".into()) });
    let site = Site {
        id: "s1".into(),
        url: "https://a/".into(),
        max_concurrent_reads: 300,
        cache_ttl_ms: 7,
        credentials,
        ..Default::default()
    };
    let contigs = [(key.clone(), ReferenceContig { name: "chr1".into(), base_count: 500 })].into();
    let assembly = Assembly {
        id: "a1".into(),
        reference: Some(PinnedReference { url: "file:///r".into(), digest: [1; 32], contigs }),
        annotation: Some(PinnedAnnotation { url: "file:///g".into(), digest: [2; 32] }),
        ..Assembly::default()
    };
    let contig = DatasetContig {
        name: "chr1".into(),
        extent,
        compressed_size: 5,
        point_read_size: 6,
        shard_shift: 14,
        right_margin: 1_000,
        is_summarized: true,
        gaps: Vec::new(),
        point_read_count: 0,
        is_targets_only: false,
    };
    let contigs = [(key.clone(), contig)].into();
    let dataset = Dataset {
        id: "d1".into(),
        site: "s1".into(),
        assembly: "a1".into(),
        sample_count: 8,
        contigs,
        ..Default::default()
    };
    let object = PinnedObject {
        path: "a.vcf.gz".into(),
        version: ObjectVersion { size: 9, etag: Some("e".into()), last_modified: None },
    };
    let file = FileEntry {
        call_set: None,
        data: object.clone(),
        index: object.clone(),
        index_digest: [3; 32],
        summary: Some(PinnedSummary { object, head_offset: 0, head_size: 6, head_digest: [6; 32] }),
        layout: RecordLayout::Vcf,
        sample_count: 8,
        sample_list_digest: [4; 32],
        contigs: vec![FileContig {
            key,
            name: "chr1".into(),
            index_number: 1,
            extent,
            compressed_size: 5,
            left_margin: 2,
            max_left_shift: Some(3),
            moved_region: None,
            interval_links: Box::default(),
        }],
        content: Default::default(),
        is_one_person: false,
        evidence_version: Default::default(),
        lacks_genotypes: false,
        targets: None,
    };
    let sample_numberings = [([4; 32], SampleNumbering::Consecutive { first_number: 0 })].into();
    let principal =
        Principal { user: "alice".into(), role: Role::Steward { site: "s1".into() }, groups: vec!["g".into()] };
    vec![
        CatalogChange::PutSite(site.into()),
        CatalogChange::PutAssembly(assembly.into()),
        CatalogChange::PutDataset(
            dataset.into(),
            DatasetFiles { files: vec![file], sample_numberings, ..DatasetFiles::default() }.into(),
        ),
        CatalogChange::PutToken([5; 32], Token { principal, expires_at_unix_s: 10 }.into()),
    ]
}

fn build_catalog(changes: Vec<CatalogChange>, version: u64) -> String {
    let mut catalog = Catalog::default();
    changes.into_iter().for_each(|change| catalog.apply_change(version, change));
    catalog.recent_deletions.start_version = version;
    format!("{catalog:?}")
}

fn create_grants(revision: u64) -> GrantTable {
    let grants = [(1, Grant { permit_count: 2, held_count: 3, ..Default::default() })].into();
    let pool = Pool { cap: 300, daily_budget: Some(Default::default()), grants, ..Default::default() };
    let workers = [(1, WorkerEntry { rpc_address: "worker:1".into(), ..Default::default() })].into();
    let pools = [(PoolKey { site: "s1".into(), url: "https://a/".into() }, pool)].into();
    GrantTable { revision, workers, pools, ..Default::default() }
}

fn create_cluster(directory: &Path) -> Cluster {
    let mut cluster = Cluster::new(1, LedgerConfig::default());
    cluster.directory = Some(directory.to_owned());
    cluster
}

fn unpack_directory() -> tempfile::TempDir {
    unpack_archive(&codec::decode(&fs::read(get_fixture_path("directory-1.bin")).unwrap()).unwrap())
}

/// No dataset of the fixture has exact positions, but one that it has replaced may have had them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_ledger_of_an_earlier_release_is_purged_at_its_first_start() {
    for (directory, is_upgrade) in [(unpack_directory(), true), (tempfile::tempdir().unwrap(), false)] {
        let mut cluster = create_cluster(directory.path());
        cluster.start_all().await;
        cluster[0].read_catalog().await.unwrap();
        assert_eq!(cluster[0].get_history_purge_index().is_some(), is_upgrade);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn directory_of_version_1_opens() {
    let directory = unpack_directory();
    let mut cluster = create_cluster(directory.path());
    cluster.start_node(0).await;
    let ledger = &cluster[0];
    let catalog = ledger.get_local_catalog();
    assert_eq!(format!("{catalog:?}"), build_catalog(list_changes(), catalog.version));
    assert_eq!(ledger.get_local_grants(), Arc::new(create_grants(1)));
    cluster.wait_until_ready().await;
    let results = &ledger.results;
    let running = results.find_query_by_key(&mut IdempotencyKey::new("alice", "key")).await.unwrap().unwrap();
    let filter = AuditFilter { sites: Some(ledger.number_sites([&*catalog.sites["s1"]])), ..Default::default() };
    let audit_records = results.read_audit_page(&filter, None, 10).await.unwrap().records;
    assert_eq!((results.list_running_queries()[0].id, audit_records.len()), (running.id, 2));
    let finished_id = audit_records.iter().map(|record| record.id).find(|id| *id != running.id).unwrap();
    let finished = results.get_query(finished_id).await.unwrap();
    let outcome = finished.state.get_outcome().unwrap();
    assert_eq!((&outcome.document[..], outcome.chunks.count_chunks()), (&b"complete"[..], 3));
    for chunk_index in 0..3 {
        let compressed = results.read_chunk(&outcome.chunks, chunk_index).await.unwrap();
        assert_eq!(zstd::decode_all(&compressed[..]).unwrap(), create_chunk(chunk_index));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn coordinator_is_replaced_only_after_the_import_of_its_chunks() {
    let directory = unpack_directory();
    let mut cluster = create_cluster(directory.path());
    cluster.start_node(1).await;
    // The import waits for free space while the first coordinator is a voter.
    cluster.config.peers.push(get_address(1));
    cluster.config.min_free_disk_mib = 1 << 31;
    cluster.start_node(0).await;
    cluster[0].wait_until_ready().await;
    let results = &cluster[1].results;
    cluster[0].results.add_member(&get_address(1), fedvar_ledger::MemberRole::Voter).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let state_during_import = (results.is_ready(), results.get_status().under_replicated_count);
    results.remove_member(&get_address(0)).await.unwrap();
    wait_until(async || results.is_ready() && !results.get_status().is_importing).await;
    assert_eq!((state_during_import, results.get_status().query_count), ((false, 1), 2));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn directory_of_another_version_is_refused_and_kept() {
    let directory = unpack_directory();
    let disk = FjallDisk::new(&directory.path().join("0")).unwrap();
    let write = (Table::Metadata, "format_version".into(), Some(codec::encode(&99u32).into()));
    disk.open_store("log", &[Table::Metadata, Table::Log]).unwrap().write(vec![write]).unwrap();
    let error = create_cluster(directory.path()).try_start_node(0).await.unwrap_err();
    assert!(error.to_string().contains("format version 99"), "{error}");
    assert!(disk.list_stores().unwrap().contains(&"log".into()));
}

/// Releases 0.2 to 0.4 refuse any version but 2, and they check it before they repair a store that they cannot decode.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn start_raises_the_format_version_without_a_quorum() {
    let directory = unpack_directory();
    let open_log = || FjallDisk::new(&directory.path().join("0"))?.open_store("log", &[Table::Metadata, Table::Log]);
    for _ in 0..2 {
        let mut cluster = create_cluster(directory.path());
        cluster.config.peers.push(get_address(1));
        cluster.try_start_node(0).await.unwrap();
        cluster.stop_all().await;
        wait_until(async || open_log().is_ok()).await;
        let log = open_log().unwrap();
        assert_eq!(log.get(Table::Metadata, b"format_version").unwrap().unwrap(), [3][..]);
        log.write(vec![(Table::Metadata, "format_version".into(), Some(vec![2].into()))]).unwrap();
    }
}

#[test]
fn backup_of_version_1_opens_and_a_changed_one_is_refused() {
    let mut backup = fs::read(get_fixture_path("backup-1.bin")).unwrap();
    assert_eq!(build_catalog(Backup::decode(&backup).unwrap().changes, 0), build_catalog(list_changes(), 0));
    *backup.last_mut().unwrap() ^= 1;
    assert!(Backup::decode(&backup).unwrap_err().to_string().contains("checksum"));
}

#[test]
fn backup_rebuilds_its_catalog() {
    let mut catalog = Catalog::default();
    list_changes().into_iter().for_each(|change| catalog.apply_change(0, change));
    let mut encoded = Vec::new();
    Backup::new(&catalog).write_to(&mut encoded).unwrap();
    assert_eq!(build_catalog(Backup::decode(&encoded).unwrap().changes, 0), format!("{catalog:?}"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn erasure_applies_to_a_query_that_is_not_imported_yet() {
    let directories = [unpack_directory(), unpack_directory()];
    let mut imported = create_cluster(directories[0].path());
    imported.start_all().await;
    let running_id =
        imported[0].results.find_query_by_key(&mut IdempotencyKey::new("alice", "key")).await.unwrap().unwrap().id;
    let records = imported[0].results.read_audit_page(&Default::default(), None, 10).await.unwrap().records;
    let finished = records.into_iter().find(|record| record.id != running_id).unwrap();
    imported.stop_all().await;

    let mut cluster = create_cluster(directories[1].path());
    // The import waits for free space.
    cluster.config.min_free_disk_mib = 1 << 31;
    cluster.start_node(0).await;
    cluster[0].wait_until_ready().await;
    cluster[0].results.erase_sites(finished.sites).await.unwrap();
    let result = cluster[0].results.get_query(finished.id).await;
    assert!(matches!(result, Err(fedvar_ledger::LedgerError::QueryRemoved(_))), "{result:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn older_directory_of_version_1_is_not_ready_before_the_import_of_the_rows_that_it_lacks() {
    for is_older in [false, true] {
        let directory = unpack_directory();
        let disk = FjallDisk::new(&directory.path().join("0")).unwrap();
        let chunks = disk.open_store("chunks", &[Table::ChunkData, Table::ChunkKeys]).unwrap();
        let keys = chunks.scan(Table::ChunkData, fedvar_ledger::disk::ALL_KEYS).map(|entry| entry.unwrap().0);
        let removals = keys.filter(|_| is_older).map(|key| (Table::ChunkData, key, None)).collect();
        chunks.write(removals).unwrap();
        drop((chunks, disk));
        let mut cluster = create_cluster(directory.path());
        // The import waits for free space.
        cluster.config.min_free_disk_mib = 1 << 31;
        cluster.start_node(0).await;
        cluster[0].wait_until_ready().await;
        assert_eq!(cluster[0].lacks_format_1_chunks().await.unwrap(), is_older);
    }
}
