//! What a variant does to a protein, if splicing stays as annotated.

use std::collections::VecDeque;
use std::ops::Range;

use fedvar_genome::normalize::{AlleleKind, ContigSequence, classify_allele};
use fedvar_genome::strand::reverse_complement;
use fedvar_genome::variant::Variant;

use crate::residue::{STOP, replace_residues};
use crate::translation::Translation;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ProteinEffect {
    /// No base of the coding sequence changes.
    NonCoding,
    /// The variant has no sequence, or crosses the start of the coding sequence or the edge of an exon.
    Unknown,
    Coding {
        /// Up to its first stop, or to shortly after the reference's.
        protein: Vec<u8>,
        /// The codon of the first changed base.
        codon_index: usize,
        is_frameshift: bool,
    },
}

/// One representation of a variant, without the bases that its alleles share.
struct Placement {
    /// Empty for an insertion before its start.
    positions: Range<u64>,
    inserted: VecDeque<u8>,
}

impl Placement {
    fn new(variant: &Variant) -> Self {
        let (mut reference, mut alternate) = (variant.reference.as_bytes(), variant.alternate.as_bytes());
        let mut start = variant.position;
        while !reference.is_empty() && reference.first() == alternate.first() {
            (reference, alternate, start) = (&reference[1..], &alternate[1..], start + 1);
        }
        Self { positions: start..start + reference.len() as u64, inserted: alternate.iter().copied().collect() }
    }

    /// Moves an insertion or a deletion one base to the right. Returns false if that would be another variant.
    fn shift_right(&mut self, sequence: &dyn ContigSequence) -> bool {
        let first_base = match (self.positions.is_empty(), self.inserted.front()) {
            (true, Some(&base)) => Some(base),
            (false, None) => sequence.get_base(self.positions.start),
            _ => None,
        };
        if first_base.is_none_or(|base| base == b'N') || first_base != sequence.get_base(self.positions.end) {
            return false;
        }
        self.inserted.rotate_left(self.inserted.len().min(1));
        self.positions = self.positions.start + 1..self.positions.end + 1;
        true
    }
}

enum Location {
    NonCoding,
    Edge,
    /// The replaced bases, as offsets from `c.1`.
    Coding(Range<usize>),
}

impl Translation {
    /// Returns the distinct effects of the representations of the left-aligned `variant`. There are several only for
    /// an indel whose repeat crosses an edge of the coding sequence.
    pub fn list_effects(&self, variant: &Variant, sequence: &dyn ContigSequence) -> Vec<ProteinEffect> {
        if classify_allele(&variant.alternate) != AlleleKind::Sequence {
            return vec![ProteinEffect::Unknown];
        }
        let (mut placement, mut effects) = (Placement::new(variant), Vec::new());
        // The coding placement that is nearest to the transcript's start, and its distance from the leftmost one.
        let (mut first_coding, mut inserted) = (None::<(Range<usize>, usize)>, placement.inserted.clone());
        for shift in 0.. {
            let effect = match self.locate_positions(placement.positions.clone()) {
                Location::NonCoding => Some(ProteinEffect::NonCoding),
                Location::Edge => Some(ProteinEffect::Unknown),
                Location::Coding(offsets) => {
                    if first_coding.as_ref().is_none_or(|(first, _)| offsets.start < first.start) {
                        first_coding = Some((offsets, shift));
                    }
                    None
                }
            };
            effects.extend(effect.filter(|effect| !effects.contains(effect)));
            if !placement.shift_right(sequence) {
                break;
            }
        }
        if let Some((offsets, shift)) = first_coding {
            inserted.rotate_left(shift % inserted.len().max(1));
            let inserted: String = inserted.into_iter().map(char::from).collect();
            let inserted = if self.transcript.is_reverse { reverse_complement(&inserted) } else { inserted };
            effects.push(self.replace_bases(offsets, inserted.as_bytes()));
        }
        effects
    }

    fn locate_positions(&self, positions: Range<u64>) -> Location {
        let exons = &self.transcript.exons;
        // An insertion beside an exon extends it.
        let Some(exon) = exons.iter().find(|exon| exon.start <= positions.start && positions.end <= exon.end + 1)
        else {
            let overlaps_exon = exons.iter().any(|exon| exon.start < positions.end && positions.start <= exon.end);
            return if overlaps_exon { Location::Edge } else { Location::NonCoding };
        };
        let (first_position, distance) = match self.transcript.is_reverse {
            true => (exon.end, exon.end + 1 - positions.end),
            false => (exon.start, positions.start - exon.start),
        };
        let start = self.transcript.find_index(first_position).expect("the position is in an exon") + distance;
        let end = start + (positions.end - positions.start);
        if end <= self.first_index || start >= self.first_index + 3 * self.protein.len() as u64 {
            return Location::NonCoding;
        }
        match start.checked_sub(self.first_index) {
            Some(offset) => Location::Coding(offset as usize..(end - self.first_index) as usize),
            None => Location::Edge,
        }
    }

    fn replace_bases(&self, offsets: Range<usize>, inserted: &[u8]) -> ProteinEffect {
        let Some(suffix) = self.bases.get(offsets.end..) else { return ProteinEffect::Unknown };
        let is_frameshift = inserted.len() % 3 != offsets.len() % 3;
        let mut codons = offsets.start / 3..offsets.end.div_ceil(3);
        let suffix = if is_frameshift || codons.end >= self.protein.len() {
            codons.end = self.protein.len();
            suffix
        } else {
            &suffix[..3 * codons.end - offsets.end]
        };
        let bases = self.bases[3 * codons.start..offsets.start].iter().chain(inserted).chain(suffix);
        let mut residues = Vec::new();
        for residue in self.code.translate_bases(bases.copied()) {
            residues.push(residue);
            if residue == STOP {
                break;
            }
        }
        let codon_index = codons.start;
        ProteinEffect::Coding {
            protein: replace_residues(&self.protein, codons, &residues),
            codon_index,
            is_frameshift,
        }
    }
}
