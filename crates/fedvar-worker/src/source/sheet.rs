//! Reads the queryable columns of a dataset's sample sheet.

use std::sync::Arc;
use std::time::Instant;

use fedvar_evaluate::SampleSet;
use fedvar_formats::tables::{Sheet, parse_sheet};
use fedvar_protocol::Name;
use fedvar_protocol::dataset::PinnedSheet;
use fedvar_protocol::task::{DataFailure, TaskError};

use crate::cache::CacheKey;
use crate::dataset::LoadedDataset;
use crate::error::FileError;
use crate::source::indexes::parse_range;
use crate::source::versions::DatasetAccess;

/// The people with each value of one column, and last those without a value.
pub(crate) type ColumnPeople = Vec<(Option<String>, SampleSet)>;

/// The queryable columns of a sheet. It holds no sample name.
pub(crate) struct SheetColumns {
    columns: Vec<(Name, ColumnPeople)>,
    /// The start of the read from which they derive.
    pub read_time: Instant,
}

impl SheetColumns {
    fn new(sheet: &Sheet, pin: &PinnedSheet, dataset: &LoadedDataset, read_time: Instant) -> Self {
        let mut columns = Vec::new();
        for (column_index, name) in sheet.columns.iter().enumerate() {
            if !dataset.definition.queryable_columns.contains(name) {
                continue;
            }
            let (mut values, mut people_without_value) = (ColumnPeople::new(), dataset.list_remaining_people());
            for (row, &person) in sheet.rows.iter().zip(&pin.person_numbers) {
                let Some((value, person)) = row.get_value(column_index).zip(person) else { continue };
                if !people_without_value.contains(person) {
                    continue;
                }
                let index = values.iter().position(|(other, _)| other.as_deref() == Some(value)).unwrap_or_else(|| {
                    values.push((Some(value.into()), SampleSet::default()));
                    values.len() - 1
                });
                values[index].1.insert(person);
                people_without_value.remove(person);
            }
            values.push((None, people_without_value));
            columns.push((name.clone(), values));
        }
        Self { columns, read_time }
    }

    fn memory_size(&self) -> usize {
        self.columns.iter().flat_map(|(_, values)| values).map(|(_, people)| size_of_val(people.as_words())).sum()
    }

    pub fn find_column(&self, name: &str) -> Result<&ColumnPeople, TaskError> {
        let column = self.columns.iter().find(|(other, _)| other == name);
        column.map(|(_, values)| values).ok_or_else(|| DataFailure::UnknownColumn { name: name.to_string() }.into())
    }
}

pub(crate) async fn get_sheet(access: &DatasetAccess) -> Result<Arc<SheetColumns>, TaskError> {
    let (worker, dataset) = (&access.site.worker, &access.dataset);
    let sheet = worker.cache.get_value::<SheetColumns>(dataset, CacheKey::Sheet);
    match sheet.filter(|sheet| sheet.read_time.elapsed() < access.get_cache_ttl()) {
        Some(sheet) => Ok(sheet),
        None => access.join_load(CacheKey::Sheet, read_sheet).await,
    }
}

async fn read_sheet(access: DatasetAccess) -> Result<Arc<SheetColumns>, TaskError> {
    let (DatasetAccess { site, dataset }, read_time) = (&access, Instant::now());
    // A backup omits the digest of a sheet without queryable columns.
    let pin = dataset.files.sheet.as_ref().filter(|_| !dataset.definition.queryable_columns.is_empty());
    let Some(pin) = pin else { return Ok(Arc::new(SheetColumns { columns: Vec::new(), read_time })) };
    let parse = |bytes: &bytes::Bytes| parse_sheet(bytes).map_err(|error| FileError::Invalid(error.to_string()));
    let (sheet, _) = parse_range(site, &pin.object, 0..pin.object.version.size, Some(pin.digest), parse).await?;
    let columns = Arc::new(SheetColumns::new(&sheet, pin, dataset, read_time));
    if !access.get_cache_ttl().is_zero() {
        site.worker.cache.insert_value(
            dataset,
            CacheKey::Sheet,
            site.context.class,
            columns.clone(),
            columns.memory_size(),
        );
    }
    Ok(columns)
}
