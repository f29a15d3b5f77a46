//! What the grant service needs from the replicated state.

use std::sync::Arc;

use fedvar_ledger::{LeaderTerm, Ledger, LedgerResult};
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::grants::GrantTable;
use tokio::sync::watch;

/// The methods of [`Ledger`] with the same names. A test can supply a model.
pub trait GrantLedger: Send + Sync + 'static {
    fn watch_catalog(&self) -> watch::Receiver<Arc<Catalog>>;
    fn watch_grants(&self) -> watch::Receiver<Arc<GrantTable>>;
    fn watch_leadership(&self) -> watch::Receiver<Option<LeaderTerm>>;
    fn confirm_leadership(&self) -> impl Future<Output = LedgerResult<LeaderTerm>> + Send;
    fn commit_grants(&self, table: GrantTable) -> impl Future<Output = LedgerResult<Arc<GrantTable>>> + Send;
    fn get_cluster_id(&self) -> Option<u64>;
    fn get_unix_time_ms(&self) -> u64;
    fn get_leader_address(&self) -> Option<String>;
    fn list_member_addresses(&self) -> Vec<String>;
}

impl GrantLedger for Ledger {
    fn watch_catalog(&self) -> watch::Receiver<Arc<Catalog>> {
        self.watch_catalog()
    }

    fn watch_grants(&self) -> watch::Receiver<Arc<GrantTable>> {
        self.watch_grants()
    }

    fn watch_leadership(&self) -> watch::Receiver<Option<LeaderTerm>> {
        self.watch_leadership()
    }

    async fn confirm_leadership(&self) -> LedgerResult<LeaderTerm> {
        self.confirm_leadership().await
    }

    async fn commit_grants(&self, table: GrantTable) -> LedgerResult<Arc<GrantTable>> {
        self.commit_grants(table).await
    }

    fn get_cluster_id(&self) -> Option<u64> {
        self.get_cluster_id()
    }

    fn get_unix_time_ms(&self) -> u64 {
        self.get_unix_time_ms()
    }

    fn get_leader_address(&self) -> Option<String> {
        self.get_leader_address()
    }

    fn list_member_addresses(&self) -> Vec<String> {
        self.list_member_addresses()
    }
}
