//! The audit log in a backup: self-contained parts, which can be restored in any order and more than once.

use std::collections::BTreeMap;

use bytes::Bytes;
use fedvar_ledger::manifest::{BitSet, ManifestCommand, Summary};
use fedvar_ledger::{LedgerError, LedgerResult, QueryId};
use fedvar_protocol::Name;
use fedvar_protocol::catalog::RestoreStage;
use serde::{Deserialize, Serialize};

use super::{AuditPage, AuditPosition, AuditRecord};
use crate::segment::frame::{compress_value, decompress_value};
use crate::store::{ResultStore, Store};

/// A part is this byte, the BLAKE3 hash of the rest, and a compressed [`Part`].
const FORMAT_VERSION: u8 = 1;
const PART_RECORD_COUNT: usize = 200_000;

#[derive(Serialize, Deserialize)]
struct Part {
    site_numbers: BTreeMap<(Name, u64), u32>,
    records: Vec<AuditRecord>,
    gaps: Vec<Summary>,
}

pub fn add_part_checksum(body: &[u8]) -> Vec<u8> {
    [&[FORMAT_VERSION][..], blake3::hash(body).as_bytes(), body].concat()
}

/// Returns the body of a part.
pub fn verify_part(encoded: &[u8]) -> LedgerResult<&[u8]> {
    let refuse = |reason: &str| Err(LedgerError::InvalidRequest(format!("invalid audit log in the backup: {reason}")));
    match encoded.split_first().and_then(|(version, rest)| Some((*version, rest.split_first_chunk::<32>()?))) {
        Some((FORMAT_VERSION, (digest, body))) if blake3::hash(body) == *digest => Ok(body),
        Some((FORMAT_VERSION, _)) | None => refuse("its checksum does not match, so it is truncated or damaged"),
        Some((version, _)) => {
            refuse(&format!("it has format version {version}, and this program reads {FORMAT_VERSION}"))
        }
    }
}

impl Store {
    /// Returns a gap of all sites between two times, which expires as a record of `id` does.
    pub(crate) fn create_audit_gap(&self, id: QueryId, start_unix_ms: u64, end_unix_ms: u64) -> Summary {
        let sites = self.ledger.list_site_numbers().into_values().collect();
        Summary {
            ids: Some((id, id)),
            times_unix_ms: Some((start_unix_ms, end_unix_ms.max(start_unix_ms))),
            sites,
            ..Summary::default()
        }
    }

    /// Extends the gap of each recovery that is not in `gaps` to `sites`, which the recovered state can lack.
    async fn update_recoveries(&self, gaps: &[Summary], sites: BitSet) -> LedgerResult<()> {
        let current_gaps = self.ledger.read_manifest().header.audit_gaps.clone();
        for gap in current_gaps.iter().filter(|gap| gaps.iter().all(|other| other.ids != gap.ids)) {
            // The gap of a recovery has one ID, which holds the ledger time of the recovered state.
            let ids = gap.ids.filter(|(first_id, last_id)| first_id == last_id && gap.owners == BitSet::default());
            if ids.is_none() || gap.times_unix_ms.is_none() {
                continue;
            }
            let is_covered = |site| current_gaps.iter().any(|other| other.ids == ids && other.sites.contains(site));
            let new_sites = BitSet::from_iter(sites.iter().filter(|&site| !is_covered(site)));
            if new_sites != BitSet::default() {
                let extension = Summary { sites: new_sites, ..gap.clone() };
                self.ledger.change_manifest(ManifestCommand::AddAuditGap(extension)).await?;
            }
        }
        Ok(())
    }

    /// Returns the period of a backup whose audit log is not restored yet.
    pub(super) fn find_unrestored_period(&self) -> Option<Summary> {
        let (backup, _) =
            self.ledger.get_local_catalog().restore.filter(|(_, stage)| *stage != RestoreStage::Finished)?;
        Some(self.create_audit_gap(QueryId::new(backup.ledger_time_ms, 0), 0, backup.audit_end_unix_ms))
    }
}

impl ResultStore {
    /// Returns the part with the newest records before `cursor`, and the cursor of the next part.
    pub async fn read_audit_backup(
        &self,
        cursor: Option<AuditPosition>,
    ) -> LedgerResult<(Vec<u8>, Option<AuditPosition>)> {
        let AuditPage { records, gaps, next_cursor } =
            self.read_audit_page(&Default::default(), cursor, PART_RECORD_COUNT).await?;
        let part = Part { site_numbers: self.store.ledger.list_site_numbers(), records, gaps };
        let body = self.store.local.run_computation(move || compress_value(&part)).await?;
        Ok((add_part_checksum(&body), next_cursor))
    }

    pub async fn restore_audit_backup(&self, encoded_part: Bytes) -> LedgerResult<()> {
        let (store, ledger) = (&self.store, &self.store.ledger);
        let Part { site_numbers, mut records, mut gaps } =
            store.local.run_computation(move || decompress_value(verify_part(&encoded_part)?)).await??;
        let current_numbers = ledger.assign_site_numbers(site_numbers.keys().cloned().collect()).await?;
        let numbers: BTreeMap<_, _> =
            site_numbers.iter().map(|(site, number)| (*number, current_numbers[site])).collect();
        for sites in records.iter_mut().map(|record| &mut record.sites).chain(gaps.iter_mut().map(|gap| &mut gap.sites))
        {
            *sites = sites.iter().filter_map(|number| numbers.get(&number).copied()).collect::<BitSet>();
        }
        store.update_recoveries(&gaps, numbers.into_values().collect()).await?;
        for gap in gaps {
            ledger.change_manifest(ManifestCommand::AddAuditGap(gap)).await?;
        }
        store.append_audit_records(records).await
    }

    /// Records that any audit record until now can be missing.
    pub async fn record_incomplete_restore(&self) -> LedgerResult<()> {
        let ledger = &self.store.ledger;
        let gap = self.store.create_audit_gap(ledger.create_query_id(), 0, ledger.get_unix_time_ms());
        ledger.change_manifest(ManifestCommand::AddAuditGap(gap)).await.map(drop)
    }
}
