//! Finds the records that may have been acknowledged, for a reader, a proposer of a key or a closing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::disk::UNREADABLE_SECTOR_TIMEOUT;
use fedvar_ledger::manifest::{BitSet, KeyHash, ManifestCommand, WalCommand, WalEpoch, WalEpochId, WalState};
use fedvar_ledger::{LedgerError, LedgerResult, MAX_COMMIT_DELAY_MS, QueryId};
use fedvar_rpc::Lane;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use super::former_files::Damage;
use super::holder::{ListRecords, MAX_BATCH_AGE, RecordPage};
use super::record::{Batch, Record, Selector};
use super::replies::{Findings, Replies};
use crate::AuditRecord;
use crate::store::Store;

/// For a page of a few MiB.
const PAGE_TIMEOUT: Duration = Duration::from_secs(20);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A caller repeats failed surveys for this long, in which a closing usually ends.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(50);

impl Store {
    /// Returns the damage that each page reports, which an intact holder has none of, and the batches.
    async fn fetch_batches(
        &self,
        epoch: &WalEpoch,
        index: u32,
        selector: &Selector,
    ) -> LedgerResult<(Vec<Damage>, Vec<Batch>)> {
        let (address, incarnation) = &epoch.holders[index as usize];
        let (lane, timeout) = match selector {
            Selector::Closing => (Lane::Bulk, PAGE_TIMEOUT),
            _ => (Lane::Interactive, CALL_TIMEOUT),
        };
        let mut request =
            ListRecords { epoch_id: epoch.id, incarnation: *incarnation, selector: selector.clone(), cursor: None };
        let (mut all_batches, mut damages, mut is_intact) = (Vec::new(), Vec::new(), None);
        loop {
            let RecordPage { damage, batches, next_cursor } =
                self.call_holder(address, lane, timeout, request.clone()).await?;
            if *is_intact.get_or_insert(damage.is_none()) != damage.is_none() {
                return Err(LedgerError::Unavailable(format!("coordinator {address} restarted during a survey")));
            }
            all_batches.extend(batches);
            damages.extend(damage);
            request.cursor = next_cursor;
            if next_cursor.is_none() {
                return Ok((damages, all_batches));
            }
        }
    }

    /// Returns the selected records of `epoch` that may have been acknowledged before the call, unless they are committed.
    pub(super) async fn survey_holders(&self, epoch: &WalEpoch, selector: &Selector) -> LedgerResult<Findings> {
        let fetch = |index| async move { (index, self.fetch_batches(epoch, index, selector).await) };
        let mut calls = FuturesUnordered::from_iter((0..epoch.holders.len() as u32).map(fetch));
        let (mut replies, mut causes, mut damages) = (Replies::default(), Vec::new(), Vec::new());
        while let Some((index, result)) = calls.next().await {
            match result {
                Ok((page_damages, batches)) => {
                    replies.add_reply(index, page_damages.is_empty(), batches);
                    damages.extend(page_damages.into_iter().map(|damage| (index, damage)));
                }
                Err(error) => causes.push((index, error)),
            }
            if let Some(findings) = replies.conclude_from_read_quorum(epoch) {
                return Ok(findings);
            }
        }
        self.pass_barrier().await?;
        let get_address = |index: u32| &epoch.holders[index as usize].0;
        if let Some((index, cause)) = causes.iter().find(|(index, _)| !self.is_holder_lost(get_address(*index))) {
            let address = get_address(*index);
            return Err(LedgerError::NoQuorum(format!(
                "coordinator {address} may have the newest queries: {cause}; start it, or stop it and run `fedvar admin \
                 coordinator declare-lost {address}`"
            )));
        }
        let current_epoch = self.get_wal_epoch();
        if current_epoch.id != epoch.id || current_epoch.state == WalState::Closed {
            return Ok(Findings::default());
        }
        // A holder leaves the members only in a forced new cluster, which has recorded its gap.
        let members = self.ledger.list_member_addresses();
        let lost_indexes = causes.iter().map(|(index, _)| *index).filter(|index| members.contains(get_address(*index)));
        self.check_for_loss(&current_epoch, lost_indexes.collect(), &damages).await?;
        Ok(replies.conclude_from_all_holders(&current_epoch))
    }

    /// Records a loss if a whole write quorum has lost batches, and a possible one if a part of it has. Fails while that may depend on an unreadable file.
    async fn check_for_loss(
        &self,
        epoch: &WalEpoch,
        mut lost_indexes: BitSet,
        damages: &[(u32, Damage)],
    ) -> LedgerResult<()> {
        lost_indexes.insert_all(
            &damages.iter().filter(|(_, damage)| damage.is_permanent(epoch)).map(|(index, _)| *index).collect(),
        );
        let unreadable_indexes =
            damages.iter().filter(|(_, damage)| damage.read_error.is_some()).map(|(index, _)| *index);
        let suspect_indexes = BitSet::from_iter(lost_indexes.iter().chain(unreadable_indexes));
        let is_quorum_suspect = suspect_indexes.iter().count() >= epoch.write_quorum_size;
        // Another holder cannot tell that its disk was copied while it ran.
        let mut awaited = damages.iter().filter(|(_, damage)| is_quorum_suspect || damage.has_recent_read_error);
        if let Some((index, error)) = awaited.find_map(|(index, damage)| Some((*index, damage.read_error.as_ref()?))) {
            let address = &epoch.holders[index as usize].0;
            return Err(LedgerError::NoQuorum(format!(
                "coordinator {address} may have the only copy of the newest queries: {error}; if this lasts for more \
                 than {UNREADABLE_SECTOR_TIMEOUT:?}, repair its disk, or remove that file and restart it"
            )));
        }
        let change_epoch = async |command| {
            self.ledger.change_manifest(ManifestCommand::ChangeWalEpoch(epoch.id, command)).await.map(drop)
        };
        if epoch.has_loss || suspect_indexes.iter().next().is_none() {
            return Ok(());
        } else if !is_quorum_suspect {
            let command = WalCommand::RecordPossibleLoss { unix_time_ms: self.ledger.get_unix_time_ms() };
            return if epoch.has_possible_loss { Ok(()) } else { change_epoch(command).await };
        }
        let holders = Vec::from_iter(lost_indexes.iter().map(|index| &epoch.holders[index as usize].0));
        tracing::error!(
            ?holders,
            "a write quorum has lost files of the write-ahead log, and possibly the newest queries"
        );
        // A holder fences the epoch if a batch stays above the checkpoints for `MAX_BATCH_AGE`.
        let max_age_ms = MAX_BATCH_AGE.as_millis() as u64 + MAX_COMMIT_DELAY_MS;
        let start_unix_ms = epoch.checkpoint_time_unix_ms.saturating_sub(max_age_ms);
        let gap = self.create_audit_gap(self.ledger.create_query_id(), start_unix_ms, self.ledger.get_unix_time_ms());
        change_epoch(WalCommand::RecordLoss(gap)).await
    }

    /// Commits the findings of a survey that has locked their keys, or has fenced the epoch.
    pub(super) async fn commit_findings(&self, epoch_id: WalEpochId, findings: Findings) -> LedgerResult<()> {
        self.commit_records(epoch_id, &[findings.unkeyed_records, findings.keyed_records].concat()).await
    }

    /// Surveys the local manifest's epoch until that succeeds. Returns its ID, and the findings.
    async fn survey_current_epoch(&self, selector: &Selector) -> LedgerResult<(WalEpochId, Findings)> {
        let deadline = Instant::now() + SURVEY_TIMEOUT;
        loop {
            let epoch = self.get_wal_epoch();
            if epoch.state == WalState::Closed {
                return Ok((epoch.id, Findings::default()));
            }
            match self.ledger.require_contact(self.survey_holders(&epoch, selector)).await {
                Ok(findings) => return Ok((epoch.id, findings)),
                Err(error) if Instant::now() >= deadline || !self.ledger.is_ready() => return Err(error),
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Keeps the log from acknowledging a query with `key_hash` in the returned epoch, so that `id` can be proposed in it.
    ///
    /// Returns `None` if another query may have been acknowledged, after it has committed that one.
    pub(crate) async fn lock_key(&self, key_hash: KeyHash, id: QueryId) -> LedgerResult<Option<WalEpochId>> {
        let (epoch_id, findings) = self.survey_current_epoch(&Selector::Keys(vec![key_hash])).await?;
        if findings.keyed_records.iter().all(|record| record.header.id == id) {
            return Ok(Some(epoch_id));
        }
        self.commit_findings(epoch_id, findings).await.map(|()| None)
    }

    /// Returns when the local manifest has every commit, and each selected query, that was acknowledged before the call.
    pub(crate) async fn flush_wal(&self, selector: Selector) -> LedgerResult<()> {
        loop {
            let (epoch_id, mut findings) = self.survey_current_epoch(&selector).await?;
            if !matches!(selector, Selector::Keys(_)) && !findings.keyed_records.is_empty() {
                let key_hashes =
                    BTreeSet::from_iter(findings.keyed_records.drain(..).filter_map(|record| record.get_key_hash()));
                let (key_epoch_id, locked) =
                    self.survey_current_epoch(&Selector::Keys(Vec::from_iter(key_hashes))).await?;
                if key_epoch_id == epoch_id {
                    findings.unkeyed_records.extend(locked.unkeyed_records);
                    findings.keyed_records = locked.keyed_records;
                }
            }
            self.commit_findings(epoch_id, findings).await?;
            self.pass_barrier().await?;
            if self.get_wal_epoch().id == epoch_id {
                return Ok(());
            }
        }
    }

    /// Returns the audit records that were acknowledged before the call, unless the local manifest has them on return.
    pub(crate) async fn list_uncommitted_audit_records(&self) -> LedgerResult<Vec<AuditRecord>> {
        loop {
            let (epoch_id, findings) = self.survey_current_epoch(&Selector::AuditLog).await?;
            self.pass_barrier().await?;
            if self.get_wal_epoch().id == epoch_id {
                let describe =
                    |record: &Arc<Record>| AuditRecord::from_query(record.header.clone(), record.request.clone());
                return Ok(findings.unkeyed_records.iter().map(describe).collect());
            }
        }
    }
}
