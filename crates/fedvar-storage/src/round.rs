//! One try of a read: a first attempt and its hedges.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::task::WorkClass;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::attempt::{Dialer, Failure};
use crate::connection::{ArrivalTime, Progress, Response};
use crate::endpoint::{Endpoint, EndpointCache, Target};
use crate::hedging::Hedging;
use crate::metrics::SiteMetrics;
use crate::permits::{Admission, Permit, PermitPool};
use crate::{ReadContext, ReadError};

const MAX_HEDGE_COUNT: u32 = 4;

/// With fewer permits, a waiting hedge would often get the permit of the attempt that has just succeeded.
const MIN_WAITING_PERMIT_COUNT: usize = 4;

/// A response that has begun counts as stalled after a gap of at least this length.
const MIN_BODY_STALL: Duration = Duration::from_millis(300);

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
}

impl SiteState {
    pub fn create_progress(&self) -> Progress {
        Progress { read: ArrivalTime::default(), site: self.arrival_time.clone() }
    }
}

pub(crate) struct Round {
    pub state: Arc<SiteState>,
    pub endpoint: Arc<Endpoint>,
    pub target: Target,
    pub context: ReadContext,
    pub progress: Progress,
    /// Cancelled when the round no longer waits for its attempts.
    pub end: CancellationToken,
}

impl Round {
    /// Returns the first valid response, or a failure once no attempt is left.
    ///
    /// With the site's hedge delay `d`, hedges start at `d`, `2d`, `4d` and `8d`. Bulk reads omit the
    /// first, because they need protection only from stalls.
    pub async fn run<T>(self, validate: &impl Fn(Response) -> Result<T, Failure>) -> Result<T, Failure> {
        let round = Arc::new(self);
        let (state, _end_guard) = (&round.state, round.end.drop_guard_ref());
        let (class, size) = (round.context.class, round.target.get_max_body_size());
        let Admission { permit, mut window_charge } = state.permits.acquire_permit(round.context, size).await?;
        let start_time = permit.start_time;
        let hedge_delay = state.hedging.lock().start_read(class);
        let delay = hedge_delay.unwrap_or_default();
        let mut hedge_age = if class == WorkClass::Interactive { delay } else { delay * 2 };
        let mut hedge_count = 0;
        let mut attempts = FuturesUnordered::from_iter([round.spawn_attempt(permit)]);
        let mut pending_hedges = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(result) = attempts.next() => {
                    match result.unwrap_or(Err(ReadError::NoPermits.into())).and_then(validate) {
                        Ok(value) => {
                            window_charge.iter_mut().for_each(|charge| charge.duration = Some(start_time.elapsed()));
                            return Ok(value);
                        }
                        Err(Failure::Retryable(..)) if !attempts.is_empty() => drop(state.metrics.failures.inc()),
                        Err(failure) => return Err(failure),
                    }
                }
                Some(permit) = pending_hedges.next() => {
                    let age = start_time.elapsed().max(hedge_age);
                    hedge_age = age + if Option::is_some(&permit) { age.min(delay * 4) } else { delay };
                    if let Some(permit) = permit {
                        hedge_count += 1;
                        state.metrics.hedges.inc();
                        attempts.push(round.spawn_attempt(permit));
                    }
                }
                () = sleep_until(start_time + hedge_age),
                    if hedge_delay.is_some() && hedge_count < MAX_HEDGE_COUNT && pending_hedges.is_empty() =>
                {
                    pending_hedges.push(round.acquire_hedge_permit(hedge_age == delay, MIN_BODY_STALL.max(delay * 4)));
                }
            }
        }
    }

    /// Only a late hedge of an interactive read waits for a permit. Otherwise a saturated site would
    /// have no protection from stalls.
    async fn acquire_hedge_permit(&self, is_early: bool, body_stall: Duration) -> Option<Permit> {
        if self.progress.read.lock().is_some_and(|time| Instant::now() < time + body_stall) {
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

    /// The task keeps `permit` until the request ends, even if the handle is dropped.
    fn spawn_attempt(self: &Arc<Self>, permit: Permit) -> JoinHandle<Result<Response, Failure>> {
        let round = self.clone();
        tokio::spawn(async move {
            let (state, start_time) = (&round.state, permit.start_time);
            state.metrics.requests.inc();
            let mut attempt = pin!(state.dialer.run_attempt(&round.endpoint, &round.target, permit, &round.progress));
            let response = match round.end.run_until_cancelled(&mut attempt).await {
                Some(result) => result,
                None => state.permits.count_as_abandoned(attempt).await,
            }?;
            if response.head.status.is_success() {
                let latency = response.head_time - start_time;
                state.hedging.lock().record_latency(round.context.class, latency);
                state.metrics.latency.observe(latency.as_secs_f64());
                state.metrics.bytes.inc_by(response.body.as_ref().map_or(0, |body| body.len() as u64));
            }
            Ok(response)
        })
    }
}
