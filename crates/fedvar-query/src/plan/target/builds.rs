//! Refuses the positions that mean other bases in the assembly than in the build that a request states.

use fedvar_api::filter::RowFilter;
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::assembly_names::HG19_MITOCHONDRIAL_ACCESSION;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_genome::target::PastedTarget;
use fedvar_protocol::catalog::{Assembly, Catalog};
use itertools::Itertools;

use super::{Locus, Target, TargetResolver};
use crate::QueryError;

/// The mitochondrial sequence of a stated build.
#[derive(Clone, Copy)]
pub(super) enum MitochondrialConvention {
    Hg19,
    Cambridge,
}

/// Returns the human build of an assembly whose ID names none: that of its reference, or without one, that which its
/// datasets declare.
pub(crate) fn find_unnamed_build(assembly: &Assembly, catalog: &Catalog) -> Option<HumanAssembly> {
    if assembly.reference.is_some() || HumanAssembly::from_name(&assembly.id).is_some() {
        return assembly.find_unnamed_reference_build();
    }
    let datasets = catalog.datasets.values().filter(|dataset| dataset.assembly == assembly.id);
    datasets.filter_map(|dataset| dataset.declared_build).all_equal_value().ok()
}

impl TargetResolver<'_> {
    /// Returns the name with which a stated assembly is compared.
    pub(super) fn get_build_name(&self) -> &str {
        self.scope.get_build_name()
    }

    /// Returns the copies on Y of the pseudoautosomal parts of `interval`, if a consulted dataset can have records
    /// there. Registration moves them to X only if the assembly's ID names the build.
    pub(super) fn list_unmoved_intervals(&self, key: &ContigKey, interval: Interval) -> Vec<Interval> {
        let Some(build) = self.scope.unnamed_build.filter(|_| key.as_str() == "X") else { return Vec::new() };
        let regions = PseudoautosomalRegion::list_regions(build).into_iter();
        regions.filter_map(|region| region.move_to_y(interval)).filter(|&part| self.overlaps_y_extent(part)).collect()
    }

    fn overlaps_y_extent(&self, interval: Interval) -> bool {
        let layouts = &self.scope.compile_contig(&ContigKey::new("Y")).layouts;
        layouts.iter().flatten().any(|layout| layout.extent.overlaps(interval))
    }

    /// Refuses a `filter` that has transcripts or positions of X for one of [`Self::list_unmoved_intervals`].
    pub(super) fn check_unmoved_regions(&self, filter: Option<&RowFilter>, target: &Target) -> Result<(), QueryError> {
        let Some((build, filter)) = self.scope.unnamed_build.zip(filter) else { return Ok(()) };
        let has_limits = filter.min_position.or(filter.max_position).or(filter.min_end).or(filter.max_end).is_some();
        let needs_x = filter.consequences.is_some()
            || filter.protein_change.is_some()
            || filter.min_reciprocal_overlap.is_some() && target.loci.len() > 1;
        let is_on_y = |locus: &&Locus| target.contigs[locus.contig_index as usize].key.as_str() == "Y";
        let is_searched = |region: &PseudoautosomalRegion| {
            let mut parts =
                target.loci.iter().filter(is_on_y).filter_map(|locus| locus.interval.intersect(region.on_y));
            parts.any(|part| self.overlaps_y_extent(part))
        };
        let mut regions = PseudoautosomalRegion::list_regions(build).into_iter().filter(is_searched);
        match regions.any(|region| needs_x || has_limits && region.on_x != region.on_y) {
            true => Err(self.refuse_unmoved_records()),
            false => Ok(()),
        }
    }

    pub(super) fn refuse_unmoved_records(&self) -> QueryError {
        let message = format!(
            "the target is pseudoautosomal, and a dataset can have its records on Y; query its region without conditions \
             on positions or consequences, or ask an admin to register the assembly {} and its datasets as {}",
            self.scope.assembly.id,
            self.get_build_name()
        );
        QueryError::unanswerable("unsupported_target", message)
    }

    /// Returns `None` unless `target` states a build, or the request names the assembly by an alias.
    pub(super) fn find_convention(&self, target: &PastedTarget) -> Option<MitochondrialConvention> {
        let is_hg19 = match target.stated_assembly {
            Some(_) => target.is_hg19,
            None if self.requested_assembly == self.scope.assembly.id => return None,
            None => self.requested_assembly.trim().eq_ignore_ascii_case("hg19"),
        };
        Some(if is_hg19 { MitochondrialConvention::Hg19 } else { MitochondrialConvention::Cambridge })
    }

    /// Refuses a position on hg19's chrM if the assembly has `NC_012920.1`, as GRCh37 does without a reference, and
    /// the reverse.
    pub(super) fn check_mitochondrial_contig(
        &self,
        name: &str,
        convention: Option<MitochondrialConvention>,
    ) -> Result<(), QueryError> {
        let has_name = |names: &[&str]| names.iter().any(|other| other.eq_ignore_ascii_case(name));
        match convention {
            Some(MitochondrialConvention::Hg19)
                if has_name(&["chrM", "M"])
                    && self.scope.assembly.get_expected_length(&ContigKey::new(name)).is_some() =>
            {
                self.resolve_key(HG19_MITOCHONDRIAL_ACCESSION).map(drop)
            }
            Some(MitochondrialConvention::Cambridge) if has_name(&["MT"]) => {
                self.check_cambridge_sequence(&ContigKey::new(name))
            }
            _ => Ok(()),
        }
    }

    /// Refuses positions of `NC_012920.1` if the reference has UCSC hg19's other mitochondrial sequence.
    pub(super) fn check_cambridge_sequence(&self, key: &ContigKey) -> Result<(), QueryError> {
        let sequence = self.get_sequence(key).filter(|_| key.as_str() == "MT");
        match sequence.and_then(|sequence| HumanAssembly::Grch37.find_conflicting_assembly(key, sequence.base_count()))
        {
            Some(name) => {
                let message = format!("the position is one of NC_012920.1, and the reference is {name}");
                Err(QueryError::unanswerable("unknown_contig", message))
            }
            None => Ok(()),
        }
    }
}
