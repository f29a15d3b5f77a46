//! Lets a registration wait until the watches have counted a catalog version that it is about to replace.
//!
//! A replacement that withdraws one carrier and adds another leaves the count equal. Only the version between its two
//! commits, with the old data and the new withdrawals, shows the fall that makes the new carrier a rise.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use fedvar_ledger::{LedgerResult, RecordSnapshot, RecordTransaction};
use tokio::time::{sleep, timeout};

use crate::Watches;
use crate::format::{Key, Kind, Owner};

const MAX_WAIT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

fn build_key(catalog_version: u64) -> Bytes {
    Key::new(Kind::Checkpoint).with_number(catalog_version).build()
}

/// Returns the catalog versions for which a registration waits.
pub fn read_checkpoints(records: &RecordSnapshot) -> io::Result<Vec<u64>> {
    records.scan_records(Key::new(Kind::Checkpoint).build(), None).map(|record| Ok(record?.value)).collect()
}

pub fn remove_checkpoint(transaction: &mut RecordTransaction, catalog_version: u64) {
    transaction.remove_record(build_key(catalog_version));
}

fn has_watches(records: &RecordSnapshot) -> io::Result<bool> {
    let mut owners = records.scan_records::<Owner>(Key::new(Kind::Owner).build(), None);
    Ok(owners.find(|record| !matches!(record, Ok(record) if record.value.target_count == 0)).transpose()?.is_some())
}

impl Watches {
    /// Returns once the watches have counted the dataset whose version is `catalog_version`, or have found it unusable,
    /// and at the latest after 60 s.
    pub async fn wait_for_evaluations(&self, catalog_version: u64) {
        if !matches!(timeout(MAX_WAIT, self.wait_for_checkpoint(catalog_version)).await, Ok(Ok(()))) {
            tracing::warn!(catalog_version, "a registration goes on before every watch has counted its withdrawals");
        }
    }

    async fn wait_for_checkpoint(&self, catalog_version: u64) -> LedgerResult<()> {
        if !self.ledger.read_records(has_watches).await? {
            return Ok(());
        }
        let mut transaction = RecordTransaction::default();
        transaction.put_record(build_key(catalog_version), &catalog_version);
        self.ledger.commit_records(transaction).await?;
        while self.ledger.read_records(read_checkpoints).await?.contains(&catalog_version) {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}
