//! Calls to the workers that hold a site's permits, repeated at another one after a failure.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use fedvar_protocol::catalog::Site;
use fedvar_protocol::grants::Reader;
use fedvar_protocol::task::{TaskError, WorkerFailure};
use fedvar_rpc::{Channel, Lane, Method, RpcError};
use itertools::Itertools;
use tokio::time::{Instant, sleep};

use crate::error::{ApiError, ApiResult};
use crate::state::Coordinator;

/// How long a call waits for a usable reader, in addition to the longest quarantine of the site's permits.
const READER_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MAX_AVOIDED_CHECK_COUNT: u32 = 4;

/// Each attempt already includes the worker's own retries of a read.
const MAX_SITE_ATTEMPT_COUNT: u32 = 3;
const SITE_RETRY_DELAY: Duration = Duration::from_millis(300);

pub fn report_rpc_error(error: RpcError) -> TaskError {
    WorkerFailure::CallFailed { cause: error.to_string() }.into()
}

pub struct SiteReaders<'a> {
    state: &'a Coordinator,
    pub site: &'a Site,
    next_reader_index: AtomicUsize,
}

/// The failures since an operation last made progress.
#[derive(Default)]
pub struct RetryState {
    site_failure_count: u32,
    first_worker_failure_at: Option<Instant>,
}

impl<'a> SiteReaders<'a> {
    pub fn new(state: &'a Coordinator, site: &'a Site) -> Self {
        Self { state, site, next_reader_index: AtomicUsize::new(rand::random::<u16>().into()) }
    }

    /// Leaves out the readers that are cut off from this coordinator or from the site, unless all are.
    fn list_readers(&self) -> Vec<Reader> {
        let readers = self.state.ledger.get_local_grants().list_readers(&self.site.id);
        readers.into_iter().min_set_by_key(|reader| self.state.engine.is_reader_avoided(&self.site.id, reader.worker))
    }

    /// Returns once other readers of the site work, and `reader` has not for a while.
    async fn wait_until_avoided(&self, reader: &Reader) {
        let mut avoided_count = 0;
        while avoided_count < MAX_AVOIDED_CHECK_COUNT {
            sleep(HEALTH_CHECK_INTERVAL).await;
            let is_avoided = self.state.engine.is_reader_avoided(&self.site.id, reader.worker)
                && self.list_readers().iter().all(|other| other.worker != reader.worker);
            avoided_count = if is_avoided { avoided_count + 1 } else { 0 };
        }
    }

    /// Runs `operation` at the next reader. An inspection can take any time, so instead of a timeout,
    /// the loss of the reader's lease ends the call to a worker that hangs.
    pub async fn run_at_reader<T, F>(&self, operation: impl FnOnce(Channel) -> F) -> Result<T, TaskError>
    where
        F: Future<Output = Result<T, TaskError>>,
    {
        let readers = self.list_readers();
        let Some(reader) = readers.get(self.next_reader_index.fetch_add(1, Ordering::Relaxed) % readers.len().max(1))
        else {
            return Err(WorkerFailure::NoReader.into());
        };
        let mut tables = self.state.ledger.watch_grants();
        let wait_for_loss = tables
            .wait_for(|table| table.workers.get(&reader.worker).is_none_or(|entry| entry.suspended_revision.is_some()));
        tokio::select! {
            result = operation(self.state.transport.get_node_channel(&reader.rpc_address, reader.worker, Lane::Bulk)) => result,
            _ = wait_for_loss => Err(WorkerFailure::LeaseLost { address: reader.rpc_address.to_string() }.into()),
            () = self.wait_until_avoided(reader) => {
                Err(WorkerFailure::Partitioned { address: reader.rpc_address.to_string() }.into())
            }
        }
    }

    /// Waits until an operation that failed with `error` should run again, or returns the final error.
    pub async fn wait_for_retry(&self, retry: &mut RetryState, error: TaskError) -> ApiResult<()> {
        let id = &self.site.id;
        if self.state.ledger.get_local_catalog().sites.get(id).is_some_and(|site| site.paused) {
            return Err(ApiError::conflict(
                "site_paused",
                format!(
                    "site {id:?} is paused, so its files cannot be read; to withdraw somebody before it is resumed, remove their dataset"
                ),
            ));
        }
        match error {
            TaskError::WorkerUnavailable(cause) => {
                let failed_at = *retry.first_worker_failure_at.get_or_insert_with(Instant::now);
                if failed_at.elapsed() > READER_TIMEOUT + Duration::from_millis(self.site.max_read_duration_ms) {
                    return Err(ApiError::unavailable("no_worker", format!("no worker can read site {id:?}: {cause}")));
                }
                sleep(POLL_INTERVAL.max(failed_at.elapsed() / 20)).await;
            }
            TaskError::SiteUnavailable(cause) => {
                retry.site_failure_count += 1;
                if retry.site_failure_count == MAX_SITE_ATTEMPT_COUNT {
                    return Err(ApiError::unprocessable(
                        "site_unavailable",
                        format!("cannot read site {id:?}: {cause}"),
                    ));
                }
                sleep(SITE_RETRY_DELAY).await;
            }
            TaskError::InvalidData(_) | TaskError::DatasetRetired(_) => {
                return Err(ApiError::unprocessable("invalid_dataset", error));
            }
        }
        Ok(())
    }

    pub async fn call_with_retries<T, M: Method<Response = Result<T, TaskError>>>(&self, request: &M) -> ApiResult<T> {
        let mut retry = RetryState::default();
        loop {
            match self
                .run_at_reader(|channel| async move { channel.call(request).await.map_err(report_rpc_error)? })
                .await
            {
                Ok(response) => return Ok(response),
                Err(error) => self.wait_for_retry(&mut retry, error).await?,
            }
        }
    }
}
