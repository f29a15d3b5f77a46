//! Recognizes the hand-edited rows of a sheet whose withdrawal has missed the column `withdrawn`.

use std::collections::HashSet;

use super::{Row, has_title, is_missing_value};

const MAX_NAME_WORD_COUNT: usize = 8;
const WITHDRAWAL_OBJECTS: [&str; 4] = ["", "of consent", "from study", "from the study"];

fn is_separator(character: char) -> bool {
    character.is_whitespace() || ",;|:\u{ff0c}".contains(character)
}

fn is_any(text: &str, words: &[&str]) -> bool {
    words.iter().any(|word| text.eq_ignore_ascii_case(word))
}

pub(super) fn is_true(text: &str) -> bool {
    is_true_word(text) || text == "1"
}

pub(super) fn is_true_word(text: &str) -> bool {
    is_any(text, &["true", "yes", "erased"])
}

fn is_false_word(text: &str) -> bool {
    is_any(text, &["false", "no"])
}

fn is_undetermined(text: &str) -> bool {
    is_any(text, &["not tested", "untested", "not assessed", "not done", "not determined", "not asked", "pending"])
}

fn list_words(text: &str) -> impl DoubleEndedIterator<Item = &str> {
    text.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty())
}

/// Returns whether `text` is like `withdrawn 2024`, `P3 withdrawn` or `withdrawal of consent`, and is not negated.
pub(super) fn states_withdrawal(text: &str) -> bool {
    let words = || list_words(text);
    let may_deny = !words().any(is_true_word);
    text.split([',', ';', '|']).any(|clause| has_affirmed_withdrawal(clause, may_deny))
        && (words().any(|word| is_any(word, &["consent", "study"]))
            || words().take(1).chain(words().next_back()).any(|word| is_any(word, &["withdrawn", "withdrew"])))
}

/// Returns false for a `clause` such as `not withdrawn`, `no withdrawal` or, if `may_deny`, `consent withdrawn: no`.
fn has_affirmed_withdrawal(clause: &str, may_deny: bool) -> bool {
    let is_withdrawal = |word| is_any(word, &["withdrawn", "withdrew", "withdrawal"]);
    let is_denied = clause.split_once([':', '=', '?']).is_some_and(|(question, answer)| {
        // In `withdrawn 2024 consent: no`, the answer is that of another question.
        let words: Vec<_> = question.split_whitespace().skip_while(|word| !is_withdrawal(word)).collect();
        may_deny
            && is_false_word(answer.trim().trim_end_matches('.'))
            && words.split_first().is_some_and(|(_, rest)| is_any(&rest.join(" "), &WITHDRAWAL_OBJECTS))
    });
    !is_denied
        && clause.split(['.', ':', '(', ')', '/']).flat_map(|phrase| phrase.split(" - ")).any(|phrase| {
            list_words(phrase).zip(std::iter::once("").chain(list_words(phrase))).any(|(word, previous)| {
                let is_negated = is_any(previous, &["not", "non", "never"])
                    || is_any(previous, &["no", "without"]) && is_any(word, &["withdrawal"]);
                is_withdrawal(word) && !is_negated
            })
        })
}

/// Returns whether `sample` may hold further cells of `row`, behind another delimiter than the sheet's.
pub(super) fn may_hold_withdrawal(sample: &str, row: &Row, column_count: usize) -> bool {
    let is_whole_row = row.written_cell_count == 1 && column_count > 1 && !sample.starts_with('#');
    let text = sample.replace("\\t", " ");
    let has_withdrawal = text.split(|character: char| !character.is_alphanumeric()).skip(1).any(is_true_word);
    !sample.starts_with("# ")
        && (has_withdrawal || states_withdrawal(&text) || is_whole_row && text.contains(is_separator))
}

/// Returns the names that `sample` withdraws if its separators are delimiters, such as `P2` for `P2 1` or `P2 f 1`.
pub(super) fn list_withdrawn_prefixes(sample: &str) -> impl Iterator<Item = &str> {
    let last_offset = sample.rmatch_indices('1').map(|(offset, _)| offset).find(|&offset| {
        sample[..offset].ends_with(is_separator) && sample[offset + 1..].chars().next().is_none_or(is_separator)
    });
    let offsets = sample[..last_offset.unwrap_or(0)].match_indices(is_separator).take(MAX_NAME_WORD_COUNT);
    offsets.map(|(offset, _)| &sample[..offset])
}

/// Returns whether `row` names the columns, so that a comment above it was taken for the titles.
pub(super) fn is_title_row(row: &Row) -> bool {
    let has_word =
        |title| row.cells.iter().flat_map(|cell| cell.split(is_separator)).any(|word| is_any(word, &[title]));
    let has_titles = match &row.cells[..] {
        [_] => has_word("sample") && has_word("withdrawn"),
        cells => has_title(row, "sample") && cells.iter().any(|cell| resembles_withdrawn(cell)),
    };
    !row.cells[0].starts_with('#') && has_titles
}

/// Returns whether `title` is another form of `withdrawn`, or is within two edits of it.
pub(super) fn resembles_withdrawn(title: &str) -> bool {
    let title = title.to_ascii_lowercase();
    title.contains("withdr") || title.len() < 16 && strsim::osa_distance(&title, "withdrawn") <= 2
}

/// Returns whether a cell of `row`, which ends before the column `withdrawn`, has swallowed a withdrawal.
pub(super) fn has_swallowed_withdrawal(row: &Row, sample_index: Option<usize>) -> bool {
    let mut cells = row.cells.iter().enumerate().filter(|&(index, _)| Some(index) != sample_index);
    cells.any(|(_, cell)| match row.has_quoted_delimiter {
        true => cell.split(is_separator).any(is_true),
        false => cell.split(is_separator).skip(1).any(is_true_word),
    })
}

/// The values of one column, against which a cell is judged.
pub(super) struct ColumnValues<'a> {
    values: HashSet<&'a str>,
    /// The other values are sexes or numbers, or `yes` and `no` are rare among other categories.
    is_true_unexpected: bool,
    has_other_number: bool,
}

impl<'a> ColumnValues<'a> {
    /// Each of `cells` tells whether its row has a value in `withdrawn`.
    pub fn collect(cells: impl Iterator<Item = (&'a str, bool)>) -> Self {
        let (mut values, mut is_boolean) = (HashSet::new(), false);
        let (mut cell_count, mut true_count, mut false_count, mut full_row_count) = (0, 0, 0, 0);
        for (value, has_withdrawn_cell) in
            cells.filter(|(value, _)| !is_missing_value(value) && !is_undetermined(value))
        {
            values.insert(value);
            cell_count += 1;
            true_count += usize::from(is_true(value));
            false_count += usize::from(is_false_word(value));
            full_row_count += usize::from(has_withdrawn_cell);
            // A `no` beside an empty `withdrawn` can be misplaced itself.
            is_boolean |=
                is_any(value, &["n", "never", "0"]) || has_withdrawn_cell && (is_true(value) || is_false_word(value));
        }
        let is_rare = match false_count {
            0 => true_count <= (cell_count / 10).max(1) && true_count < cell_count,
            _ => true_count + false_count <= (cell_count / 10).max(full_row_count),
        };
        let numbers = || values.iter().filter(|value| **value != "1" && value.parse::<f64>().is_ok());
        let has_other_number = numbers().next().is_some();
        let has_sex = values.iter().any(|value| is_any(value, &["male", "female", "m", "f"]));
        // Beside `no`, a number such as -9 or 99 is a code for a missing value, and so is any number among mostly yes and no.
        let is_code = |number: &str| number.starts_with('-') || number.bytes().all(|digit| digit == b'9');
        let has_only_codes = false_count > 0
            && (4 * (true_count + false_count) >= 3 * cell_count
                || numbers().count() <= 2 && numbers().all(|number| is_code(number)));
        let is_true_unexpected = !is_boolean && is_rare || has_sex || has_other_number && !has_only_codes;
        Self { values, is_true_unexpected, has_other_number }
    }

    pub fn has_other_number(&self) -> bool {
        self.has_other_number
    }

    /// `value` is in a row whose `withdrawn` is empty, or which `ends_early`, before that column.
    pub fn may_be_withdrawal(&self, value: &str, ends_early: bool) -> bool {
        let is_withdrawal = |word| is_true_word(word) || ends_early && word == "1" && !self.has_other_number;
        let splits = [value.split_once(is_separator), value.rsplit_once(is_separator).map(|(rest, word)| (word, rest))];
        is_withdrawal(value) && self.is_true_unexpected
            || (splits.into_iter().flatten())
                .any(|(word, rest)| is_withdrawal(word) && self.values.contains(rest.trim_matches(is_separator)))
    }
}
