//! Fetches and decodes one virtual range of a file.

use std::ops::Range;
use std::sync::Arc;

use fedvar_core::contig::ContigKey;
use fedvar_core::file::{PinnedObject, RecordLayout};
use fedvar_core::interval::Interval;
use fedvar_formats::{Index, PieceSplitter, RangeAssembler, RecordDecoder, Records, VirtualRange};
use fedvar_reference::Reference;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};

use crate::error::{FileError, retry_corruption};
use crate::site_access::SiteAccess;

/// A range of up to this many bytes is one read and one decoding job.
const MAX_SINGLE_READ_SIZE: u64 = 3 << 20;
/// The size of each read of a larger range.
const CHUNK_SIZE: u64 = 2 << 20;
/// The most chunks of one range that are being read or decoded.
const MAX_PENDING_CHUNK_COUNT: usize = 48;

/// An owned [`RecordDecoder`], which a decoding thread can hold.
#[derive(Clone)]
pub(crate) struct DecodeSpec {
    pub layout: RecordLayout,
    pub sample_count: u32,
    pub contig: ContigKey,
    pub contig_name: String,
    pub contig_number: u32,
    pub reference: Option<Arc<Reference>>,
    pub intervals: Vec<Interval>,
    pub last_position: u64,
    pub pass_only: bool,
    pub measures_spans: bool,
}

impl DecodeSpec {
    pub fn create_decoder(&self) -> RecordDecoder<'_> {
        RecordDecoder {
            layout: &self.layout,
            sample_count: self.sample_count,
            contig_name: &self.contig_name,
            contig_number: self.contig_number,
            sequence: self.reference.as_ref().and_then(|reference| reference.get_contig(&self.contig)),
            intervals: &self.intervals,
            last_position: self.last_position,
            pass_only: self.pass_only,
            measures_spans: self.measures_spans,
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
}

impl RangeDecoder<'_> {
    /// Decodes `range` to its end, or to the first record past the spec's `last_position`.
    pub async fn decode_range(self, range: VirtualRange) -> Result<Records, FileError> {
        let byte_range = self.index.get_byte_range(range, self.object.version.size)?;
        let attempt = || async {
            if byte_range.end - byte_range.start > MAX_SINGLE_READ_SIZE {
                return Box::pin(self.decode_in_pieces(range, byte_range.clone())).await;
            }
            let (bytes, spec) = (self.access.read_range(self.object, byte_range.clone()).await?, self.spec.clone());
            self.access.run_job(move || Ok(spec.create_decoder().decode_range(range, bytes)?)).await
        };
        retry_corruption(attempt).await
    }

    async fn decode_in_pieces(self, range: VirtualRange, byte_range: Range<u64>) -> Result<Records, FileError> {
        let Self { access, object, spec, .. } = self;
        let mut chunk_starts = byte_range.clone().step_by(CHUNK_SIZE as usize);
        let (mut splitter, mut assembler) = (PieceSplitter::new(range), RangeAssembler::default());
        let (mut reads, mut decodes) = (FuturesOrdered::new(), FuturesOrdered::new());
        while !assembler.is_complete() {
            let free_count = MAX_PENDING_CHUNK_COUNT.saturating_sub(reads.len() + decodes.len());
            for start in chunk_starts.by_ref().take(free_count) {
                reads.push_back(access.start_read(object, start..byte_range.end.min(start + CHUNK_SIZE)));
            }
            tokio::select! {
                biased;
                Some(piece) = decodes.next() => {
                    let mut pieces = vec![piece];
                    pieces.extend(std::iter::from_fn(|| decodes.next().now_or_never().flatten()));
                    let spec = spec.clone();
                    let assemble_pieces = move || {
                        for piece in pieces {
                            let (piece, _permit) = piece?;
                            assembler.push_piece(&spec.create_decoder(), piece)?;
                        }
                        Ok(assembler)
                    };
                    assembler = access.run_job(assemble_pieces).await?;
                }
                // Decoded pieces hold up to two records each, so their number is bounded too.
                Some(outcome) = reads.next(), if decodes.len() < 2 * access.worker.pool.thread_count => {
                    let (bytes, permit) = outcome?;
                    let permit = Arc::new(permit);
                    for piece in splitter.push_bytes(bytes)? {
                        let (spec, permit) = (spec.clone(), permit.clone());
                        let decode_piece = move || Ok((spec.create_decoder().decode_piece(piece), permit));
                        decodes.push_back(access.run_job(decode_piece));
                    }
                }
                else => break,
            }
        }
        Ok(assembler.finish()?)
    }
}
