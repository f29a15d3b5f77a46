//! Writes TBI and CSI indexes with the bins, chunks and offsets that htslib produces.

use std::collections::BTreeMap;

use fedvar_genome::interval::Interval;

use super::binning::Binning;
use crate::bgzf::{VirtualOffset, VirtualRange, compress_all};

/// A bin that covers fewer compressed bytes is merged into its parent, if the parent exists.
const MIN_BIN_SIZE: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IndexFormat {
    Tbi,
    Csi { min_shift: u32, depth: u32 },
}

#[derive(Default)]
struct ContigBins {
    chunks_by_bin: BTreeMap<u32, Vec<VirtualRange>>,
    /// For each window, the first record that overlaps it or a later window.
    linear_index: Vec<VirtualOffset>,
    range: VirtualRange,
    record_count: u64,
}

/// Builds an index from the records of a file, in file order.
pub struct IndexWriter {
    format: IndexFormat,
    binning: Binning,
    contigs: Vec<ContigBins>,
}

impl IndexWriter {
    /// # Panics
    /// If `depth` exceeds 10, or `min_shift + 3 * depth` exceeds 62.
    pub fn new(format: IndexFormat) -> Self {
        let binning = match format {
            IndexFormat::Tbi => Binning::TBI,
            IndexFormat::Csi { min_shift, depth } => Binning::new(min_shift, depth).expect("valid CSI parameters"),
        };
        Self { format, binning, contigs: Vec::new() }
    }

    /// Adds the record stored in `range`. Consecutive records of one bin can be added as one.
    ///
    /// `contig_number` counts the contigs that have records for VCF, and the header's contigs for BCF.
    pub fn add_record(&mut self, contig_number: u32, span: Interval, range: VirtualRange) {
        if self.contigs.len() <= contig_number as usize {
            self.contigs.resize_with(contig_number as usize + 1, ContigBins::default);
        }
        let contig = &mut self.contigs[contig_number as usize];
        let windows = self.binning.compute_windows(span);
        let chunks = contig.chunks_by_bin.entry(self.binning.find_containing_bin(&windows)).or_default();
        match chunks.last_mut() {
            Some(chunk) if chunk.end == contig.range.end => chunk.end = range.end,
            _ => chunks.push(range),
        }
        if contig.linear_index.len() <= *windows.end() as usize {
            contig.linear_index.resize(*windows.end() as usize + 1, range.start);
        }
        if contig.record_count == 0 {
            contig.range.start = range.start;
        }
        contig.range.end = range.end;
        contig.record_count += 1;
    }

    /// Returns the compressed index of a VCF file whose contig `n` is `contig_names[n]`.
    pub fn finish_vcf(self, contig_names: &[impl AsRef<str>]) -> Vec<u8> {
        let names: Vec<u8> = contig_names.iter().flat_map(|name| name.as_ref().bytes().chain([0])).collect();
        let mut settings = Vec::new();
        // Format, contig column, start column, end column, comment character, skipped lines, names size.
        write_words(&mut settings, [2, 1, 2, 0, u32::from(b'#'), 0, names.len() as u32]);
        settings.extend(names);
        self.finish(contig_names.len(), &settings)
    }

    /// Returns the compressed index of a BCF file whose header has `contig_count` contigs.
    ///
    /// # Panics
    /// If the format is TBI.
    pub fn finish_bcf(self, contig_count: usize) -> Vec<u8> {
        assert_ne!(self.format, IndexFormat::Tbi, "TBI cannot index BCF");
        self.finish(contig_count, &[])
    }

    fn finish(mut self, contig_count: usize, settings: &[u8]) -> Vec<u8> {
        self.contigs.resize_with(contig_count, ContigBins::default);
        let is_tbi = self.format == IndexFormat::Tbi;
        let mut output = if is_tbi { b"TBI\x01" } else { b"CSI\x01" }.to_vec();
        if is_tbi {
            write_words(&mut output, [contig_count as u32]);
            output.extend(settings);
        } else {
            write_words(&mut output, [self.binning.min_shift, self.binning.depth, settings.len() as u32]);
            output.extend(settings);
            write_words(&mut output, [contig_count as u32]);
        }
        for contig in &mut self.contigs {
            contig.merge_small_bins(self.binning);
            contig.write_bins(self.binning, is_tbi, &mut output);
        }
        output.extend(0u64.to_le_bytes());
        compress_all(&output, 1)
    }
}

impl ContigBins {
    fn merge_small_bins(&mut self, binning: Binning) {
        let bins: Vec<u32> = self.chunks_by_bin.keys().rev().copied().collect();
        for bin in bins {
            let mut chunks = self.chunks_by_bin.remove(&bin).unwrap_or_default();
            chunks.sort_unstable();
            let size = VirtualRange::new(chunks[0].start, chunks[chunks.len() - 1].end).block_distance();
            if binning.compute_level(bin) > 0
                && size < MIN_BIN_SIZE
                && let Some(parent_chunks) = self.chunks_by_bin.get_mut(&((bin - 1) / 8))
            {
                parent_chunks.extend(chunks);
            } else {
                self.chunks_by_bin.insert(bin, super::coalesce_ranges(chunks, 0));
            }
        }
    }

    fn write_bins(&self, binning: Binning, is_tbi: bool, output: &mut Vec<u8>) {
        let has_records = self.record_count > 0;
        write_words(output, [self.chunks_by_bin.len() as u32 + u32::from(has_records)]);
        let mut write_bin = |bin: u32, first_offset: VirtualOffset, chunks: &[VirtualRange]| {
            write_words(output, [bin]);
            if !is_tbi {
                output.extend(first_offset.0.to_le_bytes());
            }
            write_words(output, [chunks.len() as u32]);
            output.extend(chunks.iter().flat_map(|chunk| [chunk.start.0, chunk.end.0]).flat_map(u64::to_le_bytes));
        };
        for (&bin, chunks) in &self.chunks_by_bin {
            write_bin(bin, self.linear_index[*binning.compute_bin_windows(bin).start() as usize], chunks);
        }
        if has_records {
            let record_counts = VirtualRange::new(VirtualOffset(self.record_count), VirtualOffset(0));
            write_bin(binning.pseudo_bin(), VirtualOffset(0), &[self.range, record_counts]);
        }
        if is_tbi {
            write_words(output, [self.linear_index.len() as u32]);
            output.extend(self.linear_index.iter().flat_map(|offset| offset.0.to_le_bytes()));
        }
    }
}

fn write_words<const N: usize>(output: &mut Vec<u8>, words: [u32; N]) {
    output.extend(words.into_iter().flat_map(u32::to_le_bytes));
}
