//! The calls that GT alone does not give: local alleles and copy numbers.

use fedvar_genome::normalize::get_symbolic_id;
use fedvar_genome::variant_type::VariantClass;
use fedvar_protocol::file::FieldKey;

use super::fields::SampleFields;
use crate::genotypes::{Carrier, Dosage, GenotypeError, Genotypes};
use crate::records::RecordAllele;

/// Scans GT, or else LGT with LAA (VCF 4.5, section 1.6.2), and returns whether the record has either.
#[inline]
pub(super) fn scan_calls(samples: &impl SampleFields, genotypes: &mut Genotypes) -> Result<bool, GenotypeError> {
    Ok(samples.scan_genotypes(FieldKey::Genotype, genotypes)? || scan_local_calls(samples, genotypes)?)
}

#[inline(never)]
fn scan_local_calls(samples: &impl SampleFields, genotypes: &mut Genotypes) -> Result<bool, GenotypeError> {
    if !samples.has_key(FieldKey::LocalGenotype) || !samples.scan_genotypes(FieldKey::LocalGenotype, genotypes)? {
        return Ok(false);
    }
    if !samples.has_key(FieldKey::LocalAlleles) {
        // Without LAA, only reference calls have a known meaning.
        return Ok(genotypes.map_alleles(|_, _| None).is_ok());
    }
    let mut alleles = Vec::new();
    samples.for_each_number(FieldKey::LocalAlleles, |column, index, allele| {
        alleles.push(((column as u32, index + 1), allele as u16));
    });
    let find_allele = |column, local_allele: u16| {
        let index = alleles.binary_search_by_key(&(column, local_allele.into()), |entry| entry.0).ok()?;
        Some(alleles[index].1)
    };
    genotypes.map_alleles(find_allele).map(|()| true)
}

/// Returns whether `allele` stands for a loss, and whether for a gain.
fn get_directions(allele: &RecordAllele) -> (bool, bool) {
    let parse_copy_count = || get_symbolic_id(&allele.variant.alternate)?.strip_prefix("CN")?.parse::<u32>().ok();
    match VariantClass::from_variant(&allele.variant, allele.attributes) {
        VariantClass::SymbolicDeletion => (true, false),
        VariantClass::Duplication => (false, true),
        VariantClass::CopyNumber => parse_copy_count().map_or((true, true), |count| (count < 2, count >= 2)),
        _ => (false, false),
    }
}

/// The samples of one record that have FORMAT/CN and no called allele.
pub(super) struct CopyNumbers(Vec<(u32, u8)>);

impl CopyNumbers {
    pub fn read(samples: &impl SampleFields, genotypes: &Genotypes) -> Self {
        let mut copy_numbers = Vec::new();
        samples.for_each_number(FieldKey::CopyNumber, |column, index, number| {
            if index == 0 && number.round() >= 0.0 && genotypes.get_called_count(column) == 0 {
                copy_numbers.push((column as u32, number.round() as u8));
            }
        });
        Self(copy_numbers)
    }

    pub fn count_samples(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Calls the samples with CN 2 as reference, for a block.
    pub fn call_neutral_samples(&self, is_autosome: bool, genotypes: &mut Genotypes) {
        for &(column, copy_number) in &self.0 {
            if copy_number == 2 && is_autosome {
                genotypes.set_reference_call(column as usize);
            }
        }
    }

    /// Calls the samples for `allele`, which has `allele_index`, and returns the columns with uncounted evidence.
    /// Returns `None` if the allele is no change of copy number.
    pub fn call_allele(
        &self,
        is_autosome: bool,
        allele: &RecordAllele,
        allele_index: u16,
        genotypes: &mut Genotypes,
    ) -> Option<Vec<u32>> {
        let (is_loss, is_gain) = Some(get_directions(allele)).filter(|&directions| directions != (false, false))?;
        let mut evidence_columns = Vec::new();
        for &(column, copy_number) in &self.0 {
            let copy_count = match copy_number {
                0 | 1 if is_loss => 2 - copy_number,
                3.. if is_gain => 1,
                _ => 0,
            };
            if is_autosome {
                genotypes.set_reference_call(column as usize);
                let dosage = Dosage { copy_count, is_exclusive: copy_count == 2 };
                genotypes.carriers.extend((copy_count > 0).then_some(Carrier { column, allele: allele_index, dosage }));
            } else if copy_count > 0 && copy_number != 1 {
                // The normal copy number depends on the person's sex, which is unknown.
                evidence_columns.push(column);
            }
        }
        Some(evidence_columns)
    }
}
