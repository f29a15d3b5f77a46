//! Reads the sexes of a dataset's people, also from a sheet that was edited after its registration.

use std::sync::Arc;

use fedvar_evaluate::SampleSet;
use fedvar_formats::tables::{MAX_TEXT_SIZE, Sheet};
use fedvar_protocol::inspection::hash_person_name;
use fedvar_protocol::task::{DataFailure, TaskError, WorkClass};

use crate::cache::CacheKey;
use crate::error::FileError;
use crate::source::sheet::read_sheet;
use crate::source::versions::{DatasetAccess, ObjectKind};

/// Returns the males and the females, unless the dataset has no `sex_column`. These are true values, so they may only
/// give a ploidy, and never select people.
///
/// It fails if an edit has changed a person's sex or deleted their row before this worker has read them, because
/// counts without the sexes would differ.
pub(crate) async fn get_sexes(access: &DatasetAccess) -> Result<Option<[SampleSet; 2]>, TaskError> {
    if access.dataset.definition.sex_column.is_none() {
        return Ok(None);
    }
    let load_sexes = |mut access: DatasetAccess| async move {
        // An edit that keeps the sexes is no failure of the site.
        access.site.reader = access.site.reader.for_registration();
        let sexes = read_sexes(&access).await?;
        Ok(Arc::new(access.dataset.sexes.get_or_init(|| sexes).clone()))
    };
    match access.dataset.sexes.get() {
        Some(sexes) => Ok(Some(sexes.clone())),
        None => Ok(Some(Arc::unwrap_or_clone(access.join_load(CacheKey::Sexes, load_sexes).await?))),
    }
}

async fn read_sexes(access: &DatasetAccess) -> Result<[SampleSet; 2], TaskError> {
    let dataset = access.dataset.clone();
    let Some(pin) = &access.dataset.files.sheet else { return Ok(Default::default()) };
    let (content, is_edited) = match read_sheet(access).await {
        Err(TaskError::InvalidData(DataFailure::FileChanged { .. })) if pin.sexes.is_some() => {
            (read_edited_sheet(access).await.map_err(|error| error.into_task_error(&pin.object.path))?, true)
        }
        outcome => (outcome?, false),
    };
    let select_people =
        move || {
            let (column, pin) = dataset.definition.sex_column.as_ref().zip(dataset.files.sheet.as_ref())?;
            let sheet = Sheet::parse_despite_faults(&content).ok()?;
            let sexes = sheet.list_sexes(column)?;
            let people: Vec<_> = if is_edited {
                let rows = sheet.rows.iter().map(|row| hash_person_name(&row.sample)).zip(sexes);
                pin.person_numbers.iter().flatten().zip(pin.sexes.as_ref()?.find_sexes(&pin.digest, rows)?).collect()
            } else {
                pin.person_numbers.iter().zip(sexes).filter_map(|(number, sex)| Some((number.as_ref()?, sex))).collect()
            };
            Some([0, 1].map(|index| {
                people.iter().filter(|(_, sex)| *sex == Some(index)).map(|&(&number, _)| number).collect()
            }))
        };
    let sexes = access
        .with_class(WorkClass::Batch)
        .site
        .run_job(move || select_people().ok_or(FileError::DigestMismatch))
        .await;
    sexes.map_err(|error| error.into_task_error(&pin.object.path))
}

/// Returns no bytes if the sheet has become too large.
async fn read_edited_sheet(access: &DatasetAccess) -> Result<Vec<u8>, FileError> {
    let (site, path) = (&access.site, &access.get_object(ObjectKind::Sheet.identify(0)).path);
    let object = site.reader.pin_size(path, site.context).await?;
    let size = if object.version.size > MAX_TEXT_SIZE { 0 } else { object.version.size };
    Ok(site.read_range(&object, 0..size).await?.to_vec())
}
