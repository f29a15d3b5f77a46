//! Records the sites that a later plan adds to a running query.
//!
//! The query's audit record has the time of its submission, whose period a steward can have read already.

use fedvar_ledger::QueryId;
use fedvar_ledger::manifest::BitSet;
use fedvar_protocol::codec;
use fedvar_results::Submission;
use serde::{Deserialize, Serialize};

use super::QueryEngine;
use crate::QueryError;
use crate::request::LATER_PLAN_FORMAT;

/// The query of an audit record that has the time and the added sites of a later plan.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LaterPlanRecord {
    pub query_id: QueryId,
    pub submitted_at_unix_ms: u64,
}

/// Returns the query if the `request` of an audit record is that of a later plan, and the query's stored request.
pub fn split_later_plan_record(request: &[u8]) -> Result<(Option<LaterPlanRecord>, &[u8]), QueryError> {
    let [LATER_PLAN_FORMAT, body @ ..] = request else { return Ok((None, request)) };
    let (record, stored_request) = codec::split_prefix(body)?;
    Ok((Some(record), stored_request))
}

impl QueryEngine {
    /// As [`fedvar_results::ResultStore::add_query_sites`], after an audit record of the new sites at the present time.
    pub(super) async fn add_query_sites(
        &self,
        id: QueryId,
        sites: BitSet,
        catalog_version: u64,
    ) -> Result<(), QueryError> {
        let (ledger, results) = (&self.0.ledger, &self.0.results);
        if let Some(query) = results.find_running_query(id) {
            let added_sites = BitSet::from_iter(sites.iter().filter(|&number| !query.sites.contains(number)));
            if added_sites != BitSet::default() {
                let record = LaterPlanRecord { query_id: id, submitted_at_unix_ms: query.submitted_at_unix_ms };
                let prefix = codec::encode_after(vec![LATER_PLAN_FORMAT], &record);
                let submission = Submission {
                    id: ledger.create_query_id(),
                    owner: query.owner.clone(),
                    idempotency_key: None,
                    submitted_at_unix_ms: ledger.get_unix_time_ms(),
                    request: [&prefix[..], &query.request].concat().into(),
                    sites: added_sites,
                };
                results.record_started_query(submission).await?;
            }
        }
        Ok(results.add_query_sites(id, sites, catalog_version).await?)
    }
}
