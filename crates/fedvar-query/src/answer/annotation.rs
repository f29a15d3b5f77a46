//! The answer of a list as the response to an annotation.

use fedvar_api::annotation::{AnnotationBatch, AnnotationStatus};
use fedvar_api::query::UnconsultedReason;

use super::counts::build_annotation;
use super::render::{list_stale_sites, list_unconsulted_datasets};
use super::{Answer, TargetAnswer};
use crate::plan::{Plan, TargetForm};

impl Answer {
    /// `plan` is that of this answer, and a `count` of a list.
    pub fn to_annotations(&self, plan: &Plan) -> AnnotationBatch {
        let (TargetAnswer::VariantList { variants, .. }, TargetForm::VariantList(entries)) =
            (&self.target, &plan.target.form)
        else {
            unreachable!("the target of an annotation is a list")
        };
        let rows = entries.iter().zip(plan.echo.variants.iter().flatten()).map(|((_, entry), text)| match entry {
            Ok(index) => Ok(build_annotation(&variants[*index as usize], text)),
            Err(failure) => Err(failure.code.into()),
        });
        let failures = self.sites.iter().filter_map(|site| Some((site.id.to_string(), site.failure.clone()?)));
        let mut unconsulted = plan.unconsulted_datasets.clone();
        for lift in plan.target.lifts.iter().filter(|lift| lift.loci.iter().any(Result::is_err)) {
            for dataset in plan.scope.datasets.iter().filter(|dataset| dataset.assembly == lift.assembly) {
                if plan.unconsulted_datasets.reasons.iter().all(|(id, _)| *id != dataset.id) {
                    let detail = "only for the alleles that do not lift to it".to_owned();
                    unconsulted.push_dataset(dataset, (UnconsultedReason::OtherAssembly, Some(detail)));
                }
            }
        }
        let status = AnnotationStatus {
            matching: plan.matching,
            incomplete_reasons: failures.collect(),
            stale_sites: list_stale_sites(self),
            unconsulted_datasets: list_unconsulted_datasets(&unconsulted.reasons, &unconsulted.details),
        };
        AnnotationBatch { rows: rows.collect(), status }
    }
}
