//! Seeded comparisons of random datasets with the naive scan.

use fedvar_evaluate::{FileColumns, FileProfile, SampleSet, VariantCounts};
use fedvar_formats::{FileRecords, RecordDecoder, Records, SortedLines};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::matching::VariantMatcher;
use fedvar_genome::normalize::{AlleleKind, ContigSequence, classify_allele};
use fedvar_genome::variant::Variant;
use fedvar_protocol::dataset::SampleNumbering;
use fedvar_protocol::task::{LookupResult, Operation, Selection, TaskAnswer};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::evaluation::{Query, create_lookup};
use crate::fixture::IndexedFile;
use crate::naive::{NaiveScan, NaiveVariant};
use crate::people::build_strata;
use crate::random_vcf::{CONTIG_NAMES, generate_sequence, generate_vcf};

/// Files of one dataset, and the result of scanning their text.
pub struct TestDataset {
    pub files: Vec<(IndexedFile, SampleNumbering)>,
    pub sequence: Option<Vec<u8>>,
    pub pass_only: bool,
    pub expected: NaiveScan,
}

impl TestDataset {
    pub fn new(sequence: Option<Vec<u8>>, pass_only: bool) -> Self {
        Self { files: Vec::new(), sequence, pass_only, expected: NaiveScan::default() }
    }

    pub fn generate(random: &mut ChaCha8Rng) -> Self {
        let base_count = *[500, 5_000, 200_000].choose(random).unwrap();
        let sequence = generate_sequence(random, base_count + 100);
        let loci: Vec<usize> = (0..random.random_range(1..100)).map(|_| random.random_range(1..base_count)).collect();
        let mut dataset = Self::new(random.random_bool(0.7).then(|| sequence.clone()), random.random_bool(0.3));
        for file_index in 0..*[1, 1, 2, 3].choose(random).unwrap() {
            let sample_count = *[0, 1, 5, 64, 150].choose(random).unwrap();
            let numbering = if random.random_bool(0.3) {
                let mut numbers: Vec<u32> = (0..200).collect();
                numbers.shuffle(random);
                SampleNumbering::Explicit(numbers[..sample_count].into())
            } else {
                SampleNumbering::Consecutive { first_number: file_index * [0, 3, 150].choose(random).unwrap() }
            };
            let record_count = random.random_range(1..200);
            let text = generate_vcf(random, &sequence, &loci, sample_count, record_count);
            dataset.add_file(IndexedFile::from_random_encoding(random, &text), &text, numbering);
        }
        dataset
    }

    pub fn add_file(&mut self, file: IndexedFile, text: &str, numbering: SampleNumbering) {
        let sample_numbers: Vec<u32> = match &numbering {
            SampleNumbering::Consecutive { first_number } => {
                (*first_number..).take(file.header.sample_names.len()).collect()
            }
            SampleNumbering::Explicit(numbers) => numbers.clone(),
        };
        let sequence = self.sequence.as_ref().map(|sequence| sequence as &dyn ContigSequence);
        self.expected.add_file(text, &sample_numbers, sequence, self.pass_only);
        self.files.push((file, numbering));
    }

    /// Also returns the columns of each file.
    pub fn create_query(&self, contig: &str) -> (Query, Vec<FileColumns>) {
        let list_people = |(file, numbering): &(IndexedFile, SampleNumbering)| {
            let columns = 0..file.header.sample_names.len() as u32;
            (FileProfile::COHORT, columns.map(|column| numbering.get_person(column).0).collect())
        };
        let (strata, columns) =
            build_strata(&self.files.iter().map(list_people).collect::<Vec<_>>(), &SampleSet::default());
        (Query::new(contig, strata, self.pass_only), columns)
    }

    pub fn get_sequence(&self) -> Option<&dyn ContigSequence> {
        self.sequence.as_ref().map(|sequence| sequence as &dyn ContigSequence)
    }

    /// Returns the distances by which a query of `file`'s index must extend to the left and to the right.
    fn measure_margins(&self, file: &IndexedFile, contig: &str) -> (u64, u64) {
        let decoder = RecordDecoder {
            intervals: &[],
            measures_spans: true,
            sequence: self.get_sequence(),
            ..file.create_decoder(contig)
        };
        let range = file.contigs.iter().find(|(name, _)| name == contig).unwrap().1.range;
        let (ranges, mut left_margin, mut right_margin, mut extension) = (file.index.split_range(range, 0), 0, 0, 0);
        for (&range, records) in
            ranges.iter().zip(decoder.decode_ranges(&ranges, &file.read_bytes(range).unwrap()).unwrap())
        {
            let spans = records.outlines.iter().map(|outline| outline.span);
            left_margin = left_margin.max(file.index.measure_left_margin(decoder.contig_number, range, spans).unwrap());
            let extensions =
                records.outlines.iter().map(|outline| outline.row_extent.end.saturating_sub(outline.span.end));
            extension = extensions.fold(extension, u64::max);
            let shifts = records.outlines.iter().map(|outline| outline.span.start - outline.row_extent.start);
            right_margin = shifts.fold(right_margin, u64::max);
        }
        (left_margin + extension, right_margin)
    }

    /// Compares `query_count` random regions and variants of `contig`, and the whole of it, with the naive scan.
    pub fn check_contig(&self, random: &mut ChaCha8Rng, contig: &str, query_count: usize) {
        let margins: Vec<_> = self.files.iter().map(|(file, _)| self.measure_margins(file, contig)).collect();
        let (query, columns) = self.create_query(contig);
        let read_interval = |random: &mut ChaCha8Rng, interval: Interval| {
            let mut parts = Vec::new();
            for (((file, _), (left_margin, right_margin)), columns) in self.files.iter().zip(&margins).zip(&columns) {
                let last_position = interval.end + right_margin;
                let (intervals, sequence) = (&[interval], self.get_sequence());
                let decoder = RecordDecoder { intervals, sequence, last_position, ..file.create_decoder(contig) };
                let indexed_interval = Interval::new(interval.start.saturating_sub(*left_margin), last_position);
                for _ in 0..if random.random_bool(0.1) { 2 } else { 1 } {
                    let (mut records, ranges) =
                        (Records::default(), file.read_records(random, &decoder, indexed_interval));
                    ranges.unwrap().into_iter().for_each(|range| records.append(range).unwrap());
                    parts.push((records, columns));
                }
            }
            if random.random_bool(0.3) {
                parts.shuffle(random);
            }
            parts
        };
        for operation in self.generate_operations(random, contig, query_count) {
            let interval =
                query.create_evaluator().list_intervals(&operation).into_iter().reduce(Interval::enclose).unwrap();
            let parts: Vec<(Records, _)> =
                read_interval(random, interval.extend_right(fedvar_evaluate::MAX_COUNTED_BASE_COUNT));
            let lines =
                SortedLines::new(parts.iter().map(|(records, file)| FileRecords { records, file }), Default::default());
            for layout in [(200, true), (usize::MAX, false)] {
                self.check_answer(contig, &operation, query.answer_from_lines(&lines, interval, layout, &operation));
            }
        }
    }

    /// Returns operations on the whole contig, on `count` regions, and on single variants and pairs of them.
    pub fn generate_operations(&self, random: &mut ChaCha8Rng, contig: &str, count: usize) -> Vec<Operation> {
        let (mut selections, variants): (Vec<_>, Vec<_>) =
            self.generate_targets(random, contig, count).into_iter().unzip();
        selections.push(Selection { interval: Interval::WHOLE_CONTIG, min_position: 0 });
        let lookups: Vec<_> = variants.into_iter().map(create_lookup).collect();
        let region_operations = selections.into_iter().flat_map(|selection| {
            [Operation::Exists, Operation::Count, Operation::Rows].map(|create| create(selection))
        });
        region_operations
            .chain(lookups.chunks(1).chain(lookups.chunks(2)).map(|lookups| Operation::Lookup(lookups.into())))
            .collect()
    }

    /// Returns regions that start or end at the edges of variants, and variants that are listed or not.
    fn generate_targets(&self, random: &mut ChaCha8Rng, contig: &str, count: usize) -> Vec<(Selection, Variant)> {
        let variants: Vec<&Variant> = self.expected.contigs[contig].keys().collect();
        let generate_target = |_| {
            let mut variant = (*variants.choose(random)?).clone();
            let edge = ([variant.position, variant.end].choose(random)? + random.random_range(0..3)).saturating_sub(1);
            let length = *[0, 10, 3_000, 100_000].choose(random)?;
            let start = if random.random() { edge } else { edge.saturating_sub(length) };
            let min_position = *[0, 0, start, start.saturating_sub(20)].choose(random)?;
            if random.random_bool(0.3) {
                variant.alternate = "NN".into();
            }
            Some((Selection { interval: Interval::new(start, start + length), min_position }, variant))
        };
        (0..count).filter_map(generate_target).collect()
    }

    pub fn check_answer(&self, contig: &str, operation: &Operation, answer: TaskAnswer) {
        let (selection, answer) = match (operation, answer) {
            (Operation::Lookup(lookups), TaskAnswer::Lookup(results)) => {
                let results = results.into_vec();
                assert_eq!(results.len(), lookups.len());
                return lookups
                    .iter()
                    .zip(results)
                    .for_each(|(lookup, result)| self.check_lookup(result, contig, &lookup.variant));
            }
            (operation, TaskAnswer::Region(answer)) => (operation.get_selection().unwrap(), answer),
            (operation, answer) => panic!("{answer:?} does not answer {operation:?}"),
        };
        let variants = || self.expected.select_variants(contig, selection);
        let mut rows: Vec<_> = variants().map(|(key, value)| (key.clone(), value.compute_counts())).collect();
        assert_eq!(answer.evidence.counts.has_carrier, rows.iter().any(|row| row.1.carrier_count > 0), "{selection:?}");
        assert_eq!(answer.has_hit(), rows.iter().any(|row| row.1.exists()), "{selection:?}");
        if let Operation::Count(_) = operation {
            let carriers = variants().flat_map(|(_, variant)| variant.list_carriers()).collect();
            assert_eq!(answer.groups[0].carriers, carriers, "{selection:?}");
            assert_eq!(answer.groups[0].allele_count, rows.iter().map(|row| row.1.allele_count as u64).sum::<u64>());
            assert_eq!(
                answer.evidence.counts.has_uncounted_evidence,
                rows.iter().any(|row| row.1.has_uncounted_evidence())
            );
        }
        if let Operation::Rows(_) = operation {
            for ((variant, counts), (_, calls)) in rows.iter_mut().zip(variants()) {
                let base_calls = self.expected.find_base_calls(contig, variant, self.get_sequence());
                *counts = calls.clone().add_base_calls(&base_calls).compute_counts();
                *counts -= base_calls.compute_counts();
            }
            rows.sort_by(|left, right| left.0.cmp(&right.0));
            let actual = list_called_rows(answer.rows.iter().map(|(key, counts)| (key.to_variant(), counts)));
            assert_eq!(actual, list_called_rows(rows), "{selection:?}");
        }
    }

    fn check_lookup(&self, actual: LookupResult, contig: &str, variant: &Variant) {
        let key = ContigKey::new(contig);
        let matcher = VariantMatcher::new(&key, variant, None, None);
        let overlapping =
            || self.expected.contigs[contig].iter().filter(|(key, _)| key.span().overlaps(variant.span()));
        let matches = || overlapping().filter(|(other, _)| matcher.matches(other));
        let is_spelled = classify_allele(&variant.alternate) == AlleleKind::Sequence;
        let own_calls = matches().fold(NaiveVariant::default(), |merged, (_, next)| merged.merge(next));
        // The evaluator has no sequence, so only a row gives it the repeat.
        let sequence = self.get_sequence().filter(|_| matches().count() > 0);
        let mut expected =
            own_calls.add_base_calls(&self.expected.find_base_calls(contig, variant, sequence)).compute_counts();
        if matches().count() > 1 {
            // Dosages then add up within a record, which `people.rs` checks.
            let VariantCounts {
                allele_count, homozygous_count, hemizygous_count, unknown_zygosity_carrier_count, ..
            } = actual.counts;
            let max_allele_count = matches().map(|(_, value)| value.compute_counts().allele_count).sum();
            assert!((expected.allele_count..=max_allele_count).contains(&allele_count), "{variant:?}");
            expected = VariantCounts {
                allele_count,
                homozygous_count,
                hemizygous_count,
                unknown_zygosity_carrier_count,
                ..expected
            };
        }
        assert_eq!(select_line_counts(actual.counts), expected, "{variant:?}");
        let rows = matches().filter(|_| !is_spelled).map(|(key, value)| (key.clone(), value.compute_counts()));
        assert_eq!(list_called_rows(actual.details.unwrap_or_default().rows), list_called_rows(rows));
        let overlapping_count =
            overlapping().filter(|(_, other)| !expected.exists() && other.compute_counts().exists()).count();
        assert_eq!(actual.overlapping_variants.len(), overlapping_count);
    }
}

/// Removes the counts that depend on coverage.
fn select_line_counts(counts: VariantCounts) -> VariantCounts {
    let uncounted_evidence_count = counts.uncounted_evidence_count.min(1);
    // `tests/counts/test_call_quality.py` checks the qualities.
    let counts = VariantCounts { low_quality_carrier_count: 0, unknown_quality_carrier_count: 0, ..counts };
    VariantCounts { missing_sample_count: 0, unlisted_sample_count: 0, uncounted_evidence_count, ..counts }
}

fn list_called_rows(rows: impl IntoIterator<Item = (Variant, VariantCounts)>) -> Vec<(Variant, VariantCounts)> {
    let rows = rows.into_iter().map(|(variant, counts)| (variant, select_line_counts(counts)));
    rows.filter(|(_, counts)| *counts != VariantCounts::default()).collect()
}

/// Runs `check` for each seed. `FEDVAR_SEED_COUNT` replaces `seed_count`.
pub fn for_each_seed(seed_count: u64, check: impl Fn(&mut ChaCha8Rng)) {
    for seed in 0..std::env::var("FEDVAR_SEED_COUNT").map_or(seed_count, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        check(&mut ChaCha8Rng::seed_from_u64(seed));
    }
}

#[test]
fn random_datasets_equal_a_full_scan() {
    for_each_seed(40, |random| {
        let dataset = TestDataset::generate(random);
        CONTIG_NAMES.iter().for_each(|contig| dataset.check_contig(random, contig, 8));
    });
}
