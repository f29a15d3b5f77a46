//! The quality and the phase of the calls of one record.

use fedvar_evaluate::CallQuality;
use fedvar_protocol::file::FieldKey;
use smallvec::SmallVec;

use super::fields::{FieldValue, SampleFields};
use crate::genotypes::{CallAnnotation, Genotypes};

/// The thresholds of gnomAD's high-quality ("adj") genotypes.
const MIN_GENOTYPE_QUALITY: f64 = 20.0;
const MIN_DIPLOID_DEPTH: f64 = 10.0;
const MIN_HAPLOID_DEPTH: f64 = 5.0;
/// Each ALT of a heterozygous call needs one read in this many.
const MAX_DEPTH_PER_ALLELE_READ: f64 = 5.0;

/// A phase without PS in a larger file is statistical, and places a rare variant at random.
pub(super) const MAX_PHASED_SAMPLE_COUNT: u32 = 50;

/// GT is first, because it alone gives no quality.
const KEYS: [FieldKey; 9] = {
    use FieldKey::*;
    [Genotype, GenotypeQuality, Depth, MinDepth, AlleleDepths, LocalGenotype, LocalAlleleDepths, LocalAlleles, PhaseSet]
};

/// Sets the annotations of `genotypes`: those of the carriers, and with `judges_reference_calls` of all calls.
#[inline]
pub(super) fn annotate_calls<S: SampleFields>(samples: &S, judges_reference_calls: bool, genotypes: &mut Genotypes) {
    let trusts_phase = genotypes.count_samples() <= MAX_PHASED_SAMPLE_COUNT;
    if !judges_reference_calls && !genotypes.has_carrier() {
        return;
    }
    let fields = samples.find_fields(KEYS);
    let has_quality = fields[1..].iter().any(Option::is_some);
    if !has_quality && !trusts_phase {
        return;
    }
    let (carriers, mut annotations) = (genotypes.build_carrier_bitmap(), std::mem::take(&mut genotypes.annotations));
    let is_carrier = |column: u32| carriers[column as usize / 64] >> (column % 64) & 1 == 1;
    let mut selected_columns = carriers.clone();
    if judges_reference_calls && has_quality {
        const { assert!(MIN_GENOTYPE_QUALITY <= 20.0 && MIN_DIPLOID_DEPTH <= 20.0) };
        samples.mark_small_numbers(&mut selected_columns);
    }
    let is_selected = |column: u32| selected_columns[column as usize / 64] >> (column % 64) & 1 == 1;
    samples.for_each_sample(&fields, is_selected, |column, values| {
        let annotation = match is_carrier(column) {
            true => annotate_carrier(column, values, trusts_phase),
            false => annotate_reference_call(column, values, genotypes),
        };
        annotations.extend(annotation);
    });
    genotypes.annotations = annotations;
}

/// Returns whether GQ and the depth meet their thresholds, as far as they have values.
#[inline]
fn check_depth_and_quality(
    [_, quality, depth, min_depth, ..]: &[impl FieldValue; 9],
    is_haploid: bool,
) -> [Option<bool>; 2] {
    let threshold = if is_haploid { MIN_HAPLOID_DEPTH } else { MIN_DIPLOID_DEPTH };
    let depth = min_depth.get_number(0).or_else(|| depth.get_number(0));
    [quality.get_number(0).map(|quality| quality >= MIN_GENOTYPE_QUALITY), depth.map(|depth| depth >= threshold)]
}

#[inline]
fn annotate_reference_call(
    column: u32,
    values: &[impl FieldValue; 9],
    genotypes: &Genotypes,
) -> Option<CallAnnotation> {
    let called_count = genotypes.get_called_count(column as usize);
    let is_haploid = called_count == 1 && genotypes.half_called_columns.binary_search(&column).is_err();
    let is_low = called_count > 0 && check_depth_and_quality(values, is_haploid).contains(&Some(false));
    is_low.then_some(CallAnnotation { column, quality: CallQuality::Low, phased_alleles: None, phase_set: None })
}

fn annotate_carrier(column: u32, values: &[impl FieldValue; 9], trusts_phase: bool) -> Option<CallAnnotation> {
    let [genotype, _, depth, _, allele_depths, local_genotype, local_depths, local_alleles, phase_set] = values;
    let is_local = genotype.is_missing();
    let (alleles, is_phased) = if is_local { local_genotype } else { genotype }.parse_genotype();
    let find_allele_depth = |allele: u16| {
        let find_local_index = || {
            let indexes = (1..).map_while(|index| Some((index, local_alleles.get_number(index - 1)?)));
            indexes.into_iter().find(|entry| entry.1 == f64::from(allele)).map(|entry| entry.0)
        };
        match is_local {
            true => local_depths.get_number(allele.into()),
            false => allele_depths.get_number(allele.into()).or_else(|| local_depths.get_number(find_local_index()?)),
        }
    };
    let mut checks = SmallVec::<[_; 4]>::from_slice(&check_depth_and_quality(values, alleles.len() == 1));
    let called_alleles = || alleles.iter().flatten().copied();
    let is_heterozygous = called_alleles().min() != called_alleles().max();
    for allele in called_alleles().filter(|&allele| is_heterozygous && allele > 0) {
        let depths = find_allele_depth(allele).zip(depth.get_number(0));
        checks.push(depths.map(|(allele_depth, depth)| allele_depth * MAX_DEPTH_PER_ALLELE_READ >= depth));
    }
    let judge_check = |check| match check {
        Some(false) => CallQuality::Low,
        None => CallQuality::Unknown,
        Some(true) => CallQuality::High,
    };
    let quality = checks.into_iter().map(judge_check).min()?;
    let number = phase_set.get_number(0).map(|number| number as u32);
    let is_trusted = if phase_set.is_missing() { trusts_phase } else { number.is_some() };
    let phased_alleles = match *alleles {
        [Some(first), Some(second)] if first != second && is_phased && is_trusted && !is_local => Some([first, second]),
        _ => None,
    };
    let annotation = CallAnnotation { column, quality, phased_alleles, phase_set: number };
    (quality != CallQuality::Unknown || phased_alleles.is_some()).then_some(annotation)
}
