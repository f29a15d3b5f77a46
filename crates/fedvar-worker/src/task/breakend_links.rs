//! Finds the mates and the junctions in a target that its own read lacks, by reading the record that names each.

use std::collections::BTreeSet;

use fedvar_evaluate::{EvaluationOptions, RelatedVariant, RowKey};
use fedvar_genome::breakend_link::BreakendLink;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::filter::VariantFilter;
use fedvar_genome::interval::Interval;
use fedvar_genome::matching::VariantMatcher;
use fedvar_genome::variant_type::{TypeSet, VariantClass};
use fedvar_protocol::task::{Lookup, Operation, Selection, TaskAnswer, TaskError};
use futures::{StreamExt, TryStreamExt, stream};

use super::context::TaskContext;
use super::execute::Execution;
use super::split::answer_operation;

/// The classes of the records that can name a mate.
const LINKING_CLASSES: [VariantClass; 2] = [VariantClass::Breakend, VariantClass::OtherSymbolic];
const MAX_CONCURRENT_LINK_COUNT: usize = 8;
/// Among more breakends than this, somebody is assumed to carry one.
const MAX_CHECKED_LINK_COUNT: usize = 256;

/// Returns the links whose mate, or whose junction, the filter can keep in `selection`.
pub(super) fn select_links(context: &TaskContext, selection: Selection) -> Vec<(ContigKey, BreakendLink)> {
    let contig = context.get_contig();
    let mut links = contig.breakend_links.find_overlapping(selection.interval);
    links.retain(|(key, link)| {
        if link.is_for_whole_contig() {
            let types = context.options.get_types();
            return types != TypeSet::ALL && types.contains(VariantClass::Breakend.into());
        }
        let junction = link.create_junction().filter(|_| *key == contig.key);
        junction.into_iter().chain([link.create_mate()]).any(|variant| {
            selection.selects(variant.span()) && context.options.may_keep_junction(&contig.key, &variant)
        })
    });
    links
}

impl Execution<'_> {
    /// Adds an unnamed related variant to the result of each structural lookup without a hit that is near a mate.
    pub(super) async fn relate_unpaired_mates(
        &self,
        lookups: &[Lookup],
        answer: &mut TaskAnswer,
    ) -> Result<(), TaskError> {
        let (dataset, key) = (&self.access.dataset, &self.task.contig);
        let (TaskAnswer::Lookup(runs), Some(contig_number)) = (answer, dataset.find_contig_number(key)) else {
            return Ok(());
        };
        let find_links = |(index, lookup): (usize, &Lookup)| {
            let mut links = dataset.contigs[contig_number as usize].breakend_links.find_overlapping(lookup.interval);
            if links.is_empty() {
                return None;
            }
            let types = RowKey::new(&lookup.variant, Default::default()).classify();
            if TypeSet::SMALL.contains(types) {
                return None;
            }
            let matcher = VariantMatcher::new(key, &lookup.variant, lookup.other_reading.as_deref(), None);
            links.retain(|(_, link)| {
                if link.is_for_whole_contig() {
                    return types.overlaps(TypeSet::from_iter(LINKING_CLASSES));
                }
                let mate = link.create_mate();
                matcher.matches(&mate) || matcher.relate(key, &mate, Default::default()).is_some()
            });
            Some((index, links))
        };
        let searches = Vec::from_iter(lookups.iter().enumerate().filter_map(find_links));
        if searches.is_empty() {
            return Ok(());
        }
        let mut results = std::mem::take(runs).into_vec();
        for (index, links) in searches {
            if !results[index].counts.exists() && self.has_carried_link(links).await? {
                let related = RelatedVariant::from_withdrawn_evidence(&lookups[index].variant);
                results[index].details.get_or_insert_default().related_variants.push(related);
            }
        }
        *runs = results.into_iter().collect();
        Ok(())
    }

    /// Returns whether one of the task's people may carry one of `links`.
    pub(super) async fn has_carried_link(&self, links: Vec<(ContigKey, BreakendLink)>) -> Result<bool, TaskError> {
        if links.iter().any(|(_, link)| link.is_for_whole_contig()) {
            return Ok(true);
        }
        let links = links.into_iter().filter(|(_, link)| link.is_passing || !self.task.options.pass_only);
        let mut loci = BTreeSet::from_iter(links.map(|(key, link)| (key, link.position)));
        // Somebody usually carries the first, so it is read alone.
        let Some((key, position)) = loci.pop_first() else { return Ok(false) };
        if loci.len() >= MAX_CHECKED_LINK_COUNT || self.has_breakend(key, position).await? {
            return Ok(true);
        }
        let searches = stream::iter(loci).map(|(key, position)| self.has_breakend(key, position));
        searches.buffered(MAX_CONCURRENT_LINK_COUNT).try_any(std::future::ready).await
    }

    /// Returns whether one of the task's people may carry a breakend at `position` of `contig`.
    async fn has_breakend(&self, contig: ContigKey, position: u64) -> Result<bool, TaskError> {
        let Some(context) = self.open_contig(&contig).await? else { return Ok(false) };
        let filter = VariantFilter {
            variant_types: TypeSet::from_iter(LINKING_CLASSES),
            lengths: 0..=u64::MAX,
            positions: position..=position,
            ends: 0..=u64::MAX,
            reference: None,
            alternate: None,
            overlap: None,
        };
        let pass_only = context.options.pass_only;
        let options = EvaluationOptions { pass_only, filter: Some(filter.into()), ..Default::default() };
        let context = TaskContext { options: options.into(), right_margin: 0, ..context };
        let operation = Operation::Exists(Selection::starting_in(Interval::new(position, position)));
        let TaskAnswer::Region(answer) = Box::pin(answer_operation(&context, &operation)).await?.value else {
            unreachable!("a selection has a region's answer")
        };
        Ok(answer.has_hit() || !answer.genotypes.uncalled_variants.is_empty())
    }
}
