//! The TLS configuration for one site.

use std::error::Error;
use std::sync::{Arc, LazyLock};

use fedvar_protocol::catalog::Site;
use fedvar_protocol::site_access::ClientCertificate;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WantsClientCert, WebPkiServerVerifier, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::{CertificateError, ClientConfig, ConfigBuilder, DigitallySignedStruct, RootCertStore, SignatureScheme};

static SYSTEM_AUTHORITIES: LazyLock<Arc<RootCertStore>> = LazyLock::new(|| {
    let mut authorities = RootCertStore::empty();
    authorities.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    Arc::new(authorities)
});

pub(super) fn create_tls_config(site: &Site) -> Result<ClientConfig, String> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = ClientConfig::builder_with_provider(provider.clone());
    let builder = builder.with_safe_default_protocol_versions().map_err(|error| error.to_string())?;
    let builder = match &site.ca_file {
        None => builder.with_root_certificates(SYSTEM_AUTHORITIES.clone()),
        Some(path) => {
            let verifier = CaFileVerifier::load(path, provider);
            let verifier = verifier.map_err(|error| format!("cannot load the site's ca_file: {error}"))?;
            builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier))
        }
    };
    let config = match &site.access.client_certificate {
        None => builder.with_no_client_auth(),
        Some(files) => add_client_certificate(builder, files)
            .map_err(|error| format!("cannot load the site's client_certificate: {error}"))?,
    };
    Ok(config)
}

fn add_client_certificate(
    builder: ConfigBuilder<ClientConfig, WantsClientCert>,
    files: &ClientCertificate,
) -> Result<ClientConfig, Box<dyn Error>> {
    // The parser's error can quote a line of the key.
    let key = PrivateKeyDer::from_pem_slice(&std::fs::read(&files.key_file)?).or(Err("key_file holds no PEM key"))?;
    Ok(builder.with_client_auth_cert(read_certificates(&files.certificate_file)?, key)?)
}

fn read_certificates(path: &str) -> Result<Vec<CertificateDer<'static>>, Box<dyn Error>> {
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(&std::fs::read(path)?).flatten().collect();
    if certificates.is_empty() { Err("it holds no PEM certificate".into()) } else { Ok(certificates) }
}

/// Accepts a certificate that an authority in `ca_file` issued, or that is itself in the file.
///
/// `openssl req -x509` marks a self-signed certificate as an authority, and webpki refuses that for a server.
#[derive(Debug)]
struct CaFileVerifier {
    certificates: Vec<CertificateDer<'static>>,
    chain_verifier: Arc<WebPkiServerVerifier>,
}

impl CaFileVerifier {
    fn load(path: &str, provider: Arc<CryptoProvider>) -> Result<Self, Box<dyn Error>> {
        let (certificates, mut authorities) = (read_certificates(path)?, RootCertStore::empty());
        authorities.add_parsable_certificates(certificates.clone());
        let chain_verifier = WebPkiServerVerifier::builder_with_provider(authorities.into(), provider).build()?;
        Ok(Self { certificates, chain_verifier })
    }
}

/// Checks the validity period and the name. As in curl, the common name counts if there is no alternative name.
fn verify_listed_certificate(
    certificate: &CertificateDer<'_>,
    name: &ServerName<'_>,
    now: UnixTime,
) -> Result<(), rustls::Error> {
    let (_, fields) = x509_parser::parse_x509_certificate(certificate).or(Err(CertificateError::BadEncoding))?;
    let validity = fields.validity();
    if !(validity.not_before.timestamp()..=validity.not_after.timestamp()).contains(&(now.as_secs() as i64)) {
        return Err(CertificateError::Expired.into());
    }
    let mut common_names = fields.subject().iter_common_name().filter_map(|attribute| attribute.as_str().ok());
    if matches!(fields.subject_alternative_name(), Ok(None))
        && common_names.any(|common_name| common_name.eq_ignore_ascii_case(&name.to_str()))
    {
        return Ok(());
    }
    verify_server_name(&certificate.try_into()?, name)
}

impl ServerCertVerifier for CaFileVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if self.certificates.contains(certificate) {
            return verify_listed_certificate(certificate, name, now).map(|()| ServerCertVerified::assertion());
        }
        self.chain_verifier.verify_server_cert(certificate, intermediates, name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.chain_verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.chain_verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.chain_verifier.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn listed_certificate_needs_its_validity_period_and_its_name() {
        // It is valid from 1975 to 4096.
        let certificate = rcgen::generate_simple_self_signed(["site.test".into()]).unwrap().cert;
        for (name, year, is_valid) in [
            ("site.test", 2000, true),
            ("site.test", 1971, false),
            ("site.test", 5000, false),
            ("other.test", 2000, false),
        ] {
            let time = UnixTime::since_unix_epoch(Duration::from_hours((year - 1970) * 365 * 24));
            assert_eq!(
                verify_listed_certificate(certificate.der(), &name.try_into().unwrap(), time).is_ok(),
                is_valid,
                "{name} in {year}"
            );
        }
    }
}
