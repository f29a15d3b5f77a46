//! One try of a read: a first attempt and its hedges.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use fedvar_protocol::task::WorkClass;
use fedvar_rpc::repoll_when_woken;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, sleep_until};

use crate::attempt::{Dialer, Failure, FailureKind};
use crate::connection::{ArrivalTime, INACTIVITY_TIMEOUT, Progress, Response};
use crate::endpoint::{Endpoint, EndpointCache, Target};
use crate::first_reads::FirstReads;
use crate::hedging::Hedging;
use crate::metrics::SiteMetrics;
use crate::permits::{Admission, Permit, PermitPool};
use crate::schedule::{AttemptGuard, Outcome};
use crate::{ReadContext, ReadError};

pub(crate) const PACING_CAUSE: &str = "the latest requests for the file got no complete response";

/// How often a read checks whether its stalled object may be requested again.
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(50);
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
    pub arrival_time: Arc<ArrivalTime>,
    /// The path of the latest read, which a probe requests.
    pub last_path: Mutex<String>,
    pub first_reads: FirstReads,
}

impl SiteState {
    pub fn create_progress(&self) -> Progress {
        Progress { read: Arc::default(), site: self.arrival_time.clone() }
    }
}

pub(crate) struct Round {
    pub state: Arc<SiteState>,
    pub endpoint: Arc<Endpoint>,
    pub target: Target,
    pub context: ReadContext,
    pub progress: Progress,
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
    /// Returns the first valid response, or a failure once no attempt is left.
    ///
    /// With the site's hedge delay `d`, hedges start at `d`, `2d`, `4d` and `8d`. Bulk reads omit the
    /// first, because they need protection only from stalls.
    pub async fn run<T>(
        self,
        guard: AttemptGuard,
        validate: &impl Fn(Response) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let round = Arc::new(self);
        let state = &round.state;
        let (Admission { permit, mut window_charge }, _guard) = round.acquire_first_permit(guard).await?;
        let (class, start_time) = (round.context.class, permit.start.time);
        let hedge_delay = state.hedging.lock().start_read(class);
        let delay = hedge_delay.unwrap_or_default();
        let mut hedge_age = if class == WorkClass::Interactive { delay } else { delay * 2 };
        let (mut hedge_count, mut window_check_time) = (0, start_time + WINDOW_CHECK_INTERVAL);
        let mut open = OpenAttempts { permits: &state.permits, attempts: vec![round.start_attempt(permit)] };
        let mut pending_hedge = None::<BoxFuture<'_, Option<Permit>>>;
        loop {
            tokio::select! {
                biased;
                result = poll_fn(|context| open.poll_result(context)) => {
                    match result.and_then(validate) {
                        Ok(value) => {
                            window_charge.iter_mut().for_each(|charge| charge.duration = Some(start_time.elapsed()));
                            return Ok(value);
                        }
                        Err(Failure::Retryable(..)) if !open.attempts.is_empty() => drop(state.metrics.failures.inc()),
                        Err(failure) => return Err(failure),
                    }
                }
                Some(permit) = OptionFuture::from(pending_hedge.as_mut()) => {
                    pending_hedge = None;
                    let permit = permit.filter(|_| !round.is_object_failing());
                    let age = start_time.elapsed().max(hedge_age);
                    hedge_age = age + if Option::is_some(&permit) { age.min(delay * 4) } else { delay };
                    if let Some(mut permit) = permit {
                        permit.assign_object(&mut state.permits.lock_schedule(), round.target.get_path(), &round.progress);
                        hedge_count += 1;
                        state.metrics.hedges.inc();
                        open.attempts.push(round.start_attempt(permit));
                    }
                }
                () = sleep_until(start_time + hedge_age),
                    if hedge_delay.is_some() && hedge_count < MAX_HEDGE_COUNT && pending_hedge.is_none() =>
                {
                    let body_stall = MIN_BODY_STALL.max(delay * 4);
                    pending_hedge = Some(round.acquire_hedge_permit(hedge_age == delay, body_stall).boxed());
                }
                () = sleep_until(window_check_time), if window_charge.is_some() => {
                    window_check_time = Instant::now() + WINDOW_CHECK_INTERVAL;
                    window_charge.take_if(|_| round.get_isolated_silence().is_some());
                }
            }
        }
    }

    async fn acquire_first_permit(&self, guard: AttemptGuard) -> Result<(Admission, AttemptGuard), Failure> {
        let (permits, path) = (&self.state.permits, self.target.get_path());
        let report_pacing = || Failure::Retryable(FailureKind::Transient, PACING_CAUSE.into());
        loop {
            let mut admission = permits.acquire_permit(self.context, self.target.get_max_body_size()).await?;
            {
                let (permit, schedule) = (&mut admission.permit, &mut *permits.lock_schedule());
                permit.outcome = Outcome::Withdrawn;
                if !schedule.is_stalled_object(path, permit.start.time) {
                    // The object can have lost permits while this round waited.
                    let guard = match guard.is_paced() {
                        true => guard,
                        false => schedule.start_object_attempt(path, permit.start.time).ok_or_else(report_pacing)?,
                    };
                    permit.outcome = Outcome::NotSent;
                    permit.assign_object(schedule, path, &self.progress);
                    return Ok((admission, guard));
                }
            }
            drop(admission);
            while permits.lock_schedule().is_stalled_object(path, Instant::now()) {
                if self.get_isolated_silence() > Some(INACTIVITY_TIMEOUT) {
                    return Err(report_pacing());
                }
                sleep(STALL_CHECK_INTERVAL).await;
            }
        }
    }

    fn get_isolated_silence(&self) -> Option<Duration> {
        self.state.permits.lock_schedule().health.stalls.get_isolated_silence(self.target.get_path(), Instant::now())
    }

    /// Only a late hedge of an interactive read waits for a permit. Otherwise a saturated site would
    /// have no protection from stalls.
    async fn acquire_hedge_permit(&self, is_early: bool, body_stall: Duration) -> Option<Permit> {
        if self.progress.read.lock().is_some_and(|time| Instant::now() < time + body_stall) || self.is_object_failing()
        {
            return None;
        }
        let (permits, class, size) = (&self.state.permits, self.context.class, self.target.get_max_body_size());
        let can_wait = !is_early
            && class == WorkClass::Interactive
            && permits.lock_schedule().permit_count >= MIN_WAITING_PERMIT_COUNT;
        if !can_wait {
            return self.state.hedging.lock().spend_token(is_early, || permits.try_acquire_hedge_permit(class, size));
        }
        self.state.hedging.lock().spend_token(is_early, || Some(()))?;
        Some(permits.acquire_permit(self.context.for_follow_up(), size).await.ok()?.permit)
    }

    fn is_object_failing(&self) -> bool {
        self.state.permits.lock_schedule().is_failing_object(self.target.get_path(), &self.progress)
    }

    fn start_attempt(self: &Arc<Self>, permit: Permit) -> Attempt {
        let round = self.clone();
        let attempt = async move {
            let (state, start_time) = (&round.state, permit.start.time);
            state.metrics.requests.inc();
            let response = state.dialer.run_attempt(&round.endpoint, &round.target, permit, &round.progress).await?;
            if response.head.status.is_success() {
                let latency = response.head_time - start_time;
                state.hedging.lock().record_latency(round.context.class, latency);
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
