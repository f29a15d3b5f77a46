//! Tries a site's connection, credentials, ranges and versions, and names the remedy for a failure.

use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::catalog::Site;
use fedvar_protocol::file::{ObjectVersion, PinnedObject};
use fedvar_protocol::site_access::check::{CheckSite, SiteCheckReport};
use fedvar_protocol::task::{UserKey, WorkClass};
use fedvar_rpc::Router;
use tokio::time::Instant;

use crate::attempt::{Failure, FailureKind};
use crate::connection::Response;
use crate::endpoint::{Endpoint, Target};
use crate::permits::PermitPool;
use crate::round::SiteState;
use crate::schedule::SETTLING_TIME;
use crate::validation::{validate_probe, validate_range};
use crate::{ReadContext, ReadError, Storage, validate_path};

/// Several reads of one object reveal replicas whose validators differ.
const READ_COUNT: u64 = 4;
/// Many objects get fewer reads each, so that the check of a distant site ends within its timeout.
const TOTAL_READ_COUNT: u64 = 16;
const READ_SIZE: u64 = 1024;
/// A coordinator can see a grant a few heartbeats before its worker does, and a lease can lapse during a check.
const GRANT_TIMEOUT: Duration = Duration::from_secs(5);
const GRANT_POLL_INTERVAL: Duration = Duration::from_millis(20);
const SUMMARY_REMEDY: &str = "or register a dataset summary, which verifies itself";

struct SiteCheck {
    state: Arc<SiteState>,
    /// Replaces the site's permits, which can all wait for a server that hangs.
    reserved_pool: Option<Arc<PermitPool>>,
    endpoint: Arc<Endpoint>,
    latencies: Vec<Duration>,
    has_open_request: bool,
}

impl Storage {
    /// Returns the methods that every worker must serve.
    pub fn build_router(&self) -> Router {
        let storage = self.clone();
        Router::new().add_unary(move |request| storage.clone().check_site(request))
    }

    /// Each request takes a permit of the registered site with the same ID, unless [`CheckSite::is_reserved`].
    pub async fn check_site(self, request: CheckSite) -> SiteCheckReport {
        let deadline = Instant::now() + GRANT_TIMEOUT;
        loop {
            let report = self.run_check(&request).await;
            let lacks_permits = report.problem == Some(ReadError::NoPermits.to_string());
            if !lacks_permits || report.has_open_request || Instant::now() >= deadline {
                return report;
            }
            tokio::time::sleep(GRANT_POLL_INTERVAL).await;
        }
    }

    async fn run_check(&self, request: &CheckSite) -> SiteCheckReport {
        let mut check = match self.create_check(request.site.clone(), request.is_reserved).await {
            Ok(check) => check,
            Err(error) => return SiteCheckReport { problem: Some(error.to_string()), ..Default::default() },
        };
        let problem = check.read_objects(request.objects.clone()).await.err().map(describe_failure);
        // The report ends the reservation, so it waits as a permit does before a new connection.
        if check.reserved_pool.is_some() {
            tokio::time::sleep(SETTLING_TIME).await;
        }
        check.latencies.sort();
        let median_latency = check.latencies.get(check.latencies.len() / 2).filter(|_| problem.is_none());
        let median_latency_ms = median_latency.map(|time| time.as_secs_f64() * 1e3);
        SiteCheckReport { median_latency_ms, problem, has_open_request: check.has_open_request }
    }

    async fn create_check(&self, site: Arc<Site>, is_reserved: bool) -> Result<SiteCheck, ReadError> {
        let state = if is_reserved { self.get_granted_reader(&site.id) } else { self.get_reader(&site.id) }?.0;
        let reserved_pool = is_reserved.then(|| self.create_reserved_pool(&site));
        let mut endpoint =
            Endpoint::load(site, &self.secrets).await.map_err(|error| ReadError::SiteUnavailable(error.message))?;
        endpoint.is_trial = true;
        Ok(SiteCheck {
            state,
            reserved_pool,
            endpoint: Arc::new(endpoint),
            latencies: Vec::new(),
            has_open_request: false,
        })
    }
}

impl SiteCheck {
    async fn read_objects(&mut self, objects: Vec<(String, Option<ObjectVersion>)>) -> Result<(), Failure> {
        let read_count = (TOTAL_READ_COUNT / objects.len().max(1) as u64).clamp(1, READ_COUNT);
        for (path, version) in objects {
            validate_path(&path)?;
            let version = match version {
                Some(version) => version,
                None => self.fetch_version(&path).await?,
            };
            self.read_object(&PinnedObject { path, version }, read_count).await?;
        }
        Ok(())
    }

    async fn fetch_version(&mut self, path: &str) -> Result<ObjectVersion, Failure> {
        let version = validate_probe(self.send_request(Target::Range { path: path.into(), range: 0..1 }).await?, path)?;
        require_validator(&version, path)?;
        Ok(version)
    }

    async fn read_object(&mut self, object: &PinnedObject, read_count: u64) -> Result<(), Failure> {
        let size = object.version.size;
        for read_index in 0..read_count.min(size) {
            let start = size / read_count * read_index;
            let range = start..size.min(start + READ_SIZE);
            let response = self.send_request(Target::Range { path: object.path.clone(), range: range.clone() }).await?;
            validate_range(response, object, &range)?;
        }
        Ok(())
    }

    async fn send_request(&mut self, target: Target) -> Result<Response, Failure> {
        let (state, endpoint) = (self.state.clone(), self.endpoint.clone());
        let context = ReadContext { class: WorkClass::Interactive, user: UserKey(0) };
        let size = target.get_max_body_size();
        if self.reserved_pool.is_some() {
            let quota = &mut state.permits.lock_schedule().quota;
            quota.check_request(size, context.user)?;
            quota.charge_bytes(size);
        }
        let mut permit =
            self.reserved_pool.as_ref().unwrap_or(&state.permits).acquire_permit(context, size, None).await?.permit;
        // An open connection can have been made with certificates that have since been replaced.
        if self.latencies.is_empty() {
            permit.connection = None;
        }
        let start_time = permit.start.time;
        state.metrics.requests.inc();
        let is_withheld = permit.watch_withholding();
        // The task keeps the permit until the request ends, even if the check is cancelled.
        let attempt = async move { state.dialer.run_attempt(&endpoint, &target, permit, &Default::default()).await };
        let result = tokio::spawn(attempt).await;
        self.has_open_request = is_withheld.await.unwrap_or(true);
        let response = result.map_err(|error| ReadError::SiteUnavailable(error.to_string()))??;
        self.latencies.push(response.head_time - start_time);
        Ok(response)
    }
}

/// Fails if a change of the object at `path` would not change its version.
pub(crate) fn require_validator(version: &ObjectVersion, path: &str) -> Result<(), ReadError> {
    if version.size == 0 || version.etag.is_some() || version.last_modified.is_some() {
        return Ok(());
    }
    Err(ReadError::Unsupported(format!(
        "the site sends no ETag or Last-Modified for {path:?}, so a change could not be detected; \
         enable one of them, {SUMMARY_REMEDY}"
    )))
}

fn describe_failure(failure: Failure) -> String {
    match failure {
        Failure::Retryable(FailureKind::Unreachable, cause) => {
            format!("{cause}; check the site's url, ca_file, client_certificate and proxy, and its firewall")
        }
        Failure::Retryable(FailureKind::Throttled { .. }, cause) => {
            format!("{cause}; lower max_concurrent_reads, or raise the server's limit")
        }
        Failure::Retryable(_, cause) => cause,
        Failure::Final(ReadError::Changed { path, difference }) => format!(
            "file {path:?} has another version than before ({difference}). If it was replaced, register its dataset \
             again. If it is a copy or has replicas, give all of them one modification time (rsync -t), {SUMMARY_REMEDY}"
        ),
        Failure::Final(error) => error.to_string(),
    }
}
