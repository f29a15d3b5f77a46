//! Derives the survey of a new version, from which registration finds the dataset's gaps.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use fedvar_formats::description::FaultyFile;
use fedvar_formats::summary::TargetSets;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::{RecordDistribution, join_clusters};
use fedvar_genome::interval::Interval;
use fedvar_protocol::coverage_check::PositionSamples;
use fedvar_protocol::inspection::NameHash;
use fedvar_protocol::survey::DatasetSurvey;
use itertools::Itertools;

use super::Merge;

/// By contig, the clusters of the rows of the new version.
pub type RowClusters<'a> = BTreeMap<&'a ContigKey, Vec<Interval>>;

impl Merge<'_> {
    /// The distributions are those of the files that still have people, whether they were read or kept.
    pub fn build_survey(&self, mut row_clusters: RowClusters<'_>) -> Result<DatasetSurvey> {
        let mut total = self.kept.map(|kept| kept.version.description.survey.clone()).unwrap_or_default();
        for run in self.runs {
            let survey = run.read_survey()?;
            total.aliases.extend(survey.aliases);
            for (key, contig) in survey.contigs {
                total.contigs.entry(key).and_modify(|total| total.survey.merge(&contig.survey)).or_insert(contig);
            }
        }
        let (excluded_files, files): (Vec<_>, Vec<_>) =
            self.iter_files().partition(|file| file.is_excluded(self.excluded_people));
        for (key, contig) in &mut total.contigs {
            let records = files.iter().flat_map(|file| file.get_records(key));
            contig.survey.sample = Default::default();
            let untargeted_files = files.iter().filter(|file| file.profile.targets.is_none());
            untargeted_files
                .flat_map(|file| file.get_records(key))
                .for_each(|records| contig.survey.sample.merge(&records.sample));
            let mut spans = row_clusters.remove(key).unwrap_or_default();
            spans.extend(records.clone().flat_map(|records| &records.clusters));
            let record_count = records.clone().map(|records| records.record_count).sum();
            // A contig on which only withdrawn people have records stays in the dataset, and covers nobody.
            let positions = records.map(|records| records.positions).reduce(Interval::enclose).or_else(|| {
                spans = vec![Interval::new(1, 1)];
                excluded_files.iter().any(|file| !file.get_records(key).is_empty()).then_some(spans[0])
            });
            contig.survey.distribution = positions.map(|positions| RecordDistribution {
                record_count,
                positions,
                clusters: join_clusters(spans),
            });
        }
        total.contigs.retain(|_, contig| contig.survey.get_extent().is_some());
        Ok(total)
    }

    /// Returns [`fedvar_formats::description::DatasetDescription::faulty_files`].
    /// `file_hashes` are the path hashes in the order of the manifest, and `targets` are the files' own.
    pub fn collect_faults(&self, file_hashes: &[NameHash], targets: &TargetSets) -> Vec<FaultyFile> {
        let mut samples = HashMap::<_, PositionSamples>::new();
        for file in self.iter_files().filter(|file| !file.is_excluded(self.excluded_people)) {
            let samples = samples.entry(file.profile.targets).or_default();
            file.contigs.iter().for_each(|contig| samples.add_sample(&contig.key, &contig.sample));
        }
        let faults = self.coverage.collect_faults(&samples, targets);
        let manifest_indexes: HashMap<_, _> = file_hashes.iter().zip(0..).collect();
        let files = self.iter_files().enumerate().filter_map(|(index, file)| {
            Some(FaultyFile {
                faults: *faults.get(&index)?,
                manifest_index: manifest_indexes[&file.path_hash],
                identity: file.get_whole_path_identity(),
                column_count: file.column_count,
            })
        });
        files.sorted_by_key(|file| file.manifest_index).collect()
    }
}
