//! The sites, the datasets and the queries of a run.
//!
//! A cohort is one site of the generated federation. Every recorded site serves the files of all
//! cohorts, so a dataset can be replaced by other people, and can move between sites.

use fedvar_api::query::QueryKind;
use fedvar_testkit::bench::workload::{Query, Workload};
use fedvar_testkit::model::{Model, ModelOptions};

pub(crate) const MAX_READ_DURATION_S: f64 = 2.0;
pub(crate) const COHORT_COUNT: usize = 12;

pub(crate) struct SitePlan {
    pub id: &'static str,
    /// The first cap, and any others that it changes between.
    pub caps: &'static [u32],
    pub cache_ttl_s: f64,
}

pub(crate) const SITES: [SitePlan; 7] = [
    SitePlan { id: "cap1", caps: &[1], cache_ttl_s: 1.0 },
    SitePlan { id: "cap2", caps: &[2], cache_ttl_s: 5.0 },
    SitePlan { id: "cap12", caps: &[12], cache_ttl_s: 0.0 },
    SitePlan { id: "cap40", caps: &[40], cache_ttl_s: 0.0 },
    SitePlan { id: "cap300", caps: &[300], cache_ttl_s: 0.0 },
    SitePlan { id: "changing", caps: &[60, 3, 24, 10, 5], cache_ttl_s: 300.0 },
    SitePlan { id: "deleted", caps: &[20, 2, 8], cache_ttl_s: 300.0 },
];
pub(crate) const CHANGING_SITE_INDEX: usize = 5;
pub(crate) const DELETED_SITE_INDEX: usize = 6;
/// The `sites` of a query, and its weight. The load exceeds what the small caps can serve, so
/// queries of all sites are often partial.
pub(crate) const SITE_SELECTIONS: [(Option<&[usize]>, u32); 4] =
    [(None, 30), (Some(&[2, 3, 4, 5]), 20), (Some(&[2, 3, 4]), 30), (Some(&[3, 4]), 20)];

pub(crate) struct DatasetPlan {
    pub id: &'static str,
    /// Pairs of a site index and a cohort. A dataset with several is replaced and deleted during the run.
    pub placements: &'static [(usize, usize)],
}

pub(crate) const DATASETS: [DatasetPlan; 9] = [
    DatasetPlan { id: "fixed1", placements: &[(0, 0)] },
    DatasetPlan { id: "fixed2", placements: &[(1, 1)] },
    DatasetPlan { id: "fixed3", placements: &[(2, 2)] },
    DatasetPlan { id: "fixed4", placements: &[(3, 4)] },
    DatasetPlan { id: "fixed5", placements: &[(4, 3)] },
    DatasetPlan { id: "fixed6", placements: &[(5, 5)] },
    DatasetPlan { id: "moved", placements: &[(4, 6), (3, 8), (4, 8)] },
    DatasetPlan { id: "replaced", placements: &[(5, 7), (5, 9)] },
    DatasetPlan { id: "deleted", placements: &[(6, 10), (6, 11)] },
];

pub(crate) fn build_model_options(seed: u64) -> ModelOptions {
    ModelOptions { seed, scale: 0.4, site_count: COHORT_COUNT, ..ModelOptions::default() }
}

/// Returns the endless sequence of queries, which the checker regenerates.
pub(crate) fn generate_queries(model: &Model) -> impl Iterator<Item = Query> {
    let mut workload = Workload::new(model, model.options.seed);
    (0_usize..).map(move |index| match index % 100 {
        7 | 32 | 57 | 82 => workload.draw_scan(index / 25),
        45 => workload.draw_contig_scan(QueryKind::Records, index / 100 % model.contigs.len(), false),
        95 => workload.draw_panel(if index % 1000 == 95 { 600 } else { 30 }),
        _ => workload.draw_interactive_query(0.5),
    })
}
