//! Federations of single-sample VCFs, gVCFs and multi-sample files, with targets, no-calls and withdrawals, give the
//! counts of a naive model. A variant's count, its entry in a list and its row agree.

#[path = "../../../fedvar-formats/tests/formats/people_model.rs"]
#[allow(dead_code, reason = "shared with the evaluator's tests")]
mod people_model;

use std::collections::BTreeSet;
use std::fs;

use fedvar_evaluate::VariantCounts;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fedvar_site::Behavior;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use self::people_model::{BASE_COUNT, Model};
use crate::harness::{EXECUTABLE, TestCluster, TestSite, run_script};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Form {
    Files,
    FileSummaries,
    DatasetSummary,
}

struct Dataset {
    id: String,
    model: Model,
    /// Without the withdrawn people.
    people: Vec<u32>,
}

fn write_targets(site: &TestSite, path: String, intervals: &[Interval]) -> String {
    let lines = intervals.iter().map(|interval| format!("1\t{}\t{}\n", interval.start - 1, interval.end));
    fs::write(site.directory.join(&path), lines.collect::<String>() + "2\t1\t2\n").unwrap();
    path
}

async fn register_dataset(cluster: &TestCluster, site: &TestSite, seed: u64, form: Form) -> Dataset {
    let (random, id) = (&mut ChaCha8Rng::seed_from_u64(seed), format!("d{seed}"));
    let mut models = std::iter::repeat_with(|| Model { gaps: Vec::new(), ..Model::generate(random) });
    let model = models
        .find(|model| model.files.iter().any(|file| !file.records.is_empty() && !file.people.is_empty()))
        .unwrap();
    let mut manifest = "path\tperson\ttargets_path\tsummary_path\n".to_owned();
    for (index, file) in model.files.iter().enumerate() {
        let (path, mut summary_path) = (format!("{id}-{index}.vcf.gz"), String::new());
        site.write_file(&path, file.format_vcf(), "vcf.gz+tbi");
        if form == Form::FileSummaries {
            run_script(&site.directory, &format!(r#""{EXECUTABLE}" summarize "$0""#), &path);
            summary_path = format!("{path}.fvs");
        }
        let person = if file.is_single_sample() { format!("p{}", file.people[0]) } else { String::new() };
        let targets_path =
            file.targets.map(|index| write_targets(site, format!("{id}-{index}.bed"), &model.target_sets[index]));
        manifest += &format!("{path}\t{person}\t{}\t{summary_path}\n", targets_path.unwrap_or_default());
    }
    fs::write(site.directory.join(format!("{id}.tsv")), manifest).unwrap();
    let (mut sheet, mut people) = ("sample\twithdrawn\n".to_owned(), Vec::new());
    for person in model.files.iter().flat_map(|file| file.people.clone()).collect::<BTreeSet<_>>() {
        let is_withdrawn = seed % 2 == 1 && random.random_bool(0.2);
        sheet += &format!("p{person}\t{is_withdrawn}\n");
        if !is_withdrawn {
            people.push(person);
        }
    }
    fs::write(site.directory.join(format!("{id}-samples.tsv")), sheet).unwrap();
    let mut request = json!({"site": "site", "assembly": "test", "samples_path": format!("{id}-samples.tsv"),
        "targets_path": model.dataset_targets.as_ref().map(|intervals| write_targets(site, format!("{id}.bed"), intervals)),
        "variant_types": model.declares_structural.map(|is_structural| if is_structural { vec!["SV"] } else { vec!["SNV", "INDEL"] })});
    if form == Form::DatasetSummary {
        run_script(
            &site.directory,
            &format!(r#""{EXECUTABLE}" summarize --manifest "$0.tsv" --output "$0" --root ."#),
            &id,
        );
        request["summary_path"] = json!(id);
    } else {
        request["manifest_path"] = json!(format!("{id}.tsv"));
    }
    cluster.client.register_dataset(&id, &serde_json::from_value(request).unwrap(), |_| {}).await.unwrap();
    Dataset { id, model, people }
}

/// Returns whether the variant exists, and the fields that its count and its row share.
fn compute_fields(datasets: &[Dataset], variant: &Variant) -> (bool, Value) {
    let mut counts = VariantCounts::default();
    for Dataset { model, people, .. } in datasets {
        counts += model.count_people(people, variant, &|other| other == variant);
    }
    let divide = |numerator: i32, denominator: i32| {
        (denominator > 0).then(|| format!("{:.9}", f64::from(numerator) / f64::from(denominator)))
    };
    let VariantCounts { carrier_count, called_sample_count, unlisted_sample_count, off_target_carrier_count, .. } =
        counts;
    let fields = json!({
        "carrier_count": (carrier_count > 0 || !counts.exists()).then_some(carrier_count),
        "homozygous_count": counts.homozygous_count,
        "sample_count": counts.count_samples(),
        "called_sample_count": called_sample_count,
        "missing_sample_count": counts.missing_sample_count,
        "unlisted_sample_count": unlisted_sample_count,
        "allele_number": counts.allele_number,
        "off_target_carrier_count": off_target_carrier_count,
        "carrier_frequency": divide(
            carrier_count - off_target_carrier_count,
            called_sample_count + unlisted_sample_count - off_target_carrier_count),
        "allele_frequency": divide(
            counts.allele_count - counts.off_target_allele_count,
            counts.allele_number + 2 * unlisted_sample_count - counts.off_target_allele_number),
    });
    (counts.exists(), fields)
}

fn assert_fields(actual: &Value, expected: &Value, context: &str) {
    for (name, expected_value) in expected.as_object().unwrap() {
        let value = &actual[name];
        let value = if value.is_f64() { json!(format!("{:.9}", value.as_f64().unwrap())) } else { value.clone() };
        assert_eq!(value, *expected_value, "{name} of {actual} in {context}");
    }
}

/// Returns the number of rows that start so long before `interval` that their baselines are asked for separately.
async fn check_region(cluster: &TestCluster, datasets: &[Dataset], interval: Interval) -> usize {
    let ids: Vec<_> = datasets.iter().map(|dataset| &dataset.id).collect();
    let fetch_result = |kind: &str, field: &str, target: Value| {
        let pass_only = datasets[0].model.pass_only;
        cluster.fetch_result(
            json!({"kind": kind, "assembly": "test", "datasets": ids, "pass_only": pass_only, field: target}),
        )
    };
    let region = format!("1:{}-{}", interval.start, interval.end);
    let (context, result) = (format!("{region} of {ids:?}"), fetch_result("records", "region", json!(region)).await);
    let mut variants: BTreeSet<_> = datasets.iter().flat_map(|dataset| dataset.model.list_variants()).collect();
    variants.retain(|variant| variant.span().overlaps(interval));
    let (mut rows, mut spelled_variants, mut early_row_count) =
        (result["records"].as_array().unwrap().iter(), Vec::new(), 0);
    for variant in variants {
        let ((exists, expected), Variant { position, reference, alternate, end }) =
            (compute_fields(datasets, &variant), variant);
        if exists {
            let row = rows.next().expect(&context);
            assert_fields(row, &json!({"position": position, "alt": alternate, "end": end}), &context);
            assert_fields(row, &expected, &context);
            early_row_count += usize::from(position + 100 < interval.start);
        }
        if !alternate.starts_with('<') {
            spelled_variants.push((format!("1:{position}:{reference}:{alternate}"), expected));
        }
    }
    assert_eq!(rows.next(), None, "{context}");
    if let Some((text, expected)) = spelled_variants.first() {
        assert_fields(&fetch_result("count", "variant", json!(text)).await, expected, &context);
        let result =
            fetch_result("count", "variants", spelled_variants.iter().map(|entry| json!(entry.0)).collect()).await;
        for (index, (_, expected)) in spelled_variants.iter().enumerate() {
            assert_fields(&result["variants"][index], expected, &context);
        }
    }
    early_row_count
}

#[tokio::test(flavor = "multi_thread")]
async fn counts_entries_and_rows_equal_the_model() {
    let cluster = TestCluster::start().await;
    let (site, mut early_row_count) = (cluster.add_site("site", Behavior::default()).await, 0);
    cluster.add_assembly("test", None).await;
    for seed in 0..std::env::var("FEDVAR_SEED_COUNT").map_or(6, |count| count.parse().unwrap()) {
        let (random, mut datasets) = (&mut ChaCha8Rng::seed_from_u64(seed), Vec::new());
        for (index, form) in (0..).zip([Form::Files, Form::FileSummaries, Form::DatasetSummary]) {
            datasets.push(register_dataset(&cluster, &site, 3 * seed + index, form).await);
        }
        // Later regions come from the cache.
        for index in 0..6 {
            datasets.iter_mut().for_each(|dataset| dataset.model.pass_only = index % 3 == 1);
            let start = random.random_range(1..BASE_COUNT);
            early_row_count +=
                check_region(&cluster, &datasets, Interval::new(start, start + random.random_range(0..40))).await;
        }
    }
    assert!(early_row_count > 0);
    cluster.assert_nodes_are_healthy();
}
