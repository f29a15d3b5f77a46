//! Summaries give the answers of a naive scan, and damaged or foreign ones are errors.

use std::fs;

use bytes::Bytes;
use fedvar_formats::Result;
use fedvar_formats::description::{FileDescription, SummaryDescription};
use fedvar_formats::summary::{PagedSummary, read_format_version};
use fedvar_genome::interval::Interval;
use fedvar_protocol::dataset::SampleNumbering;
use fedvar_protocol::task::{Operation, Selection, TaskAnswer};
use fedvar_reference::Reference;
use fedvar_summarize::{SummarizeOptions, summarize_file};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::IndexedFile;
use crate::properties::{TestDataset, for_each_seed};
use crate::random_vcf::{CONTIG_NAMES, generate_sequence, generate_vcf};

const WHOLE_CONTIG: Selection = Selection { interval: Interval::WHOLE_CONTIG, min_position: 0 };
const TABIX_SCRIPT: &str = "bgzip -l 0 -c input > data; tabix -p vcf data";

/// Runs `summarize` on a copy of `file`. Every contig of the file has `sequence`.
fn summarize(file: &IndexedFile, sequence: Option<&[u8]>) -> Bytes {
    let directory = tempfile::tempdir().unwrap();
    let [data_path, index_path, output_path, fasta_path, fasta_index_path] =
        ["data", "data.csi", "data.fvs", "reference.fa", "reference.fa.fai"].map(|name| directory.path().join(name));
    fs::write(&data_path, &file.data).unwrap();
    fs::write(index_path, &file.index_bytes).unwrap();
    let reference = sequence.map(|bases| {
        let (mut fasta, mut fasta_index) = (Vec::new(), String::new());
        for (name, _) in &file.contigs {
            fasta.extend(format!(">{name}\n").bytes());
            fasta_index += &format!("{name}\t{0}\t{1}\t{0}\t{2}\n", bases.len(), fasta.len(), bases.len() + 1);
            fasta.extend([bases, b"\n"].concat());
        }
        fs::write(&fasta_path, fasta).unwrap();
        fs::write(fasta_index_path, fasta_index).unwrap();
        Reference::open_local(&fasta_path).unwrap()
    });
    let (data_path, output_path, reference) = (&data_path, &output_path, reference.as_ref());
    summarize_file(&SummarizeOptions { data_path, index_path: None, output_path, reference, thread_count: 2 }, drop)
        .unwrap();
    fs::read(output_path).unwrap().into()
}

pub fn summarize_dataset(dataset: &TestDataset) -> Vec<Bytes> {
    dataset.files.iter().map(|(file, _)| summarize(file, dataset.sequence.as_deref())).collect()
}

/// Returns the answer, and the number of blocks read.
fn answer_operation(
    dataset: &TestDataset,
    files: &[Bytes],
    contig: &str,
    operation: &Operation,
) -> Result<(TaskAnswer, usize)> {
    files.iter().try_for_each(|bytes| read_format_version(bytes).map(drop))?;
    let (query, columns) = dataset.create_query(contig);
    let (answer, plan) = query.answer_from_summaries(files, Some(&columns), operation)?;
    Ok((answer, plan.reads.len()))
}

/// Checks random operations.
pub fn check_summaries(dataset: &TestDataset, files: &[Bytes], random: &mut ChaCha8Rng, contig: &str) {
    for operation in dataset.generate_operations(random, contig, 20) {
        let (answer, _) = answer_operation(dataset, files, contig, &operation).unwrap();
        dataset.check_answer(contig, &operation, answer);
    }
}

#[test]
fn summaries_of_random_datasets_equal_a_full_scan() {
    for_each_seed(40, |random| {
        let dataset = TestDataset::generate(random);
        let files = summarize_dataset(&dataset);
        CONTIG_NAMES.iter().for_each(|contig| check_summaries(&dataset, &files, random, contig));
    });
}

/// Two files of many blocks, whose regions overlap a little, with the same samples or disjoint ones.
#[test]
fn summaries_of_many_blocks_use_totals() {
    for_each_seed(4, |random| {
        let sequence = generate_sequence(random, 300_000);
        let mut dataset = TestDataset::new(Some(sequence.clone()), random.random());
        let has_shared_samples = random.random();
        for (index, positions) in [1..100_000, 97_000..299_000].into_iter().enumerate() {
            let loci: Vec<usize> = positions.filter(|position| position % 400 / 200 == index).collect();
            let text = generate_vcf(random, &sequence, &loci, 9, 3_000);
            let numbering =
                SampleNumbering::Consecutive { first_number: if has_shared_samples { 0 } else { 9 * index as u32 } };
            dataset.add_file(IndexedFile::from_script(text.as_bytes(), TABIX_SCRIPT).unwrap(), &text, numbering);
        }
        let files = summarize_dataset(&dataset);
        check_summaries(&dataset, &files, random, CONTIG_NAMES[0]);
        let (_, block_count) =
            answer_operation(&dataset, &files, CONTIG_NAMES[0], &Operation::Count(WHOLE_CONTIG)).unwrap();
        assert!(if has_shared_samples { block_count < 40 } else { block_count <= 4 }, "{block_count}");
    });
}

#[test]
fn indel_that_left_aligns_across_finished_blocks_is_merged() {
    let sequence = [&b"C"[..], &b"A".repeat(200_000)].concat();
    let padding = "x".repeat(3_000);
    let mut text = "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\ta\tb\n".to_owned();
    text += "1\t1\t.\tCA\tC\t.\t.\t.\tGT\t0/1\t0/0\n";
    text.extend((1..2_000).map(|index| format!("1\t{}\t{padding}\tA\tG\t.\t.\t.\tGT\t0/1\t0/0\n", 100 * index)));
    text += "1\t199990\t.\tAA\tA\t.\t.\t.\tGT\t0/1\t1/1\n";
    let mut dataset = TestDataset::new(Some(sequence), false);
    let file = IndexedFile::from_script(text.as_bytes(), TABIX_SCRIPT).unwrap();
    dataset.add_file(file, &text, SampleNumbering::Consecutive { first_number: 0 });
    let files = summarize_dataset(&dataset);
    check_summaries(&dataset, &files, &mut ChaCha8Rng::seed_from_u64(0), "1");
    assert_eq!(read_description(&files[0]).contigs[0].survey.max_left_shift, 199_989);
}

fn read_description(bytes: &[u8]) -> FileDescription {
    let range = PagedSummary::parse(bytes, bytes.len() as u64).unwrap().description.range;
    match SummaryDescription::decode(&bytes[range.start as usize..range.end as usize]).unwrap() {
        SummaryDescription::File(description) => description,
        SummaryDescription::Dataset(_) => panic!("expected the summary of a file"),
    }
}

fn create_small_dataset(call: &str) -> TestDataset {
    let text = format!(
        "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\ta\n1\t5\t.\tA\tG\t.\t.\t.\tGT\t{call}\n1\t9\t.\tA\tG\t.\t.\t.\tGT\t0/1\n"
    );
    let mut dataset = TestDataset::new(None, false);
    let file = IndexedFile::from_script(text.as_bytes(), TABIX_SCRIPT).unwrap();
    dataset.add_file(file, &text, SampleNumbering::Consecutive { first_number: 0 });
    dataset
}

#[test]
fn summary_of_a_file_with_equal_size_and_index_is_rejected() {
    let [first, second] = ["0/0", "0/1"].map(|call| summarize_dataset(&create_small_dataset(call)).remove(0));
    let [first, second] = [first, second].map(|bytes| read_description(&bytes).identity);
    assert_eq!((first.find_difference(&first), first.find_difference(&second)), (None, Some("the file content")));
}

#[test]
fn bit_flip_or_truncation_of_a_summary_is_never_wrong() {
    let dataset = create_small_dataset("1/1");
    check_damaged_summaries(&dataset, &summarize_dataset(&dataset)[0], 1);
}

/// Flips, and truncates at, one of every `step` bits. An operation that does not read that bit can succeed.
fn check_damaged_summaries(dataset: &TestDataset, bytes: &Bytes, step: usize) {
    let (operations, mut error_count) = (dataset.generate_operations(&mut ChaCha8Rng::seed_from_u64(0), "1", 3), 0);
    for bit in (0..8 * bytes.len()).step_by(step) {
        assert!(PagedSummary::parse(&bytes[..bit / 8], bit as u64 / 8).is_err(), "bit {bit}");
        let mut damaged = bytes.to_vec();
        damaged[bit / 8] ^= 1 << (bit % 8);
        let files = [damaged.into()];
        for operation in &operations {
            match answer_operation(dataset, &files, "1", operation) {
                Ok((answer, _)) => dataset.check_answer("1", operation, answer),
                Err(_) => error_count += 1,
            }
        }
    }
    assert!(error_count > 4 * bytes.len() / step, "{error_count}");
}
