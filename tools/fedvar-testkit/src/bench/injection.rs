//! Applies timed faults to a cluster.

use std::time::Duration;

use anyhow::{Context, Result};
use fedvar_cluster::federation::Federation;
use fedvar_cluster::{Cluster, Role, Signal, SiteControl, build_dataset_request};
use fedvar_site::{Behavior, FaultKind};
use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::fault::{Action, FAULTY_SITE_INDEX, Fault, Target};

const SLOW_LATENCY_MS: f64 = 3000.0;

pub struct Injector<'a> {
    cluster: &'a Cluster,
    federation: &'a Federation,
    /// The faults that last until the end of the run, with the index of each affected node.
    remaining_faults: Mutex<Vec<(Action, usize)>>,
    affected_node_indexes: Mutex<Vec<usize>>,
}

impl<'a> Injector<'a> {
    pub fn new(cluster: &'a Cluster, federation: &'a Federation) -> Self {
        Self { cluster, federation, remaining_faults: Mutex::default(), affected_node_indexes: Mutex::default() }
    }

    /// Stops the workers that `faults` add.
    pub async fn prepare_faults(&self, faults: &[Fault]) -> Result<()> {
        for fault in faults.iter().filter(|fault| fault.action == Action::Add) {
            for node_index in self.find_nodes(fault.target, 0).await? {
                self.cluster.stop_node(node_index).await;
            }
        }
        Ok(())
    }

    /// Injects each occurrence of `fault` in a run of `duration_s` from `start_time`.
    pub async fn inject_fault(&self, fault: Fault, start_time: Instant, duration_s: u32) -> Result<()> {
        let wait_until = |time_s: u32| sleep_until(start_time + Duration::from_secs(time_s.into()));
        for (occurrence_index, times_s) in fault.iter_occurrences(duration_s).enumerate() {
            wait_until(times_s.start).await;
            if fault.action == Action::Register {
                self.register_dataset(occurrence_index).await?;
                continue;
            }
            let node_indexes = self.find_nodes(fault.target, occurrence_index).await?;
            self.affected_node_indexes.lock().extend(&node_indexes);
            let results = join_all(node_indexes.iter().map(|&index| self.set_fault(fault.action, index, true))).await;
            results.into_iter().collect::<Result<()>>()?;
            if times_s.end < duration_s {
                wait_until(times_s.end).await;
                try_join_all(node_indexes.iter().map(|&index| self.set_fault(fault.action, index, false))).await?;
            } else if !matches!(fault.action, Action::Kill | Action::Stop) {
                self.remaining_faults.lock().extend(node_indexes.iter().map(|&index| (fault.action, index)));
            }
        }
        Ok(())
    }

    /// Ends the remaining faults, so that the checks see any read that a paused node sends late. Killed nodes stay down.
    pub async fn end_faults(&self) -> Result<()> {
        let faults = std::mem::take(&mut *self.remaining_faults.lock());
        try_join_all(faults.into_iter().map(|(action, index)| self.set_fault(action, index, false))).await.map(drop)
    }

    pub fn list_affected_coordinators(&self) -> Vec<usize> {
        let mut node_indexes = self.cluster.get_node_indexes(Role::Coordinator);
        node_indexes.retain(|index| self.affected_node_indexes.lock().contains(index));
        node_indexes
    }

    async fn set_fault(&self, action: Action, node_index: usize, is_active: bool) -> Result<()> {
        let cluster = self.cluster;
        let get_control = || SiteControl::new(&cluster.get_description().nodes[node_index]);
        let set_site_fault = async |kind: FaultKind| get_control()?.set_fault(is_active.then(|| kind.into())).await;
        let set_links_cut = |other_indexes: &[usize]| cluster.set_links_cut(node_index, other_indexes, is_active);
        match (action, is_active) {
            (Action::Kill, true) => cluster.kill_node(node_index).await,
            (Action::Stop, true) => drop(cluster.stop_node(node_index).await),
            (Action::Kill | Action::Stop, false) | (Action::Add, true) => cluster.restart_node(node_index)?,
            (Action::Pause, true) => cluster.send_signal(node_index, Signal::SIGSTOP),
            (Action::Pause, false) => cluster.send_signal(node_index, Signal::SIGCONT),
            (Action::CutFromSite, _) => set_links_cut(&[self.find_faulty_site()?])?,
            (Action::CutFromWorkers, _) => set_links_cut(&cluster.get_node_indexes(Role::Worker))?,
            (Action::CutFromCoordinators, _) => set_links_cut(&cluster.get_node_indexes(Role::Coordinator))?,
            (Action::Unavailable, _) => set_site_fault(FaultKind::Unavailable).await?,
            (Action::Hang, _) => set_site_fault(FaultKind::Hang).await?,
            (Action::Refuse, _) => set_site_fault(FaultKind::RefuseConnections).await?,
            (Action::Slow, _) => {
                let site = &self.federation.sites[node_index - cluster.get_node_indexes(Role::Site)[0]];
                let [latency_median_ms, latency_p99_ms] =
                    if is_active { [SLOW_LATENCY_MS; 2] } else { [site.latency_median_ms, site.latency_p99_ms] };
                let control = get_control()?;
                let behavior = control.get_behavior().await?;
                control.set_behavior(Behavior { latency_median_ms, latency_p99_ms, ..behavior }).await?;
            }
            (Action::Add, false) | (Action::Register, _) => {}
        }
        Ok(())
    }

    async fn find_nodes(&self, target: Target, occurrence_index: usize) -> Result<Vec<usize>> {
        let [coordinators, workers, mut sites] =
            [Role::Coordinator, Role::Worker, Role::Site].map(|role| self.cluster.get_node_indexes(role));
        Ok(match target {
            Target::Leader => vec![self.cluster.find_leader_index().await?],
            Target::Reader => vec![self.find_reader().await?],
            Target::Worker => vec![workers[workers.len() - 1]],
            Target::NextWorker => vec![workers[occurrence_index % workers.len()]],
            Target::QuarterOfWorkers => workers[..workers.len().div_ceil(4)].to_vec(),
            Target::Service => [coordinators, workers].concat(),
            Target::Site => vec![self.find_faulty_site()?],
            Target::SiteTwentieth => {
                let first_index = sites[0];
                sites.retain(|node_index| target.contains_site(occurrence_index, node_index - first_index));
                sites
            }
            Target::Dataset => Vec::new(),
        })
    }

    fn find_faulty_site(&self) -> Result<usize> {
        let node_index = self.cluster.get_node_indexes(Role::Site).get(FAULTY_SITE_INDEX).copied();
        node_index.with_context(|| format!("the fault needs more than {FAULTY_SITE_INDEX} sites"))
    }

    async fn find_reader(&self) -> Result<usize> {
        let nodes = &self.cluster.get_description().nodes;
        let site_id = &nodes[self.find_faulty_site()?].id;
        let status: fedvar_api::status::ClusterStatus = self.cluster.get_client().get_collection("status").await?;
        let site = status.sites.iter().find(|site| site.id == *site_id).context("the faulty site is not registered")?;
        (nodes.iter().map(|node| node.rpc_address.as_ref()))
            .position(|address| address.is_some_and(|address| site.readers.contains(address)))
            .with_context(|| format!("site {site_id} has no reader"))
    }

    /// The datasets are visited with a stride, so that a short run has some of each kind.
    async fn register_dataset(&self, occurrence_index: usize) -> Result<()> {
        const PRIME_STRIDE: usize = 7919;
        let sites = self.federation.sites.iter();
        let datasets = sites.flat_map(|site| site.datasets.iter().map(move |dataset| (site, dataset))).collect_vec();
        let (site, dataset) = datasets[occurrence_index * PRIME_STRIDE % datasets.len()];
        let request = build_dataset_request(&self.federation.assembly, &site.id, dataset);
        let result = self.cluster.get_client().register_dataset(&dataset.id, &request, |_| {}).await;
        // A site that is down cannot register.
        let node_index = self.cluster.get_description().nodes.iter().position(|node| node.id == site.id);
        if node_index.is_some_and(|index| self.affected_node_indexes.lock().contains(&index)) {
            return Ok(());
        }
        result.map(drop).with_context(|| format!("cannot register dataset {}", dataset.id))
    }
}
