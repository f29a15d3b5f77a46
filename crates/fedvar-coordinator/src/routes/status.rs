//! `/v1/status`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use fedvar_api::admin::CoordinatorRole;
use fedvar_api::status::{ClusterStatus, CoordinatorStatus, ResidentStatus, SiteHealth, SiteStatus, WorkerStatus};
use fedvar_ledger::{MemberRole, MemberStatus, Settings};
use fedvar_protocol::catalog::Site;
use fedvar_protocol::grants::{GrantTable, Reader};
use fedvar_protocol::monitoring::{FetchWorkerReport, SiteReport, WorkerReport};
use fedvar_protocol::redaction::redact_reason;
use fedvar_protocol::resident::ResidentReport;
use fedvar_rpc::{Lane, Method};
use futures::future::join_all;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::ApiRouter;
use super::warnings::{add_warnings, compare_settings};
use crate::auth::Observer;
use crate::error::ApiResult;
use crate::state::{Coordinator, SharedState};

/// A node that takes longer to answer is reported as unreachable.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

type WorkerReports = BTreeMap<String, Option<WorkerReport>>;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_status))
}

/// Returns the response of each worker by its address, and `None` for a worker that did not answer.
pub async fn call_workers<M: Method>(
    state: &Coordinator,
    grants: &GrantTable,
    request: &M,
) -> BTreeMap<String, Option<M::Response>> {
    let call_worker = |address: String| async move {
        let channel = state.transport.get_channel(&address, Lane::Interactive);
        (address, timeout(REPORT_TIMEOUT, channel.call(request)).await.ok().and_then(Result::ok))
    };
    let addresses: BTreeSet<_> = grants.workers.values().map(|worker| worker.rpc_address.clone()).collect();
    join_all(addresses.into_iter().map(call_worker)).await.into_iter().collect()
}

fn describe_coordinator(member: MemberStatus, settings: Settings) -> CoordinatorStatus {
    CoordinatorStatus {
        rpc_address: member.address,
        is_reachable: member.is_reachable,
        is_ready: member.is_ready && member.has_restored_copies,
        warnings: member
            .settings
            .filter(|_| member.is_ready)
            .map(|own| compare_settings(own, settings))
            .unwrap_or_default(),
        is_leader: member.is_leader,
        role: member.role.map(|role| match role {
            MemberRole::Voter => CoordinatorRole::Voter,
            MemberRole::NonVoter => CoordinatorRole::NonVoter,
        }),
        last_log_index: member.last_log_index,
        available_disk_byte_count: member.available_disk_byte_count,
        message: member
            .message
            .or((member.is_ready && !member.has_restored_copies).then(|| "it is copying its result segments".into())),
    }
}

fn describe_resident_data<'a>(reports: impl Iterator<Item = &'a ResidentReport>) -> ResidentStatus {
    let (mut status, mut assigned_size, mut loaded_size) = (ResidentStatus::default(), 0, 0);
    for report in reports {
        status.byte_count += report.byte_count;
        status.is_loading |= report.loading_dataset_count > 0;
        assigned_size += report.assigned_size;
        loaded_size += report.loaded_size;
    }
    ResidentStatus { fraction: (assigned_size > 0).then(|| loaded_size as f64 / assigned_size as f64), ..status }
}

fn describe_site(site: &Site, grants: &GrantTable, readers: &[Reader], reports: &WorkerReports) -> SiteStatus {
    let find_report = |reader: &Reader| reports.get(&reader.rpc_address)?.as_ref();
    let worker_reports = reports.values().flatten();
    let site_reports: Vec<_> =
        worker_reports.flat_map(|report| &report.sites).filter(|report| report.site == site.id).collect();
    let permit_count: u32 = readers.iter().map(|reader| reader.permit_count).sum();
    let queued_read_count: u64 = site_reports.iter().map(|report| report.queued_read_count).sum();
    let quarantined_permit_count = grants.count_quarantined_permits(&site.id);
    let lacks_permits = quarantined_permit_count > permit_count / 2 && queued_read_count >= permit_count.into();
    let describe_quarantine = || {
        format!(
            "{queued_read_count} reads wait, while lost workers hold {quarantined_permit_count} permits in quarantine"
        )
    };
    // A former reader sends no probe, so its error and its latencies can be outdated.
    let reader_reports = readers.iter().filter_map(find_report).flat_map(|report| &report.sites);
    let reader_reports: Vec<_> = reader_reports.filter(|report| report.site == site.id).collect();
    let find_max =
        |get_latency: fn(&&SiteReport) -> Option<f64>| reader_reports.iter().filter_map(get_latency).reduce(f64::max);
    let error =
        reader_reports.iter().find_map(|report| report.error.clone()).or(lacks_permits.then(describe_quarantine));
    SiteStatus {
        id: site.id.to_string(),
        health: match () {
            () if site.paused => SiteHealth::Paused,
            () if readers.iter().all(|reader| find_report(reader).is_none()) => SiteHealth::Unassigned,
            () if reader_reports.iter().any(|report| report.is_stale) => SiteHealth::Stale,
            () if error.is_some() => SiteHealth::Failing,
            () if reader_reports.iter().any(|report| report.is_slow) => SiteHealth::Slow,
            () => SiteHealth::Healthy,
        },
        max_concurrent_reads: site.max_concurrent_reads,
        reader_count: readers.len() as u32,
        readers: readers.iter().map(|reader| reader.rpc_address.clone()).collect(),
        permit_count,
        quarantined_permit_count,
        permits_in_use: site_reports.iter().map(|report| report.permits_in_use).sum(),
        queued_read_count,
        resident: describe_resident_data(reports.values().flatten().filter_map(|report| report.resident.get(&site.id))),
        latency_p50_ms: find_max(|report| report.latency_p50_ms),
        latency_p99_ms: find_max(|report| report.latency_p99_ms),
        error,
    }
}

fn describe_worker(
    rpc_address: &str,
    report: Option<&WorkerReport>,
    grants: &GrantTable,
    readers: &[Reader],
) -> WorkerStatus {
    let own_readers = || readers.iter().filter(|reader| reader.rpc_address == rpc_address);
    let site_reports = || report.into_iter().flat_map(|report| &report.sites);
    let entries = grants.workers.values().filter(|entry| entry.rpc_address == rpc_address);
    let entry = entries.min_by_key(|entry| entry.suspended_revision);
    WorkerStatus {
        rpc_address: rpc_address.to_owned(),
        is_reachable: report.is_some(),
        is_draining: report.is_some_and(|report| report.is_draining) || entry.is_some_and(|entry| entry.is_draining),
        failure_domain: entry.map(|entry| entry.failure_domain.to_string()).unwrap_or_default(),
        warnings: Vec::new(),
        resident: describe_resident_data(report.into_iter().flat_map(|report| report.resident.values())),
        site_count: own_readers().count() as u32,
        permit_count: own_readers().map(|reader| reader.permit_count).sum(),
        permits_in_use: site_reports().map(|report| report.permits_in_use).sum(),
        queued_read_count: site_reports().map(|report| report.queued_read_count).sum(),
    }
}

/// Get the nodes, permits, queues and site health (admin or monitor; a steward gets their site)
///
/// It also works without a quorum, from this coordinator's latest catalog.
#[utoipa::path(get, path = "/v1/status", tag = "operation",
    responses((status = OK, description = "The status", body = ClusterStatus)))]
async fn get_status(State(state): State<SharedState>, Observer(caller): Observer) -> ApiResult<Json<ClusterStatus>> {
    if !caller.monitors_cluster() {
        caller.require_manager()?;
    }
    let grants = state.ledger.get_local_grants();
    let (members, reports) =
        tokio::join!(state.ledger.list_members(), call_workers(&state, &grants, &FetchWorkerReport));
    let mut status = ClusterStatus { catalog_version: caller.catalog.version, ..ClusterStatus::default() };
    let mut all_readers = Vec::new();
    for site in caller.catalog.sites.values().filter(|site| caller.monitors_cluster() || caller.manages_site(&site.id))
    {
        let readers = grants.list_readers(&site.id);
        let mut site_status = describe_site(site, &grants, &readers, &reports);
        site_status.error.iter_mut().for_each(|error| redact_reason(&site.id, error, &caller.principal.role));
        status.sites.push(site_status);
        all_readers.extend(readers);
    }
    if caller.monitors_cluster() {
        status.running_query_count = state.results.list_running_queries().len() as u64;
        status.storage = Some(super::storage::describe_storage(&state));
        status.coordinators =
            members.into_iter().map(|member| describe_coordinator(member, state.ledger.get_settings())).collect();
        status.workers = reports
            .iter()
            .map(|(address, report)| describe_worker(address, report.as_ref(), &grants, &all_readers))
            .collect();
        status.is_recovery_pending = caller.catalog.is_recovery_pending;
        add_warnings(&state, &mut status).await;
    } else {
        status.sites.iter_mut().for_each(|site| site.readers.clear());
    }
    Ok(Json(status))
}
