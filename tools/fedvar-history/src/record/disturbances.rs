//! The faults that leave every process running: cut links, slow disks, changes of membership and overload.

use std::time::Duration;

use anyhow::{Context, Result};
use fedvar_api::admin::{CoordinatorRequest, CoordinatorRole};
use fedvar_client::{Method, Request, generate_idempotency_key};
use fedvar_cluster::Role;
use fedvar_testkit::bench::workload::Workload;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::node_faults::FaultInjector;
use crate::history::Event;
use crate::scenario::{AMPLE_SITE_INDEXES, SITES};

const SYNC_DELAYS_MS: [u64; 3] = [30, 400, 6000];
const MAX_CLOCK_STEP_MS: i64 = 500 * 86_400_000;
const OVERLOAD_CLIENT_COUNT: usize = 600;
const RETRY_INTERVAL: Duration = Duration::from_millis(300);

/// What a one-way cut takes from a node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum CutDirection {
    OutgoingCalls,
    IncomingCalls,
    /// Its calls arrive and take effect, and their responses do not.
    Responses,
}

impl CutDirection {
    pub const ALL: [Self; 3] = [Self::OutgoingCalls, Self::IncomingCalls, Self::Responses];
}

impl FaultInjector<'_> {
    /// Cuts one direction between the node at `node_index` and all coordinators or, half of the time, one of them.
    pub(super) async fn cut_one_way(&mut self, node_index: usize, direction: CutDirection) -> Result<()> {
        let (cluster, mut other_indexes) = (self.cluster, self.cluster.get_node_indexes(Role::Coordinator));
        other_indexes.retain(|&index| index != node_index);
        if self.random.random_bool(0.5) {
            other_indexes = other_indexes.sample(&mut self.random, 1).copied().collect();
        }
        let get_port = |index: usize| cluster.get_description().nodes[index].get_port();
        let set_cut = |is_cut| {
            other_indexes.iter().try_for_each(|&other_index| match direction {
                CutDirection::OutgoingCalls => cluster.set_port_cut(node_index, get_port(other_index)?, is_cut),
                CutDirection::IncomingCalls => cluster.set_port_cut(other_index, get_port(node_index)?, is_cut),
                CutDirection::Responses => cluster.set_response_cut(node_index, get_port(other_index)?, is_cut),
            })
        };
        set_cut(true)?;
        self.wait_for_disturbance_end().await;
        set_cut(false)
    }

    /// Cuts the node at `node_index` from all nodes of `role` or, half of the time, from one of them.
    pub(super) async fn cut_links(&mut self, node_index: usize, role: Role) -> Result<()> {
        let (cluster, sites) = (self.cluster, &self.recorder.sites);
        let mut other_indexes = cluster.get_node_indexes(role);
        other_indexes.retain(|&index| index != node_index);
        let mut site_ports: Vec<_> = sites.iter().filter(|_| role == Role::Site).map(|site| site.get_port()).collect();
        if self.random.random_bool(0.5) {
            other_indexes = other_indexes.sample(&mut self.random, 1).copied().collect();
            site_ports = site_ports.sample(&mut self.random, 1).copied().collect();
        }
        let set_cut = |is_cut| {
            site_ports.iter().try_for_each(|&port| cluster.set_port_cut(node_index, port, is_cut))?;
            cluster.set_links_cut(node_index, &other_indexes, is_cut)
        };
        set_cut(true)?;
        self.wait_for_disturbance_end().await;
        set_cut(false)
    }

    pub(super) async fn slow_disk(&mut self, node_index: usize) -> Result<()> {
        let delay_ms = *SYNC_DELAYS_MS.choose(&mut self.random).context("there are no delays")?;
        self.cluster.update_faults(node_index, |faults| faults.sync_delay = Duration::from_millis(delay_ms))?;
        self.wait_for_disturbance_end().await;
        self.cluster.update_faults(node_index, |faults| faults.sync_delay = Duration::ZERO)
    }

    pub(super) async fn hang_disk(&mut self, node_index: usize) -> Result<()> {
        self.cluster.update_faults(node_index, |faults| faults.is_disk_hung = true)?;
        self.wait_for_disturbance_end().await;
        self.cluster.update_faults(node_index, |faults| faults.is_disk_hung = false)
    }

    pub(super) async fn step_clock(&mut self, node_index: usize) -> Result<()> {
        let offset_ms = self.random.random_range(-MAX_CLOCK_STEP_MS..MAX_CLOCK_STEP_MS);
        self.cluster.update_faults(node_index, |faults| faults.clock_offset_ms = offset_ms)?;
        self.wait_for_disturbance_end().await;
        self.cluster.update_faults(node_index, |faults| faults.clock_offset_ms = 0)
    }

    /// Removes a coordinator or takes its vote, and makes it a voter again.
    pub(super) async fn change_membership(&mut self, node_index: usize) -> Result<()> {
        let role = self.random.random_bool(0.5).then_some(CoordinatorRole::NonVoter);
        self.set_role(node_index, role).await?;
        self.wait_for_disturbance_end().await;
        self.set_role(node_index, Some(CoordinatorRole::Voter)).await
    }

    async fn set_role(&self, node_index: usize, role: Option<CoordinatorRole>) -> Result<()> {
        let address = self.cluster.get_description().nodes[node_index].rpc_address.as_deref().unwrap_or_default();
        let path = ["v1", "coordinators", address];
        let request = match role {
            Some(role) => Request::build_change(Method::PUT, &path).with_json(&CoordinatorRequest { role }),
            None => Request::build_change(Method::DELETE, &path),
        };
        let client = &self.recorder.client;
        let other_coordinator = client.with_coordinator((node_index + 1) % client.get_coordinator_count());
        let mut has_failed = false;
        loop {
            match other_coordinator.fetch_bytes(&request).await {
                Err(error) if error.is_retryable() && !self.recorder.recovery_end.is_cancelled() => has_failed = true,
                // The failed attempt has removed the coordinator.
                Err(error) if has_failed && role.is_none() && !error.is_retryable() => return Ok(()),
                result => return result.map(drop).with_context(|| format!("cannot give {address} the role {role:?}")),
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Runs many more clients, whose queries are not recorded and which repeat a busy query almost at once.
    pub(super) async fn overload_cluster(&mut self) {
        let recorder = self.recorder;
        let (start_us, mut clients) = (recorder.history.get_time_us(), JoinSet::new());
        let mut workload = Workload::new(&recorder.model, self.random.random());
        for _ in 0..OVERLOAD_CLIENT_COUNT {
            let mut request = workload.draw_interactive_query(0.0).build_request(&recorder.model);
            request.sites = Some(AMPLE_SITE_INDEXES.iter().map(|&index| SITES[index].id.into()).collect());
            let (_, client) = recorder.select_coordinator(&recorder.client);
            clients.spawn(async move {
                loop {
                    if client
                        .submit_query(&request, &generate_idempotency_key(), Duration::from_secs(10))
                        .await
                        .is_err()
                    {
                        sleep(RETRY_INTERVAL).await;
                    }
                }
            });
        }
        self.wait_for_disturbance_end().await;
        clients.shutdown().await;
        recorder.history.append_event(start_us, Event::Overload);
    }

    /// Most disturbances outlast the timeout of a query, if the options allow that.
    pub(super) async fn wait_for_disturbance_end(&mut self) {
        let mean_duration_s = f64::from(self.recorder.options.max_fault_duration_s) / 1.9;
        self.recorder.wait_for_next_step(&mut self.random, mean_duration_s).await;
    }
}
