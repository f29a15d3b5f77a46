//! The rows of called lines without an ALT do not depend on how a file is split.

use std::collections::BTreeSet;
use std::fmt::Write;

use fedvar_evaluate::{FileProfile, SampleSet};
use fedvar_formats::{FileRecords, PieceSplitter, RangeAssembler, RecordDecoder, Records};
use fedvar_genome::interval::Interval;
use fedvar_protocol::dataset::SampleNumbering;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::IndexedFile;
use crate::people::build_strata;
use crate::properties::{TestDataset, for_each_seed};
use crate::random_vcf::{CONTIG_NAMES, generate_sequence};

fn format_header(samples: &str) -> String {
    let mut text = format!("##fileformat=VCFv4.2\n##contig=<ID={}>\n", CONTIG_NAMES[0]);
    text += "##FORMAT=<ID=GT,Number=1,Type=String,Description=\"\">\n";
    text + &format!("#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{samples}\n")
}

/// Returns the VCF, in which only called lines have a REF of `A`s, and the bases of both a called and an uncalled line.
fn generate_vcf(random: &mut ChaCha8Rng) -> (String, BTreeSet<u64>) {
    let (contig, mut text) = (CONTIG_NAMES[0], format_header("P"));
    let (mut position, mut bases) = (1, [BTreeSet::new(), BTreeSet::new()]);
    for _ in 0..600 {
        position += random.random_range(0..8);
        let (is_called, length) = (random.random_bool(0.8), *[1, 1, 1, 1, 2, 5, 49].choose(random).unwrap());
        let (base, call) = if is_called { ("A", "0/0") } else { ("C", "./.") };
        writeln!(text, "{contig}\t{position}\t.\t{}\t.\t.\t.\t.\tGT\t{call}", base.repeat(length)).unwrap();
        // Only a called line of one base and a longer uncalled line produce a row.
        if is_called == (length == 1) {
            bases[usize::from(is_called)].extend((position..).take(length));
        }
    }
    (text, &bases[0] & &bases[1])
}

fn list_called_positions(records: &Records) -> BTreeSet<u64> {
    let (_, columns) = build_strata(&[(FileProfile::COHORT, vec![0])], &SampleSet::default());
    let mut positions = BTreeSet::new();
    FileRecords { records, file: &columns[0] }.visit_lines(|line| {
        positions.extend(line.variant().reference.starts_with('A').then_some(line.variant().position));
    });
    positions
}

#[test]
fn called_bases_have_rows_across_pieces_and_ranges() {
    for seed in 0..12 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (text, expected) = generate_vcf(random);
        let file = IndexedFile::from_random_encoding(random, &text);
        let (decoder, range) = (file.create_decoder(CONTIG_NAMES[0]), file.contigs[0].1.range);
        let (mut splitter, mut assembler) = (PieceSplitter::new(range), RangeAssembler::default());
        let (bytes, mut actual) = (file.read_bytes(range).unwrap(), BTreeSet::new());
        for read in bytes.chunks(97) {
            for piece in splitter.push_bytes(bytes.slice_ref(read)).unwrap() {
                assembler.push_piece(&decoder, decoder.decode_piece(piece)).unwrap();
                actual.extend(list_called_positions(&assembler.take_records()));
            }
        }
        assert_eq!(actual, expected, "seed {seed}");
        for start in (1..2000).step_by(97) {
            let (interval, mut records) = (Interval::new(start, start + 20), Records::default());
            let decoder = RecordDecoder { intervals: &[interval], last_position: interval.end, ..decoder };
            for part in file.read_records(random, &decoder, interval).unwrap() {
                records.append(part).unwrap();
            }
            let (actual, positions) = (list_called_positions(&records), start..=interval.end);
            assert!(actual.range(positions.clone()).eq(expected.range(positions)), "seed {seed}, {interval:?}");
        }
    }
}

/// Returns a file of two people whose lines overlap, and mostly have the ALT `.`.
fn generate_all_sites_vcf(random: &mut ChaCha8Rng, sequence: &[u8]) -> String {
    let mut text = format_header("P\tQ").replace("#CHROM", "##FILTER=<ID=Low,Description=\"\">\n#CHROM");
    let (contig, mut position) = (CONTIG_NAMES[0], 1);
    for _ in 0..300 {
        position += random.random_range(0..4);
        let reference = str::from_utf8(&sequence[position - 1..][..*[1, 1, 1, 2, 5].choose(random).unwrap()]).unwrap();
        let alternate = *[".", ".", ".", "*", if reference == "A" { "C" } else { "A" }].choose(random).unwrap();
        let calls = ["0/0\t0/0", "0/0\t0/0", "0/0\t0", "0/.\t0/0", "0/0\t./.", "./.\t./."].choose(random).unwrap();
        let filter = ["PASS", "PASS", "Low"].choose(random).unwrap();
        writeln!(text, "{contig}\t{position}\t.\t{reference}\t{alternate}\t.\t{filter}\t.\tGT\t{calls}").unwrap();
    }
    text
}

#[test]
fn all_sites_files_equal_a_full_scan() {
    for_each_seed(12, |random| {
        let sequence = generate_sequence(random, 1000);
        let mut dataset = TestDataset::new(random.random_bool(0.5).then(|| sequence.clone()), random.random_bool(0.3));
        dataset.joins_ranges = true;
        for first_number in 0..2 {
            let text = generate_all_sites_vcf(random, &sequence);
            let numbering = SampleNumbering::Consecutive { first_number };
            dataset.add_file(IndexedFile::from_random_encoding(random, &text), &text, numbering);
        }
        dataset.check_contig(random, CONTIG_NAMES[0], 8);
    });
}
