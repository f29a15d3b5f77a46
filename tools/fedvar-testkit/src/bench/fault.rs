//! The fault of a scenario.

use anyhow::{Context, Result};
use fedvar_cluster::{Cluster, Role, Signal};
use fedvar_site::Counters;
use futures::future::join_all;
use serde::Serialize;

use super::scenario::{FAULTY_SITE_INDEX, ScenarioName};

/// Most faults begin while the second wave of scans is running.
const FAULT_TIME_S: f64 = 32.0;
/// Power is lost between the first two waves.
const POWER_LOSS_TIME_S: f64 = 22.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultTarget {
    Worker,
    QuarterOfWorkers,
    Leader,
    Site,
    /// Every coordinator and worker.
    Service,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    Kill,
    KillAndRestart,
    Pause,
    /// From all nodes of the role, but from only one site.
    Cut(Role),
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Fault {
    pub target: FaultTarget,
    pub action: FaultAction,
    pub time_s: f64,
}

/// The nodes that a fault affects, and the counters of a killed site.
pub struct InjectedFault {
    node_indexes: Vec<usize>,
    pub site_counters: Option<(String, Counters)>,
}

impl Fault {
    pub fn for_scenario(name: ScenarioName, duration_s: u32) -> Option<Self> {
        use {FaultAction::*, FaultTarget::*};
        let (target, action, time_s) = match name {
            ScenarioName::WorkerKilled => (Worker, Kill, FAULT_TIME_S),
            ScenarioName::WorkerPaused => (Worker, Pause, FAULT_TIME_S),
            ScenarioName::WorkerCut => (Worker, Cut(Role::Site), FAULT_TIME_S),
            ScenarioName::LeaderKilled => (Leader, Kill, FAULT_TIME_S),
            ScenarioName::LeaderPaused => (Leader, Pause, FAULT_TIME_S),
            ScenarioName::LeaderIsolated => (Leader, Cut(Role::Coordinator), FAULT_TIME_S),
            ScenarioName::CoordinatorCut => (Leader, Cut(Role::Worker), FAULT_TIME_S),
            ScenarioName::SiteKilled => (Site, Kill, FAULT_TIME_S),
            ScenarioName::SitePaused => (Site, Pause, FAULT_TIME_S),
            ScenarioName::WorkersLost => (QuarterOfWorkers, Kill, POWER_LOSS_TIME_S),
            ScenarioName::PowerLoss => (Service, KillAndRestart, POWER_LOSS_TIME_S),
            _ => return None,
        };
        Some(Self { target, action, time_s: time_s.min(0.75 * f64::from(duration_s)) })
    }

    pub async fn inject(self, cluster: &Cluster) -> Result<InjectedFault> {
        let site_index = *cluster.get_node_indexes(Role::Site).get(FAULTY_SITE_INDEX).context("too few sites")?;
        let site_id = &cluster.get_description().nodes[site_index].id;
        let workers = cluster.get_node_indexes(Role::Worker);
        let node_indexes = match self.target {
            FaultTarget::Worker => vec![find_reader_index(cluster, site_id).await?],
            FaultTarget::QuarterOfWorkers => workers[..workers.len().div_ceil(4)].to_vec(),
            FaultTarget::Leader => vec![cluster.find_leader_index().await?],
            FaultTarget::Site => vec![site_index],
            FaultTarget::Service => [cluster.get_node_indexes(Role::Coordinator), workers].concat(),
        };
        let mut site_counters = None;
        if (self.target, self.action) == (FaultTarget::Site, FaultAction::Kill) {
            site_counters = Some((site_id.clone(), cluster.get_site_control(site_id)?.get_counters().await?));
        }
        match self.action {
            FaultAction::Pause => cluster.send_signal(node_indexes[0], Signal::SIGSTOP),
            FaultAction::Cut(Role::Site) => cluster.set_links_cut(node_indexes[0], &[site_index], true)?,
            FaultAction::Cut(role) => cluster.set_links_cut(node_indexes[0], &cluster.get_node_indexes(role), true)?,
            FaultAction::Kill | FaultAction::KillAndRestart => {
                join_all(node_indexes.iter().map(|&index| cluster.kill_node(index))).await;
            }
        }
        if self.action == FaultAction::KillAndRestart {
            node_indexes.iter().try_for_each(|&index| cluster.restart_node(index))?;
        }
        Ok(InjectedFault { node_indexes, site_counters })
    }
}

impl InjectedFault {
    /// Resumes a paused node and heals its links.
    pub fn end(&self, cluster: &Cluster) -> Result<()> {
        cluster.send_signal(self.node_indexes[0], Signal::SIGCONT);
        cluster.set_links_cut(self.node_indexes[0], &Vec::from_iter(0..cluster.get_description().nodes.len()), false)
    }
}

async fn find_reader_index(cluster: &Cluster, site_id: &str) -> Result<usize> {
    let status: fedvar_api::status::ClusterStatus = cluster.get_client().get_collection("status").await?;
    let site = status.sites.iter().find(|site| site.id == site_id).context("the faulty site is not registered")?;
    let mut addresses = cluster.get_description().nodes.iter().map(|node| node.rpc_address.as_ref());
    addresses
        .position(|address| address.is_some_and(|address| site.readers.contains(address)))
        .with_context(|| format!("site {site_id} has no reader"))
}
