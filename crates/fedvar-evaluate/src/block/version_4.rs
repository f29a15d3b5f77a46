//! Converts the blocks of summaries 3 and 4.

use std::collections::BTreeMap;

use fedvar_genome::allele_spelling::canonicalize_alternate;
use fedvar_genome::ambiguity::compute_repeat_extension;
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::variant::{Variant, VariantAttributes};
use fedvar_genome::varint::{write_byte_string, write_varint};

use super::{Block, Detail, Row};
use crate::EvaluateError;
use crate::build::{BlockBuilder, BlockOptions, CallSpans, Effect, SpanSource};
use crate::key::RowKey;
use crate::sample_set::{PersonNumber, SetDecoder};
use crate::strata::Strata;

/// The end of the ALT of a row that stood for the event between two breakends, and is no variant.
const JUNCTION_SUFFIX: &str = ":_BND>";

/// Returns the variant of `row` in today's representation.
fn canonicalize_variant(row: &Row<'_>) -> Variant {
    let variant = row.key.to_variant();
    Variant { alternate: canonicalize_alternate(&variant.alternate).unwrap_or(variant.alternate), ..variant }
}

impl Block {
    /// Gives each indel the extension of its certain interval, and removes the rows of junctions.
    ///
    /// The result still lacks the rows that start before the block and reach it only by their extension.
    pub fn convert_version_4_keys(self, sequence: Option<&dyn ContigSequence>) -> Result<Self, EvaluateError> {
        let (mut reader, callability) = self.split_content()?;
        let (base_position, mut position, mut rows) = (reader.position, reader.position, Vec::new());
        while let Some(mut row) = reader.read_row()? {
            let RowKey { reference, alternate, attributes, .. } = row.key;
            if reference.len() != alternate.len() && attributes == VariantAttributes::default() {
                let base_count = compute_repeat_extension(&row.key.to_variant(), sequence);
                row.key.attributes = VariantAttributes::from_repeat_extension(base_count);
            }
            if !alternate.ends_with(JUNCTION_SUFFIX) {
                row.encode(&mut position, &mut rows);
            }
        }
        let mut content = Vec::new();
        write_varint(self.interval.start - base_position, &mut content);
        write_byte_string(&rows, &mut content);
        content.extend_from_slice(callability);
        Ok(Self { content: content.into(), ..self })
    }

    /// Moves the lines without a variant into the tracks, and merges the representations of one structural ALT.
    ///
    /// The result is exact in the sorted, disjoint `intervals`. `strata` are those of the summary.
    pub fn convert_version_4_rows(self, strata: &Strata, intervals: &[Interval]) -> Result<Self, EvaluateError> {
        let (mut reader, mut variant_rows, mut other_rows) = (self.read_rows()?, Vec::new(), Vec::new());
        while let Some(row) = reader.read_row()? {
            let interval = row.key.get_certain_interval();
            if interval.overlaps(self.interval) && overlaps_any(intervals, interval) {
                if row.key.has_no_variant() { &mut other_rows } else { &mut variant_rows }.push(row);
            }
        }
        if other_rows.is_empty() && variant_rows.iter().all(|row| canonicalize_alternate(row.key.alternate).is_none()) {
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
        let mut rows_by_variant = BTreeMap::<_, Vec<_>>::new();
        for row in variant_rows {
            rows_by_variant.entry(canonicalize_variant(&row)).or_default().push(row);
        }
        let mut builder = BlockBuilder::new(strata, self.interval, &spans, &[BlockOptions::undivided(Detail::Calls)]);
        for (variant, rows) in rows_by_variant {
            let mut attributes = VariantAttributes::default();
            for row in rows {
                attributes = attributes.merge(row.key.attributes);
                builder.add_sites_only_evidence(row.sites_only_evidence);
                row.visit_people(strata, decoder, |person, class| builder.add_call(person, class.call))?;
            }
            builder.end_row(RowKey::new(&variant, attributes));
        }
        Ok(builder.finish().swap_remove(0).swap_remove(0))
    }
}
