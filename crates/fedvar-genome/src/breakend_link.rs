//! Links from breakends to their mates. Many callers write one record for both, so no index has the mate's position.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::breakend::{Breakend, convert_event_class, create_junction};
use crate::contig::ContigKey;
use crate::interval::Interval;
use crate::matching::MAX_BREAKPOINT_DISTANCE;
use crate::variant::Variant;
use crate::variant_type::VariantType;

/// A dataset with more unpaired links keeps only their mates' contigs, which bounds its catalog entry.
pub const MAX_UNPAIRED_LINK_COUNT: usize = 500_000;
const ANY_POSITION: u64 = u64::MAX;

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
}

impl BreakendLink {
    /// Returns the link of a spelled `alternate` at `position` of `contig`, if it names a mate.
    pub fn parse(contig: &ContigKey, position: u64, alternate: &str, is_passing: bool) -> Option<Self> {
        let breakend = Breakend::parse(alternate)?;
        let (mate_name, mate_position) = breakend.mate?;
        let event = breakend.infer_event(contig, position);
        let junction_type = event.map(|(class, _)| convert_event_class(class));
        Some(Self { mate_contig: ContigKey::new(mate_name), mate_position, position, junction_type, is_passing })
    }

    /// Returns a link that stands for all links to `mate_contig`.
    pub fn for_whole_contig(mate_contig: ContigKey) -> Self {
        Self { mate_contig, mate_position: ANY_POSITION, position: 0, junction_type: None, is_passing: true }
    }

    pub fn is_for_whole_contig(&self) -> bool {
        self.mate_position == ANY_POSITION
    }

    /// Returns a breakend that stands for the mate's missing record.
    pub fn create_mate(&self) -> Variant {
        let position = self.mate_position;
        Variant { position, reference: "N".into(), alternate: "<BND>".into(), end: position }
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
        let position = self.junction_type.map_or(self.mate_position, |_| self.position);
        Interval::new(position.min(self.mate_position), position.max(self.mate_position))
    }
}

/// Removes the links whose mates have a record that links back, and that passes FILTER if their own does.
/// `contigs` are those of one file, with their links. Among several samples, a nearby record can be another person's.
pub fn remove_paired_links(contigs: &mut [(ContigKey, &mut Vec<BreakendLink>)], sample_count: usize) {
    let max_distance = if sample_count > 1 { 0 } else { MAX_BREAKPOINT_DISTANCE };
    let mut records = Vec::new();
    for (key, links) in contigs.iter() {
        records.extend(
            links.iter().map(|link| {
                (key.clone(), link.mate_contig.clone(), link.position, link.mate_position, link.is_passing)
            }),
        );
    }
    records.sort_unstable();
    for (key, links) in contigs {
        links.retain(|link| {
            let count_before = |position| {
                records
                    .partition_point(|record| (&record.0, &record.1, record.2) < (&link.mate_contig, &*key, position))
            };
            let start = count_before(link.mate_position.saturating_sub(max_distance));
            let mut candidates = records[start..count_before(link.mate_position + max_distance + 1)].iter();
            !candidates.any(|record| {
                (record.4 || !link.is_passing)
                    && record.3.abs_diff(link.position) <= max_distance
                    && (&record.0, record.2) != (&*key, link.position)
            })
        });
        links.shrink_to_fit();
    }
}

/// Returns one link for each contig that has a mate of `links`, with that contig.
pub fn collapse_links<'a>(links: impl Iterator<Item = &'a BreakendLink>) -> Vec<(ContigKey, BreakendLink)> {
    let keys = BTreeSet::from_iter(links.map(|link| &link.mate_contig));
    keys.into_iter().map(|key| (key.clone(), BreakendLink::for_whole_contig(key.clone()))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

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
