//! Removes from a backup every hash with which a guess of a sample name could be confirmed.

use std::sync::Arc;

use fedvar_protocol::Digest;
use fedvar_protocol::catalog::CatalogChange;
use fedvar_protocol::person_directory::PersonDirectory;

use super::positions::{has_exact_positions, round_stored_positions};
use super::record::RegistrationRecord;

/// Queries do not need the hashes: the catalog has its withdrawals and its sample sheets by person number.
pub fn redact_sample_names(change: &mut CatalogChange) {
    let CatalogChange::PutDataset(dataset, files) = change else { return };
    let files = Arc::make_mut(files);
    if has_exact_positions(files) {
        round_stored_positions(Arc::make_mut(dataset), files);
    }
    files.registration_record = RegistrationRecord::remove_people(&files.registration_record);
    files.person_directory.iter_mut().for_each(PersonDirectory::remove_people);
    files.sheet.iter_mut().for_each(|sheet| sheet.sexes = None);
    // Only the equality of these digests matters, so they get a key that is not stored.
    let key: Digest = rand::random();
    let replace_digest = |digest: Digest| Digest::from(blake3::keyed_hash(&key, &digest));
    files.files.iter_mut().for_each(|file| file.sample_list_digest = replace_digest(file.sample_list_digest));
    let numberings = std::mem::take(&mut files.sample_numberings).into_iter();
    files.sample_numberings = numberings.map(|(digest, numbering)| (replace_digest(digest), numbering)).collect();
    // No query reads such a sheet, which can list just one withdrawn person.
    if let Some(sheet) = files.sheet.as_mut().filter(|_| !dataset.has_sheet_columns()) {
        sheet.digest = replace_digest(sheet.digest);
    }
}
