//! Loads the indexes and summary heads of registered files. They hold no variant, and outlive the TTL.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fedvar_evaluate::Strata;
use fedvar_formats::Index;
use fedvar_formats::summary::{PagedSummary, derive_remaining_strata};
use fedvar_genome::contig::ContigKey;
use fedvar_protocol::Digest;
use fedvar_protocol::file::{PinnedObject, PinnedSummary};
use fedvar_protocol::task::{DataFailure, TaskError, WorkClass};
use futures::TryFutureExt;

use crate::cache::CacheKey;
use crate::cache::single_flight::SingleFlight;
use crate::dataset::footprint::ContigFootprint;
use crate::dataset::people::ContigPeople;
use crate::dataset::{LoadId, LoadedDataset};
use crate::error::{FileError, describe_panic, retry_corruption};
use crate::source::site_access::SiteAccess;
use crate::source::versions::DatasetAccess;

/// Above the compressed size of any index that [`Index::parse`] accepts in practice.
const MAX_INDEX_SIZE: u64 = 128 << 20;
/// The people of further contigs, such as unplaced ones, are derived by their first query.
const MAX_PREPARED_CONTIG_COUNT: usize = 256;

/// The loads of cache entries. The key holds the class, so that a load never waits at a lower priority than its caller's.
pub(crate) type EntryLoads = SingleFlight<(LoadId, CacheKey, WorkClass), Result<Arc<dyn Any + Send + Sync>, TaskError>>;

impl LoadedDataset {
    pub(super) fn get_reference_length(&self, key: &ContigKey) -> Option<u64> {
        Some(self.reference.as_ref()?.get_contig(key)?.base_count())
    }
}

impl DatasetAccess {
    pub async fn get_index(&self, file_number: u32) -> Result<Arc<Index>, TaskError> {
        let load_index = move |access: Self| async move {
            let file = access.dataset.get_file(file_number);
            let (index, _) = read_index(&access.site, &file.index, Some(file.index_digest)).await?;
            Ok(access.store_index(CacheKey::Index { file_number }, index.memory_size(), index))
        };
        match self.find_index(CacheKey::Index { file_number }) {
            Some(index) => Ok(index),
            None => {
                self.join_load(CacheKey::Index { file_number }, load_index)
                    .or_else(|error| self.check_file_after_failure(file_number, error))
                    .await
            }
        }
    }

    /// The summary of a whole dataset has the file number 0.
    pub async fn get_summary_head(&self, file_number: u32) -> Result<Arc<PagedSummary>, TaskError> {
        let load_head = move |access: Self| async move {
            let PinnedSummary { object, head_offset, head_size, head_digest } = access.dataset.get_summary(file_number);
            let (range, size) = (*head_offset..head_offset + head_size, object.version.size);
            let parse = move |bytes: &Bytes| Ok(PagedSummary::parse(bytes, size)?);
            let (head, _) = parse_range(&access.site, object, range, Some(*head_digest), parse).await?;
            Ok(access.store_index(CacheKey::SummaryHead { file_number }, head.memory_size(), head))
        };
        match self.find_index(CacheKey::SummaryHead { file_number }) {
            Some(head) => Ok(head),
            None => {
                self.join_load(CacheKey::SummaryHead { file_number }, load_head)
                    .or_else(|error| self.check_file_after_failure(file_number, error))
                    .await
            }
        }
    }

    /// Caches the head of the dataset's summary, which another worker has sent. Returns false unless it is the pinned one.
    pub async fn store_copied_head(&self, bytes: Bytes) -> bool {
        let PinnedSummary { object, head_digest, .. } = self.dataset.get_summary(0);
        let (size, digest) = (object.version.size, *head_digest);
        let parse = move || (blake3::hash(&bytes) == digest).then(|| PagedSummary::parse(&bytes, size).ok())?;
        let Ok(Some(head)) = tokio::task::spawn_blocking(parse).await else { return false };
        self.store_index(CacheKey::SummaryHead { file_number: 0 }, head.memory_size(), head);
        true
    }

    pub async fn has_long_intervals(&self) -> Result<bool, TaskError> {
        match self.dataset.has_dataset_summary() {
            true => Ok(!self.get_summary_head(0).await?.long_intervals.is_empty()),
            false => Ok(self.dataset.has_interval_links),
        }
    }

    /// Returns the people of a contig, which derive from the files' entries or from the summary's head.
    pub async fn get_people(&self, contig_number: u32) -> Result<Arc<ContigPeople>, TaskError> {
        if let Some(people) = self.dataset.contigs[contig_number as usize].people.get() {
            return Ok(people.clone());
        }
        let summary = if self.dataset.has_dataset_summary() { Some(self.get_summary_head(0).await?) } else { None };
        let key = &self.dataset.contigs[contig_number as usize].key;
        if summary.as_ref().is_some_and(|summary| summary.duplicate_contigs.contains(key)) {
            let cause =
                format!("it has contig {key} both with and without leading zeros; run `fedvar summarize` again");
            return Err(
                DataFailure::InvalidFile { path: self.dataset.get_summary(0).object.path.clone(), cause }.into()
            );
        }
        let remaining_strata = match &summary {
            Some(summary) => Box::pin(self.load_remaining_strata(summary, contig_number)).await?,
            None => None,
        };
        // Those of males and of females.
        let sex_ploidies = match key.as_str() {
            "X" => Some([1, 2]),
            "Y" => Some([1, 0]),
            _ => None,
        };
        let sexes = if sex_ploidies.is_some() { Box::pin(super::sexes::get_sexes(self)).await? } else { None };
        let ploidies = Vec::from_iter(sex_ploidies.into_iter().flatten().zip(sexes.into_iter().flatten()));
        let dataset = self.dataset.clone();
        let derive_people = move || {
            let (definition, files, contig) =
                (&dataset.definition, &dataset.files, &dataset.contigs[contig_number as usize]);
            let people = contig.people.get_or_init(|| match summary.as_deref() {
                Some(summary) => {
                    let people = ContigPeople::from_summary(
                        definition,
                        files,
                        &contig.key,
                        summary,
                        remaining_strata,
                        &ploidies,
                    );
                    (contig.footprint)
                        .get_or_init(|| ContigFootprint::new(&definition.assembly, &contig.key, summary, &people));
                    people.into()
                }
                None => ContigPeople::from_files(definition, files, &contig.key, &ploidies).into(),
            });
            people.clone()
        };
        tokio::task::spawn_blocking(derive_people).await.map_err(|_| describe_panic())
    }

    /// Derives the people of those contigs of a dataset's summary that need no read beyond its head, so that a probe
    /// can answer the first query.
    pub async fn prepare_people(&self) -> Result<(), TaskError> {
        let (dataset, definition) = (&self.dataset, &self.dataset.definition);
        if !dataset.has_dataset_summary()
            || self.find_index::<PagedSummary>(CacheKey::SummaryHead { file_number: 0 }).is_none()
            || self.needs_remaining_strata()
        {
            return Ok(());
        }
        for (contig_number, contig) in (0..).zip(&dataset.contigs).take(MAX_PREPARED_CONTIG_COUNT) {
            if definition.sex_column.is_none() || !matches!(contig.key.as_str(), "X" | "Y") {
                self.get_people(contig_number).await?;
            }
        }
        Ok(())
    }

    fn needs_remaining_strata(&self) -> bool {
        self.dataset.definition.targets.is_none() && !self.dataset.files.withdrawn.is_empty()
    }

    /// Returns `None` unless the records of people whom only the sheet withdraws can hide a gap of the contig.
    async fn load_remaining_strata(
        &self,
        summary: &Arc<PagedSummary>,
        contig_number: u32,
    ) -> Result<Option<Strata>, TaskError> {
        let (dataset, key) = (&self.dataset, &self.dataset.contigs[contig_number as usize].key);
        if !self.needs_remaining_strata() {
            return Ok(None);
        }
        let Some(contig) = summary.contigs.get(key) else { return Ok(None) };
        let Some(location) = contig.files_page.clone() else { return Ok(None) };
        let (base_count, number_count) = (dataset.get_reference_length(key), summary.number_count);
        let (strata, version) = (contig.strata.clone(), summary.evidence_version);
        let load_strata = move |access: Self| async move {
            let object = &access.dataset.get_summary(0).object;
            let attempt = || async {
                let page = access.site.read_range(object, location.range.clone()).await?;
                location.verify(&page)?;
                let (dataset, strata) = (access.dataset.clone(), strata.clone());
                let derive_strata = move || {
                    Ok(derive_remaining_strata(
                        &page,
                        version,
                        &strata,
                        &dataset.files.withdrawn,
                        number_count,
                        base_count,
                    )?)
                };
                access.site.run_job(derive_strata).await
            };
            retry_corruption(attempt).await.map(Arc::new).map_err(|error| error.into_task_error(&object.path))
        };
        let cache_key = CacheKey::RemainingStrata { contig_number };
        if let Some(strata) = self.find_index(cache_key) {
            return Ok(Some(Arc::unwrap_or_clone(strata)));
        }
        // The cache keeps the result if every caller has timed out.
        let store_strata = move |access: Self| async move {
            let strata = Arc::unwrap_or_clone(load_strata(access.clone()).await?);
            Ok(access.store_index(cache_key, strata.memory_size(), strata))
        };
        let load = self.join_load(cache_key, store_strata);
        Ok(Some(Arc::unwrap_or_clone(load.or_else(|error| self.check_file_after_failure(0, error)).await?)))
    }

    /// Runs `load` once for all concurrent callers. It continues after their timeouts, so that a later query finds
    /// even a large index.
    pub async fn join_load<T: Any + Send + Sync, F: Future<Output = Result<Arc<T>, TaskError>> + Send + 'static>(
        &self,
        key: CacheKey,
        load: impl FnOnce(Self) -> F,
    ) -> Result<Arc<T>, TaskError> {
        let create_load = || load(self.clone()).map_ok(|value| value as Arc<dyn Any + Send + Sync>);
        let key = (self.dataset.load_id, key, self.site.context.class);
        let value = self.site.worker.entry_loads.join_detached_load(key, create_load).await?;
        Ok(value.downcast().expect("a key has one type of value"))
    }

    pub(super) fn find_index<T: Any + Send + Sync>(&self, key: CacheKey) -> Option<Arc<T>> {
        let index = self.site.worker.cache.get_value(&self.dataset, key);
        index.or_else(|| self.dataset.shared_indexes.lock().get(&key)?.upgrade()?.downcast().ok())
    }

    pub(super) fn store_index<T: Any + Send + Sync>(&self, key: CacheKey, size: usize, index: T) -> Arc<T> {
        let (worker, index) = (&self.site.worker, Arc::new(index));
        worker.metrics.index_loads.inc();
        self.dataset.shared_indexes.lock().insert(key, Arc::<T>::downgrade(&index));
        worker.cache.insert_value(&self.dataset, key, self.site.context.class, index.clone(), size);
        index
    }
}

/// Returns the parsed index and the digest of its bytes.
pub(crate) async fn read_index(
    access: &SiteAccess,
    object: &PinnedObject,
    expected_digest: Option<Digest>,
) -> Result<(Index, Digest), TaskError> {
    let size = object.version.size;
    if size > MAX_INDEX_SIZE {
        let reason = format!("the index has {size} bytes, above the limit of {MAX_INDEX_SIZE}");
        return Err(FileError::Invalid(reason).into_task_error(&object.path));
    }
    parse_range(access, object, 0..size, expected_digest, |bytes| Ok(Index::parse(bytes)?)).await
}

/// Returns what `parse` makes of `range`, and the digest of its bytes.
pub(crate) async fn parse_range<T: Send + 'static>(
    access: &SiteAccess,
    object: &PinnedObject,
    range: Range<u64>,
    expected_digest: Option<Digest>,
    parse: impl Fn(&Bytes) -> Result<T, FileError> + Copy + Send + 'static,
) -> Result<(T, Digest), TaskError> {
    let range = &range;
    let attempt = move || async move {
        let bytes = access.read_range(object, range.clone()).await?;
        let verify_and_parse = move || {
            let digest = blake3::hash(&bytes).into();
            if expected_digest.is_some_and(|expected_digest| expected_digest != digest) {
                return Err(FileError::DigestMismatch);
            }
            Ok((parse(&bytes)?, digest))
        };
        access.run_job(verify_and_parse).await
    };
    retry_corruption(attempt).await.map_err(|error| error.into_task_error(&object.path))
}
