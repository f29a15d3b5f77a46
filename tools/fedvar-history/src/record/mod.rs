//! Runs the load and the faults, and records the history.

mod access;
mod annotations;
mod bit_flips;
mod catalog;
mod disturbances;
mod large_queries;
mod node_faults;
mod power_loss;
mod preload;
mod queries;
mod read_errors;
mod site_outages;
mod sites;
mod watches;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fedvar_client::{Client, ClientError};
use fedvar_cluster::federation::Federation;
use fedvar_cluster::{Cluster, ClusterOptions, Role};
use fedvar_reference::Reference;
use fedvar_summarize::{SummarizeOptions, summarize_file};
use fedvar_testkit::model::Model;
use fedvar_testkit::synth::generate_federation;
use futures::future::join_all;
use indicatif::ProgressBar;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use self::sites::RecordedSite;
use self::watches::Webhook;
use crate::history::{Event, HISTORY_FILE_NAME, HistoryWriter};
use crate::scenario::{CHANGING_SITE_INDEX, DATASETS, SITES, SUMMARIZED_COHORTS, Scenario, build_model_options};
use crate::updates::write_weeks;

/// How long after the last fault the cluster has to end every query and to give a complete answer.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);
const RETRY_INTERVAL: Duration = Duration::from_millis(300);

#[derive(Clone, Debug, clap::Args)]
pub struct RecordOptions {
    /// A new directory for the federation, the cluster and the history.
    #[arg(long)]
    pub directory: PathBuf,
    /// The duration of the load and the faults.
    #[arg(long, default_value_t = 1800, value_name = "SECONDS")]
    pub duration_s: u32,
    /// Queries per second.
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// The mean time without a fault, for the coordinators and for the workers.
    #[arg(long, default_value_t = 12, value_name = "SECONDS")]
    pub fault_interval_s: u32,
    /// The longest pause or outage of a node.
    #[arg(long, default_value_t = 25, value_name = "SECONDS")]
    pub max_fault_duration_s: u32,
    /// The seed of the federation, the queries and the choice of faults.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The coordinators' --retention-s, for a run in which queries expire.
    #[arg(long, value_name = "SECONDS")]
    pub retention_s: Option<u64>,
    /// What happens during the load, as a comma-separated list. `attach` supports only the default.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "faults")]
    pub scenarios: Vec<Scenario>,
}

impl RecordOptions {
    fn has_scenario(&self, scenario: Scenario) -> bool {
        self.scenarios.contains(&scenario)
    }

    fn has_large_queries(&self) -> bool {
        self.has_scenario(Scenario::Releases) || self.has_scenario(Scenario::Cancellations)
    }
}

/// A cluster whose nodes are started and failed by another program.
///
/// The certificate directory and the federation have the same absolute paths at every node.
#[derive(Clone, Debug, clap::Args)]
pub struct ExternalCluster {
    /// The name at which workers reach this machine. The sites listen on all of its addresses.
    #[arg(long, value_name = "HOST")]
    pub site_host: String,
    /// The first of the sites' 8 consecutive ports.
    #[arg(long, default_value_t = 9001, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..65_000))]
    pub site_port: u16,
    /// The directory with ca.pem, and with server.pem and server.key for --site-host.
    #[arg(long, value_name = "DIRECTORY")]
    pub certificate_directory: PathBuf,
}

/// The state that the concurrent parts of a run share.
struct Recorder {
    options: RecordOptions,
    history: HistoryWriter,
    model: Model,
    federation: Federation,
    federation_directory: PathBuf,
    /// An admin client that makes one attempt for each request.
    client: Client,
    sites: Vec<RecordedSite>,
    /// The sites of superseded registrations whose deletion was refused. They serve until the run ends.
    undeleted_sites: parking_lot::Mutex<Vec<RecordedSite>>,
    /// Requests one more query, at the coordinator with this index.
    probe_sender: mpsc::UnboundedSender<usize>,
    load_end: CancellationToken,
    /// Cancelled [`RECOVERY_TIMEOUT`] after `load_end`.
    recovery_end: CancellationToken,
}

impl Recorder {
    /// Returns the generator of one concurrent part of the run.
    fn create_random(&self, stream: u64) -> StdRng {
        StdRng::seed_from_u64(self.options.seed.rotate_left(32) ^ stream)
    }

    /// Sleeps for `mean_s` on average. Returns `false` as soon as the load has ended.
    async fn wait_for_next_step(&self, random: &mut StdRng, mean_s: f64) -> bool {
        let duration = Duration::from_secs_f64(mean_s * random.random_range(0.1..1.9));
        self.load_end.run_until_cancelled(sleep(duration)).await.is_some()
    }

    /// Repeats `request` at random coordinators while it can be retried. Records any other error as a failure.
    async fn repeat_request<T>(
        &self,
        client: &Client,
        description: &str,
        request: impl AsyncFn(Client) -> Result<T, ClientError>,
    ) -> Option<T> {
        let start_us = self.history.get_time_us();
        loop {
            match request(self.select_coordinator(client).1).await {
                Ok(value) => return Some(value),
                Err(error) if error.is_retryable() && !self.recovery_end.is_cancelled() => sleep(RETRY_INTERVAL).await,
                Err(error) => {
                    let message = format!("cannot {description}: {error}");
                    self.history.append_event(start_us, Event::RecoveryFailure { message });
                    return None;
                }
            }
        }
    }

    /// Returns a random coordinator's index and client.
    fn select_coordinator(&self, client: &Client) -> (usize, Client) {
        let index = rand::random_range(0..self.client.get_coordinator_count());
        (index, client.with_coordinator(index))
    }
}

/// Generates the federation of `seed` in `directory`, unless it is there. Returns its absolute path.
pub fn prepare_federation(directory: &Path, seed: u64) -> Result<(PathBuf, Federation)> {
    let path = std::path::absolute(directory.join("federation"))?;
    let mut federation = generate_federation(&build_model_options(seed), &path, &ProgressBar::hidden())?;
    let reference = Reference::open_local(&path.join(&federation.reference_path))?;
    for cohort in SUMMARIZED_COHORTS {
        let site = &mut federation.sites[cohort];
        let site_directory = path.join(&site.directory);
        for file in &mut site.datasets[0].files {
            let options = SummarizeOptions {
                data_path: &site_directory.join(&file.path),
                index_path: None,
                output_path: &site_directory.join(file.summary_path.insert(format!("{}.fvs", file.path))),
                reference: Some(&reference),
                thread_count: 1,
            };
            if !options.output_path.exists() {
                summarize_file(&options, |_| {})?;
            }
        }
    }
    let model = Model::from_federation(&federation)?;
    for (_, cohort) in
        DATASETS.iter().filter(|dataset| dataset.has_weekly_updates()).map(|dataset| dataset.placements[0])
    {
        write_weeks(&model, cohort, &path, &federation.sites[cohort])?;
    }
    Ok((path, federation))
}

/// Starts a cluster of `executable`, and records it while its nodes fail.
///
/// Returns the data directories and the logs of the coordinators and the workers.
pub async fn record_local_history(
    executable: &Path,
    options: &RecordOptions,
    progress: &ProgressBar,
) -> Result<Vec<PathBuf>> {
    ensure!(
        options.retention_s.is_none() || !options.has_large_queries(),
        "--retention-s cannot be combined with the scenarios releases and cancellations"
    );
    // An open segment is rewritten only after 1 MiB of it is released, which a small one never holds.
    let segment_kib = if options.has_large_queries() { 64 << 10 } else { 256 };
    let webhook = Webhook::bind_port().await?;
    let cluster_options = ClusterOptions {
        directory: options.directory.join("cluster"),
        workers: Some(4),
        cache_mib: Some(32.0),
        injects_faults: true,
        coordinator_arguments: options
            .retention_s
            .map(|seconds| format!("--retention-s={seconds}"))
            .into_iter()
            .chain(["--runtime-threads=2".into()])
            .chain(options.has_scenario(Scenario::Watches).then(|| format!("--watch-webhook-url={}", webhook.url)))
            .collect(),
        // A short run then seals, archives and indexes many segments.
        tuning: vec![format!("results.segment_kib={segment_kib}"), "results.index_query_count=200".into()],
        worker_arguments: vec!["--runtime-threads=2".into(), "--decode-threads=2".into()],
        ..ClusterOptions::default()
    };
    let sources = [(Scenario::ReadErrors, read_errors::SOURCE), (Scenario::PowerLosses, power_loss::SOURCE)];
    let sources = sources.map(|(scenario, source)| options.has_scenario(scenario).then_some(source));
    let executable = match &Vec::from_iter(sources.into_iter().flatten())[..] {
        [] => executable.to_owned(),
        sources => preload::build_wrapper(executable, &options.directory, sources)?,
    };
    let cluster = Cluster::start(&executable, &cluster_options, None, &ProgressBar::hidden()).await?;
    record_history(options, cluster.get_client(), Some((&cluster, webhook)), None, progress).await?;
    let nodes = cluster.get_description().nodes.iter().filter(|node| node.role != Role::Site);
    let paths = nodes.flat_map(|node| [node.data_directory.clone(), node.log_path.clone()]).collect();
    cluster.stop().await;
    Ok(paths)
}

/// Records a cluster that has no sites yet. Its faults must end within `options.duration_s`.
pub async fn record_external_history(
    client: &Client,
    external: &ExternalCluster,
    options: &RecordOptions,
    progress: &ProgressBar,
) -> Result<()> {
    ensure!(options.scenarios == [Scenario::Faults], "--scenarios must be faults for an external cluster");
    record_history(options, client, None, Some(external), progress).await
}

async fn record_history(
    options: &RecordOptions,
    client: &Client,
    local: Option<(&Cluster, Webhook)>,
    external: Option<&ExternalCluster>,
    progress: &ProgressBar,
) -> Result<()> {
    let (federation_directory, federation) = prepare_federation(&options.directory, options.seed)?;
    let (history_path, (cluster, webhook)) = (options.directory.join(HISTORY_FILE_NAME), local.unzip());
    let start_site = |index| RecordedSite::start(index, &options.scenarios, &federation_directory, external);
    let sites = join_all((0..SITES.len()).map(start_site));
    let (probe_sender, probe_receiver) = mpsc::unbounded_channel();
    let recorder = Recorder {
        options: options.clone(),
        history: HistoryWriter::create(&history_path, options.seed, options.retention_s, options.scenarios.clone())?,
        model: Model::from_federation(&federation)?,
        federation,
        federation_directory: federation_directory.clone(),
        undeleted_sites: Default::default(),
        client: client.with_retry_timeout(Duration::ZERO),
        sites: sites.await.into_iter().collect::<Result<_>>()?,
        probe_sender,
        load_end: CancellationToken::new(),
        recovery_end: CancellationToken::new(),
    };
    let users = recorder.prepare_catalog(&federation_directory).await.context("cannot prepare the catalog")?;
    let watches = match webhook.filter(|_| options.has_scenario(Scenario::Watches)) {
        Some(webhook) => Some(recorder.prepare_watches(webhook).await.context("cannot prepare the watches")?),
        None => None,
    };

    let run_clock = async {
        let start = Instant::now();
        progress.set_length(options.duration_s.into());
        for second in 1.. {
            sleep_until(start + Duration::from_secs(second)).await;
            progress.set_position(second);
            recorder.record_site_counters();
            if second >= options.duration_s.into() {
                recorder.load_end.cancel();
            }
            if second >= u64::from(options.duration_s) + RECOVERY_TIMEOUT.as_secs() {
                recorder.recovery_end.cancel();
            }
        }
    };
    let run_load = async {
        let changing_datasets = DATASETS
            .iter()
            .enumerate()
            .filter(|(_, dataset)| dataset.placements.len() > 1 || dataset.has_weekly_updates());
        let (sessions, large_queries, ..) = tokio::join!(
            recorder.run_queries(&users, probe_receiver),
            recorder.run_large_queries(),
            join_all(changing_datasets.map(|(index, _)| recorder.run_dataset_changes(index))),
            recorder.run_cap_changes(CHANGING_SITE_INDEX),
            recorder.run_site_scenarios(),
            join_all(watches.iter().map(|watches| watches.run_load())),
            join_all(options.has_scenario(Scenario::Annotations).then(|| recorder.run_annotations(&users))),
            join_all(options.has_scenario(Scenario::Revocations).then(|| recorder.run_revocations())),
            join_all(cluster.map(|cluster| recorder.run_node_faults(cluster))),
        );
        if let Some(cluster) = cluster.filter(|_| options.scenarios != [Scenario::Faults]) {
            recorder.restart_coordinators(cluster).await;
        }
        recorder.wait_for_complete_answer().await;
        tokio::join!(
            recorder.read_everywhere(&sessions),
            recorder.read_large_queries(&large_queries),
            join_all(watches.iter().map(|watches| watches.read_final_state())),
            join_all(options.has_scenario(Scenario::Audit).then(|| recorder.read_audit_log())),
        );
    };
    tokio::select! {
        () = run_clock => unreachable!("the clock never ends"),
        _ = join_all(watches.iter().map(|watches| watches.record_notifications())), if watches.is_some() => {
            unreachable!("the webhook never ends")
        }
        () = run_load => {}
    }
    drop(watches);
    recorder.record_site_counters();
    recorder.history.finish()
}
