//! The classes of the row that is being built.

use std::collections::BTreeMap;

use crate::block::{BlockTotals, Detail, REMAINDER_MARKER};
use crate::call::{CallClass, SitesOnlyEvidence};
use crate::sample_set::{Members, SampleSet, encode_list};
use crate::strata::Strata;

/// In a row with this many classes, further calls lose their phase, because each person can have their own phase set.
const MAX_PHASED_CLASS_COUNT: usize = 48;

#[derive(Default)]
pub(crate) struct DraftClass {
    pub class: CallClass,
    pub person_count: u32,
    /// The people are those of `list` and of `bitmap`, unless they are the remainder of the stratum, or not needed.
    pub list: Vec<u32>,
    pub bitmap: SampleSet,
    pub is_remainder: bool,
}

#[derive(Default)]
pub(crate) struct RowDraft {
    /// Entries from `order.len()` on are unused, and keep their allocations.
    classes: Vec<DraftClass>,
    /// The indexes of the used classes.
    order: Vec<usize>,
    pub sites_only_evidence: SitesOnlyEvidence,
    pub encoded_classes: Vec<u8>,
    pub encoded_sets: Vec<u8>,
    /// If a call has a phase, the classes without it, which is all that counts need. Otherwise it is empty.
    pub encoded_unphased_classes: Vec<u8>,
}

impl RowDraft {
    pub fn clear(&mut self) {
        self.order.clear();
        self.sites_only_evidence = SitesOnlyEvidence::None;
        self.encoded_classes.clear();
        self.encoded_sets.clear();
        self.encoded_unphased_classes.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty() && self.sites_only_evidence == SitesOnlyEvidence::None
    }

    /// Returns the entry of `class`. The caller adds at least one person to it.
    #[inline]
    pub fn find_class(&mut self, mut class: CallClass) -> &mut DraftClass {
        let class_count = self.order.len();
        if class_count >= MAX_PHASED_CLASS_COUNT && class.call.has_phase() {
            class.call = class.call.remove_phase();
        }
        if let Some(index) = self.classes[..class_count].iter().position(|draft| draft.class == class) {
            return &mut self.classes[index];
        }
        if class_count == self.classes.len() {
            self.classes.push(DraftClass::default());
        }
        self.order.push(class_count);
        let draft = &mut self.classes[class_count];
        (draft.class, draft.person_count, draft.is_remainder) = (class, 0, false);
        draft.list.clear();
        draft.bitmap.clear();
        draft
    }

    /// Fills `encoded_classes` and `encoded_sets`.
    #[inline]
    pub fn encode(&mut self, detail: Detail, strata: &Strata) {
        self.order.sort_unstable_by_key(|&index| &self.classes[index].class);
        if detail == Detail::Calls {
            self.select_remainders(strata);
        }
        if self.classes[..self.order.len()].iter().any(|draft| draft.class.call.has_phase()) {
            self.encode_unphased_classes();
        }
        let mut previous_stratum = 0;
        for &index in &self.order {
            let draft = &mut self.classes[index];
            draft.class.encode(draft.person_count, previous_stratum, &mut self.encoded_classes);
            previous_stratum = draft.class.stratum;
            if detail < if draft.class.call.is_carrier() { Detail::Carriers } else { Detail::Calls } {
                continue;
            }
            if draft.is_remainder {
                self.encoded_sets.push(REMAINDER_MARKER);
            } else if draft.bitmap.as_words().is_empty() {
                draft.list.sort_unstable();
                draft.list.dedup();
                encode_list(&draft.list, &mut self.encoded_sets);
            } else {
                draft.bitmap.insert_members(Members::List(&draft.list));
                draft.bitmap.encode(&mut self.encoded_sets);
            }
        }
    }

    fn encode_unphased_classes(&mut self) {
        let mut person_counts = BTreeMap::<_, u32>::new();
        for DraftClass { class, person_count, .. } in &self.classes[..self.order.len()] {
            *person_counts.entry(CallClass { call: class.call.remove_phase(), ..*class }).or_default() += person_count;
        }
        let mut previous_stratum = 0;
        for (class, person_count) in person_counts {
            let stratum = std::mem::replace(&mut previous_stratum, class.stratum);
            class.encode(person_count, stratum, &mut self.encoded_unphased_classes);
        }
    }

    /// In each stratum whose people are all listed, leaves out the set of the largest class without carriers.
    fn select_remainders(&mut self, strata: &Strata) {
        let mut start = 0;
        while let Some(&first_index) = self.order.get(start) {
            let stratum = self.classes[first_index].class.stratum;
            let is_in_stratum = |index: &&usize| self.classes[**index].class.stratum == stratum;
            let end = start + self.order[start..].iter().take_while(is_in_stratum).count();
            let get_draft = |order_index: usize| &self.classes[self.order[order_index]];
            let listed_count: u64 = (start..end).map(|index| u64::from(get_draft(index).person_count)).sum();
            let candidates = (start..end).filter(|&index| !get_draft(index).class.call.is_carrier());
            let best = candidates.max_by_key(|&index| (get_draft(index).is_remainder, get_draft(index).person_count));
            if let Some(best) = best.filter(|_| listed_count == u64::from(strata.person_counts()[stratum as usize])) {
                self.classes[self.order[best]].is_remainder = true;
                self.order[best..end].rotate_left(1);
            }
            start = end;
        }
    }

    /// Adds the row to `totals`. A carrier on a line that passes FILTER is added only to the carriers of `totals[1]`.
    #[inline]
    pub fn add_to_totals(&self, totals: &mut BlockTotals) {
        let mut has_evidence = [false, true].map(|pass_only| self.sites_only_evidence.is_visible(pass_only));
        for draft in &self.classes[..self.order.len()] {
            let call = &draft.class.call;
            for (index, pass_only) in [false, true].into_iter().enumerate() {
                let genotype = call.get_genotype(pass_only).unwrap_or_default();
                totals[index].allele_count += u64::from(genotype.copy_count) * u64::from(draft.person_count);
                has_evidence[index] |= genotype.is_uncounted_evidence;
            }
            if call.is_carrier() {
                let carriers = &mut totals[usize::from(call.get_copy_count(true) > 0)].carriers;
                carriers.insert_members(Members::List(&draft.list));
                carriers.insert_all(&draft.bitmap);
            }
        }
        for (totals, has_evidence) in totals.iter_mut().zip(has_evidence) {
            totals.uncounted_row_count += u64::from(has_evidence);
        }
    }
}
