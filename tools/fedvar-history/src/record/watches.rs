//! The owners of watches, and the operator's webhook.
//!
//! [`LIST_OWNERS`] watch datasets that change in step with their events. Another owner creates and deletes watches of the
//! datasets that the queries consult, which change at any time.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::http::StatusCode;
use fedvar_api::admin::DatasetRequest;
use fedvar_api::query::{QueryKind, QueryRequest};
use fedvar_api::watch::{WatchDocument, WatchEvent, WatchRequest, WatchState};
use fedvar_client::{Client, Method, Request, generate_idempotency_key};
use fedvar_cluster::build_assembly_request;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde::Deserialize;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::catalog::{ChangeResult, ignore_missing};
use super::{RECOVERY_TIMEOUT, RETRY_INTERVAL, Recorder};
use crate::history::{Event, WatchRecord};
use crate::scenario::SITES;
use crate::watched_datasets::{LIST_OWNERS, WATCHED_ASSEMBLY, WATCHED_DATASETS, WatchedList};

const SWITCH_STREAM: u64 = 700;
const CREATION_STREAM: u64 = 701;
const OTHER_OWNER: &str = "other-owner";
/// The `sites` of [`OTHER_OWNER`]'s watches.
const WATCHED_SITE_INDEXES: [usize; 4] = [2, 3, 4, 5];
const MAX_WATCH_COUNT: usize = 16;
/// The promised time from a registration to its evaluation. It also covers the repetition of a notification.
const EVENT_TIMEOUT: Duration = Duration::from_secs(60);
const WEBHOOK_FAILURE_PROBABILITY: f64 = 0.02;

#[derive(Deserialize)]
struct Notification {
    id: String,
    owner: String,
}

pub(super) struct Webhook {
    pub url: String,
    receiver: mpsc::UnboundedReceiver<Notification>,
    _server: JoinSet<std::io::Result<()>>,
}

impl Webhook {
    pub(super) async fn bind_port() -> Result<Self> {
        let (listener, (sender, receiver)) = (TcpListener::bind("127.0.0.1:0").await?, mpsc::unbounded_channel());
        let url = format!("http://{}/", listener.local_addr()?);
        let receive_notification = async move |axum::Json(notification): axum::Json<Notification>| {
            let is_accepted = !rand::random_bool(WEBHOOK_FAILURE_PROBABILITY) && sender.send(notification).is_ok();
            if is_accepted { StatusCode::OK } else { StatusCode::INTERNAL_SERVER_ERROR }
        };
        let router = axum::Router::new().route("/", axum::routing::post(receive_notification));
        Ok(Self { url, receiver, _server: JoinSet::from_iter([axum::serve(listener, router).into_future()]) })
    }
}

struct Owner {
    name: &'static str,
    client: Client,
    /// The ID and the query of each watch that is not deleted.
    watches: Mutex<Vec<(String, QueryRequest)>>,
    polled_events: Mutex<Vec<WatchEvent>>,
}

pub(super) struct WatchRecorder<'a> {
    recorder: &'a Recorder,
    list_owners: Vec<Owner>,
    other_owner: Owner,
    webhook: tokio::sync::Mutex<Webhook>,
    notified_ids: Mutex<HashSet<String>>,
}

impl Recorder {
    async fn create_owner(&self, name: &'static str) -> Result<Owner> {
        let client = self.create_user(name.into()).await?;
        Ok(Owner { name, client, watches: Mutex::default(), polled_events: Mutex::default() })
    }

    fn build_watched_dataset(&self, dataset_index: usize, cohort: usize) -> (String, DatasetRequest) {
        let request = self.build_registration(SITES[WATCHED_DATASETS[dataset_index].0].id, cohort, None);
        (format!("watched{dataset_index}"), DatasetRequest { assembly: WATCHED_ASSEMBLY.into(), ..request })
    }

    /// Returns once every site has given its first answer to the watches of [`LIST_OWNERS`].
    pub(super) async fn prepare_watches(&self, webhook: Webhook) -> Result<WatchRecorder<'_>> {
        let admin = self.client.with_retry_timeout(RECOVERY_TIMEOUT);
        let assembly = build_assembly_request(&self.federation_directory, &self.federation)?;
        admin.put_assembly(WATCHED_ASSEMBLY, &assembly).await?;
        for (index, (_, cohorts)) in WATCHED_DATASETS.iter().enumerate() {
            let (id, request) = self.build_watched_dataset(index, cohorts[0]);
            admin.register_dataset(&id, &request, |_| {}).await?;
        }
        let mut watches = WatchRecorder {
            recorder: self,
            list_owners: Vec::new(),
            other_owner: self.create_owner(OTHER_OWNER).await?,
            webhook: webhook.into(),
            notified_ids: Mutex::default(),
        };
        let query = QueryRequest {
            kind: QueryKind::Count,
            assembly: WATCHED_ASSEMBLY.into(),
            variants: Some(WatchedList::new(&self.model).list_variants()),
            ..QueryRequest::default()
        };
        for name in LIST_OWNERS {
            let owner = self.create_owner(name).await?;
            watches.create_watch(&owner, query.clone()).await;
            let is_active =
                |documents: Vec<WatchDocument>| documents.iter().any(|watch| watch.state == WatchState::Active);
            let wait_until_active = async {
                while !owner.client.list_watches().await.is_ok_and(is_active) {
                    sleep(RETRY_INTERVAL).await;
                }
            };
            timeout(EVENT_TIMEOUT, wait_until_active).await.with_context(|| format!("{name} has no active watch"))?;
            watches.list_owners.push(owner);
        }
        Ok(watches)
    }
}

impl WatchRecorder<'_> {
    fn append_record(&self, start_us: u64, record: WatchRecord) {
        self.recorder.history.append_event(start_us, Event::Watch(record));
    }

    pub(super) async fn record_notifications(&self) {
        let mut webhook = self.webhook.lock().await;
        while let Some(Notification { id, owner }) = webhook.receiver.recv().await {
            self.notified_ids.lock().insert(id.clone());
            self.append_record(self.recorder.history.get_time_us(), WatchRecord::Notify { event_id: id, owner });
        }
    }

    pub(super) async fn run_load(&self) {
        tokio::join!(self.run_switches(), self.run_creations());
    }

    /// Sends the request until it is acknowledged twice.
    async fn create_watch(&self, owner: &Owner, query: QueryRequest) {
        let (recorder, mut ids) = (self.recorder, Vec::new());
        let watch = WatchRequest { query, ..WatchRequest::default() };
        let request = Request::new(Method::POST, &["v1", "watches"]).with_json(&watch);
        let request = Request { idempotency_key: Some(generate_idempotency_key()), ..request };
        let start_us = recorder.history.get_time_us();
        for _ in 0..2 {
            let send_request = async |client: Client| client.fetch_json::<WatchDocument>(&request).await;
            ids.extend(
                recorder.repeat_request(&owner.client, "create a watch", send_request).await.map(|watch| watch.id),
            );
        }
        owner.watches.lock().extend(ids.first().map(|id| (id.clone(), watch.query)));
        self.append_record(start_us, WatchRecord::Create { owner: owner.name.into(), ids });
    }

    /// Makes one attempt to read the new events of `owner`.
    async fn poll_events(&self, owner: &Owner) {
        let cursor = owner.polled_events.lock().last().map(|event| event.id.clone());
        let (start_us, client) =
            (self.recorder.history.get_time_us(), self.recorder.select_coordinator(&owner.client).1);
        if let Ok(Ok(events)) = timeout(Duration::from_secs(3), client.list_watch_events(None, cursor)).await {
            owner.polled_events.lock().extend(events.clone());
            self.append_record(start_us, WatchRecord::Poll { owner: owner.name.into(), events });
        }
    }

    async fn poll_until(&self, owner: &Owner, condition: impl Fn(&[WatchEvent]) -> bool) {
        while !condition(&owner.polled_events.lock()) {
            sleep(RETRY_INTERVAL).await;
            self.poll_events(owner).await;
        }
    }

    async fn run_switches(&self) {
        let recorder = self.recorder;
        let (mut random, mut list) = (recorder.create_random(SWITCH_STREAM), WatchedList::new(&recorder.model));
        let mut expected_event_count = 0;
        while recorder.wait_for_next_step(&mut random, 1.0).await {
            let dataset_index = random.random_range(0..WATCHED_DATASETS.len());
            let (id, request) = recorder.build_watched_dataset(dataset_index, list.get_other_cohort(dataset_index));
            let start_us = recorder.history.get_time_us();
            let register = async |client: Client| client.register_dataset(&id, &request, |_| {}).await.map(drop);
            let result @ ChangeResult::Acknowledged { .. } = recorder.repeat_change(register).await else { continue };
            self.append_record(start_us, WatchRecord::SwitchCohort { dataset_index });
            expected_event_count += list.switch_cohort(dataset_index).len();
            let has_events = |events: &[WatchEvent]| events.len() >= expected_event_count;
            let polls = join_all(self.list_owners.iter().map(|owner| self.poll_until(owner, has_events)));
            recorder.recovery_end.run_until_cancelled(polls).await;
            recorder.wait_until_settled(result).await;
        }
    }

    async fn run_creations(&self) {
        let (recorder, owner) = (self.recorder, &self.other_owner);
        let (mut random, model) = (recorder.create_random(CREATION_STREAM), &recorder.model);
        let variants = WatchedList::new(model).list_variants();
        while recorder.wait_for_next_step(&mut random, 1.0).await {
            self.poll_events(owner).await;
            if owner.watches.lock().len() < MAX_WATCH_COUNT {
                let mut query = QueryRequest {
                    kind: QueryKind::Count,
                    assembly: recorder.federation.assembly.clone(),
                    sites: Some(WATCHED_SITE_INDEXES.map(|index| SITES[index].id.into()).into()),
                    ..QueryRequest::default()
                };
                match random.random_range(0..4) {
                    0 => query.gene = model.genes.choose(&mut random).map(|gene| gene.name.clone()),
                    1 => query.variants = Some(variants.sample(&mut random, 4).cloned().collect()),
                    _ => query.variant = variants.choose(&mut random).cloned(),
                }
                self.create_watch(owner, query).await;
            } else if random.random_bool(0.2) {
                let (id, _) = owner.watches.lock().swap_remove(random.random_range(0..MAX_WATCH_COUNT));
                let start_us = recorder.history.get_time_us();
                let delete = async |client: Client| ignore_missing(client.delete_resource("watches", &id).await);
                recorder.repeat_request(&owner.client, "delete a watch", delete).await;
                self.append_record(start_us, WatchRecord::Delete { id });
            }
        }
    }

    /// Records each site's count of one entry of a watch, and waits for the event of a rise to that count.
    async fn wait_for_last_event(&self, watch_id: &str, query: &QueryRequest, variant: Option<&String>) {
        let (recorder, owner) = (self.recorder, &self.other_owner);
        let query =
            QueryRequest { variant: variant.or(query.variant.as_ref()).cloned(), variants: None, ..query.clone() };
        let start_us = recorder.history.get_time_us();
        let run_query = async |client: Client| client.run_query(&query).await;
        let document = recorder.repeat_request(&owner.client, "count a watched target", run_query).await;
        for site in document.into_iter().flat_map(|document| document.sites) {
            let Some(Some(carrier_count)) = site.carrier_count else { continue };
            let (watch_id, variant) = (watch_id.to_owned(), variant.cloned());
            let record = WatchRecord::Count {
                watch_id: watch_id.clone(),
                variant: variant.clone(),
                site: site.id.clone(),
                carrier_count,
            };
            self.append_record(start_us, record);
            let is_reported = |events: &[WatchEvent]| {
                let is_same_count = |event: &&WatchEvent| {
                    (&event.watch_id, &event.variant, &event.site) == (&watch_id, &variant, &site.id)
                };
                events.iter().rfind(is_same_count).is_none_or(|event| event.carrier_count.unwrap_or(0) >= carrier_count)
            };
            self.poll_until(owner, is_reported).await;
        }
    }

    pub(super) async fn read_final_state(&self) {
        let (recorder, watches) = (self.recorder, self.other_owner.watches.lock().clone());
        let wait_for_last_events = async {
            for (id, query) in &watches {
                let variants =
                    query.variants.as_ref().map_or(vec![None], |variants| variants.iter().map(Some).collect());
                for variant in variants {
                    self.wait_for_last_event(id, query, variant).await;
                }
            }
        };
        let _ = timeout(EVENT_TIMEOUT, wait_for_last_events).await;
        for owner in self.list_owners.iter().chain([&self.other_owner]) {
            let ids = HashSet::<String>::from_iter(owner.watches.lock().iter().map(|(id, _)| id.clone()));
            let is_pending =
                |event: &WatchEvent| ids.contains(&event.watch_id) && !self.notified_ids.lock().contains(&event.id);
            let _ = timeout(EVENT_TIMEOUT, self.poll_until(owner, |events| !events.iter().any(is_pending))).await;
            for coordinator_index in 0..recorder.client.get_coordinator_count() {
                let start_us = recorder.history.get_time_us();
                let read_lists = async |_| {
                    let client = owner.client.with_coordinator(coordinator_index);
                    Ok((client.list_watches().await?, client.list_watch_events(None, None).await?))
                };
                if let Some((watches, events)) =
                    recorder.repeat_request(&owner.client, "list watches", read_lists).await
                {
                    let ids = watches.into_iter().map(|watch| watch.id).collect();
                    self.append_record(start_us, WatchRecord::List { owner: owner.name.into(), ids, events });
                }
            }
        }
    }
}
