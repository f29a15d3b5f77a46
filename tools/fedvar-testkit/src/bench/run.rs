//! One run of a scenario.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use fedvar_api::status::ResidentStatus;
use fedvar_cluster::federation::Federation;
use fedvar_cluster::{Cluster, ClusterDescription, ClusterOptions, Role};
use fedvar_site::Counters;
use futures::future::try_join_all;
use indicatif::ProgressBar;
use tokio::time::{Instant, interval_at, sleep};

use super::annotation::Annotators;
use super::connections::Service;
use super::deployment::{Peer, connect_service, count_leader_changes, take_site_counters, wait_until_loaded};
use super::driver::Driver;
use super::injection::Injector;
use super::read_metrics::fetch_read_metrics;
use super::report::{DRIVER_ROLE, Report};
use super::resources::{ProcessList, ResourceMonitor};
use super::scenario::{Scenario, ScenarioName};
use super::statistics::StatisticsBuilder;
use super::traffic::Stream;
use super::update::update_labs;
use super::verify::Verifier;
use super::watches::WatchRun;
use crate::model::{Model, Profile};

const MIB: f64 = (1 << 20) as f64;
/// 32 GiB for each 40 sites.
const MAX_SITE_CACHE_MIB: f64 = 32.0 * 1024.0 / 40.0;
const CONSORTIUM_CACHE_MIB: f64 = 32.0 * 1024.0;
/// The senders select the hot genes in this time.
const SENDER_START_DELAY: Duration = Duration::from_millis(50);
const RESOURCE_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

pub struct Benchmark<'a> {
    pub executable: &'a Path,
    pub federation_directory: &'a Path,
    pub federation: &'a Federation,
    pub model: Arc<Model>,
    /// Each run creates its cluster in a new subdirectory of `directory`, unless `is_attached`.
    pub cluster_options: &'a ClusterOptions,
    /// Uses the cluster that is running in `cluster_options.directory`.
    pub is_attached: bool,
    /// If it is not empty, the load goes to this program instead of the coordinators.
    pub peer_command: &'a [String],
    /// The time between the last registration and the first query.
    pub start_delay: Duration,
    /// After `start_delay`, the CPU time without load is measured for this long.
    pub idle_duration: Duration,
    /// How long after the schedule's end the running queries are abandoned.
    pub drain_timeout: Duration,
    pub progress: &'a ProgressBar,
}

struct Deployment<'a> {
    description: &'a ClusterDescription,
    /// `None` for an attached cluster.
    cluster: Option<&'a Cluster>,
    injector: Option<Injector<'a>>,
    service: Arc<Service>,
    peer: Option<Peer>,
}

impl Benchmark<'_> {
    /// Runs `scenario` on a new cluster, whose caches are empty. If the run fails, the cluster's logs are kept.
    pub async fn run_scenario(&self, scenario: &Scenario, seed: u64) -> Result<Report> {
        let mut federation = self.federation.clone();
        scenario.configure_sites(&mut federation, seed);
        if self.is_attached {
            let is_supported =
                scenario.faults.is_empty() && scenario.watches.is_none() && federation == *self.federation;
            ensure!(is_supported, "scenario {} changes nodes, so it cannot use --attach", scenario.name);
            let description = &ClusterDescription::read_file(&self.cluster_options.directory)?;
            let service = connect_service(description, scenario).await?.into();
            let deployment = Deployment { description, cluster: None, injector: None, service, peer: None };
            return self.measure_load(&deployment, scenario, seed).await;
        }

        let start_time = Instant::now();
        std::fs::create_dir_all(&self.cluster_options.directory)?;
        let mut directory =
            tempfile::Builder::new().prefix("fedvar-bench-").tempdir_in(&self.cluster_options.directory)?;
        let cache_bound_mib = self.compute_cache_bound_mib(scenario)?;
        let options = ClusterOptions {
            directory: directory.path().to_owned(),
            cache_mib: self.cluster_options.cache_mib.or(Some(cache_bound_mib)),
            injects_faults: !scenario.faults.is_empty(),
            ..self.cluster_options.clone()
        };
        let manifest = Some((self.federation_directory, &federation));
        let cluster = Cluster::start(self.executable, &options, manifest, self.progress).await?;
        let description = cluster.get_description();
        let startup_time_s = start_time.elapsed().as_secs_f64();
        let injector = Injector::new(&cluster, &federation);
        injector.prepare_faults(&scenario.faults).await?;
        let mut resident = ResidentStatus::default();
        if self.model.options.profile.is_computed() {
            self.progress.set_message("Loading resident data");
            resident = wait_until_loaded(description).await?;
        }
        let load_time_s = start_time.elapsed().as_secs_f64() - startup_time_s;
        let (peer, service) = if self.peer_command.is_empty() {
            (None, connect_service(description, scenario).await?)
        } else {
            let (peer, service) = Peer::start(self.peer_command, &cluster, self.federation_directory).await?;
            (Some(peer), service)
        };
        sleep(self.start_delay).await;
        let deployment = Deployment {
            description,
            cluster: Some(&cluster),
            injector: Some(injector),
            service: service.into(),
            peer,
        };
        let result = self.measure_load(&deployment, scenario, seed).await;
        if !result.as_ref().is_ok_and(Report::has_passed) {
            directory.disable_cleanup(true);
            self.progress.suspend(|| eprintln!("The run failed; its cluster is in {}", directory.path().display()));
        }
        Ok(Report { startup_time_s, load_time_s, resident, cache_mib: options.cache_mib, ..result? })
    }

    /// Returns 1% of the sources, for `hospitals` 15% of the summaries, and for `consortium` 32 GiB at its full size.
    fn compute_cache_bound_mib(&self, scenario: &Scenario) -> Result<f64> {
        if self.model.options.profile == Profile::Consortium {
            return Ok(CONSORTIUM_CACHE_MIB * self.model.options.scale);
        }
        if self.model.options.profile != Profile::Hospitals {
            return Ok((self.federation.compute_source_size() as f64 / MIB / 100.0).min(
                MAX_SITE_CACHE_MIB
                    * if scenario.is_resident { 2.0 } else { 1.0 }
                    * self.federation.sites.len().max(40) as f64,
            ));
        }
        let mut summary_size = 0;
        for site in &self.federation.sites {
            for path in site.datasets.iter().filter_map(|dataset| dataset.summary_path.as_ref()) {
                summary_size += self.federation_directory.join(&site.directory).join(path).metadata()?.len();
            }
        }
        Ok(0.15 * summary_size as f64 / MIB)
    }

    async fn measure_idle_core_counts(&self, deployment: &Deployment<'_>) -> Result<BTreeMap<String, f64>> {
        if self.idle_duration.is_zero() {
            return Ok(BTreeMap::new());
        }
        let (processes, start_time) = (deployment.list_processes()?, Instant::now());
        let monitor = ResourceMonitor::start(&processes);
        sleep(self.idle_duration).await;
        let (roles, duration_s) = (monitor.finish(&processes), start_time.elapsed().as_secs_f64());
        Ok(roles.into_iter().map(|(role, usage)| (role, usage.cpu_time_s / duration_s)).collect())
    }

    async fn measure_load(&self, deployment: &Deployment<'_>, scenario: &Scenario, seed: u64) -> Result<Report> {
        let Deployment { description, service, injector, .. } = deployment;
        let mut watches = None;
        if let Some(load) = scenario.watches {
            self.progress.set_message("Creating watches");
            let federation = (self.federation, &*self.model);
            watches = Some(WatchRun::start(description, federation, load, scenario.duration_s, seed).await?);
        }
        let mut annotators = None;
        if let Some(load) = scenario.annotation {
            self.progress.set_message("Writing genomes");
            annotators =
                Some(Annotators::prepare(load, &self.model, seed, description, &self.cluster_options.directory).await?);
        }
        let idle_core_counts = self.measure_idle_core_counts(deployment).await?;
        self.progress.set_message(format!("Running {}", scenario.name));
        self.progress.set_length(scenario.streams.iter().map(Stream::estimate_query_count).sum());
        self.progress.reset();
        let startup_counters = take_site_counters(description).await?;
        let earlier_election_count = count_leader_changes(description).await?;
        let mut monitor = ResourceMonitor::start(&deployment.list_processes()?);
        let start_time = Instant::now() + SENDER_START_DELAY;
        let driver = Driver {
            service: service.clone(),
            model: self.model.clone(),
            scenario: scenario.clone(),
            seed,
            start_time,
            deadline: start_time + Duration::from_secs(scenario.duration_s.into()) + self.drain_timeout,
            run_id: SystemTime::UNIX_EPOCH.elapsed()?.as_nanos(),
            directory: self.cluster_options.directory.clone(),
            progress: self.progress.clone(),
        };
        let inject_faults = async {
            let Some(injector) = injector else { return Ok(Vec::new()) };
            let faults =
                scenario.faults.iter().map(|&fault| injector.inject_fault(fault, start_time, scenario.duration_s));
            try_join_all(faults).await.context("cannot inject a fault")
        };
        let update_datasets = async {
            if scenario.name != ScenarioName::WeeklyUpdate {
                return Ok(Vec::new());
            }
            let client = description.build_client()?;
            update_labs(&client, self.federation_directory, self.federation).await.context("cannot update the labs")
        };
        let open_datasets = async {
            let Some(watches) = &watches else { return Ok(Vec::new()) };
            watches.open_datasets(start_time).await
        };
        let annotate_genomes = async {
            let Some(annotators) = &annotators else { return Ok(None) };
            annotators.run_commands(self.executable, description).await.map(Some)
        };
        let sample_resources = async {
            let mut interval = interval_at(start_time + RESOURCE_SAMPLE_INTERVAL, RESOURCE_SAMPLE_INTERVAL);
            loop {
                interval.tick().await;
                monitor.update_samples(&deployment.list_processes()?);
            }
        };
        let (outcomes, _, _version_directories, registration_times, annotation) = tokio::select! {
            result = async { tokio::try_join!(driver.drive_load(), inject_faults, update_datasets, open_datasets, annotate_genomes) } => result?,
            error = sample_resources => return error,
        };
        let run_time_s = start_time.elapsed().as_secs_f64();
        let roles = monitor.finish(&deployment.list_processes()?);

        let mut has_coordinator_fault = vec![false; service.get_coordinator_count()];
        if let Some(injector) = injector {
            injector.end_faults().await?;
            injector.list_affected_coordinators().into_iter().for_each(|index| has_coordinator_fault[index] = true);
        }
        let election_count = count_leader_changes(description).await?.saturating_sub(earlier_election_count);
        self.progress.set_message("Checking answers");
        self.progress.reset();
        let watches = match watches {
            Some(watches) => Some(watches.check_events(&self.model, &registration_times).await?),
            None => None,
        };
        let mut statistics = StatisticsBuilder::new(scenario, has_coordinator_fault);
        let verifier = Verifier::new(service.clone(), &self.model, scenario, seed);
        let record_query = |outcome: &_, checked: &_| {
            statistics.record_query(outcome, checked);
            self.progress.inc(1);
        };
        verifier.verify_outcomes(outcomes, record_query).await?;
        let annotation =
            annotators.zip(annotation).map(|(annotators, report)| annotators.check_outputs(&self.model, report));
        let mut sites = take_site_counters(description).await?;
        add_startup_violations(&mut sites, &startup_counters);
        let reads = if deployment.peer.is_none() { fetch_read_metrics(description).await? } else { BTreeMap::new() };
        Ok(Report {
            scenario: scenario.clone(),
            seed,
            source_size: self.federation.compute_source_size(),
            core_count: std::thread::available_parallelism()?.get(),
            cache_mib: None,
            tuning: self.cluster_options.tuning.clone(),
            startup_time_s: 0.0,
            load_time_s: 0.0,
            resident: ResidentStatus::default(),
            run_time_s,
            check_time_s: start_time.elapsed().as_secs_f64() - run_time_s,
            election_count,
            statistics: statistics.build(),
            annotation,
            sites,
            reads,
            roles,
            idle_core_counts,
            watches,
        })
    }
}

/// A read above a cap during registration also fails the run.
fn add_startup_violations(sites: &mut BTreeMap<String, Counters>, startup_counters: &BTreeMap<String, Counters>) {
    for (site_id, counters) in sites {
        counters.over_cap_count += startup_counters[site_id].over_cap_count;
    }
}

impl Deployment<'_> {
    fn list_processes(&self) -> Result<ProcessList> {
        let mut processes = vec![(DRIVER_ROLE.to_owned(), std::process::id())];
        for (node_index, node) in self.description.nodes.iter().enumerate() {
            if node.role == Role::Site || self.peer.is_none() {
                let pid = self.cluster.map_or(node.pid, |cluster| cluster.get_pid(node_index));
                processes.push((format!("{:?}", node.role).to_lowercase(), pid));
            }
        }
        if let Some(peer) = &self.peer {
            processes.extend(peer.list_processes()?);
        }
        Ok(processes)
    }
}
