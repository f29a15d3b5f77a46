//! What the records of each file state about the bases of its people. [`super::changes`] resolves it.

use fedvar_genome::coverage::SpanKind;
use fedvar_genome::interval::{Interval, merge_intervals, overlaps_any};
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::variant_type::TypeSet;

use super::{FileColumns, Line, sort_by_integer};
use crate::EvaluateError;
use crate::block::{Block, ClassMembers, Detail};
use crate::call::Call;
use crate::callability::Callability;
use crate::key::RowKey;
use crate::long_repeats::{RepeatIndels, list_repeat_indels};
use crate::quality::CallFilter;
use crate::sample_set::{PersonNumber, SampleSet, SetDecoder, encode_list};
use crate::track_steps::MAX_COUNTED_BASE_COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    Call(Callability),
    /// A missing GT, or no reads, for small variants.
    NoCall,
    /// A call such as `0/.`. It is [`Self::NoCall`] outside the person's [`Self::CarriedVariant`]s.
    HalfCall,
    CarriedVariant,
    /// A missing GT on a block for structural variants.
    UncalledSegment,
}

impl Effect {
    /// Returns the effect of `call` on a line of `key`, which is a small variant or has none.
    pub(crate) fn from_call(key: &RowKey<'_>, call: &Call) -> Option<Self> {
        let genotype = call.get_genotype(false).filter(|genotype| !genotype.is_uncounted_evidence)?;
        match genotype.called_count {
            0 => Some(Self::NoCall),
            _ if genotype.is_half_call => Some(Self::HalfCall),
            ploidy => key.is_invariant().then(|| Self::Call(Callability::from_reference_call(ploidy))),
        }
    }
}

/// The file of a span. The default is a stored block, whose spans are already resolved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SpanSource {
    file_number: Option<u32>,
    /// Several columns of one person count like several files. It is 0 in a file without such columns.
    column: u32,
    pub has_reference_blocks: bool,
}

impl SpanSource {
    pub fn new(file_number: u32, has_reference_blocks: bool) -> Self {
        Self { file_number: Some(file_number), column: 0, has_reference_blocks }
    }

    #[inline]
    fn from_column(file_number: u32, file: &FileColumns, column: u32) -> Self {
        let column = if file.has_repeated_person { column } else { 0 };
        Self { column, ..Self::new(file_number, file.profile.content.has_reference_blocks) }
    }
}

#[derive(Clone, Copy)]
enum People {
    One(u32),
    /// An offset into [`CallSpans::encoded_sets`].
    Set(usize),
}

#[derive(Clone, Copy)]
pub(super) struct CallSpan {
    pub interval: Interval,
    pub source: SpanSource,
    pub effect: Effect,
    people: People,
}

impl CallSpan {
    #[inline]
    pub fn get_only_person(&self) -> Option<u32> {
        if let People::One(person) = self.people { Some(person) } else { None }
    }
}

/// The bases over which one record, or several adjacent ones, have the same kind of call for one sample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CalledSpan {
    pub column: u32,
    pub span: Interval,
    pub kind: SpanKind,
    /// The number of called alleles. It is 0 for a block with a missing call.
    pub ploidy: u8,
    pub has_low_quality: bool,
    /// Its quality is not low if the person is haploid: see [`crate::LineFact::HaploidQuality`].
    pub has_haploid_quality: bool,
}

/// The spans of a dataset's files, in any order. Each file has its own `file_number`.
#[derive(Default)]
pub struct CallSpans {
    pub(super) spans: Vec<CallSpan>,
    encoded_sets: Vec<u8>,
    /// Empty scratch space.
    people: Vec<u32>,
    /// It also applies to the rows of the blocks that are built with these spans. It is `None` by default, for lines
    /// from stored blocks, whose calls are filtered already.
    pub(super) call_filter: Option<CallFilter>,
    has_low_quality_calls: bool,
    has_haploid_calls: bool,
    /// Sorted. Blocks count these over all their affected bases, and so need the spans up to their ends.
    repeat_indels: Vec<RepeatIndels>,
}

impl CallSpans {
    pub fn new(call_filter: CallFilter) -> Self {
        Self { call_filter: Some(call_filter), ..Self::default() }
    }

    /// Returns false if every [`CallFilter`] keeps all calls on the added lines and spans.
    pub fn has_low_quality_calls(&self) -> bool {
        self.has_low_quality_calls
    }

    /// Returns false if [`CallFilter::HaploidHighQuality`] keeps the same calls as [`CallFilter::HighQuality`].
    pub fn has_haploid_calls(&self) -> bool {
        self.has_haploid_calls
    }

    /// Finds the long repeats in which somebody's callability falls. Call it after the last span was added.
    ///
    /// The spans must be complete for the [`crate::measure_repeat_overhang`] of each block.
    pub fn find_long_repeats(&mut self, sequence: Option<&dyn ContigSequence>) {
        let Some(sequence) = sequence else { return };
        let find_fall = |span: &CallSpan| match span.effect {
            Effect::Call(callability) if !Callability::NONE.exceeds(callability) => span.interval.end + 1,
            Effect::CarriedVariant => span.interval.end + 1,
            Effect::Call(_) | Effect::NoCall | Effect::HalfCall | Effect::UncalledSegment => span.interval.start,
        };
        let mut positions = Vec::from_iter(self.spans.iter().map(find_fall));
        let first_position = positions.iter().copied().min().unwrap_or(0);
        sort_by_integer(&mut positions, |position| position - first_position);
        positions.dedup();
        self.repeat_indels = list_repeat_indels(sequence, &positions);
    }

    /// Replaces [`Self::find_long_repeats`] for spans that all come from the blocks with the repeat rows of `indels`.
    pub fn set_long_repeats(&mut self, mut indels: Vec<RepeatIndels>) {
        indels.sort_unstable();
        indels.dedup();
        self.repeat_indels = indels;
    }

    /// Returns whether the blocks of `interval` can have repeat rows.
    pub fn has_long_repeats(&self, interval: Interval) -> bool {
        !self.select_repeat_indels(interval).is_empty()
    }

    /// Returns those that start in `interval`.
    pub(super) fn select_repeat_indels(&self, interval: Interval) -> &[RepeatIndels] {
        let count_indels = |position| self.repeat_indels.partition_point(|indels| indels.span.start < position);
        &self.repeat_indels[count_indels(interval.start)..count_indels(interval.end + 1)]
    }

    /// Adds a span of a file with blocks.
    #[inline]
    pub fn add_column(
        &mut self,
        (file_number, file): (u32, &FileColumns),
        &CalledSpan { column, span: interval, kind, mut ploidy, has_low_quality, has_haploid_quality }: &CalledSpan,
    ) {
        self.has_low_quality_calls |= has_low_quality;
        self.has_haploid_calls |= has_haploid_quality;
        match self.call_filter {
            Some(CallFilter::HighQuality) if has_low_quality => ploidy = 0,
            Some(CallFilter::HaploidHighQuality) if has_low_quality && !has_haploid_quality => ploidy = 0,
            _ => {}
        }
        let content = file.profile.content;
        let effect = match (ploidy, kind) {
            // A missing call on a line applies to its affected bases.
            (0, SpanKind::Line) => return,
            (0, SpanKind::CopyNumberBlock) => Effect::UncalledSegment,
            (0, _) if content.has_reference_blocks && !file.has_shared_blocks() => Effect::NoCall,
            (0, _) => return,
            _ => Effect::Call(Callability::new(kind, ploidy, content)),
        };
        if effect != Effect::Call(Callability::NONE) {
            let source = SpanSource::from_column(file_number, file, column);
            self.spans.push(CallSpan {
                interval,
                source,
                effect,
                people: People::One(file.numbering.get_person(column).0),
            });
        }
    }

    /// Adds the missing calls on `lines`, and the calls on those without an ALT. Each has its file's number.
    pub fn add_lines<L: Line>(&mut self, lines: impl Iterator<Item = (u32, L)> + Clone) -> Result<(), EvaluateError> {
        self.add_selected_lines(lines.clone().filter(|(_, line)| line.may_have_spans()), lines)
    }

    /// Does [`Self::add_lines`] for a caller that has selected those of `lines` that [`Line::may_have_spans`].
    pub fn add_selected_lines<L: Line>(
        &mut self,
        selected_lines: impl Iterator<Item = (u32, L)>,
        lines: impl Iterator<Item = (u32, L)>,
    ) -> Result<(), EvaluateError> {
        let first_index = self.spans.len();
        let is_small =
            |(_, line): &(u32, L)| line.key().has_no_variant() || TypeSet::SMALL.contains(line.key().classify());
        for (file_number, line) in selected_lines.filter(is_small) {
            let is_effective = |effect: &Effect| *effect != Effect::NoCall || !line.file().has_shared_blocks();
            let bases = line.key().get_marked_bases();
            self.add_classes(file_number, &line, bases, |call| {
                Effect::from_call(&line.key(), call).filter(is_effective)
            })?;
        }
        let half_calls = self.spans[first_index..].iter().filter(|span| span.effect == Effect::HalfCall);
        let half_call_intervals = merge_intervals(half_calls.map(|span| span.interval).collect());
        for (file_number, line) in lines.take_while(|_| !half_call_intervals.is_empty()).filter(is_small) {
            let interval = line.key().get_certain_interval();
            if overlaps_any(&half_call_intervals, interval) {
                self.add_classes(file_number, &line, interval, |call| {
                    call.is_carrier().then_some(Effect::CarriedVariant)
                })?;
            }
        }
        Ok(())
    }

    fn add_classes(
        &mut self,
        file_number: u32,
        line: &impl Line,
        interval: Interval,
        select_effect: impl Fn(&Call) -> Option<Effect>,
    ) -> Result<(), EvaluateError> {
        let (file, mut listed_columns, mut people) =
            (line.file(), SampleSet::default(), std::mem::take(&mut self.people));
        let source = SpanSource::from_column(file_number, file, 0);
        line.visit_calls(Detail::Calls, |call, column_count, members| {
            self.has_low_quality_calls |= call.has_low_quality();
            self.has_haploid_calls |= call.get_haploid_quality(false).is_some();
            let effect = select_effect(&call.apply_filter(self.call_filter)).filter(|_| column_count > 0);
            let mut add_column = |column| {
                people.push(file.numbering.get_person(column).0);
                if let Some(effect) = effect.filter(|_| file.has_repeated_person) {
                    self.add_people(interval, SpanSource::from_column(file_number, file, column), effect, &mut people);
                }
            };
            match members {
                ClassMembers::Unknown(_) => return Err(EvaluateError::NeedsDetail(Detail::Calls)),
                _ if effect.is_none() => {}
                ClassMembers::Known(columns) => columns.for_each(add_column),
                ClassMembers::Remainder => {
                    (0..file.column_count).filter(|&column| !listed_columns.contains(column)).for_each(&mut add_column);
                }
            }
            // The remainder of a variant's line is reference, and has no effect.
            if let (ClassMembers::Known(columns), true) = (members, line.key().is_invariant()) {
                listed_columns.insert_members(columns);
            }
            effect.into_iter().for_each(|effect| self.add_people(interval, source, effect, &mut people));
            Ok(())
        })?;
        self.people = people;
        Ok(())
    }

    /// Adds the callability in `interval` of consecutive stored `blocks`, whose numbers are below `number_count`.
    /// `map_number` returns the person of such a number, or `None` to leave it out.
    pub fn add_blocks(
        &mut self,
        blocks: &[Block],
        interval: Interval,
        number_count: u32,
        map_number: impl Fn(u32) -> Option<PersonNumber>,
    ) -> Result<(), EvaluateError> {
        let (mut people, mut current_run) = (Vec::new(), (interval, Effect::NoCall));
        for (block, part) in Block::divide_interval(blocks, interval.extend_right(MAX_COUNTED_BASE_COUNT))
            .filter(|entry| entry.0.has_tracks())
        {
            block.visit_person_runs(part, number_count, |number, interval, callability| {
                let Some(person) = map_number(number).filter(|_| callability != Callability::NONE) else { return };
                let (run_interval, effect) = std::mem::replace(&mut current_run, (interval, Effect::Call(callability)));
                if (run_interval, effect) != current_run {
                    self.add_people(run_interval, SpanSource::default(), effect, &mut people);
                }
                people.push(person.0);
            })?;
        }
        self.add_people(current_run.0, SpanSource::default(), current_run.1, &mut people);
        Ok(())
    }

    /// Adds a span of `people`, if there are any, and clears them.
    pub(crate) fn add_people(&mut self, interval: Interval, source: SpanSource, effect: Effect, people: &mut Vec<u32>) {
        people.sort_unstable();
        people.dedup();
        let stored_people = match **people {
            [] => return,
            [person] => People::One(person),
            _ => {
                let offset = self.encoded_sets.len();
                encode_list(people, &mut self.encoded_sets);
                People::Set(offset)
            }
        };
        self.spans.push(CallSpan { interval, source, effect, people: stored_people });
        people.clear();
    }

    /// Visits the people of `span` in ascending order, each with a number that identifies a set of several.
    #[inline]
    pub(super) fn visit_people(&self, span: &CallSpan, decoder: &mut SetDecoder, mut visit: impl FnMut(u32, u32)) {
        match span.people {
            People::One(person) => visit(person, 0),
            People::Set(offset) => {
                let people = decoder.decode_set(&mut &self.encoded_sets[offset..], u32::MAX);
                people.expect("`add_people` encoded the set").for_each(|person| visit(person, !(offset as u32)));
            }
        }
    }
}
