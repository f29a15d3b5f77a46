//! What datasets add to runs of consecutive loci of a list. A run costs little more than one locus.

use std::ops::Range;

use fedvar_evaluate::VariantCounts;

/// The sum of some results in which the variant is neither listed nor shown by any evidence.
#[derive(Clone, Copy, Default)]
pub(super) struct UnlistedTotals {
    pub counts: VariantCounts,
    pub sample_count: i64,
    /// The results that can support an "absent".
    pub genotyped_dataset_count: i32,
    pub called_dataset_count: i32,
}

impl UnlistedTotals {
    fn add_totals(&mut self, other: &Self) {
        self.counts += other.counts;
        self.sample_count += other.sample_count;
        self.genotyped_dataset_count += other.genotyped_dataset_count;
        self.called_dataset_count += other.called_dataset_count;
    }

    fn subtract_totals(&mut self, other: &Self) {
        self.counts -= other.counts;
        self.sample_count -= other.sample_count;
        self.genotyped_dataset_count -= other.genotyped_dataset_count;
        self.called_dataset_count -= other.called_dataset_count;
    }
}

/// By locus index, the difference of the totals from those of the previous locus. It ends after the last run.
#[derive(Default)]
pub(super) struct UnlistedRuns(Vec<UnlistedTotals>);

impl UnlistedRuns {
    pub fn add_run(&mut self, loci: Range<usize>, totals: &UnlistedTotals) {
        self.0.resize(self.0.len().max(loci.end + 1), UnlistedTotals::default());
        self.0[loci.start].add_totals(totals);
        self.0[loci.end].subtract_totals(totals);
    }

    /// Returns the totals of each locus, up to the end of the last run.
    pub fn into_totals(self) -> impl Iterator<Item = UnlistedTotals> {
        self.0.into_iter().scan(UnlistedTotals::default(), |totals, difference| {
            totals.add_totals(&difference);
            Some(*totals)
        })
    }
}

/// By locus index, how many datasets do not cover the variant, and the indexes of the first ones.
pub(super) struct UncoveredDatasets {
    pub counts: Vec<u32>,
    pub dataset_indexes: Vec<Vec<u32>>,
    max_name_count: usize,
}

impl UncoveredDatasets {
    pub fn new(locus_count: usize, max_name_count: usize) -> Self {
        Self { counts: vec![0; locus_count], dataset_indexes: vec![Vec::new(); locus_count], max_name_count }
    }

    #[inline]
    pub fn add_run(&mut self, loci: Range<usize>, dataset_index: usize) {
        for (count, indexes) in self.counts[loci.clone()].iter_mut().zip(&mut self.dataset_indexes[loci]) {
            if (*count as usize) < self.max_name_count {
                indexes.push(dataset_index as u32);
            }
            *count += 1;
        }
    }
}
