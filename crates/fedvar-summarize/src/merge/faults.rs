//! Lists the files that registration can refuse.

use std::collections::HashMap;

use fedvar_coverage::density::PositionSamples;
use fedvar_formats::description::{DatasetDescription, FaultyFile};
use fedvar_formats::summary::TargetSets;
use itertools::Itertools;

use super::Merge;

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
        let manifest_indexes: HashMap<_, _> = description.file_hashes.iter().zip(0..).collect();
        let files = self.iter_files().enumerate().filter_map(|(index, file)| {
            Some(FaultyFile {
                faults: *faults.get(&index)?,
                call_set: self.get_profile(index, file, None).call_set,
                manifest_index: manifest_indexes[&file.path_hash],
                identity: file.get_whole_path_identity(),
            })
        });
        files.sorted_by_key(|file| file.manifest_index).collect()
    }
}
