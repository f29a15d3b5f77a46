//! A link whose bandwidth the responses in progress share equally (generalized processor sharing).
//!
//! The virtual clock counts the bytes that a response would have been sent had it always been in
//! progress. A response of `size` bytes that starts at clock `c` ends at clock `c + size`, so timer
//! rounding does not accumulate, and a small response does not queue behind large ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

/// Shorter waits are skipped, because the timer rounds up to 1 ms. Their bytes still use the link.
const MIN_WAIT_S: f64 = 0.000_5;

/// A value of the virtual clock, and the ID of a transfer.
type Deadline = (u64, u64);

struct Schedule {
    bytes_per_second: f64,
    clock: f64,
    update_time: Instant,
    next_id: u64,
    ends: BTreeSet<Deadline>,
    waiters: BTreeMap<Deadline, oneshot::Sender<()>>,
}

impl Schedule {
    /// Returns the seconds until the clock reaches `target`, if no transfer starts or ends.
    fn compute_wait_s(&self, target: u64) -> f64 {
        (target as f64 - self.clock).max(0.0) * self.ends.len() as f64 / self.bytes_per_second
    }

    fn advance_clock(&mut self) {
        let now = Instant::now();
        let mut elapsed_s = (now - std::mem::replace(&mut self.update_time, now)).as_secs_f64();
        while let Some(&(end, _)) = self.ends.first() {
            let wait_s = self.compute_wait_s(end);
            if wait_s > elapsed_s {
                self.clock += elapsed_s * self.bytes_per_second / self.ends.len() as f64;
                break;
            }
            elapsed_s -= wait_s;
            self.clock = self.clock.max(end as f64);
            self.ends.pop_first();
        }
    }

    /// Wakes the waiters that are due, and returns the time until the next event.
    fn wake_waiters(&mut self) -> Option<Duration> {
        self.advance_clock();
        loop {
            let (target, _) = *self.waiters.first_key_value()?.0;
            if self.compute_wait_s(target) >= MIN_WAIT_S {
                let next_event = self.ends.first().map_or(target, |&(end, _)| end.min(target));
                return Some(Duration::from_secs_f64(self.compute_wait_s(next_event)));
            }
            let _ = self.waiters.pop_first()?.1.send(());
        }
    }
}

pub(crate) struct Link {
    schedule: Mutex<Schedule>,
    change: Notify,
}

impl Link {
    pub(crate) fn new() -> Self {
        let schedule = Schedule {
            bytes_per_second: f64::INFINITY,
            clock: 0.0,
            update_time: Instant::now(),
            next_id: 0,
            ends: BTreeSet::new(),
            waiters: BTreeMap::new(),
        };
        Self { schedule: Mutex::new(schedule), change: Notify::new() }
    }

    pub(crate) fn set_bandwidth(&self, bandwidth_mbit_s: Option<f64>) {
        let mut schedule = self.schedule.lock();
        schedule.advance_clock();
        schedule.bytes_per_second = bandwidth_mbit_s.map_or(f64::INFINITY, |bandwidth| bandwidth * 1e6 / 8.0);
        self.change.notify_one();
    }

    pub(crate) fn start_transfer(&self, size: u64) -> Transfer<'_> {
        let mut schedule = self.schedule.lock();
        schedule.advance_clock();
        schedule.next_id += 1;
        let start = schedule.clock as u64;
        let end = (start + size, schedule.next_id);
        schedule.ends.insert(end);
        Transfer { link: self, position: start, end }
    }

    /// Wakes the waiting transfers. It never returns.
    pub(crate) async fn run_scheduler(&self) {
        loop {
            let wait = self.schedule.lock().wake_waiters();
            match wait {
                Some(wait) => drop(tokio::time::timeout(wait, self.change.notified()).await),
                None => self.change.notified().await,
            }
        }
    }
}

pub(crate) struct Transfer<'a> {
    link: &'a Link,
    position: u64,
    end: Deadline,
}

impl Transfer<'_> {
    /// Returns the bytes that the link now carries for it in `duration`.
    pub(crate) fn compute_share(&self, duration: Duration) -> u64 {
        let schedule = self.link.schedule.lock();
        (schedule.bytes_per_second * duration.as_secs_f64() / schedule.ends.len().max(1) as f64) as u64
    }

    /// Waits until the link has carried the next `byte_count` bytes.
    pub(crate) async fn wait_for_bytes(&mut self, byte_count: u64) {
        let (sender, receiver) = oneshot::channel();
        let target = self.position + byte_count;
        {
            let mut schedule = self.link.schedule.lock();
            schedule.advance_clock();
            if schedule.compute_wait_s(target) < MIN_WAIT_S {
                self.position = target;
                return;
            }
            schedule.waiters.insert((target, self.end.1), sender);
        }
        self.link.change.notify_one();
        let _ = receiver.await;
        self.position = target;
    }
}

impl Drop for Transfer<'_> {
    /// Returns the share of an abandoned transfer.
    fn drop(&mut self) {
        if self.position < self.end.0 {
            let mut schedule = self.link.schedule.lock();
            schedule.advance_clock();
            schedule.ends.remove(&self.end);
            self.link.change.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn transfers_share_the_bandwidth_equally() {
        let link = Link::new();
        link.set_bandwidth(Some(8.0));
        let start = Instant::now();
        let measure_transfer = async |size: u64| {
            let mut transfer = link.start_transfer(size);
            for _ in 0..100 {
                transfer.wait_for_bytes(size / 100).await;
            }
            start.elapsed().as_millis()
        };
        let transfers = futures::future::join_all([100_000, 1_000_000, 2_000_000].map(measure_transfer));
        let durations_ms = tokio::select! {
            durations_ms = transfers => durations_ms,
            () = link.run_scheduler() => unreachable!(),
        };
        for (actual, expected) in durations_ms.into_iter().zip([300, 2_100, 3_100]) {
            assert!(actual.abs_diff(expected) <= 3, "took {actual} ms, expected {expected} ms");
        }
    }
}
