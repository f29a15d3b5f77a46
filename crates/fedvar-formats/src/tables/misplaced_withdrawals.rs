//! Recognizes the hand-edited rows of a sheet whose withdrawal has missed the column `withdrawn`.

use super::Row;

fn is_separator(character: char) -> bool {
    character.is_whitespace() || ",;|".contains(character)
}

fn is_any(text: &str, words: &[&str]) -> bool {
    words.iter().any(|word| text.eq_ignore_ascii_case(word))
}

pub(super) fn is_true(text: &str) -> bool {
    is_true_word(text) || text == "1"
}

pub(super) fn is_true_word(text: &str) -> bool {
    is_any(text, &["true", "yes"])
}

/// Returns whether `sample` may hold further cells of `row`, behind another delimiter than the sheet's.
pub(super) fn may_hold_withdrawal(sample: &str, row: &Row, column_count: usize) -> bool {
    let is_whole_row = row.written_cell_count == 1 && column_count > 1;
    let mut later_words = sample.split(is_separator).skip(1).map(|word| word.trim_matches('"'));
    !sample.starts_with("# ") && later_words.any(|word| is_true(word) || is_whole_row && !sample.starts_with('#'))
}

/// Returns whether a cell of `row`, which ends before the column `withdrawn`, has swallowed a withdrawal.
pub(super) fn has_swallowed_withdrawal(row: &Row, sample_index: Option<usize>) -> bool {
    let mut cells = row.cells.iter().enumerate().filter(|&(index, _)| Some(index) != sample_index);
    cells.any(|(_, cell)| match row.has_quoted_delimiter {
        true => cell.split(is_separator).any(is_true),
        false => cell.split(is_separator).skip(1).any(is_true_word),
    })
}

/// Returns whether `yes` would be out of place in a column with `values`.
pub(super) fn is_categorical<'a>(values: impl Iterator<Item = &'a str> + Clone) -> bool {
    let is_missing = |value| is_any(value, &["unknown", "NA", "N/A", "nan", "?", "-", "."]);
    !values.clone().any(|value| is_any(value, &["false", "no", "n", "0"]))
        && values.into_iter().any(|value| !is_true(value) && !is_missing(value))
}
