//! A waiting query can outlast the rights with which it was submitted.

use fedvar_ledger::QueryId;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, Principal};
use fedvar_results::QueryRecord;

use super::QueryEngine;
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
        if owner.has_external_token() {
            return Ok(());
        }
        let principals = catalog.iter_querying_principals(self.0.ledger.get_unix_time_ms() / 1000);
        let holders: Vec<_> = principals.filter(|holder| holder.user == owner.user).collect();
        if holders.is_empty() {
            return report_end("every token of the query's owner has expired or was revoked");
        }
        owner.groups.retain(|group| holders.iter().any(|holder| holder.groups.contains(group)));
        Ok(())
    }

    /// Refuses a waiting query to its owner if their provider's token lacks a group that has opened a dataset to it.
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
        if !stored_request.request.wait_for_sites {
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
