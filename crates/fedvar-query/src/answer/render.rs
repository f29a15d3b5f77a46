//! Builds the public document from a stored one, or from the progress of a running query.

use std::collections::BTreeMap;

use fedvar_api::query::{
    DatasetResult, GroupResult, Nullable, QueryDocument, QueryKind, QueryRequest, QueryResult, QueryState, RecordPage,
    RelatedVariant, Row, SiteDetail, SiteResult, SiteState, StaleSite, UnconsultedDataset, UnconsultedReason,
    VariantResult,
};
use fedvar_evaluate::{Coverage, Decision, Evidence, HitCounts, Reason, Reasons};
use fedvar_protocol::Name;

use super::counts::{add_site_counts, add_unknown_counts, add_variant_counts, build_group, build_row};
use super::list_datasets::ListDatasets;
use super::{Answer, DatasetAnswer, OmittedSites, SiteAnswer, StoredDocument, TargetAnswer, list_sites};
use crate::merge::{GroupAnswer, VariantAnswer, compute_max_name_count};
use crate::progress::{Progress, SiteStatus};

/// `page` is the first page of rows, for a `records` query.
pub(crate) fn render_document(id: String, stored: StoredDocument, page: Option<RecordPage>) -> QueryDocument {
    let mut document = QueryDocument {
        id,
        state: QueryState::Failed,
        catalog_version: stored.catalog_version,
        matching: stored.matching,
        query: stored.echo,
        result: None,
        error: None,
        sites: Vec::new(),
        site_count: None,
        incomplete_sites: Vec::new(),
        incomplete_reasons: BTreeMap::new(),
        stale_sites: Vec::new(),
        has_read_site: false,
        interim: None,
        duration_ms: stored.timing.as_ref().map(|timing| timing.duration_ms),
        slowest_sites: stored.timing.map(|timing| timing.slowest_sites),
    };
    match stored.answer {
        Err(failure) => document.error = Some(failure),
        Ok(answer) => {
            let renderer = Renderer::new(&document.query, &answer);
            let incomplete_sites = answer.sites.iter().filter(|site| site.failure.is_some());
            document.incomplete_sites = incomplete_sites.map(|site| site.id.to_string()).collect();
            document.state =
                if document.incomplete_sites.is_empty() { QueryState::Complete } else { QueryState::Partial };
            let failures = answer.sites.iter().filter_map(|site| Some((site.id.to_string(), site.failure.clone()?)));
            document.incomplete_reasons = failures.collect();
            document.stale_sites = list_stale_sites(&answer);
            let shown_sites = answer.sites.iter().filter(|site| is_site_shown(renderer.request, || site.has_hit()));
            document.sites = shown_sites.clone().map(|site| render_site(site, renderer.has_counts)).collect();
            for (result, site) in document.sites.iter_mut().zip(shown_sites.clone()) {
                let variant_text = renderer.request.variant.as_deref().unwrap_or_default();
                site.totals.iter().for_each(|totals| add_site_counts(result, totals, variant_text));
            }
            document.site_count = (!renderer.request.names_datasets())
                .then_some(answer.sites.len() as u32 + answer.omitted_sites.site_count);
            if !renderer.request.has_single_verdict() {
                for (result, site) in
                    document.sites.iter_mut().zip(shown_sites).filter(|(_, site)| site.datasets.len() > 1)
                {
                    result.dataset_sample_counts =
                        site.datasets.iter().map(|dataset| dataset.sample_count.into()).collect();
                }
            }
            let mut result = renderer.render_result(page);
            let is_excluded = || answer.target.get_variants().iter().any(|variant| variant.is_excluded);
            if renderer.has_counts && answer.decision != Decision::Present && is_excluded() {
                (result.carrier_count, result.allele_count) = (Some(None), Some(None));
                result.unknown_quality_carrier_count = result.unknown_quality_carrier_count.map(|_| None);
                result.groups.iter_mut().for_each(Vec::clear);
                for site in document.sites.iter_mut().filter(|site| site.state == SiteState::Complete) {
                    (site.carrier_count, site.allele_count) = (Some(None), Some(None));
                }
            }
            document.result = Some(result);
            document.has_read_site = answer.has_read_site;
        }
    }
    document
}

pub(super) fn list_stale_sites(answer: &Answer) -> Vec<StaleSite> {
    let sites = answer.sites.iter().filter(|site| site.is_stale);
    sites.map(|site| StaleSite { id: site.id.to_string(), data_age_s: site.data_age_s }).collect()
}

pub(super) fn list_unconsulted_datasets(
    reasons: &[(Name, UnconsultedReason)],
    details: &[Option<String>],
) -> Vec<UnconsultedDataset> {
    let render_dataset = |(index, (id, reason)): (usize, &(Name, _))| UnconsultedDataset {
        id: id.to_string(),
        reason: *reason,
        detail: details.get(index).cloned().flatten(),
    };
    reasons.iter().enumerate().map(render_dataset).collect()
}

fn is_site_shown(request: &QueryRequest, has_hit: impl FnOnce() -> bool) -> bool {
    match request.site_detail.unwrap_or_default() {
        SiteDetail::All => true,
        SiteDetail::Hits => has_hit(),
        SiteDetail::None => false,
    }
}

pub(crate) async fn render_running_document(id: String, progress: &Progress) -> QueryDocument {
    let (plan, snapshot) = (&progress.plan, progress.take_snapshot().await);
    let site_answers = list_sites(plan);
    let mut result = render_coverage(
        &plan.echo,
        (&site_answers, OmittedSites::default()),
        &plan.unconsulted_datasets.reasons,
        &plan.unconsulted_datasets.details,
    );
    let render_running_site = |(site, status): (&SiteAnswer, SiteStatus)| SiteResult {
        state: match status.failure {
            Some(_) => SiteState::Incomplete,
            None if status.is_complete() => SiteState::Complete,
            None => SiteState::Running,
        },
        exists: status.has_hit.then_some(true),
        reason: status.failure,
        progress: Some(status.progress),
        ..render_site(site, false)
    };
    let sites: Vec<_> = site_answers.iter().zip(snapshot.statuses).map(render_running_site).collect();
    let mut evidence = Evidence { reasons: Reason::IncompleteSites.into(), ..Evidence::default() };
    evidence.counts.has_carrier = sites.iter().any(|site| site.exists == Some(true));
    result.set_decision(evidence.decide_verdict());
    let incomplete_sites = sites.iter().filter(|site| site.state == SiteState::Incomplete);
    QueryDocument {
        id,
        state: QueryState::Running,
        catalog_version: plan.catalog_version,
        matching: plan.matching,
        query: plan.echo.clone(),
        result: Some(result),
        error: None,
        incomplete_sites: incomplete_sites.clone().map(|site| site.id.clone()).collect(),
        incomplete_reasons: incomplete_sites.filter_map(|site| Some((site.id.clone(), site.reason.clone()?))).collect(),
        site_count: (!plan.echo.names_datasets()).then_some(sites.len() as u32),
        sites: sites.into_iter().filter(|site| is_site_shown(&plan.echo, || site.exists == Some(true))).collect(),
        stale_sites: list_stale_sites(&snapshot.answer),
        has_read_site: false,
        interim: Some(render_interim(&plan.echo, &snapshot.answer)),
        duration_ms: None,
        slowest_sites: None,
    }
}

/// The query can still be planned again, so the result is never absent, even if every site is complete.
fn render_interim(request: &QueryRequest, answer: &Answer) -> QueryResult {
    let mut result = Renderer { added_reasons: Reason::IncompleteSites.into(), ..Renderer::new(request, answer) }
        .render_result(None);
    for entry in result.variants.iter_mut().flatten().filter_map(|entry| entry.result.as_mut()) {
        (entry.variant_count, entry.records, entry.next_cursor) = (None, None, None);
    }
    // The rows of a region are counted when all sites have ended.
    result.datasets.iter_mut().flatten().for_each(|dataset| dataset.variant_count = None);
    result
}

/// Returns `carrier_count` and `allele_count`, which are null if all evidence is uncounted.
fn render_counts(counts: HitCounts, has_counts: bool) -> (Nullable<u64>, Nullable<u64>) {
    let is_known = counts.has_carrier || !counts.has_uncounted_evidence;
    let render_count = |count| has_counts.then_some(is_known.then_some(count));
    (render_count(counts.carrier_count), render_count(counts.allele_count))
}

fn render_site(site: &SiteAnswer, has_counts: bool) -> SiteResult {
    let mut evidence: Evidence = site.datasets.iter().filter_map(|dataset| dataset.decision).collect();
    evidence.counts += site.other_datasets.hits;
    let is_complete = site.failure.is_none();
    let (carrier_count, allele_count) = render_counts(site.sum_hits(), has_counts && is_complete);
    SiteResult {
        id: site.id.to_string(),
        state: if is_complete { SiteState::Complete } else { SiteState::Incomplete },
        datasets: match &site.other_datasets.all_ids {
            Some(ids) => ids.to_vec(),
            None => site.datasets.iter().map(|dataset| dataset.id.clone()).collect(),
        },
        exists: evidence.decide_verdict().to_exists(),
        carrier_count,
        allele_count,
        homozygous_count: None,
        allele_frequency: None,
        sample_count: site.count_samples(),
        dataset_sample_counts: Vec::new(),
        reason: site.failure.clone(),
        data_age_s: Some(site.data_age_s).filter(|&age_s| age_s > 0),
        progress: None,
    }
}

fn render_coverage(
    request: &QueryRequest,
    (sites, omitted): (&[SiteAnswer], OmittedSites),
    unconsulted_datasets: &[(Name, UnconsultedReason)],
    details: &[Option<String>],
) -> QueryResult {
    let select_datasets = |is_selected: fn(&DatasetAnswer) -> bool| {
        sites.iter().flat_map(|site| &site.datasets).filter(move |dataset| is_selected(dataset))
    };
    let [uncounted, uncovered, partly_covered, lifted, unverified] = [
        select_datasets(|dataset| {
            dataset.may_hide_carriers || dataset.hits.as_ref().is_some_and(|hits| hits.counts.has_uncounted_evidence)
        }),
        select_datasets(|dataset| dataset.coverage == Coverage::None),
        select_datasets(|dataset| dataset.coverage == Coverage::Part),
        select_datasets(|dataset| dataset.lift_index.is_some()),
        select_datasets(|dataset| dataset.is_unverified),
    ];
    let complete_sites = sites.iter().filter(|site| site.failure.is_none());
    let sample_count = complete_sites.map(SiteAnswer::count_samples).sum::<u64>() + omitted.sample_count;
    if !request.names_datasets() {
        let (mut uncovered_count, mut partly_covered_count) =
            (omitted.uncovered_dataset_count, omitted.partly_covered_dataset_count);
        for site in sites {
            uncovered_count += site.other_datasets.uncovered_count as usize;
            partly_covered_count += site.other_datasets.partly_covered_count as usize;
        }
        let omit_zero = |count: usize| (count > 0).then_some(count as u32);
        return QueryResult {
            sample_count,
            uncounted_dataset_count: Some(uncounted.count() as u32),
            uncovered_dataset_count: Some((uncovered.count() + uncovered_count) as u32),
            partly_covered_dataset_count: omit_zero(partly_covered.count() + partly_covered_count),
            lifted_dataset_count: omit_zero(lifted.count()),
            unverified_dataset_count: omit_zero(unverified.count()),
            unconsulted_dataset_count: Some(unconsulted_datasets.len() as u32),
            ..QueryResult::default()
        };
    }
    let format_id = |dataset: &DatasetAnswer| dataset.id.to_string();
    QueryResult {
        sample_count,
        uncounted_datasets: Some(uncounted.map(format_id).collect()),
        uncovered_datasets: Some(uncovered.map(format_id).collect()),
        partly_covered_datasets: partly_covered.map(format_id).collect(),
        lifted_datasets: lifted.map(format_id).collect(),
        unverified_datasets: unverified.map(format_id).collect(),
        unconsulted_datasets: Some(list_unconsulted_datasets(unconsulted_datasets, details)),
        ..QueryResult::default()
    }
}

struct Renderer<'a> {
    request: &'a QueryRequest,
    answer: &'a Answer,
    /// They apply to the query and to each entry, beside the reasons of the answer.
    added_reasons: Reasons,
    /// False for `variants` without `combine`.
    has_counts: bool,
}

impl<'a> Renderer<'a> {
    fn new(request: &'a QueryRequest, answer: &'a Answer) -> Self {
        Self {
            request,
            answer,
            added_reasons: Reasons::empty(),
            has_counts: request.kind == QueryKind::Count && request.has_single_verdict(),
        }
    }

    fn set_decision(&self, result: &mut QueryResult, decision: Decision) {
        let mut evidence = Evidence::from_iter([decision]);
        evidence.reasons |= self.added_reasons;
        result.set_decision(evidence.decide_verdict());
    }

    fn render_result(&self, page: Option<RecordPage>) -> QueryResult {
        let answer = self.answer;
        let mut result = render_coverage(
            self.request,
            (&answer.sites, answer.omitted_sites),
            &answer.unconsulted_datasets,
            &answer.unconsulted_details,
        );
        let mut counts = HitCounts::default();
        answer.sites.iter().for_each(|site| counts += site.sum_hits());
        self.set_decision(&mut result, answer.decision);
        (result.carrier_count, result.allele_count) = render_counts(counts, self.has_counts);
        result.datasets = self.request.include_datasets.then(|| self.render_datasets());
        result.unknown_value_carrier_count = answer.unknown_value_carrier_count;
        // It is null, or left out, like the carriers of whom it is a part.
        result.unknown_quality_carrier_count = (answer.unknown_quality_carrier_count.zip(result.carrier_count))
            .map(|(count, carrier_count)| carrier_count.map(|_| count));
        result.groups = self.render_groups(&answer.groups, true).filter(|_| self.has_counts);
        match &answer.target {
            TargetAnswer::Regions => {}
            TargetAnswer::Variant(variant) => {
                result.consequence = answer.consequences.first().cloned().map(Box::new);
                self.add_variant_fields(&mut result, variant, self.request.variant.as_deref().unwrap_or_default())
            }
            TargetAnswer::VariantList { entries, variants } => {
                let datasets = ListDatasets::new(&answer.sites, compute_max_name_count(entries.len()));
                let entries = entries.iter().zip(self.request.variants.iter().flatten()).enumerate();
                let entries = entries.map(|(entry_index, ((input, variant_index), normalized))| VariantResult {
                    input: input.clone(),
                    variant: variant_index.is_ok().then(|| normalized.clone()),
                    result: variant_index.as_ref().ok().map(|&index| {
                        self.render_list_entry(&variants[index as usize], (entry_index, normalized), &datasets)
                    }),
                    error: variant_index.clone().err(),
                });
                let mut entries: Vec<_> = entries.collect();
                // Version 0.1 repeated these in each entry, and a terminal document never changes.
                if variants.first().is_some_and(|variant| variant.totals.missing_sample_count.is_none()) {
                    for entry in entries.iter_mut().filter_map(|entry| entry.result.as_mut()) {
                        entry.unconsulted_datasets = result.unconsulted_datasets.clone();
                    }
                }
                result.variants = Some(entries);
            }
        }
        if let Some(page) = page {
            result.variant_count = Some(answer.rows.row_count());
            (result.records, result.next_cursor) = (Some(page.records), Some(page.next_cursor));
        }
        result
    }

    fn render_groups(&self, groups: &[GroupAnswer], has_denominator: bool) -> Option<Vec<GroupResult>> {
        let columns = self.request.group_by.as_ref()?;
        Some(groups.iter().map(|group| build_group(columns, group, has_denominator)).collect())
    }

    fn add_variant_fields(&self, result: &mut QueryResult, variant: &VariantAnswer, variant_text: &str) {
        let (has_hit, is_count) = (variant.has_hit(), self.request.kind == QueryKind::Count);
        self.set_decision(result, variant.decision);
        result.unknown_value_carrier_count = variant.unknown_value_carrier_count.filter(|_| !variant.is_excluded);
        result.overlapping_variant_count = (!has_hit).then_some(variant.overlapping_variant_count);
        // Version 0.1 did not look for related variants.
        if (is_count || result.exists.is_none()) && variant.totals.missing_sample_count.is_some() {
            let entries = variant.related_variants.iter().cloned();
            result.related_variants =
                Some(entries.map(|(variant, carrier_count)| RelatedVariant { variant, carrier_count }).collect());
        }
        if is_count {
            let has_denominator = !variant.totals.lacks_denominator(variant_text);
            match variant.is_excluded {
                true => add_unknown_counts(result),
                false => {
                    add_variant_counts(result, variant, has_denominator);
                }
            }
            result.groups = self.render_groups(&variant.groups, has_denominator);
        }
    }

    fn render_list_entry(
        &self,
        variant: &VariantAnswer,
        (entry_index, variant_text): (usize, &str),
        datasets: &ListDatasets,
    ) -> QueryResult {
        let mut result = match self.request.names_datasets() {
            true => datasets.render_coverage(variant),
            false => datasets.count_coverage(variant),
        };
        self.add_variant_fields(&mut result, variant, variant_text);
        result.consequence = self.answer.consequences.get(entry_index).cloned().map(Box::new);
        if self.request.kind == QueryKind::Records {
            let records = variant.rows.iter().map(|row| {
                let (contig, variant) = (&self.answer.contig_names[row.contig_index as usize], &row.variant);
                let record = build_row(
                    contig,
                    (variant.position, variant.end),
                    (&variant.reference, &variant.alternate),
                    &row.totals,
                );
                Row { consequence: row.consequence.clone().or_else(|| result.consequence.clone()), ..record }
            });
            (result.records, result.next_cursor) = (Some(records.collect()), Some(None));
            result.variant_count = Some(variant.rows.len() as u64);
        }
        result
    }

    fn render_datasets(&self) -> Vec<DatasetResult> {
        // `dataset_rows` also has an entry for each dataset of an incomplete site.
        let datasets =
            self.answer.sites.iter().flat_map(|site| site.datasets.iter().map(move |dataset| (site, dataset)));
        let has_verdict = |dataset: &DatasetAnswer| dataset.decision.and_then(Decision::to_exists).is_some();
        let datasets = datasets.enumerate().filter(|(_, (_, dataset))| has_verdict(dataset));
        let results = datasets.map(|(index, (site, dataset))| {
            let hits = dataset.hits.clone().unwrap_or_default();
            let (carrier_count, allele_count) = render_counts(hits.counts, self.has_counts);
            DatasetResult {
                id: dataset.id.to_string(),
                site: site.id.to_string(),
                exists: hits.counts.has_hit(),
                sample_count: dataset.sample_count.into(),
                carrier_count,
                allele_count,
                variant_count: (self.request.kind == QueryKind::Records).then_some(hits.variant_count),
                frequency: hits.frequency.as_deref().copied(),
                records: self.answer.dataset_rows.get(index).cloned().unwrap_or_default(),
            }
        });
        results.collect()
    }
}
