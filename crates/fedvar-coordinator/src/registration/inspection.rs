//! Inspection of a dataset's files in parallel batches, and their checks against the assembly.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use fedvar_genome::assembly::{HumanAssembly, resolve_contig};
use fedvar_protocol::catalog::Assembly;
use fedvar_protocol::dataset_layout::{DatasetLayout, SampleNumberer};
use fedvar_protocol::file::FileEntry;
use fedvar_protocol::inspection::{FilePaths, InspectFiles, InspectedFile, InspectionItem};
use fedvar_protocol::task::TaskError;
use fedvar_rpc::Channel;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use super::attempts::Attempt;
use super::readers::{RetryState, SiteReaders, report_rpc_error};
use crate::error::{ApiError, ApiResult};

const MAX_BATCH_SIZE: usize = 256;
const CONCURRENT_BATCH_COUNT: usize = 12;

/// Keeps the permits busy while a batch waits for its last file. More would only lengthen the
/// site's queue, where the reads of all files take turns, so that no file ends until all do.
const FILES_PER_PERMIT: usize = 4;

/// Checks the contig lengths that the header of the file at `path` declares.
fn check_contig_lengths(assembly: &Assembly, path: &str, lengths: &[(String, u64)]) -> Result<(), String> {
    let id = &assembly.id;
    for (name, length) in lengths {
        let key = resolve_contig(id, name).map_err(|error| format!("{path}: {error}"))?;
        let conflict = match &assembly.reference {
            Some(reference) => (reference.contigs.get(&key).filter(|contig| contig.base_count != *length))
                .map(|contig| format!("but it has {} bases in assembly {id}", contig.base_count)),
            None => (HumanAssembly::from_name(id).and_then(|human| human.find_conflicting_assembly(&key, *length)))
                .map(|other_name| format!("which belongs to {other_name} and not to assembly {id}")),
        };
        if let Some(conflict) = conflict {
            return Err(format!("{path}: the header declares contig {key} with length {length}, {conflict}"));
        }
    }
    Ok(())
}

/// Checks the contigs that have records. Those that the reference lacks, such as decoys, are accepted.
fn check_record_contigs(assembly: &Assembly, file: &FileEntry) -> Result<(), String> {
    let (Some(reference), id, path) = (&assembly.reference, &assembly.id, &file.data.path) else { return Ok(()) };
    for contig in &file.contigs {
        // VCF puts a telomere at the position after the last base.
        if let Some(known) =
            reference.contigs.get(&contig.key).filter(|known| contig.extent.start > known.base_count + 1)
        {
            let (key, base_count) = (&contig.key, known.base_count);
            return Err(format!(
                "{path}: the records of contig {key} lie beyond its {base_count} bases in assembly {id}"
            ));
        }
    }
    if !file.contigs.is_empty() && !file.contigs.iter().any(|contig| reference.contigs.contains_key(&contig.key)) {
        return Err(format!("{path}: none of the contigs with records is in the reference of assembly {id}"));
    }
    Ok(())
}

struct Inspection<'a> {
    readers: &'a SiteReaders<'a>,
    assembly: &'a Arc<Assembly>,
    paths: &'a [FilePaths],
    full_scan: bool,
    attempt: &'a Attempt,
    results: Mutex<Results>,
}

struct Results {
    /// In the order of the paths.
    files: Vec<Option<InspectedFile>>,
    samples: SampleNumberer,
}

impl Inspection<'_> {
    /// Inspects the files at `indexes` in one call. Returns the last temporary error if a file has no result.
    async fn run_call(&self, channel: Channel, indexes: &[usize]) -> Result<(), TaskError> {
        let files = indexes.iter().map(|&index| self.paths[index].clone()).collect();
        let request = InspectFiles {
            site: self.readers.site.id.clone(),
            assembly: self.assembly.clone(),
            files,
            full_scan: self.full_scan,
        };
        let get_index = |file_index: u32| {
            let refuse =
                || TaskError::WorkerUnavailable(format!("the worker returned unknown file_index {file_index}"));
            indexes.get(file_index as usize).copied().ok_or_else(refuse)
        };
        let mut items = channel.open_stream(&request).await.map_err(report_rpc_error)?;
        let mut result = Ok(());
        while let Some(item) = items.next().await {
            match item.map_err(report_rpc_error)? {
                InspectionItem::SampleList(list) => self.results.lock().samples.add_sample_list(&list),
                InspectionItem::ContigLengths { file_index, lengths } => {
                    let path = &self.paths[get_index(file_index)?].path;
                    check_contig_lengths(self.assembly, path, &lengths).map_err(TaskError::InvalidData)?;
                }
                InspectionItem::File { file_index, outcome: Ok(file) } => {
                    check_record_contigs(self.assembly, &file.entry).map_err(TaskError::InvalidData)?;
                    self.results.lock().files[get_index(file_index)?] = Some(file);
                    self.attempt.update_progress(|progress| progress.validated_file_count += 1);
                }
                InspectionItem::File { outcome: Err(error @ TaskError::InvalidData(_)), .. } => return Err(error),
                InspectionItem::File { outcome: Err(error), .. } => result = Err(error),
            }
        }
        result
    }

    async fn inspect_batch(&self, indexes: Range<usize>) -> ApiResult<()> {
        let mut pending_indexes: Vec<_> = indexes.collect();
        let mut retry = RetryState::default();
        loop {
            let result = self.readers.run_at_reader(|channel| self.run_call(channel, &pending_indexes)).await;
            let previous_count = pending_indexes.len();
            pending_indexes.retain(|&index| self.results.lock().files[index].is_none());
            if pending_indexes.len() < previous_count {
                retry = RetryState::default();
            }
            let error = match result {
                Err(error) => error,
                Ok(()) if pending_indexes.is_empty() => return Ok(()),
                Ok(()) => TaskError::WorkerUnavailable("the worker omitted a file".into()),
            };
            self.readers.wait_for_retry(&mut retry, error).await?;
        }
    }
}

pub async fn inspect_files(
    readers: &SiteReaders<'_>,
    assembly: &Arc<Assembly>,
    paths: Vec<FilePaths>,
    full_scan: bool,
    attempt: &Attempt,
) -> ApiResult<DatasetLayout> {
    let file_count = paths.len();
    attempt.set_file_count(file_count)?;
    let results = Mutex::new(Results { files: vec![None; file_count], samples: SampleNumberer::default() });
    let inspection = Inspection { readers, assembly, paths: &paths, full_scan, attempt, results };
    let concurrent_file_count = file_count.min(FILES_PER_PERMIT * readers.site.max_concurrent_reads as usize);
    let batch_size = concurrent_file_count.div_ceil(CONCURRENT_BATCH_COUNT).clamp(1, MAX_BATCH_SIZE);
    stream::iter((0..file_count).step_by(batch_size))
        .map(Ok)
        .try_for_each_concurrent(CONCURRENT_BATCH_COUNT, |start| {
            inspection.inspect_batch(start..file_count.min(start + batch_size))
        })
        .await?;

    let Results { files, samples } = inspection.results.into_inner();
    let has_reference = assembly.reference.is_some();
    let build_layout = move || {
        let layout = DatasetLayout::new(files.into_iter().flatten().collect(), samples, has_reference);
        // A repeated call can have sent the sample list of an earlier version of a file.
        let used_digests: BTreeSet<_> = layout.files.files.iter().map(|file| &file.sample_list_digest).collect();
        if !used_digests.into_iter().eq(layout.files.sample_numberings.keys()) {
            return Err(ApiError::unprocessable("invalid_dataset", "a file changed during validation; register again"));
        }
        Ok(layout)
    };
    spawn_blocking(build_layout).await?
}
