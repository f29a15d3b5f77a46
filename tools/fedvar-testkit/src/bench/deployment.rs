//! The processes under test: a cluster, or the peer on a cluster's sites.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use fedvar_api::admin::TokenRequest;
use fedvar_api::status::{ClusterStatus, ResidentStatus};
use fedvar_client::{Method, Request};
use fedvar_cluster::{Cluster, ClusterDescription, PortReservation, Role, Signal, SiteControl};
use fedvar_site::Counters;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use nix::sys::signal::killpg;
use nix::unistd::Pid;

use super::connections::Service;
use super::resources::ProcessList;
use super::scenario::Scenario;
use super::traffic::{MAX_FLOODING_USER_COUNT, USER_COUNT};
use super::watches::QUERYING_GROUP;

const CONCURRENT_TOKEN_REQUEST_COUNT: usize = 64;
const LOAD_POLL_INTERVAL: Duration = Duration::from_millis(500);
const PEER_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Creates a token for each user of `scenario`.
pub async fn connect_service(description: &ClusterDescription, scenario: &Scenario) -> Result<Service> {
    let client = description.build_client()?;
    let create_token = async |user_index| {
        if !scenario.streams.iter().any(|stream| stream.user_indexes.contains(&user_index)) {
            return Ok(String::new());
        }
        let groups = scenario.watches.iter().map(|_| QUERYING_GROUP.into()).collect();
        let request = TokenRequest { user: format!("bench-{user_index}"), groups, ..TokenRequest::default() };
        client.create_token(&request).await.map(|created| created.token)
    };
    let user_count = scenario.streams.iter().map(|stream| stream.user_indexes.end).fold(USER_COUNT, usize::max);
    let user_tokens = stream::iter(0..user_count).map(create_token).buffered(CONCURRENT_TOKEN_REQUEST_COUNT);
    let user_tokens: Vec<_> = user_tokens.try_collect().await.context("cannot create the users' tokens")?;
    Service::new(&description.build_client_config().urls, description.ca_file.as_deref(), &user_tokens)
}

/// Waits until the first copies of all resident data are loaded, and returns the bytes and the lowest fraction of a worker.
pub async fn wait_until_loaded(description: &ClusterDescription) -> Result<ResidentStatus> {
    let client = description.build_client()?;
    loop {
        // A worker notices a new dataset within this time.
        tokio::time::sleep(LOAD_POLL_INTERVAL).await;
        let status: ClusterStatus = client.get_collection("status").await?;
        let workers = || status.workers.iter().map(|worker| worker.resident);
        if !workers().any(|resident| resident.is_loading) {
            let fraction = workers().filter_map(|resident| resident.fraction).reduce(f64::min);
            return Ok(ResidentStatus {
                byte_count: workers().map(|resident| resident.byte_count).sum(),
                fraction,
                is_loading: false,
            });
        }
    }
}

/// Returns the counters of each site, and resets them.
pub async fn take_site_counters(description: &ClusterDescription) -> Result<BTreeMap<String, Counters>> {
    let mut counters = BTreeMap::new();
    for site in description.iter_nodes(Role::Site) {
        let site_counters = SiteControl::new(site)?.reset_counters().await;
        counters.insert(site.id.clone(), site_counters.with_context(|| format!("cannot read {}", site.id))?);
    }
    Ok(counters)
}

/// Returns the most changes of leader that one coordinator has seen since its start.
pub async fn count_leader_changes(description: &ClusterDescription) -> Result<u64> {
    let client = description.build_client()?.with_retry_timeout(Duration::ZERO);
    let request = Request { timeout: Duration::from_secs(5), ..Request::new(Method::GET, &["metrics"]) };
    let mut max_count = 0;
    for index in 0..client.get_coordinator_count() {
        let Ok(metrics) = client.with_coordinator(index).fetch_bytes(&request).await else { continue };
        let mut lines = str::from_utf8(&metrics)?.lines().filter(|line| !line.starts_with('#'));
        let (_, count) = lines.find_map(|line| line.split_once("leader_changes_total ")).context("no leader metric")?;
        max_count = max_count.max(count.parse()?);
    }
    Ok(max_count)
}

/// The process group of the peer. Dropping it kills the group.
pub struct Peer {
    group_id: i32,
    _port_reservation: PortReservation,
}

impl Peer {
    /// Stops the cluster's coordinators and workers, and runs `command` against its sites.
    pub async fn start(command: &[String], cluster: &Cluster, federation_directory: &Path) -> Result<(Self, Service)> {
        for node_index in [Role::Worker, Role::Coordinator].into_iter().flat_map(|role| cluster.get_node_indexes(role))
        {
            cluster.kill_node(node_index).await;
        }
        let description = cluster.get_description();
        let port_reservation = PortReservation::reserve_free_port()?;
        let port = port_reservation.address.port();
        let mut child = tokio::process::Command::new(&command[0])
            .args(&command[1..])
            .arg("--federation")
            .arg(federation_directory)
            .args(["--site-urls", &description.iter_nodes(Role::Site).map(|site| &site.url).join(",")])
            .args(["--port", &port.to_string()])
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot run {}", command[0]))?;
        let peer = Self {
            group_id: child.id().context("the peer has no process ID")? as i32,
            _port_reservation: port_reservation,
        };
        let url = format!("http://127.0.0.1:{port}");
        let http_client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?;
        while http_client.get(format!("{url}/readyz")).send().await.is_err() {
            if let Some(status) = child.try_wait()? {
                bail!("the peer ended with {status}");
            }
            tokio::time::sleep(PEER_POLL_INTERVAL).await;
        }
        Ok((peer, Service::new(&[url], None, &vec![String::new(); USER_COUNT + MAX_FLOODING_USER_COUNT])?))
    }

    /// Returns the role and the ID of each process in the group.
    pub fn list_processes(&self) -> Result<ProcessList> {
        let statistics = procfs::process::all_processes()?.filter_map(|process| process.ok()?.stat().ok());
        let describe_process =
            |pid: i32| (if pid == self.group_id { "server" } else { "reader" }.to_owned(), pid as u32);
        Ok(statistics.filter(|entry| entry.pgrp == self.group_id).map(|entry| describe_process(entry.pid)).collect())
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        let _ = killpg(Pid::from_raw(self.group_id), Signal::SIGKILL);
    }
}
