//! The datasets and the list whose events are known exactly.
//!
//! They have their own assembly, so no query consults them. One dataset at a time switches to its other cohort, and the
//! next switch waits for the events. Each switch raises some entries, so no evaluation can go unseen.

use fedvar_testkit::model::Model;
use fedvar_testkit::oracle::Oracle;
use itertools::Itertools;

use crate::scenario::{AMPLE_SITE_INDEXES, CHANGING_SITE_INDEX, SITES};

pub(crate) const WATCHED_ASSEMBLY: &str = "watched";
/// Each has one watch of the list.
pub(crate) const LIST_OWNERS: [&str; 2] = ["list-owner0", "list-owner1"];
/// The site index and the two cohorts of each dataset.
pub(crate) const WATCHED_DATASETS: [(usize, [usize; 2]); 3] =
    [(CHANGING_SITE_INDEX, [7, 9]), (CHANGING_SITE_INDEX, [10, 11]), (AMPLE_SITE_INDEXES[0], [6, 8])];
const RISING_ENTRY_COUNT: usize = 4;

/// The site, the variant, `previous_carrier_count` and `carrier_count` of an event.
pub(crate) type Rise = (String, String, u64, u64);

pub(crate) struct WatchedList {
    /// Each variant with its carriers by cohort.
    entries: Vec<(String, Vec<u64>)>,
    /// For each dataset, the index of its current cohort.
    cohort_indexes: [usize; WATCHED_DATASETS.len()],
}

impl WatchedList {
    pub fn new(model: &Model) -> Self {
        let (oracle, contig) = (Oracle::new(model, &[]), &model.contigs[0]);
        let iter_entries = || {
            let rows = oracle.iter_rows(0, contig.get_extent());
            rows.filter(|row| row.reference.len() == 1 && row.alternate.len() == 1).map(|row| {
                let counts = oracle.count_carriers_by_site(&oracle.look_up_variant(0, &row.to_variant()).1);
                (format!("{}:{}:{}:{}", contig.name, row.position, row.reference, row.alternate), counts)
            })
        };
        let switches = WATCHED_DATASETS.iter().flat_map(|&(_, [first, second])| [(first, second), (second, first)]);
        let entries = switches.flat_map(|(previous, next)| {
            iter_entries().filter(move |(_, counts)| counts[next] > counts[previous]).take(RISING_ENTRY_COUNT)
        });
        Self { entries: entries.unique().collect(), cohort_indexes: Default::default() }
    }

    pub fn list_variants(&self) -> Vec<String> {
        self.entries.iter().map(|(variant, _)| variant.clone()).collect()
    }

    pub fn get_other_cohort(&self, dataset_index: usize) -> usize {
        WATCHED_DATASETS[dataset_index].1[1 - self.cohort_indexes[dataset_index]]
    }

    /// Returns the events that the switch must give, sorted.
    pub fn switch_cohort(&mut self, dataset_index: usize) -> Vec<Rise> {
        let site_index = WATCHED_DATASETS[dataset_index].0;
        let previous_counts = self.count_carriers(site_index);
        self.cohort_indexes[dataset_index] ^= 1;
        let counts = previous_counts.into_iter().zip(self.count_carriers(site_index));
        let rises = self.list_variants().into_iter().zip(counts).filter(|(_, (previous, count))| count > previous);
        rises
            .map(|(variant, (previous, count))| (SITES[site_index].id.into(), variant, previous, count))
            .sorted()
            .collect()
    }

    fn count_carriers(&self, site_index: usize) -> Vec<u64> {
        let datasets = WATCHED_DATASETS.iter().zip(self.cohort_indexes).filter(|(dataset, _)| dataset.0 == site_index);
        let cohorts = datasets.map(|((_, cohorts), index)| cohorts[index]).collect_vec();
        self.entries.iter().map(|(_, counts)| cohorts.iter().map(|&cohort| counts[cohort]).sum()).collect()
    }
}
