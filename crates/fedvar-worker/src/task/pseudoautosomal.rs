//! Counts a symbolic allele that starts in a pseudoautosomal region of Y and ends after it.
//!
//! Its row is on Y, but a query of its position, or of a region there, moves to X.

use std::sync::Arc;

use fedvar_evaluate::{EvaluationOptions, Reason};
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::filter::VariantFilter;
use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_genome::variant::Variant;
use fedvar_protocol::task::{Lookup, LookupResult, Operation, RegionAnswer, Selection, TaskAnswer, TaskError};

use super::context::TaskContext;
use super::split::answer_operation;

/// Returns the pseudoautosomal regions of `contig`, if that is X.
pub(super) fn list_regions_on_x(assembly_name: &str, contig: &ContigKey) -> Vec<PseudoautosomalRegion> {
    let assembly = (contig.as_str() == "X").then(|| HumanAssembly::from_name(assembly_name)).flatten();
    assembly.into_iter().flat_map(PseudoautosomalRegion::list_regions).collect()
}

/// Gives `answer`, which is that of `interval` on X, uncounted evidence if such an allele is carried there. The contig of
/// `context` is Y, whose people have other strata.
pub(super) async fn add_crossing_evidence(
    context: &TaskContext,
    region: PseudoautosomalRegion,
    interval: Interval,
    answer: &mut RegionAnswer,
) -> Result<(), TaskError> {
    let &EvaluationOptions { pass_only, calls, min_dosage, ref filter, is_count_only, .. } = &*context.options;
    // Conditions have the coordinates of X, so under any the allele is no certain hit. Its uncalled row on X keeps a miss open.
    if is_count_only
        || context.options.counts_crossing_alleles
        || !answer.has_hit() && (filter.is_some() || min_dosage > 1)
    {
        return Ok(());
    }
    let Some(interval) = region.move_to_y(interval).filter(|part| part.overlaps(context.get_contig().shards.extent))
    else {
        return Ok(());
    };
    let remove_coordinates = |filter: &VariantFilter| VariantFilter {
        positions: 0..=MAX_POSITION,
        ends: 0..=MAX_POSITION,
        region_start: 0,
        overlap: None,
        ..filter.clone()
    };
    let options = EvaluationOptions {
        pass_only,
        calls,
        filter: filter.as_deref().map(|filter| remove_coordinates(filter).into()),
        min_end: region.on_y.end + 1,
        skips_witnesses: true,
        ..EvaluationOptions::default()
    };
    let context = TaskContext { options: Arc::new(options), ..context.clone() };
    let y_answer = answer_operation(&context, &Operation::Exists(Selection::overlapping(interval))).await?;
    if matches!(y_answer.value, TaskAnswer::Region(y_answer) if y_answer.has_hit()) {
        answer.evidence.counts.has_uncounted_evidence = true;
        // A hot block has only rows, and leaves a dataset with a reason to the workers.
        answer.evidence.reasons |= Reason::RelatedVariants;
    }
    Ok(())
}

/// A lookup on X that can match such an allele.
pub(super) struct CrossingSearch<'a> {
    pub lookup_index: usize,
    lookup: &'a Lookup,
    region: PseudoautosomalRegion,
}

impl<'a> CrossingSearch<'a> {
    pub fn list_searches(assembly_name: &str, contig: &ContigKey, lookups: &'a [Lookup]) -> Vec<Self> {
        let regions = list_regions_on_x(assembly_name, contig);
        if regions.is_empty() {
            return Vec::new();
        }
        let create_search = |(lookup_index, lookup): (usize, &'a Lookup)| {
            let base = Interval::new(lookup.variant.position, lookup.variant.position);
            let region = *regions.iter().find(|region| region.on_x.contains(base))?;
            let is_symbolic = classify_allele(&lookup.variant.alternate) == AlleleKind::Symbolic;
            is_symbolic.then_some(Self { lookup_index, lookup, region })
        };
        lookups.iter().enumerate().filter_map(create_search).collect()
    }

    /// Adds the hits on Y, the contig of `context`, to `result`, which is that of X.
    pub async fn add_hits(&self, context: &TaskContext, result: &mut LookupResult) -> Result<(), TaskError> {
        let offset = self.region.on_x.start - self.region.on_y.start;
        let move_to_y = |variant: &Variant| Variant {
            position: variant.position - offset,
            end: variant.end - offset,
            ..variant.clone()
        };
        let (variant, other_reading) = (move_to_y(&self.lookup.variant), self.lookup.other_reading.as_deref());
        let span = variant.span();
        let lookup = Lookup::new(&context.get_contig().key, variant, other_reading.map(move_to_y), span);
        let options = EvaluationOptions { min_end: self.region.on_y.end + 1, ..(*context.options).clone() };
        let context = TaskContext { options: Arc::new(options), ..context.clone() };
        let answer = answer_operation(&context, &Operation::Lookup(vec![lookup])).await?;
        let TaskAnswer::Lookup(y_results) = answer.value else { unreachable!("a lookup has results") };
        let Some(mut y_result) = y_results.into_vec().pop().filter(|result| result.counts.exists()) else {
            return Ok(());
        };
        // The people of two contigs have different strata, so their counts cannot be merged.
        if result.counts.exists() || context.options.returns_carriers {
            result.counts.uncounted_evidence_count += 1;
            return Ok(());
        }
        let details = y_result.details.get_or_insert_default();
        for (variant, _) in &mut details.rows {
            (variant.position, variant.end) = (variant.position + offset, self.region.on_x.end);
        }
        details.related_variants = result.details.take().map(|details| details.related_variants).unwrap_or_default();
        details.related_variants.retain(|related| related.carrier_count > 0);
        *result = y_result;
        Ok(())
    }
}
