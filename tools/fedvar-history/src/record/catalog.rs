//! Registrations, replacements, deletions and cap changes.
//!
//! Each dataset and each site has one writer, which repeats a change until it is acknowledged.
//! An attempt without a definite answer may take effect later, so after one, the writer keeps the
//! value for [`SETTLING_TIME`]. The possible values at any time then follow from the intervals alone.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use fedvar_api::admin::{DatasetDocument, DatasetRequest, TokenRequest};
use fedvar_client::{Client, ClientError, Method, Request};
use fedvar_cluster::{build_assembly_request, build_dataset_request};
use fedvar_site::FaultKind;
use futures::future::join_all;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::sites::RecordedSite;
use super::{RECOVERY_TIMEOUT, Recorder};
use crate::history::{Event, Outcome, Registration};
use crate::scenario::{
    AMPLE_SITE_INDEXES, DATASETS, DELETED_SITE_INDEX, DatasetPlan, SITES, Scenario, SitePlan, USER_COUNT,
    format_user_name,
};
use crate::updates::{WEEK_COUNT, select_week};

const SETTLING_TIME: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const VALIDATION_POLL_INTERVAL: Duration = Duration::from_millis(5);
const CAP_STREAM: u64 = 2;
const FIRST_DATASET_STREAM: u64 = 100;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ChangeResult {
    Acknowledged {
        needs_settling: bool,
    },
    /// Every attempt was definitely refused.
    Refused,
    Unknown,
}

/// A repeated deletion finds nothing to delete.
pub(super) fn ignore_missing(result: Result<(), ClientError>) -> Result<(), ClientError> {
    result.or_else(|error| if error.get_status() == Some(404) { Ok(()) } else { Err(error) })
}

impl Recorder {
    /// Registers the assembly, the sites and each dataset's first placement. Returns the researchers' clients.
    pub(super) async fn prepare_catalog(&self, federation_directory: &Path) -> Result<Vec<Client>> {
        let client = self.client.with_retry_timeout(RECOVERY_TIMEOUT);
        let assembly = build_assembly_request(federation_directory, &self.federation)?;
        client.put_assembly(&self.federation.assembly, &assembly).await?;
        for site in &self.sites {
            client.put_site(site.plan.id, &site.build_request(site.get_cap())).await?;
        }
        let results =
            join_all(DATASETS.iter().map(|dataset| self.change_dataset(dataset, Some(dataset.placements[0]))));
        ensure!(!results.await.contains(&ChangeResult::Refused), "a first registration was refused");
        let mut users = Vec::new();
        for index in 0..USER_COUNT {
            users.push(self.create_user(format_user_name(index)).await?);
        }
        Ok(users)
    }

    /// Returns the client of a new researcher.
    pub(super) async fn create_user(&self, user: String) -> Result<Client> {
        let request = TokenRequest { user, ..Default::default() };
        let token = self.client.with_retry_timeout(RECOVERY_TIMEOUT).create_token(&request).await?;
        Ok(self.client.with_token(&token.token))
    }

    pub(super) async fn repeat_change(&self, change: impl AsyncFn(Client) -> Result<(), ClientError>) -> ChangeResult {
        let mut needs_settling = false;
        loop {
            let attempt = change(self.select_coordinator(&self.client).1);
            match self.recovery_end.run_until_cancelled(attempt).await {
                None => return ChangeResult::Unknown,
                Some(Ok(())) => return ChangeResult::Acknowledged { needs_settling },
                Some(Err(ClientError::DatasetRejected { .. } | ClientError::Api { status: 400..500, .. }))
                    if !needs_settling =>
                {
                    return ChangeResult::Refused;
                }
                Some(Err(_)) => needs_settling = true,
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    pub(super) async fn wait_until_settled(&self, result: ChangeResult) {
        if result == (ChangeResult::Acknowledged { needs_settling: true }) {
            self.load_end.run_until_cancelled(sleep(SETTLING_TIME)).await;
        }
    }

    pub(super) fn build_registration(&self, site_id: &str, cohort: usize, week: Option<u32>) -> DatasetRequest {
        let source = &self.federation.sites[cohort];
        let mut files = source.datasets[0].clone();
        if let Some(week) = week {
            select_week(&mut files, week);
        }
        for file in &mut files.files {
            for path in [&mut file.path, &mut file.index_path].into_iter().chain(&mut file.summary_path) {
                *path = source.directory.join(&path).display().to_string();
            }
        }
        for path in [&mut files.summary_path, &mut files.samples_path, &mut files.targets_path].into_iter().flatten() {
            *path = source.directory.join(&path).display().to_string();
        }
        // A watched dataset can have the same cohort at the same site. It has another assembly, so no query counts both.
        let allow_shared_names = self.options.has_scenario(Scenario::Watches);
        DatasetRequest { allow_shared_names, ..build_dataset_request(&self.federation.assembly, site_id, &files) }
    }

    /// Registers `placement`, or deletes the dataset.
    async fn change_dataset(&self, dataset: &DatasetPlan, placement: Option<(usize, usize)>) -> ChangeResult {
        let week = dataset.has_weekly_updates().then(|| rand::random_range(0..WEEK_COUNT));
        // To the users, a dataset of a group that they lack is like a deleted one.
        let can_close = self.options.has_scenario(Scenario::Revocations)
            && week.is_none()
            && dataset.placements[0].0 != DELETED_SITE_INDEX;
        let closed_placement = (can_close && rand::random_bool(0.6)).then_some(dataset.placements[0]);
        let request = placement.or(closed_placement).map(|(site_index, cohort)| DatasetRequest {
            groups: Some(placement.is_none().then(|| vec!["closed".into()])),
            ..self.build_registration(SITES[site_index].id, cohort, week)
        });
        let start_us = self.history.get_time_us();
        let change = async |client: Client| match &request {
            Some(request) => client.register_dataset(dataset.id, request, |_| {}).await.map(drop),
            None => ignore_missing(client.delete_resource("datasets", dataset.id).await),
        };
        let result = self.repeat_change(change).await;
        if result != ChangeResult::Refused {
            let event = Event::ChangeDataset {
                dataset: dataset.id.into(),
                registration: placement.map(|(index, cohort)| Registration {
                    site: SITES[index].id.into(),
                    cohort,
                    week,
                }),
                is_acknowledged: result != ChangeResult::Unknown,
            };
            self.history.append_event(start_us, event);
        } else if let Some(week) = week.filter(|_| placement.is_some()) {
            self.history.append_event(start_us, Event::RefusedUpdate { dataset: dataset.id.into(), week });
        }
        result
    }

    /// Calls [`Self::change_dataset`] while an earlier registration of `dataset` validates at a temporary site.
    ///
    /// The site's first read proves the order of the two requests. Its reads fail until the later change is acknowledged,
    /// so the earlier registration must never become active. Also returns whether it was refused as superseded.
    async fn supersede_registration(
        &self,
        dataset: &DatasetPlan,
        placement: Option<(usize, usize)>,
    ) -> Result<(ChangeResult, bool)> {
        let start_us = self.history.get_time_us();
        let site_id = format!("{}-{start_us}", dataset.id);
        let site = RecordedSite::start(AMPLE_SITE_INDEXES[0], &[], &self.federation_directory, None).await?;
        let add_site =
            async |client: Client| client.put_site(&site_id, &site.build_request(site.get_cap())).await.map(drop);
        ensure!(self.repeat_change(add_site).await != ChangeResult::Refused, "site {site_id} was refused");
        site.server.set_fault(Some(FaultKind::ServerError.into())).await;
        site.server.reset_counters();

        let registration_end = CancellationToken::new();
        let send_earlier_request = async {
            let _guard = registration_end.drop_guard_ref();
            let registration = self.build_registration(&site_id, dataset.placements[0].1, None);
            let request = Request::build_change(Method::PUT, &["v1", "datasets", dataset.id]).with_json(&registration);
            self.select_coordinator(&self.client).1.fetch_json::<DatasetDocument>(&request).await
        };
        let send_later_request = async {
            while site.server.get_counters().read_count == 0 && !registration_end.is_cancelled() {
                sleep(VALIDATION_POLL_INTERVAL).await;
            }
            let has_started = site.server.get_counters().read_count > 0;
            let result = self.change_dataset(dataset, placement).await;
            if has_started && matches!(result, ChangeResult::Acknowledged { .. }) {
                site.server.set_fault(None).await;
            }
            result
        };
        let (response, result) = tokio::join!(send_earlier_request, send_later_request);
        let outcome = response.as_ref().map_or_else(Outcome::from, |document| Outcome::Success(document.state));
        self.history.append_event(start_us, Event::SupersededRegistration { dataset: dataset.id.into(), outcome });
        if self.delete_site(&site_id).await == ChangeResult::Refused {
            self.undeleted_sites.lock().push(site);
        }
        Ok((result, matches!(response, Err(ClientError::Api { status: 409, .. }))))
    }

    async fn delete_site(&self, id: &str) -> ChangeResult {
        self.repeat_change(async |client: Client| ignore_missing(client.delete_resource("sites", id).await)).await
    }

    async fn erase_results(&self, site_id: &str) {
        let start_us = self.history.get_time_us();
        let request = Request::build_change(Method::DELETE, &["v1", "sites", site_id, "results"]);
        let result = self.repeat_change(async |client: Client| client.fetch_bytes(&request).await.map(drop)).await;
        let event = match result {
            ChangeResult::Acknowledged { .. } => Event::EraseResults { site: site_id.into() },
            _ => Event::RecoveryFailure { message: format!("the erasure of site {site_id} was not acknowledged") },
        };
        self.history.append_event(start_us, event);
        self.wait_until_settled(result).await;
    }

    /// A higher cap counts from its request, and a lower one from its acknowledgement.
    async fn change_cap(&self, site_index: usize, cap: u32) {
        let site = &self.sites[site_index];
        let _settings_guard = site.settings_lock.lock().await;
        let (start_us, previous_cap) = (self.history.get_time_us(), site.get_cap());
        self.enforce_cap(site, cap.max(previous_cap));
        let change = async |client: Client| client.put_site(site.plan.id, &site.build_request(cap)).await.map(drop);
        let result = self.repeat_change(change).await;
        if let ChangeResult::Acknowledged { .. } = result {
            self.enforce_cap(site, cap);
            self.history.append_event(start_us, Event::ChangeSite { site: site.plan.id.into(), cap: Some(cap) });
        }
        self.wait_until_settled(result).await;
    }

    pub(super) async fn run_cap_changes(&self, site_index: usize) {
        let mut random = self.create_random(CAP_STREAM);
        while self.wait_for_next_step(&mut random, 5.0).await {
            self.change_cap(site_index, *SITES[site_index].caps.choose(&mut random).expect("a site has a cap")).await;
        }
    }

    pub(super) async fn run_dataset_changes(&self, dataset_index: usize) {
        let dataset = &DATASETS[dataset_index];
        let mut random = self.create_random(FIRST_DATASET_STREAM + dataset_index as u64);
        let deletes_site = dataset.placements[0].0 == DELETED_SITE_INDEX;
        let has_erasures = deletes_site && self.options.has_scenario(Scenario::Erasures);
        let has_overlaps =
            self.options.has_scenario(Scenario::OverlappingRegistrations) && !dataset.has_weekly_updates();
        // With erasures, the first step and every third one are deletions, so that a short run has some.
        let mut forced_deletions = [has_erasures, false, false].into_iter().cycle();
        // A fault can give every overlap of a short run 503, so the steps go on until one has an outcome.
        let (mut is_registered, mut needs_overlap) = (true, has_overlaps);
        while self.wait_for_next_step(&mut random, 2.0).await || needs_overlap && !self.recovery_end.is_cancelled() {
            let placement = dataset.placements.choose(&mut random).copied().filter(|_| random.random_bool(0.7));
            let placement = if forced_deletions.next() == Some(true) { None } else { placement };
            // The deletion of a missing dataset gets 404, and supersedes nothing.
            let result = match has_overlaps && (is_registered || placement.is_some()) {
                true => self.supersede_registration(dataset, placement).await,
                false => Ok((self.change_dataset(dataset, placement).await, false)),
            };
            let result = match result {
                Ok((result, is_superseded)) => {
                    needs_overlap &= !is_superseded;
                    result
                }
                Err(error) => {
                    let event = Event::RecoveryFailure { message: format!("{error:#}") };
                    return self.history.append_event(self.history.get_time_us(), event);
                }
            };
            if result != ChangeResult::Refused {
                is_registered = placement.is_some();
            }
            // A stale coordinator is most likely at once after the acknowledgement.
            (0..self.client.get_coordinator_count()).for_each(|index| _ = self.probe_sender.send(index));
            self.wait_until_settled(result).await;
            if placement.is_none() && deletes_site {
                let SitePlan { id, caps, .. } = SITES[DELETED_SITE_INDEX];
                let start_us = self.history.get_time_us();
                let result = self.delete_site(id).await;
                if let ChangeResult::Acknowledged { .. } = result {
                    self.history.append_event(start_us, Event::ChangeSite { site: id.into(), cap: None });
                }
                self.wait_until_settled(result).await;
                if has_erasures && matches!(result, ChangeResult::Acknowledged { .. }) {
                    self.erase_results(id).await;
                }
                self.change_cap(DELETED_SITE_INDEX, *caps.choose(&mut random).expect("a site has a cap")).await;
            }
        }
    }
}
