//! A query that waits, or has a long `timeout_s`, can outlast the rights with which it was submitted.

use fedvar_api::query::QueryRequest;
use fedvar_ledger::QueryId;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, Principal};
use fedvar_results::QueryRecord;

use super::QueryEngine;
use crate::plan::LARGE_PLAN_TIMEOUT;
use crate::request::decode_versioned;
use crate::{ErrorKind, QueryError};

const ACCESS_ENDED_CODE: &str = "access_ended";

impl QueryEngine {
    /// Removes the groups that `owner` has lost since the submission of query `id`. Fails if no token is left.
    pub(super) fn narrow_access(
        &self,
        owner: &mut Principal,
        id: QueryId,
        catalog: &Catalog,
    ) -> Result<(), QueryError> {
        let report_end = |message| Err(QueryError::new(ErrorKind::Unauthenticated, ACCESS_ENDED_CODE, message));
        if !self.is_after_removal(owner, id) {
            return report_end("the query's owner was removed");
        }
        if !self.remove_lost_groups(owner, catalog) {
            return report_end("every token of the query's owner has expired or was revoked");
        }
        Ok(())
    }

    /// Keeps only the groups of the unexpired tokens of `owner`. Returns false if there is no such token.
    pub(in crate::engine) fn remove_lost_groups(&self, owner: &mut Principal, catalog: &Catalog) -> bool {
        if owner.has_external_token() {
            return true;
        }
        let principals = catalog.iter_querying_principals(self.0.ledger.get_unix_time_ms() / 1000);
        let holders: Vec<_> = principals.filter(|holder| holder.user == owner.user).collect();
        owner.groups.retain(|group| holders.iter().any(|holder| holder.groups.contains(group)));
        !holders.is_empty()
    }

    /// Refuses a long query to its owner if their provider's token lacks a group that has opened a dataset to it.
    ///
    /// A provider cannot be asked while the query runs, so only a request shows that its user has lost a group.
    pub(in crate::engine) fn check_provider_groups(
        &self,
        caller: &Principal,
        record: &QueryRecord,
    ) -> Result<(), QueryError> {
        if record.owner != caller.user || !caller.user.starts_with(Principal::PROVIDER_PREFIX) {
            return Ok(());
        }
        let stored_request = decode_versioned(&record.request)?;
        let QueryRequest { wait_for_sites, timeout_s, .. } = stored_request.request;
        if !wait_for_sites && timeout_s.is_none_or(|timeout_s| timeout_s <= LARGE_PLAN_TIMEOUT.as_secs_f64()) {
            return Ok(());
        }
        let catalog = self.0.ledger.get_local_catalog();
        let opens_dataset = |group: &&Name| {
            catalog
                .datasets
                .values()
                .any(|dataset| dataset.groups.contains(group) || dataset.trusted_groups.contains(group))
        };
        let mut lost_groups = stored_request.principal.groups.iter().filter(|group| !caller.groups.contains(group));
        let Some(group) = lost_groups.find(opens_dataset) else { return Ok(()) };
        let message = format!("the query was submitted with group {group:?}, which the token lacks; submit it again");
        Err(QueryError::new(ErrorKind::Forbidden, ACCESS_ENDED_CODE, message))
    }
}
