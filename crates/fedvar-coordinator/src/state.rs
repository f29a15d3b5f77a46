//! What the routes of one coordinator share.

use std::sync::Arc;

use fedvar_grants::GrantService;
use fedvar_ledger::Ledger;
use fedvar_protocol::Name;
use fedvar_query::QueryEngine;
use fedvar_reference::ReferenceStore;
use fedvar_results::ResultStore;
use fedvar_rpc::Transport;
use fedvar_watches::Watches;
use prometheus_client::registry::Registry;
use tokio::sync::RwLock;
use tokio_util::sync::CancellationToken;

use crate::audit_events::PendingRefusals;
use crate::auth::Authenticator;
use crate::budget::Budget;
use crate::catalog::CatalogBatch;
use crate::error::{ApiError, ApiResult};
use crate::http::BodyBudgets;
use crate::registration::{RunningAttempts, SourceComparer};

pub struct Coordinator {
    pub ledger: Ledger,
    pub results: ResultStore,
    pub beacon: fedvar_beacon::Beacon,
    pub serves_tls: bool,
    pub engine: QueryEngine,
    pub watches: Watches,
    pub grants: GrantService,
    pub transport: Transport,
    pub references: Arc<ReferenceStore>,
    pub authenticator: Authenticator,
    pub registry: Registry,
    pub body_budgets: BodyBudgets,
    /// The requests that wait for a query, by user. Each occupies a connection.
    pub wait_budget: Arc<Budget<Name>>,
    /// Each export of the audit log holds one large page.
    pub audit_export_budget: Arc<Budget<Name>>,
    pub pending_refusals: PendingRefusals,
    pub attempts: RunningAttempts,
    pub source_comparer: SourceComparer,
    /// Held exclusively for a compare-and-set and shared for other changes of the catalog, so that
    /// the changes of this node do not make each other retry. It holds the batch that is not yet proposed.
    pub catalog_lock: Arc<RwLock<Option<CatalogBatch>>>,
    /// Cancelled when the node starts to shut down.
    pub shutdown: CancellationToken,
}

pub type SharedState = Arc<Coordinator>;

impl Coordinator {
    /// Returns the cluster's time, which a wrong clock at this node does not affect.
    pub fn get_unix_time_s(&self) -> u64 {
        self.ledger.get_unix_time_ms() / 1_000
    }

    pub fn check_readiness(&self) -> ApiResult<()> {
        if self.shutdown.is_cancelled() {
            return Err(ApiError::unavailable("shutting_down", "this coordinator is shutting down"));
        }
        if !self.ledger.is_ready() {
            return Err(ApiError::unavailable("no_quorum", "this coordinator is catching up or has no leader"));
        }
        Ok(())
    }
}
