//! Compares the service's answers on `consortium` with the expected ones.

use anyhow::{Context, Result, bail, ensure};
use fedvar_api::query::{self as api, QueryDocument, QueryKind, QueryResult, QueryState, VerdictReason};
use fedvar_genome::interval::Interval;

use super::check::{
    AnswerChecker, DEFAULT_PAGE_SIZE, Evidence, check_equal, check_field, check_model_rows, check_sites_with_hits,
    check_state, check_variant_counts, check_verdict,
};
use super::workload::{Origin, Query, Target, VariantTarget};
use crate::consortium::Consortium;
use crate::consortium::expected::ContigOracle;
use crate::consortium::genome::Allele;
use crate::model::Model;
use crate::model::cohort::parse_site_id;

pub struct ConsortiumChecker<'a> {
    pub model: &'a Model,
    pub consortium: &'a Consortium,
}

impl ConsortiumChecker<'_> {
    fn build_oracle(&self, contig_index: usize, incomplete_sites: &[String]) -> Result<ContigOracle<'_>> {
        let layout = &self.consortium.layout;
        let mut is_site_included = vec![true; layout.sites.len()];
        for id in incomplete_sites {
            let is_included = parse_site_id(id).and_then(|index| is_site_included.get_mut(index));
            *is_included.with_context(|| format!("unknown site {id}"))? = false;
        }
        let (table, contig) = (self.consortium.get_table(), &self.model.contigs[contig_index]);
        Ok(ContigOracle { layout, table, contig, is_site_included })
    }

    /// Returns the expected carriers by site.
    fn check_variant(
        &self,
        kind: QueryKind,
        target: &VariantTarget,
        result: &QueryResult,
        incomplete_sites: &[String],
    ) -> Result<Vec<u64>> {
        let (oracle, variant) = (self.build_oracle(target.contig_index, incomplete_sites)?, &target.variant);
        let allele = Allele::from_variant(oracle.contig, variant).context("the model has no such variant")?;
        let coverage = oracle.find_coverage(variant.position);
        let expected = oracle.count_variant(&coverage, allele);
        // Two substitutions of one person can be related to a deletion. The model does not tell where.
        let has_related_variants = result.related_variants.as_ref().is_some_and(|variants| !variants.is_empty());
        ensure!(allele.is_deletion() || !has_related_variants, "related_variants is {:?}", result.related_variants);
        let evidence = Evidence {
            has_hit: expected.carrier_count > 0,
            is_complete: incomplete_sites.is_empty(),
            has_genotypes: expected.called_sample_count + expected.unlisted_sample_count > 0,
            has_related_variants,
        };
        check_verdict(result, evidence, false)?;
        check_field!(result.sample_count, expected.count_samples());
        if kind == QueryKind::Count {
            check_variant_counts(result, &expected, oracle.contig)?;
            if expected.carrier_count == 0 && incomplete_sites.is_empty() {
                check_field!(result.overlapping_variant_count, Some(oracle.list_rows(variant.span(), 0).1));
            }
        }
        Ok(oracle.count_site_carriers(&coverage, allele))
    }
}

/// Returns the expected carriers by site.
fn check_region(oracle: &ContigOracle, kind: QueryKind, interval: Interval, result: &QueryResult) -> Result<Vec<u64>> {
    let expected = oracle.count_region(interval);
    let evidence = Evidence {
        has_hit: expected.allele_count > 0,
        is_complete: !oracle.is_site_included.contains(&false),
        has_genotypes: expected.sample_count > 0,
        // A cluster beside the region can be related to a deletion in it.
        has_related_variants: result.verdict_reasons.contains(&VerdictReason::RelatedVariants),
    };
    check_verdict(result, evidence, false)?;
    check_field!(result.sample_count, expected.sample_count);
    match kind {
        QueryKind::Exists => {}
        QueryKind::Count => {
            check_field!(result.carrier_count.flatten(), Some(expected.carrier_counts.iter().sum()));
            check_field!(result.allele_count.flatten(), Some(expected.allele_count));
        }
        QueryKind::Records => {
            let (expected_rows, variant_count) = oracle.list_rows(interval, DEFAULT_PAGE_SIZE);
            check_field!(result.variant_count, Some(variant_count));
            check_field!(
                result.next_cursor.as_ref().map(Option::is_some),
                Some(variant_count > DEFAULT_PAGE_SIZE as u64)
            );
            check_model_rows(oracle.contig, result.records.as_ref().context("records is missing")?, &expected_rows)?;
        }
    }
    Ok(expected.carrier_counts)
}

impl AnswerChecker for ConsortiumChecker<'_> {
    fn is_present(&self, target: &VariantTarget) -> bool {
        let oracle = self.build_oracle(target.contig_index, &[]).expect("no site is named");
        let allele = Allele::from_variant(oracle.contig, &target.variant);
        allele.is_some_and(|allele| oracle.has_carrier(&oracle.find_coverage(target.variant.position), allele))
    }

    fn check_document(&self, query: &Query, document: &QueryDocument) -> Result<()> {
        ensure!(!matches!(query.origin, Origin::Question(_)), "the profile `consortium` has no expected groups");
        check_state(document)?;
        if document.state == QueryState::Failed {
            return Ok(());
        }
        let (result, incomplete_sites) =
            (document.result.as_ref().context("result is missing")?, &document.incomplete_sites);
        let carrier_counts = match &query.target {
            Target::Variant(target) => self.check_variant(query.kind, target, result, incomplete_sites)?,
            &Target::Region { contig_index, interval } => {
                check_region(&self.build_oracle(contig_index, incomplete_sites)?, query.kind, interval, result)?
            }
            Target::Panel(targets) => {
                let entries = result.variants.as_ref().context("variants is missing")?;
                check_field!(entries.len(), targets.len());
                for (entry, target) in entries.iter().zip(targets) {
                    let result =
                        entry.result.as_ref().with_context(|| format!("{}: {:?}", entry.input, entry.error))?;
                    self.check_variant(query.kind, target, result, incomplete_sites).context(entry.input.clone())?;
                }
                return Ok(());
            }
        };
        check_sites_with_hits(query, document, &carrier_counts)
    }

    fn check_all_rows(&self, query: &Query, document: &QueryDocument, rows: &[api::Row]) -> Result<()> {
        let Target::Region { contig_index, interval } = query.target else { bail!("the target is not a region") };
        let oracle = self.build_oracle(contig_index, &document.incomplete_sites)?;
        check_model_rows(oracle.contig, rows, &oracle.list_rows(interval, usize::MAX).0)
    }
}
