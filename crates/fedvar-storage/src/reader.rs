//! Reads from one site, with retries.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fedvar_core::catalog::Site;
use fedvar_core::file::PinnedObject;
use fedvar_core::task::{UserKey, WorkClass};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::attempt::{Dialer, Failure, FailureKind};
use crate::connection::Response;
use crate::endpoint::{Endpoint, Target};
use crate::permits::PermitPool;
use crate::validation::{is_strong_etag, validate_probe, validate_range};
use crate::{ReadError, validate_path};

/// A longer range is read in parts.
const MAX_REQUEST_SIZE: u64 = 4 << 20;
const MAX_CONCURRENT_PARTS: usize = 16;

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// On whose behalf a read waits for a permit.
#[derive(Clone, Copy, Debug)]
pub struct ReadContext {
    pub class: WorkClass,
    pub user: UserKey,
}

pub(crate) struct SiteState {
    pub permits: Arc<PermitPool>,
    pub dialer: Dialer,
    /// Built on first use, and again after a failure that a changed file could cure.
    pub endpoint: Mutex<Option<Arc<Endpoint>>>,
}

/// Dropping a future of these methods cancels its queued requests. One that was sent runs to its end.
#[derive(Clone)]
pub struct SiteReader(pub(crate) Arc<SiteState>);

impl SiteReader {
    pub fn get_site(&self) -> Arc<Site> {
        self.0.permits.get_site()
    }

    /// Returns the number of permits that this worker may use now.
    pub fn get_permit_count(&self) -> u32 {
        self.0.permits.get_permit_count()
    }

    /// Returns exactly `range` of the registered version of `object`. The caller bounds its size.
    pub async fn read_range(
        &self,
        object: &PinnedObject,
        range: Range<u64>,
        context: ReadContext,
    ) -> Result<Bytes, ReadError> {
        validate_path(&object.path)?;
        if range.start > range.end || range.end > object.version.size {
            return Err(ReadError::InvalidRange { path: object.path.clone(), range, size: object.version.size });
        }
        if (1..=MAX_REQUEST_SIZE).contains(&(range.end - range.start)) {
            return self.read_part(object, range, context).await;
        }
        let parts = stream::iter(range.clone().step_by(MAX_REQUEST_SIZE as usize))
            .map(|start| self.read_part(object, start..range.end.min(start + MAX_REQUEST_SIZE), context));
        let parts: Vec<Bytes> = parts.buffered(MAX_CONCURRENT_PARTS).try_collect().await?;
        Ok(parts.concat().into())
    }

    /// Returns the current version of the object at `path`.
    pub async fn pin_object(&self, path: &str, context: ReadContext) -> Result<PinnedObject, ReadError> {
        validate_path(path)?;
        let target = Target::Range { path: path.into(), range: 0..1, strong_etag: None };
        let version = self.send_with_retries(target, context, |response| validate_probe(response, path)).await?;
        Ok(PinnedObject { path: path.into(), version })
    }

    /// Checks with one request that the site still has the registered version of `object`.
    pub async fn verify_object(&self, object: &PinnedObject, context: ReadContext) -> Result<(), ReadError> {
        if object.version.size > 0 {
            return self.read_range(object, 0..1, context).await.map(drop);
        }
        match self.pin_object(&object.path, context).await?.version.size {
            0 => Ok(()),
            size => {
                Err(ReadError::Changed { path: object.path.clone(), difference: format!("its size is {size}, not 0") })
            }
        }
    }

    /// Returns the paths that start with `prefix`, or an error if there are more than `max_count`.
    pub async fn list_objects(
        &self,
        _prefix: &str,
        _max_count: usize,
        _context: ReadContext,
    ) -> Result<Vec<String>, ReadError> {
        Err(ReadError::Unsupported("this site cannot list its files".into()))
    }

    async fn read_part(
        &self,
        object: &PinnedObject,
        range: Range<u64>,
        context: ReadContext,
    ) -> Result<Bytes, ReadError> {
        let strong_etag = object.version.etag.clone().filter(|etag| is_strong_etag(etag));
        let target = Target::Range { path: object.path.clone(), range: range.clone(), strong_etag };
        self.send_with_retries(target, context, |response| validate_range(response, object, &range)).await
    }

    async fn send_with_retries<T>(
        &self,
        target: Target,
        context: ReadContext,
        validate: impl Fn(Response) -> Result<T, Failure>,
    ) -> Result<T, ReadError> {
        let target = Arc::new(target);
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let (kind, cause) = match self.send_request(&target, context).await.and_then(&validate) {
                Ok(value) => return Ok(value),
                Err(Failure::Final(error)) => return Err(error),
                Err(Failure::Retryable(kind, cause)) => (kind, cause),
            };
            if attempt_count >= get_max_attempt_count(kind, context.class) {
                return Err(ReadError::SiteUnavailable(format!("read failed after {attempt_count} attempts: {cause}")));
            }
            let backoff = FIRST_RETRY_DELAY.saturating_mul(1 << (attempt_count - 1));
            let retry_after = if let FailureKind::Throttled { retry_after } = kind { retry_after } else { None };
            sleep(backoff.max(retry_after.unwrap_or_default()).min(MAX_RETRY_DELAY)).await;
        }
    }

    async fn send_request(&self, target: &Arc<Target>, context: ReadContext) -> Result<Response, Failure> {
        let endpoint = self.get_endpoint()?;
        let permit = self.0.permits.acquire_permit(context).await?;
        let (state, target) = (self.0.clone(), target.clone());
        let attempt = tokio::spawn(async move { state.dialer.run_attempt(&endpoint, &target, permit).await });
        attempt.await.unwrap_or(Err(ReadError::NoPermits.into()))
    }

    fn get_endpoint(&self) -> Result<Arc<Endpoint>, ReadError> {
        let mut endpoint = self.0.endpoint.lock();
        if let Some(endpoint) = &*endpoint {
            return Ok(endpoint.clone());
        }
        Ok(endpoint.insert(Endpoint::new(&self.get_site()).map_err(ReadError::SiteUnavailable)?.into()).clone())
    }
}

fn get_max_attempt_count(kind: FailureKind, class: WorkClass) -> u32 {
    match (kind, class) {
        (FailureKind::Rejected, _) => 3,
        (FailureKind::Unreachable, _) => 5,
        (_, WorkClass::Interactive) => 10,
        (_, WorkClass::Batch | WorkClass::Scan) => 20,
    }
}
