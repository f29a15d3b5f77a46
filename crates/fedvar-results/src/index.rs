//! Index files: the locations of one generation's queries by ID, by idempotency key and by owner.
//!
//! A file is sorted pages and a head. Each coordinator keeps the heads in memory, about 3 bytes a query.

use std::sync::Arc;

use bytes::Bytes;
use fedvar_ledger::manifest::{Generation, IndexEntry, IndexFile, KeyHash, Location, OwnerHash, Summary};
use fedvar_ledger::{LedgerResult, QueryId};
use fedvar_protocol::codec;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use crate::queries::RecoveredKeys;
use crate::segment::batch::{BatchBuilder, Item};
use crate::segment::frame::{FrameKind, compress_value, decompress_value};
use crate::store::Store;

const PAGE_ENTRY_COUNT: usize = 256;
const FILTER_BLOCK_SIZE: usize = 64;
/// With 2 bytes for each key, about one unused key in 1,000 passes a filter.
const FILTER_KEYS_PER_BLOCK: usize = 32;

#[derive(Clone, Copy)]
pub enum IndexTable {
    Ids,
    Keys,
    Owners,
}

/// Orders the queries of one owner by their IDs.
pub fn compute_owner_key(owner: OwnerHash, id: u128) -> u128 {
    u128::from(owner) << 80 | id >> 48
}

impl IndexTable {
    fn compute_key(self, entry: &IndexEntry) -> Option<u128> {
        match self {
            Self::Ids => Some(entry.id.to_u128()),
            Self::Keys => entry.key_hash.map(u128::from_be_bytes),
            Self::Owners => Some(compute_owner_key(entry.owner, entry.id.to_u128())),
        }
    }
}

/// Returns the bits of a blocked Bloom filter of `filter_size` bytes that `key_hash` sets.
fn list_filter_bits(key_hash: &KeyHash, filter_size: usize) -> impl Iterator<Item = (usize, u8)> {
    let block_index = u128::from_be_bytes(*key_hash) as u32 as usize % (filter_size / FILTER_BLOCK_SIZE);
    (0..8).map(move |word_index| {
        let bit_index = usize::from(key_hash[word_index] % 64);
        (block_index * FILTER_BLOCK_SIZE + 8 * word_index + bit_index / 8, 1 << (bit_index % 8))
    })
}

type Page = Vec<([u8; 16], Location)>;

#[derive(Serialize, Deserialize)]
struct PageReference {
    first_key: [u8; 16],
    offset: u32,
    size: u32,
}

#[derive(Serialize, Deserialize)]
struct Head {
    tables: [Vec<PageReference>; 3],
    key_filter: Bytes,
}

/// An index file before it has a location.
pub struct IndexContent {
    tables: [Vec<([u8; 16], Bytes)>; 3],
    key_filter: Bytes,
    ids: Option<(QueryId, QueryId)>,
}

impl IndexContent {
    pub fn new(generation: &Generation) -> Self {
        let entries = &generation.entries;
        let tables = [IndexTable::Ids, IndexTable::Keys, IndexTable::Owners].map(|table| {
            let mut rows: Vec<_> =
                entries.iter().filter_map(|entry| Some((table.compute_key(entry)?, entry.location))).collect();
            // A stable sort keeps the latest use of a key last.
            rows.sort_by_key(|(key, _)| *key);
            let pages = rows.chunks(PAGE_ENTRY_COUNT).map(|rows| {
                let page: Page = rows.iter().map(|(key, location)| (key.to_be_bytes(), *location)).collect();
                (page[0].0, compress_value(&page))
            });
            pages.collect()
        });
        let keys = entries.iter().filter_map(|entry| entry.key_hash.as_ref());
        let mut key_filter = vec![0; (keys.clone().count() / FILTER_KEYS_PER_BLOCK + 1) * FILTER_BLOCK_SIZE];
        for key_hash in keys {
            list_filter_bits(key_hash, key_filter.len()).for_each(|(byte_index, mask)| key_filter[byte_index] |= mask);
        }
        let ids = entries.iter().map(|entry| entry.id);
        Self { tables, key_filter: key_filter.into(), ids: ids.clone().min().zip(ids.max()) }
    }
}

impl Item for IndexContent {
    /// Returns the location of the head.
    fn add_to_batch(&self, builder: &mut BatchBuilder) -> Vec<Location> {
        let tables = self.tables.each_ref().map(|pages| {
            let references = pages.iter().map(|(first_key, page)| {
                let Location { offset, size, .. } = builder.add_frame(FrameKind::Index, page);
                PageReference { first_key: *first_key, offset, size }
            });
            references.collect()
        });
        builder.batch.summary.add_summary(&Summary { ids: self.ids, ..Default::default() });
        vec![builder.add_frame(FrameKind::Index, &codec::encode(&Head { tables, key_filter: self.key_filter.clone() }))]
    }
}

pub struct Index {
    pub file: IndexFile,
    head: OnceCell<Head>,
    pub recovered_keys: RecoveredKeys,
}

impl Index {
    async fn get_head(&self, store: &Store) -> LedgerResult<&Head> {
        self.head.get_or_try_init(|| Box::pin(async { store.read_frame(self.file.head).await?.decode_payload() })).await
    }

    pub async fn load_head(&self, store: &Store) -> LedgerResult<()> {
        self.get_head(store).await.map(drop)
    }

    /// Returns whether the head is loaded and its filter excludes `key_hash`.
    pub fn excludes_key(&self, key_hash: &KeyHash) -> bool {
        self.head.get().is_some_and(|Head { key_filter, .. }| {
            list_filter_bits(key_hash, key_filter.len())
                .fold(0, |unset, (index, mask)| unset | mask & !key_filter[index])
                != 0
        })
    }

    /// Returns the last `limit` rows of `table` in `min_key..=max_key`, the highest key first.
    pub async fn list_rows(
        &self,
        store: &Store,
        table: IndexTable,
        (min_key, max_key): (u128, u128),
        limit: usize,
    ) -> LedgerResult<Vec<(u128, Location)>> {
        let (pages, mut rows) = (&self.get_head(store).await?.tables[table as usize], Vec::new());
        let page_count = pages.partition_point(|page| page.first_key <= max_key.to_be_bytes());
        for &PageReference { first_key, offset, size } in pages[..page_count].iter().rev() {
            let frame = store.read_frame(Location { offset, size, ..self.file.head }).await?;
            let page = decompress_value::<Page>(&frame.get_payload())?.into_iter().rev();
            let page = page.map(|(key, location)| (u128::from_be_bytes(key), location));
            rows.extend(page.filter(|(key, _)| (min_key..=max_key).contains(key)).take(limit - rows.len()));
            if rows.len() == limit || first_key < min_key.to_be_bytes() {
                break;
            }
        }
        Ok(rows)
    }

    pub async fn find_location(&self, store: &Store, table: IndexTable, key: u128) -> LedgerResult<Option<Location>> {
        Ok(self.list_rows(store, table, (key, key), 1).await?.pop().map(|(_, location)| location))
    }
}

pub type Indexes = Arc<[Arc<Index>]>;

/// The indexes of the manifest's last list of files.
#[derive(Default)]
pub struct IndexCache(Mutex<(Arc<[IndexFile]>, Indexes)>);

impl IndexCache {
    pub fn get_indexes(&self, files: &Arc<[IndexFile]>) -> Indexes {
        let (cached_files, indexes) = &mut *self.0.lock();
        if !Arc::ptr_eq(cached_files, files) {
            let open_index = |file: &IndexFile| {
                let cached = indexes.iter().find(|index| index.file.head == file.head).cloned();
                cached.unwrap_or_else(|| {
                    Arc::new(Index { file: *file, head: OnceCell::new(), recovered_keys: Default::default() })
                })
            };
            (*cached_files, *indexes) = (files.clone(), files.iter().map(open_index).collect());
        }
        indexes.clone()
    }
}
