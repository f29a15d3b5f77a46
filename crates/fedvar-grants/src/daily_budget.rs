//! A site's `max_bytes_per_day`, which is granted in installments before it is used.
//!
//! The installments are committed, so no crash or change of leader resets the day's count. A worker
//! that crashes forfeits the rest of its installment.

use fedvar_protocol::grants::{DailyBudget, GrantTable, Pool, PoolKey, WorkerId};
use fedvar_storage::{Allowance, DailyAllowance};

use crate::planner::{Observations, find_pool_site};

/// An installment is at most this fraction of the daily limit, unless one read needs more.
const INSTALLMENT_DIVISOR: u64 = 32;

pub(crate) fn build_allowance(pool: &Pool, worker: WorkerId) -> Allowance {
    let grant = &pool.grants[&worker];
    let daily = pool.daily_budget.as_ref().zip(grant.byte_ceiling).map(|(budget, byte_ceiling)| DailyAllowance {
        max_byte_count: budget.max_byte_count,
        byte_ceiling,
        is_final: budget.granted_byte_count >= budget.max_byte_count,
        allows_annotation: budget.granted_byte_count <= budget.max_byte_count / 2,
    });
    let readers = pool.grants.iter().filter(|(_, grant)| grant.is_member).map(|(&reader, _)| reader);
    let reader_index = readers.clone().filter(|&reader| reader < worker).count() as u32;
    let is_candidate = !grant.is_member && grant.permit_count > 0;
    Allowance {
        permit_count: grant.permit_count,
        is_candidate,
        daily,
        reader_index,
        reader_count: readers.count() as u32,
        excess_count: pool.grants.values().map(|grant| grant.held_count).sum::<u32>().saturating_sub(pool.cap),
    }
}

/// Moves the budget of a former URL or ID of each site to its current pool. The former installments count as used.
fn transfer_daily_budgets(table: &mut GrantTable, observations: &Observations) {
    let mut budgets = Vec::new();
    for (key, pool) in &mut table.pools {
        if let Some(site) = find_pool_site(observations.catalog, key).filter(|site| PoolKey::for_site(site) != *key) {
            budgets.extend(pool.daily_budget.take().map(|budget| (PoolKey::for_site(site), budget)));
            pool.grants.values_mut().for_each(|grant| grant.byte_ceiling = None);
        }
    }
    for (key, budget) in budgets {
        match &mut table.pools.entry(key).or_default().daily_budget {
            Some(current) if current.day > budget.day => {}
            Some(current) if current.day == budget.day => current.granted_byte_count += budget.granted_byte_count,
            current => *current = Some(budget),
        }
    }
}

pub(crate) fn update_daily_budgets(table: &mut GrantTable, observations: &Observations) {
    transfer_daily_budgets(table, observations);
    for (key, pool) in &mut table.pools {
        let Some(site) = observations.catalog.sites.get(&key.site).filter(|site| site.url == key.url) else { continue };
        match site.max_bytes_per_day {
            Some(max_byte_count) => update_budget(key, pool, max_byte_count, observations),
            None => {
                pool.daily_budget = None;
                pool.grants.values_mut().for_each(|grant| grant.byte_ceiling = None);
            }
        }
    }
}

fn update_budget(key: &PoolKey, pool: &mut Pool, max_byte_count: u64, observations: &Observations) {
    let budget = pool.daily_budget.get_or_insert_default();
    if observations.day > budget.day {
        *budget = DailyBudget { day: observations.day, max_byte_count, granted_byte_count: 0 };
        pool.grants.values_mut().for_each(|grant| grant.byte_ceiling = None);
    }
    // A sole coordinator whose clock was far ahead must not block the later resets.
    budget.day = budget.day.min(observations.day + 1);
    let is_new_limit = std::mem::replace(&mut budget.max_byte_count, max_byte_count) != max_byte_count;
    let member_count = pool.grants.values().filter(|grant| grant.is_member).count() as u64;
    let mut members = Vec::new();
    for (worker, grant) in &mut pool.grants {
        let Some(report) = observations.reports.get(worker) else { continue };
        let usage = report.usage.get(key).copied().unwrap_or_default();
        let ceiling = grant.byte_ceiling.get_or_insert(usage.byte_count);
        // The installment is settled: its rest is returned, or what was used beyond it is charged.
        if is_new_limit || usage.byte_count > *ceiling || (!grant.is_member && grant.held_count == 0) {
            budget.granted_byte_count = (budget.granted_byte_count + usage.byte_count).saturating_sub(*ceiling);
            *ceiling = usage.byte_count;
        }
        if grant.is_member || grant.permit_count > 0 {
            members.push((ceiling, usage));
        }
    }
    for (ceiling, usage) in members {
        let remaining_count = max_byte_count.saturating_sub(budget.granted_byte_count);
        let installment = (max_byte_count / INSTALLMENT_DIVISOR).min(remaining_count / member_count.max(1));
        let unused_count = *ceiling - usage.byte_count;
        if unused_count < usage.blocked_byte_count.max(installment / 2) {
            let added_count = (usage.blocked_byte_count + installment - unused_count).min(remaining_count);
            *ceiling += added_count;
            budget.granted_byte_count += added_count;
        }
    }
}
