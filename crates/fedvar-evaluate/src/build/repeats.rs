//! Writes the [repeat rows](crate::long_repeats) of a block.

use std::collections::BTreeMap;

use super::{BlockBuilder, RowDraft};
use crate::call::{Call, CallClass, Genotype};
use crate::long_repeats::{RepeatIndels, RepeatRow};
use crate::track_steps::MAX_COUNTED_BASE_COUNT;

impl BlockBuilder<'_> {
    /// Writes those that start up to `position`, and reads the changes up to their ends.
    #[inline]
    pub(super) fn push_repeat_rows(&mut self, position: u64) {
        while let Some(&indels) = self.repeat_indels.get(self.written_repeat_count)
            && indels.span.start <= position
        {
            self.written_repeat_count += 1;
            self.push_indel_rows(indels);
        }
    }

    #[cold]
    fn push_indel_rows(&mut self, indels: RepeatIndels) {
        let bases = indels.get_affected_bases();
        self.advance_to_row(indels.span.start);
        self.queue.read_ahead(bases.end);
        // By person, the lowest callability over the first bases and over all.
        let mut callabilities = BTreeMap::new();
        for change in self.queue.get_changes().truncate(bases.end).changes {
            let [first, all] = callabilities.entry(change.person).or_insert([change.old; 2]);
            *all = if change.position <= bases.start { change.new } else { all.combine_bases(change.new) };
            if change.position < bases.start + MAX_COUNTED_BASE_COUNT {
                *first = *all;
            }
        }
        callabilities.retain(|_, [first, all]| first != all);
        for has_all_bases in [false, true].into_iter().filter(|_| !callabilities.is_empty()) {
            // The calls of the next row can be in `self.draft` already.
            let mut draft = RowDraft::default();
            for (&person, callabilities) in &callabilities {
                let class = draft.find_class(CallClass {
                    stratum: self.strata_by_person[person as usize],
                    call: Call::new(Genotype::UNCALLED, true),
                    callability: callabilities[usize::from(has_all_bases)],
                });
                class.person_count += 1;
                class.list.push(person);
            }
            draft.encode(self.encoded_detail, self.strata);
            let key = RepeatRow { indels, has_all_bases }.to_key();
            self.encoders.iter_mut().for_each(|encoder| encoder.push_draft(key, &draft));
        }
    }
}
