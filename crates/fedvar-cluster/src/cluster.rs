//! A running cluster.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use fedvar_client::{Client, Method, Request};
use fedvar_faults::InjectedFaults;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{TryFutureExt, TryStreamExt};
use indicatif::ProgressBar;
use nix::sys::signal::Signal;
use parking_lot::Mutex;

use crate::description::{DESCRIPTION_FILE_NAME, write_file_atomically};
use crate::federation::Federation;
use crate::layout::Layout;
use crate::nodes::{ADMIN_TOKEN_FILE_NAME, CERTIFICATE_DIRECTORY_NAME, LOG_DIRECTORY_NAME, NodePlanner};
use crate::process::Process;
use crate::registration::switch_sites_to_https;
use crate::site_control::build_loopback_client;
use crate::{ClusterDescription, ClusterOptions, Role, SiteControl, register_federation};

const READY_TIMEOUT: Duration = Duration::from_secs(120);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long a node has between SIGTERM and SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(15);
const LOG_TAIL_LINE_COUNT: usize = 10;

/// A cluster of processes. A node index is an index into `get_description().nodes`.
///
/// Dropping it kills the processes; [`Cluster::stop`] shuts them down cleanly.
pub struct Cluster {
    directory: PathBuf,
    description: ClusterDescription,
    client: Client,
    processes: Mutex<Vec<Process>>,
    /// By node index.
    pub(crate) faults: Mutex<BTreeMap<usize, InjectedFaults>>,
    layout: Layout,
    _directory_lock: File,
}

impl Cluster {
    /// Starts or resumes a cluster, registers `federation` (a directory and its manifest), and
    /// writes `cluster.json`. Without `federation`, that of the previous run is used.
    pub async fn start(
        executable: &Path,
        options: &ClusterOptions,
        federation: Option<(&Path, &Federation)>,
        progress: &ProgressBar,
    ) -> Result<Self> {
        let (directory, directory_lock) = lock_directory(&options.directory)?;
        let mut layout = Layout::load(&directory, options)?;
        let federation = match (federation, &layout.federation_directory) {
            (Some((path, federation)), _) => Some((path.canonicalize()?, federation.clone())),
            (None, Some(path)) => Some((path.clone(), Federation::read_manifest(path)?)),
            (None, None) => None,
        };
        layout.federation_directory = federation.as_ref().map(|(path, _)| path.clone());

        let executable = &std::path::absolute(executable)?;
        let mut planner = NodePlanner { executable, directory: &directory, options, layout: &mut layout };
        let mut nodes = planner.plan_service_nodes()?;
        if let Some((path, federation)) = &federation {
            for site in &federation.sites {
                nodes.push(planner.plan_site(path, site, federation.sites.len())?);
            }
        }
        layout.save(&directory)?;
        let description = ClusterDescription {
            admin_token: prepare_credentials(&directory)?,
            ca_file: layout.uses_tls.then(|| directory.join(CERTIFICATE_DIRECTORY_NAME).join("ca.pem")),
            nodes,
        };
        let client = description.build_client()?;
        let mut cluster = Self {
            directory,
            description,
            client,
            processes: Mutex::default(),
            faults: Mutex::default(),
            layout,
            _directory_lock: directory_lock,
        };

        progress.set_message("Starting nodes");
        progress.set_length(cluster.description.nodes.len() as u64);
        progress.set_position(0);
        for node in &mut cluster.description.nodes {
            if node.role != Role::Site {
                fs::create_dir_all(&node.data_directory).with_context(|| format!("cannot create {}", node.id))?;
            }
            let process = Process::spawn(node)?;
            node.pid = process.pid;
            cluster.processes.get_mut().push(process);
        }
        let wait_for_node = |node_index| cluster.wait_until_ready(node_index).inspect_ok(|()| progress.inc(1));
        let mut waits: FuturesUnordered<_> = (0..cluster.description.nodes.len()).map(wait_for_node).collect();
        while waits.try_next().await?.is_some() {}
        drop(waits);

        if let Some((path, federation)) = &federation {
            let compute_hash = |uses_tls: bool| {
                serde_json::to_vec(&(path, federation, uses_tls)).map(|bytes| blake3::hash(&bytes).to_string())
            };
            let hash = compute_hash(cluster.layout.uses_tls)?;
            if cluster.layout.registered_federation_hash.as_ref() != Some(&hash) {
                if cluster.layout.registered_federation_hash == Some(compute_hash(false)?) {
                    switch_sites_to_https(&cluster.description).await?;
                } else {
                    progress.set_message("Registering files");
                    register_federation(&cluster.description, path, federation, progress).await?;
                }
                cluster.layout.registered_federation_hash = Some(hash);
                cluster.layout.save(&cluster.directory)?;
            }
        }
        let description_path = cluster.directory.join(DESCRIPTION_FILE_NAME);
        write_file_atomically(&description_path, &serde_json::to_vec_pretty(&cluster.description)?)?;
        Ok(cluster)
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_admin_token_path(&self) -> PathBuf {
        self.directory.join(ADMIN_TOKEN_FILE_NAME)
    }

    pub fn get_description(&self) -> &ClusterDescription {
        &self.description
    }

    /// Returns an admin client of all coordinators.
    pub fn get_client(&self) -> &Client {
        &self.client
    }

    pub fn get_node_indexes(&self, role: Role) -> Vec<usize> {
        (0..self.description.nodes.len()).filter(|&index| self.description.nodes[index].role == role).collect()
    }

    pub fn get_site_control(&self, site_id: &str) -> Result<SiteControl> {
        let site = self.description.iter_nodes(Role::Site).find(|node| node.id == site_id);
        SiteControl::new(site.with_context(|| format!("site {site_id} is not in the cluster"))?)
    }

    fn get_process(&self, node_index: usize) -> Process {
        self.processes.lock()[node_index].clone()
    }

    /// Returns the ID of the node's latest process.
    pub fn get_pid(&self, node_index: usize) -> u32 {
        self.get_process(node_index).pid
    }

    /// Returns `None` while the node's latest process runs.
    pub fn get_exit_status(&self, node_index: usize) -> Option<ExitStatus> {
        self.get_process(node_index).get_exit_status()
    }

    pub async fn wait_for_exit(&self, node_index: usize) -> ExitStatus {
        self.get_process(node_index).wait_for_exit().await
    }

    /// SIGSTOP pauses a node and SIGCONT resumes it.
    pub fn send_signal(&self, node_index: usize, signal: Signal) {
        self.get_process(node_index).send_signal(signal);
    }

    /// Sends SIGKILL and waits for the exit.
    pub async fn kill_node(&self, node_index: usize) {
        self.send_signal(node_index, Signal::SIGKILL);
        self.wait_for_exit(node_index).await;
    }

    /// Sends SIGTERM, and SIGKILL if the node does not exit in time.
    pub async fn stop_node(&self, node_index: usize) -> ExitStatus {
        self.send_signal(node_index, Signal::SIGTERM);
        self.send_signal(node_index, Signal::SIGCONT);
        if tokio::time::timeout(STOP_TIMEOUT, self.wait_for_exit(node_index)).await.is_err() {
            tracing::warn!(node = self.description.nodes[node_index].id, "killing a node that did not stop in time");
            self.send_signal(node_index, Signal::SIGKILL);
        }
        self.wait_for_exit(node_index).await
    }

    /// Runs the command of a node that has exited. It does not wait until the node is ready.
    pub fn restart_node(&self, node_index: usize) -> Result<()> {
        let node = &self.description.nodes[node_index];
        let mut processes = self.processes.lock();
        ensure!(processes[node_index].get_exit_status().is_some(), "cannot restart {}, which is running", node.id);
        processes[node_index] = Process::spawn(node)?;
        Ok(())
    }

    pub async fn wait_until_ready(&self, node_index: usize) -> Result<()> {
        let deadline = Instant::now() + READY_TIMEOUT;
        let node_id = &self.description.nodes[node_index].id;
        while let Err(error) = self.probe_node(node_index).await {
            if let Some(status) = self.get_exit_status(node_index) {
                bail!("{node_id} ended with {status}; {}", self.describe_log(node_index));
            }
            ensure!(
                Instant::now() < deadline,
                "{node_id} is not ready after {READY_TIMEOUT:?}: {error:#}; {}",
                self.describe_log(node_index)
            );
            tokio::time::sleep(READY_POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn probe_node(&self, node_index: usize) -> Result<()> {
        let node = &self.description.nodes[node_index];
        match node.role {
            Role::Coordinator => {
                let client = self.client.with_coordinator(node_index).with_retry_timeout(Duration::ZERO);
                client.fetch_bytes(&Request::new(Method::GET, &["readyz"])).await?;
            }
            Role::Worker => {
                build_loopback_client()?.get(format!("{}/readyz", node.url)).send().await?.error_for_status()?;
            }
            Role::Site => drop(SiteControl::new(node)?.get_counters().await?),
        }
        Ok(())
    }

    /// Returns the path and the last lines of the node's log.
    pub fn describe_log(&self, node_index: usize) -> String {
        let path = &self.description.nodes[node_index].log_path;
        let text = fs::read_to_string(path).unwrap_or_else(|error| error.to_string());
        let lines: Vec<_> = text.lines().collect();
        format!(
            "{} ends with:\n{}",
            path.display(),
            lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
        )
    }

    /// Stops the workers first, so that they can release their grants.
    pub async fn stop(self) {
        for role in [Role::Worker, Role::Coordinator, Role::Site] {
            join_all(self.get_node_indexes(role).into_iter().map(|node_index| self.stop_node(node_index))).await;
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = fs::remove_file(self.directory.join(DESCRIPTION_FILE_NAME));
        let processes = self.processes.get_mut();
        processes.iter().for_each(|process| process.send_signal(Signal::SIGKILL));
        while processes.iter().any(|process| process.get_exit_status().is_none()) {
            std::thread::sleep(Duration::from_millis(2));
        }
    }
}

/// Creates and locks `directory`, removes a stale `cluster.json`, and returns the absolute path.
fn lock_directory(directory: &Path) -> Result<(PathBuf, File)> {
    let describe_failure = || format!("cannot use directory {}", directory.display());
    fs::create_dir_all(directory.join(LOG_DIRECTORY_NAME)).with_context(describe_failure)?;
    let lock = File::create(directory.join("lock")).with_context(describe_failure)?;
    lock.try_lock().with_context(|| format!("a cluster is already running in {}", directory.display()))?;
    let _ = fs::remove_file(directory.join(DESCRIPTION_FILE_NAME));
    Ok((directory.canonicalize().with_context(describe_failure)?, lock))
}

/// Creates the certificates and the admin token on the first run, and returns the token.
fn prepare_credentials(directory: &Path) -> Result<String> {
    let certificate_directory = directory.join(CERTIFICATE_DIRECTORY_NAME);
    if !certificate_directory.exists() {
        let staging_directory = tempfile::tempdir_in(directory)?;
        fedvar_rpc::create_cluster_certificates(staging_directory.path(), &["127.0.0.1".into(), "localhost".into()])?;
        fs::rename(staging_directory.path(), certificate_directory)?;
    }
    let token_path = directory.join(ADMIN_TOKEN_FILE_NAME);
    if !token_path.exists() {
        write_file_atomically(&token_path, hex::encode(rand::random::<[u8; 24]>()).as_bytes())?;
    }
    Ok(fs::read_to_string(&token_path).with_context(|| format!("cannot read {}", token_path.display()))?.trim().into())
}
