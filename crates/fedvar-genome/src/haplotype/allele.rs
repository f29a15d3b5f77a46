//! A sequence-resolved variant as an edit of the reference.

use std::borrow::{Borrow, Cow};
use std::ops::Range;

use super::distance::{COST_MODELS, CostModel, compute_distance, trim_sequences};
use crate::interval::Interval;
use crate::normalize::{AlleleKind, ContigSequence, classify_allele, is_base, matches_bases};
use crate::variant::Variant;

/// An allele that costs more than this many bases of a gap is compared only without gaps. Each allele of under 50
/// bases costs less.
const MAX_ALIGNED_GAP_LENGTH: usize = 128;

fn compute_max_aligned_cost(model: CostModel) -> usize {
    MAX_ALIGNED_GAP_LENGTH * model.gap_extension
}

/// Replaces the bases at the positions from `start` to before `end`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Edit {
    pub start: u64,
    pub end: u64,
    pub bases: Vec<u8>,
}

#[derive(Clone, Debug)]
pub struct Allele {
    pub(super) variant: Variant,
    /// Its leftmost placement.
    pub(super) edit: Edit,
    /// The number of bases by which it can move right, as an indel in a repeat.
    max_shift: u64,
    /// Its distance from the reference in each of [`COST_MODELS`], or one more than [`compute_max_aligned_cost`].
    pub(super) costs: [usize; COST_MODELS.len()],
}

impl Allele {
    /// Returns `None` unless the normalized `variant` is sequence-resolved, and its REF agrees with `sequence`.
    pub fn new(variant: &Variant, sequence: Option<&dyn ContigSequence>) -> Option<Self> {
        let (reference, alternate) = (variant.reference.as_bytes(), variant.alternate.as_bytes());
        let is_resolved = classify_allele(&variant.alternate) == AlleleKind::Sequence
            && reference != alternate
            && reference.iter().chain(alternate).all(u8::is_ascii_alphabetic);
        if !is_resolved
            || sequence.is_some_and(|sequence| !matches_bases(variant.position, &variant.reference, sequence))
        {
            return None;
        }
        let (prefix_length, deleted, inserted) = trim_sequences(reference, alternate);
        let start = variant.position + prefix_length as u64;
        let end = start + deleted.len() as u64;
        let edit = Edit { start, end, bases: inserted.to_vec() };
        let mut max_shift = 0;
        if let (Some(sequence), ([], unit) | (unit, [])) = (sequence, (deleted, inserted)) {
            let is_repeated =
                |&(&base, position): &(&u8, u64)| is_base(base) && sequence.get_base(position) == Some(base);
            max_shift = unit.iter().cycle().zip(end..).take_while(is_repeated).count() as u64;
        }
        let costs = COST_MODELS.map(|model| {
            let max_cost = compute_max_aligned_cost(model);
            compute_distance(deleted, inserted, model, max_cost).unwrap_or(max_cost + 1)
        });
        Some(Self { variant: variant.clone(), edit, max_shift, costs })
    }

    pub fn can_be_aligned(&self) -> bool {
        self.costs.iter().zip(COST_MODELS).all(|(&cost, model)| cost <= compute_max_aligned_cost(model))
    }

    /// Returns whether it is an MNV or a complex allele.
    pub fn is_composite(&self) -> bool {
        let Edit { start, end, bases } = &self.edit;
        !matches!((end - start, bases.len()), (0, _) | (_, 0) | (1, 1))
    }

    /// Returns whether a caller that works base by base can write only some of its edits. It finds each SNV of a codon.
    pub fn may_be_partly_called(&self) -> bool {
        self.is_composite() && (!self.keeps_length() || self.edit.bases.len() > 3)
    }

    /// Returns whether its fully justified interval overlaps or touches `interval`.
    pub fn overlaps(&self, interval: Interval) -> bool {
        let positions = self.get_positions();
        Interval::new(positions.start.saturating_sub(1), positions.end).overlaps(interval)
    }

    /// Returns whether it replaces one of the four bases by another.
    pub(super) fn is_snv(&self) -> bool {
        matches!((self.variant.reference.as_bytes(), self.variant.alternate.as_bytes()), (&[old], &[new]) if is_base(old) && is_base(new))
    }

    pub(super) fn keeps_length(&self) -> bool {
        self.variant.reference.len() == self.variant.alternate.len()
    }

    /// Returns the positions of its fully justified interval.
    pub(super) fn get_positions(&self) -> Range<u64> {
        self.edit.start..self.edit.end + self.max_shift
    }

    /// Returns the start of its rightmost placement.
    pub(super) fn get_max_start(&self) -> u64 {
        self.edit.start + self.max_shift
    }

    /// Returns its leftmost placement from `min_start` on, which is at most [`Self::get_max_start`].
    pub(super) fn shift_edit(&self, min_start: u64) -> Cow<'_, Edit> {
        let (Edit { start, end, bases }, shift) = (&self.edit, min_start.saturating_sub(self.edit.start));
        if shift == 0 {
            return Cow::Borrowed(&self.edit);
        }
        let bases = bases.iter().cycle().skip(shift as usize).take(bases.len()).copied().collect();
        Cow::Owned(Edit { start: start + shift, end: end + shift, bases })
    }

    /// Returns the number of bases between the two fully justified intervals.
    pub(super) fn measure_gap(&self, other: &Self) -> u64 {
        let (own, other) = (self.get_positions(), other.get_positions());
        own.start.max(other.start).saturating_sub(own.end.min(other.end))
    }
}

/// Returns the positions of all placements of `alleles`.
pub(super) fn enclose_positions<'a>(alleles: impl Iterator<Item = &'a Allele>) -> Range<u64> {
    let enclose = |left: Range<u64>, right: Range<u64>| left.start.min(right.start)..left.end.max(right.end);
    alleles.map(Allele::get_positions).reduce(enclose).unwrap_or_default()
}

/// Consecutive bases of the reference.
pub(super) struct Window {
    pub start: u64,
    pub bases: Vec<u8>,
}

/// Marks an unknown base. The other bits are those of its position, so that it matches no base nearby.
const UNKNOWN_BASE_FLAG: u8 = 0x80;

impl Window {
    pub fn read_sequence(positions: Range<u64>, sequence: &dyn ContigSequence) -> Self {
        let get_base = |position| sequence.get_base(position).filter(|&base| is_base(base)).unwrap_or(b'N');
        Self { start: positions.start, bases: positions.map(get_base).collect() }
    }

    /// Returns the window of all placements of `alleles`. Without `sequence`, only the bases of their REFs are known,
    /// and the result is `None` if two of those contradict each other.
    pub fn enclose_alleles<'a>(
        alleles: impl Iterator<Item = &'a Allele> + Clone,
        sequence: Option<&dyn ContigSequence>,
    ) -> Option<Self> {
        let start = alleles.clone().map(|allele| allele.variant.position).min()?;
        let end = alleles
            .clone()
            .map(|allele| {
                allele.get_positions().end.max(allele.variant.position + allele.variant.reference.len() as u64)
            })
            .max()?;
        if let Some(sequence) = sequence {
            return Some(Self::read_sequence(start..end, sequence));
        }
        let mut bases = Vec::from_iter((start..end).map(|position| position as u8 | UNKNOWN_BASE_FLAG));
        for Allele { variant, .. } in alleles {
            for (base, stated_base) in
                bases[(variant.position - start) as usize..].iter_mut().zip(variant.reference.bytes())
            {
                if *base & UNKNOWN_BASE_FLAG == 0 && *base != stated_base {
                    return None;
                }
                *base = stated_base;
            }
        }
        Some(Self { start, bases })
    }

    pub fn get_offset(&self, position: u64) -> usize {
        (position - self.start) as usize
    }

    /// Returns the bases after the ascending, disjoint `edits`.
    pub fn apply_edits(&self, edits: &[impl Borrow<Edit>]) -> Vec<u8> {
        let (mut bases, mut offset) = (Vec::with_capacity(self.bases.len()), 0);
        for edit in edits.iter().map(Borrow::borrow) {
            bases.extend(&self.bases[offset..self.get_offset(edit.start)]);
            bases.extend(&edit.bases);
            offset = self.get_offset(edit.end);
        }
        bases.extend(&self.bases[offset..]);
        bases
    }
}
