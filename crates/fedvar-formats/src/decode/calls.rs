//! The calls that GT alone does not give: local alleles and copy numbers.

use std::collections::{BTreeMap, BTreeSet};

use fedvar_evaluate::LineFact;
use fedvar_genome::normalize::get_symbolic_id;
use fedvar_genome::variant::{Variant, VariantAttributes};
use fedvar_genome::variant_type::VariantClass;
use fedvar_protocol::file::FieldKey;

use super::fields::SampleFields;
use crate::genotypes::{Carrier, Dosage, GenotypeError, Genotypes};

/// Scans GT, or else LGT with LAA (VCF 4.5, section 1.6.2) or LA, and returns whether the record has either.
#[inline]
pub(super) fn scan_calls(samples: &impl SampleFields, genotypes: &mut Genotypes) -> Result<bool, GenotypeError> {
    Ok(samples.scan_genotypes(FieldKey::Genotype, genotypes)? || scan_local_calls(samples, genotypes)?)
}

#[inline(never)]
fn scan_local_calls(samples: &impl SampleFields, genotypes: &mut Genotypes) -> Result<bool, GenotypeError> {
    if !samples.has_key(FieldKey::LocalGenotype) || !samples.scan_genotypes(FieldKey::LocalGenotype, genotypes)? {
        return Ok(false);
    }
    let keys = [(FieldKey::LocalAlleles, 1), (FieldKey::LocalAllelesWithReference, 0)];
    let Some((key, first_index)) = keys.into_iter().find(|&(key, _)| samples.has_key(key)) else {
        // Without a list, only reference calls have a known meaning.
        return Ok(genotypes.map_alleles(|_, _| None).is_ok());
    };
    let mut alleles = Vec::new();
    samples.for_each_number(key, |column, index, allele| {
        alleles.push(((column as u32, index + first_index), allele as u16));
    });
    let find_allele = |column, local_allele: u16| {
        let index = alleles.binary_search_by_key(&(column, local_allele.into()), |entry| entry.0).ok()?;
        Some(alleles[index].1)
    };
    genotypes.map_alleles(find_allele).map(|()| true)
}

/// An ALT that stands for a loss, a gain or both.
pub(super) struct CopyNumberAllele {
    variant: Variant,
    is_loss: bool,
    is_gain: bool,
    /// The number in `<CN2>`.
    copy_count: Option<u32>,
}

impl CopyNumberAllele {
    /// Returns `None` if `variant` is no change of copy number.
    pub fn new(variant: &Variant, attributes: VariantAttributes) -> Option<Self> {
        let copy_count = get_symbolic_id(&variant.alternate).and_then(|id| id.strip_prefix("CN")?.parse().ok());
        let (is_loss, is_gain) = match VariantClass::from_variant(variant, attributes) {
            VariantClass::SymbolicDeletion => (true, false),
            VariantClass::Duplication => (false, true),
            VariantClass::CopyNumber => copy_count.map_or((true, true), |count| (count < 2, count >= 2)),
            _ => return None,
        };
        Some(Self { variant: variant.clone(), is_loss, is_gain, copy_count })
    }

    /// The CN of `<CNV:TR>` is a ratio of lengths, and says nothing about the ploidy.
    pub fn is_tandem_repeat(&self) -> bool {
        get_symbolic_id(&self.variant.alternate).is_some_and(fedvar_genome::variant_type::is_tandem_repeat)
    }
}

/// Returns the variants among `alleles` that can explain `copy_number`.
fn list_candidates(alleles: &[CopyNumberAllele], copy_number: u8, is_autosome: bool) -> BTreeSet<&Variant> {
    let candidates =
        alleles.iter().filter(|allele| copy_number < 2 && allele.is_loss || copy_number > 2 && allele.is_gain);
    // REF is `<CN1>` where `<CNn>` counts one haplotype, and `<CN2>` where it counts both. Without either ALT, both
    // conventions are possible.
    let has_allele = |count| alleles.iter().any(|allele| allele.copy_count == Some(count));
    let (haplotype_count, total_count) = (u32::from(copy_number.saturating_sub(1)), u32::from(copy_number));
    let copy_counts = match (has_allele(1), has_allele(2)) {
        (true, _) => total_count..=total_count,
        (false, true) => haplotype_count..=haplotype_count,
        (false, false) => haplotype_count..=total_count,
    };
    let is_exact = |allele: &CopyNumberAllele| allele.copy_count.is_some_and(|count| copy_counts.contains(&count));
    let has_exact_candidate = is_autosome && candidates.clone().any(is_exact);
    let best_candidates = candidates.filter(|allele| !has_exact_candidate || is_exact(allele));
    best_candidates.map(|allele| &allele.variant).collect()
}

pub(super) struct CopyNumbers {
    /// The columns of one record that have FORMAT/CN and no called allele, each with that number.
    uncalled: Vec<(u32, u8)>,
    /// The same for those with a haploid call.
    haploid: Vec<(u32, u8)>,
}

impl CopyNumbers {
    pub fn read(samples: &impl SampleFields, genotypes: &Genotypes) -> Self {
        let (mut uncalled, mut haploid) = (Vec::new(), Vec::new());
        samples.for_each_number(FieldKey::CopyNumber, |column, index, number| {
            match genotypes.get_called_count(column) {
                _ if index > 0 || number.round() < 0.0 || number.is_nan() => {}
                0 => uncalled.push((column as u32, number.round() as u8)),
                1 => haploid.push((column as u32, number.round() as u8)),
                _ => {}
            }
        });
        genotypes.retain_haploid_calls(&mut haploid);
        Self { uncalled, haploid }
    }

    /// GATK's gCNV writes one allele for both copies of an autosome. Such a call is homozygous only with CN 0.
    pub fn widen_haploid_calls(&self, genotypes: &mut Genotypes) {
        genotypes.widen_haploid_calls(self.haploid.iter().map(|&(column, copy_number)| (column, copy_number == 0)));
    }

    /// XHMM writes one allele for both copies of an autosome too, and no CN. Call it after [`Self::widen_haploid_calls`].
    pub fn mark_remaining_haploid_calls(genotypes: &mut Genotypes) {
        let columns = genotypes.list_haploid_carriers();
        genotypes.ploidy_facts.extend(columns.into_iter().map(|column| (column, LineFact::UnknownZygosity)));
    }

    /// On X, widens only the calls whose CN suggests two chromosomes. A male's are usually CN 1 for REF, and 0 or 2 for
    /// an ALT. A carrier keeps a fact by which a known sex corrects that choice.
    pub fn widen_calls_on_x(&self, genotypes: &mut Genotypes) {
        if self.haploid.is_empty() {
            return;
        }
        let (mut carriers, mut widened_columns) =
            (vec![0; genotypes.count_samples().div_ceil(64) as usize], Vec::new());
        genotypes.mark_carriers(&mut carriers);
        for &(column, copy_number) in &self.haploid {
            match (carriers[column as usize / 64] >> (column % 64) & 1 == 1, copy_number) {
                (false, 0 | 1) | (true, 2) => {}
                (false, _) => widened_columns.push(column),
                (true, 0) => genotypes.ploidy_facts.push((column, LineFact::NoCopies)),
                (true, _) => {
                    widened_columns.push(column);
                    genotypes.ploidy_facts.push((column, LineFact::WidenedCarrier));
                }
            }
        }
        genotypes.widen_haploid_calls(widened_columns.into_iter().map(|column| (column, false)));
    }

    pub fn count_samples(&self) -> usize {
        self.uncalled.len()
    }

    pub fn is_empty(&self) -> bool {
        self.uncalled.is_empty()
    }

    /// Calls the samples with CN 2 as reference, for a block.
    pub fn call_neutral_samples(&self, is_autosome: bool, genotypes: &mut Genotypes) {
        for &(column, copy_number) in &self.uncalled {
            if copy_number == 2 && is_autosome {
                genotypes.set_reference_call(column as usize);
            }
        }
    }

    /// Calls the samples for a record with `alleles`. `selected` has each kept variant with its allele index.
    pub fn call_alleles<'a>(
        &self,
        (is_autosome, is_x): (bool, bool),
        alleles: &[CopyNumberAllele],
        selected: impl Iterator<Item = (&'a Variant, u16)> + Clone,
        genotypes: &mut Genotypes,
    ) {
        let mut candidates_by_number = BTreeMap::new();
        // A line on which nobody is called prevents "absent" by itself.
        let is_called_on_x = is_x && genotypes.has_called_allele();
        let is_tandem = |variant: &Variant| get_symbolic_id(&variant.alternate) == Some("DUP:TANDEM");
        let tandem_alleles = Vec::from_iter(selected.clone().filter(|entry| is_tandem(entry.0)).map(|entry| entry.1));
        // SVIM's CN is the copies on the duplicated haplotype. A line of total copy numbers has another one than 2.
        let may_count_haplotypes = !tandem_alleles.is_empty() && self.uncalled.iter().all(|entry| entry.1 == 2);
        for &(column, copy_number) in &self.uncalled {
            if may_count_haplotypes {
                genotypes.possible_evidence.extend(tandem_alleles.iter().map(|&allele| (allele, column)));
                continue;
            }
            let (is_ambiguous, selected_candidates) = &*candidates_by_number.entry(copy_number).or_insert_with(|| {
                let candidates = list_candidates(alleles, copy_number, is_autosome);
                let entries = selected.clone().filter(|(variant, _)| candidates.contains(variant));
                (candidates.len() > 1, Vec::from_iter(entries.map(|(_, allele)| allele)))
            });
            if is_autosome && !is_ambiguous {
                genotypes.set_reference_call(column as usize);
                let dosage =
                    Dosage { copy_count: if copy_number == 0 { 2 } else { 1 }, is_exclusive: copy_number == 0 };
                genotypes.carriers.extend(selected_candidates.iter().map(|&allele| Carrier { column, allele, dosage }));
                // Both chromosomes can have gained a copy.
                genotypes.ploidy_facts.extend((copy_number > 3).then_some((column, LineFact::UnknownZygosity)));
            } else if is_autosome || copy_number != 1 {
                // Outside the autosomes, the normal copy number depends on the person's sex, which is unknown.
                genotypes.evidence.extend(selected_candidates.iter().map(|&allele| (allele, column)));
            } else if is_called_on_x {
                genotypes.possible_evidence.extend(selected_candidates.iter().map(|&allele| (allele, column)));
            }
        }
    }
}
