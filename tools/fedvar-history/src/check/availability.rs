//! The bound on how long answers stay incomplete while a healthy path to a site exists.

use std::collections::BTreeSet;

use fedvar_api::query::SiteState;

use super::queries::QueryHistory;
use super::{Promise, Report};
use crate::history::{Entry, Event};
use crate::scenario::{AMPLE_SITE_INDEXES, SITES};

/// The time after the end of its last fault in which a site is used again.
const SITE_RECOVERY_US: u64 = 10_000_000;
/// Covers a lease and the quarantine of a site with a short `max_read_duration_s`.
const WORKER_RECOVERY_US: u64 = 20_000_000;

/// A site with an ample cap has three readers. It must be complete in a query unless, from shortly before the query
/// until its end, the site had a fault, the cluster was overloaded, or more than one worker had a fault.
pub(super) fn check_availability(entries: &[Entry], queries: &[QueryHistory], report: &mut Report) {
    let is_fault =
        |entry: &&Entry| matches!(entry.event, Event::SiteFault { .. } | Event::NodeFault { .. } | Event::Overload);
    let faults: Vec<_> = entries.iter().filter(is_fault).collect();
    // The faults of an external cluster are not recorded.
    if !faults.iter().any(|entry| matches!(entry.event, Event::NodeFault { .. })) {
        return;
    }
    for query in queries {
        let Some((end_us, document)) = query.find_terminal_document() else { continue };
        for site in &document.sites {
            let is_ample = AMPLE_SITE_INDEXES.iter().any(|&index| SITES[index].id == site.id);
            if !is_ample || !has_healthy_path(&faults, &site.id, query.start_us, end_us) {
                continue;
            }
            report.add_count("Checked", "sites with a healthy path", 1);
            if site.state == SiteState::Incomplete {
                let message = format!("site {} is incomplete: {:?}", site.id, site.reason);
                report.violations.push(query.add_context(Promise::Availability.create_violation(message)));
            }
        }
    }
}

fn has_healthy_path(faults: &[&Entry], site_id: &str, start_us: u64, end_us: u64) -> bool {
    let mut failed_workers = BTreeSet::new();
    for fault in faults.iter().filter(|fault| fault.start_us <= end_us) {
        match &fault.event {
            Event::SiteFault { site, .. } if site == site_id && start_us <= fault.end_us + SITE_RECOVERY_US => {
                return false;
            }
            Event::Overload if start_us <= fault.end_us + SITE_RECOVERY_US => return false,
            Event::NodeFault { nodes, .. } if start_us <= fault.end_us + WORKER_RECOVERY_US => {
                failed_workers.extend(nodes.iter().filter(|node| node.starts_with("worker")));
            }
            _ => {}
        }
    }
    failed_workers.len() <= 1
}
