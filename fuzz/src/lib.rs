//! What several fuzz targets share.

use fedvar_genome::interval::Interval;
use fedvar_protocol::task::{Lookup, Operation, Selection};
use fedvar_genome::variant::Variant;

pub const WHOLE_CONTIG: Selection = Selection { interval: Interval::WHOLE_CONTIG, min_position: 0 };

/// Returns a reference with repeats at the positions of the seed files.
pub fn create_sequence() -> Vec<u8> {
    b"GCACACACATTTTTAGCAGCAGCN".repeat(50)
}

/// Returns every kind of operation on the whole contig and around each of `variants`.
pub fn list_operations(variants: impl Iterator<Item = Variant>) -> Vec<Operation> {
    let (mut operations, mut selections) = (Vec::new(), vec![WHOLE_CONTIG]);
    for variant in variants.take(4) {
        selections.push(Selection { interval: Interval::new(variant.end, variant.end + 5000), min_position: 0 });
        operations.push(Operation::Lookup(vec![Lookup { search_interval: variant.span(), variant }]));
    }
    for create_operation in [Operation::Exists, Operation::Count, Operation::Rows] {
        operations.extend(selections.iter().copied().map(create_operation));
    }
    operations
}
