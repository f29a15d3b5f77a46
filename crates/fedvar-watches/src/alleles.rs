//! A watch keeps the alleles of its creation, which its document and its events name. Only genes follow an annotation.

use fedvar_api::query::QueryRequest;
use fedvar_genome::target::{OTHER_SPELLING_PREFIX, PastedTarget, VariantSpelling, parse_spelling};

/// Returns whether the filter of `query` needs a transcript.
pub fn selects_consequences(query: &QueryRequest) -> bool {
    query.filter.as_ref().is_some_and(|filter| !matches!(filter.build_condition(), Ok(None)))
}

/// Rewrites an indel whose anchor base is no nucleotide, because only HGVS can state it.
pub fn repair_variant(text: &mut String) {
    let [alternate, reference, position, contig] = text.rsplitn(4, [':', '-']).collect::<Vec<_>>()[..] else { return };
    let (Ok(position), Some(anchor)) = (position.parse::<usize>(), reference.chars().next()) else { return };
    let (Some(deleted), Some(inserted)) = (reference.strip_prefix(anchor), alternate.strip_prefix(anchor)) else {
        return;
    };
    if "ACGT".contains(anchor) || !inserted.chars().all(|base| "ACGT".contains(base)) {
        return;
    }
    *text = match (deleted.len(), inserted.len()) {
        (1.., 0) => format!("{contig}:g.{}_{}del", position + 1, position + deleted.len()),
        (0, 1..) => format!("{contig}:g.{position}_{}ins{inserted}", position + 1),
        _ => return,
    };
}

pub fn iter_variants(query: &QueryRequest) -> impl Iterator<Item = &String> {
    query.variant.iter().chain(query.variants.iter().flatten())
}

/// Replaces each variant of `request` that an annotation or a table of identifiers resolves by its allele in `echo`.
///
/// A filter by consequences needs each entry's transcript, so its entries stay, and each evaluation compares their alleles.
pub fn pin_alleles(mut request: QueryRequest, echo: &QueryRequest) -> QueryRequest {
    if selects_consequences(echo) || iter_variants(echo).next().is_none() {
        return request;
    }
    (request.transcript, request.include_consequences) = (None, false);
    let is_genomic = |text: &str| {
        !text.contains(OTHER_SPELLING_PREFIX)
            && matches!(parse_spelling(&PastedTarget::new(text).text), Ok(VariantSpelling::Genomic(_)))
    };
    // An allele is on the resolved assembly. A submitted position keeps an alias such as hg19, which can refuse it.
    if !iter_variants(&request).any(|text| is_genomic(text)) {
        request.assembly.clone_from(&echo.assembly);
    }
    let texts = request.variant.iter_mut().chain(request.variants.iter_mut().flatten());
    for (text, allele) in texts.zip(iter_variants(echo)).filter(|(text, _)| !is_genomic(text)) {
        text.clone_from(allele);
        repair_variant(text);
    }
    request
}
