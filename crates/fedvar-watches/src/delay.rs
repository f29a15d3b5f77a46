//! Makes an overdue evaluation visible, whatever its cause.
//!
//! The leader stores since when changes can be unevaluated, and each reader compares that with the current time. The
//! error therefore needs no further progress of the leader, and a change of the leader does not restart its timer.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use fedvar_api::query::QueryFailure;
use fedvar_ledger::{RecordSnapshot, RecordTransaction};
use fedvar_protocol::Name;

use crate::format::{Key, Kind, Status, format_time};

/// An owner's shorter delay is not stored.
const MIN_STORED_DELAY_MS: u64 = 5_000;
/// A watch has an error after this delay, which leaves room within the promised 60 s for a change of the leader.
const MAX_SILENT_DELAY_MS: u64 = 40_000;

/// By owner, the Unix time in milliseconds since which a change can be unevaluated for all of their watches.
pub type DelayStartTimes = BTreeMap<Name, u64>;

fn build_key(owner: &str) -> Bytes {
    Kind::Delay.for_owner(owner).build()
}

pub fn read_delays(records: &RecordSnapshot) -> io::Result<DelayStartTimes> {
    records.scan_records(Key::new(Kind::Delay).build(), None).map(|record| Ok(record?.value)).collect()
}

/// Adds the changes that replace the `stored` delays by the long ones of `current`.
pub fn update_delays<'a>(
    transaction: &mut RecordTransaction,
    mut stored: DelayStartTimes,
    current: impl Iterator<Item = (&'a Name, u64)>,
    now_ms: u64,
) {
    for (owner, start_ms) in current.filter(|(_, start_ms)| start_ms + MIN_STORED_DELAY_MS <= now_ms) {
        if stored.remove(owner) != Some(start_ms) {
            transaction.put_record(build_key(owner), &(owner, start_ms));
        }
    }
    stored.keys().for_each(|owner| transaction.remove_record(build_key(owner)));
}

/// Returns the error of a watch of `owner` if its evaluation is overdue at `now_ms`.
pub fn check_delay(
    records: &RecordSnapshot,
    owner: &str,
    status: &Status,
    now_ms: u64,
) -> io::Result<Option<QueryFailure>> {
    let owner_start_ms = records.get_record::<(Name, u64)>(&build_key(owner))?.0.map(|(_, start_ms)| start_ms);
    let start_ms = owner_start_ms.into_iter().chain(status.delay_start_ms).min();
    Ok(start_ms.filter(|start_ms| start_ms + MAX_SILENT_DELAY_MS <= now_ms).map(|start_ms| QueryFailure {
        code: "incomplete_sites".into(),
        message: format!(
            "the changes since {} are not yet evaluated at every site, because queries of watches are slow or the \
             service is busy; their events will be late, so query the target",
            format_time(start_ms)
        ),
    }))
}
