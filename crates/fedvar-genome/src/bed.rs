//! BED files, whose intervals are 0-based and half-open.

use crate::interval::Interval;
use crate::target::parse_position;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid BED line {line_number}: {cause}")]
pub struct BedError {
    line_number: usize,
    cause: &'static str,
}

/// Returns the contig name and the 1-based, inclusive interval of each line, in file order.
///
/// An empty interval is an insertion point, and becomes the two bases around it.
pub fn parse_bed(text: &str) -> Result<Vec<(&str, Interval)>, BedError> {
    let mut entries = Vec::new();
    for (line_index, line) in text.trim_start_matches('\u{feff}').lines().flat_map(|line| line.split('\r')).enumerate()
    {
        let create_error = |cause| BedError { line_number: line_index + 1, cause };
        let mut fields = line.split_whitespace().map(|field| field.trim_matches('"'));
        let Some(contig) = fields.next().filter(|name| !name.starts_with('#') && !matches!(*name, "track" | "browser"))
        else {
            continue;
        };
        let (start, end) =
            fields.next().zip(fields.next()).ok_or(create_error("expected a contig, a start and an end"))?;
        if ["start", "chromStart"].iter().any(|title| start.eq_ignore_ascii_case(title)) {
            continue;
        }
        let bounds = parse_position(start).ok().zip(parse_position(end).ok());
        let interval = match bounds.ok_or(create_error("the start or the end is not a whole number"))? {
            (start, end) if start > end => return Err(create_error("the start is greater than the end")),
            (start, end) if start == end => Interval::new(start.max(1), end + 1),
            (start, end) => Interval::new(start + 1, end),
        };
        entries.push((contig, interval));
    }
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn intervals_become_one_based() {
        let text = "\u{feff}track name=panel\r\n# note\r\nchrom\tstart\tend\r\n\r\nchr1\t0\t10\tA B\rchr2 5 5\n";
        assert_eq!(parse_bed(text), Ok(vec![("chr1", Interval::new(1, 10)), ("chr2", Interval::new(5, 6))]));
    }

    #[test]
    fn invalid_line_is_named() {
        for line in ["chr1\t5", "chr1\t9\t5", "chr1\t1e+05\t200000"] {
            assert_eq!(parse_bed(&format!("chr1\t1\t2\n{line}")).unwrap_err().line_number, 2);
        }
    }
}
