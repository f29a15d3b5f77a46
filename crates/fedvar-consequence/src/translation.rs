//! The coding sequence of a transcript in the reference, and its protein.

use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::transcript::Transcript;
use fedvar_genome::variant_type::MIN_STRUCTURAL_LENGTH;

use crate::residue::{GeneticCode, SELENOCYSTEINE, STOP, UNKNOWN};

/// The bases after the coding sequence that are kept, for the new stop after a frameshift or a lost stop codon.
const TAIL_BASE_COUNT: u64 = 3000;

/// The codons that the inserted bases of a small variant can have a part in.
const MAX_INSERTED_RESIDUE_COUNT: usize = MIN_STRUCTURAL_LENGTH.div_ceil(3) as usize + 1;

/// Shows that the transcript has bases that the reference lacks, or the reverse, so its positions do not map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TranslationError {
    #[error("its coding sequence has {base_count} bases in the reference, which is no multiple of 3")]
    PartialCodon { base_count: usize },
    #[error("its codon {codon_number} is a stop in the reference, which the annotation does not explain")]
    InternalStop { codon_number: usize },
    #[error("its coding sequence continues past the contig's end")]
    BeyondContig,
    #[error("its coding sequence starts at its first base and not with ATG, so its start is unknown")]
    UnknownStart,
}

#[derive(Clone, Debug)]
pub(crate) struct Translation {
    pub code: GeneticCode,
    /// From `c.1`, on the transcript's strand, with up to [`TAIL_BASE_COUNT`] further bases.
    pub bases: Vec<u8>,
    /// With its stop, unless the transcript lacks one.
    pub protein: Vec<u8>,
    /// False if the first codon is not the start codon.
    pub has_start: bool,
}

impl Translation {
    /// `indexes` are those of the coding sequence in the spliced `transcript`, and `sequence` is its contig.
    pub fn new(
        transcript: &Transcript,
        indexes: Interval,
        sequence: &dyn ContigSequence,
        code: GeneticCode,
    ) -> Result<Self, TranslationError> {
        let base_count = indexes.base_count() as usize;
        let is_checked = code == GeneticCode::Standard && !transcript.is_approximate;
        // The poly(A) tail completes the stop codon of several mitochondrial genes.
        if base_count < 3 || !base_count.is_multiple_of(3) && is_checked && !transcript.has_incomplete_end {
            return Err(TranslationError::PartialCodon { base_count });
        }
        let bases = transcript.read_bases(Interval::new(indexes.start, indexes.end + TAIL_BASE_COUNT), sequence);
        if bases.len() < base_count {
            return Err(TranslationError::BeyondContig);
        }
        // Ensembl's GFF3 lacks the tag `cds_start_NF`. An incomplete codon can precede the first whole one.
        let first_indexes = if transcript.is_approximate { 0..3 } else { 0..1 };
        let has_start =
            code != GeneticCode::Standard || !first_indexes.contains(&indexes.start) || bases.starts_with(b"ATG");
        if is_checked && !has_start {
            return Err(TranslationError::UnknownStart);
        }
        let mut residues = code.translate_bases(bases.iter().copied());
        let mut protein: Vec<_> = residues.by_ref().take(base_count / 3).collect();
        // GTF leaves the stop codon out of the coding sequence.
        if protein.last() != Some(&STOP) && residues.next() == Some(STOP) {
            protein.push(STOP);
        }
        drop(residues);
        let internal_count = protein.len() - usize::from(base_count <= 3 * protein.len());
        for (index, residue) in protein[..internal_count].iter_mut().enumerate().filter(|entry| *entry.1 == STOP) {
            if is_checked && !transcript.has_recoded_stop {
                return Err(TranslationError::InternalStop { codon_number: index + 1 });
            }
            let is_selenocysteine = transcript.has_selenocysteine && bases[3 * index..].starts_with(b"TGA");
            *residue = if is_selenocysteine { SELENOCYSTEINE } else { UNKNOWN };
        }
        Ok(Self { code, bases, protein, has_start })
    }

    /// Yields the residues of `bases`, which start at the codon `first_index` and have an edit with `length_change`.
    ///
    /// A TGA is a selenocysteine only where the reference has one, before the edit or after it.
    pub fn translate_edited(
        &self,
        first_index: usize,
        bases: impl Iterator<Item = u8> + Clone,
        length_change: isize,
    ) -> impl Iterator<Item = u8> + Clone {
        self.code.translate_bases(bases.clone()).enumerate().map(move |(offset, residue)| {
            let index = first_index + offset;
            let shifted_index = index.checked_add_signed(-length_change / 3).filter(|_| length_change % 3 == 0);
            let was_selenocysteine = |index: usize| self.protein.get(index) == Some(&SELENOCYSTEINE);
            let is_selenocysteine = residue == STOP
                && (was_selenocysteine(index) || shifted_index.is_some_and(was_selenocysteine))
                && bases.clone().skip(3 * offset).take(3).eq(*b"TGA");
            if is_selenocysteine { SELENOCYSTEINE } else { residue }
        })
    }

    /// Returns the first residue whose codon can have a frameshift that changes no residue before `index`.
    ///
    /// After the inserted bases, such a variant reads the transcript at another offset, where it must give the same residues.
    pub fn find_first_frameshift_index(&self, index: usize) -> usize {
        let count_kept_residues = |start: usize| {
            let codons = self.bases[..start + 3].rchunks_exact(3);
            let residues = codons.flat_map(|codon| self.code.translate_bases(codon.iter().copied()));
            residues.zip(self.protein[..index].iter().rev()).take_while(|&(new, &old)| new == old).count()
        };
        // Each is the offset of the codon that is read as the residue before `index`.
        let starts = (0..self.bases.len().saturating_sub(2)).filter(|start| start % 3 != 0);
        index.saturating_sub(starts.map(count_kept_residues).max().unwrap_or(0) + MAX_INSERTED_RESIDUE_COUNT)
    }

    pub fn has_stop(&self) -> bool {
        self.protein.last() == Some(&STOP)
    }

    pub fn estimate_size(&self) -> usize {
        self.bases.len() + self.protein.len()
    }
}
