//! BED files, whose intervals are 0-based and half-open, and Picard interval lists, whose intervals are 1-based.

use fedvar_syntax::bed_line::is_start_title;
pub use fedvar_syntax::bed_line::split_bed_fields;

use crate::interval::Interval;
use crate::targets_format::{DepthReader, TargetsFormat};
use crate::text::parse_formatted_number;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid BED line {line_number}: {cause}")]
pub struct BedError {
    pub line_number: usize,
    pub cause: &'static str,
}

impl BedError {
    pub const ONLY_ZERO_DEPTHS: Self =
        Self { line_number: 1, cause: "every depth is 0; if the last column holds no depths, remove it" };
}

/// The names that GATK's CallableLoci and mosdepth give to bases at which no variant can be called.
const UNCALLABLE_NAMES: [&str; 5] =
    ["NO_COVERAGE", "LOW_COVERAGE", "POOR_MAPPING_QUALITY", "EXCESSIVE_COVERAGE", "REF_N"];
/// With these in its title, a track of a capture design lists the bases without probes.
const EXCLUDING_TRACK_WORDS: [&str; 4] = ["missed", "not covered", "notcovered", "uncovered"];

/// Each entry is a contig name and a 1-based, inclusive interval, in file order.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct BedIntervals<'a> {
    pub included: Vec<(&'a str, Interval)>,
    /// The file says that these were not sequenced, even if another line includes them.
    pub excluded: Vec<(&'a str, Interval)>,
}

/// A line of BED12 stands for its blocks. Without `format`, a 0 that can be a depth is an error.
pub fn parse_bed<'a>(text: &'a str, format: Option<&TargetsFormat>) -> Result<BedIntervals<'a>, BedError> {
    let text = text.trim_start_matches('\u{feff}');
    let lines = text.lines().flat_map(|line| line.split('\r'));
    if ["@HD\t", "@SQ\t"].iter().any(|tag| text.starts_with(tag)) {
        return parse_interval_list(lines);
    }
    let data_lines = lines.clone().filter(|line| matches!(parse_bed_line(line), Ok(Some(_))));
    let depth_reader = DepthReader::new(format, &list_titles(lines.clone()), data_lines.map(split_columns));
    let (mut intervals, mut has_zero_depth) = (BedIntervals::default(), false);
    let (mut is_excluding_track, mut is_bedgraph_track) = (false, false);
    for (line, line_number) in lines.zip(1..) {
        let create_error = |cause| BedError { line_number, cause };
        let Some((contig, interval)) = parse_bed_line(line).map_err(create_error)? else {
            if line.starts_with("track") {
                let title = line.split("description=").next().unwrap_or(line).to_ascii_lowercase().replace('_', " ");
                is_excluding_track = EXCLUDING_TRACK_WORDS.iter().any(|word| title.contains(word));
                is_bedgraph_track = line.to_ascii_lowercase().replace(['"', '\''], "").contains("type=bedgraph");
            }
            continue;
        };
        // Without tabs, each word of a name is a field.
        let fields: Vec<_> = split_bed_fields(line).take(if line.contains('\t') { 12 } else { 16 }).collect();
        let mut is_excluded = is_excluding_track || fields.get(3).is_some_and(|name| is_uncallable_name(name));
        if !is_excluded {
            is_excluded =
                depth_reader.lacks_reads(&split_columns(line), interval, is_bedgraph_track).map_err(create_error)?;
            has_zero_depth |= is_excluded;
        }
        let list = if is_excluded { &mut intervals.excluded } else { &mut intervals.included };
        let blocks = parse_blocks(&fields, line.contains("\t\t"), interval).map_err(create_error)?;
        list.extend(blocks.into_iter().map(|block| (contig, block)));
    }
    if has_zero_depth && intervals.included.is_empty() {
        return Err(BedError::ONLY_ZERO_DEPTHS);
    }
    Ok(intervals)
}

fn parse_interval_list<'a>(lines: impl Iterator<Item = &'a str>) -> Result<BedIntervals<'a>, BedError> {
    let mut intervals = BedIntervals::default();
    for (line, line_number) in lines.zip(1..).filter(|(line, _)| !line.starts_with('@') && !line.trim().is_empty()) {
        let mut fields = split_bed_fields(line);
        match (fields.next(), [(); 2].map(|()| fields.next().and_then(parse_formatted_number))) {
            (Some(contig), [Some(start @ 1..), Some(end)]) if start <= end + 1 => {
                intervals.included.extend((start <= end).then(|| (contig, Interval::new(start, end))));
            }
            _ => return Err(BedError { line_number, cause: "expected a contig, a start from 1, and an end" }),
        }
    }
    Ok(intervals)
}

/// Returns the fields of `line`, with the empty ones if only tabs separate them.
fn split_columns(line: &str) -> Vec<&str> {
    let fields = Vec::from_iter(split_bed_fields(line));
    let columns = Vec::from_iter(line.split('\t').map(|field| field.trim().trim_matches(['"', '\'']).trim()));
    let is_tabular =
        columns.iter().filter(|field| !field.is_empty()).eq(&fields) && columns.get(..3) == fields.get(..3);
    if is_tabular { columns } else { fields }
}

/// Returns nothing if the file has no titles.
fn list_titles<'a>(lines: impl Iterator<Item = &'a str>) -> Vec<&'a str> {
    let header_lines = lines.take_while(|line| parse_bed_line(line) == Ok(None));
    let title_line = header_lines
        .map(|line| line.trim_start_matches(['#', ' ']))
        .find(|line| split_bed_fields(line).nth(1).is_some_and(is_start_title));
    title_line.map_or(Vec::new(), split_columns)
}

/// Without labels, mosdepth names a bin by its range of depths. That of `0:4` includes the bases without reads.
fn is_uncallable_name(name: &str) -> bool {
    UNCALLABLE_NAMES.contains(&name) || name.strip_prefix("0:").is_some_and(|depth| depth.parse::<u32>().is_ok())
}

/// Returns `interval` itself unless `fields` have the count, the sizes and the offsets of several blocks.
///
/// These are fields 10 to 12, or earlier ones, because `fields` lacks the empty ones. An offset can also be a position.
fn parse_blocks(fields: &[&str], has_empty_fields: bool, interval: Interval) -> Result<Vec<Interval>, &'static str> {
    let parse_list = |text: &str| {
        let items = text.split_terminator(',').map(|item| item.trim().parse().ok()).collect::<Option<Vec<u32>>>();
        items.filter(|items| items.len() > 1)
    };
    let parse_fields = |fields: &[&str]| {
        let is_first_block = |&offset: &u32| offset == 0 || u64::from(offset) + 1 == interval.start;
        let offsets = parse_list(fields[2]).filter(|offsets| offsets.iter().any(is_first_block))?;
        Some((fields[0].trim_end_matches(".0").parse::<usize>().ok()?, parse_list(fields[1])?, offsets))
    };
    let first_index = if has_empty_fields { 3 } else { 6 };
    let Some((count, sizes, offsets)) = fields.windows(3).skip(first_index).find_map(parse_fields) else {
        return Ok(vec![interval]);
    };
    let origin = if offsets.contains(&0) { interval.start } else { 1 };
    let create_block = |(&size, &offset): (&u32, &u32)| {
        let start = origin + u64::from(offset);
        Some(Interval::new(start, start + u64::from(size.checked_sub(1)?)))
    };
    let blocks = sizes.iter().zip(&offsets).map(create_block).collect::<Option<Vec<_>>>();
    blocks
        .filter(|_| sizes.len() == count && offsets.len() == count)
        .filter(|blocks| blocks.iter().copied().reduce(Interval::enclose) == Some(interval))
        .ok_or("its blocks do not match its count, start and end; to pad BED12, first convert it to one line per block")
}

/// Returns `None` for an empty line, a comment, a header or titles.
pub fn parse_bed_line(line: &str) -> Result<Option<(&str, Interval)>, &'static str> {
    let region = fedvar_syntax::bed_line::parse_bed_line(line)?;
    Ok(region.map(|(contig, positions)| (contig, Interval::new(*positions.start(), *positions.end()))))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_included(text: &str) -> Result<Vec<(&str, Interval)>, BedError> {
        parse_bed(text, Some(&TargetsFormat::Intervals)).map(|intervals| intervals.included)
    }

    #[test]
    fn intervals_become_one_based() {
        let text = "\u{feff}track name=panel\r\n# note\r\nchrom\tstart\tend\r\n\r\nchr1\t0\t10\tA B\rchr2 5 5\n";
        assert_eq!(parse_included(text), Ok(vec![("chr1", Interval::new(1, 10)), ("chr2", Interval::new(5, 6))]));
    }

    #[test]
    fn depth_bin_that_starts_at_zero_is_excluded() {
        let intervals = parse_bed("1\t0\t10\t0:4\n1\t10\t20\t4:10\n1\t20\t30\t10:inf\n1\t30\t40\t0:1", None).unwrap();
        assert_eq!(intervals.excluded, [("1", Interval::new(1, 10)), ("1", Interval::new(31, 40))]);
        assert_eq!(intervals.included.len(), 2);
    }

    #[test]
    fn blocks_are_read_despite_empty_fields_and_spaces() {
        let expected = Ok(vec![("1", Interval::new(101, 110)), ("1", Interval::new(181, 200))]);
        for fields in ["\t0\t+\t100\t200\t0\t2\t10,20,\t0,80,", "A\t0\t+\t100\t200\t255,0,0\t2\t10, 20\t0, 80\tnote"] {
            assert_eq!(parse_included(&format!("1\t100\t200\t{fields}")), expected, "{fields}");
        }
    }

    #[test]
    fn scores_are_neither_depths_nor_blocks() {
        for text in ["1\t0\t10\t\t0\n1\t10\t20\t\t5", "1\t0\t10\t2\t8,9\t0,0\n1\t10\t20\t1\t7\t0"] {
            assert_eq!(parse_included(text), Ok(vec![("1", Interval::new(1, 10)), ("1", Interval::new(11, 20))]));
        }
    }

    #[test]
    fn blocks_are_read_despite_absolute_starts_or_irregular_fields() {
        let expected = Ok(vec![("1", Interval::new(101, 110)), ("1", Interval::new(181, 200))]);
        for fields in
            ["A 0 + 100 200 0 2 10,20, 100,180,", "A 0 + 100 200 0 2.0 10,20 0,80", "A B 0 + 100 200 0 2 10,20 0,80"]
        {
            assert_eq!(parse_included(&format!("1 100 200 {fields}")), expected, "{fields}");
        }
    }

    #[test]
    fn blocks_that_do_not_fit_are_refused() {
        for line in ["1 90 210 A 0 + 100 200 0 2 10,20, 0,80,", "1 100 200 A 0 + 100 200 0 3 10,20 0,80"] {
            assert!(parse_included(line).is_err(), "{line}");
        }
        for line in ["1 90 210 A 0 + 100 200 0 1 100, 0,", "1 90 210 A 0 + a b c 2 1,234 5,678"] {
            assert_eq!(parse_included(line), Ok(vec![("1", Interval::new(91, 210))]), "{line}");
        }
    }

    #[test]
    fn grouped_digits_are_one_number() {
        let expected = Ok(vec![("chr1", Interval::new(1_044_001, 1_044_300))]);
        assert_eq!(parse_included("chr1\t1 044 000\t1.044.300"), expected);
        assert_eq!(parse_included("chr1 1\u{a0}044\u{a0}000 1,044,300"), expected);
        assert!(parse_included("chr1 1 144 000 1 144 300").is_err());
    }

    #[test]
    fn invalid_line_is_named() {
        for line in ["chr1\t5", "chr1\t9\t5", "chr1\t1e+05\t200000"] {
            assert_eq!(parse_included(&format!("chr1\t1\t2\n{line}")).unwrap_err().line_number, 2);
        }
    }
}
