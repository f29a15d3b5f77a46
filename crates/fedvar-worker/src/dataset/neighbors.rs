//! Finds the bases that a file can cover: its extent, and the distance to the adjacent shards of the same people.

use std::hash::Hash;

use fedvar_genome::interval::Interval;
use fedvar_protocol::file::{FileContig, FileEntry};
use foldhash::HashMap;
use itertools::Itertools;

/// Smaller files can have disjoint extents by chance, as the SNVs and the indels of a panel do.
const MIN_SHARD_SIZE: u64 = 1 << 20;
/// A pipeline divides the same people's variants by type into no more files.
const MAX_UNSHARDED_FILE_COUNT: usize = 4;

/// Returns for each of the `files` of one contig the interval in which a query confirms its version. Only a shard ends
/// before the contig does. A file that `covers_targets` does so without records.
pub(super) fn list_confirmed_intervals(
    files: &[(&FileEntry, &FileContig)],
    covers_targets: impl Fn(&FileEntry) -> bool,
) -> Vec<Interval> {
    let identify_series = |file: &FileEntry| (file.sample_list_digest, file.call_set, file.content);
    let file_counts = files.iter().counts_by(|(file, _)| identify_series(file));
    let identify_extent = |(index, &(file, contig)): (usize, &(&FileEntry, &FileContig))| {
        let series = identify_series(file);
        let has_unnamed_owner = file.is_one_person && file.sample_count == 0;
        let is_shard = contig.compressed_size >= MIN_SHARD_SIZE
            || file.sample_count > 0 && file_counts[&series] > MAX_UNSHARDED_FILE_COUNT;
        let own_index = (!is_shard || has_unnamed_owner || covers_targets(file)).then_some(index);
        (contig.moved_region.is_none().then_some((series, own_index)), contig.extent)
    };
    extend_to_neighbors(&Vec::from_iter(files.iter().enumerate().map(identify_extent)))
}

/// Extends each interval up to the nearest disjoint ones with an equal series key, or else to the ends of the contig.
/// An interval without a key stays as it is.
fn extend_to_neighbors<K: Eq + Hash>(extents: &[(Option<K>, Interval)]) -> Vec<Interval> {
    let mut bounds: HashMap<_, (Vec<u64>, Vec<u64>)> = HashMap::default();
    for (key, extent) in extents {
        bounds.entry(key).or_default().extend([(extent.start, extent.end)]);
    }
    for (starts, ends) in bounds.values_mut() {
        starts.sort_unstable();
        ends.sort_unstable();
    }
    let extend = |(key, extent): &(Option<K>, Interval)| {
        let Some((starts, ends)) = key.as_ref().map(|_| &bounds[key]) else { return *extent };
        let previous_end = ends[..ends.partition_point(|&end| end < extent.start)].last();
        let next_start = starts.get(starts.partition_point(|&start| start <= extent.end));
        Interval::new(
            previous_end.map_or(Interval::WHOLE_CONTIG.start, |end| end + 1),
            next_start.map_or(Interval::WHOLE_CONTIG.end, |start| start - 1),
        )
    };
    extents.iter().map(extend).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shard_ends_at_its_neighbors_and_other_files_span_the_contig() {
        let extents =
            [(Some('a'), 10, 20), (Some('a'), 50, 60), (Some('a'), 90, 95), (Some('b'), 55, 56), (None, 1, 2)];
        let intervals = extend_to_neighbors(&extents.map(|(key, start, end)| (key, Interval::new(start, end))));
        let Interval { start, end } = Interval::WHOLE_CONTIG;
        let expected = [(start, 49), (21, 89), (61, end), (start, end), (1, 2)];
        assert_eq!(intervals, expected.map(|(start, end)| Interval::new(start, end)));
    }
}
