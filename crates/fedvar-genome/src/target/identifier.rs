//! rsIDs: `rs12`, and `rs12:T` or `rs12:C:T` for one of their variants. `rs12:NN:-` is its deletion of two bases.

use super::{TargetError, is_number, parse_position, strip_prefix_ignoring_case};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdentifierText<'a> {
    pub number: u64,
    reference: Option<&'a str>,
    alternate: Option<&'a str>,
}

impl IdentifierText<'_> {
    /// Returns whether the stated alleles, if any, are `reference` and `alternate`.
    pub fn matches_alleles(&self, reference: &str, alternate: &str) -> bool {
        if let (Some(deleted), Some("-")) = (self.reference, self.alternate)
            && deleted.bytes().all(|base| base.eq_ignore_ascii_case(&b'N'))
        {
            return reference.len() == alternate.len() + deleted.len();
        }
        self.reference.is_none_or(|stated| stated.eq_ignore_ascii_case(reference))
            && self.alternate.is_none_or(|stated| stated.eq_ignore_ascii_case(alternate))
    }

    /// Returns whether the only stated allele is `reference`, as an effect allele can be.
    pub fn states_only_reference(&self, reference: &str) -> bool {
        self.reference.is_none() && self.alternate.is_some_and(|stated| stated.eq_ignore_ascii_case(reference))
    }
}

/// Returns `None` unless `text` has one of the three forms.
pub(super) fn parse_identifier(text: &str) -> Option<Result<IdentifierText<'_>, TargetError>> {
    let (number, reference, alternate) = match strip_prefix_ignoring_case(text, "rs")?.split(':').collect::<Vec<_>>()[..]
    {
        [number] => (number, None, None),
        [number, alternate] => (number, None, Some(alternate)),
        [number, reference, alternate] => (number, Some(reference), Some(alternate)),
        _ => return None,
    };
    // RS1 is a gene.
    (is_number(number) && number != "1")
        .then(|| Ok(IdentifierText { number: parse_position(number)?, reference, alternate }))
}
