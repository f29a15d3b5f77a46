//! Gives each column its role: the user's, or else that of its title, or else the only one that its cells permit.

use std::cmp::Reverse;

use fedvar_syntax::number::parse_formatted_number;
use itertools::Itertools;

use super::{Column, Layout, count_fields};
use crate::ListParser;
use crate::assembly::AssemblySet;
use crate::coordinates::{CONTIG, REFERENCE};
use crate::notation::{Notation, NotationKind, parse_position};
use crate::pattern::declare_patterns;
use crate::role::Role::{self, *};
use crate::row::Row;
use crate::titles::{ASSEMBLY_VALUE, can_title_assemblies, find_title_roles, is_genome_title, normalize_title};

declare_patterns! {
    LOCATION_TITLE = "^(?:genomic)?(?:location|locus|coordinates?|start)$";
    UNTITLED_GENE_CHANGE = "^{gene} [cn]{edit}(?: [(]?{protein}[)]*)?$";
}

/// Returns the roles of a row that starts with four fields, or with five in the order of VCF or of ANNOVAR.
pub(super) fn find_untitled_fields(row: &Row) -> Option<&'static [Role]> {
    let is_number = |index| parse_formatted_number(row.get_cell(index)).is_some();
    let is_reference =
        |index| is_number(1) && CONTIG.is_match(row.get_cell(0)) && REFERENCE.is_match(row.get_cell(index));
    let has_info = row.get_cell(7) == "." || row.get_cell(7).contains('=') || row.get_cell(8).starts_with("GT");
    match (is_reference(2), is_reference(3)) {
        (true, _) => Some(&[Contig, Position, Reference, Alternate]),
        (_, true) if has_info && !is_number(2) => {
            Some(&[Contig, Position, Id, Reference, Alternate, Ignore, Ignore, Info])
        }
        (_, true) if is_number(2) => Some(&[Contig, Position, End, Reference, Alternate]),
        (_, true) => Some(&[Contig, Position, Id, Reference, Alternate]),
        _ => None,
    }
}

fn compute_variant_score(sample: &[Row], index: usize) -> usize {
    let notations = sample.iter().filter_map(|row| Notation::parse_variant(row.get_cell(index)));
    notations.map(|notation| 3 + notation.kind.min(NotationKind::Genomic) as usize).sum()
}

impl Layout {
    pub(super) fn assign_roles(delimiter: u8, titles: Row, sample: Vec<Row>, parser: &ListParser) -> Self {
        let title_roles = find_title_roles(&titles.cells);
        let create_column = |index| {
            let title = titles.get_cell(index);
            let given_role = parser.columns.find_role(index, title);
            Column {
                title: title.into(),
                normalized_title: normalize_title(title),
                role: match given_role {
                    Some(Ignore) => None,
                    _ => given_role.or(title_roles.get(index).copied().flatten()),
                },
                assemblies: AssemblySet::from_text(title),
                is_explicit: given_role.is_some(),
                variant_score: compute_variant_score(&sample, index),
            }
        };
        let max_width = sample.iter().chain([&titles]).map(|row| row.cells.len()).max().unwrap_or(0);
        let columns = (0..max_width).map(create_column).collect();
        let mut layout = Self { delimiter, titles, columns, has_fields: false, variant_indexes: Vec::new(), sample };
        layout.assign_untitled_roles();
        layout.has_fields = count_fields(layout.columns.iter().map(|column| column.role)) == 4;
        layout.assign_assembly_roles(AssemblySet::from_text(parser.assembly.as_deref().unwrap_or_default()));
        if !layout.has_fields {
            layout.assign_variant_role();
            layout.remove_partial_location();
        }
        let variant_indexes = layout.columns.iter().positions(|column| column.role == Some(Variant));
        layout.variant_indexes =
            variant_indexes.sorted_by_key(|&index| Reverse(layout.columns[index].variant_score)).collect();
        layout.remove_surplus_columns();
        layout
    }

    fn assign_untitled_roles(&mut self) {
        let is_decided = self.columns.iter().any(|column| column.is_explicit && column.role == Some(Position));
        if self.titles.cells.len() > 1 || is_decided {
            return;
        }
        let field_rows = self.sample.iter().filter_map(find_untitled_fields).collect_vec();
        let is_gene_row = |row: &&Row| row.cells.len() > 1 && UNTITLED_GENE_CHANGE.is_match(&row.text);
        let roles = match field_rows.first() {
            Some(roles) => *roles,
            None if self.columns.first().is_some_and(|column| column.variant_score > 0) => return,
            None if self.sample.iter().find(is_gene_row).is_some() => {
                let has_protein = self.sample.iter().filter(is_gene_row).any(|row| row.cells.len() > 2);
                &[Gene, Variant, Protein][..2 + usize::from(has_protein)]
            }
            None => return,
        };
        // VCF's samples follow INFO.
        let later_role = roles.contains(&Info).then_some(Ignore);
        for (index, column) in self.columns.iter_mut().enumerate().filter(|(_, column)| !column.is_explicit) {
            column.role = roles.get(index).copied().or(later_role);
        }
    }

    /// Finds the columns of assemblies under a vague title, and those on another assembly than the queried columns.
    fn assign_assembly_roles(&mut self, expected: AssemblySet) {
        let is_source = |column: &&Column| match self.has_fields {
            true => matches!(column.role, Some(Position | Locus)),
            false => column.variant_score > 0 && !column.is_ignored(),
        };
        let stated = self.columns.iter().filter(is_source).map(|column| column.assemblies).collect_vec();
        let is_on_expected = stated.iter().any(|&assemblies| assemblies.is_empty() || assemblies == expected);
        let own = stated.first().copied().filter(|_| !is_on_expected).unwrap_or(expected);
        let is_other = |column: &Column| !column.assemblies.is_empty() && column.assemblies != own;
        let own_roles = self.columns.iter().filter(|column| !is_other(column)).map(|column| column.role).collect_vec();
        for (index, column) in self.columns.iter_mut().enumerate().filter(|(_, column)| !column.is_explicit) {
            let has_cell = |is_match: fn(&str) -> bool| self.sample.iter().any(|row| is_match(row.get_cell(index)));
            if is_genome_title(&column.title) && has_cell(|cell| ASSEMBLY_VALUE.is_match(cell)) {
                column.role = Some(Assembly);
            }
            // A named assembly counts in any column, and a bare number only where no other number shows another meaning.
            let is_number = |cell: &str| cell.parse::<f64>().is_ok_and(f64::is_finite);
            let mut numbers =
                self.sample.iter().map(|row| row.get_cell(index)).filter(|cell| is_number(cell)).peekable();
            if column.role.is_none()
                && stated.iter().all(|assemblies| assemblies.is_empty())
                && can_title_assemblies(&column.title)
                && numbers.peek().is_some()
                && numbers.all(|cell| ASSEMBLY_VALUE.is_match(cell))
            {
                column.role = Some(Assembly);
            }
            let is_lifted = match column.role {
                _ if !is_other(column) => false,
                Some(Variant | Position | Locus | End) => true,
                Some(Contig | Reference | Alternate | Alleles) => !self.has_fields || own_roles.contains(&column.role),
                Some(_) => false,
                None => {
                    LOCATION_TITLE.is_match(&column.normalized_title) || has_cell(|cell| parse_position(cell).is_some())
                }
            };
            if is_lifted {
                column.role = Some(Lifted);
            }
        }
    }

    /// Without a titled column of variants, the only column that holds any is the variant.
    fn assign_variant_role(&mut self) {
        let has_whole_variants = |column: &&mut Column| column.has_location() && column.variant_score > 0;
        for column in self.columns.iter_mut().filter(has_whole_variants).filter(|column| !column.is_explicit) {
            column.role = None;
        }
        let is_variant =
            |column: &Column| column.role == Some(Variant) && (column.variant_score > 0 || column.is_explicit);
        if self.columns.iter().any(is_variant) {
            return;
        }
        let is_candidate = |column: &&mut Column| {
            column.variant_score > 0 && !column.is_explicit && !matches!(column.role, Some(Ignore | Lifted))
        };
        let mut candidates = self.columns.iter_mut().filter(is_candidate).collect_vec();
        // A person's identifier can read as coordinates.
        let is_certain = matches!(&candidates[..], [column] if !column.identifies_people())
            || candidates.len() == 1 && self.titles.cells.len() == 1;
        for column in &mut candidates {
            column.role = is_certain.then_some(Variant);
        }
    }

    /// Titles give a location without alleles its roles only if it can be compared with a column of variants.
    fn remove_partial_location(&mut self) {
        if self.has_compared_location() {
            return;
        }
        for column in self.columns.iter_mut().filter(|column| column.has_location() && !column.is_explicit) {
            column.role = None;
        }
    }

    /// A column without a title or a role exists only if each row fills it. Otherwise its cells are surplus.
    fn remove_surplus_columns(&mut self) {
        let Some(min_width) = self.sample.iter().filter(|row| self.has_variant(row)).map(|row| row.cells.len()).min()
        else {
            return;
        };
        let role_count = self.columns.iter().rposition(|column| column.role.is_some()).map_or(0, |index| index + 1);
        let has_titled_fields = self.has_fields && self.titles.cells.len() > 1;
        let filled_count = if has_titled_fields { 0 } else { min_width };
        self.columns.truncate(role_count.max(self.titles.cells.len()).max(filled_count));
    }
}
