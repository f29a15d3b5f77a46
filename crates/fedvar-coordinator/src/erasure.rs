//! Ends each erasure once no coordinator's disk has the site's data, which is also in the ledger's records.

use std::time::Duration;

use fedvar_ledger::manifest::BitSet;
use fedvar_query::QueryError;
use tokio::time::sleep;

use crate::state::Coordinator;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

impl Coordinator {
    /// Never returns. It works while this node leads, and a new leader starts again.
    pub(crate) async fn finish_erasures(&self) {
        let (leadership, mut purged_sites) = (self.ledger.watch_leadership(), BitSet::default());
        let mut last_message = None;
        loop {
            sleep(CHECK_INTERVAL).await;
            let sites = self.ledger.list_unfinished_erasures();
            if sites == BitSet::default() || leadership.borrow().is_none() {
                purged_sites = BitSet::default();
                continue;
            }
            let message = self.advance_erasure(sites, &mut purged_sites).await.err().map(|error| error.to_string());
            if let Some(error) = message.as_ref().filter(|_| message != last_message) {
                tracing::warn!(error, "cannot finish an erasure; this will be retried");
            }
            last_message = message;
        }
    }

    /// `purged_sites` are those whose records were gone when this node last requested a purge.
    async fn advance_erasure(&self, sites: BitSet, purged_sites: &mut BitSet) -> Result<(), QueryError> {
        if *purged_sites != sites {
            self.ledger.read_catalog().await?;
            self.engine.remove_parts_of_sites(&sites).await?;
            // The evaluation of each owner's watches removes their counts and events.
            let (stored_sites, numbers) = (self.watches.list_stored_sites().await?, self.ledger.list_site_numbers());
            if stored_sites.iter().filter_map(|site| numbers.get(site)).any(|number| sites.contains(*number)) {
                return Ok(());
            }
            self.ledger.request_history_purge().await?;
            *purged_sites = sites;
        }
        self.results.finish_erasure(purged_sites).await?;
        Ok(())
    }
}
