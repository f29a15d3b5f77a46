//! The planned cost of a query, which determines its class and its share of the coordinator.

use fedvar_api::query::QueryKind;
use fedvar_genome::interval::Interval;
use fedvar_protocol::dataset::{Dataset, DatasetContig};
use fedvar_protocol::task::WorkClass;

use super::split::estimate_record_size;
use super::target::Locus;

const MAX_INTERACTIVE_SITE_BYTE_COUNT: u64 = 32 << 20;
const MAX_INTERACTIVE_SHARD_COUNT: u64 = 16;
/// Variants times datasets.
const MAX_INTERACTIVE_LOOKUP_COUNT: u64 = 100_000;
const MAX_COUNTED_LOOKUP_COUNT: usize = 256;
const MAX_BATCH_SITE_BYTE_COUNT: u64 = 256 << 20;
const MIN_BATCH_BASE_COUNT: u64 = 500_000;
/// Longer than any human gene.
const MIN_SCAN_BASE_COUNT: u64 = 2_500_000;
/// A summarized count reads its two edges and the aggregates between them.
const SUMMARIZED_COUNT_READ_COUNT: u64 = 8;
/// A read costs a site and a worker about as much as this many bytes, and each file of a region takes at least one.
const FILE_COST_SIZE: u64 = 64 << 10;
/// The size of a row in a worker's response.
pub(super) const ROW_SIZE: u64 = 8;

/// An estimate for one dataset, or for those of one site, with no data cached.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct DatasetCost {
    pub byte_count: u64,
    /// The bytes after which an `exists` query can stop.
    pub first_read_size: u64,
    /// The number of shards in which a locus starts.
    pub shard_count: u64,
    pub lookup_count: u64,
    pub base_count: u64,
    /// The files that long regions span, if the dataset's files have equal lengths.
    pub file_count: u64,
    /// An upper estimate of the rows that workers return.
    pub row_byte_count: u64,
    /// The most `row_byte_count` of one dataset.
    pub max_row_byte_count: u64,
}

impl DatasetCost {
    pub fn for_one_lookup(contig: &DatasetContig) -> Self {
        let mut cost = Self::default();
        cost.add_lookups_in_shards(contig, 1, 1);
        cost
    }

    /// Adds another dataset. The numbers of shards and of bases remain those of the one with the most.
    #[inline]
    pub fn add_dataset(&mut self, other: &Self) {
        self.byte_count += other.byte_count;
        self.first_read_size += other.first_read_size;
        self.shard_count = self.shard_count.max(other.shard_count);
        self.lookup_count += other.lookup_count;
        self.base_count = self.base_count.max(other.base_count);
        self.file_count += other.file_count;
        self.row_byte_count += other.row_byte_count;
        self.max_row_byte_count = self.max_row_byte_count.max(other.max_row_byte_count);
    }

    /// Adds the variants of one contig, which are in ascending order. It does not count the shards of a long list.
    pub fn add_lookups(&mut self, contig: &DatasetContig, loci: &[&Locus]) {
        let get_shard = |locus: &&Locus| (locus.interval.start.max(1) - 1) >> contig.shard_shift;
        let shard_count = match loci {
            [first, .., last] if loci.len() > MAX_COUNTED_LOOKUP_COUNT => {
                (get_shard(last) - get_shard(first) + 1).min(loci.len() as u64)
            }
            _ => loci.chunk_by(|left, right| get_shard(left) == get_shard(right)).count() as u64,
        };
        self.add_lookups_in_shards(contig, loci.len() as u64, shard_count);
    }

    fn add_lookups_in_shards(&mut self, contig: &DatasetContig, lookup_count: u64, shard_count: u64) {
        self.shard_count += shard_count;
        self.lookup_count += lookup_count;
        self.first_read_size = self.first_read_size.max(contig.point_read_size.min(contig.compressed_size));
        self.byte_count += (shard_count * contig.point_read_size).min(contig.compressed_size);
    }

    /// Adds the bytes of further `intervals`, which the tasks of its regions scan.
    pub fn add_scans(&mut self, contig: &DatasetContig, intervals: impl Iterator<Item = Interval>) {
        let base_count: u64 =
            intervals.filter_map(|interval| interval.intersect(contig.extent)).map(Interval::base_count).sum();
        self.byte_count +=
            (contig.compressed_size as f64 * base_count as f64 / contig.extent.base_count() as f64) as u64;
    }

    /// Adds the regions of one contig, which are in ascending order. Without `allows_totals`, a count reads all rows.
    pub fn add_regions(
        &mut self,
        dataset: &Dataset,
        contig: &DatasetContig,
        loci: &[&Locus],
        kind: QueryKind,
        allows_totals: bool,
    ) {
        let (mut byte_count, mut last_shard) = (0, None);
        for locus in loci {
            let shard = Some((locus.interval.start.max(1) - 1) >> contig.shard_shift);
            if std::mem::replace(&mut last_shard, shard) != shard {
                self.shard_count += 1;
                self.first_read_size = self.first_read_size.max(contig.point_read_size.min(contig.compressed_size));
                byte_count += contig.point_read_size;
            }
            let base_count = locus.interval.intersect(contig.extent).map_or(0, Interval::base_count);
            let fraction = base_count as f64 / contig.extent.base_count() as f64;
            let region_size = (contig.compressed_size as f64 * fraction) as u64;
            self.base_count += base_count;
            if base_count >= MIN_BATCH_BASE_COUNT {
                let total_base_count: u64 = dataset.contigs.values().map(|contig| contig.extent.base_count()).sum();
                let file_count = f64::from(dataset.file_count) * base_count as f64 / total_base_count as f64;
                self.file_count += file_count.ceil() as u64;
            }
            byte_count += match kind {
                QueryKind::Exists | QueryKind::Count if contig.is_summarized && allows_totals => {
                    region_size.min(SUMMARIZED_COUNT_READ_COUNT * contig.point_read_size)
                }
                _ => region_size,
            };
            if kind == QueryKind::Records {
                self.row_byte_count += (region_size / estimate_record_size(dataset, contig)).min(base_count) * ROW_SIZE;
            }
        }
        self.byte_count += byte_count.min(contig.compressed_size);
        self.max_row_byte_count = self.row_byte_count;
    }
}

pub(crate) fn classify_cost<'a>(sites: impl Iterator<Item = &'a DatasetCost>, negligible_byte_count: u64) -> WorkClass {
    let (mut total, mut max_site_byte_count) = (DatasetCost::default(), 0);
    for cost in sites {
        total.add_dataset(cost);
        max_site_byte_count = cost.byte_count.max(max_site_byte_count);
    }
    let DatasetCost { byte_count, shard_count, lookup_count, base_count, file_count, .. } = total;
    let is_negligible = byte_count + FILE_COST_SIZE * file_count < negligible_byte_count;
    let exceeds = |max_base_count, max_byte_count| {
        base_count >= max_base_count && !is_negligible || max_site_byte_count > max_byte_count
    };
    if base_count > 0 && exceeds(MIN_SCAN_BASE_COUNT, MAX_BATCH_SITE_BYTE_COUNT) {
        WorkClass::Scan
    } else if exceeds(MIN_BATCH_BASE_COUNT, MAX_INTERACTIVE_SITE_BYTE_COUNT)
        || shard_count > MAX_INTERACTIVE_SHARD_COUNT
        || lookup_count > MAX_INTERACTIVE_LOOKUP_COUNT
    {
        WorkClass::Batch
    } else {
        WorkClass::Interactive
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_count_of_few_bytes_is_a_scan_only_if_it_spans_many_files() {
        let classify_file_count = |file_count| {
            let cost = DatasetCost { byte_count: 40_000, base_count: 50_000_000, file_count, ..Default::default() };
            classify_cost([cost; 40].iter(), 16 << 20)
        };
        assert_eq!([0, 20].map(classify_file_count), [WorkClass::Interactive, WorkClass::Scan]);
    }
}
