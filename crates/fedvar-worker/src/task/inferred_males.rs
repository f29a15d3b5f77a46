//! Infers who is male from the calls, so that no group's only male is isolated although the sheet has no sexes.
//!
//! A file that lists only variants does not show at one variant who else is haploid. A haploid carrier who is not found
//! is still judged with the males. See `journal/bugs/privacy-103-group-of-one-covered-person.md`.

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
const MAX_READ_SIZE: u64 = 16 << 20;
const SAMPLE_COUNT: u64 = 4;

/// Returns the people with a hemizygous call on X, or if there are none, those with a variant on Y.
pub(super) async fn get_inferred_males(
    access: &DatasetAccess,
    query_id: u128,
) -> Result<Arc<InferredMales>, TaskError> {
    if let Some(males) = access.dataset.inferred_males.get() {
        return Ok(males.clone());
    }
    let infer_males = move |access: DatasetAccess| async move {
        let [_, mut people] = read_carriers(&access, "X", query_id).await?;
        let regions = list_regions_on_x(&access.dataset.definition.assembly, &ContigKey::new("X"));
        let mut diploid_intervals = Vec::from_iter(regions.iter().map(|region| region.on_x));
        if people.is_empty() {
            [people, _] = read_carriers(&access, "Y", query_id).await?;
            diploid_intervals = vec![Interval::WHOLE_CONTIG];
        }
        let males = InferredMales { people, diploid_intervals };
        Ok(access.dataset.inferred_males.get_or_init(|| males.into()).clone())
    };
    access.join_load(CacheKey::InferredMales, infer_males).await
}

/// Returns the remaining people with a variant in the sampled intervals of `contig_name`, and the hemizygous ones.
async fn read_carriers(access: &DatasetAccess, contig_name: &str, query_id: u128) -> Result<[SampleSet; 2], TaskError> {
    let (key, mut carriers) = (ContigKey::new(contig_name), <[SampleSet; 2]>::default());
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
    let operations =
        Vec::from_iter(list_samples(contig).map(|interval| Operation::Count(Selection::starting_in(interval))));
    for answer in try_join_all(operations.iter().map(|operation| answer_operation(&context, operation))).await? {
        let TaskAnswer::Region(answer) = answer.value else { unreachable!("a count has a region's answer") };
        let own_carriers = answer.dosages.iter().flat_map(|dosages| dosages.list_carriers());
        carriers.iter_mut().zip(own_carriers).for_each(|(people, own_people)| people.insert_all(&own_people));
    }
    Ok(carriers)
}

/// Yields the middle of each of [`SAMPLE_COUNT`] equal parts of `contig`, which is the same at every worker.
fn list_samples(contig: &DatasetContig) -> impl Iterator<Item = Interval> {
    let max_size = MAX_READ_SIZE.max(SAMPLE_COUNT * contig.point_read_size);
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
        let list_bounds = |compressed_size| {
            let contig = DatasetContig {
                extent: Interval::new(1, 4000),
                compressed_size,
                ..DatasetContig::for_targets(&ContigKey::new("X"))
            };
            Vec::from_iter(list_samples(&contig).map(|interval| (interval.start, interval.end)))
        };
        assert_eq!([0, MAX_READ_SIZE].map(list_bounds), [[(1, 4000)]; 2]);
        assert_eq!(list_bounds(10 * MAX_READ_SIZE), [(451, 550), (1451, 1550), (2451, 2550), (3451, 3550)]);
    }
}
