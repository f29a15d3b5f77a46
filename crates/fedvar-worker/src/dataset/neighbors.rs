//! Finds the bases that a file can cover: its extent, and the distance to the adjacent shards of the same people.

use std::hash::Hash;

use fedvar_genome::interval::Interval;
use foldhash::HashMap;

/// Extends each interval up to the nearest disjoint ones with an equal series key, or else to the ends of the contig.
/// An interval without a key stays as it is.
pub(super) fn extend_to_neighbors<K: Eq + Hash>(extents: &[(Option<K>, Interval)]) -> Vec<Interval> {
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
