//! Links from breakends to their mates. Many callers write one record for both, so no index has the mate's position.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use serde::{Deserialize, Serialize};

use crate::breakend::{Breakend, convert_event_class, create_junction};
use crate::contig::ContigKey;
use crate::interval::{Interval, merge_intervals};
use crate::matching::MAX_BREAKPOINT_DISTANCE;
use crate::variant::Variant;
use crate::variant_type::{VariantClass, VariantType};

/// The classes of the records that can name a mate.
pub const LINKING_CLASSES: [VariantClass; 2] = [VariantClass::Breakend, VariantClass::OtherSymbolic];
/// A dataset with more unpaired links keeps only ranges that contain their mates, which bounds its catalog entry.
pub const MAX_UNPAIRED_LINK_COUNT: usize = 500_000;
const MAX_RANGE_COUNT: usize = MAX_UNPAIRED_LINK_COUNT / 2;
const ANY_POSITION: u64 = u64::MAX;
/// Set in the `position` of a link that stands for the mates from there to its `mate_position`.
const RANGE_FLAG: u64 = 1 << 63;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BreakendLink {
    pub mate_contig: ContigKey,
    pub mate_position: u64,
    /// The POS of the record.
    pub position: u64,
    /// The type of the event between the two, if the mate is on the record's contig.
    pub junction_type: Option<VariantType>,
    /// The record passes FILTER.
    pub is_passing: bool,
    /// The [`hash_ids`] of the record. [`remove_paired_links`] clears it.
    #[serde(skip)]
    pub id_hashes: Option<[u32; 2]>,
}

/// Returns the hashes of a record's ID and INFO/MATEID, or `None` if one of them is missing.
pub fn hash_ids(id: &[u8], mate_id: &[u8]) -> Option<[u32; 2]> {
    let hasher = BuildHasherDefault::<DefaultHasher>::new();
    let hash_id = |id: &[u8]| (!matches!(id, b"" | b".")).then(|| hasher.hash_one(id) as u32);
    Some([hash_id(id)?, hash_id(mate_id)?])
}

impl BreakendLink {
    /// Returns the link of a spelled `alternate` at `position` of `contig`, if it names a mate.
    pub fn parse(contig: &ContigKey, position: u64, alternate: &str, is_passing: bool) -> Option<Self> {
        let breakend = Breakend::parse(alternate)?;
        let (mate_name, mate_position) = breakend.mate?;
        let event = breakend.infer_event(contig, position);
        let junction_type = event.map(|(class, _)| convert_event_class(class));
        Some(Self {
            mate_contig: ContigKey::new(mate_name),
            mate_position,
            position,
            junction_type,
            is_passing,
            id_hashes: None,
        })
    }

    /// Returns a link that stands for unknown links to `mate_contig`.
    pub fn for_whole_contig(mate_contig: ContigKey) -> Self {
        Self {
            mate_contig,
            mate_position: ANY_POSITION,
            position: 0,
            junction_type: None,
            is_passing: true,
            id_hashes: None,
        }
    }

    /// Returns a link that stands for the mates, and the junctions of `junction_type`, in `range` of `mate_contig`.
    pub fn for_range(mate_contig: ContigKey, range: Interval, junction_type: Option<VariantType>) -> Self {
        Self {
            position: range.start | RANGE_FLAG,
            mate_position: range.end,
            junction_type,
            ..Self::for_whole_contig(mate_contig)
        }
    }

    pub fn is_for_whole_contig(&self) -> bool {
        self.mate_position == ANY_POSITION
    }

    /// Returns whether the link is that of one record, which shows who carries it.
    pub fn has_record(&self) -> bool {
        !self.is_for_whole_contig() && self.position & RANGE_FLAG == 0
    }

    /// Returns a breakend that stands for the mate's missing record.
    pub fn create_mate(&self) -> Variant {
        let position = self.mate_position;
        Variant { position, reference: "N".into(), alternate: "<BND>".into(), end: position }
    }

    /// Returns [`Self::create_mate`], or for a range the possible mate that is nearest to `position`.
    pub fn create_nearest_mate(&self, position: u64) -> Variant {
        let (mate, span) = (self.create_mate(), self.get_mate_span());
        let position = if self.has_record() { mate.position } else { position.max(span.start).min(span.end) };
        Variant { position, end: position, ..mate }
    }

    /// Returns what [`crate::breakend::infer_junction`] returns for the lower of the two breakends.
    pub fn create_junction(&self) -> Option<Variant> {
        let Interval { start, end } = self.get_mate_span();
        create_junction(&Variant { position: start, end: start, ..self.create_mate() }, self.junction_type?, end)
    }

    /// Returns the interval that contains the mate and the junction.
    pub fn get_mate_span(&self) -> Interval {
        if self.is_for_whole_contig() {
            return Interval::WHOLE_CONTIG;
        }
        if !self.has_record() {
            return Interval::new(self.position & !RANGE_FLAG, self.mate_position);
        }
        let position = self.junction_type.map_or(self.mate_position, |_| self.position);
        Interval::new(position.min(self.mate_position), position.max(self.mate_position))
    }
}

/// Removes the links whose mates have a record that links back, and that passes FILTER if their own does.
/// `contigs` are those of one file, with their links. Among several samples, a nearby record can be another person's.
/// Two records whose mates are shifted equally, as Manta does by their homology, then pair only if each MATEID is the other's ID.
pub fn remove_paired_links(contigs: &mut [(ContigKey, &mut Vec<BreakendLink>)], sample_count: usize) {
    let mut records = Vec::new();
    for (key, links) in contigs.iter() {
        records.extend(links.iter().map(|link| (key.clone(), link.clone())));
    }
    fn get_sort_key((key, link): &(ContigKey, BreakendLink)) -> (&ContigKey, &ContigKey, u64) {
        (key, &link.mate_contig, link.position)
    }
    records.sort_unstable_by(|left, right| get_sort_key(left).cmp(&get_sort_key(right)));
    for (key, links) in contigs {
        links.retain_mut(|link| {
            let mate_hashes = link.id_hashes.take().map(|[id, mate_id]| [mate_id, id]);
            let max_distance = if sample_count > 1 && mate_hashes.is_none() { 0 } else { MAX_BREAKPOINT_DISTANCE };
            let count_before = |position| {
                records.partition_point(|record| get_sort_key(record) < (&link.mate_contig, &*key, position))
            };
            let start = count_before(link.mate_position.saturating_sub(max_distance));
            let mut candidates = records[start..count_before(link.mate_position + max_distance + 1)].iter();
            !candidates.any(|(other_key, other)| {
                let shift = link.mate_position.wrapping_sub(other.position);
                let is_same_junction = other.mate_position.wrapping_sub(link.position) == shift
                    && (shift == 0 || other.id_hashes == mate_hashes);
                (other.is_passing || !link.is_passing)
                    && other.mate_position.abs_diff(link.position) <= max_distance
                    && (sample_count <= 1 || is_same_junction)
                    && (other_key, other.position) != (&*key, link.position)
            })
        });
        links.shrink_to_fit();
    }
}

/// Returns links for about [`MAX_RANGE_COUNT`] ranges at most, which contain the mates and the junctions of `links`.
/// Each comes with the contig of its range.
pub fn collapse_links<'a>(links: impl Iterator<Item = &'a BreakendLink>) -> Vec<(ContigKey, BreakendLink)> {
    merge_into_ranges(links, MAX_RANGE_COUNT)
}

/// Leaves at most the `max_gap_count` longest gaps between the spans of one contig and junction type.
fn merge_into_ranges<'a>(
    links: impl Iterator<Item = &'a BreakendLink>,
    max_gap_count: usize,
) -> Vec<(ContigKey, BreakendLink)> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for link in links {
        groups.entry((&link.mate_contig, link.junction_type)).or_default().push(link.get_mate_span());
    }
    groups.values_mut().for_each(|spans| *spans = merge_intervals(std::mem::take(spans)));
    let pairs = groups.values().flat_map(|spans| spans.windows(2));
    let mut distances = Vec::from_iter(pairs.map(|pair| pair[1].start - pair[0].end));
    distances.sort_unstable();
    let max_distance = distances.into_iter().nth_back(max_gap_count).unwrap_or(0);
    let mut ranges = Vec::new();
    for ((key, junction_type), spans) in groups {
        for run in spans.chunk_by(|left, right| right.start - left.end <= max_distance) {
            let range = run[0].enclose(run[run.len() - 1]);
            ranges.push((key.clone(), BreakendLink::for_range(key.clone(), range, junction_type)));
        }
    }
    ranges
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_keep_the_longest_gaps() {
        let parse_link = |mate| BreakendLink::parse(&ContigKey::new("1"), 5, &format!("A[2:{mate}["), true).unwrap();
        let ranges = merge_into_ranges([900, 100, 110, 5000, 930].map(parse_link).iter(), 2);
        let spans = Vec::from_iter(ranges.iter().map(|(_, link)| link.get_mate_span()));
        assert_eq!(spans, [Interval::new(100, 110), Interval::new(900, 930), Interval::new(5000, 5000)]);
        assert_eq!(merge_into_ranges(ranges.iter().map(|(_, link)| link), 2), ranges);
    }

    #[test]
    fn shifted_links_of_several_samples_are_paired_only_with_mate_ids() {
        let cases = [
            ("abba", 103, 0),
            ("a.b.", 103, 2),
            ("abba", 104, 2),
            ("abcd", 103, 2),
            ("abbc", 103, 2),
            ("....", 103, 2),
        ];
        for (ids, mate, expected_count) in cases {
            let keys = ["1", "2"].map(ContigKey::new);
            let parse_link = |key, position, text: &str, ids: &str| {
                let id_hashes = hash_ids(&ids.as_bytes()[..1], &ids.as_bytes()[1..]);
                vec![BreakendLink { id_hashes, ..BreakendLink::parse(key, position, text, true).unwrap() }]
            };
            let mut first = parse_link(&keys[0], 100, "A]2:503]", &ids[..2]);
            let mut second = parse_link(&keys[1], 500, &format!("A]1:{mate}]"), &ids[2..]);
            remove_paired_links(&mut [(keys[0].clone(), &mut first), (keys[1].clone(), &mut second)], 2);
            assert_eq!(first.len() + second.len(), expected_count);
        }
    }

    #[test]
    fn only_reciprocal_links_are_paired() {
        let [first_key, second_key] = ["1", "2"].map(ContigKey::new);
        let parse_links = |key, records: &[(u64, &str)]| {
            Vec::from_iter(
                records.iter().filter_map(|&(position, text)| BreakendLink::parse(key, position, text, true)),
            )
        };
        let mut first = parse_links(&first_key, &[(100, "A[2:500["), (900, "A[2:500["), (2000, "A[1:2050[")]);
        let mut second = parse_links(&second_key, &[(503, "]chr1:100]A")]);
        remove_paired_links(&mut [(first_key, &mut first), (second_key, &mut second)], 1);
        assert_eq!(Vec::from_iter(first.iter().chain(&second).map(|link| link.position)), [900, 2000]);
    }
}
