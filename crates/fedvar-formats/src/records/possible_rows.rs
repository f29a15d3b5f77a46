//! The lines of possible rows. Each has only the columns that may have its variant.

use fedvar_evaluate::sample_set::for_each_set_bit;
use fedvar_evaluate::{Genotype, LongInterval, POSSIBLE_CARRIER, SampleSet, UNCALLED_POSSIBLE_CARRIER};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::possible_interval::PossibleKey;

use super::{ColumnSet, RecordBatch, Records, StoredCalls};
use crate::genotypes::CallClass;

impl RecordBatch {
    /// Adds lines with the people who may carry the allele at `index`: its carriers, and those without a call.
    pub fn copy_to_possible_row(&mut self, index: usize, key: &PossibleKey, has_people: bool) {
        let (allele, mut columns) = (&self.alleles[index], Vec::new());
        self.visit_carriers(allele, |column, _| columns.push(column));
        let (mut uncalled_columns, mut is_sites_only) = (Vec::new(), false);
        match &allele.calls {
            Some(calls) => match self.get_class(calls, CallClass::Uncalled) {
                ColumnSet::List(columns) => uncalled_columns.extend(columns),
                ColumnSet::Bitmap(words) => for_each_set_bit(words, |column| uncalled_columns.push(column)),
            },
            None if !allele.has_uncounted_evidence => {}
            None if has_people && self.sample_count > 0 => uncalled_columns.extend(0..self.sample_count),
            None => is_sites_only = true,
        }
        self.push_possible_row(key, columns, false);
        self.push_possible_row(key, uncalled_columns, true);
        if is_sites_only {
            self.push_allele(key.to_variant(), Default::default(), true);
            self.get_last_alleles(1)[0].is_unconfirmed = true;
        }
    }

    /// Adds a line unless `columns` is empty.
    pub fn push_possible_row(&mut self, key: &PossibleKey, mut columns: Vec<u32>, is_uncalled: bool) {
        if columns.is_empty() {
            return;
        }
        columns.sort_unstable();
        columns.dedup();
        self.push_allele(key.to_variant(), Default::default(), true);
        let mut calls =
            StoredCalls { evidence_columns: super::append_items(&mut self.columns, &columns), ..Default::default() };
        calls.sets[CallClass::Uncalled as usize].count = if is_uncalled { self.sample_count } else { 0 };
        self.get_last_alleles(1)[0].calls = Some(calls);
    }

    /// Returns the call and the columns of a possible row's line.
    pub fn get_possible_calls(&self, calls: &StoredCalls) -> (Genotype, &[u32]) {
        let is_uncalled = calls.sets[CallClass::Uncalled as usize].count > 0;
        (if is_uncalled { UNCALLED_POSSIBLE_CARRIER } else { POSSIBLE_CARRIER }, self.get_evidence_columns(calls))
    }
}

impl Records {
    /// Returns each long interval after its contig. `get_person` returns the person number of a column.
    pub fn iter_long_intervals(
        &self,
        get_person: impl Fn(u32) -> u32,
    ) -> impl Iterator<Item = (ContigKey, LongInterval)> {
        let lines = self.batches.iter().flat_map(|batch| batch.alleles.iter().map(move |allele| (batch, allele)));
        lines.filter_map(move |(batch, allele)| {
            let key = PossibleKey::parse(allele.variant.span(), &allele.variant.alternate)?;
            let mut people = <[SampleSet; 2]>::default();
            if let Some((genotype, columns)) = allele.calls.as_ref().map(|calls| batch.get_possible_calls(calls)) {
                people[usize::from(genotype != POSSIBLE_CARRIER)] = columns.iter().copied().map(&get_person).collect();
            }
            LongInterval::new(key, allele.is_unconfirmed, &people)
        })
    }
}
