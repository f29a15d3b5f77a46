//! Files with a line for each base give the same answers however they are split.

use std::fmt::Write;

use fedvar_protocol::dataset::SampleNumbering;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::fixture::IndexedFile;
use crate::properties::{TestDataset, for_each_seed};
use crate::random_vcf::{CONTIG_NAMES, generate_sequence};

fn format_header(samples: &str) -> String {
    let mut text = format!("##fileformat=VCFv4.2\n##contig=<ID={}>\n", CONTIG_NAMES[0]);
    text += "##FORMAT=<ID=GT,Number=1,Type=String,Description=\"\">\n";
    text + &format!("#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{samples}\n")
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
        for first_number in 0..2 {
            let text = generate_all_sites_vcf(random, &sequence);
            let numbering = SampleNumbering::Consecutive { first_number };
            dataset.add_file(IndexedFile::from_random_encoding(random, &text), &text, numbering);
        }
        dataset.check_contig(random, CONTIG_NAMES[0], 8);
    });
}
