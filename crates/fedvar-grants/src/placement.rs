//! The choice of each site's reader group.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use fedvar_protocol::grants::WorkerId;
use fedvar_protocol::hash::mix_hash;

const MIN_GROUP_SIZE: usize = 3;

/// Groups grow until each worker reads this many sites, which evens out sites of unequal size.
const SITES_PER_WORKER: usize = 8;

/// A group grows past the minimum only while each reader keeps this many permits.
const MIN_PERMITS_PER_READER: usize = 16;

pub(crate) struct Group {
    pub size: usize,
    pub members: BTreeSet<WorkerId>,
}

pub(crate) fn compute_group_size(permit_count: usize, worker_count: usize, site_count: usize) -> usize {
    let size = (SITES_PER_WORKER * worker_count).div_ceil(site_count.max(1));
    size.min(permit_count / MIN_PERMITS_PER_READER).max(MIN_GROUP_SIZE)
}

/// Gives each group `size` of `workers`, with few changes, so that the workers' numbers of groups
/// differ by at most one. No `size` may exceed the number of workers.
pub(crate) fn balance_groups(groups: &mut [Group], workers: &BTreeSet<WorkerId>) {
    let mut loads: BTreeMap<WorkerId, usize> = workers.iter().map(|&worker| (worker, 0)).collect();
    for group in groups.iter_mut() {
        group.members.retain(|member| loads.get_mut(member).map(|load| *load += 1).is_some());
    }
    for (index, group) in groups.iter_mut().enumerate() {
        while group.members.len() > group.size
            && let Some(&member) = group.members.iter().max_by_key(|member| loads[member])
        {
            group.members.remove(&member);
            loads.entry(member).and_modify(|load| *load -= 1);
        }
        // Ties are broken differently for each group, so that a failed worker's load is spread widely.
        let rank = |worker: WorkerId| mix_hash(index as u64, worker);
        while group.members.len() < group.size
            && let Some(&worker) =
                workers.difference(&group.members).min_by_key(|&&worker| (loads[&worker], rank(worker)))
        {
            group.members.insert(worker);
            loads.entry(worker).and_modify(|load| *load += 1);
        }
    }
    while let Some((&source, &max_load)) = loads.iter().min_by_key(|&(_, load)| Reverse(load))
        && let Some((&target, &min_load)) = loads.iter().min_by_key(|&(_, load)| load)
        && max_load > min_load + 1
        && let Some(group) =
            groups.iter_mut().find(|group| group.members.contains(&source) && !group.members.contains(&target))
    {
        group.members.remove(&source);
        group.members.insert(target);
        loads.extend([(source, max_load - 1), (target, min_load + 1)]);
    }
}
