//! One try of a read: a first attempt and its hedges.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use fedvar_protocol::task::WorkClass;
use fedvar_rpc::repoll_when_woken;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep_until};

use crate::attempt::{Dialer, Failure};
use crate::connection::{Progress, Response};
use crate::endpoint::{Endpoint, EndpointCache, Target};
use crate::hedging::Hedging;
use crate::metrics::SiteMetrics;
use crate::permits::{Admission, Permit, PermitPool};
use crate::schedule::ObjectRequest;
use crate::{ReadContext, ReadError};

/// How often a read that waits for a permit or a response checks its circuit breakers. One that then waits for a permit
/// or for its body shows a backlog.
const BREAKER_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// How often a bulk read checks whether its object hangs, and so puts no load on the link.
const WINDOW_CHECK_INTERVAL: Duration = Duration::from_secs(1);

const MAX_HEDGE_COUNT: u32 = 4;

/// With fewer permits, a waiting hedge would often get the permit of the attempt that has just succeeded.
const MIN_WAITING_PERMIT_COUNT: usize = 4;

/// A response that has begun counts as stalled after a gap of at least this length.
const MIN_BODY_STALL: Duration = Duration::from_millis(300);

/// A response up to this size fits in a socket's buffer, so the site finishes it even while nobody polls the read.
/// A larger one has its own task, which also lets several threads copy bodies.
const MAX_INLINE_BODY_SIZE: u64 = 64 << 10;

/// The parts of a site's reader that its attempts share.
pub(crate) struct SiteState {
    pub permits: Arc<PermitPool>,
    pub dialer: Dialer,
    pub hedging: Mutex<Hedging>,
    pub metrics: SiteMetrics,
    pub endpoints: Arc<EndpointCache>,
}

pub(crate) struct Round {
    pub state: Arc<SiteState>,
    pub endpoint: Arc<Endpoint>,
    pub target: Target,
    pub context: ReadContext,
    pub progress: Progress,
    pub request: ObjectRequest,
}

type Attempt = BoxFuture<'static, Result<Response, Failure>>;

/// The requests of a round that have not ended. When this is dropped, each continues in a task, with its permit.
struct OpenAttempts<'a> {
    permits: &'a Arc<PermitPool>,
    attempts: Vec<Attempt>,
}

impl OpenAttempts<'_> {
    fn poll_result(&mut self, context: &mut Context<'_>) -> Poll<Result<Response, Failure>> {
        for (index, attempt) in self.attempts.iter_mut().enumerate() {
            if let Poll::Ready(result) = attempt.poll_unpin(context) {
                drop(self.attempts.remove(index));
                return Poll::Ready(result);
            }
        }
        Poll::Pending
    }
}

impl Drop for OpenAttempts<'_> {
    fn drop(&mut self) {
        // Without a runtime the attempts are dropped, which withholds their permits.
        let Ok(runtime) = Handle::try_current() else { return };
        for attempt in self.attempts.drain(..) {
            let permits = self.permits.clone();
            runtime.spawn(async move { permits.count_as_abandoned(attempt).await });
        }
    }
}

impl Round {
    /// Returns the first valid response, or a failure once no attempt is left or a circuit breaker has opened.
    pub async fn run<T>(self, validate: &impl Fn(Response) -> Result<T, Failure>) -> Result<T, Failure> {
        let (round, has_permit) = (Arc::new(self), AtomicBool::new(false));
        let wait_until_open = async {
            let mut body_wait = Duration::ZERO;
            loop {
                tokio::time::sleep(BREAKER_CHECK_INTERVAL).await;
                let awaits_body = round.progress.response_time.lock().is_some();
                body_wait += BREAKER_CHECK_INTERVAL * u32::from(awaits_body);
                if awaits_body || !has_permit.load(Relaxed) {
                    let (path, class) = (&round.request.path, round.context.class);
                    round.state.permits.lock_schedule().record_delayed_read(path, class, body_wait, Instant::now());
                }
                let error = round.state.permits.find_read_error(round.context.class, &round.request);
                if let Some(error @ ReadError::CircuitOpen { .. }) = error {
                    return error;
                }
            }
        };
        tokio::select! {
            biased;
            result = round.run_attempts(validate, &has_permit) => result,
            error = wait_until_open => Err(error.into()),
        }
    }

    /// With the site's hedge delay `d`, hedges start at `d`, `2d`, `3d` and `6d`. Bulk reads omit the
    /// first, because they need protection only from stalls. While permits are spare, they start sooner.
    async fn run_attempts<T>(
        self: &Arc<Self>,
        validate: &impl Fn(Response) -> Result<T, Failure>,
        has_permit: &AtomicBool,
    ) -> Result<T, Failure> {
        let (state, size) = (&self.state, self.target.get_max_body_size());
        let Admission { permit, mut window_charge } =
            state.permits.acquire_permit(self.context, size, Some(self.request.clone())).await?;
        has_permit.store(true, Relaxed);
        let (class, start_time) = (self.context.class, permit.start.time);
        let (permit_count, free_count) = {
            let schedule = state.permits.lock_schedule();
            (schedule.permit_count, schedule.count_free_permits())
        };
        let schedule = state.hedging.lock().start_read(class, permit_count, free_count);
        let delay = schedule.map_or(Duration::ZERO, |schedule| schedule.delay);
        let mut hedge_age = if class == WorkClass::Interactive { delay } else { delay * 2 };
        let (mut hedge_count, mut window_check_time) = (0, start_time + WINDOW_CHECK_INTERVAL);
        let mut latest_start_time = start_time;
        let mut open = OpenAttempts { permits: &state.permits, attempts: vec![self.start_attempt(permit)] };
        let mut pending_hedge = None::<BoxFuture<'_, Option<Permit>>>;
        loop {
            tokio::select! {
                biased;
                result = poll_fn(|context| open.poll_result(context)) => {
                    match result.and_then(validate) {
                        Ok(value) => {
                            window_charge.iter_mut().for_each(|charge| charge.duration = Some(start_time.elapsed()));
                            if schedule.is_some_and(|schedule| schedule.is_eager && start_time.elapsed() < delay) {
                                state.hedging.lock().record_fast_read();
                            }
                            return Ok(value);
                        }
                        Err(Failure::Retryable(..)) if !open.attempts.is_empty() => drop(state.metrics.failures.inc()),
                        Err(failure) => return Err(failure),
                    }
                }
                Some(permit) = OptionFuture::from(pending_hedge.as_mut()) => {
                    pending_hedge = None;
                    let age = start_time.elapsed().max(hedge_age);
                    hedge_age = age + schedule.filter(|_| Option::is_some(&permit)).map_or(delay, |schedule| schedule.compute_interval(hedge_count + 1, age));
                    if let Some(permit) = permit {
                        (hedge_count, latest_start_time) = (hedge_count + 1, permit.start.time);
                        state.metrics.hedges.inc();
                        open.attempts.push(self.start_attempt(permit));
                    }
                }
                () = sleep_until(start_time + hedge_age),
                    if schedule.is_some() && hedge_count < MAX_HEDGE_COUNT && pending_hedge.is_none() =>
                {
                    let body_stall = MIN_BODY_STALL.max(delay * 4);
                    pending_hedge = Some(self.acquire_hedge_permit(hedge_age == delay, body_stall, latest_start_time).boxed());
                }
                () = sleep_until(window_check_time), if window_charge.is_some() => {
                    window_check_time = Instant::now() + WINDOW_CHECK_INTERVAL;
                    window_charge.take_if(|_| self.progress.body_time.lock().is_none() && self.is_object_failing());
                }
            }
        }
    }

    /// Only a late hedge of an interactive read waits for a permit. Otherwise a saturated site would
    /// have no protection from stalls.
    async fn acquire_hedge_permit(
        &self,
        is_early: bool,
        body_stall: Duration,
        latest_start_time: Instant,
    ) -> Option<Permit> {
        if self.progress.response_time.lock().is_some_and(|time| Instant::now() < time + body_stall)
            || !self.state.permits.lock_schedule().allows_hedge(&self.request.path, Instant::now())
        {
            return None;
        }
        let (permits, class, size) = (&self.state.permits, self.context.class, self.target.get_max_body_size());
        // On a full link the largest reads are the slowest, and repeating them would take most of it.
        let is_backlogged = {
            let schedule = permits.lock_schedule();
            schedule.active_count > MAX_HEDGE_COUNT as usize && schedule.health.is_backlogged(Instant::now())
        };
        if is_backlogged && !self.state.hedging.lock().is_overtaken(size, latest_start_time) {
            return None;
        }
        let can_wait = !is_early
            && class == WorkClass::Interactive
            && permits.lock_schedule().permit_count >= MIN_WAITING_PERMIT_COUNT;
        if !can_wait {
            let acquire_permit = || permits.try_acquire_hedge_permit(self.context, size, &self.request);
            return self.state.hedging.lock().spend_token(is_early, acquire_permit);
        }
        self.state.hedging.lock().spend_token(is_early, || Some(()))?;
        Some(permits.acquire_permit(self.context.for_follow_up(), size, Some(self.request.clone())).await.ok()?.permit)
    }

    fn is_object_failing(&self) -> bool {
        self.state.permits.lock_schedule().is_failing_object(&self.request.path, Instant::now())
    }

    fn start_attempt(self: &Arc<Self>, permit: Permit) -> Attempt {
        let round = self.clone();
        let attempt = async move {
            let (state, start_time) = (&round.state, permit.start.time);
            state.metrics.requests.inc();
            let response = state.dialer.run_attempt(&round.endpoint, &round.target, permit, &round.progress).await?;
            if response.head.status.is_success() {
                let latency = response.head_time - start_time;
                let size = round.target.get_max_body_size();
                state.hedging.lock().record_latency(round.context.class, size, start_time, latency);
                state.metrics.latency.observe(latency.as_secs_f64());
                state.metrics.bytes.inc_by(response.body.as_ref().map_or(0, |body| body.len() as u64));
            }
            Ok(response)
        }
        .boxed();
        // Bulk work has thousands of reads in one task, and registration does not poll them while it sends a report.
        if self.context.class == WorkClass::Interactive && self.target.get_max_body_size() <= MAX_INLINE_BODY_SIZE {
            return attempt;
        }
        let task = tokio::spawn(repoll_when_woken(attempt));
        task.map(|result| result.unwrap_or(Err(ReadError::NoPermits.into()))).boxed()
    }
}
