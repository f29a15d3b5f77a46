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

/// An estimate for one dataset, with no data cached.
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
}

impl DatasetCost {
    /// Adds the variants of one contig, which are in ascending order. It does not count the shards of a long list.
    pub fn add_lookups(&mut self, contig: &DatasetContig, loci: &[&Locus]) {
        let get_shard = |locus: &&Locus| (locus.interval.start.max(1) - 1) >> contig.shard_shift;
        let shard_count = match loci {
            [first, .., last] if loci.len() > MAX_COUNTED_LOOKUP_COUNT => {
                (get_shard(last) - get_shard(first) + 1).min(loci.len() as u64)
            }
            _ => loci.chunk_by(|left, right| get_shard(left) == get_shard(right)).count() as u64,
        };
        self.shard_count += shard_count;
        self.lookup_count += loci.len() as u64;
        self.first_read_size = self.first_read_size.max(contig.point_read_size.min(contig.compressed_size));
        self.byte_count += (shard_count * contig.point_read_size).min(contig.compressed_size);
    }

    /// Adds the regions of one contig, which are in ascending order.
    pub fn add_regions(&mut self, dataset: &Dataset, contig: &DatasetContig, loci: &[&Locus], kind: QueryKind) {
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
                QueryKind::Exists | QueryKind::Count if contig.is_summarized => {
                    region_size.min(SUMMARIZED_COUNT_READ_COUNT * contig.point_read_size)
                }
                _ => region_size,
            };
            if kind == QueryKind::Records {
                self.row_byte_count += (region_size / estimate_record_size(dataset, contig)).min(base_count) * ROW_SIZE;
            }
        }
        self.byte_count += byte_count.min(contig.compressed_size);
    }
}

/// `site_byte_counts` holds the planned bytes of each site.
pub(crate) fn classify_cost(
    site_byte_counts: &[u64],
    datasets: impl Iterator<Item = DatasetCost> + Clone,
    negligible_byte_count: u64,
) -> WorkClass {
    let max_site_byte_count = site_byte_counts.iter().copied().max().unwrap_or(0);
    let base_count = datasets.clone().map(|cost| cost.base_count).max().unwrap_or(0);
    let file_cost_size = FILE_COST_SIZE * datasets.clone().map(|cost| cost.file_count).sum::<u64>();
    let lookup_count: u64 = datasets.clone().map(|cost| cost.lookup_count).sum();
    let shard_count = datasets.map(|cost| cost.shard_count).max().unwrap_or(0);
    let is_negligible = site_byte_counts.iter().sum::<u64>() + file_cost_size < negligible_byte_count;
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
            classify_cost(&[cost.byte_count; 40], [cost; 40].into_iter(), 16 << 20)
        };
        assert_eq!([0, 20].map(classify_file_count), [WorkClass::Interactive, WorkClass::Scan]);
    }
}
