//! Collects the entries of one part. It needs no other part, and does all work that is proportional to the calls.

use std::ops::ControlFlow;

use fedvar_evaluate::sample_set::{Members, SetDecoder};
use fedvar_evaluate::{Block, ClassMembers, Detail, EvaluateError, Selection, visit_rows};
use fedvar_genome::interval::Interval;

/// The index of an entry, and a number of people who leave it.
pub(super) type Transition = (u32, u32);

#[derive(Clone, Copy, Debug)]
pub(super) struct Entry {
    pub interval: Interval,
    pub stratum: u32,
    pub allele_count: u64,
    pub has_uncounted_evidence: bool,
    /// The ends of its ranges in [`PartEntries::transitions`] and [`PartEntries::new_people`].
    pub transition_end: usize,
    pub new_people_end: usize,
}

impl Entry {
    /// Stands at index 0 for the people who have carried no variant.
    pub const NONE: Self = Self {
        interval: Interval { start: 0, end: 0 },
        stratum: 0,
        allele_count: 0,
        has_uncounted_evidence: false,
        transition_end: 0,
        new_people_end: 0,
    };
}

/// Counts people by the entry that they leave.
#[derive(Default)]
pub(super) struct TransitionCounter {
    /// By entry.
    pub person_counts: Vec<u32>,
    /// The entries whose count is not 0.
    sources: Vec<u32>,
}

impl TransitionCounter {
    #[inline]
    pub fn add_person(&mut self, source: u32) {
        let person_count = &mut self.person_counts[source as usize];
        if *person_count == 0 {
            self.sources.push(source);
        }
        *person_count += 1;
    }

    pub fn drain_transitions(&mut self) -> impl Iterator<Item = Transition> {
        self.sources.drain(..).map(|source| (source, std::mem::take(&mut self.person_counts[source as usize])))
    }
}

/// The entries that overlap one part, for one value of `pass_only`.
#[derive(Clone)]
pub struct PartEntries {
    pub(super) interval: Interval,
    /// [`Entry::NONE`], and then the others in ascending order of start.
    pub(super) entries: Vec<Entry>,
    /// Those between `entries`.
    pub(super) transitions: Vec<Transition>,
    /// The carriers, in the order of their first entries. Only earlier parts know which entry each one leaves.
    pub(super) new_people: Vec<u32>,
    /// By person, an index into `entries`.
    pub(super) last_entries: Vec<u32>,
}

impl PartEntries {
    /// Returns the entries of the Calls pages `blocks`, and those for `pass_only` if they differ.
    pub(in crate::summary) fn collect(
        interval: Interval,
        blocks: &[Block],
        number_count: u32,
    ) -> Result<(Self, Option<Self>), EvaluateError> {
        let (unfiltered, depends_on_filter) = Self::collect_filtered(interval, blocks, number_count, false)?;
        let passing = depends_on_filter.then(|| Self::collect_filtered(interval, blocks, number_count, true));
        Ok((unfiltered, passing.transpose()?.map(|(entries, _)| entries)))
    }

    /// Also returns whether the other value of `pass_only` gives other entries.
    fn collect_filtered(
        interval: Interval,
        blocks: &[Block],
        number_count: u32,
        pass_only: bool,
    ) -> Result<(Self, bool), EvaluateError> {
        let part = Self {
            interval,
            entries: vec![Entry::NONE],
            transitions: Vec::new(),
            new_people: Vec::new(),
            last_entries: vec![0; number_count as usize],
        };
        let mut collector = EntryCollector { part, ends: vec![0], counter: TransitionCounter::default() };
        collector.counter.person_counts.push(0);
        let (mut decoder, mut depends_on_filter) = (SetDecoder::default(), false);
        visit_rows(blocks, Selection::overlapping(interval), |row| {
            let interval = row.key.get_certain_interval();
            let mut has_evidence = [false, true].map(|pass_only| row.sites_only_evidence.is_visible(pass_only));
            row.visit_members(Detail::Carriers, number_count, &mut decoder, |class, person_count, members| {
                let genotypes = [false, true].map(|pass_only| class.call.get_genotype(pass_only).unwrap_or_default());
                depends_on_filter |= genotypes[0].copy_count != genotypes[1].copy_count;
                for (has_evidence, genotype) in has_evidence.iter_mut().zip(genotypes) {
                    *has_evidence |= genotype.is_uncounted_evidence && person_count > 0;
                }
                let allele_count = u64::from(genotypes[usize::from(pass_only)].copy_count) * u64::from(person_count);
                match members {
                    _ if allele_count == 0 => {}
                    ClassMembers::Known(people) => {
                        collector.open_entry(interval, class.stratum).allele_count += allele_count;
                        collector.add_carriers(people);
                    }
                    _ => return Err(EvaluateError::NeedsDetail(Detail::Carriers)),
                }
                Ok(())
            })?;
            depends_on_filter |= has_evidence[0] != has_evidence[1];
            if has_evidence[usize::from(pass_only)] {
                let stratum = collector.part.entries[collector.ends.len() - 1].stratum;
                collector.open_entry(interval, stratum).has_uncounted_evidence = true;
            }
            Ok(ControlFlow::Continue(()))
        })?;
        collector.finish_entry();
        Ok((collector.part, depends_on_filter))
    }
}

struct EntryCollector {
    part: PartEntries,
    /// By entry. They are apart from the entries, because each call reads one.
    ends: Vec<u64>,
    counter: TransitionCounter,
}

impl EntryCollector {
    /// Returns the last entry, after appending one unless that has `interval` and `stratum`.
    fn open_entry(&mut self, interval: Interval, stratum: u32) -> &mut Entry {
        let is_equal = |entry: &Entry| (entry.interval, entry.stratum) == (interval, stratum);
        if !self.part.entries[1..].last().is_some_and(is_equal) {
            self.finish_entry();
            self.part.entries.push(Entry { interval, stratum, ..Entry::NONE });
            self.ends.push(interval.end);
            self.counter.person_counts.push(0);
        }
        &mut self.part.entries[self.ends.len() - 1]
    }

    fn finish_entry(&mut self) {
        let PartEntries { entries, transitions, new_people, .. } = &mut self.part;
        transitions.extend(self.counter.drain_transitions());
        let entry = &mut entries[self.ends.len() - 1];
        (entry.transition_end, entry.new_people_end) = (transitions.len(), new_people.len());
    }

    /// Assigns `people` to the last entry, except those whose entry ends no earlier.
    fn add_carriers(&mut self, people: Members<'_>) {
        let Self { part: PartEntries { new_people, last_entries, .. }, ends, counter } = self;
        let (index, end) = (ends.len() as u32 - 1, ends[ends.len() - 1]);
        people.for_each(|person| match &mut last_entries[person as usize] {
            source @ 0 => {
                new_people.push(person);
                *source = index;
            }
            source if ends[*source as usize] < end => counter.add_person(std::mem::replace(source, index)),
            _ => {}
        });
    }
}
