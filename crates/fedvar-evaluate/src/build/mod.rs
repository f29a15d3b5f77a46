//! Merges the lines of a dataset's files, by variant and by person, into blocks.

mod changes;
mod draft;
mod encoder;
mod line;

use fedvar_genome::interval::Interval;

pub use self::changes::PersonSpan;
use self::changes::{Change, list_changes};
pub(crate) use self::draft::RowDraft;
use self::encoder::BlockEncoder;
pub use self::encoder::BlockOptions;
use self::line::StratumColumns;
pub use self::line::{FileColumns, Line, SampleNumbering};
use crate::EvaluateError;
use crate::block::{Block, ClassMembers, Detail};
use crate::call::{Call, CallClass, Callability, SitesOnlyEvidence};
use crate::key::RowKey;
use crate::sample_set::{Members, PersonNumber};
use crate::strata::{NO_STRATUM, Strata};

/// Takes the variants that overlap one interval in ascending order. It ignores people who are in no stratum.
pub struct BlockBuilder<'a> {
    strata: &'a Strata,
    strata_by_person: &'a [u32],
    interval: Interval,
    encoders: Vec<BlockEncoder>,
    /// The highest detail of the blocks.
    encoded_detail: Detail,
    /// The detail that the blocks and their totals need.
    needed_detail: Detail,
    /// The last position that the encoders were told of.
    position: u64,
    row_position: u64,
    changes: Vec<Change>,
    applied_change_count: usize,
    /// By person. Empty if there are no changes.
    callabilities: Vec<Callability>,
    /// By person, the calls of the current row. Empty until a row needs it.
    calls: Vec<Call>,
    /// The people with an entry in `calls`.
    listed_people: Vec<u32>,
    draft: RowDraft,
}

impl<'a> BlockBuilder<'a> {
    /// Builds one list of blocks for each of `options`. `spans` can have any order, and extend past `interval`.
    ///
    /// # Panics
    /// If `options` has both [`Detail::Carriers`] and [`Detail::Calls`].
    pub fn new(strata: &'a Strata, interval: Interval, mut spans: Vec<PersonSpan>, options: &[BlockOptions]) -> Self {
        let strata_by_person = strata.get_strata_by_person();
        spans.retain(|span| strata_by_person.get(span.person.0 as usize).is_some_and(|&stratum| stratum != NO_STRATUM));
        let changes = list_changes(spans, interval);
        let encoded_detail = options.iter().map(|options| options.detail).max().unwrap_or(Detail::Counts);
        assert!(options.iter().all(|options| [Detail::Counts, encoded_detail].contains(&options.detail)));
        let has_totals = options.iter().any(|options| options.has_totals);
        Self {
            strata,
            strata_by_person,
            interval,
            encoders: options.iter().map(|&options| BlockEncoder::new(options, interval.start)).collect(),
            encoded_detail,
            needed_detail: encoded_detail.max(if has_totals { Detail::Carriers } else { Detail::Counts }),
            position: interval.start,
            row_position: 0,
            callabilities: vec![Callability::NONE; if changes.is_empty() { 0 } else { strata_by_person.len() }],
            changes,
            applied_change_count: 0,
            calls: Vec::new(),
            listed_people: Vec::new(),
            draft: RowDraft::default(),
        }
    }

    /// Adds to the current row a call from one line of `file`.
    #[inline]
    pub fn add_file_call(&mut self, person: PersonNumber, file: &FileColumns, call: Call) {
        if let Some(stratum) = self.find_stratum(person) {
            self.add_call(person, file.attribute_call(call, self.strata.find_profile_index(stratum, &file.profile)));
        }
    }

    /// Adds to the current row a call from another block, in whose strata `person` had the same profiles.
    #[inline]
    pub fn add_call(&mut self, person: PersonNumber, call: Call) {
        if self.find_stratum(person).is_none() || call == Call::default() {
            return;
        }
        if self.calls.is_empty() {
            self.calls = vec![Call::default(); self.strata_by_person.len()];
        }
        let entry = &mut self.calls[person.0 as usize];
        if *entry == Call::default() {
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
        let span = key.get_certain_interval();
        assert!(span.start >= self.row_position && span.overlaps(self.interval), "the row at {span:?} is misplaced");
        self.row_position = span.start;
        self.apply_changes(span.start);
        self.start_position(span.start);
        for person in self.listed_people.drain(..) {
            let draft = self.draft.find_class(CallClass {
                stratum: self.strata_by_person[person as usize],
                call: std::mem::take(&mut self.calls[person as usize]),
                callability: self.callabilities.get(person as usize).copied().unwrap_or_default(),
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
    }

    /// Adds a whole row from all its `lines`, of which there is at least one.
    ///
    /// If no person is on two of them or has reference blocks, their sets are counted without visiting people.
    #[inline]
    pub fn push_row(&mut self, lines: &[impl Line]) -> Result<(), EvaluateError> {
        let are_sets_usable = lines.iter().all(|line| self.get_usable_strata(line.file()).is_some())
            && (lines.len() == 1 || FileColumns::are_disjoint(lines.iter().map(Line::file)))
            && self.listed_people.is_empty();
        let mut key = lines[0].key();
        for line in &lines[1..] {
            key.attributes = key.attributes.merge(line.key().attributes);
        }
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
        self.end_row(key);
        Ok(())
    }

    /// Returns one list of blocks for each of the options. The intervals of each list tile the builder's.
    pub fn finish(mut self) -> Vec<Vec<Block>> {
        self.apply_changes(u64::MAX);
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
        let (file, mut remaining_count) = (line.file(), part.column_count);
        let is_whole_file = part.column_count == file.column_count;
        let detail = if is_whole_file { self.needed_detail } else { Detail::Calls };
        line.visit_calls(detail, |call, column_count, members| {
            let class_detail = if call.is_carrier() { Detail::Carriers } else { Detail::Calls };
            let person_count = match members {
                ClassMembers::Unknown if detail >= class_detail => return Err(EvaluateError::NeedsDetail(detail)),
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
            let draft = self.draft.find_class(CallClass { stratum, call, callability: Callability::NONE });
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
        })
    }

    #[inline]
    fn start_position(&mut self, position: u64) {
        if position > self.position {
            self.position = position;
            for encoder in &mut self.encoders {
                encoder.start_position(position, &self.callabilities);
            }
        }
    }

    #[inline]
    fn apply_changes(&mut self, last_position: u64) {
        while let Some(&Change { position, .. }) = self.changes.get(self.applied_change_count)
            && position <= last_position
        {
            self.start_position(position);
            let changes = &self.changes[self.applied_change_count..];
            let changes = &changes[..changes.iter().take_while(|change| change.position == position).count()];
            for encoder in &mut self.encoders {
                encoder.push_changes(changes, &self.callabilities, self.strata_by_person);
            }
            for change in changes {
                self.callabilities[change.person as usize] = change.callability;
            }
            self.applied_change_count += changes.len();
        }
    }
}
