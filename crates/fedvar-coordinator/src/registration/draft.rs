//! A dataset while it is validated: the steps that are the same for files and for a summary.

use std::collections::HashSet;
use std::sync::Arc;

use fedvar_coverage::survey::DatasetSurvey;
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_people::withdrawal::{Consent, ConsentSheet, Release};
use fedvar_protocol::Digest;
use fedvar_protocol::catalog::{Assembly, Catalog};
use fedvar_protocol::dataset::{Dataset, DatasetContig, DatasetFiles, NameComparison};
use fedvar_protocol::inspection::NameHash;
use fedvar_protocol::person_directory::{FormerWithdrawals, PersonDirectory, Pseudonym};

use super::active::{ActivePeople, ActiveRegistration};
use super::coverage::{CoverageChecker, CoverageFault};
use super::exclusivity::SourceHashes;
use super::former_withdrawals::{check_former_withdrawals, check_ownerless_files};
use super::lineage::has_new_withdrawal;
use super::positions::store_record;
use super::record::RegistrationRecord;
use super::sheet::SampleSheet;
use super::validation::reject_dataset;
use crate::error::{ApiError, ApiResult};

pub struct DatasetDraft {
    pub assembly: Arc<Assembly>,
    pub dataset: Dataset,
    pub files: DatasetFiles,
    pub record: RegistrationRecord,
    pub sources: SourceHashes,
    pub sheet: Option<Arc<SampleSheet>>,
    consents: ConsentSheet<Pseudonym>,
    pub coverage_checker: CoverageChecker,
    pub coverage_fault: Option<CoverageFault>,
    pub previous: Option<(Arc<Dataset>, Arc<DatasetFiles>)>,
    pub previous_record: Option<RegistrationRecord>,
    /// Empty without `previous`.
    pub previous_people: ActivePeople,
    /// See [`fedvar_formats::description::DatasetDescription::earlier_head_digests`].
    pub earlier_head_digests: Vec<Digest>,
    former_withdrawals: Arc<[FormerWithdrawals]>,
}

impl DatasetDraft {
    /// `catalog` has the site of `dataset`.
    pub fn new(
        catalog: &Catalog,
        assembly: Arc<Assembly>,
        dataset: Dataset,
        active: Option<ActiveRegistration>,
        sheet: Option<Arc<SampleSheet>>,
        coverage_checker: CoverageChecker,
    ) -> Self {
        let (previous, previous_record, previous_people) = active
            .map(|active| (Some((active.dataset, active.files)), active.record, active.people))
            .unwrap_or_default();
        let record = RegistrationRecord::new(previous_record.as_ref(), &catalog.sites[&dataset.site].url);
        let consents = sheet.as_ref().map(|sheet| sheet.index_consents(&record)).unwrap_or_default();
        let (files, sources) = Default::default();
        let former_withdrawals = catalog.former_withdrawals.get(&dataset.site).cloned().unwrap_or_default();
        Self {
            assembly,
            dataset,
            files,
            record,
            sources,
            sheet,
            coverage_checker,
            coverage_fault: None,
            previous,
            previous_record,
            earlier_head_digests: Vec::new(),
            consents,
            former_withdrawals,
            previous_people,
        }
    }

    /// Sets the gaps and the ignored contigs, once the dataset has its contigs with records.
    /// `is_surveyed` is true for a contig if `survey` describes all of its records.
    pub fn apply_survey(&mut self, survey: &DatasetSurvey, is_surveyed: impl Fn(&ContigKey) -> bool) -> ApiResult<()> {
        let dataset = &mut self.dataset;
        dataset.ignored_contigs = survey.ignored_contigs.iter().cloned().collect();
        if let Some((targets, path)) = dataset.targets.as_ref().zip(dataset.targets_path.as_ref()) {
            if !dataset.contigs.is_empty() && !dataset.contigs.keys().any(|key| targets.contains_key(key)) {
                let cause = "no interval is on a contig where the dataset has a record";
                return Err(reject_dataset(format!("targets_path {path:?}: {cause}")));
            }
            return Ok(());
        }
        set_gaps(dataset, &self.assembly, survey, is_surveyed);
        Ok(())
    }

    /// Adds those of `keys`, on which a single-sample file has targets or a breakend has its mate, that have no record.
    pub fn add_target_contigs(&mut self, keys: impl IntoIterator<Item = ContigKey>) {
        for key in keys.into_iter().filter(|key| self.assembly.can_have_contig(key)) {
            self.dataset.contigs.entry(key).or_insert_with_key(DatasetContig::for_targets);
        }
    }

    /// `lengths` are those that the headers of the dataset's files declare for its contigs.
    pub fn set_declared_build<'a>(&mut self, lengths: impl Iterator<Item = (&'a ContigKey, u64)>) {
        let lacks_reference = self.assembly.reference.is_none();
        self.dataset.declared_build = lacks_reference.then(|| HumanAssembly::from_lengths(lengths)).flatten();
    }

    pub fn is_withdrawn(&self, person: &NameHash) -> bool {
        self.previous_people.directory.withdrawals.is_withdrawn(&self.consents, &self.record.create_pseudonym(person))
    }

    /// Returns whether the registration of the replaced dataset has compared its people with those of the site's others.
    fn has_compared_people(&self) -> bool {
        self.previous.as_ref().is_some_and(|(dataset, _)| dataset.name_comparison == NameComparison::Enforced)
    }

    /// A summary keeps the file of a withdrawn owner, so after a restore each of its owners needs `yes` or `no` again.
    fn forget_unidentified_owners(&mut self) {
        let ActivePeople { directory, release } = &mut self.previous_people;
        let has_withdrawn_owner = self.previous.as_ref().is_some_and(|(dataset, _)| dataset.has_withdrawn_owner);
        if has_withdrawn_owner && directory.withdrawals.unidentified_count > 0 {
            for owner in directory.file_owners.iter().filter(|owner| owner.file_index.is_none()) {
                if self.consents.get(&owner.person).is_none_or(|row| row.consent == Consent::Unstated) {
                    release.people.remove(&owner.person);
                }
            }
        }
    }

    /// Adds those of `names` to [`SourceHashes::withdrawn_names`] that the replaced dataset has not withdrawn.
    pub fn add_withdrawn_names<'a>(&mut self, names: impl Iterator<Item = &'a NameHash>) {
        let ActivePeople { directory, release } = &self.previous_people;
        let earlier_people: HashSet<_> = directory.iter_withdrawn_people().collect();
        let is_new = |name: &&NameHash| {
            let person = self.record.create_pseudonym(*name);
            // After a restore, a name that was not counted can be an earlier withdrawal.
            !earlier_people.contains(&person)
                && (directory.withdrawals.unidentified_count == 0 || release.people.contains(&person))
        };
        self.sources.withdrawn_names.extend(names.filter(is_new));
    }

    /// Returns those of the sheet and of the summary, once the people are set.
    fn list_withdrawn_people(&self) -> Vec<Pseudonym> {
        self.files.person_directory.iter().flat_map(PersonDirectory::iter_withdrawn_people).collect()
    }

    /// Returns false if the draft's summary can be that of another cohort with equal file identities.
    fn continues_previous_summary(&self, files: &DatasetFiles, record: &RegistrationRecord) -> bool {
        let Some((previous, summary)) = files.summary.as_ref().zip(self.files.summary.as_ref()) else { return true };
        let people: HashSet<_> = self.record.people.iter().copied().chain(self.list_withdrawn_people()).collect();
        previous.head_digest == summary.head_digest
            || self.earlier_head_digests.contains(&previous.head_digest)
            || record.people.iter().any(|person| people.contains(person))
    }

    /// Applies the withdrawals and the sample sheet to `people`, which are by person number, and to `owners`.
    ///
    /// `directory` has the fields that follow from the data alone. `compared_files` is its `ownerless_files` as the
    /// previous release would identify them. `describe_first` names the first file with one of some people or paths.
    pub fn set_people(
        &mut self,
        people: &[NameHash],
        owners: &[NameHash],
        mut directory: PersonDirectory,
        compared_files: HashSet<Pseudonym>,
        describe_first: impl Fn(&RegistrationRecord, &HashSet<Pseudonym>) -> Option<String>,
    ) -> ApiResult<()> {
        self.files.sheet = self.sheet.as_ref().map(|sheet| sheet.pin_people(people, owners)).transpose()?;
        let mut release = Release { ownerless_files: compared_files, ..Release::default() };
        release.people.extend(directory.file_owners.iter().map(|owner| owner.person));
        release.people.extend(&directory.summary_withdrawals);
        for (number, person) in (0..).zip(people) {
            let (pseudonym, is_withdrawn) = (self.record.create_pseudonym(person), self.is_withdrawn(person));
            self.dataset.withdrawn_count += u32::from(is_withdrawn);
            if directory.uncounted_numbers.binary_search(&number).is_ok() {
                continue;
            }
            release.people.insert(pseudonym);
            if is_withdrawn {
                self.files.withdrawn.push(number);
            } else {
                self.sources.people.push(*person);
                self.record.people.push(pseudonym);
            }
        }
        self.forget_unidentified_owners();
        let previous_release = self.previous.as_ref().map(|_| &self.previous_people.release);
        let withdrawals =
            self.previous_people.directory.withdrawals.accept_release(&self.consents, previous_release, &release);
        directory.withdrawals = withdrawals
            .map_err(|error| reject_dataset(error.format_message(|ids| describe_first(&self.record, ids))))?;
        let withdrawn_people: HashSet<_> = directory.iter_withdrawn_people().collect();
        if let Some(sheet) = self.sheet.clone() {
            self.add_withdrawn_names(sheet.iter_withdrawn_names());
        }
        // See `super::shared_withdrawals`, which can miss a restored person's name.
        let needs_comparison = self.previous.as_ref().is_some_and(|(dataset, files)| {
            dataset.is_withheld || files.person_directory.as_ref().is_some_and(|directory| directory.is_incomplete)
        });
        let is_added_without_consent = |person: &NameHash| {
            let pseudonym = self.record.create_pseudonym(person);
            let is_known = !needs_comparison
                && self.has_compared_people()
                && self.previous_people.release.people.contains(&pseudonym);
            !is_known
                && !withdrawn_people.contains(&pseudonym)
                && self.consents.get(&pseudonym).is_none_or(|row| row.consent == Consent::Unstated)
        };
        self.sources.people_without_consent =
            self.sources.people.iter().chain(owners).copied().filter(is_added_without_consent).collect();
        let describe_first = |ids: &_| describe_first(&self.record, ids);
        let added_files = &release.ownerless_files - &self.previous_people.release.ownerless_files;
        check_former_withdrawals(
            &self.former_withdrawals,
            &self.record,
            &self.sources.people_without_consent,
            describe_first,
        )
        .and_then(|()| check_ownerless_files(&self.former_withdrawals, added_files, describe_first))
        .map_err(reject_dataset)?;
        self.dataset.has_withdrawn_owner |= directory.may_have_withdrawn_owner();
        directory.uncounted_numbers.extend(&self.files.withdrawn);
        directory.uncounted_numbers.sort_unstable();
        self.dataset.sample_count = people.len() as u32;
        self.dataset.excluded_count = directory.uncounted_numbers.len() as u32;
        if let Some((sheet, pin)) = self.sheet.as_ref().zip(self.files.sheet.as_ref()) {
            self.dataset.generalized_person_counts =
                sheet.count_generalized_people(&self.dataset, pin, &directory.uncounted_numbers);
        }
        self.sources.has_new_withdrawal = (self.previous.as_ref())
            .is_some_and(|(_, files)| has_new_withdrawal(files, &self.previous_people.directory, &directory));
        self.files.person_directory = Some(directory);
        Ok(())
    }

    pub fn finish(mut self, limits_removals: bool) -> ApiResult<(Dataset, DatasetFiles, SourceHashes)> {
        let previous = self.previous.as_ref().map(|(dataset, files)| (&**dataset, &**files));
        let changes = self.record.count_changes(&self.list_withdrawn_people(), previous, self.previous_record.as_ref());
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
        let mut continued_record = None;
        if let Some(((dataset, files), record)) = previous.zip(self.previous_record.as_ref()) {
            if limits_removals && record.lacks_people(dataset) && changes.removed_file_count > dataset.file_count / 10 {
                let message = format!(
                    "this registration would remove {} of the dataset's {} files, whose people are unknown since a \
                     restore; list every file that should stay, or confirm with --replace",
                    changes.removed_file_count, dataset.file_count
                );
                return Err(ApiError::conflict("too_many_removals", message));
            }
            let is_same_cohort = (&dataset.site, &dataset.assembly) == (&self.dataset.site, &self.dataset.assembly)
                && self.continues_previous_summary(files, record);
            continued_record = is_same_cohort.then_some(record);
            self.sources.adds_no_file =
                is_same_cohort && changes.added_file_count == 0 && self.sources.has_only_identities_of(record, files);
        }
        let compared_record = continued_record.filter(|_| self.has_compared_people());
        self.sources.set_additions(&self.files, compared_record);
        self.dataset.name_comparison = NameComparison::Enforced;
        (self.dataset.changes, self.dataset.file_count) = (changes, self.record.paths.len() as u32);
        self.check_coverage_fault()?;
        self.record.header_hashes =
            self.sources.header_hashes.iter().map(|hash| self.record.create_pseudonym(hash)).collect();
        store_record(&mut self.dataset, &mut self.files, self.record);
        Ok((self.dataset, self.files, self.sources))
    }
}

/// Sets the gaps of a dataset without targets, on the contigs that `is_surveyed` selects.
pub fn set_gaps(
    dataset: &mut Dataset,
    assembly: &Assembly,
    survey: &DatasetSurvey,
    is_surveyed: impl Fn(&ContigKey) -> bool,
) {
    for (key, contig) in dataset.contigs.iter_mut().filter(|(key, _)| is_surveyed(key)) {
        if let Some(distribution) = survey.contigs.get(key).and_then(|contig| contig.survey.distribution.as_ref()) {
            contig.gaps = distribution.find_gaps(assembly.get_reference_length(key));
        }
    }
}
