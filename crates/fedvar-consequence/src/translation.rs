//! The coding sequence of a transcript in the reference, and its protein.

use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::transcript::Transcript;

use crate::residue::{GeneticCode, STOP, UNKNOWN};

/// The bases after the coding sequence that are kept, for the new stop after a frameshift or a lost stop codon.
const TAIL_BASE_COUNT: u64 = 3000;

/// Shows that the transcript has bases that the reference lacks, or the reverse, so its positions do not map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TranslationError {
    #[error("its coding sequence has {base_count} bases in the reference, which is no multiple of 3")]
    PartialCodon { base_count: usize },
    #[error("its codon {codon_number} is a stop in the reference, which the annotation does not explain")]
    InternalStop { codon_number: usize },
    #[error("its coding sequence continues past the contig's end")]
    BeyondContig,
}

#[derive(Clone, Debug)]
pub(crate) struct Translation {
    pub code: GeneticCode,
    /// From `c.1`, on the transcript's strand, with up to [`TAIL_BASE_COUNT`] further bases.
    pub bases: Vec<u8>,
    /// With its stop, unless the transcript lacks one.
    pub protein: Vec<u8>,
}

impl Translation {
    /// `indexes` are those of the coding sequence in the spliced `transcript`, and `sequence` is its contig.
    pub fn new(
        transcript: &Transcript,
        indexes: Interval,
        sequence: &dyn ContigSequence,
        code: GeneticCode,
    ) -> Result<Self, TranslationError> {
        let (base_count, is_nuclear) = (indexes.base_count() as usize, code == GeneticCode::Standard);
        // The poly(A) tail completes the stop codon of several mitochondrial genes.
        if base_count < 3 || base_count % 3 != 0 && is_nuclear && !transcript.has_incomplete_end {
            return Err(TranslationError::PartialCodon { base_count });
        }
        let bases = transcript.read_bases(Interval::new(indexes.start, indexes.end + TAIL_BASE_COUNT), sequence);
        if bases.len() < base_count {
            return Err(TranslationError::BeyondContig);
        }
        let mut residues = code.translate_bases(bases.iter().copied());
        let mut protein: Vec<_> = residues.by_ref().take(base_count / 3).collect();
        // GTF leaves the stop codon out of the coding sequence.
        if protein.last() != Some(&STOP) && residues.next() == Some(STOP) {
            protein.push(STOP);
        }
        drop(residues);
        let internal_count = protein.len().saturating_sub(1);
        for (index, residue) in protein[..internal_count].iter_mut().enumerate().filter(|entry| *entry.1 == STOP) {
            if is_nuclear && !transcript.has_recoded_stop {
                return Err(TranslationError::InternalStop { codon_number: index + 1 });
            }
            *residue = UNKNOWN;
        }
        Ok(Self { code, bases, protein })
    }

    pub fn has_stop(&self) -> bool {
        self.protein.last() == Some(&STOP)
    }

    pub fn estimate_size(&self) -> usize {
        self.bases.len() + self.protein.len()
    }
}
