//! Decides whether a registration can add a hit to the active one, which watches must know.

use std::sync::Arc;

use fedvar_coverage::CallSet;
use fedvar_protocol::dataset::{Dataset, DatasetFiles, Lineage};
use fedvar_protocol::file::FileEntry;

use super::record::RegistrationRecord;
use super::{collect_withdrawals, have_same_data, have_same_definition};

/// A watch can still have the counts of a removed dataset with this ID, so withdrawals start from a count that it lacks.
pub fn create_lineage(files: &Arc<DatasetFiles>, catalog_version: u64) -> Lineage {
    let has_withdrawal = !collect_withdrawals(Some(files)).is_empty();
    let withdrawal_commit_count = if has_withdrawal { (1 << 30) + (catalog_version % (1 << 30)) as u32 } else { 0 };
    Lineage { content_version: None, withdrawal_commit_count }
}

/// Returns the lineage of `new`. `active` has the withdrawals of its sheet.
pub fn derive_lineage(active: (&Dataset, &Arc<DatasetFiles>), new: (&Dataset, &Arc<DatasetFiles>)) -> Lineage {
    let get_values_digest = |files: &DatasetFiles| files.sheet.as_ref().and_then(|sheet| sheet.values_digest);
    let is_same = have_same_settings(active.0, new.0)
        && (have_same_data(active.1, new.1) || have_same_counted_data(active.1, new.1))
        && get_values_digest(active.1) == get_values_digest(new.1);
    // Those of a summary arrive together with its data.
    let has_withdrawal = !collect_withdrawals(Some(new.1)).is_subset(&collect_withdrawals(Some(active.1)));
    Lineage {
        content_version: is_same.then(|| active.0.get_content_version()),
        withdrawal_commit_count: active.0.lineage.withdrawal_commit_count + u32::from(has_withdrawal),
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
        contigs: active.contigs.clone(),
        ignored_contigs: active.ignored_contigs.clone(),
        call_sets: active.call_sets.clone(),
        generalized_person_counts: active.generalized_person_counts.clone(),
        ..new.clone()
    };
    have_same_definition(active, &settings) && new.call_sets.iter().all(is_active)
}

/// Compares the counted people and the files with records, because a withdrawn person's file can leave the list.
fn have_same_counted_data(active: &DatasetFiles, new: &DatasetFiles) -> bool {
    fn iter_entries(files: &DatasetFiles) -> impl Iterator<Item = FileEntry> {
        // The content follows from the call set, which all files have inferred.
        let entries = files.files.iter().filter(|file| !file.contigs.is_empty());
        entries.map(|file| FileEntry { content: Default::default(), ..file.clone() })
    }
    let list_people = |files: &DatasetFiles| Some(RegistrationRecord::decode(&files.registration_record)?.people);
    active.summary == new.summary
        && iter_entries(active).eq(iter_entries(new))
        && list_people(active).is_some_and(|people| Some(people) == list_people(new))
}
