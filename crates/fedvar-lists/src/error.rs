use fedvar_syntax::row_error::RowError;
use itertools::Itertools;

use crate::row::MAX_COLUMN_COUNT;
use crate::{ListLimits, Role};

/// The refusal of a whole list. A column is named as [`crate::ColumnRoles`] accepts it.
#[derive(Debug, thiserror::Error)]
pub enum ListError {
    #[error("the list exceeds the limit of {} bytes or {} entries; split it, or remove columns", .0.size, .0.entry_count)]
    TooLarge(ListLimits),
    #[error("row {0} has more than {MAX_COLUMN_COUNT} cells; remove columns")]
    TooWide(u64),
    #[error("the compressed list is damaged or truncated ({0}); copy or compress it again")]
    Damaged(String),
    #[error("line {0} is the last, and lacks columns and a line break, so the file is truncated; copy it again")]
    Truncated(u64),
    #[error("the list is a binary file; save it as CSV, TSV, VCF or BED")]
    Binary,
    #[error("the list has no entries")]
    Empty,
    #[error("row {0} opens a quotation that is never closed; remove the quotation mark, or close it")]
    UnclosedQuote(u64),
    #[error("row {0} has other titles than the rows above it; save each table as its own file")]
    ChangedTitles(u64),
    #[error("{0:?} is not COLUMN=ROLE with a title or a number, and one of the roles {roles}", roles = Role::format_names())]
    InvalidColumnRole(String),
    #[error("a role is given for column {0:?}, which is the title or the number of no column or of several")]
    UnknownColumn(String),
    #[error(
        "no column holds variants; expected the titles CHROM, POS, REF and ALT, or a column with one variant in each \
         cell, such as chr17:43045712:G:A or NM_007294.4:c.68_69del"
    )]
    NoVariantColumn,
    #[error("coordinates need columns for the contig, the position, REF and ALT")]
    IncompleteFields,
    #[error("cells that look like a variant or an allele are in columns without a role: \"{}\"", .0.join("\", \""))]
    UnassignedColumns(Vec<String>),
    #[error("columns \"{}\" and \"{}\" have the same meaning; ignore one, or give each variant a row", .0[0], .0[1])]
    RepeatedColumn([String; 2]),
    #[error(
        "column \"{0}\" can be 0-based or 1-based, or in another unit than genomic bases; give it the role position \
         only if it holds 1-based VCF positions"
    )]
    AmbiguousPosition(String),
    #[error(
        "column \"{0}\" has positions near the indels, so these can be on the assembly of its title; query that \
         assembly, or give the column the role lifted"
    )]
    AmbiguousLift(String),
    #[error(
        "row {0} indicates 0-based positions; convert them to 1-based VCF positions, and add \"(1-based)\" to their \
         column's title"
    )]
    ZeroBased(u64),
    #[error(
        "line {0} indicates 1-based positions, and BED is 0-based; subtract 1 from each start, and remove that text"
    )]
    OneBased(u64),
    #[error("the list states assembly {stated}, and the query is on {expected}; query the list's assembly")]
    OtherAssembly { stated: &'static str, expected: &'static str },
    #[error(
        "the list names assemblies {0} and {1}; save each assembly's rows as their own file, or put the right one in \
         the position's title, as in \"POS ({0})\""
    )]
    AmbiguousAssembly(&'static str, &'static str),
    #[error("invalid BED line {line_number}: {cause}")]
    InvalidBed { line_number: u64, cause: String },
    #[error("the list has a gene or a contig that must be checked against the assembly's names")]
    NamesRequired,
}

impl ListError {
    pub(crate) fn from_bed_row(line_number: u64, error: RowError) -> Self {
        Self::InvalidBed { line_number, cause: error.to_string() }
    }

    /// Returns the columns that need a role from the user.
    pub fn list_undecided_columns(&self) -> &[String] {
        match self {
            Self::UnassignedColumns(names) => names,
            Self::RepeatedColumn(names) => names,
            Self::AmbiguousPosition(name) | Self::AmbiguousLift(name) => std::slice::from_ref(name),
            _ => &[],
        }
    }

    /// Adds the option to complete, if roles resolve the error. `option_prefix` is `--columns ` or `columns=`.
    pub fn format_with_option(&self, option_prefix: &str, given: &crate::ColumnRoles) -> String {
        let names = match self {
            Self::NoVariantColumn | Self::IncompleteFields => &["COLUMN".into()],
            _ if self.list_undecided_columns().is_empty() => return self.to_string(),
            _ => self.list_undecided_columns(),
        };
        let decided = given.0.iter().filter(|(name, _)| !names.contains(name));
        let pairs = decided.map(|(name, role)| (name, role.get_name())).chain(names.iter().map(|name| (name, "ROLE")));
        let option = pairs.map(|(name, role)| format!("{name}={role}")).join(",");
        format!("{self}. Pass {option_prefix}'{option}', where ROLE is one of {}", Role::format_names())
    }
}
