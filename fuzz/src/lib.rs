//! What several fuzz targets share.

#[path = "../../crates/fedvar-formats/tests/formats/evaluation.rs"]
pub mod evaluation;

use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_genome::variant::Variant;
use fedvar_protocol::task::{Operation, Selection, TaskAnswer};

pub const WHOLE_CONTIG: Selection = Selection { interval: Interval::WHOLE_CONTIG, min_position: 0 };

/// Returns a reference with repeats at the positions of the seed files.
pub fn create_sequence() -> Vec<u8> {
    b"GCACACACATTTTTAGCAGCAGCN".repeat(50)
}

/// Returns every kind of operation on the whole contig, and around the first variants of the answer `rows`.
pub fn list_operations(rows: Option<TaskAnswer>) -> Vec<Operation> {
    let (mut operations, mut selections) = (Vec::new(), vec![WHOLE_CONTIG]);
    let variants: Vec<Variant> = match rows {
        Some(TaskAnswer::Region(answer)) => answer.rows.iter().take(4).map(|(key, _)| key.to_variant()).collect(),
        _ => Vec::new(),
    };
    for variant in variants.into_iter().filter(|variant| variant.end + 5000 <= MAX_POSITION) {
        selections.push(Selection::overlapping(Interval::new(variant.end, variant.end + 5000)));
        operations.push(Operation::Lookup(vec![evaluation::create_lookup(variant)]));
    }
    for create_operation in [Operation::Exists, Operation::Count, Operation::Rows] {
        operations.extend(selections.iter().copied().map(create_operation));
    }
    operations
}
