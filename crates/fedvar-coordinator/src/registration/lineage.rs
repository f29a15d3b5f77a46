//! Decides whether a registration can add a hit to the active one, which watches must know.

use std::collections::HashSet;
use std::sync::Arc;

use fedvar_coverage::CallSet;
use fedvar_protocol::Digest;
use fedvar_protocol::dataset::{Dataset, DatasetFiles, Lineage, SampleNumbering};
use fedvar_protocol::file::FileEntry;
use fedvar_protocol::person_directory::PersonDirectory;

use super::record::RegistrationRecord;
use super::{collect_withdrawals, have_same_data, have_same_definition};

/// A watch can still have the counts of a removed dataset with this ID, so withdrawals start from a count that it lacks.
pub fn create_lineage(files: &Arc<DatasetFiles>, catalog_version: u64) -> Lineage {
    let has_withdrawal = !collect_withdrawals(Some(files)).is_empty();
    let withdrawal_commit_count = if has_withdrawal { (1 << 30) + (catalog_version % (1 << 30)) as u32 } else { 0 };
    Lineage { content_version: None, withdrawal_commit_count }
}

/// Returns whether `new` has a withdrawal that no commit has counted. Those of a summary arrive together with its data.
///
/// `known` is the directory of `active`, with the people whom the registration has identified since a restore.
pub fn has_new_withdrawal(active: &DatasetFiles, known: &PersonDirectory, new: &PersonDirectory) -> bool {
    let known_people: HashSet<_> = known.iter_withdrawn_people().collect();
    // The sheet's withdrawals of counted people are committed, so its others can be the unidentified ones.
    let has_unidentified_person =
        active.person_directory.as_ref().is_some_and(|directory| directory.withdrawals.unidentified_count > 0);
    let sheet_people = new.withdrawals.people.iter().filter(|_| !has_unidentified_person);
    sheet_people.chain(&new.summary_withdrawals).any(|person| !known_people.contains(person))
}

/// Returns the lineage of `new`. `active` has the withdrawals of its sheet.
pub fn derive_lineage(
    active: (&Dataset, &Arc<DatasetFiles>),
    new: (&Dataset, &Arc<DatasetFiles>),
    has_new_withdrawal: bool,
) -> Lineage {
    let get_values_digest = |files: &DatasetFiles| files.sheet.as_ref().and_then(|sheet| sheet.values_digest);
    let is_same = have_same_settings(active.0, new.0)
        && (have_same_data(active.1, new.1) || have_same_counted_data(active, new))
        && get_values_digest(active.1) == get_values_digest(new.1);
    Lineage {
        content_version: is_same.then(|| active.0.get_content_version()),
        withdrawal_commit_count: active.0.lineage.withdrawal_commit_count + u32::from(has_new_withdrawal),
    }
}

/// Ignores the fields that follow from the files. The commit of a withdrawal does not derive them again, so they can still
/// describe a withdrawn person's file.
fn have_same_settings(active: &Dataset, new: &Dataset) -> bool {
    let is_active = |call_set: &CallSet| {
        let get_settings = |call_set: &CallSet| (call_set.id, call_set.declared_assay, call_set.needs_new_read);
        active.call_sets.iter().map(get_settings).any(|settings| settings == get_settings(call_set))
    };
    let Dataset { sample_count, excluded_count, withdrawn_count, file_count, declared_build, .. } = *active;
    let settings = Dataset {
        sample_count,
        excluded_count,
        withdrawn_count,
        file_count,
        declared_build,
        is_withheld: active.is_withheld,
        contigs: active.contigs.clone(),
        ignored_contigs: active.ignored_contigs.clone(),
        call_sets: active.call_sets.clone(),
        generalized_person_counts: active.generalized_person_counts.clone(),
        ..new.clone()
    };
    have_same_definition(active, &settings) && new.call_sets.iter().all(is_active)
}

/// Compares the counted people and the files with records, because a withdrawn person's file can leave the list.
fn have_same_counted_data(active: (&Dataset, &Arc<DatasetFiles>), new: (&Dataset, &Arc<DatasetFiles>)) -> bool {
    fn iter_files(files: &DatasetFiles) -> impl Iterator<Item = &FileEntry> {
        files.files.iter().filter(|file| !file.contigs.is_empty())
    }
    let [Some(active_record), Some(new_record)] =
        [active.1, new.1].map(|files| RegistrationRecord::decode(&files.registration_record))
    else {
        return false;
    };
    // A backup has no pseudonyms, and digests under another key, so the counted columns stand for the people.
    let is_restored = active_record.lacks_people(active.0);
    let describe_file = |files: &DatasetFiles, file: &FileEntry| {
        let numbering = files.sample_numberings.get(&file.sample_list_digest).filter(|_| is_restored);
        let is_withdrawn = |numbering: &SampleNumbering, column| {
            files.withdrawn.binary_search(&numbering.get_person(column).0).is_ok()
        };
        let withdrawn_columns = numbering
            .map(|numbering| Vec::from_iter((0..file.sample_count).filter(|&column| is_withdrawn(numbering, column))));
        let sample_list_digest = if is_restored { Digest::default() } else { file.sample_list_digest };
        // The content follows from the call set, which all files have inferred.
        (FileEntry { content: Default::default(), sample_list_digest, ..file.clone() }, withdrawn_columns)
    };
    let has_same_people = match is_restored {
        true => active.1.summary.is_none() && active.0.count_people() == new.0.count_people(),
        false => active_record.people == new_record.people,
    };
    has_same_people
        && active.1.summary == new.1.summary
        && (iter_files(active.1).map(|file| describe_file(active.1, file)))
            .eq(iter_files(new.1).map(|file| describe_file(new.1, file)))
}
