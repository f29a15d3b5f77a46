//! Reads of registered objects, and the record of when the site last confirmed each one's version.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fedvar_formats::summary::TRAILER_SIZE;
use fedvar_protocol::file::PinnedObject;
use fedvar_protocol::redaction::redact_quoted_values;
use fedvar_protocol::task::{TaskError, WorkClass};
use fedvar_storage::ReadError;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::Notify;

use crate::cache::single_flight::{Flight, SingleFlight};
use crate::dataset::{LoadId, LoadedDataset};
use crate::error::{FileError, retry_corruption};
use crate::source::sheet::read_sheet;
use crate::source::site_access::SiteAccess;
use crate::task::context::MAX_CONCURRENT_FILE_COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum ObjectKind {
    Data,
    Summary,
    /// The dataset's sample sheet, with the file number 0.
    Sheet,
}

impl ObjectKind {
    pub fn identify(self, file_number: u32) -> ObjectId {
        ObjectId { file_number, kind: self }
    }
}

/// A data file, a summary or the sample sheet of a dataset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ObjectId {
    pub file_number: u32,
    pub kind: ObjectKind,
}

/// Their new content can cover any region, so no task is answered until each version is confirmed again.
///
/// The first change ends its query, which hides the others. So it adds all files, and the value tells whether a file's
/// own change was seen.
#[derive(Default)]
pub(crate) struct ChangedObjects {
    objects: Mutex<BTreeMap<ObjectId, bool>>,
    /// Whether `objects` has an entry. Every task and every probe reads it.
    has_object: AtomicBool,
    new_change: Notify,
}

impl ChangedObjects {
    /// Returns the state of a dataset of which the catalog knows that a file has changed, but not which ones.
    pub fn for_all_files(file_count: u32) -> Self {
        let objects = (0..file_count).map(|number| (ObjectKind::Data.identify(number), true)).collect();
        Self { objects: Mutex::new(objects), has_object: AtomicBool::new(true), new_change: Notify::new() }
    }

    /// Returns the number of a data file whose own change was seen, once there is one. It serves one caller.
    pub async fn wait_for_changed_file(&self) -> u32 {
        loop {
            let is_changed_file = |&(id, &is_seen): &(&ObjectId, &bool)| is_seen && id.kind == ObjectKind::Data;
            if let Some((id, _)) = self.objects.lock().iter().find(is_changed_file) {
                return id.file_number;
            }
            self.new_change.notified().await;
        }
    }

    fn update_objects(&self, update: impl FnOnce(&mut BTreeMap<ObjectId, bool>)) {
        let objects = &mut *self.objects.lock();
        update(objects);
        self.has_object.store(!objects.is_empty(), Ordering::Release);
    }
}

/// An optional [`Instant`], in nanoseconds since [`TIME_ORIGIN`].
struct AtomicTime(AtomicI64);

static TIME_ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

impl AtomicTime {
    const NONE: i64 = i64::MIN;

    fn convert_time(time: Instant) -> i64 {
        let origin = *TIME_ORIGIN;
        time.saturating_duration_since(origin).as_nanos() as i64
            - origin.saturating_duration_since(time).as_nanos() as i64
    }

    fn raise_to(&self, time: Instant) {
        self.0.fetch_max(Self::convert_time(time), Ordering::AcqRel);
    }

    fn clear(&self) {
        self.0.store(Self::NONE, Ordering::Release);
    }

    fn measure_age(&self, now: Instant) -> Duration {
        match self.0.load(Ordering::Acquire) {
            Self::NONE => Duration::MAX,
            time => Duration::from_nanos((Self::convert_time(now) - time).max(0) as u64),
        }
    }
}

impl Default for AtomicTime {
    fn default() -> Self {
        Self(AtomicI64::new(Self::NONE))
    }
}

pub(crate) struct FileVersions {
    /// By file and kind, the start of the last request that the site answered with the registered version.
    confirmation_times: SmallVec<[[AtomicTime; 3]; 1]>,
    /// The kind of object that every file has.
    pub main_kind: ObjectKind,
    pub changed_objects: Arc<ChangedObjects>,
    /// That of the registered version of a dataset's summary. It outlives the cached head.
    summary_trailer: OnceLock<[u8; TRAILER_SIZE]>,
}

impl FileVersions {
    pub fn new(file_count: usize, main_kind: ObjectKind) -> Self {
        Self {
            confirmation_times: (0..file_count).map(|_| Default::default()).collect(),
            main_kind,
            changed_objects: Arc::default(),
            summary_trailer: OnceLock::new(),
        }
    }

    /// Returns the time since the last confirmation, or [`Duration::MAX`].
    pub fn get_age(&self, id: ObjectId) -> Duration {
        self.get_age_at(id, Instant::now())
    }

    /// As [`Self::get_age`], without reading the clock.
    pub fn get_age_at(&self, id: ObjectId, now: Instant) -> Duration {
        self.confirmation_times[id.file_number as usize][id.kind as usize].measure_age(now)
    }

    /// Loads the cache lines of [`Self::has_changed_object`], and of the age of a dataset's summary.
    #[inline]
    pub fn prefetch_summary_state(&self) {
        let time = self.confirmation_times[0][ObjectKind::Summary as usize].0.load(Ordering::Relaxed);
        std::hint::black_box((time, self.main_kind, self.has_changed_object()));
    }

    #[inline]
    pub fn has_changed_object(&self) -> bool {
        self.changed_objects.has_object.load(Ordering::Acquire)
    }

    /// Records that the site confirmed `id` to another reader at `time`, unless it has denied something to this one.
    pub fn inherit_confirmation(&self, id: ObjectId, time: Instant) {
        if !self.has_changed_object() {
            self.confirmation_times[id.file_number as usize][id.kind as usize].raise_to(time);
        }
    }

    /// Records the `outcome` of a request for `id` that started at `start_time`.
    pub fn record_outcome<T>(&self, id: ObjectId, start_time: Instant, outcome: &Result<T, FileError>) {
        let time = &self.confirmation_times[id.file_number as usize][id.kind as usize];
        match outcome {
            Ok(_) => time.raise_to(start_time),
            Err(FileError::Read(error @ (ReadError::Changed { .. } | ReadError::NotFound { .. }))) => {
                time.clear();
                // Answers without the sheet's columns do not depend on it.
                if id.kind == ObjectKind::Sheet {
                    return;
                }
                self.changed_objects.update_objects(|objects| {
                    if objects.is_empty() {
                        let file_numbers = 0..self.confirmation_times.len() as u32;
                        objects.extend(file_numbers.map(|number| (self.main_kind.identify(number), false)));
                        let error = redact_quoted_values(&error.to_string());
                        tracing::warn!(%error, "a registered file is no longer available");
                    }
                    objects.insert(id, true);
                });
                self.changed_objects.new_change.notify_one();
            }
            Err(_) => {}
        }
    }
}

type ReadKey = (LoadId, ObjectId, Range<u64>, WorkClass);

/// Each key holds the class, so that a caller never waits at a lower priority than its own.
#[derive(Default)]
pub(crate) struct SharedRequests {
    reads: SingleFlight<ReadKey, Result<Bytes, FileError>>,
    version_checks: SingleFlight<(LoadId, ObjectId, WorkClass), Result<(), TaskError>>,
}

/// One user's access to one dataset.
#[derive(Clone)]
pub(crate) struct DatasetAccess {
    pub site: SiteAccess,
    pub dataset: Arc<LoadedDataset>,
}

impl DatasetAccess {
    pub fn with_class(&self, class: WorkClass) -> Self {
        let mut access = self.clone();
        access.site.context.class = class;
        access
    }

    pub fn get_object(&self, id: ObjectId) -> &PinnedObject {
        match id.kind {
            ObjectKind::Data => &self.dataset.get_file(id.file_number).data,
            ObjectKind::Summary => &self.dataset.get_summary(id.file_number).object,
            ObjectKind::Sheet => &self.dataset.files.sheet.as_ref().expect("the caller found a sheet").object,
        }
    }

    pub fn get_cache_ttl(&self) -> Duration {
        Duration::from_millis(self.site.site.cache_ttl_ms)
    }

    /// Reads `range`, or joins an equal read in flight. The bytes count against the memory budget.
    pub async fn read_shared_range(&self, id: ObjectId, range: Range<u64>) -> Result<Bytes, FileError> {
        let worker = &self.site.worker;
        let key = (self.dataset.load_id, id, range.clone(), self.site.context.class);
        let create_read = || {
            let access = self.clone();
            async move { access.site.read_range(access.get_object(id), range).await }
        };
        worker.shared_requests.reads.join_load(key, create_read).await
    }

    /// Returns `None` if the site confirmed `id` within its `cache_ttl`, or its stale data may answer, and otherwise a
    /// check to wait for. It raises `max_age_ms` to the age of the confirmation that it relies on.
    ///
    /// Late in the TTL it starts a check in the background, so that hot data never waits for one.
    pub fn confirm_version<'a>(
        &'a self,
        id: ObjectId,
        max_age_ms: &'a AtomicU64,
    ) -> Option<BoxFuture<'a, Result<(), TaskError>>> {
        let (age, cache_ttl) = (self.dataset.versions.get_age(id), self.get_cache_ttl());
        if age >= cache_ttl {
            let use_stale_data = move || {
                self.site.use_stale_data(&self.get_object(id).path, self.dataset.versions.get_age(id), max_age_ms)
            };
            if use_stale_data() {
                return None;
            }
            return Some(self.site.refresh_unless_stale(self.check_version(id), use_stale_data).map_ok(drop).boxed());
        }
        max_age_ms.fetch_max(age.as_millis() as u64 + 1, Ordering::Relaxed);
        if age >= self.site.get_renewal_age() {
            drop(self.check_version(id));
        }
        None
    }

    /// Fails unless every object that was seen to change has its registered version again.
    pub async fn confirm_changed_objects(&self) -> Result<(), TaskError> {
        let changed_objects = &self.dataset.versions.changed_objects;
        // One request suffices while the dataset is still changed.
        let seen_id = changed_objects.objects.lock().iter().find(|(_, is_seen)| **is_seen).map(|(&id, _)| id);
        if let Some(id) = seen_id {
            self.check_version(id).await?;
        }
        let check_object = |id| async move {
            let outcome = self.check_version(id).await;
            // A file that is only unreadable fails the tasks that read it.
            changed_objects.update_objects(|objects| {
                if matches!(outcome, Err(TaskError::SiteUnavailable(_))) && objects.get(&id) == Some(&false) {
                    objects.remove(&id);
                }
            });
            outcome
        };
        let ids: Vec<_> = changed_objects.objects.lock().keys().copied().collect();
        stream::iter(ids).map(check_object).buffer_unordered(MAX_CONCURRENT_FILE_COUNT).try_collect().await
    }

    /// Returns `error`, the failure to load a file's index or summary. If that has changed, the file probably has too.
    pub async fn check_file_after_failure<T>(&self, file_number: u32, error: TaskError) -> Result<T, TaskError> {
        if matches!(error, TaskError::InvalidData(_)) && !self.dataset.has_dataset_summary() {
            let _ = self.check_version(ObjectKind::Data.identify(file_number)).await;
        }
        Err(error)
    }

    /// Asks the site for the version of `id`, whether or not the result is awaited.
    pub fn check_version(&self, id: ObjectId) -> Flight<Result<(), TaskError>> {
        let create_check = || {
            let access = self.clone();
            async move {
                if id.kind == ObjectKind::Sheet {
                    return Box::pin(read_sheet(&access)).await.map(drop);
                }
                let (trailer, object) = (Box::pin(access.load_summary_trailer()).await?, access.get_object(id));
                let (start_time, versions) = (Instant::now(), &access.dataset.versions);
                let outcome = match trailer {
                    Some(trailer) => verify_trailer(&access.site, object, trailer).await,
                    None => access.site.reader.verify_object(object, access.site.context).await.map_err(Into::into),
                };
                versions.record_outcome(id, start_time, &outcome);
                if outcome.is_ok() {
                    versions.changed_objects.update_objects(|objects| _ = objects.remove(&id));
                }
                outcome.map_err(|error| error.into_task_error(&access.get_object(id).path))
            }
        };
        let key = (self.dataset.load_id, id, self.site.context.class);
        self.site.worker.shared_requests.version_checks.join_detached_load(key, create_check)
    }

    /// Returns `None` unless the dataset has a summary, whose pin has only a size.
    async fn load_summary_trailer(&self) -> Result<Option<[u8; TRAILER_SIZE]>, TaskError> {
        let trailer = &self.dataset.versions.summary_trailer;
        if self.dataset.has_dataset_summary() && trailer.get().is_none() {
            let head = self.get_summary_head(0).await?;
            trailer.get_or_init(|| head.trailer);
        }
        Ok(trailer.get().copied())
    }
}

/// Checks that the summary `object` ends with `trailer`, whose checksum covers those of all pages.
async fn verify_trailer(
    site: &SiteAccess,
    object: &PinnedObject,
    trailer: [u8; TRAILER_SIZE],
) -> Result<(), FileError> {
    let compare_trailer = || async {
        let bytes = site.read_range(object, object.version.size - TRAILER_SIZE as u64..object.version.size).await?;
        if *bytes == trailer { Ok(()) } else { Err(FileError::DigestMismatch) }
    };
    detect_changed_content(site, object, compare_trailer).await
}

/// Returns the result of `attempt`, which reads `object` and compares a checksum. A lasting mismatch is a change.
pub(super) async fn detect_changed_content<T, F: Future<Output = Result<T, FileError>>>(
    site: &SiteAccess,
    object: &PinnedObject,
    attempt: impl Fn() -> F,
) -> Result<T, FileError> {
    retry_corruption(attempt).await.map_err(|error| match error {
        FileError::DigestMismatch => site.reader.record_changed_content(object).into(),
        error => error,
    })
}
