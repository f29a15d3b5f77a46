//! Rows with equal classes share their counts only where they have equal coverage.

use std::fmt::Write;

use fedvar_evaluate::{
    ContigCoverage, Declarations, FileProfile, Group, Operation, RowBatch, SampleSet, Selection, TaskAnswer,
};
use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::{TypeSet, VariantClass};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::evaluation::Query;
use crate::people::{build_strata, decode_text, sort_lines};
use crate::properties::for_each_seed;

const INTERVAL: Interval = Interval { start: 1, end: 1000 };

#[test]
fn shared_counts_equal_those_of_each_row() {
    for_each_seed(20, |random| {
        let mut text =
            String::from("##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tA\tB\n");
        for position in (INTERVAL.start..INTERVAL.end).step_by(3) {
            let alleles = ["A\tC", "A\tC", "A\tC", "ACGTA\tA", "A\tAT"].choose(random).unwrap();
            let calls = ["0/1\t0/0", "0/1\t0/0", "1/1\t0/0", "0/1\t./."].choose(random).unwrap();
            writeln!(text, "1\t{position}\t.\t{alleles}\t.\t.\t.\tGT\t{calls}").unwrap();
        }
        let (strata, columns) = build_strata(&[(FileProfile::COHORT, vec![0, 1])], &SampleSet::default());
        let create_target =
            |start| Interval::new(start + random.random_range(1..30), start + random.random_range(30..90));
        let targets = Vec::from_iter((0..INTERVAL.end).step_by(100).map(create_target));
        let variant_types = random.random_bool(0.5).then(|| TypeSet::from(VariantClass::Snv));
        let declarations = Declarations { targets: Some(&targets), variant_types, ..Declarations::default() };
        let (records, operation) = ([decode_text(&text, 2, false)], Operation::Rows(Selection::overlapping(INTERVAL)));
        let list_rows = |groups| -> RowBatch {
            let coverage = ContigCoverage::new(&strata, declarations, |_| &[]);
            let query = Query { coverage, groups, ..Query::new("1", strata.clone(), false) };
            match query.answer_from_lines(&sort_lines(&records, &columns), INTERVAL, (500, false), &operation) {
                TaskAnswer::Region(answer) => answer.rows,
                answer => panic!("{answer:?}"),
            }
        };
        // With several groups, each row is counted by itself.
        let groups = Vec::from([0, 1].map(|person| Group::new(SampleSet::from_iter([person]), &strata)));
        let (rows, expected) = (list_rows(None), list_rows(Some(groups)));
        assert_eq!(rows, expected);
        assert!(rows.byte_count() < expected.byte_count(), "some rows share their counts");
    });
}
