//! The fields of a complete answer.

use std::time::Duration;

use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant_type::VariantType;
use fedvar_protocol::catalog::{Assembly, CatalogChange};
use fedvar_protocol::dataset::AnswerDetail;
use fedvar_protocol::tuning::QueryTuning;
use serde_json::json;

use crate::cluster::{ANSWER, Cluster, HANG, assert_includes};
use crate::model::{ModelDataset, Record};

/// Site s1 has 4 and 2 people on chr1. Site s2 has 3 on chr1, and s3 has 5 on chr2 only.
pub fn create_datasets() -> Vec<ModelDataset> {
    let records = [("chr1:100:A:G", "1200"), ("chr1:200:CTT:C", "1001"), ("chr1:300:G:T", "0000")];
    vec![
        ModelDataset::new("d1", "s1", records.map(|(text, dosages)| Record::parse(text, dosages)).into()),
        ModelDataset::new("d2", "s1", vec![Record::parse("1:100:A:G", "00")]),
        ModelDataset::new("d3", "s2", vec![Record::parse("1:200:CTT:C", "020")]),
        ModelDataset::new("d4", "s3", vec![Record::parse("chr2:100:A:G", "11111")]),
    ]
}

#[tokio::test(start_paused = true)]
async fn variant_count_states_its_denominators() {
    let cluster = Cluster::start(create_datasets()).await;
    let document = cluster.run_query(json!({"kind": "count", "assembly": "hg38", "variant": "1-100-at-gt"})).await;
    assert_includes(
        &document,
        json!({"state": "complete", "matching": "trimmed", "incomplete_sites": [],
            "query": {"assembly": "GRCh38", "variant": "chr1:100:A:G"},
            "sites": [{"id": "s1", "datasets": ["d1", "d2"], "exists": true, "carrier_count": 2, "sample_count": 6},
                      {"id": "s2", "exists": false, "carrier_count": 0},
                      {"id": "s3", "state": "complete", "datasets": ["d4"], "exists": null}]}),
    );
    let expected_result = json!({"exists": true, "carrier_count": 2, "allele_count": 3, "homozygous_count": 1,
        "hemizygous_count": 0, "filtered_carrier_count": 0, "called_sample_count": 6, "allele_number": 12,
        "unlisted_sample_count": 3, "sample_count": 9, "uncounted_datasets": [], "uncovered_datasets": ["d4"],
        "unconsulted_datasets": [], "verdict": "present", "related_variants": [], "missing_sample_count": 0,
        "off_target_carrier_count": 0, "carrier_frequency": 2.0 / 9.0, "allele_frequency": 3.0 / 18.0});
    assert_includes(&document["result"], expected_result);
}

#[tokio::test(start_paused = true)]
async fn echo_of_an_accession_contig_names_the_same_variant() {
    let records = vec![Record::parse("NC_000001.11:100:A:G", "1")];
    let cluster = Cluster::start(vec![ModelDataset::new("d1", "s1", records)]).await;
    let echo = cluster.run_query(json!({"kind": "exists", "variant": "chr1:100:A:G"})).await["query"].clone();
    assert_includes(&cluster.run_query(echo.clone()).await, json!({"query": echo, "result": {"exists": true}}));
}

#[tokio::test(start_paused = true)]
async fn absent_variant_counts_each_overlapping_variant_once() {
    let cluster = Cluster::start(create_datasets()).await;
    let document = cluster.run_query(json!({"kind": "count", "variant": "chr1:201:T:A"})).await;
    assert_includes(&document["result"], json!({"exists": false, "carrier_count": 0, "overlapping_variant_count": 1}));
}

#[tokio::test(start_paused = true)]
async fn records_without_genotypes_give_null_counts() {
    let mut datasets = create_datasets();
    datasets.push(ModelDataset::new(
        "clinvar",
        "s3",
        vec![Record::parse("1:300:G:T", "-"), Record::parse("1:100:A:G", "-")],
    ));
    let cluster = Cluster::start(datasets).await;
    for (target, expected_count) in
        [("chr1:300:G:T", json!(null)), ("chr1:250-350", json!(null)), ("chr1:100", json!(2))]
    {
        let document = cluster.run_query(json!({"kind": "count", "target": target})).await;
        let expected = json!({"exists": true, "carrier_count": expected_count, "uncounted_datasets": ["clinvar"]});
        assert_includes(&document["result"], expected);
    }
}

#[tokio::test(start_paused = true)]
async fn bad_entry_of_a_list_has_its_own_error() {
    let cluster = Cluster::start(create_datasets()).await;
    let variants = ["2-100-A-G", "rs334", "chr1:300:G:T", "chr3:5:A:C", "chr2:100:A:G"];
    let document = cluster.run_query(json!({"kind": "count", "variants": variants})).await;
    let expected_entries = json!([
        {"input": "2-100-A-G", "variant": "chr2:100:A:G", "carrier_count": 5, "sample_count": 5,
         "uncovered_datasets": ["d1", "d2", "d3"]},
        {"input": "rs334", "error": {"code": "unsupported_target"}},
        {"exists": false, "called_sample_count": 4, "unlisted_sample_count": 5},
        {"error": {"code": "no_coverage"}},
        {"carrier_count": 5}]);
    assert_includes(&document, json!({"state": "complete", "result": {"exists": true, "variants": expected_entries}}));
    let document = cluster.run_query(json!({"kind": "exists", "variants": ["rs334", "chr1:300:G:T"]})).await;
    assert_includes(&document["result"], json!({"exists": null}));
}

#[tokio::test(start_paused = true)]
async fn declared_targets_and_types_limit_coverage() {
    let mut datasets = create_datasets();
    datasets[0].dataset.targets = Some([(ContigKey::new("1"), vec![Interval::new(90, 110)])].into());
    datasets[1].dataset.variant_types = Some(vec![VariantType::Snv]);
    let cluster = Cluster::start(datasets).await;
    for (target, expected) in [
        ("chr1:100:A:G", json!({"sample_count": 9, "uncovered_datasets": ["d4"]})),
        ("chr1:5000:A:G", json!({"sample_count": 5, "uncovered_datasets": ["d1", "d4"]})),
        ("chr1:100:AC:A", json!({"sample_count": 7, "uncovered_datasets": ["d2", "d4"]})),
        ("chr1:100-120", json!({"sample_count": 9, "partly_covered_datasets": ["d1", "d2"]})),
    ] {
        assert_includes(&cluster.run_query(json!({"kind": "count", "target": target})).await["result"], expected);
    }
    let document = cluster.run_query(json!({"kind": "records", "region": "chr1"})).await;
    let expected_rows =
        json!([{"position": 100, "unlisted_sample_count": 3}, {"position": 200, "unlisted_sample_count": 0}]);
    assert_includes(&document["result"]["records"], expected_rows);
    let document = cluster.run_query(json!({"kind": "exists", "variant": "chr1:5000:A:G", "datasets": ["d1"]})).await;
    assert_includes(
        &document["result"],
        json!({"exists": null, "verdict_reasons": ["no_genotypes"], "sample_count": 0}),
    );
}

#[tokio::test(start_paused = true)]
async fn withheld_datasets_are_unconsulted_and_not_read() {
    let mut datasets = create_datasets();
    datasets[0].dataset.groups = vec!["oncology".into()];
    datasets[2].dataset.max_detail = AnswerDetail::Exists;
    datasets[3].dataset.assembly = "GRCh37".into();
    let cluster = Cluster::start(datasets).await;
    let request = json!({"kind": "count", "variant": "chr1:200:CTT:C"});
    let document = cluster.run_query(request.clone()).await;
    let expected_unconsulted =
        json!([{"id": "d1", "reason": "access_denied"}, {"id": "d4", "reason": "other_assembly"}]);
    let expected_result = json!({"exists": true, "sample_count": 2, "carrier_count": null, "uncounted_datasets": ["d3"],
        "unconsulted_datasets": expected_unconsulted});
    assert_includes(
        &document,
        json!({"result": expected_result, "sites": [{"datasets": ["d2"]}, {"datasets": ["d3"]}]}),
    );
    assert_eq!(cluster.workers.lock().received_tasks.len(), 2);

    let mut submission = cluster.build_submission(request).await;
    submission.principal.groups.push("oncology".into());
    let result = cluster.engine.submit_query(submission).await.unwrap().result.unwrap();
    assert_eq!(result.carrier_count, Some(Some(2)));
    let document = cluster.run_query(json!({"kind": "exists", "variant": "chr1:200:CTT:C", "sites": ["s2"]})).await;
    assert_includes(&document["sites"], json!([{"id": "s2", "exists": true}]));
    assert!(!document.to_string().contains("carrier_count"));
}

#[tokio::test(start_paused = true)]
async fn filter_applies_to_rows_and_to_each_dataset() {
    let cluster = Cluster::start(create_datasets()).await;
    let request =
        json!({"kind": "records", "region": "1", "filter": {"variant_types": ["SNV"]}, "include_datasets": true});
    let expected_datasets = json!([{"id": "d1", "exists": true, "variant_count": 1}, {"id": "d2", "exists": false},
        {"id": "d3", "exists": false, "variant_count": 0}]);
    let expected =
        json!({"variant_count": 1, "records": [{"position": 100}], "next_cursor": null, "datasets": expected_datasets});
    assert_includes(&cluster.run_query(request).await["result"], expected);
}

#[tokio::test(start_paused = true)]
async fn filter_selects_among_the_ends_of_a_symbolic_variant() {
    let records = [200, 900].map(|end| Record::parse("1:100:A:<DEL>", "01").with_end(end));
    let cluster = Cluster::start(vec![ModelDataset::new("d1", "s1", records.into())]).await;
    for (min_length, expected) in [
        (1, json!({"exists": true, "records": [{"end": 200}, {"end": 900}]})),
        (500, json!({"exists": true, "records": [{"end": 900}]})),
        (5000, json!({"verdict_reasons": ["filtered"], "records": []})),
    ] {
        let request = json!({"kind": "records", "variant": "1:100:A:<DEL>", "filter": {"min_length": min_length}});
        assert_includes(&cluster.run_query(request).await["result"], expected);
    }
}

#[tokio::test(start_paused = true)]
async fn left_shift_beyond_the_margin_reruns_the_dataset() {
    let shifted_record = Record { left_shift: 5000, ..Record::parse("chr1:2000:CA:C", "01") };
    let records = vec![Record::parse("chr1:10:A:G", "10"), shifted_record, Record::parse("chr1:30000:A:G", "10")];
    let mut model = ModelDataset::new("d1", "s1", records);
    model.dataset.contigs.values_mut().for_each(|contig| contig.compressed_size = 1 << 20);
    for row_buffer_kib in [0, 1 << 20] {
        let tuning = QueryTuning { run_size_kib: 1, row_buffer_kib, ..QueryTuning::default() };
        let cluster = Cluster::start_with_tuning(vec![model.clone()], tuning).await;
        let document = cluster.run_query(json!({"kind": "count", "region": "chr1"})).await;
        assert_includes(&document["result"], json!({"carrier_count": 2, "allele_count": 3}));
        let document = cluster.run_query(json!({"kind": "records", "region": "chr1"})).await;
        assert_includes(
            &document["result"]["records"],
            json!([{"position": 10}, {"position": 2000}, {"position": 30000}]),
        );
    }
}

#[tokio::test(start_paused = true)]
async fn long_list_is_paged_across_chunks() {
    let create_record = |position| {
        let mut record = Record::parse("chr1:1:A:G", "1").with_end(position);
        record.variant.position = position;
        record
    };
    let cluster = Cluster::start(vec![ModelDataset::new("d1", "s1", (1..=80_000).map(create_record).collect())]).await;
    let document = cluster.try_query(json!({"kind": "records", "region": "chr1"})).await.unwrap();
    for page_row_count in [7001, 100_000] {
        assert!(cluster.read_rows(&document, page_row_count).await.iter().map(|row| row.position).eq(1..=80_000));
    }
}

#[tokio::test]
async fn gene_resolves_to_the_union_of_its_features() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("genes.gff3");
    let features = [
        ("gene", 50, 400, "ID=g1;Name=ABC1"),
        ("mRNA", 50, 400, "ID=t1;Parent=g1"),
        ("exon", 90, 110, "Parent=t1"),
        ("exon", 290, 310, "Parent=t1"),
    ];
    let lines = features
        .map(|(kind, start, end, attributes)| format!("chr1\t.\t{kind}\t{start}\t{end}\t.\t+\t.\t{attributes}\n"));
    std::fs::write(&path, format!("##gff-version 3\n{}", lines.concat())).unwrap();
    let cluster = Cluster::start(create_datasets()).await;
    let annotation =
        cluster.references.pin_annotation(&format!("file://{}", path.display()), "GRCh38", None).await.unwrap();
    let assembly = Assembly { id: "GRCh38".into(), annotation: Some(annotation), ..Assembly::default() };
    cluster.change_catalog(CatalogChange::PutAssembly(assembly.into())).await;

    let document = cluster.run_query(json!({"kind": "count", "target": "abc1"})).await;
    assert_includes(
        &document,
        json!({"query": {"gene": "ABC1", "regions": ["chr1:50-400"]}, "result": {"carrier_count": 4}}),
    );
    let document = cluster.run_query(json!({"kind": "count", "gene": "ABC1", "feature": "exon"})).await;
    assert_includes(
        &document,
        json!({"query": {"regions": ["chr1:90-110", "chr1:290-310"]}, "result": {"carrier_count": 2}}),
    );
    for request in [json!({"kind": "count", "gene": "ABC1", "feature": "cds"}), json!({"kind": "count", "gene": "XYZ"})]
    {
        assert_eq!(cluster.try_query(request).await.unwrap_err().code, "unknown_gene");
    }
}

#[tokio::test(start_paused = true)]
async fn interim_dataset_has_no_variant_count() {
    let cluster = Cluster::start(create_datasets()).await;
    cluster.set_reaction(|_, site, _| if site == "s2" { HANG } else { ANSWER });
    let id = cluster.start_query(json!({"kind": "records", "region": "chr1", "include_datasets": true})).await;
    let document = cluster.get_document(&id, Duration::from_secs(1)).await;
    let dataset = &document["interim"]["datasets"][0];
    assert_eq!((&dataset["exists"], dataset.get("variant_count")), (&json!(true), None));
}
