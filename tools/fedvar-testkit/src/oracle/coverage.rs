//! Whom the files of each dataset cover.

use std::sync::OnceLock;

use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fixedbitset::FixedBitSet;

use crate::model::Model;
use crate::model::calls::Record;
use crate::model::cohort::{Dataset, FileLayout};
use crate::model::genome::Contig;
use crate::model::loci::{Locus, MAX_SYMBOLIC_DELETION_LENGTH, SYMBOLIC_DELETION, shows_structural_caller};
use crate::synth::line::Line;

/// What one dataset covers on one contig, apart from its targets.
#[derive(Clone)]
pub(super) struct ContigCoverage {
    /// The samples whose file has a record on the contig, or is a single-sample file with targets.
    pub samples: FixedBitSet,
    pub covers_structural: bool,
    /// The positions after it are a gap. The model's records are too dense for any other gap.
    pub last_position: u64,
}

/// The facts that do not depend on the sites and people that a query includes, computed on demand.
#[derive(Clone)]
pub struct CoverageCache {
    /// By contig and dataset.
    coverage: Vec<OnceLock<Vec<ContigCoverage>>>,
    /// By contig, the span of each locus with a deletion, in ascending order; of one period for a periodic contig.
    deletions: Vec<OnceLock<Vec<Interval>>>,
    /// By dataset.
    period_records: OnceLock<Vec<PeriodRecords>>,
}

/// The records of one dataset in the first period of a periodic contig.
#[derive(Clone, Default)]
struct PeriodRecords {
    record_count: u64,
    position_range: u64,
    max_end: u64,
}

pub(super) fn is_structural(variant: &Variant) -> bool {
    variant.alternate == SYMBOLIC_DELETION || variant.reference.len().abs_diff(variant.alternate.len()) >= 50
}

impl CoverageCache {
    pub fn new(contig_count: usize) -> Self {
        let (coverage, deletions) = (vec![OnceLock::new(); contig_count], vec![OnceLock::new(); contig_count]);
        Self { coverage, deletions, period_records: OnceLock::new() }
    }
}

impl Model {
    pub(super) fn get_coverage(&self, contig_index: usize) -> &[ContigCoverage] {
        let compute_coverage = |dataset| self.compute_coverage(&self.contigs[contig_index], dataset);
        self.coverage_cache.coverage[contig_index].get_or_init(|| self.datasets.iter().map(compute_coverage).collect())
    }

    /// Returns the loci up to `max_length` before `position` that have a deletion whose span includes it.
    pub(super) fn iter_deletion_loci(
        &self,
        contig_index: usize,
        position: u64,
        max_length: u64,
    ) -> impl Iterator<Item = Locus<'_>> {
        let spans = self.get_deletions(contig_index);
        spans[spans.partition_point(|span| span.start + max_length < position)..]
            .iter()
            .take_while(move |span| span.start < position)
            .filter(move |span| span.end >= position)
            .filter_map(move |span| self.get_loci(contig_index).find_locus(span.start))
    }

    fn get_deletions(&self, contig_index: usize) -> &[Interval] {
        let contig = &self.contigs[if self.pool.is_some() { 0 } else { contig_index }];
        self.coverage_cache.deletions[contig.index].get_or_init(|| {
            let loci = self.get_loci(contig.index).iter_within(Interval::new(1, contig.period));
            let spans = loci.filter_map(|locus| locus.build_variants().iter().map(Variant::span).max());
            spans.filter(|span| span.end > span.start).collect()
        })
    }

    fn compute_coverage(&self, contig: &Contig, dataset: &Dataset) -> ContigCoverage {
        // The files of a dataset are one call set. Those of single people have no structural record.
        let file_contigs = if dataset.file_layout == FileLayout::FilePerPerson { &[] } else { &self.contigs[..] };
        ContigCoverage {
            samples: self.find_covered_samples(contig, dataset),
            covers_structural: file_contigs.iter().any(|contig| self.has_structural_caller(contig, dataset)),
            last_position: self.find_last_covered_position(contig, dataset),
        }
    }

    fn find_covered_samples(&self, contig: &Contig, dataset: &Dataset) -> FixedBitSet {
        let (mut samples, mut record) =
            (FixedBitSet::with_capacity(dataset.sample_count() as usize), Record::default());
        let mut loci = self.get_loci(contig.index).iter_within(Interval::WHOLE_CONTIG);
        if dataset.file_layout != FileLayout::FilePerPerson {
            samples.set_range(.., loci.any(|locus| self.build_record(&locus, dataset, &mut record)));
            return samples;
        }
        samples.set_range(.., dataset.is_exome || dataset.has_reference_blocks);
        while let Some(locus) = loci.next().filter(|_| !samples.is_full()) {
            if self.build_record(&locus, dataset, &mut record) {
                samples.extend(record.calls.iter().map(|call| call.sample_index as usize));
            }
        }
        samples
    }

    fn has_structural_caller(&self, contig: &Contig, dataset: &Dataset) -> bool {
        let mut record = Record::default();
        let spans = self.get_deletions(contig.index).iter().filter(|span| span.base_count() > 100);
        let mut loci = spans.filter_map(|span| self.get_loci(contig.index).find_locus(span.start));
        loci.any(|locus| {
            shows_structural_caller(&locus.build_variants()[0])
                && self.build_record(&locus, dataset, &mut record)
                && record.is_listed[0]
        })
    }

    fn find_last_covered_position(&self, contig: &Contig, dataset: &Dataset) -> u64 {
        if self.pool.is_none() {
            return contig.length;
        }
        let survey_datasets = || self.datasets.iter().map(|dataset| self.survey_period(dataset)).collect();
        let period = &self.coverage_cache.period_records.get_or_init(survey_datasets)[dataset.index];
        let last_period_offset = contig.last_locus_position - contig.period;
        let record_count = period.record_count * (contig.last_locus_position / contig.period);
        let max_end = last_period_offset + period.max_end;
        let is_gap = record_count >= 1000
            && contig.length - max_end
                > (1000 * (last_period_offset + period.position_range) / (record_count - 1)).max(10_000);
        if is_gap { max_end } else { contig.length }
    }

    fn survey_period(&self, dataset: &Dataset) -> PeriodRecords {
        let (pool, period) = (self.pool.as_ref().expect("a periodic model has a pool"), self.contigs[0].period);
        let loci = self.get_loci(0).iter_within(Interval::new(1, period));
        let loci: Vec<_> = loci.filter(|locus| pool.select_entry(locus, dataset).is_some()).collect();
        let (Some(first), Some(last)) = (loci.first(), loci.last()) else { return PeriodRecords::default() };
        // A right-shifted record ends less than 100 bases after its locus.
        let last_loci = loci.iter().copied().filter(|locus| locus.position + 100 > last.position);
        let (mut record, mut max_end) = (Record::default(), 0);
        for locus in last_loci.chain(self.iter_deletion_loci(0, last.position, MAX_SYMBOLIC_DELETION_LENGTH)) {
            if self.build_record(&locus, dataset, &mut record) {
                max_end = Line::new(&locus, dataset, &record).span.end.max(max_end);
            }
        }
        PeriodRecords { record_count: loci.len() as u64, position_range: last.position - first.position, max_end }
    }
}
