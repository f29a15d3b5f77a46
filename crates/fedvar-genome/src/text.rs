//! User text: numbers as spreadsheets save them, and bounds on what an error message quotes.

const MAX_VALUE_LENGTH: usize = 80;
/// A parser's message can quote a whole value.
pub const MAX_MESSAGE_LENGTH: usize = 600;

/// Returns `text`, or its first `max_length` characters and an ellipsis.
pub fn truncate_text(text: &str, max_length: usize) -> String {
    match text.char_indices().nth(max_length) {
        Some((index, _)) => format!("{}...", &text[..index]),
        None => text.to_owned(),
    }
}

/// Shortens one value.
pub fn abbreviate_text(text: &str) -> String {
    truncate_text(text, MAX_VALUE_LENGTH)
}

/// Parses a whole number of up to 14 digits, with any digit grouping and zero decimals.
///
/// `1.000` is invalid, because it is 1 or 1000.
pub fn parse_formatted_number(cell: &str) -> Option<u64> {
    let number = [".0", ",0", ".00", ",00"].iter().find_map(|decimals| cell.strip_suffix(decimals)).unwrap_or(cell);
    let is_separator =
        |character: char| matches!(character, ',' | '.' | '\'' | '\u{2019}') || character.is_whitespace();
    let is_grouped = number.split_once(is_separator).is_none_or(|(first, others)| {
        let is_ambiguous = &number[first.len()..] == ".000";
        (1..=3).contains(&first.len()) && others.split(is_separator).all(|group| group.len() == 3) && !is_ambiguous
    });
    let digits = number.replace(is_separator, "");
    digits.parse().ok().filter(|_| is_grouped && digits.len() <= 14 && !digits.starts_with('+'))
}
