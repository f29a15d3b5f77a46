//! Compares the answers from pages in memory with those from blocks that have every call.

use std::collections::BTreeSet;

use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::{FileContent, SpanKind};
use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_genome::normalize::{SpanFields, compute_search_interval, normalize_allele};
use fedvar_genome::variant::Variant;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::evaluate::cursors::TrackWindow;
use crate::sample_set::Members;
use crate::*;

const BASE_COUNT: u64 = 1500;
const PERSON_COUNT: u32 = 40;

struct TestLine<'a> {
    key: RowKey<'a>,
    file: &'a FileColumns,
    /// Everybody else has no line in files with blocks, and otherwise a reference call.
    calls: Vec<(Call, Vec<u32>)>,
}

impl Line for &TestLine<'_> {
    fn key(&self) -> RowKey<'_> {
        self.key
    }

    fn file(&self) -> &FileColumns {
        self.file
    }

    fn sites_only_evidence(&self) -> SitesOnlyEvidence {
        SitesOnlyEvidence::None
    }

    fn visit_calls(
        &self,
        _: Detail,
        mut visit: impl FnMut(Call, u32, ClassMembers<'_>) -> Result<(), EvaluateError>,
    ) -> Result<(), EvaluateError> {
        let mut remaining_count = PERSON_COUNT;
        for (call, people) in self.calls.iter().filter(|(_, people)| !people.is_empty()) {
            remaining_count -= people.len() as u32;
            visit(call.clone(), people.len() as u32, ClassMembers::Known(Members::List(people)))?;
        }
        visit(Call::new(Genotype::REFERENCE, true), remaining_count, ClassMembers::Remainder)
    }
}

/// Returns an SNV, an indel or, with `mnv_probability`, an MNV.
fn draw_variant(random: &mut StdRng, sequence: &Vec<u8>, mnv_probability: f64) -> Variant {
    loop {
        let position = random.random_range(2..BASE_COUNT - 10);
        let length = *[2, 2, 2, 3, 6].choose(random).unwrap();
        let (reference_length, new_length, keeps_anchor) = match random.random_range(0..10) {
            _ if random.random_bool(mnv_probability) => (2, 2, false),
            0 => (length, 0, true),
            1 => (1, length - 1, true),
            _ => (1, 1, false),
        };
        let reference = str::from_utf8(&sequence[position as usize - 1..][..reference_length]).unwrap();
        let new_bases = (0..new_length).map(|_| *['A', 'C', 'G', 'T'].choose(random).unwrap());
        let alternate: String = reference.chars().take(keeps_anchor.into()).chain(new_bases).collect();
        if reference != alternate {
            return normalize_allele(position, reference, &alternate, SpanFields::default(), Some(sequence))
                .unwrap()
                .variant;
        }
    }
}

struct TestDataset {
    sequence: Vec<u8>,
    variants: Vec<Variant>,
    strata: Strata,
    coverage: ContigCoverage,
    counts: Vec<Block>,
    calls: Vec<Block>,
    pages: Vec<EncodedKeyPage>,
}

impl TestDataset {
    fn generate(random: &mut StdRng, has_reference_blocks: bool) -> Self {
        let sequence = Vec::from_iter((0..BASE_COUNT).map(|_| *b"AAACCGT".choose(random).unwrap()));
        let (variant_count, mnv_probability) =
            *[(20, 0.0), (300, 0.0), (300, 0.0), (300, 0.02)].choose(random).unwrap();
        let variants =
            BTreeSet::from_iter((0..variant_count).map(|_| draw_variant(random, &sequence, mnv_probability)));
        let content = FileContent { covers_structural: false, has_reference_blocks, ..FileProfile::COHORT.content };
        let (profile, mut builder) = (FileProfile { content, ..FileProfile::COHORT }, StrataBuilder::default());
        builder.add_people(profile, (0..PERSON_COUNT).map(PersonNumber));
        let strata = builder.finish(&SampleSet::default());
        let file = FileColumns::new(SampleNumbering::Consecutive { first_number: 0 }, PERSON_COUNT, profile, &strata);
        let genotypes = [Genotype::new(1, false, 2), Genotype::new(2, true, 2), Genotype::new(0, false, 0)];
        let mut lines = Vec::new();
        for variant in &variants {
            let (is_passing, probability) =
                (random.random_bool(0.9), *[0.02, 0.02, 0.02, 0.05, 0.1].choose(random).unwrap());
            let probability = if random.random_bool(0.02) { 1.0 } else { probability };
            let class_indexes = *[&[0][..], &[0, 0, 1, 2], &[0, 2], &[1]].choose(random).unwrap();
            let mut calls = Vec::from(genotypes.map(|genotype| (Call::new(genotype, is_passing), Vec::new())));
            for person in 0..PERSON_COUNT {
                if random.random_bool(probability) {
                    calls[*class_indexes.choose(random).unwrap()].1.push(person);
                }
            }
            lines.push(TestLine { key: RowKey::from_query(variant, Some(&sequence)), file: &file, calls });
        }
        let mut spans = CallSpans::default();
        for column in (0..PERSON_COUNT).filter(|_| has_reference_blocks) {
            let has_person = |line: &&TestLine<'_>| line.calls[..2].iter().any(|(_, people)| people.contains(&column));
            let own_spans = Vec::from_iter(lines.iter().filter(has_person).map(|line| line.key.span));
            // Nobody has a block at the start and at the end.
            let dropout_start = random.random_range(1..BASE_COUNT);
            let gaps = [(0, 100), (dropout_start, dropout_start + 20), (BASE_COUNT - 100, MAX_POSITION)];
            let gaps = own_spans.iter().copied().chain(gaps.map(|(start, end)| Interval::new(start, end)));
            let blocks = fedvar_genome::interval::complement(&fedvar_genome::interval::merge_intervals(gaps.collect()));
            for (intervals, kind) in [(own_spans, SpanKind::Line), (blocks, SpanKind::ReferenceBlock)] {
                for span in intervals {
                    spans.add_column(
                        (0, &file),
                        &CalledSpan {
                            column,
                            span,
                            kind,
                            ploidy: 2,
                            has_low_quality: false,
                            has_haploid_quality: false,
                        },
                    );
                }
            }
        }
        spans.add_lines(lines.iter().map(|line| (0, line))).unwrap();

        let (mut counts, mut calls, mut pages) = (Vec::new(), Vec::new(), Vec::new());
        let (middle, size) = (random.random_range(1..BASE_COUNT), *[1, 100, 4096].choose(random).unwrap());
        for interval in [Interval::new(0, middle), Interval::new(middle + 1, MAX_POSITION)] {
            let options =
                [Detail::Counts, Detail::Calls].map(|detail| BlockOptions { detail, size, has_totals: false });
            let mut builder = BlockBuilder::new(&strata, interval, &spans, &options);
            for line in lines.iter().filter(|line| line.key.get_certain_interval().overlaps(interval)) {
                builder.push_row(&[line]).unwrap();
            }
            let [own_counts, own_calls] = builder.finish().try_into().unwrap();
            pages.extend(encode_key_pages(&strata, &own_counts, &own_calls).unwrap());
            counts.extend(own_counts);
            calls.extend(own_calls);
        }
        let coverage = ContigCoverage::new(&strata, Declarations::default(), |_| &[]);
        drop(lines);
        Self { sequence, variants: variants.into_iter().collect(), strata, coverage, counts, calls, pages }
    }

    fn find_page(&self, position: u64, has_counts: bool) -> KeyPage<'_> {
        let index = self.pages.partition_point(|page| page.start <= position) - 1;
        let (page, end) = (&self.pages[index], self.pages.get(index + 1).map_or(MAX_POSITION, |next| next.start - 1));
        KeyPage {
            interval: Interval::new(page.start, end),
            keys: &page.keys,
            counts: has_counts.then_some(&page.counts),
        }
    }

    fn create_evaluator<'a>(&'a self, contig: &'a ContigKey, options: &'a EvaluationOptions) -> Evaluator<'a> {
        Evaluator {
            contig,
            sequence: Some(&self.sequence),
            strata: &self.strata,
            coverage: &self.coverage,
            groups: None,
            options,
        }
    }

    /// Returns ascending lookups of listed and of other variants.
    fn draw_lookups(&self, random: &mut StdRng, contig: &ContigKey) -> Vec<Lookup> {
        let mut variants = Vec::from_iter((0..200).map(|_| draw_variant(random, &self.sequence, 0.02)));
        variants.extend(self.variants.sample(random, 60).cloned());
        variants.sort();
        let create_lookup = |variant: Variant| {
            let surroundings = Surroundings::new(contig, &variant, Some(&self.sequence));
            let search_interval = compute_search_interval(&variant, Some(&self.sequence));
            Lookup::new(contig, variant, None, search_interval).with_surroundings(surroundings)
        };
        variants.into_iter().map(create_lookup).collect()
    }
}

/// Returns all that an existence test uses of `result`.
fn describe_verdict(result: &LookupResult) -> impl PartialEq + std::fmt::Debug {
    let evidence = result.to_evidence(false);
    let details = (!result.counts.exists()).then(|| (evidence.witnesses, evidence.reasons, result.details.clone()));
    (result.counts.exists(), result.covered_sample_count, result.overlapping_variants.clone(), details)
}

#[test]
fn pages_in_memory_agree_with_blocks() {
    // Without and with counts in memory: the lookups that need no carriers, and those of them that were answered.
    let (contig, mut totals) = (ContigKey::new("1"), [[0; 2]; 2]);
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        let dataset = TestDataset::generate(random, seed % 2 == 1);
        let (pass_only, is_existence_test) = (seed % 3 == 0, seed % 4 < 2);
        let options = EvaluationOptions { pass_only, is_existence_test, ..EvaluationOptions::default() };
        let group = [Group::new((3..PERSON_COUNT).collect(), &dataset.strata)];
        let evaluator =
            Evaluator { groups: (seed % 5 == 0).then_some(&group), ..dataset.create_evaluator(&contig, &options) };
        let mut lookups = dataset.draw_lookups(random, &contig);
        let regions = Vec::from_iter((0..5).map(|_| random.random_range(1..BASE_COUNT - 10)));
        lookups.extend(
            regions.iter().flat_map(|&start| evaluator.list_composite_searches(Interval::new(start, start + 2), &[])),
        );
        let expected =
            Vec::from_iter(lookups.iter().map(|lookup| evaluator.look_up_in_blocks(lookup, &dataset.calls).unwrap()));
        for has_counts in [false, true] {
            let mut probes = Vec::new();
            search_keys(
                |position| Some(dataset.find_page(position, has_counts)),
                &evaluator,
                &lookups,
                |length, probe| {
                    probes.extend(std::iter::repeat_n(probe, length));
                },
            );
            assert_eq!(probes.len(), lookups.len());
            for ((lookup, expected), probe) in lookups.iter().zip(&expected).zip(probes) {
                let context = format!("seed {seed}, has_counts {has_counts}, {lookup:?}");
                if expected.details.is_none() && evaluator.groups.is_none() && (has_counts || is_existence_test) {
                    totals[usize::from(has_counts)][0] += 1;
                    totals[usize::from(has_counts)][1] += u32::from(matches!(probe, Probe::Answer(_)));
                }
                match probe {
                    Probe::Answer(actual) if is_existence_test => {
                        assert_eq!(describe_verdict(&actual), describe_verdict(expected), "{context}");
                    }
                    Probe::Answer(actual) => assert_eq!(actual, *expected, "{context}"),
                    Probe::Open(narrowing) => {
                        let actual =
                            evaluator.look_up_in_blocks(&narrowing.narrow_lookup(lookup), &dataset.calls).unwrap();
                        assert_eq!(actual, *expected, "{context}");
                    }
                }
            }
        }
    }
    let [key_fraction, count_fraction] =
        totals.map(|[total, answered_count]| f64::from(answered_count) / f64::from(total));
    assert!(key_fraction > 0.75 && count_fraction > 0.85, "{totals:?}");
}

#[test]
fn results_of_a_list_equal_those_of_its_single_lookups() {
    let contig = ContigKey::new("1");
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        let dataset = TestDataset::generate(random, seed % 2 == 1);
        let options = EvaluationOptions { pass_only: seed % 3 == 0, ..EvaluationOptions::default() };
        let groups = [3..20, 20..PERSON_COUNT].map(|people| Group::new(people.collect(), &dataset.strata));
        let groups = Some(&groups[..seed as usize % 5 % 3]).filter(|groups| !groups.is_empty());
        let evaluator = Evaluator { groups, ..dataset.create_evaluator(&contig, &options) };
        let mut lookups = dataset.draw_lookups(random, &contig);
        lookups[100..].reverse();
        lookups[50].interval = Interval::new(1, BASE_COUNT);
        let expected =
            Vec::from_iter(lookups.iter().map(|lookup| evaluator.look_up_in_blocks(lookup, &dataset.calls).unwrap()));
        let evaluate_list = |options: &EvaluationOptions, blocks: &[Block]| match (Evaluator { options, ..evaluator })
            .evaluate(&Operation::Lookup(lookups.clone()), blocks)
            .unwrap()
        {
            TaskAnswer::Lookup(results) => results.into_vec(),
            TaskAnswer::Region(_) => unreachable!("a lookup has results"),
        };
        assert!(evaluate_list(&options, &dataset.calls) == expected, "seed {seed}");
        for lookup in &lookups {
            let key = RowKey::from_query(&lookup.variant, evaluator.sequence);
            let [alone, shared] = [&[][..], &vec![lookup.clone(); 100]]
                .map(|later| TrackWindow::default().count_baselines(&evaluator, &key, &dataset.calls, later).unwrap());
            assert_eq!(alone, shared, "seed {seed}, {lookup:?}");
        }
        let blocks = if groups.is_some() { &dataset.calls } else { &dataset.counts };
        let counted = evaluate_list(&EvaluationOptions { is_count_only: true, ..options.clone() }, blocks);
        assert!(
            counted.iter().map(|result| result.counts).eq(expected.iter().map(|result| result.counts)),
            "seed {seed}"
        );
    }
}

#[test]
fn sums_of_a_list_equal_the_counts_of_its_lookups() {
    let (contig, mut open_count) = (ContigKey::new("1"), 0);
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        let dataset = TestDataset::generate(random, seed % 2 == 1);
        let options = EvaluationOptions { pass_only: seed % 3 == 0, ..EvaluationOptions::default() };
        let (evaluator, mut list) = (dataset.create_evaluator(&contig, &options), KeyList::default());
        let lookups = dataset.draw_lookups(random, &contig);
        lookups.iter().for_each(|lookup| list.push_key(&RowKey::from_query(&lookup.variant, evaluator.sequence)));
        let counter = KeyCounter::new(&list).unwrap();
        let (mut sums, footprint) = (counter.create_sums(), [Interval::new(0, 700), Interval::new(701, MAX_POSITION)]);
        let find_page = |position| Some(dataset.find_page(position, true));
        assert!(counter.has_pages(&evaluator, find_page));
        assert!(!counter.has_pages(&evaluator, |position| Some(dataset.find_page(position, false))));
        for _ in 0..2 {
            assert_eq!(counter.add_dataset(&evaluator, &footprint, find_page, &mut sums), Ok(lookups.len()));
        }
        for (lookup, sum) in lookups.iter().zip(sums) {
            let mut expected = evaluator.look_up_in_blocks(lookup, &dataset.calls).unwrap().counts;
            expected += expected;
            assert_eq!(sum.unwrap_or(expected), expected, "seed {seed}, {lookup:?}");
            open_count += usize::from(sum.is_none());
        }
    }
    assert!(open_count < 60, "{open_count}");
}

#[test]
fn unpacked_blocks_have_the_stored_rows_and_tracks() {
    for seed in 0..40 {
        let dataset = TestDataset::generate(&mut StdRng::seed_from_u64(seed), seed % 2 == 1);
        let describe_block = |block: &Block| {
            let (mut reader, mut rows, mut steps) = (block.read_rows().unwrap(), Vec::new(), Vec::new());
            while let Some(row) = reader.read_row().unwrap() {
                rows.push((row.key.to_variant(), row.key.attributes, row.sites_only_evidence, row.classes.to_vec()));
            }
            let tracks = block.compute_tracks(block.interval, &dataset.strata, None).unwrap().swap_remove(0);
            tracks.list_steps(block.interval.extend_right(MAX_COUNTED_BASE_COUNT), None, &mut steps).unwrap();
            track_steps::merge_steps(&mut steps);
            (rows, steps)
        };
        for block in &dataset.counts {
            let unpacked = unpack_block(dataset.find_page(block.interval.start, true), block.interval, 1).unwrap();
            assert_eq!(describe_block(&unpacked), describe_block(block), "seed {seed}, {:?}", block.interval);
        }
    }
}

#[test]
fn damaged_pages_cause_no_panic() {
    let (contig, options) = (ContigKey::new("1"), EvaluationOptions::default());
    for seed in 0..8 {
        let random = &mut StdRng::seed_from_u64(seed);
        let dataset = TestDataset::generate(random, seed % 2 == 1);
        let (evaluator, lookups) = (dataset.create_evaluator(&contig, &options), dataset.draw_lookups(random, &contig));
        for _ in 0..300 {
            let index = random.random_range(0..lookups.len() - 4);
            let page = dataset.find_page(lookups[index].variant.position, true);
            let mut contents = [page.keys.to_vec(), page.counts.unwrap().to_vec()];
            let content = &mut contents[random.random_range(0..2)];
            let offset = random.random_range(0..content.len());
            content[offset] = random.random();
            let (page, mut total_length) = (KeyPage { keys: &contents[0], counts: Some(&contents[1]), ..page }, 0);
            search_keys(|_| Some(page), &evaluator, &lookups[index..index + 4], |length, _| total_length += length);
            assert_eq!(total_length, 4);
            assert!(unpack_block(page, page.interval, 1).is_none_or(|block| block.interval == page.interval));
        }
    }
}
