//! Seeded comparisons of random datasets with the naive scan.

use fedvar_formats::{Columns, RecordDecoder, RecordSource, Records, Segment, count_region};
use fedvar_genome::interval::{Interval, merge_intervals};
use fedvar_genome::normalize::{AlleleKind, ContigSequence, classify_allele};
use fedvar_genome::variant::{Variant, VariantCounts};
use fedvar_protocol::dataset::SampleNumbering;
use fedvar_protocol::task::{Lookup, LookupResult, Operation, RegionCounts, Selection, TaskAnswer};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::IndexedFile;
use crate::naive::{NaiveScan, NaiveVariant};
use crate::random_vcf::{CONTIG_NAMES, MAX_LEFT_SHIFT, generate_sequence, generate_vcf};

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

    pub fn get_sequence(&self) -> Option<&dyn ContigSequence> {
        self.sequence.as_ref().map(|sequence| sequence as &dyn ContigSequence)
    }

    /// Returns the distance by which a query of `file`'s index must extend to the left.
    fn measure_left_margin(&self, random: &mut ChaCha8Rng, file: &IndexedFile, contig: &str) -> u64 {
        let decoder = RecordDecoder {
            intervals: &[],
            measures_spans: true,
            sequence: self.get_sequence(),
            ..file.create_decoder(contig)
        };
        let records = file.read_records(random, &decoder, Interval::WHOLE_CONTIG).unwrap();
        records.iter().map(|records| records.statistics.left_margin).max().unwrap()
    }

    /// Compares `query_count` random regions and variants of `contig`, and the whole of it, with the naive scan.
    pub fn check_contig(&self, random: &mut ChaCha8Rng, contig: &str, query_count: usize) {
        let margins: Vec<u64> =
            self.files.iter().map(|(file, _)| self.measure_left_margin(random, file, contig)).collect();
        let read_interval = |random: &mut ChaCha8Rng, interval: Interval| {
            let last_position = interval.end + if self.sequence.is_some() { MAX_LEFT_SHIFT } else { 0 };
            let mut parts = Vec::new();
            for ((file, numbering), margin) in self.files.iter().zip(&margins) {
                let (intervals, sequence, pass_only) = (&[interval], self.get_sequence(), self.pass_only);
                let decoder =
                    RecordDecoder { intervals, sequence, pass_only, last_position, ..file.create_decoder(contig) };
                let indexed_interval = Interval::new(interval.start.saturating_sub(1 + margin), last_position);
                for _ in 0..if random.random_bool(0.1) { 2 } else { 1 } {
                    let records = file.read_records(random, &decoder, indexed_interval).unwrap();
                    parts.extend(records.into_iter().map(|records| (records, numbering)));
                }
            }
            if random.random_bool(0.3) {
                parts.shuffle(random);
            }
            parts
        };
        let whole_segment = Segment::build(&list_sources(&read_interval(random, Interval::WHOLE_CONTIG)), Columns::All);
        for operation in self.generate_operations(random, contig, query_count) {
            let (interval, columns) = match &operation {
                Operation::Lookup(lookups) => {
                    let spans = merge_intervals(lookups.iter().map(|lookup| lookup.variant.span()).collect());
                    (Interval::new(spans[0].start, spans[spans.len() - 1].end), Columns::WithoutCarriers)
                }
                Operation::Exists(selection) | Operation::Rows(selection) => {
                    (selection.interval, Columns::WithoutCarriers)
                }
                Operation::Count(selection) => (selection.interval, Columns::All),
            };
            let parts = read_interval(random, interval);
            for segment in [&whole_segment, &Segment::build(&list_sources(&parts), columns)] {
                self.check_answer(contig, &operation, segment.answer_operation(&operation));
            }
            if let Operation::Count(selection) = operation {
                self.check_count(count_region(&list_sources(&parts), selection), contig, selection);
            }
        }
    }

    /// Returns operations on the whole contig, on `count` regions, and on single variants and pairs of them.
    pub fn generate_operations(&self, random: &mut ChaCha8Rng, contig: &str, count: usize) -> Vec<Operation> {
        let (mut selections, variants): (Vec<_>, Vec<_>) =
            self.generate_targets(random, contig, count).into_iter().unzip();
        selections.push(Selection { interval: Interval::WHOLE_CONTIG, min_position: 0 });
        let lookups: Vec<_> =
            variants.into_iter().map(|variant| Lookup { search_interval: variant.span(), variant }).collect();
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

    fn check_count(&self, actual: RegionCounts, contig: &str, selection: Selection) {
        let variants = || self.expected.select_variants(contig, selection).map(|(_, variant)| variant);
        let counts = || variants().map(NaiveVariant::compute_counts);
        assert_eq!(actual.carriers, variants().flat_map(NaiveVariant::list_carriers).collect(), "{selection:?}");
        assert_eq!(actual.allele_count, counts().map(|counts| u64::from(counts.allele_count)).sum::<u64>());
        assert_eq!(actual.has_uncounted_evidence, counts().any(|counts| counts.has_uncounted_evidence));
    }

    pub fn check_answer(&self, contig: &str, operation: &Operation, answer: TaskAnswer) {
        let list_rows = |&selection| {
            self.expected.select_variants(contig, selection).map(|(key, value)| (key.clone(), value.compute_counts()))
        };
        match (operation, answer) {
            (Operation::Lookup(lookups), TaskAnswer::Lookup(results)) => {
                assert_eq!(results.len(), lookups.len());
                lookups
                    .iter()
                    .zip(results)
                    .for_each(|(lookup, result)| self.check_lookup(result, contig, &lookup.variant));
            }
            (Operation::Exists(selection), TaskAnswer::Exists { has_carrier, has_uncounted_evidence }) => {
                assert_eq!(has_carrier, list_rows(selection).any(|row| row.1.carrier_count > 0));
                assert_eq!(has_carrier || has_uncounted_evidence, list_rows(selection).any(|row| row.1.exists()));
            }
            (&Operation::Count(selection), TaskAnswer::Count(counts)) => self.check_count(counts, contig, selection),
            (Operation::Rows(selection), TaskAnswer::Rows(rows)) => {
                let mut rows = rows.into_iter();
                list_rows(selection).for_each(|expected| assert_eq!(rows.next(), Some(expected), "{selection:?}"));
                assert_eq!(rows.next(), None, "{selection:?}");
            }
            (operation, answer) => panic!("{answer:?} does not answer {operation:?}"),
        }
    }

    fn check_lookup(&self, actual: LookupResult, contig: &str, variant: &Variant) {
        let overlapping =
            || self.expected.select_variants(contig, Selection { interval: variant.span(), min_position: 0 });
        let matches =
            || overlapping().filter(|(other, _)| Variant { end: variant.end, ..(*other).clone() } == *variant);
        let merged = matches()
            .fold(None, |merged: Option<NaiveVariant>, (_, next)| Some(merged.unwrap_or_default().merge(next)));
        let allele_count = matches().map(|(_, value)| value.compute_counts().allele_count).sum();
        assert_eq!(
            actual.counts,
            merged.map(|merged| VariantCounts { allele_count, ..merged.compute_counts() }),
            "{variant:?}"
        );
        let is_symbolic = classify_allele(&variant.alternate) == AlleleKind::Symbolic;
        let counts_by_end = matches().filter(|_| is_symbolic).map(|(key, value)| (key.end, value.compute_counts()));
        assert_eq!(actual.counts_by_end, counts_by_end.collect::<Vec<_>>());
        let exists = actual.counts.is_some_and(|counts| counts.exists());
        let overlapping_count = overlapping().filter(|(_, other)| !exists && other.compute_counts().exists()).count();
        assert_eq!(actual.overlapping_variants.len(), overlapping_count);
    }
}

fn list_sources<'a>(parts: &'a [(Records, &SampleNumbering)]) -> Vec<RecordSource<'a>> {
    parts.iter().map(|(records, numbering)| RecordSource { records, numbering }).collect()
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
