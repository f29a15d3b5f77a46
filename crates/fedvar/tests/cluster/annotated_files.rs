//! `fedvar annotate` changes nothing else in a real file, whatever the formats of its input and its output.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use fedvar_site::Behavior;

use crate::harness::{TestCluster, format_vcf, get_repository_path, list_directory, run_script};

/// Returns the lines of `text` without all that an annotation adds, and the number of annotated records.
fn remove_annotation(text: &[u8]) -> (Vec<String>, usize) {
    let (text, mut record_count) = (String::from_utf8_lossy(text), 0);
    let lines = text.split_inclusive('\n');
    let lines = lines.filter(|line| !line.starts_with("##INFO=<ID=FEDVAR_") && !line.starts_with("##fedvar_annotate_"));
    let remove_entries = |line: &str| {
        let Some((prefix, entries)) = line.split_once("FEDVAR_VERDICT=") else { return line.to_owned() };
        let (entries, suffix) = entries.split_at(entries.find(['\t', '\r', '\n']).unwrap_or(entries.len()));
        let alternate_count = line.split('\t').nth(4).unwrap().split(',').count();
        assert!(entries.split(';').map(|entry| entry.split(',').count()).eq([alternate_count; 6]), "{line}");
        record_count += 1;
        prefix.strip_suffix(';').map_or(format!("{prefix}.{suffix}"), |prefix| format!("{prefix}{suffix}"))
    };
    (lines.map(remove_entries).collect(), record_count)
}

/// Returns the records of `path` as bcftools prints them, and its distinct header lines.
/// bcftools reads stdin, since it would add the contigs of an index beside `path` to the header.
fn read_with_bcftools(path: &Path) -> (Vec<String>, BTreeSet<String>) {
    let text = run_script(Path::new("."), r#"bcftools view --no-version - < "$0""#, path.to_str().unwrap());
    let (header_lines, records): (Vec<_>, _) =
        remove_annotation(&text).0.into_iter().partition(|line| line.starts_with('#'));
    (records, header_lines.into_iter().collect())
}

fn assert_equal_lines(actual: &[String], expected: &[String], description: &str) {
    let difference = actual.iter().zip(expected).find(|(actual, expected)| actual != expected);
    assert_eq!((difference, actual.len()), (None, expected.len()), "{description}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs ../shared/data/public; scripts/test runs it if that exists"]
async fn public_files_change_only_by_their_annotation() {
    let cluster = TestCluster::start().await;
    let site = cluster.add_site("site", Behavior::default()).await;
    site.write_file("a.vcf.gz", format_vcf([("chr1", 5, "A", "C", ["0/1", "0/0"])]), "vcf.gz+tbi");
    cluster.add_assembly("any", None).await;
    cluster.add_dataset("d1", "site", "any", &["a.vcf.gz"]).await.unwrap();
    let projects = list_directory(&get_repository_path("../shared/data/public"));
    let (mut file_count, mut refusals) = (0, Vec::new());
    for path in projects.iter().flat_map(|project| list_directory(project)) {
        let script = match path.extension().and_then(|extension| extension.to_str()) {
            Some("vcf" | "gz" | "bgz") => Some(r#"gzip -dcf "$0""#),
            Some("bcf") => None,
            _ => continue,
        };
        let (input, name) = (path.to_str().unwrap(), path.file_name().unwrap().to_str().unwrap());
        let (expected_records, expected_header) = read_with_bcftools(&path);
        for output_name in ["output.vcf.gz", "output.bcf"] {
            let (output_path, description) = (site.directory.join(output_name), format!("{name} as {output_name}"));
            let (exit_code, _, stderr) =
                cluster.run_command(&["annotate", input, "-o", output_path.to_str().unwrap()]).await;
            if exit_code == 1 && stderr.contains("BCF cannot hold it") {
                refusals.push(name.to_owned());
                continue;
            }
            assert_eq!(exit_code, 0, "{description}: {stderr}");
            let (records, header) = read_with_bcftools(&output_path);
            assert_equal_lines(&records, &expected_records, &description);
            assert_eq!(expected_header.difference(&header).next(), None, "{description}");
            if let Some(script) = script.filter(|_| output_name == "output.vcf.gz") {
                let [(expected, _), (actual, record_count)] = [input, output_name]
                    .map(|argument| remove_annotation(&run_script(&site.directory, script, argument)));
                assert_equal_lines(&actual, &expected, &description);
                assert_eq!(record_count, records.iter().filter(|line| line.split('\t').nth(4) != Some(".")).count());
            }
            fs::remove_file(output_path).unwrap();
        }
        file_count += 1;
    }
    assert!(file_count > 30);
    // Its `datasetsmissingcall` is declared as Integer and holds names.
    assert_eq!(refusals, ["test_nist.b37_chr20_100kbp_at_10mb.vcf.gz"]);
}
