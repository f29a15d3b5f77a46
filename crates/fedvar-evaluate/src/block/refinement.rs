//! Moves the people of a stored block to the strata of a [`crate::strata::StrataRefinement`].

use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::varint::{write_byte_string, write_varint};

use super::{Block, Detail, Row};
use crate::EvaluateError;
use crate::build::RowDraft;
use crate::call::CallClass;
use crate::sample_set::SetDecoder;
use crate::strata::{NO_STRATUM, Strata};

impl Block {
    /// Returns the block for `refined_strata`, with only the rows that overlap the sorted, disjoint `intervals`.
    pub fn refine_strata(
        &self,
        stored_strata: &Strata,
        refined_strata: &Strata,
        intervals: &[Interval],
    ) -> Result<Self, EvaluateError> {
        if self.detail < Detail::Calls {
            return Err(EvaluateError::NeedsDetail(Detail::Calls));
        }
        let ((mut reader, callability), strata_by_person) =
            (self.split_content()?, refined_strata.get_strata_by_person());
        let (mut position, mut content, mut encoded_rows) = (reader.position, Vec::new(), Vec::new());
        write_varint(self.interval.start - position, &mut content);
        let (mut draft, mut decoder) = (RowDraft::default(), SetDecoder::default());
        while let Some(row) = reader.read_row()? {
            if !overlaps_any(intervals, row.key.span) {
                continue;
            }
            draft.clear();
            let mut has_unknown_person = false;
            row.visit_people(stored_strata, &mut decoder, |person, class| {
                let stratum = strata_by_person.get(person.0 as usize).copied().unwrap_or(NO_STRATUM);
                has_unknown_person |= stratum == NO_STRATUM;
                let entry = draft.find_class(CallClass { stratum, ..class });
                entry.person_count += 1;
                entry.list.push(person.0);
            })?;
            if has_unknown_person {
                return Err(self.describe_malformed());
            }
            draft.encode(Detail::Calls, refined_strata);
            Row { classes: &draft.encoded_classes, sets: &draft.encoded_sets, ..row }
                .encode(&mut position, &mut encoded_rows);
        }
        write_byte_string(&encoded_rows, &mut content);
        content.extend(callability);
        Ok(Self::new(self.interval, self.detail, content.into()))
    }
}
