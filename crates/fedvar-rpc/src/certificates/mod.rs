//! The cluster's certificates.
//!
//! A certificate directory holds `ca.pem`, `node.pem` and `node.key`, and optionally `revoked.pem`. `ca.key` is
//! needed only to issue certificates. `server.pem` and `server.key` serve HTTPS and cannot call a node.

mod authority;
mod files;
mod node_tls;

use std::path::PathBuf;

pub use authority::{CertificateAuthority, DEFAULT_VALID_DAY_COUNT, Identity, create_cluster_certificates};
pub use files::load_https_acceptor;
pub(crate) use node_tls::NodeTls;

/// The name in every node certificate. Nodes trust the authority, whatever their addresses are.
const NODE_NAME: &str = "node.fedvar.invalid";

#[derive(Debug, thiserror::Error)]
pub enum CertificateError {
    #[error("cannot use {path}: {cause}")]
    File { path: PathBuf, cause: String },
    #[error("cannot create a certificate: {0}")]
    Generate(#[from] rcgen::Error),
    #[error("invalid certificate or key: {0}")]
    Tls(#[from] rustls::Error),
    #[error("invalid cluster certificate authority: {0}")]
    Authority(#[from] rustls::server::VerifierBuilderError),
}
