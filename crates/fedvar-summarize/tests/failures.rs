//! A failed run names its cause and changes no file.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use fedvar_summarize::{DatasetOptions, Stage, SummarizeOptions, summarize_dataset, summarize_file};

const TEXT: &str = "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\ta\n\
    1\t5\t.\tA\tG\t.\t.\t.\tGT\t0/1\n2\t9\t.\tA\tG\t.\t.\t.\tGT\t1/1\n";

fn read_directory(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

#[test]
fn failure_names_its_cause_and_changes_no_file() {
    for (damage, output_name, expected) in [
        ("rm data.tbi", "old", "has no .tbi or .csi index"),
        ("gzip -c input > data", "old", "plain gzip"),
        ("head -c -28 data > cut; mv cut data", "old", "no BGZF EOF marker"),
        ("sed 's,1/1,1/7,' input | bgzip > data; tabix -f -p vcf data", "old", "allele index exceeds"),
        ("tail -1 input | sed s/^2/3/ | bgzip >> data", "old", "contig that the index names"),
        ("true", "data", "is an input"),
        ("true", "data.tbi", "is an input"),
        ("true", "missing/new", "cannot write"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("input"), TEXT).unwrap();
        let script = format!("bgzip -c input > data; tabix -p vcf data; echo summary > old; {damage}");
        assert!(Command::new("sh").args(["-ec", &script]).current_dir(&directory).status().unwrap().success());
        let files = read_directory(directory.path());
        let (data_path, output_path) = (&directory.path().join("data"), &directory.path().join(output_name));
        let options = SummarizeOptions { data_path, index_path: None, output_path, reference: None, thread_count: 2 };
        let message = format!("{:#}", summarize_file(&options, drop).unwrap_err());
        assert!(message.contains(expected), "{damage}: {message}");
        assert!(read_directory(directory.path()) == files, "{damage}");
    }
}

/// Summarizes `manifest`, and calls `interfere` whenever it has read a part of a source.
fn summarize_manifest(manifest: &str, interfere: impl Fn(&DatasetOptions) + Sync) -> Result<(), String> {
    let directory = tempfile::tempdir().unwrap();
    let root_directory = directory.path();
    let [manifest_path, output_directory] = &["files.tsv", "summary"].map(|name| root_directory.join(name));
    fs::write(root_directory.join("input"), TEXT).unwrap();
    fs::write(manifest_path, manifest).unwrap();
    let script = "bgzip -c input > data; tabix -p vcf data";
    assert!(Command::new("sh").args(["-ec", script]).current_dir(root_directory).status().unwrap().success());
    let options = DatasetOptions {
        manifest_path,
        root_directory,
        output_directory,
        reference: None,
        samples_path: None,
        rebuilds: false,
        thread_count: 2,
        max_request_count: 1,
    };
    let outcome = summarize_dataset(&options, |progress| {
        if progress.stage == Stage::Reading {
            interfere(&options);
        }
    });
    assert_eq!(output_directory.join("latest").exists(), outcome.is_ok());
    outcome.map(drop).map_err(|error| format!("{error:#}"))
}

#[test]
fn path_that_a_manifest_repeats_is_refused() {
    for manifest in ["data\ndata\n", "path\tperson\ndata\tA\n./data\tB\n"] {
        assert!(summarize_manifest(manifest, |_| {}).unwrap_err().contains("twice"), "{manifest}");
    }
}

#[test]
fn source_that_changes_while_it_is_read_is_refused() {
    let touch_source = |options: &DatasetOptions| {
        fs::File::open(options.root_directory.join("data")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    };
    assert!(summarize_manifest("data", touch_source).unwrap_err().contains("changed while it was read"));
}

#[test]
fn second_writer_is_refused() {
    let outcome = std::sync::OnceLock::new();
    summarize_manifest("data", |options| _ = outcome.get_or_init(|| summarize_dataset(options, drop))).unwrap();
    assert!(outcome.into_inner().unwrap().unwrap_err().to_string().contains("another `fedvar summarize`"));
}
