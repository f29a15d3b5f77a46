//! The genotypes of one record, as their differences from a diploid reference call.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod binary;
mod edits;
mod kernels;
mod text;

/// The largest number of alleles in one call.
const MAX_PLOIDY: usize = 255;

/// A bitmap has at least this many words, which are cleared without a call of `memset`.
const MIN_WORD_COUNT: usize = 4;

/// The frequent kinds of call, each stored as a set of samples.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CallClass {
    /// One copy of the first ALT, in a call that is not haploid.
    Heterozygous,
    /// Two copies of the first ALT and no other called allele.
    Homozygous,
    /// A haploid call of the first ALT.
    Hemizygous,
    /// No called allele.
    Uncalled,
    /// Exactly one called allele.
    SinglyCalled,
}

pub(crate) const CALL_CLASS_COUNT: usize = 5;

/// How a sample carries one allele. The order prefers the higher count when lines are merged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Dosage {
    pub copy_count: u8,
    /// The call holds no other allele: it is haploid with one copy, or homozygous with more.
    pub is_exclusive: bool,
}

/// The classes whose samples carry the first ALT.
pub(crate) const CARRIER_CLASSES: [(CallClass, Dosage); 3] = [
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

/// The quality and the phase of one call, if it has either. A call without an ALT has one only if its quality is low.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CallAnnotation {
    pub column: u32,
    pub quality: fedvar_evaluate::CallQuality,
    /// The allele indexes of a phased, heterozygous, diploid call.
    pub phased_alleles: Option<[u16; 2]>,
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
    bitmaps: kernels::ClassBitmaps,
    pub carriers: Vec<Carrier>,
    pub polyploid_calls: Vec<PolyploidCall>,
    /// The samples with a [`fedvar_evaluate::Genotype::is_half_call`].
    pub half_called_columns: Vec<u32>,
    /// In ascending order of column.
    pub annotations: Vec<CallAnnotation>,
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
    pub fn reset(&mut self, sample_count: u32, alternate_count: usize) {
        (self.sample_count, self.alternate_count) = (sample_count as usize, alternate_count as u32);
        for bitmap in &mut self.bitmaps {
            bitmap.resize((self.sample_count.div_ceil(64) + 1).max(MIN_WORD_COUNT), 0);
            let (prefix, suffix) = bitmap.split_at_mut(MIN_WORD_COUNT);
            prefix.fill(0);
            if !suffix.is_empty() {
                suffix.fill(0);
            }
        }
        self.carriers.clear();
        self.polyploid_calls.clear();
        self.half_called_columns.clear();
        self.annotations.clear();
    }

    pub fn count_samples(&self) -> u32 {
        self.sample_count as u32
    }

    #[inline]
    pub fn has_carrier(&self) -> bool {
        let is_used = |&(class, _): &(CallClass, _)| self.get_bitmap(class).iter().any(|&word| word != 0);
        !self.carriers.is_empty() || CARRIER_CLASSES.iter().any(is_used)
    }

    /// Returns a bitmap of the samples that carry any ALT.
    pub fn build_carrier_bitmap(&self) -> smallvec::SmallVec<[u64; 4]> {
        let unite_classes =
            |index| CARRIER_CLASSES.iter().fold(0, |word, &(class, _)| word | self.get_bitmap(class)[index]);
        let mut words: smallvec::SmallVec<_> = (0..self.sample_count.div_ceil(64)).map(unite_classes).collect();
        self.carriers.iter().for_each(|carrier| words[carrier.column as usize / 64] |= 1 << (carrier.column % 64));
        words
    }

    pub fn get_bitmap(&self, class: CallClass) -> &[u64] {
        &self.bitmaps[class as usize][..self.sample_count.div_ceil(64)]
    }

    #[inline]
    fn insert(&mut self, class: CallClass, column: usize) {
        self.bitmaps[class as usize][column / 64] |= 1 << (column % 64);
    }

    /// Classifies calls of `N` bytes with `kernel`, and passes those that it leaves to `add_call`.
    #[inline]
    fn scan_fixed_width<const N: usize, E>(
        &mut self,
        calls: &[[u8; N]],
        kernel: fn(&[[u8; N]], &mut kernels::ClassBitmaps, &mut Vec<u32>),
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
            0 => self.insert(CallClass::Uncalled, column),
            1 => self.insert(CallClass::SinglyCalled, column),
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
                Some(&(class, _)) => self.bitmaps[class as usize][column / 64] |= 1 << (column % 64),
                None => self.carriers.push(Carrier { column: column as u32, allele: copies[0] as u16, dosage }),
            }
        }
        Ok(())
    }
}
