//! Watches during a run, and the checks of their events.
//!
//! Some datasets are first limited to the group of the querying users. Each registration opens one of them to everybody.
//! The counts of the watches' owners then rise to those of the model, and the other users' answers stay the same.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fedvar_api::admin::{DatasetRequest, TokenRequest};
use fedvar_api::query::{QueryKind, QueryRequest};
use fedvar_api::watch::{WatchDocument, WatchEvent, WatchEventPage, WatchList, WatchRequest, WatchState};
use fedvar_client::Client;
use fedvar_cluster::federation::Federation;
use fedvar_cluster::{ClusterDescription, build_dataset_request};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use jiff::Timestamp;
use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, sleep_until};

use super::connections::{ConnectionPool, Request, Service};
use super::workload::{VariantTarget, Workload};
use crate::model::Model;
use crate::model::random::{Random, Stream};
use crate::oracle::Oracle;

pub const QUERYING_GROUP: &str = "bench";
const REGISTRATION_PERIOD_S: u32 = 5;
const CONCURRENT_USER_COUNT: usize = 128;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(600);
/// An event that has not appeared this long after the run is missing.
const EVENT_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, Serialize)]
pub struct WatchLoad {
    pub watch_count: usize,
    pub user_count: usize,
}

#[derive(Debug, Default, Serialize)]
pub struct WatchStatistics {
    /// From the first creation until every watch is active.
    pub startup_time_s: f64,
    pub registration_count: usize,
    pub event_count: usize,
    /// The missing, unexpected and repeated events.
    pub wrong_count: usize,
    /// From the acknowledgement of a registration to the `time` of its events.
    pub p50_delay_s: f64,
    pub max_delay_s: f64,
}

/// The ID of a watch, the ID of a site, and the counts before and after.
type Rise = (String, String, u64, u64);

pub struct WatchRun<'a> {
    federation: &'a Federation,
    client: Client,
    pool: ConnectionPool,
    /// By user, the ID and the target of each watch.
    watches: Vec<Vec<(String, VariantTarget)>>,
    /// The sites whose dataset is opened, in that order.
    site_indexes: Vec<usize>,
    startup_time_s: f64,
}

impl<'a> WatchRun<'a> {
    /// Limits the datasets that a run of `duration_s` opens, creates the watches, and waits until all are active.
    pub async fn start(
        description: &ClusterDescription,
        (federation, model): (&'a Federation, &Model),
        load: WatchLoad,
        duration_s: u32,
        seed: u64,
    ) -> Result<Self> {
        ensure!(model.consortium.is_none(), "the profile `consortium` has no expected events");
        let client = description.build_client()?;
        let create_token = async |index| {
            let request = TokenRequest { user: format!("watcher-{index}"), ..TokenRequest::default() };
            client.create_token(&request).await.map(|created| created.token)
        };
        let tokens: Vec<_> = stream::iter(0..load.user_count).map(create_token).buffered(8).try_collect().await?;
        let service = Service::new(&description.build_client_config().urls, description.ca_file.as_deref(), &tokens)?;
        let site_indexes = federation.sites.iter().positions(|site| site.datasets.len() == 1);
        let site_indexes = site_indexes.take((duration_s / REGISTRATION_PERIOD_S) as usize).collect();
        let pool = ConnectionPool::new(Arc::new(service), CONCURRENT_USER_COUNT);
        let mut run = Self { federation, client, pool, watches: Vec::new(), site_indexes, startup_time_s: 0.0 };
        let registrations = run.site_indexes.iter().map(|&index| run.register_dataset(index, &[QUERYING_GROUP]));
        futures::future::try_join_all(registrations).await?;

        let mut workload =
            Workload::new(model, seed).fork(Random::new(seed, Stream::Traffic).derive(4), Duration::ZERO);
        let mut targets = vec![Vec::new(); load.user_count];
        (0..load.watch_count).for_each(|index| targets[index % load.user_count].push(workload.draw_watched_variant()));
        let start_time = Instant::now();
        let creations = targets.into_iter().enumerate().map(|(index, targets)| run.create_watches(index, targets));
        let watches = stream::iter(creations).buffered(CONCURRENT_USER_COUNT).try_collect().await?;
        run.watches = watches;
        let deadline = Instant::now() + ACTIVATION_TIMEOUT;
        for user_index in 0..load.user_count {
            run.wait_until_active(user_index, deadline).await?;
        }
        Ok(Self { startup_time_s: start_time.elapsed().as_secs_f64(), ..run })
    }

    async fn fetch_json<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        let response = self.pool.send_request(request.user_index, request).await?;
        ensure!(response.status.is_success(), response.to_error());
        Ok(serde_json::from_slice(&response.body)?)
    }

    async fn register_dataset(&self, site_index: usize, groups: &[&str]) -> Result<()> {
        let site = &self.federation.sites[site_index];
        let dataset = &site.datasets[0];
        let groups = Some(Some(groups.iter().map(|&group| group.into()).collect()));
        let request = DatasetRequest { groups, ..build_dataset_request(&self.federation.assembly, &site.id, dataset) };
        let result = self.client.register_dataset(&dataset.id, &request, |_| {}).await;
        result.map(drop).with_context(|| format!("cannot register dataset {}", dataset.id))
    }

    async fn create_watches(
        &self,
        user_index: usize,
        targets: Vec<VariantTarget>,
    ) -> Result<Vec<(String, VariantTarget)>> {
        let mut watches = Vec::new();
        for (index, target) in targets.into_iter().enumerate() {
            let (assembly, variant) = (self.federation.assembly.clone(), Some(target.text.clone()));
            let query = QueryRequest { kind: QueryKind::Count, assembly, variant, ..QueryRequest::default() };
            let request = Request {
                body: Some(serde_json::to_vec(&WatchRequest { query, ..WatchRequest::default() })?.into()),
                idempotency_key: Some(index.into()),
                ..Request::build_get(user_index, "/v1/watches".into())?
            };
            let document: WatchDocument = self.fetch_json(&request).await.context("cannot create a watch")?;
            watches.push((document.id, target));
        }
        Ok(watches)
    }

    async fn wait_until_active(&self, user_index: usize, deadline: Instant) -> Result<()> {
        let request = Request::build_get(user_index, "/v1/watches".into())?;
        while self
            .fetch_json::<WatchList>(&request)
            .await?
            .watches
            .iter()
            .any(|watch| watch.state != WatchState::Active)
        {
            ensure!(Instant::now() < deadline, "a watch is still starting after {ACTIVATION_TIMEOUT:?}");
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Opens one dataset in each period from `start_time`. Returns the time of each acknowledgement.
    pub async fn open_datasets(&self, start_time: Instant) -> Result<Vec<Timestamp>> {
        let mut times = Vec::new();
        for (period_index, &site_index) in (0..).zip(&self.site_indexes) {
            sleep_until(start_time + Duration::from_secs((period_index * REGISTRATION_PERIOD_S).into())).await;
            self.register_dataset(site_index, &[]).await?;
            times.push(Timestamp::now());
        }
        Ok(times)
    }

    /// Returns the events of a user once there are `expected_count`, or at `deadline`.
    async fn fetch_events(
        &self,
        user_index: usize,
        expected_count: usize,
        deadline: Instant,
    ) -> Result<Vec<WatchEvent>> {
        let mut events = Vec::<WatchEvent>::new();
        loop {
            let parameters = events.last().map(|event| format!("?cursor={}", event.id)).unwrap_or_default();
            let request = Request::build_get(user_index, format!("/v1/watch-events{parameters}"))?;
            let page: WatchEventPage = self.fetch_json(&request).await?;
            if page.events.is_empty() {
                if events.len() >= expected_count || Instant::now() >= deadline {
                    return Ok(events);
                }
                sleep(POLL_INTERVAL).await;
            }
            events.extend(page.events);
        }
    }

    fn list_expected_rises(&self, oracle: &Oracle, watches: &[(String, VariantTarget)]) -> BTreeSet<Rise> {
        let mut rises = BTreeSet::new();
        for (id, target) in watches {
            let (counts, carriers) = oracle.look_up_variant(target.contig_index, &target.variant);
            if counts.carrier_count > 0 {
                let site_counts = oracle.count_carriers_by_site(&carriers);
                let indexes = self.site_indexes.iter().filter(|&&index| site_counts[index] > 0);
                rises.extend(
                    indexes.map(|&index| (id.clone(), self.federation.sites[index].id.clone(), 0, site_counts[index])),
                );
            }
        }
        rises
    }

    /// `registration_times` is the result of [`Self::open_datasets`].
    pub async fn check_events(&self, model: &Model, registration_times: &[Timestamp]) -> Result<WatchStatistics> {
        let (oracle, deadline) = (Oracle::new(model, &[]), Instant::now() + EVENT_TIMEOUT);
        let list_rises = |watches: &Vec<_>| self.list_expected_rises(&oracle, watches);
        let expected: Vec<_> = block_in_place(|| self.watches.par_iter().map(list_rises).collect());
        let (mut wrong_count, mut delays_s) = (0, Vec::new());
        for (user_index, mut rises) in expected.into_iter().enumerate() {
            for event in self.fetch_events(user_index, rises.len(), deadline).await? {
                let is_site = |&index: &usize| self.federation.sites[index].id == event.site;
                if let Some(index) = self.site_indexes.iter().position(is_site) {
                    delays_s
                        .push(event.time.parse::<Timestamp>()?.duration_since(registration_times[index]).as_secs_f64());
                }
                let rise = (
                    event.watch_id,
                    event.site,
                    event.previous_carrier_count.unwrap_or(0),
                    event.carrier_count.unwrap_or(0),
                );
                wrong_count += usize::from(!rises.remove(&rise));
            }
            wrong_count += rises.len();
        }
        delays_s.sort_by(f64::total_cmp);
        Ok(WatchStatistics {
            startup_time_s: self.startup_time_s,
            registration_count: registration_times.len(),
            event_count: delays_s.len(),
            wrong_count,
            p50_delay_s: delays_s.get(delays_s.len() / 2).copied().unwrap_or_default(),
            max_delay_s: delays_s.last().copied().unwrap_or_default(),
        })
    }
}
