//! Turns spans into the changes of each person's callability, one position at a time.
//!
//! Within one file, a missing call overrides a call. Among a person's files, a call overrides a missing one.

use std::num::NonZeroU32;

use fedvar_genome::interval::Interval;

use super::radix_sort::sort_by_integer;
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
    #[inline]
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

/// The spans that contain the current base of one person.
#[derive(Clone, Copy, Default)]
struct PersonSpans {
    /// One more than the index of the person's span, while they have no other. `head` is then `None`.
    only_span: Link,
    head: Link,
    /// After the changes so far.
    callability: Callability,
    /// The index of the person's entry in [`ChangeSweep::next_changes`], if they have one.
    change_index: u32,
}

/// A linked list for each person with overlapping spans.
#[derive(Default)]
struct SpanLists {
    nodes: Vec<OpenSpans>,
    free_links: Vec<NonZeroU32>,
}

impl SpanLists {
    fn get_node(&mut self, link: NonZeroU32) -> &mut OpenSpans {
        &mut self.nodes[link.get() as usize - 1]
    }

    /// Opens or closes `span` in the list at `head`.
    #[inline(never)]
    fn update_span(&mut self, head: &mut Link, &CallSpan { source, effect, .. }: &CallSpan, is_start: bool) {
        let (mut previous_link, mut next_link) = (None, *head);
        while let Some(link) = next_link {
            let node = self.get_node(link);
            next_link = node.next;
            if (node.effect, node.source) != (effect, source) {
                previous_link = Some(link);
                continue;
            }
            node.span_count = if is_start { node.span_count + 1 } else { node.span_count - 1 };
            if node.span_count == 0 {
                self.free_links.push(link);
                *previous_link.map_or(head, |link| &mut self.get_node(link).next) = next_link;
            }
            return;
        }
        assert!(is_start, "a span ends after it starts");
        let node = OpenSpans { source, effect, span_count: 1, next: *head };
        *head = self.free_links.pop();
        match *head {
            Some(link) => *self.get_node(link) = node,
            None => {
                self.nodes.push(node);
                *head = NonZeroU32::new(self.nodes.len() as u32);
            }
        }
    }

    #[inline(never)]
    fn resolve_list(&self, head: Link) -> Callability {
        let get_node = |link: Link| link.map(|link| &self.nodes[link.get() as usize - 1]);
        let nodes = std::iter::successors(get_node(head), |node| get_node(node.next));
        let resolve_node = |node: &OpenSpans| {
            let file_has = |effect| nodes.clone().any(|other| other.effect == effect && other.source == node.source);
            resolve_span(node.source, node.effect, file_has)
        };
        nodes.clone().map(resolve_node).fold(Callability::NONE, Callability::merge)
    }
}

/// Returns the callability from one span. `file_has` tests the effects of all spans of its file at the base.
#[inline(always)]
fn resolve_span(source: SpanSource, effect: Effect, file_has: impl Fn(Effect) -> bool) -> Callability {
    let mut callability = if let Effect::Call(callability) = effect { callability } else { Callability::NONE };
    if file_has(Effect::NoCall) || file_has(Effect::HalfCall) && !file_has(Effect::CarriedVariant) {
        callability = callability.remove_small_call(source.has_reference_blocks);
    }
    if file_has(Effect::UncalledSegment) { callability.remove_structural_call() } else { callability }
}

/// The start of a span, or the base after its end.
#[derive(Clone, Copy)]
struct Event {
    position: u64,
    span_link: NonZeroU32,
    /// That of a person without another span. It is `None` at the end.
    callability: Option<Callability>,
    /// It saves the cache miss of reading the span.
    only_person: Option<u32>,
}

pub(super) struct ChangeSweep<'a> {
    spans: &'a CallSpans,
    strata_by_person: &'a [u32],
    /// In ascending order of position. At one position, the ends precede the starts.
    events: std::vec::IntoIter<Event>,
    /// By person, after `next_changes`.
    people: Vec<PersonSpans>,
    lists: SpanLists,
    decoder: SetDecoder,
    /// The position of `next_changes`, or `u64::MAX` after the last.
    pub next_position: u64,
    pub next_changes: Vec<Change>,
}

fn list_events(spans: &[CallSpan], interval: Interval) -> Vec<Event> {
    let mut events = Vec::with_capacity(2 * spans.len());
    let links = (1..).map(|number| NonZeroU32::new(number).expect("it counts from 1"));
    let spans = links.zip(spans).filter(|(_, span)| span.interval.overlaps(interval));
    for (span_link, span) in spans.clone().filter(|(_, span)| span.interval.end < interval.end) {
        events.push(Event {
            position: span.interval.end + 1,
            span_link,
            callability: None,
            only_person: span.get_only_person(),
        });
    }
    for (span_link, span) in spans {
        let callability = Some(resolve_span(span.source, span.effect, |effect| effect == span.effect));
        let position = span.interval.start.max(interval.start);
        events.push(Event { position, span_link, callability, only_person: span.get_only_person() });
    }
    sort_by_integer(&mut events, |event| event.position - interval.start);
    events
}

impl<'a> ChangeSweep<'a> {
    /// Sweeps over `interval`, and ignores the people who are in no stratum.
    pub fn new(spans: &'a CallSpans, interval: Interval, strata_by_person: &'a [u32]) -> Self {
        let events = list_events(&spans.spans, interval);
        let person_count = if events.is_empty() { 0 } else { strata_by_person.len() };
        let mut sweep = Self {
            spans,
            strata_by_person,
            events: events.into_iter(),
            people: vec![PersonSpans::default(); person_count],
            lists: SpanLists::default(),
            decoder: SetDecoder::default(),
            next_position: 0,
            next_changes: Vec::new(),
        };
        sweep.find_next_changes();
        sweep
    }

    /// Appends the changes at `next_position` to `output`. They are all lasting, and in any order.
    #[inline]
    pub fn take_changes(&mut self, output: &mut Vec<Change>) {
        output.extend(self.next_changes.iter().copied());
        self.find_next_changes();
    }

    /// Prepares the `changes` that were just taken for [`crate::Detail::Calls`]: sets their kinds, and sorts them by
    /// [`Change::get_set_key`] and then by person.
    #[inline]
    pub fn group_changes(&mut self, changes: &mut [Change]) {
        if self.next_position == changes[0].position + 1 {
            for change in changes.iter_mut().filter(|change| change.kind == ChangeKind::Lasting) {
                let next = self.next_changes.get_mut(self.people[change.person as usize].change_index as usize);
                if let Some(next) = next.filter(|next| (next.person, next.new) == (change.person, change.old)) {
                    (change.kind, next.kind) = (ChangeKind::Transient, ChangeKind::Reversion);
                }
            }
        }
        let get_key = |change: &Change| (change.get_set_key(), change.person);
        if !changes.is_sorted_by_key(get_key) {
            changes.sort_by_key(get_key);
        }
    }

    fn find_next_changes(&mut self) {
        self.next_changes.clear();
        while self.next_changes.is_empty() {
            self.next_position = self.events.as_slice().first().map_or(u64::MAX, |event| event.position);
            if self.next_position == u64::MAX {
                return;
            }
            self.apply_events();
            let mut change_count = 0;
            self.next_changes.retain_mut(|change| {
                let person = &mut self.people[change.person as usize];
                if person.head.is_some() {
                    change.new = self.lists.resolve_list(person.head);
                }
                change.old = std::mem::replace(&mut person.callability, change.new);
                person.change_index = change_count;
                change_count += u32::from(change.old != change.new);
                change.old != change.new
            });
        }
    }

    /// Opens and closes the spans at `next_position`, and lists a change for each of their people. It has the new
    /// callability, unless that person has a list of spans.
    #[inline(always)]
    fn apply_events(&mut self) {
        let get_span = |link: NonZeroU32| &self.spans.spans[link.get() as usize - 1];
        while let Some(&event) = self.events.as_slice().first().filter(|event| event.position == self.next_position) {
            let Event { position, span_link, callability, only_person } = event;
            self.events.next();
            let mut apply_event = |person: u32, set_number| {
                if self.strata_by_person.get(person as usize).is_none_or(|&stratum| stratum == NO_STRATUM) {
                    return;
                }
                let PersonSpans { only_span, head, change_index, .. } = &mut self.people[person as usize];
                if head.is_none() && only_span.is_some() != callability.is_some() {
                    *only_span = callability.map(|_| span_link);
                } else {
                    only_span.take().into_iter().for_each(|link| self.lists.update_span(head, get_span(link), true));
                    self.lists.update_span(head, get_span(span_link), callability.is_some());
                }
                let (kind, old, new) = (ChangeKind::Lasting, Callability::NONE, callability.unwrap_or_default());
                let change = Change { position, kind, old, new, set_number, person };
                match self.next_changes.get_mut(*change_index as usize).filter(|earlier| earlier.person == person) {
                    Some(earlier) => *earlier = change,
                    None => {
                        *change_index = self.next_changes.len() as u32;
                        self.next_changes.push(change);
                    }
                }
            };
            match only_person {
                Some(person) => apply_event(person, 0),
                None => self.spans.visit_people(get_span(span_link), &mut self.decoder, apply_event),
            }
        }
    }
}
