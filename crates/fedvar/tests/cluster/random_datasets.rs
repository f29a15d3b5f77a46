//! Random datasets give the answers of a naive scan, by every path through a worker.

#[path = "../../../fedvar-formats/tests/formats/naive.rs"]
#[allow(dead_code, reason = "shared with the decoder's tests")]
mod naive;
#[path = "../../../fedvar-formats/tests/formats/random_vcf.rs"]
#[allow(dead_code, reason = "shared with the decoder's tests")]
mod random_vcf;

use std::collections::BTreeSet;
use std::fs;

use fedvar_api::admin::{DatasetFile, DatasetRequest};
use fedvar_cluster::ClusterOptions;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::haplotype::{Allele, CompositeSearch, RegionTarget, Target};
use fedvar_genome::interval::Interval;
use fedvar_genome::matching::VariantMatcher;
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_genome::variant::Variant;
use fedvar_protocol::task::Selection;
use fedvar_site::Behavior;
use futures::future::join_all;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use self::naive::{NaiveScan, NaiveVariant};
use self::random_vcf::{CONTIG_NAMES, generate_sequence, generate_vcf};
use crate::harness::{EXECUTABLE, TestCluster, TestSite, run_script};
use crate::worker_cache::sum_worker_metric;

const REUSE_METRICS: [&str; 4] = [
    "row_hits",
    "windows_total{source=\"cache\"",
    "shards_total{source=\"cache\"",
    "shards_total{source=\"shared_job\"",
];
/// A region of most of a contig is a scan.
const BASE_COUNT: usize = 3 << 20;
const SHARD_SHIFT: u32 = 17;
const SAMPLE_POOL_SIZE: u32 = 40;

const ENCODING_SCRIPTS: [&str; 4] = [
    r#"bgzip -c input > "$0"; tabix -p vcf "$0""#,
    r#"bgzip -c input > "$0"; tabix -C -m 7 -p vcf "$0""#,
    r#"bcftools view -Ob -o "$0" input; bcftools index "$0""#,
    r#"bcftools view -Ob -o "$0" input; bcftools index -m 9 "$0""#,
];

/// IDs of this length make a file of 9.6 MB, which exceeds every size at which a file is treated differently.
const LARGE_FILE_ID_LENGTH: usize = 40_000;

/// Writes `text` in uncompressed blocks, with an index that stores each record as the single base POS.
fn write_with_short_spans(site: &TestSite, path: &str, text: &str, id_length: usize) {
    let (mut stored_text, mut indexed_text) = (String::new(), String::new());
    for line in text.split_inclusive('\n') {
        let mut columns: Vec<_> = line.split('\t').map(String::from).collect();
        let mut indexed_columns = columns.clone();
        if !line.starts_with('#') {
            columns[2] = "x".repeat(id_length);
            indexed_columns[2] = "x".repeat(id_length + columns[3].len() - 1);
            indexed_columns[3].truncate(1);
            indexed_columns[7] = columns[7].replace("END=", "XXX=").replace("SVLEN=", "XXXXX=");
        }
        stored_text += &columns.join("\t");
        indexed_text += &indexed_columns.join("\t");
    }
    fs::write(site.directory.join("input"), stored_text).unwrap();
    fs::write(site.directory.join("indexed"), indexed_text).unwrap();
    run_script(&site.directory, r#"bgzip -l 0 -c indexed > "$0"; tabix -p vcf "$0"; bgzip -l 0 -c input > "$0""#, path);
}

struct RandomDataset<'a> {
    sequence: &'a Vec<u8>,
    id: String,
    loci: Vec<usize>,
    person_count: usize,
    /// By `pass_only`.
    scans: [NaiveScan; 2],
}

/// Writes and registers files that overlap, share some samples, and have records at window and shard edges.
async fn create_dataset<'a>(
    cluster: &TestCluster,
    site: &TestSite,
    sequence: &'a Vec<u8>,
    seed: u64,
) -> RandomDataset<'a> {
    let (random, id) = (&mut ChaCha8Rng::seed_from_u64(seed), format!("dataset{seed}"));
    let mut loci: Vec<usize> = (0..40)
        .map(|_| {
            let shift = *[SHARD_SHIFT, SHARD_SHIFT - 3].choose(random).unwrap();
            (random.random_range(1..BASE_COUNT >> shift) << shift) + random.random_range(0..12) - 8
        })
        .collect();
    loci.sort_unstable();
    let (mut scans, mut files, mut people) = (<[NaiveScan; 2]>::default(), Vec::new(), BTreeSet::new());
    let summary_probability = [0.0, 0.0, 0.5, 1.0][seed as usize % 4];
    for file_index in 0..random.random_range(1..=4) {
        let mut sample_numbers: Vec<u32> = (0..SAMPLE_POOL_SIZE).collect();
        sample_numbers.shuffle(random);
        sample_numbers.truncate(*[0, 3, 25, 25, 40].choose(random).unwrap());
        let file_loci = if file_index == 0 { &loci[..] } else { &loci[random.random_range(0..30)..][..10] };
        let mut text = generate_vcf(random, sequence, file_loci, sample_numbers.len(), 120);
        for (column, number) in sample_numbers.iter().enumerate() {
            text = text.replacen(&format!("\tsample {column}"), &format!("\tperson{number}"), 1);
        }
        for (scan, pass_only) in scans.iter_mut().zip([false, true]) {
            scan.add_file(&text, &sample_numbers, Some(sequence), pass_only);
        }
        people.extend(sample_numbers);
        let path = format!("{id}-{file_index}");
        let script = ENCODING_SCRIPTS.choose(random).unwrap();
        if seed.is_multiple_of(3) {
            write_with_short_spans(site, &path, &text, if file_index == 0 { LARGE_FILE_ID_LENGTH } else { 1 });
        } else {
            fs::write(site.directory.join("input"), text).unwrap();
            run_script(&site.directory, script, &path);
        }
        let summary_path = random.random_bool(summary_probability).then(|| format!("{path}.fvs"));
        if summary_path.is_some() {
            run_script(&site.directory, &format!(r#""{EXECUTABLE}" summarize "$0" --reference reference.fa"#), &path);
        }
        files.push(DatasetFile { path, summary_path, ..DatasetFile::default() });
    }
    let request = DatasetRequest {
        site: "site".into(),
        assembly: "random".into(),
        files,
        whole_genome: true,
        allow_shared_names: true,
        ..Default::default()
    };
    cluster.client.register_dataset(&id, &request, |_| {}).await.unwrap();
    RandomDataset { sequence, id, loci, person_count: people.len(), scans }
}

/// Returns `exists`, `carrier_count` and `allele_count` of the union of `variants`.
fn compute_totals<'a>(variants: impl Iterator<Item = &'a NaiveVariant> + Clone, lacks_genotypes: bool) -> Value {
    let counts = variants.clone().fold(NaiveVariant::default(), NaiveVariant::merge).compute_counts();
    let allele_count: i32 = variants.map(|variant| variant.compute_counts().allele_count).sum();
    match counts.carrier_count {
        0 if counts.exists() => json!([true, null, null]),
        0 if lacks_genotypes => json!([null, 0, 0]),
        carrier_count => json!([counts.exists(), carrier_count, allele_count]),
    }
}

fn extract_totals(result: &Value) -> Value {
    json!([result["exists"], result["carrier_count"], result["allele_count"]])
}

/// Returns whether `result` names related variants, and the variants near `interval` can form a composite that is related
/// to `target`. Who carries it has its own tests.
fn has_composite(
    (result, pass_only): (&Value, bool),
    target: Target<'_>,
    scan: &NaiveScan,
    contig: &str,
    interval: Interval,
    dataset: &RandomDataset<'_>,
) -> bool {
    let variants = scan.select_variants(contig, Selection::overlapping(interval.extend_left(50).extend_right(50)));
    let variants = variants.filter(|(_, variant)| variant.compute_counts().exists());
    let alleles = variants.filter_map(|(key, _)| Allele::new(key, Some(dataset.sequence)));
    let is_named = |reason: &Value| reason == "related_variants" || pass_only && reason == "filtered";
    result["verdict_reasons"].as_array().is_some_and(|reasons| reasons.iter().any(is_named))
        && CompositeSearch::new(target, &Vec::from_iter(alleles), Some(dataset.sequence)).may_find_alleles()
}

/// Returns whether somebody has the ALT `*` in `interval`, and no record that removes its base, whatever its FILTER.
fn has_unexplained_asterisk(dataset: &RandomDataset<'_>, contig: &str, interval: Interval) -> bool {
    dataset.scans[0].asterisks.iter().any(|(other_contig, position, carriers)| {
        let base = Interval::new(*position, *position);
        let is_deletion = |key: &Variant| match classify_allele(&key.alternate) {
            AlleleKind::Sequence => key.reference.len() > 1,
            _ => key.alternate == "<DEL>",
        };
        let is_explained = |person: &u32| {
            let mut variants = dataset.scans[0].select_variants(contig, Selection::overlapping(base));
            variants.any(|(key, variant)| is_deletion(key) && variant.list_carriers().any(|other| other == *person))
        };
        other_contig == contig && interval.contains(base) && !carriers.iter().all(is_explained)
    })
}

/// Sends every kind of query on `interval`.
async fn check_region(
    cluster: &TestCluster,
    dataset: &RandomDataset<'_>,
    contig: &str,
    interval: Interval,
    pass_only: bool,
) {
    // A miss is absent only if it is absent among all calls.
    let (scan, full_scan) = (&dataset.scans[usize::from(pass_only)], &dataset.scans[0]);
    let variants: Vec<_> = scan.select_variants(contig, Selection { interval, min_position: 0 }).collect();
    let region = format!("{contig}:{}-{}", interval.start, interval.end);
    let create_request = |kind: &str, field: &str, target: Value| json!({"kind": kind, "assembly": "random", "datasets": [dataset.id], "pass_only": pass_only, field: target});
    let [exists, count, records] =
        ["exists", "count", "records"].map(|kind| create_request(kind, "region", json!(region)));
    let (exists_result, count_result, document) =
        tokio::join!(cluster.fetch_result(exists), cluster.fetch_result(count.clone()), cluster.run_query(records));
    let is_uncalled = |position| scan.find_position_calls(contig, position).is_uncalled(dataset.person_count);
    let lacks_genotypes = (interval.start..=interval.end).all(is_uncalled);
    let list_possible_alleles = |interval: Interval| {
        let entries =
            full_scan.possible_intervals.iter().filter(move |entry| entry.0 == contig && entry.1.overlaps(interval));
        entries.map(|entry| entry.2.as_str())
    };
    let is_possible =
        list_possible_alleles(interval).next().is_some() || has_unexplained_asterisk(dataset, contig, interval);
    let target = Target::Region(RegionTarget::unfiltered(interval));
    let mut all_variants = full_scan.select_variants(contig, Selection { interval, min_position: 0 });
    let is_inconclusive = lacks_genotypes
        || is_possible
        || all_variants.any(|(_, variant)| variant.compute_counts().exists())
        || has_composite((&count_result, pass_only), target, full_scan, contig, interval, dataset);
    let expected_totals = compute_totals(variants.iter().map(|(_, variant)| *variant), is_inconclusive);
    assert_eq!(extract_totals(&count_result), expected_totals, "{count}");
    assert_eq!(exists_result["exists"], expected_totals[0], "{count}");

    let rows = cluster.client.fetch_all_records(&document.unwrap()).await.unwrap();
    let rows = rows.iter().map(|row| {
        let counts = [row.carrier_count, row.homozygous_count, row.filtered_carrier_count, Some(row.allele_number)];
        (row.position, row.reference.as_str(), row.alternate.as_str(), row.end, counts)
    });
    let existing_variants = variants
        .iter()
        .map(|(key, variant)| {
            (
                key,
                (*variant)
                    .clone()
                    .add_base_calls(&scan.find_base_calls(contig, key, Some(dataset.sequence)))
                    .compute_counts(),
            )
        })
        .filter(|(_, counts)| counts.exists());
    let expected_rows = existing_variants.map(|(key, counts)| {
        // Without a carrier, the row has only records without genotypes.
        let mask_count = |count: i32| (counts.carrier_count > 0 || count > 0).then_some(count as u64);
        let [carrier_count, homozygous_count, filtered_count] =
            [counts.carrier_count, counts.homozygous_count, counts.filtered_carrier_count].map(mask_count);
        let counts = [carrier_count, homozygous_count, filtered_count, Some(counts.allele_number as u64)];
        (key.position, key.reference.as_str(), key.alternate.as_str(), key.end, counts)
    });
    assert_eq!(rows.collect::<Vec<_>>(), expected_rows.collect::<Vec<_>>(), "{count}");

    let is_sequence = |(key, _): &&(&Variant, _)| classify_allele(&key.alternate) == AlleleKind::Sequence;
    let panel: Vec<_> = variants.iter().filter(is_sequence).step_by(variants.len() / 30 + 1).collect();
    if panel.is_empty() {
        return;
    }
    let texts = panel.iter().map(|(key, _)| format!("{contig}:{}:{}:{}", key.position, key.reference, key.alternate));
    let result = cluster.fetch_result(create_request("count", "variants", texts.collect())).await;
    for (index, &&(key, variant)) in panel.iter().enumerate() {
        let result = &result["variants"][index];
        let contig_key = ContigKey::new(contig);
        let matcher = VariantMatcher::new(&contig_key, key, None, Some(dataset.sequence));
        let is_related = |(other, variant): (&Variant, &NaiveVariant)| {
            matcher.relate(&contig_key, other, Default::default()).is_some() && variant.compute_counts().exists()
        };
        let bases = fedvar_genome::ambiguity::compute_affected_bases(key, Some(dataset.sequence));
        let (reference_length, alternate_length) = (key.reference.len(), key.alternate.len());
        let is_insertion = reference_length == 1 && key.alternate.starts_with(&*key.reference);
        let may_delete_base = reference_length != alternate_length && !is_insertion;
        let is_possible = list_possible_alleles(bases).any(|allele| allele == "<NON_REF>")
            || may_delete_base && has_unexplained_asterisk(dataset, contig, bases);
        let has_failing_hit = variant.compute_counts().filtered_carrier_count > 0 || variant.has_any_uncounted_evidence;
        let is_inconclusive = is_possible
            || has_failing_hit
            || scan.lacks_witness(contig, key, dataset.sequence, dataset.person_count)
            || full_scan.select_variants(contig, Selection::overlapping(Interval::WHOLE_CONTIG)).any(is_related)
            || matcher.get_query_allele().is_some_and(|query| {
                has_composite((result, pass_only), Target::Variant(query), full_scan, contig, key.span(), dataset)
            });
        assert_eq!(
            extract_totals(result),
            compute_totals([variant].into_iter(), is_inconclusive),
            "{key:?} in {count}: {result}, with is_possible {is_possible} and has_failing_hit {has_failing_hit}"
        );
        if !variant.compute_counts().exists() {
            let overlapping_variants =
                scan.contigs[contig].iter().filter(|(other, _)| other.span().overlaps(key.span()));
            let overlap_count = overlapping_variants.filter(|(_, variant)| variant.compute_counts().exists()).count();
            assert_eq!(result["overlapping_variant_count"], overlap_count, "{key:?} in {count}");
        }
    }
}

fn draw_interval(random: &mut ChaCha8Rng, loci: &[usize]) -> Interval {
    let first_index = random.random_range(0..loci.len());
    let (first_index, last_index) = match random.random_range(0..10) {
        0 => return Interval::new(1, BASE_COUNT as u64),
        1 | 2 => (random.random_range(0..3), loci.len() - random.random_range(1..4)),
        3 | 4 => (first_index, random.random_range(first_index..loci.len())),
        _ => (first_index, first_index),
    };
    let [left, right] = [first_index, last_index].map(|index| (loci[index] + random.random_range(0..30) - 10) as u64);
    Interval::new(left.min(right), left.max(right))
}

async fn check_seeds(seeds: std::ops::Range<u64>, cache_mib: f64, tuning: &[&str]) -> TestCluster {
    let common_tuning = [format!("worker.max_shard_shift={SHARD_SHIFT}"), "query.negligible_plan_kib=0".into()];
    let tuning = tuning.iter().map(|&assignment| assignment.into()).chain(common_tuning).collect();
    let options = ClusterOptions { cache_mib: Some(cache_mib), tuning, ..ClusterOptions::default() };
    let cluster = TestCluster::start_with_options(options).await;
    let site =
        cluster.add_site("site", Behavior { latency_median_ms: 1.0, latency_p99_ms: 5.0, ..Behavior::default() }).await;
    let sequence = generate_sequence(&mut ChaCha8Rng::seed_from_u64(seeds.start), BASE_COUNT + 100);
    let reference_path = site.directory.join("reference.fa");
    let records = CONTIG_NAMES.map(|name| [format!(">{name}\n").as_bytes(), &sequence, b"\n"].concat());
    fs::write(&reference_path, records.concat()).unwrap();
    let (length, mut offset) = (sequence.len(), 0);
    let index_lines = CONTIG_NAMES.map(|name| {
        offset += name.len() + length + 3;
        format!("{name}\t{length}\t{}\t{length}\t{}\n", offset - length - 1, length + 1)
    });
    fs::write(site.directory.join("reference.fa.fai"), index_lines.concat()).unwrap();
    cluster.add_assembly("random", Some(&reference_path)).await;
    for seed in seeds {
        let dataset = create_dataset(&cluster, &site, &sequence, seed).await;
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut draw_query =
            |_| (*CONTIG_NAMES.choose(random).unwrap(), draw_interval(random, &dataset.loci), random.random_bool(0.2));
        let queries: Vec<_> = (0..12).map(&mut draw_query).collect();
        // The first round bypasses the cache, the second fills it, and the third reads it.
        for _ in 0..3 {
            let checks = queries
                .iter()
                .map(|&(contig, interval, pass_only)| check_region(&cluster, &dataset, contig, interval, pass_only));
            join_all(checks).await;
        }
    }
    cluster.assert_nodes_are_healthy();
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_and_shared_answers_equal_a_naive_scan() {
    let cluster = check_seeds(0..12, 64.0, &[]).await;
    for series in REUSE_METRICS {
        assert!(sum_worker_metric(&cluster, series).await > 0, "{series} was not exercised");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn small_reads_with_a_tiny_cache_equal_a_naive_scan() {
    let tuning = ["worker.chunk_size_kib=1.7", "worker.merges_ranges=false", "query.run_size_kib=1"];
    check_seeds(12..16, 0.05, &tuning).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_without_caches_sharing_and_reserved_threads_equal_a_naive_scan() {
    let tuning = [
        "worker.caches_windows=false",
        "worker.caches_shard_totals=false",
        "worker.caches_shard_rows=false",
        "worker.shares_scans=false",
        "worker.interpolates_range_end=false",
        "worker.reserves_decode_threads=false",
        "worker.reserves_network_threads=false",
    ];
    let cluster = check_seeds(0..12, 64.0, &tuning).await;
    for series in REUSE_METRICS {
        assert_eq!(sum_worker_metric(&cluster, series).await, 0, "{series}");
    }
}
