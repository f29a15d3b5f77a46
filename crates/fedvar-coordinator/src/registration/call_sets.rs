//! The call sets of a dataset: their inference, their settings, and their description.

use std::collections::{BTreeSet, HashSet};

use fedvar_api::admin::CallSetProfile;
use fedvar_coverage::sample_names::{self, UnlabeledFile, check_repeated_names, list_comparable_files};
use fedvar_coverage::{Assay, CallSet, CallSetAssignment, CallSetId, FileFacts};
use fedvar_formats::description::identify_file;
use fedvar_genome::call_statistics::MIN_COHORT_SAMPLE_COUNT;
use fedvar_genome::coverage_class::ClassSet;
use fedvar_protocol::evidence_version::EvidenceVersion;
use fedvar_protocol::inspection::{FileDefinition, InspectedFile};
use itertools::Itertools;

use super::draft::DatasetDraft;
use super::inspection::InspectedFiles;
use super::positions::may_be_widened;
use super::validation::reject_dataset;
use crate::error::ApiResult;

fn collect_facts<'a>((definition, file): (&'a FileDefinition, &'a InspectedFile)) -> FileFacts<'a> {
    let (entry, survey) = (&file.entry, &file.measurements.survey);
    let distributions = survey.contigs.iter().filter_map(|contig| contig.survey.distribution.as_ref());
    FileFacts {
        call_set: definition.call_set.as_deref(),
        assay: definition.assay,
        signature: &file.measurements.signature,
        kinds: survey.kinds,
        record_count: distributions.map(|distribution| distribution.record_count).sum(),
        calls: (entry.evidence_version == EvidenceVersion::CURRENT || entry.sample_count < MIN_COHORT_SAMPLE_COUNT)
            .then(|| survey.sum_calls()),
        person_count: if entry.is_single_sample() { 1 } else { entry.sample_count * u32::from(entry.has_people()) },
        identity: identify_file(&entry.data.path, entry.data.version.size, &entry.index_digest)
            .pop()
            .unwrap_or_default(),
    }
}

impl DatasetDraft {
    /// Sets the call sets of the dataset, and that of each of `files`.
    pub fn assign_call_sets(&mut self, definitions: &[FileDefinition], files: &mut [InspectedFile]) -> ApiResult<()> {
        let facts = Vec::from_iter(definitions.iter().zip(&*files).map(collect_facts));
        let mut assignment = CallSetAssignment::infer(&facts).map_err(reject_dataset)?;
        self.set_call_sets(&assignment.call_sets)?;
        assignment.call_sets.clone_from(&self.dataset.call_sets);
        for (index, InspectedFile { entry, measurements, .. }) in files.iter_mut().enumerate() {
            let call_set = assignment.get_call_set(index);
            entry.call_set = Some(call_set.id);
            if measurements.is_verified {
                entry.content = call_set.derive_content(measurements.survey.kinds);
            }
        }
        Ok(())
    }

    /// Stores the inferred `call_sets`, with the dataset's settings and the classes of the active registration.
    pub fn set_call_sets(&mut self, call_sets: &[CallSet]) -> ApiResult<()> {
        let (dataset, previous) = (&mut self.dataset, self.previous.as_ref().map(|(dataset, _)| dataset));
        dataset.call_sets = call_sets.into();
        let mut previous_call_sets = previous.map_or(Vec::new(), |dataset| dataset.call_sets.clone());
        if previous.is_some_and(|dataset| dataset.evidence_version <= EvidenceVersion::RELEASE_0_4) {
            // Such a release inferred a structural class from any one long indel.
            let has_small_class =
                |call_set: &&mut CallSet| ClassSet::SMALL.subtract(call_set.inferred_classes) != ClassSet::SMALL;
            for call_set in previous_call_sets.iter_mut().filter(has_small_class) {
                call_set.spelled_classes = call_set.inferred_classes.subtract(ClassSet::SMALL);
            }
        }
        for call_set in &mut dataset.call_sets {
            call_set.apply_settings(
                dataset.assay,
                dataset.call_set_classes.get(&call_set.name).copied().unwrap_or_default(),
            );
            call_set.inherit_classes(&previous_call_sets);
        }
        let names = Vec::from_iter(call_sets.iter().map(|call_set| &call_set.name));
        let is_inherited = |name: &String| previous.is_some_and(|dataset| dataset.call_set_classes.contains_key(name));
        if let Some(name) = dataset.call_set_classes.keys().find(|name| !names.contains(name) && !is_inherited(name)) {
            return Err(reject_dataset(format!("call_set_classes names {name:?}, but the call sets are {names:?}")));
        }
        dataset.call_set_classes.retain(|name, _| names.contains(&name));
        Ok(())
    }

    pub fn has_only_listed_call_sets(&self) -> bool {
        let call_sets = &self.dataset.call_sets;
        !call_sets.is_empty() && call_sets.iter().all(|call_set| call_set.get_assay() == Assay::Listed)
    }

    /// Returns whether call set `id` covers only its own alleles, so that the density of its records is irrelevant.
    pub fn is_listed(&self, id: Option<CallSetId>) -> bool {
        self.dataset.call_sets.iter().any(|call_set| Some(call_set.id) == id && call_set.get_assay() == Assay::Listed)
    }
}

/// Returns the indexes of the files whose sample names identify their people, and those files.
fn list_unlabeled_files<'a>(
    definitions: impl Iterator<Item = &'a FileDefinition>,
    inspected: &'a InspectedFiles,
) -> (Vec<usize>, Vec<UnlabeledFile<'a>>) {
    let files = definitions.zip(&inspected.files).enumerate().filter(|(_, (definition, file))| {
        file.entry.has_people() && definition.person.is_none() && definition.sample_prefix.is_none()
    });
    let files = files.map(|(index, (definition, file))| {
        let survey = &file.measurements.survey;
        let file = UnlabeledFile {
            path: &definition.path,
            people: &inspected.sample_lists[&file.entry.sample_list_digest],
            pipeline: collect_facts((definition, file)).identify_pipeline(),
            has_small_variants: survey.kinds.to_content().covers_small,
            snv_extents: survey.contigs.iter().map(|contig| (&contig.key, contig.survey.snv_extent)).collect(),
            genotypes: &survey.genotypes,
        };
        (index, file)
    });
    files.unzip()
}

/// Returns the indexes of the reused files whose genotypes, which no record stores, must be compared with those of a
/// file that is new or has other people.
pub fn list_uncompared_files<'a>(
    draft: &DatasetDraft,
    definitions: impl Iterator<Item = &'a FileDefinition>,
    inspected: &'a InspectedFiles,
) -> BTreeSet<usize> {
    let Some((_, previous)) = &draft.previous else { return BTreeSet::new() };
    let previous_files: HashSet<_> =
        previous.files.iter().map(|file| (&file.data.path, file.sample_list_digest)).collect();
    let (file_indexes, files) = list_unlabeled_files(definitions, inspected);
    let was_compared = |&index: &usize| {
        let InspectedFile { entry, is_reused, .. } = &inspected.files[file_indexes[index]];
        *is_reused
            && previous_files.contains(&(&entry.data.path, draft.record.hash_with_key(&entry.sample_list_digest)))
    };
    let groups = list_comparable_files(&files).into_iter().filter(|group| !group.iter().all(was_compared));
    // Only exact extents may refuse a dataset.
    let has_repeated_names = check_repeated_names(&files).is_err();
    let widened_files = files.iter().positions(|file| {
        has_repeated_names && file.snv_extents.iter().any(|(_, extent)| extent.is_some_and(may_be_widened))
    });
    groups
        .flatten()
        .chain(widened_files)
        .map(|index| file_indexes[index])
        .filter(|&index| inspected.files[index].is_reused)
        .collect()
}

/// Refuses different people with one sample name, and then removes the files' genotypes, which must not be stored.
pub fn check_sample_names(definitions: &[FileDefinition], inspected: &mut InspectedFiles) -> ApiResult<()> {
    sample_names::check_sample_names(&list_unlabeled_files(definitions.iter(), inspected).1).map_err(reject_dataset)?;
    inspected.files.iter_mut().for_each(|file| file.measurements.survey.genotypes = Default::default());
    Ok(())
}

pub fn describe_call_set(call_set: &CallSet) -> CallSetProfile {
    CallSetProfile {
        name: call_set.name.clone(),
        file_count: call_set.file_count,
        classes: call_set.get_classes().list_names(),
        has_reference_blocks: call_set.has_reference_blocks,
        assay: call_set.get_assay().to_string(),
    }
}

/// Returns a warning with the declaration that `call_set` may need.
pub fn suggest_declaration(call_set: &CallSet) -> Option<String> {
    let name = &call_set.name;
    if call_set.get_classes() == ClassSet::NONE {
        return Some(format!(
            "call set {name} covers nothing, because its files show no class of variant; declare what its caller \
             examined in call_set_classes, such as --call-set-classes {name}=substitution,short_indel, or give its \
             files and others of that caller one call_set in the manifest"
        ));
    }
    if call_set.needs_declared_assay() {
        let cause = match call_set.is_from_plink {
            true => "PLINK has written it",
            false => "under 1% of its variants are singletons",
        };
        return Some(format!(
            "call set {name} covers only the alleles that it lists, because {cause}; if it holds every variant that \
             sequencing has found, set assay to sequenced (--assay sequenced), and otherwise to listed (--assay listed)"
        ));
    }
    let uncovered_classes = call_set.spelled_classes.subtract(call_set.get_classes());
    if uncovered_classes != ClassSet::NONE && call_set.get_assay() != Assay::Listed {
        let classes = uncovered_classes.list_names().join(",");
        return Some(format!(
            "call set {name} does not cover {classes}, because only a few of its files have a long indel; if its caller \
             finds structural variants, declare that with --call-set-classes {name}={classes}"
        ));
    }
    call_set.may_be_merged().then(|| {
        format!(
            "call set {name} has no reference call, so its non-carriers count as missing; if `bcftools merge` joined \
             files of only variants, set assay to merged (--assay merged)"
        )
    })
}
