//! Bounds the file contigs, which are the pairs of a file and a contig on which it has a record.
//!
//! Each takes about 300 bytes in the catalog, and 3 KiB during its dataset's registration.

use std::sync::Arc;

use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::dataset::{Dataset, DatasetFiles};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

use crate::error::{ApiError, ApiResult};

const MAX_DATASET_COUNT: usize = 1_000_000;
const MAX_SITE_COUNT: usize = 2_000_000;
const MAX_CATALOG_COUNT: usize = 8_000_000;
/// A validation with at most this many file contigs never waits for memory.
const MAX_UNRESERVED_COUNT: usize = 20_000;
/// The number of files from which a refusal can be extrapolated.
pub const MIN_SAMPLED_FILE_COUNT: usize = 64;

fn count_file_contigs(files: &DatasetFiles) -> usize {
    files.files.iter().map(|file| file.contigs.len()).sum()
}

/// The most file contigs that one registration can have.
#[derive(Clone, Copy)]
pub struct FileContigLimit {
    max_count: usize,
    /// What has the limit, and its value.
    scope: (&'static str, usize),
}

impl FileContigLimit {
    /// A dataset can always keep its size, so that a withdrawal is never refused.
    pub fn new(catalog: &Catalog, dataset: &Dataset) -> Self {
        let (mut previous_count, mut site_count, mut catalog_count) = (0, 0, 0);
        for (other, files) in catalog.datasets.values().zip(catalog.dataset_files.values()) {
            let count = count_file_contigs(files);
            if other.id == dataset.id {
                previous_count = count;
            } else {
                catalog_count += count;
                site_count += if other.site == dataset.site { count } else { 0 };
            }
        }
        let limits = [
            (0, ("a dataset", MAX_DATASET_COUNT)),
            (site_count, ("a site", MAX_SITE_COUNT)),
            (catalog_count, ("the catalog", MAX_CATALOG_COUNT)),
        ];
        let limits = limits.map(|(used_count, scope)| (scope.1.saturating_sub(used_count), scope));
        let (free_count, scope) = limits.into_iter().min().expect("there are three limits");
        Self { max_count: free_count.max(previous_count), scope }
    }

    fn check_count(self, count: usize) -> ApiResult<()> {
        let Self { max_count, scope: (subject, limit) } = self;
        if count <= max_count {
            return Ok(());
        }
        Err(ApiError::too_large(format!(
            "the files have about {count} or more contigs with records in all, and there is room for {max_count}, \
             because the limit for {subject} is {limit}; run `fedvar summarize --manifest`, and register its summary"
        )))
    }

    pub fn check_files(self, files: &DatasetFiles) -> ApiResult<()> {
        self.check_count(count_file_contigs(files))
    }

    /// Fails as soon as `sample` shows that all `file_count` files exceed the limit.
    pub fn check_sample(self, sample: FileContigSample, file_count: usize) -> ApiResult<()> {
        let is_conclusive = sample.random_file_count >= MIN_SAMPLED_FILE_COUNT;
        self.check_count(
            self.estimate_excess(sample, file_count).filter(|_| is_conclusive).unwrap_or(sample.total_count),
        )
    }

    /// Returns a low estimate of the file contigs of all `file_count` files, if it is far above the limit.
    pub fn estimate_excess(self, sample: FileContigSample, file_count: usize) -> Option<usize> {
        let estimated_count = sample.total_count + sample.min_count.unwrap_or(0) * (file_count - sample.file_count);
        // The estimate is a quarter too high only if the sample has missed a fifth of the files.
        (estimated_count > self.max_count + self.max_count / 4).then_some(estimated_count)
    }
}

/// The contigs of the files that are inspected so far.
#[derive(Clone, Copy, Default)]
pub struct FileContigSample {
    file_count: usize,
    /// The files among them that were selected at random. The order of completion is not random.
    random_file_count: usize,
    total_count: usize,
    min_count: Option<usize>,
}

impl FileContigSample {
    pub fn add_file(&mut self, contig_count: usize, is_random: bool) {
        self.random_file_count += usize::from(is_random);
        self.file_count += 1;
        self.total_count += contig_count;
        self.min_count = Some(self.min_count.map_or(contig_count, |count| count.min(contig_count)));
    }

    /// Extrapolates the file contigs of all `file_count` files.
    pub fn estimate_count(self, file_count: usize) -> usize {
        self.total_count * file_count / self.file_count.max(1)
    }
}

/// The memory of a coordinator's validations, in file contigs.
pub struct FileContigBudget(Arc<Semaphore>);

impl Default for FileContigBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_DATASET_COUNT)))
    }
}

/// One validation's part of a [`FileContigBudget`].
pub struct FileContigReservation {
    semaphore: Arc<Semaphore>,
    permit: Mutex<Option<OwnedSemaphorePermit>>,
}

impl FileContigReservation {
    pub fn new(budget: &FileContigBudget) -> Self {
        Self { semaphore: budget.0.clone(), permit: Mutex::default() }
    }

    /// Returns whether this has `count` file contigs, or could take them at once.
    pub fn try_reserve(&self, count: usize) -> bool {
        self.permit.try_lock().is_ok_and(|mut permit| self.try_grow(&mut permit, count))
    }

    /// Waits until this has `count` file contigs. It holds none meanwhile, so two validations cannot deadlock.
    pub async fn reserve(&self, count: usize) {
        let mut permit = self.permit.lock().await;
        if !self.try_grow(&mut permit, count) {
            *permit = None;
            *permit = self.semaphore.clone().acquire_many_owned(count.min(MAX_DATASET_COUNT) as u32).await.ok();
        }
    }

    fn try_grow(&self, permit: &mut Option<OwnedSemaphorePermit>, count: usize) -> bool {
        let held_count = permit.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        let count = count.min(MAX_DATASET_COUNT);
        if count <= held_count + MAX_UNRESERVED_COUNT {
            return true;
        }
        let Ok(mut added) = self.semaphore.clone().try_acquire_many_owned((count - held_count) as u32) else {
            return false;
        };
        permit.take().into_iter().for_each(|held| added.merge(held));
        *permit = Some(added);
        true
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn large_validations_take_turns_and_a_small_one_never_waits() {
        let budget = FileContigBudget::default();
        let [first, second, small] = [(); 3].map(|()| FileContigReservation::new(&budget));
        assert!(first.try_reserve(500_000) && second.try_reserve(400_000) && !second.try_reserve(700_000));
        let mut second_wait = second.reserve(700_000).boxed();
        assert!((&mut second_wait).now_or_never().is_none() && small.try_reserve(10_000));
        // Both need more than is free, so the first one yields.
        let mut first_wait = first.reserve(5_000_000).boxed();
        assert!((&mut first_wait).now_or_never().is_none() && second_wait.now_or_never().is_some());
        drop(second);
        assert!(first_wait.now_or_never().is_some());
    }

    #[test]
    fn one_small_file_in_the_sample_prevents_an_extrapolated_refusal() {
        let limit = FileContigLimit::new(&Catalog::default(), &Dataset::default());
        let mut sample = FileContigSample::default();
        (0..MIN_SAMPLED_FILE_COUNT).for_each(|_| sample.add_file(3366, false));
        assert!(limit.check_sample(sample, 400).is_ok());
        (0..MIN_SAMPLED_FILE_COUNT).for_each(|_| sample.add_file(3366, true));
        assert!(limit.check_sample(sample, 297).is_ok() && limit.check_sample(sample, 400).is_err());
        sample.add_file(25, false);
        assert!(limit.check_sample(sample, 400).is_ok());
    }
}
