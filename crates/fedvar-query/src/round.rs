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

/// The aggregates of one complete site.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SitePart {
    pub site: Name,
    /// It is of the pass that finds the common variants.
    pub is_frequency_pass: bool,
    pub fingerprint: Digest,
    pub catalog_version: u64,
    pub time_unix_ms: u64,
    pub content: Bytes,
}

#[derive(Default)]
pub(crate) struct RoundState {
    /// At most one for each site and pass.
    pub parts: Vec<SitePart>,
    pub has_changed_parts: bool,
    /// The parts that have stood for their sites in a whole pass.
    pub restored_part_count: u64,
    pub answered_sites: BTreeSet<Name>,
    pub awaited_sites: BTreeMap<Name, FailureClass>,
    pub last_failure_time: Option<Instant>,
}

pub(crate) struct Round {
    pub timeout: Duration,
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
}

fn is_frequency_pass(plan: &Plan) -> bool {
    plan.max_rare_frequency.is_some()
}

impl Round {
    /// Completes the sites whose parts are valid for `plan`, and discards the other parts of its pass.
    pub fn restore_sites<'a>(&'a self, plan: &'a Plan, merger: &mut Merger) -> Pass<'a> {
        let (fingerprints, mut is_restored) = (compute_site_fingerprints(plan), vec![false; plan.sites.len()]);
        let mut restore_part = |part: &SitePart| {
            let index = plan.sites.binary_search_by(|site| site.site.id.cmp(&part.site)).ok()?;
            let age_ms = self.time_unix_ms.saturating_sub(part.time_unix_ms);
            (fingerprints[index] == part.fingerprint)
                .then(|| merger.restore_site(index, &part.content, age_ms))?
                .ok()?;
            is_restored[index] = true;
            Some(())
        };
        let state = &mut *self.state.lock();
        let part_count = state.parts.len();
        state.parts.retain(|part| part.is_frequency_pass != is_frequency_pass(plan) || restore_part(part).is_some());
        state.has_changed_parts |= state.parts.len() < part_count;
        Pass { round: self, plan, fingerprints, is_restored }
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

    /// Call it when a site fails.
    pub fn record_failure(&self) {
        self.round.state.lock().last_failure_time = Some(Instant::now());
    }

    /// Call it if a restored site is read again.
    pub fn forget_restoration(&mut self, site_index: usize) {
        self.is_restored[site_index] = false;
    }

    /// Keeps the parts of the sites that have answered. Fails if the query must wait for others.
    pub fn record_sites(&self, merger: &Merger) -> Result<(), QueryError> {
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
                state.parts.retain(|part| (&part.site, part.is_frequency_pass) != (&site, is_frequency_pass(plan)));
                state.answered_sites.insert(site.clone());
                state.has_changed_parts = true;
                needs_round |= self.round.ends_from_stored_parts && restored_count == 0;
                state.parts.push(SitePart {
                    site,
                    is_frequency_pass: is_frequency_pass(plan),
                    fingerprint: self.fingerprints[index],
                    catalog_version: plan.catalog_version,
                    time_unix_ms: self.round.time_unix_ms,
                    content: merger.encode_site(index),
                });
            }
        }
        match needs_round && !self.round.is_final {
            true => Err(QueryError::new(ErrorKind::Unavailable, AWAITED_SITES_CODE, "a site has yet to answer")),
            false => Ok(()),
        }
    }
}
