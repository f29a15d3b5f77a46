//! Turns the spans over which people are called into the changes of their callability.

use fedvar_genome::coverage::{FileContent, SpanKind};
use fedvar_genome::interval::Interval;

use crate::call::Callability;
use crate::sample_set::PersonNumber;

/// The bases over which one record calls one person.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PersonSpan {
    pub person: PersonNumber,
    pub span: Interval,
    pub callability: Callability,
}

impl PersonSpan {
    /// A call of `ploidy` on a record of `kind`, in a file with `content`.
    pub fn new(person: PersonNumber, span: Interval, kind: SpanKind, ploidy: u8, content: FileContent) -> Self {
        Self { person, span, callability: Callability::new(kind, ploidy, content) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ChangeKind {
    /// It undoes a transient change at the previous base.
    Reversion,
    Lasting,
    /// The next base has the earlier callability again. Half of the gaps in a gVCF are one base long.
    Transient,
}

/// A person has at most one change at a position.
#[derive(Clone, Copy, Debug)]
pub(super) struct Change {
    pub position: u64,
    pub kind: ChangeKind,
    pub callability: Callability,
    pub person: u32,
}

/// Returns the changes inside `interval`, sorted by their fields. Where spans overlap, the higher level wins.
pub(super) fn list_changes(mut spans: Vec<PersonSpan>, interval: Interval) -> Vec<Change> {
    spans.retain_mut(|span| {
        span.span = Interval::new(span.span.start.max(interval.start), span.span.end.min(interval.end));
        span.span.start <= span.span.end
    });
    spans.sort_by_key(|span| (span.person, span.span.start));
    let (mut changes, mut open_spans) = (Vec::new(), Vec::new());
    for spans in spans.chunk_by(|left, right| left.person == right.person) {
        append_changes(spans, interval.end, &mut open_spans, &mut changes);
    }
    changes.sort_by_key(|change| (change.position, change.kind, change.callability));
    changes
}

/// Appends the changes of the one person of `spans`, up to `last_position`.
fn append_changes(
    mut spans: &[PersonSpan],
    last_position: u64,
    open_spans: &mut Vec<PersonSpan>,
    changes: &mut Vec<Change>,
) {
    let (person, mut position) = (spans[0].person.0, spans[0].span.start);
    let (mut previous, mut current) = (Callability::NONE, Callability::NONE);
    open_spans.clear();
    while position <= last_position {
        while let Some((span, later_spans)) = spans.split_first().filter(|(span, _)| span.span.start == position) {
            open_spans.push(*span);
            spans = later_spans;
        }
        open_spans.retain(|span| span.span.end >= position);
        let (mut callability, mut next_position) =
            (Callability::NONE, spans.first().map_or(u64::MAX, |span| span.span.start));
        for span in open_spans.iter() {
            callability = callability.merge(span.callability);
            next_position = next_position.min(span.span.end + 1);
        }
        if callability != current {
            let kind = match changes.last_mut() {
                Some(last)
                    if (last.person, last.position + 1, last.kind) == (person, position, ChangeKind::Lasting)
                        && callability == previous =>
                {
                    last.kind = ChangeKind::Transient;
                    ChangeKind::Reversion
                }
                _ => ChangeKind::Lasting,
            };
            changes.push(Change { position, kind, callability, person });
            (previous, current) = (current, callability);
        }
        position = next_position;
    }
}
