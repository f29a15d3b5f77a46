//! The cases and the public files, with the indexes that they come with and those of htslib.

use std::fs;
use std::path::{Path, PathBuf};

use fedvar_formats::summary::PagedSummary;
use fedvar_protocol::dataset::SampleNumbering;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::fixture::{IndexedFile, run_script};
use crate::properties::TestDataset;
use crate::summaries::{check_summaries, summarize_dataset};

const ENCODING_SCRIPTS: [&str; 3] = [
    "bgzip -c input > data; tabix -p vcf data",
    "bgzip -c input > data; tabix -C -m 9 -p vcf data",
    "bcftools view -Ob -o data input; bcftools index data",
];

fn list_directory(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn check_file(file: IndexedFile, text: &str, sequence: Option<Vec<u8>>) {
    let mut dataset = TestDataset::new(sequence, false);
    dataset.add_file(file, text, SampleNumbering::Consecutive { first_number: 0 });
    assert_eq!(dataset.files[0].0.contigs.len(), dataset.expected.contigs.len());
    let summaries = summarize_dataset(&dataset);
    // A file without any called allele is summarized as sites-only, which the naive scan does not model.
    let person_count = PagedSummary::parse(&summaries[0], summaries[0].len() as u64).unwrap().number_count;
    for contig in dataset.expected.contigs.keys() {
        if person_count as usize == dataset.files[0].0.header.sample_names.len() {
            check_summaries(&dataset, &summaries, &mut ChaCha8Rng::seed_from_u64(0), contig);
        }
        dataset.check_contig(&mut ChaCha8Rng::seed_from_u64(0), contig, 10);
    }
}

/// Checks each encoding of `text` that htslib can produce, and returns their number.
fn check_encodings(scripts: &[&str], text: &[u8], sequence: Option<Vec<u8>>) -> usize {
    let files = scripts.iter().filter_map(|script| IndexedFile::from_script(text, script));
    files.map(|file| check_file(file, &String::from_utf8_lossy(text), sequence.clone())).count()
}

#[test]
fn cases_equal_a_full_scan() {
    let cases = list_directory(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/cases"));
    assert!(cases.len() > 20);
    for case in cases.iter().filter(|path| path.is_dir()) {
        println!("{}", case.display());
        let fasta = fs::read_to_string(case.join("reference.fa")).ok();
        let sequence = fasta.map(|fasta| fasta.lines().skip(1).flat_map(str::bytes).collect());
        let has_bcf = fs::read_to_string(case.join("case.json")).unwrap().contains("bcf+csi");
        let scripts = &ENCODING_SCRIPTS[..2 + usize::from(has_bcf)];
        assert!(check_encodings(scripts, &fs::read(case.join("input.vcf")).unwrap(), sequence) >= 2);
    }
}

#[test]
#[ignore = "needs ../shared/data/public; scripts/test runs it if that exists"]
fn public_files_equal_a_full_scan() {
    let projects = list_directory(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/data/public"));
    for path in projects.iter().flat_map(|project| list_directory(project)) {
        println!("{}", path.display());
        let command = match path.extension().and_then(|extension| extension.to_str()) {
            Some("vcf") => {
                println!("{} encodings", check_encodings(&ENCODING_SCRIPTS, &fs::read(&path).unwrap(), None));
                continue;
            }
            Some("gz" | "bgz") => "gzip -dc",
            Some("bcf") => "bcftools view",
            _ => continue,
        };
        let text = run_script(Path::new("."), &format!("{command} '{}'", path.display())).unwrap();
        for index in ["tbi", "csi"].iter().filter_map(|extension| fs::read(path.with_added_extension(extension)).ok()) {
            check_file(IndexedFile::new(fs::read(&path).unwrap(), index), &String::from_utf8_lossy(&text), None);
        }
    }
}
