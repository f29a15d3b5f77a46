//! What a steward should check about a dataset that was accepted.

use fedvar_people::withdrawal::AGGREGATE_OWNER;
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::dataset::{Dataset, DatasetFiles, Targets};
use fedvar_protocol::person_directory::PersonDirectory;

use super::call_sets::suggest_declaration;
use super::shared_withdrawals::describe_withheld_datasets;

/// Without `files`, no warning names the path of a data file.
pub fn list_warnings(catalog: &Catalog, dataset: &Dataset, files: Option<&DatasetFiles>) -> Vec<String> {
    let mut warnings = describe_empty_targets(dataset, files);
    warnings.extend(dataset.call_sets.iter().filter_map(suggest_declaration));
    if dataset.is_withheld {
        warnings.push(
            "a withdrawal from this or another dataset of the site could not be applied, so the dataset is withheld until a registration is accepted".into(),
        );
    }
    if files.is_some() {
        warnings.extend(describe_withheld_datasets(catalog, dataset));
    }
    if files.and_then(|files| files.person_directory.as_ref()).is_some_and(PersonDirectory::may_have_withdrawn_owner) {
        warnings.push(format!(
            "a sites-only file without person can be that of a withdrawn person, so no evidence without genotypes is \
             shown and no miss is absent; set each such file's person to its owner, or to {AGGREGATE_OWNER}"
        ));
    }
    for (id, count) in dataset.shared_person_counts.iter().filter(|(id, _)| catalog.datasets.contains_key(*id)) {
        warnings.push(format!(
            "dataset {id} has the names of {count} of this dataset's people; a person who is in both datasets counts twice"
        ));
    }
    for name in dataset.queryable_columns.iter().filter(|name| !catalog.columns.contains_key(*name)) {
        if let Some(declared_name) = catalog.columns.keys().find(|other| other.eq_ignore_ascii_case(name)) {
            warnings.push(format!(
                "the column {name} is not the declared column {declared_name}, so queries of that one omit the \
                 dataset; write {declared_name} in queryable_columns"
            ));
        }
    }
    let sheet = files.and_then(|files| files.sheet.as_ref()).filter(|_| dataset.has_sheet_columns());
    if dataset.sample_count > 0 && sheet.is_some_and(|sheet| sheet.person_numbers.iter().all(Option::is_none)) {
        warnings.push("no row of the sample sheet names a person of the dataset, so all values are unknown".into());
    }
    warnings
}

/// Version 0.3 could register empty targets. The catalog lacks the paths of the files' own targets, so their warning
/// names the first such data file.
fn describe_empty_targets(dataset: &Dataset, files: Option<&DatasetFiles>) -> Vec<String> {
    let mut subjects = Vec::new();
    if dataset.targets.as_ref().is_some_and(Targets::is_empty) {
        subjects.extend(dataset.targets_path.iter().map(|path| format!("targets_path {path:?}")));
    }
    if let Some(files) = files.filter(|files| files.targets.values().any(Targets::is_empty)) {
        let is_empty = |digest| files.targets.get(&digest).is_some_and(Targets::is_empty);
        let mut entries = files.files.iter().filter(|file| file.targets.is_some_and(is_empty));
        if let Some(file) = entries.next() {
            subjects.push(match entries.count() {
                0 => format!("the targets_path of {:?}", file.data.path),
                other_count => format!("the targets_path of {:?} and of {other_count} more", file.data.path),
            });
        }
    }
    let format_warning =
        |subject| format!("{subject} includes no locus, so its files cover nothing; write the covered intervals to it");
    subjects.into_iter().map(format_warning).collect()
}
