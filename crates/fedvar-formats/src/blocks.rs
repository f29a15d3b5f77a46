//! Turns the decoded records of a dataset's files into blocks.

use fedvar_evaluate::{
    Block, BlockBuilder, BlockOptions, Call, CallFilter, CallSpans, ClassMembers, Detail, EvaluateError, FileColumns,
    Genotype, Line, LineFact, RepeatedLines, RowKey, SitesOnlyEvidence, Strata,
};
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::variant::Variant;

use crate::records::{RecordAllele, RecordBatch, Records};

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
    /// Sorted by variant.
    repeated_lines: Vec<RepeatedLines<'a>>,
    spans: CallSpans,
}

impl<'a> SortedLines<'a> {
    pub fn new(files: impl IntoIterator<Item = FileRecords<'a>>, call_filter: CallFilter) -> Self {
        let (mut lines, mut spans, mut is_sorted) = (Vec::<RecordLine<'a>>::new(), CallSpans::new(call_filter), true);
        let (mut indels, mut repeated_lines) = (Vec::new(), Vec::new());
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
                indels.extend(RepeatedLines::can_repeat(&line.key()).then_some(line));
            });
            indels.sort_by_key(RecordLine::variant);
            for lines in
                indels.chunk_by(|left, right| left.variant() == right.variant()).filter(|lines| lines.len() > 1)
            {
                RepeatedLines::append_rows(file.file, lines, &mut repeated_lines).expect("a record has all its sets");
            }
            indels.clear();
        }
        repeated_lines.sort_by(|left, right| left.variant.cmp(&right.variant));
        if !is_sorted {
            lines.sort_by_key(RecordLine::variant);
        }
        Self { lines, repeated_lines, spans }
    }

    /// Does [`CallSpans::find_long_repeats`].
    pub fn with_long_repeats(mut self, sequence: Option<&dyn ContigSequence>) -> Self {
        self.spans.find_long_repeats(sequence);
        self
    }

    pub fn get_spans(&self) -> &CallSpans {
        &self.spans
    }

    /// Adds the variants that overlap `interval`, which is that of `builder`.
    pub fn push_rows(&self, interval: Interval, builder: &mut BlockBuilder<'_>) {
        let lines = &self.lines[..self.lines.partition_point(|line| line.variant().position <= interval.end)];
        let lines =
            &lines[lines.iter().take_while(|line| line.key().get_certain_interval().end < interval.start).count()..];
        let repeated_rows = self.repeated_lines.chunk_by(|left, right| left.variant == right.variant);
        let mut repeated_rows = repeated_rows.filter(|rows| rows[0].variant.span().overlaps(interval)).peekable();
        // A row with the key of `next_variant` stays open for the lines of that variant.
        let mut push_repeated_rows = |next_variant: Option<&Variant>, builder: &mut BlockBuilder<'_>| {
            while let Some(rows) =
                repeated_rows.next_if(|rows| next_variant.is_none_or(|next| rows[0].variant <= *next))
            {
                rows.iter().for_each(|row| row.add_calls(builder));
                if next_variant != Some(&rows[0].variant) {
                    builder.end_row(rows[0].get_key());
                }
            }
        };
        for lines in lines.chunk_by(|left, right| left.variant() == right.variant()) {
            if lines[0].key().get_certain_interval().end >= interval.start {
                push_repeated_rows(Some(lines[0].variant()), builder);
                builder.push_row(lines).expect("a record has all its sets");
            }
        }
        push_repeated_rows(None, builder);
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
        self.allele.calls.is_empty() && self.allele.has_uncounted_evidence
    }
}

impl Line for RecordLine<'_> {
    #[inline]
    fn key(&self) -> RowKey<'_> {
        RowKey::new(&self.allele.variant, self.allele.attributes)
    }

    #[inline]
    fn file(&self) -> &FileColumns {
        self.file
    }

    #[inline]
    fn sites_only_evidence(&self) -> SitesOnlyEvidence {
        if self.allele.is_unconfirmed {
            return SitesOnlyEvidence::Unconfirmed;
        }
        SitesOnlyEvidence::new(self.has_evidence_without_calls() && self.file.column_count == 0, self.allele.is_passing)
    }

    #[inline]
    fn may_have_spans(&self) -> bool {
        self.allele.calls.has_uncertain_call || (!self.allele.calls.is_empty() && self.key().is_invariant())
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
        let mut classes = self.batch.iter_classes(&self.allele.calls);
        classes.try_for_each(|(call, column_count, members)| visit(call.clone(), column_count, members))
    }
}
