//! A dataset's sample sheet, which passes through memory only.

use std::collections::{BTreeMap, HashMap, HashSet};

use bytes::Bytes;
use fedvar_formats::tables::{QueryableColumns, Sheet, SheetRow, check_misplaced_withdrawals};
use fedvar_people::column::MAX_VALUE_COUNT;
use fedvar_people::withdrawal::{ConsentRow, ConsentSheet};
use fedvar_people::{ColumnType, ColumnTypes};
use fedvar_protocol::dataset::{Dataset, PinnedSheet, SEXES};
use fedvar_protocol::file::{ObjectVersion, PinnedObject};
use fedvar_protocol::inspection::{NameHash, hash_person_name};
use fedvar_protocol::person_directory::Pseudonym;
use fedvar_protocol::pinned_sexes::{PinnedSexes, Sex};
use fedvar_protocol::{Digest, Name, codec};

use super::readers::SiteReaders;
use super::record::RegistrationRecord;
use super::sources::{read_file, reject_file};
use crate::error::ApiResult;

const MAX_DIGIT_COUNT: usize = 20;

pub struct SampleSheet {
    object: PinnedObject,
    digest: Digest,
    values_digest: Option<Digest>,
    /// By row, if the dataset has a `sex_column`.
    sexes: Option<Vec<Sex>>,
    rows: Vec<(NameHash, ConsentRow)>,
    /// See [`Sheet::skipped_line_numbers`].
    pub skipped_line_numbers: Vec<u64>,
    /// Refuses the registration, but not the withdrawals.
    fault: Option<String>,
    /// `None` with a `fault`.
    columns: Option<QueryableColumns>,
    /// Those that are ambiguous for some datasets.
    suspect_rows: Vec<SheetRow>,
    /// The samples of digits only, with their line numbers, if queries can use the sheet.
    numeric_rows: Vec<(Name, u64)>,
}

impl SampleSheet {
    /// `types` are those of the queryable columns of `dataset`, or the reason why they are unavailable.
    pub async fn read(
        readers: &SiteReaders<'_>,
        path: &str,
        dataset: &Dataset,
        types: Result<ColumnTypes, String>,
    ) -> ApiResult<Self> {
        let (pinned_path, has_sheet_columns) = (path.to_owned(), dataset.has_sheet_columns());
        let (queryable_columns, sex_column) = (dataset.queryable_columns.clone(), dataset.sex_column.clone());
        let parse = move |bytes: Bytes| {
            let sheet = Sheet::parse_despite_faults(&bytes).map_err(|error| error.to_string())?;
            let columns = (sheet.fault.clone().map_or_else(|| check_misplaced_withdrawals(&sheet), Err))
                .map_err(|error| error.to_string())
                .and_then(|()| sex_column.iter().try_for_each(|name| check_sex_column(&sheet, name)))
                .and_then(|()| parse_queryable_columns(&sheet, &queryable_columns, &types?));
            let version = ObjectVersion { size: bytes.len() as u64, etag: None, last_modified: None };
            Ok::<_, String>(Self {
                object: PinnedObject { path: pinned_path, version },
                digest: blake3::hash(&bytes).into(),
                values_digest: has_sheet_columns.then(|| hash_values(&sheet)),
                rows: sheet.rows.iter().map(|row| (hash_person_name(&row.sample), row.to_consent_row())).collect(),
                sexes: sex_column.as_ref().and_then(|name| sheet.list_sexes(name)),
                skipped_line_numbers: sheet.skipped_line_numbers,
                fault: columns.as_ref().err().cloned(),
                columns: columns.ok(),
                numeric_rows: (sheet.rows.iter().filter(|_| has_sheet_columns))
                    .filter(|row| row.sample.bytes().all(|byte| byte.is_ascii_digit()))
                    .map(|row| (Name::new(&row.sample), row.line_number))
                    .collect(),
                suspect_rows: sheet
                    .rows
                    .into_iter()
                    .filter(|row| row.is_ambiguous(|name| name != row.sample))
                    .collect(),
            })
        };
        read_file(readers, "samples_path", path, parse).await
    }

    pub fn check_content(&self) -> ApiResult<()> {
        self.fault.as_ref().map_or(Ok(()), |cause| Err(reject_file("samples_path", &self.object.path, cause)))
    }

    pub fn iter_withdrawn_names(&self) -> impl Iterator<Item = &NameHash> {
        self.rows.iter().filter(|(_, row)| row.consent.is_withdrawn()).map(|(name, _)| name)
    }

    pub fn count_withdrawals(&self) -> usize {
        self.iter_withdrawn_names().count()
    }

    pub fn index_consents(&self, record: &RegistrationRecord) -> ConsentSheet<Pseudonym> {
        self.rows.iter().map(|(person, row)| (record.create_pseudonym(person), *row)).collect()
    }

    /// Returns [`Dataset::generalized_person_counts`]. `pin` is a result of [`Self::pin_people`].
    pub fn count_generalized_people(
        &self,
        dataset: &Dataset,
        pin: &PinnedSheet,
        uncounted_numbers: &[u32],
    ) -> BTreeMap<String, u32> {
        let Some(columns) = self.columns.clone() else { return BTreeMap::new() };
        let people = (0..dataset.sample_count).filter(|number| uncounted_numbers.binary_search(number).is_err());
        let (_, counts) = columns.generalize(&pin.person_numbers, people.collect(), dataset.get_min_cohort_size(&[]));
        dataset.queryable_columns.iter().map(Name::to_string).zip(counts).filter(|&(_, count)| count > 0).collect()
    }

    /// `people` are by number, and `other_people` have none.
    pub fn pin_people(&self, people: &[NameHash], other_people: &[NameHash]) -> ApiResult<PinnedSheet> {
        let mut numbers: HashMap<_, _> = other_people.iter().map(|person| (person, None)).collect();
        numbers.extend(people.iter().zip((0..).map(Some)));
        let has_person = |name: &str| numbers.contains_key(&hash_person_name(name));
        if let Some(row) = self.suspect_rows.iter().find(|row| row.is_ambiguous(has_person)) {
            return Err(reject_file("samples_path", &self.object.path, row.describe_wrong_delimiter().to_string()));
        }
        let listed_people: HashSet<_> = self.rows.iter().map(|(person, _)| person).collect();
        for (sample, line_number) in &self.numeric_rows {
            let mut padded_names =
                (sample.len() + 1..=MAX_DIGIT_COUNT).map(|width| hash_person_name(&format!("{sample:0>width$}")));
            if !numbers.contains_key(&hash_person_name(sample))
                && padded_names.any(|person| numbers.contains_key(&person) && !listed_people.contains(&person))
            {
                let cause = format!(
                    "the sample of line {line_number} lacks the leading zeros of its name in the files; save the column as text"
                );
                return Err(reject_file("samples_path", &self.object.path, cause));
            }
        }
        let person_numbers = Vec::from_iter(self.rows.iter().map(|(person, _)| *numbers.get(person)?));
        let sexes = self.sexes.as_ref().map(|sexes| {
            let rows = self.rows.iter().zip(sexes).zip(&person_numbers).filter(|(_, number)| number.is_some());
            PinnedSexes::new(&self.digest, &Vec::from_iter(rows.map(|((row, &sex), _)| (row.0, sex))))
        });
        let (object, digest, values_digest) = (self.object.clone(), self.digest, self.values_digest);
        Ok(PinnedSheet { object, digest, person_numbers, sexes, values_digest })
    }
}

fn hash_values(sheet: &Sheet) -> Digest {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&codec::encode(&sheet.columns));
    for row in &sheet.rows {
        let values = Vec::from_iter((0..sheet.columns.len()).map(|index| row.get_value(index)));
        hasher.update(&codec::encode(&(&row.sample, values)));
    }
    hasher.finalize().into()
}

fn check_sex_column(sheet: &Sheet, name: &Name) -> Result<(), String> {
    let index = sheet.find_column(name);
    let index = index.ok_or_else(|| format!("it lacks the column {name:?} of sex_column"))?;
    let is_sex = |value: &str| SEXES.iter().any(|sex| value.eq_ignore_ascii_case(sex));
    match sheet.rows.iter().find(|row| !row.consent.is_withdrawn() && !row.get_value(index).is_none_or(is_sex)) {
        Some(row) => Err(format!("in line {}, the sex_column {name:?} is not male, female or empty", row.line_number)),
        None => Ok(()),
    }
}

/// An error names no cell, because the catalog stores it.
fn parse_queryable_columns(sheet: &Sheet, names: &[Name], types: &ColumnTypes) -> Result<QueryableColumns, String> {
    let columns = QueryableColumns::new(sheet, names, types);
    for (index, name) in names.iter().enumerate() {
        if ["sample", "withdrawn"].iter().any(|title| name.eq_ignore_ascii_case(title)) {
            return Err(format!("the column {name:?} cannot be in queryable_columns"));
        }
        if sheet.find_column(name).is_none() {
            return Err(format!("it lacks the column {name:?} of queryable_columns"));
        }
        let column_type = types.get(name.as_str()).cloned().unwrap_or_default();
        if let Some((line_number, _)) = columns.invalid_cell.filter(|&(_, column_index)| column_index == index) {
            let expected = column_type.describe_values();
            return Err(format!(
                "in line {line_number}, a value of the column {name:?} is not {expected}; correct or clear it"
            ));
        }
        let count = columns.table.iter_values(index).len();
        if count > MAX_VALUE_COUNT && matches!(*column_type, ColumnType::Category { .. }) {
            return Err(format!(
                "the column {name:?} has {count} values, and one of queryable_columns can have at most {MAX_VALUE_COUNT}, \
                 unless an admin declares it as number or terms"
            ));
        }
    }
    Ok(columns)
}
