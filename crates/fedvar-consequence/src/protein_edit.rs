//! The change of a protein in the one form that HGVS prescribes: minimal, and furthest to the C-terminus.

use std::fmt::{self, Write};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::edit::Bases;
use crate::residue::{STOP, UNKNOWN, get_residue_name};
use crate::term::Consequence::*;
use crate::term::{CODON_CHANGE, ConsequenceSet};
use crate::translation::Translation;

pub(crate) type Residues = SmallVec<[u8; 16]>;

/// Each index is that of a residue in the reference protein, from 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ProteinEdit {
    /// The codons that changed without an effect.
    Silent(Range<usize>),
    /// With the residue of the first codon, if the variant is a substitution.
    StartLost(Option<u8>),
    /// A substitution, a deletion or an insertion. If `inserted` ends with a stop, the later residues are lost too.
    Replacement { range: Range<usize>, inserted: Residues },
    /// From `index`, the first residue that differs, the protein has another frame, or continues past its stop.
    NewTail {
        index: usize,
        residue: u8,
        /// The residues from `index` to the new stop, if the transcript has one.
        length: Option<usize>,
    },
}

/// What a change of coding bases does.
pub(crate) struct CodingEffect {
    pub terms: ConsequenceSet,
    /// Those that depend on an unknown residue, and those of other annotators.
    pub possible_terms: ConsequenceSet,
    pub protein_edit: Option<ProteinEdit>,
}

impl CodingEffect {
    fn new(terms: impl Into<ConsequenceSet>, protein_edit: ProteinEdit) -> Self {
        Self { terms: terms.into(), possible_terms: ConsequenceSet::new(), protein_edit: Some(protein_edit) }
    }
}

impl ProteinEdit {
    /// Returns the edit that puts `inserted` in place of `range` of `protein`. A stop in `range` stays the last residue.
    pub fn from_replacement(protein: &[u8], mut range: Range<usize>, inserted: &[u8]) -> Self {
        let stop_index = inserted.iter().position(|&residue| residue == STOP);
        let mut inserted = Residues::from_slice(&inserted[..stop_index.map_or(inserted.len(), |index| index + 1)]);
        if protein[range.clone()] == inserted[..] {
            return Self::Silent(range);
        }
        let is_truncated = stop_index.is_some() && range.end < protein.len();
        while !is_truncated && !range.is_empty() && inserted.last() == Some(&protein[range.end - 1]) {
            inserted.pop();
            range.end -= 1;
        }
        let equal_count = protein[range.clone()].iter().zip(&inserted).take_while(|pair| pair.0 == pair.1).count();
        inserted.drain(..equal_count);
        range.start += equal_count;
        if inserted.is_empty() {
            while range.end < protein.len() && protein[range.start] == protein[range.end] {
                range = range.start + 1..range.end + 1;
            }
        }
        while range.is_empty() && protein.get(range.start) == inserted.first() && inserted[0] != STOP {
            range = range.start + 1..range.end + 1;
            match is_truncated {
                true => _ = inserted.remove(0),
                false => inserted.rotate_left(1),
            }
        }
        // A stop in place of the first residue is a substitution, whatever else is lost.
        if inserted[..] == [STOP] {
            range.end = range.start + 1;
            if protein.get(range.start) == Some(&STOP) {
                return Self::Silent(range);
            }
        }
        Self::Replacement { range, inserted }
    }

    /// Returns the residues that the edit changes in any of its equivalent forms. An insertion gives its neighbors.
    pub fn compute_extent(&self, protein: &[u8]) -> Range<usize> {
        match self {
            Self::Silent(range) => range.clone(),
            Self::StartLost(_) => 0..1,
            Self::NewTail { index, .. } => *index..index + 1,
            Self::Replacement { range, inserted } => {
                // A stop can follow the last residue of an incomplete protein.
                let range = range.start..range.end.min(protein.len());
                let unit = match (&protein[range.clone()], &inserted[..]) {
                    ([], unit) | (unit, []) => unit,
                    _ => &[],
                };
                let pairs = unit.iter().rev().cycle().zip(protein[..range.start].iter().rev());
                let start = range.start - pairs.take_while(|pair| pair.0 == pair.1).count();
                let margin = usize::from(range.is_empty());
                start.saturating_sub(margin)..protein.len().min(range.end + margin)
            }
        }
    }

    /// Writes the HGVS description, such as `p.Val600Glu`.
    pub fn write_hgvs(&self, protein: &[u8], text: &mut impl Write) -> fmt::Result {
        let write_range = |text: &mut dyn Write, range: Range<usize>| {
            let get_name = |index: usize| get_residue_name(protein.get(index).copied().unwrap_or(UNKNOWN));
            write!(text, "p.{}{}", get_name(range.start), range.start + 1)?;
            if range.len() > 1 { write!(text, "_{}{}", get_name(range.end - 1), range.end) } else { Ok(()) }
        };
        let (range, operation, residues) = match self {
            Self::StartLost(_) => return text.write_str("p.Met1?"),
            Self::Silent(range) => (range.clone(), "=", &[][..]),
            &Self::NewTail { index, residue, length } => {
                write_range(text, index..index + 1)?;
                // An extension counts from the base after the old stop.
                let (operation, offset) = if protein[index] == STOP { ("ext", 0) } else { ("fs", 1) };
                write!(text, "{}{operation}Ter", get_residue_name(residue))?;
                return match length {
                    Some(length) => write!(text, "{}", length + offset),
                    None => text.write_char('?'),
                };
            }
            Self::Replacement { range, inserted } => match (range.len(), inserted.len()) {
                (1, 1) => (range.clone(), "", &inserted[..]),
                (_, 0) => (range.clone(), "del", &[][..]),
                (0, length) if protein[..range.start].ends_with(inserted) => {
                    (range.start - length..range.start, "dup", &[][..])
                }
                (0, _) => (range.start.saturating_sub(1)..range.start + 1, "ins", &inserted[..]),
                _ => (range.clone(), "delins", &inserted[..]),
            },
        };
        write_range(text, range)?;
        text.write_str(operation)?;
        residues.iter().try_for_each(|&residue| text.write_str(get_residue_name(residue)))
    }
}

impl Translation {
    /// Returns the effect of `inserted` in place of `offsets`, which count from `c.1` and start before the stop's end.
    pub(crate) fn describe_replacement(&self, offsets: Range<usize>, inserted: &[u8]) -> CodingEffect {
        let protein = &self.protein[..];
        let codons = offsets.start / 3..offsets.end.div_ceil(3).min(protein.len());
        let length_change = inserted.len() as isize - offsets.len() as isize;
        let is_frameshift = length_change % 3 != 0;
        let length_terms = match length_change {
            0 => ConsequenceSet::new(),
            // Beyond the stop codon, there is no frame.
            _ if self.has_stop() && offsets.end > 3 * protein.len() => ConsequenceSet::new(),
            _ if is_frameshift => Frameshift.into(),
            ..0 => InframeDeletion.into(),
            _ => InframeInsertion.into(),
        };
        if !self.has_stop() && offsets.end.max(offsets.start + 1) > 3 * protein.len() {
            let terms = IncompleteTerminalCodon | CodingSequence;
            let mut possible_terms = length_terms | CODON_CHANGE;
            if length_change == 0 && offsets.start >= 3 * protein.len() {
                let suffix = self.bases.get(offsets.end..).unwrap_or_default();
                let known_bases = [&self.bases[3 * protein.len()..offsets.start], inserted, suffix].concat();
                if !self.code.can_start_stop_codon(&known_bases) {
                    possible_terms -= StopGained;
                }
            }
            return CodingEffect { terms, possible_terms, protein_edit: None };
        }
        let suffix = self.bases.get(offsets.end..).unwrap_or_default();
        let bases = self.bases[3 * codons.start..offsets.start].iter().chain(inserted).chain(suffix).copied();
        let residues = self.translate_edited(codons.start, bases.clone(), length_change);
        if self.has_start && offsets.start < 3 && !bases.clone().take(3).eq(self.bases[..3].iter().copied()) {
            let first_codon: Bases = bases.take(3).collect();
            if length_change == 0 && codons.len() == 1 && self.code.retains_start(&self.bases[..3], &first_codon) {
                return CodingEffect::new(StartRetained, ProteinEdit::Silent(codons));
            }
            let residue = residues.clone().next().filter(|_| length_change == 0);
            return CodingEffect::new((length_terms & Frameshift) | StartLost, ProteinEdit::StartLost(residue));
        }
        // The whole codons that take the place of `codons`.
        let new_count = (3 * codons.len()).saturating_add_signed(length_change) / 3;
        let new_residues: Residues = residues.clone().take(new_count).collect();
        if new_residues.contains(&UNKNOWN) || protein[codons.clone()].contains(&UNKNOWN) {
            let possible_terms = Missense | StopGained | Synonymous;
            return CodingEffect { terms: length_terms | CodingSequence, possible_terms, protein_edit: None };
        }
        let has_old_stop = self.has_stop() && codons.end == protein.len() && !codons.is_empty();
        let has_new_stop = new_residues.contains(&STOP);
        if is_frameshift || has_old_stop && !has_new_stop {
            return self.describe_tail(codons.start, residues, length_terms, (has_old_stop, has_new_stop));
        }
        let edit = ProteinEdit::from_replacement(protein, codons, &new_residues);
        let terms = match &edit {
            ProteinEdit::Replacement { range, inserted: new_residues } => match (range.len(), new_residues.last()) {
                (_, Some(&STOP)) => length_terms | StopGained,
                _ if length_change == 0 && has_old_stop && range.len() > new_residues.len() => StopGained.into(),
                _ if length_change == 0 => Missense.into(),
                (0, _) | (_, None) => length_terms,
                _ if inserted.is_empty() => length_terms,
                _ => ProteinAltering.into(),
            },
            _ if has_old_stop || length_change != 0 => StopRetained.into(),
            _ => Synonymous.into(),
        };
        // bcftools and SnpEff name an indel inside a codon by its change of length.
        let possible_terms = if terms == ProteinAltering { length_terms } else { ConsequenceSet::new() };
        CodingEffect { possible_terms, ..CodingEffect::new(terms, edit) }
    }

    /// `residues` replace the protein from `first_index`. The flags tell whether the changed codons had and have a stop.
    fn describe_tail(
        &self,
        first_index: usize,
        residues: impl Iterator<Item = u8>,
        length_terms: ConsequenceSet,
        (has_old_stop, has_new_stop): (bool, bool),
    ) -> CodingEffect {
        let protein = &self.protein[..];
        let mut changed =
            (first_index..).zip(residues).skip_while(|&(index, residue)| protein.get(index) == Some(&residue));
        let terms = length_terms & Frameshift;
        let Some((index, residue)) = changed.next().filter(|&(index, _)| index < protein.len()) else {
            return match self.has_stop() && self.bases.len() > 3 * protein.len() {
                true => CodingEffect::new(StopRetained, ProteinEdit::Silent(protein.len() - 1..protein.len())),
                false => {
                    let terms = terms | if has_old_stop { StopLost } else { CodingSequence };
                    CodingEffect { terms, possible_terms: ConsequenceSet::new(), protein_edit: None }
                }
            };
        };
        let terms = match (has_old_stop, has_new_stop) {
            (true, false) => terms | StopLost,
            (false, true) => terms | StopGained,
            _ => terms,
        };
        if residue == STOP {
            return CodingEffect::new(terms, ProteinEdit::from_replacement(protein, index..index + 1, &[STOP]));
        }
        let length = changed.find(|&(_, residue)| residue == STOP).map(|(stop_index, _)| stop_index - index);
        CodingEffect::new(terms, ProteinEdit::NewTail { index, residue, length })
    }
}
