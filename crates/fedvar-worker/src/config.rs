//! The worker's command-line options.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;

#[derive(Clone, Debug, clap::Args)]
pub struct WorkerConfig {
    /// The address for calls from coordinators. Off loopback it requires --certificate-directory.
    #[arg(long, default_value = "127.0.0.1:7201", value_name = "IP:PORT")]
    pub listen: SocketAddr,
    /// The address at which coordinators reach --listen [default: --listen].
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// The rack, zone or region whose workers can fail together. Each site's readers are spread over the domains
    /// [default: the host of --advertise].
    #[arg(long, value_name = "NAME")]
    pub failure_domain: Option<String>,
    /// The address of the HTTP routes /healthz and /readyz, which need no token [default: none].
    #[arg(long, value_name = "IP:PORT")]
    pub probe_listen: Option<SocketAddr>,
    /// The RPC addresses of the coordinators.
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...")]
    pub coordinators: Vec<String>,
    /// The directory for copies of reference sequences. It never holds a member's data.
    #[arg(long, value_name = "DIRECTORY")]
    pub data_directory: PathBuf,
    /// The memory for indexes and decoded data, in MiB.
    #[arg(long, default_value_t = 1024.0, value_name = "MIB", value_parser = parse_cache_size)]
    pub cache_mib: f64,
    /// The number of decoding threads for each of the three work classes [default: the number of cores].
    #[arg(long, value_name = "COUNT")]
    pub decode_threads: Option<NonZeroUsize>,
    /// The directory with ca.pem, node.pem and node.key, for mutual TLS between nodes.
    #[arg(long, value_name = "DIRECTORY")]
    pub certificate_directory: Option<PathBuf>,
    /// The directory of the programs that a site can name as the source of a secret [default: none can run].
    #[arg(long, value_name = "DIRECTORY")]
    pub credential_command_directory: Option<PathBuf>,
}

impl WorkerConfig {
    pub(crate) fn get_cache_size(&self) -> u64 {
        (self.cache_mib * f64::from(1 << 20)) as u64
    }

    pub(crate) fn get_decode_thread_count(&self) -> usize {
        self.decode_threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from)
    }
}

fn parse_cache_size(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|size| (0.0..=1e9).contains(size)).ok_or("expected a number from 0 to 1000000000")
}
