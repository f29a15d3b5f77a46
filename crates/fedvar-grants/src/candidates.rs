//! Moves a site that none of its readers reaches to a worker that does.
//!
//! More often the site itself is down, and its readers' caches still answer queries. So another worker first gets one
//! permit without tasks, and replaces a reader only once the site has answered it.

use fedvar_protocol::grants::{Pool, PoolKey, WorkerId};
use fedvar_protocol::hash::mix_hash;
use fedvar_storage::SiteContact;

use crate::placement::Domains;
use crate::planner::Observations;

pub(crate) struct Contacts<'a> {
    pub key: &'a PoolKey,
    pub observations: &'a Observations<'a>,
    pub workers: &'a Domains,
}

impl Contacts<'_> {
    fn get_contact(&self, worker: WorkerId) -> SiteContact {
        let usage = self.observations.reports.get(&worker).and_then(|report| report.usage.get(self.key));
        usage.map_or(SiteContact::Unknown, |usage| usage.contact)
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

    pub fn promote_confirmed_candidate(&self, pool: &mut Pool) {
        let candidate = self.select_candidate(pool, 0);
        let Some(candidate) = candidate.filter(|&worker| self.get_contact(worker) == SiteContact::Confirmed) else {
            return;
        };
        pool.grants.values_mut().filter(|grant| grant.is_member).take(1).for_each(|grant| grant.is_member = false);
        pool.grants.entry(candidate).or_default().is_member = true;
    }
}
