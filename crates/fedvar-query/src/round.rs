//! One run of a query with `wait_for_sites`: the parts that earlier runs stored, and those that it adds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use fedvar_protocol::{Digest, Name};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::merge::{Merger, compute_site_fingerprints};
use crate::plan::Plan;
use crate::site_error::{FailureClass, SiteError};
use crate::{ErrorKind, QueryError};

/// The code of the error with which a round ends if a site has yet to answer.
pub(crate) const AWAITED_SITES_CODE: &str = "awaited_sites";

/// A site can take this long to show in a poll, and to become durable.
pub(crate) const PART_STORE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PartKey {
    pub site: Name,
    /// It is of the pass that finds the common variants.
    pub is_frequency_pass: bool,
    pub fingerprint: Digest,
}

/// The aggregates of one complete site.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SitePart {
    pub key: PartKey,
    pub catalog_version: u64,
    pub time_unix_ms: u64,
    pub content: Bytes,
}

/// What a round has yet to store.
#[derive(Default)]
pub(crate) struct PartChanges {
    pub discarded_keys: Vec<PartKey>,
    pub new_parts: Vec<SitePart>,
}

#[derive(Default)]
pub(crate) struct RoundState {
    pub parts: Vec<SitePart>,
    pub changes: PartChanges,
    /// The parts that have stood for their sites in a whole pass.
    pub restored_part_count: u64,
    pub answered_sites: BTreeSet<Name>,
    pub awaited_sites: BTreeMap<Name, FailureClass>,
    pub last_failure_time: Option<Instant>,
}

pub(crate) struct Round {
    pub timeout: Duration,
    /// Until the query's own timeout.
    pub remaining_time: Duration,
    pub time_unix_ms: u64,
    /// The query's timeout has passed, so a site that gives no part in this round is incomplete.
    pub is_final: bool,
    /// The sites that have failed the previous round, and are not asked in this one.
    pub blocked_sites: BTreeSet<Name>,
    /// See [`fedvar_protocol::tuning::QueryTuning::ends_from_stored_parts`].
    pub ends_from_stored_parts: bool,
    pub state: Mutex<RoundState>,
}

/// The part of a round that runs one plan.
pub(crate) struct Pass<'a> {
    round: &'a Round,
    plan: &'a Plan,
    fingerprints: Vec<Digest>,
    /// By site index: its results are those of its part.
    is_restored: Vec<bool>,
    /// By site index: the round has a part with its current results.
    has_part: Vec<bool>,
    next_record_time: Instant,
}

fn is_frequency_pass(plan: &Plan) -> bool {
    plan.max_rare_frequency.is_some()
}

impl Round {
    /// Completes the sites whose parts are valid for `plan`, and discards the outdated parts of its pass.
    pub fn restore_sites<'a>(&'a self, plan: &'a Plan, merger: &mut Merger) -> Pass<'a> {
        let (fingerprints, mut is_restored) = (compute_site_fingerprints(plan), vec![false; plan.sites.len()]);
        let mut restore_part = |part: &SitePart| {
            let index = plan.sites.binary_search_by(|site| site.site.id.cmp(&part.key.site)).ok()?;
            let age_ms = self.time_unix_ms.saturating_sub(part.time_unix_ms);
            (fingerprints[index] == part.key.fingerprint)
                .then(|| merger.restore_site(index, &part.content, age_ms))?
                .ok()?;
            is_restored[index] = true;
            Some(())
        };
        let state = &mut *self.state.lock();
        let is_unused =
            |part: &mut SitePart| part.key.is_frequency_pass == is_frequency_pass(plan) && restore_part(part).is_none();
        // A part of a later catalog is that of this executor's successor.
        for part in state.parts.extract_if(.., is_unused).filter(|part| part.catalog_version <= plan.catalog_version) {
            state.changes.new_parts.retain(|other| other.key != part.key);
            state.changes.discarded_keys.push(part.key);
        }
        let (has_part, next_record_time) = (is_restored.clone(), Instant::now() + PART_STORE_INTERVAL / 2);
        Pass { round: self, plan, fingerprints, is_restored, has_part, next_record_time }
    }
}

impl Pass<'_> {
    /// Returns each site that is not to be asked, with its error.
    pub fn list_skipped_sites(&self, merger: &Merger) -> Vec<(usize, SiteError)> {
        let sites = self.plan.sites.iter().enumerate().filter(|&(index, _)| !merger.is_complete(index));
        let skipped_sites = sites.filter(|(_, planned)| self.round.blocked_sites.contains(&planned.site.id));
        let describe_site = |is_paused| match is_paused {
            true => "the site is paused by its steward, and did not answer within timeout_s",
            false => "the site did not answer within timeout_s",
        };
        let build_error = |is_paused| SiteError::new(FailureClass::Skipped, describe_site(is_paused));
        skipped_sites.map(|(index, planned)| (index, build_error(planned.site.paused))).collect()
    }

    /// Call it when a site fails, unless it has only lacked time.
    pub fn record_failure(&self) {
        self.round.state.lock().last_failure_time = Some(Instant::now());
    }

    /// Call it if a complete site is read again.
    pub fn forget_restoration(&mut self, site_index: usize) {
        (self.is_restored[site_index], self.has_part[site_index]) = (false, false);
    }

    /// Returns the indexes of the complete sites that have no part. While a site is open, it looks only now and then.
    ///
    /// Stale data gives no part, because a pause or a refusal by its site must end its use.
    pub fn list_new_sites(&mut self, merger: &Merger) -> Vec<usize> {
        if !merger.is_finished() && Instant::now() < self.next_record_time {
            return Vec::new();
        }
        self.next_record_time = Instant::now() + PART_STORE_INTERVAL / 2;
        let is_new = |&index: &usize| !self.has_part[index] && !self.plan.sites[index].tasks.is_empty();
        let is_current = |&index: &usize| merger.is_complete(index) && !merger.is_stale(index);
        (0..self.plan.sites.len()).filter(is_new).filter(is_current).collect()
    }

    /// Keeps the part of a complete site, whose rows are in memory.
    pub fn record_site(&mut self, merger: &Merger, site_index: usize) {
        let (plan, state) = (self.plan, &mut *self.round.state.lock());
        let (site, fingerprint) = (plan.sites[site_index].site.id.clone(), self.fingerprints[site_index]);
        state.answered_sites.insert(site.clone());
        let part = SitePart {
            key: PartKey { site, is_frequency_pass: is_frequency_pass(plan), fingerprint },
            catalog_version: plan.catalog_version,
            time_unix_ms: self.round.time_unix_ms,
            content: merger.encode_site(site_index),
        };
        for parts in [&mut state.parts, &mut state.changes.new_parts] {
            parts.retain(|other| other.key != part.key);
            parts.push(part.clone());
        }
        self.has_part[site_index] = true;
    }

    /// Fails if the query must wait for a site.
    pub fn finish_pass(&self, merger: &Merger) -> Result<(), QueryError> {
        let (plan, state) = (self.plan, &mut *self.round.state.lock());
        let is_selected = |id: &Name| !plan.echo.skipped_sites.iter().flatten().any(|skipped| id == skipped);
        let (mut needs_round, restored_count) = (false, self.is_restored.iter().filter(|&&is_set| is_set).count());
        state.restored_part_count += restored_count as u64;
        for (index, planned) in plan.sites.iter().enumerate().filter(|(_, planned)| is_selected(&planned.site.id)) {
            let site = planned.site.id.clone();
            if !merger.is_complete(index) {
                needs_round = true;
                state
                    .awaited_sites
                    .insert(site, merger.get_failure(index).map(|error| error.class).unwrap_or_default());
            } else if !self.is_restored[index] && !planned.tasks.is_empty() {
                needs_round |= self.round.ends_from_stored_parts && restored_count == 0;
            }
        }
        match needs_round && !self.round.is_final {
            true => Err(QueryError::new(ErrorKind::Unavailable, AWAITED_SITES_CODE, "a site has yet to answer")),
            false => Ok(()),
        }
    }
}
