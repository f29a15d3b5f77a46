//! The choice of each site's reader group.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use fedvar_protocol::Name;
use fedvar_protocol::grants::WorkerId;
use fedvar_protocol::hash::mix_hash;

const MIN_GROUP_SIZE: usize = 3;

/// Groups grow until each worker reads this many sites, which evens out sites of unequal size.
const SITES_PER_WORKER: usize = 8;

/// A group grows past the minimum only while each reader keeps this many permits.
pub(crate) const MIN_PERMITS_PER_READER: usize = 16;

pub(crate) struct Group {
    pub size: usize,
    /// The site's cap, which stands for the amount of its data.
    pub cap: u32,
    pub members: BTreeSet<WorkerId>,
    /// Some worker does not reach the site, so no member is exchanged for a better balance.
    pub is_pinned: bool,
    /// The workers that may not be members.
    pub excluded_workers: BTreeSet<WorkerId>,
}

/// `total_cap` is the sum of the caps of `site_count` sites. A site with more than the mean cap counts as several sites.
pub(crate) fn compute_group_size(
    permit_count: usize,
    worker_count: usize,
    site_count: usize,
    total_cap: usize,
) -> usize {
    let membership_count = SITES_PER_WORKER * worker_count;
    let equal_size = membership_count.div_ceil(site_count.max(1));
    let size = equal_size.max(membership_count * permit_count / total_cap.max(1));
    size.min(permit_count / MIN_PERMITS_PER_READER).max(MIN_GROUP_SIZE)
}

/// The failure domain of each worker that can be a reader.
pub(crate) type Domains = BTreeMap<WorkerId, Name>;

/// The number of groups of each worker.
type Loads = BTreeMap<WorkerId, usize>;

impl Group {
    fn can_add(&self, worker: WorkerId) -> bool {
        !self.members.contains(&worker) && !self.excluded_workers.contains(&worker)
    }

    /// Counts the members other than `worker` that share its domain.
    fn count_neighbors(&self, worker: WorkerId, domains: &Domains) -> usize {
        self.members.iter().filter(|&&member| member != worker && domains[&member] == domains[&worker]).count()
    }

    /// Returns how many fewer pairs of members share a domain if `target` replaces `source`.
    fn compute_spread_gain(&self, source: WorkerId, target: WorkerId, domains: &Domains) -> isize {
        match domains[&source] == domains[&target] {
            true => 0,
            false => self.count_neighbors(source, domains) as isize - self.count_neighbors(target, domains) as isize,
        }
    }

    fn select_worst_member(&self, domains: &Domains, loads: &Loads) -> Option<WorkerId> {
        self.members.iter().copied().max_by_key(|&member| (self.count_neighbors(member, domains), loads[&member]))
    }

    /// Ties are broken differently for each `seed`, so that a failed worker's load is spread widely.
    fn select_best_candidate(&self, seed: usize, domains: &Domains, loads: &Loads) -> Option<WorkerId> {
        let candidates = domains.keys().copied().filter(|&worker| self.can_add(worker));
        candidates.min_by_key(|&worker| {
            (self.count_neighbors(worker, domains), loads[&worker], mix_hash(seed as u64, worker))
        })
    }

    fn add_member(&mut self, worker: WorkerId, loads: &mut Loads) {
        self.members.insert(worker);
        loads.entry(worker).and_modify(|load| *load += 1);
    }

    fn remove_member(&mut self, worker: WorkerId, loads: &mut Loads) {
        self.members.remove(&worker);
        loads.entry(worker).and_modify(|load| *load -= 1);
    }
}

/// Gives each group `size` of the workers, with few changes. Each group is spread evenly over the `domains`, and
/// within that the workers' numbers of groups are evened out. No `size` may exceed the number of workers.
///
/// For each power of two, the numbers are also even among the sites with at least that cap. That spreads the large sites.
pub(crate) fn balance_groups(groups: &mut [Group], domains: &Domains) {
    let mut classes = BTreeMap::<_, Vec<_>>::new();
    for group in groups {
        classes.entry(group.cap.checked_ilog2()).or_default().push(group);
    }
    let mut loads: Loads = domains.keys().map(|&worker| (worker, 0)).collect();
    for groups in classes.values_mut().rev() {
        balance_class(groups, domains, &mut loads);
    }
}

/// Adds `groups` to `loads`, and evens `loads` out by changing only these groups.
fn balance_class(groups: &mut [&mut Group], domains: &Domains, loads: &mut Loads) {
    for group in groups.iter_mut() {
        group.members.retain(|member| !group.excluded_workers.contains(member));
        group.members.retain(|member| loads.get_mut(member).map(|load| *load += 1).is_some());
    }
    for (index, group) in groups.iter_mut().enumerate() {
        loop {
            let member = group.select_worst_member(domains, loads);
            match (group.members.len().cmp(&group.size), member, group.select_best_candidate(index, domains, loads)) {
                (Ordering::Greater, Some(member), _) => group.remove_member(member, loads),
                (Ordering::Less, _, Some(candidate)) => group.add_member(candidate, loads),
                (Ordering::Equal, Some(member), Some(candidate))
                    if !group.is_pinned && group.compute_spread_gain(member, candidate, domains) > 0 =>
                {
                    group.remove_member(member, loads);
                    group.add_member(candidate, loads);
                }
                _ => break,
            }
        }
    }
    while let Some((index, source, target)) = find_balancing_move(groups, domains, loads) {
        groups[index].remove_member(source, loads);
        groups[index].add_member(target, loads);
    }
}

/// Returns the index of a group, one of its members, and a worker with at least two fewer groups that can replace it.
fn find_balancing_move(groups: &[&mut Group], domains: &Domains, loads: &Loads) -> Option<(usize, WorkerId, WorkerId)> {
    let mut workers: Vec<_> = loads.iter().map(|(&worker, &load)| (load, worker)).collect();
    workers.sort_unstable();
    for &(source_load, source) in workers.iter().rev() {
        for &(_, target) in workers.iter().take_while(|&&(load, _)| load + 1 < source_load) {
            let can_move = |group: &&mut Group| {
                !group.is_pinned
                    && group.members.contains(&source)
                    && group.can_add(target)
                    && group.compute_spread_gain(source, target, domains) >= 0
            };
            if let Some(index) = groups.iter().position(can_move) {
                return Some((index, source, target));
            }
        }
    }
    None
}
