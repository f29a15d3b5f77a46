//! Each rise of a site's count gives exactly one event, and watches and events are durable.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use fedvar_api::watch::WatchEvent;
use fedvar_testkit::model::Model;
use itertools::Itertools;

use super::{Promise, Report};
use crate::history::{Entry, Event, WatchRecord};
use crate::scenario::{DATASETS, SITES};
use crate::watched_datasets::{LIST_OWNERS, WATCHED_DATASETS, WatchedList};

/// The time from a registration, or from the end of a fault, to the evaluation.
const EVENT_DELAY_US: u64 = 60_000_000;

/// What one owner did and saw.
struct OwnerHistory<'a> {
    name: &'a str,
    entries: &'a [Entry],
    /// The watches that were created and not deleted.
    watch_ids: BTreeSet<&'a String>,
    /// The polled events of those watches, with the start of the last poll that lacked each.
    polled_events: Vec<(u64, &'a WatchEvent)>,
}

fn iter_records(entries: &[Entry]) -> impl Iterator<Item = (&Entry, &WatchRecord)> {
    entries.iter().filter_map(|entry| match &entry.event {
        Event::Watch(record) => Some((entry, record)),
        _ => None,
    })
}

impl<'a> OwnerHistory<'a> {
    fn new(name: &'a str, entries: &'a [Entry]) -> Result<Self> {
        let (mut watch_ids, mut polled_events, mut previous_poll_us) = (BTreeSet::new(), Vec::new(), 0);
        for (entry, record) in iter_records(entries) {
            match record {
                WatchRecord::Create { owner, ids } if owner == name => {
                    ensure!(ids.iter().all_equal(), "one idempotency key gave the watches {ids:?}");
                    watch_ids.extend(ids);
                }
                WatchRecord::Delete { id } => _ = watch_ids.remove(id),
                WatchRecord::Poll { owner, events } if owner == name => {
                    polled_events.extend(events.iter().map(|event| (previous_poll_us, event)));
                    previous_poll_us = entry.start_us;
                }
                _ => {}
            }
        }
        polled_events.retain(|(_, event)| watch_ids.contains(&event.watch_id));
        Ok(Self { name, entries, watch_ids, polled_events })
    }

    /// Requires each final listing to continue what was read before it. Returns the events of the last one.
    fn check_listings(&self) -> Result<Vec<&'a WatchEvent>> {
        let mut known_events = self.polled_events.iter().map(|&(_, event)| event).collect_vec();
        for (_, record) in iter_records(self.entries) {
            let WatchRecord::List { owner, ids, events } = record else { continue };
            if owner != self.name {
                continue;
            }
            ensure!(
                ids.iter().sorted().eq(self.watch_ids.clone()),
                "the watches are {ids:?}, expected {:?}",
                self.watch_ids
            );
            for (index, &expected) in known_events.iter().enumerate() {
                ensure!(
                    events.get(index) == Some(expected),
                    "event {index} is {:?}, but was {expected:?}",
                    events.get(index)
                );
            }
            known_events = events.iter().collect();
        }
        ensure!(known_events.iter().map(|event| &event.id).all_unique(), "two events have one ID");
        let orphan = known_events.iter().find(|event| !self.watch_ids.contains(&event.watch_id));
        ensure!(orphan.is_none(), "{orphan:?} is of a deleted or unknown watch");
        Ok(known_events)
    }

    /// The rules that hold whenever the datasets change. A count can fall unseen, but it rises only with an event.
    fn check_sequences(&self, events: &[&WatchEvent]) -> Result<()> {
        let mut last_events = HashMap::new();
        for &event in events {
            let counts = event.previous_carrier_count.zip(event.carrier_count);
            ensure!(
                event.kind.is_counted() && counts.is_some_and(|(previous, count)| count > previous),
                "{event:?} is no rise"
            );
            let mut changing_datasets =
                DATASETS.iter().filter(|plan| plan.placements.len() > 1 || plan.has_weekly_updates());
            let has_changes =
                changing_datasets.any(|plan| plan.placements.iter().any(|&(index, _)| SITES[index].id == event.site));
            ensure!(has_changes, "{event:?} is of a site whose data never changes");
            let Some(previous) = last_events.insert((&event.watch_id, &event.variant, &event.site), event) else {
                continue;
            };
            ensure!(
                event.previous_carrier_count.unwrap_or(0) <= previous.carrier_count.unwrap_or(0),
                "a rise between {previous:?} and {event:?} has no event"
            );
            ensure!(
                event.catalog_version > previous.catalog_version,
                "{event:?} has no later catalog than {previous:?}"
            );
        }
        for (_, record) in iter_records(self.entries) {
            let WatchRecord::Count { watch_id, variant, site, carrier_count } = record else { continue };
            // The recorder has waited for an event only where it had polled an earlier one.
            let key = (watch_id, variant, site);
            if self.polled_events.iter().any(|(_, event)| (&event.watch_id, &event.variant, &event.site) == key) {
                let event = last_events[&key];
                ensure!(
                    event.carrier_count.unwrap_or(0) >= *carrier_count,
                    "the rise from {event:?} to {carrier_count} has no event"
                );
            }
        }
        Ok(())
    }

    /// For one of [`LIST_OWNERS`]: the events are exactly the model's rises, and none is late.
    fn check_switches(&self, model: &Model, events: &[&WatchEvent], report: &mut Report) -> Result<()> {
        let (mut list, mut event_index) = (WatchedList::new(model), 0);
        for (entry, record) in iter_records(self.entries) {
            let &WatchRecord::SwitchCohort { dataset_index } = record else { continue };
            let expected_rises = list.switch_cohort(dataset_index);
            let rises = events.iter().skip(event_index).take(expected_rises.len()).map(|event| {
                let variant = event.variant.clone().unwrap_or_default();
                (
                    event.site.clone(),
                    variant,
                    event.previous_carrier_count.unwrap_or(0),
                    event.carrier_count.unwrap_or(0),
                )
            });
            let (rises, time_us) = (rises.sorted().collect_vec(), entry.end_us);
            ensure!(rises == expected_rises, "the switch at {time_us} us gave {rises:?}, expected {expected_rises:?}");
            event_index += rises.len();
            let (pending_us, _) =
                *self.polled_events.get(event_index - 1).context("an event came after the last poll")?;
            let site_id = SITES[WATCHED_DATASETS[dataset_index].0].id;
            let delay_us = measure_fault_free_period(self.entries, site_id, time_us, pending_us);
            ensure!(
                delay_us <= EVENT_DELAY_US,
                "the switch at {time_us} us had no event for {delay_us} us without a fault"
            );
            report.add_count("Watches", "switches", 1);
        }
        ensure!(event_index == events.len(), "{:?} follows no switch", events[event_index]);
        Ok(())
    }

    fn check_notifications(&self, events: &[&WatchEvent]) -> Result<()> {
        let notified_ids: HashSet<_> = iter_records(self.entries)
            .filter_map(|(_, record)| match record {
                WatchRecord::Notify { event_id, owner } if owner == self.name => Some(event_id),
                _ => None,
            })
            .collect();
        let missing = self.polled_events.iter().find(|(_, event)| !notified_ids.contains(&event.id));
        ensure!(missing.is_none(), "the webhook did not get {missing:?}");
        // The other owner's watches can be deleted, or get an event after the last listing.
        let (notified_count, event_count) = (notified_ids.len(), events.len());
        ensure!(
            !LIST_OWNERS.contains(&self.name) || notified_count == event_count,
            "the webhook got {notified_count} events, expected {event_count}"
        );
        Ok(())
    }
}

/// Returns the longest time from `start_us` to `end_us` without a fault of a node or of `site_id`.
fn measure_fault_free_period(entries: &[Entry], site_id: &str, start_us: u64, end_us: u64) -> u64 {
    let faults = entries.iter().filter(|entry| match &entry.event {
        Event::SiteFault { site, .. } | Event::SitePause { site } => site == site_id,
        event => matches!(event, Event::NodeFault { .. }),
    });
    let (mut healthy_start_us, mut longest_us) = (start_us, 0);
    for fault in faults.filter(|fault| fault.start_us < end_us).sorted_by_key(|fault| fault.start_us) {
        longest_us = longest_us.max(fault.start_us.saturating_sub(healthy_start_us));
        healthy_start_us = healthy_start_us.max(fault.end_us);
    }
    longest_us.max(end_us.saturating_sub(healthy_start_us))
}

fn check_owner(model: &Model, name: &str, entries: &[Entry], report: &mut Report) -> Result<()> {
    let history = OwnerHistory::new(name, entries)?;
    let events = history.check_listings()?;
    report.add_count("Watches", "events", events.len() as u64);
    history.check_sequences(&events)?;
    if LIST_OWNERS.contains(&name) {
        history.check_switches(model, &events, report)?;
    }
    history.check_notifications(&events)
}

pub(super) fn check_watches(model: &Model, entries: &[Entry], report: &mut Report) {
    let mut owners = BTreeSet::new();
    for (_, record) in iter_records(entries) {
        let name = match record {
            WatchRecord::Create { owner, .. } => {
                owners.insert(owner);
                "creations"
            }
            WatchRecord::Delete { .. } => "deletions",
            WatchRecord::Notify { .. } => "notifications",
            _ => continue,
        };
        report.add_count("Watches", name, 1);
    }
    for owner in owners {
        if let Err(error) = check_owner(model, owner, entries, report) {
            report.violations.push(Promise::Watches.create_violation(format!("{owner}: {error:#}")));
        }
    }
}
