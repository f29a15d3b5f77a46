//! User text: numbers as spreadsheets save them, and bounds on what an error message quotes.

pub use fedvar_syntax::number::parse_formatted_number;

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
