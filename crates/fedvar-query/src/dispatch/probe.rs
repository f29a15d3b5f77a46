//! Sends the probes of an outline: one call to each worker, and for each site at most one repetition.
//!
//! A probe fails no site. The tasks of a site without a probe find its failure, and have all retries.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use fedvar_genome::contig::ContigKey;
use fedvar_protocol::Name;
use fedvar_protocol::dataset::DatasetVersion;
use fedvar_protocol::placement::{RunLayout, rank_reader};
use fedvar_protocol::probe::{ProbeDatasets, ProbeTarget, SiteProbe};
use fedvar_protocol::task::WorkClass;
use fedvar_rpc::RpcError;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout_at};

use super::health::Worker;
use super::readers::ReaderTable;
use super::{CHECK_INTERVAL, CallContext, ReaderDirectory};
use crate::plan::Plan;

/// The probes take at most this long, and at most a quarter of the query's time.
const MAX_PROBE_DURATION: Duration = Duration::from_secs(2);

struct Call {
    worker: Arc<Worker>,
    site_indexes: Vec<usize>,
    /// It is a first call, and has not been repeated.
    can_repeat: bool,
    /// It has not ended, and its worker is not avoided.
    is_awaited: bool,
}

/// The index of a call, and its response.
type Response = (usize, Result<Vec<SiteProbe>, RpcError>);

struct Prober<'a> {
    plan: &'a Plan,
    directory: &'a ReaderDirectory,
    target: &'a ProbeTarget,
    /// By site index.
    versions: Vec<&'a [DatasetVersion]>,
    probes: &'a mut [Option<SiteProbe>],
    calls: Vec<Call>,
    responses: FuturesUnordered<BoxFuture<'static, Response>>,
}

/// Adds to `probes`, by site index, the first valid probe of each site of the outline `plan` that has none.
/// Returns whether it has called a worker.
pub(crate) async fn probe_sites(
    plan: &Plan,
    directory: &ReaderDirectory,
    context: &CallContext,
    probes: &mut [Option<SiteProbe>],
) -> bool {
    let target = plan.get_probe_target().expect("the plan is an outline");
    probes.iter().any(Option::is_none) && send_probes((plan, target), directory, context, probes).await
}

/// Does [`probe_sites`] for any `target` on the first contig of any `plan`.
pub(crate) async fn send_probes(
    (plan, target): (&Plan, &ProbeTarget),
    directory: &ReaderDirectory,
    context: &CallContext,
    probes: &mut [Option<SiteProbe>],
) -> bool {
    let contig = plan.scope.compile_contig(&target.contig);
    let versions = contig.sites.iter().map(|site| &contig.versions[site.probed_range.clone()]);
    let (versions, start_time) = (Vec::from_iter(versions), Instant::now());
    let deadline = start_time + MAX_PROBE_DURATION.min(context.deadline.saturating_duration_since(start_time) / 4);
    let responses = FuturesUnordered::new();
    let mut prober = Prober { plan, directory, target, versions, probes, calls: Vec::new(), responses };
    let is_skipped = |index: usize| plan.echo.skipped_sites.iter().flatten().any(|id| *id == plan.sites[index].site.id);
    let lacks_probe = |index: usize| !prober.versions[index].is_empty() && prober.probes[index].is_none();
    let site_indexes = (0..plan.sites.len()).filter(|&index| lacks_probe(index) && !is_skipped(index));
    prober.start_calls(site_indexes.collect(), None);
    let mut check_time = start_time + CHECK_INTERVAL;
    while prober.has_awaited_call() {
        match timeout_at(deadline.min(check_time), prober.responses.next()).await {
            Ok(response) => prober.receive_response(response.expect("an awaited call has not ended")),
            Err(_) if Instant::now() >= deadline => break,
            Err(_) => {
                check_time = Instant::now() + CHECK_INTERVAL / 4;
                prober.check_calls(start_time.elapsed());
            }
        }
    }
    !prober.calls.is_empty()
}

/// Prefers the reader that holds the first copy of the site's resident data at `position`.
pub(super) fn select_reader<'t>(
    (directory, table): (&ReaderDirectory, &'t ReaderTable),
    site: &Name,
    (contig, position): (&ContigKey, u64),
    last_worker: Option<&Worker>,
) -> Option<&'t Arc<Worker>> {
    let group = table.get_group(site)?;
    let run_key = RunLayout::from(&directory.tuning).compute_range_key(site, contig, position);
    let is_candidate = |worker: &&Arc<Worker>| {
        !worker.is_avoided(WorkClass::Interactive) && last_worker.is_none_or(|last| last.id != worker.id)
    };
    group.workers.iter().filter(is_candidate).min_by_key(|worker| {
        let is_ready = !group.is_loading(worker, site) && !group.is_warming_up(worker.id);
        (group.health.is_failing(worker.id), !is_ready, Reverse(rank_reader(run_key, worker.id)))
    })
}

impl Prober<'_> {
    fn has_awaited_call(&self) -> bool {
        let lacks_probe = |call: &Call| call.site_indexes.iter().any(|&index| self.probes[index].is_none());
        self.calls.iter().any(|call| call.is_awaited && lacks_probe(call))
    }

    /// Omits the sites without a healthy reader other than `last_worker`.
    fn start_calls(&mut self, site_indexes: Vec<usize>, last_worker: Option<&Worker>) {
        let (table, first_call_index) = (self.directory.get_table(), self.calls.len());
        let position = (&self.target.contig, self.plan.target.loci[0].interval.start);
        for site_index in site_indexes {
            let site = &self.plan.sites[site_index].site.id;
            let Some(worker) = select_reader((self.directory, &table), site, position, last_worker) else {
                continue;
            };
            match self.calls[first_call_index..].iter_mut().find(|call| call.worker.id == worker.id) {
                Some(call) => call.site_indexes.push(site_index),
                None => self.calls.push(Call {
                    worker: worker.clone(),
                    site_indexes: vec![site_index],
                    can_repeat: last_worker.is_none(),
                    is_awaited: true,
                }),
            }
        }
        for (call_index, call) in self.calls.iter().enumerate().skip(first_call_index) {
            let versions = call.site_indexes.iter().map(|&index| self.versions[index]);
            let request = ProbeDatasets {
                target: self.target.clone(),
                versions: Vec::from_iter(versions.clone()).concat(),
                dataset_counts: versions.map(|versions| versions.len() as u32).collect(),
            };
            let channel = call.worker.get_channel(WorkClass::Interactive).clone();
            self.responses.push(async move { (call_index, channel.call(&request).await) }.boxed());
        }
    }

    fn receive_response(&mut self, (call_index, response): Response) {
        let site_indexes = &self.calls[call_index].site_indexes;
        let probes = response.inspect_err(|error| tracing::debug!(%error, "a probe failed")).unwrap_or_default();
        if probes.len() == site_indexes.len() {
            for (&site_index, probe) in site_indexes.iter().zip(probes) {
                if probe.is_valid(self.versions[site_index].len()) {
                    self.probes[site_index].get_or_insert(probe);
                }
            }
        }
        self.repeat_call(call_index);
        self.calls[call_index].is_awaited = false;
    }

    /// Repeats the calls to silent or slow workers, which can still answer first.
    fn check_calls(&mut self, age: Duration) {
        let is_late = self.directory.tuning.hedge_tasks && age >= self.directory.get_min_hedge_delay();
        for call_index in 0..self.calls.len() {
            let call = &self.calls[call_index];
            if call.worker.is_avoided(WorkClass::Interactive) {
                self.repeat_call(call_index);
                self.calls[call_index].is_awaited = false;
            } else if is_late {
                self.repeat_call(call_index);
            }
        }
    }

    /// Sends the sites of a first call that lack a probe to other readers.
    fn repeat_call(&mut self, call_index: usize) {
        let call = &mut self.calls[call_index];
        if !std::mem::take(&mut call.can_repeat) {
            return;
        }
        let site_indexes =
            Vec::from_iter(call.site_indexes.iter().copied().filter(|&index| self.probes[index].is_none()));
        if !site_indexes.is_empty() {
            let worker = call.worker.clone();
            self.start_calls(site_indexes, Some(&worker));
        }
    }
}
