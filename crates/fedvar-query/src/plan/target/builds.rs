//! Refuses the positions that mean other bases in the assembly than in the build that a request states.

use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::assembly_names::HG19_MITOCHONDRIAL_ACCESSION;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_genome::target::PastedTarget;
use fedvar_protocol::catalog::{Assembly, Catalog};
use itertools::Itertools;

use super::TargetResolver;
use crate::QueryError;

/// The mitochondrial sequence of a stated build.
#[derive(Clone, Copy)]
pub(super) enum MitochondrialConvention {
    Hg19,
    Cambridge,
}

/// Returns the human build of an assembly whose ID names none: that of its reference, which only a release up to 0.4
/// has registered so, or without one, that which its datasets declare.
pub(crate) fn find_unnamed_build(assembly: &Assembly, catalog: &Catalog) -> Option<HumanAssembly> {
    if HumanAssembly::from_name(&assembly.id).is_some() {
        return None;
    }
    match &assembly.reference {
        Some(reference) => {
            HumanAssembly::from_lengths(reference.contigs.iter().map(|(key, contig)| (key, contig.base_count)))
        }
        None => {
            let datasets = catalog.datasets.values().filter(|dataset| dataset.assembly == assembly.id);
            datasets.filter_map(|dataset| dataset.declared_build).all_equal_value().ok()
        }
    }
}

impl TargetResolver<'_> {
    /// Returns the name with which a stated assembly is compared.
    pub(super) fn get_build_name(&self) -> &str {
        self.scope.get_build_name()
    }

    /// Refuses a pseudoautosomal `interval` if the datasets have the records of X and Y apart there.
    pub(super) fn check_unnamed_build(&self, key: &ContigKey, interval: Interval) -> Result<(), QueryError> {
        let Some(build) = self.scope.unnamed_build else { return Ok(()) };
        let has_interval = |region: &PseudoautosomalRegion| match key.as_str() {
            "X" => region.on_x.overlaps(interval),
            "Y" => region.on_y.overlaps(interval),
            _ => false,
        };
        if !PseudoautosomalRegion::list_regions(build).iter().any(has_interval) {
            return Ok(());
        }
        let message = format!(
            "the target is in a pseudoautosomal region, which only the assembly {} searches on both X and Y; an admin \
             must register the assembly and the datasets of {} under that ID",
            build.name(),
            self.scope.assembly.id
        );
        Err(QueryError::unanswerable("unsupported_target", message))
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
