//! Derives a dataset from its summary, which replaces its files.

use fedvar_coverage::CallSet;
use fedvar_coverage::survey::check_declared_length;
use fedvar_formats::description::{DatasetDescription, SummaryDescription};
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::call_statistics::CallStatistics;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::possible_interval::IntervalSource;
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::catalog::Assembly;
use fedvar_protocol::dataset::{DatasetContig, Targets};
use fedvar_protocol::inspection::{InspectSummary, InspectedSummary};
use itertools::Itertools;
use tokio::task::spawn_blocking;

use super::active::create_summary_directory;
use super::draft::DatasetDraft;
use super::sources::reject_file;
use super::validation::{Validator, check_exclusive_paths};
use crate::error::ApiResult;

pub async fn add_summary(validator: &Validator<'_>, mut draft: DatasetDraft, path: String) -> ApiResult<DatasetDraft> {
    draft.dataset.summary_path = Some(path.clone());
    check_exclusive_paths(&validator.catalog, &draft.dataset, std::iter::empty())?;
    let previous_object = draft.previous.as_ref().and_then(|(_, files)| Some(files.summary.as_ref()?.object.clone()));
    let previous_offset = draft.previous_record.as_ref().and_then(|record| record.summary_description_offset);
    let request =
        InspectSummary { site: draft.dataset.site.clone(), path, previous: previous_object.zip(previous_offset) };
    let summary = validator.readers.call_with_retries(&request).await?;
    let assemble_dataset = move || {
        let description = read_description(&summary, &draft.assembly);
        let description = description.map_err(|cause| reject_file("summary_path", &request.path, cause))?;
        let lengths = description.declared_lengths.iter();
        draft.set_declared_build(
            lengths.flat_map(|(key, lengths)| lengths.iter().flatten().map(move |&length| (key, length))),
        );
        inherit_summary_withdrawals(&mut draft, &summary, &description);
        if description.ungenotyped_people.iter().any(|person| draft.is_withdrawn(person)) {
            let cause = "it holds the records of a withdrawn person's file whose caller does not genotype; run \
                         `fedvar summarize` again, with this sheet as --samples";
            return Err(reject_file("summary_path", &request.path, cause));
        }
        apply_description(&mut draft, summary, description).map(|()| draft)
    };
    spawn_blocking(assemble_dataset).await?
}

/// `fedvar summarize` has applied the withdrawals of the active version to each of its descendants. Any other version
/// can have those people.
fn inherit_summary_withdrawals(draft: &mut DatasetDraft, summary: &InspectedSummary, description: &DatasetDescription) {
    let active_digest = draft.previous.as_ref().and_then(|(_, files)| Some(files.summary.as_ref()?.head_digest));
    let mut digests = description.ancestor_head_digests.iter().chain([&summary.pin.head_digest]);
    if !digests.any(|&digest| Some(digest) == active_digest) {
        draft.previous_people.directory.adopt_summary_withdrawals();
    }
}

fn set_people(draft: &mut DatasetDraft, description: &DatasetDescription) -> ApiResult<()> {
    let (record, previous_files) = (&draft.record, &draft.previous_people.release.ownerless_files);
    let hashes = (description.ownerless_files.iter().flatten())
        .map(|file| file.select_hash(|hash| previous_files.contains(&record.create_pseudonym(hash))));
    let compared_files = hashes.map(|hash| record.create_pseudonym(&hash)).collect();
    let directory = create_summary_directory(record, description);
    draft.add_withdrawn_names(description.iter_withdrawn_people());
    draft.set_people(&description.people, &description.ungenotyped_people, directory, compared_files, |_, _| None)
}

/// Returns the description of `summary`, if it was made for `assembly`.
fn read_description(summary: &InspectedSummary, assembly: &Assembly) -> Result<DatasetDescription, String> {
    let mut description = match SummaryDescription::decode(&summary.description).map_err(|error| error.to_string())? {
        SummaryDescription::Dataset(description) => description,
        SummaryDescription::File(_) => {
            return Err("it is the summary of one file; list it in files, with that file".into());
        }
    };
    if description.people.len() != summary.person_count as usize || !description.excluded_people.is_sorted() {
        return Err("its description contradicts its page index".into());
    }
    let id = &assembly.id;
    if description.reference_digest != assembly.reference.as_ref().map(|reference| reference.digest) {
        let remedy = assembly.reference.as_ref().map_or("with --rebuild and without --reference".into(), |reference| {
            format!(
                "with the operator's file as --reference. Both must have the same bases and the same {} contigs, so \
                 one more decoy or ALT contig is a difference",
                reference.contigs.len()
            )
        });
        return Err(format!("it was not made for the reference of assembly {id}; run `fedvar summarize` {remedy}"));
    }
    let is_other = |name: &&String| HumanAssembly::from_name(id).is_some_and(|human| human.name() != *name);
    if let Some(name) = description.target_assemblies.iter().find(is_other) {
        return Err(format!(
            "a targets_path of its manifest states assembly {name}; use BED files of assembly {id}, and run `fedvar \
             summarize --rebuild`"
        ));
    }
    if assembly.reference.is_none() {
        check_declared_lengths(&mut description, assembly)?;
    }
    let aliases = description.survey.aliases.iter().map(|(alias, key)| (alias.as_str(), key));
    for (name, key) in description.survey.contigs.iter().map(|(key, contig)| (&*contig.name, key)).chain(aliases) {
        if assembly.resolve_contig(name).map_err(|error| error.to_string())? != *key {
            return Err(format!(
                "it has contig {name} as {key}, which is wrong in assembly {id}; register its files instead"
            ));
        }
    }
    let y_contig = description.survey.contigs.get(&ContigKey::new("Y"));
    let mut regions = HumanAssembly::from_name(id).into_iter().flat_map(PseudoautosomalRegion::list_regions);
    if y_contig.is_some_and(|contig| regions.any(|region| contig.survey.occupied_regions.contains(&region.on_y))) {
        return Err("it has variants in a pseudoautosomal region of Y, which `fedvar summarize` moves to X only with \
                    a whole --reference; use one, or register its files instead"
            .into());
    }
    if let Some(human) = find_moving_assembly(assembly).filter(|_| HumanAssembly::from_name(id).is_none()) {
        let clusters = y_contig.and_then(|contig| contig.survey.distribution.as_ref()).map(|records| &records.clusters);
        let has_records = |region: &PseudoautosomalRegion| clusters.is_some_and(|list| overlaps_any(list, region.on_y));
        let has_x = description.survey.contigs.contains_key(&ContigKey::new("X"));
        if has_x && PseudoautosomalRegion::list_regions(human).iter().any(has_records) {
            return Err(format!(
                "it has the pseudoautosomal variants of Y on X too, where only an assembly named {} searches them; use \
                 that name in place of {id}, or register its files instead",
                human.name()
            ));
        }
    }
    Ok(description)
}

/// Returns the human assembly as which `fedvar summarize` takes the reference of `assembly`.
fn find_moving_assembly(assembly: &Assembly) -> Option<HumanAssembly> {
    HumanAssembly::from_x_length(assembly.get_reference_length(&ContigKey::new("X"))?)
}

/// Without a reference, `fedvar summarize` cannot know which lengths the assembly has.
fn check_declared_lengths(description: &mut DatasetDescription, assembly: &Assembly) -> Result<(), String> {
    for (key, lengths) in &description.declared_lengths {
        let mut checks =
            lengths.iter().map(|&length| check_declared_length(key, length, assembly.get_expected_length(key)));
        if key.is_mitochondrial() && checks.clone().all(|outcome| outcome.is_err()) {
            let contig = description.survey.contigs.remove(key);
            description.survey.ignored_contigs.extend(contig.map(|contig| contig.name));
        } else if let Some(error) = checks.find_map(Result::err) {
            return Err(format!("in one of its files, {error}; remove such files from the manifest"));
        }
    }
    Ok(())
}

/// Completes the `call_sets` of a summary of version 0.4 with those fields of [`InspectedSummary`]. The sample has the
/// variants of all call sets, so it shows nothing if several have small variants.
pub fn apply_inspection(call_sets: &mut [CallSet], sampled_calls: Option<CallStatistics>, needs_new_read: bool) {
    call_sets.iter_mut().for_each(|call_set| call_set.needs_new_read = needs_new_read);
    let Some(calls) = sampled_calls else { return };
    let has_small_variants = |call_set: &&mut CallSet| call_set.inferred_classes.get_types().overlaps(TypeSet::SMALL);
    if let Ok(call_set) = call_sets.iter_mut().filter(has_small_variants).exactly_one() {
        call_set.lacks_singletons = Some(calls.lacks_singletons());
    }
}

fn apply_description(
    draft: &mut DatasetDraft,
    summary: InspectedSummary,
    mut description: DatasetDescription,
) -> ApiResult<()> {
    for (key, (variant_extent, sizes)) in summary.contigs {
        let Some(contig) = description.survey.contigs.get(&key) else { continue };
        let extent = variant_extent.into_iter().chain(contig.survey.get_extent()).reduce(Interval::enclose);
        if let Some(extent) = extent {
            draft.dataset.contigs.insert(key, DatasetContig::for_summary(contig.name.clone(), extent, sizes));
        }
    }
    apply_inspection(&mut description.call_sets, summary.sampled_calls, summary.needs_new_read);
    draft.set_call_sets(&description.call_sets)?;
    draft.apply_survey(&description.survey, |_| true)?;
    let mut target_contigs = description.target_contigs.clone();
    if description.has_untargeted_single_sample_file {
        target_contigs.extend(draft.dataset.targets.iter().flat_map(Targets::keys).cloned());
    }
    target_contigs.extend(IntervalSource::list_queried_contigs(&description.long_interval_contigs));
    // The people of a file whose records on a contig are ignored must not count as reference there.
    for name in &description.survey.ignored_contigs {
        target_contigs.remove(&draft.assembly.resolve_alias(ContigKey::new(name)));
    }
    draft.add_target_contigs(target_contigs);
    set_people(draft, &description)?;
    draft.coverage_fault = draft.find_summary_coverage_fault(&description);
    draft.record.paths = description.file_hashes.iter().map(|hash| draft.record.create_pseudonym(hash)).collect();
    let encode_identities = |hashes: &Vec<_>| hashes.iter().map(|hash| draft.record.encode_identity(hash)).collect();
    draft.record.file_identities = description.file_identities.as_ref().map(encode_identities);
    (draft.sources.paths, draft.sources.identities) = (description.file_hashes, description.file_identities);
    draft.sources.header_hashes = description.header_hashes;
    draft.earlier_head_digests = description.earlier_head_digests;
    draft.record.summary_description_offset = Some(summary.description_offset);
    draft.dataset.summary_version_path = Some(summary.pin.object.path.clone());
    draft.dataset.evidence_version = summary.evidence_version;
    (draft.dataset.is_verified, draft.files.summary) = (true, Some(summary.pin));
    Ok(())
}
