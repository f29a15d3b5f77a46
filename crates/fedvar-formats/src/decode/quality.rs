//! Judges the calls of one record from their FORMAT fields: whether they have reads, their quality and their phase.
//!
//! It parses only the columns of the carriers, and those that a search finds to have a small number.

use fedvar_evaluate::CallQuality;
use fedvar_protocol::file::FieldKey::{self, *};

use super::fields::{FieldValue, NumberLimit, SampleColumn, SampleFields};
use crate::genotypes::{CallClass, Genotypes, PhasedCall};

/// The thresholds of gnomAD's high-quality ("adj") genotypes.
const MIN_GENOTYPE_QUALITY: NumberLimit = NumberLimit::Twenty;
const MIN_DIPLOID_DEPTH: NumberLimit = NumberLimit::Ten;
const MIN_HAPLOID_DEPTH: u8 = 5;
const _: () = assert!(MIN_HAPLOID_DEPTH <= MIN_DIPLOID_DEPTH.get_value());
/// Each ALT of a heterozygous call needs one read in this many.
const MAX_DEPTH_PER_ALLELE_READ: f64 = 5.0;

/// Bounds the time for one call, because each value is found from the start of its list.
const MAX_SUMMED_ALLELE_COUNT: usize = 64;

/// A phase without PS in a larger file is statistical, and places a rare variant at random.
pub(super) const MAX_PHASED_SAMPLE_COUNT: u32 = 50;

/// A record without any of these has no quality, no phase set and no call without reads.
pub(super) const JUDGED_KEYS: [FieldKey; 11] = [
    GenotypeQuality,
    ReferenceGenotypeQuality,
    EmpiricalGenotypeQuality,
    Depth,
    MinDepth,
    IndelDepth,
    AlleleDepths,
    LocalGenotype,
    LocalAlleleDepths,
    LocalAlleles,
    PhaseSet,
];

const fn list_limits(quality: NumberLimit, depth: NumberLimit) -> [(FieldKey, NumberLimit); 8] {
    [
        (GenotypeQuality, quality),
        (ReferenceGenotypeQuality, quality),
        (EmpiricalGenotypeQuality, quality),
        (Depth, depth),
        (MinDepth, depth),
        (IndelDepth, depth),
        (AlleleDepths, NumberLimit::One),
        (LocalAlleleDepths, NumberLimit::One),
    ]
}

/// A call without reads has one of these fields below its limit.
const ZERO_LIMITS: [(FieldKey, NumberLimit); 8] = list_limits(NumberLimit::One, NumberLimit::One);
/// So has a reference call without reads or of low quality.
const QUALITY_LIMITS: [(FieldKey, NumberLimit); 8] = list_limits(MIN_GENOTYPE_QUALITY, MIN_DIPLOID_DEPTH);

/// What a call without reads means.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReadRule {
    /// A joint caller writes `0/0` with DP 0 or GQ 0 for a sample without reads, so such a call is missing.
    RemoveReferenceCalls,
    /// In a block, [`CallJudge::columns_without_reads`] gets every such sample, whatever its call.
    ListSamples,
}

/// Which calls get a quality. Carriers also get their phase.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum JudgedCalls {
    None,
    /// No call gets a quality.
    Phases,
    Carriers,
    All,
}

#[derive(Default)]
pub(super) struct CallJudge {
    /// A male can have one copy of the contig. Callers write his call as homozygous, and his sex is not known here.
    pub is_haploid_in_males: bool,
    /// In ascending order.
    pub columns_without_reads: Vec<u32>,
    carriers: Vec<u64>,
    selected_columns: Vec<u64>,
}

impl CallJudge {
    /// `samples` has a column for each sample of `genotypes`.
    #[inline]
    pub fn judge_calls(
        &mut self,
        samples: &impl SampleFields,
        read_rule: ReadRule,
        judged_calls: JudgedCalls,
        genotypes: &mut Genotypes,
    ) {
        self.columns_without_reads.clear();
        let trusts_phase = genotypes.count_samples() <= MAX_PHASED_SAMPLE_COUNT;
        let has_fields = samples.get_keys().contains_any(&JUDGED_KEYS);
        if !has_fields && (!trusts_phase || judged_calls == JudgedCalls::None || !genotypes.has_carrier()) {
            return;
        }
        let word_count = genotypes.count_samples().div_ceil(64) as usize;
        self.carriers.resize(word_count, 0);
        self.selected_columns.resize(word_count, 0);
        genotypes.mark_carriers(&mut self.carriers);
        let limits = if judged_calls == JudgedCalls::All { &QUALITY_LIMITS } else { &ZERO_LIMITS };
        samples.search_small_numbers(limits, &mut self.selected_columns);
        for (group_index, (word, &carriers)) in self.selected_columns.iter_mut().zip(&self.carriers).enumerate() {
            if read_rule == ReadRule::RemoveReferenceCalls {
                *word &= !(carriers | genotypes.bitmaps.get_group(group_index)[CallClass::Uncalled]);
            }
            *word |= if judged_calls == JudgedCalls::None { 0 } else { carriers };
        }
        samples.for_each_column(
            &self.selected_columns,
            #[inline(always)]
            |column, fields| {
                let is_carrier = self.carriers[column as usize / 64] >> (column % 64) & 1 == 1;
                let numbers = CallNumbers::read(fields);
                if (!is_carrier || read_rule == ReadRule::ListSamples) && numbers.lacks_reads(fields) {
                    self.columns_without_reads.push(column);
                } else if !is_carrier && judged_calls == JudgedCalls::All {
                    judge_reference_call(column, numbers, self.is_haploid_in_males, genotypes);
                }
                if is_carrier && judged_calls >= JudgedCalls::Carriers {
                    judge_carrier(column, (fields, numbers), trusts_phase, self.is_haploid_in_males, genotypes);
                } else if is_carrier
                    && judged_calls == JudgedCalls::Phases
                    && let Some(genotype) = fields.get_value(Genotype).filter(|value| !value.is_missing())
                    && let (alleles, true) = genotype.parse_genotype()
                {
                    add_phased_call(column, (fields, &alleles), trusts_phase, genotypes);
                }
            },
        );
        if read_rule == ReadRule::RemoveReferenceCalls && !self.columns_without_reads.is_empty() {
            genotypes.remove_reference_calls(&self.columns_without_reads);
        }
    }
}

/// The first of GQ, RGQ and GQX, the first of DP and DPI, and MIN_DP.
#[derive(Clone, Copy)]
struct CallNumbers {
    quality: Option<f64>,
    depth: Option<f64>,
    min_depth: Option<f64>,
}

impl CallNumbers {
    #[inline(always)]
    fn read(fields: &impl SampleColumn) -> Self {
        Self {
            quality: (fields.get_number(GenotypeQuality, 0))
                .or_else(|| fields.get_number(ReferenceGenotypeQuality, 0))
                .or_else(|| fields.get_number(EmpiricalGenotypeQuality, 0)),
            depth: fields.get_number(Depth, 0).or_else(|| fields.get_number(IndelDepth, 0)),
            min_depth: fields.get_number(MinDepth, 0),
        }
    }

    /// Returns whether a reference call is only the caller's default. An imputed one needs no reads.
    #[inline(always)]
    fn lacks_reads(self, fields: &impl SampleColumn) -> bool {
        let has_number = |keys: [FieldKey; 2], is_selected: fn(f64) -> bool| {
            keys.into_iter().any(|key| fields.get_value(key).is_some_and(|value| value.has_number(is_selected)))
        };
        let has_only_zeros = |keys| has_number(keys, |_| true) && !has_number(keys, |number| number != 0.0);
        let has_zero = [self.quality, self.depth, self.min_depth].contains(&Some(0.0));
        (has_zero || self.depth.is_none() && has_only_zeros([AlleleDepths, LocalAlleleDepths]))
            && !has_number([GenotypeProbabilities, ImputedDosage], |_| true)
    }

    /// Returns the lower quality of GQ and of the depth.
    #[inline(always)]
    fn judge_quality(self, is_haploid: bool) -> CallQuality {
        let min_depth = if is_haploid { MIN_HAPLOID_DEPTH } else { MIN_DIPLOID_DEPTH.get_value() };
        judge_number(self.quality, MIN_GENOTYPE_QUALITY.get_value().into())
            .min(judge_number(self.min_depth.or(self.depth), min_depth.into()))
    }
}

#[inline(always)]
fn judge_number(number: Option<f64>, threshold: f64) -> CallQuality {
    number.map_or(CallQuality::Unknown, |number| if number >= threshold { CallQuality::High } else { CallQuality::Low })
}

#[inline(always)]
fn judge_reference_call(column: u32, numbers: CallNumbers, is_haploid_in_males: bool, genotypes: &mut Genotypes) {
    let called_count = genotypes.get_called_count(column as usize);
    let is_complete = genotypes.half_called_columns.binary_search(&column).is_err();
    if called_count > 0 && numbers.judge_quality(called_count == 1 && is_complete) == CallQuality::Low {
        genotypes.bitmaps.insert(CallClass::LowQuality, column as usize);
        if is_haploid_in_males && is_complete {
            judge_as_haploid(column, numbers, genotypes);
        }
    }
}

/// Records the quality that a homozygous call of low quality has if the person is haploid, unless that is low too.
fn judge_as_haploid(column: u32, numbers: CallNumbers, genotypes: &mut Genotypes) {
    let quality = numbers.judge_quality(true);
    genotypes.haploid_qualities.extend((quality != CallQuality::Low).then_some((column, quality)));
}

/// Returns the sum of AD or LAD. A single value can be the reads of only the ALT.
#[inline(never)]
fn sum_allele_depths(fields: &impl SampleColumn) -> Option<f64> {
    [AlleleDepths, LocalAlleleDepths].into_iter().find_map(|key| {
        let depths = fields.get_value(key).filter(|depths| depths.count_values() > 1)?;
        (0..depths.count_values().min(MAX_SUMMED_ALLELE_COUNT)).map(|index| depths.get_number(index)).sum()
    })
}

/// Returns the reads of `allele`, one of the record's `allele_count`. It is an index into the local alleles if the call
/// `is_local`.
///
/// A list of another length was not divided when its record was split, so the allele of each value is unknown.
#[inline(always)]
fn find_allele_depth(fields: &impl SampleColumn, allele: u16, allele_count: usize, is_local: bool) -> Option<f64> {
    let get_local_depth = |index: usize| {
        let (depths, alleles) = (fields.get_value(LocalAlleleDepths)?, fields.get_value(LocalAlleles));
        let has_each_allele = alleles.is_none_or(|alleles| depths.count_values() == alleles.count_values() + 1);
        depths.get_number(index).filter(|_| has_each_allele)
    };
    if is_local {
        return get_local_depth(allele.into());
    }
    let depths = fields.get_value(AlleleDepths).filter(|depths| depths.count_values() == allele_count);
    depths.and_then(|depths| depths.get_number(allele.into())).or_else(|| {
        let mut alleles = (1..).map_while(|index| Some((index, fields.get_number(LocalAlleles, index - 1)?)));
        get_local_depth(alleles.find(|entry| entry.1 == f64::from(allele))?.0)
    })
}

#[inline(always)]
fn judge_carrier(
    column: u32,
    (fields, numbers): (&impl SampleColumn, CallNumbers),
    trusts_phase: bool,
    is_haploid_in_males: bool,
    genotypes: &mut Genotypes,
) {
    let genotype = fields.get_value(Genotype).filter(|value| !value.is_missing());
    let (is_local, allele_count) = (genotype.is_none(), genotypes.count_alleles());
    let numbers = CallNumbers { depth: numbers.depth.or_else(|| sum_allele_depths(fields)), ..numbers };
    let Some(genotype) = genotype.or_else(|| fields.get_value(LocalGenotype)) else { return };
    let mut judge_alleles = |alleles: &[Option<u16>], is_phased: bool| {
        let mut quality = numbers.judge_quality(alleles.len() == 1);
        if is_haploid_in_males && quality == CallQuality::Low && alleles.iter().all(|allele| *allele == alleles[0]) {
            judge_as_haploid(column, numbers, genotypes);
        }
        let called_alleles = || alleles.iter().flatten().copied();
        if called_alleles().min() != called_alleles().max() {
            for allele in called_alleles().filter(|&allele| allele > 0) {
                let depths = find_allele_depth(fields, allele, allele_count, is_local).zip(numbers.depth);
                let margin = depths.map(|(allele_depth, depth)| allele_depth * MAX_DEPTH_PER_ALLELE_READ - depth);
                quality = quality.min(judge_number(margin, 0.0));
            }
        }
        match quality {
            CallQuality::Low => genotypes.bitmaps.insert(CallClass::LowQuality, column as usize),
            CallQuality::Unknown => {}
            CallQuality::High => genotypes.bitmaps.insert(CallClass::HighQuality, column as usize),
        }
        if is_phased && !is_local {
            add_phased_call(column, (fields, alleles), trusts_phase, genotypes);
        }
    };
    match genotype.parse_short_diploid_call() {
        Some((alleles, is_phased)) => judge_alleles(&alleles.map(Some), is_phased),
        None => {
            let (alleles, is_phased) = genotype.parse_genotype();
            judge_alleles(&alleles, is_phased);
        }
    }
}

/// Returns false if no phase of the record would be used.
pub(super) fn may_have_phase(samples: &impl SampleFields, genotypes: &Genotypes) -> bool {
    genotypes.count_samples() <= MAX_PHASED_SAMPLE_COUNT || samples.has_key(PhaseSet)
}

/// `alleles` are those of a phased GT.
#[inline(always)]
fn add_phased_call(
    column: u32,
    (fields, alleles): (&impl SampleColumn, &[Option<u16>]),
    trusts_phase: bool,
    genotypes: &mut Genotypes,
) {
    if let [Some(first), Some(second)] = *alleles
        && first != second
    {
        let value = fields.get_value(PhaseSet).filter(|value| !value.is_missing());
        let phase_set = value.and_then(|value| value.get_number(0)).map(|number| number as u32);
        if value.map_or(trusts_phase, |_| phase_set.is_some()) {
            genotypes.phased_calls.push(PhasedCall { column, alleles: [first, second], phase_set });
        }
    }
}
