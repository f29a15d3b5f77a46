//! Region lists from BED.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use fedvar_syntax::bed_line::{parse_bed_line, split_bed_fields};
use itertools::Itertools;

use crate::names::NameLookup;
use crate::notation::parse_position;
use crate::pattern::declare_patterns;
use crate::row::{clean_cell, is_missing};
use crate::statements::{ASSEMBLY_CELL, MAX_POSITION_OFFSET, RowAssemblies, Statements};
use crate::titles::{ASSEMBLY_VALUE, ONE_BASED, ZERO_BASED, can_title_assemblies};
use crate::{ListError, ListParser, ListText, TargetList};

declare_patterns! {
    JOINED_CONTIG = ".chr[0-9xym]+$|[a-z+.-][0-9]{1,3}$";
    PREFIXED_CHROMOSOME = "^chr(?:[0-9]{1,2}|[xy]|mt?)$";
    /// Those of GRanges, and of the region files of bcftools.
    ONE_BASED_TITLES = "^[# ]*(?:seqnames start end|chrom (?:pos (?:pos_to|end)|beg end))(?: |$)";
    /// Such a name is an assembly, or one of a series of features.
    NUMBERED_NAME = "^(?:b|hs|mm)[0-9]+$";
}

pub(crate) fn parse_regions(parser: &ListParser, text: &ListText) -> Result<TargetList, ListError> {
    let (mut statements, names) = (Statements::new(parser, text), NameLookup::new(parser.names.as_ref()));
    let has_feature_names = text.content.lines().any(has_feature_name);
    let mut assembly_indexes = BTreeSet::new();
    let region_lines = text.content.lines().filter(|line| matches!(parse_bed_line(line), Ok(Some(_))));
    let first_field_counts = region_lines.take(2).map(|line| split_bed_fields(line).count());
    let mut previous_field_count = first_field_counts.min().unwrap_or(0);
    for (line, line_number) in text.content.lines().zip(1..) {
        let create_error = |cause: &str| ListError::InvalidBed { line_number, cause: cause.into() };
        let mut cells = split_bed_fields(line).map(clean_cell);
        let Some((contig, positions)) = parse_bed_line(line).map_err(create_error)? else {
            let note = cells.join(" ");
            if (ONE_BASED.is_match(&note) || ONE_BASED_TITLES.is_match(&note)) && !ZERO_BASED.is_match(&note) {
                return Err(ListError::OneBased(line_number));
            }
            statements.notes.add_note(&note);
            let indexes = split_bed_fields(line).positions(|title| can_title_assemblies(&clean_cell(title)));
            assembly_indexes.extend(indexes);
            continue;
        };
        let field_count = split_bed_fields(line).count();
        if is_two_lines(line, field_count, std::mem::replace(&mut previous_field_count, field_count)) {
            return Err(create_error("it has two regions, as if a line break between two files is missing"));
        }
        let contig = clean_cell(contig);
        if has_second_region(line, &contig, &positions) {
            return Err(create_error("fields 4 to 6 are a second region, as in BEDPE; give each region its own line"));
        }
        if !names.has_contig(&contig) {
            names.check_lookups()?;
            return Err(create_error("the assembly has no such contig"));
        }
        let mut assemblies = RowAssemblies::default();
        for (index, cell) in cells.enumerate().skip(3) {
            let is_feature_name = index == 3 && has_feature_names && NUMBERED_NAME.is_match(&cell);
            if assembly_indexes.contains(&index) && ASSEMBLY_VALUE.is_match(&cell) {
                assemblies.declare_assembly(&cell);
            } else if !is_feature_name && !is_other_locus(&cell, &positions) {
                assemblies.scan_cell(&cell);
            }
        }
        statements.push_entry(
            format!("{contig}:{}-{}", positions.start(), positions.end()),
            line_number,
            Some(assemblies),
        )?;
    }
    statements.build_list(|line_number, error| Err(ListError::from_bed_row(line_number, error)))
}

/// Returns whether the last field that the previous line has ends with a contig, and an ascending range follows it.
fn is_two_lines(line: &str, field_count: usize, previous_field_count: usize) -> bool {
    if previous_field_count == 0 || field_count < previous_field_count + 2 {
        return false;
    }
    let fields = split_bed_fields(line).skip(previous_field_count - 1).next_array();
    fields.is_some_and(|[joined, start, end]| {
        JOINED_CONTIG.is_match(joined)
            && start.parse::<u64>().is_ok_and(|start| end.parse().is_ok_and(|end| start < end))
    })
}

/// Returns whether fields 4 to 6 of `line` are a region apart from `positions`. An overlapping one is only a remark, as
/// `bedtools intersect -wb` writes it. A number in field 4 can be a count, so it is a contig only before a later range.
fn has_second_region(line: &str, contig: &str, positions: &RangeInclusive<u64>) -> bool {
    let Some([name, start, end]) = split_bed_fields(line).skip(3).map(clean_cell).next_array() else { return false };
    let (Ok(start), Ok(end)) = (start.parse::<u64>(), end.parse::<u64>()) else { return false };
    let is_prefixed = PREFIXED_CHROMOSOME.is_match(&name);
    let is_apart = start >= *positions.end() || (is_prefixed && end < *positions.start());
    start <= end && if name == contig { is_apart } else { is_prefixed }
}

/// Returns whether the fourth field of `line` shows that its column does not hold assemblies.
fn has_feature_name(line: &str) -> bool {
    let name = split_bed_fields(line).nth(3).map(clean_cell).unwrap_or_default();
    !is_missing(&name) && !ASSEMBLY_CELL.is_match(&name) && matches!(parse_bed_line(line), Ok(Some(_)))
}

/// A lifted region can have its earlier locus as its name.
fn is_other_locus(cell: &str, positions: &RangeInclusive<u64>) -> bool {
    let nearby = positions.start().saturating_sub(MAX_POSITION_OFFSET)..=positions.end() + MAX_POSITION_OFFSET;
    cell.contains(':') && parse_position(cell).is_some_and(|position| !nearby.contains(&position))
}
