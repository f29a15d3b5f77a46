//! The query engine's command-line options.

/// The limits of one coordinator.
#[derive(Clone, Debug, clap::Args)]
pub struct QueryConfig {
    /// The variants and regions that one user can query in an hour at this coordinator.
    #[arg(long, default_value_t = Self::default().user_variants_per_hour)]
    pub user_variants_per_hour: u64,
    /// The rows that one user's `records` queries can produce in an hour at this coordinator.
    #[arg(long, default_value_t = Self::default().user_rows_per_hour)]
    pub user_rows_per_hour: u64,
    /// The alleles that one user can annotate in an hour at this coordinator.
    #[arg(long, default_value_t = Self::default().user_annotated_alleles_per_hour)]
    pub user_annotated_alleles_per_hour: u64,
    /// The memory for the merged counts of frequently queried loci. 0 sends every query to the workers.
    #[arg(long, default_value_t = Self::default().hot_cache_mib)]
    pub hot_cache_mib: f64,
    /// The cores that the process can use.
    #[arg(skip = std::thread::available_parallelism().map_or(1, usize::from))]
    pub core_count: usize,
}

impl Default for QueryConfig {
    fn default() -> Self {
        Self {
            user_variants_per_hour: 2_000_000,
            user_rows_per_hour: 200_000_000,
            user_annotated_alleles_per_hour: 100_000_000,
            hot_cache_mib: 512.0,
            core_count: 8,
        }
    }
}
