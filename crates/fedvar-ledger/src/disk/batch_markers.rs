//! Detects batches that fjall's recovery dropped from some tables of a store.
//!
//! fjall truncates a damaged journal without an error, and flushes each table on its own, so a
//! store can open with one table ahead of another, or with a gap. Each batch therefore replaces a
//! numbered marker in every table that it changes, and records all numbers in the last table. A
//! lost batch leaves a number that differs, or a marker that was never removed.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Bound;

use bytes::Bytes;
use fedvar_protocol::codec;

use super::{Batch, Entries, KeyRange, Table, create_corruption_error};

/// Markers sort after every other key, so that sequential keys stay sequential.
const MARKER_PREFIX: Bytes = Bytes::from_static(&[0xff; 24]);

fn encode_marker(batch_count: u64) -> Bytes {
    [&MARKER_PREFIX[..], &batch_count.to_be_bytes()].concat().into()
}

pub fn exclude_markers((start, end): KeyRange) -> KeyRange {
    (start, if end == Bound::Unbounded { Bound::Excluded(MARKER_PREFIX) } else { end })
}

pub struct BatchMarkers {
    summary_table: Table,
    batch_counts: BTreeMap<Table, u64>,
}

impl BatchMarkers {
    /// Fails with a corruption error if the tables do not reflect the same batches.
    pub fn verify(tables: &[Table], scan: impl Fn(Table, KeyRange) -> Entries<'static>) -> io::Result<Self> {
        let summary_table = *tables.last().expect("a store has tables");
        let list_markers =
            |table| scan(table, (Bound::Included(MARKER_PREFIX), Bound::Unbounded)).collect::<io::Result<Vec<_>>>();
        let batch_counts: BTreeMap<Table, u64> = match list_markers(summary_table)?.last() {
            Some((_, batch_counts)) => codec::decode(batch_counts).map_err(create_corruption_error)?,
            None => BTreeMap::new(),
        };
        for &table in tables {
            let expected_marker = batch_counts.get(&table).map(|&batch_count| encode_marker(batch_count));
            if !list_markers(table)?.into_iter().map(|(key, _)| key).eq(expected_marker) {
                return Err(create_corruption_error(format!("table {table:?} has lost a part of its writes")));
            }
        }
        Ok(Self { summary_table, batch_counts })
    }

    pub fn get_batch_count(&self) -> u64 {
        self.batch_counts.get(&self.summary_table).copied().unwrap_or(0)
    }

    pub fn add_markers(&mut self, batch: &mut Batch) {
        let tables: BTreeSet<_> = batch.iter().map(|(table, ..)| *table).chain([self.summary_table]).collect();
        tables.iter().for_each(|&table| *self.batch_counts.entry(table).or_default() += 1);
        for table in tables {
            let value =
                if table == self.summary_table { codec::encode(&self.batch_counts).into() } else { Bytes::new() };
            let batch_count = self.batch_counts[&table];
            batch.extend([
                (table, encode_marker(batch_count - 1), None),
                (table, encode_marker(batch_count), Some(value)),
            ]);
        }
    }
}
