//! Removes results before they expire. A tombstone counts at once; the holders rewrite their files later.

use std::time::Duration;

use fedvar_ledger::manifest::{BitSet, ManifestCommand};
use fedvar_ledger::{LedgerError, LedgerResult, QueryId};

use super::lookup::Entry;
use super::{StoredQuery, hash_owner};
use crate::store::{ResultStore, Store};

const RETRY_DELAY: Duration = Duration::from_secs(1);

impl Store {
    /// Proposes `command` until it is committed. Its frames must be unreferenced for good.
    pub(crate) async fn retry_release(&self, command: ManifestCommand) {
        while self.ledger.propose_manifest_change(command.clone()).await.is_err() {
            tokio::time::sleep(RETRY_DELAY).await;
            self.ledger.wait_until_ready().await;
        }
    }
}

impl ResultStore {
    /// Frees the quota of a finished query, which [`Self::get_query`] has returned. Its audit record stays.
    pub async fn release_query(&self, id: QueryId) -> LedgerResult<()> {
        let Some(Entry::Finished(location)) = self.store.find_entry(id).await? else {
            return Err(LedgerError::QueryExpired);
        };
        let frame = self.store.read_frame(location).await?;
        let stored: StoredQuery<&[u8]> = frame.decode_payload()?;
        let mut frames = vec![(location, location.size + stored.added_chunk_size)];
        frames.extend(stored.own_chunks.iter().map(|location| (*location, location.size)));
        let key = stored.key_hash.map(|hash| (hash, stored.finished_at_ms));
        let shared_size = Some(stored.added_chunk_size).filter(|size| *size > 0);
        let command =
            ManifestCommand::ReleaseFrames { owner: hash_owner(&stored.header.owner), frames, key, shared_size };
        self.store.ledger.change_manifest(command).await.map(drop)
    }

    /// Erases every result that consulted one of `sites`, also those that end later. The audit log stays.
    pub async fn erase_sites(&self, sites: BitSet) -> LedgerResult<()> {
        self.store.ledger.change_manifest(ManifestCommand::EraseSites(sites)).await.map(drop)
    }
}
