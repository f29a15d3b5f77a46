//! Asks the readers of each range of a list for the sum of their resident counts.
//!
//! A call is not repeated and fails no site. The datasets that it has not summed get tasks, which have all retries.

use std::collections::BTreeMap;

use fedvar_evaluate::VariantCounts;
use fedvar_protocol::list_sums::{CountSums, SumCounts};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use super::health::Worker;
use super::probe::select_reader;
use super::{CHECK_INTERVAL, CallContext, ReaderDirectory};
use crate::plan::{LocusRange, Plan, SummedLoci, Target};

/// Bounds the responses that wait to be added, for a list that is spread over many ranges.
const MAX_OPEN_CALL_COUNT: usize = 256;

/// The datasets of one range that one worker is asked for.
struct Call<'a> {
    worker: &'a Worker,
    /// Each with the index of its site.
    scope_indexes: Vec<(u32, usize)>,
    request: SumCounts,
}

impl Call<'_> {
    async fn fetch_sums(&self, deadline: Instant) -> Option<CountSums> {
        let class = self.request.class;
        let wait_until_abandoned = async {
            while Instant::now() < deadline && !self.worker.is_avoided(class) {
                sleep(CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            response = self.worker.get_channel(class).call(&self.request) => {
                response.inspect_err(|error| tracing::debug!(%error, "a call for sums failed")).ok()?
            }
            () = wait_until_abandoned => None,
        }
    }
}

/// `ranges` divide the loci of `target`, which are some of those of `plan`. It takes at most half of the remaining time.
pub(crate) async fn sum_resident_counts(
    plan: &Plan,
    (target, ranges): (&Target, Vec<LocusRange>),
    directory: &ReaderDirectory,
    context: &CallContext,
) -> SummedLoci {
    let (table, scope) = (directory.get_table(), &plan.scope);
    let deadline = context.deadline - context.deadline.saturating_duration_since(Instant::now()) / 2;
    let mut summed = SummedLoci {
        sums: vec![Some(VariantCounts::default()); target.loci.len()],
        ranges: ranges.iter().map(|range| (range.indexes.clone(), vec![false; scope.datasets.len()])).collect(),
        data_ages_ms: vec![0; scope.sites.len()],
    };
    let list_calls = |range: &LocusRange| {
        let locus = &target.loci[range.indexes.start as usize];
        let (key, contig) = (&target.contigs[locus.contig_index as usize].key, plan.compile_contig(locus));
        let (position, mut calls) = (locus.variant.as_ref().map_or(0, |variant| variant.position), BTreeMap::new());
        for (site_index, (site, _)) in scope.sites.iter().enumerate() {
            let mut datasets = plan.list_summable_datasets(contig, site_index).peekable();
            let worker =
                datasets.peek().and_then(|_| select_reader((directory, &table), &site.id, (key, position), None));
            let Some(worker) = worker else { continue };
            let call = calls.entry(worker.id).or_insert_with(|| Call {
                worker,
                scope_indexes: Vec::new(),
                request: SumCounts {
                    class: context.task_class,
                    user: context.user,
                    contig: key.clone(),
                    keys: range.keys.clone(),
                    options: plan.build_unfiltered_options(false),
                    versions: Vec::new(),
                },
            });
            for (scope_index, version) in datasets {
                call.scope_indexes.push((scope_index, site_index));
                call.request.versions.push(version);
            }
        }
        calls.into_values()
    };
    let mut range_indexes = 0..if directory.tuning.sums_resident_counts { ranges.len() } else { 0 };
    let mut responses = FuturesUnordered::new();
    loop {
        while responses.len() < MAX_OPEN_CALL_COUNT
            && let Some(range_index) = range_indexes.next()
        {
            for call in list_calls(&ranges[range_index]) {
                responses.push(async move { (range_index, call.fetch_sums(deadline).await, call.scope_indexes) });
            }
        }
        match responses.next().await {
            Some((range_index, Some(response), indexes)) => summed.add_response(range_index, &indexes, response),
            Some(_) => {}
            None => return summed,
        }
    }
}

impl SummedLoci {
    /// Ignores a `response` that does not fit the range or the `scope_indexes` of its call.
    fn add_response(&mut self, range_index: usize, scope_indexes: &[(u32, usize)], response: CountSums) {
        let (indexes, is_summed) = &mut self.ranges[range_index];
        if response.data_ages_ms.len() != scope_indexes.len() || ![0, indexes.len()].contains(&response.sums.len()) {
            return;
        }
        for (&(scope_index, site_index), data_age_ms) in scope_indexes.iter().zip(response.data_ages_ms) {
            is_summed[scope_index as usize] = data_age_ms.is_some();
            self.data_ages_ms[site_index] = self.data_ages_ms[site_index].max(data_age_ms.unwrap_or(0));
        }
        for (total, sum) in self.sums[indexes.start as usize..].iter_mut().zip(response.sums) {
            match (total.as_mut(), sum) {
                (Some(total), Some(sum)) => *total += sum,
                _ => *total = None,
            }
        }
    }
}
