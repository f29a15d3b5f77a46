//! Reads the queryable columns of a dataset's sample sheet, and generalizes them before any task sees them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Instant;

use fedvar_evaluate::{Cohorts, SampleSet};
use fedvar_formats::tables::{CoverageStrata, QueryableColumns, parse_sheet};
use fedvar_genome::contig::ContigKey;
use fedvar_people::{ColumnTypes, PeopleTable};
use fedvar_protocol::catalog::ColumnDeclarations;
use fedvar_protocol::task::{PeopleQuery, TaskError, WorkClass};
use fedvar_protocol::{Name, codec};

use crate::cache::CacheKey;
use crate::dataset::covered_people::list_covered_sets;
use crate::error::FileError;
use crate::source::versions::{DatasetAccess, ObjectKind, detect_changed_content};

/// A class with at least this part of the people also has a bitmap.
const MAX_BITMAP_COUNT: usize = 64;
/// A larger sheet can take seconds to generalize, so it is kept off the interactive threads.
const MAX_INTERACTIVE_SHEET_SIZE: usize = 256 << 10;

/// The queryable columns of a sheet, as the users with one `min_cohort_size` see them.
pub(crate) struct SheetColumns {
    pub table: PeopleTable,
    /// The classes, unless the users see the true values.
    pub cohorts: Option<Arc<Cohorts>>,
    /// The classes were made for each sex, of a column in which somebody has one.
    pub has_sexes: bool,
    /// By class.
    bitmaps: Vec<Option<SampleSet>>,
}

impl SheetColumns {
    fn new((table, has_sexes): (PeopleTable, bool), number_count: u32, min_cohort_size: u32) -> Self {
        let create_bitmap = |class_index| {
            let people = table.iter_people(class_index);
            (people.len() * MAX_BITMAP_COUNT >= number_count as usize).then(|| people.collect())
        };
        let people_by_class = (0..table.count_classes()).map(|index| table.iter_people(index).collect());
        let cohorts = (min_cohort_size > 1).then(|| Cohorts::new(people_by_class.collect(), min_cohort_size).into());
        Self { bitmaps: (0..table.count_classes()).map(create_bitmap).collect(), cohorts, has_sexes, table }
    }

    fn memory_size(&self) -> usize {
        let bitmap_sizes = self.bitmaps.iter().flatten().map(|people| size_of_val(people.as_words()));
        let cohorts_size = self.cohorts.as_deref().map_or(0, Cohorts::memory_size);
        self.table.estimate_size() + cohorts_size + size_of_val(&*self.bitmaps) + bitmap_sizes.sum::<usize>()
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

impl SheetView {
    fn compute_key(&self) -> CacheKey {
        let digest = blake3::hash(&codec::encode(&(&self.columns, &self.declarations)));
        let columns_hash = u64::from_le_bytes(*digest.as_bytes().first_chunk().expect("a digest has 32 bytes"));
        CacheKey::Sheet { min_cohort_size: self.min_cohort_size, columns_hash }
    }

    /// A backup omits the digest of a sheet without queryable columns.
    fn reads_sheet(&self, access: &DatasetAccess) -> bool {
        access.dataset.files.sheet.is_some() && !self.columns.is_empty()
    }
}

/// A cached view outlives `cache_ttl_s`, and is used once the site has confirmed its sheet.
pub(crate) async fn get_sheet(
    access: &DatasetAccess,
    query: &PeopleQuery,
    max_age_ms: &AtomicU64,
) -> Result<Arc<SheetColumns>, TaskError> {
    let (dataset, mut declarations) = (&access.dataset.definition, query.declarations.clone());
    declarations.retain(|name, _| dataset.queryable_columns.contains(name));
    let min_cohort_size = dataset.get_min_cohort_size(&query.user_groups);
    let view = SheetView { columns: dataset.queryable_columns.clone(), declarations, min_cohort_size };
    let Some(sheet) = access.site.worker.cache.get_value(&access.dataset, view.compute_key()) else {
        return load_view(access, view).await;
    };
    if view.reads_sheet(access)
        && let Some(check) = access.confirm_version(ObjectKind::Sheet.identify(0), max_age_ms)
    {
        check.await?;
    }
    Ok(sheet)
}

async fn load_view(access: &DatasetAccess, view: SheetView) -> Result<Arc<SheetColumns>, TaskError> {
    let (key, min_cohort_size) = (view.compute_key(), view.min_cohort_size);
    let load_sheet = |access: DatasetAccess| async move {
        let DatasetAccess { site, dataset } = &access;
        let table = read_table(&access, view).await?;
        let sheet = Arc::new(SheetColumns::new(table, dataset.definition.sample_count, min_cohort_size));
        if !access.get_cache_ttl().is_zero() {
            site.worker.cache.insert_value(dataset, key, WorkClass::Batch, sheet.clone(), sheet.memory_size());
        }
        Ok(sheet)
    };
    access.join_load(key, load_sheet).await
}

/// Returns the content of the dataset's sheet, and records whether it is still the registered one.
pub(super) async fn read_sheet(access: &DatasetAccess) -> Result<Vec<u8>, TaskError> {
    let (DatasetAccess { site, dataset }, start_time) = (access, Instant::now());
    let pin = dataset.files.sheet.as_ref().expect("the caller found a sheet");
    let read_content = || async {
        let (bytes, digest) = (site.read_range(&pin.object, 0..pin.object.version.size).await?, pin.digest);
        // The copy frees the memory for reads while the sheet waits to be parsed.
        site.run_job(move || (blake3::hash(&bytes) == digest).then(|| bytes.to_vec()).ok_or(FileError::DigestMismatch))
            .await
    };
    let outcome = detect_changed_content(site, &pin.object, read_content).await;
    dataset.versions.record_outcome(ObjectKind::Sheet.identify(0), start_time, &outcome);
    outcome.map_err(|error| error.into_task_error(&pin.object.path))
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

/// Also returns [`SheetColumns::has_sexes`].
async fn read_table(access: &DatasetAccess, view: SheetView) -> Result<(PeopleTable, bool), TaskError> {
    let dataset = access.dataset.clone();
    if !view.reads_sheet(access) {
        let mut table = PeopleTable::new([], &ColumnTypes::new());
        dataset.list_remaining_people().as_members().for_each(|person| _ = table.add_person(person, []));
        return Ok((table, false));
    }
    let (content, types, counted_people) = tokio::try_join!(
        read_sheet(access),
        access.site.worker.datasets.open_columns(&view.declarations),
        list_counted_people(access),
    )?;
    let needs_strata = view.min_cohort_size > 1;
    let summary = match needs_strata && dataset.has_dataset_summary() {
        true => Some(access.get_summary_head(0).await?),
        false => None,
    };
    access.site.worker.metrics.sheet_loads.inc();
    let class = if content.len() > MAX_INTERACTIVE_SHEET_SIZE { WorkClass::Batch } else { access.site.context.class };
    let generalize_sheet = move || {
        let sheet = parse_sheet(&content).map_err(|error| FileError::Invalid(error.to_string()))?;
        let person_numbers = dataset.files.sheet.as_ref().map_or(&[][..], |pin| &pin.person_numbers);
        let (definition, mut columns) = (&dataset.definition, QueryableColumns::new(&sheet, &view.columns, &types));
        if needs_strata {
            let coverage = match &summary {
                Some(summary) => CoverageStrata::from_summary(definition, summary),
                None => CoverageStrata::from_files(definition, &dataset.files),
            };
            let covered_sets = list_covered_sets(definition, &dataset.files, summary.as_deref());
            let coverage = coverage.with_subsets(covered_sets, view.min_cohort_size);
            let has_contig = |name| definition.contigs.contains_key(&ContigKey::new(name));
            if definition.sex_column.is_none() && ["X", "Y"].into_iter().any(has_contig) {
                columns = columns.with_undeclared_sexes(&sheet);
            }
            columns = columns.with_sexes(&sheet, definition.sex_column.as_deref()).with_coverage(coverage);
        }
        let has_sexes = columns.has_sexes();
        Ok((columns.generalize(person_numbers, counted_people, view.min_cohort_size).0, has_sexes))
    };
    let table = access.with_class(class).site.run_job(generalize_sheet).await;
    table.map_err(|error| error.into_task_error(&access.get_object(ObjectKind::Sheet.identify(0)).path))
}
