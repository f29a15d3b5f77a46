//! Turns each row of a variant list into entries, or into a note about the other rows.

use std::collections::BTreeSet;

use itertools::Itertools;

use crate::assembly::find_mitochondrial_accession;
use crate::coordinates::has_half_open_end;
use crate::entry::{EntryBuilder, RowEntries};
use crate::layout::Layout;
use crate::names::NameLookup;
use crate::notation::{MENTION, NotationKind, parse_position};
use crate::pattern::declare_patterns;
use crate::role::Role;
use crate::row::{METADATA, Row, read_rows};
use crate::statements::{MAX_POSITION_OFFSET, Statements};
use crate::titles::{ONE_BASED, ZERO_BASED};
use crate::transcript::ListTranscripts;
use crate::{ListError, ListParser, ListText, TargetList};

declare_patterns! {
    /// Such a line of a VCF header says nothing about the positions.
    FIELD_DEFINITION = "^##(?:info|format|filter|alt)=";
    /// SPDI is 0-based. With a chromosome in place of its accession, it reads as VCF fields.
    SPDI_TITLE = "^[# ]*(?:canonical.?)?spdi$";
    COMMAND_LINE = "^##[a-z0-9_.-]*(?:command|cmd)";
    VARIANT_COMMENT = "^#+ ?(?:(?:was|formerly|previously|excluded):? )?([^ ]+)(?: (?:in |on )?[(]?{assembly}[)]?)?$";
}

pub(crate) fn parse_variants(parser: &ListParser, text: &ListText) -> Result<TargetList, ListError> {
    let layout = Layout::find(&text.content, parser);
    if let Err(error) = layout.validate_roles(&parser.columns) {
        // A malformed row ends the sample, and is then the cause.
        return Err(read_rows(&text.content, layout.delimiter).find_map(Result::err).unwrap_or(error));
    }
    let statements = Statements::new(parser, text);
    let builder = EntryBuilder {
        layout: &layout,
        names: NameLookup::new(parser.names.as_ref()),
        transcripts: ListTranscripts::collect(&layout, &text.content),
        expected: statements.expected,
        mitochondrial_accession: find_mitochondrial_accession(&text.content),
    };
    let mut reader = RowReader {
        layout: &layout,
        builder,
        statements,
        unassigned_indexes: BTreeSet::new(),
        zero_based_row_number: None,
        has_positions: false,
        previous_variant: String::new(),
    };
    for row in read_rows(&text.content, layout.delimiter) {
        reader.read_row(&row?)?;
    }
    let mut list = reader.build_list()?;
    let is_uncarried = |(entry, row_number): (&String, &u64)| {
        let alleles = text.uncarried_alleles.get(row_number).map_or(&[][..], Vec::as_slice);
        alleles.iter().any(|allele| entry.split(' ').next().unwrap_or_default().ends_with(&format!("-{allele}")))
    };
    list.uncarried_indexes = list.entries.iter().zip(&list.row_numbers).positions(is_uncarried).collect();
    Ok(list)
}

struct RowReader<'a> {
    layout: &'a Layout,
    builder: EntryBuilder<'a>,
    statements: Statements<'a>,
    /// The columns without a role that have a cell like a variant.
    unassigned_indexes: BTreeSet<usize>,
    zero_based_row_number: Option<u64>,
    /// An entry has a position whose origin its notation does not define.
    has_positions: bool,
    previous_variant: String,
}

impl RowReader<'_> {
    /// A row with a variant or a spreadsheet error always gives an entry.
    fn read_row(&mut self, row: &Row) -> Result<(), ListError> {
        let layout = self.layout;
        let is_in_table = row.number > layout.titles.number;
        if row.cells == layout.titles.cells {
            self.read_titles(row);
        } else if METADATA.is_match(&row.text) {
            if is_in_table && layout.delimiter != b' ' && layout.has_variant(row) {
                return self.read_entries(row);
            }
            self.read_note(row.number, &row.text);
        } else if MENTION.is_match(&row.text) || layout.has_variant(row) || row.has_spreadsheet_error() {
            return self.read_entries(row);
        } else if is_in_table && layout.is_title_row(row)? {
            self.read_titles(row);
        } else if is_in_table && (!row.is_comment() || self.is_filled(row)) {
            return self.read_entries(row);
        } else {
            self.read_note(row.number, &row.text);
        }
        Ok(())
    }

    /// Returns whether `row` has all queried cells, so that a `#` in its first cell starts no comment.
    fn is_filled(&self, row: &Row) -> bool {
        let mut indexes = (0..self.layout.columns.len()).filter(|&index| self.layout.is_queried(index));
        self.layout.delimiter != b' ' && indexes.all(|index| index > 0 && !row.get_cell(index).is_empty())
    }

    /// The title of a column without a role can be a remark, such as `All on hg19`.
    fn read_titles(&mut self, row: &Row) {
        let queried_titles = self.layout.join_queried_cells(row);
        self.statements.notes.add_titles(&queried_titles);
        for (column, title) in self.layout.list_cells(row).filter(|(column, _)| !column.is_ignored()) {
            // It can also describe only its own column, so it never confirms the query's assembly.
            let can_be_remark = column.role.is_none() && column.assemblies != self.statements.expected;
            if can_be_remark || column.role == Some(Role::Assembly) {
                self.statements.notes.add_note(title);
            }
            if column.role.is_none() && !column.normalized_title.contains("start") {
                self.check_origin(row.number, title);
            }
        }
        self.check_origin(row.number, &queried_titles);
        if SPDI_TITLE.is_match(&queried_titles) {
            self.zero_based_row_number.get_or_insert(row.number);
        }
    }

    fn read_note(&mut self, row_number: u64, text: &str) {
        if !FIELD_DEFINITION.is_match(text) {
            self.statements.notes.add_note(text);
            self.check_origin(row_number, text);
        }
    }

    fn check_origin(&mut self, row_number: u64, text: &str) {
        if ZERO_BASED.is_match(text) && !COMMAND_LINE.is_match(text) {
            self.zero_based_row_number.get_or_insert(row_number);
        }
    }

    fn read_entries(&mut self, row: &Row) -> Result<(), ListError> {
        let layout = self.layout;
        let outcome = self.builder.build_entries(row).and_then(|entries| {
            let assemblies = entries.queried.first().map(|first| self.statements.read_row(layout, row, first));
            Ok((assemblies.transpose()?, entries))
        });
        self.builder.names.check_lookups()?;
        let is_data = outcome.is_ok() || layout.is_data_row(row);
        match outcome {
            Ok((assemblies, RowEntries { queried, suffix })) => {
                for notation in queried {
                    self.has_positions |= notation.kind == NotationKind::Fields;
                    self.statements.push_entry(format!("{}{suffix}", notation.text), row.number, assemblies)?;
                    self.previous_variant = notation.text;
                }
            }
            Err(error) => {
                self.statements.push_entry(error.format_entry(row.number), row.number, None)?;
                if is_data {
                    self.statements.add_invalid_row(layout, row);
                } else if !self.is_about_other_variant(&row.text) {
                    self.read_note(row.number, &row.text);
                }
            }
        }
        if is_data && row.has_delimiter {
            self.unassigned_indexes.extend(layout.list_cells(row).positions(|(column, cell)| column.needs_role(cell)));
            layout.list_values(row, None).for_each(|cell| self.check_origin(row.number, cell));
        }
        if has_half_open_end(layout, row) {
            self.zero_based_row_number.get_or_insert(row.number);
        }
        Ok(())
    }

    /// Returns whether `comment` is only a variant, such as a lifted one, at another position than the previous row.
    fn is_about_other_variant(&self, comment: &str) -> bool {
        let position = VARIANT_COMMENT.capture_group(comment).and_then(parse_position);
        let positions = position.zip(parse_position(&self.previous_variant));
        positions
            .is_some_and(|(position, previous_position)| position.abs_diff(previous_position) > MAX_POSITION_OFFSET)
    }

    fn build_list(self) -> Result<TargetList, ListError> {
        if !self.unassigned_indexes.is_empty() {
            let names = self.unassigned_indexes.iter().map(|&index| self.layout.name_column(index));
            return Err(ListError::UnassignedColumns(names.collect()));
        }
        let titles = self.layout.join_queried_cells(&self.layout.titles);
        let is_one_based = ONE_BASED.is_match(&titles) && !ZERO_BASED.is_match(&titles);
        if let Some(row_number) = self.zero_based_row_number.filter(|_| self.has_positions && !is_one_based) {
            return Err(ListError::ZeroBased(row_number));
        }
        self.statements.build_list(|row_number, error| Ok(error.format_entry(row_number)))
    }
}
