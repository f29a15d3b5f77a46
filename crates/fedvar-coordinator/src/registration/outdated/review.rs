//! The checks that need only a few reads, and can show that the rules of this release do not change a dataset.

use fedvar_coverage::{Assay, CallSet};
use fedvar_genome::call_statistics::{CallStatistics, MIN_COHORT_SAMPLE_COUNT};
use fedvar_protocol::dataset::{Dataset, DatasetFiles};
use fedvar_protocol::evidence_version::EvidenceVersion;
use fedvar_protocol::file::FileEntry;
use fedvar_protocol::inspection::InspectSummary;

use super::get_daily_bytes;
use super::rescan::create_request;
use crate::error::ApiResult;
use crate::registration::inspection::inspect_files;
use crate::registration::sources::read_targets;
use crate::registration::summary::apply_inspection;
use crate::registration::validation::{Validator, reject_dataset};

const MAX_SAMPLED_FILE_COUNT: usize = 24;
/// About what the header, the end and the samples of one contig take.
const SAMPLE_SIZE: u64 = 2 << 20;

/// Returns `dataset` with what its targets and a sample of its variants show. `validator` trusts indexes.
pub async fn review_dataset(
    validator: &mut Validator<'_>,
    dataset: &Dataset,
    files: &DatasetFiles,
) -> ApiResult<Dataset> {
    let mut reviewed = dataset.clone();
    if files.summary.is_some() && dataset.evidence_version < EvidenceVersion::RELEASE_0_4 {
        return Ok(reviewed);
    }
    if let Some(path) = dataset.targets_path.as_ref().filter(|_| dataset.has_unchecked_targets()) {
        let targets =
            read_targets(&validator.readers, &validator.assembly, path, dataset.targets_format.clone()).await?;
        if Some(targets) != dataset.targets {
            return Err(reject_dataset(format!("targets_path {path:?} no longer gives the registered targets")));
        }
        reviewed.has_checked_targets = true;
    }
    if let Some(pin) = &files.summary {
        let request = InspectSummary { site: dataset.site.clone(), path: pin.object.path.clone(), previous: None };
        let summary = validator.readers.call_with_retries(&request).await?;
        if summary.pin.head_digest == pin.head_digest {
            apply_inspection(&mut reviewed.call_sets, summary.sampled_calls, summary.needs_new_read);
        }
        return Ok(reviewed);
    }
    for call_set in reviewed.call_sets.iter_mut().filter(|call_set| may_be_from_plink(call_set)) {
        let has_call_set = |file: &&FileEntry| file.call_set == Some(call_set.id) && !file.contigs.is_empty();
        let file = files.files.iter().filter(has_call_set).min_by_key(|file| estimate_sample_size(file));
        if let Some(file) = file.filter(|file| estimate_sample_size(file) <= get_daily_bytes(validator).remaining) {
            // A dry run reads only the header and the index.
            validator.options.is_dry_run = true;
            let inspected = inspect_files(validator, &mut [create_request(file)]).await;
            validator.options.is_dry_run = false;
            call_set.is_from_plink = inspected?.files[0].measurements.signature.is_from_plink;
        }
    }
    for call_set in reviewed.call_sets.iter_mut().filter(|call_set| dataset.lacks_singleton_count(call_set)) {
        let is_cohort =
            |file: &&FileEntry| file.call_set == Some(call_set.id) && file.sample_count >= MIN_COHORT_SAMPLE_COUNT;
        let cohort_files = Vec::from_iter(files.files.iter().filter(is_cohort));
        if cohort_files.is_empty() || sample_files(validator, &cohort_files).await?.shows_many_singletons() {
            call_set.lacks_singletons = Some(false);
        }
    }
    Ok(reviewed)
}

/// Version 0.4 stored only the name of `call_set`, which can be the manifest's, or that of another `##source` line.
pub fn may_be_from_plink(call_set: &CallSet) -> bool {
    call_set.has_reference_calls
        && !call_set.has_reference_blocks
        && call_set.declared_assay.is_none()
        && call_set.get_assay() == Assay::Sequenced
}

fn estimate_sample_size(file: &FileEntry) -> u64 {
    file.index.version.size + (2 * file.data.version.size).min(SAMPLE_SIZE * file.contigs.len() as u64)
}

/// Samples the first of `files`, until they show singletons or the daily bytes do not allow more.
async fn sample_files(validator: &Validator<'_>, files: &[&FileEntry]) -> ApiResult<CallStatistics> {
    let (mut total, mut remaining_size) = (CallStatistics::default(), get_daily_bytes(validator).remaining);
    for file in files.iter().take(MAX_SAMPLED_FILE_COUNT) {
        let size = estimate_sample_size(file);
        if total.shows_many_singletons() || size > remaining_size {
            break;
        }
        remaining_size -= size;
        let inspected = inspect_files(validator, &mut [create_request(file)]).await?;
        total = total.merge(inspected.files[0].measurements.survey.sum_calls());
    }
    Ok(total)
}
