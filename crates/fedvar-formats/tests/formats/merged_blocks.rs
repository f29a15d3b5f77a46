//! A merged block whose parts are replaced has the answers of those parts.

use std::collections::{BTreeMap, BTreeSet};

use fedvar_evaluate::{
    BaselineCursor, BlockQuery, MergedBlock, MergedRegion, PartContent, PartRows, RegionAnswer, RowTotals,
};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::people::generate_rows;
use crate::people_model::BASE_COUNT;
use crate::properties::for_each_seed;

const INTERVAL: Interval = Interval { start: 1, end: 2 * BASE_COUNT };
const PARTS_PER_SITE: usize = 2;

/// A dataset's site, and its answer.
type Part<'a> = (u32, &'a RegionAnswer);

/// Adds one row and one baseline at a time.
fn sum_rows(parts: &[Part]) -> Vec<(Variant, RowTotals)> {
    let baselines = Vec::from_iter(parts.iter().map(|(_, answer)| BaselineCursor::new(answer.baseline.clone())));
    let mut rows = BTreeMap::new();
    for &(site_index, answer) in parts {
        for (key, counts) in answer.rows.iter() {
            let (totals, site_indexes) = rows.entry(key.to_variant()).or_insert_with(|| {
                let mut totals = RowTotals::default();
                baselines.iter().for_each(|baseline| totals.counts += baseline.peek_variant(&key).unwrap());
                (totals, BTreeSet::new())
            });
            totals.counts += counts;
            totals.site_count += u32::from(counts.exists() && site_indexes.insert(site_index));
        }
    }
    rows.into_iter().map(|(variant, (totals, _))| (variant, totals)).filter(|row| row.1.site_count > 0).collect()
}

fn list_rows(block: &MergedBlock, is_counted: &[bool]) -> Vec<(Variant, RowTotals)> {
    let mut rows = Vec::new();
    block.visit_rows(&block.select_rows(INTERVAL), is_counted, |key, totals| rows.push((key.to_variant(), *totals)));
    rows
}

fn fetch_part(&(site_index, answer): &Part) -> PartRows {
    PartRows { site_index, content: PartContent::Answer(answer.clone().into()) }
}

#[test]
fn block_with_replaced_parts_equals_a_new_one() {
    let contig = ContigKey::new("1");
    for_each_seed(20, |random| {
        let answers = Vec::from_iter((0..8).map(|_| generate_rows(random, INTERVAL)));
        // By dataset, its part in `block` and its answer.
        let (mut block, mut datasets) = (MergedBlock::new(INTERVAL), [None; 3 * PARTS_PER_SITE]);
        for _ in 0..25 {
            let (mut parts, mut part_rows, change_rate) = (Vec::new(), Vec::new(), *[0.1, 0.3].choose(random).unwrap());
            for (index, dataset) in datasets.iter_mut().enumerate() {
                let (site_index, kept) = ((index / PARTS_PER_SITE) as u32, dataset.take());
                let (answer, kept_index) = match kept.filter(|_| !random.random_bool(change_rate)) {
                    Some((part_index, answer)) => (answer, Some(part_index)),
                    None if random.random_bool(0.3) => (answers.choose(random).unwrap(), None),
                    None => continue,
                };
                *dataset = Some((parts.len(), answer));
                parts.push((site_index, answer));
                let keep_part = |part_index| PartRows { site_index, content: PartContent::Kept(part_index) };
                part_rows.push(kept_index.map_or_else(|| fetch_part(&(site_index, answer)), keep_part));
            }
            block = block.replace_parts(part_rows).unwrap();
            let rows = sum_rows(&parts);
            assert_eq!(list_rows(&block, &vec![true; parts.len()]), rows);
            let is_counted = Vec::from_iter(parts.iter().map(|part| part.0 != 1));
            let counted_parts = Vec::from_iter(parts.iter().copied().filter(|part| part.0 != 1));
            assert_eq!(list_rows(&block, &is_counted), sum_rows(&counted_parts));

            let new_block = MergedBlock::new(INTERVAL).replace_parts(parts.iter().map(fetch_part).collect()).unwrap();
            let start = random.random_range(1..BASE_COUNT);
            let count_region = |block: &MergedBlock| {
                let region = MergedRegion::new(Interval::new(start, start + 100), [block].into_iter(), None, false);
                Vec::from_iter((0..parts.len()).map(|index| region.count_dataset(&[Some(index)])))
            };
            assert_eq!(count_region(&block), count_region(&new_block));
            for (variant, _) in rows.sample(random, 10) {
                let (contig, sequence, neighborhood) = (&contig, None, None);
                let query =
                    BlockQuery { contig, sequence, variant, neighborhood, pass_only: false, is_existence_test: false };
                let look_up_parts = |block: &MergedBlock| {
                    let mut results = Vec::new();
                    block.prepare_lookup(&query, |lookup| {
                        results.extend((0..parts.len()).map(|index| lookup.look_up_part(index)))
                    });
                    results
                };
                assert_eq!(look_up_parts(&block), look_up_parts(&new_block), "{variant:?}");
            }
        }
    });
}
