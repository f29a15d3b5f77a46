//! Promises 1 and 2, and the datasets of promise 5: each answer against the model.

use std::collections::{BTreeSet, HashMap};
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use fedvar_api::query::{QueryDocument, QueryKind, QueryState, SiteResult, SiteState};
use fedvar_testkit::bench::check::{check_result, check_rows, check_site_answer, list_absence_support};
use fedvar_testkit::bench::workload::{Query, Target};
use fedvar_testkit::model::Model;
use fedvar_testkit::oracle::Oracle;
use itertools::Itertools;
use parking_lot::Mutex;

use super::catalog::{CatalogHistory, VersionTimes};
use super::queries::QueryHistory;
use super::{Promise, Violation};
use crate::scenario::{COHORT_COUNT, DATASETS, FIRST_HOSPITAL_COHORT, SITES};
use crate::updates::{WEEK_COUNT, Weeks, iter_excluded_people};

/// For each dataset at a complete site: that site, and the cohorts that the dataset may hold.
type Candidates<'a> = Vec<(&'a SiteResult, Vec<Content>)>;
/// A cohort, and its week if it is a hospital.
pub(super) type Content = (usize, Option<Weeks>);
/// The site index and the week of each included cohort.
type OracleKey = ([Option<usize>; COHORT_COUNT], [Option<Weeks>; COHORT_COUNT]);

pub(super) struct AnswerChecker<'a> {
    pub model: &'a Model,
    pub catalog: CatalogHistory<'a>,
    version_times: VersionTimes,
    oracles: Mutex<HashMap<OracleKey, Arc<Oracle<'a>>>>,
}

impl<'a> AnswerChecker<'a> {
    pub(super) fn new(model: &'a Model, catalog: CatalogHistory<'a>, version_times: VersionTimes) -> Self {
        Self { model, catalog, version_times, oracles: Mutex::default() }
    }

    pub(super) fn check_answers(&self, query: &Query, history: &QueryHistory) -> Result<(), Violation> {
        for (end_us, document) in history.iter_documents().filter(|(_, document)| document.state != QueryState::Failed)
        {
            // A waiting query must discard a part once its catalog has a later registration.
            let version_start_us = self.version_times.find_start_us(document.catalog_version);
            // A site that was paused at the query's start has answered under a catalog that follows that pause.
            let answered_sites =
                document.sites.iter().filter(|site| site.state == SiteState::Complete && site.sample_count > 0);
            let pause_ends_us =
                answered_sites.filter_map(|site| self.catalog.find_pause_end_us(&site.id, history.start_us));
            let period = pause_ends_us.fold(version_start_us, u64::max).min(end_us)..=end_us;
            self.check_completeness(document).map_err(|error| Promise::Finality.create_violation(error))?;
            let candidates = self.list_candidates(history, document, &period);
            let candidates = candidates.map_err(|error| Promise::Registration.create_violation(error))?;
            // An interim result has no rows.
            if document.state == QueryState::Running && (document.interim.is_none() || query.kind == QueryKind::Records)
            {
                continue;
            }
            let Err(error) = self.match_candidates(query, history, document, &candidates) else { continue };
            let all_candidates = list_all_candidates(document);
            let promise = if self.match_candidates(query, history, document, &all_candidates).is_ok() {
                Promise::Registration
            } else if document.result.as_ref().is_some_and(|result| result.exists == Some(false)) {
                Promise::Finality
            } else {
                Promise::Exactness
            };
            return Err(promise.create_violation(error));
        }
        Ok(())
    }

    fn check_completeness(&self, document: &QueryDocument) -> Result<()> {
        let state = document.state;
        let results = document.result.iter().chain(&document.interim).flat_map(|result| {
            result.variants.iter().flatten().filter_map(|entry| entry.result.as_ref()).chain([result])
        });
        let has_absent = { results }.any(|result| result.exists == Some(false));
        ensure!(state == QueryState::Complete || !has_absent, "exists is false in state {state:?}");
        if state == QueryState::Running {
            return Ok(());
        }
        let named_sites: BTreeSet<_> = document.incomplete_sites.iter().collect();
        let unfinished_sites = || document.sites.iter().filter(|site| site.state != SiteState::Complete);
        ensure!(
            named_sites == unfinished_sites().map(|site| &site.id).collect()
                && named_sites.is_empty() == (state == QueryState::Complete),
            "state is {state:?} and incomplete_sites is {named_sites:?}, but the sites are {:?}",
            document.sites
        );
        ensure!(
            document.incomplete_reasons.keys().eq(named_sites.iter().copied()),
            "incomplete_reasons is {:?}, but incomplete_sites is {named_sites:?}",
            document.incomplete_reasons
        );
        for site in unfinished_sites() {
            let is_explicit =
                site.state == SiteState::Incomplete && site.reason.is_some() && site.exists != Some(false);
            ensure!(is_explicit, "an incomplete site is {site:?}");
        }
        Ok(())
    }

    /// Requires the document to list exactly the datasets that a catalog during `period` could hold.
    fn list_candidates<'d>(
        &self,
        history: &QueryHistory,
        document: &'d QueryDocument,
        period: &RangeInclusive<u64>,
    ) -> Result<Candidates<'d>> {
        let is_selected = |site: &String| history.request.sites.as_ref().is_none_or(|sites| sites.contains(site));
        let listed_datasets = || document.sites.iter().flat_map(|site| site.datasets.iter().map(move |id| (site, id)));
        ensure!(listed_datasets().map(|(_, id)| id).all_unique(), "a dataset is listed twice");
        for dataset in self.catalog.iter_dataset_ids().filter(|dataset| listed_datasets().all(|(_, id)| id != dataset))
        {
            let values = self.catalog.list_possible_values(dataset, period);
            let may_be_omitted = values.iter().any(|value| value.is_none_or(|value| !is_selected(&value.site)));
            ensure!(may_be_omitted, "dataset {dataset} is missing, expected one of {values:?}");
        }
        let mut candidates = Vec::new();
        for (site, dataset) in listed_datasets() {
            let values = self.catalog.list_possible_values(dataset, period);
            let contents = self.catalog.list_possible_contents(dataset, period).into_iter();
            let contents = contents.filter(|(value, _)| value.site == site.id && is_selected(&site.id));
            let cohorts = contents.map(|(value, weeks)| (value.cohort, weeks)).unique().collect_vec();
            ensure!(!cohorts.is_empty(), "dataset {dataset} is at site {}, expected one of {values:?}", site.id);
            candidates.extend((site.state == SiteState::Complete).then_some((site, cohorts)));
        }
        Ok(candidates)
    }

    /// Succeeds if the answer is exact for one choice of a cohort for each dataset.
    fn match_candidates(
        &self,
        query: &Query,
        history: &QueryHistory,
        document: &QueryDocument,
        candidates: &Candidates,
    ) -> Result<()> {
        let choices = candidates.iter().map(|(site, cohorts)| cohorts.iter().map(|&cohort| (*site, cohort)));
        let results = choices.multi_cartesian_product().map(|choice| {
            let cohorts = || format!("with cohorts {:?}", choice.iter().map(|(_, cohort)| cohort).collect_vec());
            self.match_choice(query, history, document, &choice).with_context(cohorts)
        });
        { results }.find_or_first(Result::is_ok).context("a listed dataset was never registered at its site")?
    }

    fn match_choice(
        &self,
        query: &Query,
        history: &QueryHistory,
        document: &QueryDocument,
        choice: &[(&SiteResult, Content)],
    ) -> Result<()> {
        let oracle = self.get_oracle(&choice.iter().map(|&(site, content)| (site.id.as_str(), content)).collect_vec());
        let result = document.interim.as_ref().or(document.result.as_ref()).context("result is missing")?;
        let carriers = check_result(&oracle, query, result, document.state == QueryState::Complete)?;
        if let (Target::Region { contig_index, interval }, QueryKind::Records) = (&query.target, query.kind) {
            let expected_rows = oracle.list_rows(*contig_index, *interval);
            history.iter_row_lists().try_for_each(|rows| check_rows(&oracle, *contig_index, rows, &expected_rows))?;
        }
        // The sites of a running document have no counts.
        let Some(carriers) = carriers.filter(|_| document.state != QueryState::Running) else { return Ok(()) };
        let counts = oracle.count_carriers_by_site(&carriers);
        let absence_support = list_absence_support(&oracle, query, &carriers);
        for site in document.sites.iter().filter(|site| site.state == SiteState::Complete) {
            let cohorts =
                choice.iter().filter(|(other_site, _)| other_site.id == site.id).map(|&(_, (cohort, _))| cohort);
            let carrier_count = cohorts.clone().map(|cohort| counts[cohort]).sum();
            let support = cohorts.filter_map(|cohort| absence_support[cohort]).min();
            check_site_answer(query, site, carrier_count, support).with_context(|| format!("{site:?}"))?;
        }
        Ok(())
    }

    /// `choice` has the ID of each included cohort's site.
    pub(super) fn get_oracle(&self, choice: &[(&str, Content)]) -> Arc<Oracle<'a>> {
        let (mut site_indexes, mut weeks) = ([None; COHORT_COUNT], [None; COHORT_COUNT]);
        for &(site, (cohort, week)) in choice {
            weeks[cohort] = week;
            site_indexes[cohort] = SITES.iter().position(|plan| plan.id == site);
        }
        let create_oracle = || {
            let oracle = Oracle::new(self.model, &site_indexes.iter().positions(Option::is_none).collect_vec());
            let hospitals = choice.iter().filter_map(|&(_, (cohort, week))| Some((cohort, week?)));
            let excluded_people = hospitals.flat_map(|(cohort, week)| iter_excluded_people(self.model, cohort, week));
            let oracle = oracle.with_excluded_people(excluded_people.collect());
            Arc::new(oracle.with_serving_sites(site_indexes.map(Option::unwrap_or_default).into()))
        };
        self.oracles.lock().entry((site_indexes, weeks)).or_insert_with(create_oracle).clone()
    }
}

/// Returns every cohort that each dataset ever holds, which tells a stale answer from a wrong one.
fn list_all_candidates(document: &QueryDocument) -> Candidates<'_> {
    let list_cohorts = |id: &str| {
        let placements = DATASETS.iter().filter(|plan| plan.id == id).flat_map(|plan| plan.placements);
        let list_weeks = |cohort| {
            (0..WEEK_COUNT)
                .map(move |week| (cohort, (cohort >= FIRST_HOSPITAL_COHORT).then_some(Weeks::new(week, week))))
        };
        placements.flat_map(|&(_, cohort)| list_weeks(cohort)).unique().collect()
    };
    let sites = document.sites.iter().filter(|site| site.state == SiteState::Complete);
    sites.flat_map(|site| site.datasets.iter().map(move |id| (site, list_cohorts(id)))).collect()
}
