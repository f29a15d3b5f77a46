//! Derives the survey of a new version, from which registration finds the dataset's gaps.

use std::collections::BTreeMap;

use anyhow::Result;
use fedvar_coverage::survey::DatasetSurvey;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::{RecordDistribution, join_clusters};
use fedvar_genome::interval::Interval;
use rayon::prelude::*;

use super::Merge;

/// By contig, the clusters of the rows of the new version.
pub type RowClusters<'a> = BTreeMap<&'a ContigKey, Vec<Interval>>;

impl Merge<'_> {
    /// The distributions are those of the files that still have people, whether they were read or kept.
    pub fn build_survey(&self, row_clusters: RowClusters<'_>) -> Result<DatasetSurvey> {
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
        total.contigs.par_iter_mut().for_each(|(key, contig)| {
            let records = files.iter().flat_map(|file| file.get_records(key));
            contig.survey.sample = Default::default();
            let untargeted_files = files.iter().filter(|file| file.profile.targets.is_none());
            untargeted_files
                .flat_map(|file| file.get_records(key))
                .for_each(|records| contig.survey.sample.merge(&records.sample));
            let mut spans = row_clusters.get(key).cloned().unwrap_or_default();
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
        });
        total.contigs.retain(|_, contig| contig.survey.get_extent().is_some());
        Ok(total)
    }
}
