//! The memory of tasks with many groups, which hold it during their reads.
//!
//! It has tiers, as a multilevel feedback queue has. A task that waits for its site for too long while another site
//! needs the memory starts again in the next tier, so slow sites delay only each other. A silent site holds nothing.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fedvar_protocol::Name;
use fedvar_protocol::task::UserKey;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::memory_budget::{MemoryBudget, MemoryPermit};

/// For each tier, how long a task that reads can hold its memory while another site waits.
const MAX_HOLDING_TIMES: [Duration; 3] = [Duration::from_secs(2), Duration::from_secs(30), Duration::MAX];
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A slow site answers some request within this time, or is not yet overdue.
const MIN_SILENCE: Duration = Duration::from_secs(2);
/// A task that runs longer without a read of data waits for an index or a summary's head.
const MAX_CACHED_DURATION: Duration = Duration::from_secs(2);
/// The task of a silent site starts again after this time at the latest, so that a failure of its reads can end it.
const MAX_SUSPENSION: Duration = Duration::from_secs(30);

pub(crate) struct GroupMemory {
    tiers: [Arc<MemoryBudget>; MAX_HOLDING_TIMES.len()],
    /// The tier that fits each site's latest task, unless it is the first.
    site_tiers: Mutex<foldhash::HashMap<Name, usize>>,
}

/// One attempt at a task.
#[derive(Default)]
pub(crate) struct GroupAttempt {
    min_tier: usize,
    /// The tier of its memory, and when it got that.
    grant: OnceLock<(usize, Instant)>,
}

impl GroupMemory {
    pub fn new(create_tier: impl Fn() -> Arc<MemoryBudget>) -> Self {
        Self { tiers: std::array::from_fn(|_| create_tier()), site_tiers: Mutex::default() }
    }

    fn set_site_tier(&self, site: &Name, tier: usize) {
        match tier {
            0 => self.site_tiers.lock().remove(site),
            _ => self.site_tiers.lock().insert(site.clone(), tier),
        };
    }

    pub async fn reserve_memory(&self, attempt: &GroupAttempt, site: &Name, user: UserKey, size: u64) -> MemoryPermit {
        let select_tier = || self.site_tiers.lock().get(site).map_or(0, |&tier| tier).max(attempt.min_tier);
        loop {
            let tier = select_tier();
            tokio::select! {
                biased;
                permit = self.tiers[tier].reserve_memory(site, user, size) => {
                    // The memory can come from the task that has just shown this site to be slow.
                    if select_tier() <= tier {
                        attempt.grant.get_or_init(|| (tier, Instant::now()));
                        return permit;
                    }
                }
                () = wait_until(|| select_tier() != tier) => {}
            }
        }
    }

    /// Runs attempts at a task of `site` until one ends. Each comes with a test of whether it has read the site.
    pub async fn run_task<F: Future, R: Fn() -> bool>(
        &self,
        site: &Name,
        is_site_silent: impl Fn(Duration) -> bool,
        start_attempt: impl Fn(Arc<GroupAttempt>) -> (F, R),
    ) -> F::Output {
        let mut min_tier = 0;
        loop {
            let attempt = Arc::new(GroupAttempt { min_tier, ..GroupAttempt::default() });
            let (run_attempt, has_read_site) = start_attempt(attempt.clone());
            let find_holding = || {
                let (tier, duration) = attempt.grant.get().map(|(tier, time)| (*tier, time.elapsed()))?;
                (has_read_site() || duration > MAX_CACHED_DURATION).then_some((tier, duration))
            };
            let is_blocking = |(tier, duration): (usize, Duration)| {
                self.tiers[tier].is_contended(site)
                    && (duration > MAX_HOLDING_TIMES[tier] || is_site_silent(MIN_SILENCE))
            };
            tokio::select! {
                biased;
                output = run_attempt => {
                    if let Some((_, duration)) = find_holding() {
                        self.set_site_tier(site, MAX_HOLDING_TIMES.partition_point(|&time| time < duration));
                    }
                    return output;
                }
                () = wait_until(|| find_holding().is_some_and(is_blocking)) => {}
            }
            if is_site_silent(MIN_SILENCE) {
                let _ = timeout(MAX_SUSPENSION, wait_until(|| !is_site_silent(MIN_SILENCE))).await;
            } else if let Some((_, duration)) = find_holding() {
                min_tier = MAX_HOLDING_TIMES.partition_point(|&time| time < duration).max(min_tier);
                self.set_site_tier(site, min_tier);
            }
        }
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
    use futures::future::join_all;
    use tokio::sync::watch;
    use tokio::task::JoinSet;

    use super::*;

    fn create_memory() -> Arc<GroupMemory> {
        Arc::new(GroupMemory::new(|| MemoryBudget::new(100, 1)))
    }

    /// Runs a task that holds half of a tier until `is_hung` is false, and then for `duration`.
    async fn run_task(memory: Arc<GroupMemory>, site: Name, is_hung: watch::Receiver<bool>, duration: Duration) {
        let start_attempt = |attempt: Arc<GroupAttempt>| {
            let (memory, site, mut is_hung) = (&memory, &site, is_hung.clone());
            let run_attempt = async move {
                let _memory = memory.reserve_memory(&attempt, site, UserKey(0), 50).await;
                is_hung.wait_for(|is_hung| !is_hung).await.unwrap();
                sleep(duration).await;
            };
            (run_attempt, || true)
        };
        memory.run_task(&site, |_| *is_hung.borrow(), start_attempt).await
    }

    #[tokio::test(start_paused = true)]
    async fn site_gets_memory_beside_any_number_of_slow_sites() {
        for slow_site_count in [6, 39] {
            let memory = create_memory();
            let start_task = |index: u64, duration_s| {
                let site = Name::new(format!("s{index}"));
                run_task(memory.clone(), site, watch::channel(false).1, Duration::from_secs(duration_s))
            };
            let slow_tasks = join_all((0..2 * slow_site_count).map(|index| start_task(index / 2, 300)));
            let healthy_task = async {
                // Two sites at a time show that they are slow.
                sleep(Duration::from_secs(slow_site_count + 4)).await;
                timeout(Duration::from_secs(3), start_task(slow_site_count, 0)).await
            };
            tokio::join!(slow_tasks, healthy_task).1.expect("slow sites hold the memory");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn site_gets_memory_beside_any_number_of_hung_sites() {
        for hung_site_count in [2, 6, 39] {
            let (memory, (is_hung, receiver)) = (create_memory(), watch::channel(true));
            let start_task = |index| {
                run_task(memory.clone(), Name::new(format!("s{}", index / 2)), receiver.clone(), Duration::ZERO)
            };
            let hung_tasks: JoinSet<_> = (0..2 * hung_site_count).map(start_task).collect();
            sleep(Duration::from_secs(10)).await;
            let healthy_task = run_task(memory.clone(), Name::new("healthy"), watch::channel(false).1, Duration::ZERO);
            timeout(Duration::from_secs(1), healthy_task).await.expect("hung sites hold the memory");
            is_hung.send_replace(false);
            timeout(Duration::from_secs(1), hung_tasks.join_all()).await.expect("preempted tasks start again");
        }
    }
}
