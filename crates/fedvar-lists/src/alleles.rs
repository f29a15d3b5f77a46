//! Alleles in their own columns, beside a notation that is not built from them.

use fedvar_syntax::row_error::RowError;
use itertools::Itertools;

use crate::coordinates::Fields;
use crate::layout::Layout;
use crate::notation::{Notation, is_variant_like};
use crate::pattern::declare_patterns;
use crate::role::Role;
use crate::row::{Row, is_missing};

const MAX_DELETED_LENGTH: usize = 1000;

declare_patterns! {
    BASES = "^[acgt]+$";
    /// `T`, `C/T`, or the GWAS Catalog's `rs12-T`.
    ALLELE_CELL = "^(?:([acgt]+) ?[/>] ?|rs[0-9]+-)?([acgt]+)$";
    /// As VEP writes the bases that a variant replaces, or those around an insertion.
    LOCATION_RANGE = "^[^ :]+:([0-9]+)(?:-([0-9]+))?$";
    SPELLED_ALLELES = "[0-9](?: (?:[.]|rs[0-9]+) )?{separator}*([acgt]+){separator}+([acgt]+)(?:$| [(])";
}

/// All alleles are in upper case.
#[derive(Default)]
pub(crate) struct StatedAlleles {
    reference: Option<String>,
    alternate: Option<String>,
    /// Those of [`Role::Allele`], each of which can be REF or ALT.
    unordered: Vec<String>,
    /// REF is `-`, as MAF and VEP write the empty allele of an indel.
    has_empty_reference: bool,
    /// Another allele is `-`.
    has_empty_alternate: bool,
    /// The length of the range in VEP's `Location`.
    location_length: Option<usize>,
    /// ALT is text that selects no allele of an rsID, such as `C,G`.
    has_other_alternate: bool,
}

impl StatedAlleles {
    pub fn read(layout: &Layout, row: &Row) -> Result<Self, RowError> {
        let mut alleles = Self::default();
        if !layout.has_fields {
            let Fields { reference, alternate, .. } = Fields::read(layout, row);
            // A column titled `Reference` can hold citations.
            let parse_bases = |cell: &str| match BASES.is_match(cell) {
                false if is_variant_like(cell) => Err(RowError::InvalidAlternate),
                is_bases => Ok(is_bases.then(|| cell.to_ascii_uppercase())),
            };
            (alleles.reference, alleles.alternate) = (parse_bases(reference)?, parse_bases(&alternate)?);
            (alleles.has_empty_reference, alleles.has_empty_alternate) = (reference == "-", alternate == "-");
            alleles.has_other_alternate = alleles.alternate.is_none() && !is_missing(&alternate);
        }
        for (_, cell) in layout.list_cells(row).filter(|(column, _)| column.role == Some(Role::Allele)) {
            match ALLELE_CELL.capture_groups(cell) {
                Some([_, allele]) => alleles.unordered.push(allele.to_ascii_uppercase()),
                None if is_variant_like(cell) => return Err(RowError::InvalidNotation),
                None => alleles.has_empty_alternate |= cell == "-",
            }
        }
        let measure_range = |cell| {
            let [start, end] = LOCATION_RANGE.capture_groups(cell)?.map(|text| text.parse::<usize>().ok());
            end.or(start)?.checked_sub(start?)?.checked_add(1)
        };
        let mut locations = layout
            .list_cells(row)
            .filter(|(column, _)| column.normalized_title == "location" && column.role == Some(Role::Ignore));
        alleles.location_length = locations.find_map(|(_, cell)| measure_range(cell));
        Ok(alleles)
    }

    fn is_empty(&self) -> bool {
        self.reference.is_none() && self.alternate.is_none() && self.unordered.is_empty()
    }

    /// Returns `identifier` with the alleles that select one of its variants.
    pub fn add_to_identifier(&self, identifier: &str) -> Result<String, RowError> {
        // An annotator gives an indel the rsID of any variant at its position.
        if self.has_other_alternate || (self.has_empty_reference || self.has_empty_alternate) && !self.is_empty() {
            return Err(RowError::InvalidAlternate);
        }
        // VEP trims an indel, and only its location shows how long it is.
        match (self.location_length, &self.unordered[..]) {
            (Some(length @ ..=MAX_DELETED_LENGTH), []) if self.has_empty_alternate => {
                return Ok(format!("{identifier}:{}:-", "N".repeat(length)));
            }
            (Some(_), []) if self.has_empty_alternate => return Err(RowError::InvalidAlternate),
            (Some(length), [allele]) if self.reference.is_none() && length != allele.len() => {
                return Err(RowError::InvalidAlternate);
            }
            _ => {}
        }
        // MAF has both alleles of the genotype.
        let unordered = self.unordered.iter().filter(|&allele| Some(allele) != self.reference.as_ref());
        let alternate = self.alternate.iter().chain(unordered).unique().at_most_one();
        let alternate = alternate.map_err(|_| RowError::InvalidAlternate)?;
        let alleles = self.reference.iter().filter(|_| alternate.is_some()).chain(alternate);
        Ok([identifier].into_iter().chain(alleles.map(String::as_str)).join(":"))
    }

    /// Returns whether these can be the alleles of `notation`. A transcript can be on either strand.
    ///
    /// Programs write an indel with or without its anchor base, so only its change of length is compared.
    pub fn can_describe(&self, notation: &Notation) -> bool {
        if self.is_empty() {
            return true;
        }
        let text = notation.text.to_ascii_uppercase();
        let stated_lengths =
            self.reference.as_ref().zip(self.alternate.as_ref()).map(|(from, to)| (from.len(), to.len()));
        let Some([reference, alternate]) = SPELLED_ALLELES.capture_groups(&text) else {
            return stated_lengths != Some((1, 1));
        };
        if reference.len() != alternate.len() {
            return stated_lengths.is_none_or(|(from, to)| from + alternate.len() == to + reference.len());
        }
        let is_match = |reference: &str, alternate: &str| {
            self.reference.iter().all(|allele| allele == reference)
                && self.alternate.iter().all(|allele| allele == alternate)
                && self.unordered.iter().all(|allele| allele == reference || allele == alternate)
        };
        is_match(reference, alternate)
            || notation.is_change() && is_match(&reverse_complement(reference), &reverse_complement(alternate))
    }
}

fn reverse_complement(bases: &str) -> String {
    bases.chars().rev().filter_map(|base| "TGCA".chars().nth("ACGT".find(base)?)).collect()
}
