//! Merges the lines of a dataset's files, by variant and by person, into blocks.

mod base_calls;
mod changes;
mod draft;
mod encoder;
mod line;
mod queue;
mod radix_sort;
mod repeated_lines;
mod repeats;
mod spans;

use fedvar_genome::interval::Interval;

use self::base_calls::{BaseCalls, MarkedColumns};
pub(crate) use self::draft::RowDraft;
use self::encoder::BlockEncoder;
pub use self::encoder::BlockOptions;
use self::line::StratumColumns;
pub use self::line::{FileColumns, Line, SampleNumbering};
use self::queue::ChangeQueue;
pub use self::radix_sort::sort_by_integer;
pub use self::repeated_lines::RepeatedLines;
pub use self::spans::{CallSpans, CalledSpan};
pub(crate) use self::spans::{Effect, SpanSource};
use crate::EvaluateError;
use crate::baseline::find_counted_bases;
use crate::block::{Block, ClassMembers, Detail};
use crate::call::{Call, CallClass, SitesOnlyEvidence};
use crate::callability::Callability;
use crate::key::RowKey;
use crate::long_repeats::RepeatIndels;
use crate::quality::CallFilter;
use crate::sample_set::{Members, PersonNumber};
use crate::strata::{NO_STRATUM, Strata};
use crate::track_steps::MAX_COUNTED_BASE_COUNT;

/// Takes the variants that overlap one interval in ascending order. It ignores people who are in no stratum.
pub struct BlockBuilder<'a> {
    strata: &'a Strata,
    strata_by_person: &'a [u32],
    interval: Interval,
    call_filter: Option<CallFilter>,
    encoders: Vec<BlockEncoder>,
    /// The highest detail of the blocks.
    encoded_detail: Detail,
    /// The detail that the blocks and their totals need.
    needed_detail: Detail,
    /// The last position that the encoders were told of.
    position: u64,
    row_position: u64,
    queue: ChangeQueue<'a>,
    /// Those that start in `interval`, and the number of them whose repeat rows are written.
    repeat_indels: &'a [RepeatIndels],
    written_repeat_count: usize,
    base: BaseCalls,
    marked_columns: MarkedColumns,
    /// The people whose entry in `base` is that over the bases of the current row, each with the entry before.
    replaced_callabilities: Vec<(u32, Callability)>,
    /// By person, the calls of the current row. Empty until a row needs it.
    calls: Vec<Call>,
    /// The people with an entry in `calls`.
    listed_people: Vec<u32>,
    draft: RowDraft,
}

impl<'a> BlockBuilder<'a> {
    /// Builds one list of blocks for each of `options`. `spans` are complete for `interval` and the next
    /// [`crate::MAX_COUNTED_BASE_COUNT`] bases.
    ///
    /// # Panics
    /// If `options` has both [`Detail::Carriers`] and [`Detail::Calls`].
    pub fn new(strata: &'a Strata, interval: Interval, spans: &'a CallSpans, options: &[BlockOptions]) -> Self {
        let strata_by_person = strata.get_strata_by_person();
        let repeat_indels = spans.select_repeat_indels(interval);
        let bases = interval.extend_right(MAX_COUNTED_BASE_COUNT);
        let bases = repeat_indels.iter().fold(bases, |bases, indels| bases.enclose(indels.span));
        let queue = ChangeQueue::new(spans, bases, strata, options);
        let person_count = if queue.find_next_position().is_none() { 0 } else { strata_by_person.len() };
        let encoded_detail = options.iter().map(|options| options.detail).max().unwrap_or(Detail::Counts);
        assert!(options.iter().all(|options| [Detail::Counts, encoded_detail].contains(&options.detail)));
        let has_totals = options.iter().any(|options| options.has_totals);
        Self {
            strata,
            strata_by_person,
            interval,
            call_filter: spans.call_filter,
            encoders: options.iter().map(|&options| BlockEncoder::new(options, interval.start)).collect(),
            encoded_detail,
            needed_detail: encoded_detail.max(if has_totals { Detail::Carriers } else { Detail::Counts }),
            position: interval.start,
            row_position: 0,
            base: BaseCalls::new(person_count),
            marked_columns: MarkedColumns::default(),
            queue,
            repeat_indels,
            written_repeat_count: 0,
            replaced_callabilities: Vec::new(),
            calls: Vec::new(),
            listed_people: Vec::new(),
            draft: RowDraft::default(),
        }
    }

    /// Adds to the current row a call from one line of `file`.
    #[inline(always)]
    pub fn add_file_call(&mut self, person: PersonNumber, file: &FileColumns, call: Call) {
        if let Some(stratum) = self.find_stratum(person) {
            let profile_index = self.strata.find_profile_index(stratum, &file.profile);
            self.merge_call(person, file.attribute_call(call.apply_filter(self.call_filter), profile_index));
        }
    }

    /// Adds to the current row a call from another block, in whose strata `person` had the same profiles.
    #[inline]
    pub fn add_call(&mut self, person: PersonNumber, call: Call) {
        if self.find_stratum(person).is_some() {
            self.merge_call(person, call);
        }
    }

    /// `person` is in a stratum.
    #[inline(always)]
    fn merge_call(&mut self, person: PersonNumber, call: Call) {
        if call.is_unlisted() {
            return;
        }
        if self.calls.is_empty() {
            self.calls = vec![Call::default(); self.strata_by_person.len()];
        }
        let entry = &mut self.calls[person.0 as usize];
        if entry.is_unlisted() {
            self.listed_people.push(person.0);
            *entry = call;
        } else {
            *entry = entry.merge(&call);
        }
    }

    /// Adds a line without GT to the current row.
    #[inline]
    pub fn add_sites_only_evidence(&mut self, evidence: SitesOnlyEvidence) {
        self.draft.sites_only_evidence = self.draft.sites_only_evidence.max(evidence);
    }

    /// Ends the current row. A row without people or evidence is dropped.
    ///
    /// # Panics
    /// If `key` starts before the previous row, or does not overlap the interval.
    #[inline]
    pub fn end_row(&mut self, key: RowKey<'_>) {
        self.start_row(&key);
        self.encode_row(key);
    }

    /// Sets `self.base` to everybody's callability over the bases at which `key` is counted.
    #[inline]
    fn start_row(&mut self, key: &RowKey<'_>) {
        let span = key.get_certain_interval();
        assert!(span.start >= self.row_position && span.overlaps(self.interval), "the row at {span:?} is misplaced");
        self.row_position = span.start;
        self.push_repeat_rows(span.start);
        let bases = match RepeatIndels::from_key(key).filter(|indels| self.repeat_indels.binary_search(indels).is_ok())
        {
            Some(indels) => indels.get_affected_bases(),
            None => find_counted_bases(key, key.classify(), self.strata.has_version_4_blocks),
        };
        self.advance_to_row(span.start);
        for change in self.queue.get_changes().changes.iter().take_while(|change| change.position <= bases.end) {
            let old = self.base.callabilities[change.person as usize];
            let new = if change.position <= bases.start { change.new } else { old.combine_bases(change.new) };
            if new != old {
                self.replaced_callabilities.push((change.person, old));
                self.base.set_callability(change.person, new);
            }
        }
    }

    #[inline]
    fn advance_to_row(&mut self, position: u64) {
        self.apply_changes(position);
        self.queue.read_ahead(position);
        self.start_position(position);
    }

    #[inline]
    fn encode_row(&mut self, key: RowKey<'_>) {
        for person in self.listed_people.drain(..) {
            let draft = self.draft.find_class(CallClass {
                stratum: self.strata_by_person[person as usize],
                call: std::mem::take(&mut self.calls[person as usize]),
                callability: self.base.callabilities.get(person as usize).copied().unwrap_or_default(),
            });
            draft.person_count += 1;
            draft.list.push(person);
        }
        if !self.draft.is_empty() {
            self.draft.encode(self.encoded_detail, self.strata);
            for encoder in &mut self.encoders {
                encoder.push_draft(key, &self.draft);
            }
        }
        self.draft.clear();
        while let Some((person, callability)) = self.replaced_callabilities.pop() {
            self.base.set_callability(person, callability);
        }
    }

    /// Adds a whole row from all its `lines`, of which there is at least one. Those without a variant have no row.
    ///
    /// If no person is on two of them or has reference blocks, their sets are counted without visiting people.
    #[inline]
    pub fn push_row(&mut self, lines: &[impl Line]) -> Result<(), EvaluateError> {
        if lines[0].key().has_no_variant() {
            return Ok(());
        }
        let are_sets_usable = lines.iter().all(|line| self.get_usable_strata(line.file()).is_some())
            && (lines.len() == 1 || FileColumns::are_disjoint(lines.iter().map(Line::file)))
            && self.listed_people.is_empty();
        let mut key = lines[0].key();
        for line in &lines[1..] {
            key.attributes = key.attributes.merge(line.key().attributes);
        }
        self.start_row(&key);
        for line in lines {
            let file = line.file();
            self.add_sites_only_evidence(line.sites_only_evidence());
            match file.strata.as_ref().filter(|_| are_sets_usable) {
                Some(parts) => parts.iter().try_for_each(|part| self.add_sets(line, part))?,
                None => line.visit_columns(|column, call| {
                    self.add_file_call(file.numbering.get_person(column), file, call);
                })?,
            }
        }
        self.encode_row(key);
        Ok(())
    }

    /// Returns one list of blocks for each of the options. The intervals of each list tile the builder's.
    pub fn finish(mut self) -> Vec<Vec<Block>> {
        self.push_repeat_rows(u64::MAX);
        self.apply_changes(self.interval.end + MAX_COUNTED_BASE_COUNT);
        self.encoders.into_iter().map(|encoder| encoder.finish(self.interval.end)).collect()
    }

    #[inline]
    fn find_stratum(&self, person: PersonNumber) -> Option<u32> {
        self.strata_by_person.get(person.0 as usize).copied().filter(|&stratum| stratum != NO_STRATUM)
    }

    /// With all sets, the remainder of a file must be the remainder of a stratum.
    #[inline]
    fn get_usable_strata<'f>(&self, file: &'f FileColumns) -> Option<&'f [StratumColumns]> {
        let is_whole = |part: &StratumColumns| part.column_count == self.strata.person_counts()[part.stratum as usize];
        file.strata.as_deref().filter(|parts| self.needed_detail < Detail::Calls || parts.iter().all(is_whole))
    }

    #[inline]
    fn add_sets(&mut self, line: &impl Line, part: &StratumColumns) -> Result<(), EvaluateError> {
        let (file, mut remaining_count, call_filter) = (line.file(), part.column_count, self.call_filter);
        let is_whole_file = part.column_count == file.column_count;
        self.marked_columns.assign(&self.base, file);
        let detail = if is_whole_file && self.marked_columns.is_empty() { self.needed_detail } else { Detail::Calls };
        let mut add_class = |call: Call, callability, column_count, members: ClassMembers<'_>| {
            let class_detail = if call.is_carrier() { Detail::Carriers } else { Detail::Calls };
            let person_count = match members {
                ClassMembers::Unknown(_) if detail >= class_detail => return Err(EvaluateError::NeedsDetail(detail)),
                ClassMembers::Known(columns) if !is_whole_file => columns.count_in(&part.columns),
                ClassMembers::Remainder => remaining_count,
                _ => column_count,
            };
            if person_count == 0 {
                return Ok(());
            }
            remaining_count = (remaining_count.checked_sub(person_count))
                .ok_or_else(|| EvaluateError::Malformed { position: line.key().span.start })?;
            let (stratum, call) = (part.stratum, file.attribute_call(call, part.profile_index));
            let draft = self.draft.find_class(CallClass { stratum, call, callability });
            draft.person_count += person_count;
            match (members, &file.numbering) {
                _ if self.needed_detail < class_detail => {}
                (ClassMembers::Known(Members::Bitmap(words)), &SampleNumbering::Consecutive { first_number })
                    if is_whole_file =>
                {
                    draft.bitmap.insert_bitmap(words, first_number);
                }
                (ClassMembers::Known(columns), numbering) => columns.for_each(|column| {
                    if is_whole_file || part.columns.contains(column) {
                        draft.list.push(numbering.get_person(column).0);
                    }
                }),
                _ => draft.is_remainder = true,
            }
            Ok(())
        };
        line.visit_calls(detail, |call, column_count, members| {
            let call = call.apply_filter(call_filter);
            if self.marked_columns.is_empty() {
                let callability =
                    if let ClassMembers::Unknown(callability) = members { callability } else { Callability::NONE };
                return add_class(call, callability, column_count, members);
            }
            self.marked_columns.divide_class(
                (&self.base, file),
                (column_count, members),
                &mut |callability, count, members| add_class(call.clone(), callability, count, members),
            )
        })
    }

    #[inline]
    fn start_position(&mut self, position: u64) {
        if position > self.position && position <= self.interval.end {
            self.position = position;
            for encoder in &mut self.encoders {
                encoder.start_position(position, &self.base.callabilities, self.queue.get_changes());
            }
        }
    }

    #[inline]
    fn apply_changes(&mut self, last_position: u64) {
        while let Some(position) = self.queue.find_next_position().filter(|&position| position <= last_position) {
            self.queue.pop_changes(position, |next| {
                self.encoders.iter_mut().for_each(|encoder| encoder.push_changes(next));
                next.changes.iter().for_each(|change| self.base.set_callability(change.person, change.new));
            });
            self.start_position(position);
        }
    }
}
