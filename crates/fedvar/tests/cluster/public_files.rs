//! Real files, through the HTTP API, against a full scan by an independent reader.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use fedvar_genome::contig::ContigKey;
use fedvar_genome::haplotype::{Allele, CarriedAllele, CompositeSearch, Owner, Target};
use fedvar_genome::matching::{Relation, VariantMatcher};
use fedvar_genome::possible_interval::MAX_OPEN_LENGTH;
use fedvar_genome::variant::Variant;
use fedvar_site::Behavior;
use serde_json::{Value, json};

use crate::full_scan::{ScannedVariant, VariantKey, scan_vcf};
use crate::harness::{TestCluster, TestSite, get_repository_path, list_directory, run_script};
use crate::scanned_coverage::{ScannedCoverage, is_structural};

/// The number of variants of each contig that get a variant query and region queries at their edges.
const SAMPLED_VARIANT_COUNT: usize = 6;
/// The number of evenly spaced SNVs that are queried in each file, for the share of inconclusive verdicts.
const PROBE_COUNT: u64 = 500;
const BUILDS: [&str; 2] = ["GRCh37", "GRCh38"];

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs ../shared/data/public; scripts/test runs it if that exists"]
async fn public_files_equal_a_full_scan() {
    let public_directory = get_repository_path("../shared/data/public");
    let cluster = TestCluster::start().await;
    let site = cluster.add_site("site", Behavior::default()).await;
    for build in BUILDS {
        cluster.add_assembly(build, None).await;
    }
    let (mut file_count, mut dataset_count, mut row_count) = (0, 0, 0);
    for path in list_directory(&public_directory).iter().flat_map(|project| list_directory(project)) {
        let script = match path.extension().and_then(|extension| extension.to_str()) {
            Some("vcf") => r#"cat "$0""#,
            Some("gz" | "bgz") => r#"gzip -dc "$0""#,
            Some("bcf") => r#"bcftools view "$0""#,
            _ => continue,
        };
        let text = run_script(&site.directory, script, path.to_str().unwrap());
        let text = String::from_utf8_lossy(&text);
        let (contigs, coverage) = (scan_vcf(&text), ScannedCoverage::parse(&text));
        file_count += 1;
        for (copy_index, id) in copy_to_site(&site, &path, &format!("file{file_count}")).into_iter().enumerate() {
            println!("{id}: {}", path.display());
            cluster.add_assembly(&id, None).await;
            cluster.add_dataset(&id, "site", &id, &[&id]).await.unwrap();
            dataset_count += 1;
            for (contig, variants) in &contigs {
                let build = find_required_build(&cluster, &id, contig).await;
                if let Some(build) = build {
                    cluster.add_dataset(&id, "site", build, &[&id]).await.unwrap();
                }
                row_count += check_contig(&cluster, build.unwrap_or(&id), contig, variants, &coverage).await;
                if build.is_some() {
                    cluster.add_dataset(&id, "site", &id, &[&id]).await.unwrap();
                }
            }
            if copy_index == 0 {
                println!(
                    "verdicts of {}: {:?}",
                    path.file_name().unwrap().display(),
                    count_verdicts(&cluster, &id, &contigs, &coverage).await
                );
            }
        }
    }
    println!("{file_count} files, {dataset_count} datasets, {row_count} rows");
    assert!(file_count >= 40 && row_count > 100_000);
    cluster.assert_nodes_are_healthy();
}

/// Returns the assembly that a refusal of `contig` names. Only a human build's own ID has pseudoautosomal regions.
async fn find_required_build(cluster: &TestCluster, assembly: &str, contig: &str) -> Option<&'static str> {
    let error = cluster.run_query(json!({"kind": "exists", "assembly": assembly, "region": contig})).await.err()?;
    assert!(matches!(ContigKey::new(contig).as_str(), "X" | "Y"), "{error}");
    Some(BUILDS.into_iter().find(|build| error.to_string().contains(build)).unwrap_or_else(|| panic!("{error}")))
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
    coverage: &ScannedCoverage,
) -> BTreeMap<String, u32> {
    let mut counts = BTreeMap::new();
    let Some((contig, variants)) = contigs.iter().max_by_key(|(_, variants)| variants.len()) else { return counts };
    let Some((first, last)) = variants.keys().next().zip(variants.keys().last()) else { return counts };
    let positions: BTreeSet<_> =
        (0..PROBE_COUNT).map(|index| (first.0 + (last.0 - first.0) * index / PROBE_COUNT).max(1)).collect();
    let texts: Vec<_> = positions.iter().map(|position| format!("{contig}:{position}:A:C")).collect();
    let result = cluster.fetch_result(json!({"kind": "exists", "assembly": assembly, "variants": texts})).await;
    for (&position, entry) in positions.iter().zip(result["variants"].as_array().unwrap()) {
        let key = (position, "A".into(), "C".into(), position);
        let has_hit = variants.get(&key).is_some_and(ScannedVariant::exists);
        let mut reasons = list_reasons(contig, &key, variants, coverage);
        if !has_hit && !reasons.contains(&"related_variants") && has_long_run(&key, variants) {
            reasons.push("related_variants");
        }
        assert_verdict(entry, has_hit, reasons);
        let outcome = entry["verdict_reasons"][0].as_str().or(entry["verdict"].as_str()).unwrap();
        *counts.entry(outcome.to_owned()).or_default() += 1;
    }
    counts
}

/// Returns why the variant `key` is inconclusive if it has no hit. The rules for related variants have their own tests.
fn list_reasons(
    contig: &str,
    key: &VariantKey,
    variants: &BTreeMap<VariantKey, ScannedVariant>,
    coverage: &ScannedCoverage,
) -> Vec<&'static str> {
    let create_variant = |key: &VariantKey| Variant {
        position: key.0,
        reference: (&key.1).into(),
        alternate: (&key.2).into(),
        end: key.3,
    };
    let (contig_key, query) =
        (ContigKey::new(contig), Variant { end: key.0 + key.1.len() as u64 - 1, ..create_variant(key) });
    let matcher = VariantMatcher::new(&contig_key, &query, None, None);
    let nearby_variants = variants.iter().filter(|(other, _)| other.0 <= query.end + 100 && other.3 + 100 >= key.0);
    let deletes_query = |(other, _): &(&VariantKey, _)| {
        other.2.len() == 1 && other.1.starts_with(&other.2) && other.0 < key.0 && query.end <= other.3
    };
    let deleting_calls = nearby_variants.clone().filter(deletes_query).flat_map(|(_, variant)| &variant.calls);
    let deleted_people: BTreeSet<_> = deleting_calls.filter(|(_, call)| call.1).map(|(person, _)| person).collect();
    let is_deleted_in_everybody = !deleted_people.is_empty() && deleted_people.len() == coverage.sample_count;
    let has_related_variant = { nearby_variants }.any(|(other, variant)| {
        let relation = matcher.relate(&contig_key, &create_variant(other), Default::default());
        relation.is_some() && variant.exists() || relation == Some(Relation::Exchanged) && variant.is_listed
    });
    let has_genotypes = match variants.get(key).filter(|variant| variant.is_listed) {
        Some(variant) => !variant.calls.is_empty(),
        None => !is_deleted_in_everybody && coverage.has_genotypes(contig, (key.0, query.end), is_structural(key)),
    };
    (!has_genotypes)
        .then_some("no_genotypes")
        .into_iter()
        .chain(has_related_variant.then_some("related_variants"))
        .collect()
}

/// Returns whether somebody has a run of over eight variants that can be related to `key`. No naive model equals the
/// graph that decides that, so this uses the service's own search.
fn has_long_run(key: &VariantKey, variants: &BTreeMap<VariantKey, ScannedVariant>) -> bool {
    let create_variant = |key: &VariantKey| Variant {
        position: key.0,
        reference: (&key.1).into(),
        alternate: (&key.2).into(),
        end: key.3,
    };
    let query = create_variant(key);
    let neighborhood = VariantMatcher::new(&ContigKey::new("1"), &query, None, None).get_neighborhood();
    let (mut alleles, mut members_by_person) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (key, variant) in
        variants.iter().filter(|(key, _)| !is_structural(key) && create_variant(key).span().overlaps(neighborhood))
    {
        let Some(allele) = Allele::new(&create_variant(key), None) else { continue };
        for person in variant.iter_carriers() {
            members_by_person
                .entry(person)
                .or_default()
                .push(CarriedAllele { allele_index: alleles.len(), phase: None });
        }
        alleles.push(allele);
    }
    let query = Allele::new(&query, None).unwrap();
    let mut search = CompositeSearch::new(Target::Variant(&query), &alleles, None);
    members_by_person.into_values().for_each(|members| drop(search.find_related_alleles(members, Owner::Person)));
    search.has_reached_bound()
}

fn assert_verdict(result: &Value, has_hit: bool, mut reasons: Vec<&str>) {
    // The scan relates only single variants. `test_true_haplotypes.py` checks composites of several.
    let is_small = |related: &Value| {
        let fields: Vec<_> = related["variant"].as_str().unwrap().split(':').collect();
        fields.len() == 4 && !is_structural(&(0, fields[2].into(), fields[3].into(), 0))
    };
    let variants = result["related_variants"].as_array();
    let lists_composite = variants.is_some_and(|variants| variants.len() > 1 && variants.iter().all(is_small));
    reasons.extend((lists_composite && !reasons.contains(&"related_variants")).then_some("related_variants"));
    let expected = match (has_hit, reasons.is_empty()) {
        (true, _) => json!(["present", null]),
        (false, true) => json!(["absent", null]),
        (false, false) => json!(["inconclusive", reasons]),
    };
    assert_eq!(json!([result["verdict"], result["verdict_reasons"]]), expected, "{result}");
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
    coverage: &ScannedCoverage,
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
        assert_eq!(
            row.homozygous_count,
            row.carrier_count.map(|_| variant.calls.values().filter(|call| call.1).count() as u64),
            "{row:?}"
        );
        assert_eq!(row.called_sample_count as usize, variant.calls.len(), "{row:?}");
    }
    assert_eq!(rows.len(), existing_variants.len(), "{contig}");
    assert_eq!(document.result.unwrap().variant_count, Some(rows.len() as u64));

    let check_counts = async |field: &str,
                              (target, bounds): (String, (u64, u64)),
                              is_selected: &dyn Fn(&VariantKey) -> bool,
                              reasons| {
        println!("{target}");
        let result = cluster.fetch_result(json!({"kind": "count", "assembly": assembly, field: target})).await;
        let expected = compute_counts(variants.iter().filter(|(key, _)| is_selected(key)).map(|(_, variant)| variant));
        assert_eq!(
            json!([result["verdict"] == "present", result["carrier_count"], result["allele_count"]]),
            expected,
            "{target}"
        );
        // The scan does not tell who may carry a possible interval, which has its own tests.
        let has_open_allele = variants.iter().any(|(key, variant)| {
            let is_open = key.2.starts_with('<') && !key.2.starts_with("<INS") && key.3 < key.0 + key.1.len() as u64;
            is_open && variant.exists() && key.0 <= bounds.1 && key.0 + MAX_OPEN_LENGTH >= bounds.0
        });
        let is_possible = coverage.has_possible_interval(contig, bounds)
            && result["verdict_reasons"] == json!(["related_variants"])
            || field == "region" && has_open_allele;
        assert_verdict(&result, expected[0] == true, if is_possible { vec!["related_variants"] } else { reasons });
    };
    let list_region_reasons = |first, last| {
        let is_junction = |(key, variant): (&VariantKey, &ScannedVariant)| {
            let mate = key.2.split(['[', ']']).nth(1).and_then(|mate| mate.rsplit_once(':'));
            let end = mate.filter(|mate| mate.0 == contig).and_then(|mate| mate.1.parse::<u64>().ok());
            end.is_some_and(|end| end > key.3 + 1 && end >= first) && key.0 <= last && variant.exists()
        };
        if variants.iter().any(is_junction) {
            return vec!["related_variants"];
        }
        let is_called = |(key, variant): (&VariantKey, &ScannedVariant)| {
            key.0 <= last && key.3 >= first && !variant.calls.is_empty() && !is_structural(key)
        };
        let is_uncalled = |(key, variant): (&VariantKey, &ScannedVariant)| {
            (key.0, key.0) == (first, last) && variant.is_listed && variant.calls.is_empty()
        };
        let has_genotypes = coverage.covers_small_variants() && variants.iter().any(is_called)
            || coverage.has_genotypes(contig, (first, last), false);
        Vec::from_iter((!has_genotypes || variants.iter().any(is_uncalled)).then_some("no_genotypes"))
    };
    check_counts("region", (contig.into(), (1, u64::MAX)), &|_| true, list_region_reasons(1, u64::MAX)).await;
    for key @ (position, reference, alternate, end) in
        variants.keys().step_by(variants.len() / SAMPLED_VARIANT_COUNT + 1)
    {
        let is_same_variant = |key: &VariantKey| (&key.0, &key.1, &key.2) == (position, reference, alternate);
        check_counts(
            "variant",
            (format!("{contig}:{position}:{reference}:{alternate}"), (position.saturating_sub(100), end + 100)),
            &is_same_variant,
            list_reasons(contig, key, variants, coverage),
        )
        .await;
        for (first, last) in [(*end, *end), (end + 1, end + 20_000), (position.saturating_sub(500), *position)] {
            let (first, last) = (first.max(1), last.max(1));
            check_counts(
                "region",
                (format!("{contig}:{first}-{last}"), (first, last)),
                &|key| key.0 <= last && key.3 >= first,
                list_region_reasons(first, last),
            )
            .await;
        }
    }
    rows.len()
}
