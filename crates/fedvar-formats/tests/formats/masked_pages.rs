//! Subtracting the withdrawn people gives the answers of counting all others in the Calls pages.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;

use bytes::Bytes;
use fedvar_evaluate::{Operation, RegionAnswer, RowKey, Selection, TaskAnswer, VariantCounts};
use fedvar_formats::summary::{
    MaskedPlan, Page, PagePlan, PageRead, PageSource, PagedContig, PagedSummary, Precision, WithdrawnCount,
};
use fedvar_genome::filter::VariantFilter;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::TypeSet;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::evaluation::{Query, create_lookup};
use crate::people::{Dataset, create_query};
use crate::people_model::{BASE_COUNT, PERSON_COUNT};
use crate::properties::for_each_seed;

struct MaskedDataset {
    query: Query,
    unmasked_query: Query,
    variants: Vec<Variant>,
    summary: Bytes,
    contig: PagedContig,
    /// By first position.
    masked_pages: RefCell<HashMap<u64, Bytes>>,
    /// By offset.
    withdrawn_pages: RefCell<HashMap<u64, Bytes>>,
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
        let unmasked_query = create_query(&model, summary_query.strata.clone(), &[(0..PERSON_COUNT).collect()]);
        let mut query = create_query(&model, summary_query.strata, &[remaining_people]);
        query.options.lists_possible_intervals = random.random_bool(0.2);
        query.options.filter = random.random_bool(0.25).then(|| {
            let variant_types = *[TypeSet::ALL, TypeSet::SMALL, TypeSet::STRUCTURAL].choose(random).unwrap();
            let lengths = [0..=u64::MAX, 0..=30, 2..=u64::MAX].choose(random).unwrap().clone();
            VariantFilter {
                variant_types,
                lengths,
                implied_types: TypeSet::ALL,
                positions: 0..=u64::MAX,
                ends: 0..=u64::MAX,
                region_start: 0,
                reference: None,
                alternate: None,
                overlap: None,
            }
            .into()
        });
        let contig = PagedSummary::parse(&summary, summary.len() as u64).unwrap().contigs.remove(&query.contig)?;
        let variants = model.list_variants().into_iter().collect();
        Some(Self {
            query,
            unmasked_query,
            variants,
            summary,
            contig,
            masked_pages: RefCell::default(),
            withdrawn_pages: RefCell::default(),
        })
    }

    fn read_page(&self, read: &PageRead) -> Bytes {
        self.summary.slice(read.range.start as usize..read.range.end as usize)
    }

    /// Returns the answers from masked pages and from Calls pages, unless the former decline.
    fn answer_twice(&self, operation: &Operation) -> Option<[TaskAnswer; 2]> {
        let evaluator = self.query.create_evaluator();
        let find_page = |interval: Interval| self.masked_pages.borrow().get(&interval.start).cloned();
        let plan = MaskedPlan::new(&self.contig, &evaluator, operation, find_page)?;
        let pages = [&plan.counts_reads, &plan.calls_reads]
            .map(|reads| reads.iter().map(|read| self.read_page(read)).collect());
        let keep_pages = |page: &Page, masked_page, withdrawn_page| {
            assert_eq!(self.masked_pages.borrow_mut().insert(page.interval.start, masked_page), None);
            self.withdrawn_pages.borrow_mut().insert(page.location.range.start, withdrawn_page);
        };
        let actual = plan.answer(&self.contig, &evaluator, operation, pages, keep_pages).unwrap()?;
        let expected =
            self.query.answer_from_summaries(std::slice::from_ref(&self.summary), None, operation).unwrap().0;
        Some([actual, expected])
    }

    /// Subtracts from a count with the set of carriers, and from one with their numbers.
    fn check_count(&self, selection: Selection) -> Option<()> {
        let (operation, evaluator) = (Operation::Count(selection), self.query.create_evaluator());
        let sources = [PageSource { contig: &self.contig, file: None }];
        let plan = PagePlan::new(&sources, &evaluator, &operation, Precision::predict(&evaluator, &operation));
        let (count, mut pages) = (WithdrawnCount::new(&plan, &self.contig, &evaluator, &operation)?, Vec::new());
        for (index, read) in plan.reads.iter().enumerate() {
            let page = count.extract_pages(&[(index, self.read_page(read))]).unwrap().remove(0);
            assert_eq!(self.withdrawn_pages.borrow().get(&read.range.start).unwrap_or(&page), &page);
            pages.push(page);
        }
        let summaries = std::slice::from_ref(&self.summary);
        let describe_count = |mut answer| {
            evaluator.finish_answer(&operation, &[selection.interval], &mut answer);
            let TaskAnswer::Region(mut answer) = answer else { panic!("{answer:?}") };
            let carriers = answer.groups[0].carriers.clone();
            answer.count_people(false);
            (carriers, (answer.evidence.counts.has_carrier, answer.coverage, answer.groups))
        };
        let expected = describe_count(self.query.answer_from_summaries(summaries, None, &operation).unwrap().0);
        let answers = [
            self.unmasked_query.answer_from_summaries(summaries, None, &operation).unwrap().0,
            self.unmasked_query.answer_only_task(&self.summary, &operation).unwrap(),
        ];
        for answer in answers {
            let TaskAnswer::Region(mut everybody) = answer else { panic!("{answer:?}") };
            let subtract = |everybody| count.subtract_from(TaskAnswer::Region(everybody), &pages).unwrap();
            if everybody.evidence.counts.has_uncounted_evidence {
                assert_eq!(subtract(everybody.clone()), None);
                everybody.evidence.counts.has_uncounted_evidence = false;
            }
            let (has_set, actual) = (everybody.carrier_counts.is_none(), subtract(everybody).map(describe_count));
            assert_eq!(actual.is_some(), !expected.0.is_empty(), "{selection:?}");
            let (carriers, totals) = actual?;
            assert_eq!(totals, expected.1, "{selection:?}");
            assert!(!has_set || carriers == expected.0, "{selection:?}");
        }
        Some(())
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
    let [region_count, subtraction_count, lookup_count] = [0; 3].map(Cell::new);
    for_each_seed(300, |random| {
        let Some(dataset) = MaskedDataset::generate(random) else { return };
        for _ in 0..12 {
            let start = random.random_range(1..BASE_COUNT);
            let interval = Interval::new(start, start + [0, 3, 20, 150].choose(random).unwrap());
            let min_position = *[0, 0, start, start / 2].choose(random).unwrap();
            let long_interval = interval.extend_right(*[0, BASE_COUNT].choose(random).unwrap());
            let outcome = dataset.check_count(Selection { interval: long_interval, min_position });
            subtraction_count.update(|count| count + outcome.iter().len());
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
    let counts = [region_count, subtraction_count, lookup_count].map(Cell::into_inner);
    assert!(counts.iter().all(|&count| count > 250), "{counts:?}");
}
