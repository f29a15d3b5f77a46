//! Genomic (`g.`) and mitochondrial (`m.`) HGVS: substitution, `del`, `dup`, `ins`, `delins` and `inv`.

use super::edit::{Edit, Replacement};
use super::{TargetError, VariantText, abbreviate_text, is_number, parse_position, validate_bases};

/// Returns `None` unless `text` has an HGVS coordinate prefix.
pub(super) fn parse_hgvs(text: &str) -> Option<Result<VariantText<'_>, TargetError>> {
    let (contig, description) = text.rsplit_once(':').unwrap_or(("", text));
    let (prefix, change) = description.trim_start().split_once('.')?;
    let contig = match (prefix, contig.trim_end()) {
        ("m" | "M", "") => "MT",
        ("g" | "G", "") => {
            return Some(Err(TargetError::Syntax("genomic HGVS needs a sequence before \":g.\"".into())));
        }
        ("g" | "G" | "m" | "M", contig) => contig,
        ("c" | "n" | "r" | "p", _) => return Some(Err(TargetError::Unsupported("transcript or protein HGVS"))),
        _ => return None,
    };
    Some(parse_change(change).map(|edit| VariantText { contig, edit }))
}

fn parse_change(change: &str) -> Result<Edit<'_>, TargetError> {
    let create_error = |cause: &str| TargetError::Syntax(format!("HGVS change {:?} {cause}", abbreviate_text(change)));
    let (range, operation) =
        change.split_at(change.find(|character: char| character.is_ascii_alphabetic()).unwrap_or(0));
    let (start, end) = range.split_once('_').unwrap_or((range, range));
    let (start, end) = (parse_position(start)?, parse_position(end)?);
    let base_count = end.checked_sub(start).ok_or_else(|| create_error("ends before its start"))? + 1;
    let parse_allele = |bases| match bases {
        "" => Err(create_error("has no inserted bases")),
        _ => validate_bases("inserted sequence", bases).map(|()| Replacement::Allele(bases)),
    };
    let (stated, replacement) = match operation.split_at_checked(3) {
        Some(("ins", _)) if base_count != 2 => return Err(create_error("must name two adjacent positions")),
        Some(("ins", bases)) => return Ok(Edit::new(end, 0, "", parse_allele(bases)?)),
        Some(("dup", stated)) => (stated, Replacement::Duplication),
        Some(("inv", stated)) => (stated, Replacement::Inversion),
        Some(("del", suffix)) => match suffix.split_once("ins") {
            Some((stated, bases)) => (stated, parse_allele(bases)?),
            None => (suffix, Replacement::Allele("")),
        },
        _ => {
            let fields = operation.split_once('>');
            let (stated, bases) =
                fields.ok_or_else(|| create_error("is not a substitution, del, dup, ins, delins or inv"))?;
            (stated.trim_end(), parse_allele(bases.trim_start())?)
        }
    };
    // Earlier versions of the nomenclature repeat the length of the range, as in `del3`.
    let (stated_count, stated) =
        if is_number(stated) { (parse_position(stated)?, "") } else { (stated.len() as u64, stated) };
    validate_bases("replaced sequence", stated)?;
    if stated_count != 0 && stated_count != base_count {
        return Err(create_error(&format!("states {stated_count} bases for a range of {base_count}")));
    }
    Ok(Edit::new(start, base_count, stated, replacement))
}
