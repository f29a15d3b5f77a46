//! Removes the positions of individual people's variants from what the catalog stores about a dataset's files.
//!
//! The bounds of a gap stay exact, because queries need them, and so do those of a shard. Every other position of a
//! file of few people is rounded.

use fedvar_genome::call_statistics::MIN_COHORT_SAMPLE_COUNT;
use fedvar_genome::coverage::{GRID_LENGTH, RecordDistribution};
use fedvar_genome::interval::{Interval, MAX_POSITION, complement};
use fedvar_genome::possible_interval::Placement;
use fedvar_protocol::catalog::{Catalog, CatalogChange};
use fedvar_protocol::dataset::{Dataset, DatasetFiles};
use fedvar_protocol::file::FileEntry;
use fedvar_protocol::inspection::FileMeasurements;
use itertools::Itertools;

use super::record::RegistrationRecord;

/// With so many records on a contig, a file keeps the exact positions of the first and of the last.
const MIN_SHARD_RECORD_COUNT: u64 = 100;

fn round_outward(interval: Interval) -> Interval {
    let start = (interval.start / GRID_LENGTH * GRID_LENGTH).max(1).min(interval.start);
    Interval::new(start, (interval.end | (GRID_LENGTH - 1)).min(MAX_POSITION).max(interval.end))
}

/// Rounds inward, so that a later gap is not too short. A bound beside an interval of one of `gap_lists` stays.
fn round_cluster(cluster: Interval, gap_lists: &[&[Interval]]) -> Interval {
    let has_gap = |get_bound: fn(&Interval) -> u64, position| {
        gap_lists.iter().any(|gaps| gaps.binary_search_by_key(&position, get_bound).is_ok())
    };
    let (keeps_start, keeps_end) =
        (has_gap(|gap| gap.end + 1, cluster.start), has_gap(|gap| gap.start, cluster.end + 1));
    let start = if keeps_start { cluster.start } else { cluster.start.next_multiple_of(GRID_LENGTH) };
    let end = if keeps_end { cluster.end } else { cluster.end / GRID_LENGTH * GRID_LENGTH };
    let position = match (keeps_start, keeps_end) {
        _ if start <= end => return Interval::new(start, end),
        (true, _) => start,
        (_, true) => end,
        _ => end + GRID_LENGTH / 2,
    };
    Interval::new(position, position)
}

fn round_distribution(distribution: &mut RecordDistribution, gap_lists: &[&[Interval]]) {
    // A shard that is added later can leave a gap beside the first or the last record.
    let extent = distribution.get_extent().filter(|_| distribution.record_count >= MIN_SHARD_RECORD_COUNT);
    let outer_gaps = extent.map_or(Vec::new(), |extent| complement(&[extent]));
    let gap_lists = [gap_lists, &[&outer_gaps]].concat();
    distribution.clusters.iter_mut().for_each(|cluster| *cluster = round_cluster(*cluster, &gap_lists));
    distribution.positions = round_cluster(distribution.positions, &gap_lists);
}

/// Rounds inward, because the extents of neighboring shards must not overlap. One without a whole cell is rounded outward.
fn round_snv_extent(extent: Interval) -> Interval {
    let (start, end) = (extent.start.next_multiple_of(GRID_LENGTH), (extent.end + 1) / GRID_LENGTH * GRID_LENGTH);
    if start < end { Interval::new(start, end - 1) } else { round_outward(extent) }
}

/// Returns whether a stored extent of SNVs can be wider than the true one.
pub fn may_be_widened(extent: Interval) -> bool {
    extent.base_count() <= 2 * GRID_LENGTH
}

fn has_few_people(file: &FileEntry) -> bool {
    file.sample_count < MIN_COHORT_SAMPLE_COUNT
}

/// Widens the extents and the links of `file`, which only makes a few more queries read it.
pub fn round_entry(file: &mut FileEntry) {
    if !has_few_people(file) {
        return;
    }
    for contig in &mut file.contigs {
        contig.extent = round_outward(contig.extent);
        for link in &mut contig.interval_links {
            (link.possible.interval, link.possible.placement) =
                (round_outward(link.possible.interval), Placement::Union);
            link.source = round_outward(link.source);
        }
        contig.interval_links = std::mem::take(&mut contig.interval_links).into_iter().dedup().collect();
    }
}

/// Returns whether `file` has people, and all are withdrawn.
pub fn is_withdrawn(files: &DatasetFiles, file: &FileEntry) -> bool {
    let is_masked = |column| {
        let person = files.sample_numberings[&file.sample_list_digest].get_person(column);
        files.withdrawn.binary_search(&person.0).is_ok()
    };
    file.has_people() && (0..file.sample_count).all(is_masked)
}

fn round_measurements(dataset: &Dataset, files: &DatasetFiles, file: &FileEntry, measurements: &mut FileMeasurements) {
    for contig in &mut measurements.survey.contigs {
        let survey = &mut contig.survey;
        survey.sample = Default::default();
        if !has_few_people(file) {
            continue;
        }
        // A dataset with targets has no gaps, and a file's own gaps follow from the simplified clusters.
        if dataset.targets.is_some() {
            survey.distribution.iter_mut().for_each(RecordDistribution::simplify_clusters);
        }
        let dataset_gaps = dataset.contigs.get(&contig.key).map_or(&[][..], |contig| &contig.gaps);
        let gap_lists = files.get_file_gaps(file, &contig.key).into_iter().chain([dataset_gaps]).collect_vec();
        let small_distribution = survey.details.as_mut().and_then(|details| details.small_distribution.as_mut());
        for distribution in survey.distribution.iter_mut().chain(small_distribution) {
            round_distribution(distribution, &gap_lists);
        }
        survey.snv_extent = survey.snv_extent.map(round_snv_extent);
    }
}

/// Stores `record` in `files`, whose gaps are final, without the positions that neither may hold.
pub fn store_record(dataset: &mut Dataset, files: &mut DatasetFiles, mut record: RegistrationRecord) {
    if files.files.iter().any(has_few_people) {
        dataset.contigs.values_mut().for_each(|contig| contig.extent = round_outward(contig.extent));
    }
    for index in 0..files.files.len() {
        let measurements = record.measurements.get_mut(index).and_then(Option::as_mut);
        let is_withdrawn = is_withdrawn(files, &files.files[index]);
        if is_withdrawn || files.files[index].contigs.is_empty() && measurements.is_none() {
            files.files[index].contigs.clear();
            files.files[index].compute_type_gaps_keys().iter().for_each(|key| _ = files.targets.remove(key));
        }
        round_entry(&mut files.files[index]);
        match measurements {
            Some(measurements) if is_withdrawn => {
                (measurements.read_sizes, measurements.survey.contigs) = Default::default();
                (measurements.is_erased, measurements.omits_clusters) = (true, false);
            }
            Some(measurements) => round_measurements(dataset, files, &files.files[index], measurements),
            None => {}
        }
    }
    for (key, clusters) in record.omitted_clusters.iter_mut().filter(|_| files.files.iter().any(has_few_people)) {
        let gaps = dataset.contigs.get(key).map_or(&[][..], |contig| &contig.gaps);
        clusters.iter_mut().for_each(|cluster| *cluster = round_cluster(*cluster, &[gaps]));
    }
    files.registration_record = record.encode();
    files.has_rounded_positions = true;
}

/// Returns whether an earlier release has stored `files`, with the exact positions of its records.
pub fn has_exact_positions(files: &DatasetFiles) -> bool {
    // Version 0.1 stored no record.
    !files.has_rounded_positions && !files.files.is_empty() && !files.registration_record.is_empty()
}

/// Returns the last change of a commit that replaces or deletes dataset `id`, if the ledger's files have its exact positions.
pub fn create_purge(catalog: &Catalog, id: &str) -> Option<CatalogChange> {
    catalog.dataset_files.get(id).is_some_and(|files| has_exact_positions(files)).then_some(CatalogChange::PurgeHistory)
}

/// Applies [`store_record`] to what an earlier release has stored.
pub fn round_stored_positions(dataset: &mut Dataset, files: &mut DatasetFiles) {
    // Nor did such a release check the assembly that the files' own targets state.
    for call_set in &mut dataset.call_sets {
        call_set.needs_new_read =
            files.files.iter().any(|file| file.targets.is_some() && file.call_set == Some(call_set.id));
    }
    store_record(dataset, files, RegistrationRecord::decode(&files.registration_record).unwrap_or_default());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cluster_keeps_only_the_bounds_of_gaps_and_never_grows_past_its_cells() {
        let gaps = [Interval::new(1, 50_006), Interval::new(70_010, 90_000)];
        for (cluster, expected) in [
            ((50_007, 70_009), (50_007, 70_009)),
            ((50_007, 60_001), (50_007, 59_392)),
            ((50_007, 50_009), (50_007, 50_007)),
            ((100_001, 100_001), (99_840, 99_840)),
            ((100_001, 103_000), (100_352, 102_400)),
        ] {
            let rounded = round_cluster(Interval::new(cluster.0, cluster.1), &[&gaps]);
            assert_eq!((rounded.start, rounded.end), expected);
            assert_eq!(round_cluster(rounded, &[&gaps]), rounded);
        }
    }
}
