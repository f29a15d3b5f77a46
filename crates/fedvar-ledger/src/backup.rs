//! The catalog's backup: a magic, the format version, a BLAKE3 hash and the changes that rebuild it.

use std::io::{self, Write};

use bytes::Bytes;
use fedvar_protocol::catalog::{BackupIdentity, Catalog, CatalogChange};
use fedvar_protocol::{Digest, Name, codec};
use serde::{Deserialize, Serialize};

use crate::migration::catalog_1;
use crate::{LedgerError, LedgerResult};

const MAGIC: &[u8] = b"fedvar catalog\n";
/// Versions 2 to 4 have one encoding. Each has fields that the releases of the previous one would silently drop.
pub(crate) const FORMAT_VERSION: u32 = 4;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Backup {
    pub changes: Vec<CatalogChange>,
    /// The keys and the encoded values of the records that are as durable as the catalog.
    #[serde(default)]
    pub records: Vec<(Bytes, Bytes)>,
    /// The ID and the incarnation of each site whose erasure is unfinished, so that `records` can have its data.
    #[serde(default)]
    pub erased_sites: Vec<(Name, u64)>,
    pub ledger_time_ms: u64,
    /// The time until which the backup has the audit log, or 0 if it has none.
    pub audit_end_unix_ms: u64,
    /// The hash in the header of a decoded backup.
    #[serde(skip)]
    pub digest: Digest,
}

impl Backup {
    /// Holds everything but the unfinished registrations, and the hashes of the names that withdrew from removed datasets.
    pub fn new(catalog: &Catalog) -> Self {
        let Catalog {
            version: _,
            registrations: _,
            url_reservations: _,
            former_withdrawals: _,
            recent_deletions: _,
            site_or_recovery_version: _,
            is_recovery_pending: _,
            restore: _,
            sites,
            assemblies,
            datasets,
            dataset_files,
            tokens,
            user_removal_times_ms,
            secret_origins,
            columns,
        } = catalog.clone();
        let datasets = datasets.into_values().zip(dataset_files.into_values());
        let changes = (sites.into_values().map(CatalogChange::PutSite))
            .chain(assemblies.into_values().map(CatalogChange::PutAssembly))
            .chain(columns.into_iter().map(|(name, declaration)| CatalogChange::PutColumn(name, declaration)))
            .chain(datasets.map(|(dataset, files)| CatalogChange::PutDataset(dataset, files)))
            .chain(tokens.into_iter().map(|(digest, token)| CatalogChange::PutToken(digest, token)))
            .chain(user_removal_times_ms.into_iter().map(|(user, time_ms)| CatalogChange::RemoveUser(user, time_ms)))
            .chain(
                secret_origins.into_iter().map(|(source, origins)| CatalogChange::PutSecretOrigins(source, origins)),
            );
        Self { changes: changes.collect(), ..Default::default() }
    }

    pub fn get_identity(&self) -> BackupIdentity {
        let Self { digest, ledger_time_ms, audit_end_unix_ms, .. } = *self;
        BackupIdentity { digest, ledger_time_ms, audit_end_unix_ms }
    }

    /// Encodes the body twice, because its hash comes first and it can take gigabytes.
    pub fn write_to(&self, mut output: impl Write) -> io::Result<()> {
        let mut hasher = blake3::Hasher::new();
        codec::write_named(&mut hasher, self)?;
        output.write_all(&[MAGIC, &FORMAT_VERSION.to_be_bytes(), hasher.finalize().as_bytes()].concat())?;
        codec::write_named(output, self)
    }

    pub fn decode(backup: &[u8]) -> LedgerResult<Self> {
        let refuse = |reason: &str| LedgerError::InvalidRequest(format!("invalid catalog backup: {reason}"));
        let rest = backup.strip_prefix(MAGIC).ok_or_else(|| refuse("it was not written by `fedvar admin backup`"))?;
        let (version, rest) = rest.split_first_chunk().ok_or_else(|| refuse("it is truncated"))?;
        let body = rest.split_first_chunk::<32>().filter(|(digest, body)| blake3::hash(body) == **digest);
        let decoded = match (u32::from_be_bytes(*version), body) {
            (1, Some((&digest, body))) => codec::upgrade::<Vec<catalog_1::CatalogChange>, _>(body)
                .map(|changes| Self { changes, digest, ..Default::default() }),
            (2..=FORMAT_VERSION, Some((&digest, body))) => {
                codec::decode_named(body).map(|backup| Self { digest, ..backup })
            }
            (1..=FORMAT_VERSION, None) => {
                return Err(refuse("its checksum does not match, so it is truncated or damaged"));
            }
            (version, _) => {
                return Err(refuse(&format!(
                    "it has format version {version}, and this program reads 1 to {FORMAT_VERSION}"
                )));
            }
        };
        decoded.map_err(|error| refuse(&error.to_string()))
    }
}
