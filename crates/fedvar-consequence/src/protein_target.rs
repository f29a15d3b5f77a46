//! The variants that a protein target, such as `p.Val600Glu` or `p.Val600`, selects on one transcript.

use std::ops::Range;

use fedvar_genome::interval::Interval;

use crate::change::{Operation, ProteinChange};
use crate::edit::Span;
use crate::model::{CodingRegion, TranscriptModel};
use crate::protein_edit::ProteinEdit;
use crate::residue::STOP;
use crate::term::{Consequence, ConsequenceSet, LENGTH_CHANGE};

/// A variant of unknown effect this many residues before a new tail or a new stop can be its frameshift.
const FRAMESHIFT_MARGIN: usize = 10;

#[derive(Clone, Debug)]
pub(crate) enum ProteinTarget {
    /// Each substitution or in-frame indel that changes one of these residues.
    Residues(Range<usize>),
    Edit(ProteinEdit),
    /// A frameshift or an extension, with what is stated of [`ProteinEdit::NewTail`].
    NewTail {
        index: usize,
        residue: Option<u8>,
        length: Option<usize>,
    },
}

impl ProteinTarget {
    /// Returns `None` unless `protein` has the residues that `change` states.
    pub fn new(change: &ProteinChange, protein: &[u8]) -> Option<Self> {
        let range = Some(change.get_range()).filter(|range| !range.is_empty() && change.fits_protein(protein))?;
        let (index, length) = (range.start, change.tail_length);
        let replace_range =
            |range, inserted: &[u8]| Self::Edit(ProteinEdit::from_replacement(protein, range, inserted));
        Some(match &change.operation {
            Operation::Any => Self::Residues(range),
            Operation::Unchanged => Self::Edit(ProteinEdit::Silent(range)),
            Operation::Replacement(inserted) if range == (0..1) && inserted.len() == 1 && inserted[0] != b'M' => {
                Self::Edit(ProteinEdit::StartLost(Some(inserted[0])))
            }
            Operation::Replacement(inserted) if protein[index] == STOP && inserted.first() != Some(&STOP) => {
                Self::NewTail { index, residue: inserted.first().copied(), length }
            }
            Operation::Replacement(inserted) => replace_range(range, inserted),
            Operation::Insertion(inserted) => replace_range(index + 1..index + 1, inserted),
            // What follows the stop codon is not translated.
            Operation::Duplication if protein[range.end - 1] == STOP => {
                Self::Edit(ProteinEdit::Silent(range.end - 1..range.end))
            }
            Operation::Duplication => replace_range(range.end..range.end, &protein[range]),
            Operation::Unspecified | Operation::Frameshift(_) if index == 0 => Self::Edit(ProteinEdit::StartLost(None)),
            Operation::Frameshift(residue) => Self::NewTail { index, residue: *residue, length },
            Operation::Unspecified => return None,
        })
    }

    /// `edit` is the effect on `protein` of a variant with `terms`.
    pub fn matches(&self, edit: &ProteinEdit, terms: ConsequenceSet, protein: &[u8]) -> bool {
        use ProteinEdit::*;
        match (self, edit) {
            (Self::Residues(_), Silent(_)) => false,
            (Self::Residues(_), Replacement { range, .. }) if range.is_empty() => false,
            // An MNV can leave residues between its changes as they are.
            (Self::Residues(residues), Replacement { range, inserted }) if terms.is_disjoint(LENGTH_CHANGE) => range
                .clone()
                .zip(inserted)
                .any(|(index, &residue)| residues.contains(&index) && protein.get(index) != Some(&residue)),
            (Self::Residues(residues), _) => {
                let extent = edit.compute_extent(protein);
                !terms.contains(Consequence::Frameshift) && extent.start < residues.end && residues.start < extent.end
            }
            (Self::Edit(Silent(expected)), Silent(actual)) => actual.contains(&expected.start),
            (Self::Edit(StartLost(None)), StartLost(_)) => true,
            (Self::Edit(expected), _) => expected == edit,
            (
                Self::NewTail { index, residue, length },
                &NewTail { index: actual_index, residue: actual, length: actual_length },
            ) => {
                *index == actual_index
                    && residue.is_none_or(|residue| residue == actual)
                    && length.is_none_or(|length| Some(length) == actual_length)
            }
            (Self::NewTail { .. }, _) => false,
        }
    }

    /// Returns the residues whose codons a selected variant usually changes.
    pub fn compute_extent(&self, protein: &[u8]) -> Range<usize> {
        match self {
            Self::Residues(range) => range.clone(),
            Self::Edit(edit) => edit.compute_extent(protein),
            Self::NewTail { index, .. } => *index..index + 1,
        }
    }

    /// Returns the bases that a file must cover, and those that every selected variant overlaps that is outside
    /// [`Self::list_remote_intervals`].
    pub fn list_intervals(&self, model: &TranscriptModel) -> [Vec<Interval>; 2] {
        let [required, mut searched] = self.map_codons(model);
        let CodingRegion { indexes, translation, .. } = model.coding.as_ref().expect("a target fits a protein");
        if self.can_be_frameshift(&translation.protein) {
            let first_residue =
                translation.find_first_frameshift_index(self.compute_extent(&translation.protein).start);
            let first_index = indexes.start + 3 * first_residue as i64;
            searched.start = searched.start.min(model.map_indexes(first_index..first_index + 1).start);
        }
        [required, searched].map(|span| model.convert_to_intervals(model.list_exon_parts(span)))
    }

    /// Returns the further coding bases in which a selected variant can be.
    ///
    /// Any earlier insertion can encode the residues up to the target with other codons, and then have a stop or shift
    /// the frame. A deletion is selected for each residue that it removes at some position in a repeat of the protein.
    pub fn list_remote_intervals(&self, model: &TranscriptModel) -> Vec<Interval> {
        let CodingRegion { indexes, translation, .. } = model.coding.as_ref().expect("a target fits a protein");
        let protein = &translation.protein[..];
        let last_residue = match self {
            Self::Residues(range) => {
                let tail = &protein[range.end - 1..];
                let count_shifts =
                    |length| tail.iter().zip(&tail[length..]).take_while(|pair| pair.0 == pair.1).count();
                range.end - 1 + (1..tail.len()).map(count_shifts).max().unwrap_or(0)
            }
            _ if self.can_be_frameshift(protein) => self.compute_extent(protein).start,
            _ => return Vec::new(),
        };
        let end_index = indexes.end.min(indexes.start + 3 * (last_residue as i64 + 1));
        model.convert_to_intervals(model.list_exon_parts(model.map_indexes(indexes.start..end_index)))
    }

    fn can_be_frameshift(&self, protein: &[u8]) -> bool {
        match self {
            Self::Edit(ProteinEdit::Replacement { inserted, .. }) => inserted.last() == Some(&STOP),
            Self::Edit(ProteinEdit::Silent(range)) => protein[range.end - 1] == STOP,
            Self::NewTail { .. } => true,
            Self::Residues(_) | Self::Edit(_) => false,
        }
    }

    /// Returns the target's codons, and those in which a variant of unknown effect can have it, with their introns.
    pub fn map_codons(&self, model: &TranscriptModel) -> [Span; 2] {
        let coding = model.coding.as_ref().expect("a target fits a protein");
        let protein = &coding.translation.protein;
        let extent = self.compute_extent(protein);
        let margin = match self {
            _ if self.can_be_frameshift(protein) => FRAMESHIFT_MARGIN,
            Self::Edit(ProteinEdit::Replacement { range, inserted }) if range.len() != inserted.len() => 1,
            _ => 0,
        };
        let searched = match self {
            // The deletion of any residue of a run gives the same protein.
            Self::Residues(range) => {
                let deletions =
                    range.clone().map(|index| ProteinEdit::from_replacement(protein, index..index + 1, &[]));
                let extents = deletions.map(|deletion| deletion.compute_extent(protein));
                extents.fold(range.clone(), |left, right| left.start.min(right.start)..left.end.max(right.end))
            }
            _ => extent.start.saturating_sub(margin)..protein.len().min(extent.end + margin.min(1)),
        };
        [extent, searched].map(|residues| {
            let [start, end] = [residues.start, residues.end].map(|index| coding.indexes.start + 3 * index as i64);
            model.map_indexes(start..end)
        })
    }
}
