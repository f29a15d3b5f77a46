//! A computed VCF file and its index.
//!
//! A record is one uncompressed block with its first nine columns, then the pool's blocks. The ID
//! column pads the first block, so that every period of every contig has the same offsets.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use fedvar_formats::bgzf::{EOF_MARKER, compress_block};
use fedvar_formats::{IndexFormat, IndexWriter, VirtualOffset, VirtualRange};
use fedvar_genome::interval::Interval;

use super::template::{Template, TemplateFile, TemplateRecord};
use crate::computed::copy_part;
use crate::model::pool::PERIOD;
use crate::synth::vcf::MULTI_FIELD_FORMAT;

/// The combined width of CHROM, POS, ID and the digits of END.
const PADDED_WIDTH: usize = 26;
const TBI_WINDOW_SHIFT: u32 = 14;

fn encode_first_block(record: &TemplateRecord, contig_name: &str, period: u64) -> Vec<u8> {
    let position = (record.span.start + period * PERIOD).to_string();
    let end = if record.is_symbolic { (record.span.end + period * PERIOD).to_string() } else { String::new() };
    let id_width = PADDED_WIDTH - contig_name.len() - position.len() - end.len();
    let start_columns = format!("{contig_name}\t{position}\t{:0<id_width$}\t", "v");
    let end_key: &[u8] = if record.is_symbolic { b";END=" } else { b"" };
    let text = [start_columns.as_bytes(), &record.allele_columns, end_key, end.as_bytes(), MULTI_FIELD_FORMAT].concat();
    let mut block = Vec::new();
    compress_block(&text, 0, &mut block);
    block
}

pub(super) struct DataLayout {
    header_size: u64,
    /// The offset of each record in a period, then the size of a period.
    record_offsets: Vec<u64>,
    /// The runs of a period's records that the index treats alike: their span and their end offset.
    index_runs: Vec<(Interval, u64)>,
}

impl DataLayout {
    pub fn new(template: &Template) -> Self {
        let (mut record_offsets, mut index_runs) = (vec![0], Vec::<(Interval, u64)>::new());
        let get_windows = |span: Interval| [span.start, span.end].map(|position| (position - 1) >> TBI_WINDOW_SHIFT);
        let mut offset = 0;
        for record in &template.records {
            offset +=
                encode_first_block(record, "1", 0).len() as u64 + (record.pool_range.end - record.pool_range.start);
            record_offsets.push(offset);
            match index_runs.last_mut() {
                Some((span, end_offset)) if get_windows(*span) == get_windows(record.span) => *end_offset = offset,
                _ => index_runs.push((record.span, offset)),
            }
        }
        Self { header_size: template.header_blocks.len() as u64, record_offsets, index_runs }
    }

    fn period_size(&self) -> u64 {
        self.record_offsets[self.record_offsets.len() - 1]
    }

    pub fn compute_file_size(&self, file: &TemplateFile) -> u64 {
        self.header_size + (file.periods.end - file.periods.start) * self.period_size() + EOF_MARKER.len() as u64
    }

    pub fn build_index(&self, file: &TemplateFile) -> Vec<u8> {
        let mut writer = IndexWriter::new(IndexFormat::Tbi);
        let mut start = VirtualOffset::new(self.header_size, 0);
        for period in file.periods.clone() {
            let period_offset = start.block_offset();
            for &(span, end_offset) in &self.index_runs {
                let end = VirtualOffset::new(period_offset + end_offset, 0);
                let span = Interval::new(span.start + period * PERIOD, span.end + period * PERIOD);
                writer.add_record(0, span, VirtualRange::new(std::mem::replace(&mut start, end), end));
            }
        }
        writer.finish_vcf(&[&file.contig_name])
    }

    /// Fills `output` from `offset`. The range is inside the file.
    pub fn read_range(
        &self,
        template: &Template,
        pool: &File,
        file: &TemplateFile,
        mut offset: u64,
        mut output: &mut [u8],
    ) -> io::Result<()> {
        copy_part(&template.header_blocks, &mut offset, &mut output);
        let (first_period, mut offset) =
            (file.periods.start + offset / self.period_size(), offset % self.period_size());
        for period in first_period..file.periods.end {
            let first_index = self.record_offsets.partition_point(|&record_offset| record_offset <= offset) - 1;
            offset -= self.record_offsets[first_index];
            for record in &template.records[first_index..] {
                if output.is_empty() {
                    return Ok(());
                }
                copy_part(&encode_first_block(record, &file.contig_name, period), &mut offset, &mut output);
                let pool_offset = record.pool_range.start + std::mem::take(&mut offset);
                let size = output.len().min((record.pool_range.end - pool_offset) as usize);
                pool.read_exact_at(output.split_off_mut(..size).unwrap_or_default(), pool_offset)?;
            }
        }
        copy_part(&EOF_MARKER, &mut offset, &mut output);
        Ok(())
    }
}
