//! Checks the recorded responses after the timed window.

use anyhow::{Context, Result, ensure};
use fedvar_api::query::{QueryDocument, QueryState, RecordPage};
use futures::{StreamExt, stream};
use itertools::Itertools;
use rayon::prelude::*;
use reqwest::StatusCode;

use super::check::Checker;
use super::driver::{Outcome, Response, Service, describe_status};
use super::scenario::ScheduledQuery;
use super::workload::{Origin, Target};
use crate::model::Model;

const CONCURRENT_REQUEST_COUNT: usize = 64;
/// The numbers of scans and of interactive queries whose every page is checked.
const PAGED_SCAN_COUNT: usize = 4;
const PAGED_REGION_COUNT: usize = 40;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    Complete,
    Partial { incomplete_sites: Vec<String>, reason: String },
    Busy,
    Failed(String),
    Wrong(String),
}

pub struct Verdict {
    pub status: Status,
    /// For a variant target, whether the oracle has a carrier.
    pub is_present: Option<bool>,
    pub has_read_site: bool,
    id: Option<String>,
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
    service: &Service,
    model: &Model,
    schedule: &[ScheduledQuery],
    outcomes: &[Outcome],
) -> Verification {
    let checker = Checker::new(model);
    let mut verdicts: Vec<Verdict> = tokio::task::block_in_place(|| {
        let pairs = schedule.par_iter().zip(outcomes).with_max_len(16);
        pairs.map(|(scheduled, outcome)| check_outcome(&checker, model, scheduled, outcome)).collect()
    });

    let acknowledged = verdicts.iter().enumerate().filter_map(|(index, verdict)| Some((index, verdict.id.as_ref()?)));
    let lost_ids = stream::iter(acknowledged)
        .map(async |(index, id)| {
            let result = check_id(service, index, schedule[index].user_index, id, &outcomes[index]).await;
            result.err().map(|error| format!("{id}: {error:#}"))
        })
        .buffer_unordered(CONCURRENT_REQUEST_COUNT)
        .filter_map(async |message| message)
        .collect()
        .await;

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
    let target = request.variant.or(request.region).unwrap_or_else(|| "panel".to_owned());
    Status::Wrong(format!("{:?} {target}: {error:#}", request.kind))
}

fn parse_document(outcome: &Outcome) -> Result<QueryDocument> {
    let Response::Terminal(body) = &outcome.response else { anyhow::bail!("the query has no terminal document") };
    serde_json::from_slice(body).context("invalid document")
}

fn check_outcome(checker: &Checker, model: &Model, scheduled: &ScheduledQuery, outcome: &Outcome) -> Verdict {
    let is_present = match &scheduled.query.target {
        Target::Variant(target) => Some(checker.is_present(target)),
        _ => None,
    };
    let id = outcome.running_id.clone();
    let mut verdict = Verdict { status: Status::Busy, is_present, has_read_site: true, id, has_next_page: false };
    let mut check_terminal_document = || {
        let document = parse_document(outcome)?;
        let id = verdict.id.get_or_insert_with(|| document.id.clone());
        ensure!(*id == document.id, "id is {}, expected {id}", document.id);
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
        Response::Busy => Status::Busy,
        Response::Error(message) => Status::Failed(message.clone()),
        Response::Terminal(_) => {
            check_terminal_document().unwrap_or_else(|error| describe_wrong_answer(model, scheduled, &error))
        }
    };
    verdict
}

/// Reads the query at a coordinator other than the one that accepted it.
async fn check_id(service: &Service, query_index: usize, user_index: usize, id: &str, outcome: &Outcome) -> Result<()> {
    let (status, body) = service.send_get(query_index + 1, user_index, &format!("/v1/queries/{id}?wait=0")).await?;
    ensure!(status.is_success(), describe_status(status, &body));
    if let Response::Terminal(first_body) = &outcome.response
        && *first_body != body
    {
        ensure!(parse_document(outcome)? == serde_json::from_slice(&body)?, "the terminal document changed");
    }
    Ok(())
}

/// Fetches the other pages, each from the next coordinator, and returns the number of rows.
async fn check_pages(
    service: &Service,
    checker: &Checker<'_>,
    query_index: usize,
    scheduled: &ScheduledQuery,
    outcome: &Outcome,
) -> Result<usize> {
    let mut document = parse_document(outcome)?;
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
    tokio::task::block_in_place(|| checker.check_all_rows(&scheduled.query, &document, &rows))?;
    Ok(rows.len())
}
