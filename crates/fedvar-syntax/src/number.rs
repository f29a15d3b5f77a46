//! Numbers as spreadsheets save them.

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
