//! Indels with more than [`MAX_COUNTED_BASE_COUNT`] affected bases, whose callability tracks cannot give.
//!
//! All short deletions of one tandem repeat have the same affected bases, and so have its insertions. For each such
//! [`RepeatIndels`], a block has two *repeat rows* with the people whose lowest callability is lower over all of those
//! bases than over the first: one with each callability. Their difference corrects the baseline from the tracks
//! (journal/bugs/calls-114-first-64-bases.md).

use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::variant_type::{MIN_STRUCTURAL_LENGTH, TypeSet, VariantClass};
use serde::{Deserialize, Serialize};

use crate::key::RowKey;
use crate::track_steps::MAX_COUNTED_BASE_COUNT;

/// An insertion also affects both neighbors of its repeat.
const MIN_REPEAT_LENGTH: u64 = MAX_COUNTED_BASE_COUNT - 1;
/// It bounds the search for a repeat's ends, and the further bases that a block reads.
const MAX_REPEAT_LENGTH: u64 = 10_000;
/// By [`RepeatIndels::is_insertion`], and then by [`RepeatRow::has_all_bases`]. They are possible rows, which no count has.
const ROW_ALLELES: [[&str; 2]; 2] = [["<possible:d0>", "<possible:d1>"], ["<possible:i0>", "<possible:i1>"]];
const ROW_REFERENCE: &str = ".";

/// The short insertions, or the short deletions, of one tandem repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RepeatIndels {
    /// The certain interval of each.
    pub span: Interval,
    is_insertion: bool,
}

impl RepeatIndels {
    /// Returns `None` unless `key` is a short indel with more affected bases than tracks count.
    #[inline]
    pub(crate) fn from_key(key: &RowKey<'_>) -> Option<Self> {
        let span = Some(key.get_certain_interval()).filter(|span| span.base_count() > MAX_COUNTED_BASE_COUNT)?;
        [false, true].into_iter().map(|is_insertion| Self { span, is_insertion }).find(|indels| {
            let bases = indels.get_affected_bases();
            indels.get_types() == key.classify()
                && bases == key.get_affected_bases()
                && bases.base_count() > MAX_COUNTED_BASE_COUNT
        })
    }

    pub(crate) fn get_types(self) -> TypeSet {
        if self.is_insertion { VariantClass::ShortInsertion } else { VariantClass::ShortDeletion }.into()
    }

    pub(crate) fn get_affected_bases(self) -> Interval {
        Interval::new(self.span.start + u64::from(!self.is_insertion), self.span.end)
    }
}

/// The key of a repeat row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RepeatRow {
    pub indels: RepeatIndels,
    /// Its classes have the callability over all affected bases, and not over the first [`MAX_COUNTED_BASE_COUNT`].
    pub(crate) has_all_bases: bool,
}

impl RepeatRow {
    #[inline]
    pub fn from_key(key: &RowKey<'_>) -> Option<Self> {
        (key.reference == ROW_REFERENCE).then_some(())?;
        let index = ROW_ALLELES.as_flattened().iter().position(|&allele| allele == key.alternate)?;
        Some(Self { indels: RepeatIndels { span: key.span, is_insertion: index >= 2 }, has_all_bases: index % 2 == 1 })
    }

    pub(crate) fn to_key(self) -> RowKey<'static> {
        let alternate = ROW_ALLELES[usize::from(self.indels.is_insertion)][usize::from(self.has_all_bases)];
        RowKey { span: self.indels.span, reference: ROW_REFERENCE, alternate, attributes: Default::default() }
    }
}

/// Finds long repeats at ascending positions.
struct RepeatFinder<'a> {
    sequence: &'a dyn ContigSequence,
    /// Two bits for each base up to `position`, with the last in the lowest.
    window: u128,
    position: u64,
    /// The last bases of `window` that are all one of `ACGT`.
    valid_count: u64,
    /// By the length of the unit, the end of the last repeat that was found.
    repeat_ends: [u64; MIN_STRUCTURAL_LENGTH as usize],
}

impl<'a> RepeatFinder<'a> {
    fn new(sequence: &'a dyn ContigSequence) -> Self {
        Self { sequence, window: 0, position: 0, valid_count: 0, repeat_ends: [0; _] }
    }

    fn read_code(&self, position: u64) -> Option<u8> {
        let base = self.sequence.get_base(position)?;
        let code = base >> 1 & 3;
        (b"ACTG"[usize::from(code)] == base).then_some(code)
    }

    /// Visits each further repeat, with a unit of a short indel, that has the [`MIN_REPEAT_LENGTH`] bases up to `position`.
    fn visit_repeats(&mut self, position: u64, mut visit: impl FnMut(Interval)) {
        for next_position in self.position.max(position.saturating_sub(MIN_REPEAT_LENGTH)) + 1..=position {
            let code = self.read_code(next_position);
            self.window = self.window << 2 | u128::from(code.unwrap_or(0));
            self.valid_count = code.map_or(0, |_| self.valid_count + 1);
        }
        self.position = position;
        for unit_length in (1..MIN_STRUCTURAL_LENGTH).take_while(|_| self.valid_count >= MIN_REPEAT_LENGTH) {
            let differences = self.window ^ self.window >> (2 * unit_length);
            let is_periodic = u64::from(differences.trailing_zeros()) >= 2 * (MIN_REPEAT_LENGTH - unit_length);
            if is_periodic && position > self.repeat_ends[unit_length as usize] {
                let is_repeated = |&first: &u64| {
                    self.read_code(first).is_some_and(|code| Some(code) == self.read_code(first + unit_length))
                };
                let (start, max_count) = (position + 1 - MIN_REPEAT_LENGTH, MAX_REPEAT_LENGTH as usize);
                let start = (1..start).rev().take(max_count).take_while(is_repeated).last().unwrap_or(start);
                let end =
                    position + (position + 1 - unit_length..).take(max_count).take_while(is_repeated).count() as u64;
                // Each multiple of the unit has the same repeat.
                self.repeat_ends.iter_mut().step_by(unit_length as usize).for_each(|repeat_end| *repeat_end = end);
                if end - start < MAX_REPEAT_LENGTH {
                    visit(Interval::new(start, end));
                }
            }
        }
    }
}

/// Returns the sorted indels that have one of the ascending `positions` among the affected bases that tracks do not count.
pub(crate) fn list_repeat_indels(sequence: &dyn ContigSequence, positions: &[u64]) -> Vec<RepeatIndels> {
    let (mut finder, mut indels) = (RepeatFinder::new(sequence), Vec::new());
    for &position in positions {
        finder.visit_repeats(position.saturating_sub(1), |Interval { start, end }| {
            // An indel at the start of a contig has its anchor after it.
            for is_insertion in [false, true].into_iter().filter(|_| start > 1) {
                indels
                    .push(RepeatIndels { span: Interval::new(start - 1, end + u64::from(is_insertion)), is_insertion });
            }
        });
    }
    indels.sort_unstable();
    indels.dedup();
    indels
}

/// Returns by how many bases a variant that starts up to `position` can be counted beyond the
/// [`MAX_COUNTED_BASE_COUNT`] bases after it. Blocks that end there need the spans of those bases too.
pub fn measure_repeat_overhang(sequence: Option<&dyn ContigSequence>, position: u64) -> u64 {
    let mut overhang = 0;
    if let Some(sequence) = sequence {
        let last_base = position + MAX_COUNTED_BASE_COUNT;
        RepeatFinder::new(sequence)
            .visit_repeats(last_base, |repeat| overhang = overhang.max(repeat.end + 1 - last_base));
    }
    overhang
}

#[cfg(test)]
mod tests {
    use fedvar_genome::variant::Variant;

    use super::*;

    /// Returns the long [`RepeatIndels`] of each left-aligned insertion and deletion of the following bases.
    fn enumerate_indels(sequence: &Vec<u8>) -> Vec<RepeatIndels> {
        let mut indels = Vec::new();
        for (position, length) in (1..sequence.len()).flat_map(|position| (1..50).map(move |length| (position, length)))
        {
            let Some(bases) = sequence.get(position - 1..position + length) else { continue };
            if bases[0] == bases[length] && bases[0] != b'N' || bases[1..].contains(&b'N') {
                continue;
            }
            let (position, [short, long]) =
                (position as u64, [&bases[..1], bases].map(|bases| str::from_utf8(bases).unwrap()));
            for (reference, alternate) in [(short, long), (long, short)] {
                let end = position + reference.len() as u64 - 1;
                let variant = Variant { position, reference: reference.into(), alternate: alternate.into(), end };
                indels.extend(RepeatIndels::from_key(&RowKey::from_query(&variant, Some(sequence))));
            }
        }
        indels.sort_unstable();
        indels.dedup();
        indels
    }

    #[test]
    fn finder_lists_the_indels_of_each_long_repeat() {
        let unit = "ACGGTCATTGCAAGTCCGATAGGCTTAACGTGCATCCGTAAGCTTGGAC";
        let repeats = [
            "A".repeat(62),
            "C".repeat(63),
            "CAG".repeat(40),
            format!("{unit}{}", &unit[..14]),
            "N".repeat(90),
            "GT".repeat(200),
        ];
        let sequence = format!("GT{}GCC", repeats.join("TTAT")).into_bytes();
        let expected = enumerate_indels(&sequence);
        assert!(expected.len() >= 6, "{expected:?}");
        let is_long = |indels: &RepeatIndels| indels.get_affected_bases().base_count() > MAX_COUNTED_BASE_COUNT;
        let list_indels =
            |positions: &[u64]| Vec::from_iter(list_repeat_indels(&sequence, positions).into_iter().filter(is_long));
        assert_eq!(list_indels(&Vec::from_iter(1..=sequence.len() as u64)), expected);
        for indels in expected {
            let bases = indels.get_affected_bases();
            for position in bases.start + MAX_COUNTED_BASE_COUNT..=bases.end {
                assert!(list_indels(&[5, position]).contains(&indels), "{indels:?} at {position}");
            }
            for position in indels.span.start..=bases.end {
                let last_base = position + MAX_COUNTED_BASE_COUNT + measure_repeat_overhang(Some(&sequence), position);
                assert!(last_base >= bases.end, "{indels:?} at {position}");
            }
        }
    }
}
