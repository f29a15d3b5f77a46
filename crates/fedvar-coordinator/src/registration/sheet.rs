//! A dataset's sample sheet, which passes through memory only.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use fedvar_formats::tables::{Sheet, SheetRow, check_misplaced_withdrawals, parse_sheet};
use fedvar_people::withdrawal::{ConsentRow, ConsentSheet};
use fedvar_protocol::dataset::PinnedSheet;
use fedvar_protocol::file::{ObjectVersion, PinnedObject};
use fedvar_protocol::inspection::{NameHash, hash_person_name};
use fedvar_protocol::person_directory::Pseudonym;
use fedvar_protocol::{Digest, Name};
use itertools::Itertools;

use super::readers::SiteReaders;
use super::record::RegistrationRecord;
use super::sources::{read_file, reject_file};
use crate::error::ApiResult;

/// A column with more values could identify a person.
const MAX_VALUE_COUNT: usize = 64;
const MAX_DIGIT_COUNT: usize = 20;

pub struct SampleSheet {
    object: PinnedObject,
    digest: Digest,
    rows: Vec<(NameHash, ConsentRow)>,
    /// Refuses the registration, but not the withdrawals.
    fault: Option<String>,
    /// Those that are ambiguous for some datasets.
    suspect_rows: Vec<SheetRow>,
    /// The samples of digits only, with their line numbers, if queries can use the sheet.
    numeric_rows: Vec<(Name, u64)>,
}

impl SampleSheet {
    pub async fn read(readers: &SiteReaders<'_>, path: &str, queryable_columns: Vec<Name>) -> ApiResult<Self> {
        let pinned_path = path.to_owned();
        let parse = move |bytes: Bytes| {
            let sheet = parse_sheet(&bytes).map_err(|error| error.to_string())?;
            let fault = check_misplaced_withdrawals(&sheet)
                .map_err(|error| error.to_string())
                .and_then(|()| queryable_columns.iter().try_for_each(|column| check_queryable_column(&sheet, column)))
                .err();
            let version = ObjectVersion { size: bytes.len() as u64, etag: None, last_modified: None };
            Ok::<_, String>(Self {
                object: PinnedObject { path: pinned_path, version },
                digest: blake3::hash(&bytes).into(),
                rows: sheet.rows.iter().map(|row| (hash_person_name(&row.sample), row.to_consent_row())).collect(),
                fault,
                numeric_rows: (sheet.rows.iter().filter(|_| !queryable_columns.is_empty()))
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

    pub fn has_withdrawals(&self) -> bool {
        self.rows.iter().any(|(_, row)| row.consent.is_withdrawn())
    }

    pub fn index_consents(&self, record: &RegistrationRecord) -> ConsentSheet<Pseudonym> {
        self.rows.iter().map(|(person, row)| (record.create_pseudonym(person), *row)).collect()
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
        let person_numbers = self.rows.iter().map(|(person, _)| *numbers.get(person)?).collect();
        Ok(PinnedSheet { object: self.object.clone(), digest: self.digest, person_numbers })
    }
}

fn check_queryable_column(sheet: &Sheet, column: &Name) -> Result<(), String> {
    if ["sample", "withdrawn"].iter().any(|title| column.eq_ignore_ascii_case(title)) {
        return Err(format!("the column {column:?} cannot be in queryable_columns"));
    }
    let index = sheet.columns.iter().position(|title| title == column);
    let index = index.ok_or_else(|| format!("it lacks the column {column:?} of queryable_columns"))?;
    match sheet.rows.iter().filter_map(|row| row.get_value(index)).unique().count() {
        ..=MAX_VALUE_COUNT => Ok(()),
        count => Err(format!(
            "the column {column:?} has {count} values, and one of queryable_columns can have at most {MAX_VALUE_COUNT}"
        )),
    }
}
