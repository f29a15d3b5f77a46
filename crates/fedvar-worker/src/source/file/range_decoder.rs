//! Fetches and decodes one virtual range of a file.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use fedvar_formats::{
    FormatError, Index, PieceSplitter, RangeAssembler, RecordDecoder, RecordStatistics, Records, VirtualOffset,
    VirtualRange, estimate_end_byte,
};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_protocol::file::{PinnedObject, RecordLayout};
use fedvar_reference::Reference;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};

use crate::error::{FileError, retry_corruption};
use crate::source::site_access::SiteAccess;
use crate::source::versions::{DatasetAccess, ObjectId};

/// The most chunks of one range that are being read or decoded.
const MAX_PENDING_CHUNK_COUNT: usize = 96;
/// The chunks that are requested before the first records show how far the range must be read.
const INITIAL_CHUNK_COUNT: u64 = 24;
/// The share of an index window that is read past the interpolated end.
const INTERPOLATION_MARGIN: f64 = 0.2;
/// Each read earns a credit of 1, so interpolation makes at most one read in this many too short.
const SHORT_READ_COST: i32 = 50;
const MAX_INTERPOLATION_CREDIT: i32 = 4 * SHORT_READ_COST;

/// An owned [`RecordDecoder`], which a decoding thread can hold.
#[derive(Clone)]
pub(crate) struct DecodeSpec {
    pub layout: RecordLayout,
    pub sample_count: u32,
    pub sample_digest: Option<fedvar_protocol::Digest>,
    pub has_people: bool,
    pub contig: ContigKey,
    pub moved_region: Option<PseudoautosomalRegion>,
    pub contig_name: String,
    pub contig_number: u32,
    pub reference: Option<Arc<Reference>>,
    pub intervals: Vec<Interval>,
    pub last_position: u64,
    pub keeps_spans: bool,
    pub measures_spans: bool,
    pub judges_reference_calls: bool,
}

impl DecodeSpec {
    pub fn create_decoder(&self) -> RecordDecoder<'_> {
        RecordDecoder {
            layout: &self.layout,
            sample_count: self.sample_count,
            sample_digest: self.sample_digest.as_ref(),
            has_people: self.has_people,
            is_autosome: self.contig.is_autosome(),
            moved_region: self.moved_region,
            contig_name: &self.contig_name,
            contig_number: self.contig_number,
            sequence: self.reference.as_ref().and_then(|reference| reference.get_contig(&self.contig)),
            intervals: &self.intervals,
            last_position: self.last_position,
            keeps_spans: self.keeps_spans,
            measures_spans: self.measures_spans,
            judges_reference_calls: self.judges_reference_calls,
        }
    }
}

/// Decodes ranges of one contig of one file.
#[derive(Clone, Copy)]
pub(crate) struct RangeDecoder<'a> {
    pub access: &'a SiteAccess,
    pub object: &'a PinnedObject,
    pub index: &'a Index,
    pub spec: &'a Arc<DecodeSpec>,
    /// The identity of `object` in a registered dataset, under which equal reads are shared.
    pub registration: Option<(&'a DatasetAccess, ObjectId)>,
}

impl RangeDecoder<'_> {
    /// Decodes `range` to its end, or to the first record past the spec's `last_position`.
    pub async fn decode_range(self, range: VirtualRange) -> Result<Records, FileError> {
        let byte_range = self.index.get_byte_range(range, self.object.version.size)?;
        let attempt = || async {
            if byte_range.end - byte_range.start > self.get_chunk_size() / 2 * 3 {
                return Box::pin(self.decode_in_pieces(range, byte_range.clone())).await;
            }
            let end = byte_range.end.min(estimate_end_byte(self.trim_range(range), &self.spec.layout));
            let bytes = match self.registration {
                Some((dataset, id)) => dataset.read_shared_range(id, byte_range.start..end).await?,
                None => self.access.read_range(self.object, byte_range.start..end).await?,
            };
            match self.decode_bytes(range, bytes.clone()).await? {
                Err(FormatError::Truncated { .. }) if end < byte_range.end => self.record_short_read(),
                outcome => return Ok(outcome?),
            }
            // The copy releases the first read's memory permit, for which the second read may have to wait.
            let mut whole_bytes = Vec::from(bytes);
            let access = SiteAccess { context: self.access.context.for_follow_up(), ..self.access.clone() };
            whole_bytes.extend_from_slice(&access.read_range(self.object, end..byte_range.end).await?);
            Ok(self.decode_bytes(range, whole_bytes.into()).await??)
        };
        retry_corruption(attempt).await
    }

    /// Cuts `range` where decoding will probably stop, unless that failed too often in this dataset.
    fn trim_range(self, range: VirtualRange) -> VirtualRange {
        let Some((access, _)) = self.registration.filter(|_| self.access.worker.tuning.interpolates_range_end) else {
            return range;
        };
        let add_credit = |credit: i32| Some(MAX_INTERPOLATION_CREDIT.min(credit + 1));
        let has_credit = access
            .dataset
            .interpolation_credit
            .try_update(Relaxed, Relaxed, add_credit)
            .is_ok_and(|credit| credit >= 0);
        let offset =
            self.index.interpolate_offset(self.spec.contig_number, self.spec.last_position, INTERPOLATION_MARGIN);
        let end = offset
            .filter(|&offset| has_credit && offset < range.end.block_offset())
            .map(|offset| VirtualOffset::new(offset, 0));
        VirtualRange::new(range.start, end.map_or(range.end, |end| end.max(range.start)))
    }

    fn record_short_read(self) {
        self.access.worker.metrics.short_reads.inc();
        if let Some((access, _)) = self.registration {
            access.dataset.interpolation_credit.fetch_sub(SHORT_READ_COST, Relaxed);
        }
    }

    async fn decode_bytes(self, range: VirtualRange, bytes: Bytes) -> Result<Result<Records, FormatError>, FileError> {
        let spec = self.spec.clone();
        self.access.run_job(move || Ok(spec.create_decoder().decode_range(range, bytes))).await
    }

    fn get_chunk_size(self) -> u64 {
        ((self.access.worker.tuning.chunk_size_kib * 1024.0) as u64).clamp(2, 1 << 30)
    }

    /// Reads chunks in parallel, decodes their blocks in parallel, and joins the pieces in order.
    async fn decode_in_pieces(self, range: VirtualRange, byte_range: Range<u64>) -> Result<Records, FileError> {
        let (Self { access, object, spec, .. }, chunk_size) = (self, self.get_chunk_size());
        let (mut splitter, mut assembler) = (PieceSplitter::new(range), RangeAssembler::default());
        let (mut reads, mut decodes, mut records) = (FuturesOrdered::new(), FuturesOrdered::new(), Records::default());
        let (mut next_start, mut assembled_size) = (byte_range.start, 0);
        while !assembler.is_complete() {
            let needed_size = predict_size(records.statistics, assembled_size, spec.last_position, chunk_size);
            while next_start < byte_range.end
                && reads.len() + decodes.len() / 2 < MAX_PENDING_CHUNK_COUNT
                && (next_start - byte_range.start < needed_size || reads.len() + decodes.len() == 0)
            {
                let start = next_start;
                next_start = byte_range.end.min(start + chunk_size);
                reads.push_back(access.spawn_read(object, start..next_start));
            }
            tokio::select! {
                biased;
                Some(outcome) = decodes.next() => {
                    let mut outcomes = vec![outcome];
                    outcomes.extend(std::iter::from_fn(|| decodes.next().now_or_never().flatten()));
                    let spec = spec.clone();
                    let assemble_pieces = move || {
                        for outcome in outcomes {
                            let (size, piece, _permit) = outcome?;
                            assembler.push_piece(&spec.create_decoder(), piece)?;
                            assembled_size += size;
                        }
                        Ok((assembler, assembled_size))
                    };
                    (assembler, assembled_size) = access.run_job(assemble_pieces).await?;
                    records.append(assembler.take_records())?;
                }
                // A chunk is about two pieces. They hold up to two records each, so their number is bounded too.
                Some(outcome) = reads.next(), if decodes.len() < 4 * access.worker.pool.thread_count => {
                    let (bytes, permit) = outcome?;
                    let permit = Arc::new(permit);
                    for piece in splitter.push_bytes(bytes)? {
                        let (spec, permit, size) = (spec.clone(), permit.clone(), piece.compressed_size() as u64);
                        let decode_piece = move || Ok((size, spec.create_decoder().decode_piece(piece), permit));
                        decodes.push_back(access.run_job(decode_piece));
                    }
                }
                else => break,
            }
        }
        records.append(assembler.finish()?)?;
        Ok(records)
    }
}

/// Extrapolates the bytes up to `last_position` from the first `decoded_size` bytes of a range.
///
/// The result only limits read-ahead, so an error costs time and never a record.
fn predict_size(statistics: RecordStatistics, decoded_size: u64, last_position: u64, chunk_size: u64) -> u64 {
    let decoded_base_count = statistics.first_position.map_or(0, |position| statistics.last_position - position);
    if decoded_base_count == 0 {
        return decoded_size + INITIAL_CHUNK_COUNT * chunk_size;
    }
    let remaining_base_count = last_position.saturating_sub(statistics.last_position);
    let remaining_size = 1.1 * decoded_size as f64 * remaining_base_count as f64 / decoded_base_count as f64;
    (decoded_size + 2 * chunk_size).saturating_add(remaining_size as u64)
}
