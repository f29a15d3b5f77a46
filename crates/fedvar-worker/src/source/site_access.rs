//! Reads from one site under the worker's memory budget.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fedvar_protocol::catalog::Site;
use fedvar_protocol::file::PinnedObject;
use fedvar_protocol::task::{SiteFailure, TaskError, UserKey, WorkClass};
use fedvar_storage::{ReadContext, SiteReader};
use futures::FutureExt;
use tokio_util::task::AbortOnDropHandle;

use crate::error::FileError;
use crate::schedule::memory_budget::MemoryPermit;
use crate::worker::Worker;

/// Registration and maintenance share the scans' capacity as one more user.
pub(crate) const BACKGROUND_CONTEXT: ReadContext = ReadContext { class: WorkClass::Scan, user: UserKey(0) };

/// One user's access to one site.
#[derive(Clone)]
pub(crate) struct SiteAccess {
    pub worker: Arc<Worker>,
    pub reader: SiteReader,
    pub site: Arc<Site>,
    pub context: ReadContext,
}

/// Holds a memory permit until the last slice of `bytes` is dropped.
struct ReservedBytes {
    bytes: Bytes,
    _permit: MemoryPermit,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl SiteAccess {
    pub fn new(worker: Arc<Worker>, site: &str, context: ReadContext) -> Result<Self, TaskError> {
        let (reader, site) = worker.storage.open_site(site)?;
        if site.paused {
            return Err(SiteFailure::Paused.into());
        }
        Ok(Self { worker, reader, site, context })
    }

    pub fn for_registration(worker: Arc<Worker>, site: &str) -> Result<Self, TaskError> {
        let access = Self::new(worker, site, BACKGROUND_CONTEXT)?;
        Ok(Self { reader: access.reader.for_registration(), ..access })
    }

    /// Returns the age from which a query renews a confirmation, so that it never has to wait for one.
    #[inline]
    pub fn get_renewal_age(&self) -> Duration {
        Duration::from_micros(self.site.cache_ttl_ms.saturating_mul(750))
    }

    /// Returns bytes that count against the memory budget until they are dropped.
    ///
    /// A caller that holds them while it waits for another read can deadlock.
    pub async fn read_range(&self, object: &PinnedObject, range: Range<u64>) -> Result<Bytes, FileError> {
        let permit = self.reserve_read(&range).await;
        let (bytes, permit) = self.finish_read(object, range, permit).await?;
        Ok(Bytes::from_owner(ReservedBytes { bytes, _permit: permit }))
    }

    /// Starts a read in its own task, so that the copying of many large bodies uses many threads.
    pub fn spawn_read(
        &self,
        object: &PinnedObject,
        range: Range<u64>,
    ) -> impl Future<Output = Result<(Bytes, MemoryPermit), FileError>> + use<> {
        let (access, object, permit) = (self.clone(), object.clone(), self.reserve_read(&range));
        let read = tokio::spawn(async move { access.finish_read(&object, range, permit.await).await });
        AbortOnDropHandle::new(read).map(|outcome| outcome.unwrap_or(Err(FileError::Panicked)))
    }

    /// Queues at once, so that the reads of one range get their memory in order.
    fn reserve_read(&self, range: &Range<u64>) -> impl Future<Output = MemoryPermit> + use<> {
        let budget = &self.worker.read_memory[self.context.class as usize];
        // All follow-up reads are one user, whose one turn in a long rotation would be too few.
        let rank = u128::from(!self.context.is_follow_up());
        budget.reserve_ranked_memory(&self.site.id, self.context.user, rank, range.end - range.start)
    }

    async fn finish_read(
        &self,
        object: &PinnedObject,
        range: Range<u64>,
        permit: MemoryPermit,
    ) -> Result<(Bytes, MemoryPermit), FileError> {
        if range.is_empty() {
            return Ok((Bytes::new(), permit));
        }
        self.worker.metrics.requested_bytes[self.context.class as usize].inc_by(range.end - range.start);
        Ok((self.reader.read_range(object, range, self.context).await?, permit))
    }

    /// Runs `job` on the decoding threads.
    pub fn run_job<T, F>(&self, job: F) -> impl Future<Output = Result<T, FileError>> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> Result<T, FileError> + Send + 'static,
    {
        let (worker, class) = (&self.worker, self.context.class);
        let backlog_size =
            (class == WorkClass::Scan).then(|| worker.job_memory[class as usize].get_queued_size(&self.site.id));
        worker.pool.run_job(self.context, backlog_size, job)
    }
}
