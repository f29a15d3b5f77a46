//! The steps with which a worker answers from decoded records and from summaries.

use std::sync::Arc;

use bytes::Bytes;
use fedvar_evaluate::{
    BaselineCursor, BaselineSum, BlockOptions, ContigCoverage, Declarations, EvaluateError, EvaluationOptions,
    Evaluator, FileColumns, Group, Lookup, Operation, ROW_TABLE_LENGTH, RegionAnswer, RowKey, Strata, TaskAnswer,
    VariantCounts,
};
use fedvar_formats::summary::{
    EncodedPart, PagePlan, PageSource, PagedSummary, PlanOutcome, Precision, SummaryMetadata, SummaryWriter,
};
use fedvar_formats::{Result, SortedLines};
use fedvar_genome::ambiguity::compute_affected_bases;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_genome::variant::Variant;

/// All that an [`Evaluator`] borrows.
pub struct Query {
    pub contig: ContigKey,
    pub strata: Arc<Strata>,
    pub coverage: ContigCoverage,
    pub groups: Option<Vec<Group>>,
    pub options: EvaluationOptions,
}

impl Query {
    /// A query of everybody, in a dataset that declares nothing.
    pub fn new(contig: &str, strata: Arc<Strata>, pass_only: bool) -> Self {
        let coverage = ContigCoverage::new(&strata, Declarations::default(), |_| &[]);
        let options = EvaluationOptions { pass_only, ..EvaluationOptions::default() };
        Self { contig: ContigKey::new(contig), strata, coverage, groups: None, options }
    }

    /// Answers from blocks of `interval`, with the least detail that suffices.
    pub fn answer_from_lines(
        &self,
        lines: &SortedLines<'_>,
        interval: Interval,
        (size, has_totals): (usize, bool),
        operation: &Operation,
    ) -> TaskAnswer {
        let evaluator = self.create_evaluator();
        let evaluate = |detail| {
            evaluator.evaluate(
                operation,
                &lines.build_blocks(&self.strata, interval, BlockOptions { detail, size, has_totals }),
            )
        };
        let mut detail = evaluator.predict_detail(operation);
        loop {
            match evaluate(detail) {
                Err(EvaluateError::NeedsDetail(next_detail)) if next_detail > detail => detail = next_detail,
                outcome => return outcome.unwrap(),
            }
        }
    }

    pub fn create_evaluator(&self) -> Evaluator<'_> {
        let Self { contig, strata, coverage, groups, options } = self;
        Evaluator { contig, sequence: None, strata, coverage, groups: groups.as_deref(), options }
    }

    /// Answers from `sources`, whose bytes are `files`. Also returns the last plan.
    fn answer_from_pages(
        &self,
        sources: &[PageSource<'_>],
        files: &[Bytes],
        operation: &Operation,
        mut precision: Precision,
    ) -> Result<(TaskAnswer, PagePlan)> {
        let evaluator = self.create_evaluator();
        loop {
            let plan = PagePlan::new(sources, &evaluator, operation, precision);
            let mut pages = Vec::new();
            for read in &plan.reads {
                pages.push(files[read.source_index].slice(read.range.start as usize..read.range.end as usize));
                read.verify(&pages[pages.len() - 1])?;
            }
            match plan.answer(sources, &evaluator, operation, &pages)? {
                PlanOutcome::Answer(answer) => return Ok((answer, plan)),
                PlanOutcome::Replan(next_precision) => precision = next_precision,
            }
        }
    }

    /// Answers from summaries: one for each of `columns`, or one for the dataset.
    pub fn answer_from_summaries(
        &self,
        files: &[Bytes],
        columns: Option<&[FileColumns]>,
        operation: &Operation,
    ) -> Result<(TaskAnswer, PagePlan)> {
        let heads = files.iter().map(|bytes| PagedSummary::parse(bytes, bytes.len() as u64));
        let heads = heads.collect::<Result<Vec<_>>>()?;
        let mut sources = Vec::new();
        for (index, head) in heads.iter().enumerate() {
            let contig = &head.contigs[&self.contig];
            sources.push(PageSource { contig, file: columns.map(|columns| &columns[index]) });
        }
        self.answer_from_pages(&sources, files, operation, Precision::predict(&self.create_evaluator(), operation))
    }

    /// Answers from the summary of a dataset, as a task that is all of its work does.
    pub fn answer_only_task(&self, file: &Bytes, operation: &Operation) -> Result<TaskAnswer> {
        let head = PagedSummary::parse(file, file.len() as u64)?;
        let sources = [PageSource { contig: &head.contigs[&self.contig], file: None }];
        let precision = Precision::predict(&self.create_evaluator(), operation).with_counted_people();
        Ok(self.answer_from_pages(&sources, std::slice::from_ref(file), operation, precision)?.0)
    }

    /// Returns the rows of `answer` with their baselines, or `None` for a row whose baseline the answer lacks.
    pub fn list_rows(&self, interval: Interval, answer: &RegionAnswer) -> Vec<(Variant, Option<VariantCounts>)> {
        let (mut keys, mut rows) = (Vec::new(), Vec::new());
        for (key, counts) in answer.rows.iter() {
            let lacks_baseline =
                key.span.start < interval.start && answer.baseline.lacks_variant(key.span.start, key.classify());
            keys.extend((!lacks_baseline).then_some(key));
            rows.push((key.to_variant(), (!lacks_baseline).then_some(counts)));
        }
        let baselines = sum_baselines(&keys, answer);
        rows.iter_mut()
            .filter_map(|row| row.1.as_mut())
            .zip(baselines)
            .for_each(|(counts, baseline)| *counts += baseline);
        rows
    }
}

/// Returns the baseline of `answer` for each of the ascending `keys`.
pub fn sum_baselines(keys: &[RowKey<'_>], answer: &RegionAnswer) -> Vec<VariantCounts> {
    let (mut cursor, mut baselines) = (BaselineCursor::new(answer.baseline.clone()), Vec::new());
    for keys in keys.chunk_by(|left, right| left.span.start / ROW_TABLE_LENGTH == right.span.start / ROW_TABLE_LENGTH) {
        let (mut sum, start_index) = (BaselineSum::new(keys.iter().copied()), baselines.len());
        sum.add_baseline(&mut cursor, Interval::new(keys[0].span.start, keys[keys.len() - 1].span.start)).unwrap();
        baselines.resize(start_index + keys.len(), VariantCounts::default());
        sum.add_to_rows(&mut baselines[start_index..], |counts| counts);
    }
    baselines
}

pub fn create_lookup(variant: Variant) -> Lookup {
    let interval = variant.span().enclose(compute_affected_bases(&variant, None));
    Lookup {
        has_no_composite: false,
        neighborhood: None,
        variant,
        other_reading: None,
        interval,
        search_interval: interval,
        breakend_contig: None,
        composite_region: None,
    }
}

/// Returns a summary of one contig, with a part that starts at each of the ascending `part_starts`.
pub fn write_summary(
    contig: &ContigKey,
    strata: &Arc<Strata>,
    lines: &SortedLines<'_>,
    part_starts: &[u64],
    page_sizes: [usize; 2],
) -> Bytes {
    let (mut writer, mut start) = (SummaryWriter::new(Vec::new()).unwrap(), 0);
    writer.start_contig(contig.clone(), strata.clone()).unwrap();
    for &next_start in part_starts.iter().chain([&(MAX_POSITION + 1)]) {
        let interval = Interval::new(std::mem::replace(&mut start, next_start), next_start - 1);
        let part = EncodedPart::build_with_page_sizes(page_sizes, strata, interval, lines.get_spans(), |builder| {
            lines.push_rows(interval, builder);
            Ok::<_, ()>(())
        });
        let mut part = part.unwrap();
        part.add_region_counts(strata).min_page_size = page_sizes[0];
        let occupied_intervals = part.list_occupied_intervals();
        writer.write_part(part, &occupied_intervals).unwrap();
    }
    writer.finish(SummaryMetadata { number_count: strata.number_count(), ..Default::default() }).unwrap().into()
}
