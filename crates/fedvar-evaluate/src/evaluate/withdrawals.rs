//! Subtracts the withdrawn people from the count of a region.

use super::Evaluator;
use crate::answer::RegionAnswer;
use crate::shortcuts::Unsupported;
use crate::strata::Group;

impl Evaluator<'_> {
    /// Returns the withdrawn people, if [`Self::subtract_withdrawn_people`] gives the query's count of a region.
    pub fn select_subtracted_people(&self) -> Result<&Group, Unsupported> {
        Evaluator { groups: None, ..*self }.select_region_totals()?;
        self.select_withdrawn_people()
    }

    /// Returns the count of the remaining people from that of `everybody`. `dosages` has the alleles of each withdrawn
    /// person, in ascending order of number. Returns `None` if the answer needs more than counts: without a remaining
    /// carrier, or with uncounted evidence, which can be a withdrawn person's.
    pub fn subtract_withdrawn_people(&self, everybody: RegionAnswer, dosages: &[u32]) -> Option<Box<RegionAnswer>> {
        let (withdrawn, mut answer) = (self.select_subtracted_people().ok()?, self.create_region_answer());
        let RegionAnswer { evidence, mut groups, mut carrier_counts, .. } = everybody;
        let mut totals = groups.pop().filter(|_| !evidence.counts.has_uncounted_evidence)?;
        let withdrawn_allele_count = dosages.iter().copied().map(u64::from).sum();
        totals.allele_count = totals.allele_count.checked_sub(withdrawn_allele_count).filter(|&count| count > 0)?;
        totals.carriers.remove_all(&withdrawn.people);
        if let Some(carrier_counts) = &mut carrier_counts {
            let mut strata = Vec::with_capacity(dosages.len());
            self.strata.visit_strata_of(&withdrawn.people, |stratum| strata.push(stratum));
            for (stratum, _) in strata.into_iter().zip(dosages).filter(|(_, dosage)| **dosage > 0) {
                let count = carrier_counts.get_mut(stratum as usize)?;
                *count = count.checked_sub(1)?;
            }
        }
        (answer.groups[0], answer.carrier_counts, answer.evidence.counts.has_carrier) = (totals, carrier_counts, true);
        Some(answer)
    }
}
