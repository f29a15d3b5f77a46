//! Reads PEM files.

use std::path::Path;
use std::sync::Arc;

use fedvar_process::record_certificate_expiry;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use tokio_rustls::TlsAcceptor;
use x509_parser::parse_x509_certificate;

use super::CertificateError;

/// Runs `operation` on `path` and names the path in its error.
pub(super) fn access_file<T, E: ToString>(
    path: &Path,
    operation: impl FnOnce(&Path) -> Result<T, E>,
) -> Result<T, CertificateError> {
    operation(path).map_err(|error| CertificateError::File { path: path.into(), cause: error.to_string() })
}

/// The certificates of one file. Each list has one entry for each certificate.
#[derive(Default)]
pub(super) struct CertificateFile {
    pub certificates: Vec<CertificateDer<'static>>,
    pub public_keys: Vec<Vec<u8>>,
    expiry_times_s: Vec<i64>,
}

impl CertificateFile {
    /// Fails unless `path` holds at least one certificate.
    pub fn read(path: &Path) -> Result<Self, CertificateError> {
        access_file::<_, Box<dyn std::error::Error>>(path, |path| {
            let mut file = Self::default();
            for certificate in CertificateDer::pem_file_iter(path)? {
                let certificate = certificate?;
                let (_, fields) = parse_x509_certificate(&certificate)?;
                file.public_keys.push(fields.public_key().raw.to_vec());
                file.expiry_times_s.push(fields.validity().not_after.timestamp());
                file.certificates.push(certificate);
            }
            if file.certificates.is_empty() { Err("it holds no PEM certificate".into()) } else { Ok(file) }
        })
    }

    /// Publishes the earliest expiry in the file as a metric with the label `name`.
    pub fn record_expiry(&self, name: &'static str) {
        if let Some(&time_s) = self.expiry_times_s.iter().min() {
            record_certificate_expiry(name, time_s);
        }
    }
}

pub(super) fn read_private_key(path: &Path) -> Result<PrivateKeyDer<'static>, CertificateError> {
    access_file(path, |path| PrivateKeyDer::from_pem_file(path))
}

/// Returns the acceptor of an HTTPS server, from PEM files with its certificate chain and its key.
pub fn load_https_acceptor(certificate_path: &Path, key_path: &Path) -> Result<TlsAcceptor, CertificateError> {
    let chain = CertificateFile::read(certificate_path)?;
    access_file(certificate_path, |_| match chain.expiry_times_s[0] > UnixTime::now().as_secs() as i64 {
        true => Ok(()),
        false => Err("its certificate has expired"),
    })?;
    let config = ServerConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain.certificates.clone(), read_private_key(key_path)?)?;
    chain.record_expiry("server");
    Ok(Arc::new(config).into())
}
