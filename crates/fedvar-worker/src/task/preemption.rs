//! Takes the group memory from the tasks of a silent site while another site waits for it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fedvar_protocol::Name;
use tokio::time::{Instant, sleep, timeout};

use crate::schedule::memory_budget::MemoryBudget;
use crate::task::context::SourceUsage;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A slow site answers some request within this time, or is not yet overdue.
const MIN_SILENCE: Duration = Duration::from_secs(2);
/// A task that runs longer without a read of data waits for an index or a summary's head.
const MAX_CACHED_DURATION: Duration = Duration::from_secs(2);
/// A preempted task starts again after this time at the latest, so that a failure of its reads can end it.
const MAX_SUSPENSION: Duration = Duration::from_secs(30);

/// Runs a task of `site`. It is dropped if it blocks `budget` while it reads from the silent site, and starts again
/// when the site answers.
pub(super) async fn run_preemptible<F: Future>(
    budget: &MemoryBudget,
    site: &Name,
    is_site_silent: impl Fn(Duration) -> bool,
    run_attempt: impl Fn(Arc<SourceUsage>) -> F,
) -> F::Output {
    loop {
        let usage = Arc::<SourceUsage>::default();
        let is_blocking = || {
            let is_reading = |time: &Instant| usage.has_read_site.load(Relaxed) || time.elapsed() > MAX_CACHED_DURATION;
            usage.group_memory_time.get().is_some_and(is_reading)
                && budget.is_contended(site)
                && is_site_silent(MIN_SILENCE)
        };
        tokio::select! {
            biased;
            output = run_attempt(usage.clone()) => return output,
            () = wait_until(is_blocking) => {}
        }
        let _ = timeout(MAX_SUSPENSION, wait_until(|| !is_site_silent(MIN_SILENCE))).await;
    }
}

async fn wait_until(condition: impl Fn() -> bool) {
    loop {
        sleep(CHECK_INTERVAL).await;
        if condition() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use fedvar_protocol::task::UserKey;
    use tokio::sync::watch;
    use tokio::task::JoinSet;

    use super::*;

    /// Runs a task that holds half of `budget` until `is_hung` is false.
    async fn run_task(budget: Arc<MemoryBudget>, site: Name, is_hung: watch::Receiver<bool>) {
        let run_attempt = |usage: Arc<SourceUsage>| {
            let (budget, site, mut is_hung) = (&budget, &site, is_hung.clone());
            async move {
                let _memory = budget.reserve_or_overdraw(site, UserKey(0), 50).await;
                usage.group_memory_time.get_or_init(Instant::now);
                usage.has_read_site.store(true, Relaxed);
                is_hung.wait_for(|is_hung| !is_hung).await.unwrap();
            }
        };
        run_preemptible(&budget, &site, |_| *is_hung.borrow(), run_attempt).await
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "outage-2")]
    async fn site_gets_memory_beside_six_slow_sites() {
        let budget = MemoryBudget::new(100, 1);
        let start_task = |index: usize, duration| {
            let (budget, site) = (budget.clone(), Name::new(format!("s{index}")));
            async move {
                let (budget, site) = (&budget, &site);
                let run_attempt = |usage: Arc<SourceUsage>| async move {
                    let _memory = budget.reserve_or_overdraw(site, UserKey(0), 50).await;
                    usage.group_memory_time.get_or_init(Instant::now);
                    usage.has_read_site.store(true, Relaxed);
                    sleep(duration).await;
                };
                run_preemptible(budget, site, |_| false, run_attempt).await
            }
        };
        let slow_tasks = futures::future::join_all((0..6).map(|index| start_task(index, Duration::from_secs(300))));
        let healthy_task = async {
            sleep(Duration::from_secs(10)).await;
            timeout(Duration::from_secs(10), start_task(6, Duration::ZERO)).await
        };
        tokio::join!(slow_tasks, healthy_task).1.expect("outage-2: slow sites hold the budget and its overdraft");
    }

    #[tokio::test(start_paused = true)]
    async fn site_gets_memory_beside_any_number_of_hung_sites() {
        for hung_site_count in [6, 39] {
            let (budget, (is_hung, receiver)) = (MemoryBudget::new(100, 1), watch::channel(true));
            let start_task = |index| run_task(budget.clone(), Name::new(format!("s{}", index / 2)), receiver.clone());
            let hung_tasks: JoinSet<_> = (0..2 * hung_site_count).map(start_task).collect();
            sleep(Duration::from_secs(10)).await;
            let healthy_task = run_task(budget.clone(), Name::new("healthy"), watch::channel(false).1);
            timeout(Duration::from_secs(1), healthy_task).await.expect("hung sites hold the whole budget");
            is_hung.send_replace(false);
            timeout(Duration::from_secs(1), hung_tasks.join_all()).await.expect("preempted tasks start again");
        }
    }
}
