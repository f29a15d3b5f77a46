//! Bounds the bytes that reads or jobs in progress hold.
//!
//! A site may hold no more than what remains free. One site can so use half of the budget, and slow
//! sites always leave a share for the others (the dynamic threshold of Choudhury and Hahne).

use std::future::ready;
use std::sync::Arc;

use fedvar_protocol::Name;
use fedvar_protocol::task::UserKey;
use foldhash::HashMap;
use futures::future::Either;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::schedule::turn_queue::TurnQueue;

/// A site can hold this fraction of the capacity while another site's request waits for memory.
const MIN_SHARE_DIVISOR: u64 = 256;

struct SiteUsage {
    used_size: u64,
    queued_size: u64,
    waiters: TurnQueue<(u64, oneshot::Sender<MemoryPermit>)>,
    /// What the site would hold with its next waiter, or 0 if that one was cancelled. Each grant reads that of every site.
    requested_size: Option<u64>,
}

impl SiteUsage {
    /// Follows each change of the site's usage or waiters.
    fn update_requested_size(&mut self) {
        let next_waiter = self.waiters.peek();
        self.requested_size =
            next_waiter.map(|(size, sender)| if sender.is_closed() { 0 } else { self.used_size + size });
    }
}

/// A queued request. If it is dropped before its grant, it blocks no other.
struct Request {
    budget: Arc<MemoryBudget>,
    site: Name,
    receiver: oneshot::Receiver<MemoryPermit>,
}

impl Request {
    async fn wait_for_permit(mut self) -> MemoryPermit {
        (&mut self.receiver).await.expect("a waiter is kept until it is granted")
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        if !self.receiver.is_terminated() {
            self.receiver.close();
            self.budget.update_state(|state| _ = state.sites.get_mut(&self.site).map(SiteUsage::update_requested_size));
        }
    }
}

#[derive(Default)]
struct BudgetState {
    used_size: u64,
    waiter_count: usize,
    /// The sites with permits or waiters.
    sites: HashMap<Name, SiteUsage>,
}

pub(crate) struct MemoryBudget {
    capacity: u64,
    ranked_turn_count: u32,
    state: Mutex<BudgetState>,
}

pub(crate) struct MemoryPermit {
    budget: Arc<MemoryBudget>,
    site: Name,
    size: u64,
}

impl MemoryBudget {
    /// A site's earliest requests of the lowest rank get `ranked_turn_count` turns after each turn of its users.
    pub fn new(capacity: u64, ranked_turn_count: u32) -> Arc<Self> {
        Arc::new(Self { capacity, ranked_turn_count, state: Mutex::default() })
    }

    /// Queues the request at once. A site's users take turns, and each one's requests stay in order.
    pub fn reserve_memory(
        self: &Arc<Self>,
        site: &Name,
        user: UserKey,
        size: u64,
    ) -> impl Future<Output = MemoryPermit> + use<> {
        self.reserve_ranked_memory(site, user, 0, size)
    }

    /// As [`Self::reserve_memory`], for a request that the ranked turns serve after those of a lower `rank`.
    pub fn reserve_ranked_memory(
        self: &Arc<Self>,
        site: &Name,
        user: UserKey,
        rank: u128,
        size: u64,
    ) -> impl Future<Output = MemoryPermit> + use<> {
        let create_usage = || SiteUsage {
            used_size: 0,
            queued_size: 0,
            waiters: TurnQueue::new(self.ranked_turn_count),
            requested_size: None,
        };
        let size = size.clamp(1, self.capacity / 2);
        let (mut receiver, site) = (None, site.clone());
        self.update_state(|state| {
            let usage = state.sites.entry(site.clone()).or_insert_with(create_usage);
            if state.waiter_count == 0 && usage.used_size + size <= self.capacity.saturating_sub(state.used_size) {
                state.used_size += size;
                usage.used_size += size;
                return usage.waiters.end_turn();
            }
            let channel = oneshot::channel();
            state.waiter_count += 1;
            usage.queued_size += size;
            usage.waiters.push(user, Some(rank), (size, channel.0));
            usage.update_requested_size();
            receiver = Some(channel.1);
        });
        match receiver {
            None => Either::Left(ready(MemoryPermit { budget: self.clone(), site, size })),
            Some(receiver) => Either::Right(Request { budget: self.clone(), site, receiver }.wait_for_permit()),
        }
    }

    /// Returns the sum of the requests that wait for `site`.
    pub fn get_queued_size(&self, site: &Name) -> u64 {
        self.state.lock().sites.get(site).map_or(0, |usage| usage.queued_size)
    }

    /// Returns whether a request of a site other than `site` waits.
    pub fn is_contended(&self, site: &Name) -> bool {
        self.state.lock().sites.iter().any(|(other, usage)| other != site && usage.queued_size > 0)
    }

    /// Applies `update`, and then grants requests, first those of the sites that hold the least.
    fn update_state(self: &Arc<Self>, update: impl FnOnce(&mut BudgetState)) {
        let mut abandoned_permits = Vec::new();
        let mut guard = self.state.lock();
        let state = &mut *guard;
        update(state);
        while state.waiter_count > 0 {
            let free_size = self.capacity.saturating_sub(state.used_size);
            let is_blocked = |usage: &SiteUsage| usage.requested_size.is_some_and(|size| size > free_size);
            // Sites that hold more than a blocked one wait for it, so that its request is not starved. Hung sites can
            // block it for long, so each site can always have one request, or a small share.
            let blocked_size =
                state.sites.values().filter(|usage| is_blocked(usage)).map(|usage| usage.used_size).min();
            let is_due = |usage: &SiteUsage| {
                let max_size = match usage.used_size {
                    0 => free_size,
                    used_size if blocked_size.is_none_or(|size| used_size < size) => free_size,
                    _ => free_size.min(self.capacity / MIN_SHARE_DIVISOR),
                };
                usage.requested_size.is_some_and(|size| size <= max_size)
            };
            let due_sites = state.sites.iter_mut().filter(|(_, usage)| is_due(usage));
            let Some((site, usage)) = due_sites.min_by_key(|(_, usage)| usage.used_size) else { break };
            let Some((size, sender)) = usage.waiters.pop() else { break };
            state.waiter_count -= 1;
            usage.queued_size -= size;
            if !sender.is_closed() {
                usage.waiters.end_turn();
                state.used_size += size;
                usage.used_size += size;
                abandoned_permits
                    .extend(sender.send(MemoryPermit { budget: self.clone(), site: site.clone(), size }).err());
            }
            usage.update_requested_size();
        }
        // Dropping a permit takes the lock.
        drop(guard);
    }
}

impl Drop for MemoryPermit {
    fn drop(&mut self) {
        self.budget.update_state(|state| {
            state.used_size -= self.size;
            let usage = state.sites.get_mut(&self.site).expect("a site with a permit has an entry");
            usage.used_size -= self.size;
            usage.update_requested_size();
            if usage.used_size == 0 && usage.waiters.is_empty() {
                state.sites.remove(&self.site);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn slow_site_leaves_memory_for_other_sites() {
        let budget = MemoryBudget::new(100, 1);
        let (slow_site, other_site) = (Name::new("slow"), Name::new("other"));
        let mut permits: Vec<_> =
            (0..5).map(|_| budget.reserve_memory(&slow_site, UserKey(0), 10).now_or_never().unwrap()).collect();
        let mut waiter = budget.reserve_memory(&slow_site, UserKey(0), 10).boxed();
        assert!((&mut waiter).now_or_never().is_none());
        assert!(budget.reserve_memory(&other_site, UserKey(0), 20).now_or_never().is_some());
        permits.pop();
        assert!(waiter.now_or_never().is_some());
        permits.clear();
        assert_eq!(budget.state.lock().used_size, 0);
    }

    #[test]
    fn blocked_large_request_neither_stops_other_sites_nor_starves() {
        let budget = MemoryBudget::new(100, 1);
        let reserve = |site, size| budget.reserve_memory(&Name::new(site), UserKey(0), size).boxed();
        let mut hung_permits = ["first", "second"].map(|site| reserve(site, 30).now_or_never());
        let mut large_request = reserve("large", 50);
        assert!((&mut large_request).now_or_never().is_none());
        let _small_permit = reserve("small", 1).now_or_never().unwrap();
        assert!(reserve("small", 1).now_or_never().is_none());
        hung_permits[0].take();
        assert!(large_request.now_or_never().is_some());
    }

    #[test]
    fn cancelled_request_blocks_no_later_one() {
        let (budget, site) = (MemoryBudget::new(100, 1), Name::new("site"));
        let _permit = budget.reserve_memory(&site, UserKey(0), 10).now_or_never().unwrap();
        let _other_permit = budget.reserve_memory(&Name::new("other"), UserKey(0), 50).now_or_never().unwrap();
        let [large_request, mut small_request] =
            [50, 10].map(|size| budget.reserve_memory(&site, UserKey(0), size).boxed());
        assert!((&mut small_request).now_or_never().is_none());
        drop(large_request);
        assert!(small_request.now_or_never().is_some());
    }

    #[test]
    fn lowest_rank_gets_every_second_turn() {
        let (budget, site) = (MemoryBudget::new(20, 1), Name::new("site"));
        let permit = budget.reserve_memory(&site, UserKey(0), 10).now_or_never().unwrap();
        let reserve = |user: u64| budget.reserve_ranked_memory(&site, UserKey(user), (9 - user).into(), 10);
        let mut waiters: Vec<_> = [1, 2, 3, 3].map(|user| (user, reserve(user).boxed())).into();
        assert_eq!(budget.get_queued_size(&site), 40);
        drop(permit);
        let finish_request = || {
            let index = waiters.iter_mut().position(|(_, waiter)| waiter.now_or_never().is_some())?;
            Some(waiters.remove(index).0)
        };
        assert_eq!(std::iter::from_fn(finish_request).collect::<Vec<_>>(), [3, 1, 3, 2]);
    }

    #[test]
    fn request_above_capacity_is_granted() {
        assert!(
            MemoryBudget::new(100, 1).reserve_memory(&Name::new("site"), UserKey(0), 1000).now_or_never().is_some()
        );
    }
}
