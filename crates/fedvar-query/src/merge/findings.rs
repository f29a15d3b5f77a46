//! Reduces the results of each complete dataset to its findings.

use fedvar_evaluate::{Decision, Reason, Reasons};
use fedvar_protocol::task::LookupResult;

use super::Merger;
use crate::findings::{DatasetFindings, Finding};
use crate::plan::TargetForm;

fn convert_count(count: u64) -> u32 {
    count.try_into().unwrap_or(u32::MAX)
}

impl Merger<'_> {
    pub fn list_findings(&self) -> DatasetFindings {
        // By locus. Several entries can be one variant.
        let mut entry_indexes = vec![Vec::new(); self.plan.target.loci.len()];
        match &self.plan.target.form {
            TargetForm::VariantList(entries) => (0..).zip(entries).for_each(|(entry_index, (_, locus_index))| {
                locus_index.iter().for_each(|&index| entry_indexes[index as usize].push(entry_index));
            }),
            _ => entry_indexes.iter_mut().for_each(|indexes| indexes.push(0)),
        }
        let has_lookups = !matches!(self.plan.target.form, TargetForm::Regions) && self.plan.echo.combine.is_none();
        let list_entries = |dataset_index| {
            let mut findings = match has_lookups {
                true => self.list_lookup_findings(dataset_index, &entry_indexes),
                false => vec![(0, self.build_total_finding(dataset_index))],
            };
            findings.retain(|(_, finding)| *finding != Finding::default());
            (!findings.is_empty()).then(|| (self.plan.datasets[dataset_index].dataset.id.clone(), findings))
        };
        self.list_complete_datasets().filter_map(list_entries).collect()
    }

    /// For regions, and for `combine`.
    fn build_total_finding(&self, dataset_index: usize) -> Finding {
        let (counts, totals) = (self.get_hit_counts(dataset_index), self.get_totals(dataset_index));
        let mut reasons = totals.evidence.reasons & Reason::WithheldCalls;
        if (totals.has_possible_hit || totals.has_unknown_carriers)
            && matches!(self.decide_dataset(dataset_index, false), Some(Decision::Inconclusive(_)))
        {
            // An entry of a list also has that reason if nobody covers it.
            reasons = totals.evidence.reasons - Reason::NoGenotypes;
            let lacks_call =
                reasons.is_empty() || totals.has_unknown_carriers || totals.evidence.witnesses.lacks_call();
            reasons.extend(lacks_call.then_some(Reason::NoGenotypes));
        }
        let adds_counts = self.plan.datasets[dataset_index].adds_counts;
        Finding {
            carrier_count: convert_count(counts.carrier_count),
            possible_count: if adds_counts { convert_count(totals.unknown_value_carrier_count) } else { 0 },
            has_uncounted_hit: counts.has_uncounted_evidence,
            reasons,
        }
    }

    fn list_lookup_findings(&self, dataset_index: usize, entry_indexes: &[Vec<u32>]) -> Vec<(u32, Finding)> {
        let mut findings = Vec::new();
        self.get_totals(dataset_index).visit_lookups(|task_index, offsets, result| {
            let first_index = self.plan.tasks[task_index].work.get_loci().start;
            let loci = first_index + offsets.start..first_index + offsets.end;
            for (locus_index, entry_indexes) in loci.clone().zip(&entry_indexes[loci]) {
                let finding = self.build_lookup_finding(dataset_index, locus_index, result);
                if finding != Finding::default() {
                    findings.extend(entry_indexes.iter().map(|&entry_index| (entry_index, finding)));
                } else if !result.is_listed {
                    // The finding of an unlisted variant is the same for the whole run.
                    break;
                }
            }
        });
        findings.sort_unstable_by_key(|&(entry_index, _)| entry_index);
        findings
    }

    fn build_lookup_finding(&self, dataset_index: usize, locus_index: usize, result: &LookupResult) -> Finding {
        let (planned, details) = (&self.plan.datasets[dataset_index], result.details.as_deref());
        let mut evidence = result.to_evidence(result.is_listed && self.plan.target.loci[locus_index].is_structural());
        // The user's filter has left the variant itself out, whoever carries it.
        if details.is_some_and(|details| details.is_excluded) {
            evidence.reasons = result.reasons;
        }
        let related_variants = details.map_or(&[][..], |details| &details.related_variants);
        evidence.add_reason_if(!related_variants.is_empty(), Reason::RelatedVariants);
        evidence.add_reason_if(evidence.witnesses.lacks_call(), Reason::NoGenotypes);
        let has_hit = evidence.counts.has_hit();
        let mut reasons = if has_hit { Reasons::empty() } else { evidence.reasons };
        if !planned.adds_counts {
            return Finding { has_uncounted_hit: has_hit, reasons, ..Finding::default() };
        }
        // A `count` shows these beside a hit too.
        let shown_variants = if planned.discloses_other_variants() { related_variants } else { &[] };
        reasons |= evidence.reasons & Reason::WithheldCalls;
        reasons.extend(shown_variants.first().map(|_| Reason::RelatedVariants));
        Finding {
            carrier_count: convert_count(evidence.counts.carrier_count),
            possible_count: shown_variants.iter().map(|related| related.carrier_count).sum::<u32>()
                + details.map_or(0, |details| details.unknown_value_carrier_count),
            has_uncounted_hit: evidence.counts.has_uncounted_evidence,
            reasons,
        }
    }
}
