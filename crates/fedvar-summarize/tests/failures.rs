//! A failed run names its cause and changes no file.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use fedvar_summarize::{SummarizeOptions, summarize_file};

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
