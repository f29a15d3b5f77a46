//! Inspection of a dataset's files, in parallel batches at its site's readers.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use fedvar_protocol::Digest;
use fedvar_protocol::inspection::{FileRequest, InspectFiles, InspectedFile, InspectionItem, NameHash};
use fedvar_protocol::task::{TaskError, WorkerFailure};
use fedvar_rpc::Channel;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::sync::RwLock;

use super::file_contigs::{FileContigSample, MIN_SAMPLED_FILE_COUNT};
use super::readers::{RetryState, report_rpc_error};
use super::validation::{Validator, reject_dataset};
use crate::error::{ApiError, ApiResult};

const MAX_BATCH_SIZE: usize = 256;
const CONCURRENT_BATCH_COUNT: usize = 12;
/// Inspection stops once this many files are invalid.
const MAX_NAMED_FILE_COUNT: usize = 100;

/// Keeps the permits busy while a batch waits for its last file. More would only lengthen the
/// site's queue, where the reads of all files take turns, so that no file ends until all do.
const FILES_PER_PERMIT: usize = 4;

#[derive(Default)]
pub struct InspectedFiles {
    /// In the order of the requests.
    pub files: Vec<InspectedFile>,
    /// The person of each column, by a file's `sample_list_digest`.
    pub sample_lists: HashMap<Digest, Vec<NameHash>>,
    /// The [`fedvar_protocol::inspection::SampleList::header_hash`] of each list.
    pub header_hashes: BTreeSet<NameHash>,
    /// The total size of the files that were scanned.
    pub scanned_size: u64,
}

struct Inspection<'a> {
    validator: &'a Validator<'a>,
    requests: &'a [FileRequest],
    results: Mutex<Results>,
    /// Each batch with one of [`Results::sampled_indexes`] holds a read guard.
    sample_lock: RwLock<()>,
}

#[derive(Default)]
struct Results {
    /// By request index.
    files: BTreeMap<usize, InspectedFile>,
    errors: BTreeMap<usize, String>,
    /// Each [`FileRequest::previous`], until its file has a result.
    previous_files: Vec<Option<InspectedFile>>,
    contigs: FileContigSample,
    /// The random requests that must all end before a refusal is extrapolated.
    sampled_indexes: BTreeSet<usize>,
    sample_lists: HashMap<Digest, Vec<NameHash>>,
    header_hashes: BTreeSet<NameHash>,
    /// By request index, the bytes of a scan, which are 0 for a file that needs none.
    scan_sizes: HashMap<usize, u64>,
    total_scan_size: u64,
}

impl Results {
    fn add_file(&mut self, index: usize, file: InspectedFile) -> FileContigSample {
        let contig_count = file.entry.contigs.len();
        if self.files.insert(index, file).is_none() {
            self.contigs.add_file(contig_count, self.sampled_indexes.contains(&index));
        }
        self.previous_files[index] = None;
        self.contigs
    }

    fn describe_errors(&self) -> ApiError {
        let messages = self.errors.values().take(MAX_NAMED_FILE_COUNT).join("\n");
        reject_dataset(match self.errors.len() {
            1 => messages,
            MAX_NAMED_FILE_COUNT.. => format!("at least {MAX_NAMED_FILE_COUNT} files are invalid:\n{messages}"),
            error_count => format!("{error_count} files are invalid:\n{messages}"),
        })
    }
}

impl Inspection<'_> {
    /// Returns whether the sample will probably refuse the dataset, so that other files would only take memory.
    fn expects_refusal(&self) -> bool {
        let contigs = self.results.lock().contigs;
        self.validator.file_contig_limit.estimate_excess(contigs, self.requests.len()).is_some()
    }

    /// Inspects the files at `indexes` in one call. Returns the last temporary error if a file has no result.
    ///
    /// The call ends early if the files exceed their limit, or if it must wait for memory or for the sample.
    async fn run_call(&self, channel: Channel, indexes: &[usize], is_sampled: bool) -> Result<(), TaskError> {
        let Validator { readers, assembly, options, attempt, file_contig_limit, .. } = self.validator;
        let create_request = |&index: &usize| FileRequest {
            definition: self.requests[index].definition.clone(),
            previous: self.results.lock().previous_files[index].clone(),
        };
        let files = indexes.iter().map(create_request).collect();
        let request =
            InspectFiles { site: readers.site.id.clone(), assembly: assembly.clone(), files, options: *options };
        let get_index = |file_index: u32| {
            let refuse = || TaskError::WorkerUnavailable(WorkerFailure::UnknownFile { file_index });
            indexes.get(file_index as usize).copied().ok_or_else(refuse)
        };
        let mut items = channel.open_stream(&request).await.map_err(report_rpc_error)?;
        drop(request);
        let mut result = Ok(());
        while let Some(item) = items.next().await {
            match item.map_err(report_rpc_error)? {
                InspectionItem::SampleList(list) => {
                    let mut results = self.results.lock();
                    results.sample_lists.insert(list.digest, list.name_hashes);
                    results.header_hashes.extend(list.header_hash);
                }
                InspectionItem::Progress { scan_sizes, read_size } => {
                    for (file_index, size) in scan_sizes {
                        self.record_scan_size(get_index(file_index)?, size);
                    }
                    attempt.update_progress(|progress| progress.read_byte_count += read_size);
                }
                InspectionItem::File { file_index, outcome: Ok(file) } => {
                    let contigs = self.results.lock().add_file(get_index(file_index)?, file);
                    attempt.update_progress(|progress| progress.validated_file_count += 1);
                    if file_contig_limit.check_sample(contigs, self.requests.len()).is_err()
                        || (!is_sampled && self.expects_refusal() && self.sample_lock.try_write().is_err())
                        || !attempt.file_contigs.try_reserve(contigs.estimate_count(self.requests.len()))
                    {
                        return Ok(());
                    }
                }
                InspectionItem::File { file_index, outcome: Err(TaskError::InvalidData(failure)) } => {
                    let message = failure.to_string();
                    let index = get_index(file_index)?;
                    let path = format!("{:?}", self.requests[index].definition.path);
                    let message = if message.contains(&path) { message } else { format!("file {path}: {message}") };
                    self.results.lock().errors.insert(index, message);
                }
                InspectionItem::File { outcome: Err(error), .. } => result = Err(error),
            }
        }
        result
    }

    /// Extrapolates the bytes that the registration will read from the files whose sizes are known.
    fn record_scan_size(&self, index: usize, size: u64) {
        let mut results = self.results.lock();
        let previous_size = results.scan_sizes.insert(index, size).unwrap_or(0);
        results.total_scan_size = (results.total_scan_size - previous_size).saturating_add(size);
        let mean_size = results.total_scan_size as f64 / results.scan_sizes.len() as f64;
        let byte_count = (mean_size * self.requests.len() as f64).round() as u64;
        self.validator.attempt.update_progress(|progress| progress.byte_count = byte_count);
    }

    async fn inspect_batch(&self, mut pending_indexes: Vec<usize>) -> ApiResult<()> {
        let (readers, mut retry) = (&self.validator.readers, RetryState::default());
        let is_sampled = self.results.lock().sampled_indexes.contains(&pending_indexes[0]);
        let _sample_guard = if is_sampled { Some(self.sample_lock.read().await) } else { None };
        loop {
            if !is_sampled && self.expects_refusal() {
                drop(self.sample_lock.write().await);
            }
            let contigs = self.results.lock().contigs;
            self.validator.attempt.file_contigs.reserve(contigs.estimate_count(self.requests.len())).await;
            let result = readers.run_at_reader(|channel| self.run_call(channel, &pending_indexes, is_sampled)).await;
            let previous_count = pending_indexes.len();
            self.remove_finished_files(&mut pending_indexes)?;
            if pending_indexes.len() < previous_count {
                retry = RetryState::default();
            }
            let error = match result {
                _ if pending_indexes.is_empty() => return Ok(()),
                Err(error) => error,
                Ok(()) => WorkerFailure::MissingResult.into(),
            };
            // A site can deny access to a single file.
            let name_file = |error: ApiError| match &*error.code {
                "site_unavailable" => {
                    let path = &self.requests[pending_indexes[0]].definition.path;
                    error.append_note(&format!("; the first unread file is {path:?}"))
                }
                _ => error,
            };
            readers.wait_for_retry(&mut retry, error).await.map_err(name_file)?;
        }
    }

    fn remove_finished_files(&self, indexes: &mut Vec<usize>) -> ApiResult<()> {
        let results = self.results.lock();
        self.validator.file_contig_limit.check_sample(results.contigs, self.requests.len())?;
        indexes.retain(|index| !results.files.contains_key(index) && !results.errors.contains_key(index));
        if results.errors.len() < MAX_NAMED_FILE_COUNT { Ok(()) } else { Err(results.describe_errors()) }
    }
}

/// Takes each [`FileRequest::previous`] out of `requests`.
pub async fn inspect_files(validator: &Validator<'_>, requests: &mut [FileRequest]) -> ApiResult<InspectedFiles> {
    let file_count = requests.len();
    let previous_files = requests.iter_mut().map(|request| request.previous.take()).collect();
    let mut indexes = Vec::from_iter(0..file_count);
    indexes.shuffle(&mut StdRng::seed_from_u64(0));
    let sampled_indexes = indexes.iter().copied().take(MIN_SAMPLED_FILE_COUNT).collect();
    let results = Mutex::new(Results { previous_files, sampled_indexes, ..Results::default() });
    let inspection = Inspection { validator, requests, results, sample_lock: RwLock::default() };
    let concurrent_file_count = file_count.min(FILES_PER_PERMIT * validator.readers.site.max_concurrent_reads as usize);
    let batch_size = concurrent_file_count.div_ceil(CONCURRENT_BATCH_COUNT).clamp(1, MAX_BATCH_SIZE);
    stream::iter((0..file_count).step_by(batch_size))
        .map(Ok)
        .try_for_each_concurrent(CONCURRENT_BATCH_COUNT, |start| {
            inspection.inspect_batch(indexes[start..file_count.min(start + batch_size)].into())
        })
        .await?;
    let results = inspection.results.into_inner();
    if !results.errors.is_empty() {
        return Err(results.describe_errors());
    }
    let Results { files, sample_lists, header_hashes, total_scan_size, .. } = results;
    Ok(InspectedFiles {
        files: files.into_values().collect(),
        sample_lists,
        header_hashes,
        scanned_size: total_scan_size,
    })
}
