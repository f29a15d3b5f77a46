//! The results of a complete site as bytes, which a later plan with the same tasks can take instead of reading it.

use bytes::Bytes;
use fedvar_protocol::{Digest, codec};

use super::Merger;
use super::early_rows::DatasetResults;
use crate::plan::{Plan, TaskBuilder};

/// Parts are encoded as they are in memory, so those of another release are not used.
const FORMAT: &str = env!("CARGO_PKG_VERSION");

/// Returns a hash of everything that the results of each site depend on, which includes each dataset's version.
///
/// Call it before a run adds early positions to `plan`. They make a result hold more, and keep it valid.
pub(crate) fn compute_site_fingerprints(plan: &Plan) -> Vec<Digest> {
    let mut builder = TaskBuilder::default();
    let fingerprints = plan.sites.iter().map(|site| {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&codec::encode(&(FORMAT, plan.matching, plan.target.loci.len(), site.site.incarnation)));
        for planned in &plan.datasets[site.datasets.clone()] {
            hasher.update(&codec::encode(&(planned.dataset.version, planned.adds_counts, planned.tasks.len())));
            for index in planned.tasks.clone() {
                let (planned_task, task) = (&plan.tasks[index], builder.build_task(plan, index, 0));
                hasher.update(&codec::encode(&(
                    planned_task.contig_index,
                    &planned_task.work,
                    task.right_margin,
                    task.spec,
                )));
            }
        }
        Digest::from(hasher.finalize())
    });
    fingerprints.collect()
}

impl Merger<'_> {
    /// The site must be complete, so it has no sets of people, and its batches must be in memory. No batch of it can be merged.
    pub fn encode_site(&self, site_index: usize) -> Bytes {
        assert!(self.is_complete(site_index));
        let encode_dataset = |index: usize| {
            let tasks = self.plan.datasets[index].tasks.clone();
            (tasks.start, (&self.datasets[index], self.batches.get(tasks).unwrap_or_default()))
        };
        codec::encode(&self.plan.sites[site_index].datasets.clone().map(encode_dataset).collect::<Vec<_>>()).into()
    }

    /// Completes a site with `part`, which a plan with the same fingerprint encoded `age_ms` ago.
    pub fn restore_site(&mut self, site_index: usize, part: &[u8], age_ms: u64) -> Result<(), codec::DecodeError> {
        let datasets: Vec<(usize, DatasetResults)> = codec::decode(part)?;
        for (index, (earlier_start, mut results)) in self.plan.sites[site_index].datasets.clone().zip(datasets) {
            if self.is_open(index) {
                results.0.totals.move_task_indexes(earlier_start, self.plan.datasets[index].tasks.start);
                results.0.totals.stored_age_ms = age_ms;
                self.restore_results(index, results);
            }
        }
        Ok(())
    }
}
