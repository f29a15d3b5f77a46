//! After any sequence of updates, the answers equal those from the files and from a summary built at once.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use futures::future::join_all;
use itertools::Itertools;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::Lab;

const DATASET_IDS: [&str; 3] = ["files", "updated", "rebuilt"];
const SEQUENCE: &str = "ACGTTTTTACACACGGATCCAAAAGTCAGTCA";
const HEADER: &str = "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO";
const GENOTYPES: [&str; 8] = ["0/1", "0/1", "1/1", "0/0", "./.", "./1", "1", "0"];

fn generate_file(random: &mut ChaCha8Rng, samples: &[String]) -> String {
    let format_title = if samples.is_empty() { "" } else { "\tFORMAT\t" };
    let mut text = format!("{HEADER}{format_title}{}\n", samples.join("\t"));
    let (block_probability, sites_only_probability) = (*[0.0, 0.5].choose(random).unwrap(), 0.02);
    for contig in ["chr1", "chr2"].into_iter().take(random.random_range(1..=2)) {
        for (index, position) in (1..SEQUENCE.len() - 4).sample(random, 8).into_iter().sorted().enumerate() {
            let (base, end) = (&SEQUENCE[position - 1..position], position + random.random_range(0..4));
            let is_block = random.random_bool(block_probability);
            let (alleles, info) = match random.random_range(0..12) {
                _ if is_block => (format!("{base}\t<NON_REF>"), format!("END={end}")),
                0 => (format!("{base}\t<DEL>"), format!("END={}", end + 1)),
                1..4 => (format!("{}\t{base}", &SEQUENCE[position - 1..=position]), ".".into()),
                _ => (format!("{base}\t{}", if base == "A" { "C" } else { "A" }), ".".into()),
            };
            let filter = if random.random_bool(0.2) { "LowQual" } else { "PASS" };
            write!(text, "{contig}\t{position}\t.\t{alleles}\t.\t{filter}\t{info}").unwrap();
            // The first record has calls, so that the samples are people.
            let (format, values) = match index {
                _ if is_block => ("GT", &["0/0", "0/0", "0", "./."][..]),
                0 => ("GT", &GENOTYPES[..4]),
                _ if random.random_bool(sites_only_probability) => ("DP", &["9"][..]),
                _ => ("GT", &GENOTYPES[..]),
            };
            if !samples.is_empty() {
                write!(text, "\t{format}\t{}", samples.iter().map(|_| values.choose(random).unwrap()).join("\t"))
                    .unwrap();
            }
            text.push('\n');
        }
    }
    text
}

#[derive(Default)]
struct LabState {
    /// By path, the samples and the targets.
    files: BTreeMap<String, (Vec<String>, &'static str)>,
    withdrawn_samples: BTreeSet<String>,
}

impl LabState {
    /// Adds, replaces or removes a file, or withdraws or reinstates a person.
    fn change_randomly(&mut self, lab: &Lab, random: &mut ChaCha8Rng) {
        let path = format!("{}.vcf.gz", random.random_range(0..12));
        let sample_count = *[0, 1, 1, 1, 1, 1, 2, 3].choose(random).unwrap();
        let samples = (0..20).sample(random, sample_count).into_iter().map(|index| format!("s{index}")).collect_vec();
        match random.random_range(0..8) {
            0 | 1 if self.files.len() > 1 => drop(self.files.remove(&path)),
            2 => self.withdrawn_samples.extend(self.iter_samples().choose(random).cloned()),
            3 => drop(self.withdrawn_samples.pop_first()),
            _ => {
                lab.site.write_file(&path, generate_file(random, &samples), "vcf.gz+tbi");
                self.files.insert(path, (samples, ["", "", "kit.bed"].choose(random).unwrap()));
            }
        }
    }

    fn iter_samples(&self) -> impl Iterator<Item = &String> {
        self.files.values().flat_map(|(samples, _)| samples).unique()
    }

    fn write_tables(&self, lab: &Lab) {
        let format_row = |(path, (samples, targets_path)): (&String, &(Vec<String>, &str))| {
            let labels = if samples.is_empty() { "aggregate\t" } else { "\tlab-" };
            format!("{path}\t{labels}\t{targets_path}\n")
        };
        let rows = self.files.iter().map(format_row).join("");
        lab.write_text("files.tsv", &format!("path\tperson\tsample_prefix\ttargets_path\n{rows}"));
        let rows = self
            .iter_samples()
            .map(|sample| format!("lab-{sample}\t{}\n", self.withdrawn_samples.contains(sample)))
            .join("");
        lab.write_text("samples.tsv", &format!("sample\twithdrawn\n{rows}"));
    }
}

/// Returns the result or the error's status, without the names of datasets.
async fn fetch_answer(lab: &Lab, id: &str, mut query: Value) -> String {
    query["assembly"] = json!(id);
    match lab.cluster.run_query(query).await {
        Err(error) => format!("{:?}", error.get_status()),
        Ok(document) => {
            assert!(document.incomplete_sites.is_empty(), "{document:?}");
            let mut result = json!(document.result);
            result["unconsulted_datasets"].take();
            result.to_string().replace(id, "")
        }
    }
}

async fn compare_answers(lab: &Lab, context: &str) {
    let variants =
        ["chr1", "chr2"].iter().cartesian_product(SEQUENCE.chars().zip(1..)).flat_map(|(contig, (base, position))| {
            [if base == 'A' { "C" } else { "A" }, "<DEL>"]
                .map(|alternate| format!("{contig}:{position}:{base}:{alternate}"))
        });
    let mut queries = vec![json!({"kind": "count", "variants": variants.collect_vec()})];
    for (kind, region) in ["count", "records"].iter().cartesian_product(["chr1", "chr2", "chr1:9-14"]) {
        queries.push(json!({"kind": kind, "region": region}));
    }
    compare_datasets(lab, &DATASET_IDS, queries, context).await;
}

/// Asserts that the datasets `ids` give equal answers, with and without `pass_only`. Returns those answers.
pub async fn compare_datasets(lab: &Lab, ids: &[&str], queries: Vec<Value>, context: &str) -> Vec<String> {
    let mut first_answers = Vec::new();
    for (mut query, pass_only) in queries.into_iter().cartesian_product([false, true]) {
        query["pass_only"] = json!(pass_only);
        let mut answers = join_all(ids.iter().map(|id| fetch_answer(lab, id, query.clone()))).await;
        for (answer, id) in answers.iter().zip(ids) {
            let difference =
                answer.split('{').zip_longest(answers[0].split('{')).find(|pair| pair.left() != pair.right());
            assert_eq!(difference, None, "{context}: dataset {id} differs from {} in {query}", ids[0]);
        }
        first_answers.push(answers.swap_remove(0));
    }
    first_answers
}

#[tokio::test(flavor = "multi_thread")]
async fn updated_summary_equals_the_files_and_a_rebuilt_summary() {
    let lab = Lab::start().await;
    let reference_path = lab.site.write_reference(SEQUENCE);
    join_all(DATASET_IDS.map(|id| lab.cluster.add_assembly(id, Some(&reference_path)))).await;
    lab.write_text("kit.bed", "chr1\t4\t12\nchr2\t10\t20\n");
    for seed in 0..std::env::var("FEDVAR_SEED_COUNT").map_or(3, |count| count.parse().unwrap()) {
        let (mut random, mut state) = (ChaCha8Rng::seed_from_u64(seed), LabState::default());
        for week in 0..12 {
            state.change_randomly(&lab, &mut random);
            while state.iter_samples().count() < 3 || random.random_bool(0.5) {
                state.change_randomly(&lab, &mut random);
            }
            state.write_tables(&lab);
            lab.register_dataset("files", json!({"manifest_path": "files.tsv", "samples_path": "samples.tsv"})).await;
            // One summary leaves out the withdrawn people, and the other one masks them.
            for (id, output, flags) in [
                ("updated", format!("updated{seed}"), " --samples samples.tsv"),
                ("rebuilt", format!("rebuilt{seed}-{week}"), ""),
            ] {
                let command = format!(
                    "summarize --manifest files.tsv --reference reference.fa --threads 2 --output {output}{flags}"
                );
                lab.run_command(&command).await.unwrap();
                lab.register_dataset(id, json!({"summary_path": output, "samples_path": "samples.tsv"})).await;
            }
            compare_answers(&lab, &format!("seed {seed}, week {week}")).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_file_leaves_a_gap() {
    let lab = Lab::start().await;
    lab.cluster.add_assembly("lab", None).await;
    // The summary keeps the one cluster of `dense`, and must find the 20 of `sparse` in its rows.
    for (name, start, cluster_count) in [("dense", 1, 1), ("removed", 100_000, 1), ("sparse", 200_000, 20)] {
        let positions = (0..cluster_count).cartesian_product(0..3000 / cluster_count);
        let mut lines = positions
            .map(|(cluster, offset)| format!("1\t{}\t.\tA\tC\t.\t.\t.\tGT\t0/1\n", start + 11_000 * cluster + offset));
        lab.site.write_file(name, format!("{HEADER}\tFORMAT\t{name}\n{}", lines.join("")), "vcf.gz+tbi");
    }
    for (manifest, expected) in [("dense\nremoved\nsparse\n", "present"), ("dense\nsparse\n", "inconclusive")] {
        lab.write_text("files.tsv", manifest);
        lab.run_command("summarize --manifest files.tsv --output summary").await.unwrap();
        lab.register_dataset("lab", json!({"summary_path": "summary"})).await;
        for (variant, expected) in [("1:100500:A:C", expected), ("1:500:A:G", "absent"), ("1:305000:A:C", "absent")] {
            let result =
                lab.cluster.fetch_result(json!({"kind": "exists", "assembly": "lab", "variant": variant})).await;
            assert_eq!(result["verdict"], expected, "{variant} in {manifest}");
        }
    }
}
