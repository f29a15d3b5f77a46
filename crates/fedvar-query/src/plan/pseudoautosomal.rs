//! Puts the genes and transcripts of Y's pseudoautosomal regions on X, where their variants are.

use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_genome::transcript::Transcript;
use fedvar_reference::{Annotation, GeneLocus};

/// Returns none unless `key` is Y.
pub(super) fn list_pseudoautosomal_regions(
    build_name: &str,
    key: &ContigKey,
) -> impl Iterator<Item = PseudoautosomalRegion> + use<> {
    let assembly = (key.as_str() == "Y").then(|| HumanAssembly::from_name(build_name)).flatten();
    assembly.into_iter().flat_map(PseudoautosomalRegion::list_regions)
}

/// Returns `None` unless `transcript` lies wholly in a pseudoautosomal region of Y.
pub(super) fn move_transcript_to_x(
    build_name: &str,
    contig: &ContigKey,
    transcript: &Transcript,
) -> Option<Transcript> {
    let span = transcript.get_span();
    let region = list_pseudoautosomal_regions(build_name, contig).find(|region| region.on_y.contains(span))?;
    Some(Transcript {
        exons: transcript.exons.iter().filter_map(|&exon| region.move_to_x(exon)).collect(),
        coding_span: transcript.coding_span.and_then(|span| region.move_to_x(span)),
        ..*transcript
    })
}

/// Returns the genes that overlap `interval`. On X, those include the pseudoautosomal ones that `annotation` has only on Y.
pub(super) fn list_genes_in<'a>(
    annotation: &'a Annotation,
    build_name: &str,
    contig: &ContigKey,
    interval: Interval,
) -> Vec<&'a GeneLocus> {
    let mut genes = annotation.list_genes_in(contig, interval);
    if contig.as_str() == "X" {
        let y_key = ContigKey::new("Y");
        let copies = list_pseudoautosomal_regions(build_name, &y_key).filter_map(|region| region.move_to_y(interval));
        let is_only_on_y =
            |gene: &&GeneLocus| annotation.find_gene(&gene.name).iter().all(|copy| copy.contig != *contig);
        genes.extend(copies.flat_map(|copy| annotation.list_genes_in(&y_key, copy)).filter(is_only_on_y));
    }
    genes
}
