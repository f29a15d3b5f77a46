//! The computed files of the `full` profile agree with `summarize`, with bcftools and with the oracle.

use std::path::Path;
use std::process::Command;

use fedvar_formats::summary::{PREFIX_SIZE, Summary, SummaryHead};
use fedvar_genome::interval::Interval;
use fedvar_reference::Reference;
use fedvar_site::ObjectSource;
use fedvar_summarize::{SummarizeOptions, summarize_file};
use fedvar_testkit::full::ComputedSource;
use fedvar_testkit::model::{Model, ModelOptions, Profile};
use fedvar_testkit::oracle::Oracle;
use fedvar_testkit::synth::generate_federation;
use indicatif::ProgressBar;

/// Reads an object in parts whose bounds fall anywhere in its blocks.
fn read_object(source: &ComputedSource, path: &str) -> Vec<u8> {
    let object = source.open_object(path).unwrap();
    let mut bytes = vec![0; object.get_size() as usize];
    for (index, part) in bytes.chunks_mut(1_009).enumerate() {
        object.read_range(1_009 * index as u64, part).unwrap();
    }
    bytes
}

/// A computed file is too large to hash, so its summary lacks that part of the head.
fn remove_content_hash(summary: &[u8]) -> Vec<u8> {
    let head: SummaryHead = fedvar_protocol::codec::decode_prefix(&summary[PREFIX_SIZE..]).unwrap();
    [&head.encode(), &summary[Summary::read_head_size(summary).unwrap()..]].concat()
}

fn count_alleles_with_bcftools(path: &Path, region: &str) -> u64 {
    let output = Command::new("bcftools").args(["query", "-f", "[%GT\n]", "-r", region]).arg(path).output().unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout.iter().filter(|byte| matches!(byte, b'1' | b'2')).count() as u64
}

#[test]
fn computed_files_agree_with_summarize_and_the_oracle() {
    let options = ModelOptions {
        profile: Profile::Full,
        scale: 0.011,
        site_count: 4,
        people_per_site: Some(40),
        ..Default::default()
    };
    let directory = tempfile::tempdir().unwrap();
    let federation = generate_federation(&options, directory.path(), &ProgressBar::hidden()).unwrap();
    let reference = Reference::open_local(&directory.path().join(&federation.reference_path)).unwrap();
    let model = Model::new(options).unwrap();
    // Site 1 spells contigs without a prefix, and site 3 writes indels right-shifted.
    for (site_index, file_index) in [(3, 0), (1, 1)] {
        let site = &federation.sites[site_index];
        let source = ComputedSource::open(&directory.path().join(&site.directory)).unwrap();
        let file = &site.datasets[0].files[file_index];
        let [data_path, index_path, output_path] =
            &["a.vcf.gz", "a.vcf.gz.tbi", "a.fvs"].map(|name| directory.path().join(name));
        std::fs::write(data_path, read_object(&source, &file.path)).unwrap();
        std::fs::write(index_path, read_object(&source, &file.index_path)).unwrap();
        assert_eq!(data_path.metadata().unwrap().len(), file.size);
        let options =
            SummarizeOptions { data_path, index_path: None, output_path, reference: Some(&reference), thread_count: 2 };
        summarize_file(&options, drop).unwrap();
        let summary = remove_content_hash(&std::fs::read(output_path).unwrap());
        assert!(summary == read_object(&source, file.summary_path.as_ref().unwrap()));
        if file_index == 1 {
            let interval = Interval::new(2_340_000, 2_610_000);
            let expected = Oracle::new(&model, &[0, 2, 3]).count_region(0, interval).allele_count;
            let actual = count_alleles_with_bcftools(data_path, &format!("1:{}-{}", interval.start, interval.end));
            assert_eq!(actual, expected);
        }
    }
}
