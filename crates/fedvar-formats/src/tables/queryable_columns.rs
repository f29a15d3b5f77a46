//! The queryable columns of a sample sheet.

use std::collections::HashMap;
use std::sync::Arc;

use fedvar_evaluate::SampleSet;
use fedvar_genome::Name;
use fedvar_people::{ColumnTypes, PeopleTable};
use fedvar_protocol::pinned_sexes::Sex;

use super::{CoverageStrata, Sheet};

const SEX_TITLES: [&str; 2] = ["sex", "gender"];
/// Of males and of females. The numbers are those of PED files.
const SEX_SPELLINGS: [[&str; 4]; 2] = [["male", "m", "1", "xy"], ["female", "f", "2", "xx"]];

/// The true values by row, before the rows have person numbers. It holds no sample name.
#[derive(Clone)]
pub struct QueryableColumns {
    pub table: PeopleTable,
    /// The line number and the index of the column of the first cell that its type does not allow. It is unknown.
    pub invalid_cell: Option<(u64, usize)>,
    /// By row. It is empty without a `sex_column`.
    sexes: Vec<Sex>,
    /// By row, an index into [`SEX_SPELLINGS`]. See [`Self::with_undeclared_sexes`].
    undeclared_sexes: Vec<Option<usize>>,
    coverage: Arc<CoverageStrata>,
}

impl Sheet {
    /// Returns the index of the title `name`, or else of the first one that differs only in letter case.
    pub fn find_column(&self, name: &str) -> Option<usize> {
        let find_other_case = || self.columns.iter().position(|title| title.eq_ignore_ascii_case(name));
        self.columns.iter().position(|title| title == name).or_else(find_other_case)
    }
}

impl QueryableColumns {
    /// A column that `sheet` lacks is unknown, and so is the row of a withdrawn person.
    pub fn new(sheet: &Sheet, names: &[Name], types: &ColumnTypes) -> Self {
        let indexes: Vec<_> = names.iter().map(|name| sheet.find_column(name)).collect();
        let (mut table, mut invalid_cell) = (PeopleTable::new(names.iter().map(Name::as_str), types), None);
        for (row_index, row) in (0..).zip(&sheet.rows).filter(|(_, row)| !row.consent.is_withdrawn()) {
            let texts = indexes.iter().map(|index| index.and_then(|index| row.get_value(index)).unwrap_or_default());
            let invalid_column = table.add_person(row_index, texts);
            invalid_cell = invalid_cell.or(invalid_column.map(|index| (row.line_number, index)));
        }
        Self { table, invalid_cell, sexes: Vec::new(), undeclared_sexes: Vec::new(), coverage: Arc::default() }
    }

    /// Makes `min_cohort_size` hold for each sex, because only males have Y, and are hemizygous on X.
    pub fn with_sexes(mut self, sheet: &Sheet, sex_column: Option<&str>) -> Self {
        self.sexes = sex_column.and_then(|name| sheet.list_sexes(name)).unwrap_or_default();
        self
    }

    /// Does the same for a column that seems to have the sexes, but only if a class would have too few of one. Without
    /// `sex_column`, the calls on X and Y still differ by sex.
    pub fn with_undeclared_sexes(mut self, sheet: &Sheet) -> Self {
        if let Some(index) = SEX_TITLES.into_iter().find_map(|title| sheet.find_column(title)) {
            let find_sex = |value: &str| {
                SEX_SPELLINGS.iter().position(|names| names.iter().any(|name| name.eq_ignore_ascii_case(value)))
            };
            self.undeclared_sexes = sheet.rows.iter().map(|row| find_sex(row.get_value(index)?)).collect();
        }
        self
    }

    pub fn has_sexes(&self) -> bool {
        self.sexes.iter().any(Option::is_some) || self.undeclared_sexes.iter().any(Option::is_some)
    }

    /// Makes `min_cohort_size` hold for each kind of `coverage`.
    pub fn with_coverage(self, coverage: CoverageStrata) -> Self {
        Self { coverage: coverage.into(), ..self }
    }

    /// Returns the table of `counted_people` that queries see, and for each column how many of them lose their value.
    /// `person_numbers` are by row.
    pub fn generalize(
        mut self,
        person_numbers: &[Option<u32>],
        counted_people: SampleSet,
        min_cohort_size: u32,
    ) -> (PeopleTable, Vec<u32>) {
        let (mut people_without_row, mut sexes) = (counted_people, HashMap::new());
        let mut people_by_sex = [SampleSet::default(), SampleSet::default()];
        self.table.renumber_people(|row_index| {
            let person =
                (*person_numbers.get(row_index as usize)?).filter(|&person| people_without_row.contains(person))?;
            people_without_row.remove(person);
            sexes.extend(self.sexes.get(row_index as usize).copied().flatten().map(|sex| (person, sex)));
            if let Some(&Some(sex)) = self.undeclared_sexes.get(row_index as usize) {
                people_by_sex[sex].insert(person);
            }
            Some(person)
        });
        people_without_row.as_members().for_each(|person| _ = self.table.add_person(person, []));
        let find_stratum = |person| (sexes.get(&person), self.coverage.find_stratum(person));
        let sex_subsets = people_by_sex.iter().filter(|people| !people.is_empty());
        let subsets = Vec::from_iter(self.coverage.get_subsets().iter().chain(sex_subsets));
        self.table.generalize_for_subsets(min_cohort_size, find_stratum, subsets.len(), |index, person| {
            subsets[index].contains(person)
        })
    }
}
