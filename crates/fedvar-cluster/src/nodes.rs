//! The addresses and the command of each node.

use std::fmt::Display;
use std::path::{Path, PathBuf};

use anyhow::Result;
use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::Pid;

use crate::federation::FederationSite;
use crate::layout::{Layout, get_core_count};
use crate::{ClusterOptions, Node, Role};

pub(crate) const CERTIFICATE_DIRECTORY_NAME: &str = "certificates";
pub(crate) const ADMIN_TOKEN_FILE_NAME: &str = "admin-token";
pub(crate) const LOG_DIRECTORY_NAME: &str = "logs";

impl Node {
    fn add_option(&mut self, name: &str, value: impl Display) {
        self.command.extend([format!("--{name}"), value.to_string()]);
    }
}

/// Returns the last `core_count` of the cores that this process can use, separated by commas.
fn list_last_cores(core_count: usize) -> Result<String> {
    let allowed_cores = sched_getaffinity(Pid::this())?;
    let cores = (0..CpuSet::count()).rev().filter(|&core| allowed_cores.is_set(core) == Ok(true));
    Ok(cores.take(core_count).map(|core| core.to_string()).collect::<Vec<_>>().join(","))
}

/// `executable` and `directory` are absolute.
pub(crate) struct NodePlanner<'a> {
    pub executable: &'a Path,
    pub directory: &'a Path,
    pub options: &'a ClusterOptions,
    pub layout: &'a mut Layout,
}

impl NodePlanner<'_> {
    /// Returns the coordinators, then the workers.
    pub(crate) fn plan_service_nodes(&mut self) -> Result<Vec<Node>> {
        let (coordinator_count, worker_count) = (self.layout.coordinator_count, self.layout.worker_count);
        let mut nodes = Vec::new();
        for (role, name, count) in
            [(Role::Coordinator, "coordinator", coordinator_count), (Role::Worker, "worker", worker_count)]
        {
            for number in 1..=count {
                let id = format!("{name}{number}");
                let mut node = self.create_node(role, name, &id, self.directory.join(&id));
                node.rpc_address = Some(self.layout.reserve_address(format!("{id}.rpc"))?.to_string());
                nodes.push(node);
            }
        }
        let coordinators = nodes.iter().filter(|node| node.role == Role::Coordinator);
        let peers = coordinators.filter_map(|node| node.rpc_address.clone()).collect::<Vec<_>>().join(",");
        let core_count = self.options.service_cores.map_or_else(get_core_count, usize::from);
        let hot_cache_mib = self.layout.cache_mib / 12.0;
        for node in &mut nodes {
            if self.options.service_cores.is_some() {
                node.command.splice(..0, ["taskset".into(), "--cpu-list".into(), list_last_cores(core_count)?]);
            }
            let http_address = self.layout.reserve_address(format!("{}.http", node.id))?;
            let rpc_address = node.rpc_address.clone().unwrap_or_default();
            node.add_option("data-directory", node.data_directory.clone().display());
            node.add_option("certificate-directory", self.directory.join(CERTIFICATE_DIRECTORY_NAME).display());
            self.options.tuning.iter().for_each(|assignment| node.add_option("tuning", assignment));
            if self.options.injects_faults {
                node.add_option("fault-file", node.get_fault_path().display());
            }
            if node.role == Role::Coordinator {
                node.url = format!("{}://{http_address}", self.configure_tls(node));
                node.add_option("listen", http_address);
                node.add_option("rpc-listen", rpc_address);
                node.add_option("peers", &peers);
                node.add_option("hot-cache-mib", hot_cache_mib / f64::from(coordinator_count));
                node.add_option("admin-token-file", self.directory.join(ADMIN_TOKEN_FILE_NAME).display());
                node.add_option("runtime-threads", (core_count / 6).max(2));
                node.command.extend_from_slice(&self.options.coordinator_arguments);
            } else {
                let core_share = core_count.div_ceil(worker_count.into());
                node.url = format!("http://{http_address}");
                node.add_option("listen", rpc_address);
                node.add_option("probe-listen", http_address);
                node.add_option("coordinators", &peers);
                node.add_option("cache-mib", (self.layout.cache_mib - hot_cache_mib) / f64::from(worker_count));
                node.add_option("decode-threads", core_share);
                node.add_option("runtime-threads", core_share.max(2));
                node.command.extend_from_slice(&self.options.worker_arguments);
            }
        }
        Ok(nodes)
    }

    pub(crate) fn plan_site(
        &mut self,
        federation_directory: &Path,
        site: &FederationSite,
        site_count: usize,
    ) -> Result<Node> {
        let mut node = self.create_node(Role::Site, "site", &site.id, federation_directory.join(&site.directory));
        let address = self.layout.reserve_address(format!("site.{}.http", site.id))?;
        let control_address = self.layout.reserve_address(format!("site.{}.control", site.id))?;
        node.url = format!("{}://{address}/", self.configure_tls(&mut node));
        node.control_url = Some(format!("http://{control_address}"));
        node.add_option("directory", node.data_directory.clone().display());
        node.command.extend(site.is_computed.then(|| "--computed".to_owned()));
        node.add_option("listen", address);
        node.add_option("control-listen", control_address);
        node.add_option("max-concurrent-reads", site.max_concurrent_reads);
        node.add_option("max-read-duration-s", site.max_read_duration_s);
        node.add_option("latency-median-ms", site.latency_median_ms);
        node.add_option("latency-p99-ms", site.latency_p99_ms);
        node.add_option("stall-probability", site.stall_probability);
        node.add_option("stall-ms", site.stall_ms);
        if let Some(bandwidth_mbit_s) = site.bandwidth_mbit_s {
            node.add_option("bandwidth-mbit-s", bandwidth_mbit_s);
        }
        // One thread sends several Gbit/s.
        let thread_count = if site.bandwidth_mbit_s.is_some_and(|bandwidth| bandwidth <= 2000.0) { 1 } else { 4 };
        node.add_option("runtime-threads", get_core_count().div_ceil(site_count).min(thread_count));
        Ok(node)
    }

    fn create_node(&self, role: Role, subcommand: &str, id: &str, data_directory: PathBuf) -> Node {
        Node {
            role,
            id: id.into(),
            url: String::new(),
            rpc_address: None,
            control_url: None,
            pid: 0,
            data_directory,
            log_path: self.directory.join(LOG_DIRECTORY_NAME).join(format!("{id}.log")),
            command: vec![self.executable.display().to_string(), subcommand.into()],
        }
    }

    /// Adds the HTTPS options if the cluster uses them, and returns the URL scheme.
    fn configure_tls(&self, node: &mut Node) -> &'static str {
        if !self.layout.uses_tls {
            return "http";
        }
        let certificate_directory = self.directory.join(CERTIFICATE_DIRECTORY_NAME);
        node.add_option("tls-certificate", certificate_directory.join("server.pem").display());
        node.add_option("tls-key", certificate_directory.join("server.key").display());
        "https"
    }
}
