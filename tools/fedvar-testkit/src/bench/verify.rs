//! Checks the recorded outcomes after the timed window, one batch at a time.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use fedvar_api::query::{QueryDocument, QueryState, RecordPage};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rayon::prelude::*;
use tokio::task::block_in_place;
use xxhash_rust::xxh3::xxh3_128;

use super::check::{AnswerChecker, Checker};
use super::connections::{ConnectionPool, Request, Service};
use super::consortium_check::ConsortiumChecker;
use super::outcome::{Answer, Outcome, OutcomeReader};
use super::scenario::Scenario;
use super::traffic::{ScheduledQuery, Traffic};
use super::workload::{Origin, Target};
use crate::model::Model;

const CONCURRENT_REQUEST_COUNT: usize = 64;
/// The documents that are in memory at one time.
const BATCH_QUERY_COUNT: usize = 4096;
/// The numbers of scans and of interactive queries whose every page is checked.
const PAGED_SCAN_COUNT: usize = 4;
const PAGED_REGION_COUNT: usize = 40;
/// Above this rate, only one ID in [`SAMPLED_ID_PERIOD`] is read again, besides those of large documents.
const MAX_FULLY_READ_RATE: u32 = 10_000;
const SAMPLED_ID_PERIOD: u64 = 101;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    Complete,
    Partial { incomplete_sites: Vec<String>, reason: String },
    Busy(String),
    Failed(String),
    Wrong(String),
}

pub struct CheckedQuery {
    pub scheduled: ScheduledQuery,
    pub status: Status,
    /// For a variant target, whether the model has a carrier.
    pub is_present: Option<bool>,
    pub has_read_site: bool,
    /// A message if the acknowledged ID is unknown, or its terminal document changed.
    pub lost_id: Option<String>,
    /// 0 unless every page was checked.
    pub paged_row_count: usize,
    has_next_page: bool,
}

pub struct Verifier<'a> {
    model: &'a Model,
    traffic: Traffic<'a>,
    checker: Box<dyn AnswerChecker + 'a>,
    pool: Arc<ConnectionPool>,
    id_period: u64,
}

impl<'a> Verifier<'a> {
    pub fn new(service: Arc<Service>, model: &'a Model, scenario: &'a Scenario, seed: u64) -> Self {
        Self {
            model,
            traffic: Traffic::new(model, &scenario.streams, seed),
            checker: match &model.consortium {
                Some(consortium) => Box::new(ConsortiumChecker { model, consortium }),
                None => Box::new(Checker::new(model).with_unverified_datasets(scenario.trusts_indexes())),
            },
            pool: ConnectionPool::new(service, CONCURRENT_REQUEST_COUNT).into(),
            id_period: if scenario.rate > MAX_FULLY_READ_RATE { SAMPLED_ID_PERIOD } else { 1 },
        }
    }

    /// Passes each outcome of `readers` to `record_query`, with the result of its checks.
    pub async fn verify_outcomes(
        &self,
        readers: Vec<OutcomeReader>,
        mut record_query: impl FnMut(&Outcome, &CheckedQuery),
    ) -> Result<()> {
        let (mut remaining_scan_count, mut remaining_region_count) = (PAGED_SCAN_COUNT, PAGED_REGION_COUNT);
        let mut all_outcomes = readers.into_iter().flatten();
        loop {
            let outcomes: Vec<_> = all_outcomes.by_ref().take(BATCH_QUERY_COUNT).try_collect()?;
            if outcomes.is_empty() {
                return Ok(());
            }
            for (outcome, mut checked) in outcomes.iter().zip(self.check_batch(&outcomes).await?) {
                let is_scan = checked.scheduled.query.origin == Origin::Scan;
                let remaining_count = if is_scan { &mut remaining_scan_count } else { &mut remaining_region_count };
                if checked.has_next_page && *remaining_count > 0 {
                    *remaining_count -= 1;
                    match self.check_pages(&checked.scheduled, outcome).await {
                        Ok(row_count) => checked.paged_row_count = row_count,
                        Err(error) => checked.status = self.describe_wrong_answer(&checked.scheduled, &error),
                    }
                }
                record_query(outcome, &checked);
            }
        }
    }

    async fn check_batch(&self, outcomes: &[Outcome]) -> Result<Vec<CheckedQuery>> {
        let fetch_again = async |outcome: &Outcome| {
            let is_recorded = matches!(outcome.answer, Answer::Terminal(_));
            let is_skipped = is_recorded && !outcome.arrival.query_index.is_multiple_of(self.id_period);
            let Some(id) = (!is_skipped).then(|| outcome.find_id()).flatten() else { return Ok(None) };
            let (pool, scheduled) = (self.pool.clone(), self.traffic.build_query(outcome.arrival));
            tokio::spawn(async move { fetch_document(&pool, &scheduled, &id).await }).await.map(Some)
        };
        let fetches: Vec<_> =
            stream::iter(outcomes).map(fetch_again).buffered(CONCURRENT_REQUEST_COUNT).try_collect().await?;
        let pairs = outcomes.par_iter().zip(fetches).with_max_len(4);
        Ok(block_in_place(|| pairs.map(|(outcome, fetched)| self.check_outcome(outcome, fetched)).collect()))
    }

    /// `fetched` is the second reading of the document, if there was one.
    fn check_outcome(&self, outcome: &Outcome, fetched: Option<Result<Bytes>>) -> CheckedQuery {
        let scheduled = self.traffic.build_query(outcome.arrival);
        let is_present = match &scheduled.query.target {
            Target::Variant(target) => Some(self.checker.is_present(target)),
            _ => None,
        };
        let (fetched, lost_id) = match fetched.map(|body| match_document(&outcome.answer, body?)).transpose() {
            Ok(body) => (body, None),
            Err(error) => (None, Some(format!("{}: {error:#}", outcome.find_id().unwrap_or_default()))),
        };
        let (mut has_read_site, mut has_next_page) = (true, false);
        let mut check_document = |body: Option<&Bytes>| {
            let document = parse_document(body.context("the document cannot be checked, because its ID is lost")?)?;
            self.checker.check_document(&scheduled.query, &document)?;
            has_read_site = document.has_read_site;
            has_next_page = document.result.is_some_and(|result| result.next_cursor.flatten().is_some());
            Ok(match document.state {
                QueryState::Complete => Status::Complete,
                QueryState::Partial => Status::Partial {
                    incomplete_sites: document.incomplete_sites,
                    reason: document.incomplete_reasons.into_values().next().unwrap_or_default(),
                },
                _ => Status::Failed(document.error.map(|error| error.message).unwrap_or_default()),
            })
        };
        let status = match &outcome.answer {
            Answer::Busy(body) => Ok(Status::Busy(body.clone())),
            Answer::Error(message) => Ok(Status::Failed(message.clone())),
            Answer::Terminal(body) => check_document(Some(body)),
            Answer::TerminalDigest { .. } => check_document(fetched.as_ref()),
        };
        let status = status.unwrap_or_else(|error| self.describe_wrong_answer(&scheduled, &error));
        CheckedQuery { scheduled, status, is_present, has_read_site, lost_id, paged_row_count: 0, has_next_page }
    }

    fn describe_wrong_answer(&self, scheduled: &ScheduledQuery, error: &anyhow::Error) -> Status {
        let request = scheduled.query.build_request(self.model);
        let target = request.variant.or(request.region).or(request.gene).unwrap_or_else(|| "panel".to_owned());
        Status::Wrong(format!("{:?} {target}: {error:#}", request.kind))
    }

    /// Fetches the other pages, each from the next coordinator, and returns the number of rows.
    async fn check_pages(&self, scheduled: &ScheduledQuery, outcome: &Outcome) -> Result<usize> {
        let id = outcome.find_id().context("the query has no ID")?;
        let mut document = parse_document(&fetch_document(&self.pool, scheduled, &id).await?)?;
        let result = document.result.take().context("result is missing")?;
        let (mut rows, mut next_cursor) = (result.records.unwrap_or_default(), result.next_cursor.flatten());
        let mut coordinator_number = scheduled.coordinator_number;
        while let Some(cursor) = next_cursor {
            coordinator_number += 1;
            let cursor = percent_encoding::utf8_percent_encode(&cursor, percent_encoding::NON_ALPHANUMERIC);
            let path = format!("/v1/queries/{id}/records?limit=100000&cursor={cursor}");
            let body = fetch_body(&self.pool, coordinator_number, scheduled.user_index, path).await?;
            let page: RecordPage = serde_json::from_slice(&body).context("invalid page")?;
            rows.extend(page.records);
            next_cursor = page.next_cursor;
        }
        block_in_place(|| self.checker.check_all_rows(&scheduled.query, &document, &rows))?;
        Ok(rows.len())
    }
}

fn parse_document(body: &[u8]) -> Result<QueryDocument> {
    serde_json::from_slice(body).context("invalid document")
}

async fn fetch_body(
    pool: &ConnectionPool,
    coordinator_number: usize,
    user_index: usize,
    path: String,
) -> Result<Bytes> {
    let response = pool.send_request(coordinator_number, &Request::build_get(user_index, path)?).await?;
    ensure!(response.status.is_success(), response.to_error());
    Ok(response.body)
}

/// Reads the query at a coordinator other than the one that got its first attempt.
async fn fetch_document(pool: &ConnectionPool, scheduled: &ScheduledQuery, id: &str) -> Result<Bytes> {
    fetch_body(pool, scheduled.coordinator_number + 1, scheduled.user_index, format!("/v1/queries/{id}?wait=0")).await
}

/// Returns `body`, unless it differs from the terminal document of `answer`.
fn match_document(answer: &Answer, body: Bytes) -> Result<Bytes> {
    let is_equal = match answer {
        Answer::Terminal(first_body) => *first_body == body || parse_document(first_body)? == parse_document(&body)?,
        Answer::TerminalDigest { digest, .. } => *digest == xxh3_128(&body),
        Answer::Busy(_) | Answer::Error(_) => true,
    };
    ensure!(is_equal, "the terminal document changed");
    Ok(body)
}
