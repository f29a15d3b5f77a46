//! Turns the decoded records of a dataset's files into blocks.

use std::collections::BTreeMap;

use fedvar_evaluate::sample_set::{Members, count_set_bits};
use fedvar_evaluate::{
    Block, BlockBuilder, BlockOptions, Call, CallFilter, CallQuality, CallSpans, ClassMembers, Detail, EvaluateError,
    FileColumns, Genotype, Line, LineFact, RowKey, SampleSet, SitesOnlyEvidence, Strata,
};
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::TypeSet;
use smallvec::{SmallVec, smallvec};

use crate::genotypes::{CARRIER_CLASSES, CallAnnotation, CallClass, Dosage};
use crate::records::{ColumnSet, RecordAllele, RecordBatch, Records, StoredCalls};

/// The lines of a file are nearly sorted, but in runs that are too short for the standard sort to detect.
/// Insertion over up to this many lines sorts them, or at least lengthens the runs.
const MAX_INSERTION_DISTANCE: usize = 16;

/// Records of one file.
#[derive(Clone, Copy)]
pub struct FileRecords<'a> {
    pub records: &'a Records,
    pub file: &'a FileColumns,
}

impl<'a> FileRecords<'a> {
    /// Returns the lines in the order of the file.
    #[inline]
    pub fn iter_lines(self) -> impl Iterator<Item = RecordLine<'a>> + Clone {
        let (batches, file) = (self.records.batches.iter(), self.file);
        batches.flat_map(move |batch| batch.alleles.iter().map(move |allele| RecordLine { allele, batch, file }))
    }
}

/// The lines and the spans of several files, ready to be merged for any interval.
pub struct SortedLines<'a> {
    lines: Vec<RecordLine<'a>>,
    spans: CallSpans,
}

impl<'a> SortedLines<'a> {
    pub fn new(files: impl IntoIterator<Item = FileRecords<'a>>, call_filter: CallFilter) -> Self {
        let (mut lines, mut spans, mut is_sorted) = (Vec::<RecordLine<'a>>::new(), CallSpans::new(call_filter), true);
        for (file_number, file) in (0..).zip(files) {
            let file_start = lines.len();
            for called in file.records.iter_spans() {
                spans.add_column((file_number, file.file), called);
            }
            spans.add_lines(file.iter_lines().map(|line| (file_number, line))).expect("a record has all its sets");
            file.iter_lines().for_each(|line| {
                let min_index = lines.len().saturating_sub(MAX_INSERTION_DISTANCE).max(file_start);
                let mut index = lines.len();
                while index > 0 && lines[index - 1].variant() > line.variant() {
                    if index == min_index {
                        is_sorted = false;
                        break;
                    }
                    index -= 1;
                }
                lines.insert(index, line);
            });
        }
        if !is_sorted {
            lines.sort_by_key(RecordLine::variant);
        }
        Self { lines, spans }
    }

    pub fn get_spans(&self) -> &CallSpans {
        &self.spans
    }

    /// Adds the variants that overlap `interval`, which is that of `builder`.
    pub fn push_rows(&self, interval: Interval, builder: &mut BlockBuilder<'_>) {
        let lines = &self.lines[..self.lines.partition_point(|line| line.variant().position <= interval.end)];
        let lines =
            &lines[lines.iter().take_while(|line| line.key().get_certain_interval().end < interval.start).count()..];
        for lines in lines.chunk_by(|left, right| left.variant() == right.variant()) {
            if lines[0].key().get_certain_interval().end >= interval.start {
                builder.push_row(lines).expect("a record has all its sets");
            }
        }
    }

    /// Returns the blocks of `interval`. They are exact if every record was decoded that overlaps it or the next
    /// [`fedvar_evaluate::MAX_COUNTED_BASE_COUNT`] bases.
    pub fn build_blocks(&self, strata: &Strata, interval: Interval, options: BlockOptions) -> Vec<Block> {
        let mut builder = BlockBuilder::new(strata, interval, &self.spans, &[options]);
        self.push_rows(interval, &mut builder);
        builder.finish().swap_remove(0)
    }
}

/// One ALT of one record of one file.
#[derive(Clone, Copy)]
pub struct RecordLine<'a> {
    allele: &'a RecordAllele,
    batch: &'a RecordBatch,
    file: &'a FileColumns,
}

impl<'a> RecordLine<'a> {
    pub fn variant(&self) -> &'a Variant {
        &self.allele.variant
    }

    fn has_evidence_without_calls(&self) -> bool {
        self.allele.calls.is_none() && self.allele.has_uncounted_evidence
    }

    #[inline]
    fn get_class(&self, calls: &StoredCalls, class: CallClass) -> (Members<'a>, u32) {
        match self.batch.get_class(calls, class) {
            ColumnSet::List(columns) => (Members::List(columns), columns.len() as u32),
            ColumnSet::Bitmap(words) => (Members::Bitmap(words), count_set_bits(words)),
        }
    }

    #[cold]
    fn visit_calls_with_siblings(
        &self,
        calls: &StoredCalls,
        mut visit: impl FnMut(Call, u32, ClassMembers<'_>) -> Result<(), EvaluateError>,
    ) -> Result<(), EvaluateError> {
        let (hashes, is_passing) = (self.batch.get_genotype_hashes(calls), self.allele.is_passing);
        let (mut columns_by_call, mut remaining_count) = (BTreeMap::<_, Vec<u32>>::new(), self.batch.sample_count);
        for (genotype @ Genotype { copy_count, called_count, .. }, columns) in self.partition_columns(calls).sets {
            columns.as_members().for_each(|column| {
                let call = match hashes.binary_search_by_key(&column, |entry| entry.0) {
                    Ok(index) => {
                        let fact = LineFact::RecordCopies { genotype_hash: hashes[index].1, copy_count, called_count };
                        Call::with_fact(genotype, is_passing, fact)
                    }
                    Err(_) => Call::new(genotype, is_passing),
                };
                columns_by_call.entry(call).or_default().push(column);
                remaining_count -= 1;
            });
        }
        for (call, columns) in columns_by_call {
            visit(call, columns.len() as u32, ClassMembers::Known(Members::List(&columns)))?;
        }
        visit(Call::new(Genotype::REFERENCE, is_passing), remaining_count, ClassMembers::Remainder)
    }

    /// Returns disjoint sets of all columns but the diploid reference calls. The stored classes can overlap.
    fn partition_columns(&self, calls: &StoredCalls) -> ColumnPartition {
        let (batch, mut partition) =
            (self.batch, ColumnPartition { sets: Vec::new(), column_count: self.batch.sample_count });
        let set_dosage = |Dosage { copy_count, is_exclusive }| {
            move |genotype: Genotype| Genotype { copy_count, is_exclusive, ..genotype }
        };
        let set_called_count = |called_count| move |genotype: Genotype| Genotype { called_count, ..genotype };
        for carrier in batch.get_other_carriers(calls) {
            partition.change_column(carrier.column, set_dosage(carrier.dosage));
        }
        for (class, dosage) in CARRIER_CLASSES {
            partition.change_columns(self.get_class(calls, class).0, set_dosage(dosage));
        }
        partition.change_columns(self.get_class(calls, CallClass::SinglyCalled).0, set_called_count(1));
        partition.change_columns(self.get_class(calls, CallClass::Uncalled).0, set_called_count(0));
        for call in batch.get_polyploid_calls(calls) {
            partition.change_column(call.column, set_called_count(call.called_count));
        }
        for &column in batch.get_half_called_columns(calls) {
            partition.change_column(column, |genotype| Genotype { is_half_call: true, ..genotype });
        }
        for &column in batch.get_evidence_columns(calls) {
            partition.change_column(column, |genotype| Genotype { is_uncounted_evidence: true, ..genotype });
        }
        partition
    }
}

impl Line for RecordLine<'_> {
    #[inline]
    fn key(&self) -> RowKey<'_> {
        RowKey::new(&self.allele.variant, self.allele.attributes)
    }

    fn file(&self) -> &FileColumns {
        self.file
    }

    fn sites_only_evidence(&self) -> SitesOnlyEvidence {
        if self.allele.is_unconfirmed {
            return SitesOnlyEvidence::Unconfirmed;
        }
        SitesOnlyEvidence::new(self.has_evidence_without_calls() && self.file.column_count == 0, self.allele.is_passing)
    }

    #[inline]
    fn may_have_spans(&self) -> bool {
        self.allele.calls.as_ref().is_some_and(|calls| {
            !matches!(self.batch.get_class(calls, CallClass::Uncalled), ColumnSet::List([]))
                || !self.batch.get_half_called_columns(calls).is_empty()
                || self.key().is_invariant()
                || self.batch.get_annotations(calls).iter().any(|annotation| annotation.quality == CallQuality::Low)
        })
    }

    #[inline]
    fn visit_calls(
        &self,
        _: Detail,
        mut visit: impl FnMut(Call, u32, ClassMembers<'_>) -> Result<(), EvaluateError>,
    ) -> Result<(), EvaluateError> {
        if self.file.column_count > 0 && self.has_evidence_without_calls() {
            let call = match self.file.column_count {
                1 => Call::new(Genotype { is_uncounted_evidence: true, ..Genotype::UNCALLED }, self.allele.is_passing),
                // The builder sets the hash, because a file's summary does not know its people.
                _ => Call::with_fact(
                    Genotype::UNCALLED,
                    self.allele.is_passing,
                    LineFact::SharedEvidence { people_hash: 0 },
                ),
            };
            return visit(call, self.file.column_count, ClassMembers::Remainder);
        }
        let Some(calls) = &self.allele.calls else { return Ok(()) };
        if self.key().is_possible() {
            let (genotype, columns) = self.batch.get_possible_calls(calls);
            return visit(Call::new(genotype, true), columns.len() as u32, ClassMembers::Known(Members::List(columns)));
        }
        let (batch, mut remaining_count) = (self.batch, self.batch.sample_count);
        if !batch.get_genotype_hashes(calls).is_empty() {
            return self.visit_calls_with_siblings(calls, visit);
        }
        let create_call = |genotype| Call::new(genotype, self.allele.is_passing);
        let mut annotations = batch.get_annotations(calls);
        if !annotations.is_empty() && !self.key().has_no_variant() && !TypeSet::SMALL.contains(self.key().classify()) {
            annotations = &[];
        }
        let mut splitter = ClassSplitter::new(annotations, calls.allele_index, self.allele.is_passing);
        let mut visit_set = |genotype, (columns, column_count): (Members<'_>, u32)| {
            remaining_count -= column_count;
            if column_count == 0 {
                Ok(())
            } else if annotations.is_empty() {
                visit(create_call(genotype), column_count, ClassMembers::Known(columns))
            } else {
                splitter.visit_class(genotype, columns, &mut visit)
            }
        };
        let is_diploid_first_allele = matches!(batch.get_class(calls, CallClass::SinglyCalled), ColumnSet::List([]))
            && batch.get_other_carriers(calls).is_empty()
            && batch.get_polyploid_calls(calls).is_empty()
            && batch.get_half_called_columns(calls).is_empty()
            && batch.get_evidence_columns(calls).is_empty();
        if is_diploid_first_allele {
            visit_set(Genotype::HETEROZYGOUS, self.get_class(calls, CallClass::Heterozygous))?;
            visit_set(Genotype::HOMOZYGOUS, self.get_class(calls, CallClass::Homozygous))?;
            visit_set(Genotype::UNCALLED, self.get_class(calls, CallClass::Uncalled))?;
        } else {
            for (genotype, columns) in &self.partition_columns(calls).sets {
                visit_set(*genotype, (columns.as_members(), columns.count_samples() as u32))?;
            }
        }
        let columns = splitter.list_other_low_quality_columns();
        if !columns.is_empty() {
            remaining_count -= columns.len() as u32;
            let call = create_call(Genotype { quality: CallQuality::Low, ..Genotype::REFERENCE });
            visit(call, columns.len() as u32, ClassMembers::Known(Members::List(&columns)))?;
        }
        visit(create_call(Genotype::REFERENCE), remaining_count, ClassMembers::Remainder)
    }
}

/// Divides the columns with one genotype by their quality and their phase.
struct ClassSplitter<'a> {
    annotations: &'a [CallAnnotation],
    /// By annotation, whether its column was in a visited class.
    is_visited: SmallVec<[bool; 16]>,
    allele_index: u16,
    is_passing: bool,
}

impl<'a> ClassSplitter<'a> {
    #[inline]
    fn new(annotations: &'a [CallAnnotation], allele_index: u16, is_passing: bool) -> Self {
        Self { annotations, is_visited: smallvec![false; annotations.len()], allele_index, is_passing }
    }

    fn visit_class(
        &mut self,
        genotype: Genotype,
        columns: Members<'_>,
        visit: &mut impl FnMut(Call, u32, ClassMembers<'_>) -> Result<(), EvaluateError>,
    ) -> Result<(), EvaluateError> {
        let mut entries = SmallVec::<[_; 4]>::new();
        columns.for_each(|column| entries.push((self.take_annotation(genotype, column), column)));
        entries.sort_unstable();
        for entries in entries.chunk_by(|left, right| left.0 == right.0) {
            let (quality, haplotype_index, phase_set) = entries[0].0;
            let genotype = Genotype { quality, haplotype_index, ..genotype };
            let call = match phase_set {
                Some(phase_set) => Call::with_fact(genotype, self.is_passing, LineFact::PhaseSet(phase_set)),
                None => Call::new(genotype, self.is_passing),
            };
            let columns: SmallVec<[_; 4]> = entries.iter().map(|entry| entry.1).collect();
            visit(call, columns.len() as u32, ClassMembers::Known(Members::List(&columns)))?;
        }
        Ok(())
    }

    /// Returns the quality, the haplotype index and the phase set of `column` for this ALT.
    fn take_annotation(&mut self, genotype: Genotype, column: u32) -> (CallQuality, Option<u8>, Option<u32>) {
        let Ok(index) = self.annotations.binary_search_by_key(&column, |annotation| annotation.column) else {
            return Default::default();
        };
        let CallAnnotation { quality, phased_alleles, phase_set, .. } = self.annotations[index];
        self.is_visited[index] = true;
        if genotype.copy_count == 0 {
            return (quality.min(CallQuality::Unknown), None, None);
        }
        let alleles = phased_alleles.filter(|_| genotype.copy_count == 1);
        let haplotype_index =
            (0..2).find(|&index| alleles.is_some_and(|alleles| alleles[usize::from(index)] == self.allele_index));
        (quality, haplotype_index, haplotype_index.and(phase_set))
    }

    #[inline]
    fn list_other_low_quality_columns(&self) -> Vec<u32> {
        let annotations = self.annotations.iter().zip(&self.is_visited).filter(|(_, is_visited)| !**is_visited);
        annotations
            .filter(|(annotation, _)| annotation.quality == CallQuality::Low)
            .map(|entry| entry.0.column)
            .collect()
    }
}

/// Disjoint sets of columns, each with its genotype. Any other column is a diploid reference call.
struct ColumnPartition {
    sets: Vec<(Genotype, SampleSet)>,
    column_count: u32,
}

impl ColumnPartition {
    fn find_set(&mut self, genotype: Genotype) -> &mut SampleSet {
        let index = self.sets.iter().position(|(other, _)| *other == genotype).unwrap_or_else(|| {
            self.sets.push((genotype, SampleSet::with_capacity(self.column_count)));
            self.sets.len() - 1
        });
        &mut self.sets[index].1
    }

    fn change_column(&mut self, column: u32, change: impl Fn(Genotype) -> Genotype) {
        let old_entry = self.sets.iter_mut().find(|(_, columns)| columns.contains(column));
        let old_genotype = old_entry.map_or(Genotype::REFERENCE, |(genotype, columns)| {
            columns.remove(column);
            *genotype
        });
        self.find_set(change(old_genotype)).insert(column);
    }

    fn change_columns(&mut self, columns: Members<'_>, change: impl Fn(Genotype) -> Genotype) {
        if let Members::List([]) = columns {
            return;
        }
        let mut unchanged_columns = SampleSet::with_capacity(self.column_count);
        unchanged_columns.insert_members(columns);
        for index in 0..self.sets.len() {
            let (genotype, set) = &mut self.sets[index];
            if set.overlaps(&unchanged_columns) {
                let (genotype, shared_columns) = (change(*genotype), set.intersect(&unchanged_columns));
                set.remove_all(&shared_columns);
                unchanged_columns.remove_all(&shared_columns);
                self.sets.push((genotype, shared_columns));
            }
        }
        self.sets.push((change(Genotype::REFERENCE), unchanged_columns));
    }
}
