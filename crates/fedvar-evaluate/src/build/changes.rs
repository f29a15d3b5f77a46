//! Turns spans into the changes of each person's callability, one position at a time.
//!
//! Within one file, a missing call overrides a call. Among a person's files, a call overrides a missing one.

use std::num::NonZeroU32;

use fedvar_genome::interval::Interval;

use super::spans::{CallSpan, CallSpans, Effect, SpanSource};
use crate::callability::Callability;
use crate::sample_set::SetDecoder;
use crate::strata::NO_STRATUM;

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
    pub old: Callability,
    pub new: Callability,
    /// Equal for the people of one span, who are usually a class of a row too, so that a block stores them once.
    pub set_number: u32,
    pub person: u32,
}

impl Change {
    /// Returns a key that the changes of one encoded set share.
    pub fn get_set_key(&self) -> (ChangeKind, Callability, u32) {
        (self.kind, self.new, self.set_number)
    }
}

/// The equal spans that contain the current base of one person.
#[derive(Clone, Copy)]
struct OpenSpans {
    source: SpanSource,
    effect: Effect,
    span_count: u32,
    next: Link,
}

/// One more than an index into [`SpanLists::nodes`].
type Link = Option<NonZeroU32>;

/// A linked list for each person. A node whose `span_count` is 0 is free for that person's next span.
struct SpanLists {
    heads: Vec<Link>,
    nodes: Vec<OpenSpans>,
}

impl SpanLists {
    #[inline]
    fn iter_indexes(&self, person: u32) -> impl Iterator<Item = usize> + Clone {
        let to_index = |link: Link| link.map(|link| link.get() as usize - 1);
        std::iter::successors(to_index(self.heads[person as usize]), move |&index| to_index(self.nodes[index].next))
    }

    #[inline]
    fn update_span(&mut self, person: u32, &CallSpan { source, effect, .. }: &CallSpan, is_start: bool) {
        let is_equal = |&index: &usize| self.nodes[index].effect == effect && self.nodes[index].source == source;
        let is_free = |&index: &usize| self.nodes[index].span_count == 0;
        let index = self.iter_indexes(person).find(is_equal).or_else(|| self.iter_indexes(person).find(is_free));
        if let Some(node) = index.map(|index| &mut self.nodes[index]) {
            let span_count = if is_start { node.span_count + 1 } else { node.span_count - 1 };
            *node = OpenSpans { source, effect, span_count, next: node.next };
        } else {
            self.nodes.push(OpenSpans { source, effect, span_count: 1, next: self.heads[person as usize] });
            self.heads[person as usize] = NonZeroU32::new(self.nodes.len() as u32);
        }
    }

    #[inline]
    fn resolve_callability(&self, person: u32) -> Callability {
        let nodes = self.iter_indexes(person).map(|index| &self.nodes[index]).filter(|node| node.span_count > 0);
        let resolve_node = |node: &OpenSpans| {
            let file_has = |effect| nodes.clone().any(|other| other.effect == effect && other.source == node.source);
            let mut callability =
                if let Effect::Call(callability) = node.effect { callability } else { Callability::NONE };
            if file_has(Effect::NoCall) || file_has(Effect::HalfCall) && !file_has(Effect::CarriedVariant) {
                callability = callability.remove_small_call(node.source.has_reference_blocks);
            }
            if file_has(Effect::UncalledSegment) { callability.remove_structural_call() } else { callability }
        };
        nodes.clone().map(resolve_node).fold(Callability::NONE, Callability::merge)
    }
}

pub(super) struct ChangeSweep<'a> {
    spans: &'a CallSpans,
    strata_by_person: &'a [u32],
    /// The position at which a span starts or has ended, and its index, in ascending order.
    events: std::iter::Peekable<std::vec::IntoIter<(u64, u32)>>,
    open_spans: SpanLists,
    /// By person, after `next_changes`.
    callabilities: Vec<Callability>,
    decoder: SetDecoder,
    /// The position of `next_changes`, or `u64::MAX` after the last.
    pub next_position: u64,
    /// In ascending order of person.
    pub next_changes: Vec<Change>,
}

impl<'a> ChangeSweep<'a> {
    /// Sweeps over `interval`, and ignores the people who are in no stratum.
    pub fn new(spans: &'a CallSpans, interval: Interval, strata_by_person: &'a [u32]) -> Self {
        let mut events = Vec::new();
        for (index, span) in (0..).zip(&spans.spans).filter(|(_, span)| span.interval.overlaps(interval)) {
            events.push((span.interval.start.max(interval.start), index));
            events.extend((span.interval.end < interval.end).then(|| (span.interval.end + 1, index)));
        }
        events.sort_unstable_by_key(|&(position, _)| position);
        let person_count = if events.is_empty() { 0 } else { strata_by_person.len() };
        let mut sweep = Self {
            spans,
            strata_by_person,
            events: events.into_iter().peekable(),
            open_spans: SpanLists { heads: vec![None; person_count], nodes: Vec::new() },
            callabilities: vec![Callability::NONE; person_count],
            decoder: SetDecoder::default(),
            next_position: 0,
            next_changes: Vec::new(),
        };
        sweep.find_next_changes();
        sweep
    }

    /// Replaces `changes` with those at `next_position`, sorted by [`Change::get_set_key`] and then by person.
    pub fn take_changes(&mut self, changes: &mut Vec<Change>) {
        let position = self.next_position;
        std::mem::swap(changes, &mut self.next_changes);
        self.find_next_changes();
        let is_adjacent = self.next_position == position + 1;
        let mut next_changes = self.next_changes.iter_mut().peekable();
        for change in changes.iter_mut().filter(|change| is_adjacent && change.kind == ChangeKind::Lasting) {
            while next_changes.next_if(|next| next.person < change.person).is_some() {}
            if let Some(next) = next_changes.next_if(|next| (next.person, next.new) == (change.person, change.old)) {
                (change.kind, next.kind) = (ChangeKind::Transient, ChangeKind::Reversion);
            }
        }
        changes.sort_by_key(Change::get_set_key);
    }

    fn find_next_changes(&mut self) {
        self.next_changes.clear();
        while self.next_changes.is_empty() {
            self.next_position = self.events.peek().map_or(u64::MAX, |&(position, _)| position);
            if self.next_position == u64::MAX {
                return;
            }
            self.apply_events();
            self.next_changes.sort_by_key(|change| change.person);
            self.next_changes.dedup_by_key(|change| change.person);
            self.next_changes.retain_mut(|change| {
                change.new = self.open_spans.resolve_callability(change.person);
                change.old = std::mem::replace(&mut self.callabilities[change.person as usize], change.new);
                change.old != change.new
            });
        }
    }

    /// Opens and closes the spans at `next_position`, and appends an unresolved change for each of their people.
    fn apply_events(&mut self) {
        while let Some((position, index)) = self.events.next_if(|&(position, _)| position == self.next_position) {
            let span = &self.spans.spans[index as usize];
            self.spans.visit_people(span, &mut self.decoder, |person, set_number| {
                if self.strata_by_person.get(person as usize).is_some_and(|&stratum| stratum != NO_STRATUM) {
                    self.open_spans.update_span(person, span, position <= span.interval.end);
                    let (old, new) = Default::default();
                    self.next_changes.push(Change {
                        position,
                        kind: ChangeKind::Lasting,
                        old,
                        new,
                        set_number,
                        person,
                    });
                }
            });
        }
    }
}
