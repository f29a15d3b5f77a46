//! The lines of possible rows. Each has only the columns that may have its variant.

use fedvar_evaluate::{Call, ClassMembers, LongInterval, POSSIBLE_CARRIER, SampleSet, UNCALLED_POSSIBLE_CARRIER};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::possible_interval::PossibleKey;

use super::{RecordBatch, Records, StoredCalls};
use crate::genotypes::ColumnMask;

impl RecordBatch {
    /// Adds lines with the people who may carry the allele at `index`: its carriers, and those without a call.
    pub fn copy_to_possible_row(&mut self, index: usize, key: &PossibleKey, has_people: bool) {
        let (allele, mut columns) = (&self.alleles[index], Vec::new());
        let (mut uncalled_columns, mut is_sites_only) = (Vec::new(), false);
        for (call, _, members) in self.iter_classes(&allele.calls) {
            let ClassMembers::Known(members) = members else { continue };
            if call.is_carrier() {
                members.for_each(|column| columns.push(column));
            } else if call.get_genotype(false).is_some_and(|genotype| genotype.called_count == 0) {
                members.for_each(|column| uncalled_columns.push(column));
            }
        }
        if allele.calls.is_empty() && allele.has_uncounted_evidence {
            is_sites_only = !has_people || self.sample_count == 0;
            uncalled_columns.extend((0..self.sample_count).take_while(|_| !is_sites_only));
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
        let genotype = if is_uncalled { UNCALLED_POSSIBLE_CARRIER } else { POSSIBLE_CARRIER };
        let start = self.classes.len() as u32;
        self.push_class(Call::new(genotype, true), &Vec::from_iter(columns.into_iter().map(ColumnMask::from_column)));
        self.get_last_alleles(1)[0].calls = StoredCalls { classes: start..start + 1, has_uncertain_call: false };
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
            if let Some((call, _, ClassMembers::Known(columns))) = batch.iter_classes(&allele.calls).next() {
                let people = &mut people[usize::from(*call != Call::new(POSSIBLE_CARRIER, true))];
                columns.for_each(|column| people.insert(get_person(column)));
            }
            LongInterval::new(key, allele.is_unconfirmed, &people)
        })
    }
}
