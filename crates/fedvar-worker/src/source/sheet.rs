//! Reads the queryable columns of a dataset's sample sheet, and generalizes them before any task sees them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Instant;

use fedvar_evaluate::SampleSet;
use fedvar_formats::tables::{QueryableColumns, parse_sheet};
use fedvar_people::{ColumnTypes, PeopleTable};
use fedvar_protocol::catalog::{ColumnDeclaration, ColumnDeclarations};
use fedvar_protocol::dataset::SEXES;
use fedvar_protocol::task::{PeopleQuery, TaskError};
use fedvar_protocol::{Name, codec};

use crate::cache::CacheKey;
use crate::error::FileError;
use crate::source::indexes::parse_range;
use crate::source::versions::DatasetAccess;

/// A class with at least this part of the people also has a bitmap.
const MAX_BITMAP_COUNT: usize = 64;

/// The queryable columns of a sheet, as the users with one `min_cohort_size` see them.
pub(crate) struct SheetColumns {
    pub table: PeopleTable,
    /// By class.
    bitmaps: Vec<Option<SampleSet>>,
    /// The start of the read from which they derive.
    pub read_time: Instant,
}

impl SheetColumns {
    fn new(table: PeopleTable, number_count: u32, read_time: Instant) -> Self {
        let create_bitmap = |class_index| {
            let people = table.iter_people(class_index);
            (people.len() * MAX_BITMAP_COUNT >= number_count as usize).then(|| people.collect())
        };
        Self { bitmaps: (0..table.count_classes()).map(create_bitmap).collect(), table, read_time }
    }

    fn memory_size(&self) -> usize {
        let bitmap_sizes = self.bitmaps.iter().flatten().map(|people| size_of_val(people.as_words()));
        self.table.estimate_size() + size_of_val(&*self.bitmaps) + bitmap_sizes.sum::<usize>()
    }

    pub fn collect_people(&self, class_indexes: &[usize]) -> SampleSet {
        let mut people = SampleSet::default();
        for &index in class_indexes {
            match &self.bitmaps[index] {
                Some(bitmap) => people.insert_all(bitmap),
                None => self.table.iter_people(index).for_each(|person| people.insert(person)),
            }
        }
        people
    }
}

/// Everything but the sheet that determines a [`SheetColumns`].
struct SheetView {
    columns: Vec<Name>,
    declarations: ColumnDeclarations,
    min_cohort_size: u32,
}

pub(crate) async fn get_sheet(
    access: &DatasetAccess,
    query: &PeopleQuery,
    max_age_ms: &AtomicU64,
) -> Result<Arc<SheetColumns>, TaskError> {
    let (dataset, mut declarations) = (&access.dataset.definition, query.declarations.clone());
    declarations.retain(|name, _| dataset.queryable_columns.contains(name));
    let min_cohort_size = dataset.get_min_cohort_size(&query.user_groups);
    get_view(
        access,
        SheetView { columns: dataset.queryable_columns.clone(), declarations, min_cohort_size },
        max_age_ms,
    )
    .await
}

/// Returns the males and the females, unless the dataset has no `sex_column`. These are true values, so they may only
/// give a ploidy, and never select people.
pub(crate) async fn get_sexes(access: &DatasetAccess) -> Result<Option<[SampleSet; 2]>, TaskError> {
    let Some(column) = &access.dataset.definition.sex_column else { return Ok(None) };
    let declaration = ColumnDeclaration::Category { values: SEXES.map(String::from).into() };
    let declarations = [(column.clone(), declaration.into())].into();
    let sheet = get_view(
        access,
        SheetView { columns: vec![column.clone()], declarations, min_cohort_size: 1 },
        &AtomicU64::default(),
    )
    .await?;
    let groups = sheet.table.group_classes(&Vec::from_iter(0..sheet.table.count_classes()), &[column.to_string()]);
    let list_classes = |sex: &str| groups.get(&vec![Some(sex.to_owned())]).map_or(&[][..], Vec::as_slice);
    Ok(Some(SEXES.map(|sex| sheet.collect_people(list_classes(sex)))))
}

async fn get_view(
    access: &DatasetAccess,
    view: SheetView,
    max_age_ms: &AtomicU64,
) -> Result<Arc<SheetColumns>, TaskError> {
    let (worker, dataset) = (&access.site.worker, &access.dataset);
    let digest = blake3::hash(&codec::encode(&(&view.columns, &view.declarations)));
    let columns_hash = u64::from_le_bytes(*digest.as_bytes().first_chunk().expect("a digest has 32 bytes"));
    let key = CacheKey::Sheet { min_cohort_size: view.min_cohort_size, columns_hash };
    let sheet = worker.cache.get_value::<SheetColumns>(dataset, key);
    if let Some(sheet) = sheet.as_ref().filter(|sheet| sheet.read_time.elapsed() < access.get_cache_ttl()) {
        return Ok(sheet.clone());
    }
    let load_sheet = |access: DatasetAccess| async move {
        let (DatasetAccess { site, dataset }, read_time) = (&access, Instant::now());
        let table = read_table(&access, view).await?;
        let sheet = Arc::new(SheetColumns::new(table, dataset.definition.sample_count, read_time));
        if !access.get_cache_ttl().is_zero() {
            site.worker.cache.insert_value(dataset, key, site.context.class, sheet.clone(), sheet.memory_size());
        }
        Ok(sheet)
    };
    let load = async { access.join_load(key, load_sheet).await };
    let (Some(sheet), Some(pin)) = (sheet, &dataset.files.sheet) else { return load.await };
    let use_stale_data = || access.site.use_stale_data(&pin.object.path, sheet.read_time.elapsed(), max_age_ms);
    Ok(access.site.refresh_unless_stale(load, use_stale_data).await?.unwrap_or(sheet))
}

/// Returns the people who are in answers. A number that a summary has retired must not fill a class.
async fn list_counted_people(access: &DatasetAccess) -> Result<SampleSet, TaskError> {
    let (definition, people) = (&access.dataset.definition, access.dataset.list_remaining_people());
    if people.count_samples() == u64::from(definition.count_people()) || !access.dataset.has_dataset_summary() {
        return Ok(people);
    }
    // The people of a multi-sample file are in a stratum only on the contigs where it has records.
    let (summary, mut summary_people) = (access.get_summary_head(0).await?, SampleSet::default());
    for strata in summary.contigs.values().map(|contig| &contig.strata).chain([&summary.other_strata]) {
        summary_people.insert_all(&strata.select_people(|_| true));
    }
    Ok(people.intersect(&summary_people))
}

async fn read_table(access: &DatasetAccess, view: SheetView) -> Result<PeopleTable, TaskError> {
    let (site, dataset) = (&access.site, access.dataset.clone());
    // A backup omits the digest of a sheet without queryable columns.
    let pin = access.dataset.files.sheet.as_ref().filter(|_| !view.columns.is_empty());
    let Some(pin) = pin else {
        let mut table = PeopleTable::new([], &ColumnTypes::new());
        dataset.list_remaining_people().as_members().for_each(|person| _ = table.add_person(person, []));
        return Ok(table);
    };
    let parse = |bytes: &bytes::Bytes| parse_sheet(bytes).map_err(|error| FileError::Invalid(error.to_string()));
    let ((sheet, _), types, counted_people) = tokio::try_join!(
        parse_range(site, &pin.object, 0..pin.object.version.size, Some(pin.digest), parse),
        site.worker.datasets.open_columns(&view.declarations),
        list_counted_people(access),
    )?;
    let generalize_sheet = move || {
        let person_numbers = dataset.files.sheet.as_ref().map_or(&[][..], |pin| &pin.person_numbers);
        let columns = QueryableColumns::new(&sheet, &view.columns, &types);
        Ok::<_, FileError>(columns.generalize(person_numbers, counted_people, view.min_cohort_size).0)
    };
    site.run_job(generalize_sheet).await.map_err(|error| error.into_task_error(&pin.object.path))
}
