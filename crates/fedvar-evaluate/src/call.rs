//! What is known of one person at one variant. People of whom the same is known form a [`CallClass`].

use fedvar_genome::coverage::{FileContent, SpanKind};
use fedvar_genome::varint::{read_varint, read_varint_u32, write_varint};

use crate::line_facts::{LineFact, LineFacts};

/// One sample's GT on one line, reduced to one ALT.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Genotype {
    pub copy_count: u8,
    /// The call holds no other allele: it is haploid with one copy, or homozygous with more.
    pub is_exclusive: bool,
    pub called_count: u8,
    /// The sample is not called, but its copy number shows the variant.
    pub is_uncounted_evidence: bool,
}

impl Genotype {
    pub const UNCALLED: Self = Self::new(0, false, 0);
    pub const REFERENCE: Self = Self::new(0, false, 2);
    pub const HETEROZYGOUS: Self = Self::new(1, false, 2);
    pub const HOMOZYGOUS: Self = Self::new(2, true, 2);
    pub const HEMIZYGOUS: Self = Self::new(1, true, 1);

    pub const fn new(copy_count: u8, is_exclusive: bool, called_count: u8) -> Self {
        Self { copy_count, is_exclusive, called_count, is_uncounted_evidence: false }
    }
}

/// Returns 0 for no further copy, 1 for one, 2 for one that leaves no other allele, and 3 for two. That is exact
/// up to a ploidy of 3.
fn encode_increase(copy_count: u8, is_exclusive: bool) -> u8 {
    match copy_count {
        0 => 0,
        1 => 1 + u8::from(is_exclusive),
        _ => 3,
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
/// Only a summary without [`LineFact::RecordCopies`] sets these bits: an [`encode_increase`] of the record's other ALTs
/// that a query of this ALT selects, one of those of its type, and the same for the lines that pass FILTER.
const SIBLINGS_SHIFT: u32 = 55;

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

const fn encode_line(genotype: Genotype, is_passing: bool) -> u64 {
    let bits = IS_LISTED
        | (IS_EVIDENCE * genotype.is_uncounted_evidence as u64)
        | ((genotype.called_count > 0) as u64) << PROFILES_SHIFT
        | (genotype.called_count as u64) << CALLED_SHIFT
        | encode_dosage(genotype.copy_count, genotype.is_exclusive);
    if is_passing { repeat_for_passing(bits) } else { bits | (IS_FILTERED_CARRIER * (genotype.copy_count > 0) as u64) }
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

    #[inline(always)]
    pub(crate) fn from_bits(bits: u64) -> Self {
        Self { bits, facts: LineFacts::NONE }
    }

    /// Attributes a call from one file to the profile of its stratum at `profile_index`.
    #[inline]
    pub(crate) fn set_profile(&mut self, profile_index: usize) {
        self.bits &= !PROFILES_MASK;
        for (shift, is_passing) in [(0, false), (PASSING_SHIFT, true)] {
            if self.bits >> shift & CALLED_MASK != 0 {
                self.bits |= u64::from(get_profile_bit(profile_index)) << (PROFILES_SHIFT + shift);
                if profile_index >= SHARED_PROFILE_INDEX {
                    let fact = (LineFact::SharedBitProfile(profile_index as u32), is_passing);
                    self.facts = self.facts.iter().chain([fact]).collect();
                }
            }
        }
    }

    /// Replaces each [`LineFact::SharedEvidence`] by the result of `replace_hash`, or for `None` by
    /// [`LineFact::WithdrawnEvidence`].
    #[inline]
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
        let mut merged = Self::from_bits(
            union & (repeat_for_passing(IS_LISTED | IS_EVIDENCE) | PROFILES_MASK | IS_FILTERED_CARRIER),
        );
        for mask in [CALLED_MASK, DOSAGE_MASK, CALLED_MASK << PASSING_SHIFT, DOSAGE_MASK << PASSING_SHIFT] {
            merged.bits |= (self.bits & mask).max(other.bits & mask);
        }
        if !self.facts.is_empty() || !other.facts.is_empty() {
            merged.facts = self.facts.iter().chain(other.facts.iter()).collect();
        }
        if union >> SIBLINGS_SHIFT == 0 {
            return merged;
        }
        for (index, (pass_only, is_whole_type)) in
            (0..).zip([(false, false), (false, true), (true, false), (true, true)])
        {
            let [left, right] = [self, other].map(|call| call.get_record_dosage(pass_only, is_whole_type));
            let (copy_count, is_exclusive) = left.max(right);
            let code = encode_increase(copy_count - merged.get_copy_count(pass_only), is_exclusive);
            merged.bits |= u64::from(code) << (SIBLINGS_SHIFT + 2 * index);
        }
        merged
    }

    /// Returns the copies with those at [`SIBLINGS_SHIFT`] of the same allele or the whole type, and whether they are
    /// exclusive.
    pub(crate) fn get_record_dosage(&self, pass_only: bool, is_whole_type: bool) -> (u8, bool) {
        let copy_count = self.get_copy_count(pass_only);
        match self.bits >> (SIBLINGS_SHIFT + 4 * u32::from(pass_only) + 2 * u32::from(is_whole_type)) & 3 {
            0 => (copy_count, self.select_bits(pass_only) >> EXCLUSIVE_SHIFT & 1 == 1),
            3 => (copy_count.saturating_add(2), true),
            code => (copy_count.saturating_add(1), code == 2),
        }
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
        })
    }

    #[inline]
    pub fn get_copy_count(&self, pass_only: bool) -> u8 {
        (self.select_bits(pass_only) >> COPIES_SHIFT) as u8
    }

    /// Returns the call of a person without an ALT, as a missing one.
    pub(crate) fn remove_genotype(mut self) -> Self {
        self.bits &= repeat_for_passing(IS_LISTED | IS_EVIDENCE);
        self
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

    /// Returns the indexes of those profiles.
    pub(crate) fn iter_called_profiles(&self, pass_only: bool) -> impl Iterator<Item = usize> {
        let bits = self.get_called_profiles(pass_only);
        let shared_indexes = self.iter_facts(pass_only).filter_map(|fact| match fact {
            LineFact::SharedBitProfile(index) => Some(index as usize),
            _ => None,
        });
        (0..SHARED_PROFILE_INDEX).filter(move |&index| bits & get_profile_bit(index) != 0).chain(shared_indexes)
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

/// What a person's files with reference blocks hold at one base: one level for the files with plain blocks, and
/// one for the files with any blocks and with structural variants.
///
/// A level is 0 without a call, 1 on a called line, or 1 plus the ploidy of a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Callability([u8; 2]);

const LINE_LEVEL: u8 = 1;

impl Callability {
    pub const NONE: Self = Self([0, 0]);
    /// The values with a code of two bits. The fourth code is followed by the two levels.
    const FREQUENT: [Self; 3] = [Self::NONE, Self([LINE_LEVEL, 0]), Self([LINE_LEVEL + 2, 0])];

    /// A call of `ploidy` on a record of `kind`, in a file with `content`.
    pub fn new(kind: SpanKind, ploidy: u8, content: FileContent) -> Self {
        let level = if kind == SpanKind::Line { LINE_LEVEL } else { ploidy.saturating_add(LINE_LEVEL) };
        let is_plain = content.has_reference_blocks && kind != SpanKind::CopyNumberBlock;
        // A small-variant file can cover declared structural types. Version 0.2 registered neutral segments as a gVCF.
        let has_small_blocks = content.has_reference_blocks || (content.has_blocks() && content.covers_small);
        let is_segment = has_small_blocks && kind == SpanKind::CopyNumberBlock;
        let is_structural = is_segment || (content.has_blocks() && content.covers_structural);
        Self([is_plain, is_structural].map(|applies| level * u8::from(applies)))
    }

    pub(crate) fn merge(self, other: Self) -> Self {
        Self([self.0[0].max(other.0[0]), self.0[1].max(other.0[1])])
    }

    pub fn remove_structural_level(self) -> Self {
        Self([self.0[0], 0])
    }

    /// Returns the ploidy of a block of one of the `kinds`, 0 for a called line, or `None` without any call.
    #[inline]
    pub(crate) fn get_block_ploidy(self, kinds: [bool; 2]) -> Option<u8> {
        (self.0[0] * u8::from(kinds[0])).max(self.0[1] * u8::from(kinds[1])).checked_sub(LINE_LEVEL)
    }

    #[inline]
    pub(crate) fn get_code(self) -> u8 {
        Self::FREQUENT.iter().position(|&value| value == self).unwrap_or(Self::FREQUENT.len()) as u8
    }

    /// Appends what must follow the code.
    #[inline]
    pub(crate) fn encode_suffix(self, output: &mut Vec<u8>) {
        if !Self::FREQUENT.contains(&self) {
            output.extend(self.0);
        }
    }

    #[inline]
    pub(crate) fn decode(code: u8, input: &mut &[u8]) -> Option<Self> {
        match Self::FREQUENT.get(usize::from(code & 3)) {
            Some(&value) => Some(value),
            None => Some(Self([*input.split_off_first()?, *input.split_off_first()?])),
        }
    }
}

/// The people of one stratum who have the same call for a variant, and the same callability at its first base.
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
pub(crate) const FREQUENT_CALLS: [u64; 14] = {
    let (mut calls, mut index) = ([0; 14], 0);
    while index < calls.len() {
        calls[index] = encode_line(FREQUENT_GENOTYPES[index % 7], index < 7);
        index += 1;
    }
    calls
};

/// The call's bits follow, and then its facts.
const FACTS_CODE: u8 = 14;
const CALL_CODE_MASK: u8 = 15;
const CALLABILITY_SHIFT: u8 = 4;
const HAS_STRATUM: u8 = 1 << 6;
const IS_ONE_PERSON: u8 = 1 << 7;

impl CallClass {
    /// Appends a code byte, and the fields that it does not hold. A row's first class follows stratum 0.
    #[inline]
    pub fn encode(&self, person_count: u32, previous_stratum: u32, output: &mut Vec<u8>) {
        let call_code = match FREQUENT_CALLS.iter().position(|&bits| bits == self.call.bits) {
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
            write_varint(self.call.bits, output);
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

    /// Returns the code of a class and its number of people. The number is valid only if the code is an index into
    /// [`FREQUENT_CALLS`]: the class then has that call, no callability and the previous stratum.
    #[inline(always)]
    pub(crate) fn decode_code(input: &mut &[u8]) -> Option<(usize, u32)> {
        let code = *input.split_off_first()?;
        let person_count = if code & IS_ONE_PERSON == 0 { read_varint_u32(input)? } else { 1 };
        Some(((code & !IS_ONE_PERSON).into(), person_count))
    }

    /// Returns the class and its number of people, or `None` if they are malformed.
    #[inline(always)]
    pub fn decode(input: &mut &[u8], previous_stratum: u32) -> Option<(Self, u32)> {
        let code = *input.split_off_first()?;
        let call = match FREQUENT_CALLS.get(usize::from(code & CALL_CODE_MASK)) {
            Some(&bits) => Call::from_bits(bits),
            None if code & CALL_CODE_MASK == FACTS_CODE => {
                Call { bits: read_varint(input)?, facts: LineFacts::decode(input)? }
            }
            None => Call::from_bits(read_varint(input)?),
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
