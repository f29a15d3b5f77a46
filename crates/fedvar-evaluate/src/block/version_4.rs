//! Converts the blocks of summaries 3 and 4, in which a line without a variant is a row instead of a part of the tracks.

use std::collections::BTreeMap;

use fedvar_genome::interval::{Interval, overlaps_any};

use super::{Block, Detail};
use crate::EvaluateError;
use crate::build::{BlockBuilder, BlockOptions, CallSpans, Effect, SpanSource};
use crate::sample_set::{PersonNumber, SetDecoder};
use crate::strata::Strata;

impl Block {
    /// Returns a block of today that is exact in the sorted, disjoint `intervals`. `strata` are those of the summary.
    pub fn convert_version_4(self, strata: &Strata, intervals: &[Interval]) -> Result<Self, EvaluateError> {
        let (mut reader, mut variant_rows, mut other_rows) = (self.read_rows()?, Vec::new(), Vec::new());
        while let Some(row) = reader.read_row()? {
            if row.key.span.overlaps(self.interval) && overlaps_any(intervals, row.key.span) {
                if row.key.has_no_variant() { &mut other_rows } else { &mut variant_rows }.push(row);
            }
        }
        if other_rows.is_empty() {
            return Ok(self);
        }
        let (mut spans, decoder) = (CallSpans::default(), &mut SetDecoder::default());
        spans.add_blocks(std::slice::from_ref(&self), self.interval, strata.number_count(), |number| {
            Some(PersonNumber(number))
        })?;
        // The rows do not name their files. The ALT `*` changed no count.
        for (file_number, row) in (0..).zip(other_rows.iter().filter(|row| row.key.is_invariant())) {
            let mut people_by_call = BTreeMap::<_, Vec<_>>::new();
            row.visit_people(strata, decoder, |person, class| {
                people_by_call.entry(class.call).or_default().push(person.0)
            })?;
            for (call, mut people) in people_by_call {
                if let Some(effect) = Effect::from_call(&row.key, &call) {
                    spans.add_people(row.key.span, SpanSource::new(file_number, false), effect, &mut people);
                }
            }
        }
        let mut builder = BlockBuilder::new(strata, self.interval, &spans, &[BlockOptions::undivided(Detail::Calls)]);
        for row in variant_rows {
            builder.add_sites_only_evidence(row.sites_only_evidence);
            row.visit_people(strata, decoder, |person, class| builder.add_call(person, class.call))?;
            builder.end_row(row.key);
        }
        Ok(builder.finish().swap_remove(0).swap_remove(0))
    }
}
