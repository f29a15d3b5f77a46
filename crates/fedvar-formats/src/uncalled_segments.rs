//! Removes a structural caller's uncalled segments from the called lines around them, whose type can be another.

use std::collections::BTreeMap;

use fedvar_evaluate::{Callability, FileColumns, PersonSpan};
use fedvar_genome::coverage::SpanKind;
use fedvar_genome::interval::Interval;

use crate::records::CalledSpan;

/// The last end of the uncalled segments with each file number, column and start.
#[derive(Default)]
pub struct UncalledSegments(BTreeMap<(u32, u32, u64), u64>);

impl UncalledSegments {
    /// Ignores a span with a call.
    #[inline]
    pub fn add_span(&mut self, file_number: u32, &CalledSpan { column, span, ploidy, .. }: &CalledSpan) {
        if ploidy == 0 {
            let end = self.0.entry((file_number, column, span.start)).or_default();
            *end = span.end.max(*end);
        }
    }

    /// Appends a span, which calls no structural variant in the added segments of its file that start within it.
    #[inline]
    pub fn append_person_spans(
        &self,
        file_number: u32,
        file: &FileColumns,
        &CalledSpan { column, span, kind, ploidy }: &CalledSpan,
        spans: &mut Vec<PersonSpan>,
    ) {
        let mut remainder =
            PersonSpan::new(file.numbering.get_person(column), span, kind, ploidy, file.profile.content);
        if ploidy == 0 || remainder.callability == Callability::NONE {
            return;
        }
        if kind != SpanKind::ReferenceBlock && !self.0.is_empty() {
            let keys = (file_number, column, span.start)..=(file_number, column, span.end);
            for (&(.., start), &end) in self.0.range(keys) {
                if remainder.span.start < start {
                    spans.push(PersonSpan { span: Interval::new(remainder.span.start, start - 1), ..remainder });
                }
                remainder.span.start = remainder.span.start.max(end + 1);
            }
            if remainder.span != span {
                spans.push(PersonSpan {
                    span,
                    callability: remainder.callability.remove_structural_level(),
                    ..remainder
                });
            }
        }
        spans.extend((remainder.span.start <= span.end).then_some(remainder));
    }
}
