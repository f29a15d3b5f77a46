//! Reads events.

use std::io;
use std::sync::Arc;

use fedvar_api::watch::WatchEventPage;
use fedvar_ledger::RecordSnapshot;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::Catalog;
use fedvar_query::QueryError;

use crate::Watches;
use crate::format::{Kind, StoredEvent, WatchId};
use crate::rights::{WatchUser, is_after_removal};
use crate::sites::list_erased_sites;
use crate::store::refuse_request;

pub fn format_event_id(watch_id: WatchId, number: u64) -> String {
    format!("{watch_id}-{number}")
}

fn parse_cursor(cursor: &str) -> Result<u64, QueryError> {
    let number = cursor.split_once('-').and_then(|(_, number)| number.parse().ok());
    number.ok_or_else(|| refuse_request(format!("cursor {cursor:?} is not the ID of an event")))
}

/// Returns the events of `owner` that follow `previous_number`, or only those of `watch_id`.
fn scan_events<'a>(
    records: &'a RecordSnapshot,
    owner: &'a Name,
    watch_id: Option<WatchId>,
    previous_number: Option<u64>,
) -> Box<dyn Iterator<Item = io::Result<StoredEvent>> + 'a> {
    let build_prefix = || watch_id.map_or(Kind::Event.for_owner(owner), |id| Kind::WatchEvent.for_watch(id));
    let (prefix, previous_key) =
        (build_prefix().build(), previous_number.map(|number| build_prefix().with_number(number).build()));
    if watch_id.is_none() {
        return Box::new(records.scan_records(prefix, previous_key).map(|record| Ok(record?.value)));
    }
    let read_event = |number: u64| Ok(records.get_record(&Kind::Event.for_owner(owner).with_number(number).build())?.0);
    Box::new(
        records
            .scan_records(prefix, previous_key)
            .filter_map(move |record| record.and_then(|record| read_event(record.value)).transpose()),
    )
}

impl Watches {
    /// Returns up to `limit` events of watch `id`, or of all watches of `user`.
    pub async fn list_events(
        &self,
        user: &WatchUser,
        catalog: Arc<Catalog>,
        id: Option<&str>,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<WatchEventPage, QueryError> {
        let (watch_id, owner) = match id {
            Some(id) => self.authorize_watch(user, &catalog, id).await.map(|(id, owner)| (Some(id), owner))?,
            None => (None, user.principal.user.clone()),
        };
        let previous_number = cursor.map(parse_cursor).transpose()?;
        let (erased_sites, groups, is_admin) =
            (list_erased_sites(&self.ledger), user.principal.groups.clone(), user.is_admin());
        let read = move |records: &RecordSnapshot| {
            let is_visible = |stored: &StoredEvent| {
                is_after_removal(&catalog, &owner, stored.watch_id)
                    && !erased_sites.contains(&(stored.event.site.as_str().into(), stored.site_incarnation))
                    && (is_admin || stored.groups.iter().all(|group| groups.contains(group)))
            };
            let events = scan_events(records, &owner, watch_id, previous_number);
            let events = events.filter(|stored| stored.as_ref().map_or(true, is_visible));
            events.take(limit).map(|stored| Ok(stored?.event)).collect::<io::Result<Vec<_>>>()
        };
        let events = self.ledger.read_records(read).await?;
        Ok(WatchEventPage { next_cursor: events.last().map(|event| event.id.clone()), events })
    }
}
