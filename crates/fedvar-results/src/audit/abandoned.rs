//! The audit records of queries that are not committed, and can end without a commit, as by a crash or a disconnect.

use std::time::Duration;

use fedvar_ledger::LedgerResult;
use tokio::time::sleep;

use super::AuditRecord;
use crate::Submission;
use crate::queries::QueryHeader;
use crate::store::ResultStore;
use crate::wal::{CatalogCheck, Record};

/// Bounds the memory of the records that wait for a quorum.
pub const MAX_ABANDONED_RECORDS_SIZE: usize = 256 << 20;
/// An estimate of the memory of one record's task.
const TASK_SIZE: usize = 8 << 10;
const RETRY_DELAY: Duration = Duration::from_secs(1);

fn build_record(submission: Submission) -> AuditRecord {
    AuditRecord::from_query(QueryHeader::from(&submission), submission.request)
}

impl ResultStore {
    /// Returns when a majority has the audit record of `submission`. Readers merge it with any other record of its ID.
    pub async fn record_started_query(&self, submission: Submission) -> LedgerResult<()> {
        self.record_provisional_query(submission, None).await
    }

    /// As [`Self::record_started_query`], and confirms `check`.
    pub async fn record_provisional_query(
        &self,
        submission: Submission,
        check: Option<&CatalogCheck>,
    ) -> LedgerResult<()> {
        let (header, request) = (QueryHeader::from(&submission), submission.request.clone());
        if self.store.append_to_wal(Record { header, request, result: None }, check).await? {
            return Ok(());
        }
        Box::pin(self.store.write_records(&[build_record(submission)])).await
    }

    /// Stores the audit record of `submission` in the background. Readers merge it with any other record of its ID.
    pub fn record_abandoned_query(&self, submission: Submission) {
        let (id, record) = (submission.id, build_record(submission));
        let (store, size) = (self.store.clone(), (TASK_SIZE + record.estimate_size()) as u32);
        let Ok(permit) = store.abandoned_record_permits.clone().try_acquire_many_owned(size) else {
            let sites: Vec<_> = record.sites.iter().collect();
            tracing::error!(query_id = %id, user = %record.owner, ?sites, "cannot store the audit record of a query");
            return;
        };
        self.store.spawn(async move {
            while store.write_records(std::slice::from_ref(&record)).await.is_err() {
                sleep(RETRY_DELAY).await;
                store.ledger.wait_until_ready().await;
            }
            drop(permit);
        });
    }
}
