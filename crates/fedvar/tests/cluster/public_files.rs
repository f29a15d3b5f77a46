//! Real files, through the HTTP API, against a full scan by an independent reader.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use fedvar_site::Behavior;
use serde_json::{Value, json};

use crate::full_scan::{ScannedVariant, VariantKey, scan_vcf};
use crate::harness::{TestCluster, TestSite, get_repository_path, list_directory, run_script};

/// The number of variants of each contig that get a variant query and region queries at their edges.
const SAMPLED_VARIANT_COUNT: usize = 6;
/// The number of evenly spaced SNVs that are queried in each file, for the share of inconclusive verdicts.
const PROBE_COUNT: u64 = 500;

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs ../shared/data/public; scripts/test runs it if that exists"]
async fn public_files_equal_a_full_scan() {
    let public_directory = get_repository_path("../shared/data/public");
    let cluster = TestCluster::start().await;
    let site = cluster.add_site("site", Behavior::default()).await;
    let (mut file_count, mut dataset_count, mut row_count) = (0, 0, 0);
    for path in list_directory(&public_directory).iter().flat_map(|project| list_directory(project)) {
        let script = match path.extension().and_then(|extension| extension.to_str()) {
            Some("vcf") => r#"cat "$0""#,
            Some("gz" | "bgz") => r#"gzip -dc "$0""#,
            Some("bcf") => r#"bcftools view "$0""#,
            _ => continue,
        };
        let text = run_script(&site.directory, script, path.to_str().unwrap());
        let contigs = scan_vcf(&String::from_utf8_lossy(&text));
        file_count += 1;
        for (copy_index, id) in copy_to_site(&site, &path, &format!("file{file_count}")).into_iter().enumerate() {
            println!("{id}: {}", path.display());
            cluster.add_assembly(&id, None).await;
            cluster.add_dataset(&id, "site", &id, &[&id]).await.unwrap();
            dataset_count += 1;
            for (contig, variants) in &contigs {
                row_count += check_contig(&cluster, &id, contig, variants).await;
            }
            if copy_index == 0 {
                println!(
                    "verdicts of {}: {:?}",
                    path.file_name().unwrap().display(),
                    count_verdicts(&cluster, &id, &contigs).await
                );
            }
        }
    }
    println!("{file_count} files, {dataset_count} datasets, {row_count} rows");
    assert!(file_count >= 40 && row_count > 100_000);
    cluster.assert_nodes_are_healthy();
}

/// Copies the file once for each of its indexes, or indexes it with htslib. Returns the names of the copies.
fn copy_to_site(site: &TestSite, path: &Path, prefix: &str) -> Vec<String> {
    let mut names = Vec::new();
    for extension in ["tbi", "csi"].into_iter().filter(|extension| path.with_added_extension(extension).exists()) {
        let name = format!("{prefix}-{extension}");
        fs::copy(path, site.directory.join(&name)).unwrap();
        fs::copy(path.with_added_extension(extension), site.directory.join(format!("{name}.{extension}"))).unwrap();
        names.push(name);
    }
    if names.is_empty() {
        if path.extension().unwrap() == "bcf" {
            fs::copy(path, site.directory.join(prefix)).unwrap();
            run_script(&site.directory, r#"bcftools index "$0""#, prefix);
        } else {
            site.write_file(prefix, fs::read(path).unwrap(), "vcf.gz+csi");
        }
        names.push(prefix.into());
    }
    names
}

/// Counts the verdicts, by their first reason, of SNVs between the first and the last variant of the largest contig.
async fn count_verdicts(
    cluster: &TestCluster,
    assembly: &str,
    contigs: &BTreeMap<String, BTreeMap<VariantKey, ScannedVariant>>,
) -> BTreeMap<String, u32> {
    let mut counts = BTreeMap::new();
    let Some((contig, variants)) = contigs.iter().max_by_key(|(_, variants)| variants.len()) else { return counts };
    let Some((first, last)) = variants.keys().next().zip(variants.keys().last()) else { return counts };
    let positions: BTreeSet<_> =
        (0..PROBE_COUNT).map(|index| (first.0 + (last.0 - first.0) * index / PROBE_COUNT).max(1)).collect();
    let texts: Vec<_> = positions.iter().map(|position| format!("{contig}:{position}:A:C")).collect();
    let result = cluster.fetch_result(json!({"kind": "exists", "assembly": assembly, "variants": texts})).await;
    for (&position, entry) in positions.iter().zip(result["variants"].as_array().unwrap()) {
        let exists = variants.get(&(position, "A".into(), "C".into(), position)).is_some_and(ScannedVariant::exists);
        assert_eq!(entry["verdict"] == "present", exists, "{entry}");
        let outcome = entry["verdict_reasons"][0].as_str().or(entry["verdict"].as_str()).unwrap();
        *counts.entry(outcome.to_owned()).or_default() += 1;
    }
    counts
}

/// Returns the expected `exists`, `carrier_count` and `allele_count` of the union of `variants`.
fn compute_counts<'a>(variants: impl Iterator<Item = &'a ScannedVariant> + Clone) -> Value {
    let carriers: BTreeSet<_> = variants.clone().flat_map(ScannedVariant::iter_carriers).collect();
    let allele_count: u64 = variants.clone().map(ScannedVariant::count_alleles).sum();
    match { variants }.any(ScannedVariant::exists) {
        true if carriers.is_empty() => json!([true, null, null]),
        exists => json!([exists, carriers.len(), allele_count]),
    }
}

/// Returns the number of rows.
async fn check_contig(
    cluster: &TestCluster,
    assembly: &str,
    contig: &str,
    variants: &BTreeMap<VariantKey, ScannedVariant>,
) -> usize {
    let document = cluster.run_query(json!({"kind": "records", "assembly": assembly, "region": contig})).await.unwrap();
    assert_eq!(json!(document.state), "complete", "{document:?}");
    let rows = cluster.client.fetch_all_records(&document).await.unwrap();
    let existing_variants: Vec<_> = variants.iter().filter(|(_, variant)| variant.exists()).collect();
    for (row, &(key, variant)) in rows.iter().zip(&existing_variants) {
        assert_eq!(&(row.position, row.reference.to_string(), row.alternate.to_string(), row.end), key, "{contig}");
        assert_eq!(
            json!([true, row.carrier_count, row.allele_count]),
            compute_counts([variant].into_iter()),
            "{row:?}"
        );
        assert_eq!(row.homozygous_count as usize, variant.calls.values().filter(|call| call.1).count(), "{row:?}");
        assert_eq!(row.called_sample_count as usize, variant.calls.len(), "{row:?}");
    }
    assert_eq!(rows.len(), existing_variants.len(), "{contig}");
    assert_eq!(document.result.unwrap().variant_count, Some(rows.len() as u64));

    let check_counts = async |field: &str, target: String, is_selected: &dyn Fn(&VariantKey) -> bool| {
        let result = cluster.fetch_result(json!({"kind": "count", "assembly": assembly, field: target})).await;
        let expected = compute_counts(variants.iter().filter(|(key, _)| is_selected(key)).map(|(_, variant)| variant));
        assert_eq!(
            json!([result["verdict"] == "present", result["carrier_count"], result["allele_count"]]),
            expected,
            "{target}"
        );
    };
    check_counts("region", contig.into(), &|_| true).await;
    for (position, reference, alternate, end) in variants.keys().step_by(variants.len() / SAMPLED_VARIANT_COUNT + 1) {
        let is_same_variant = |key: &VariantKey| (&key.0, &key.1, &key.2) == (position, reference, alternate);
        check_counts("variant", format!("{contig}:{position}:{reference}:{alternate}"), &is_same_variant).await;
        for (first, last) in [(*end, *end), (end + 1, end + 20_000), (position.saturating_sub(500), *position)] {
            let (first, last) = (first.max(1), last.max(1));
            check_counts("region", format!("{contig}:{first}-{last}"), &|key| key.0 <= last && key.3 >= first).await;
        }
    }
    rows.len()
}
