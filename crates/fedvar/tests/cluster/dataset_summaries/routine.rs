//! A lab's weekly commands, and their failures.

use std::fs;
use std::process::Command;

use serde_json::json;

use super::Lab;
use crate::harness::{EXECUTABLE, list_directory, run_script};

const SUMMARIZE: &str = "summarize --manifest files.tsv --output summary --threads 2";
const REGISTER: &str = "dataset add lab --site lab --assembly lab --summary summary --replace";

impl Lab {
    async fn start_with_patients(names: &[&str]) -> Self {
        let lab = Self::start().await;
        lab.cluster.add_assembly("lab", None).await;
        names.iter().for_each(|name| lab.write_patient(name, "0/1"));
        lab.write_text("files.tsv", &names.join("\n"));
        lab
    }

    fn write_patient(&self, name: &str, genotype: &str) {
        let header = format!("##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{name}\n");
        let lines: String =
            (1..=500).map(|position| format!("1\t{position}\t.\tA\tC\t.\t.\t.\tGT\t{genotype}\n")).collect();
        self.site.write_file(name, header + &lines, "vcf.gz+tbi");
    }

    async fn check_output(&self, flags: &str, expected: &str) {
        let output = self.run_command(&format!("{SUMMARIZE}{flags}")).await.unwrap();
        assert!(output.contains(expected), "{output}");
    }

    async fn check_counts(&self, expected_sample_count: u64, expected_allele_count: u64) {
        let result = self.cluster.fetch_result(json!({"kind": "count", "assembly": "lab", "variant": "1:5:A:C"})).await;
        assert_eq!(
            json!([result["sample_count"], result["allele_count"]]),
            json!([expected_sample_count, expected_allele_count])
        );
    }

    fn list_versions(&self) -> Vec<u64> {
        let paths = list_directory(&self.site.directory.join("summary"));
        paths.iter().filter_map(|path| path.file_stem()?.to_str()?.parse().ok()).collect()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn weekly_routine_reads_only_new_and_changed_files() {
    let lab = Lab::start_with_patients(&["a", "b", "c"]).await;
    lab.check_output("", "3 files, of which 3 were read").await;
    lab.run_command(REGISTER).await.unwrap();
    lab.check_output("", "00000001.fvs is up to date").await;
    lab.check_output(" --check", "up to date").await;

    lab.write_patient("b", "1/1");
    lab.write_patient("d", "0/1");
    lab.write_patient("e", "0/1");
    lab.write_text("files.tsv", "\u{feff}path\r\nb\r\nc\r\nd\r\ne\r\n");
    let message = lab.run_command(&format!("{SUMMARIZE} --check")).await.unwrap_err();
    assert!(message.contains("added\td\nadded\te\nchanged\tb\n") && message.contains("1 removed"), "{message}");
    assert_eq!(lab.list_versions(), [1]);
    lab.check_output("", "4 files, of which 3 were read").await;
    for (sample, expected) in [("c", "3 people"), ("c\tyes\nd", "2 people")] {
        lab.write_text("samples.tsv", &format!("sample\twithdrawn\na\terased\n{sample}\tyes\n"));
        lab.check_output(" --samples samples.tsv", &format!("{expected}, 2,000 records, 4 files, of which 0")).await;
    }
    lab.check_output(" --prune", "00000004.fvs is up to date").await;
    // Version 3 has a person who has withdrawn since.
    assert_eq!(lab.list_versions(), [1, 4]);
    lab.check_counts(3, 3).await;

    run_script(&lab.site.directory, "rm a b c d e", "");
    lab.run_command(REGISTER).await.unwrap();
    lab.check_counts(2, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_bad_file_is_named_and_the_others_are_not_read_again() {
    let lab = Lab::start_with_patients(&["good", "missing", "truncated", "unindexed", "invalid", "other"]).await;
    lab.write_patient("invalid", "0/7");
    run_script(&lab.site.directory, "rm missing unindexed.tbi; truncate -s -28 truncated", "");
    let message = lab.run_command(SUMMARIZE).await.unwrap_err();
    assert!(message.contains("4 of the manifest's files"), "{message}");
    assert!(lab.list_versions().is_empty());
    for name in ["missing", "truncated", "unindexed", "invalid"] {
        assert!(message.contains(&format!("./{name}")), "{message}");
        lab.write_patient(name, "1/1");
    }
    lab.check_output("", "6 files, of which 4 were read").await;
    lab.run_command(REGISTER).await.unwrap();
    lab.check_counts(6, 10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn kill_or_failed_write_leaves_the_registered_version() {
    let lab = Lab::start_with_patients(&["a"]).await;
    lab.check_output("", "Wrote").await;
    lab.write_patient("b", "1/1");
    lab.write_text("files.tsv", "a\nb\n");
    // Above the file size limit, SIGXFSZ kills the process. If that is ignored, the write fails as on a full disk.
    // A run of one file fits in 20 blocks of 512 bytes, and the version does not.
    for (block_count, trap) in [(1, ""), (1, "trap '' XFSZ;"), (20, ""), (20, "trap '' XFSZ;")] {
        let script = format!("ulimit -c 0; ulimit -f {block_count}; {trap} exec $0 {SUMMARIZE}");
        let output =
            Command::new("sh").args(["-c", &script, EXECUTABLE]).current_dir(&lab.site.directory).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code().is_none(), trap.is_empty(), "{script}: {message}");
        assert_eq!(message.contains("cannot write to summary"), !trap.is_empty(), "{script}: {message}");
        assert_eq!(lab.list_versions(), [1]);
        lab.run_command(REGISTER).await.unwrap();
        lab.check_counts(1, 1).await;
    }
    lab.check_output("", "2 files, of which 0 were read").await;
    assert!(!lab.site.directory.join("summary/.work").exists());
    lab.run_command(REGISTER).await.unwrap();
    lab.check_counts(2, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rebuild_needs_a_sample_sheet_if_the_withdrawals_are_unreadable() {
    let lab = Lab::start_with_patients(&["a", "b"]).await;
    lab.check_output("", "Wrote").await;
    lab.write_text("summary/00000001.fvs", "damaged");
    let message = lab.run_command(&format!("{SUMMARIZE} --rebuild")).await.unwrap_err();
    assert!(message.contains("--samples"), "{message}");
    lab.write_text("samples.tsv", "sample\twithdrawn\na\t0\nb\t1\n");
    lab.check_output(" --rebuild --samples samples.tsv", "Wrote").await;
    lab.run_command(REGISTER).await.unwrap();
    lab.check_counts(1, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_previous_version_needs_a_rebuild() {
    let lab = Lab::start_with_patients(&["a", "b"]).await;
    lab.check_output("", "Wrote").await;
    let path = lab.site.directory.join("summary/00000001.fvs");
    let mut bytes = fs::read(&path).unwrap();
    let offset = 2 * bytes.len() / 5;
    bytes[offset..2 * offset].iter_mut().step_by(50).for_each(|byte| *byte ^= 1);
    fs::write(path, bytes).unwrap();
    lab.write_text("files.tsv", "a\n");
    let message = lab.run_command(SUMMARIZE).await.unwrap_err();
    assert!(message.contains("--rebuild"), "{message}");
    lab.write_text("samples.tsv", "sample\na\n");
    lab.check_output(" --rebuild --samples samples.tsv", "1 files, of which 1 were read").await;
    lab.run_command(REGISTER).await.unwrap();
    lab.check_counts(1, 1).await;
}
