//! The index of the long possible intervals of an unmodified file. It names records, and no people.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::contig::ContigKey;
use crate::interval::Interval;
use crate::possible_interval::{Placement, PossibleInterval, READ_MARGIN};

/// A dataset with more links joins neighboring ones. That bounds its catalog entry, and only makes queries read more.
pub const MAX_LINK_COUNT: usize = 250_000;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IntervalLink {
    /// The contig of `possible`.
    pub contig: ContigKey,
    pub possible: PossibleInterval,
    /// The POS of the record, widened by its CIPOS.
    pub source: Interval,
    /// The record passes FILTER.
    pub is_passing: bool,
}

/// Removes the links to the mates that have their own record, and one of the two links to each such pair's junction.
/// `contigs` are those of one file. Among several samples a nearby record can be another person's, so a pair must be exact.
pub fn remove_paired_links(contigs: &mut [(ContigKey, &mut Vec<IntervalLink>)], sample_count: usize) {
    let mut mate_links = BTreeMap::<_, Vec<_>>::new();
    for (key, links) in contigs.iter() {
        for link in links.iter() {
            if let Placement::Mate(position) = link.possible.placement {
                mate_links.entry((key.clone(), link.contig.clone(), position)).or_default().push(link.clone());
            }
        }
    }
    let margin = if sample_count > 1 { 0 } else { READ_MARGIN };
    for (key, links) in contigs {
        let mut paired_junctions = BTreeSet::new();
        links.retain(|link| {
            let PossibleInterval { interval: mate, placement: Placement::Mate(position), .. } = link.possible else {
                return true;
            };
            let is_partner = |other: &IntervalLink| {
                let own_positions = if sample_count > 1 { Interval::new(position, position) } else { link.source };
                other.source.contains(mate)
                    && own_positions.contains(other.possible.interval)
                    && other.is_passing >= link.is_passing
            };
            let [start, end] = [mate.start.saturating_sub(margin), mate.start + margin]
                .map(|position| (link.contig.clone(), key.clone(), position));
            let is_paired = mate_links.range(start..=end).any(|(_, others)| others.iter().any(is_partner));
            paired_junctions.extend((is_paired && link.contig == *key).then_some((mate.start, position, link.source)));
            !is_paired
        });
        links.retain(|IntervalLink { possible: PossibleInterval { interval, .. }, source, .. }| {
            !paired_junctions.contains(&(interval.start, interval.end, *source))
        });
        links.shrink_to_fit();
    }
}

/// Returns one link for up to `group_size` neighboring `links`, which are those of one contig of a file.
pub fn join_links(mut links: Vec<IntervalLink>, group_size: usize) -> Vec<IntervalLink> {
    let join_pair = |left: IntervalLink, right: IntervalLink| IntervalLink {
        possible: PossibleInterval {
            interval: left.possible.interval.enclose(right.possible.interval),
            types: left.possible.types.union(right.possible.types),
            placement: Placement::Union,
        },
        source: left.source.enclose(right.source),
        is_passing: left.is_passing || right.is_passing,
        ..left
    };
    links.sort_unstable();
    let groups = links.chunk_by(|left, right| left.contig == right.contig).flat_map(|links| links.chunks(group_size));
    groups.filter_map(|group| group.iter().cloned().reduce(join_pair)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::variant_type::VariantClass;

    fn create_link(position: u64, homology: u64, mate_contig: &str, mate: u64) -> IntervalLink {
        let possible =
            PossibleInterval::new(Interval::new(mate, mate), VariantClass::Breakend, Placement::Mate(position));
        let source = Interval::new(position, position + homology);
        IntervalLink { contig: ContigKey::new(mate_contig), possible, source, is_passing: true }
    }

    #[test]
    fn mate_needs_no_link_if_its_own_record_shows_it() {
        for (homology, shift, sample_count, expected_count) in [(0, 0, 2, 1), (3, 3, 1, 1), (3, 3, 2, 3), (2, 3, 1, 3)]
        {
            let mut first = vec![create_link(100, homology, "2", 500 + shift), create_link(900, 0, "2", 500)];
            let mut second = vec![create_link(500, homology, "1", 100 + shift)];
            let mut contigs = [(ContigKey::new("1"), &mut first), (ContigKey::new("2"), &mut second)];
            remove_paired_links(&mut contigs, sample_count);
            assert_eq!(first.len() + second.len(), expected_count);
        }
    }

    #[test]
    fn joined_links_enclose_each_link() {
        let links = Vec::from_iter(
            (1..=20).map(|index| create_link(index, 0, ["2", "3"][index as usize % 2], index * 37 % 23)),
        );
        let joined_links = join_links(links.clone(), 4);
        assert_eq!(joined_links.len(), 6);
        for IntervalLink { contig, possible, source, .. } in links {
            let mut candidates = joined_links.iter().filter(|link| link.contig == contig);
            assert!(
                candidates
                    .any(|link| link.possible.interval.contains(possible.interval) && link.source.contains(source))
            );
        }
    }
}
