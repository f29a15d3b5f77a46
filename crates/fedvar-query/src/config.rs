//! The query engine's command-line options.

/// The limits that one coordinator applies to each user.
#[derive(Clone, Debug, clap::Args)]
pub struct QueryConfig {
    /// The variants and regions that one user can query in an hour at this coordinator.
    #[arg(long, default_value_t = Self::default().user_variants_per_hour)]
    pub user_variants_per_hour: u64,
    /// The rows that one user's `records` queries can produce in an hour at this coordinator.
    #[arg(long, default_value_t = Self::default().user_rows_per_hour)]
    pub user_rows_per_hour: u64,
}

impl Default for QueryConfig {
    fn default() -> Self {
        Self { user_variants_per_hour: 2_000_000, user_rows_per_hour: 200_000_000 }
    }
}
