//! Registrations, replacements, deletions and cap changes.
//!
//! Each dataset and each site has one writer, which repeats a change until it is acknowledged.
//! An attempt without a definite answer may take effect later, so after one, the writer keeps the
//! value for [`SETTLING_TIME`]. The possible values at any time then follow from the intervals alone.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use fedvar_api::admin::TokenRequest;
use fedvar_client::{Client, ClientError};
use fedvar_cluster::{build_assembly_request, build_dataset_request};
use futures::future::join_all;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::{RECOVERY_TIMEOUT, Recorder};
use crate::history::{Event, Registration};
use crate::scenario::{DATASETS, DELETED_SITE_INDEX, DatasetPlan, SITES, SitePlan};
use crate::updates::{WEEK_COUNT, select_week};

const USER_COUNT: usize = 40;
const SETTLING_TIME: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const CAP_STREAM: u64 = 2;
const FIRST_DATASET_STREAM: u64 = 100;

#[derive(Clone, Copy, PartialEq)]
enum ChangeResult {
    Acknowledged {
        needs_settling: bool,
    },
    /// Every attempt was definitely refused.
    Refused,
    Unknown,
}

/// A repeated deletion finds nothing to delete.
fn ignore_missing(result: Result<(), ClientError>) -> Result<(), ClientError> {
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
            let token =
                client.create_token(&TokenRequest { user: format!("user{index}"), ..Default::default() }).await?;
            users.push(self.client.with_token(&token.token));
        }
        Ok(users)
    }

    async fn repeat_change(&self, change: impl AsyncFn(Client) -> Result<(), ClientError>) -> ChangeResult {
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

    async fn wait_until_settled(&self, result: ChangeResult) {
        if result == (ChangeResult::Acknowledged { needs_settling: true }) {
            self.load_end.run_until_cancelled(sleep(SETTLING_TIME)).await;
        }
    }

    /// Registers `placement`, or deletes the dataset.
    async fn change_dataset(&self, dataset: &DatasetPlan, placement: Option<(usize, usize)>) -> ChangeResult {
        let week = dataset.has_weekly_updates().then(|| rand::random_range(0..WEEK_COUNT));
        let request = placement.map(|(site_index, cohort)| {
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
            for path in
                [&mut files.summary_path, &mut files.samples_path, &mut files.targets_path].into_iter().flatten()
            {
                *path = source.directory.join(&path).display().to_string();
            }
            build_dataset_request(&self.federation.assembly, SITES[site_index].id, &files)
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
        }
        result
    }

    /// A higher cap counts from its request, and a lower one from its acknowledgement.
    async fn change_cap(&self, site_index: usize, cap: u32) {
        let site = &self.sites[site_index];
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
        while self.wait_for_next_step(&mut random, 2.0).await {
            let placement = dataset.placements.choose(&mut random).copied().filter(|_| random.random_bool(0.7));
            let result = self.change_dataset(dataset, placement).await;
            // A stale coordinator is most likely at once after the acknowledgement.
            (0..self.client.get_coordinator_count()).for_each(|index| _ = self.probe_sender.send(index));
            self.wait_until_settled(result).await;
            if placement.is_none() && dataset.placements[0].0 == DELETED_SITE_INDEX {
                let SitePlan { id, caps, .. } = SITES[DELETED_SITE_INDEX];
                let start_us = self.history.get_time_us();
                let change = async |client: Client| ignore_missing(client.delete_resource("sites", id).await);
                let result = self.repeat_change(change).await;
                if let ChangeResult::Acknowledged { .. } = result {
                    self.history.append_event(start_us, Event::ChangeSite { site: id.into(), cap: None });
                }
                self.wait_until_settled(result).await;
                self.change_cap(DELETED_SITE_INDEX, *caps.choose(&mut random).expect("a site has a cap")).await;
            }
        }
    }
}
