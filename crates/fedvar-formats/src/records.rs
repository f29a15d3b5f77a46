//! Decoded records of one file, before lines of the same variant are merged.

mod possible_rows;

use std::collections::BTreeMap;
use std::ops::Range;

use fedvar_evaluate::sample_set::{count_set_bits, for_each_set_bit};
use fedvar_evaluate::{CalledSpan, RowKey};
use fedvar_genome::interval_link::IntervalLink;
use fedvar_genome::normalize::get_symbolic_id;
use fedvar_genome::survey::RecordOutline;
use fedvar_genome::variant::{Variant, VariantAttributes};

use crate::genotypes::{
    CALL_CLASS_COUNT, CARRIER_CLASSES, CallAnnotation, CallClass, Carrier, Dosage, Genotypes, PolyploidCall,
};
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

pub(crate) fn require_memory_limit(memory_size: usize) -> Result<()> {
    if memory_size <= MAX_MEMORY_SIZE {
        return Ok(());
    }
    Err(FormatError::LimitExceeded { subject: "the decoded size of one range in bytes", limit: MAX_MEMORY_SIZE as u64 })
}

/// The location of a set of sample columns in a [`RecordBatch`].
#[derive(Clone, Copy, Default)]
struct StoredSet {
    start: u32,
    count: u32,
}

pub(crate) enum ColumnSet<'a> {
    List(&'a [u32]),
    Bitmap(&'a [u64]),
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
    pub calls: Option<StoredCalls>,
}

/// The genotypes of a record, reduced to one ALT.
#[derive(Clone, Default)]
pub(crate) struct StoredCalls {
    sets: [StoredSet; CALL_CLASS_COUNT],
    carriers: Range<u32>,
    polyploid_calls: Range<u32>,
    half_called_columns: Range<u32>,
    evidence_columns: Range<u32>,
    genotype_hashes: Range<u32>,
    /// Those of the whole record, and the index of this ALT in it.
    annotations: Range<u32>,
    pub allele_index: u16,
}

/// Alleles and the arenas that hold their genotypes.
#[derive(Default)]
pub(crate) struct RecordBatch {
    pub sample_count: u32,
    pub alleles: Vec<RecordAllele>,
    pub spans: Vec<CalledSpan>,
    columns: Vec<u32>,
    words: Vec<u64>,
    carriers: Vec<Carrier>,
    polyploid_calls: Vec<PolyploidCall>,
    genotype_hashes: Vec<(u32, u64)>,
    annotations: Vec<CallAnnotation>,
    /// The bytes of alleles that are too long to be stored inline.
    text_size: usize,
}

impl RecordBatch {
    pub fn new(sample_count: u32) -> Self {
        Self { sample_count, ..Self::default() }
    }

    pub fn memory_size(&self) -> usize {
        size_of_val(&*self.alleles)
            + size_of_val(&*self.spans)
            + size_of_val(&*self.columns)
            + size_of_val(&*self.words)
            + size_of_val(&*self.carriers)
            + size_of_val(&*self.polyploid_calls)
            + size_of_val(&*self.genotype_hashes)
            + size_of_val(&*self.annotations)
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
            calls: None,
        });
    }

    pub fn get_last_alleles(&mut self, allele_count: usize) -> &mut [RecordAllele] {
        let start = self.alleles.len() - allele_count;
        &mut self.alleles[start..]
    }

    /// Sets the calls of the last alleles, which have `allele_indexes` in the record of `genotypes`.
    pub fn store_calls(&mut self, allele_indexes: &[u16], genotypes: &mut Genotypes) {
        let uncalled = self.store_set(genotypes.get_bitmap(CallClass::Uncalled));
        let singly_called = self.store_set(genotypes.get_bitmap(CallClass::SinglyCalled));
        let polyploid_calls = append_items(&mut self.polyploid_calls, &genotypes.polyploid_calls);
        let half_called_columns = append_items(&mut self.columns, &genotypes.half_called_columns);
        let annotations = append_items(&mut self.annotations, &genotypes.annotations);
        genotypes.carriers.sort_by_key(|carrier| carrier.allele);
        for (index, &allele) in (self.alleles.len() - allele_indexes.len()..).zip(allele_indexes) {
            let mut sets = [StoredSet::default(); CALL_CLASS_COUNT];
            (sets[CallClass::Uncalled as usize], sets[CallClass::SinglyCalled as usize]) = (uncalled, singly_called);
            if allele == 1 {
                for &(class, _) in &CARRIER_CLASSES {
                    sets[class as usize] = self.store_set(genotypes.get_bitmap(class));
                }
            }
            let carriers = &genotypes.carriers[genotypes.carriers.partition_point(|carrier| carrier.allele < allele)..];
            let carriers = &carriers[..carriers.partition_point(|carrier| carrier.allele == allele)];
            let carriers = append_items(&mut self.carriers, carriers);
            self.alleles[index].calls = Some(StoredCalls {
                sets,
                carriers,
                polyploid_calls: polyploid_calls.clone(),
                half_called_columns: half_called_columns.clone(),
                evidence_columns: 0..0,
                genotype_hashes: 0..0,
                annotations: annotations.clone(),
                allele_index: allele,
            });
        }
    }

    /// Adds a record without a variant. It extends the last line if that is adjacent and has equal calls.
    pub fn store_line_without_variant(&mut self, key: RowKey<'_>, genotypes: &mut Genotypes) {
        let is_continued = |last: &RecordAllele| {
            (last.variant.end + 1, &*last.variant.reference, &*last.variant.alternate)
                == (key.span.start, key.reference, key.alternate)
                && last.calls.as_ref().is_some_and(|calls| self.has_equal_ploidies(calls, genotypes))
        };
        if self.alleles.last().is_some_and(is_continued) {
            self.get_last_alleles(1)[0].variant.end = key.span.end;
            return;
        }
        self.push_allele(key.to_variant(), key.attributes, true);
        // A GT can name an ALT that the record lacks. Only the first ALT has carriers outside this list.
        genotypes.carriers.clear();
        self.store_calls(&[2], genotypes);
    }

    fn has_equal_ploidies(&self, calls: &StoredCalls, genotypes: &Genotypes) -> bool {
        let is_class_equal = |class| match (self.get_class(calls, class), genotypes.get_bitmap(class)) {
            (ColumnSet::Bitmap(words), bitmap) => words == bitmap,
            (ColumnSet::List(columns), bitmap) => {
                let is_in_bitmap = |&column: &u32| bitmap[column as usize / 64] >> (column % 64) & 1 == 1;
                columns.len() == count_set_bits(bitmap) as usize && columns.iter().all(is_in_bitmap)
            }
        };
        [CallClass::Uncalled, CallClass::SinglyCalled].into_iter().all(is_class_equal)
            && self.get_polyploid_calls(calls) == genotypes.polyploid_calls
            && self.get_half_called_columns(calls) == genotypes.half_called_columns
            && self.get_annotations(calls) == genotypes.annotations
    }

    #[inline]
    pub fn get_annotations(&self, calls: &StoredCalls) -> &[CallAnnotation] {
        &self.annotations[calls.annotations.start as usize..calls.annotations.end as usize]
    }

    pub fn get_half_called_columns(&self, calls: &StoredCalls) -> &[u32] {
        &self.columns[calls.half_called_columns.start as usize..calls.half_called_columns.end as usize]
    }

    /// Finds the samples that carry several symbolic ALTs of one type among the last alleles, which are of one record.
    #[cold]
    pub fn store_genotype_hashes(&mut self, allele_count: usize) {
        let mut indexes_by_type = BTreeMap::<_, Vec<_>>::new();
        for (index, allele) in self.alleles.iter().enumerate().skip(self.alleles.len() - allele_count) {
            if let Some(name) = get_symbolic_id(&allele.variant.alternate).and_then(|id| id.split(':').next()) {
                indexes_by_type.entry(name.to_owned()).or_default().push(index);
            }
        }
        for indexes in indexes_by_type.into_values().filter(|indexes| indexes.len() > 1) {
            let (mut copies, mut hashes) = (Vec::new(), Vec::new());
            for index in indexes {
                let allele = &self.alleles[index];
                let variant_hash = RowKey::new(&allele.variant, allele.attributes).compute_hash();
                self.visit_carriers(allele, |column, dosage| {
                    copies.push((column, index, variant_hash.wrapping_mul(dosage.copy_count.into())));
                });
            }
            copies.sort_unstable();
            for copies in copies.chunk_by(|left, right| left.0 == right.0).filter(|copies| copies.len() > 1) {
                let genotype_hash = copies.iter().fold(0, |sum, entry| entry.2.wrapping_add(sum));
                hashes.extend(copies.iter().map(|&(column, index, _)| (index, column, genotype_hash)));
            }
            hashes.sort_unstable();
            for hashes in hashes.chunk_by(|left, right| left.0 == right.0) {
                let entries: Vec<_> = hashes.iter().map(|&(_, column, hash)| (column, hash)).collect();
                let calls = self.alleles[hashes[0].0].calls.as_mut().expect("the allele has a carrier");
                calls.genotype_hashes = append_items(&mut self.genotype_hashes, &entries);
            }
        }
    }

    fn visit_carriers(&self, allele: &RecordAllele, mut visit: impl FnMut(u32, Dosage)) {
        let Some(calls) = &allele.calls else { return };
        self.get_other_carriers(calls).iter().for_each(|carrier| visit(carrier.column, carrier.dosage));
        for (class, dosage) in CARRIER_CLASSES {
            match self.get_class(calls, class) {
                ColumnSet::List(columns) => columns.iter().for_each(|&column| visit(column, dosage)),
                ColumnSet::Bitmap(words) => for_each_set_bit(words, |column| visit(column, dosage)),
            }
        }
    }

    /// Returns, in ascending order, each column that has a [`fedvar_evaluate::LineFact::RecordCopies`], with its hash.
    pub fn get_genotype_hashes(&self, calls: &StoredCalls) -> &[(u32, u64)] {
        &self.genotype_hashes[calls.genotype_hashes.start as usize..calls.genotype_hashes.end as usize]
    }

    /// Sets the columns with uncounted evidence of each of the last alleles.
    pub fn store_evidence(&mut self, evidence: &[Vec<u32>]) {
        for (allele, columns) in self.alleles.iter_mut().rev().zip(evidence.iter().rev()) {
            if let Some(calls) = &mut allele.calls {
                calls.evidence_columns = append_items(&mut self.columns, columns);
            }
        }
    }

    /// Returns the uncalled samples whose copy number shows the allele.
    pub fn get_evidence_columns(&self, calls: &StoredCalls) -> &[u32] {
        &self.columns[calls.evidence_columns.start as usize..calls.evidence_columns.end as usize]
    }

    fn is_stored_as_bitmap(&self, count: u32) -> bool {
        count > self.sample_count / 64
    }

    #[inline(always)]
    fn store_set(&mut self, bitmap: &[u64]) -> StoredSet {
        // Most sets are empty.
        let is_empty = match *bitmap {
            [word] => word == 0,
            _ => bitmap.iter().fold(0, |union, word| union | word) == 0,
        };
        if is_empty { StoredSet::default() } else { self.store_nonempty_set(bitmap) }
    }

    fn store_nonempty_set(&mut self, bitmap: &[u64]) -> StoredSet {
        let count = count_set_bits(bitmap);
        if self.is_stored_as_bitmap(count) {
            return StoredSet { start: append_items(&mut self.words, bitmap).start, count };
        }
        let start = self.columns.len() as u32;
        for_each_set_bit(bitmap, |column| self.columns.push(column));
        StoredSet { start, count }
    }

    #[inline]
    pub fn get_class(&self, calls: &StoredCalls, class: CallClass) -> ColumnSet<'_> {
        let StoredSet { start, count } = calls.sets[class as usize];
        if self.is_stored_as_bitmap(count) {
            ColumnSet::Bitmap(&self.words[start as usize..][..self.sample_count.div_ceil(64) as usize])
        } else {
            ColumnSet::List(&self.columns[start as usize..][..count as usize])
        }
    }

    /// Returns the carriers that are in none of the [`CARRIER_CLASSES`].
    pub fn get_other_carriers(&self, calls: &StoredCalls) -> &[Carrier] {
        &self.carriers[calls.carriers.start as usize..calls.carriers.end as usize]
    }

    pub fn get_polyploid_calls(&self, calls: &StoredCalls) -> &[PolyploidCall] {
        &self.polyploid_calls[calls.polyploid_calls.start as usize..calls.polyploid_calls.end as usize]
    }
}

fn append_items<T: Copy>(arena: &mut Vec<T>, items: &[T]) -> Range<u32> {
    let start = arena.len() as u32;
    if !items.is_empty() {
        arena.extend_from_slice(items);
    }
    start..arena.len() as u32
}
