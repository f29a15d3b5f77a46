//! Infers who is male from the calls, so that no group's only male is isolated although the sheet has no sexes.
//!
//! A file that lists only variants does not show at one variant who else is haploid. A haploid carrier who is not found
//! is still judged with the males. See `journal/bugs/privacy-103-group-of-one-covered-person.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use fedvar_evaluate::{EvaluationOptions, InferredMales, SampleSet};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_protocol::dataset::DatasetContig;
use fedvar_protocol::task::{Operation, Selection, TaskAnswer, TaskError};
use futures::future::try_join_all;

use super::context::TaskContext;
use super::pseudoautosomal::list_regions_on_x;
use super::split::answer_operation;
use crate::cache::CacheKey;
use crate::source::versions::DatasetAccess;

/// A contig with more bytes is sampled.
const MAX_READ_SIZE: u64 = 4 << 20;
/// So is one that takes longer at the site's `max_bytes_per_second`.
const MAX_READ_DURATION_S: u64 = 1;
const SAMPLE_COUNT: u64 = 4;
/// With a mean of so many calls, 95% of the males have one.
const MIN_CALL_COUNT: u32 = 3;
/// The counts of everybody show the calls of fewer males anyway.
const MIN_MALE_COUNT: usize = 3;

/// Returns the people with a hemizygous call on X, or if there are none, those with a variant on Y.
pub(super) async fn get_inferred_males(
    access: &DatasetAccess,
    query_id: u128,
) -> Result<Arc<InferredMales>, TaskError> {
    if let Some(males) = access.dataset.inferred_males.get() {
        return Ok(males.clone());
    }
    let infer_males = move |access: DatasetAccess| async move {
        let carriers = read_carriers(&access, "X", query_id).await?;
        let mut people =
            select_males(carriers.iter().map(|(&person, &[_, hemizygous_count])| (person, hemizygous_count)));
        let regions = list_regions_on_x(&access.dataset.definition.assembly, &ContigKey::new("X"));
        let mut diploid_intervals = Vec::from_iter(regions.iter().map(|region| region.on_x));
        if people.is_empty() {
            let carriers = read_carriers(&access, "Y", query_id).await?;
            people = select_males(carriers.iter().map(|(&person, &[allele_count, _])| (person, allele_count / 2)));
            diploid_intervals = vec![Interval::WHOLE_CONTIG];
        }
        let males = InferredMales { people, diploid_intervals };
        Ok(access.dataset.inferred_males.get_or_init(|| males.into()).clone())
    };
    access.join_load(CacheKey::InferredMales, infer_males).await
}

/// Returns the people with a call, if so many have enough that most males must be among them. Otherwise the few who are
/// found would seem to be the only ones, and their single finding would be withheld.
fn select_males(call_counts: impl Iterator<Item = (u32, u32)>) -> SampleSet {
    let call_counts = Vec::from_iter(call_counts.filter(|&(_, count)| count > 0));
    let typical_count = call_counts.iter().filter(|&&(_, count)| count >= MIN_CALL_COUNT).count();
    let is_reliable = typical_count >= MIN_MALE_COUNT && 2 * typical_count >= call_counts.len();
    call_counts.into_iter().map(|(person, _)| person).take_while(|_| is_reliable).collect()
}

/// Returns [`fedvar_evaluate::RegionDosages::iter_carriers`] for the sampled intervals of `contig_name`.
async fn read_carriers(
    access: &DatasetAccess,
    contig_name: &str,
    query_id: u128,
) -> Result<BTreeMap<u32, [u32; 2]>, TaskError> {
    let (key, mut carriers) = (ContigKey::new(contig_name), BTreeMap::<_, [u32; 2]>::new());
    let Some(contig_number) = access.dataset.find_contig_number(&key) else { return Ok(carriers) };
    let (contig, people) = (&access.dataset.definition.contigs[&key], access.get_people(contig_number).await?);
    let context = TaskContext {
        access: access.clone(),
        query_id,
        contig_number,
        right_margin: contig.right_margin,
        groups: people.remaining_people.clone(),
        people,
        options: EvaluationOptions { min_dosage: 2, is_count_only: true, ..EvaluationOptions::default() }.into(),
        usage: Arc::default(),
        counted_selection: None,
    };
    let operations = Vec::from_iter(
        list_samples(contig, access.site.site.max_bytes_per_second)
            .map(|interval| Operation::Count(Selection::starting_in(interval))),
    );
    for answer in try_join_all(operations.iter().map(|operation| answer_operation(&context, operation))).await? {
        let TaskAnswer::Region(answer) = answer.value else { unreachable!("a count has a region's answer") };
        for (person, counts) in answer.dosages.iter().flat_map(|dosages| dosages.iter_carriers()) {
            carriers.entry(person).or_default().iter_mut().zip(counts).for_each(|(total, count)| *total += count);
        }
    }
    Ok(carriers)
}

/// Yields the middle of each of [`SAMPLE_COUNT`] equal parts of `contig`, which is the same at every worker.
fn list_samples(contig: &DatasetContig, max_bytes_per_second: Option<u64>) -> impl Iterator<Item = Interval> {
    let max_size =
        max_bytes_per_second.map_or(MAX_READ_SIZE, |rate| MAX_READ_SIZE.min(rate.saturating_mul(MAX_READ_DURATION_S)));
    let max_size = max_size.max(SAMPLE_COUNT * contig.point_read_size);
    let count = if contig.compressed_size <= max_size { 1 } else { SAMPLE_COUNT.min(contig.extent.base_count()) };
    let part_length = contig.extent.base_count() / count;
    let fraction = (max_size as f64 / contig.compressed_size as f64).min(1.0);
    let length = ((part_length as f64 * fraction) as u64).max(1);
    let first_start = contig.extent.start + (part_length - length) / 2;
    (0..count)
        .map(move |index| first_start + index * part_length)
        .map(move |start| Interval::new(start, start + length - 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_contig_is_read_whole_and_a_large_one_in_samples() {
        let list_bounds = |compressed_size, rate| {
            let contig = DatasetContig {
                extent: Interval::new(1, 4000),
                compressed_size,
                ..DatasetContig::for_targets(&ContigKey::new("X"))
            };
            Vec::from_iter(list_samples(&contig, rate).map(|interval| (interval.start, interval.end)))
        };
        assert_eq!([0, MAX_READ_SIZE].map(|size| list_bounds(size, None)), [[(1, 4000)]; 2]);
        for (size, rate) in [(10 * MAX_READ_SIZE, None), (10_000, Some(1000))] {
            assert_eq!(list_bounds(size, rate), [(451, 550), (1451, 1550), (2451, 2550), (3451, 3550)]);
        }
    }
}
