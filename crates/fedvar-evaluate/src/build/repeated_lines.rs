//! The possible row of an indel that one file has on several lines.
//!
//! Normalization gives every placement of an indel in its repeat one key, and a person's lines of one key are one allele.
//! Two of them on one haplotype are a longer indel, which has no row (journal/bugs/calls-127-two-lines-of-one-variant.md).

use fedvar_genome::haplotype::CarriedAllele;
use fedvar_genome::possible_interval::{Placement, PossibleInterval, PossibleKey};
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::{TypeSet, VariantClass};

use super::{BlockBuilder, FileColumns, Line};
use crate::EvaluateError;
use crate::call::{Call, SitesOnlyEvidence};
use crate::key::RowKey;
use crate::long_intervals::POSSIBLE_CARRIER;

/// The columns of one file that can have an indel twice on one haplotype.
pub struct RepeatedLines<'a> {
    /// That of the possible row. It spans the certain interval of the indel, so the same blocks have both rows.
    pub variant: Variant,
    file: &'a FileColumns,
    /// Empty for a file without people.
    columns: Vec<u32>,
}

impl<'a> RepeatedLines<'a> {
    /// Returns whether `key` is a short indel with two disjoint placements.
    #[inline]
    pub fn can_repeat(key: &RowKey<'_>) -> bool {
        // The certain interval of an insertion also has the base after its repeat.
        let extension = key.get_certain_interval().end - key.span.end;
        key.attributes.has_repeat()
            && match key.classify() {
                types if types == VariantClass::ShortDeletion.into() => extension >= key.span.base_count() - 1,
                types => types == VariantClass::ShortInsertion.into() && extension > 1,
            }
    }

    /// Appends the rows of `lines`, which are all that `file` has of one variant that [`Self::can_repeat`].
    #[cold]
    pub fn append_rows(file: &'a FileColumns, lines: &[impl Line], rows: &mut Vec<Self>) -> Result<(), EvaluateError> {
        let mut calls = Vec::new();
        for line in lines {
            line.visit_columns(|column, call| calls.extend(may_carry(&call, false).then_some((column, call))))?;
        }
        calls.sort_by_key(|&(column, _)| column);
        let interval = lines[0].key().get_certain_interval();
        let possible = PossibleInterval::new(interval, TypeSet::SHORT_INDELS, Placement::Overlap(None));
        let list_columns = |pass_only| {
            let columns = calls.chunk_by(|left, right| left.0 == right.0).filter(|calls| {
                let calls = calls.iter().filter(|(_, call)| may_carry(call, pass_only));
                let alleles = calls.map(|(_, call)| CarriedAllele { allele_index: 0, phase: call.get_phase() });
                // Of three lines, two are not in trans.
                let alleles = Vec::from_iter(alleles.take(3));
                alleles.len() == 3 || alleles.len() == 2 && CarriedAllele::may_be_in_cis(&alleles)
            });
            Vec::from_iter(columns.map(|calls| calls[0].0))
        };
        let has_sites_only_lines =
            |pass_only| lines.iter().filter(|line| line.sites_only_evidence().is_visible(pass_only)).count() > 1;
        let [mut failing_columns, passing_columns] = [false, true].map(list_columns);
        failing_columns.retain(|column| passing_columns.binary_search(column).is_err());
        for (is_passing, columns) in [(false, failing_columns), (true, passing_columns)] {
            if !columns.is_empty() || has_sites_only_lines(false) && has_sites_only_lines(true) == is_passing {
                rows.push(Self {
                    variant: PossibleKey { possible, is_passing, origin: None }.to_variant(),
                    file,
                    columns,
                });
            }
        }
        Ok(())
    }

    pub fn get_key(&self) -> RowKey<'_> {
        RowKey::new(&self.variant, Default::default())
    }

    /// Adds its people to the current row of `builder`.
    pub fn add_calls(&self, builder: &mut BlockBuilder<'_>) {
        if self.columns.is_empty() {
            builder.add_sites_only_evidence(SitesOnlyEvidence::Unconfirmed);
        }
        for &column in &self.columns {
            builder.add_file_call(self.file.numbering.get_person(column), self.file, Call::new(POSSIBLE_CARRIER, true));
        }
    }
}

fn may_carry(call: &Call, pass_only: bool) -> bool {
    call.get_copy_count(pass_only) > 0 || call.has_line_without_genotype(pass_only)
}
