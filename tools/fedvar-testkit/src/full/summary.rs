//! A computed summary. Its blocks repeat with the period, and only its head depends on the file.

use bytes::Bytes;
use fedvar_formats::summary::{
    BlockExtent, CHECKSUM_SIZE, ContigFacts, ContigHead, FAN_OUT, SourceIdentity, SummaryHead, Totals, compute_checksum,
};
use fedvar_genome::interval::Interval;

use super::data::copy_part;
use super::template::{Template, TemplateFile};
use crate::model::pool::PERIOD;

struct BodyBlock {
    offset: u64,
    content: Bytes,
    checksum: [u8; CHECKSUM_SIZE],
}

/// The blocks of any file with one number of periods.
pub(super) struct SummaryBody {
    blocks: Vec<BodyBlock>,
    pub size: u64,
}

impl SummaryBody {
    pub fn new(template: &Template, period_count: usize) -> Self {
        let list_blocks = || template.summary_blocks.iter().cycle().take(period_count * template.summary_blocks.len());
        let repeat_period = |contents: Vec<Bytes>| vec![contents; period_count].concat();
        let mut sections: Vec<Vec<Bytes>> = vec![
            list_blocks().map(|block| block.rows.clone()).collect(),
            list_blocks().map(|block| block.carriers.clone()).collect(),
            repeat_period(template.summary_blocks.iter().map(|block| block.totals.encode().into()).collect()),
        ];
        let mut level: Vec<Totals> = list_blocks().map(|block| block.totals.clone()).collect();
        while level.len() > 1 {
            let sum_totals = |parts: &[Totals]| {
                let mut sum = Totals::default();
                parts.iter().for_each(|totals| sum.add(totals));
                sum
            };
            level = level.chunks(FAN_OUT).map(sum_totals).collect();
            sections.push(level.iter().map(|totals| totals.encode().into()).collect());
        }
        let mut body = Self { blocks: Vec::new(), size: 0 };
        for (section, contents) in sections.into_iter().enumerate() {
            for (block_index, content) in contents.into_iter().enumerate() {
                let (offset, checksum) = (body.size, compute_checksum(&content, section, block_index));
                body.size += (content.len() + CHECKSUM_SIZE) as u64;
                body.blocks.push(BodyBlock { offset, content, checksum });
            }
        }
        body
    }

    pub fn encode_head(&self, template: &Template, file: &TemplateFile, source: SourceIdentity) -> Vec<u8> {
        let shift_extents = |period: u64| {
            let extents = template.summary_blocks.iter().map(|block| block.extent);
            extents.map(move |extent| BlockExtent { first_position: extent.first_position + period * PERIOD, ..extent })
        };
        let extents: Vec<_> = file.periods.clone().flat_map(shift_extents).collect();
        let max_end = template.records.iter().map(|record| record.span.end).max().unwrap_or(0);
        let facts = ContigFacts {
            name: file.contig_name.clone(),
            extent: Interval::new(extents[0].first_position, max_end + (file.periods.end - 1) * PERIOD),
            max_left_shift: template.max_left_shift,
            left_margin: 0,
        };
        let block_sizes = self.blocks.iter().map(|block| (block.content.len() + CHECKSUM_SIZE) as u32).collect();
        SummaryHead { source, contigs: vec![ContigHead { facts, extents, block_sizes }] }.encode()
    }

    /// Fills `output` from `offset` in the body.
    pub fn read_range(&self, mut offset: u64, mut output: &mut [u8]) {
        let first_index = self.blocks.partition_point(|block| block.offset <= offset) - 1;
        offset -= self.blocks[first_index].offset;
        for block in &self.blocks[first_index..] {
            if output.is_empty() {
                return;
            }
            copy_part(&block.content, &mut offset, &mut output);
            copy_part(&block.checksum, &mut offset, &mut output);
        }
    }
}
