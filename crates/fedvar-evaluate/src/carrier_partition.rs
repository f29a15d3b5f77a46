//! Relates the carriers of nearby rows, in time that is linear in their number.

use fedvar_genome::haplotype::{CarriedAllele, MAX_CLUSTER_GAP};
use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::TypeSet;
use std::ops::ControlFlow;

use crate::block::{Block, Row};
use crate::sample_set::{Members, SampleSet, SetDecoder};
use crate::{EvaluateError, Selection, visit_rows};

/// The people who have `allele`, and the alleles of the parent.
struct Node {
    parent_index: u32,
    allele: CarriedAllele,
    person_count: u32,
    /// The child that was added last, or 0.
    child_index: u32,
}

/// Groups people by the alleles that they carry, so that each distinct set is compared once.
pub(crate) struct CarrierPartition {
    people: SampleSet,
    /// By person.
    node_indexes: Vec<u32>,
    /// A trie, whose root at index 0 has no allele.
    nodes: Vec<Node>,
}

impl CarrierPartition {
    /// Only `people` are grouped. Their numbers are below `number_count`.
    pub fn new(people: SampleSet, number_count: u32) -> Self {
        let allele = CarriedAllele { allele_index: usize::MAX, phase: None };
        let root = Node { parent_index: 0, allele, person_count: number_count, child_index: 0 };
        Self { people, node_indexes: vec![0; number_count as usize], nodes: vec![root] }
    }

    pub fn add_row(
        &mut self,
        allele_index: usize,
        row: &Row<'_>,
        pass_only: bool,
        decoder: &mut SetDecoder,
    ) -> Result<(), EvaluateError> {
        row.visit_carriers(self.node_indexes.len() as u32, decoder, |call, carriers| {
            if call.get_copy_count(pass_only) > 0 {
                self.add_allele(CarriedAllele { allele_index, phase: call.get_phase() }, carriers);
            }
        })
    }

    fn add_allele(&mut self, allele: CarriedAllele, carriers: Members<'_>) {
        let Self { people, node_indexes, nodes } = self;
        carriers.for_each(|person| {
            if !people.contains(person) {
                return;
            }
            let parent_index = node_indexes[person as usize];
            let mut child_index = nodes[parent_index as usize].child_index;
            if nodes[child_index as usize].allele != allele {
                child_index = nodes.len() as u32;
                nodes.push(Node { parent_index, allele, person_count: 0, child_index: 0 });
            }
            nodes[parent_index as usize].child_index = child_index;
            nodes[parent_index as usize].person_count -= 1;
            nodes[child_index as usize].person_count += 1;
            node_indexes[person as usize] = child_index;
        });
    }

    /// Returns the alleles of each group, and its number of people.
    pub fn iter_groups(&self) -> impl Iterator<Item = (Vec<CarriedAllele>, u32)> {
        self.nodes[1..].iter().filter(|node| node.person_count > 0).map(|node| {
            let get_parent = |node: &&Node| (node.parent_index > 0).then(|| &self.nodes[node.parent_index as usize]);
            (std::iter::successors(Some(node), get_parent).map(|node| node.allele).collect(), node.person_count)
        })
    }
}

/// Returns, for each row of `blocks` that overlaps `interval`, false if nobody carries it in a cluster.
pub fn mark_clustered_rows(
    blocks: &[Block],
    interval: Interval,
    number_count: u32,
) -> Result<Vec<bool>, EvaluateError> {
    // By person, the index of the last carried row, and the first position that is too far from all carried rows.
    let mut last_rows = vec![(0, 0); number_count as usize];
    let (mut marks, mut decoder) = (Vec::new(), SetDecoder::default());
    visit_rows(blocks, Selection::overlapping(interval), |row| {
        let (row_index, Interval { start, end }) = (marks.len(), row.key.get_certain_interval());
        let distant_position = end + MAX_CLUSTER_GAP + 2;
        // The rest of a cluster can be outside `interval`.
        marks.push(start <= interval.start + MAX_CLUSTER_GAP || distant_position > interval.end);
        if TypeSet::SMALL.contains(row.key.classify()) {
            row.visit_carriers(number_count, &mut decoder, |_, carriers| {
                carriers.for_each(|person| {
                    let (last_index, last_distant_position) = last_rows[person as usize];
                    if start < last_distant_position {
                        (marks[last_index], marks[row_index]) = (true, true);
                    }
                    last_rows[person as usize] = (row_index, distant_position.max(last_distant_position));
                });
            })?;
        }
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(marks)
}
