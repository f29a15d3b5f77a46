//! Reads the rows of a legacy summary as lines.

use std::ops::Range;

use bytes::Bytes;
use fedvar_evaluate::key::unpack_bases;
use fedvar_evaluate::sample_set::{Members, SetDecoder};
use fedvar_evaluate::{Call, ClassMembers, Detail, EvaluateError, Genotype, RowKey, Selection};
use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{read_byte_string, read_varint, read_varint_u32};

use super::{BlockExtent, CARRIERS_SECTION, CHECKSUM_SIZE, LegacyContig, ROWS_SECTION};
use crate::summary::page::{PageCheck, PageRead};

/// The flags of a row. The high four bits hold the bases of an SNV.
const IS_SNV: u8 = 1;
const HAS_UNCOUNTED_EVIDENCE: u8 = 2;
const HAS_DOSAGE_COUNTS: u8 = 4;
const HAS_IRREGULAR_COUNTS: u8 = 8;

/// The scope of a row, below its index. Most rows have none of these bits, and no entry.
const IS_HIDDEN_IF_PASS_ONLY: u64 = 1;
const IS_HIDDEN_IF_UNFILTERED: u64 = 2;
/// The row is not a variant, but the counts of a symbolic ALT over all its ends.
const IS_SYMBOLIC_TOTAL: u64 = 4;
const ROW_INDEX_SHIFT: u32 = 3;

/// The checksum covers the block's identity, so that it cannot pass for another.
pub fn has_checksum(block: &[u8], section: usize, block_index: usize) -> bool {
    let Some((content, expected)) = block.split_last_chunk() else { return false };
    let mut checksum = libdeflater::Crc::new();
    checksum.update(&((block_index as u64) << 8 | section as u64).to_le_bytes());
    checksum.update(content);
    checksum.sum().to_le_bytes() == *expected
}

fn strip_checksum(block: &[u8]) -> &[u8] {
    &block[..block.len().saturating_sub(CHECKSUM_SIZE)]
}

/// The counts of one variant in one file, for one value of `pass_only`.
pub struct LegacyLine<'a> {
    pub key: RowKey<'a>,
    pub has_uncounted_evidence: bool,
    carrier_count: u32,
    called_sample_count: u32,
    homozygous_count: u32,
    allele_count: u32,
    hemizygous_count: u32,
    filtered_carrier_count: u32,
    allele_number: u32,
    /// Starts with the encoded carriers, unless it is empty.
    carrier_set: &'a [u8],
}

impl<'a> LegacyLine<'a> {
    #[inline(always)]
    fn decode(input: &mut &'a [u8], position: &mut u64) -> Option<Self> {
        let flags = *input.split_off_first()?;
        *position = position.checked_add(read_varint(input)?)?;
        let (reference, alternate, end) = if flags & IS_SNV != 0 {
            let (reference, alternate) = unpack_bases(flags);
            (reference, alternate, *position)
        } else {
            let mut read_allele = || str::from_utf8(read_byte_string(input)?).ok().filter(|text| !text.is_empty());
            (read_allele()?, read_allele()?, position.checked_add(read_varint(input)?)?)
        };
        let (carrier_count, called_sample_count) = (read_varint_u32(input)?, read_varint_u32(input)?);
        let mut read_count = |flag, default| if flags & flag == 0 { Some(default) } else { read_varint_u32(input) };
        Some(Self {
            key: RowKey { span: Interval::new(*position, end), reference, alternate, attributes: Default::default() },
            has_uncounted_evidence: flags & HAS_UNCOUNTED_EVIDENCE != 0,
            carrier_count,
            called_sample_count,
            homozygous_count: read_count(HAS_DOSAGE_COUNTS, 0)?,
            allele_count: read_count(HAS_DOSAGE_COUNTS, carrier_count)?,
            hemizygous_count: read_count(HAS_IRREGULAR_COUNTS, 0)?,
            filtered_carrier_count: read_count(HAS_IRREGULAR_COUNTS, 0)?,
            allele_number: read_count(HAS_IRREGULAR_COUNTS, called_sample_count.wrapping_mul(2))?,
            carrier_set: &[],
        })
    }

    /// Returns whether the source file can state more: version 0.1 did not read CN, LGT, SVTYPE, CHR2 or a symbolic
    /// ALT without brackets.
    pub fn needs_source(&self) -> bool {
        self.has_uncounted_evidence || !self.key.alternate.bytes().all(|base| b"ACGTN".contains(&base))
    }

    /// Returns numbers of haploid and diploid genotypes that have these counts, carriers first, if there are any.
    fn list_genotypes(&self, column_count: u32) -> Option<[(Genotype, u32); 7]> {
        let heterozygous_count =
            self.carrier_count.checked_sub(self.homozygous_count)?.checked_sub(self.hemizygous_count)?;
        let reference_count = self.called_sample_count.checked_sub(self.carrier_count)?;
        let single_count = self.called_sample_count.checked_mul(2)?.checked_sub(self.allele_number)?;
        let single_count = single_count.checked_sub(self.hemizygous_count)?;
        let single_carrier_count = single_count.saturating_sub(reference_count);
        // A variant that only lines without GT show lists nobody.
        let is_listed = self.called_sample_count > 0 || !self.has_uncounted_evidence;
        (self.allele_count.checked_sub(self.homozygous_count)? == self.carrier_count).then_some([
            (Genotype::HETEROZYGOUS, heterozygous_count.checked_sub(single_carrier_count)?),
            (Genotype::HOMOZYGOUS, self.homozygous_count),
            (Genotype::HEMIZYGOUS, self.hemizygous_count),
            (Genotype::new(1, false, 1), single_carrier_count),
            (Genotype::new(0, false, 1), single_count.min(reference_count)),
            (Genotype::REFERENCE, reference_count.saturating_sub(single_count)),
            (Genotype::UNCALLED, if is_listed { column_count.checked_sub(self.called_sample_count)? } else { 0 }),
        ])
    }

    /// Visits calls that add up to the stored counts. Who has which is unknown, so the first has all carriers.
    pub fn visit_calls(
        &self,
        detail: Detail,
        column_count: u32,
        decoder: &mut SetDecoder,
        mut visit: impl FnMut(Call, u32, ClassMembers<'_>) -> Result<(), EvaluateError>,
    ) -> Result<(), EvaluateError> {
        let genotypes = self.list_genotypes(column_count).ok_or(EvaluateError::NeedsDetail(Detail::Calls))?;
        let mut members = ClassMembers::Unknown;
        if column_count == 1 {
            members = ClassMembers::Known(Members::List(&[0]));
        } else if detail == Detail::Carriers && !self.carrier_set.is_empty() {
            let carriers = decoder.decode_set(&mut &*self.carrier_set, column_count);
            members = ClassMembers::Known(carriers.ok_or(EvaluateError::Malformed { position: self.key.span.start })?);
        }
        let mut filtered_count = self.filtered_carrier_count.min(self.carrier_count);
        for (genotype, count) in genotypes {
            let failing_count = count.min(filtered_count);
            filtered_count -= failing_count;
            for (is_passing, count) in [(false, failing_count), (true, count - failing_count)] {
                if count > 0 {
                    visit(Call::new(genotype, is_passing), count, members)?;
                    if let ClassMembers::Known(carriers) = &mut members {
                        *carriers = Members::List(&[]);
                    }
                }
            }
        }
        Ok(())
    }
}

impl LegacyContig {
    pub(super) fn plan_read(&self, source_index: usize, section: usize, block_index: usize) -> PageRead {
        let range = self.get_byte_range(section, block_index);
        PageRead { source_index, range, check: PageCheck::Legacy { section, block_index } }
    }

    /// Appends the reads that [`Self::visit_lines`] needs.
    pub(in crate::summary) fn plan_rows(
        &self,
        source_index: usize,
        selection: Selection,
        detail: Detail,
        reads: &mut Vec<PageRead>,
    ) {
        for block_index in self.select_blocks(selection) {
            reads.push(self.plan_read(source_index, ROWS_SECTION, block_index));
            if detail > Detail::Counts {
                reads.push(self.plan_read(source_index, CARRIERS_SECTION, block_index));
            }
        }
    }

    /// Visits the lines of `selection`. `get_block` returns the verified bytes of a planned range.
    pub(in crate::summary) fn visit_lines<'a>(
        &self,
        selection: Selection,
        detail: Detail,
        pass_only: bool,
        get_block: impl Fn(Range<u64>) -> &'a Bytes,
        mut visit: impl FnMut(LegacyLine<'a>),
    ) -> Result<(), EvaluateError> {
        for block_index in self.select_blocks(selection) {
            let get_content = |section| strip_checksum(get_block(self.get_byte_range(section, block_index)));
            let (extent, carriers) =
                (self.extents[block_index], (detail > Detail::Counts).then(|| get_content(CARRIERS_SECTION)));
            visit_block(extent, get_content(ROWS_SECTION), carriers, selection, pass_only, &mut visit)
                .ok_or(EvaluateError::Malformed { position: extent.first_position })?;
        }
        Ok(())
    }
}

/// Returns `None` if the content is malformed or contradicts `extent`.
fn visit_block<'a>(
    extent: BlockExtent,
    mut rows: &'a [u8],
    mut carriers: Option<&'a [u8]>,
    selection: Selection,
    pass_only: bool,
    mut visit: impl FnMut(LegacyLine<'a>),
) -> Option<()> {
    let (row_count, mut scopes) = (read_varint(&mut rows)?, read_byte_string(&mut rows)?);
    let mut read_scope = || if scopes.is_empty() { Some(u64::MAX) } else { read_varint(&mut scopes) };
    let hiding_bits = IS_SYMBOLIC_TOTAL | if pass_only { IS_HIDDEN_IF_PASS_ONLY } else { IS_HIDDEN_IF_UNFILTERED };
    let (mut next_scope, mut position) = (read_scope()?, extent.first_position);
    for row_index in 0..row_count {
        let mut line = LegacyLine::decode(&mut rows, &mut position)?;
        if position > extent.positions().end || line.key.span.end > extent.max_end() {
            return None;
        }
        if position > selection.interval.end {
            break;
        }
        let has_scope = next_scope >> ROW_INDEX_SHIFT == row_index;
        let scope = if has_scope { std::mem::replace(&mut next_scope, read_scope()?) } else { 0 };
        if let Some(sets) = carriers.as_mut().filter(|_| line.carrier_count > 0 && scope & IS_SYMBOLIC_TOTAL == 0) {
            line.carrier_set = sets;
            read_byte_string(sets)?;
        }
        if scope & hiding_bits == 0 && selection.selects(line.key.span) {
            visit(line);
        }
    }
    Some(())
}
