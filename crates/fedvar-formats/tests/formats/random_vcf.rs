//! Random VCF text with the irregularities that real files have.

use std::fmt::Write;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

pub const CONTIG_NAMES: [&str; 2] = ["chr2", "chr11"];

const HEADER: &str = r#"##fileformat=VCFv4.3
##contig=<ID=chr11>
##contig=<ID=chrUnused>
##contig=<ID=chr2>
##FILTER=<ID=Low,Description="a, \"ID=quoted\" value">
##INFO=<ID=CIEND,Number=2,Type=Integer,Description="">
##INFO=<ID=END,Number=1,Type=Integer,Description="">
##INFO=<ID=STOP,Number=1,Type=Integer,Description="">
##INFO=<ID=SVLEN,Number=.,Type=Integer,Description="">
##INFO=<ID=AC,Number=A,Type=Integer,Description="">
##FORMAT=<ID=DP,Number=1,Type=Integer,Description="">
##FORMAT=<ID=GT,Number=1,Type=String,Description="">
##FORMAT=<ID=PGT,Number=1,Type=String,Description="">
#CHROM	POS	ID	REF	ALT	QUAL	FILTER	INFO"#;

pub fn generate_sequence(random: &mut ChaCha8Rng, base_count: usize) -> Vec<u8> {
    let mut bases = Vec::new();
    while bases.len() < base_count {
        let unit: Vec<u8> = (0..random.random_range(1..4)).map(|_| *b"ACGT".choose(random).unwrap()).collect();
        bases.extend(unit.repeat(random.random_range(1..6)));
    }
    bases
}

/// Returns a file whose records start near `loci`, so that files and lines share variants.
pub fn generate_vcf(
    random: &mut ChaCha8Rng,
    sequence: &[u8],
    loci: &[usize],
    sample_count: usize,
    record_count: usize,
) -> String {
    let mut text = String::from(HEADER);
    if sample_count > 0 {
        text += "\tFORMAT";
        (0..sample_count).for_each(|index| write!(text, "\tsample {index}").unwrap());
    }
    text += "\n";
    for contig in CONTIG_NAMES {
        let mut positions: Vec<usize> =
            (0..record_count).map(|_| loci.choose(random).unwrap() + random.random_range(0..4)).collect();
        positions.sort_unstable();
        for position in positions {
            write!(text, "{contig}\t{position}\t.\t").unwrap();
            let alternate_count = write_site_fields(random, &sequence[position - 1..], position, &mut text);
            if sample_count > 0 {
                write_samples(random, sample_count, alternate_count, &mut text);
            }
            text += "\n";
        }
    }
    text
}

fn write_site_fields(random: &mut ChaCha8Rng, bases: &[u8], position: usize, text: &mut String) -> usize {
    let reference = str::from_utf8(&bases[..*[1, 1, 1, 2, 3, 40].choose(random).unwrap()]).unwrap();
    let alternate_count = *[1, 1, 1, 1, 1, 1, 2, 2, 3, 12, 70].choose(random).unwrap();
    let generate_alternate = |random: &mut ChaCha8Rng| match random.random_range(0..10) {
        0 => ["<DEL>", "<DUP:TANDEM>", "<INS>", "*", "<NON_REF>", "G]chr5:7]"].choose(random).unwrap().to_string(),
        1 => "<DEL>".to_owned(),
        2 | 3 => reference[..1].to_owned(),
        4 | 5 => format!("{reference}{}", str::from_utf8(&bases[1..random.random_range(2..4)]).unwrap()),
        _ => format!("{}{}", ["A", "c", "G", "T"].choose(random).unwrap(), &reference[1..]),
    };
    let alternates: Vec<String> = (0..alternate_count).map(|_| generate_alternate(random)).collect();
    let list_values = |random: &mut ChaCha8Rng, count: usize, values: &[&str]| {
        (0..count).map(|_| *values.choose(random).unwrap()).collect::<Vec<_>>().join(",")
    };
    let mut info = format!("CIEND=-5,5;AC={}", list_values(random, alternate_count, &["0", "3", "."]));
    if random.random_bool(0.2) {
        // With END, such a record would be a reference block, which `people.rs` tests.
        let is_variant = |allele: &String| !["*", "<NON_REF>", reference].contains(&&*allele.to_uppercase());
        let key = if reference.len() > 1 || alternates.iter().any(is_variant) { "END" } else { "STOP" };
        write!(info, ";{key}={}", (position + [0, 5, 300, 20_000].choose(random).unwrap()).max(3) - 2).unwrap();
    }
    if random.random_bool(0.2) {
        let count = if random.random() { 1 } else { alternate_count };
        write!(info, ";SVLEN={}", list_values(random, count, &["-30", "200", "-5000", "."])).unwrap();
    }
    let filter = ["PASS", "PASS", ".", "Low"].choose(random).unwrap();
    write!(text, "{reference}\t{}\t.\t{filter}\t{info}", alternates.join(",")).unwrap();
    alternate_count
}

fn write_samples(random: &mut ChaCha8Rng, sample_count: usize, alternate_count: usize, text: &mut String) {
    let keys = *["GT", "GT", "GT", "GT:DP:PGT", "GT:DP:PGT", "DP:GT", "DP"].choose(random).unwrap();
    let ploidies: &[usize] = [&[2][..], &[2], &[2], &[1], &[1, 2], &[1, 3], &[1, 2, 2, 3, 4]].choose(random).unwrap();
    let [carrier_rate, missing_rate] = [(); 2].map(|()| *[0.0, 0.003, 0.05, 0.6].choose(random).unwrap());
    write!(text, "\t{keys}").unwrap();
    for _ in 0..sample_count {
        let generate_allele = |random: &mut ChaCha8Rng| match () {
            () if random.random_bool(missing_rate) => ".".to_owned(),
            () if random.random_bool(carrier_rate) => random.random_range(1..=alternate_count).to_string(),
            () => "0".to_owned(),
        };
        let alleles: Vec<String> = (0..*ploidies.choose(random).unwrap()).map(|_| generate_allele(random)).collect();
        let (call, depth) = (alleles.join(["/", "|"].choose(random).unwrap()), random.random_range(0..300));
        match keys {
            "DP" => write!(text, "\t{depth}"),
            "DP:GT" => write!(text, "\t{depth}:{call}"),
            "GT:DP:PGT" if depth > 30 => write!(text, "\t{call}:{depth}:0|1"),
            _ => write!(text, "\t{call}"),
        }
        .unwrap();
    }
}
