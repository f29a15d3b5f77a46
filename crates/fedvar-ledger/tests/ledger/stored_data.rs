//! Real stores: damaged files.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use fedvar_ledger::LedgerConfig;
use fedvar_ledger::disk::{ALL_KEYS, Disk, FjallDisk, Table};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use crate::cluster::*;

/// Returns every file and directory below `directory`, parents first.
fn list_paths(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.extend(paths.clone().iter().filter(|path| path.is_dir()).flat_map(|path| list_paths(path)));
    paths.sort();
    paths
}

/// Returns the content of a file without the zeros with which a journal is preallocated.
fn read_used_bytes(path: &Path) -> Vec<u8> {
    let mut content = fs::read(path).unwrap();
    if path.extension().is_some_and(|extension| extension == "jnl") {
        content.truncate(content.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1));
    }
    content
}

/// Flips a bit in one file, or truncates or removes it. Half of the files are journals.
fn damage_file(directory: &Path, random: &mut StdRng) -> String {
    let mut files = list_paths(directory);
    let is_journal: bool = random.random();
    files.retain(|path| path.is_file() && path.extension().is_some_and(|extension| extension == "jnl") == is_journal);
    let path = files.choose(random).unwrap();
    let (content, file) = (read_used_bytes(path), OpenOptions::new().write(true).open(path).unwrap());
    let (offset, kind) = (random.random_range(0..content.len().max(1)), random.random_range(0..4));
    match (kind, content.get(offset)) {
        (0, _) | (_, None) => fs::remove_file(path).unwrap(),
        (1, _) => file.set_len(offset as u64).unwrap(),
        (_, Some(byte)) => file.write_all_at(&[byte ^ 1 << random.random_range(0..8)], offset as u64).unwrap(),
    }
    format!("damage {kind} at offset {offset} of {}", path.display())
}

/// `DAMAGE_ROUND_COUNT` makes a run longer.
pub fn get_round_count(default_count: usize) -> usize {
    std::env::var("DAMAGE_ROUND_COUNT").map_or(default_count, |count| count.parse().unwrap())
}

/// Every file with its content, and every directory, by relative path.
pub type Archive = Vec<(PathBuf, Option<Vec<u8>>)>;

pub fn pack_directory(root: &Path) -> Archive {
    let pack =
        |path: PathBuf| (path.strip_prefix(root).unwrap().to_owned(), path.is_file().then(|| read_used_bytes(&path)));
    list_paths(root).into_iter().map(pack).collect()
}

pub fn unpack_archive(archive: &Archive) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    for (path, content) in archive {
        match content {
            Some(content) => fs::write(directory.path().join(path), content).unwrap(),
            None => fs::create_dir(directory.path().join(path)).unwrap(),
        }
    }
    directory
}

#[test]
fn damaged_store_is_an_earlier_state_or_a_corruption_error() {
    let (directory, tables) = (tempfile::tempdir().unwrap(), [Table::Queries, Table::ChunkData, Table::Metadata]);
    let open_store = |directory: &Path| FjallDisk::new(directory)?.open_store("store", &tables);
    // Each opening flushes the journal's content to tables.
    for batch_numbers in [0..5u8, 5..10, 10..15] {
        let store = open_store(directory.path()).unwrap();
        for number in batch_numbers {
            store
                .write(tables.map(|table| (table, vec![number].into(), Some(vec![number; 2_000].into()))).into())
                .unwrap();
        }
    }
    let (archive, mut random) = (pack_directory(directory.path()), StdRng::seed_from_u64(1));
    for _ in 0..get_round_count(60) {
        let copy = unpack_archive(&archive);
        let damage = damage_file(copy.path(), &mut random);
        let read_tables = || {
            let store = open_store(copy.path())?;
            tables.iter().map(|&table| store.scan(table, ALL_KEYS).collect()).collect::<io::Result<Vec<Vec<_>>>>()
        };
        match read_tables() {
            Ok(contents) => {
                let expected =
                    (0..contents[0].len() as u8).map(|number| (vec![number].into(), vec![number; 2_000].into()));
                assert!(contents.iter().all(|content| content.iter().cloned().eq(expected.clone())), "{damage}");
            }
            Err(error) => assert_eq!(error.kind(), io::ErrorKind::InvalidData, "{damage}: {error}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_with_a_damaged_file_returns_with_every_query() {
    let directory = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::new(3, LedgerConfig { retained_log_kib: 1, ..Default::default() });
    cluster.directory = Some(directory.path().to_owned());
    cluster.start_all().await;
    let (mut random, mut records) = (StdRng::seed_from_u64(1), Vec::new());
    for round_index in 0..get_round_count(9) {
        let node_index = round_index % 3;
        for _ in 0..3 {
            records.push(commit_query(&cluster[node_index]).await);
        }
        cluster.stop_node(node_index).await;
        println!("{}", damage_file(&directory.path().join(node_index.to_string()), &mut random));
        wait_until(async || cluster.try_start_node(node_index).await.is_ok()).await;
        cluster.wait_until_ready().await;
        cluster.assert_records(&records).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_node_does_not_start_empty_after_damage() {
    let directory = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::new(1, LedgerConfig::default());
    cluster.directory = Some(directory.path().to_owned());
    cluster.start_all().await;
    let record = commit_query(&cluster[0]).await;
    cluster.stop_all().await;
    fs::remove_dir_all(directory.path().join("0/log")).unwrap();
    wait_until(async || cluster.try_start_node(0).await.is_ok()).await;
    cluster.wait_until_ready().await;
    cluster.assert_records(&[record]).await;

    cluster.stop_all().await;
    fs::remove_dir_all(directory.path().join("0/log")).unwrap();
    fs::remove_file(directory.path().join("0/position-1")).unwrap();
    wait_until(async || cluster.try_start_node(0).await.is_ok()).await;
    let is_refusing = async || cluster[0].read_catalog().await.unwrap_err().to_string().contains("is damaged");
    wait_until(is_refusing).await;
}

#[test]
fn store_with_one_table_ahead_of_another_is_damaged() {
    let directory = tempfile::tempdir().unwrap();
    let (disk, tables) = (FjallDisk::new(directory.path()).unwrap(), [Table::Queries, Table::Metadata]);
    let store = disk.open_store("state", &tables).unwrap();
    // The large value makes fjall flush its table. The other table is in the journal only.
    let values = [vec![1], vec![2; 20 << 20]];
    store
        .write(tables.into_iter().zip(values).map(|(table, value)| (table, "key".into(), Some(value.into()))).collect())
        .unwrap();
    let is_flushed = || fs::read_dir(directory.path().join("state/keyspaces/2/tables")).unwrap().next().is_some();
    while !is_flushed() {
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    drop(store);
    drop(disk.open_store("state", &tables).unwrap());
    fs::write(directory.path().join("state/0.jnl"), []).unwrap();
    let error = disk.open_store("state", &tables).err().unwrap();
    assert!(error.to_string().contains("has lost a part of its writes"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn majority_with_damaged_state_files_returns_with_every_query() {
    let directory = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::new(3, LedgerConfig { retained_log_kib: 1, ..Default::default() });
    cluster.directory = Some(directory.path().to_owned());
    cluster.start_all().await;
    let (mut random, mut records) = (StdRng::seed_from_u64(1), Vec::new());
    for _ in 0..get_round_count(3) {
        cluster.stop_node(2).await;
        for _ in 0..10 {
            records.push(commit_query(&cluster[0]).await);
            tokio::time::sleep(std::time::Duration::from_millis(250)).await;
        }
        cluster.stop_all().await;
        for node_index in 0..2 {
            let is_state = |path: &PathBuf| path.file_name().unwrap().to_string_lossy().starts_with("state-");
            let state_directory = list_paths(&directory.path().join(node_index.to_string())).into_iter().find(is_state);
            println!("{}", damage_file(&state_directory.unwrap(), &mut random));
        }
        for node_index in 0..3 {
            wait_until(async || cluster.try_start_node(node_index).await.is_ok()).await;
        }
        cluster.wait_until_ready().await;
        cluster.assert_records(&records).await;
    }
}
