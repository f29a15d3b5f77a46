//! The rows of called lines without an ALT do not depend on how a file is split.

use std::collections::BTreeSet;
use std::fmt::Write;

use fedvar_evaluate::{FileProfile, SampleSet};
use fedvar_formats::{FileRecords, PieceSplitter, RangeAssembler, RecordDecoder, Records};
use fedvar_genome::interval::Interval;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::IndexedFile;
use crate::people::build_strata;
use crate::random_vcf::CONTIG_NAMES;

/// Returns the VCF, in which only called lines have a REF of `A`s, and the bases of both a called and an uncalled line.
fn generate_vcf(random: &mut ChaCha8Rng) -> (String, BTreeSet<u64>) {
    let contig = CONTIG_NAMES[0];
    let mut text = format!("##fileformat=VCFv4.2\n##contig=<ID={contig}>\n");
    text += "##FORMAT=<ID=GT,Number=1,Type=String,Description=\"\">\n";
    text += "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tP\n";
    let (mut position, mut bases) = (1, [BTreeSet::new(), BTreeSet::new()]);
    for _ in 0..600 {
        position += random.random_range(0..8);
        let (is_called, length) = (random.random_bool(0.8), *[1, 1, 1, 1, 2, 5, 49].choose(random).unwrap());
        let (base, call) = if is_called { ("A", "0/0") } else { ("C", "./.") };
        writeln!(text, "{contig}\t{position}\t.\t{}\t.\t.\t.\t.\tGT\t{call}", base.repeat(length)).unwrap();
        bases[usize::from(is_called)].extend((position..).take(length));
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
