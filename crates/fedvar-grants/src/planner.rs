//! The next grant table, as a pure function of the current one.
//!
//! Invariant: a site's `held_count`s only grow while their sum stays within its cap, and one shrinks
//! only when its worker reports less or its quarantine has ended.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fedvar_protocol::catalog::{Catalog, Site};
use fedvar_protocol::grants::{GrantTable, Pool, PoolKey, WorkerEntry, WorkerId};
use fedvar_protocol::network::are_urls_overlapping;
use fedvar_protocol::tuning::StorageTuning;

use crate::candidates::Contacts;
use crate::daily_budget::{build_allowance, update_daily_budgets};
use crate::demand::{Demand, compute_shares};
use crate::placement::{Domains, Group, balance_groups, compute_group_size};
use crate::restarts::{RestartedWorkers, count_crashes, reset_crash_counts};
use fedvar_lease::protocol::WorkerReport;
use fedvar_lease::timing::{LEASE_DURATION, RESERVE_DURATION, compute_quarantine};

/// One permit in this many stays unassigned, so that new readers can start during a quarantine.
const SLACK_DIVISOR: u32 = 10;

/// With fewer available permits, none stays unassigned, because the site would be left with a single reader.
const MIN_COUNT_WITH_SLACK: u32 = 3;

/// At most one permit in this many is reserved for workers that may only be paused, but one from a cap of 2.
const RESERVE_DIVISOR: u32 = 3;

/// Bounds the size of the table. A worker whose entry was evicted returns with the drain state that it last received.
const MAX_EXPIRED_WORKER_COUNT: usize = 64;

/// What the leader knows besides the table.
pub(crate) struct Observations<'a> {
    pub catalog: &'a Catalog,
    pub tuning: &'a StorageTuning,
    /// The latest report of each worker whose heartbeats arrive.
    pub reports: BTreeMap<WorkerId, &'a WorkerReport>,
    /// The workers whose heartbeats are overdue.
    pub silent_workers: BTreeSet<WorkerId>,
    /// Only these get further permits. Another can have crashed, and would take them into its quarantine.
    pub running_workers: BTreeSet<WorkerId>,
    /// A lower bound on the time since the commit of each current suspension.
    pub suspension_ages: BTreeMap<WorkerId, Duration>,
    /// Days since the Unix epoch, in UTC.
    pub day: u64,
    pub drained_addresses: &'a BTreeSet<String>,
    pub undrained_addresses: &'a BTreeSet<String>,
}

/// Returns the table to commit over `current`, or `None` if nothing changes.
pub(crate) fn plan_table(current: &GrantTable, observations: &Observations) -> Option<GrantTable> {
    if observations.catalog.version < current.catalog_version {
        return None;
    }
    let mut table = current.clone();
    update_pools(&mut table, observations);
    update_workers(&mut table, observations);
    reset_crash_counts(&mut table, observations);
    release_reported_permits(&mut table, observations);
    end_quarantines(&mut table, observations);
    assign_permits(&mut table, observations);
    update_daily_budgets(&mut table, observations);
    remove_unused_entries(&mut table, observations);
    mark_changed_workers(&mut table, current);
    (table != *current).then_some(GrantTable { catalog_version: observations.catalog.version, ..table })
}

/// Returns the registered site against whose limits the pool of `key` counts.
pub(crate) fn find_pool_site<'a>(catalog: &'a Catalog, key: &PoolKey) -> Option<&'a Site> {
    let find_by_url = || catalog.sites.values().find(|site| are_urls_overlapping(&site.url, &key.url));
    catalog.sites.get(&key.site).or_else(find_by_url).map(|site| &**site)
}

fn update_pools(table: &mut GrantTable, observations: &Observations) {
    let catalog = observations.catalog;
    let has_current_sites = |report: &WorkerReport| report.catalog_version >= catalog.site_or_recovery_version;
    for (key, pool) in &mut table.pools {
        if catalog.sites.get(&key.site).is_none_or(|site| site.url != key.url) {
            pool.cap = 0;
        }
    }
    for site in catalog.sites.values() {
        let key = PoolKey::for_site(site);
        let pool = table.pools.entry(key.clone()).or_default();
        // A holder divides `max_bytes_per_second` by the cap of its own catalog, until its lease ends.
        let has_earlier_cap = |worker| match observations.reports.get(worker) {
            Some(report) => !has_current_sites(report),
            None => observations.suspension_ages.get(worker).is_none_or(|&age| age <= LEASE_DURATION),
        };
        let delays_increase = site.max_bytes_per_second.is_some()
            && pool.grants.iter().any(|(worker, grant)| grant.held_count > 0 && has_earlier_cap(worker));
        pool.cap = catalog.get_effective_cap(site).min(if delays_increase { pool.cap } else { u32::MAX });
        // Only a holder that has applied these sites can tell that its requests under an earlier value have ended.
        let get_duration_ms = |worker| {
            let report = observations.reports.get(worker).filter(|report| has_current_sites(report))?;
            report.usage.get(&key).map_or(Some(0), |usage| usage.max_read_duration_ms)
        };
        let holders = pool.grants.iter().filter(|(_, grant)| grant.held_count > 0 && !grant.is_reserve);
        let durations_ms = holders.map(|(worker, _)| get_duration_ms(worker).unwrap_or(pool.max_read_duration_ms));
        pool.max_read_duration_ms = durations_ms.fold(site.max_read_duration_ms, u64::max);
    }
}

fn update_workers(table: &mut GrantTable, observations: &Observations) {
    let next_revision = table.revision + 1;
    for (&worker, report) in &observations.reports {
        if !report.is_leaving && !report.is_unreachable && !table.workers.contains_key(&worker) {
            let expired_entry = table.expired_workers.remove(&worker);
            let entry = WorkerEntry {
                rpc_address: report.rpc_address.clone(),
                failure_domain: report.failure_domain.clone(),
                is_draining: expired_entry.map_or(report.is_draining, |entry| entry.is_draining),
                crash_count: count_crashes(table, &report.rpc_address),
                ..WorkerEntry::default()
            };
            table.workers.insert(worker, entry);
        }
    }
    for entry in table.workers.values_mut().chain(table.expired_workers.values_mut()) {
        entry.is_draining &= !observations.undrained_addresses.contains(&entry.rpc_address);
    }
    for (worker, entry) in &mut table.workers {
        if let Some(report) = observations.reports.get(worker) {
            entry.is_draining |= report.is_leaving;
            entry.is_unreachable = report.is_unreachable;
            entry.suspended_revision = None;
        } else if observations.silent_workers.contains(worker) {
            entry.suspended_revision.get_or_insert(next_revision);
        }
    }
    // One at a time, so that concurrent drains leave a worker.
    for address in observations.drained_addresses {
        if !table.is_last_worker(address) {
            let entries = table.workers.values_mut().chain(table.expired_workers.values_mut());
            entries.filter(|entry| entry.rpc_address == *address).for_each(|entry| entry.is_draining = true);
        }
    }
}

fn release_reported_permits(table: &mut GrantTable, observations: &Observations) {
    for (key, pool) in &mut table.pools {
        for (worker, grant) in &mut pool.grants {
            let Some(report) = observations.reports.get(worker) else { continue };
            grant.is_reserve = false;
            if report.is_leaving {
                grant.permit_count = 0;
            }
            if report.is_leaving || report.revision >= table.workers[worker].revision {
                let occupied_count = report.usage.get(key).map_or(0, |usage| usage.occupied_count);
                grant.held_count = occupied_count.clamp(grant.permit_count, grant.held_count);
            }
        }
    }
}

fn list_live_addresses(workers: &BTreeMap<WorkerId, WorkerEntry>) -> BTreeSet<&String> {
    workers.values().filter(|entry| entry.suspended_revision.is_none()).map(|entry| &entry.rpc_address).collect()
}

fn end_quarantines(table: &mut GrantTable, observations: &Observations) {
    let is_suspended = |entry: &WorkerEntry| entry.suspended_revision.is_some();
    let live_addresses = list_live_addresses(&table.workers);
    let mut reserve_counts = BTreeMap::new();
    for (key, pool) in &mut table.pools {
        let site = find_pool_site(observations.catalog, key);
        let max_read_duration_ms = pool.max_read_duration_ms.max(site.map_or(0, |site| site.max_read_duration_ms));
        let quarantine = compute_quarantine(Duration::from_millis(max_read_duration_ms));
        let mut ended_grants: Vec<_> = (pool.grants.iter_mut())
            .filter(|(worker, grant)| grant.held_count > 0 && is_suspended(&table.workers[worker]))
            .filter_map(|(worker, grant)| {
                Some((*observations.suspension_ages.get(worker)?, &table.workers[worker], grant))
            })
            .filter(|(age, _, grant)| grant.is_reserve || *age >= quarantine)
            .collect();
        ended_grants.sort_by_key(|(age, ..)| *age);
        // A deleted site keeps its reserves, because it can be added again.
        let cap = site.map(|site| site.max_concurrent_reads);
        let max_reserve_count = cap.map_or(u32::MAX, |cap| (cap / RESERVE_DIVISOR).max((cap > 1).into()));
        let reserve_count = reserve_counts.entry(site.map(|site| &site.id)).or_insert(max_reserve_count);
        for (age, entry, grant) in ended_grants {
            // A process at the same address shows that the earlier one has exited, as does a drain.
            let has_exited = live_addresses.contains(&entry.rpc_address)
                || observations.drained_addresses.contains(&entry.rpc_address);
            grant.is_reserve = !has_exited && age < RESERVE_DURATION && *reserve_count > 0;
            grant.held_count = grant.is_reserve.into();
            *reserve_count -= grant.held_count;
        }
    }
}

/// Returns the part of the cap that neither the pool of an earlier URL nor a worker outside `workers` holds.
fn compute_available_count(table: &GrantTable, key: &PoolKey, retired_keys: &[PoolKey], workers: &Domains) -> u32 {
    let pool = &table.pools[key];
    let grants = pool.grants.iter().filter(|(worker, _)| workers.contains_key(worker));
    let movable_count: u32 = grants.map(|(_, grant)| grant.held_count).sum();
    pool.cap.saturating_sub(table.count_held_permits_with(key, retired_keys) - movable_count)
}

fn assign_permits(table: &mut GrantTable, observations: &Observations) {
    let eligible_workers = table.workers.iter().filter(|(_, entry)| entry.is_eligible());
    let workers: BTreeMap<_, _> =
        eligible_workers.map(|(&worker, entry)| (worker, entry.failure_domain.clone())).collect();
    let crash_counts = workers.keys().map(|worker| (*worker, table.workers[worker].crash_count));
    let crash_counts: Vec<_> = crash_counts.filter(|&(_, crash_count)| crash_count > 0).collect();
    let site_count = table.pools.values().filter(|pool| pool.cap > 0).count();
    let total_cap = table.pools.values().map(|pool| pool.cap as usize).sum();

    let retired_keys = table.list_retired_keys();
    let available_counts: Vec<_> =
        table.pools.keys().map(|key| compute_available_count(table, key, &retired_keys, &workers)).collect();
    let (mut groups, mut budgets) = (Vec::new(), Vec::new());
    for ((key, pool), available_count) in table.pools.iter_mut().zip(available_counts) {
        let has_slack = available_count >= MIN_COUNT_WITH_SLACK;
        Contacts { key, observations, workers: &workers }.promote_candidate(pool, has_slack);
        let budget = available_count - (pool.cap / SLACK_DIVISOR).min(available_count / 2).max(has_slack.into());
        let default_size = compute_group_size(pool.cap as usize, workers.len(), site_count, total_cap);
        let size = observations.tuning.readers_per_site.unwrap_or(default_size).max(1);
        let members = pool.grants.iter().filter(|(_, grant)| grant.is_member).map(|(&worker, _)| worker).collect();
        let is_pinned = Contacts { key, observations, workers: &workers }.is_lost_anywhere();
        let restarted_workers = RestartedWorkers::new(pool, &crash_counts, workers.len(), observations);
        // A restarted worker stays a reader of a site that others do not reach.
        let mut excluded_workers = restarted_workers.list_excluded_workers(budget);
        excluded_workers.retain(|worker| !(is_pinned && pool.grants.get(worker).is_some_and(|grant| grant.is_member)));
        // One member waits even for permits that others hold, because it can check a move of the site meanwhile.
        let max_size = restarted_workers.limit_group_size(budget).max((pool.cap > 0).into());
        let size = size.min(workers.len() - excluded_workers.len()).min(max_size);
        groups.push(Group { size, cap: pool.cap, members, is_pinned, excluded_workers });
        budgets.push((key.clone(), budget, restarted_workers));
    }
    balance_groups(&mut groups, &workers);

    for (Group { members, .. }, (key, budget, restarted_workers)) in groups.into_iter().zip(budgets) {
        let held_count = table.count_held_permits_with(&key, &retired_keys);
        let Some(pool) = table.pools.get_mut(&key) else { continue };
        let mut free_count = pool.cap.saturating_sub(held_count);
        let candidate = Contacts { key: &key, observations, workers: &workers }.select_candidate(pool, table.revision);
        let candidate = candidate.filter(|candidate| !members.contains(candidate));
        for (_, grant) in pool.grants.iter_mut().filter(|(worker, _)| !members.contains(worker)) {
            (grant.is_member, grant.permit_count) = (false, 0);
        }
        // A new leader keeps the grant of a worker that has not reported to it yet.
        let get_demand = |worker| match observations.reports.get(worker) {
            Some(report) => report
                .usage
                .get(&key)
                .map_or(0.into(), |usage| Demand { peak: usage.demand, is_idle: usage.is_idle || usage.demand == 0 }),
            None => pool.grants.get(worker).map_or(0, |grant| grant.permit_count / 2).into(),
        };
        let demands: Vec<_> = members.iter().map(get_demand).collect();
        let site = find_pool_site(observations.catalog, &key);
        let has_byte_rate = site.is_some_and(|site| site.max_bytes_per_second.is_some());
        let equal_share = budget / members.len().max(1) as u32;
        for (worker, share) in members.into_iter().zip(compute_shares(pool.cap, budget, &demands, has_byte_rate)) {
            let share = restarted_workers.limit_share(worker, share, equal_share);
            let grant = pool.grants.entry(worker).or_default();
            let is_running = observations.running_workers.contains(&worker);
            let added_count = if is_running { share.saturating_sub(grant.held_count).min(free_count) } else { 0 };
            free_count -= added_count;
            grant.is_member = true;
            grant.held_count += added_count;
            grant.permit_count = share.min(grant.held_count);
        }
        if let Some(candidate) = candidate.filter(|_| held_count <= pool.cap) {
            let is_running = observations.running_workers.contains(&candidate);
            // A hung site keeps each candidate's permit, so together they get only half of the slack.
            let grant = pool.grants.entry(candidate).or_default();
            grant.held_count = grant.held_count.max((is_running && 2 * free_count > pool.cap / SLACK_DIVISOR).into());
            grant.permit_count = grant.held_count.min(1);
        }
    }
}

fn remove_unused_entries(table: &mut GrantTable, observations: &Observations) {
    table.pools.retain(|_, pool| {
        pool.grants.retain(|_, grant| grant.is_member || grant.held_count > 0);
        // A deleted site can be added again on the same day.
        let has_budget = pool.daily_budget.as_ref().is_some_and(|budget| budget.day >= observations.day);
        pool.cap > 0 || !pool.grants.is_empty() || has_budget
    });
    let holders: BTreeSet<_> = table.pools.values().flat_map(|pool| pool.grants.keys()).collect();
    table.workers.retain(|worker, entry| {
        let has_left = observations.reports.get(worker).is_some_and(|report| report.is_leaving);
        let has_expired = entry.suspended_revision.is_some()
            && observations.suspension_ages.get(worker).is_some_and(|&age| age > LEASE_DURATION);
        if has_expired && !holders.contains(worker) {
            table.expired_workers.insert(*worker, entry.clone());
        }
        holders.contains(worker) || !(has_left || has_expired)
    });
    let live_addresses = list_live_addresses(&table.workers);
    table.expired_workers.retain(|_, entry| !live_addresses.contains(&entry.rpc_address));
    let mut workers: Vec<_> = table.expired_workers.keys().copied().collect();
    workers.sort_by_key(|worker| table.expired_workers[worker].suspended_revision);
    for worker in workers.iter().rev().skip(MAX_EXPIRED_WORKER_COUNT) {
        table.expired_workers.remove(worker);
    }
}

fn mark_changed_workers(table: &mut GrantTable, previous: &GrantTable) {
    let list_allowances = |pool: Option<&Pool>| {
        let grants =
            pool.into_iter().flat_map(|pool| pool.grants.iter().map(move |(&worker, grant)| (pool, worker, grant)));
        let grants = grants.filter(|(.., grant)| grant.permit_count > 0);
        BTreeSet::from_iter(grants.map(|(pool, worker, _)| (worker, build_allowance(pool, worker))))
    };
    let mut changed_workers = BTreeSet::new();
    if table.pools != previous.pools {
        for key in table.pools.keys().chain(previous.pools.keys().filter(|key| !table.pools.contains_key(key))) {
            let pools @ [pool, previous_pool] = [table.pools.get(key), previous.pools.get(key)];
            if pool != previous_pool {
                let [allowances, previous_allowances] = pools.map(list_allowances);
                changed_workers.extend(allowances.symmetric_difference(&previous_allowances).map(|entry| entry.0));
            }
        }
    }
    for (worker, entry) in &mut table.workers {
        if changed_workers.contains(worker) || previous.workers.get(worker) != Some(entry) {
            entry.revision = previous.revision + 1;
        }
    }
}
