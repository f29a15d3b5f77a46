//! Moves a site that none of its readers reaches to a worker that does.
//!
//! More often the site itself is down, and its readers' caches still answer queries. So another worker first gets one
//! permit without tasks, and replaces a reader only once the site has answered it.

use fedvar_protocol::grants::{Pool, PoolKey, WorkerId};
use fedvar_protocol::hash::mix_hash;
use fedvar_storage::{PermitUsage, SiteContact};

use crate::placement::Domains;
use crate::planner::Observations;

/// Without an unassigned permit, a reader is replaced untested after this silence. A shorter outage keeps the caches.
const REPLACEMENT_SILENCE_MS: u32 = 30_000;

pub(crate) struct Contacts<'a> {
    pub key: &'a PoolKey,
    pub observations: &'a Observations<'a>,
    pub workers: &'a Domains,
}

impl Contacts<'_> {
    fn get_usage(&self, worker: WorkerId) -> Option<&PermitUsage> {
        self.observations.reports.get(&worker)?.usage.get(self.key)
    }

    fn get_contact(&self, worker: WorkerId) -> SiteContact {
        self.get_usage(worker).map_or(SiteContact::Unknown, |usage| usage.contact)
    }

    pub fn is_lost_anywhere(&self) -> bool {
        self.workers.keys().any(|&worker| self.get_contact(worker) == SiteContact::Lost)
    }

    /// Returns the worker that should try the site. `seed` varies the choice of a new one.
    pub fn select_candidate(&self, pool: &Pool, seed: u64) -> Option<WorkerId> {
        let mut members = pool.grants.iter().filter(|(_, grant)| grant.is_member).peekable();
        members.peek()?;
        if !members.all(|(&member, _)| self.get_contact(member) == SiteContact::Lost) {
            return None;
        }
        let has_permit = |worker| pool.grants.get(&worker).is_some_and(|grant| grant.permit_count > 0);
        let candidates = self.workers.keys().copied().filter(|&worker| self.get_contact(worker) != SiteContact::Lost);
        candidates.max_by_key(|&worker| (has_permit(worker), mix_hash(seed, worker)))
    }

    /// Unless the pool `has_slack`, no candidate gets a permit with which to confirm the site.
    pub fn promote_candidate(&self, pool: &mut Pool, has_slack: bool) {
        let Some(candidate) = self.select_candidate(pool, 0) else { return };
        let is_replaceable = |worker| {
            self.get_contact(candidate) == SiteContact::Confirmed
                || (!has_slack
                    && self.get_usage(worker).is_some_and(|usage| usage.silence_ms >= REPLACEMENT_SILENCE_MS))
        };
        let member = pool.grants.iter_mut().find(|(worker, grant)| grant.is_member && is_replaceable(**worker));
        let Some((_, grant)) = member else { return };
        grant.is_member = false;
        pool.grants.entry(candidate).or_default().is_member = true;
    }
}
