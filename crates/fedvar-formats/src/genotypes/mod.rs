//! The genotypes of one record, as their differences from a diploid reference call.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod binary;
mod bitmaps;
mod edits;
mod kernels;
mod partition;
mod text;

pub(crate) use self::bitmaps::{CallClass, ClassBitmaps, SampleGroup};
use self::partition::Partitioner;
pub(crate) use self::partition::{ColumnMask, LineAllele};

/// The largest number of alleles in one call.
const MAX_PLOIDY: usize = 255;

/// How a sample carries one allele. The order prefers the higher count when lines are merged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Dosage {
    pub copy_count: u8,
    /// The call holds no other allele: it is haploid with one copy, or homozygous with more.
    pub is_exclusive: bool,
}

impl Dosage {
    const NONE: Self = Self { copy_count: 0, is_exclusive: false };
}

/// The classes whose samples carry the first ALT.
const CARRIER_CLASSES: [(CallClass, Dosage); 3] = [
    (CallClass::Heterozygous, Dosage { copy_count: 1, is_exclusive: false }),
    (CallClass::Homozygous, Dosage { copy_count: 2, is_exclusive: true }),
    (CallClass::Hemizygous, Dosage { copy_count: 1, is_exclusive: true }),
];

/// A carrier that no [`CallClass`] describes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Carrier {
    pub column: u32,
    pub allele: u16,
    pub dosage: Dosage,
}

/// A phased, heterozygous, diploid call.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PhasedCall {
    pub column: u32,
    pub alleles: [u16; 2],
    pub phase_set: Option<u32>,
}

/// A call with three or more called alleles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PolyploidCall {
    pub column: u32,
    pub called_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum GenotypeError {
    #[error("it has {actual} sample columns, and the header has {expected}")]
    ColumnCount { actual: usize, expected: usize },
    #[error("a GT value is malformed")]
    Malformed,
    #[error("a GT allele index exceeds the number of ALT alleles")]
    AlleleIndex,
    #[error("a GT value has more than {MAX_PLOIDY} alleles")]
    Ploidy,
}

/// Scratch space that one scan fills. Samples are identified by their column in the file.
#[derive(Default)]
pub(crate) struct Genotypes {
    pub bitmaps: ClassBitmaps,
    pub carriers: Vec<Carrier>,
    pub polyploid_calls: Vec<PolyploidCall>,
    /// The samples with a [`fedvar_evaluate::Genotype::is_half_call`].
    pub half_called_columns: Vec<u32>,
    pub phased_calls: Vec<PhasedCall>,
    /// Each column with a [`fedvar_evaluate::LineFact::HaploidQuality`], in ascending order.
    pub haploid_qualities: Vec<(u32, fedvar_evaluate::CallQuality)>,
    /// Each column with a [`fedvar_evaluate::LineFact::WidenedCarrier`], a [`fedvar_evaluate::LineFact::NoCopies`] or an
    /// [`fedvar_evaluate::LineFact::UnknownZygosity`].
    pub ploidy_facts: Vec<(u32, fedvar_evaluate::LineFact)>,
    /// Each allele index with an uncalled column whose copy number shows it.
    pub evidence: Vec<(u16, u32)>,
    /// The same for a column that may have the allele, as by its sex or by a convention of its caller.
    pub possible_evidence: Vec<(u16, u32)>,
    /// Each allele index with a column that has a [`fedvar_evaluate::LineFact::RecordCopies`], and its hash.
    pub sibling_hashes: Vec<(u16, u32, u64)>,
    partitioner: Partitioner,
    sample_count: usize,
    alternate_count: u32,
    /// The samples that a fixed-width kernel could not classify.
    unclassified_columns: Vec<u32>,
    /// The calls that the variable-width kernel could not classify.
    call_locations: Vec<kernels::CallLocation>,
    /// Haploid BCF calls, each padded to two values.
    padded_calls: Vec<[u8; 2]>,
    /// The called alleles of the call being parsed.
    alleles: Vec<u32>,
}

impl Genotypes {
    /// Sets every sample to a diploid reference call.
    #[inline]
    pub fn reset(&mut self, sample_count: u32, alternate_count: usize) {
        (self.sample_count, self.alternate_count) = (sample_count as usize, alternate_count as u32);
        self.bitmaps.reset(self.sample_count);
        self.carriers.clear();
        self.polyploid_calls.clear();
        self.half_called_columns.clear();
        self.phased_calls.clear();
        self.haploid_qualities.clear();
        self.ploidy_facts.clear();
        self.evidence.clear();
        self.possible_evidence.clear();
        self.sibling_hashes.clear();
    }

    /// Includes REF.
    pub fn count_alleles(&self) -> usize {
        self.alternate_count as usize + 1
    }

    pub fn count_samples(&self) -> u32 {
        self.sample_count as u32
    }

    /// Classifies calls of `N` bytes with `kernel`, and passes those that it leaves to `add_call`.
    #[inline]
    fn scan_fixed_width<const N: usize, E>(
        &mut self,
        calls: &[[u8; N]],
        kernel: fn(&[[u8; N]], &mut ClassBitmaps, &mut Vec<u32>),
        mut add_call: impl FnMut(&mut Self, usize) -> Result<(), E>,
    ) -> Result<(), E> {
        self.unclassified_columns.clear();
        kernel(calls, &mut self.bitmaps, &mut self.unclassified_columns);
        (0..self.unclassified_columns.len())
            .try_for_each(|index| add_call(self, self.unclassified_columns[index] as usize))
    }

    /// Records the call whose called alleles are in `self.alleles`. `ploidy` includes missing alleles.
    #[inline]
    fn add_parsed_call(&mut self, column: usize, ploidy: usize) -> Result<(), GenotypeError> {
        let called_count = self.alleles.len();
        match called_count {
            0 => self.bitmaps.insert(CallClass::Uncalled, column),
            1 => self.bitmaps.insert(CallClass::SinglyCalled, column),
            2 => {}
            _ => self.polyploid_calls.push(PolyploidCall { column: column as u32, called_count: called_count as u8 }),
        }
        self.alleles.sort_unstable();
        if called_count < ploidy && self.alleles.last() == Some(&0) {
            self.half_called_columns.push(column as u32);
        }
        for copies in self.alleles.chunk_by(|left, right| left == right).filter(|copies| copies[0] > 0) {
            if copies[0] > self.alternate_count {
                return Err(GenotypeError::AlleleIndex);
            }
            let is_exclusive = if copies.len() == 1 { ploidy == 1 } else { copies.len() == called_count };
            let dosage = Dosage { copy_count: copies.len() as u8, is_exclusive };
            match CARRIER_CLASSES.iter().find(|(_, class_dosage)| copies[0] == 1 && *class_dosage == dosage) {
                Some(&(class, _)) => self.bitmaps.insert(class, column),
                None => self.carriers.push(Carrier { column: column as u32, allele: copies[0] as u16, dosage }),
            }
        }
        Ok(())
    }
}
