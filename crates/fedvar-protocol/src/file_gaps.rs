//! The gaps of a dataset's files in the catalog.

use std::collections::BTreeSet;

use fedvar_coverage::file_gaps::{CoverageResolver, FileOutline, ResolvedCoverage};
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, intersect_intervals};

use crate::catalog::Assembly;
use crate::dataset::{Dataset, DatasetFiles};
use crate::file::FileEntry;
use crate::inspection::FileMeasurements;

impl DatasetFiles {
    /// Sets the files' own gaps. `measurements` has an item for each file.
    pub fn resolve_coverage(
        &mut self,
        dataset: &Dataset,
        assembly: &Assembly,
        measurements: &[Option<FileMeasurements>],
    ) -> ResolvedCoverage {
        let mut resolver = CoverageResolver::default();
        for (index, (entry, measurements)) in self.files.iter().zip(measurements).enumerate() {
            let Some(FileMeasurements { is_verified: true, survey, .. }) = measurements else { continue };
            // A file that version 0.3 registered has no call set, and keeps its gaps until it is read again.
            let Some(call_set) = dataset.call_sets.iter().find(|call_set| Some(call_set.id) == entry.call_set) else {
                continue;
            };
            let covers_small = survey.kinds.to_content().covers_small;
            let distributions = survey
                .contigs
                .iter()
                .filter_map(|contig| Some((contig.key.clone(), contig.survey.extract_own_distribution(covers_small)?)));
            let mixed_distributions = survey.contigs.iter().filter_map(|contig| {
                Some((contig.key.clone(), contig.survey.extract_mixed_distribution(covers_small)?))
            });
            let numbering = self.sample_numberings.get(&entry.sample_list_digest).filter(|_| entry.has_people());
            let file = FileOutline {
                people: (0..entry.sample_count).filter_map(|column| Some(numbering?.get_person(column).0)).collect(),
                kinds: survey.kinds,
                targets: entry.targets,
                distributions: distributions.collect(),
                mixed_distributions: mixed_distributions.collect(),
            };
            resolver.add_file(index, file, call_set, |person| self.withdrawn.binary_search(&person).is_ok());
        }
        let human_assembly = HumanAssembly::from_name(&assembly.id);
        let coverage = resolver.resolve_coverage(human_assembly.as_slice(), |key| assembly.get_reference_length(key));
        for &index in BTreeSet::from_iter(coverage.gaps.keys().chain(coverage.other_gaps.keys())) {
            let file = &self.files[index];
            let has_targets = file.targets.is_some() || dataset.targets.is_some();
            let keys: BTreeSet<_> = match has_targets && file.is_single_sample() {
                true => dataset.contigs.keys().cloned().collect(),
                false => file.contigs.iter().map(|contig| contig.key.clone()).collect(),
            };
            for key in keys {
                let lists = coverage.get_gaps(index, Some(&key)).select_lists(has_targets);
                let contig = dataset.contigs.get(&key).filter(|_| !has_targets);
                if intersect_intervals(&lists[0], contig.map_or(&[], |contig| &contig.gaps)) != lists[0] {
                    self.set_file_gaps(index, &key, lists);
                }
            }
        }
        coverage
    }

    /// Stores a result of [`FileGaps::select_lists`] for the file at `file_index` on contig `key`.
    pub(crate) fn set_file_gaps(&mut self, file_index: usize, key: &ContigKey, lists: [Vec<Interval>; 4]) {
        for (index, digest) in self.files[file_index].compute_type_gaps_keys().into_iter().enumerate() {
            if index == 0 || lists[index] != lists[0] {
                self.targets.entry(digest).or_default().insert(key.clone(), lists[index].clone());
            } else if let Some(stored_lists) = self.targets.get_mut(&digest) {
                stored_lists.remove(key);
            }
        }
    }

    /// Returns the own gaps of `file` on contig `key`, as [`FileGaps::select_lists`] does.
    pub fn get_file_gaps(&self, file: &FileEntry, key: &ContigKey) -> [&[Interval]; 4] {
        let find_list = |digest| Some(self.targets.get(&digest)?.get(key)?.as_slice());
        let digests = (!self.targets.is_empty()).then(|| file.compute_type_gaps_keys());
        let lists = digests.map_or([None; 4], |digests| digests.map(find_list));
        lists.map(|list| list.or(lists[0]).unwrap_or_default())
    }
}

impl Assembly {
    pub fn get_reference_length(&self, key: &ContigKey) -> Option<u64> {
        Some(self.reference.as_ref()?.contigs.get(key)?.base_count)
    }

    /// Returns the human build that the lengths of its reference identify, if its ID names none. Only a release up to
    /// 0.4 has registered such an assembly.
    pub fn find_unnamed_reference_build(&self) -> Option<HumanAssembly> {
        let reference = self.reference.as_ref().filter(|_| HumanAssembly::from_name(&self.id).is_none())?;
        HumanAssembly::from_lengths(reference.contigs.iter().map(|(key, contig)| (key, contig.base_count)))
    }

    /// Without a reference, the ID of a human assembly gives the length.
    pub fn get_expected_length(&self, key: &ContigKey) -> Option<u64> {
        match self.reference {
            Some(_) => self.get_reference_length(key),
            None => HumanAssembly::from_name(&self.id)?.get_contig_length(key),
        }
    }
}
