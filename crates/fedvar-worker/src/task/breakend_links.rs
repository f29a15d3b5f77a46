//! Finds the mates and the junctions in a target that its own read lacks, by reading the record that names each.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fedvar_evaluate::{Reason, RegionAnswer, RowCursor, RowKey};
use fedvar_formats::summary::Section;
use fedvar_genome::breakend_link::LINKING_CLASSES;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::matching::VariantMatcher;
use fedvar_genome::normalize::get_symbolic_id;
use fedvar_genome::variant_type::{TypeSet, VariantClass, is_tandem_repeat};
use fedvar_protocol::task::{Lookup, Operation, Selection, TaskAnswer, TaskError};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout_at;

use super::context::TaskContext;
use super::execute::Execution;
use super::split::answer_operation;
use crate::dataset::LinkedRecord;

const JUNCTION_CLASSES: [VariantClass; 3] =
    [VariantClass::SymbolicDeletion, VariantClass::Duplication, VariantClass::Inversion];
const MAX_CONCURRENT_LINK_COUNT: usize = 32;
/// A task checks at most this many positions or intervals of records. Beyond that, somebody is assumed to carry one.
const MAX_CHECK_COUNT: usize = 256;
/// The limits of the reads that join more than [`MAX_CHECK_COUNT`] positions into intervals.
const MAX_JOINED_READ_SIZE: u64 = 2 << 20;
const MAX_JOINED_READ_COUNT: usize = 32;

/// A contig, and an interval in which records start that name mates.
type Check = (ContigKey, Interval);

/// `checks` are sorted, of one contig, and not empty.
fn enclose_checks(checks: &[Check]) -> Check {
    (checks[0].0.clone(), checks[0].1.enclose(checks[checks.len() - 1].1))
}

fn find_links(context: &TaskContext, interval: Interval) -> Vec<LinkedRecord> {
    context.get_contig().breakend_links.find_overlapping(interval)
}

/// The links whose mate, or whose junction, the filter of `context` can keep in `selection`.
pub(super) struct LinkSelection<'a> {
    context: &'a TaskContext,
    selection: Selection,
    keeps_mates: bool,
    junction_types: TypeSet,
}

pub(super) fn select_links(context: &TaskContext, selection: Selection) -> LinkSelection<'_> {
    let types = context.options.get_types();
    let junction_types = types.intersect(TypeSet::from_iter(JUNCTION_CLASSES));
    LinkSelection { context, selection, keeps_mates: types.contains(VariantClass::Breakend.into()), junction_types }
}

impl LinkSelection<'_> {
    pub(super) fn is_empty(&self) -> bool {
        self.list_records(self.context.options.get_types()).is_empty()
    }

    /// Unknown links apply only if `queried_types` are not all types, or every region without a hit would be inconclusive.
    fn list_records(&self, queried_types: TypeSet) -> Vec<LinkedRecord> {
        let Self { context, selection, keeps_mates, junction_types } = *self;
        let (key, mut records) = (&context.get_contig().key, find_links(context, selection.interval));
        records.retain(|LinkedRecord { contig, link, .. }| {
            if !link.has_record() {
                return (queried_types != TypeSet::ALL || !link.is_for_whole_contig())
                    && (keeps_mates || junction_types.overlaps(TypeSet::from_types(link.junction_type.as_slice())));
            }
            let junction = link.create_junction().filter(|_| contig == key);
            let mut variants = junction.into_iter().chain([link.create_mate()]);
            variants
                .any(|variant| selection.selects(variant.span()) && context.options.may_keep_junction(key, &variant))
        });
        records
    }
}

/// Returns false if the file with `file_number` has people, and each is withdrawn or not selected.
fn may_select_file(context: &TaskContext, file_number: u32) -> bool {
    let (dataset, remaining_people) = (&context.access.dataset, context.people.remaining_people.as_ref());
    let file = dataset.get_file(file_number);
    // `remaining_people` lacks the people without a record on the mate's contig.
    let groups = context.groups.as_ref().filter(|groups| remaining_people.is_none_or(|all| !Arc::ptr_eq(groups, all)));
    let is_selected = |column| {
        let person = dataset.files.sample_numberings[&file.sample_list_digest].get_person(column).0;
        dataset.files.withdrawn.binary_search(&person).is_err()
            && groups.is_none_or(|groups| groups.iter().any(|group| group.contains(person)))
    };
    !file.has_people() || (0..file.sample_count).any(is_selected)
}

impl Execution<'_> {
    /// Adds an unnamed related variant to the result of each structural lookup without a hit that is near a mate.
    pub(super) async fn relate_unpaired_mates(
        &self,
        lookups: &[Lookup],
        answer: &mut TaskAnswer,
    ) -> Result<(), TaskError> {
        let (TaskAnswer::Lookup(runs), key) = (answer, &self.task.contig) else { return Ok(()) };
        let classify = |lookup: &Lookup| RowKey::new(&lookup.variant, Default::default()).classify();
        if lookups.iter().all(|lookup| TypeSet::SMALL.contains(classify(lookup))) {
            return Ok(());
        }
        let Some(context) = self.open_contig(key).await? else { return Ok(()) };
        let mut results = std::mem::take(runs).into_vec();
        for (lookup, result) in lookups.iter().zip(&mut results) {
            let types = classify(lookup);
            if result.counts.exists() || TypeSet::SMALL.contains(types) {
                continue;
            }
            let mut links = find_links(&context, lookup.interval);
            let matcher = VariantMatcher::new(key, &lookup.variant, lookup.other_reading.as_deref(), None);
            links.retain(|LinkedRecord { link, .. }| {
                if link.is_for_whole_contig() {
                    return types.overlaps(TypeSet::from_iter(LINKING_CLASSES))
                        && !get_symbolic_id(&lookup.variant.alternate).is_some_and(is_tandem_repeat);
                }
                let mates = [lookup.variant.position, lookup.variant.end].map(|end| link.create_nearest_mate(end));
                mates
                    .iter()
                    .any(|mate| matcher.matches(mate) || matcher.relate(key, mate, Default::default()).is_some())
            });
            if self.has_carried_record(&context, links).await? {
                result.reasons |= Reason::RelatedVariants;
            }
        }
        *runs = results.into_iter().collect();
        Ok(())
    }

    /// Returns whether one of the task's people may carry one of `links`.
    pub(super) async fn has_carried_link(&self, links: LinkSelection<'_>) -> Result<bool, TaskError> {
        self.has_carried_record(links.context, links.list_records(self.task.options.get_types())).await
    }

    async fn has_carried_record(&self, context: &TaskContext, mut links: Vec<LinkedRecord>) -> Result<bool, TaskError> {
        let mut is_selected_by_file = BTreeMap::new();
        let mut is_selected =
            |number| *is_selected_by_file.entry(number).or_insert_with(|| may_select_file(context, number));
        links.retain(|record| {
            (record.link.is_passing || !self.task.options.pass_only) && record.file_number.is_none_or(&mut is_selected)
        });
        if links.iter().any(|record| !record.link.has_record()) {
            return Ok(true);
        }
        let loci = BTreeSet::from_iter(links.into_iter().map(|record| (record.contig, record.link.position)));
        let mut checks =
            Vec::from_iter(loci.into_iter().map(|(key, position)| (key, Interval::new(position, position))));
        if checks.len() > MAX_CHECK_COUNT {
            match timeout_at(self.link_deadline, Box::pin(self.join_checks(&checks))).await.unwrap_or(Ok(None))? {
                Some(joined_checks) => checks = joined_checks,
                None => return Ok(true),
            }
        }
        // Somebody usually carries the first, so it is read alone.
        let mut checks = checks.into_iter();
        let Some(check) = checks.next() else { return Ok(false) };
        if self.has_breakend(check).await? {
            return Ok(true);
        }
        let searches = stream::iter(checks).map(|check| self.has_breakend(check));
        searches.buffered(MAX_CONCURRENT_LINK_COUNT).try_any(std::future::ready).await
    }

    /// Joins the sorted `checks` of single positions, except across a breakend that the task's people carry.
    /// Returns `None` if they carry one of `checks`, or if a limit is exceeded.
    async fn join_checks(&self, checks: &[Check]) -> Result<Option<Vec<Check>>, TaskError> {
        let (dataset, contigs) =
            (&self.access.dataset, Vec::from_iter(checks.chunk_by(|left, right| left.0 == right.0)));
        let summary = if dataset.has_dataset_summary() { Some(self.access.get_summary_head(0).await?) } else { None };
        let (mut read_size, mut read_count) = (0, 0);
        for (key, interval) in contigs.iter().copied().map(enclose_checks) {
            if let Some(contig) = summary.as_ref().and_then(|summary| summary.contigs.get(&key)) {
                read_size += contig.index.sum_sizes(Section::Calls);
                read_count += 1;
            } else if let Some(number) = dataset.find_contig_number(&key) {
                let contig = &dataset.contigs[number as usize];
                read_size += contig.estimate_size(interval);
                read_count += contig.find_parts(interval).len();
            }
            if read_size > MAX_JOINED_READ_SIZE || read_count > MAX_JOINED_READ_COUNT {
                return Ok(None);
            }
        }
        let reads =
            Vec::from_iter(contigs.iter().map(|checks| self.read_breakends(enclose_checks(checks), Operation::Rows)));
        let (answers, mut joined_checks) = (try_join_all(reads).await?, Vec::new());
        for (checks, answer) in contigs.into_iter().zip(answers) {
            let mut carried_positions = BTreeSet::new();
            RowCursor::new(answer.rows).visit_rows_before(u64::MAX, |key, counts| {
                carried_positions.extend(counts.exists().then_some(key.span.start));
            });
            if checks.iter().any(|(_, interval)| carried_positions.contains(&interval.start)) {
                return Ok(None);
            }
            let runs =
                checks.chunk_by(|left, right| carried_positions.range(left.1.start..right.1.start).next().is_none());
            joined_checks.extend(runs.map(enclose_checks));
        }
        Ok((joined_checks.len() <= MAX_CHECK_COUNT).then_some(joined_checks))
    }

    /// Returns whether one of the task's people may carry a breakend of `check`.
    async fn has_breakend(&self, check: Check) -> Result<bool, TaskError> {
        let answer = self.read_breakends(check, Operation::Exists).await?;
        Ok(answer.has_hit() || answer.evidence.has_possible_hit())
    }

    async fn read_breakends(
        &self,
        (key, interval): Check,
        create_operation: fn(Selection) -> Operation,
    ) -> Result<Box<RegionAnswer>, TaskError> {
        let Some(context) = self.open_contig(&key).await? else { return Ok(Box::default()) };
        let context =
            context.replace_filter(TypeSet::from_iter(LINKING_CLASSES), 0..=u64::MAX, interval.start..=interval.end);
        let operation = create_operation(Selection::starting_in(interval));
        let TaskAnswer::Region(answer) = Box::pin(answer_operation(&context, &operation)).await?.value else {
            unreachable!("a selection has a region's answer")
        };
        Ok(answer)
    }
}
