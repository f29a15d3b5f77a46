//! Compares the service's answers with the oracle's.

use std::collections::HashMap;
use std::fmt::Debug;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use fedvar_api::query::{
    self as api, QueryDocument, QueryKind, QueryResult, QueryState, SiteState, Verdict, VerdictReason,
};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fixedbitset::FixedBitSet;
use itertools::Itertools;
use parking_lot::Mutex;

use super::classification;
use super::question::{find_gene, is_rare};
use super::workload::{Origin, Query, Target, VariantTarget};
use crate::model::Model;
use crate::model::cohort::{format_site_id, parse_site_id};
use crate::model::genome::Contig;
use crate::oracle::{AbsenceSupport, Counts, Oracle, RelatedComposites, Row};

pub(super) const DEFAULT_PAGE_SIZE: usize = 1000;
const MAX_CACHED_ORACLE_COUNT: usize = 16;

pub trait AnswerChecker: Sync {
    /// Returns whether `target` has a carrier at any site.
    fn is_present(&self, target: &VariantTarget) -> bool;

    /// Returns an error unless a terminal `document` is exact over its complete sites.
    ///
    /// The query must have consulted all datasets of the federation and no others.
    fn check_document(&self, query: &Query, document: &QueryDocument) -> Result<()>;

    /// Returns an error unless `rows` are all rows of the region `query`, which `document` answered.
    fn check_all_rows(&self, query: &Query, document: &QueryDocument, rows: &[api::Row]) -> Result<()>;
}

/// Checks the answers of any profile but `consortium`.
pub struct Checker<'a> {
    model: &'a Model,
    site_ids: Vec<String>,
    is_unverified: bool,
    /// Keyed by the indexes of the incomplete sites.
    oracles: Mutex<HashMap<Vec<usize>, Arc<Oracle<'a>>>>,
}

/// Compares one field of an answer, and names it in the error.
macro_rules! check_field {
    ($actual:expr, $expected:expr) => {
        check_equal(stringify!($actual), &$actual, &$expected)?
    };
}

pub(super) use check_field;

pub(super) fn check_equal<T: PartialEq + Debug>(name: &str, actual: &T, expected: &T) -> Result<()> {
    ensure!(actual == expected, "{name} is {actual:?}, expected {expected:?}");
    Ok(())
}

impl<'a> Checker<'a> {
    pub fn new(model: &'a Model) -> Self {
        let site_ids = (0..model.options.site_count).map(format_site_id).collect();
        Self { model, site_ids, is_unverified: false, oracles: Mutex::default() }
    }

    /// See [`Oracle::is_unverified`].
    pub fn with_unverified_datasets(self, is_unverified: bool) -> Self {
        Self { is_unverified, oracles: Mutex::default(), ..self }
    }

    fn get_document_oracle(&self, document: &QueryDocument) -> Result<Arc<Oracle<'a>>> {
        let site_indexes: Vec<usize> = document.incomplete_sites.iter().map(|id| self.find_site(id)).try_collect()?;
        Ok(self.get_oracle(site_indexes))
    }

    fn get_oracle(&self, excluded_site_indexes: Vec<usize>) -> Arc<Oracle<'a>> {
        let mut oracles = self.oracles.lock();
        if let Some(oracle) = oracles.get(&excluded_site_indexes) {
            return oracle.clone();
        }
        if oracles.len() == MAX_CACHED_ORACLE_COUNT {
            oracles.retain(|site_indexes, _| site_indexes.is_empty());
        }
        let mut oracle = Oracle::new(self.model, &excluded_site_indexes);
        oracle.is_unverified = self.is_unverified;
        let oracle = Arc::new(oracle);
        oracles.insert(excluded_site_indexes, oracle.clone());
        oracle
    }

    fn find_site(&self, id: &str) -> Result<usize> {
        self.site_ids.iter().position(|site_id| site_id == id).with_context(|| format!("unknown site {id}"))
    }

    fn check_sites(
        &self,
        oracle: &Oracle,
        query: &Query,
        document: &QueryDocument,
        carriers: &FixedBitSet,
    ) -> Result<()> {
        let carrier_counts = oracle.count_carriers_by_site(carriers);
        if !document.query.names_datasets() {
            return check_sites_with_hits(query, document, &carrier_counts);
        }
        check_field!(document.sites.len(), self.site_ids.len());
        let absence_support = list_absence_support(oracle, query, carriers);
        let has_possible_match = super::question::find_possibly_rare_sites(oracle, query);
        let has_rare_pair = super::question::find_sites_with_rare_pairs(oracle, query);
        let check_site = |site: &api::SiteResult| {
            let site_index = self.find_site(&site.id)?;
            let datasets = self.model.datasets.iter().filter(|dataset| dataset.site_index == site_index);
            check_field!(site.datasets.len(), datasets.map(|dataset| &dataset.id).dedup().count());
            if document.incomplete_sites.contains(&site.id) {
                check_field!((site.state, site.reason.is_some()), (SiteState::Incomplete, true));
                ensure!(site.exists != Some(false), "exists is false");
                return Ok(());
            }
            check_field!(site.state, SiteState::Complete);
            let support = absence_support[site_index].filter(|_| !has_possible_match[site_index]);
            // The model does not tell whether such a pair is on one haplotype, and one composite.
            let support = support.filter(|_| !has_rare_pair[site_index] || site.exists.is_some());
            check_site_answer(query, site, carrier_counts[site_index], support)
        };
        document.sites.iter().try_for_each(|site| check_site(site).with_context(|| site.id.clone()))
    }
}

impl AnswerChecker for Checker<'_> {
    fn is_present(&self, target: &VariantTarget) -> bool {
        self.get_oracle(Vec::new()).look_up_variant(target.contig_index, &target.variant).0.carrier_count > 0
    }

    fn check_document(&self, query: &Query, document: &QueryDocument) -> Result<()> {
        check_state(document)?;
        if document.state == QueryState::Failed {
            return Ok(());
        }
        let oracle = self.get_document_oracle(document)?;
        let result = document.result.as_ref().context("result is missing")?;
        let carriers = check_result(&oracle, query, result, document.state == QueryState::Complete)?;
        carriers.map_or(Ok(()), |carriers| self.check_sites(&oracle, query, document, &carriers))
    }

    fn check_all_rows(&self, query: &Query, document: &QueryDocument, rows: &[api::Row]) -> Result<()> {
        let Target::Region { contig_index, interval } = query.target else { bail!("the target is not a region") };
        let oracle = self.get_document_oracle(document)?;
        check_rows(&oracle, contig_index, rows, &oracle.list_rows(contig_index, interval))
    }
}

/// Returns an error unless `document` is terminal, and has the fields of its state.
pub(super) fn check_state(document: &QueryDocument) -> Result<()> {
    match document.state {
        QueryState::Running => bail!("state is running"),
        QueryState::Failed => {
            ensure!(document.result.is_none() && document.error.is_some(), "a failed query has a result or no error");
        }
        state => check_field!(document.incomplete_sites.is_empty(), state == QueryState::Complete),
    }
    Ok(())
}

/// Returns an error unless the complete sites with a hit in `document` are those with a carrier. `carrier_counts` is by
/// site.
pub(super) fn check_sites_with_hits(query: &Query, document: &QueryDocument, carrier_counts: &[u64]) -> Result<()> {
    let sites = document.sites.iter().filter(|site| site.state == SiteState::Complete && site.exists == Some(true));
    let sites = sites.map(|site| (parse_site_id(&site.id), site.carrier_count.flatten())).sorted().collect_vec();
    let expected = carrier_counts.iter().enumerate().filter(|(_, count)| **count > 0);
    let expected = expected.map(|(index, &count)| (Some(index), (query.kind == QueryKind::Count).then_some(count)));
    check_equal("the index and carrier_count of the sites with a hit", &sites, &expected.collect())
}

/// Returns an error unless `result` is exact over the sites of `oracle`.
///
/// Returns the expected carriers, except for a panel and a classification.
pub fn check_result(
    oracle: &Oracle,
    query: &Query,
    result: &QueryResult,
    is_complete: bool,
) -> Result<Option<FixedBitSet>> {
    if let Origin::Question(question) = query.origin {
        return question.check_result(oracle, &query.target, result, is_complete).map(Some);
    }
    if let Origin::Classification(term) = query.origin {
        return classification::check_result(oracle, find_gene(oracle.model, &query.target), term, result)
            .map(|()| None);
    }
    match &query.target {
        Target::Variant(target) => check_variant(oracle, query.kind, target, result, is_complete).map(Some),
        Target::Panel(targets) => {
            let entries = result.variants.as_ref().context("variants is missing")?;
            check_field!(entries.len(), targets.len());
            for (entry, target) in entries.iter().zip(targets) {
                check_field!(entry.input, target.text);
                let result = entry.result.as_ref().with_context(|| format!("{}: {:?}", entry.input, entry.error))?;
                check_variant(oracle, query.kind, target, result, is_complete).context(entry.input.clone())?;
            }
            Ok(None)
        }
        &Target::Region { contig_index, interval } => {
            check_region(oracle, query.kind, contig_index, interval, result, is_complete).map(Some)
        }
    }
}

pub fn list_absence_support(oracle: &Oracle, query: &Query, carriers: &FixedBitSet) -> AbsenceSupport {
    match (&query.target, query.origin) {
        _ if oracle.is_unverified => vec![Some(false); oracle.model.options.site_count],
        (Target::Variant(target), _) => oracle.list_variant_support(target.contig_index, &target.variant),
        (target, Origin::Question(question)) => {
            let (contig_index, intervals) = question.get_intervals(oracle.model, target);
            oracle.list_region_support(contig_index, intervals, carriers, |variant| {
                is_rare(&oracle.look_up_variant(contig_index, variant).0)
            })
        }
        (&Target::Region { contig_index, interval }, _) => {
            oracle.list_region_support(contig_index, &[interval], carriers, |_| true)
        }
        (Target::Panel(_), _) => unreachable!("the sites of a panel are not checked"),
    }
}

/// Returns an error unless a complete `site` has the expected verdict and count. `absence_support` is from
/// [`list_absence_support`].
pub fn check_site_answer(
    query: &Query,
    site: &api::SiteResult,
    carrier_count: u64,
    absence_support: Option<bool>,
) -> Result<()> {
    check_field!(site.exists, (carrier_count > 0 || absence_support == Some(true)).then_some(carrier_count > 0));
    check_field!(site.carrier_count, (query.kind == QueryKind::Count).then_some(Some(carrier_count)));
    Ok(())
}

/// The facts from which a verdict follows.
pub(super) struct Evidence {
    pub has_hit: bool,
    pub is_complete: bool,
    pub has_genotypes: bool,
    pub has_related_variants: bool,
}

pub(super) fn check_verdict(result: &QueryResult, evidence: Evidence, is_unverified: bool) -> Result<()> {
    let mut reasons = Vec::new();
    if !evidence.has_hit {
        reasons.extend((!evidence.is_complete).then_some(VerdictReason::IncompleteSites));
        reasons.extend(
            (evidence.is_complete && !evidence.has_genotypes && !is_unverified).then_some(VerdictReason::NoGenotypes),
        );
        reasons.extend(evidence.has_related_variants.then_some(VerdictReason::RelatedVariants));
        reasons.extend(is_unverified.then_some(VerdictReason::UnverifiedDatasets));
    }
    let expected = match (evidence.has_hit, reasons.is_empty()) {
        (true, _) => (Verdict::Present, Some(true)),
        (false, true) => (Verdict::Absent, Some(false)),
        (false, false) => (Verdict::Inconclusive, None),
    };
    check_field!((result.verdict, result.exists), expected);
    check_field!(result.verdict_reasons, reasons);
    check_field!(
        result.uncounted_datasets.as_ref().map(Vec::len).or(result.uncounted_dataset_count.map(|count| count as usize)),
        Some(0)
    );
    Ok(())
}

pub(super) fn is_autosome(contig: &Contig) -> bool {
    // The rule follows the name, although the X and Y of `full` are diploid.
    !matches!(contig.get_name(false), "X" | "Y")
}

/// `frequencies` are `carrier_frequency` and `allele_frequency`.
fn check_frequencies(
    frequencies: [Option<Option<f64>>; 2],
    on_target_alleles: Option<api::AlleleFraction>,
    expected: &Counts,
    is_autosome: bool,
) -> Result<()> {
    let expected_frequencies = [expected.compute_carrier_frequency(), expected.compute_allele_frequency(is_autosome)];
    // Parsing JSON can change the last bit.
    let is_equal = |(actual, expected): (&Option<Option<f64>>, Option<f64>)| match (*actual, expected) {
        (Some(Some(actual)), Some(expected)) => (actual - expected).abs() <= 1e-12 * expected,
        (actual, expected) => actual == Some(expected),
    };
    ensure!(
        frequencies.iter().zip(expected_frequencies).all(is_equal),
        "the carrier and allele frequencies are {frequencies:?}, expected {expected_frequencies:?}"
    );
    check_field!(
        on_target_alleles.map(|fraction| (fraction.numerator, fraction.denominator)),
        (expected.off_target_carrier_count > 0).then(|| expected.count_on_target_alleles())
    );
    Ok(())
}

/// Compares the counts that a row and a variant's result share.
macro_rules! check_counts {
    ($actual:ident, $expected:expr, $is_autosome:expr) => {
        check_counts!(@fields $actual, $expected, homozygous_count, hemizygous_count, filtered_carrier_count,
            called_sample_count, allele_number, unlisted_sample_count, missing_sample_count, off_target_carrier_count);
        check_field!(Option::from($actual.sample_count), Some($expected.count_samples()));
        let frequencies = [$actual.carrier_frequency, $actual.allele_frequency];
        check_frequencies(frequencies, $actual.on_target_alleles, &$expected, $is_autosome)?;
    };
    (@fields $actual:ident, $expected:expr, $($field:ident),*) => {
        $(check_equal(stringify!($field), &serde_json::json!($actual.$field).as_u64(), &Some($expected.$field))?;)*
    };
}

pub(super) fn check_variant_counts(result: &QueryResult, &expected: &Counts, contig: &Contig) -> Result<()> {
    check_field!(result.carrier_count.flatten(), Some(expected.carrier_count));
    check_field!(result.allele_count.flatten(), Some(expected.allele_count));
    check_counts!(result, expected, is_autosome(contig));
    Ok(())
}

/// Returns the expected carriers.
pub(super) fn check_variant(
    oracle: &Oracle,
    kind: QueryKind,
    target: &VariantTarget,
    result: &QueryResult,
    is_complete: bool,
) -> Result<FixedBitSet> {
    let (contig_index, variant) = (target.contig_index, &target.variant);
    let (expected, carriers) = oracle.look_up_variant(contig_index, variant);
    let related_rows = oracle.list_related_rows(contig_index, variant);
    let composites = oracle.find_related_composites(contig_index, variant);
    let evidence = Evidence {
        has_hit: expected.carrier_count > 0,
        is_complete,
        has_genotypes: expected.called_sample_count + expected.unlisted_sample_count > 0,
        has_related_variants: !related_rows.is_empty() || !composites.people.is_empty(),
    };
    check_verdict(result, evidence, oracle.is_unverified)?;
    if kind == QueryKind::Count || result.verdict == Verdict::Inconclusive {
        check_related_variants(
            result.related_variants.as_ref().context("related_variants is missing")?,
            &related_rows,
            &composites,
        )?;
    }
    if kind != QueryKind::Count {
        check_field!(result.sample_count, oracle.count_covered_samples(contig_index, variant));
        return Ok(carriers);
    }
    if oracle.is_unverified {
        check_field!(result.carrier_count.flatten(), Some(expected.carrier_count));
        check_field!(result.allele_count.flatten(), Some(expected.allele_count));
        check_field!((result.carrier_frequency, result.allele_frequency), (Some(None), Some(None)));
        check_field!(result.off_target_carrier_count.flatten(), Some(expected.carrier_count));
        check_field!(result.sample_count, expected.count_samples());
    } else {
        check_variant_counts(result, &expected, &oracle.model.contigs[contig_index])?;
    }
    if expected.carrier_count == 0 && is_complete {
        let rows = oracle.iter_rows(contig_index, variant.span());
        let overlapping_count = rows.filter(|row| row.end >= variant.position).count() as u64;
        check_field!(result.overlapping_variant_count, Some(overlapping_count));
    }
    Ok(carriers)
}

/// A person can have several related composites, of which the answer lists the variants of one.
fn check_related_variants(
    related_variants: &[api::RelatedVariant],
    expected_rows: &[Row],
    composites: &RelatedComposites,
) -> Result<()> {
    let remove_contig = |related: &api::RelatedVariant| {
        (related.variant.split_once(':').unwrap_or_default().1.to_owned(), related.carrier_count)
    };
    let describe_row =
        |row: &Row| (format!("{}:{}:{}", row.position, row.reference, row.alternate), Some(row.counts.carrier_count));
    let is_in_composite = |(text, _): &(String, _)| {
        composites
            .variants
            .iter()
            .any(|part| *text == format!("{}:{}:{}", part.position, part.reference, part.alternate))
    };
    let (parts, related_variants): (Vec<_>, Vec<_>) =
        related_variants.iter().map(remove_contig).sorted().partition(is_in_composite);
    let (counts, person_count) = (parts.iter().map(|part| part.1.unwrap_or(0)), composites.people.len() as u64);
    ensure!(
        counts.clone().all(|count| (1..=person_count).contains(&count)) && counts.sum::<u64>() >= 2 * person_count,
        "related_variants has {parts:?}, expected the composites of {person_count} people"
    );
    check_field!(related_variants, expected_rows.iter().map(describe_row).sorted().collect_vec());
    Ok(())
}

/// Returns the expected carriers.
fn check_region(
    oracle: &Oracle,
    kind: QueryKind,
    contig_index: usize,
    interval: Interval,
    result: &QueryResult,
    is_complete: bool,
) -> Result<FixedBitSet> {
    let expected = oracle.count_region(contig_index, interval);
    let has_genotypes = oracle.count_region_samples(contig_index, interval, None) > 0;
    let has_hit = expected.variant_count > 0;
    let has_composite = |site_index| oracle.has_composite_at_edge(contig_index, site_index, &[interval], |_| true);
    let has_related_variants = !has_hit && (0..oracle.model.options.site_count).any(has_composite);
    check_verdict(
        result,
        Evidence { has_hit, is_complete, has_genotypes, has_related_variants },
        oracle.is_unverified,
    )?;
    let counted_carriers = (kind != QueryKind::Exists).then_some(&expected.carriers);
    check_field!(result.sample_count, oracle.count_region_samples(contig_index, interval, counted_carriers));
    match kind {
        QueryKind::Exists => {}
        QueryKind::Count => {
            check_field!(result.carrier_count.flatten(), Some(expected.carriers.count_ones(..) as u64));
            check_field!(result.allele_count.flatten(), Some(expected.allele_count));
        }
        QueryKind::Records => {
            check_field!(result.variant_count, Some(expected.variant_count));
            let has_next_page = expected.variant_count > DEFAULT_PAGE_SIZE as u64;
            check_field!(result.next_cursor.as_ref().map(Option::is_some), Some(has_next_page));
            let expected_rows = oracle.iter_rows(contig_index, interval).take(DEFAULT_PAGE_SIZE).collect_vec();
            check_rows(oracle, contig_index, result.records.as_ref().context("records is missing")?, &expected_rows)?;
        }
    }
    Ok(expected.carriers)
}

/// Returns an error unless `rows` equal `expected_rows`.
pub fn check_rows(oracle: &Oracle, contig_index: usize, rows: &[api::Row], expected_rows: &[Row]) -> Result<()> {
    check_model_rows(&oracle.model.contigs[contig_index], rows, expected_rows)
}

pub(super) fn check_model_rows(contig: &Contig, rows: &[api::Row], expected_rows: &[Row]) -> Result<()> {
    let expected_contig = ContigKey::new(&contig.name);
    for (row_index, (row, expected_row)) in rows.iter().zip(expected_rows).enumerate() {
        check_field!(ContigKey::new(&row.contig), expected_contig);
        check_row(row, expected_row, is_autosome(contig))
            .with_context(|| format!("row {row_index} at position {}", row.position))?;
    }
    check_field!(rows.len(), expected_rows.len());
    Ok(())
}

fn check_row(row: &api::Row, expected: &Row, is_autosome: bool) -> Result<()> {
    check_field!(
        (row.position, row.reference.as_str(), row.alternate.as_str(), row.end),
        (expected.position, expected.reference.as_str(), expected.alternate.as_str(), expected.end)
    );
    check_field!(row.carrier_count, Some(expected.counts.carrier_count));
    check_field!(row.allele_count, Some(expected.counts.allele_count));
    check_field!(u64::from(row.site_count), expected.site_count);
    check_counts!(row, expected.counts, is_autosome);
    Ok(())
}
