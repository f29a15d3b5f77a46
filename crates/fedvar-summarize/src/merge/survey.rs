//! Derives the survey of a new version, from which registration finds its gaps.

use std::collections::BTreeMap;

use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::{RecordDistribution, join_clusters};
use fedvar_genome::interval::Interval;
use fedvar_protocol::survey::DatasetSurvey;

use super::KeptData;

/// By contig, the clusters of the rows and the called spans that were taken from the previous version.
pub type ObservedClusters<'a> = BTreeMap<&'a ContigKey, Vec<Interval>>;

pub fn add_survey(total: &mut DatasetSurvey, survey: DatasetSurvey) {
    total.ignored_contigs.extend(survey.ignored_contigs);
    total.aliases.extend(survey.aliases);
    for (key, contig) in survey.contigs {
        total.contigs.entry(key).and_modify(|total| total.survey.merge(&contig.survey)).or_insert(contig);
    }
}

/// Returns the previous version's survey without the records of the files that it loses, so that a removed shard
/// becomes a gap.
pub fn survey_kept_files(kept: &KeptData<'_>, mut observed_clusters: ObservedClusters<'_>) -> DatasetSurvey {
    let mut survey = kept.version.description.survey.clone();
    if kept.files.len() == kept.version.files.len() {
        return survey;
    }
    for (key, contig) in &mut survey.contigs {
        let (mut record_count, mut spans) = (0, Vec::new());
        for records in kept.files.iter().flat_map(|file| file.get_records(key)) {
            record_count += records.record_count;
            spans.extend(&records.clusters);
            if records.clusters.is_empty() {
                spans.extend(observed_clusters.remove(key).unwrap_or_default());
            }
        }
        let restrict_distribution = |old: RecordDistribution| {
            if record_count == old.record_count {
                return old;
            }
            let clusters = join_clusters(spans);
            let extent = clusters.iter().copied().reduce(Interval::enclose);
            let positions = extent.and_then(|extent| extent.intersect(old.positions)).unwrap_or(old.positions);
            RecordDistribution { record_count, positions, clusters }
        };
        contig.survey.distribution = contig.survey.distribution.take().map(restrict_distribution);
    }
    survey.contigs.retain(|_, contig| contig.survey.get_extent().is_some());
    survey
}
