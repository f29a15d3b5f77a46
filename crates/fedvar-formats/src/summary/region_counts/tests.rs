use bytes::Bytes;
use fedvar_evaluate::{
    Call, EvaluateError, FileProfile, Genotype, PersonNumber, RegionTotals, RowKey, SampleSet, Strata, StrataBuilder,
};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_genome::variant::Variant;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::RegionCountsPlan;
use crate::summary::{EncodedPart, PagedContig, PagedSummary, Section, SummaryMetadata, SummaryWriter};

const PERSON_COUNT: u32 = 30;
const STRATUM_COUNT: u32 = 3;
const BASE_COUNT: u64 = 120;

struct TestRow {
    variant: Variant,
    calls: Vec<(u32, Call)>,
}

fn create_strata() -> Strata {
    let mut builder = StrataBuilder::default();
    for stratum in 0..STRATUM_COUNT {
        let profile = FileProfile { targets: Some([stratum as u8; 32]), ..FileProfile::COHORT };
        builder.add_people(profile, (stratum..PERSON_COUNT).step_by(STRATUM_COUNT as usize).map(PersonNumber));
    }
    builder.finish(&SampleSet::default())
}

/// Only rows after a random position have failing calls, so that both sections can share their first pages.
fn generate_rows(random: &mut ChaCha8Rng) -> Vec<TestRow> {
    let (mut rows, first_failing_position) = (Vec::new(), random.random_range(0..2 * BASE_COUNT));
    let row_probability = *[0.05, 0.5].choose(random).unwrap();
    for (position, alternate) in (1..BASE_COUNT).flat_map(|position| [(position, "<DEL>"), (position, "<DUP>")]) {
        let (end, frequency) =
            (position + [0, 0, 0, 0, 1, 5, 60].choose(random).unwrap(), *[0.03, 0.03, 0.4].choose(random).unwrap());
        let uncounted = Genotype { is_uncounted_evidence: true, ..Genotype::default() };
        let genotypes = [(Genotype::new(1, false, 2), 100), (Genotype::HOMOZYGOUS, 30), (uncounted, 1)];
        let mut calls = Vec::new();
        for person in 0..PERSON_COUNT {
            let genotype = genotypes.choose_weighted(random, |entry| entry.1).unwrap().0;
            let call = Call::new(genotype, position < first_failing_position || random.random_bool(0.7));
            calls.extend(random.random_bool(frequency).then_some((person, call)));
        }
        if !calls.is_empty() && random.random_bool(row_probability) {
            let variant = Variant { position, reference: "A".into(), alternate: alternate.into(), end };
            rows.push(TestRow { variant, calls });
        }
    }
    rows
}

fn write_summary(random: &mut ChaCha8Rng, strata: &Strata, rows: &[TestRow]) -> (PagedContig, Bytes) {
    let (mut writer, key, mut start) = (SummaryWriter::new(Vec::new()).unwrap(), ContigKey::new("1"), 0);
    writer.start_contig(key.clone(), strata.clone().into()).unwrap();
    let part_probability = *[0.0, 0.03, 0.3].choose(random).unwrap();
    let ends = Vec::from_iter((0..2 * BASE_COUNT).filter(|_| random.random_bool(part_probability)));
    for end in ends.into_iter().chain([MAX_POSITION]) {
        let interval = Interval::new(std::mem::replace(&mut start, end + 1), end);
        let part = EncodedPart::build(strata, interval, &Default::default(), |builder| {
            for row in rows.iter().filter(|row| row.variant.span().overlaps(interval)) {
                row.calls.iter().for_each(|(person, call)| builder.add_call(PersonNumber(*person), call.clone()));
                builder.end_row(RowKey::new(&row.variant, Default::default()));
            }
            Ok::<_, EvaluateError>(())
        });
        let mut part = part.unwrap();
        part.add_region_counts(strata).min_page_size = *[1, 100].choose(random).unwrap();
        let occupied_intervals = part.list_occupied_intervals();
        writer.write_part(part, &occupied_intervals).unwrap();
    }
    let bytes = writer.finish(SummaryMetadata { number_count: PERSON_COUNT, ..Default::default() }).unwrap();
    (PagedSummary::parse(&bytes, bytes.len() as u64).unwrap().contigs.remove(&key).unwrap(), bytes.into())
}

fn count_rows(strata: &Strata, rows: &[TestRow], region: Interval, pass_only: bool) -> RegionTotals {
    let mut totals = RegionTotals { carrier_counts: vec![0; STRATUM_COUNT as usize], ..RegionTotals::default() };
    let mut is_carrier = [false; PERSON_COUNT as usize];
    for (person, call) in rows.iter().filter(|row| row.variant.span().overlaps(region)).flat_map(|row| &row.calls) {
        let genotype = call.get_genotype(pass_only).unwrap_or_default();
        totals.allele_count += u64::from(genotype.copy_count);
        totals.has_uncounted_evidence |= genotype.is_uncounted_evidence;
        if genotype.copy_count > 0 && !std::mem::replace(&mut is_carrier[*person as usize], true) {
            totals.carrier_counts[strata.get_strata_by_person()[*person as usize] as usize] += 1;
        }
    }
    totals
}

#[test]
fn pages_give_the_totals_of_every_region() {
    let (strata, mut max_page_count) = (create_strata(), 0);
    for seed in 0..30 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let rows = generate_rows(random);
        let (contig, bytes) = write_summary(random, &strata, &rows);
        max_page_count = max_page_count.max(contig.index.count_pages(Section::RegionCounts));
        let regions = (0..BASE_COUNT + 70).flat_map(|start| {
            [0, 1, 2, 7, 30, 100, MAX_POSITION - start].map(|distance| Interval::new(start, start + distance))
        });
        for (region, pass_only) in regions.flat_map(|region| [(region, false), (region, true)]) {
            let actual = RegionCountsPlan::new(&contig, region, pass_only).map_or_else(
                || count_rows(&strata, &[], region, pass_only),
                |plan| plan.count_region(|page| &bytes[page.range.start as usize..page.range.end as usize]).unwrap(),
            );
            assert_eq!(actual, count_rows(&strata, &rows, region, pass_only), "seed {seed}, {region:?}, {pass_only}");
        }
    }
    assert!(max_page_count > 10, "{max_page_count}");
}

#[test]
fn malformed_pages_do_not_panic() {
    let (strata, random) = (create_strata(), &mut ChaCha8Rng::seed_from_u64(0));
    let mut error_count = 0;
    for _ in 0..10 {
        let rows = generate_rows(random);
        let (contig, bytes) = write_summary(random, &strata, &rows);
        for _ in 0..300 {
            let start = random.random_range(0..BASE_COUNT);
            let Some(plan) = RegionCountsPlan::new(&contig, Interval::new(start, start + 40), false) else { continue };
            let mut bytes = bytes.to_vec();
            for page in plan.iter_pages() {
                let offset = random.random_range(page.location.range.clone()) as usize;
                bytes[offset..offset + random.random_range(1..10)].fill(random.random());
            }
            let totals = plan.count_region(|page| &bytes[page.range.start as usize..page.range.end as usize]);
            error_count += usize::from(totals.is_none());
        }
    }
    assert!(error_count > 100, "{error_count}");
}
