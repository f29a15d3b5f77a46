//! The whole proteins that a variant can give, with which a stated protein change is compared.

use std::ops::Range;

use fedvar_genome::normalize::{AlleleKind, ContigSequence, classify_allele};
use fedvar_genome::variant::Variant;

use crate::edit::Edit;
use crate::model::TranscriptModel;
use crate::residue::{STOP, replace_residues};
use crate::term::Consequence;
use crate::translation::Translation;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ProteinEffect {
    /// No base of the coding sequence changes.
    NonCoding,
    /// The variant has no sequence, or crosses the start of the coding sequence or the edge of an exon.
    Unknown,
    Coding {
        /// Up to its first stop, or to the end of the transcript.
        protein: Vec<u8>,
        /// The codon of the first changed base.
        codon_index: usize,
        is_frameshift: bool,
    },
}

impl TranscriptModel {
    /// Returns the distinct effects of the representations of the left-aligned `variant`. There are several only for
    /// an indel whose repeat crosses an edge of the coding sequence.
    pub fn list_protein_effects(&self, variant: &Variant, sequence: &dyn ContigSequence) -> Vec<ProteinEffect> {
        let Some(coding) = &self.coding else { return vec![ProteinEffect::NonCoding] };
        if classify_allele(&variant.alternate) != AlleleKind::Sequence {
            return vec![ProteinEffect::Unknown];
        }
        let edit = Edit::new(variant, self.get_transcript().is_reverse, sequence);
        let (mut effects, mut coding_effect) = (Vec::new(), None);
        for shift in 0..=edit.max_shift {
            let span = edit.get_span(shift);
            if let Some(offsets) = self.find_coding_offsets(&span) {
                coding_effect
                    .get_or_insert_with(|| coding.translation.replace_bases(offsets, &edit.get_inserted(shift)));
                continue;
            }
            let crosses_edge = self.list_site_terms(&span).contains(Consequence::CodingSequence);
            let effect = if crosses_edge { ProteinEffect::Unknown } else { ProteinEffect::NonCoding };
            effects.extend(Some(effect).filter(|effect| !effects.contains(effect)));
        }
        effects.extend(coding_effect);
        effects
    }
}

impl Translation {
    fn replace_bases(&self, offsets: Range<usize>, inserted: &[u8]) -> ProteinEffect {
        let Some(suffix) = self.bases.get(offsets.end..) else { return ProteinEffect::Unknown };
        let length_change = inserted.len() as isize - offsets.len() as isize;
        let is_frameshift = length_change % 3 != 0;
        let mut codons = offsets.start / 3..offsets.end.div_ceil(3);
        let suffix = if is_frameshift || codons.end >= self.protein.len() {
            codons.end = self.protein.len();
            suffix
        } else {
            &suffix[..3 * codons.end - offsets.end]
        };
        let bases = self.bases[3 * codons.start..offsets.start].iter().chain(inserted).chain(suffix);
        let mut residues = Vec::new();
        for residue in self.translate_edited(codons.start, bases.copied(), length_change) {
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
