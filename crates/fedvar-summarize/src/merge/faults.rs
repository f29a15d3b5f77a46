//! Lists the files that registration can refuse, with the facts that decide whether a withdrawal exempts them.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use fedvar_coverage::density::{PositionSamples, shows_density};
use fedvar_formats::description::{DatasetDescription, FaultyFile};
use fedvar_formats::summary::TargetSets;
use fedvar_genome::contig::ContigKey;
use itertools::Itertools;

use super::Merge;
use crate::state::FileState;

/// Bounds [`FaultyFile::differing_people`].
const MAX_DIFFERING_PERSON_COUNT: usize = 1024;

/// Some files of small variants that have the same people, no targets and no reference blocks.
#[derive(Default)]
struct PeopleGroup<'a> {
    file_indexes: Vec<usize>,
    keys: BTreeSet<&'a ContigKey>,
    has_fault: bool,
}

impl Merge<'_> {
    /// Returns [`DatasetDescription::faulty_files`].
    /// `description` has its `file_hashes`, and `targets` are the files' own.
    pub fn collect_faults(&self, description: &DatasetDescription, targets: &TargetSets) -> Vec<FaultyFile> {
        let mut samples = HashMap::<_, PositionSamples>::new();
        for file in self.iter_files().filter(|file| !file.is_excluded(self.excluded_people)) {
            let samples = samples.entry(file.profile.targets).or_default();
            file.contigs.iter().for_each(|contig| samples.add_sample(&contig.key, &contig.sample));
        }
        let faults = self.coverage.collect_faults(&samples, targets);
        if faults.is_empty() {
            return Vec::new();
        }
        let mut differing_people = self.compare_people(|index| faults.contains_key(&index));
        let manifest_indexes: HashMap<_, _> = description.file_hashes.iter().zip(0..).collect();
        let files = self.iter_files().enumerate().filter_map(|(index, file)| {
            Some(FaultyFile {
                faults: *faults.get(&index)?,
                call_set: self.get_profile(index, file, None).call_set,
                manifest_index: manifest_indexes[&file.path_hash],
                identity: file.get_whole_path_identity(),
                column_count: file.column_count,
                differing_people: differing_people.remove(&index),
            })
        });
        files.sorted_by_key(|file| file.manifest_index).collect()
    }

    /// Returns the sorted numbers of the people of `file` who are not excluded.
    fn list_people(&self, file: &FileState) -> Vec<u32> {
        let people = file.iter_people().map(|person| person.0);
        people.filter(|&person| !self.excluded_people.contains(person)).sorted_unstable().dedup().collect()
    }

    /// Returns each [`FaultyFile::differing_people`] by file index. `has_fault` receives such an index.
    fn compare_people(&self, has_fault: impl Fn(usize) -> bool) -> HashMap<usize, Vec<u32>> {
        let mut groups = BTreeMap::<_, PeopleGroup<'_>>::new();
        for (index, file) in self.iter_files().enumerate().filter(|(_, file)| file.profile.targets.is_none()) {
            if file.profile.content.covers_small && !file.profile.content.has_reference_blocks && !file.is_empty() {
                let group = groups.entry(self.list_people(file)).or_default();
                group.file_indexes.push(index);
                let contigs = file.contigs.iter().filter(|contig| contig.own_distribution.is_some());
                group.keys.extend(contigs.map(|contig| &contig.key));
                group.has_fault |= has_fault(index);
            }
        }
        let (panels, genomes): (Vec<_>, Vec<_>) = groups.iter().partition(|(_, group)| group.has_fault);
        let memberships =
            genomes.iter().enumerate().flat_map(|(index, (people, _))| people.iter().zip(std::iter::repeat(index)));
        let (genomes_by_person, mut differences) = (memberships.into_group_map(), HashMap::new());
        for (people, panel) in panels {
            let shared_counts = people.iter().filter_map(|person| genomes_by_person.get(person)).flatten().counts();
            let candidates = shared_counts.into_iter().filter_map(|(&index, shared_count)| {
                let (other_people, genome) = genomes[index];
                let differing_count = people.len() + other_people.len() - 2 * shared_count;
                // On a contig that only the panel has, their union would have the fault too.
                let has_contigs = !panel.keys.difference(&genome.keys).any(|key| shows_density(key));
                (has_contigs && differing_count <= MAX_DIFFERING_PERSON_COUNT.min(shared_count))
                    .then_some((differing_count, other_people))
            });
            if let Some((_, other_people)) = candidates.min() {
                let pairs = people.iter().merge_join_by(other_people, Ord::cmp).filter(|pair| !pair.is_both());
                let difference = pairs.map(|pair| *pair.reduce(|person, _| person)).collect_vec();
                differences.extend(panel.file_indexes.iter().map(|&index| (index, difference.clone())));
            }
        }
        differences
    }
}
