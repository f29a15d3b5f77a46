//! Subtracting the withdrawn people gives the answers of counting all others in the Calls pages.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;

use bytes::Bytes;
use fedvar_evaluate::{Operation, RegionAnswer, RowKey, Selection, TaskAnswer, VariantCounts};
use fedvar_formats::summary::{MaskedPlan, PagedContig, PagedSummary};
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::evaluation::{Query, create_lookup};
use crate::people::{Dataset, create_query};
use crate::people_model::{BASE_COUNT, PERSON_COUNT};
use crate::properties::for_each_seed;

struct MaskedDataset {
    query: Query,
    variants: Vec<Variant>,
    summary: Bytes,
    contig: PagedContig,
    /// By first position.
    masked_pages: RefCell<HashMap<u64, Bytes>>,
}

impl MaskedDataset {
    /// Returns `None` if the contig has no record.
    fn generate(random: &mut ChaCha8Rng) -> Option<Self> {
        let Dataset { mut model, summary, summary_query, .. } = Dataset::generate(random);
        let withdrawal_rate = *[0.05, 0.15, 0.3].choose(random).unwrap();
        let remaining_people: Vec<_>;
        (model.withdrawn_people, remaining_people) =
            (0..PERSON_COUNT).partition(|_| random.random_bool(withdrawal_rate));
        // Rows need carriers wherever a stratum is uncovered.
        if random.random_bool(0.7) {
            (model.dataset_targets, model.declares_structural, model.gaps) = (None, None, Vec::new());
            model.target_sets.fill(vec![Interval::WHOLE_CONTIG]);
        }
        let mut query = create_query(&model, summary_query.strata, &[remaining_people]);
        query.options.lists_possible_intervals = random.random();
        let contig = PagedSummary::parse(&summary, summary.len() as u64).unwrap().contigs.remove(&query.contig)?;
        let variants = model.list_variants().into_iter().collect();
        Some(Self { query, variants, summary, contig, masked_pages: RefCell::default() })
    }

    /// Returns the answers from masked pages and from Calls pages, unless the former decline.
    fn answer_twice(&self, operation: &Operation) -> Option<[TaskAnswer; 2]> {
        let evaluator = self.query.create_evaluator();
        let find_page = |interval: Interval| self.masked_pages.borrow().get(&interval.start).cloned();
        let plan = MaskedPlan::new(&self.contig, &evaluator, operation, find_page)?;
        let ranges = plan.reads.iter().map(|read| read.range.start as usize..read.range.end as usize);
        let pages = Vec::from_iter(ranges.map(|range| self.summary.slice(range)));
        let keep_page = |interval: Interval, content: &Bytes| {
            assert_eq!(self.masked_pages.borrow_mut().insert(interval.start, content.clone()), None);
        };
        let actual = plan.answer(&self.contig, &evaluator, operation, &pages, keep_page).unwrap()?;
        let expected =
            self.query.answer_from_summaries(std::slice::from_ref(&self.summary), None, operation).unwrap().0;
        Some([actual, expected])
    }

    fn check_rows(&self, selection: Selection) -> Option<()> {
        let operation = Operation::Rows(selection);
        let [actual, expected] = self.answer_twice(&operation)?.map(|mut answer| {
            self.query.create_evaluator().finish_answer(&operation, &[selection.interval], &mut answer);
            let TaskAnswer::Region(answer) = answer else { panic!("{answer:?}") };
            answer
        });
        let list_rows =
            |answer: &RegionAnswer| Vec::from_iter(answer.rows.iter().map(|row| (row.0.to_variant(), row.1)));
        let (actual_rows, mut expected_rows) = (list_rows(&actual), list_rows(&expected));
        // Calls pages also list the hidden lines of only withdrawn people, without counts.
        expected_rows.retain(|row| row.1 != VariantCounts::default() || actual_rows.contains(row));
        assert_eq!(actual_rows, expected_rows, "{selection:?}");
        assert_eq!(list_baselines(selection.interval, &actual), list_baselines(selection.interval, &expected));
        assert!(actual.cluster_tile_indexes.iter().all(|index| expected.cluster_tile_indexes.contains(index)));
        let [actual, expected] = [actual, expected].map(|answer| RegionAnswer {
            rows: Default::default(),
            baseline: Default::default(),
            cluster_tile_indexes: Vec::new(),
            saturated_intervals: Vec::new(),
            ..*answer
        });
        assert_eq!(actual, expected, "{selection:?}");
        Some(())
    }
}

/// Returns the baselines of an SNV, of deletions and of a structural variant at each position of `interval`.
fn list_baselines(interval: Interval, answer: &RegionAnswer) -> Vec<VariantCounts> {
    let mut variants = Vec::new();
    for position in interval.start..=interval.end {
        for (length, alternate) in [(1, "<DEL>"), (1, "C"), (3, "A"), (11, "A"), (45, "A")] {
            let reference = "A".repeat(length).into();
            variants.push(Variant {
                position,
                reference,
                alternate: alternate.into(),
                end: position + length as u64 - 1,
            });
        }
    }
    let keys = Vec::from_iter(variants.iter().map(|variant| RowKey::new(variant, Default::default())));
    crate::evaluation::sum_baselines(&keys, answer)
}

#[test]
fn masked_pages_give_the_answers_of_calls_pages() {
    let (region_count, lookup_count) = (Cell::new(0), Cell::new(0));
    for_each_seed(300, |random| {
        let Some(dataset) = MaskedDataset::generate(random) else { return };
        for _ in 0..12 {
            let start = random.random_range(1..BASE_COUNT);
            let interval = Interval::new(start, start + [0, 3, 20, 150].choose(random).unwrap());
            let min_position = *[0, 0, start, start / 2].choose(random).unwrap();
            region_count.update(|count| count + dataset.check_rows(Selection { interval, min_position }).iter().len());
        }
        for variant in &dataset.variants {
            let position = variant.position + random.random_range(0..3);
            let snv = Variant { position, reference: "A".into(), alternate: "T".into(), end: position };
            for variant in [variant.clone(), snv] {
                let operation = Operation::Lookup(vec![create_lookup(variant)]);
                let Some([actual, expected]) = dataset.answer_twice(&operation) else { continue };
                assert_eq!(actual, expected, "{operation:?}");
                lookup_count.update(|count| count + 1);
            }
        }
    });
    assert!(region_count.get() > 500 && lookup_count.get() > 2000, "{region_count:?} {lookup_count:?}");
}
