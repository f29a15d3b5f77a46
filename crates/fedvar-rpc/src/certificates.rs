//! The cluster's certificate authority, and the TLS configuration of a node.
//!
//! A certificate directory holds `ca.pem`, `node.pem` and `node.key`. `ca.key` is needed only to
//! issue certificates. `server.pem` and `server.key` serve HTTPS and cannot call a node.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::TlsAcceptor;

/// The name in every node certificate. Nodes trust the authority, whatever their addresses are.
pub(crate) const NODE_NAME: &str = "node.fedvar.invalid";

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

/// Runs `operation` on `path` and names the path in its error.
fn access_file<T, E: ToString>(
    path: PathBuf,
    operation: impl FnOnce(&Path) -> Result<T, E>,
) -> Result<T, CertificateError> {
    operation(&path).map_err(|error| CertificateError::File { path, cause: error.to_string() })
}

/// A certificate and its private key.
pub struct Identity {
    pub certificate_pem: String,
    pub key_pem: String,
}

impl Identity {
    /// Creates `NAME.pem` and `NAME.key`, which only the owner can read. Existing files are an error.
    pub fn write_files(&self, directory: &Path, name: &str) -> Result<(), CertificateError> {
        access_file(directory.to_owned(), |path| fs::create_dir_all(path))?;
        for (extension, mode, text) in [("key", 0o600, &self.key_pem), ("pem", 0o644, &self.certificate_pem)] {
            access_file(directory.join(format!("{name}.{extension}")), |path| {
                let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?;
                file.write_all(text.as_bytes())?;
                file.sync_all()
            })?;
        }
        Ok(())
    }
}

pub struct CertificateAuthority {
    issuer: Issuer<'static, KeyPair>,
    pub identity: Identity,
}

impl CertificateAuthority {
    pub fn generate() -> Result<Self, CertificateError> {
        let key = KeyPair::generate()?;
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, "fedvar cluster authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let identity = Identity { certificate_pem: parameters.self_signed(&key)?.pem(), key_pem: key.serialize_pem() };
        Ok(Self { issuer: Issuer::new(parameters, key), identity })
    }

    pub fn issue_node_identity(&self) -> Result<Identity, CertificateError> {
        self.issue_identity(
            &[NODE_NAME.into()],
            &[ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth],
        )
    }

    /// Issues a certificate that serves HTTPS for the DNS names and IP addresses in `hosts`.
    pub fn issue_server_identity(&self, hosts: &[String]) -> Result<Identity, CertificateError> {
        self.issue_identity(hosts, &[ExtendedKeyUsagePurpose::ServerAuth])
    }

    fn issue_identity(
        &self,
        hosts: &[String],
        usages: &[ExtendedKeyUsagePurpose],
    ) -> Result<Identity, CertificateError> {
        let key = KeyPair::generate()?;
        let mut parameters = CertificateParams::new(hosts)?;
        parameters.distinguished_name.push(DnType::CommonName, "fedvar");
        parameters.extended_key_usages = usages.to_vec();
        parameters.use_authority_key_identifier_extension = true;
        Ok(Identity { certificate_pem: parameters.signed_by(&key, &self.issuer)?.pem(), key_pem: key.serialize_pem() })
    }
}

/// Writes a new authority, a node certificate and an HTTPS certificate for `hosts` to `directory`.
pub fn create_cluster_certificates(directory: &Path, hosts: &[String]) -> Result<(), CertificateError> {
    let authority = CertificateAuthority::generate()?;
    let (node, server) = (authority.issue_node_identity()?, authority.issue_server_identity(hosts)?);
    authority.identity.write_files(directory, "ca")?;
    node.write_files(directory, "node")?;
    server.write_files(directory, "server")
}

fn read_certificates(path: PathBuf) -> Result<Vec<CertificateDer<'static>>, CertificateError> {
    access_file(path, |path| CertificateDer::pem_file_iter(path)?.collect())
}

/// Returns the acceptor of an HTTPS server, from PEM files with its certificate chain and its key.
pub fn load_https_acceptor(certificate_path: &Path, key_path: &Path) -> Result<TlsAcceptor, CertificateError> {
    let key = access_file(key_path.into(), |path| PrivateKeyDer::from_pem_file(path))?;
    let config = ServerConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(read_certificates(certificate_path.into())?, key)?;
    Ok(Arc::new(config).into())
}

pub(crate) fn load_tls_configuration(directory: &Path) -> Result<(ClientConfig, ServerConfig), CertificateError> {
    let mut roots = RootCertStore::empty();
    read_certificates(directory.join("ca.pem"))?.into_iter().try_for_each(|certificate| roots.add(certificate))?;
    let chain = read_certificates(directory.join("node.pem"))?;
    let key = access_file(directory.join("node.key"), |path| PrivateKeyDer::from_pem_file(path))?;

    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let versions = [&rustls::version::TLS13];
    let verifier = WebPkiClientVerifier::builder_with_provider(Arc::new(roots.clone()), provider.clone()).build()?;
    let client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&versions)?
        .with_root_certificates(roots)
        .with_client_auth_cert(chain.clone(), key.clone_key())?;
    let server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&versions)?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain, key)?;
    Ok((client, server))
}
