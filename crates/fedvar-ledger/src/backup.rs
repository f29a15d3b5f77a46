//! The catalog's backup file: a magic, the format version, a BLAKE3 hash and the changes that rebuild it.

use fedvar_protocol::catalog::{Catalog, CatalogChange};
use fedvar_protocol::codec;

use crate::migration::catalog_1;
use crate::stores::FORMAT_VERSION;
use crate::{LedgerError, LedgerResult};

const MAGIC: &[u8] = b"fedvar catalog\n";

/// Encodes everything but the unfinished registrations.
pub fn encode_backup(catalog: &Catalog) -> Vec<u8> {
    let Catalog { sites, assemblies, datasets, dataset_files, tokens, .. } = catalog.clone();
    let datasets = datasets.into_values().zip(dataset_files.into_values());
    let changes: Vec<_> = (sites.into_values().map(CatalogChange::PutSite))
        .chain(assemblies.into_values().map(CatalogChange::PutAssembly))
        .chain(datasets.map(|(dataset, files)| CatalogChange::PutDataset(dataset, files)))
        .chain(tokens.into_iter().map(|(digest, token)| CatalogChange::PutToken(digest, token)))
        .collect();
    let body = codec::encode_named(&changes);
    [MAGIC, &FORMAT_VERSION.to_be_bytes(), blake3::hash(&body).as_bytes(), &body].concat()
}

/// Returns the changes that rebuild the catalog of `backup`.
pub fn decode_backup(backup: &[u8]) -> LedgerResult<Vec<CatalogChange>> {
    let refuse = |reason: &str| LedgerError::InvalidRequest(format!("invalid catalog backup: {reason}"));
    let rest = backup.strip_prefix(MAGIC).ok_or_else(|| refuse("it was not written by `fedvar admin backup`"))?;
    let (version, rest) = rest.split_first_chunk().ok_or_else(|| refuse("it is truncated"))?;
    let version = u32::from_be_bytes(*version);
    if !(1..=FORMAT_VERSION).contains(&version) {
        return Err(refuse(&format!("it has format version {version}, and this program reads {FORMAT_VERSION}")));
    }
    match rest.split_first_chunk::<32>() {
        Some((digest, body)) if blake3::hash(body) == *digest => {
            let changes = match version {
                1 => codec::upgrade::<Vec<catalog_1::CatalogChange>, _>(body),
                _ => codec::decode_named(body),
            };
            changes.map_err(|error| refuse(&error.to_string()))
        }
        _ => Err(refuse("its checksum does not match, so it is truncated or damaged")),
    }
}
