//! The ledger's command-line options.

use crate::WallClock;

/// The options of one coordinator's ledger.
#[derive(Clone, Debug, clap::Args)]
pub struct LedgerConfig {
    /// RPC addresses of the cluster's first coordinators, separated by commas.
    ///
    /// A cluster is created when this list includes this node and every listed node is empty.
    /// A node that is not listed waits until `fedvar admin coordinator add` names it.
    /// The only voter of a cluster waits for every listed node at its start.
    /// Without the option, this node is a cluster by itself.
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT")]
    pub peers: Vec<String>,
    /// How long finished queries stay readable, in seconds.
    #[arg(long, default_value_t = Self::default().retention_s)]
    pub retention_s: u64,
    /// How long audit records are kept, in days.
    #[arg(long, default_value_t = Self::default().audit_retention_days)]
    pub audit_retention_days: u64,
    /// The size of retained queries and results above which new queries are refused, in MiB.
    #[arg(long, default_value_t = Self::default().query_quota_mib)]
    pub query_quota_mib: u64,
    /// The free disk space below which new queries are refused, in MiB.
    #[arg(long, default_value_t = Self::default().min_free_disk_mib)]
    pub min_free_disk_mib: u64,
    /// The size of the log that is kept for lagging coordinators, in KiB. One that lags further receives a snapshot.
    #[arg(long, default_value_t = Self::default().retained_log_kib)]
    pub retained_log_kib: u64,
    #[arg(skip)]
    pub wall_clock: WallClock,
}

impl Default for LedgerConfig {
    fn default() -> Self {
        Self {
            peers: Vec::new(),
            retention_s: 72 * 3600,
            audit_retention_days: 400,
            query_quota_mib: 512 * 1024,
            min_free_disk_mib: 256,
            retained_log_kib: 16 << 10,
            wall_clock: WallClock::default(),
        }
    }
}
