//! Checks the recorded responses after the timed window.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use fedvar_api::query::{QueryDocument, QueryState, RecordPage};
use futures::{StreamExt, stream};
use itertools::Itertools;
use rayon::prelude::*;
use reqwest::StatusCode;
use tokio::task::{JoinError, block_in_place};

use super::check::Checker;
use super::driver::{Outcome, Response, Service, describe_status};
use super::scenario::ScheduledQuery;
use super::workload::{Origin, Target};
use crate::model::Model;

const CONCURRENT_REQUEST_COUNT: usize = 256;
/// The documents that are in memory at one time.
const BATCH_QUERY_COUNT: usize = 8192;
/// The numbers of scans and of interactive queries whose every page is checked.
const PAGED_SCAN_COUNT: usize = 4;
const PAGED_REGION_COUNT: usize = 40;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    Complete,
    Partial { incomplete_sites: Vec<String>, reason: String },
    Busy(String),
    Failed(String),
    Wrong(String),
}

pub struct Verdict {
    pub status: Status,
    /// For a variant target, whether the oracle has a carrier.
    pub is_present: Option<bool>,
    pub has_read_site: bool,
    has_next_page: bool,
}

pub struct Verification {
    /// One for each query of the schedule.
    pub verdicts: Vec<Verdict>,
    /// One message for each acknowledged ID that is unknown or whose terminal document changed.
    pub lost_ids: Vec<String>,
    pub paged_row_count: usize,
}

pub async fn verify_outcomes(
    service: &Arc<Service>,
    model: &Model,
    schedule: &[ScheduledQuery],
    outcomes: &[Outcome],
    trusts_indexes: bool,
) -> Verification {
    let checker = Checker::new(model).with_unverified_datasets(trusts_indexes);
    let (mut verdicts, mut lost_ids) = (Vec::<Verdict>::new(), Vec::new());
    for start_index in (0..schedule.len()).step_by(BATCH_QUERY_COUNT) {
        let indexes = start_index..schedule.len().min(start_index + BATCH_QUERY_COUNT);
        let fetch = |index: usize| {
            let (service, user_index, id) = (service.clone(), schedule[index].user_index, find_id(&outcomes[index]));
            tokio::spawn(async move { Some(fetch_document(&service, index, user_index, &id?).await) })
        };
        let fetches: Vec<_> =
            stream::iter(indexes.clone()).map(fetch).buffered(CONCURRENT_REQUEST_COUNT).collect().await;
        let check_query = |(index, fetched): (usize, Result<_, JoinError>)| {
            let body = match_document(&outcomes[index], fetched.unwrap_or_else(|error| Some(Err(error.into()))));
            let verdict = check_outcome(&checker, model, &schedule[index], &outcomes[index], body.as_deref().ok());
            (verdict, body.err().map(|error| format!("{}: {error:#}", find_id(&outcomes[index]).unwrap_or_default())))
        };
        let results: Vec<_> =
            block_in_place(|| indexes.into_par_iter().zip(fetches).with_max_len(4).map(check_query).collect());
        for (verdict, lost_id) in results {
            verdicts.push(verdict);
            lost_ids.extend(lost_id);
        }
    }

    let (scan_indexes, region_indexes): (Vec<usize>, Vec<usize>) = verdicts
        .iter()
        .positions(|verdict| verdict.has_next_page)
        .partition(|&index| schedule[index].query.origin == Origin::Scan);
    let mut paged_row_count = 0;
    for index in select_evenly(scan_indexes, PAGED_SCAN_COUNT).chain(select_evenly(region_indexes, PAGED_REGION_COUNT))
    {
        match check_pages(service, &checker, index, &schedule[index], &outcomes[index]).await {
            Ok(row_count) => paged_row_count += row_count,
            Err(error) => verdicts[index].status = describe_wrong_answer(model, &schedule[index], &error),
        }
    }
    Verification { verdicts, lost_ids, paged_row_count }
}

fn select_evenly(indexes: Vec<usize>, max_count: usize) -> impl Iterator<Item = usize> {
    let step = indexes.len().div_ceil(max_count).max(1);
    indexes.into_iter().step_by(step)
}

fn describe_wrong_answer(model: &Model, scheduled: &ScheduledQuery, error: &anyhow::Error) -> Status {
    let request = scheduled.query.build_request(model);
    let target = request.variant.or(request.region).or(request.gene).unwrap_or_else(|| "panel".to_owned());
    Status::Wrong(format!("{:?} {target}: {error:#}", request.kind))
}

fn parse_document(body: &[u8]) -> Result<QueryDocument> {
    serde_json::from_slice(body).context("invalid document")
}

/// Returns the first ID that was acknowledged for the query.
fn find_id(outcome: &Outcome) -> Option<String> {
    outcome.running_id.clone().or_else(|| match &outcome.response {
        Response::Terminal(body) => parse_document(body).ok().map(|document| document.id),
        Response::TerminalDigest { id, .. } => Some(id.clone()),
        Response::Busy(_) | Response::Error(_) => None,
    })
}

/// `body` is the terminal document of `outcome`, if it is known.
fn check_outcome(
    checker: &Checker,
    model: &Model,
    scheduled: &ScheduledQuery,
    outcome: &Outcome,
    body: Option<&[u8]>,
) -> Verdict {
    let is_present = match &scheduled.query.target {
        Target::Variant(target) => Some(checker.is_present(target)),
        _ => None,
    };
    let mut verdict = Verdict { status: Status::Complete, is_present, has_read_site: true, has_next_page: false };
    let mut check_terminal_document = || {
        let document = parse_document(body.context("the document cannot be checked, because its ID is lost")?)?;
        checker.check_document(&scheduled.query, &document)?;
        verdict.has_read_site = document.has_read_site;
        verdict.has_next_page = document.result.is_some_and(|result| result.next_cursor.flatten().is_some());
        Ok(match document.state {
            QueryState::Complete => Status::Complete,
            QueryState::Partial => Status::Partial {
                incomplete_sites: document.incomplete_sites,
                reason: document.sites.into_iter().find_map(|site| site.reason).unwrap_or_default(),
            },
            _ => Status::Failed(document.error.map(|error| error.message).unwrap_or_default()),
        })
    };
    verdict.status = match &outcome.response {
        Response::Busy(body) => Status::Busy(body.clone()),
        Response::Error(message) => Status::Failed(message.clone()),
        Response::Terminal(_) | Response::TerminalDigest { .. } => {
            check_terminal_document().unwrap_or_else(|error| describe_wrong_answer(model, scheduled, &error))
        }
    };
    verdict
}

/// Reads the query at a coordinator other than the one that accepted it.
async fn fetch_document(service: &Service, query_index: usize, user_index: usize, id: &str) -> Result<Bytes> {
    let (status, body) = service.send_get(query_index + 1, user_index, &format!("/v1/queries/{id}?wait=0")).await?;
    ensure!(status.is_success(), describe_status(status, &body));
    Ok(body)
}

/// Returns the `fetched` document, unless it differs from the terminal one that the driver received.
fn match_document(outcome: &Outcome, fetched: Option<Result<Bytes>>) -> Result<Bytes> {
    let body = fetched.transpose()?.unwrap_or_default();
    let is_equal = match &outcome.response {
        Response::Terminal(first_body) => *first_body == body || parse_document(first_body)? == parse_document(&body)?,
        Response::TerminalDigest { digest, .. } => *digest == blake3::hash(&body),
        Response::Busy(_) | Response::Error(_) => true,
    };
    ensure!(is_equal, "the terminal document changed");
    Ok(body)
}

/// Fetches the other pages, each from the next coordinator, and returns the number of rows.
async fn check_pages(
    service: &Service,
    checker: &Checker<'_>,
    query_index: usize,
    scheduled: &ScheduledQuery,
    outcome: &Outcome,
) -> Result<usize> {
    let id = find_id(outcome).context("the query has no ID")?;
    let mut document = parse_document(&fetch_document(service, query_index, scheduled.user_index, &id).await?)?;
    let result = document.result.take().context("result is missing")?;
    let (mut rows, mut next_cursor) = (result.records.unwrap_or_default(), result.next_cursor.flatten());
    let mut coordinator_index = query_index;
    while let Some(cursor) = next_cursor {
        coordinator_index += 1;
        let cursor = percent_encoding::utf8_percent_encode(&cursor, percent_encoding::NON_ALPHANUMERIC);
        let path = format!("/v1/queries/{}/records?limit=100000&cursor={cursor}", document.id);
        let (status, body) = service.send_get(coordinator_index, scheduled.user_index, &path).await?;
        ensure!(status == StatusCode::OK, describe_status(status, &body));
        let page: RecordPage = serde_json::from_slice(&body).context("invalid page")?;
        rows.extend(page.records);
        next_cursor = page.next_cursor;
    }
    block_in_place(|| checker.check_all_rows(&scheduled.query, &document, &rows))?;
    Ok(rows.len())
}
