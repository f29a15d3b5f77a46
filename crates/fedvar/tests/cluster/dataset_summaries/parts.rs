//! Parts, buckets and updates of single shards give the answers of one local run.

use std::fmt::Write;
use std::fs;
use std::ops::Range;
use std::process::{Output, Stdio};
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tokio::process::Command;

use super::Lab;
use super::updates::compare_datasets;
use crate::harness::{EXECUTABLE, list_directory, run_script};
use crate::servers::{S3Server, SECRET_ACCESS_KEY, Secrets, WRITER_KEY_ID};
use crate::storage_servers::{Azurite, CountingRelay};

const BASE_COUNT: usize = 40_000;
const PART_COUNT: u64 = 16;
const OPTIONS: &str = "--manifest files.tsv --reference reference.fa --samples samples.tsv --threads 2";
const HEADER: &str = r#"##fileformat=VCFv4.2
##contig=<ID=chr1>
##contig=<ID=chr2>
##FILTER=<ID=LowQual,Description="">
##INFO=<ID=END,Number=1,Type=Integer,Description="">
##FORMAT=<ID=GT,Number=1,Type=String,Description="">
##FORMAT=<ID=DP,Number=1,Type=Integer,Description="">"#;

#[derive(Clone, Default)]
struct Environment(Vec<(&'static str, String)>);

struct Biobank {
    lab: Lab,
    sequence: String,
}

impl Biobank {
    /// `single` is the summary of one local run, and `tested` the one that is compared with it.
    const DATASET_IDS: [&str; 2] = ["single", "tested"];

    async fn start() -> Self {
        let (lab, random) = (Lab::start().await, &mut ChaCha8Rng::seed_from_u64(0));
        let draw_run = |_| ["A", "C", "G", "T", "AAAAAA", "CACACA"].choose(random).unwrap().chars();
        let sequence: String = (0..).flat_map(draw_run).take(BASE_COUNT + 1000).collect();
        let reference_path = lab.site.write_reference(&sequence);
        join_all(Self::DATASET_IDS.map(|id| lab.cluster.add_assembly(id, Some(&reference_path)))).await;
        lab.write_text("samples.tsv", "sample\twithdrawn\n");
        Self { lab, sequence }
    }

    /// Writes about one record for 10 `positions` on each of `contigs`. A file of one sample is a gVCF.
    fn write_file(&self, path: &str, seed: u64, samples: &[String], contigs: &[&str], positions: Range<usize>) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut text =
            format!("{HEADER}\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{}\n", samples.join("\t"));
        for (contig, start) in contigs.iter().cartesian_product(positions.step_by(10)) {
            let position = start + random.random_range(0..4);
            let get_bases = |length| &self.sequence[position - 1..][..length];
            let (base, is_block) = (get_bases(1), samples.len() == 1 && random.random_bool(0.7));
            let (alleles, end) = match random.random_range(0..200) {
                _ if is_block => (format!("{base}\t<NON_REF>"), Some(start + 9)),
                0 => (format!("{base}\t<DEL>"), Some(position + random.random_range(60..900))),
                1..20 => (format!("{}\t{base}", get_bases(3)), None),
                20..40 => (format!("{base}\t{base}{base}"), None),
                _ => (format!("{base}\t{}", if base == "A" { "C" } else { "A" }), None),
            };
            let info = end.map_or(".".into(), |end| format!("END={end}"));
            let filter = if random.random_bool(0.1) { "LowQual" } else { "PASS" };
            write!(text, "{contig}\t{position}\t.\t{alleles}\t.\t{filter}\t{info}\tGT:DP").unwrap();
            for _ in samples {
                let genotypes: &[_] = if is_block { &["0/0"] } else { &["0/0", "0/0", "0/0", "0/1", "1/1", "./."] };
                write!(
                    text,
                    "\t{}:{}",
                    genotypes.choose(random).unwrap(),
                    random.random_range(1..300) * random.random_range(1..9)
                )
                .unwrap();
            }
            text.push('\n');
        }
        self.lab.site.write_file(path, text, if path.ends_with(".bcf") { "bcf+csi" } else { "vcf.gz+tbi" });
    }

    /// Writes two files that span many parts, and small ones. One person has withdrawn.
    fn write_mixed_files(&self) {
        let mut files =
            vec![("joint.vcf.gz".into(), list_samples("a", 30)), ("joint.bcf".into(), list_samples("b", 20))];
        files.extend(list_samples("c", 5).into_iter().map(|sample| (format!("{sample}.vcf.gz"), vec![sample])));
        for (seed, (path, samples)) in (0..).zip(&files) {
            self.write_file(path, seed, samples, &["chr1", "chr2"], 1..BASE_COUNT);
        }
        self.lab.write_text("files.tsv", &files.iter().map(|(path, _)| path).join("\n"));
        let samples = files.iter().flat_map(|(_, samples)| samples);
        let rows = samples.map(|sample| format!("{sample}\t{}\n", sample == "a3")).join("");
        self.lab.write_text("samples.tsv", &format!("sample\twithdrawn\n{rows}"));
    }

    /// The process has only the variables of `environment`, so it has no other credentials or endpoints.
    fn create_command(&self, environment: &Environment, shell_prefix: &str, flags: &str) -> Command {
        let mut command = Command::new("/bin/sh");
        command.args(["-c", &format!("{shell_prefix} exec $0 summarize {OPTIONS} {flags}"), EXECUTABLE]);
        command.env_clear().envs(environment.0.clone()).env("TMPDIR", &self.lab.site.directory);
        command.current_dir(&self.lab.site.directory).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
        command
    }

    async fn summarize(&self, environment: &Environment, flags: &str) -> Result<String, String> {
        let Output { status, stdout, stderr } = self.create_command(environment, "", flags).output().await.unwrap();
        let text = String::from_utf8([stdout, stderr].concat()).unwrap();
        if status.success() { Ok(text) } else { Err(text) }
    }

    async fn check_output(&self, flags: &str, expected: Result<&str, &str>) {
        let output = self.summarize(&Environment::default(), flags).await;
        let (Ok(text) | Err(text), Ok(expected_text) | Err(expected_text)) = (&output, expected);
        assert!(output.is_ok() == expected.is_ok() && text.contains(expected_text), "{flags}: {output:?}");
    }

    /// Runs the parts in descending order, four at a time. Half of them are first killed, and a quarter run twice.
    async fn run_parts(&self, environment: &Environment, flags: &str) {
        let run_part = async |number: u64| {
            let flags = &format!("{flags} --part {number}/{PART_COUNT}");
            match number % 4 {
                0 => {
                    // SIGXFSZ ends the part at its first write, and then inside a run that exceeds one block.
                    for block_count in [0, 1] {
                        let shell_prefix = &format!("ulimit -c 0; ulimit -f {block_count};");
                        let output = self.create_command(environment, shell_prefix, flags).output().await.unwrap();
                        assert!(output.status.code().is_none() || block_count > 0, "part {number}: {output:?}");
                    }
                }
                1 => {
                    let mut child = self.create_command(environment, "", flags).spawn().unwrap();
                    tokio::time::sleep(Duration::from_millis(10 * number)).await;
                    child.kill().await.unwrap();
                }
                _ => {}
            }
            let attempts = (0..1 + u64::from(number % 4 == 2)).map(|_| self.summarize(environment, flags));
            join_all(attempts).await.into_iter().for_each(|output| _ = output.unwrap());
        };
        for numbers in (1..=PART_COUNT).rev().collect_vec().chunks(4) {
            join_all(numbers.iter().copied().map(run_part)).await;
        }
    }

    /// Compares the registered dataset `tested` with a new summary of the same files.
    async fn compare_with_single_run(&self, context: &str) {
        self.check_output("--output single --rebuild", Ok("Wrote")).await;
        self.lab.register_dataset("single", json!({"summary_path": "single"})).await;
        let mut queries: Vec<Value> = Vec::new();
        for contig in ["chr1", "chr2"] {
            let format_snv =
                |(base, position)| format!("{contig}:{position}:{base}:{}", if base == 'A' { 'C' } else { 'A' });
            let variants = self.sequence.chars().zip(1..).step_by(23).map(format_snv).collect_vec();
            queries
                .extend([json!({"kind": "count", "variants": variants}), json!({"kind": "count", "region": contig})]);
            queries.push(json!({"kind": "count", "variants": variants, "calls": "high_quality"}));
            let list_rows = |start| json!({"kind": "records", "region": format!("{contig}:{start}-{}", start + 1999)});
            queries.extend((1..BASE_COUNT).step_by(2000).map(list_rows));
        }
        let answers = compare_datasets(&self.lab, &Self::DATASET_IDS, queries, context).await;
        assert_eq!(answers.iter().find(|answer| !answer.starts_with('{')), None, "{context}: a query was refused");
        assert!(2 * answers.iter().filter(|answer| answer.contains("carrier_frequency")).count() > answers.len());
    }

    async fn check_local_summary(&self, context: &str) {
        self.lab.register_dataset("tested", json!({"summary_path": "tested"})).await;
        self.compare_with_single_run(context).await;
    }

    fn list_objects(&self) -> Vec<(String, Vec<u8>)> {
        let read_object = |path: std::path::PathBuf| {
            let name = path.file_name()?.to_str().filter(|name| name.contains(".vcf") || name.contains(".bcf"))?;
            Some((format!("data/{name}"), fs::read(&path).unwrap()))
        };
        list_directory(&self.lab.site.directory).into_iter().filter_map(read_object).collect()
    }

    /// Summarizes the objects of `bucket_url` in parts, and compares the result, which `site` serves.
    async fn check_bucket(&self, environment: &Environment, bucket_url: &str, site: Value) {
        let flags = &format!("--root {bucket_url}/data --output {bucket_url}/summary");
        self.run_parts(environment, flags).await;
        let output = self.summarize(environment, &format!("{flags} --merge")).await.unwrap();
        assert!(output.contains("54 people") && output.contains("of which 0 were read"), "{output}");
        let output = self.summarize(environment, flags).await.unwrap();
        assert!(output.contains("summary/00000001.fvs is up to date"), "{output}");
        self.lab.cluster.client.put_site("bucket", &serde_json::from_value(site).unwrap()).await.unwrap();
        let body = json!({"site": "bucket", "assembly": "tested", "summary_path": "summary", "whole_genome": true});
        self.lab
            .cluster
            .client
            .register_dataset("tested", &serde_json::from_value(body).unwrap(), |_| {})
            .await
            .unwrap();
        self.compare_with_single_run(bucket_url).await;
    }
}

fn list_samples(prefix: &str, sample_count: usize) -> Vec<String> {
    (0..sample_count).map(|index| format!("{prefix}{index}")).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_and_repeated_parts_equal_a_single_run() {
    let biobank = Biobank::start().await;
    biobank.write_mixed_files();
    biobank.run_parts(&Environment::default(), "--output tested").await;
    assert!(!biobank.lab.site.directory.join("tested/latest").exists());
    biobank.check_output("--output tested --merge", Ok("7 files, of which 0 were read")).await;
    assert!(!biobank.lab.site.directory.join("tested/.parts").exists());
    biobank.check_output("--output tested --merge", Ok("up to date")).await;
    biobank.check_local_summary("first version").await;

    biobank.write_file("joint.bcf", 100, &list_samples("b", 20), &["chr1", "chr2"], 1..BASE_COUNT);
    run_script(&biobank.lab.site.directory, "sed -i s/c1.false/c1\\\\ttrue/ samples.tsv; touch joint.vcf.gz", "");
    biobank.run_parts(&Environment::default(), "--output tested").await;
    biobank.check_output("--output tested --merge", Ok("53 people")).await;
    biobank.check_local_summary("update").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn merge_refuses_missing_and_mismatched_parts() {
    let biobank = Biobank::start().await;
    biobank.write_mixed_files();
    let run_part = async |part: &str| biobank.check_output(&format!("--output tested --part {part}"), Ok("read")).await;
    let expect_refusal = async |expected| biobank.check_output("--output tested --merge", Err(expected)).await;
    biobank.check_output("--output tested --part 0/3", Err("from 1 to N")).await;
    expect_refusal("holds no part").await;
    run_part("2/3").await;
    expect_refusal("2 of 3 parts are missing: 1, 3").await;
    run_part("1/2").await;
    expect_refusal("different N").await;
    run_part("2/2").await;

    let directory = &biobank.lab.site.directory;
    run_script(directory, "cp files.tsv whole.tsv; sed -i /c4/d files.tsv", "");
    expect_refusal("another manifest").await;
    // The time in the first block's header changes, and the size does not.
    run_script(
        directory,
        "cp whole.tsv files.tsv; cp joint.bcf copy; printf x | dd of=joint.bcf bs=1 seek=4 conv=notrunc",
        "",
    );
    expect_refusal("joint.bcf has other content").await;
    assert!(!directory.join("tested/latest").exists());
    run_script(directory, "cp copy joint.bcf", "");
    biobank.check_output("--output tested --merge", Ok("of which 0 were read")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn parts_read_from_and_write_to_s3() {
    let secrets = Secrets::generate();
    let (biobank, server) = tokio::join!(Biobank::start(), S3Server::start(&secrets));
    biobank.write_mixed_files();
    server.put_objects("public", biobank.list_objects()).await;
    let endpoint = server.url.strip_suffix("/cohorts/").unwrap();
    let mut environment = Environment(vec![
        ("AWS_ENDPOINT_URL", endpoint.into()),
        ("SSL_CERT_FILE", secrets.get_path("ca.pem")),
        ("AWS_ACCESS_KEY_ID", WRITER_KEY_ID.into()),
        ("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY.into()),
    ]);
    let site = secrets.build_site_request(format!("{endpoint}/public/"), 50, None);
    biobank.check_bucket(&environment, "s3://public", json!(site)).await;

    environment.0[3].1 = "wrong-secret".into();
    let message = biobank.summarize(&environment, "--output s3://public/summary").await.unwrap_err();
    assert!(message.contains("403") && !message.contains("wrong-secret"), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn parts_read_from_and_write_to_azure_within_the_request_limit() {
    let secrets = Secrets::generate();
    let (biobank, server) = tokio::join!(Biobank::start(), Azurite::start());
    biobank.write_mixed_files();
    for (key, content) in biobank.list_objects() {
        server.put_resource(&format!("/{key}"), content).await;
    }
    let create_environment = |url: &str| {
        Environment(vec![
            ("AZURE_STORAGE_ENDPOINT", url.strip_suffix("/cohorts").unwrap().into()),
            ("AZURE_STORAGE_ACCOUNT", Azurite::ACCOUNT.into()),
            ("AZURE_STORAGE_KEY", Azurite::KEY.into()),
        ])
    };
    let credentials =
        fedvar_api::admin::Credentials::AzureSas { token: secrets.write_secret("sas", Azurite::SAS_TOKEN) };
    let site = json!({"url": format!("{}/", server.url), "max_concurrent_reads": 50, "credentials": credentials});
    biobank.check_bucket(&create_environment(&server.url), "az://cohorts", site).await;

    let relay = CountingRelay::start(&server.url).await;
    let flags = "--root az://cohorts/data --output local --max-concurrent-requests 2";
    biobank.summarize(&create_environment(&relay.url), flags).await.unwrap();
    assert_eq!(relay.get_max_concurrency(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn update_reads_only_changed_shards_and_their_neighbors() {
    let (biobank, samples) = (Biobank::start().await, list_samples("a", 10));
    let write_shard = |index: usize, seed| {
        let positions = 1 + index * BASE_COUNT / 5..(index + 1) * BASE_COUNT / 5;
        biobank.write_file(&format!("{index}.vcf.gz"), seed, &samples, &["chr1"], positions);
    };
    let write_last_shard = |seed| biobank.write_file("5.vcf.gz", seed, &samples, &["chr2"], 1..BASE_COUNT);
    let check_update = async |read_count: usize| {
        let expected = format!("of which {read_count} were read");
        biobank.check_output("--output tested", Ok(&expected)).await;
        biobank.check_local_summary(&expected).await;
    };
    (0..5).for_each(|index| write_shard(index, index as u64));
    write_last_shard(5);
    biobank.lab.write_text("files.tsv", &(0..6).map(|index| format!("{index}.vcf.gz\n")).join(""));
    biobank.lab.write_text("samples.tsv", &format!("sample\twithdrawn\n{}\tno\n", samples.join("\tno\n")));
    biobank.check_output("--output tested", Ok("of which 6 were read")).await;

    run_script(&biobank.lab.site.directory, "chmod 600 0.vcf.gz; cp 1.vcf.gz copy; mv copy 1.vcf.gz", "");
    biobank.check_output("--output tested --check", Ok("up to date")).await;
    biobank.check_output("--output tested", Ok("00000001.fvs is up to date")).await;
    write_last_shard(6);
    check_update(1).await;
    write_shard(2, 7);
    check_update(3).await;
    run_script(&biobank.lab.site.directory, "sed -i /^4/d files.tsv", "");
    check_update(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn carriers_are_named_unless_they_have_withdrawn() {
    let lab = Lab::start().await;
    lab.site.write_reference("GCAAAATG");
    let format_file = |samples: &str, lines: &str| {
        let text = format!("#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT {samples}\n{lines}\n").replace(' ', "\t");
        format!("{HEADER}\n{text}")
    };
    lab.site.write_file("joint", format_file("A B C D", "chr1 5 . AA A . PASS . GT 1/1 0/0 0/1 0/1"), "bcf+csi");
    lab.site.write_file("single", format_file("S", "chr1 2 . CA C . LowQual . GT 0/1"), "vcf.gz+tbi");
    lab.write_text("files.tsv", "path\tperson\tsample_prefix\njoint\t\tlab-\nsingle\tpatient\t\n");
    lab.write_text("samples.tsv", "sample\twithdrawn\nlab-C\tyes\n");
    let options = "--manifest files.tsv --reference reference.fa";
    lab.run_command(&format!("summarize --output summary {options}")).await.unwrap();
    let list_carriers = async |flags: &str| lab.run_command(&format!("carriers --summary summary {flags}")).await;
    let output = list_carriers(&format!("chr1:4:AA:A {options} --samples samples.tsv")).await.unwrap();
    let expected = "sample copies filter variant
lab-A 2 PASS chr1:2:CA:C
lab-D 1 PASS chr1:2:CA:C
patient 1 FAIL chr1:2:CA:C
";
    assert_eq!(output, expected.replace(' ', "\t"));
    assert_eq!(list_carriers(&format!("chr1:4:A:T {options}")).await.unwrap().lines().count(), 1);
    assert!(list_carriers("chr1:4:AA:A --manifest files.tsv").await.unwrap_err().contains("--reference"));
    lab.write_text("files.tsv", "path\tperson\nsingle\tpatient\n");
    assert!(list_carriers(&format!("chr1:4:AA:A {options}")).await.unwrap_err().contains("3 carriers are in no file"));
}

#[tokio::test(flavor = "multi_thread")]
async fn dry_run_counts_the_unread_files_and_registers_nothing() {
    let biobank = Biobank::start().await;
    biobank.write_mixed_files();
    let lab = &biobank.lab;
    let command = "dataset add lab --site lab --assembly single --whole-genome joint.bcf";
    for (more_paths, unread_path) in [("", "joint.bcf"), (" joint.vcf.gz", "joint.vcf.gz")] {
        let datasets = lab.run_command("dataset list --json").await.unwrap();
        let output = lab.run_command(&format!("{command}{more_paths} --dry-run")).await.unwrap();
        let size = lab.site.directory.join(unread_path).metadata().unwrap().len();
        assert!(output.contains(&format!("({size} bytes)")), "{output}");
        assert_eq!(lab.run_command("dataset list --json").await.unwrap(), datasets);
        lab.run_command(&format!("{command}{more_paths}")).await.unwrap();
    }
    assert!(lab.run_command(&format!("{command} missing.bcf --dry-run")).await.unwrap_err().contains("missing.bcf"));
}
