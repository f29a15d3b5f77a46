//! The site's command-line options.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use tokio_rustls::TlsAcceptor;

use crate::Behavior;

#[derive(Clone, Debug, clap::Args)]
pub struct SiteConfig {
    /// The address that serves the files.
    #[arg(long, default_value = "127.0.0.1:9001", value_name = "IP:PORT")]
    pub listen: SocketAddr,
    /// A loopback address that serves /counters, /behavior and /fault, outside the cap.
    #[arg(long, value_name = "IP:PORT")]
    pub control_listen: Option<SocketAddr>,
    /// A PEM file with a certificate chain. The site then serves HTTPS.
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_certificate: Option<PathBuf>,
    /// A PEM file with the private key of --tls-certificate.
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    pub tls_key: Option<PathBuf>,
    /// A file with the bearer token that every request must carry.
    #[arg(long, value_name = "FILE")]
    pub token_file: Option<PathBuf>,
    #[command(flatten)]
    pub behavior: Behavior,
}

/// Plain HTTP on a free loopback port, without a control endpoint.
impl From<Behavior> for SiteConfig {
    fn from(behavior: Behavior) -> Self {
        let listen = ([127, 0, 0, 1], 0).into();
        Self { listen, control_listen: None, tls_certificate: None, tls_key: None, token_file: None, behavior }
    }
}

impl SiteConfig {
    pub(crate) fn load_tls_acceptor(&self) -> Result<Option<TlsAcceptor>> {
        let (Some(certificate_path), Some(key_path)) = (&self.tls_certificate, &self.tls_key) else { return Ok(None) };
        Ok(Some(fedvar_rpc::load_https_acceptor(certificate_path, key_path)?))
    }

    /// Returns the expected value of the `Authorization` header.
    pub(crate) fn load_authorization(&self) -> Result<Option<String>> {
        let Some(path) = &self.token_file else { return Ok(None) };
        let token =
            std::fs::read_to_string(path).with_context(|| format!("cannot read token_file {}", path.display()))?;
        Ok(Some(format!("Bearer {}", token.trim())))
    }
}
