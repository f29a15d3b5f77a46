//! BED files, whose intervals are 0-based and half-open.

use std::collections::HashSet;

use fedvar_syntax::bed_line::is_start_title;
pub use fedvar_syntax::bed_line::split_bed_fields;

use crate::interval::Interval;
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
const DEPTH_TITLES: [&str; 8] =
    ["depth", "coverage", "meandepth", "meancoverage", "readdepth", "readcount", "reads", "dp"];

/// A line of four or five fields that ends with a number.
struct NumericLine<'a> {
    text: &'a str,
    value: f64,
    has_name: bool,
    adjoins_previous: bool,
}

/// Each entry is a contig name and a 1-based, inclusive interval, in file order.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct BedIntervals<'a> {
    pub included: Vec<(&'a str, Interval)>,
    /// The file says that these were not sequenced, even if another line includes them.
    pub excluded: Vec<(&'a str, Interval)>,
}

/// A line of BED12 stands for its blocks.
pub fn parse_bed(text: &str) -> Result<BedIntervals<'_>, BedError> {
    let lines = text.trim_start_matches('\u{feff}').lines().flat_map(|line| line.split('\r'));
    let titles = list_titles(lines.clone());
    let depth_index = (3..titles.len()).find(|&index| DEPTH_TITLES.contains(&titles[index].as_str()));
    let has_depths = is_depth_track(lines.clone(), titles.last().map(String::as_str));
    let (mut intervals, mut is_excluding_track, mut is_bedgraph_track) = (BedIntervals::default(), false, false);
    for (line, line_number) in lines.zip(1..) {
        let Some((contig, interval)) = parse_bed_line(line).map_err(|cause| BedError { line_number, cause })? else {
            if line.starts_with("track") {
                let title = line.split("description=").next().unwrap_or(line).to_ascii_lowercase().replace('_', " ");
                is_excluding_track = EXCLUDING_TRACK_WORDS.iter().any(|word| title.contains(word));
                is_bedgraph_track = line.to_ascii_lowercase().replace(['"', '\''], "").contains("type=bedgraph");
            }
            continue;
        };
        // Without tabs, each word of a name is a field.
        let fields: Vec<_> = split_bed_fields(line).take(if line.contains('\t') { 12 } else { 16 }).collect();
        let is_zero = |depth: &str| parse_depth(depth) == Some(0.0);
        // A title only adds exclusions, because titles and data can be split differently.
        let is_excluded = is_excluding_track
            || fields.get(3).is_some_and(|name| is_uncallable_name(name))
            || (has_depths || is_bedgraph_track) && split_bed_fields(line).skip(3).last().is_some_and(is_zero)
            || depth_index.and_then(|index| find_titled_field(line, index, titles.len())).is_some_and(is_zero);
        let list = if is_excluded { &mut intervals.excluded } else { &mut intervals.included };
        let blocks =
            parse_blocks(&fields, line.contains("\t\t"), interval).map_err(|cause| BedError { line_number, cause })?;
        list.extend(blocks.into_iter().map(|block| (contig, block)));
    }
    if (has_depths || is_bedgraph_track || depth_index.is_some())
        && intervals.included.is_empty()
        && !intervals.excluded.is_empty()
    {
        return Err(BedError::ONLY_ZERO_DEPTHS);
    }
    Ok(intervals)
}

/// Returns the letters of each column's title in lower case, or nothing if the file has no titles.
fn list_titles<'a>(lines: impl Iterator<Item = &'a str>) -> Vec<String> {
    let header_lines = lines.take_while(|line| parse_bed_line(line) == Ok(None));
    let title_line = header_lines
        .map(|line| line.trim_start_matches(['#', ' ']))
        .find(|line| split_bed_fields(line).nth(1).is_some_and(is_start_title));
    let titles = split_bed_fields(title_line.unwrap_or_default());
    titles.map(|title| title.to_ascii_lowercase().replace([' ', '_', '.'], "")).collect()
}

/// Returns the field at `index` if `line` has `title_count` fields, with or without its empty ones.
fn find_titled_field(line: &str, index: usize, title_count: usize) -> Option<&str> {
    if split_bed_fields(line).count() == title_count {
        return split_bed_fields(line).nth(index);
    }
    let field = line.split('\t').nth(index).filter(|_| line.split('\t').count() == title_count)?;
    split_bed_fields(field).next()
}

/// Also accepts grouped digits and a decimal comma.
fn parse_depth(text: &str) -> Option<f64> {
    parse_formatted_number(text).map(|number| number as f64).or_else(|| text.replace(',', ".").parse().ok())
}

/// Returns whether the last field of each line is a depth, and not a number that names or scores a target.
///
/// A region's mean has decimals. In per-base output and in bedGraph, adjoining lines have different fourth fields.
fn is_depth_track<'a>(lines: impl Iterator<Item = &'a str>, last_title: Option<&str>) -> bool {
    let (mut numeric_lines, mut next_locus) = (Vec::new(), None);
    for line in lines {
        let Ok(Some((contig, interval))) = parse_bed_line(line) else { continue };
        let fields: Vec<_> = split_bed_fields(line).skip(3).take(3).collect();
        let ([text] | [_, text]) = fields[..] else { return false };
        if matches!(text, "." | "NA") {
            continue;
        }
        let Some(value) = parse_depth(text) else { return false };
        let has_empty_name = line.split('\t').nth(3).is_some_and(|name| split_bed_fields(name).next().is_none());
        let adjoins_previous = next_locus.replace((contig, interval.end + 1)) == Some((contig, interval.start));
        numeric_lines.push(NumericLine {
            text,
            value,
            has_name: fields.len() == 2 || has_empty_name,
            adjoins_previous,
        });
    }
    if numeric_lines
        .iter()
        .any(|line| line.text.contains('.') || line.text.starts_with("0,0") || line.value.fract() > 0.0)
    {
        // `0.0` is a usual score of BED5, and mosdepth writes `0.00`.
        let is_placeholder = |line: &NumericLine<'_>| line.has_name && matches!(line.text, "0" | "0.0");
        return last_title.is_some_and(|title| title != "score") || !numeric_lines.iter().all(is_placeholder);
    }
    let is_step =
        |pair: &[NumericLine<'_>]| pair[1].adjoins_previous && !pair[1].has_name && pair[0].value != pair[1].value;
    numeric_lines.windows(2).any(is_step) && !is_numbering(&numeric_lines)
}

/// Returns whether the values number the lines from 0, in any order. Only 0 and 1 can also be a mask.
fn is_numbering(lines: &[NumericLine<'_>]) -> bool {
    let values: HashSet<_> = lines.iter().map(|line| line.value.to_bits()).collect();
    lines.len() > 2 && (0..lines.len()).all(|number| values.contains(&(number as f64).to_bits()))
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
        parse_bed(text).map(|intervals| intervals.included)
    }

    #[test]
    fn intervals_become_one_based() {
        let text = "\u{feff}track name=panel\r\n# note\r\nchrom\tstart\tend\r\n\r\nchr1\t0\t10\tA B\rchr2 5 5\n";
        assert_eq!(parse_included(text), Ok(vec![("chr1", Interval::new(1, 10)), ("chr2", Interval::new(5, 6))]));
    }

    #[test]
    fn depth_bin_that_starts_at_zero_is_excluded() {
        let intervals = parse_bed("1\t0\t10\t0:4\n1\t10\t20\t4:10\n1\t20\t30\t10:inf\n1\t30\t40\t0:1").unwrap();
        assert_eq!(intervals.excluded, [("1", Interval::new(1, 10)), ("1", Interval::new(31, 40))]);
        assert_eq!(intervals.included.len(), 2);
    }

    #[test]
    fn depth_of_zero_is_excluded() {
        for text in ["1 0 10 0\n1 10 20 31", "1 0 10 0.00\n1 50 60 31.20", "1 0 10 A 0.00\n1 50 60 B 0.25"] {
            assert_eq!(parse_bed(text).unwrap().excluded, [("1", Interval::new(1, 10))], "{text}");
        }
        // Placeholders, exon numbers, scores and names.
        for text in ["1 0 10 0\n1 10 20 0", "1 0 10 0\n1 50 60 1", "1 0 10 A 0\n1 10 20 B 5", "1 0 10 0\n1 10 20 B"] {
            assert_eq!(parse_included(text).unwrap().len(), 2, "{text}");
        }
    }

    #[test]
    fn blocks_are_read_despite_empty_fields_and_spaces() {
        let expected = Ok(vec![("1", Interval::new(101, 110)), ("1", Interval::new(181, 200))]);
        for fields in ["\t0\t+\t100\t200\t0\t2\t10,20,\t0,80,", "A\t0\t+\t100\t200\t255,0,0\t2\t10, 20\t0, 80\tnote"] {
            assert_eq!(parse_included(&format!("1\t100\t200\t{fields}")), expected, "{fields}");
        }
    }

    #[test]
    fn depth_of_zero_needs_no_neighbor_or_fixed_precision() {
        for text in [
            "1 0 10 0\n1 50 60 31\n1 60 70 30",
            "track type=bedGraph\n1 0 10 0\n1 50 60 31",
            "1 0 10 A 0.0\n1 50 60 B 31.2",
            "1 0 10 A 0\n1 50 60 B 31.25",
        ] {
            assert_eq!(parse_bed(text).unwrap().excluded, [("1", Interval::new(1, 10))], "{text}");
        }
        assert!(parse_bed("1 0 10 A 0.00\n1 50 60 B 0.00").unwrap_err().cause.contains("every depth is 0"));
    }

    #[test]
    fn placeholder_scores_and_numbered_targets_are_included() {
        for text in [
            "1 0 10 A 0.0\n1 50 60 B 0.0",
            "1 0 10 A 0\n1 50 60 B 0",
            "1 0 10 A 7\n1 50 60 B 500",
            "1 0 10 0\n1 10 20 1\n1 20 30 2",
            "1 0 10 2\n1 10 20 0\n1 20 30 1",
            "chrom start end name score\n1 0 10 A 0.0\n1 50 60 B 0.0",
            "track useScore=1\n1 0 10 A 960\n1 50 60 B 0",
            "chrom start end gene exon_number\n1 0 10 A 2\n1 50 60 B 0",
            "1 0 10 0\n1 50 60 31",
            "# chrom start end read depth\n1 0 10 31 0 +",
            "1 0 10 A 0\n1 20 30 A 1\n1 50 60 B 0",
        ] {
            let line_count = text.lines().filter(|line| line.starts_with('1')).count();
            assert_eq!(parse_included(text).map(|lines| lines.len()), Ok(line_count), "{text}");
        }
    }

    #[test]
    fn low_or_titled_depths_are_no_numbering() {
        for text in
            ["1 0 10 0\n1 10 20 1\n1 20 30 2\n1 30 40 1", "#chrom start end name depth\n1 0 10 A 0\n1 50 60 B 1"]
        {
            assert_eq!(parse_bed(text).unwrap().excluded, [("1", Interval::new(1, 10))], "{text}");
        }
        assert_eq!(parse_bed("1 0 10 0\n1 10 20 1\n1 20 30 0").unwrap().excluded.len(), 2);
    }

    #[test]
    fn misaligned_title_hides_no_depth() {
        for text in [
            "# chrom start end name mean depth\n1\t0\t10\tA\t0.00\n1\t50\t60\tB\t31.20",
            "chrom\tstart\tend\t\tdepth\n1\t0\t10\tA\t0.00\n1\t50\t60\tB\t31.20",
            "track type=bedGraph\n# chrom start end read depth\n1 0 10 0\n1 50 60 31",
            "track type=bedGraph\n#chrom start end name depth\n1 0 10 A ex1 0\n1 50 60 B ex2 31",
        ] {
            assert_eq!(parse_bed(text).unwrap().excluded, [("1", Interval::new(1, 10))], "{text}");
        }
    }

    #[test]
    fn means_with_decimal_commas_are_depths() {
        for (zero, mean) in [("0,00", "31,20"), ("0,00", "31,00"), ("0,000", "31,200")] {
            let text = format!("1\t0\t10\tA\t{zero}\n1\t50\t60\tB\t{mean}");
            assert_eq!(parse_bed(&text).unwrap().excluded, [("1", Interval::new(1, 10))], "{text}");
        }
    }

    #[test]
    fn track_line_declares_depths() {
        for text in [
            "1 0 10 0\n1 50 60 0",
            "1 0 10 0\n1 10 20 0",
            "1 0 10 0\n1 50 60 31",
            "1 0 10 A 0\n1 10 20 B 5",
            "1\t0\t10\t\t0\n1\t10\t20\t\t5",
            "1 0 10 0\n1 10 20 1\n1 50 60 5",
        ] {
            let text = format!("track type=bedGraph\n{text}\n2 0 10 9");
            assert_eq!(parse_bed(&text).unwrap().excluded[0], ("1", Interval::new(1, 10)), "{text}");
        }
    }

    #[test]
    fn depths_are_read_as_spreadsheets_save_them() {
        for text in [
            "1\t0\t10\t0\n1\t10\t20\t1,200",
            "1\t0\t10\tA\t0.00\n1\t50\t60\tB\tNA\n1\t70\t80\tC\t31.20",
            "# chrom start end name depth note\n1 0 10 A 0 low\n1 50 60 B 1,200 0",
            "chrom\tstart\tend\tname\tMean coverage\tnote\n1\t0\t10\t\t0,00\tlow\n1\t50\t60\tB\t1 200\t",
        ] {
            assert_eq!(parse_bed(text).unwrap().excluded, [("1", Interval::new(1, 10))], "{text}");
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
            assert!(parse_bed(line).is_err(), "{line}");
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
        assert!(parse_bed("chr1 1 144 000 1 144 300").is_err());
    }

    #[test]
    fn invalid_line_is_named() {
        for line in ["chr1\t5", "chr1\t9\t5", "chr1\t1e+05\t200000"] {
            assert_eq!(parse_bed(&format!("chr1\t1\t2\n{line}")).unwrap_err().line_number, 2);
        }
    }
}
