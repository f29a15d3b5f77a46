//! A dataset while it is validated: the steps that are the same for files and for a summary.

use std::collections::HashSet;
use std::sync::Arc;

use fedvar_coverage::survey::DatasetSurvey;
use fedvar_genome::contig::ContigKey;
use fedvar_protocol::Digest;
use fedvar_protocol::catalog::{Assembly, Catalog};
use fedvar_protocol::dataset::{Dataset, DatasetContig, DatasetFiles};
use fedvar_protocol::inspection::NameHash;

use super::coverage::{CoverageChecker, CoverageFault};
use super::exclusivity::SourceHashes;
use super::record::{Pseudonym, RegistrationRecord};
use super::sheet::SampleSheet;
use super::validation::reject_dataset;
use crate::error::{ApiError, ApiResult};

pub struct DatasetDraft {
    pub assembly: Arc<Assembly>,
    pub dataset: Dataset,
    pub files: DatasetFiles,
    pub record: RegistrationRecord,
    pub sources: SourceHashes,
    pub sheet: Option<SampleSheet>,
    pub coverage_checker: CoverageChecker,
    pub coverage_fault: Option<CoverageFault>,
    /// Refuses the registration unless it withdraws somebody. The targets that it names then cover nothing.
    pub empty_targets_error: Option<ApiError>,
    pub previous: Option<(Arc<Dataset>, Arc<DatasetFiles>)>,
    pub previous_record: Option<RegistrationRecord>,
    /// The people whom `fedvar summarize --samples` has withdrawn.
    pub summary_withdrawals: Vec<Pseudonym>,
    pub withdrawn_people: Vec<Pseudonym>,
    /// See [`fedvar_formats::description::DatasetDescription::earlier_head_digests`].
    pub earlier_head_digests: Vec<Digest>,
}

impl DatasetDraft {
    /// `catalog` has the site of `dataset`.
    pub fn new(
        catalog: &Catalog,
        assembly: Arc<Assembly>,
        dataset: Dataset,
        sheet: Option<SampleSheet>,
        coverage_checker: CoverageChecker,
    ) -> Self {
        let previous = catalog.datasets.get(&dataset.id).cloned().zip(catalog.dataset_files.get(&dataset.id).cloned());
        let previous_record =
            previous.as_ref().and_then(|(_, files)| RegistrationRecord::decode(&files.registration_record));
        let record = RegistrationRecord::new(previous_record.as_ref(), &catalog.sites[&dataset.site].url);
        let (files, sources, withdrawn_people) = Default::default();
        Self {
            assembly,
            dataset,
            files,
            record,
            sources,
            sheet,
            coverage_checker,
            coverage_fault: None,
            empty_targets_error: None,
            previous,
            previous_record,
            summary_withdrawals: Vec::new(),
            earlier_head_digests: Vec::new(),
            withdrawn_people,
        }
    }

    /// Sets `empty_targets_error`, or fails with `error` if the registration can withdraw nobody.
    pub fn defer_empty_targets_error(&mut self, error: Option<ApiError>) -> ApiResult<()> {
        let Some(error) = error else { return Ok(()) };
        if self.previous.is_none() {
            return Err(error);
        }
        self.empty_targets_error.get_or_insert(error);
        Ok(())
    }

    /// Sets the gaps and the ignored contigs, once the dataset has its contigs with records.
    /// `is_surveyed` is true for a contig if `survey` describes all of its records.
    pub fn apply_survey(&mut self, survey: &DatasetSurvey, is_surveyed: impl Fn(&ContigKey) -> bool) -> ApiResult<()> {
        let dataset = &mut self.dataset;
        dataset.ignored_contigs = survey.ignored_contigs.iter().cloned().collect();
        if let Some((targets, path)) = dataset.targets.as_ref().zip(dataset.targets_path.as_ref()) {
            if !dataset.contigs.is_empty()
                && !targets.is_empty()
                && !dataset.contigs.keys().any(|key| targets.contains_key(key))
            {
                let cause = "no interval is on a contig where the dataset has a record";
                return Err(reject_dataset(format!("targets_path {path:?}: {cause}")));
            }
            return Ok(());
        }
        for (key, contig) in dataset.contigs.iter_mut().filter(|(key, _)| is_surveyed(key)) {
            if let Some(distribution) = survey.contigs.get(key).and_then(|contig| contig.survey.distribution.as_ref()) {
                contig.gaps = distribution.find_gaps(self.assembly.get_reference_length(key));
            }
        }
        Ok(())
    }

    /// Adds those of `keys`, on which a single-sample file has targets or a breakend has its mate, that have no record.
    pub fn add_target_contigs(&mut self, keys: impl IntoIterator<Item = ContigKey>) {
        for key in keys.into_iter().filter(|key| self.assembly.can_have_contig(key)) {
            self.dataset.contigs.entry(key).or_insert_with_key(DatasetContig::for_targets);
        }
    }

    pub fn is_withdrawn(&self, person: &NameHash) -> bool {
        self.sheet.as_ref().is_some_and(|sheet| sheet.is_withdrawn(person))
    }

    /// Returns whether the sheet or the summary withdraws somebody whose records the active dataset has.
    pub fn withdraws_somebody(&self) -> bool {
        let Some((dataset, files)) = &self.previous else { return false };
        let withdrawn_people: HashSet<_> = self.withdrawn_people.iter().chain(&self.summary_withdrawals).collect();
        let has_withdrawn_person = match self.previous_record.as_ref().filter(|record| !record.lacks_people(dataset)) {
            Some(record) => record.people.iter().any(|person| withdrawn_people.contains(person)),
            None => {
                withdrawn_people.len() > dataset.withdrawn_count as usize
                    || self.files.withdrawn.iter().any(|number| files.withdrawn.binary_search(number).is_err())
            }
        };
        // The people of a file without genotypes are in no record. Their withdrawal empties the file.
        let emptied_files = self.files.files.iter().zip(&self.record.measurements).filter(|(_, file)| file.is_none());
        let emptied_paths: HashSet<_> = emptied_files.map(|(file, _)| &file.data.path).collect();
        has_withdrawn_person
            || self.dataset.withdrawn_count > dataset.withdrawn_count
            || files.files.iter().any(|file| !file.contigs.is_empty() && emptied_paths.contains(&file.data.path))
    }

    /// Returns false if the draft's summary can be that of another cohort with equal file identities.
    fn continues_previous_summary(&self, files: &DatasetFiles, record: &RegistrationRecord) -> bool {
        let Some((previous, summary)) = files.summary.as_ref().zip(self.files.summary.as_ref()) else { return true };
        let people: HashSet<_> = self.record.people.iter().chain(&self.withdrawn_people).collect();
        previous.head_digest == summary.head_digest
            || self.earlier_head_digests.contains(&previous.head_digest)
            || record.people.iter().any(|person| people.contains(person))
    }

    /// Applies the sample sheet to `people`, which are by person number. `excluded_numbers` are in no answer anyway.
    /// `other_people` can be withdrawn too, and have no number.
    pub fn set_people(
        &mut self,
        people: &[NameHash],
        excluded_numbers: &[u32],
        other_people: &[NameHash],
    ) -> ApiResult<()> {
        for (number, person) in (0..).zip(people) {
            let is_excluded = excluded_numbers.binary_search(&number).is_ok();
            if self.is_withdrawn(person) {
                self.withdrawn_people.push(self.record.create_pseudonym(person));
                self.files.withdrawn.extend((!is_excluded).then_some(number));
            } else if !is_excluded {
                self.sources.people.push(*person);
                self.record.people.push(self.record.create_pseudonym(person));
            }
        }
        let erased_people = self.list_erased_people();
        let other_people = [other_people, &erased_people].concat();
        self.files.sheet = self.sheet.as_ref().map(|sheet| sheet.pin_people(people, &other_people)).transpose()?;
        self.dataset.sample_count = people.len() as u32;
        self.dataset.excluded_count = (people.len() - self.record.people.len()) as u32;
        self.dataset.withdrawn_count = self.withdrawn_people.len() as u32;
        self.withdrawn_people.extend(erased_people.iter().map(|person| self.record.create_pseudonym(person)));
        Ok(())
    }

    /// Returns the withdrawn people whom the active dataset has, and the draft's files lack. It is empty if the draft
    /// adds a person, who can be one of them under another name.
    fn list_erased_people(&self) -> Vec<NameHash> {
        let Some((sheet, record)) = self.sheet.as_ref().zip(self.previous_record.as_ref()) else { return Vec::new() };
        let mut previous_people: HashSet<_> = record.people.iter().collect();
        if !self.record.people.iter().all(|person| previous_people.contains(person)) {
            return Vec::new();
        }
        self.withdrawn_people.iter().for_each(|person| _ = previous_people.remove(person));
        let is_erased = |person: &NameHash| previous_people.contains(&record.create_pseudonym(person));
        sheet.iter_withdrawn_people().copied().filter(is_erased).collect()
    }

    pub fn finish(mut self, limits_removals: bool) -> ApiResult<(Dataset, DatasetFiles, SourceHashes)> {
        let previous = self.previous.as_ref().map(|(dataset, files)| (&**dataset, &**files));
        let changes = self.record.count_changes(&self.withdrawn_people, previous, self.previous_record.as_ref());
        let previous_count = previous.map_or(0, |(dataset, _)| dataset.count_people());
        if limits_removals && changes.removed_person_count > previous_count / 10 {
            let message = format!(
                "this registration would remove {} of the dataset's {previous_count} people and {} files, and add {} \
                 people and {} files; list every file that should stay, or confirm with --replace",
                changes.removed_person_count,
                changes.removed_file_count,
                changes.added_person_count,
                changes.added_file_count
            );
            return Err(ApiError::conflict("too_many_removals", message));
        }
        if let Some(((dataset, files), record)) = previous.zip(self.previous_record.as_ref()) {
            if limits_removals && record.lacks_people(dataset) && changes.removed_file_count > dataset.file_count / 10 {
                let message = format!(
                    "this registration would remove {} of the dataset's {} files, whose people are unknown since a \
                     restore; list every file that should stay, or confirm with --replace",
                    changes.removed_file_count, dataset.file_count
                );
                return Err(ApiError::conflict("too_many_removals", message));
            }
            self.sources.adds_no_file = (&dataset.site, &dataset.assembly)
                == (&self.dataset.site, &self.dataset.assembly)
                && changes.added_file_count == 0
                && self.continues_previous_summary(files, record)
                && self.sources.has_only_identities_of(record, files);
        }
        (self.dataset.changes, self.dataset.file_count) = (changes, self.record.paths.len() as u32);
        if let Some(error) = self.empty_targets_error.take().filter(|_| !self.withdraws_somebody()) {
            return Err(error);
        }
        self.check_coverage_fault()?;
        self.record.header_hashes =
            self.sources.header_hashes.iter().map(|hash| self.record.create_pseudonym(hash)).collect();
        self.files.registration_record = self.record.encode();
        Ok((self.dataset, self.files, self.sources))
    }
}
