//! Finds the intervals that overlap a query in O(log n) time for each result.

use fedvar_genome::interval::Interval;

struct Node<T> {
    interval: Interval,
    /// The largest end in the subtree.
    max_end: u64,
    value: T,
}

/// Nodes sorted by start. The middle node of a slice is the root of the subtree that the slice forms.
pub(crate) struct IntervalTree<T>(Vec<Node<T>>);

impl<T: Clone> IntervalTree<T> {
    pub fn new(entries: impl IntoIterator<Item = (Interval, T)>) -> Self {
        let mut nodes: Vec<_> =
            entries.into_iter().map(|(interval, value)| Node { interval, max_end: 0, value }).collect();
        nodes.sort_by_key(|node| node.interval.start);
        update_max_ends(&mut nodes);
        Self(nodes)
    }

    /// Returns the values whose interval overlaps `query`, by ascending start.
    pub fn find_overlapping(&self, query: Interval) -> Vec<T> {
        let mut values = Vec::new();
        append_overlapping(&self.0, query, &mut values);
        values
    }

    /// Returns the last value that starts at or before `position`, or else the first value.
    pub fn find_nearest(&self, position: u64) -> Option<T> {
        let index = self.0.partition_point(|node| node.interval.start <= position).saturating_sub(1);
        self.0.get(index).map(|node| node.value.clone())
    }
}

fn update_max_ends<T>(nodes: &mut [Node<T>]) -> u64 {
    let (left, [root, right @ ..]) = nodes.split_at_mut(nodes.len() / 2) else { return 0 };
    root.max_end = root.interval.end.max(update_max_ends(left)).max(update_max_ends(right));
    root.max_end
}

fn append_overlapping<T: Clone>(nodes: &[Node<T>], query: Interval, values: &mut Vec<T>) {
    let (left, [root, right @ ..]) = nodes.split_at(nodes.len() / 2) else { return };
    if root.max_end < query.start {
        return;
    }
    append_overlapping(left, query, values);
    if root.interval.start <= query.end {
        values.extend(root.interval.overlaps(query).then(|| root.value.clone()));
        append_overlapping(right, query, values);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlap_search_equals_linear_scan() {
        let intervals: Vec<_> =
            (0..100).map(|index| Interval::new(index * 3, index * 3 + index * index % 41)).collect();
        for count in [0, 1, 2, 7, 100] {
            let tree = IntervalTree::new(intervals[..count].iter().rev().map(|&interval| (interval, interval)));
            for query in (0..350).map(|start| Interval::new(start, start + start % 5)) {
                let expected: Vec<_> =
                    intervals[..count].iter().copied().filter(|interval| interval.overlaps(query)).collect();
                assert_eq!(tree.find_overlapping(query), expected);
            }
        }
    }
}
