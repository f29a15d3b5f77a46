//! The oracles of the groups of the sample sheets.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;

use super::Oracle;
use crate::synth::sheet::compute_sheet_values;

pub const GROUP_COLUMNS: [&str; 2] = ["ancestry", "status"];

/// By the values of [`GROUP_COLUMNS`], an oracle that includes only the people with them.
pub type GroupOracles<'a> = BTreeMap<[&'static str; 2], Oracle<'a>>;

impl<'a> Oracle<'a> {
    pub fn get_groups(&self) -> &GroupOracles<'a> {
        self.groups.get_or_init(|| self.build_groups())
    }

    fn build_groups(&self) -> GroupOracles<'a> {
        let everybody: FixedBitSet = (0..self.model.person_count as usize).collect();
        let create_oracle = || Self {
            is_site_included: self.is_site_included.clone(),
            excluded_people: everybody.clone(),
            ..Self::new(self.model, &[])
        };
        let mut groups = GroupOracles::new();
        for dataset in self.iter_datasets() {
            for person in dataset.people.clone().filter(|&person| !self.excluded_people.contains(person as usize)) {
                let [_, ancestry, status] = compute_sheet_values(self.model, dataset, person);
                groups.entry([ancestry, status]).or_insert_with(create_oracle).excluded_people.remove(person as usize);
            }
        }
        groups
    }
}
