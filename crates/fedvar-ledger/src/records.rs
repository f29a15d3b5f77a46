//! Replicated keys and values that are neither in the catalog nor in memory. Each user of them has a key prefix.

use std::io;
use std::ops::Bound;

use bytes::Bytes;
use fedvar_protocol::Digest;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::command::{Command, CommandOutput};
use crate::disk::{KeyRange, Lookup, Table, View, decode_value, encode_value};
use crate::manifest::{BitSet, Verdict};
use crate::state::Transaction;
use crate::{Ledger, LedgerResult};

/// The hash of a stored value, or `None` if its key is unused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordVersion(Option<Digest>);

impl RecordVersion {
    fn new(value: Option<&[u8]>) -> Self {
        Self(value.map(|value| blake3::hash(value).into()))
    }
}

/// Writes that take effect together, and only if every expected version is current.
///
/// A proposal can be applied twice, and late. A transaction that must not be repeated therefore expects a record that
/// it changes, and that never returns to an earlier value.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecordTransaction {
    expected_versions: Vec<(Bytes, RecordVersion)>,
    writes: Vec<(Bytes, Option<Bytes>)>,
    #[serde(default)]
    pub(crate) sites: BitSet,
}

impl RecordTransaction {
    /// States that the new values have data of `sites`. The transaction is rejected if one of them is erased.
    pub fn add_sites(&mut self, sites: &BitSet) {
        self.sites.insert_all(sites);
    }

    pub(crate) fn has_removal(&self) -> bool {
        self.writes.iter().any(|(_, value)| value.is_none())
    }

    pub fn expect_version(&mut self, key: Bytes, version: RecordVersion) {
        self.expected_versions.push((key, version));
    }

    /// Returns the version that the record will have.
    pub fn put_record(&mut self, key: Bytes, value: &impl Serialize) -> RecordVersion {
        let value = encode_value(value);
        let version = RecordVersion::new(Some(&value));
        self.writes.push((key, Some(value)));
        version
    }

    pub fn remove_record(&mut self, key: Bytes) {
        self.writes.push((key, None));
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn estimate_size(&self) -> usize {
        let write_sizes = self.writes.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len));
        write_sizes.chain(self.expected_versions.iter().map(|(key, _)| key.len() + size_of::<Digest>())).sum()
    }

    pub(crate) fn apply(&self, transaction: &mut Transaction) -> io::Result<Verdict> {
        for (key, version) in &self.expected_versions {
            if RecordVersion::new(transaction.get(Table::Records, key)?.as_deref()) != *version {
                return Ok(Verdict::Rejected);
            }
        }
        for (key, value) in &self.writes {
            match value {
                Some(value) => transaction.put_bytes(Table::Records, key, value.clone()),
                None => transaction.remove(Table::Records, key),
            }
        }
        Ok(Verdict::Accepted)
    }
}

/// Writes encoded records without a condition.
impl FromIterator<(Bytes, Bytes)> for RecordTransaction {
    fn from_iter<I: IntoIterator<Item = (Bytes, Bytes)>>(records: I) -> Self {
        Self { writes: records.into_iter().map(|(key, value)| (key, Some(value))).collect(), ..Self::default() }
    }
}

pub struct Record<T> {
    pub key: Bytes,
    pub value: T,
    pub version: RecordVersion,
}

/// This node's records at one instant.
pub struct RecordSnapshot(Box<dyn View>);

impl RecordSnapshot {
    pub fn get_record<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<(Option<T>, RecordVersion)> {
        let value = self.0.get(Table::Records, key)?;
        Ok((value.as_deref().map(decode_value).transpose()?, RecordVersion::new(value.as_deref())))
    }

    /// Returns the encoded records whose keys start with `prefix` and follow `previous_key`, in order.
    pub fn scan_bytes(
        &self,
        prefix: Bytes,
        previous_key: Option<Bytes>,
    ) -> impl Iterator<Item = io::Result<(Bytes, Bytes)>> {
        let range: KeyRange = (previous_key.map_or(Bound::Included(prefix.clone()), Bound::Excluded), Bound::Unbounded);
        let has_prefix =
            move |entry: &io::Result<(Bytes, Bytes)>| !matches!(entry, Ok((key, _)) if !key.starts_with(&prefix));
        self.0.scan(Table::Records, range).take_while(has_prefix)
    }

    /// As [`Self::scan_bytes`], with each value decoded.
    pub fn scan_records<T: DeserializeOwned>(
        &self,
        prefix: Bytes,
        previous_key: Option<Bytes>,
    ) -> impl Iterator<Item = io::Result<Record<T>>> {
        self.scan_bytes(prefix, previous_key).map(|entry| {
            let (key, value) = entry?;
            Ok(Record { key, value: decode_value(&value)?, version: RecordVersion::new(Some(&value)) })
        })
    }
}

impl Ledger {
    /// Runs `read` where it may block. After [`Self::read_catalog`], it sees every acknowledged transaction.
    pub async fn read_records<T: Send + 'static>(
        &self,
        read: impl FnOnce(&RecordSnapshot) -> io::Result<T> + Send + 'static,
    ) -> LedgerResult<T> {
        let store = self.node.get_stores()?.get_state_store();
        let result = self.node.disk.run_blocking(move || read(&RecordSnapshot(store.create_snapshot()))).await;
        result.map_err(|error| self.node.report_storage_error(error))
    }

    /// Returns false if a site is erased, or if an expected version was not current, which the transaction's own first application can cause.
    pub async fn commit_records(&self, transaction: RecordTransaction) -> LedgerResult<bool> {
        let output = self.node.commit_and_apply(Command::ChangeRecords(transaction)).await?;
        Ok(matches!(output, CommandOutput::Manifest(Verdict::Accepted)))
    }
}
