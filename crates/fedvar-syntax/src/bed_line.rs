//! One line of a BED file, whose interval is 0-based and half-open.

use std::ops::RangeInclusive;

use crate::number::parse_formatted_number;

/// Returns the contig and the 1-based positions, or `None` for an empty line, a comment, a header or titles.
///
/// An empty interval is an insertion point, and becomes the two bases around it.
pub fn parse_bed_line(line: &str) -> Result<Option<(&str, RangeInclusive<u64>)>, &'static str> {
    let fields: Vec<_> = split_bed_fields(line).take(8).collect();
    match fields[..] {
        [] | ["track" | "browser", ..] => Ok(None),
        [first, ..] if first.starts_with('#') => Ok(None),
        [_, start, ..] if is_start_title(start) => Ok(None),
        [_, ref numbers @ ..] if !line.contains('\t') && has_grouped_numbers(numbers) => {
            Err("spaces can separate fields or groups of digits; use tabs")
        }
        [contig, start, end, ..] => match parse_formatted_number(start).zip(parse_formatted_number(end)) {
            None => Err("the start or the end is not a whole number"),
            Some((start, end)) if start > end => Err("the start is greater than the end"),
            Some((start, end)) if start == end => Ok(Some((contig, start.max(1)..=end + 1))),
            Some((start, end)) => Ok(Some((contig, start + 1..=end))),
        },
        _ => Err("expected a contig, a start and an end"),
    }
}

/// A space separates fields unless tabs separate the first three.
pub fn split_bed_fields(line: &str) -> impl Iterator<Item = &str> {
    let split_line = |separators: &'static [char]| {
        line.split(separators)
            .map(|field| field.trim().trim_matches(['"', '\'']).trim())
            .filter(|field| !field.is_empty())
    };
    let mut fields = split_line(&['\t']);
    let has_tabs = fields.next().is_some_and(|contig| !contig.contains(' '))
        && fields.next().zip(fields.next()).is_some_and(|(start, end)| !has_name_after_space(start, end));
    split_line(if has_tabs { &['\t'] } else { &['\t', ' '] })
}

/// Returns whether `start` and `end` are plain numbers, and a space separates a name from `end`.
fn has_name_after_space(start: &str, end: &str) -> bool {
    end.split_once(' ').is_some_and(|(end, name)| {
        start.bytes().chain(end.bytes()).all(|byte| byte.is_ascii_digit())
            && name.trim_start().starts_with(|character: char| character.is_ascii_alphabetic())
    })
}

/// Returns whether `fields` can start with the groups of a number's digits, as in `1 044 000 1 044 300`.
fn has_grouped_numbers(fields: &[&str]) -> bool {
    let is_group = |field: &&&str| field.len() <= 3 && field.bytes().all(|byte| byte.is_ascii_digit());
    let groups: Vec<_> = fields.iter().take_while(is_group).collect();
    let is_full_group = |index: usize| groups.get(index).is_some_and(|group| group.len() == 3);
    let can_start_end = |index: usize| (1..index).all(is_full_group) && is_full_group(index + 1);
    is_full_group(1) && (groups[1].starts_with('0') || (2..groups.len()).any(can_start_end))
}

pub fn is_start_title(field: &str) -> bool {
    let word = field.split([' ', '(']).next().unwrap_or_default();
    ["start", "chromStart"].iter().any(|title| word.eq_ignore_ascii_case(title))
}
