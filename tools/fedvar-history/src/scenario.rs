//! The sites, the datasets and the queries of a run.
//!
//! A cohort is one site of the generated federation. Every recorded site serves the files of all
//! cohorts, so a dataset can be replaced by other people, and can move between sites.

use fedvar_api::query::QueryKind;
use fedvar_testkit::bench::workload::{Query, Workload};
use fedvar_testkit::model::{Model, ModelOptions};
use serde::{Deserialize, Serialize};

/// What a run does besides its queries and its changes of the catalog. Scenarios can be combined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Scenario {
    /// Nodes, disks, links and sites fail.
    Faults,
    /// Users release small and large results.
    Releases,
    /// An admin erases the results of each deleted site.
    Erasures,
    /// Users cancel large queries while their rows are being stored.
    Cancellations,
    /// Reads of result segments fail temporarily, also while a disk is refilled. Needs cc and a dynamically linked fedvar.
    ReadErrors,
    /// Datasets are replaced and deleted while an earlier registration validates.
    OverlappingRegistrations,
    /// A fifth of the queries have `wait_for_sites`.
    WaitingQueries,
    /// Three sites have `stale_if_error_s`, and outages with denials, pauses and withdrawals in them.
    StaleData,
    /// Up to three more sites fail at one time, each in its own way.
    MixedSiteFaults,
    /// A worker or a coordinator crashes again soon after each restart.
    CrashLoops,
    /// A node cannot call the coordinators, cannot be called by them, or gets no responses.
    OneWayCuts,
    /// Coordinators are killed, and have empty or older disks at their restart.
    DiskLosses,
    /// Coordinators are killed, and lose their unsynced writes. Needs cc and a dynamically linked fedvar.
    PowerLosses,
}

pub(crate) const COHORT_COUNT: usize = 18;
/// This cohort and the later ones are hospitals: they have dataset summaries, weekly updates and withdrawals.
pub(crate) const FIRST_HOSPITAL_COHORT: usize = 13;
/// The cohorts whose files are registered with summaries.
pub(crate) const SUMMARIZED_COHORTS: [usize; 3] = [2, 8, 9];

pub(crate) struct SitePlan {
    pub id: &'static str,
    /// The first cap, and any others that it changes between.
    pub caps: &'static [u32],
    pub cache_ttl_s: f64,
    /// A stalled read lasts almost this long, so that it outlives its worker.
    pub max_read_duration_s: f64,
    pub stall_probability: f64,
}

impl SitePlan {
    const fn new(id: &'static str, caps: &'static [u32], cache_ttl_s: f64) -> Self {
        Self { id, caps, cache_ttl_s, max_read_duration_s: 2.0, stall_probability: 0.003 }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct CacheSettings {
    pub cache_ttl_s: f64,
    pub stale_if_error_s: f64,
}

impl CacheSettings {
    pub fn new(site_index: usize, has_stale_data: bool) -> Self {
        match has_stale_data && STALE_SITE_INDEXES.contains(&site_index) {
            true => Self { cache_ttl_s: 2.0, stale_if_error_s: 24.0 },
            false => Self { cache_ttl_s: SITES[site_index].cache_ttl_s, stale_if_error_s: 0.0 },
        }
    }
}

pub(crate) const SITES: [SitePlan; 8] = [
    SitePlan::new("cap1", &[1], 1.0),
    SitePlan::new("cap2", &[2], 5.0),
    SitePlan::new("cap12", &[12], 0.0),
    SitePlan::new("cap40", &[40], 0.0),
    SitePlan::new("cap300", &[300], 0.0),
    SitePlan::new("changing", &[60, 3, 24, 10, 5], 300.0),
    SitePlan::new("deleted", &[20, 2, 8], 300.0),
    // Its reads outlast a lease, so only a whole quarantine keeps its cap.
    SitePlan { max_read_duration_s: 25.0, stall_probability: 0.1, ..SitePlan::new("stalling", &[6], 0.0) },
];
/// The sites whose caps are far above the load.
pub(crate) const AMPLE_SITE_INDEXES: [usize; 2] = [3, 4];
pub(crate) const CHANGING_SITE_INDEX: usize = 5;
pub(crate) const DELETED_SITE_INDEX: usize = 6;
/// With [`Scenario::StaleData`]: a site with a summary, one with withdrawals, and one that is deleted.
pub(crate) const STALE_SITE_INDEXES: [usize; 3] = [2, CHANGING_SITE_INDEX, DELETED_SITE_INDEX];
pub(crate) const CONCURRENT_SITE_FAULT_COUNT: u64 = 3;
/// The `sites` of a query, and its weight. The load exceeds what the small caps can serve, so
/// queries of all sites are often partial.
pub(crate) const SITE_SELECTIONS: [(Option<&[usize]>, u32); 7] = [
    (None, 5),
    (Some(&[7]), 8),
    (Some(&[0, 1, 2, 3, 4, 5]), 20),
    (Some(&[2, 3, 4, 5]), 15),
    (Some(&[2, 3, 4]), 25),
    (Some(&[3, 4]), 15),
    (Some(&[4, 6]), 15),
];

pub(crate) struct DatasetPlan {
    pub id: &'static str,
    /// Pairs of a site index and a cohort. A dataset with several is replaced and deleted during the run.
    pub placements: &'static [(usize, usize)],
}

impl DatasetPlan {
    pub fn has_weekly_updates(&self) -> bool {
        self.placements[0].1 >= FIRST_HOSPITAL_COHORT
    }
}

pub(crate) const DATASETS: [DatasetPlan; 13] = [
    DatasetPlan { id: "fixed1", placements: &[(0, 0)] },
    DatasetPlan { id: "fixed2", placements: &[(1, 1)] },
    DatasetPlan { id: "fixed3", placements: &[(2, 2)] },
    DatasetPlan { id: "fixed4", placements: &[(3, 4)] },
    DatasetPlan { id: "fixed5", placements: &[(4, 3)] },
    DatasetPlan { id: "fixed6", placements: &[(5, 5)] },
    DatasetPlan { id: "fixed7", placements: &[(7, 12)] },
    DatasetPlan { id: "moved", placements: &[(4, 6), (3, 8), (4, 8)] },
    DatasetPlan { id: "replaced", placements: &[(5, 7), (5, 9)] },
    DatasetPlan { id: "deleted", placements: &[(6, 10), (6, 11)] },
    DatasetPlan { id: "genome-gvcfs", placements: &[(5, 13)] },
    DatasetPlan { id: "exome-batches", placements: &[(5, 14)] },
    DatasetPlan { id: "exome-vcfs", placements: &[(4, 17)] },
];

pub(crate) fn build_model_options(seed: u64) -> ModelOptions {
    let (hospital_count, people_scale) = (Some(COHORT_COUNT - FIRST_HOSPITAL_COHORT), Some(0.02));
    ModelOptions { seed, scale: 0.4, hospital_count, people_scale, site_count: COHORT_COUNT, ..ModelOptions::default() }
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
