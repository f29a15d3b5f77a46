//! A sample sheet: one row for each person, with their consent and any attributes.

use std::cell::OnceCell;
use std::collections::{BTreeMap, HashMap};

use fedvar_genome::Name;
use fedvar_people::withdrawal::{Consent, ConsentRow};
use fedvar_protocol::pinned_sexes::{Sex, parse_sex};

use super::misplaced_withdrawals::{
    ColumnValues, has_swallowed_withdrawal, is_title_row, is_true, is_true_word, list_withdrawn_prefixes,
    may_hold_withdrawal, resembles_withdrawn, states_withdrawal,
};
use super::{Row, TableError, decode_table, find_delimiter, has_title, is_title, read_rows, require_single_line};

const MAX_COLUMN_COUNT: usize = 10_000;
/// As many as the samples of a file.
const MAX_ROW_COUNT: usize = 1 << 22;

/// It has no `Debug` implementation, which keeps its cells out of logs.
pub struct Sheet {
    /// The titles of all columns but `sample` and `withdrawn`.
    pub columns: Vec<Name>,
    /// Their samples are distinct.
    pub rows: Vec<SheetRow>,
    /// The first fault. Only [`Self::parse_despite_faults`] returns a sheet that has one.
    pub fault: Option<TableError>,
    /// The lines that are not in `rows`, because they lack a sample or a valid `withdrawn`.
    pub skipped_line_numbers: Vec<u64>,
    /// The duplicates whose `withdrawn` is empty, by index in `rows`, `ends_early` and `has_swallowed_withdrawal`.
    duplicate_rows: BTreeMap<(usize, bool, bool), SheetRow>,
    has_withdrawn_column: bool,
    title_line_number: u64,
}

pub struct SheetRow {
    pub line_number: u64,
    pub sample: String,
    pub consent: Consent,
    /// `sample` may hold a withdrawal behind another delimiter.
    may_be_withdrawal: bool,
    has_withdrawn_cell: bool,
    has_swallowed_withdrawal: bool,
    /// The row ends before the column `withdrawn`.
    ends_early: bool,
    is_title_row: bool,
    /// Empty cells at the end are omitted.
    values: Vec<Name>,
}

impl SheetRow {
    pub fn to_consent_row(&self) -> ConsentRow {
        ConsentRow { consent: self.consent, line_number: self.line_number }
    }

    /// Returns whether the row may be a withdrawal with another delimiter, and must be refused. `has_person` tells
    /// whether the dataset has a sample name.
    pub fn is_ambiguous(&self, has_person: impl Fn(&str) -> bool) -> bool {
        let withdraws_person = || !self.has_withdrawn_cell && list_withdrawn_prefixes(&self.sample).any(&has_person);
        (self.may_be_withdrawal || withdraws_person()) && !has_person(&self.sample)
    }

    /// Returns the error for a row that [`Self::is_ambiguous`].
    pub fn describe_wrong_delimiter(&self) -> TableError {
        let cause = "names no sample of the dataset, and may be a withdrawal; separate its cells as in the row of titles, \
                     and write yes or no in the column withdrawn";
        TableError::Line { line_number: self.line_number, cause: cause.into() }
    }

    /// Returns the cell of an entry of [`Sheet::columns`], unless it is empty.
    pub fn get_value(&self, column_index: usize) -> Option<&str> {
        self.values.get(column_index).map(Name::as_str).filter(|value| !value.is_empty())
    }
}

/// As [`parse_sheet`], for a sheet that is not registered yet. It also refuses a withdrawal in another column.
pub fn parse_new_sheet(bytes: &[u8]) -> Result<Sheet, TableError> {
    let sheet = parse_sheet(bytes)?;
    check_misplaced_withdrawals(&sheet).map(|()| sheet)
}

pub fn check_misplaced_withdrawals(sheet: &Sheet) -> Result<(), TableError> {
    if let Some(title) = sheet.columns.iter().find(|title| !sheet.has_withdrawn_column && resembles_withdrawn(title)) {
        let cause = format!("has the column {title:?}; name it \"withdrawn\"");
        return Err(TableError::Line { line_number: sheet.title_line_number, cause });
    }
    let columns: Vec<_> = sheet.columns.iter().map(|title| (resembles_withdrawn(title), OnceCell::new())).collect();
    let get_column = |index: usize| {
        let cells = sheet.rows.iter().filter_map(|row| Some((row.get_value(index)?, row.has_withdrawn_cell)));
        columns[index].1.get_or_init(|| ColumnValues::collect(cells))
    };
    let has_full_row = sheet.rows.iter().any(|row| !row.ends_early);
    for row in sheet.rows.iter().filter(|row| !row.has_withdrawn_cell).chain(sheet.duplicate_rows.values()) {
        if row.is_title_row {
            let cause = "names the columns again; delete the comment or the row of titles above it";
            return Err(TableError::Line { line_number: row.line_number, cause: cause.into() });
        }
        let is_misplaced = |(index, value): (usize, &Name)| {
            let has_true_word = || {
                let mut words = value.split(|character: char| !character.is_alphanumeric());
                words.any(|word| is_true(word) && (row.ends_early || word != "1"))
            };
            // The last cell of a short row may be meant as `withdrawn`, unless it is one of several numbers in such rows.
            let ends_short_row = row.ends_early && index + 1 == row.values.len();
            states_withdrawal(value)
                || is_true(value) && columns[index].0
                || ends_short_row && is_true_word(value)
                || ends_short_row && value == "1" && (has_full_row || !get_column(index).has_other_number())
                || sheet.has_withdrawn_column
                    && has_true_word()
                    && get_column(index).may_be_withdrawal(value, row.ends_early)
        };
        if row.has_swallowed_withdrawal || row.values.iter().enumerate().any(is_misplaced) {
            let cause = "may have a withdrawal in another column; check its delimiters and quotes, and write yes or no \
                         in the column withdrawn";
            return Err(TableError::Line { line_number: row.line_number, cause: cause.into() });
        }
    }
    Ok(())
}

/// Parses a TSV or CSV file with the column `sample`, an optional column `withdrawn`, and any others.
pub fn parse_sheet(bytes: &[u8]) -> Result<Sheet, TableError> {
    let mut sheet = Sheet::parse_despite_faults(bytes)?;
    sheet.fault.take().map_or(Ok(sheet), Err)
}

impl Sheet {
    /// Returns the sex of each row, if the sheet has the column `name`.
    pub fn list_sexes(&self, name: &str) -> Option<Vec<Sex>> {
        let index = self.find_column(name)?;
        Some(self.rows.iter().map(|row| parse_sex(row.get_value(index))).collect())
    }

    /// As [`parse_sheet`], but a faulty row only sets [`Self::fault`], so that the withdrawals can still be applied.
    pub fn parse_despite_faults(bytes: &[u8]) -> Result<Self, TableError> {
        let text = decode_table(bytes)?;
        let missing_column =
            || TableError::Line { line_number: 1, cause: "does not name the column \"sample\"".into() };
        let delimiter = find_delimiter(&text, "sample").ok_or_else(missing_column)?;
        let mut rows = read_rows(&text, delimiter);
        let titles = rows.find(|row| has_title(row, "sample")).ok_or_else(missing_column)?;
        let mut parser = SheetParser::new(&titles)?;
        for row in rows {
            let Err(error) = require_single_line(&row) else {
                parser.add_row(&row)?;
                continue;
            };
            parser.sheet.fault.get_or_insert(error);
            // The quote can have swallowed later rows, so each remaining line is a row.
            for (line_number, line) in (1..).zip(text.lines()).skip(row.line_number as usize - 1) {
                read_rows(line, delimiter).try_for_each(|row| parser.add_row(&Row { line_number, ..row }))?;
            }
            break;
        }
        Ok(parser.sheet)
    }
}

struct SheetParser {
    sheet: Sheet,
    title_count: usize,
    sample_index: Option<usize>,
    withdrawn_index: Option<usize>,
    /// By sample, the index in [`Sheet::rows`].
    row_indexes: HashMap<String, usize>,
}

impl SheetParser {
    fn new(titles: &Row) -> Result<Self, TableError> {
        require_single_line(titles)?;
        if titles.cells.len() > MAX_COLUMN_COUNT {
            return Err(titles.describe_error(format!("has more than {MAX_COLUMN_COUNT} columns")));
        }
        let [sample_index, withdrawn_index] =
            ["sample", "withdrawn"].map(|title| titles.cells.iter().position(|cell| is_title(cell, title)));
        let sheet = Sheet {
            columns: list_values(titles, [sample_index, withdrawn_index]),
            rows: Vec::new(),
            fault: check_titles(titles).err(),
            skipped_line_numbers: Vec::new(),
            duplicate_rows: BTreeMap::new(),
            has_withdrawn_column: withdrawn_index.is_some(),
            title_line_number: titles.line_number,
        };
        Ok(Self { sheet, title_count: titles.cells.len(), sample_index, withdrawn_index, row_indexes: HashMap::new() })
    }

    fn record_fault(&mut self, row: &Row, cause: impl Into<String>) {
        self.sheet.fault.get_or_insert_with(|| row.describe_error(cause));
    }

    fn skip_row(&mut self, row: &Row, cause: &str) {
        self.record_fault(row, cause);
        self.sheet.skipped_line_numbers.push(row.line_number);
    }

    fn add_row(&mut self, row: &Row) -> Result<(), TableError> {
        let Self { title_count, sample_index, withdrawn_index, .. } = *self;
        if self.sheet.rows.len() + self.sheet.skipped_line_numbers.len() == MAX_ROW_COUNT {
            return Err(row.describe_error(format!("exceeds the limit of {MAX_ROW_COUNT} samples")));
        }
        if row.cells.len() > title_count {
            self.record_fault(row, format!("has {} cells, and the sheet has {title_count} columns", row.cells.len()));
        }
        let get_cell = |index: Option<usize>| index.and_then(|index| row.cells.get(index)).map_or("", String::as_str);
        let consent = match get_cell(withdrawn_index).to_ascii_lowercase().as_str() {
            "" => Consent::Unstated,
            "false" | "no" | "0" => Consent::Given,
            "erased" => Consent::Erased,
            value if is_true(value) => Consent::Withdrawn,
            _ => {
                self.skip_row(row, "has a value of withdrawn that is not true, false, yes, no, 1, 0 or erased");
                return Ok(());
            }
        };
        let sample = get_cell(sample_index).to_owned();
        if sample.is_empty() {
            self.skip_row(row, "has no sample");
            return Ok(());
        }
        let mut values = list_values(row, [sample_index, withdrawn_index]);
        values.truncate(self.sheet.columns.len());
        let has_withdrawn_cell = !get_cell(withdrawn_index).is_empty();
        let may_be_withdrawal = !has_withdrawn_cell && may_hold_withdrawal(&sample, row, title_count);
        let ends_early = withdrawn_index >= Some(row.written_cell_count);
        let has_swallowed_withdrawal = ends_early && has_swallowed_withdrawal(row, sample_index);
        let row_index = *self.row_indexes.entry(sample.clone()).or_insert(self.sheet.rows.len());
        let new_row = SheetRow {
            line_number: row.line_number,
            sample,
            consent,
            may_be_withdrawal,
            has_withdrawn_cell,
            has_swallowed_withdrawal,
            ends_early,
            is_title_row: is_title_row(row),
            values,
        };
        let Some(earlier) = self.sheet.rows.get_mut(row_index) else {
            self.sheet.rows.push(new_row);
            return Ok(());
        };
        let is_equal = (earlier.consent.is_withdrawn(), &earlier.values) == (consent.is_withdrawn(), &new_row.values);
        earlier.consent = earlier.consent.max(consent);
        if !is_equal {
            let cause = format!("repeats the sample of line {} with other values", earlier.line_number);
            self.record_fault(row, cause);
        } else if !has_withdrawn_cell {
            self.sheet.duplicate_rows.entry((row_index, ends_early, has_swallowed_withdrawal)).or_insert(new_row);
        }
        Ok(())
    }
}

fn list_values(row: &Row, omitted_indexes: [Option<usize>; 2]) -> Vec<Name> {
    let is_attribute = |&(index, _): &(usize, &String)| !omitted_indexes.contains(&Some(index));
    row.cells.iter().enumerate().filter(is_attribute).map(|(_, cell)| Name::new(cell)).collect()
}

fn check_titles(titles: &Row) -> Result<(), TableError> {
    for (index, title) in titles.cells.iter().enumerate() {
        // The titles of a transposed sheet are sample names.
        if !title.is_empty() && titles.cells[..index].iter().any(|earlier| is_title(earlier, title)) {
            return Err(titles.describe_error(format!("repeats the column of an earlier cell in cell {}", index + 1)));
        }
        // Its people would silently stay in every count.
        if title.to_ascii_lowercase().contains("withdr") && !has_title(titles, "withdrawn") {
            return Err(titles.describe_error(format!("has the column {title:?}; name it \"withdrawn\"")));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sheet_is_equal_however_it_was_saved() {
        let clean = "sample\twithdrawn\tsex\n#1\tYES\tf\nZo\u{eb}\n";
        let utf16 = "\u{feff}".encode_utf16().chain(clean.encode_utf16()).flat_map(u16::to_le_bytes).collect();
        let spreadsheet = b"# export\rsex;Sample;Withdrawn;\r\"f\"; #1 ;1;\r;Zo\xeb;false;\r;;;\r".to_vec();
        for bytes in [clean.into(), utf16, clean.replace('\t', ",").replace('\n', "\r\n").into(), spreadsheet] {
            let sheet = parse_sheet(&bytes).unwrap();
            let rows: Vec<_> =
                sheet.rows.iter().map(|row| (&*row.sample, row.consent.is_withdrawn(), row.get_value(0))).collect();
            assert_eq!(sheet.columns, ["sex"]);
            assert_eq!(rows, [("#1", true, Some("f")), ("Zo\u{eb}", false, None)]);
        }
    }

    #[test]
    fn fault_of_one_row_hides_no_withdrawal() {
        for row in ["b,pending", "b,no,x,y", ",yes", "b,no\nb,no,x", "b,no,\"x", "\"b,no", "c,no", "a,yes,x,y"] {
            let text = format!("sample,withdrawn,note\na,yes\n{row}\nc,yes\n");
            let sheet = Sheet::parse_despite_faults(text.as_bytes()).unwrap();
            let withdrawn_rows = sheet.rows.iter().filter(|row| row.consent.is_withdrawn());
            assert_eq!(Vec::from_iter(withdrawn_rows.map(|row| &*row.sample)), ["a", "c"], "{row}");
            assert!(sheet.fault.is_some(), "{row}");
        }
    }

    #[test]
    fn sheet_that_could_lose_a_withdrawal_is_refused() {
        for (text, expected) in [
            ("name,withdrawn\na,1", "line 1 does not name"),
            ("sample,withdrawal\na,1", "name it \"withdrawn\""),
            ("sample,withdrawn,withdrawn\na,0,1", "repeats the column"),
            ("sample,withdrawn\na,pending", "line 2 has a value"),
            ("sample,withdrawn\na,0\na,1", "line 3 repeats the sample of line 2"),
            ("sample,withdrawn\na,,1", "3 cells"),
            ("sample,withdrawn\n,1", "has no sample"),
            ("sample,withdrawn,note\na,0,\"x\nb,1,y", "unclosed quote"),
        ] {
            let message = parse_sheet(text.as_bytes()).err().unwrap().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
