//! What is known of one person at one variant. People of whom the same is known form a [`CallClass`].

use fedvar_genome::haplotype::Phase;
use fedvar_genome::varint::{read_varint, read_varint_u32, write_varint};

use crate::callability::Callability;
use crate::line_facts::{LineFact, LineFacts};
use crate::quality::{CallFilter, CallQuality};

/// One sample's GT on one line, reduced to one ALT.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Genotype {
    pub copy_count: u8,
    /// The call holds no other allele: it is haploid with one copy, or homozygous with more.
    pub is_exclusive: bool,
    pub called_count: u8,
    /// The sample is not called, but its copy number shows the variant.
    pub is_uncounted_evidence: bool,
    /// The call has a missing allele and no ALT, as in `0/.`.
    pub is_half_call: bool,
    pub quality: CallQuality,
    /// The index of the ALT in a phased, heterozygous, diploid GT.
    pub haplotype_index: Option<u8>,
}

impl Genotype {
    pub const UNCALLED: Self = Self::new(0, false, 0);
    pub const REFERENCE: Self = Self::new(0, false, 2);
    pub const HETEROZYGOUS: Self = Self::new(1, false, 2);
    pub const HOMOZYGOUS: Self = Self::new(2, true, 2);
    pub const HEMIZYGOUS: Self = Self::new(1, true, 1);

    pub const fn new(copy_count: u8, is_exclusive: bool, called_count: u8) -> Self {
        Self {
            copy_count,
            is_exclusive,
            called_count,
            is_uncounted_evidence: false,
            is_half_call: false,
            quality: CallQuality::Unknown,
            haplotype_index: None,
        }
    }

    /// Returns whether the person is a carrier whose other allele is missing, as in `./1`.
    #[inline(always)]
    pub fn has_unknown_zygosity(self) -> bool {
        self.copy_count > 0 && self.copy_count >= self.called_count && !self.is_exclusive
    }

    /// Callers write `1/1` for one copy, and `0/0` for none. A carrier stays one whatever their `ploidy`.
    #[inline(always)]
    fn apply_ploidy(self, ploidy: Option<u8>) -> Self {
        let max_count = match ploidy {
            Some(ploidy @ 0..2) => ploidy.max((self.copy_count > 0).into()),
            _ => u8::MAX,
        };
        Self { copy_count: self.copy_count.min(max_count), called_count: self.called_count.min(max_count), ..self }
    }
}

const IS_LISTED: u64 = 1;
const IS_EVIDENCE: u64 = 2;
const PROFILES_SHIFT: u32 = 2;
const CALLED_SHIFT: u32 = 10;
const EXCLUSIVE_SHIFT: u32 = 18;
const COPIES_SHIFT: u32 = 19;
/// The fields above are repeated from this bit on, for the lines that pass FILTER.
const PASSING_SHIFT: u32 = 27;
const IS_FILTERED_CARRIER: u64 = 1 << 54;
/// Each line that calls the person has a [`Genotype::is_half_call`], without and with `pass_only`.
const HALF_CALL_BITS: [u64; 2] = [1 << 55, 1 << 56];
/// The same for [`CallQuality::Low`] and [`CallQuality::High`].
const LOW_QUALITY_BITS: [u64; 2] = [1 << 57, 1 << 58];
const HIGH_QUALITY_BITS: [u64; 2] = [1 << 59, 1 << 60];
/// One bit for each [`Genotype::haplotype_index`] among the lines.
const HAPLOTYPE_SHIFT: u32 = 61;
const HAPLOTYPE_MASK: u64 = 3 << HAPLOTYPE_SHIFT;
/// See [`Call::withhold`]. No stored block has it.
const IS_WITHHELD: u64 = 1 << 63;
const QUALITY_MASK: u64 = LOW_QUALITY_BITS[0] | LOW_QUALITY_BITS[1] | HIGH_QUALITY_BITS[0] | HIGH_QUALITY_BITS[1];

const PROFILES_MASK: u64 = repeat_for_passing(0xff << PROFILES_SHIFT);
const CALLED_MASK: u64 = 0xff << CALLED_SHIFT;
/// The copy count above the exclusive bit, so that the higher dosage is the higher number.
const DOSAGE_MASK: u64 = 0x1ff << EXCLUSIVE_SHIFT;

/// The profiles of a stratum from this index on share one bit, and [`LineFact::SharedBitProfile`] tells them apart.
pub(crate) const SHARED_PROFILE_INDEX: usize = 7;

const fn repeat_for_passing(bits: u64) -> u64 {
    bits | bits << PASSING_SHIFT
}

/// Returns the bit that stands for a stratum's profile at `profile_index`.
pub(crate) fn get_profile_bit(profile_index: usize) -> u8 {
    1 << profile_index.min(SHARED_PROFILE_INDEX)
}

/// One person's genotype over all lines of a variant, with and without `pass_only`. The default is on no line.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Call {
    bits: u64,
    facts: LineFacts,
}

const fn encode_dosage(copy_count: u8, is_exclusive: bool) -> u64 {
    (copy_count as u64) << COPIES_SHIFT | (is_exclusive as u64) << EXCLUSIVE_SHIFT
}

const fn encode_quality(quality: CallQuality, pass_only: bool) -> u64 {
    match quality {
        CallQuality::Low => LOW_QUALITY_BITS[pass_only as usize],
        CallQuality::Unknown => 0,
        CallQuality::High => HIGH_QUALITY_BITS[pass_only as usize],
    }
}

const fn encode_annotations(quality: CallQuality, haplotype_index: Option<u8>, is_passing: bool) -> u64 {
    let haplotype_bit = if let Some(index) = haplotype_index { 1 << (HAPLOTYPE_SHIFT + index as u32) } else { 0 };
    haplotype_bit | encode_quality(quality, false) | encode_quality(quality, is_passing)
}

const fn encode_line(genotype: Genotype, is_passing: bool) -> u64 {
    encode_alleles(genotype, is_passing) | encode_annotations(genotype.quality, genotype.haplotype_index, is_passing)
}

const fn encode_alleles(genotype: Genotype, is_passing: bool) -> u64 {
    let bits = IS_LISTED
        | (IS_EVIDENCE * genotype.is_uncounted_evidence as u64)
        | ((genotype.called_count > 0) as u64) << PROFILES_SHIFT
        | (genotype.called_count as u64) << CALLED_SHIFT
        | encode_dosage(genotype.copy_count, genotype.is_exclusive);
    let is_half_call = genotype.is_half_call as u64;
    match is_passing {
        true => repeat_for_passing(bits) | ((HALF_CALL_BITS[0] | HALF_CALL_BITS[1]) * is_half_call),
        false => bits | (HALF_CALL_BITS[0] * is_half_call) | (IS_FILTERED_CARRIER * (genotype.copy_count > 0) as u64),
    }
}

impl Call {
    /// The call of one line.
    #[inline]
    pub fn new(genotype: Genotype, is_passing: bool) -> Self {
        Self::from_bits(encode_line(genotype, is_passing))
    }

    /// The call of one line with `fact`.
    pub fn with_fact(genotype: Genotype, is_passing: bool, fact: LineFact) -> Self {
        Self { bits: encode_line(genotype, is_passing), facts: [(fact, is_passing)].into_iter().collect() }
    }

    /// The call that stands for any genotype that a query must not see. The person is missing, and may be a carrier, as
    /// on a line with [`LineFact::WithdrawnEvidence`].
    pub(crate) fn withhold() -> Self {
        let call = Self::with_fact(Genotype::UNCALLED, true, LineFact::WithdrawnEvidence);
        Self { bits: call.bits | IS_WITHHELD, ..call }
    }

    #[inline(always)]
    pub(crate) fn is_withheld(&self) -> bool {
        self.bits & IS_WITHHELD != 0
    }

    #[inline(always)]
    pub(crate) fn from_bits(bits: u64) -> Self {
        Self { bits, facts: LineFacts::NONE }
    }

    /// Returns whether it is the default.
    #[inline(always)]
    pub(crate) fn is_unlisted(&self) -> bool {
        self.bits == 0 && self.facts.is_empty()
    }

    /// Attributes a call from one file to the profile of its stratum at `profile_index`.
    #[inline(always)]
    pub(crate) fn set_profile(&mut self, profile_index: usize) {
        let is_called = [false, true].map(|pass_only| self.select_bits(pass_only) & CALLED_MASK != 0);
        let called_bits = u64::from(is_called[0]) | u64::from(is_called[1]) << PASSING_SHIFT;
        self.bits =
            self.bits & !PROFILES_MASK | (called_bits * u64::from(get_profile_bit(profile_index))) << PROFILES_SHIFT;
        if profile_index >= SHARED_PROFILE_INDEX {
            let fact = LineFact::SharedBitProfile(profile_index as u32);
            let facts = [false, true].into_iter().filter(|&is_passing| is_called[usize::from(is_passing)]);
            self.facts = self.facts.iter().chain(facts.map(|is_passing| (fact, is_passing))).collect();
        }
    }

    /// Replaces each [`LineFact::SharedEvidence`] by the result of `replace_hash`, or for `None` by
    /// [`LineFact::WithdrawnEvidence`].
    #[inline(always)]
    pub(crate) fn replace_shared_evidence(&mut self, replace_hash: impl Fn(u64) -> Option<u64>) {
        let replace_fact = |fact| match fact {
            LineFact::SharedEvidence { people_hash } => replace_hash(people_hash)
                .map_or(LineFact::WithdrawnEvidence, |people_hash| LineFact::SharedEvidence { people_hash }),
            fact => fact,
        };
        if !self.facts.is_empty() {
            self.facts = self.facts.iter().map(|(fact, is_passing)| (replace_fact(fact), is_passing)).collect();
        }
    }

    /// Withdraws the evidence of the files with one of the sorted `people_hashes`.
    #[inline]
    pub fn withdraw_evidence(&mut self, people_hashes: &[u64]) {
        self.replace_shared_evidence(|hash| people_hashes.binary_search(&hash).is_err().then_some(hash));
    }

    /// Returns the facts of the lines that a query with `pass_only` sees.
    #[inline]
    pub(crate) fn iter_facts(&self, pass_only: bool) -> impl Iterator<Item = LineFact> {
        self.facts.iter().filter(move |&(_, is_passing)| is_passing || !pass_only).map(|(fact, _)| fact)
    }

    /// Returns the hash and the called alleles of each distinct [`LineFact::RecordCopies`], and its copies.
    pub(crate) fn list_record_copies(&self, pass_only: bool) -> Vec<((u64, u8), u8)> {
        let mut copies = Vec::from_iter(self.iter_facts(pass_only).filter_map(|fact| match fact {
            LineFact::RecordCopies { genotype_hash, copy_count, called_count } => {
                Some(((genotype_hash, called_count), copy_count))
            }
            _ => None,
        }));
        // A record that passes FILTER and an equal one that fails have the same fact.
        copies.dedup();
        copies
    }

    #[inline]
    pub(crate) fn has_withdrawn_evidence(&self, pass_only: bool) -> bool {
        self.iter_facts(pass_only).any(|fact| fact == LineFact::WithdrawnEvidence)
    }

    /// Returns whether the person is on a line without GT, or has other uncounted evidence.
    pub(crate) fn has_line_without_genotype(&self, pass_only: bool) -> bool {
        self.get_genotype(pass_only).is_some_and(|genotype| genotype.is_uncounted_evidence)
            || self.has_withdrawn_evidence(pass_only)
    }

    /// Returns the call of a person who has both: the highest dosage, and the most called alleles.
    #[inline]
    pub fn merge(&self, other: &Self) -> Self {
        let union = self.bits | other.bits;
        let flags = repeat_for_passing(IS_LISTED | IS_EVIDENCE) | IS_FILTERED_CARRIER | IS_WITHHELD;
        let mut merged = Self::from_bits(union & (flags | PROFILES_MASK | HAPLOTYPE_MASK));
        for mask in [CALLED_MASK, DOSAGE_MASK, CALLED_MASK << PASSING_SHIFT, DOSAGE_MASK << PASSING_SHIFT] {
            merged.bits |= (self.bits & mask).max(other.bits & mask);
        }
        if !self.facts.is_empty() || !other.facts.is_empty() {
            merged.facts = self.facts.iter().chain(other.facts.iter()).collect();
        }
        for (pass_only, bit) in [false, true].into_iter().zip(HALF_CALL_BITS) {
            let is_complete = |call: &Self| call.select_bits(pass_only) & CALLED_MASK != 0 && call.bits & bit == 0;
            if !is_complete(self) && !is_complete(other) {
                merged.bits |= union & bit;
            }
            if let Some(quality) = self.get_quality(pass_only).max(other.get_quality(pass_only)) {
                merged.bits |= encode_quality(quality, pass_only);
            }
        }
        merged
    }

    /// Returns the call of one line as the blocks for `filter` hold it. Only carriers keep their quality, also where
    /// their call becomes missing. `filter` is `None` for a stored row, which can be the merge of several lines.
    #[inline]
    pub(crate) fn apply_filter(self, filter: Option<CallFilter>) -> Self {
        let Some(filter) = filter.filter(|_| self.has_low_quality()) else { return self };
        let quality_bits = if self.is_carrier() { self.bits & QUALITY_MASK } else { 0 };
        // A line's call has at most one fact.
        match (filter, self.get_haploid_quality(false)) {
            (CallFilter::All, Some(_)) if !self.is_carrier() => Self::from_bits(self.bits & !QUALITY_MASK),
            (CallFilter::All, _) => Self { bits: self.bits & !QUALITY_MASK | quality_bits, ..self },
            (CallFilter::HaploidHighQuality, Some(quality)) => {
                let is_passing = self.select_bits(true) & IS_LISTED != 0;
                let quality_bits = if self.is_carrier() { encode_annotations(quality, None, is_passing) } else { 0 };
                Self::from_bits(self.bits & !QUALITY_MASK | quality_bits)
            }
            _ => Self::from_bits(self.bits & repeat_for_passing(IS_LISTED) | quality_bits),
        }
    }

    /// Returns the highest [`LineFact::HaploidQuality`].
    #[inline]
    pub(crate) fn get_haploid_quality(&self, pass_only: bool) -> Option<CallQuality> {
        self.iter_facts(pass_only).filter_map(LineFact::get_haploid_quality).max()
    }

    #[inline]
    pub(crate) fn has_low_quality(&self) -> bool {
        self.bits & LOW_QUALITY_BITS[0] != 0
    }

    /// Returns `None` unless the person carries the variant, or does so only in calls that a [`CallFilter`] removed.
    #[inline(always)]
    pub(crate) fn get_quality(&self, pass_only: bool) -> Option<CallQuality> {
        let has_quality = |&quality: &CallQuality| self.bits & encode_quality(quality, pass_only) != 0;
        let quality = [CallQuality::Low, CallQuality::High].into_iter().find(has_quality);
        quality.or((self.get_copy_count(pass_only) > 0).then_some(CallQuality::Unknown))
    }

    #[inline]
    fn get_haplotype_index(&self) -> Option<u8> {
        (0..2).find(|&index| self.bits & HAPLOTYPE_MASK == 1 << (HAPLOTYPE_SHIFT + u32::from(index)))
    }

    /// Returns `None` unless the person has one copy, on whose haplotype all phased lines agree.
    pub(crate) fn get_phase(&self) -> Option<Phase> {
        let haplotype_index = self.get_haplotype_index().filter(|_| self.get_copy_count(false) == 1)?;
        let mut phase_sets = self.iter_facts(false).filter_map(LineFact::get_phase_set);
        let phase_set = phase_sets.next().unwrap_or(0);
        // Files of different profiles were phased independently.
        let phase_set = phase_set.rotate_left(u8::BITS) ^ u32::from(self.get_called_profiles(false));
        phase_sets.next().is_none().then_some(Phase { phase_set, haplotype_index })
    }

    /// Returns whether the person has one copy by their highest dosage, although phased lines show it on both haplotypes.
    #[inline]
    pub(crate) fn has_both_haplotypes(&self) -> bool {
        self.bits & HAPLOTYPE_MASK == HAPLOTYPE_MASK && self.get_copy_count(false) == 1
    }

    #[inline]
    pub(crate) fn has_phase(&self) -> bool {
        self.bits & HAPLOTYPE_MASK != 0
    }

    pub(crate) fn remove_phase(&self) -> Self {
        let facts = self.facts.iter().filter(|(fact, _)| fact.get_phase_set().is_none()).collect();
        Self { bits: self.bits & !HAPLOTYPE_MASK, facts }
    }

    /// Gives the call at least this dosage for a query with `pass_only`.
    pub(crate) fn raise_dosage(&mut self, pass_only: bool, (copy_count, is_exclusive): (u8, bool)) {
        let shift = if pass_only { PASSING_SHIFT } else { 0 };
        let dosage = (self.bits & DOSAGE_MASK << shift).max(encode_dosage(copy_count, is_exclusive) << shift);
        self.bits = self.bits & !(DOSAGE_MASK << shift) | dosage;
    }

    /// Returns `None` if the person is on no line that the query sees.
    #[inline]
    pub fn get_genotype(&self, pass_only: bool) -> Option<Genotype> {
        let bits = self.select_bits(pass_only);
        let is_shared_evidence = |fact| matches!(fact, LineFact::SharedEvidence { .. });
        (bits & IS_LISTED != 0).then_some(Genotype {
            copy_count: (bits >> COPIES_SHIFT) as u8,
            is_exclusive: bits >> EXCLUSIVE_SHIFT & 1 == 1,
            called_count: (bits >> CALLED_SHIFT) as u8,
            is_uncounted_evidence: bits & IS_EVIDENCE != 0 || self.iter_facts(pass_only).any(is_shared_evidence),
            is_half_call: self.bits & HALF_CALL_BITS[usize::from(pass_only)] != 0,
            quality: self.get_quality(pass_only).unwrap_or_default(),
            haplotype_index: self.get_haplotype_index(),
        })
    }

    /// Does [`Self::get_genotype`] for a person with `ploidy`. An unlisted person has the default.
    #[inline(always)]
    pub(crate) fn get_genotype_for_ploidy(&self, pass_only: bool, ploidy: Option<u8>) -> Genotype {
        let mut genotype = self.get_genotype(pass_only).unwrap_or_default();
        for fact in self.iter_facts(pass_only).take_while(|_| ploidy.is_some()) {
            match (fact, ploidy) {
                (LineFact::WidenedCarrier, Some(1)) => genotype.is_exclusive = true,
                (LineFact::NoCopies, Some(2)) => {
                    genotype.copy_count = genotype.copy_count.max(2 * u8::from(genotype.is_exclusive));
                    genotype.called_count = genotype.called_count.max(2);
                }
                _ => {}
            }
        }
        genotype.apply_ploidy(ploidy)
    }

    #[inline]
    pub fn get_copy_count(&self, pass_only: bool) -> u8 {
        (self.select_bits(pass_only) >> COPIES_SHIFT) as u8
    }

    /// Returns whether the person carries the variant on any line.
    #[inline]
    pub fn is_carrier(&self) -> bool {
        self.get_copy_count(false) > 0
    }

    /// Returns the bits of the profiles of the files in which the person is called on a line of the variant.
    #[inline]
    pub(crate) fn get_called_profiles(&self, pass_only: bool) -> u8 {
        (self.select_bits(pass_only) >> PROFILES_SHIFT) as u8
    }

    #[inline]
    pub(crate) fn is_filtered_carrier(&self) -> bool {
        self.bits & IS_FILTERED_CARRIER != 0
    }

    #[inline]
    fn select_bits(&self, pass_only: bool) -> u64 {
        if pass_only { self.bits >> PASSING_SHIFT } else { self.bits }
    }
}

/// The people of one stratum who have the same call for a variant, and the same callability over its
/// affected bases.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallClass {
    pub stratum: u32,
    pub call: Call,
    pub callability: Callability,
}

const FREQUENT_GENOTYPES: [Genotype; 7] = [
    Genotype::REFERENCE,
    Genotype::HETEROZYGOUS,
    Genotype::HOMOZYGOUS,
    Genotype::UNCALLED,
    Genotype::HEMIZYGOUS,
    Genotype::new(0, false, 1),
    Genotype::new(1, false, 1),
];

/// The bits of the calls with a code of four bits: the frequent genotypes on a line that passes FILTER, then on one that fails.
const FREQUENT_CALLS: [u64; 14] = {
    let (mut calls, mut index) = ([0; 14], 0);
    while index < calls.len() {
        calls[index] = encode_line(FREQUENT_GENOTYPES[index % 7], index < 7);
        index += 1;
    }
    calls
};

/// The qualities and the haplotypes in the order of their codes.
const QUALITIES: [CallQuality; 3] = [CallQuality::Unknown, CallQuality::High, CallQuality::Low];
const HAPLOTYPE_INDEXES: [Option<u8>; 3] = [None, Some(0), Some(1)];

/// The bits that tell all [`FREQUENT_CALLS`] apart, as a number below 64.
#[inline(always)]
const fn hash_frequent_call(bits: u64) -> usize {
    let [called_count, dosage] = [bits >> CALLED_SHIFT & 3, bits >> EXCLUSIVE_SHIFT & 7];
    (called_count | dosage << 2 | (bits >> PASSING_SHIFT & IS_LISTED) << 5) as usize
}

/// Returns the index into [`FREQUENT_CALLS`] of `bits` without their quality and phase.
#[inline(always)]
fn find_frequent_call(bits: u64) -> Option<usize> {
    const INDEXES: [u8; 64] = {
        let (mut indexes, mut index) = ([0; 64], 0);
        while index < FREQUENT_CALLS.len() {
            assert!(indexes[hash_frequent_call(FREQUENT_CALLS[index])] == 0);
            indexes[hash_frequent_call(FREQUENT_CALLS[index])] = index as u8;
            index += 1;
        }
        indexes
    };
    let index = usize::from(INDEXES[hash_frequent_call(bits)]);
    (FREQUENT_CALLS[index] == bits & !(QUALITY_MASK | HAPLOTYPE_MASK)).then_some(index)
}

/// Returns `bits`, which are odd, or a short even number for one of [`FREQUENT_CALLS`] with a quality or a phase.
#[inline]
fn compress_bits(bits: u64) -> u64 {
    let quality_index = u64::from(bits & HIGH_QUALITY_BITS[0] != 0) + 2 * u64::from(bits & LOW_QUALITY_BITS[0] != 0);
    let variant = QUALITIES.len() as u64 * ((bits & HAPLOTYPE_MASK) >> HAPLOTYPE_SHIFT) + quality_index;
    let code = find_frequent_call(bits).filter(|_| variant > 0).map(|index| (variant << 4 | index as u64) << 1);
    code.filter(|&code| expand_bits(code) == Some(bits)).unwrap_or(bits)
}

/// Returns the index into [`FREQUENT_CALLS`], the quality and the haplotype in an even result of [`compress_bits`].
#[inline(always)]
fn split_code(code: u64) -> Option<(usize, CallQuality, Option<u8>)> {
    let (index, variant) = ((code >> 1 & 15) as usize, usize::try_from(code >> 5).ok()?);
    let haplotype_index = *HAPLOTYPE_INDEXES.get(variant / QUALITIES.len())?;
    (code & 1 == 0 && index < FREQUENT_CALLS.len()).then_some((
        index,
        QUALITIES[variant % QUALITIES.len()],
        haplotype_index,
    ))
}

#[inline(always)]
fn expand_bits(code: u64) -> Option<u64> {
    if code & IS_LISTED != 0 {
        return Some(code);
    }
    let (index, quality, haplotype_index) = split_code(code)?;
    Some(FREQUENT_CALLS[index] | encode_annotations(quality, haplotype_index, index < FREQUENT_GENOTYPES.len()))
}

/// The call's compressed bits follow, and then its facts.
const FACTS_CODE: u8 = 14;
const CALL_CODE_MASK: u8 = 15;
const CALLABILITY_SHIFT: u8 = 4;
const HAS_STRATUM: u8 = 1 << 6;
const IS_ONE_PERSON: u8 = 1 << 7;

/// The encoded call and callability of a class without facts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ClassCode {
    call_bits: u64,
    callability: Callability,
    code: u8,
}

impl ClassCode {
    #[inline(always)]
    pub fn compute_hash(self) -> u8 {
        self.code ^ (self.call_bits.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
    }
}

impl CallClass {
    /// Appends a code byte, and the fields that it does not hold. A row's first class follows stratum 0.
    #[inline]
    pub fn encode(&self, person_count: u32, previous_stratum: u32, output: &mut Vec<u8>) {
        let call_code =
            match find_frequent_call(self.call.bits).filter(|&index| FREQUENT_CALLS[index] == self.call.bits) {
                _ if !self.call.facts.is_empty() => FACTS_CODE,
                index => index.map_or(CALL_CODE_MASK, |index| index as u8),
            };
        output.push(
            call_code
                | self.callability.get_code() << CALLABILITY_SHIFT
                | (HAS_STRATUM * u8::from(self.stratum != previous_stratum))
                | (IS_ONE_PERSON * u8::from(person_count == 1)),
        );
        if call_code >= FACTS_CODE {
            write_varint(compress_bits(self.call.bits), output);
        }
        if call_code == FACTS_CODE {
            self.call.facts.encode(output);
        }
        self.callability.encode_suffix(output);
        if self.stratum != previous_stratum {
            write_varint(self.stratum.into(), output);
        }
        if person_count != 1 {
            write_varint(person_count.into(), output);
        }
    }

    /// Returns the code of a class and its number of people, and sets `stratum`, that of the previous class, to its own.
    /// Returns `None` for a class with facts.
    #[inline(always)]
    pub(crate) fn decode_code(input: &mut &[u8], stratum: &mut u32) -> Option<(ClassCode, u32)> {
        let code = *input.split_off_first()?;
        let call_bits = match code & CALL_CODE_MASK {
            FACTS_CODE => return None,
            CALL_CODE_MASK => read_varint(input)?,
            _ => 0,
        };
        let callability = Callability::decode(code >> CALLABILITY_SHIFT, input)?;
        if code & HAS_STRATUM != 0 {
            *stratum = read_varint_u32(input)?;
        }
        let person_count = if code & IS_ONE_PERSON == 0 { read_varint_u32(input)? } else { 1 };
        Some((ClassCode { call_bits, callability, code: code & !(HAS_STRATUM | IS_ONE_PERSON) }, person_count))
    }

    /// Returns the class and its number of people, or `None` if they are malformed.
    #[inline(always)]
    pub fn decode(input: &mut &[u8], previous_stratum: u32) -> Option<(Self, u32)> {
        let code = *input.split_off_first()?;
        let call = match FREQUENT_CALLS.get(usize::from(code & CALL_CODE_MASK)) {
            Some(&bits) => Call::from_bits(bits),
            None if code & CALL_CODE_MASK == FACTS_CODE => {
                Call { bits: expand_bits(read_varint(input)?)?, facts: LineFacts::decode(input)? }
            }
            None => Call::from_bits(expand_bits(read_varint(input)?)?),
        };
        let callability = Callability::decode(code >> CALLABILITY_SHIFT, input)?;
        let stratum = if code & HAS_STRATUM == 0 { previous_stratum } else { read_varint_u32(input)? };
        let person_count = if code & IS_ONE_PERSON == 0 { read_varint_u32(input)? } else { 1 };
        Some((Self { stratum, call, callability }, person_count))
    }
}

/// The lines without GT that show a variant. The order is that of merging.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum SitesOnlyEvidence {
    #[default]
    None,
    /// A record may be this variant, as a line with people and without a call may. It is no hit.
    Unconfirmed,
    /// All such lines fail FILTER.
    Failing,
    Passing,
}

impl SitesOnlyEvidence {
    /// In the order of their stored codes.
    const VALUES: [Self; 4] = [Self::None, Self::Failing, Self::Passing, Self::Unconfirmed];

    /// Only the low two bits of `code` count.
    #[inline]
    pub fn from_code(code: u8) -> Self {
        Self::VALUES[usize::from(code & 3)]
    }

    #[inline]
    pub fn to_code(self) -> u8 {
        Self::VALUES.iter().position(|&value| value == self).unwrap_or(0) as u8
    }

    pub fn new(has_evidence: bool, is_passing: bool) -> Self {
        match (has_evidence, is_passing) {
            (false, _) => Self::None,
            (true, false) => Self::Failing,
            (true, true) => Self::Passing,
        }
    }

    #[inline]
    pub fn is_visible(self, pass_only: bool) -> bool {
        self >= if pass_only { Self::Passing } else { Self::Failing }
    }
}
