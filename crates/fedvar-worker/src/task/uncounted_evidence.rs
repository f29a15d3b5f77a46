//! Removes the evidence without genotypes from an answer, where it can be that of a withdrawn person.

use fedvar_evaluate::{Reason, RowBatch, VariantCounts};
use fedvar_protocol::task::{LookupResult, TaskAnswer};

/// The dataset must be unverified, so that no removed hit or reason becomes "absent". A reason does not tell which
/// record gave it, so all are removed but that of withheld calls, which have genotypes.
pub(super) fn remove_uncounted_evidence(answer: &mut TaskAnswer) {
    match answer {
        TaskAnswer::Lookup(runs) => {
            let mut results = std::mem::take(runs).into_vec();
            results.iter_mut().for_each(remove_from_lookup);
            *runs = results.into_iter().collect();
        }
        TaskAnswer::Region(region) => {
            region.evidence.counts.has_uncounted_evidence = false;
            region.evidence.reasons &= Reason::WithheldCalls;
            region.possible_intervals.retain(|&(_, carrier_count)| carrier_count > 0);
            let mut rows = RowBatch::default();
            for (key, counts) in region.rows.iter().filter(|(_, counts)| !has_only_uncounted_evidence(counts)) {
                rows.push_row(&key, VariantCounts { uncounted_evidence_count: 0, ..counts });
            }
            region.rows = rows;
        }
    }
}

fn has_only_uncounted_evidence(counts: &VariantCounts) -> bool {
    counts.carrier_count == 0 && counts.has_uncounted_evidence()
}

fn remove_from_lookup(result: &mut LookupResult) {
    result.counts.uncounted_evidence_count = 0;
    result.reasons &= Reason::WithheldCalls;
    // These hashes do not show which of the variants have a carrier.
    result.overlapping_variants.clear();
    let Some(details) = &mut result.details else { return };
    details.is_excluded = false;
    details.related_variants.retain(|related| related.carrier_count > 0);
    details.rows.retain(|(_, counts)| !has_only_uncounted_evidence(counts));
    for counts in details.rows.iter_mut().map(|(_, counts)| counts).chain(&mut details.group_counts) {
        counts.uncounted_evidence_count = 0;
    }
}
