//! Derives a dataset from the inspections of its files.

use std::collections::{BTreeSet, HashMap, HashSet};

use fedvar_coverage::Assay;
use fedvar_coverage::file_gaps::ResolvedCoverage;
use fedvar_coverage::survey::DatasetSurvey;
use fedvar_formats::description::{describe_listed_file, hash_path};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval_link::{IntervalLink, MAX_LINK_COUNT, join_links};
use fedvar_genome::possible_interval::IntervalSource;
use fedvar_protocol::catalog::Assembly;
use fedvar_protocol::dataset::{Dataset, DatasetFiles, Targets};
use fedvar_protocol::dataset_layout::{SampleNumberer, combine_contigs};
use fedvar_protocol::evidence_version::EvidenceVersion;
use fedvar_protocol::file::FileEntry;
use fedvar_protocol::inspection::{
    FileDefinition, FileMeasurements, FileRequest, InspectedFile, NameHash, TargetsSource,
};
use fedvar_protocol::person_directory::{FileOwner, PersonDirectory, Pseudonym};
use fedvar_protocol::{Digest, codec};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tokio::task::spawn_blocking;

use super::active::list_ownerless_files;
use super::call_sets::{check_sample_names, list_uncompared_files};
use super::clusters::extend_clusters;
use super::draft::{DatasetDraft, set_gaps};
use super::inspection::{InspectedFiles, inspect_files};
use super::positions::{is_withdrawn, round_entry};
use super::record::RegistrationRecord;
use super::sources::{read_targets, reject_file};
use super::validation::{Validator, check_exclusive_paths, reject_dataset};
use crate::error::ApiResult;
use crate::validation::check_list_length;

const CONCURRENT_TARGETS_READ_COUNT: usize = 8;
/// So many files of one call set are read again to compare their records with other targets.
const MAX_COMPARED_FILE_COUNT: usize = 32;
const MAX_TOTAL_TARGET_COUNT: usize = 4_000_000;

pub async fn add_files(
    validator: &Validator<'_>,
    mut draft: DatasetDraft,
    definitions: Vec<FileDefinition>,
) -> ApiResult<DatasetDraft> {
    validator.attempt.set_file_count(definitions.len())?;
    draft.previous_people.directory.adopt_summary_withdrawals();
    let target_digests = read_file_targets(validator, &mut draft, &definitions).await?;
    let (catalog, digests) = (validator.catalog.clone(), target_digests.clone());
    let prepare_requests = move || {
        check_exclusive_paths(&catalog, &draft.dataset, definitions.iter().map(|file| file.path.as_str()))?;
        ApiResult::Ok((create_requests(&mut draft, definitions, &digests), draft))
    };
    let (mut requests, mut draft) = spawn_blocking(prepare_requests).await??;
    let mut inspected = inspect_files(validator, &mut requests).await?;
    let plan_rescan = move || {
        let mut indexes = list_uncompared_files(&draft, requests.iter().map(|request| &request.definition), &inspected);
        indexes.extend(list_reinstated_files(&draft, &inspected));
        (needs_omitted_clusters(&draft, &inspected), indexes, draft, requests, inspected)
    };
    let (needs_scan, uncompared_indexes);
    (needs_scan, uncompared_indexes, draft, requests, inspected) = spawn_blocking(plan_rescan).await?;
    if !uncompared_indexes.is_empty() || needs_scan {
        draft.dataset.scanned_size = inspected.scanned_size;
        for (index, (request, file)) in requests.iter_mut().zip(inspected.files).enumerate() {
            let is_incomplete = uncompared_indexes.contains(&index) || (needs_scan && file.measurements.omits_clusters);
            request.previous = (!is_incomplete).then_some(file);
        }
        validator
            .attempt
            .update_progress(|progress| (progress.validated_file_count, progress.read_byte_count) = (0, 0));
        inspected = inspect_files(validator, &mut requests).await?;
    }
    let assemble_dataset = move || {
        let definitions: Vec<_> = requests.into_iter().map(|request| request.definition).collect();
        for (file, definition) in inspected.files.iter_mut().zip(&definitions) {
            if file.entry.has_people() {
                definition.check_genotyped_person().map_err(|cause| reject_file("file", &definition.path, cause))?;
            }
            file.entry.is_one_person = definition.person.is_some();
            file.entry.targets = definition.get_targets_source().map(|source| target_digests[&source]);
            restrict_targets(&mut draft, file)?;
            round_entry(&mut file.entry);
            if let Some(owner) = definition.identify_owner().filter(|_| file.entry.sample_count == 0) {
                inspected.sample_lists.insert(file.entry.sample_list_digest, vec![owner]);
            }
        }
        check_sample_names(&definitions, &mut inspected)?;
        draft.record.has_only_header_names = inspected.files.iter().zip(&definitions).all(|(file, definition)| {
            !file.entry.has_people() || (definition.person.is_none() && definition.sample_prefix.is_none())
        });
        draft.assign_call_sets(&definitions, &mut inspected.files)?;
        if let Some((_, active_files)) = &draft.previous
            && draft.previous_people.directory.is_incomplete
        {
            draft.previous_people.identify_people(&draft.record, active_files, iter_file_people(&inspected));
        }
        let survey = survey_remaining_files(&draft, &inspected);
        let withdrawn_file_indexes = number_people(&mut draft, &mut inspected)?;
        limit_links(&mut inspected.files);
        set_contigs(&mut draft, &inspected.files, survey)?;
        draft.dataset.scanned_size += inspected.scanned_size;
        draft.dataset.is_verified = inspected.files.iter().all(|file| file.measurements.is_verified);
        let evidence_versions = inspected.files.iter().map(|file| file.entry.evidence_version);
        draft.dataset.evidence_version = evidence_versions.fold(EvidenceVersion::CURRENT, Ord::min);
        for (index, file) in inspected.files.into_iter().enumerate() {
            draft.record.paths.push(draft.record.create_pseudonym(&hash_path(&file.entry.data.path)));
            draft.record.measurements.push((!withdrawn_file_indexes.contains(&index)).then_some(file.measurements));
            draft.files.files.push(file.entry);
        }
        let coverage = draft.files.resolve_coverage(&draft.dataset, &draft.assembly, &draft.record.measurements);
        draft.coverage_fault = draft.find_file_coverage_fault(&coverage);
        draft.sources.set_files(&draft.files);
        Ok(draft)
    };
    spawn_blocking(assemble_dataset).await?
}

fn insert_targets(draft: &mut DatasetDraft, targets: Targets) -> Digest {
    let digest = blake3::hash(&codec::encode(&targets)).into();
    draft.files.targets.insert(digest, targets);
    digest
}

/// Adds the files' own targets to `draft`, and returns their keys by path.
async fn read_file_targets(
    validator: &Validator<'_>,
    draft: &mut DatasetDraft,
    definitions: &[FileDefinition],
) -> ApiResult<HashMap<TargetsSource, Digest>> {
    let paths: BTreeSet<_> = definitions.iter().filter_map(FileDefinition::get_targets_source).collect();
    let read_path = |(path, format): TargetsSource| async move {
        read_targets(&validator.readers, &validator.assembly, &path, format.clone())
            .await
            .map(|targets| ((path, format), targets))
    };
    let mut reads = stream::iter(paths).map(read_path).buffer_unordered(CONCURRENT_TARGETS_READ_COUNT);
    let (mut digests, mut total_count) = (HashMap::new(), 0);
    while let Some((path, targets)) = reads.try_next().await? {
        let (set_count, target_count) = (draft.files.targets.len(), targets.values().map(Vec::len).sum::<usize>());
        digests.insert(path, insert_targets(draft, targets));
        total_count += target_count * (draft.files.targets.len() - set_count);
        check_list_length("the list of the files' distinct targets", total_count, MAX_TOTAL_TARGET_COUNT)?;
    }
    Ok(digests)
}

/// Gives each file its inspection by the previous registration, if that was at the same URL for the same assembly.
///
/// No record stores the positions that are compared with targets and exons, so some files are read again if those are new.
fn create_requests(
    draft: &mut DatasetDraft,
    definitions: Vec<FileDefinition>,
    target_digests: &HashMap<TargetsSource, Digest>,
) -> Vec<FileRequest> {
    let mut inspections = match (&draft.previous, &mut draft.previous_record) {
        (Some((dataset, files)), Some(record))
            if (&dataset.assembly, &record.site_url) == (&draft.dataset.assembly, &draft.record.site_url)
                // The clusters from which the gaps follow are stored only without targets.
                && (dataset.targets.is_none() || draft.dataset.targets.is_some()) =>
        {
            record.take_inspections(dataset, files)
        }
        _ => HashMap::new(),
    };
    let previous_dataset = draft.previous.as_ref().map(|(dataset, _)| dataset);
    let has_same_targets = previous_dataset.is_some_and(|previous| previous.targets == draft.dataset.targets);
    if !inspections.is_empty() && has_same_targets {
        // The fault of a file that is not read again can be unknown.
        draft.record.coverage_fault_digest =
            draft.previous_record.as_ref().and_then(|record| record.coverage_fault_digest);
    }
    draft.record.lacks_annotation = draft.assembly.annotation.is_none();
    let has_new_annotation =
        draft.previous_record.as_ref().is_some_and(|record| record.lacks_annotation) && !draft.record.lacks_annotation;
    let mut read_counts = HashMap::<_, usize>::new();
    let create_request = |definition: FileDefinition| {
        let targets = definition.get_targets_source().map(|source| target_digests[&source]);
        let is_reusable = |file: &InspectedFile| {
            let mut call_sets = previous_dataset.iter().flat_map(|dataset| &dataset.call_sets);
            let call_set = call_sets.find(|call_set| Some(call_set.id) == file.entry.call_set);
            let was_compared = call_set.is_none_or(|call_set| {
                call_set.get_assay() != Assay::Listed
                    || call_set.declared_assay == definition.assay.or(draft.dataset.assay)
            });
            let needs_exons = has_new_annotation && targets.is_none();
            if was_compared && !needs_exons && file.entry.targets == targets && (targets.is_some() || has_same_targets)
            {
                return true;
            }
            let read_count = read_counts.entry((targets, file.entry.call_set)).or_default();
            *read_count += 1;
            *read_count > MAX_COMPARED_FILE_COUNT
        };
        FileRequest { previous: inspections.remove(&*definition.path).filter(is_reusable), definition }
    };
    definitions.into_iter().map(create_request).collect()
}

/// Returns the indexes of the files whose records were erased for a withdrawal, and that have a counted person again.
fn list_reinstated_files(draft: &DatasetDraft, inspected: &InspectedFiles) -> Vec<usize> {
    let is_reinstated = |(file, (_, people)): (&InspectedFile, (_, &[NameHash]))| {
        file.measurements.is_erased && !people.iter().all(|person| draft.is_withdrawn(person))
    };
    inspected.files.iter().zip(iter_file_people(inspected)).positions(is_reinstated).collect()
}

/// Keeps a single-sample file from covering its targets on a contig whose records are ignored.
fn restrict_targets(draft: &mut DatasetDraft, file: &mut InspectedFile) -> ApiResult<()> {
    let (entry, ignored_names) = (&mut file.entry, &file.measurements.survey.ignored_contigs);
    let targets = entry.targets.map(|digest| &draft.files.targets[&digest]).or(draft.dataset.targets.as_ref());
    let Some(targets) = targets.filter(|_| entry.is_single_sample() && !ignored_names.is_empty()) else {
        return Ok(());
    };
    let ignored_keys = ignored_names.iter().filter_map(|name| draft.assembly.resolve_contig(name).ok());
    let known_keys: Vec<_> = ignored_keys.filter(|key| draft.assembly.can_have_contig(key)).collect();
    if entry.contigs.is_empty() && known_keys.is_empty() {
        let (path, id) = (&entry.data.path, &draft.assembly.id);
        return Err(reject_dataset(format!(
            "file {path:?} has no record on a contig of the reference of assembly {id}"
        )));
    }
    // If the reference has none of the file's nuclear contig names, its ignored records can belong to any contig.
    let has_other_naming =
        known_keys.len() < ignored_names.len() && entry.contigs.iter().all(|contig| contig.key.is_mitochondrial());
    let is_ignored = |key: &ContigKey| {
        known_keys.contains(key) || (has_other_naming && entry.contigs.iter().all(|contig| contig.key != *key))
    };
    if targets.keys().any(is_ignored) {
        let mut targets = targets.clone();
        targets.retain(|key, _| !is_ignored(key));
        entry.targets = Some(insert_targets(draft, targets));
    }
    Ok(())
}

/// Returns each file with its samples or its owner.
fn iter_file_people(inspected: &InspectedFiles) -> impl Iterator<Item = (&FileEntry, &[NameHash])> {
    inspected.files.iter().map(|file| (&file.entry, &*inspected.sample_lists[&file.entry.sample_list_digest]))
}

/// Names the first file whose path, or the first sample whose person, is in `pseudonyms`.
fn describe_first_file(
    inspected: &InspectedFiles,
    record: &RegistrationRecord,
    pseudonyms: &HashSet<Pseudonym>,
) -> Option<String> {
    let is_listed = |hash: &NameHash| pseudonyms.contains(&record.create_pseudonym(hash));
    iter_file_people(inspected).find_map(|(file, people)| describe_listed_file(&file.data.path, people, is_listed))
}

/// Numbers the people of the files. Empties the files without genotypes whose people are withdrawn, and returns
/// their indexes.
fn number_people(draft: &mut DatasetDraft, inspected: &mut InspectedFiles) -> ApiResult<BTreeSet<usize>> {
    let (mut numberer, mut other_people, mut withdrawn_file_indexes) =
        (SampleNumberer::default(), Vec::new(), BTreeSet::new());
    let (mut directory, mut stored_digests) = (PersonDirectory::default(), Vec::new());
    for (index, InspectedFile { entry, measurements, .. }) in inspected.files.iter_mut().enumerate() {
        let people = &inspected.sample_lists[&entry.sample_list_digest];
        if entry.has_people() {
            let digest = draft.record.hash_with_key(&entry.sample_list_digest);
            numberer.add_sample_list(digest, people);
            stored_digests.push(digest);
            continue;
        }
        numberer.add_sample_list(Digest::default(), &[]);
        stored_digests.push(Digest::default());
        let owners = people.iter().map(|person| draft.record.create_pseudonym(person));
        directory.file_owners.extend(owners.map(|person| FileOwner { person, file_index: Some(index as u32) }));
        other_people.extend(people);
        let is_withdrawn = |person: &NameHash| draft.is_withdrawn(person);
        if people.iter().any(is_withdrawn) {
            if !people.iter().all(is_withdrawn) {
                return Err(reject_dataset(format!(
                    "file {:?} has a withdrawn sample, and no genotypes that show whose records it holds; register \
                     the dataset without it",
                    entry.data.path
                )));
            }
            (entry.contigs, measurements.survey) = Default::default();
            withdrawn_file_indexes.insert(index);
        }
    }
    directory.ownerless_files = list_ownerless_files(&draft.record, inspected.files.iter().map(|file| &file.entry));
    let compared_files = directory.ownerless_files.iter().copied().collect();
    draft.set_people(&numberer.people, &other_people, directory, compared_files, |record, pseudonyms| {
        describe_first_file(inspected, record, pseudonyms)
    })?;
    for (file, digest) in inspected.files.iter_mut().zip(stored_digests) {
        file.entry.sample_list_digest = digest;
    }
    draft.sources.header_hashes = inspected.header_hashes.iter().copied().collect();
    draft.files.sample_numberings = numberer.numberings;
    Ok(withdrawn_file_indexes)
}

pub fn set_contigs(draft: &mut DatasetDraft, files: &[InspectedFile], mut survey: DatasetSurvey) -> ApiResult<()> {
    draft.dataset.contigs = combine_contigs(files, draft.assembly.reference.is_some());
    let contigs = files.iter().flat_map(|file| &file.measurements.survey.contigs);
    draft.set_declared_build(contigs.filter_map(|contig| Some((&contig.key, contig.survey.get_declared_length()?))));
    survey.ignored_contigs.extend(files.iter().flat_map(|file| &file.measurements.survey.ignored_contigs).cloned());
    let unverified_files = files.iter().filter(|file| !file.measurements.is_verified);
    let unverified_keys: BTreeSet<_> =
        unverified_files.flat_map(|file| &file.entry.contigs).map(|contig| &contig.key).collect();
    draft.apply_survey(&survey, |key| !unverified_keys.contains(key))?;
    if let Some(record) = &mut draft.previous_record
        && files.iter().any(|file| file.measurements.omits_clusters)
    {
        draft.record.omitted_clusters = std::mem::take(&mut record.omitted_clusters);
    }
    let single_sample_files = files.iter().filter(|file| file.entry.is_single_sample());
    for digest in single_sample_files.map(|file| file.entry.targets).collect::<BTreeSet<_>>() {
        let targets = digest.map(|digest| &draft.files.targets[&digest]).or(draft.dataset.targets.as_ref());
        draft.add_target_contigs(targets.into_iter().flat_map(Targets::keys).cloned().collect::<Vec<ContigKey>>());
    }
    draft.add_target_contigs(IntervalSource::list_queried_contigs(iter_links(files).map(|link| &link.contig)));
    Ok(())
}

fn iter_links(files: &[InspectedFile]) -> impl Iterator<Item = &IntervalLink> {
    files.iter().flat_map(|file| &file.entry.contigs).flat_map(|contig| &contig.interval_links)
}

/// Leaves about [`MAX_LINK_COUNT`] links at most, or one for each pair of contigs of a file.
pub fn limit_links(files: &mut [InspectedFile]) {
    let group_size = iter_links(files).count().div_ceil(MAX_LINK_COUNT);
    for contig in files.iter_mut().take_while(|_| group_size > 1).flat_map(|file| &mut file.entry.contigs) {
        contig.interval_links = join_links(std::mem::take(&mut contig.interval_links).into(), group_size).into();
    }
}

/// The records of a withdrawn person's file close no gap.
fn survey_remaining_files(draft: &DatasetDraft, inspected: &InspectedFiles) -> DatasetSurvey {
    let keeps_records = |file: &&InspectedFile| {
        let people = &inspected.sample_lists[&file.entry.sample_list_digest];
        people.is_empty() || !people.iter().all(|person| draft.is_withdrawn(person))
    };
    let mut survey = DatasetSurvey::default();
    for file in inspected.files.iter().filter(keeps_records) {
        survey.add_file(&file.measurements.survey, file.entry.targets.is_some());
    }
    survey
}

/// Derives the gaps of a registered dataset again, once `files.withdrawn` has grown.
pub fn update_gaps(
    dataset: &mut Dataset,
    files: &mut DatasetFiles,
    assembly: &Assembly,
    measurements: &[Option<FileMeasurements>],
) -> ResolvedCoverage {
    let (mut survey, mut unverified_keys) = (DatasetSurvey::default(), BTreeSet::new());
    for (file, measurements) in files.files.iter().zip(measurements) {
        let Some(measurements) = measurements else { continue };
        if !is_withdrawn(files, file) {
            survey.add_file(&measurements.survey, file.targets.is_some());
        }
        if !measurements.is_verified {
            unverified_keys.extend(file.contigs.iter().map(|contig| contig.key.clone()));
        }
    }
    if dataset.targets.is_none() {
        set_gaps(dataset, assembly, &survey, |key| !unverified_keys.contains(key));
    }
    files.resolve_coverage(dataset, assembly, measurements)
}

/// Returns whether the gaps can depend on clusters that the previous record omitted, because the files that made
/// them redundant are gone.
fn needs_omitted_clusters(draft: &DatasetDraft, inspected: &InspectedFiles) -> bool {
    let Some(record) = &draft.previous_record else { return false };
    if draft.dataset.targets.is_some() || !inspected.files.iter().any(|file| file.measurements.omits_clusters) {
        return false;
    }
    for (key, contig) in survey_remaining_files(draft, inspected).contigs {
        if let Some((mut distribution, clusters)) = contig.survey.distribution.zip(record.omitted_clusters.get(&key)) {
            let gaps = distribution.find_gaps(None);
            extend_clusters(&mut distribution.clusters, clusters.clone());
            if distribution.find_gaps(None) != gaps {
                return true;
            }
        }
    }
    false
}
