//! The clusters that people carry. Nearby variants form a composite only if they are in one, so a lookup needs
//! carriers only where a stored cluster is related to it.

use std::ops::ControlFlow;

use fedvar_genome::haplotype::MAX_CLUSTER_GAP;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::{TypeSet, VariantClass};
use fedvar_genome::varint::{read_varint, read_varint_u32, write_varint};

use crate::block::{Block, Row};
use crate::sample_set::SetDecoder;
use crate::{EvaluateError, Selection, SitesOnlyEvidence, visit_rows};

/// Clusters with unknown members that are nearer than this are stored as one.
const MIN_UNKNOWN_CLUSTER_DISTANCE: u64 = 64;
/// More clusters than this that start at one position are stored as one with unknown members.
const MAX_CLUSTERS_PER_POSITION: usize = 16;

/// Some variants that one person carries, each within [`MAX_CLUSTER_GAP`] bases of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Cluster {
    /// Contains the certain interval of each member.
    pub interval: Interval,
    /// Bit `n` is set if a member starts `n` bases after the first. If it is 0, any variant near it can be a member.
    position_mask: u32,
}

impl Cluster {
    fn with_unknown_members(interval: Interval) -> Self {
        Self { interval, position_mask: 0 }
    }

    pub fn has_unknown_members(&self) -> bool {
        self.position_mask == 0
    }

    /// Returns whether a member starts at `position`.
    pub fn has_position(&self, position: u64) -> bool {
        let offset = position.wrapping_sub(self.interval.start);
        offset < u32::BITS.into() && self.position_mask >> offset & 1 == 1
    }
}

/// Both lists ascend by their starts.
#[derive(Default)]
pub(super) struct ClusterLists {
    /// The clusters of two SNVs, which are most, and are related to few queries.
    pub pairs: Vec<Cluster>,
    pub others: Vec<Cluster>,
}

/// The last cluster of one person, which can have one member.
#[derive(Clone, Copy, Default)]
struct OpenCluster {
    start: u64,
    /// The first position that is too far from all members.
    distant_position: u64,
    position_mask: u32,
    /// Saturates. Each variant other than an SNV adds [`INDEL_WEIGHT`].
    weight: u8,
    has_several_members: bool,
}

const INDEL_WEIGHT: u8 = 3;
const PAIR_WEIGHT: u8 = 2;

impl ClusterLists {
    #[cold]
    fn push_cluster(&mut self, open: OpenCluster) {
        let interval = Interval::new(open.start, open.distant_position - MAX_CLUSTER_GAP - 2);
        let cluster = Cluster { interval, position_mask: open.position_mask };
        let list = match open.weight {
            // Two alleles of one base are on different haplotypes.
            PAIR_WEIGHT if interval.base_count() == 1 => return,
            PAIR_WEIGHT => &mut self.pairs,
            _ => &mut self.others,
        };
        if list.last() != Some(&cluster) {
            list.push(cluster);
        }
    }

    fn sort_clusters(&mut self) {
        for list in [&mut self.pairs, &mut self.others] {
            list.sort_unstable();
            list.dedup();
        }
        let (mut known, mut unknown) = (Vec::new(), Vec::<Cluster>::new());
        for clusters in self.others.chunk_by(|left, right| left.interval.start == right.interval.start) {
            for cluster in clusters {
                let reach = cluster.interval.extend_left(MIN_UNKNOWN_CLUSTER_DISTANCE);
                match unknown.last_mut() {
                    _ if !cluster.has_unknown_members() && clusters.len() <= MAX_CLUSTERS_PER_POSITION => {
                        known.push(*cluster);
                    }
                    Some(last) if last.interval.overlaps(reach) => {
                        last.interval = last.interval.enclose(cluster.interval)
                    }
                    _ => unknown.push(Cluster::with_unknown_members(cluster.interval)),
                }
            }
        }
        self.others = [known, unknown].concat();
        self.others.sort();
    }
}

/// Returns whether the variant of `row` can belong to somebody who is not among its carriers.
fn has_unattributed_evidence(row: &Row<'_>) -> Result<bool, EvaluateError> {
    let mut has_evidence = row.sites_only_evidence != SitesOnlyEvidence::None;
    row.visit_classes(|class, _| {
        has_evidence |= [false, true].into_iter().any(|pass_only| {
            class.call.has_line_without_genotype(pass_only)
                || class.call.has_withdrawn_evidence(pass_only)
                || class.call.get_genotype(pass_only).is_some_and(|genotype| genotype.is_uncounted_evidence)
        });
        Ok(())
    })?;
    Ok(has_evidence)
}

/// Returns the clusters of the rows that overlap `interval`. `blocks` have all carriers.
pub(super) fn list_clusters(
    blocks: &[Block],
    interval: Interval,
    number_count: u32,
) -> Result<ClusterLists, EvaluateError> {
    let (mut lists, mut decoder) = (ClusterLists::default(), SetDecoder::default());
    let mut open_clusters = vec![OpenCluster::default(); number_count as usize];
    visit_rows(blocks, Selection::overlapping(interval), |row| {
        let (types, certain_interval @ Interval { start, end }) = (row.key.classify(), row.key.get_certain_interval());
        if !TypeSet::SMALL.contains(types) {
            return Ok(ControlFlow::Continue(()));
        }
        let distant_position = end + MAX_CLUSTER_GAP + 2;
        // The rest of a cluster can be outside `interval`.
        let is_at_edge = start <= interval.start + MAX_CLUSTER_GAP || distant_position > interval.end;
        if is_at_edge || has_unattributed_evidence(&row)? {
            lists.others.push(Cluster::with_unknown_members(certain_interval));
        }
        let weight = if types == VariantClass::Snv.into() { 1 } else { INDEL_WEIGHT };
        row.visit_carriers(number_count, &mut decoder, |_, carriers| {
            carriers.for_each(|person| {
                let open = &mut open_clusters[person as usize];
                if start >= open.distant_position {
                    if open.has_several_members {
                        lists.push_cluster(*open);
                    }
                    *open =
                        OpenCluster { start, distant_position, position_mask: 1, weight, has_several_members: false };
                    return;
                }
                let is_known = open.position_mask != 0 && start - open.start < u32::BITS.into();
                open.position_mask = if is_known { open.position_mask | 1 << (start - open.start) } else { 0 };
                open.distant_position = open.distant_position.max(distant_position);
                (open.weight, open.has_several_members) = (open.weight.saturating_add(weight), true);
            });
        })?;
        Ok(ControlFlow::Continue(()))
    })?;
    open_clusters.into_iter().filter(|open| open.has_several_members).for_each(|open| lists.push_cluster(open));
    lists.sort_clusters();
    Ok(lists)
}

/// The second SNV of a pair is fewer than 16 bases after the first.
const PAIR_LENGTH_WIDTH: u32 = 4;
const _: () = assert!(MAX_CLUSTER_GAP + 1 < 1 << PAIR_LENGTH_WIDTH);

/// Appends the `pairs` that overlap the chunk that starts at `start`.
pub(super) fn encode_pairs(start: u64, pairs: &[Cluster], output: &mut Vec<u8>) {
    let mut position = start.saturating_sub(1 << PAIR_LENGTH_WIDTH);
    for &Cluster { interval: Interval { start, end }, .. } in pairs {
        write_varint((start - std::mem::replace(&mut position, start)) << PAIR_LENGTH_WIDTH | (end - start), output);
    }
}

/// Visits the pairs of the chunk at `start` that start up to `last_position`. Returns `None` if they are malformed.
#[inline]
pub(super) fn visit_pairs(
    start: u64,
    mut input: &[u8],
    last_position: u64,
    mut visit: impl FnMut(Cluster),
) -> Option<()> {
    let mut position = start.saturating_sub(1 << PAIR_LENGTH_WIDTH);
    while !input.is_empty() {
        let code = read_varint(&mut input)?;
        position = position.checked_add(code >> PAIR_LENGTH_WIDTH)?;
        if position > last_position {
            break;
        }
        let length = code & ((1 << PAIR_LENGTH_WIDTH) - 1);
        visit(Cluster { interval: Interval::new(position, position + length), position_mask: 1 | 1 << length });
    }
    Some(())
}

/// Appends the `clusters` that overlap the chunk that starts at `start`.
pub(super) fn encode_clusters(start: u64, clusters: &[Cluster], output: &mut Vec<u8>) {
    let Some(first) = clusters.first() else { return };
    let mut position = first.interval.start.min(start);
    write_varint(start - position, output);
    for &Cluster { interval: Interval { start, end }, position_mask } in clusters {
        for value in [start - std::mem::replace(&mut position, start), end - start, position_mask.into()] {
            write_varint(value, output);
        }
    }
}

/// As [`visit_pairs`], for the other clusters.
#[inline]
pub(super) fn visit_clusters(
    start: u64,
    mut input: &[u8],
    last_position: u64,
    mut visit: impl FnMut(Cluster),
) -> Option<()> {
    let mut position = if input.is_empty() { start } else { start.checked_sub(read_varint(&mut input)?)? };
    while !input.is_empty() {
        position = position.checked_add(read_varint(&mut input)?)?;
        if position > last_position {
            break;
        }
        let interval = Interval::new(position, position.checked_add(read_varint(&mut input)?)?);
        visit(Cluster { interval, position_mask: read_varint_u32(&mut input)? });
    }
    Some(())
}
