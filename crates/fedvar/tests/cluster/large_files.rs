//! Large files whose rare records only a whole scan finds: short index spans, long indels, summaries and assemblies.

use std::fs;

use fedvar_cluster::ClusterOptions;
use fedvar_site::Behavior;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::harness::{TIMEOUT, TestCluster, TestSite, format_vcf, run_script};
use crate::http_fixture::build_dataset_body;
use crate::worker_cache::sum_worker_metric;

/// These records make a file of 5 MB. A trusted index is sampled at none of those from 5,000 to 60,000.
const SNV_COUNT: usize = 150_000;
/// The first position, the unit length and the total length of each repeat in the reference.
const REPEATS: [(usize, usize, usize); 3] = [(310_001, 700, 2_100), (330_001, 1_500, 3_000), (350_001, 9_000, 10_200)];
const NON_CARRIERS: [&str; 2] = ["0/0", "0/0"];

struct Fixture {
    cluster: TestCluster,
    site: TestSite,
    /// Contig `chr1` of the assembly `test`.
    sequence: String,
}

impl Fixture {
    async fn start() -> Self {
        Self::start_with_options(ClusterOptions::default()).await
    }

    async fn start_with_options(options: ClusterOptions) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut bases: Vec<u8> = (0..400_000).map(|_| b"ACGT"[random.random_range(0..4)]).collect();
        for (position, unit_length, length) in REPEATS {
            (position - 1 + unit_length..position - 1 + length)
                .for_each(|index| bases[index] = bases[index - unit_length]);
        }
        let (cluster, sequence) = (TestCluster::start_with_options(options).await, String::from_utf8(bases).unwrap());
        let site = cluster.add_site("site", Behavior::default()).await;
        cluster.add_assembly("test", Some(&site.write_reference(&sequence))).await;
        Self { cluster, site, sequence }
    }

    fn get_bases(&self, position: usize, length: usize) -> &str {
        &self.sequence[position - 1..][..length]
    }

    /// Returns a VCF with a record without carriers at each position up to `snv_count`.
    fn format_snvs(&self, snv_count: usize) -> String {
        format_vcf(
            (1..=snv_count).map(|position| ("chr1", position as u64, self.get_bases(position, 1), "N", NON_CARRIERS)),
        )
    }

    /// Writes `text` in uncompressed blocks, with the index of `indexed_text`, which has the same line lengths.
    fn write_file(&self, name: &str, text: &str, indexed_text: &str) {
        for (text, script) in [
            (indexed_text, r#"bgzip -l 0 -c input > "$0"; tabix -f -p vcf "$0""#),
            (text, r#"bgzip -l 0 -c input > "$0""#),
        ] {
            fs::write(self.site.directory.join("input"), text).unwrap();
            run_script(&self.site.directory, script, name);
        }
    }

    /// Writes the SNVs and `records`, whose indexed span is one base with any version of htslib.
    fn write_short_spans(&self, name: &str, records: &[(usize, String)]) {
        let mut text = self.format_snvs(SNV_COUNT);
        let mut indexed_text = text.clone();
        for (position, columns) in records {
            let prefix = format!("\nchr1\t{position}\t");
            let snv_columns = format!("{}\tA\tC\t.\tPASS\t.", "x".repeat(columns.len() - 13));
            for (text, columns) in [(&mut text, columns), (&mut indexed_text, &snv_columns)] {
                *text = text.replace(&prefix, &format!("{prefix}{columns}\tGT\t0/1\t0/0{prefix}"));
            }
        }
        self.write_file(name, &text, &indexed_text);
    }

    /// Registers `path` as dataset `dataset`, with the further `fields` of the request. Returns the error, if any.
    async fn register_file(&self, path: &str, fields: Value) -> Result<(), String> {
        let mut body = build_dataset_body("site", &[path]);
        body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        let route = format!("PUT /v1/datasets/dataset?wait={}", TIMEOUT.as_secs());
        match self.cluster.get_admin_session(0).send_request(&route, body).await {
            (200 | 201, _) => Ok(()),
            (status, document) => Err(format!("{status} {document}")),
        }
    }

    async fn register_summary(&self, path: &str, summary_path: &str, full_scan: bool) -> Result<(), String> {
        let mut fields = json!({"files": [{"path": path, "summary_path": summary_path}]});
        if full_scan {
            fields["full_scan"] = json!(true);
        }
        self.register_file(path, fields).await
    }

    async fn summarize_file(&self, name: &str) {
        let [path, reference_path] =
            [name, "reference.fa"].map(|name| self.site.directory.join(name).display().to_string());
        let (exit_code, _, stderr) =
            self.cluster.run_command(&["summarize", &path, "--reference", &reference_path]).await;
        assert_eq!(exit_code, 0, "{stderr}");
    }

    async fn count_carriers(&self, position: usize) -> Value {
        let query = json!({"kind": "count", "assembly": "test", "region": format!("chr1:{position}-{position}")});
        self.cluster.fetch_result(query).await["carrier_count"].clone()
    }

    /// Returns a deletion of 30,000 bases that has only SVLEN.
    fn format_symbolic_deletion(&self, position: usize) -> (usize, String) {
        (position, format!(".\t{}\t<DEL>\t.\tPASS\tSVLEN=-30000", self.get_bases(position, 1)))
    }

    /// Returns a replacement of 200 bases whose END is its POS.
    fn format_early_end(&self, position: usize) -> (usize, String) {
        (position, format!(".\t{}\tNN\t.\tPASS\tEND={position}", self.get_bases(position, 200)))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn hidden_span_is_found_unless_the_dataset_is_named_as_unverified() {
    let fixture = Fixture::start().await;
    for (name, record, position) in
        [("svlen", fixture.format_symbolic_deletion(20_000), 49_900), ("end", fixture.format_early_end(32_700), 32_850)]
    {
        fixture.write_short_spans(name, &[record]);
        let query = json!({"kind": "count", "assembly": "test", "region": format!("chr1:{position}-{position}")});
        fixture.register_file(name, json!({"trust_index": true})).await.unwrap();
        assert_eq!(fixture.cluster.fetch_result(query.clone()).await["unverified_datasets"], json!(["dataset"]));

        fixture.register_file(name, json!({})).await.unwrap();
        let result = fixture.cluster.fetch_result(query).await;
        assert_eq!((&result["carrier_count"], result["unverified_datasets"].get(0)), (&json!(1), None), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn variant_that_starts_one_base_past_its_indexed_window_is_found() {
    let fixture = Fixture::start().await;
    // The first record has a longer span past its END, which stays inside one index window.
    let records = [(32_600, 50), (32_767, 3)].map(|(position, length)| {
        let (reference, end) = (fixture.get_bases(position, length), position + 1);
        (position, format!(".\t{reference}\t{}N\t.\tPASS\tEND={end}", &reference[..length - 1]))
    });
    let deletion = (32_700, format!(".\t{}\t<DEL>\t.\tPASS\tSVLEN=-5", fixture.get_bases(32_700, 1)));
    fixture.write_short_spans("data", &[&records[..], &[deletion]].concat());
    // A later record at the same position is indexed past the window's end.
    let input = fs::read_to_string(fixture.site.directory.join("input")).unwrap();
    let (reference, next_prefix) = (fixture.get_bases(32_767, 5), "\nchr1\t32768\t");
    let line = format!("\nchr1\t32767\t.\t{reference}\t{}\t.\tPASS\t.\tGT\t0/0\t0/0{next_prefix}", &reference[..1]);
    let text = input.replace(next_prefix, &line);
    fixture.write_file("data", &text, &text);
    fixture.register_file("data", json!({})).await.unwrap();
    assert_eq!([fixture.count_carriers(32_769).await, fixture.count_carriers(32_770).await], [1, 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn span_that_a_trusted_index_holds_is_found() {
    let fixture = Fixture::start().await;
    let record = "\nchr1\t20000\t.\tN\t<DEL>\t.\tPASS\tSVLEN=-30000\tGT\t0/1\t0/0\nchr1\t20000\t";
    let text = fixture.format_snvs(SNV_COUNT).replace("\nchr1\t20000\t", record);
    // This is the index that htslib 1.24 writes.
    fixture.write_file("data", &text, &text.replace("SVLEN=-30000", "END=49999;XY"));
    fixture.register_file("data", json!({"trust_index": true})).await.unwrap();
    for (position, expected) in [(20_000, true), (50_000, true), (50_001, false)] {
        let query = json!({"kind": "count", "assembly": "test", "region": format!("chr1:{position}-{position}")});
        let result = fixture.cluster.fetch_result(query).await;
        assert_eq!(result["exists"] == true, expected, "{position}");
        assert_eq!(result["uncounted_datasets"], json!(["dataset"]), "{position}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn span_that_ends_on_the_first_base_of_an_index_window_is_found_from_every_source() {
    // These records make shards of 2^18 bases and cached windows of 2^15.
    const ENDS: [u64; 3] = [(15 << 14) + 1, (15 << 15) + 1, (3 << 18) + 1];
    let fixture = Fixture::start().await;
    fixture.cluster.add_assembly("long", None).await;
    let mut text = format_vcf((0..625_000).map(|index| ("chr1", 8 * index + 1, "A", "C", NON_CARRIERS)));
    let mut indexed_text = text.clone();
    for end in ENDS {
        let prefix = format!("\nchr1\t{}\t", end - 10_000);
        // The index that htslib 1.24 writes ends the span in the window before its last base.
        for (text, info) in [(&mut text, "SVLEN=-10000".into()), (&mut indexed_text, format!("END={};X", end - 1))] {
            *text = text.replace(&prefix, &format!("{prefix}.\tA\t<DEL>\t.\tPASS\t{info}\tGT\t0/1\t0/0{prefix}"));
        }
    }
    fixture.write_file("data", &text, &indexed_text);
    let fetch_count = async |target: &str, text: String| {
        fixture.cluster.fetch_result(json!({"kind": "count", "assembly": "long", (target): text})).await
    };
    let mut errors = Vec::new();
    for (end, expected_count) in ENDS.into_iter().zip([3, 2, 1]) {
        for is_scan_first in [false, true] {
            // A registration empties the caches, and the repetitions fill them.
            fixture.cluster.client.delete_resource("datasets", "dataset").await.ok();
            fixture.register_file("data", json!({"assembly": "long"})).await.unwrap();
            let mut queries = [
                ("variant", format!("chr1:{end}:A:T"), "overlapping_variant_count", 1),
                ("region", format!("chr1:{end}-{end}"), "allele_count", 1),
                ("region", format!("chr1:{}-{}", end + 1, end + 9), "allele_count", 0),
                ("region", "chr1".into(), "allele_count", 3),
                ("region", format!("chr1:{end}-5000000"), "allele_count", expected_count),
            ];
            if is_scan_first {
                queries.reverse();
            }
            for (target, text, field, expected_count) in queries.iter().flat_map(|query| [query; 3]) {
                let count = fetch_count(target, text.clone()).await[field].clone();
                errors.extend((count != *expected_count).then(|| format!("{text}: {field} is {count}")));
            }
        }
    }
    assert_eq!(errors, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn scan_requests_no_index_window_before_its_shards() {
    // A late task would be repeated at another worker, which requests its bytes again.
    let fixture = Fixture::start_with_options(ClusterOptions { workers: Some(1), ..ClusterOptions::default() }).await;
    let text = fixture.format_snvs(SNV_COUNT);
    fixture.write_file("data", &text, &text);
    fixture.register_file("data", json!({})).await.unwrap();
    let earlier_size = sum_worker_metric(&fixture.cluster, "requested_bytes").await;
    fixture.cluster.fetch_result(json!({"kind": "count", "assembly": "test", "region": "chr1"})).await;
    let requested_size = sum_worker_metric(&fixture.cluster, "requested_bytes").await - earlier_size;
    let ratio = requested_size as f64 / text.len() as f64;
    // Each shard needs the calls of the bases after it, so it reads into one more window. An earlier one would add as much.
    assert!((1.0..1.27).contains(&ratio), "{ratio}");
}

#[tokio::test(flavor = "multi_thread")]
async fn region_finds_a_long_indel_at_the_far_end_of_its_repeat() {
    let fixture = Fixture::start().await;
    let mut verdicts = Vec::new();
    for ((position, unit_length, length), is_deletion) in REPEATS.into_iter().zip([false, true, true]) {
        let last_position = position + length - 1;
        let long_allele = fixture.get_bases(last_position - unit_length, unit_length + 1);
        let (anchor_position, reference, alternate) = match is_deletion {
            true => (last_position - unit_length, long_allele, &long_allele[..1]),
            false => (last_position, &long_allele[..1], long_allele),
        };
        // The later SNVs keep the indel out of the sampled end of the file.
        let mut text = fixture.format_snvs(SNV_COUNT);
        text += &format!("chr1\t{anchor_position}\t.\t{reference}\t{alternate}\t.\tPASS\t.\tGT\t0/1\t0/0\n");
        for position in 370_000..400_000 {
            text += &format!("chr1\t{position}\t.\t{}\tN\t.\tPASS\t.\tGT\t0/0\t0/0\n", fixture.get_bases(position, 1));
        }
        let name = unit_length.to_string();
        fixture.write_file(&name, &text, &text);
        fixture.register_file(&name, json!({"trust_index": true})).await.unwrap();
        let query =
            json!({"kind": "count", "assembly": "test", "region": format!("chr1:{}-{position}", position - 50)});
        verdicts.push(fixture.cluster.fetch_result(query).await["verdict"].clone());
    }
    assert_eq!(verdicts, ["present"; 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn long_insertion_that_is_not_left_aligned_is_found_by_the_first_query() {
    let fixture = Fixture::start().await;
    let mut text = fixture.format_snvs(SNV_COUNT);
    // Each insertion duplicates the unique bases before it, so the reference has no repeat.
    for (position, length) in [(20_000, 1_500), (30_000, 3_000)] {
        let (prefix, anchor) = (format!("\nchr1\t{position}\t"), fixture.get_bases(position, 1));
        let bases = fixture.get_bases(position + 1 - length, length);
        text =
            text.replace(&prefix, &format!("{prefix}.\t{anchor}\t{anchor}{bases}\t.\tPASS\t.\tGT\t0/1\t0/0{prefix}"));
    }
    fixture.write_file("data", &text, &text);
    fixture.register_file("data", json!({})).await.unwrap();
    let query = json!({"kind": "count", "assembly": "test", "region": "chr1:26950-27000"});
    assert_eq!(fixture.cluster.fetch_result(query).await["carrier_count"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn summary_of_a_file_with_the_same_size_and_index_is_rejected() {
    let fixture = Fixture::start().await;
    let text = fixture.format_snvs(2 * SNV_COUNT);
    let line = format!("\t12345\t.\t{}\tN\t.\tPASS\t.\tGT\t0/", fixture.get_bases(12_345, 1));
    fixture.write_file("first", &text, &text);
    fixture.write_file("second", &text.replace(&format!("{line}0"), &format!("{line}1")), &text);
    fixture.summarize_file("first").await;
    // Each script makes `$0` and `$0.fvs`. Only `full_scan` can tell the last pair from a valid one.
    let mut outcomes = Vec::new();
    for (path, script, full_scan) in [
        ("renamed", "cp second $0; touch -d 2020-01-01 $0", false),
        ("newer/first", "cp second $0; touch -d 2020-01-01 $0.fvs", false),
        ("older/first", "cp second $0; touch -d 2020-01-01 $0", true),
    ] {
        let (copy_script, summary_path) =
            ("mkdir -p newer older; cp first.tbi $0.tbi; cp first.fvs $0.fvs", format!("{path}.fvs"));
        for (source_name, is_valid) in [("second", false), ("first", true)] {
            let script = format!("{copy_script}; {}", script.replace("second", source_name));
            run_script(&fixture.site.directory, &script, path);
            let outcome = fixture.register_summary(path, &summary_path, full_scan).await;
            let is_rejected = outcome.as_ref().is_err_and(|error| error.contains("the file content differs"));
            outcomes.push((path, source_name, if is_valid { outcome.is_ok() } else { is_rejected }));
        }
    }
    assert!(outcomes.iter().all(|&(_, _, is_expected)| is_expected), "{outcomes:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn wide_file_of_another_assembly_is_rejected() {
    let fixture = Fixture::start().await;
    let names: String = (0..20_000).map(|index| format!("\tS{index}")).collect();
    let header = format_vcf([]).replace("\tA\tB\n", &format!("\tA\tB{names}\n"));
    let mut outcomes = Vec::new();
    // The other assembly has the same bases 777 positions further on.
    for (name, offset) in [("same", 0), ("other", 777)] {
        let format_line = |position: usize| {
            let (base, calls) = (fixture.get_bases(position + offset, 1), "\t0/0".repeat(20_001));
            format!("chr1\t{position}\t.\t{base}\tN\t.\tPASS\t.\tGT\t0/1{calls}\n")
        };
        let text = header.clone() + &(100..=12_000).step_by(100).map(format_line).collect::<String>();
        fixture.write_file(name, &text, &text);
        fixture.summarize_file(name).await;
        outcomes.push(fixture.register_file(name, json!({})).await);
        outcomes.push(fixture.register_summary(name, &format!("{name}.fvs"), false).await);
    }
    let is_rejected =
        |outcome: &Result<(), String>| outcome.as_ref().is_err_and(|error| error.contains("REF contradicts"));
    assert!(outcomes[..2].iter().all(Result::is_ok) && outcomes[2..].iter().all(is_rejected), "{outcomes:?}");
}
