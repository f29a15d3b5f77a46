//! Random federations and queries against a full scan, with results repeated, reordered and lost.

use std::collections::{BTreeMap, BTreeSet};

use fedvar_api::query::{QueryState, Row};
use fedvar_evaluate::VariantCounts;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fedvar_protocol::task::{DataFailure, TaskError};
use fedvar_protocol::tuning::QueryTuning;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use crate::cluster::{ANSWER, Cluster, Reaction};
use crate::model::{ModelDataset, Record};

const CONTIGS: [&str; 2] = ["chr2", "chr10"];
/// Three windows of the row merge.
const CONTIG_LENGTH: u64 = 3 * 4096;

fn draw_variant(random: &mut StdRng) -> Variant {
    // Positions cluster at multiples of 64, which are the possible task boundaries.
    let position = 64 * random.random_range(1..CONTIG_LENGTH / 64) + random.random_range(0..2);
    let (reference, alternate, length) = match random.random_range(0..8) {
        0 => ("A", "<DEL>", 300 * random.random_range(1..4)),
        1 => ("ACG", "A", 2),
        2..5 => ("A", "T", 0),
        _ => ("A", "G", 0),
    };
    Variant { position, reference: reference.into(), alternate: alternate.into(), end: position + length }
}

fn draw_dataset(random: &mut StdRng, index: usize) -> ModelDataset {
    let sample_count = random.random_range(1..100);
    let has_genotypes = random.random_bool(0.85);
    // The first dataset covers both contigs, so that no query is refused.
    let contigs = if index == 0 { &CONTIGS[..] } else { &CONTIGS[random.random_range(0..2)..] };
    let mut records = Vec::new();
    for &contig in contigs {
        for _ in 0..random.random_range(1..400) {
            let draw_dosage = |_| if random.random_bool(0.03) { random.random_range(1..=2) } else { 0 };
            let dosages = has_genotypes.then(|| (0..sample_count).map(draw_dosage).collect());
            records.push(Record { contig, variant: draw_variant(random), dosages, left_shift: 0 });
        }
    }
    let mut model = ModelDataset::new(&format!("d{index}"), &format!("s{}", random.random_range(0..3)), records);
    for contig in model.dataset.contigs.values_mut() {
        (contig.shard_shift, contig.is_summarized) = (random.random_range(6..12), random.random_bool(0.2));
        contig.compressed_size = 1 << random.random_range(8..26);
    }
    model
}

/// Scans every record of `models`.
fn compute_rows(models: &[&ModelDataset], is_selected: impl Fn(&Record) -> bool) -> Vec<Row> {
    let mut listings = BTreeMap::<_, Vec<_>>::new();
    for model in models {
        for record in model.records.iter().filter(|record| is_selected(record)) {
            let contig_index = CONTIGS.iter().position(|contig| *contig == record.contig).unwrap();
            listings
                .entry((contig_index, record.variant.clone()))
                .or_default()
                .push((&model.dataset, record.compute_counts()));
        }
    }
    let rows = listings.into_iter().map(|((contig_index, variant), listings)| {
        let contig = CONTIGS[contig_index];
        let sum = |get_count: fn(&VariantCounts) -> i32| {
            listings.iter().map(|(_, counts)| get_count(counts) as u64).sum::<u64>()
        };
        let unlisted = models.iter().map(|model| &model.dataset).filter(|dataset| {
            dataset.contigs.contains_key(&ContigKey::new(contig))
                && listings.iter().all(|(other, _)| other.id != dataset.id)
        });
        let sites: BTreeSet<_> =
            listings.iter().filter(|(_, counts)| counts.exists()).map(|(dataset, _)| &dataset.site).collect();
        let unlisted_sample_count = unlisted.map(|dataset| u64::from(dataset.sample_count)).sum();
        let sample_count = sum(|counts| counts.called_sample_count) + unlisted_sample_count;
        let is_counted = sum(|counts| counts.carrier_count) > 0;
        let divide = |numerator: u64, denominator: u64| {
            Some((is_counted && denominator > 0).then(|| numerator as f64 / denominator as f64))
        };
        let mask_count = |count: u64| (sum(|counts| counts.carrier_count) > 0).then_some(count);
        Row {
            contig: contig.into(),
            position: variant.position,
            end: variant.end,
            reference: variant.reference,
            alternate: variant.alternate,
            carrier_count: Some(sum(|counts| counts.carrier_count)).filter(|&count| count > 0),
            allele_count: Some(sum(|counts| counts.allele_count)).filter(|&count| count > 0),
            homozygous_count: mask_count(sum(|counts| counts.homozygous_count)),
            hemizygous_count: mask_count(0),
            filtered_carrier_count: mask_count(0),
            called_sample_count: sum(|counts| counts.called_sample_count),
            allele_number: sum(|counts| counts.allele_number),
            unlisted_sample_count,
            sample_count: Some(sample_count),
            missing_sample_count: Some(0),
            off_target_carrier_count: Some(mask_count(0)),
            carrier_frequency: divide(sum(|counts| counts.carrier_count), sample_count),
            allele_frequency: divide(sum(|counts| counts.allele_count), 2 * sample_count),
            site_count: sites.len() as u32,
            ..Row::default()
        }
    });
    rows.filter(|row| row.site_count > 0).collect()
}

async fn check_seed(seed: u64) {
    let random = &mut StdRng::seed_from_u64(seed);
    let models: Vec<_> = (0..random.random_range(1..7)).map(|index| draw_dataset(random, index)).collect();
    let tuning = QueryTuning {
        run_size_kib: 1 << random.random_range(0..14),
        row_buffer_kib: [0, 1, 1 << 20][random.random_range(0..3)],
        ..QueryTuning::default()
    };
    let cluster = Cluster::start_with_tuning(models.clone(), tuning).await;
    cluster.workers.lock().disorder = Some(StdRng::seed_from_u64(seed));
    for _ in 0..12 {
        // One site can fail at any task, also after a part of its rows has been merged.
        let (mut remaining_task_count, failing_site) =
            (random.random_range(0..30), format!("s{}", random.random_range(0..6)));
        let reacting_site = failing_site.clone();
        cluster.set_reaction(move |_, site, _| {
            remaining_task_count -= i32::from(site == reacting_site);
            if site == reacting_site && remaining_task_count < 0 {
                Reaction::Fail(TaskError::InvalidData(DataFailure::Panicked))
            } else {
                ANSWER
            }
        });
        let kind = ["exists", "count", "records"][random.random_range(0..3)];
        let mut request = json!({"kind": kind, "limit": random.random_range(0..50), "timeout_s": 3000});
        let draw_region = |_| {
            let start = 64 * random.random_range(1..CONTIG_LENGTH / 64) + random.random_range(0..3);
            let length = [0, 1, 63, 700, 9000][random.random_range(0..5)];
            (CONTIGS[random.random_range(0..2)], Interval::new(start, start + length))
        };
        let regions: Vec<_> = (0..1 + seed % 5).map(draw_region).collect();
        let variants: Vec<_> = (0..20).map(|_| (CONTIGS[random.random_range(0..2)], draw_variant(random))).collect();
        let is_list = random.random_bool(0.25);
        if is_list {
            let format_variant = |(contig, variant): &(_, Variant)| {
                format!("{contig}:{}:{}:{}", variant.position, variant.reference, variant.alternate)
            };
            request["variants"] = variants.iter().map(format_variant).collect();
        } else {
            request["regions"] =
                regions.iter().map(|(contig, region)| format!("{contig}:{}-{}", region.start, region.end)).collect();
        }
        let is_variant = |record: &Record, (contig, variant): &(&str, Variant)| {
            *contig == record.contig && Variant { end: variant.end, ..record.variant.clone() } == *variant
        };
        let is_selected = |record: &Record| match is_list {
            true => variants.iter().any(|variant| is_variant(record, variant)),
            false => regions
                .iter()
                .any(|(contig, region)| *contig == record.contig && region.overlaps(record.variant.span())),
        };

        let context = format!("seed {seed}: {request}");
        let document = cluster.try_query(request).await.expect(&context);
        let is_complete = document.state == QueryState::Complete;
        let expected_incomplete_sites = if is_complete { vec![] } else { vec![failing_site.clone()] };
        assert_eq!(document.incomplete_sites, expected_incomplete_sites, "{context}");
        let counted: Vec<_> = models.iter().filter(|model| is_complete || model.dataset.site != failing_site).collect();
        let (expected_rows, result) = (compute_rows(&counted, is_selected), document.result.as_ref().unwrap());
        let get_expected_exists = |has_hit: bool| (has_hit || is_complete).then_some(has_hit);
        let mut entries = result.variants.iter().flatten();
        let is_conclusive =
            !expected_rows.is_empty() || entries.all(|entry| entry.result.as_ref().unwrap().exists.is_some());
        assert_eq!(
            result.exists,
            get_expected_exists(!expected_rows.is_empty()).filter(|_| is_conclusive),
            "{context}"
        );
        if kind == "records" {
            assert_eq!(result.variant_count, Some(expected_rows.len() as u64), "{context}");
            assert_eq!(cluster.read_rows(&document, random.random_range(1..100)).await, expected_rows, "{context}");
        }
        let count_carriers = |is_selected: &dyn Fn(&Record) -> bool, has_hit: bool| {
            let carriers = counted.iter().flat_map(|model| {
                let records = model.records.iter().filter(|record| is_selected(record));
                records.flat_map(Record::list_carriers).map(|number| (&model.dataset.id, number))
            });
            Some(carriers.collect::<BTreeSet<_>>().len() as u64).filter(|&count| count > 0 || !has_hit)
        };
        if kind == "count" && !is_list {
            let expected_carrier_count = count_carriers(&is_selected, !expected_rows.is_empty());
            let expected_allele_count = expected_rows.iter().filter_map(|row| row.allele_count).sum::<u64>();
            assert_eq!(result.carrier_count, Some(expected_carrier_count), "{context}");
            assert_eq!(result.allele_count, Some(expected_carrier_count.and(Some(expected_allele_count))), "{context}");
        }
        for (entry, variant) in result.variants.iter().flatten().zip(&variants) {
            let (entry, rows) =
                (entry.result.as_ref().unwrap(), compute_rows(&counted, |record| is_variant(record, variant)));
            let is_related = |record: &Record| {
                (record.contig, &record.variant.alternate) == (variant.0, &variant.1.alternate)
                    && variant.1.alternate == "<DEL>"
                    && record.variant.position.abs_diff(variant.1.position) <= 100
            };
            let is_conclusive = !rows.is_empty() || compute_rows(&counted, is_related).is_empty();
            assert_eq!(entry.exists, get_expected_exists(!rows.is_empty()).filter(|_| is_conclusive), "{context}");
            if kind == "count" {
                let expected_carrier_count = count_carriers(&|record| is_variant(record, variant), !rows.is_empty());
                assert_eq!(entry.carrier_count, Some(expected_carrier_count), "{context}");
            }
            assert_eq!(entry.records, (kind == "records").then_some(rows), "{context}");
        }
    }
}

#[test]
fn answers_equal_a_full_scan_of_the_complete_sites() {
    let seed_count = std::env::var("FEDVAR_SEED_COUNT").map_or(60, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        runtime.block_on(check_seed(seed));
    }
}
