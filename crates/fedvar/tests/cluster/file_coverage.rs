//! "Absent" needs a person whose own file could have shown the variant, however the files are registered.

use std::fs;
use std::ops::Range;

use fedvar_cluster::ClusterOptions;
use fedvar_site::Behavior;
use serde_json::{Value, json};

use crate::harness::{EXECUTABLE, TestCluster, TestSite, get_repository_path, run_script};
use crate::http_fixture::{NO_BODY, Session};

const PUT_DATASET: &str = "PUT /v1/datasets/lab?wait=100";
/// The files, the files with a summary of each, and the summary of the dataset.
const SOURCES: [(&str, &str); 3] =
    [("manifest_path", "files.tsv"), ("manifest_path", "summarized.tsv"), ("summary_path", "summary")];

struct Fixture {
    cluster: TestCluster,
    site: TestSite,
    admin: Session,
    summarize_options: &'static str,
}

fn format_snvs(positions: Range<u64>, step: usize) -> Vec<String> {
    positions.step_by(step).map(|position| format!("chr1 {position} A G .")).collect()
}

impl Fixture {
    /// Registers `GRCh38`. With `base_count`, its reference has the contigs `chr1` and `chrM` of only `A`.
    async fn start(base_count: Option<usize>) -> Self {
        let options = ClusterOptions { coordinators: Some(1), workers: Some(1), ..ClusterOptions::default() };
        let cluster = TestCluster::start_with_options(options).await;
        let (site, admin) = (cluster.add_site("s1", Behavior::default()).await, cluster.get_admin_session(0));
        let reference_path = base_count.map(|count| site.write_reference(&"A".repeat(count)));
        if base_count.is_some() {
            run_script(&site.directory, "sed -i s/chr2/chrM/ reference.fa reference.fa.fai", "");
        }
        cluster.add_assembly("GRCh38", reference_path.as_deref()).await;
        Self { cluster, site, admin, summarize_options: base_count.map_or("", |_| "--reference reference.fa") }
    }

    /// Each record is `CHROM POS REF ALT INFO`, and then FORMAT and the calls unless all `samples` are `0/1`.
    fn write_file(&self, path: &str, header: &str, samples: &str, records: &[impl AsRef<str>]) {
        let mut text =
            format!("##fileformat=VCFv4.2\n{header}#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT {samples}\n");
        let default_calls = format!("GT{}", " 0/1".repeat(samples.split(' ').count()));
        for record in records {
            let fields: Vec<_> = record.as_ref().splitn(6, ' ').chain([&*default_calls]).collect();
            let [contig, position, reference, alternate, info, calls, ..] = fields[..] else { panic!("{fields:?}") };
            text += &format!("{contig} {position} . {reference} {alternate} . PASS {info} {calls}\n");
        }
        self.site.write_file(path, text.replace(' ', "\t"), "vcf.gz+tbi");
    }

    /// Writes [`SOURCES`] for `paths`, and returns what `fedvar summarize` prints for the dataset.
    fn write_sources(&self, paths: &str, dataset_options: &str) -> String {
        let options = self.summarize_options;
        let script = format!(
            r#"printf '%s\n' {paths} > files.tsv; sed 's/.*/&\t&.tbi\t&.fvs/' files.tsv > summarized.tsv
            for path in {paths}; do "$0" summarize $path --threads 1 {options}; done
            "$0" summarize --manifest files.tsv --output summary --threads 2 {options} {dataset_options} 2>&1 || echo failed"#
        );
        String::from_utf8(run_script(&self.site.directory, &script, EXECUTABLE)).unwrap()
    }

    fn build_body((field, path): (&str, &str), settings: &Value) -> Value {
        let mut body = settings.clone();
        (body["site"], body["assembly"], body[field]) = (json!("s1"), json!("GRCh38"), json!(path));
        body["whole_genome"] = json!(true);
        body
    }

    /// Each expectation is a target, its verdict and its `sample_count`.
    async fn check_source(&self, source: (&str, &str), settings: &Value, expectations: &[(&str, &str, u32)]) {
        self.admin.fetch_document(PUT_DATASET, Self::build_body(source, settings)).await;
        for &(target, verdict, sample_count) in expectations {
            let result =
                self.cluster.fetch_result(json!({"kind": "count", "assembly": "GRCh38", "target": target})).await;
            let actual = json!([result["verdict"], result["sample_count"]]);
            assert_eq!(actual, json!([verdict, sample_count]), "{target} in {source:?} of {expectations:?}");
        }
    }

    async fn check_answers(&self, paths: &str, settings: Value, expectations: &[(&str, &str, u32)]) {
        let options = settings["samples_path"].as_str().map_or(String::new(), |path| format!("--samples {path}"));
        let output = self.write_sources(paths, &options);
        assert!(!output.contains("failed"), "{output}");
        for source in SOURCES {
            self.check_source(source, &settings, expectations).await;
        }
    }

    async fn check_refusal(&self, paths: &str, expected_text: &str) {
        let output = self.write_sources(paths, "");
        for &source in &SOURCES[..if output.contains(expected_text) { 2 } else { 3 }] {
            self.admin.assert_refusal(PUT_DATASET, Self::build_body(source, &json!({})), 422, expected_text).await;
        }
    }

    /// Writes the files `first` and `third` of two people, and `whole` of a third person, for 300,000 bases.
    fn write_shards(&self) {
        self.write_file("first", "", "A B", &format_snvs(50..100_001, 50));
        self.write_file("third", "", "A B", &format_snvs(200_000..300_000, 50));
        self.write_file("whole", "", "C", &format_snvs(25..300_000, 200));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn structural_records_close_no_gap_of_small_variants() {
    let fixture = Fixture::start(Some(300_000)).await;
    fixture.write_shards();
    let inversion = ["chr1 100000 A <INV> END=250000".to_owned()];
    fixture.write_file("structural", "", "A B", &inversion);
    let records = [format_snvs(50..100_001, 50), inversion.into(), format_snvs(200_000..300_000, 50)].concat();
    fixture.write_file("mixed", "", "A B", &records);
    let expectations = [
        ("chr1:100000:A:T", "absent", 2),
        ("chr1:100001:A:T", "inconclusive", 0),
        ("chr1:199999:A:T", "inconclusive", 0),
        ("chr1:150000:A:<DEL>", "absent", 2),
    ];
    fixture.check_answers("first third structural", json!({}), &expectations).await;
    fixture.check_answers("mixed", json!({}), &expectations[..3]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn file_of_another_person_closes_no_gap() {
    let fixture = Fixture::start(Some(300_000)).await;
    fixture.write_shards();
    let expectations =
        [("chr1:99999:A:T", "absent", 3), ("chr1:100001:A:T", "absent", 1), ("chr1:150025:A:G", "present", 1)];
    fixture.check_answers("first third whole", json!({}), &expectations).await;
    fs::write(fixture.site.directory.join("samples.csv"), "sample,withdrawn\nC,yes\n").unwrap();
    let settings = json!({"samples_path": "samples.csv"});
    let expectations = [("chr1:99999:A:T", "absent", 2), ("chr1:100001-199999", "inconclusive", 0)];
    fixture.check_source(SOURCES[2], &settings, &expectations).await;
    fixture.check_answers("first third whole", settings, &expectations).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn small_missing_shard_is_a_gap_between_shards_and_at_either_end() {
    let fixture = Fixture::start(Some(120_000)).await;
    for index in [1, 2, 4] {
        fixture.write_file(
            &format!("shard{index}"),
            "",
            "A B",
            &format_snvs(index * 20_000..(index + 1) * 20_000, 100),
        );
    }
    let expectations = [
        ("chr1:10001:A:T", "inconclusive", 0),
        ("chr1:39950:A:T", "absent", 2),
        ("chr1:70001:A:T", "inconclusive", 0),
        ("chr1:110001:A:T", "inconclusive", 0),
    ];
    fixture.check_answers("shard1 shard2 shard4", json!({}), &expectations).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn removal_of_another_file_keeps_the_edges_of_a_gap() {
    let fixture = Fixture::start(None).await;
    fixture.write_file("dense", "", "A", &format_snvs(1..10_000, 1));
    fixture.write_file("removed", "", "B", &format_snvs(500..501, 1));
    // The variant of the first record starts three bases after its POS.
    let records = [vec!["chr1 199990 ACGT ACGA .".to_owned()], format_snvs(200_000..450_000, 11_000)].concat();
    fixture.write_file("sparse", "", "C", &records);
    fixture.write_sources("dense removed sparse", "");
    let expectations = [("chr1:199989:A:T", "inconclusive", 0), ("chr1:199990:A:T", "absent", 1)];
    fixture.check_answers("dense sparse", json!({}), &expectations).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_reference_base_is_compared() {
    let fixture = Fixture::start(Some(20_000)).await;
    let replace_alleles = |positions, alleles| {
        format_snvs(positions, 1).iter().map(|record| record.replace("A G", alleles)).collect::<Vec<_>>()
    };
    fixture.write_file("panel", "", "A", &replace_alleles(1..4, "C T"));
    fixture.write_file("mixed", "", "A", &[format_snvs(1..900, 1), replace_alleles(900..1000, "C T")].concat());
    for path in ["panel", "mixed"] {
        fixture.check_refusal(path, "REF contradicts the reference").await;
    }
    fixture.write_file("array", "", "A", &[format_snvs(1..700, 1), replace_alleles(700..1000, "G A")].concat());
    fixture.check_answers("array", json!({}), &[("chr1:5:A:T", "absent", 1)]).await;

    let records = [format_snvs(1..65, 1), replace_alleles(310..800, "C T")].concat();
    fixture.write_file(
        "shifted",
        "",
        "A",
        &records.iter().map(|record| record.replace("chr1", "chrM")).collect::<Vec<_>>(),
    );
    fixture.write_file("fitting", "", "B", &["chrM 73 A G ."]);
    fixture.check_answers("shifted fitting", json!({}), &[("chrM:3243:A:G", "absent", 1)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn declared_lengths_are_checked_without_a_reference() {
    let fixture = Fixture::start(None).await;
    fixture.write_file("earlier", "##contig=<ID=chr17,length=81195210>\n", "A", &["chr17 41276044 ACT A ."]);
    fixture.check_refusal("earlier", "belongs to GRCh37").await;
    fixture.write_file("ucsc", "##contig=<ID=chrM,length=16571>\n", "A", &["chr1 5 A G .", "chrM 3244 A G ."]);
    fixture.write_sources("ucsc", "");
    for source in SOURCES {
        let document = fixture.admin.fetch_document(PUT_DATASET, Fixture::build_body(source, &json!({}))).await;
        assert_eq!(document["ignored_contigs"], json!(["chrM"]), "{source:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_file_covers_the_types_of_its_caller() {
    let fixture = Fixture::start(None).await;
    fs::write(fixture.site.directory.join("panel.bed"), "chr1\t0\t100000\n").unwrap();
    let header = "##INFO=<ID=SVTYPE,Number=1,Type=String,Description=\"\">\n";
    for (path, header, sample, records) in [
        ("a.cnv", header, "A", &["chr1 10000 A <DEL> END=20000"][..]),
        ("b.cnv", header, "B", &[]),
        ("a.snv", "", "A", &["chr1 50 A G ."]),
        ("b.snv", "", "B", &[]),
        ("a.any", header, "A", &["chr1 50 A G ."]),
        ("b.any", header, "B", &["chr1 50 A G ."]),
    ] {
        fixture.write_file(path, header, sample, records);
    }
    for (paths, small_count, structural_count) in [
        ("a.cnv b.cnv", 0, 2),
        ("a.cnv b.cnv a.snv", 1, 2),
        ("a.cnv b.snv", 0, 1),
        ("a.cnv b.cnv a.any", 1, 1),
        ("a.cnv b.cnv a.any b.any", 2, 1),
    ] {
        let verdict = if small_count > 0 { "absent" } else { "inconclusive" };
        let expectations =
            [("chr1:100:A:T", verdict, small_count), ("chr1:10000:A:<DEL>", "present", structural_count)];
        fixture.check_answers(paths, json!({"targets_path": "panel.bed"}), &expectations).await;
    }
    fixture.check_answers("a.snv b.cnv", json!({}), &[("chr1:100:A:T", "absent", 1)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn summary_lets_no_file_into_a_second_dataset() {
    let fixture = Fixture::start(None).await;
    run_script(&fixture.site.directory, "mkdir first second", "");
    fixture.write_file("first/chr1", "", "A", &["chr1 50 A G ."]);
    fixture.write_file("second/chr1", "", "B", &["chr1 50 A G ."]);
    fixture.write_sources("first/chr1", "");
    let script = r#"echo chr1 > list; for root in first second; do "$0" summarize --manifest list --root $root -o $root/summary; done"#;
    run_script(&fixture.site.directory, script, EXECUTABLE);
    let sources = [SOURCES[0], SOURCES[2], ("summary_path", "first/summary")];
    let (route, build_body) = ("PUT /v1/datasets/other?wait=100", |source| Fixture::build_body(source, &json!({})));
    for source in sources {
        fixture.admin.fetch_document(PUT_DATASET, build_body(source)).await;
        for other_source in sources {
            fixture.admin.assert_refusal(route, build_body(other_source), 422, "already in dataset").await;
        }
        fixture.admin.fetch_document(route, build_body(("summary_path", "second/summary"))).await;
        assert_eq!(fixture.admin.send_request("DELETE /v1/datasets/other", NO_BODY).await.0, 204);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn second_column_line_must_have_the_same_samples() {
    let fixture = Fixture::start(None).await;
    fixture.write_file("first", "", "A B", &["chr1 50 A G ."]);
    let concatenate = |path| run_script(&fixture.site.directory, "cat first second > $0; tabix -p vcf $0", path);
    fixture.write_file("second", "", "A B", &["chr2 50 A G ."]);
    concatenate("equal");
    fixture.check_answers("equal", json!({}), &[("chr2:50:A:G", "present", 2)]).await;
    for contig in ["chr1", "chr2"] {
        fixture.write_file("second", "", "B A", &[format!("{contig} 60 A G .")]);
        concatenate(contig);
        let script = format!(r#"echo {contig} > files.tsv; ! "$0" summarize {contig} 2>&1"#);
        let output = String::from_utf8(run_script(&fixture.site.directory, &script, EXECUTABLE)).unwrap();
        assert!(output.contains("a second #CHROM line"), "{output}");
        let body = Fixture::build_body(SOURCES[0], &json!({}));
        fixture.admin.assert_refusal(PUT_DATASET, body, 422, "a second #CHROM line").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn targets_do_not_cover_a_missing_shard_or_another_assembly() {
    let fixture = Fixture::start(None).await;
    fixture.write_shards();
    fixture.write_file("snvs", "", "C", &format_snvs(50..100_001, 50));
    fixture.write_file("indels", "", "C", &["chr1 250000 AC A ."]);
    fs::write(fixture.site.directory.join("panel.bed"), "chr1\t0\t300000\n").unwrap();
    let expectations = [("chr1:99999:A:T", "absent", 3), ("chr1:150000:A:T", "absent", 1)];
    fixture.check_answers("first third snvs indels", json!({"targets_path": "panel.bed"}), &expectations).await;
    fixture.cluster.add_assembly("GRCh37", None).await;
    let body = json!({"site": "s1", "assembly": "GRCh37", "manifest_path": "files.tsv"});
    fixture.admin.assert_refusal(PUT_DATASET, body, 422, "former assembly").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn short_call_of_a_structural_caller_covers_no_snv() {
    let fixture = Fixture::start(None).await;
    let deletion = format!("chr1 100 A{} A SVTYPE=DEL", "C".repeat(45));
    fixture.write_file("short", "", "A", &[&deletion]);
    fixture.write_file("both", "", "B", &[&deletion, "chr1 900 A <DEL> SVTYPE=DEL;END=2000"]);
    let expectations =
        [("chr1:5000:A:T", "inconclusive", 0), ("chr1:5000:A:<DEL>", "absent", 2), ("chr1:100-200", "present", 2)];
    fixture.check_answers("short both", json!({}), &expectations).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn default_sample_name_is_refused_without_snvs_and_beside_a_unique_name() {
    let fixture = Fixture::start(None).await;
    for index in 1..=3 {
        fixture.write_file(&format!("cnv{index}"), "", "SAMPLE", &[format!("chr1 {index}000 A <DEL> END={index}500")]);
        fixture.write_file(&format!("numbered{index}"), "", "Sample_1", &["chr1 50 A <DEL> END=500"]);
        fixture.write_file(&format!("trio{index}"), "", &format!("P{index} father mother"), &["chr1 50 A G ."]);
        fixture.write_file(&format!("caller{index}"), "", "P1", &["chr1 50 A <DEL> END=500"]);
    }
    for paths in ["cnv1 cnv2 cnv3", "numbered1 numbered2 numbered3", "trio1 trio2 trio3"] {
        fixture.check_refusal(paths, "the same sample names").await;
    }
    fixture.check_answers("caller1 caller2 caller3", json!({}), &[("chr1:50:A:<DEL>", "present", 1)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawal_under_a_former_name_is_refused() {
    let fixture = Fixture::start(None).await;
    fs::write(fixture.site.directory.join("samples.csv"), "sample,withdrawn\nA,yes\n").unwrap();
    for sample in ["A", "patient"] {
        fixture.write_file("file", "", sample, &["chr1 50 A G ."]);
        fixture.write_sources("file", "");
    }
    let body = Fixture::build_body(SOURCES[2], &json!({"samples_path": "samples.csv"}));
    fixture.admin.assert_refusal(PUT_DATASET, body, 422, "line 2 is not in the dataset").await;
    let output = fixture.write_sources("file", "--samples samples.csv");
    assert!(output.contains("line 2 is not in the dataset"), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn two_records_on_one_line_are_refused() {
    let fixture = Fixture::start(None).await;
    fixture.write_file("joined", "", "A", &["chr1 40 A G .", "chr1 50 A G . GT 0/1chr1 60 . A G . PASS . GT 0/1"]);
    let body = json!({"site": "s1", "assembly": "GRCh38", "files": [{"path": "joined"}]});
    fixture.admin.assert_refusal(PUT_DATASET, body, 422, "sample columns").await;
}

/// Release 4ad21c7 wrote the summary from the files of [`Fixture::write_shards`], with C withdrawn.
#[tokio::test(flavor = "multi_thread")]
async fn summary_of_version_3_supports_no_absence_and_keeps_its_withdrawals() {
    let fixture = Fixture::start(None).await;
    let path = get_repository_path("crates/fedvar-formats/tests/legacy-summaries/version3.fvs");
    run_script(&fixture.site.directory, r#"mkdir summary; cp "$0" summary/00000001.fvs"#, path.to_str().unwrap());
    let expectations =
        [("chr1:50:A:G", "present", 2), ("chr1:25:A:G", "absent", 2), ("chr1:150025:A:G", "inconclusive", 0)];
    let old_expectations = [("chr1:50:A:G", "present", 2), ("chr1:25:A:G", "inconclusive", 2)];
    fixture.check_source(("summary_path", "summary/00000001.fvs"), &json!({}), &old_expectations).await;
    fixture.write_shards();
    fixture.write_sources("first third whole", "");
    fixture.check_source(("summary_path", "summary/00000002.fvs"), &json!({}), &expectations).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn file_with_only_a_long_deletion_uncovers_no_empty_file() {
    let fixture = Fixture::start(None).await;
    fs::write(fixture.site.directory.join("panel.bed"), "chr1\t0\t100000\n").unwrap();
    let spelled = format!("chr1 5000 A{} A .", "C".repeat(60));
    let header = "##INFO=<ID=SVTYPE,Number=1,Type=String,Description=\"\">\n";
    for (header, deletion, count) in [("", &*spelled, 3), (header, "chr1 5000 A <DEL> END=9000", 1)] {
        fixture.write_file("snv", header, "A", &["chr1 50 A G ."]);
        fixture.write_file("empty", header, "B", &[""; 0]);
        fixture.write_file("deletion", header, "C", &[deletion]);
        let expectations = [("chr1:50:A:G", "present", count)];
        fixture.check_answers("snv empty deletion", json!({"targets_path": "panel.bed"}), &expectations).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn homozygous_deletion_is_on_target_inside_its_own_gap() {
    let fixture = Fixture::start(Some(300_000)).await;
    let deletion = vec!["chr1 100020 A <DEL> END=199990 GT 1/1".to_owned()];
    let records = [format_snvs(50..100_001, 50), deletion, format_snvs(200_000..300_000, 50)].concat();
    fixture.write_file("carrier", "", "A", &records);
    let records = [vec!["chr1 10 A <DEL> END=2000".to_owned()], format_snvs(50..300_000, 50)].concat();
    fixture.write_file("other", "", "B", &records);
    fixture.write_sources("carrier other", "");
    for source in SOURCES {
        fixture.check_source(source, &json!({}), &[("chr1:150001:A:T", "absent", 1)]).await;
        let query = json!({"kind": "count", "assembly": "GRCh38", "target": "chr1:100020:A:<DEL>"});
        assert_eq!(fixture.cluster.fetch_result(query).await["carrier_frequency"], 0.5, "{source:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn indel_file_hides_no_missing_snv_file() {
    let fixture = Fixture::start(None).await;
    fixture.write_shards();
    let format_indels =
        |positions: Range<u64>| positions.step_by(800).map(|position| format!("chr1 {position} AC A ."));
    let records: Vec<_> = format_indels(75..300_000).chain(["chr2 75 AC A .".to_owned()]).collect();
    fixture.write_file("indels", "", "A B", &records);
    let expectations =
        [("chr1:99999:A:T", "absent", 2), ("chr1:150001:A:T", "inconclusive", 0), ("chr2:9:A:T", "inconclusive", 0)];
    fixture.check_answers("first third indels", json!({}), &expectations).await;

    fixture.write_file("snvs", "", "A B", &format_snvs(50..300_000, 50));
    fixture.write_file("indels1", "", "A B", &Vec::from_iter(format_indels(75..100_000)));
    fixture.write_file("indels3", "", "A B", &Vec::from_iter(format_indels(200_075..300_000)));
    let expectations = [("chr1:50010:AC:A", "absent", 2), ("chr1:150010:AC:A", "inconclusive", 0)];
    fixture.check_answers("snvs indels1 indels3", json!({}), &expectations).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn contig_with_only_structural_records_covers_no_snv() {
    let fixture = Fixture::start(None).await;
    let records = [format_snvs(50..100_000, 50), vec!["chr2 1000 A <DEL> END=3000".to_owned()]].concat();
    fixture.write_file("mixed", "", "A B", &records);
    let expectations = [("chr2:9000:A:T", "inconclusive", 0), ("chr2:9000:A:<DEL>", "absent", 2)];
    fixture.check_answers("mixed", json!({}), &expectations).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn other_person_name_lets_no_summarized_file_into_a_second_dataset() {
    let fixture = Fixture::start(None).await;
    fixture.write_file("file", "", "A", &["chr1 50 A G ."]);
    fixture.write_sources("file", "");
    let script = r#"printf 'path\tperson\nfile\tP\n' > named.tsv; "$0" summarize --manifest named.tsv -o named"#;
    run_script(&fixture.site.directory, script, EXECUTABLE);
    let (named_files, named_summary) = (("manifest_path", "named.tsv"), ("summary_path", "named"));
    for (left, right) in [(named_summary, SOURCES[0]), (named_summary, SOURCES[2]), (named_files, SOURCES[2])] {
        for sources in [[left, right], [right, left]] {
            let [first, second] = sources.map(|source| Fixture::build_body(source, &json!({})));
            fixture.admin.fetch_document(PUT_DATASET, first).await;
            fixture.admin.assert_refusal("PUT /v1/datasets/other?wait=100", second, 422, "already in dataset").await;
            assert_eq!(fixture.admin.send_request("DELETE /v1/datasets/lab", NO_BODY).await.0, 204);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn symbolic_file_of_another_assembly_is_refused_with_a_reference() {
    let mut fixture = Fixture::start(None).await;
    let script = r"(echo '>chr21'; head -c 46709983 /dev/zero | tr '\0' A; echo) > reference.fa
        printf 'chr21\t46709983\t7\t46709983\t46709984\n' > reference.fa.fai";
    run_script(&fixture.site.directory, script, "");
    fixture.cluster.add_assembly("GRCh38", Some(&fixture.site.directory.join("reference.fa"))).await;
    fixture.summarize_options = "--reference reference.fa";
    for (path, length) in [("grch37", 48_129_895), ("grch38", 46_709_983)] {
        fixture.write_file(
            path,
            &format!("##contig=<ID=chr21,length={length}>\n"),
            "A",
            &["chr21 900 N <DEL> END=5000"],
        );
    }
    fixture.check_refusal("grch37", "belongs to GRCh37").await;
    fixture.check_answers("grch38", json!({}), &[("chr21:1000-2000", "present", 1)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn summary_with_moved_records_needs_an_assembly_that_moves_them() {
    let mut fixture = Fixture::start(None).await;
    let script = r"write() { echo $1; head -c $2 /dev/zero | tr '\0' A; echo; }
        (write '>chrX' 156040895; write '>chrY' 3000000) > reference.fa
        printf 'chrX\t156040895\t6\t156040895\t156040896\nchrY\t3000000\t156040908\t3000000\t3000001\n' > reference.fa.fai";
    run_script(&fixture.site.directory, script, "");
    let reference_path = fixture.site.directory.join("reference.fa");
    fixture.cluster.add_assembly("GRCh38", Some(&reference_path)).await;
    fixture.summarize_options = "--reference reference.fa";
    fixture.write_file("chrY", "", "A", &["chrY 50000 A G .", "chrY 2700000 A <DEL> END=2900000"]);
    let expectations = [
        ("chrX:50000:A:G", "present", 1),
        ("chrX:31000000:A:G", "inconclusive", 0),
        ("chrY:2700000:A:<DEL>", "present", 1),
    ];
    fixture.check_answers("chrY", json!({}), &expectations).await;
    let body = json!({"reference_url": format!("file://{}", reference_path.display())});
    fixture.admin.assert_refusal("PUT /v1/assemblies/custom", body, 400, "pseudoautosomal").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn indel_shard_with_a_multiallelic_snv_is_not_missing() {
    let fixture = Fixture::start(None).await;
    for index in 0..4 {
        let (start, end) = (index * 100_000, (index + 1) * 100_000);
        let format_indel =
            |position| format!("chr1 {position} AC {} .", if position == 100_075 { "A,GC" } else { "A" });
        let indels: Vec<_> = (start + 75..end).step_by(800).map(format_indel).collect();
        fixture.write_file(&format!("indels{index}"), "", "A B", &indels);
        fixture.write_file(&format!("snvs{index}"), "", "A B", &format_snvs(start + 50..end, 100));
    }
    fixture.write_file("snvs", "", "A B", &format_snvs(50..400_000, 100));
    let expectations =
        [("chr1:150001:A:T", "absent", 2), ("chr1:150010:AC:A", "absent", 2), ("chr1:250010:AC:A", "inconclusive", 0)];
    fixture.check_answers("snvs0 snvs1 snvs2 indels0 indels1 indels2", json!({}), &expectations[..2]).await;
    for paths in ["snvs0 snvs1 snvs2 snvs3", "snvs"] {
        fixture.check_answers(&format!("{paths} indels0 indels1 indels3"), json!({}), &expectations).await;
    }
}
