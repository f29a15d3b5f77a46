//! The roles of columns, and those that the user gives.

use std::str::FromStr;

use itertools::Itertools;

use crate::ListError;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A variant in any notation. All such columns of a row must agree.
    Variant,
    Contig,
    /// 1-based, as in VCF.
    Position,
    Reference,
    Alternate,
    /// The contig and the position, as in `chr17:101`.
    Locus,
    /// REF and then each ALT, as in `A/G` or `["A","G"]`.
    Alleles,
    /// One of the variant's alleles, such as an effect allele.
    Allele,
    Gene,
    Transcript,
    Protein,
    /// An rsID without its prefix.
    RsNumber,
    /// VCF's ID: rsIDs, and names that are not sent.
    Id,
    End,
    Length,
    /// One length for each ALT allele.
    Svlen,
    /// VCF's INFO, for END and SVLEN.
    Info,
    Assembly,
    /// The position or the variant on the assembly in the column's title. It is not sent.
    Lifted,
    Ignore,
}

impl Role {
    pub const NAMES: [(Self, &'static str); 20] = [
        (Self::Variant, "variant"),
        (Self::Ignore, "ignore"),
        (Self::Contig, "contig"),
        (Self::Position, "position"),
        (Self::Reference, "ref"),
        (Self::Alternate, "alt"),
        (Self::Locus, "locus"),
        (Self::Alleles, "alleles"),
        (Self::Allele, "allele"),
        (Self::Gene, "gene"),
        (Self::Transcript, "transcript"),
        (Self::Protein, "protein"),
        (Self::RsNumber, "rs_number"),
        (Self::Id, "id"),
        (Self::End, "end"),
        (Self::Length, "length"),
        (Self::Svlen, "svlen"),
        (Self::Info, "info"),
        (Self::Assembly, "assembly"),
        (Self::Lifted, "lifted"),
    ];

    pub fn get_name(self) -> &'static str {
        Self::NAMES.iter().find(|(role, _)| *role == self).expect("each role has a name").1
    }

    pub(crate) fn format_names() -> String {
        Self::NAMES.iter().map(|(_, name)| name).join(", ")
    }

    /// Returns those of `Contig`, `Position`, `Reference` and `Alternate` that a column of this role gives.
    pub(crate) fn list_fields(self) -> &'static [Self] {
        match self {
            Self::Contig => &[Self::Contig],
            Self::Position => &[Self::Position],
            Self::Reference => &[Self::Reference],
            Self::Alternate => &[Self::Alternate],
            Self::Locus => &[Self::Contig, Self::Position],
            Self::Alleles => &[Self::Reference, Self::Alternate],
            _ => &[],
        }
    }
}

/// Roles by a column's title in any letter case, or by its number from 1. As text, they are `Result=variant,1=ignore`.
#[derive(Clone, Debug, Default)]
pub struct ColumnRoles(pub(crate) Vec<(String, Role)>);

impl ColumnRoles {
    pub fn insert_role(&mut self, column: &str, role_name: &str) -> Result<(), ListError> {
        let entry = Role::NAMES.iter().find(|(_, name)| name.eq_ignore_ascii_case(role_name.trim()));
        let column = crate::row::clean_cell(column);
        let Some(&(role, _)) = entry.filter(|_| !column.is_empty()) else {
            return Err(ListError::InvalidColumnRole(format!("{column}={role_name}")));
        };
        self.0.push((column, role));
        Ok(())
    }

    /// Returns the roles of all `parts`.
    pub fn concatenate(parts: Vec<Self>) -> Self {
        Self(parts.into_iter().flat_map(|part| part.0).collect())
    }

    pub(crate) fn find_role(&self, index: usize, title: &str) -> Option<Role> {
        self.0.iter().rfind(|(name, _)| is_column_name(name, index, title)).map(|&(_, role)| role)
    }
}

pub(crate) fn is_column_name(name: &str, index: usize, title: &str) -> bool {
    name.parse().map_or_else(|_| name.eq_ignore_ascii_case(title), |number: usize| number == index + 1)
}

impl FromStr for ColumnRoles {
    type Err = ListError;

    /// A title can hold a comma.
    fn from_str(mut text: &str) -> Result<Self, ListError> {
        let mut roles = Self::default();
        while !text.trim().is_empty() {
            let (column, rest) = text.split_once('=').ok_or_else(|| ListError::InvalidColumnRole(text.into()))?;
            let (role_name, rest) = rest.split_once(',').unwrap_or((rest, ""));
            roles.insert_role(column, role_name)?;
            text = rest;
        }
        Ok(roles)
    }
}
