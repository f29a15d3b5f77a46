//! The coordinator's command-line options.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use fedvar_ledger::LedgerConfig;
use fedvar_protocol::network::is_secure_url;
use fedvar_query::QueryConfig;
use url::Url;

use crate::auth::OidcConfig;

/// The environment variable that holds the first admin token if no file is named.
pub const ADMIN_TOKEN_VARIABLE: &str = "FEDVAR_ADMIN_TOKEN";

fn parse_webhook_url(text: &str) -> anyhow::Result<Url> {
    let url = Url::parse(text)?;
    anyhow::ensure!(is_secure_url(&url), "off loopback, the URL must use https");
    Ok(url)
}

#[derive(Clone, Debug, clap::Args)]
pub struct CoordinatorConfig {
    /// The address of the HTTP API. Off loopback it requires --tls-certificate.
    #[arg(long, default_value = "127.0.0.1:7001", value_name = "IP:PORT")]
    pub listen: SocketAddr,
    /// The address for calls from other nodes. Off loopback it requires --certificate-directory.
    #[arg(long, default_value = "127.0.0.1:7101", value_name = "IP:PORT")]
    pub rpc_listen: SocketAddr,
    /// The address at which other nodes reach --rpc-listen, as --peers spells it [default: --rpc-listen].
    #[arg(long, value_name = "HOST:PORT")]
    pub rpc_address: Option<String>,
    /// The directory for the catalog, the queries and their results.
    #[arg(long, value_name = "DIRECTORY")]
    pub data_directory: PathBuf,
    /// Converts --data-directory into the only voter of a new cluster, and exits. Use it after a majority is lost.
    #[arg(long)]
    pub force_new_cluster: bool,
    /// Lets --force-new-cluster convert the directory of a non-voter, which has no results and no audit log.
    #[arg(long, requires = "force_new_cluster")]
    pub allow_non_voter: bool,
    /// A file with the first admin token. Without the option, FEDVAR_ADMIN_TOKEN is used if it is set.
    #[arg(long, value_name = "FILE")]
    pub admin_token_file: Option<PathBuf>,
    /// A file with a monitor token that also works without a quorum. Without the option, FEDVAR_MONITOR_TOKEN is used.
    #[arg(long, value_name = "FILE")]
    pub monitor_token_file: Option<PathBuf>,
    /// The directory with ca.pem, node.pem and node.key, for mutual TLS between nodes.
    #[arg(long, value_name = "DIRECTORY")]
    pub certificate_directory: Option<PathBuf>,
    /// A PEM file with the certificate chain of the HTTP API, which then serves HTTPS.
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_certificate: Option<PathBuf>,
    /// A PEM file with the private key of --tls-certificate.
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    pub tls_key: Option<PathBuf>,
    /// The most client connections. At the limit, a new one replaces the one that has been idle for the longest.
    #[arg(long, default_value = "10000", value_name = "COUNT")]
    pub max_connections: NonZeroUsize,
    /// Gets a JSON POST with the ID and the owner of each event of a watch. Give every coordinator the same URL.
    #[arg(long, value_name = "URL", value_parser = parse_webhook_url)]
    pub watch_webhook_url: Option<Url>,
    #[command(flatten)]
    pub oidc: OidcConfig,
    #[command(flatten)]
    pub ledger: LedgerConfig,
    #[command(flatten)]
    pub query: QueryConfig,
    #[command(flatten)]
    pub beacon: fedvar_beacon::Beacon,
}
