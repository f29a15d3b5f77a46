//! The options of a local cluster.

use std::num::NonZeroUsize;
use std::path::PathBuf;

/// An omitted count, size or `tls` keeps its value from the previous run on `directory`.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct ClusterOptions {
    /// The directory for the nodes' data and logs. A second run on it resumes the cluster.
    #[arg(long)]
    pub directory: PathBuf,
    /// The number of coordinators [default: 3].
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=9))]
    pub coordinators: Option<u16>,
    /// The number of workers [default: one for every 8 cores, at least 3].
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub workers: Option<u16>,
    /// The total size of all caches of member-derived data [default: 1024].
    #[arg(long, value_name = "MIB")]
    pub cache_mib: Option<f64>,
    /// Confines the coordinators and workers to this many of the available cores, with `taskset`.
    #[arg(long, value_name = "COUNT")]
    pub service_cores: Option<NonZeroUsize>,
    /// Serves the API and the sites over HTTPS. Nodes always use mutual TLS between themselves.
    #[arg(long)]
    pub tls: bool,
    /// Selects an alternative design at every coordinator and worker. The option can be repeated.
    #[arg(long, value_name = "SECTION.NAME=VALUE")]
    pub tuning: Vec<String>,
    /// One more argument for each coordinator, such as --coordinator-argument=--retention-s=60.
    #[arg(long = "coordinator-argument", value_name = "ARGUMENT")]
    pub coordinator_arguments: Vec<String>,
    /// One more argument for each worker.
    #[arg(long = "worker-argument", value_name = "ARGUMENT")]
    pub worker_arguments: Vec<String>,
    /// The coordinators and workers obey [`crate::Cluster::update_faults`].
    #[arg(skip)]
    pub injects_faults: bool,
}
