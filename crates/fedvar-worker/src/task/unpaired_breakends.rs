//! Finds the breakends whose mates lie in a target and have no record, by reading the record that names each mate.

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

const MAX_CONCURRENT_LINK_COUNT: usize = 8;
/// Among more breakends than this, somebody is assumed to carry one.
const MAX_CHECKED_LINK_COUNT: usize = 256;

impl Execution<'_> {
    /// Returns whether somebody may carry such a mate, or the junction after it, that the filter can keep in `selection`.
    pub(super) async fn has_unpaired_mate(
        &self,
        context: &TaskContext,
        selection: Selection,
    ) -> Result<bool, TaskError> {
        let contig = context.get_contig();
        let mut links = contig.unpaired_links.find_overlapping(selection.interval);
        links.retain(|(key, link)| {
            let mut variants =
                link.create_junction().filter(|_| *key == contig.key).into_iter().chain([link.create_mate()]);
            variants.any(|variant| {
                selection.selects(variant.span()) && context.options.may_keep_junction(&contig.key, &variant)
            })
        });
        self.has_carried_link(links).await
    }

    /// Adds an unnamed related variant to the result of each structural lookup without a hit that is near such a mate.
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
            let mut links = dataset.contigs[contig_number as usize].unpaired_links.find_overlapping(lookup.interval);
            if links.is_empty() || TypeSet::SMALL.contains(RowKey::new(&lookup.variant, Default::default()).classify())
            {
                return None;
            }
            let matcher = VariantMatcher::new(key, &lookup.variant, lookup.other_reading.as_deref(), None);
            links.retain(|(_, link)| {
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

    async fn has_carried_link(&self, links: Vec<(ContigKey, BreakendLink)>) -> Result<bool, TaskError> {
        let exceeds_limit = links.len() > MAX_CHECKED_LINK_COUNT;
        let searches =
            stream::iter(links).take(MAX_CHECKED_LINK_COUNT).map(|(key, link)| self.has_breakend(key, link.position));
        Ok(searches.buffered(MAX_CONCURRENT_LINK_COUNT).try_any(std::future::ready).await? || exceeds_limit)
    }

    /// Returns whether one of the task's people may carry a breakend at `position` of `contig`.
    async fn has_breakend(&self, contig: ContigKey, position: u64) -> Result<bool, TaskError> {
        let Some(context) = self.open_contig(&contig).await? else { return Ok(false) };
        let filter = VariantFilter {
            variant_types: TypeSet::from_iter([VariantClass::Breakend, VariantClass::OtherSymbolic]),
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
