//! Relates the carriers of nearby rows, in time that is linear in their number.

use fedvar_genome::haplotype::CarriedAllele;

use crate::EvaluateError;
use crate::block::Row;
use crate::sample_set::{Members, SampleSet, SetDecoder};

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
