//! The delimiter, the title row and the role of each column of a variant list.

mod detect;
mod roles;

use fedvar_syntax::number::parse_formatted_number;
use itertools::Itertools;
use serde::Serialize;

use crate::ListError;
use crate::assembly::AssemblySet;
use crate::coordinates::Fields;
use crate::notation::{MENTION, Notation, is_variant_like};
use crate::pattern::declare_patterns;
use crate::role::{ColumnRoles, Role, is_column_name};
use crate::row::{Row, is_missing};
use crate::titles::find_title_roles;

const EXAMPLE_COUNT: usize = 3;
const MAX_EXAMPLE_LENGTH: usize = 60;

declare_patterns! {
    PERSON_TITLE = "patient|sample|specimen|proband|subject|individual|participant|family|donor|barcode|^(?:case|lab|mrn)";
    POSITION_TITLE = "^(?:(?:chrom)?start(?:pos|position)?|pos|position|bp)(?:(?:0|zero).*)?$";
    /// The numbers under such a title are positions of another variant, or ends.
    SECOND_POSITION_TITLE = "^(?:(?:second|2nd|other|additional)(?:variant|hit)?|(?:variant|hit)[2-9])(?:pos|position|start)$\
        |^pos(?:ition)?(?:[2-9b]|ii)$";
}

pub(crate) struct Column {
    pub title: String,
    /// The result of [`crate::titles::normalize_title`].
    pub normalized_title: String,
    /// A column without one is not sent, but its text can state the row's assembly, transcript or end. So can a column that
    /// the user ignores, which therefore has none either.
    pub role: Option<Role>,
    /// Those in `title`.
    pub assemblies: AssemblySet,
    /// The user gave `role`.
    pub is_explicit: bool,
    /// How many variants the sampled cells state, and how directly.
    variant_score: usize,
}

impl Column {
    pub fn is_ignored(&self) -> bool {
        self.role.map_or(self.is_explicit, |role| role == Role::Ignore)
    }

    fn has_location(&self) -> bool {
        matches!(self.role, Some(Role::Contig | Role::Position | Role::Locus))
    }

    /// Returns whether it has no role, because its title does not show 1-based positions.
    fn may_hold_positions(&self) -> bool {
        self.role.is_none() && !self.is_explicit && POSITION_TITLE.is_match(&self.normalized_title)
    }

    pub fn identifies_people(&self) -> bool {
        PERSON_TITLE.is_match(&self.normalized_title)
    }

    /// Returns whether `cell` would be lost.
    pub fn needs_role(&self, cell: &str) -> bool {
        let is_position =
            || SECOND_POSITION_TITLE.is_match(&self.normalized_title) && parse_formatted_number(cell).is_some();
        self.role.is_none() && !self.is_explicit && (is_variant_like(cell) || is_position())
    }
}

#[derive(Debug, Serialize)]
pub struct ColumnPreview {
    /// The title, or the number if the title does not identify the column.
    pub name: String,
    pub title: String,
    pub role: Option<&'static str>,
    /// The first cells with content.
    pub examples: Vec<String>,
}

pub(crate) struct Layout {
    pub delimiter: u8,
    /// Row 0, without cells, if the list has no titles.
    pub titles: Row,
    pub columns: Vec<Column>,
    /// Columns give the contig, the position, REF and ALT. They are queried, and other notations are compared.
    pub has_fields: bool,
    /// The columns with [`Role::Variant`], from the one that states the most variants most directly.
    pub variant_indexes: Vec<usize>,
    /// The first rows below the titles.
    sample: Vec<Row>,
}

impl Layout {
    /// Yields the cells of `row`, with their columns.
    pub fn list_cells<'a>(&'a self, row: &'a Row) -> impl Iterator<Item = (&'a Column, &'a str)> {
        self.columns.iter().zip(&row.cells).map(|(column, cell)| (column, cell.as_str()))
    }

    /// Yields the cells with `role`, except for missing values.
    pub fn list_values<'a>(&'a self, row: &'a Row, role: impl Into<Option<Role>>) -> impl Iterator<Item = &'a str> {
        let role = role.into();
        self.list_cells(row)
            .filter(move |(column, cell)| column.role == role && !is_missing(cell))
            .map(|(_, cell)| cell)
    }

    /// Returns whether the column at `index` holds the queried notation of most rows, or a part of it.
    pub fn is_queried(&self, index: usize) -> bool {
        match self.has_fields {
            true => self.columns[index].role.is_some_and(|role| !role.list_fields().is_empty()),
            false => self.variant_indexes.first() == Some(&index),
        }
    }

    /// Returns whether columns give a contig and a position, beside a column of variants that is queried.
    pub fn has_compared_location(&self) -> bool {
        let has_role = |role| self.columns.iter().any(|column| column.role == Some(role));
        let has_location = has_role(Role::Locus) || has_role(Role::Contig) && has_role(Role::Position);
        has_location && !self.has_fields && has_role(Role::Variant)
    }

    pub fn join_queried_cells(&self, row: &Row) -> String {
        (0..self.columns.len()).filter(|&index| self.is_queried(index)).map(|index| row.get_cell(index)).join(" ")
    }

    pub fn has_variant(&self, row: &Row) -> bool {
        match self.has_fields {
            true => Fields::read(self, row).has_position_and_reference(),
            false => self.variant_indexes.iter().any(|&index| Notation::parse_variant(row.get_cell(index)).is_some()),
        }
    }

    /// Returns whether `row` is meant as a variant, valid or not, and is no heading, comment or footer.
    pub fn is_data_row(&self, row: &Row) -> bool {
        let starts_with_variant = |cell: &str| MENTION.is_match(&cell.splitn(3, ' ').take(2).join(" "));
        let has_data = match self.has_fields {
            true => Fields::read(self, row).count_valid_fields() >= 2,
            false => self.has_variant(row) || self.list_values(row, Role::Variant).any(starts_with_variant),
        };
        has_data && row.number > self.titles.number && !row.is_comment()
    }

    /// Refuses the titles of a further table unless they give the same roles.
    pub fn is_title_row(&self, row: &Row) -> Result<bool, ListError> {
        let roles = find_title_roles(&row.cells);
        let is_variant_title = |index: usize| roles.get(index) == Some(&Some(Role::Variant));
        let has_variant_title = match roles.iter().flatten().count() {
            1 => self.variant_indexes.first().is_some_and(|&index| is_variant_title(index)),
            _ => (0..roles.len()).any(is_variant_title),
        };
        if count_fields(roles.iter().copied()) < 3 && (!has_variant_title || row.is_comment()) {
            return Ok(false);
        }
        let own_roles = find_title_roles(&self.titles.cells);
        let list_known = |roles: Vec<Option<Role>>| roles.into_iter().enumerate().filter(|(_, role)| role.is_some());
        if list_known(roles).eq(list_known(own_roles)) { Ok(true) } else { Err(ListError::ChangedTitles(row.number)) }
    }

    /// Returns the text by which the user gives the column a role.
    pub fn name_column(&self, index: usize) -> String {
        let title = &self.columns[index].title;
        let is_usable = !title.is_empty() && !title.contains(['=', '\'']) && self.find_columns(title).eq([index]);
        if is_usable { title.clone() } else { (index + 1).to_string() }
    }

    fn find_columns(&self, name: &str) -> impl Iterator<Item = usize> {
        (0..self.columns.len()).filter(move |&index| is_column_name(name, index, &self.columns[index].title))
    }

    /// Refuses roles that do not give exactly one variant for each row.
    pub fn validate_roles(&self, given: &ColumnRoles) -> Result<(), ListError> {
        if self.sample.is_empty() && self.titles.number <= 1 {
            return Err(ListError::Empty);
        }
        if let Some((name, _)) = given.0.iter().find(|(name, _)| self.find_columns(name).count() != 1) {
            return Err(ListError::UnknownColumn(name.clone()));
        }
        if let Some(indexes) = self.find_repeated_columns() {
            return Err(ListError::RepeatedColumn(indexes.map(|index| self.name_column(index))));
        }
        if self.has_fields {
            return Ok(());
        }
        let find_unassigned = |is_match: fn(&Column) -> bool| {
            self.columns
                .iter()
                .positions(move |column| column.role.is_none() && !column.is_explicit && is_match(column))
        };
        let title_roles = find_title_roles(&self.titles.cells);
        if count_fields(title_roles.into_iter().chain(self.columns.iter().map(|column| column.role))) == 3
            && let Some(index) = find_unassigned(Column::may_hold_positions)
                .find(|&index| find_title_roles(&self.titles.cells[index..=index]) == [None])
        {
            return Err(ListError::AmbiguousPosition(self.name_column(index)));
        }
        if self.columns.iter().any(Column::has_location) && !self.has_compared_location() {
            return Err(ListError::IncompleteFields);
        }
        if !self.variant_indexes.is_empty() {
            return Ok(());
        }
        let names =
            find_unassigned(|column| column.variant_score > 0).map(|index| self.name_column(index)).collect_vec();
        Err(if names.is_empty() { ListError::NoVariantColumn } else { ListError::UnassignedColumns(names) })
    }

    /// Finds two columns for one of the four fields, or two columns of variants with one title.
    fn find_repeated_columns(&self) -> Option<[usize; 2]> {
        let mut first_indexes = std::collections::BTreeMap::new();
        for (index, column) in self.columns.iter().enumerate() {
            let fields =
                column.role.iter().flat_map(|role| role.list_fields()).map(|field| field.get_name().to_owned());
            let is_titled_variant = column.role == Some(Role::Variant) && !column.is_explicit;
            for meaning in fields.chain(is_titled_variant.then(|| column.title.to_ascii_uppercase())) {
                if let Some(first_index) = first_indexes.insert(meaning, index) {
                    return Some([first_index, index]);
                }
            }
        }
        None
    }

    pub fn preview_columns(&self) -> Vec<ColumnPreview> {
        let create_preview = |(index, column): (usize, &Column)| {
            let cells = self.sample.iter().filter(|row| !row.is_comment()).map(|row| row.get_cell(index));
            let examples = cells.filter(|cell| !cell.is_empty()).sorted_by_key(|cell| !column.needs_role(cell));
            ColumnPreview {
                name: self.name_column(index),
                title: column.title.clone(),
                role: column.is_ignored().then_some(Role::Ignore).or(column.role).map(Role::get_name),
                examples: examples
                    .take(EXAMPLE_COUNT)
                    .map(|cell| cell.chars().take(MAX_EXAMPLE_LENGTH).collect())
                    .collect(),
            }
        };
        self.columns.iter().enumerate().map(create_preview).collect()
    }
}

/// Returns how many of the contig, the position, REF and ALT the columns with `roles` give.
fn count_fields(roles: impl Iterator<Item = Option<Role>>) -> usize {
    roles.flatten().flat_map(Role::list_fields).unique_by(|&&field| field as u8).count()
}
