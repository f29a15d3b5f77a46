//! Issues certificates.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use rcgen::ExtendedKeyUsagePurpose::{self, ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose, PublicKeyData};

use super::files::{CertificateFile, access_file};
use super::{CertificateError, NODE_NAME};

/// Apple's TLS clients refuse a server certificate that is valid for more than 825 days.
pub const DEFAULT_VALID_DAY_COUNT: u16 = 730;
const AUTHORITY_VALID_DAY_COUNT: u16 = 3650;
const DAY: Duration = Duration::from_hours(24);

/// A certificate and its private key.
pub struct Identity {
    pub certificate_pem: String,
    pub key_pem: String,
}

impl Identity {
    /// Creates `NAME.pem`, and `NAME.key`, which only the owner can read. Existing files are an error.
    fn write_files(&self, directory: &Path, name: &str) -> Result<(), CertificateError> {
        create_file(directory, &format!("{name}.key"), 0o600, &self.key_pem)?;
        create_file(directory, &format!("{name}.pem"), 0o644, &self.certificate_pem)
    }
}

fn create_file(directory: &Path, name: &str, mode: u32, text: &str) -> Result<(), CertificateError> {
    access_file(&directory.join(name), |path| {
        let new_directories: Vec<_> =
            directory.ancestors().take_while(|path| !path.as_os_str().is_empty() && !path.exists()).collect();
        fs::create_dir_all(directory)?;
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        new_directories.into_iter().chain([path]).try_for_each(fedvar_process::sync_parent_directory)
    })
}

pub struct CertificateAuthority {
    issuer: Issuer<'static, KeyPair>,
    pub identity: Identity,
}

impl CertificateAuthority {
    pub fn generate() -> Result<Self, CertificateError> {
        let key = KeyPair::generate()?;
        // Clients select an issuer by its name, and trust two authorities during a rotation.
        let name = format!("fedvar cluster authority {}", hex::encode(&key.der_bytes()[1..5]));
        let mut parameters = build_parameters(&name, &[], AUTHORITY_VALID_DAY_COUNT)?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let identity = Identity { certificate_pem: parameters.self_signed(&key)?.pem(), key_pem: key.serialize_pem() };
        Ok(Self { issuer: Issuer::new(parameters, key), identity })
    }

    /// Reads `ca.key`, and the first certificate of `ca.pem`.
    pub fn load(directory: &Path) -> Result<Self, CertificateError> {
        let (certificate_path, key_path) = (directory.join("ca.pem"), directory.join("ca.key"));
        let certificate_pem = access_file(&certificate_path, |path| fs::read_to_string(path))?;
        let key_pem = access_file(&key_path, |path| fs::read_to_string(path))?;
        let key = access_file(&key_path, |_| KeyPair::from_pem(&key_pem))?;
        if CertificateFile::read(&certificate_path)?.public_keys[0] != key.subject_public_key_info() {
            let cause = "it is not the key of the first certificate in ca.pem".into();
            return Err(CertificateError::File { path: key_path, cause });
        }
        let issuer = Issuer::from_ca_cert_pem(&certificate_pem, key)?;
        Ok(Self { issuer, identity: Identity { certificate_pem, key_pem } })
    }

    /// Creates `ca.pem` and the certificate of the node `name` in `directory`. Unless `hosts` is empty, it also
    /// creates an HTTPS certificate for those DNS names and IP addresses.
    pub fn issue_certificates(
        &self,
        directory: &Path,
        name: &str,
        hosts: &[String],
        valid_day_count: u16,
    ) -> Result<(), CertificateError> {
        let issue_identity = |hosts: &[String], usages: &[ExtendedKeyUsagePurpose]| {
            let key = KeyPair::generate()?;
            let mut parameters = build_parameters(name, hosts, valid_day_count)?;
            parameters.extended_key_usages = usages.to_vec();
            parameters.use_authority_key_identifier_extension = true;
            let certificate_pem = parameters.signed_by(&key, &self.issuer)?.pem();
            Ok::<_, CertificateError>(Identity { certificate_pem, key_pem: key.serialize_pem() })
        };
        let node = issue_identity(&[NODE_NAME.into()], &[ServerAuth, ClientAuth])?;
        let server = (!hosts.is_empty()).then(|| issue_identity(hosts, &[ServerAuth])).transpose()?;
        create_file(directory, "ca.pem", 0o644, &self.identity.certificate_pem)?;
        node.write_files(directory, "node")?;
        server.map_or(Ok(()), |server| server.write_files(directory, "server"))
    }

    /// Creates `ca.key` in `directory`.
    pub fn write_key(&self, directory: &Path) -> Result<(), CertificateError> {
        create_file(directory, "ca.key", 0o600, &self.identity.key_pem)
    }
}

fn build_parameters(name: &str, hosts: &[String], valid_day_count: u16) -> Result<CertificateParams, rcgen::Error> {
    let mut parameters = CertificateParams::new(hosts)?;
    parameters.distinguished_name.push(DnType::CommonName, name);
    // `not_before` keeps its default of 1975, so that a node whose clock is behind still accepts its peers.
    parameters.not_after = (SystemTime::now() + DAY * valid_day_count.into()).into();
    Ok(parameters)
}

/// Writes a new authority, a node certificate and an HTTPS certificate for `hosts` to `directory`. They are
/// for a cluster on one machine, which nobody rotates, so all are valid for as long as the authority.
pub fn create_cluster_certificates(directory: &Path, hosts: &[String]) -> Result<(), CertificateError> {
    let authority = CertificateAuthority::generate()?;
    authority.issue_certificates(directory, "fedvar", hosts, AUTHORITY_VALID_DAY_COUNT)?;
    authority.write_key(directory)
}
