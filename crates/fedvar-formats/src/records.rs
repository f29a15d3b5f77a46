//! Decoded records of one file, before lines of the same variant are merged.

mod possible_rows;

use std::ops::Range;

use fedvar_evaluate::sample_set::{Members, for_each_set_bit};
use fedvar_evaluate::{Call, CallQuality, CalledSpan, ClassMembers, Genotype, RowKey};
use fedvar_genome::interval_link::IntervalLink;
use fedvar_genome::survey::RecordOutline;
use fedvar_genome::variant::{Variant, VariantAttributes};
use fedvar_genome::variant_type::TypeSet;

use crate::genotypes::{ColumnMask, Genotypes, LineAllele};
use crate::{FormatError, Result};

/// The limit of the decoded form of one range. It also keeps indexes into a [`RecordBatch`] within 32 bits.
const MAX_MEMORY_SIZE: usize = 1 << 30;

/// Facts about every record that was read, whether or not its alleles were kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecordStatistics {
    pub record_count: u64,
    pub first_position: Option<u64>,
    pub last_position: u64,
    /// The largest end of any REF or variant span.
    pub max_end: u64,
    pub max_left_shift: u64,
    /// A record with a POS above `last_position` ended the decoding. It is not counted.
    pub has_stopped_early: bool,
}

impl RecordStatistics {
    #[inline]
    pub(crate) fn require_sorted(&self, position: u64) -> Result<()> {
        if position >= self.last_position {
            return Ok(());
        }
        let reason = format!("it follows a record at position {}; the file must be sorted", self.last_position);
        Err(FormatError::InvalidRecord { position, reason })
    }
}

/// The selected alleles of consecutive records.
#[derive(Default)]
pub struct Records {
    pub statistics: RecordStatistics,
    /// Every record that was read, if the decoder `measures_spans`.
    pub outlines: Vec<RecordOutline>,
    /// Those of the records in `outlines`.
    pub interval_links: Vec<IntervalLink>,
    pub(crate) batches: Vec<RecordBatch>,
    memory_size: usize,
}

impl Records {
    pub(crate) fn new(
        statistics: RecordStatistics,
        batch: RecordBatch,
        outlines: Vec<RecordOutline>,
        interval_links: Vec<IntervalLink>,
    ) -> Self {
        let memory_size = batch.memory_size() + size_of_val(&*outlines) + size_of_val(&*interval_links);
        let batches = if batch.alleles.is_empty() && batch.spans.is_empty() { Vec::new() } else { vec![batch] };
        Self { statistics, outlines, interval_links, batches, memory_size }
    }

    /// Returns the called spans, if the decoder `keeps_spans`.
    pub fn iter_spans(&self) -> impl Iterator<Item = &CalledSpan> {
        self.batches.iter().flat_map(|batch| &batch.spans)
    }

    pub fn memory_size(&self) -> usize {
        self.memory_size
    }

    /// Appends the records that follow these in the file.
    pub fn append(&mut self, next: Self) -> Result<()> {
        let (statistics, next_statistics) = (&mut self.statistics, next.statistics);
        next_statistics.first_position.map_or(Ok(()), |position| statistics.require_sorted(position))?;
        statistics.record_count += next_statistics.record_count;
        statistics.first_position = statistics.first_position.or(next_statistics.first_position);
        statistics.last_position = statistics.last_position.max(next_statistics.last_position);
        statistics.max_end = statistics.max_end.max(next_statistics.max_end);
        statistics.max_left_shift = statistics.max_left_shift.max(next_statistics.max_left_shift);
        statistics.has_stopped_early |= next_statistics.has_stopped_early;
        self.batches.extend(next.batches);
        self.outlines.extend(next.outlines);
        self.interval_links.extend(next.interval_links);
        self.memory_size += next.memory_size;
        require_memory_limit(self.memory_size)
    }
}

#[inline]
pub(crate) fn require_memory_limit(memory_size: usize) -> Result<()> {
    if memory_size <= MAX_MEMORY_SIZE {
        return Ok(());
    }
    Err(FormatError::LimitExceeded { subject: "the decoded size of one range in bytes", limit: MAX_MEMORY_SIZE as u64 })
}

const RECENT_CALL_COUNT: usize = 23;

/// Where in a [`RecordBatch`] the columns of a class are.
#[derive(Clone, Copy)]
enum StoredColumns {
    List {
        start: u32,
    },
    Bitmap {
        start: u32,
    },
    /// Those in no other class of the line.
    Remainder,
}

/// The columns with one call on one line. It has at least one.
struct StoredClass {
    call: Call,
    column_count: u32,
    columns: StoredColumns,
}

/// One variant of one record. Its calls count the copies of all ALTs that are this variant.
pub(crate) struct RecordAllele {
    pub variant: Variant,
    pub attributes: VariantAttributes,
    /// The record has no GT, and its INFO/AC is not 0.
    pub has_uncounted_evidence: bool,
    /// See [`fedvar_evaluate::SitesOnlyEvidence::Unconfirmed`].
    pub is_unconfirmed: bool,
    pub is_passing: bool,
    pub calls: StoredCalls,
}

/// The genotypes of a record, reduced to one ALT.
#[derive(Clone, Default)]
pub(crate) struct StoredCalls {
    /// Empty for a line without calls.
    classes: Range<u32>,
    /// A call has a missing allele and no ALT, or a low quality.
    pub has_uncertain_call: bool,
}

impl StoredCalls {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.classes.is_empty()
    }
}

/// Alleles and the arenas that hold their genotypes.
#[derive(Default)]
pub(crate) struct RecordBatch {
    pub sample_count: u32,
    pub alleles: Vec<RecordAllele>,
    pub spans: Vec<CalledSpan>,
    classes: Vec<StoredClass>,
    columns: Vec<u32>,
    words: Vec<u64>,
    /// The lines of one sample have few distinct calls, and share them. Each follows the result of
    /// [`Genotypes::encode_only_call`] and whether its line passes FILTER, and is at the hash of both.
    recent_calls: [Option<((u16, bool), StoredCalls)>; RECENT_CALL_COUNT],
    /// The bytes of alleles that are too long to be stored inline.
    text_size: usize,
}

impl RecordBatch {
    pub fn new(sample_count: u32) -> Self {
        Self { sample_count, ..Self::default() }
    }

    #[inline]
    pub fn memory_size(&self) -> usize {
        size_of_val(&*self.alleles)
            + size_of_val(&*self.spans)
            + size_of_val(&*self.classes)
            + size_of_val(&*self.columns)
            + size_of_val(&*self.words)
            + self.text_size
    }

    /// Adds an ALT without calls.
    #[inline(always)]
    pub fn push_allele(&mut self, variant: Variant, attributes: VariantAttributes, is_passing: bool) {
        let get_heap_size = |is_heap_allocated: bool, capacity: usize| if is_heap_allocated { capacity } else { 0 };
        self.text_size += get_heap_size(variant.reference.is_heap_allocated(), variant.reference.capacity())
            + get_heap_size(variant.alternate.is_heap_allocated(), variant.alternate.capacity());
        self.alleles.push(RecordAllele {
            variant,
            attributes,
            has_uncounted_evidence: false,
            is_unconfirmed: false,
            is_passing,
            calls: StoredCalls::default(),
        });
    }

    #[inline]
    pub fn get_last_alleles(&mut self, allele_count: usize) -> &mut [RecordAllele] {
        let start = self.alleles.len() - allele_count;
        &mut self.alleles[start..]
    }

    /// Sets the calls of the last alleles, which have `allele_indexes` in the record of `genotypes`.
    pub fn store_calls(&mut self, allele_indexes: &[u16], genotypes: &mut Genotypes) -> Result<()> {
        genotypes.sort_by_allele();
        // By `is_annotated`, the calls of every ALT that nobody has.
        let mut shared_calls = [None, None];
        for (line_index, &index) in (self.alleles.len() - allele_indexes.len()..).zip(allele_indexes) {
            let RecordAllele { ref variant, attributes, is_passing, .. } = self.alleles[line_index];
            let key = RowKey::new(variant, attributes);
            let allele =
                LineAllele { index, is_annotated: TypeSet::SMALL.contains(key.classify()) || key.has_no_variant() };
            let mut store_classes = |genotypes: &mut Genotypes| self.store_classes(allele, is_passing, genotypes);
            let calls = match genotypes.encode_only_call(allele) {
                Some(code) => self.share_classes(code, allele, is_passing, genotypes),
                None if genotypes.lacks_allele(index) => shared_calls[usize::from(allele.is_annotated)]
                    .get_or_insert_with(|| store_classes(genotypes))
                    .clone(),
                None => store_classes(genotypes),
            };
            self.alleles[line_index].calls = calls;
            require_memory_limit(self.memory_size())?;
        }
        Ok(())
    }

    /// Does [`Self::store_classes`], unless a recent line had the same `code` and `is_passing`.
    #[inline(always)]
    fn share_classes(
        &mut self,
        code: u16,
        allele: LineAllele,
        is_passing: bool,
        genotypes: &mut Genotypes,
    ) -> StoredCalls {
        let (key, index) = ((code, is_passing), usize::from(2 * code + u16::from(is_passing)) % RECENT_CALL_COUNT);
        match &self.recent_calls[index] {
            Some((recent_key, calls)) if *recent_key == key => calls.clone(),
            _ => {
                let calls = self.store_classes(allele, is_passing, genotypes);
                self.recent_calls[index].insert((key, calls)).1.clone()
            }
        }
    }

    #[inline(never)]
    fn store_classes(&mut self, allele: LineAllele, is_passing: bool, genotypes: &mut Genotypes) -> StoredCalls {
        let (start, mut column_count, mut has_uncertain_call) = (self.classes.len() as u32, self.sample_count, false);
        genotypes.visit_calls(allele, |genotype, fact, columns| {
            has_uncertain_call |=
                (genotype.called_count == 0) | genotype.is_half_call | (genotype.quality == CallQuality::Low);
            let call = match fact {
                Some(fact) => Call::with_fact(genotype, is_passing, fact),
                None => Call::new(genotype, is_passing),
            };
            column_count -= self.push_class(call, columns);
        });
        if column_count > 0 {
            let call = Call::new(Genotype::REFERENCE, is_passing);
            self.classes.push(StoredClass { call, column_count, columns: StoredColumns::Remainder });
        }
        StoredCalls { classes: start..self.classes.len() as u32, has_uncertain_call }
    }

    /// Returns the number of columns in the ascending `masks`.
    #[inline]
    fn push_class(&mut self, call: Call, masks: &[ColumnMask]) -> u32 {
        let column_count: u32 = masks.iter().map(|entry| entry.mask.count_ones()).sum();
        let columns = if column_count > (self.sample_count / 64).max(1) {
            let start = self.words.len();
            self.words.resize(start + self.sample_count.div_ceil(64) as usize, 0);
            masks.iter().for_each(|entry| self.words[start + entry.group_index as usize] |= entry.mask);
            StoredColumns::Bitmap { start: start as u32 }
        } else {
            let start = self.columns.len() as u32;
            for &ColumnMask { group_index, mask } in masks {
                for_each_set_bit(&[mask], |bit| self.columns.push(64 * group_index + bit));
            }
            StoredColumns::List { start }
        };
        self.classes.push(StoredClass { call, column_count, columns });
        column_count
    }

    /// Returns each call of a line with the number of its columns, and those columns.
    #[inline]
    pub fn iter_classes(&self, calls: &StoredCalls) -> impl Iterator<Item = (&Call, u32, ClassMembers<'_>)> {
        self.classes[calls.classes.start as usize..calls.classes.end as usize].iter().map(|class| {
            let members = match class.columns {
                StoredColumns::List { start } => {
                    ClassMembers::Known(Members::List(&self.columns[start as usize..][..class.column_count as usize]))
                }
                StoredColumns::Bitmap { start } => ClassMembers::Known(Members::Bitmap(
                    &self.words[start as usize..][..self.sample_count.div_ceil(64) as usize],
                )),
                StoredColumns::Remainder => ClassMembers::Remainder,
            };
            (&class.call, class.column_count, members)
        })
    }

    /// Adds a record without a variant. It extends the last line if that is adjacent and has equal calls.
    pub fn store_line_without_variant(&mut self, key: RowKey<'_>, genotypes: &mut Genotypes) -> Result<()> {
        // A GT can name an ALT that the record lacks. Only the first ALT has carriers outside this list.
        genotypes.carriers.clear();
        let sizes = (self.classes.len(), self.columns.len(), self.words.len());
        let calls = self.store_classes(LineAllele { index: 2, is_annotated: true }, true, genotypes);
        let is_continued = |last: &RecordAllele| {
            (last.variant.end + 1, &*last.variant.reference, &*last.variant.alternate)
                == (key.span.start, key.reference, key.alternate)
                && self.iter_classes(&last.calls).eq(self.iter_classes(&calls))
        };
        if self.alleles.last().is_some_and(is_continued) {
            self.get_last_alleles(1)[0].variant.end = key.span.end;
            self.classes.truncate(sizes.0);
            self.columns.truncate(sizes.1);
            self.words.truncate(sizes.2);
        } else {
            self.push_allele(key.to_variant(), key.attributes, true);
            self.get_last_alleles(1)[0].calls = calls;
        }
        require_memory_limit(self.memory_size())
    }
}
