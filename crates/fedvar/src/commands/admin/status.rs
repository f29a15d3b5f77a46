//! `fedvar admin status`.

use fedvar_api::status::{ClusterStatus, CoordinatorStatus, ResidentStatus, SiteStatus, StorageStatus, WorkerStatus};

use super::{format_api_name, format_optional};
use crate::table::format_table;

fn list_coordinator_cells(node: CoordinatorStatus) -> Vec<String> {
    let state = match node {
        CoordinatorStatus { is_reachable: false, .. } => "unreachable",
        CoordinatorStatus { is_ready: false, .. } => "not ready",
        _ => "ready",
    };
    vec![
        node.rpc_address,
        state.into(),
        if node.is_leader { "leader".into() } else { format_optional(node.role.map(format_api_name)) },
        format_optional(node.last_log_index),
        format_optional(node.available_disk_byte_count.map(indicatif::HumanBytes)),
        node.message.unwrap_or_default(),
    ]
}

fn format_resident_data(resident: ResidentStatus) -> String {
    let size = indicatif::HumanBytes(resident.byte_count);
    match resident.fraction {
        _ if resident.is_loading => format!("{size} (loading)"),
        Some(fraction) => format!("{size} ({}%)", (100.0 * fraction).floor()),
        None => format_optional(None::<u64>),
    }
}

fn list_worker_cells(node: WorkerStatus) -> Vec<String> {
    let state = match node {
        WorkerStatus { is_reachable: false, .. } => "unreachable",
        WorkerStatus { is_draining: true, .. } => "draining",
        _ => "ready",
    };
    let permits = format!("{}/{}", node.permits_in_use, node.permit_count);
    vec![
        node.rpc_address,
        state.into(),
        node.site_count.to_string(),
        permits,
        node.queued_read_count.to_string(),
        format_resident_data(node.resident),
    ]
}

fn list_site_cells(site: SiteStatus) -> Vec<String> {
    let format_latency = |latency_ms: Option<f64>| format_optional(latency_ms.map(|value| format!("{value:.0}")));
    vec![
        site.id,
        format_api_name(site.health),
        site.max_concurrent_reads.to_string(),
        site.reader_count.to_string(),
        format!("{}/{}", site.permits_in_use, site.permit_count),
        site.queued_read_count.to_string(),
        format_latency(site.latency_p50_ms),
        format_latency(site.latency_p99_ms),
        format_resident_data(site.resident),
        site.error.unwrap_or_default(),
    ]
}

fn format_storage(storage: StorageStatus) -> String {
    let [size, quota, audit_size] =
        [storage.byte_count, storage.quota_byte_count, storage.audit_byte_count].map(indicatif::HumanBytes);
    let mut text = format!(
        "{} retained queries take {size} of {quota}, and the audit log takes {audit_size}\n",
        storage.query_count
    );
    for (count, condition) in [
        (storage.under_replicated_segment_count, "lack a copy; do not replace a disk now"),
        (storage.lost_segment_count, "have no copy"),
        (storage.pending_rewrite_segment_count, "still hold released or erased results"),
    ] {
        text.extend((count > 0).then(|| format!("{count} of {} segments {condition}\n", storage.segment_count)));
    }
    text.extend(storage.erasing_sites.iter().map(|site| format!("The erasure of site {site} has not ended\n")));
    text + if storage.is_importing { "The queries of the previous release are being imported\n" } else { "" }
}

fn format_warnings(status: &ClusterStatus) -> String {
    let coordinators = status.coordinators.iter().map(|node| (&node.rpc_address, &node.warnings));
    let mut text = String::from_iter(
        status.is_recovery_pending.then_some("No site is read until `fedvar admin confirm-recovery`\n"),
    );
    for (address, warnings) in coordinators.chain(status.workers.iter().map(|node| (&node.rpc_address, &node.warnings)))
    {
        text.extend(warnings.iter().map(|warning| format!("Warning: {address}: {warning}\n")));
    }
    text
}

pub fn format_status(status: ClusterStatus) -> String {
    let mut sections = Vec::from_iter(Some(format_warnings(&status)).filter(|warnings| !warnings.is_empty()));
    // A steward's status has no nodes.
    if !status.coordinators.is_empty() {
        sections.extend([
            format!("Catalog version {}, {} running queries\n", status.catalog_version, status.running_query_count)
                + &status.storage.map(format_storage).unwrap_or_default(),
            format_table(
                &["COORDINATOR", "STATE", "ROLE", "LOG INDEX", "FREE DISK", "MESSAGE"],
                status.coordinators.into_iter().map(list_coordinator_cells),
            ),
            format_table(
                &["WORKER", "STATE", "SITES", "PERMITS IN USE", "QUEUED", "RESIDENT"],
                status.workers.into_iter().map(list_worker_cells),
            ),
        ]);
    }
    let header =
        ["SITE", "HEALTH", "CAP", "READERS", "PERMITS IN USE", "QUEUED", "P50 MS", "P99 MS", "RESIDENT", "ERROR"];
    sections.push(format_table(&header, status.sites.into_iter().map(list_site_cells)));
    sections.join("\n")
}
