//! Whether a 0 in an extra column of a targets file is a depth.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::interval::Interval;
use crate::text::parse_formatted_number;

const DEPTH_TITLES: [&str; 8] =
    ["depth", "coverage", "meandepth", "meancoverage", "readdepth", "readcount", "reads", "dp"];
const NAME_INDEX: usize = 3;
const SCORE_INDEX: usize = 4;
const STRAND_INDEX: usize = 5;
const STANDARD_FIELD_COUNT: usize = 12;

/// What a member declares about the columns after the third.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TargetsFormat {
    /// No column holds a depth.
    Intervals,
    /// The column with this 1-based number does.
    DepthColumn(usize),
    /// The column with this title does.
    DepthTitle(String),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("targets_format must be intervals or depth:COLUMN, where COLUMN is a title or a number from 4")]
pub struct InvalidTargetsFormat;

impl FromStr for TargetsFormat {
    type Err = InvalidTargetsFormat;

    fn from_str(text: &str) -> Result<Self, InvalidTargetsFormat> {
        let lower_text = text.to_ascii_lowercase();
        let column =
            lower_text.strip_prefix("depth:").map(str::trim).filter(|column| (1..=256).contains(&column.len()));
        match column.map(|column| (column, column.parse())) {
            None if lower_text == "intervals" => Ok(Self::Intervals),
            Some((_, Ok(number))) if number > NAME_INDEX => Ok(Self::DepthColumn(number)),
            Some((title, Err(_))) => Ok(Self::DepthTitle(title.into())),
            _ => Err(InvalidTargetsFormat),
        }
    }
}

impl fmt::Display for TargetsFormat {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Intervals => formatter.write_str("intervals"),
            Self::DepthColumn(number) => write!(formatter, "depth:{number}"),
            Self::DepthTitle(title) => write!(formatter, "depth:{title}"),
        }
    }
}

/// Reads the extra columns of the lines of one file.
pub(crate) struct DepthReader<'a> {
    format: Option<&'a TargetsFormat>,
    title_count: usize,
    /// The index of the title that names a depth.
    title_index: Option<usize>,
    /// Each line has a name, and the score 0.
    has_placeholder_scores: bool,
}

fn normalize_title(title: &str) -> String {
    title.to_ascii_lowercase().replace([' ', '_', '.'], "")
}

/// Also accepts grouped digits and a decimal comma.
fn parse_depth(text: &str) -> Option<f64> {
    parse_formatted_number(text).map(|number| number as f64).or_else(|| text.replace(',', ".").parse().ok())
}

impl<'a> DepthReader<'a> {
    /// `lines` has the fields of each line with an interval.
    pub fn new<'b>(
        format: Option<&'a TargetsFormat>,
        titles: &[&str],
        mut lines: impl Iterator<Item = Vec<&'b str>>,
    ) -> Self {
        let titles = Vec::from_iter(titles.iter().map(|title| normalize_title(title)));
        let is_depth_title = |title: &str| match format {
            Some(TargetsFormat::DepthTitle(declared_title)) => title == normalize_title(declared_title),
            _ => DEPTH_TITLES.contains(&title),
        };
        // mosdepth writes a mean depth as `0.00`.
        let has_placeholder_scores = titles.get(SCORE_INDEX).is_none_or(|title| title == "score")
            && lines.all(|fields| matches!(fields.get(SCORE_INDEX), None | Some(&("0" | "0.0" | "."))));
        Self {
            format,
            title_count: titles.len(),
            title_index: (NAME_INDEX..titles.len()).find(|&index| is_depth_title(&titles[index])),
            has_placeholder_scores,
        }
    }

    /// Returns whether the line with `fields` and `interval` has a depth that is 0 or missing. Fails if it may have one.
    pub fn lacks_reads(&self, fields: &[&str], interval: Interval, is_bedgraph: bool) -> Result<bool, &'static str> {
        // Without tabs, titles and data can be split differently.
        let title_index = self.title_index.filter(|_| fields.len() == self.title_count);
        let depth_index = match self.format {
            Some(TargetsFormat::Intervals) => return Ok(false),
            Some(TargetsFormat::DepthColumn(number)) => Some(number - 1),
            Some(TargetsFormat::DepthTitle(_)) => {
                Some(title_index.ok_or("it has no field under the title that targets_format names")?)
            }
            None if is_bedgraph => {
                Some(NAME_INDEX.max(fields.iter().rposition(|field| !field.is_empty()).unwrap_or(0)))
            }
            None => title_index,
        };
        match depth_index.map(|index| fields.get(index).copied()) {
            Some(Some("" | "." | "NA")) => Ok(true),
            Some(field) => {
                let depth = field.and_then(parse_depth).ok_or("its column of depths holds no number")?;
                Ok(depth <= 0.0 || depth.is_nan())
            }
            None if self.has_unexplained_zero(fields, interval) => {
                Err("it has a 0 that can be a depth, a name or a score; set targets_format (--targets-format, or that \
                 column of the manifest) to depth:COLUMN, such as depth:4, or to intervals if every line was sequenced")
            }
            None => Ok(false),
        }
    }

    fn has_unexplained_zero(&self, fields: &[&str], interval: Interval) -> bool {
        let strand = fields.get(STRAND_INDEX).copied().unwrap_or_default();
        let is_thick_edge = |field: &&str| {
            parse_formatted_number(field).is_some_and(|edge| (interval.start - 1..=interval.end).contains(&edge))
        };
        // `bedtools coverage` appends its counts to BED6, where BED9 and BED12 have their display fields.
        let has_display_fields = match fields.len() {
            8 | 9 => fields[STRAND_INDEX + 1..][..2].iter().all(is_thick_edge),
            field_count => field_count >= STANDARD_FIELD_COUNT,
        };
        let is_explained = |index| match index {
            NAME_INDEX | SCORE_INDEX if matches!(strand, "+" | "-") => true,
            SCORE_INDEX => self.has_placeholder_scores,
            NAME_INDEX | STRAND_INDEX | STANDARD_FIELD_COUNT.. => false,
            _ => has_display_fields && matches!(strand, "+" | "-" | "." | ""),
        };
        (NAME_INDEX..fields.len()).any(|index| parse_depth(fields[index]) == Some(0.0) && !is_explained(index))
    }
}
