//! Rules for the fields that several routes share.

use std::ops::RangeInclusive;
use std::time::Duration;

use fedvar_protocol::Name;

use crate::error::{ApiError, ApiResult};

const MAX_ID_LENGTH: usize = 128;
const MAX_LABEL_LENGTH: usize = 256;
pub const MAX_GROUP_COUNT: usize = 256;

/// Validates the ID of a site, a dataset or an assembly, which needs no escaping in a URL or a table.
pub fn parse_id(field: &str, id: &str) -> ApiResult<Name> {
    let is_valid = id.len() <= MAX_ID_LENGTH
        && id.starts_with(|character: char| character.is_ascii_alphanumeric())
        && id.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    let requirement =
        || format!("must be a letter or digit, then letters, digits, '.', '_' or '-', {MAX_ID_LENGTH} at most in all");
    is_valid.then(|| id.into()).ok_or_else(|| ApiError::invalid_field(field, id, requirement()))
}

/// Validates the name of a user or a group, whose spelling an identity provider can dictate.
pub fn parse_label(field: &str, label: &str) -> ApiResult<Name> {
    let is_valid = (1..=MAX_LABEL_LENGTH).contains(&label.len()) && !label.contains(char::is_control);
    let requirement = || format!("must have 1 to {MAX_LABEL_LENGTH} bytes and no control character");
    is_valid.then(|| label.into()).ok_or_else(|| ApiError::invalid_field(field, label, requirement()))
}

pub fn parse_groups(groups: &[String]) -> ApiResult<Vec<Name>> {
    check_list_length("groups", groups.len(), MAX_GROUP_COUNT)?;
    groups.iter().map(|group| parse_label("groups", group)).collect()
}

pub fn check_list_length(field: &str, length: usize, max_length: usize) -> ApiResult<()> {
    if length > max_length {
        return Err(ApiError::too_large(format!("{field} has {length} entries, and the limit is {max_length}")));
    }
    Ok(())
}

pub fn check_range<T: PartialOrd + ToString + Copy>(field: &str, value: T, range: RangeInclusive<T>) -> ApiResult<T> {
    let requirement = || format!("must be from {} to {}", range.start().to_string(), range.end().to_string());
    range.contains(&value).then_some(value).ok_or_else(|| ApiError::invalid_field(field, value, requirement()))
}

pub fn parse_seconds(field: &str, seconds: f64, range: RangeInclusive<f64>) -> ApiResult<Duration> {
    check_range(field, seconds, range).map(Duration::from_secs_f64)
}
