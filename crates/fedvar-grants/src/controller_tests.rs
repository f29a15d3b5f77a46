//! The controller on a model of the ledger.

use std::sync::Arc;

use fedvar_lease::protocol::Heartbeat;
use fedvar_ledger::{LeaderTerm, LedgerError, LedgerResult};
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::grants::GrantTable;
use tokio::sync::watch;

use crate::GrantLedger;
use crate::controller::Controller;

/// A node that believes that it leads, and whose table has the active worker 1.
struct ModelLeader {
    has_quorum: bool,
}

impl GrantLedger for ModelLeader {
    fn watch_catalog(&self) -> watch::Receiver<Arc<Catalog>> {
        watch::channel(Arc::default()).1
    }

    fn watch_grants(&self) -> watch::Receiver<Arc<GrantTable>> {
        watch::channel(Arc::new(GrantTable { workers: [(1, Default::default())].into(), ..Default::default() })).1
    }

    fn watch_leadership(&self) -> watch::Receiver<Option<LeaderTerm>> {
        watch::channel(Some(1)).1
    }

    async fn confirm_leadership(&self) -> LedgerResult<LeaderTerm> {
        if self.has_quorum { Ok(1) } else { Err(LedgerError::NotLeader) }
    }

    async fn commit_grants(&self, _: GrantTable) -> LedgerResult<Arc<GrantTable>> {
        Err(LedgerError::NotLeader)
    }

    fn get_cluster_id(&self) -> Option<u64> {
        Some(1)
    }

    fn get_unix_time_ms(&self) -> u64 {
        0
    }

    fn get_leader_address(&self) -> Option<String> {
        None
    }

    fn list_member_addresses(&self) -> Vec<String> {
        Vec::new()
    }
}

/// A later leader may have suspended the worker and started its quarantine.
#[tokio::test]
async fn leader_without_a_quorum_renews_no_lease() {
    for has_quorum in [true, false] {
        let controller = Controller::new(ModelLeader { has_quorum }, Default::default());
        let heartbeat = Heartbeat {
            worker: 1,
            cluster_id: Some(1),
            report: Default::default(),
            max_delay_ms: 0,
            is_forwarded: false,
        };
        let allowances = controller.handle_heartbeat(heartbeat).await.and_then(|reply| reply.allowances);
        assert_eq!(allowances.is_some(), has_quorum);
    }
}
