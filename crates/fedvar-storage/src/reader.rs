//! Reads from one site, with retries.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fedvar_protocol::catalog::Site;
use fedvar_protocol::file::{ObjectVersion, PinnedObject};
use fedvar_protocol::monitoring::SiteReport;
use fedvar_protocol::task::{UserKey, WorkClass};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout_at};

use crate::attempt::{Failure, FailureKind};
use crate::check::require_validator;
use crate::connection::{Progress, Response};
use crate::endpoint::{Endpoint, Target};
use crate::listing::{Bucket, validate_page};
use crate::round::{Round, SiteState};
use crate::schedule::{MAX_READ_RETRY_AFTER, ObjectRequest};
use crate::validation::{validate_probe, validate_range};
use crate::{ReadError, validate_path};

const MAX_CONCURRENT_PARTS: usize = 64;

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Below the time for which a coordinator waits for a report.
const IDLE_CHECK_TIMEOUT: Duration = Duration::from_millis(600);

/// The user of a read that completes or hedges another one, which has already waited for its turn.
const FOLLOW_UP_USER: UserKey = UserKey(u64::MAX - 1);

/// On whose behalf a read waits for a permit.
#[derive(Clone, Copy, Debug)]
pub struct ReadContext {
    pub class: WorkClass,
    pub user: UserKey,
}

impl ReadContext {
    /// Returns the context of a read that completes or hedges an earlier one. It gets the next permit of its class.
    pub fn for_follow_up(self) -> Self {
        Self { user: if self.user.is_annotation() { FOLLOW_UP_USER.for_annotation() } else { FOLLOW_UP_USER }, ..self }
    }

    pub fn is_follow_up(self) -> bool {
        self.user == self.for_follow_up().user
    }
}

/// Dropping a future of these methods cancels its queued requests. One that was sent runs to its end.
///
/// In the interactive class, a future that is neither polled nor dropped can keep its permit.
#[derive(Clone)]
pub struct SiteReader(pub(crate) Arc<SiteState>, Purpose);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    RegisteredObjects,
    Registration,
}

impl SiteReader {
    pub(crate) fn new(state: Arc<SiteState>) -> Self {
        Self(state, Purpose::RegisteredObjects)
    }

    /// Returns a reader whose missing and changed objects are no problem of the site, because no query reads them yet.
    pub fn for_registration(self) -> Self {
        Self(self.0, Purpose::Registration)
    }

    /// Returns whether this worker's requests have been overdue, without any response, for at least `duration`.
    pub fn is_silent_for(&self, duration: Duration) -> bool {
        self.0.permits.lock_schedule().get_unresponsive_duration(Instant::now()) >= duration
    }

    /// Returns whether `stale_if_error_s` covers data that the site confirmed `age` ago, and has not denied since.
    pub fn can_keep_stale_data(&self, age: Duration) -> bool {
        self.0.permits.lock_schedule().can_keep_stale_data(age, Instant::now())
    }

    /// Returns whether the site has denied any worker access, or shown a changed object, within `age`.
    pub fn has_denial_within(&self, age: Duration) -> bool {
        self.0.permits.lock_schedule().health.has_denial_within(age, Instant::now())
    }

    /// Records that the content of `object` differs from its registered checksum, and returns the error for that.
    pub fn record_changed_content(&self, object: &PinnedObject) -> ReadError {
        let error = ReadError::Changed { path: object.path.clone(), difference: "its checksum differs".into() };
        if self.1 == Purpose::RegisteredObjects {
            self.record_object_result(object, Some(&error));
        }
        error
    }

    /// Returns whether the site, or its object at `path`, is unreachable, times out, or answers 429 or 5xx.
    pub fn is_in_outage(&self, path: &str) -> bool {
        self.0.permits.lock_schedule().is_in_outage(path, Instant::now())
    }

    /// Reports why the bytes that were read for `dataset` are unusable, or with `None` that they were valid.
    pub fn record_content_error(&self, dataset: &str, error: Option<String>) {
        self.0.permits.lock_schedule().health.record_content_error(dataset, error, Instant::now());
    }

    pub fn get_site(&self) -> Arc<Site> {
        self.0.permits.lock_schedule().site.clone()
    }

    /// Returns the number of permits that this worker may use now.
    pub fn get_permit_count(&self) -> u32 {
        self.0.dialer.lease.get_valid_epoch().map_or(0, |_| self.0.permits.lock_schedule().permit_count as u32)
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
        let size = range.end - range.start;
        let part_size = match size.div_ceil(self.compute_max_part_size(context.class)) {
            0 => return Ok(Bytes::new()),
            part_count => size.div_ceil(part_count),
        };
        if part_size == size {
            return self.read_part(object, range, context).await;
        }
        let parts = stream::iter(range.clone().step_by(part_size as usize))
            .map(|start| self.read_part(object, start..range.end.min(start + part_size), context));
        let append_part = async |mut bytes: Vec<u8>, part: Bytes| {
            bytes.extend_from_slice(&part);
            Ok(bytes)
        };
        Ok(parts.buffered(MAX_CONCURRENT_PARTS).try_fold(Vec::with_capacity(size as usize), append_part).await?.into())
    }

    /// Returns the current version of the object at `path`.
    pub async fn pin_object(&self, path: &str, context: ReadContext) -> Result<PinnedObject, ReadError> {
        let version = self.fetch_version(path, context).await?;
        require_validator(&version, path)?;
        Ok(PinnedObject { path: path.into(), version })
    }

    /// Pins only the size of the object at `path`. The caller verifies its content by checksums, so the site
    /// needs no validator, and its replicas can have different ones.
    pub async fn pin_size(&self, path: &str, context: ReadContext) -> Result<PinnedObject, ReadError> {
        let size = self.fetch_version(path, context).await?.size;
        Ok(PinnedObject { path: path.into(), version: ObjectVersion { size, etag: None, last_modified: None } })
    }

    async fn fetch_version(&self, path: &str, context: ReadContext) -> Result<ObjectVersion, ReadError> {
        validate_path(path)?;
        let target = Target::Range { path: path.into(), range: 0..1 };
        self.send_with_retries(target, context, |response| validate_probe(response, path)).await
    }

    /// Checks with one request that the site still has the registered version of `object`.
    pub async fn verify_object(&self, object: &PinnedObject, context: ReadContext) -> Result<(), ReadError> {
        if object.version.size > 0 {
            return self.read_range(object, 0..1, context).await.map(drop);
        }
        match self.fetch_version(&object.path, context).await?.size {
            0 => Ok(()),
            size => {
                Err(ReadError::Changed { path: object.path.clone(), difference: format!("its size is {size}, not 0") })
            }
        }
    }

    /// Returns the paths that start with `prefix`, or an error if there are more than `max_count`.
    /// Only an S3 or Azure site can list its objects.
    pub async fn list_objects(
        &self,
        prefix: &str,
        max_count: usize,
        context: ReadContext,
    ) -> Result<Vec<String>, ReadError> {
        let endpoint = self.get_endpoint().await?;
        let bucket = Bucket::from_url(&endpoint.url, endpoint.is_azure)?;
        let (mut paths, mut token, mut entry_count) = (Vec::new(), None, 0);
        loop {
            let target = bucket.build_target(prefix, token.as_deref());
            let page = self.send_with_retries(target, context, |response| validate_page(response, prefix)).await?;
            entry_count += page.keys.len().max(1);
            if entry_count > max_count {
                return Err(ReadError::Unsupported(format!("prefix {prefix:?} has more than {max_count} objects")));
            }
            let page_paths = page.keys.iter().filter_map(|key| key.strip_prefix(&bucket.key_prefix));
            paths.extend(page_paths.filter(|path| !path.is_empty() && !path.ends_with('/')).map(String::from));
            token = page.continuation_token;
            if token.is_none() {
                return Ok(paths);
            }
        }
    }

    /// Returns `None` if this worker neither holds nor uses a permit.
    pub(crate) async fn build_report(&self) -> Option<SiteReport> {
        let connection_error = self.check_idle_site().await;
        let tail_latency = self.0.hedging.lock().get_latencies(WorkClass::Interactive).get_quantile(0.99);
        let schedule = self.0.permits.lock_schedule();
        // The median is the one that decides whether the site is slow.
        let median_latency = schedule.window.get_median_latency();
        let [latency_p50_ms, latency_p99_ms] =
            [median_latency, tail_latency.max(median_latency)].map(|latency| Some(latency?.as_secs_f64() * 1e3));
        let permits_in_use = (schedule.active_count + schedule.withholdings.len()) as u32;
        (schedule.permit_count > 0 || permits_in_use > 0).then(|| SiteReport {
            site: schedule.site.id.clone(),
            permits_in_use,
            queued_read_count: schedule.count_queued_reads() as u64,
            latency_p50_ms,
            latency_p99_ms,
            is_stale: schedule.is_stale(Instant::now()),
            is_slow: schedule.health.get_slow_latency().is_some(),
            error: schedule.describe_problem(Instant::now()).or(connection_error),
        })
    }

    /// Returns why a site without a recent response cannot be connected to. It sends no request.
    async fn check_idle_site(&self) -> Option<String> {
        let is_idle =
            self.0.permits.lock_schedule().health.response_time.is_none_or(|time| time.elapsed() > IDLE_CHECK_TIMEOUT);
        if !is_idle || self.get_permit_count() == 0 || self.get_site().paused {
            return None;
        }
        let deadline = Instant::now() + IDLE_CHECK_TIMEOUT;
        let endpoint = match timeout_at(deadline, self.get_endpoint()).await {
            Ok(Ok(endpoint)) => endpoint,
            Ok(Err(error)) => return Some(error.to_string()),
            Err(_) => return Some(format!("cannot load the site's credentials within {IDLE_CHECK_TIMEOUT:?}")),
        };
        match timeout_at(deadline, self.0.dialer.open_socket(&endpoint)).await {
            Ok(socket) => socket.err().map(|error| format!("cannot connect: {error}")),
            Err(_) => Some(format!("cannot connect within {IDLE_CHECK_TIMEOUT:?}")),
        }
    }

    /// A full link is shared equally among its responses, so a read of five parts ends as soon as a read of one.
    fn compute_max_part_size(&self, class: WorkClass) -> u64 {
        let max_request_size = self.0.permits.lock_schedule().quota.get_max_request_size();
        let congested_size = (class == WorkClass::Interactive).then(|| self.0.hedging.lock().get_congested_part_size());
        max_request_size.min(congested_size.flatten().unwrap_or(u64::MAX))
    }

    async fn read_part(
        &self,
        object: &PinnedObject,
        range: Range<u64>,
        context: ReadContext,
    ) -> Result<Bytes, ReadError> {
        let target = Target::Range { path: object.path.clone(), range: range.clone() };
        let result = self.send_with_retries(target, context, |response| validate_range(response, object, &range)).await;
        if self.1 == Purpose::RegisteredObjects {
            self.record_object_result(object, result.as_ref().err());
        }
        result
    }

    pub(crate) fn record_object_result(&self, object: &PinnedObject, error: Option<&ReadError>) {
        let health = &mut self.0.permits.lock_schedule().health;
        match error {
            None => drop((health.invalid_objects.remove(&object.path), health.failed_objects.remove(&object.path))),
            Some(error @ (ReadError::Changed { .. } | ReadError::NotFound { .. } | ReadError::Archived { .. })) => {
                health.record_invalid_object(&object.path, error.to_string())
            }
            Some(_) => health.record_failed_object(object),
        }
    }

    async fn send_with_retries<T>(
        &self,
        target: Target,
        context: ReadContext,
        validate: impl Fn(Response) -> Result<T, Failure>,
    ) -> Result<T, ReadError> {
        let (mut attempt_count, start_time, path) = (0, Instant::now(), Arc::<str>::from(target.get_path()));
        loop {
            attempt_count += 1;
            let endpoint =
                self.get_endpoint().await.inspect_err(|error| self.record_health(Some(error.to_string())))?;
            let progress = Progress::default();
            let request = ObjectRequest {
                path: path.clone(),
                body_time: progress.body_time.clone(),
                read_time: Some(start_time),
            };
            let round = Round { state: self.0.clone(), endpoint, target: target.clone(), context, progress, request };
            let (kind, cause) = match round.run(&validate).await {
                Ok(value) => {
                    self.record_health(None);
                    if context.class == WorkClass::Interactive {
                        self.0.metrics.read_duration.observe(start_time.elapsed().as_secs_f64());
                    }
                    return Ok(value);
                }
                Err(Failure::Final(ReadError::PermitsWithheld)) => return Err(self.diagnose_withholding().await),
                Err(Failure::Final(error)) => return Err(error),
                Err(Failure::Retryable(kind, cause)) => (kind, cause),
            };
            let failure_count = self.0.metrics.failures.inc();
            self.record_health(Some(cause.clone()));
            if attempt_count >= get_max_attempt_count(kind, context.class) {
                // The attempts can end before the breaker opens, or can all be its trials. Either is still an outage.
                let silence = self.0.permits.lock_schedule().find_suspect_silence(&path, Instant::now());
                return Err(match (kind, silence) {
                    (FailureKind::Throttled { .. } | FailureKind::Transient, Some(silence)) => {
                        ReadError::CircuitOpen { silence, cause }
                    }
                    _ => ReadError::SiteUnavailable(format!("read failed after {attempt_count} attempts: {cause}")),
                });
            }
            sleep(compute_retry_delay(kind, attempt_count, failure_count)).await;
            if matches!(kind, FailureKind::Rejected | FailureKind::Unreachable) {
                self.0.endpoints.invalidate_endpoint();
            }
        }
    }

    /// Separates a site that is down from one that another reader can serve. It sends no request.
    async fn diagnose_withholding(&self) -> ReadError {
        let Ok(endpoint) = self.get_endpoint().await else { return ReadError::PermitsWithheld };
        match self.0.dialer.open_socket(&endpoint).await {
            Ok(_) => ReadError::PermitsWithheld,
            Err(error) => {
                let cause = format!("cannot connect: {error}");
                if error.kind() != std::io::ErrorKind::TimedOut {
                    self.0.permits.lock_schedule().record_refusal(cause.clone());
                }
                ReadError::SiteUnavailable(cause)
            }
        }
    }

    pub(crate) fn record_health(&self, error: Option<String>) {
        self.0.permits.lock_schedule().health.record_result(error);
    }

    pub(crate) async fn get_endpoint(&self) -> Result<Arc<Endpoint>, ReadError> {
        self.0.endpoints.get_endpoint(self.get_site()).await.map_err(|error| {
            // Without an endpoint, no probe could bring the site's own denial.
            if !error.is_outage {
                self.0.permits.lock_schedule().health.own_denial_time = Some(Instant::now());
            }
            ReadError::SiteUnavailable(error.message)
        })
    }
}

/// A site that refuses connections is reported within 0.3 s. A long job outlasts longer trouble.
fn get_max_attempt_count(kind: FailureKind, class: WorkClass) -> u32 {
    match (kind, class) {
        (FailureKind::Rejected, _) => 3,
        (FailureKind::Unreachable, _) => 5,
        (_, WorkClass::Interactive) => 10,
        (_, WorkClass::Batch | WorkClass::Scan) => 20,
    }
}

/// Exponential backoff. The site's `failure_count` supplies the jitter, which keeps simulations seeded.
fn compute_retry_delay(kind: FailureKind, attempt_count: u32, failure_count: u64) -> Duration {
    let backoff = FIRST_RETRY_DELAY.saturating_mul(1 << (attempt_count - 1)).min(MAX_RETRY_DELAY);
    let jitter = (failure_count as f64 * 0.618_034).fract();
    // The site's circuit breaker waits for a longer one.
    let retry_after = kind.get_retry_after().filter(|&delay| delay <= MAX_READ_RETRY_AFTER);
    backoff.mul_f64(0.5 + jitter / 2.0).max(retry_after.unwrap_or_default())
}
