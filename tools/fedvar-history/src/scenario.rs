//! The sites, the datasets and the queries of a run.
//!
//! A cohort is one site of the generated federation. Every recorded site serves the files of all
//! cohorts, so a dataset can be replaced by other people, and can move between sites.

use fedvar_api::admin::Resident;
use fedvar_api::query::QueryKind;
use fedvar_testkit::bench::workload::{Query, Target, VariantTarget, Workload};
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
    /// A third of the queries consult only sites with caches, of which one is paused at times. Stale data is resident.
    CachedAnswers,
    /// Sites have `resident: keys` in place of `counts`.
    ResidentKeys,
    /// Users create and delete watches, and read their events. A webhook fails at times.
    Watches,
    /// Users annotate the same few batches repeatedly.
    Annotations,
    /// Tokens are revoked, and datasets are limited to a group that no user has.
    Revocations,
    /// The audit log is read after the load.
    Audit,
}

pub(crate) const USER_COUNT: usize = 40;

/// Returns the name of the user who sends the query with `query_index`.
pub(crate) fn format_user_name(query_index: usize) -> String {
    format!("user{}", query_index % USER_COUNT)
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

/// A site with a lower `cache_ttl_s` has no resident data.
const MIN_RESIDENT_TTL_S: f64 = 6.0;

#[derive(Clone, Copy)]
pub(crate) struct CacheSettings {
    pub cache_ttl_s: f64,
    pub stale_if_error_s: f64,
    pub resident: Resident,
}

impl CacheSettings {
    pub fn new(site_index: usize, scenarios: &[Scenario]) -> Self {
        let resident = if scenarios.contains(&Scenario::ResidentKeys) { Resident::Keys } else { Resident::Counts };
        if !scenarios.contains(&Scenario::StaleData) || !STALE_SITE_INDEXES.contains(&site_index) {
            return Self { cache_ttl_s: SITES[site_index].cache_ttl_s, stale_if_error_s: 0.0, resident };
        }
        let cache_ttl_s = if scenarios.contains(&Scenario::CachedAnswers) { MIN_RESIDENT_TTL_S } else { 2.0 };
        Self { cache_ttl_s, stale_if_error_s: 24.0, resident }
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
/// With [`Scenario::CachedAnswers`]. Each of [`SITE_SELECTIONS`] has a site without a cache, so it always needs a worker.
pub(crate) const CACHED_SITE_SELECTIONS: [&[usize]; 3] = [&[5], &[5, 6], &[1]];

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

/// An insertion of these bases ends each annotated batch, and is in no query.
pub(crate) const ANNOTATION_MARKER: &str = "GATTACAGGCTTAACCGTAGCATCGGATCCTTAGACGT";

/// Returns the batches of [`Scenario::Annotations`]. Common variants are among them, whose totals workers cache.
pub(crate) fn generate_annotated_batches(model: &Model) -> Vec<Vec<VariantTarget>> {
    let mut workload = Workload::new(model, !model.options.seed);
    let mut draw_variant = |index: usize| {
        let target = match index % 2 {
            0 => workload.draw_exonic_variant(false),
            _ => workload.draw_variant_count().target,
        };
        let Target::Variant(variant) = target else { unreachable!("both targets are variants") };
        variant
    };
    [20, 100, 100, 400].map(|length| (0..length).map(&mut draw_variant).collect()).into()
}

/// Returns the body of the request that annotates `batch`.
pub(crate) fn format_annotated_batch(model: &Model, batch: &[VariantTarget]) -> String {
    let (contig, position) = (&model.contigs[0], model.contigs[0].length / 2);
    let base: String = contig.iter_bases(position, 1).collect();
    let lines: String = batch.iter().map(|target| format!("{}\n", target.text)).collect();
    format!("{lines}{}:{position}:{base}:{base}{ANNOTATION_MARKER}\n", contig.name)
}
