//! Regions: `CONTIG`, `CONTIG:POS` and `CONTIG:START-END`, also as cells and with units.

use super::{TargetError, is_number, parse_position, strip_prefix_ignoring_case, trim_text};
use crate::interval::{Interval, MAX_POSITION};
use crate::text::abbreviate_text;

/// Each unit, with the power of ten of its bases.
const UNITS: [(&str, u32); 7] = [("bp", 0), ("k", 3), ("kb", 3), ("kbp", 3), ("m", 6), ("mb", 6), ("mbp", 6)];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RegionText<'a> {
    pub contig: &'a str,
    /// `None` is the whole contig.
    pub interval: Option<Interval>,
}

/// Parses a region whose positions are 1-based and inclusive, whatever separates its fields.
///
/// Contig names can contain `:` and `-`, so text for which `is_contig` is true is a whole contig.
pub fn parse_region(text: &str, is_contig: impl Fn(&str) -> bool) -> Result<RegionText<'_>, TargetError> {
    let text = trim_text(text)?;
    let split_at_hyphen = || text.split_once('-').filter(|(contig, _)| is_contig(contig));
    let fields = text.rsplit_once(':').or_else(|| text.split_once(char::is_whitespace)).or_else(split_at_hyphen);
    Ok(match fields.filter(|_| !is_contig(text)) {
        Some((contig, range)) => RegionText { contig: contig.trim_end(), interval: Some(parse_range(range.trim())?) },
        None => RegionText { contig: text, interval: None },
    })
}

fn parse_range(range: &str) -> Result<Interval, TargetError> {
    let split_cells = || {
        let mut indexes = range.match_indices(char::is_whitespace).map(|(index, separator)| index + separator.len());
        let index = indexes.find(|&index| range[index..].starts_with(|character: char| character.is_ascii_digit()))?;
        Some(range.split_at(index))
    };
    // GenBank uses two periods.
    let bounds = range.split_once('-').or_else(|| range.split_once("..")).or_else(split_cells);
    let (start, end) = bounds.unwrap_or((range, range));
    let ((start, start_exponent), (end, end_exponent)) = (split_unit(start), split_unit(end));
    let end = parse_scaled_position(end, end_exponent)?;
    // In `1.5-2 Mb`, the unit belongs to both numbers.
    let with_shared_unit = parse_scaled_position(start, start_exponent.or(end_exponent));
    let start = match with_shared_unit {
        Ok(0) if end_exponent.is_some_and(|exponent| exponent > 0) => 1,
        Ok(position) if position <= end => position,
        _ => parse_scaled_position(start, start_exponent).or(with_shared_unit)?,
    };
    if start == 0 {
        return Err(TargetError::Syntax("start 0 is invalid, because positions are 1-based".into()));
    }
    if start > end {
        return Err(TargetError::Syntax(format!("start {start} is greater than end {end}")));
    }
    Ok(Interval::new(start, end))
}

fn split_unit(text: &str) -> (&str, Option<u32>) {
    let text = text.trim();
    let number = text.trim_end_matches(|character: char| character.is_ascii_alphabetic());
    match UNITS.iter().find(|(unit, _)| strip_prefix_ignoring_case(&text[number.len()..], unit) == Some("")) {
        Some(&(_, exponent)) => (number.trim_end(), Some(exponent)),
        None => (text, None),
    }
}

fn parse_scaled_position(number: &str, exponent: Option<u32>) -> Result<u64, TargetError> {
    let Some(exponent) = exponent else { return parse_position(number) };
    let (whole, decimals) = number.split_once('.').unwrap_or((number, ""));
    let padded_decimals = format!("0{:0<width$}", decimals.trim_end_matches('0'), width = exponent as usize);
    let scaled = parse_position(whole)?.checked_mul(10_u64.pow(exponent)).filter(|&position| position < MAX_POSITION);
    match scaled.filter(|_| is_number(&padded_decimals) && padded_decimals.len() == exponent as usize + 1) {
        Some(position) => Ok((position + parse_position(&padded_decimals)?).min(MAX_POSITION)),
        None => Err(TargetError::Syntax(format!(
            "position {:?} with its unit is not a whole number of bases up to {MAX_POSITION}",
            abbreviate_text(number)
        ))),
    }
}
