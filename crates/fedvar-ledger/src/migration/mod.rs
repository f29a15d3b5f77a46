//! Opens the stores of format 1, whose values are in postcard.
//!
//! Each value is decoded with a frozen copy of its type and encoded with its field names, which
//! the current type then reads. A new field therefore needs only `#[serde(default)]`.

pub(crate) mod catalog_1;
pub(crate) mod ledger_1;
pub(crate) mod log_rewrite;
pub(crate) mod queries;
pub(crate) mod replay;

use std::io;

use bytes::Bytes;
use fedvar_protocol::catalog::CatalogChange;
use fedvar_protocol::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::queries::{Format1Query, Format1State};
use crate::disk::{
    ALL_KEYS, Batch, Store, Table, create_corruption_error, create_metadata_write, decode_value, encode_value,
};
use crate::raft::{LogId, Vote};

const FORMAT_KEY: &[u8] = b"format_version";
/// In the log store, from the migration of the log until that of the state is durable.
const PENDING_STATE_KEY: &[u8] = b"state_needs_migration";

/// Decodes a catalog change of either format. Changes are not migrated, because their digests identify them.
pub(crate) fn decode_change(bytes: &[u8]) -> io::Result<CatalogChange> {
    // Postcard starts with the index of the variant, and MessagePack with the marker of a map.
    match bytes.first() {
        Some(..0x80) => codec::upgrade::<catalog_1::CatalogChange, _>(bytes).map_err(create_corruption_error),
        _ => decode_value(bytes),
    }
}

/// The converted values of one store, which are written atomically.
struct Conversion<'a> {
    store: &'a dyn Store,
    batch: Batch,
}

impl<'a> Conversion<'a> {
    fn new(store: &'a dyn Store) -> Self {
        Self { store, batch: vec![create_metadata_write(FORMAT_KEY, &2)] }
    }

    fn convert_value<T: Serialize + DeserializeOwned>(
        &mut self,
        table: Table,
        (key, value): (Bytes, Bytes),
    ) -> io::Result<()> {
        let value: T = codec::decode(&value).map_err(create_corruption_error)?;
        self.batch.push((table, key, Some(encode_value(&value))));
        Ok(())
    }

    fn convert_metadata<T: Serialize + DeserializeOwned>(&mut self, key: &'static str) -> io::Result<()> {
        let value = self.store.get(Table::Metadata, key.as_bytes())?;
        value.map_or(Ok(()), |value| self.convert_value::<T>(Table::Metadata, (key.into(), value)))
    }

    fn convert_table<T: Serialize + DeserializeOwned>(&mut self, table: Table) -> io::Result<()> {
        self.store.scan(table, ALL_KEYS).try_for_each(|entry| self.convert_value::<T>(table, entry?))
    }

    fn commit(self) -> io::Result<()> {
        self.store.write(self.batch)?;
        self.store.sync()
    }
}

/// Converts a log of format 1. From then on, the previous release refuses the directory.
pub(crate) fn migrate_log(log: &dyn Store) -> io::Result<()> {
    if log.get(Table::Metadata, FORMAT_KEY)?.as_deref() != Some(&[1]) {
        return Ok(());
    }
    tracing::info!("migrating the ledger from format version 1");
    let mut conversion = Conversion::new(log);
    conversion.convert_metadata::<u64>("cluster_id")?;
    conversion.convert_metadata::<u64>("state_generation")?;
    conversion.convert_metadata::<Vote>("vote")?;
    conversion.convert_metadata::<LogId>("purged")?;
    conversion.convert_table::<ledger_1::Entry>(Table::Log)?;
    conversion
        .batch
        .extend([PENDING_STATE_KEY, log_rewrite::FORMAT_1_RESULTS_KEY].map(|key| create_metadata_write(key, &true)));
    conversion.commit()
}

/// Converts the state of a log that [`migrate_log`] has converted.
pub(crate) fn migrate_state(log: &dyn Store, state: &dyn Store) -> io::Result<()> {
    if log.get(Table::Metadata, PENDING_STATE_KEY)?.is_none() {
        return Ok(());
    }
    if state.get(Table::Metadata, FORMAT_KEY)?.is_none() && state.get(Table::Metadata, b"progress")?.is_some() {
        let mut conversion = Conversion::new(state);
        conversion.convert_metadata::<ledger_1::Progress>("progress")?;
        conversion.convert_metadata::<ledger_1::Registry>("registry")?;
        conversion.convert_metadata::<ledger_1::StoredGrants>("grants")?;
        conversion.convert_metadata::<ledger_1::RetentionCursors>("retention")?;
        conversion.convert_table::<ledger_1::CatalogRow>(Table::Catalog)?;
        conversion.convert_table::<u64>(Table::CatalogRequests)?;
        conversion.commit()?;
    }
    state.sync()?;
    log.write(vec![(Table::Metadata, PENDING_STATE_KEY.into(), None)])?;
    log.sync()
}
