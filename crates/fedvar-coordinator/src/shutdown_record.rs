//! Closes, at the next start, the attempts that a shutdown without a quorum left open.
//!
//! An open attempt counts as a crash of its query or registration. The loss of the file has only that effect.

use std::path::{Path, PathBuf};
use std::time::Duration;

use fedvar_ledger::{ExecutorId, QueryId};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::error::ApiResult;
use crate::registration::close_registration_attempts;
use crate::state::SharedState;

const FILE_NAME: &str = "shutdowns.json";
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
struct ShutdownRecord {
    executor: ExecutorId,
    has_open_registrations: bool,
}

impl ShutdownRecord {
    async fn close_attempts(&self, state: &SharedState) -> ApiResult<()> {
        // The barrier makes the local manifest and catalog current.
        state.ledger.read_catalog().await?;
        let ids = list_attempted_queries(state, self.executor).into_iter();
        try_join_all(ids.map(|id| state.results.set_executor_attempt(id, self.executor, false))).await?;
        if self.has_open_registrations {
            close_registration_attempts(state, self.executor).await?;
        }
        Ok(())
    }
}

fn list_attempted_queries(state: &SharedState, executor: ExecutorId) -> Vec<QueryId> {
    let queries = state.results.list_running_queries().into_iter();
    queries.filter(|query| query.open_attempts.contains(&executor)).map(|query| query.id).collect()
}

pub struct ShutdownRecords {
    path: PathBuf,
    records: Vec<ShutdownRecord>,
}

impl ShutdownRecords {
    pub fn read_file(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let records = std::fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        Self { path, records: records.unwrap_or_default() }
    }

    pub async fn close_attempts(&mut self, state: &SharedState) {
        while let Some(record) = self.records.last() {
            if record.close_attempts(state).await.is_ok() {
                self.records.pop();
                self.write_file();
            } else {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    pub fn record_shutdown(&mut self, state: &SharedState, has_open_registrations: bool) {
        let executor = state.ledger.get_executor_id();
        // The opening of a query's attempt can be in the log and not yet committed.
        if has_open_registrations || !state.results.list_running_queries().is_empty() {
            self.records.push(ShutdownRecord { executor, has_open_registrations });
            self.write_file();
        }
    }

    fn write_file(&self) {
        let result = match self.records.is_empty() {
            true => std::fs::remove_file(&self.path),
            false => std::fs::write(&self.path, serde_json::json!(self.records).to_string()),
        };
        if let Err(error) = result {
            tracing::warn!(path = %self.path.display(), %error, "cannot update the records of shutdowns");
        }
    }
}
