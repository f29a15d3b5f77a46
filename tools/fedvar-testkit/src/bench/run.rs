//! One run of a scenario.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use fedvar_cluster::federation::Federation;
use fedvar_cluster::{Cluster, ClusterDescription, ClusterOptions, Role};
use fedvar_site::Counters;
use indicatif::ProgressBar;
use tokio::time::{Instant, sleep, sleep_until};

use super::deployment::{Peer, connect_service, count_leader_changes, take_site_counters};
use super::driver::{DriverOptions, Service, drive_load};
use super::fault::FaultTarget;
use super::latency::summarize_latencies;
use super::read_metrics::fetch_read_metrics;
use super::report::{AnswerCounts, Report};
use super::resources::ResourceMonitor;
use super::scenario::{Scenario, ScenarioName};
use super::update::update_labs;
use super::verify::verify_outcomes;
use super::workload::Workload;
use crate::model::{Model, Profile};

const MIB: f64 = (1 << 20) as f64;
/// 16 GiB for each 40 sites.
const MAX_SITE_CACHE_MIB: f64 = 16.0 * 1024.0 / 40.0;
const RESOURCE_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

pub struct Benchmark<'a> {
    pub executable: &'a Path,
    pub federation_directory: &'a Path,
    pub federation: &'a Federation,
    pub model: &'a Model,
    /// Each run creates its cluster in a new subdirectory of `directory`, unless `is_attached`.
    pub cluster_options: &'a ClusterOptions,
    /// Uses the cluster that is running in `cluster_options.directory`.
    pub is_attached: bool,
    /// If it is not empty, the load goes to this program instead of the coordinators.
    pub peer_command: &'a [String],
    /// The time between the last registration and the first query.
    pub start_delay: Duration,
    /// How long after the schedule's end the running queries are abandoned.
    pub drain_timeout: Duration,
    pub progress: &'a ProgressBar,
}

struct Deployment<'a> {
    description: &'a ClusterDescription,
    /// `None` for an attached cluster.
    cluster: Option<&'a Cluster>,
    service: Arc<Service>,
    peer: Option<Peer>,
}

impl Benchmark<'_> {
    /// Runs `scenario` on a new cluster, whose caches are empty. If the run fails, the cluster's logs are kept.
    pub async fn run_scenario(&self, scenario: &Scenario, seed: u64) -> Result<Report> {
        let mut federation = self.federation.clone();
        scenario.configure_sites(&mut federation, seed);
        if self.is_attached {
            let is_supported = scenario.fault.is_none() && federation == *self.federation;
            ensure!(is_supported, "scenario {} changes nodes, so it cannot use --attach", scenario.name);
            let description = &ClusterDescription::read_file(&self.cluster_options.directory)?;
            let service = connect_service(description).await?.into();
            return self
                .measure_load(&Deployment { description, cluster: None, service, peer: None }, scenario, seed)
                .await;
        }

        let start_time = Instant::now();
        std::fs::create_dir_all(&self.cluster_options.directory)?;
        let mut directory =
            tempfile::Builder::new().prefix("fedvar-bench-").tempdir_in(&self.cluster_options.directory)?;
        let cache_bound_mib = self.compute_cache_bound_mib()?;
        let options = ClusterOptions {
            directory: directory.path().to_owned(),
            cache_mib: self.cluster_options.cache_mib.or(Some(cache_bound_mib)),
            injects_faults: scenario.fault.is_some(),
            ..self.cluster_options.clone()
        };
        let manifest = Some((self.federation_directory, &federation));
        let cluster = Cluster::start(self.executable, &options, manifest, self.progress).await?;
        let description = cluster.get_description();
        let (peer, service) = if self.peer_command.is_empty() {
            (None, connect_service(description).await?)
        } else {
            let (peer, service) = Peer::start(self.peer_command, &cluster, self.federation_directory).await?;
            (Some(peer), service)
        };
        let startup_time_s = start_time.elapsed().as_secs_f64();
        sleep(self.start_delay).await;
        let deployment = Deployment { description, cluster: Some(&cluster), service: service.into(), peer };
        let result = self.measure_load(&deployment, scenario, seed).await;
        if !result.as_ref().is_ok_and(Report::has_passed) {
            directory.disable_cleanup(true);
            self.progress.suspend(|| eprintln!("The run failed; its cluster is in {}", directory.path().display()));
        }
        Ok(Report { startup_time_s, cache_mib: options.cache_mib, ..result? })
    }

    /// Returns 1% of the sources, or for `hospitals` 15% of the summaries.
    fn compute_cache_bound_mib(&self) -> Result<f64> {
        if self.model.options.profile != Profile::Hospitals {
            return Ok((self.federation.compute_source_size() as f64 / MIB / 100.0)
                .min(MAX_SITE_CACHE_MIB * self.federation.sites.len().max(40) as f64));
        }
        let mut summary_size = 0;
        for site in &self.federation.sites {
            for path in site.datasets.iter().filter_map(|dataset| dataset.summary_path.as_ref()) {
                summary_size += self.federation_directory.join(&site.directory).join(path).metadata()?.len();
            }
        }
        Ok(0.15 * summary_size as f64 / MIB)
    }

    async fn measure_load(&self, deployment: &Deployment<'_>, scenario: &Scenario, seed: u64) -> Result<Report> {
        let Deployment { description, service, .. } = deployment;
        let schedule = scenario.build_schedule(&mut Workload::new(self.model, seed), seed);
        self.progress.set_message(format!("Running {}", scenario.name));
        self.progress.set_length(schedule.len() as u64);
        self.progress.reset();
        let startup_counters = take_site_counters(description, None).await?;
        let earlier_election_count = count_leader_changes(description).await?;
        let mut monitor = ResourceMonitor::start(list_processes(deployment)?.into_iter());
        let start_time = Instant::now();
        let options = DriverOptions {
            start_time,
            deadline: start_time + Duration::from_secs(scenario.duration_s.into()) + self.drain_timeout,
            has_short_failover: scenario.fault.is_some_and(|fault| fault.target == FaultTarget::Leader),
            retries_busy: scenario.surge.as_ref().is_some_and(|surge| surge.has_retries),
            run_id: SystemTime::UNIX_EPOCH.elapsed()?.as_nanos(),
        };
        let inject_scenario_fault = async {
            let Some((fault, cluster)) = scenario.fault.zip(deployment.cluster) else { return Ok(None) };
            sleep_until(start_time + Duration::from_secs_f64(fault.time_s)).await;
            fault.inject(cluster).await.context("cannot inject the fault").map(Some)
        };
        let update_datasets = async {
            if scenario.name != ScenarioName::WeeklyUpdate {
                return Ok(Vec::new());
            }
            let client = description.build_client()?;
            update_labs(&client, self.federation_directory, self.federation).await.context("cannot update the labs")
        };
        let sample_resources = async {
            loop {
                sleep(RESOURCE_SAMPLE_INTERVAL).await;
                monitor.update_samples();
            }
        };
        let load = drive_load(service, self.model, &schedule, &options, self.progress);
        let (outcomes, injected_fault, _version_directories) = tokio::select! {
            result = async { tokio::try_join!(load, inject_scenario_fault, update_datasets) } => result?,
            never = sample_resources => never,
        };
        let run_time_s = start_time.elapsed().as_secs_f64();
        let roles = monitor.finish();

        // A paused node resumes before the checks, so that they see any read that it sends late.
        if let Some((fault, cluster)) = injected_fault.as_ref().zip(deployment.cluster) {
            fault.end(cluster)?;
        }
        let election_count = count_leader_changes(description).await?.saturating_sub(earlier_election_count);
        self.progress.set_message("Checking answers");
        let verification = verify_outcomes(service, self.model, &schedule, &outcomes, scenario.trusts_indexes()).await;
        let faulty_site = injected_fault.and_then(|fault| fault.site_counters);
        let mut sites = take_site_counters(description, faulty_site.as_ref().map(|site| site.0.as_str())).await?;
        sites.extend(faulty_site);
        add_startup_violations(&mut sites, &startup_counters);

        let reads = if deployment.peer.is_none() { fetch_read_metrics(description).await? } else { BTreeMap::new() };

        let (classes, timeline) = summarize_latencies(scenario, &schedule, &outcomes, &verification.verdicts);
        let max_send_delay = outcomes.iter().map(|outcome| outcome.send_delay).max().unwrap_or_default();
        Ok(Report {
            scenario: scenario.clone(),
            seed,
            source_size: self.federation.compute_source_size(),
            core_count: std::thread::available_parallelism()?.get(),
            cache_mib: None,
            tuning: self.cluster_options.tuning.clone(),
            startup_time_s: 0.0,
            run_time_s,
            max_send_delay_ms: max_send_delay.as_secs_f64() * 1000.0,
            answers: AnswerCounts::new(&verification),
            election_count,
            classes,
            timeline,
            sites,
            reads,
            roles,
        })
    }
}

/// A read above a cap during registration also fails the run.
fn add_startup_violations(sites: &mut BTreeMap<String, Counters>, startup_counters: &BTreeMap<String, Counters>) {
    for (site_id, counters) in sites {
        counters.over_cap_count += startup_counters[site_id].over_cap_count;
    }
}

fn list_processes(deployment: &Deployment) -> Result<Vec<(String, u32)>> {
    let nodes = deployment.description.nodes.iter().filter(|node| node.role == Role::Site || deployment.peer.is_none());
    let mut processes: Vec<_> = nodes.map(|node| (format!("{:?}", node.role).to_lowercase(), node.pid)).collect();
    processes.push(("driver".to_owned(), std::process::id()));
    if let Some(peer) = &deployment.peer {
        processes.extend(peer.list_processes()?);
    }
    Ok(processes)
}
