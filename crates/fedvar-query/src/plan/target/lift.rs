//! Maps the variants of a target to the other assemblies of its scope.

use fedvar_evaluate::Surroundings;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::matching::{create_unbounded_reading, find_unbounded_reading};
use fedvar_genome::normalize::compute_search_interval;
use fedvar_genome::target::VariantText;
use fedvar_genome::variant::Variant;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::Assembly;
use fedvar_reference::{LiftError, Reference};

use super::{Locus, Target, TargetContig, TargetResolver, list_pseudoautosomal_regions, yield_periodically};
use crate::QueryError;

/// The loci of a target in another assembly.
#[derive(Clone, Debug)]
pub(crate) struct LiftedLoci {
    pub assembly: Name,
    /// For each of the target's own loci.
    pub loci: Vec<Result<Locus, LiftError>>,
}

/// A dataset of `assembly` has the records of Y's pseudoautosomal regions on X.
fn move_lifted_to_x(
    (key, variant): (ContigKey, Variant),
    assembly: &Assembly,
    reference: &Reference,
) -> Result<(ContigKey, Variant), LiftError> {
    let mut regions = list_pseudoautosomal_regions(&assembly.id, &key);
    let reference_span = Interval::new(variant.position, variant.position + variant.reference.len().max(1) as u64 - 1);
    let Some(base) =
        regions.find_map(|region| region.move_to_x(reference_span).filter(|_| region.on_y.contains(reference_span)))
    else {
        return Ok((key, variant));
    };
    let key = ContigKey::new("X");
    let sequence = reference.get_contig(&key).ok_or(LiftError::Unmapped)?;
    let moved = VariantText::from_fields("", &base.start.to_string(), &variant.reference, &variant.alternate)
        .and_then(|text| text.normalize(Some(sequence)));
    Ok((key, moved.map_err(|_| LiftError::ReferencesDiffer)?))
}

impl TargetResolver<'_> {
    fn list_lifted_assemblies(&self) -> impl Iterator<Item = &Assembly> {
        self.scope.lifted_scope.as_ref().map_or(&[][..], |scope| &scope.lifted_assemblies).iter().map(AsRef::as_ref)
    }

    async fn lift_locus(
        &self,
        assembly: &Assembly,
        contig: &TargetContig,
        locus: &Locus,
    ) -> Result<Result<(TargetContig, Locus), LiftError>, QueryError> {
        let (Some(pin), Some(sequence), Some(variant)) =
            (&assembly.reference, self.get_sequence(&contig.key), &locus.variant)
        else {
            return Ok(Err(LiftError::Unmapped));
        };
        let chain = self.references.open_chain(&self.scope.assembly.chains[&assembly.id]).await?;
        let reference = self.references.open_reference(pin).await?;
        let lift_variant = |variant: &Variant| {
            move_lifted_to_x(chain.lift_variant((&contig.key, sequence), variant, &reference)?, assembly, &reference)
        };
        let is_unbounded = find_unbounded_reading(variant, locus.other_reading.as_ref()).is_some();
        Ok(lift_variant(variant).map(|(key, variant)| {
            let other_reading = locus.other_reading.as_ref().and_then(|other| lift_variant(other).ok());
            let other_reading = other_reading.filter(|other| other.0 == key).map(|(_, variant)| variant);
            let other_reading = is_unbounded.then(|| create_unbounded_reading(&variant)).or(other_reading);
            let locus = Locus {
                interval: compute_search_interval(&variant, reference.get_contig(&key)),
                surroundings: Some(Surroundings::new(&key, &variant, reference.get_contig(&key))),
                variant: Some(variant),
                other_reading,
                ..*locus
            };
            (TargetContig { rank: contig.rank, name: pin.contigs[&key].name.as_str().into(), key }, locus)
        }))
    }

    /// Returns an error unless a consulted dataset has a record on the contig of `locus`, or on one that it lifts to.
    pub(super) async fn check_variant_coverage(&self, contig: &TargetContig, locus: &Locus) -> Result<(), QueryError> {
        let Err(mut error) = self.check_coverage(contig) else { return Ok(()) };
        let Some(scope) = &self.scope.lifted_scope else { return Err(error) };
        for assembly in self.list_lifted_assemblies() {
            match self.lift_locus(assembly, contig, locus).await? {
                Ok((contig, _)) if scope.find_contig(&contig.key).is_some_and(|contig| contig.has_records) => {
                    return Ok(());
                }
                Ok(_) => {}
                Err(cause) => error.message += &format!("; the variant cannot be lifted to {}: {cause}", assembly.id),
            }
        }
        Err(error)
    }

    /// Fills `target.lifts`, and appends their contigs to `target.contigs`.
    pub(super) async fn lift_target(&self, mut target: Target) -> Result<Target, QueryError> {
        for assembly in self.list_lifted_assemblies() {
            let mut loci = Vec::with_capacity(target.loci.len());
            for (index, locus) in target.loci.iter().enumerate() {
                yield_periodically(index).await;
                let lifted = self.lift_locus(assembly, &target.contigs[locus.contig_index as usize], locus).await?;
                loci.push(lifted.map(|(contig, locus)| {
                    let contig_index = target.contigs.iter().rposition(|other| *other == contig).unwrap_or_else(|| {
                        target.contigs.push(contig);
                        target.contigs.len() - 1
                    });
                    Locus { contig_index: contig_index as u32, ..locus }
                }));
            }
            target.lifts.push(LiftedLoci { assembly: assembly.id.clone(), loci });
        }
        Ok(target)
    }
}
