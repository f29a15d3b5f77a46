//! Researchers, a steward and an operator, who retry at random coordinators and check what they get.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use fedvar_api::query::{QueryDocument, QueryState, RecordPage};
use fedvar_ledger::MemberRole;
use fedvar_rpc::{Lane, Transport};
use futures::future::{try_join, try_join_all};
use rand::seq::IndexedRandom;
use rand::{random_bool, random_range};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

use super::checks::Question;
use super::model::SITE_COUNT;
use super::service::{Call, Refusal};
use super::{SharedHistory, sleep_up_to};

const RESEARCHER_COUNT: usize = 6;
const CALL_TIMEOUT: Duration = Duration::from_secs(4);
const MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub struct Clients {
    pub transport: Transport,
    pub coordinator_addresses: Vec<String>,
    pub worker_addresses: Vec<String>,
    pub retention: Duration,
    pub has_removals: bool,
    /// Each key goes to several coordinators at once. The membership stays, so that any minority can lose its disks.
    pub contests_keys: bool,
    pub history: SharedHistory,
}

/// The ledger clock advances in steps of a second.
const EXPIRY_TOLERANCE: Duration = Duration::from_secs(2);

/// An answer that is right only after the query's retention period.
#[derive(Debug, thiserror::Error)]
#[error("the query is gone too early: {0}")]
pub(super) struct Expiry(pub String);

pub(super) struct AcknowledgedQuery {
    question: Question,
    submission: Call,
    start_time: Instant,
    /// The last document, or the first terminal one.
    pub document: QueryDocument,
}

impl Clients {
    pub(super) fn is_healed(&self) -> bool {
        self.history.lock().is_healed
    }

    pub(super) fn record_event(&self, name: &str, detail: impl std::fmt::Debug) {
        self.history.lock().report.record_event(name, detail);
    }

    /// Returns `None` if the call can be repeated. An unknown ID is an error.
    pub(super) async fn attempt_call<T: DeserializeOwned>(
        &self,
        address: Option<&String>,
        call: &Call,
    ) -> Result<Option<T>> {
        let address =
            address.or_else(|| self.coordinator_addresses.choose(&mut rand::rng())).context("no coordinator")?;
        let is_membership = matches!(call, Call::SetMember { .. });
        let limit = if is_membership { MEMBERSHIP_TIMEOUT } else { CALL_TIMEOUT };
        match timeout(limit, self.transport.get_channel(address, Lane::Interactive).call(call)).await {
            Ok(Ok(Ok(text))) => return Ok(Some(serde_json::from_str(&text)?)),
            Ok(Ok(Err(Refusal { status: 429 | 500 | 503, message }))) => self.record_event("refused calls", message),
            Ok(Ok(Err(Refusal { message, .. }))) if is_membership => self.record_event("refused calls", message),
            Ok(Ok(Err(Refusal { status: 410, message }))) => bail!(Expiry(message)),
            Ok(Ok(Err(refusal))) => bail!("{address} answered {call:?} with {refusal:?}"),
            _ => self.record_event("unanswered calls", address),
        }
        sleep(RETRY_INTERVAL).await;
        Ok(None)
    }

    pub(super) async fn repeat_call<T: DeserializeOwned>(&self, address: Option<&String>, call: &Call) -> Result<T> {
        loop {
            if let Some(response) = self.attempt_call(address, call).await? {
                return Ok(response);
            }
        }
    }

    pub(super) fn allow_expiry(&self, start_time: Instant, result: Result<()>) -> Result<()> {
        if result.as_ref().is_err_and(|error| error.is::<Expiry>())
            && start_time.elapsed() + EXPIRY_TOLERANCE >= self.retention
        {
            self.record_event("expired queries", ());
            return Ok(());
        }
        result
    }

    pub async fn run(&self) -> Result<()> {
        self.repeat_call::<Value>(None, &Call::SetUp { worker_addresses: self.worker_addresses.clone() }).await?;
        for site_index in 0..SITE_COUNT {
            self.repeat_call::<Value>(None, &Call::Register { site_index, generation: 0 }).await?;
        }
        self.history.lock().is_set_up = true;
        let researchers = try_join_all((0..RESEARCHER_COUNT).map(|_| self.run_researcher()));
        let regular_clients = async { tokio::try_join!(researchers, self.run_steward(), self.run_operator()) };
        let ((mut queries, (), ()), (cancelled_queries, mut ids)) =
            try_join(regular_clients, self.run_removals()).await?;
        queries.push(cancelled_queries);
        try_join_all(ids.iter().map(|id| self.verify_removal_everywhere(id))).await?;
        ids.extend(queries.iter().flatten().map(|query| query.document.id.clone()));
        let verify_query =
            async |query: AcknowledgedQuery| self.allow_expiry(query.start_time, self.verify_everywhere(query).await);
        try_join_all(queries.into_iter().flatten().map(verify_query)).await?;
        self.verify_audit_log(&ids).await?;
        // A service that refuses everything would pass every other check.
        for _ in 0..10 {
            if self.submit_query(CALL_TIMEOUT / 2).await?.document.state == QueryState::Complete {
                return Ok(());
            }
        }
        bail!("no query completed after the faults ended")
    }

    pub(super) async fn verify_audit_log(&self, ids: &[String]) -> Result<()> {
        let (audited_ids, gap_count): (BTreeSet<String>, usize) = self.repeat_call(None, &Call::ReadAuditLog).await?;
        let missing_id = ids.iter().find(|id| !audited_ids.contains(*id));
        ensure!(missing_id.is_none() && gap_count == 0, "the audit log has {gap_count} gaps, and lacks {missing_id:?}");
        Ok(())
    }

    async fn run_steward(&self) -> Result<()> {
        while !self.is_healed() {
            sleep_up_to(2_000).await;
            let site_index = random_range(0..SITE_COUNT);
            let generation = self.history.lock().generations[site_index] + 1;
            self.repeat_call::<Value>(None, &Call::Register { site_index, generation }).await?;
            self.history.lock().generations[site_index] = generation;
            self.record_event("registrations", (site_index, generation));
        }
        Ok(())
    }

    /// In some runs, removes or demotes one coordinator at a time, and makes it a voter again.
    pub(super) async fn run_operator(&self) -> Result<()> {
        let is_active = !self.contests_keys && random_bool(0.4);
        while is_active && !self.is_healed() {
            sleep_up_to(8_000).await;
            let address = self.coordinator_addresses.choose(&mut rand::rng()).context("no coordinator")?.clone();
            let call =
                Call::SetMember { address: address.clone(), role: random_bool(0.3).then_some(MemberRole::NonVoter) };
            if self.attempt_call::<Value>(None, &call).await?.is_none() {
                // The change may still be in progress, and could then follow the next one.
                while !self.is_healed() {
                    sleep(RETRY_INTERVAL).await;
                }
                sleep(MEMBERSHIP_TIMEOUT).await;
            }
            sleep_up_to(3_000).await;
            self.repeat_call::<Value>(None, &Call::SetMember { address, role: Some(MemberRole::Voter) }).await?;
            self.record_event("membership changes", call);
        }
        Ok(())
    }

    pub(super) async fn submit_query(&self, wait: Duration) -> Result<AcknowledgedQuery> {
        let question = Question::draw(self.history.lock().generations);
        self.submit_question(question, wait).await
    }

    pub(super) async fn submit_question(&self, question: Question, wait: Duration) -> Result<AcknowledgedQuery> {
        let idempotency_key = rand::random::<u64>().to_string();
        let submission = Call::Submit { request_json: question.to_json(), idempotency_key, wait };
        let start_time = Instant::now();
        let document: QueryDocument = self.repeat_call(None, &submission).await?;
        self.record_event("acknowledged queries", (&document.id, document.state));
        let query = AcknowledgedQuery { question, submission, start_time, document };
        query.check_document()?;
        Ok(query)
    }

    async fn run_researcher(&self) -> Result<Vec<AcknowledgedQuery>> {
        let mut queries = Vec::new();
        while !self.is_healed() {
            sleep_up_to(600).await;
            queries.push(self.submit_query(Duration::from_millis([0, 50, 1_000][random_range(0..3)])).await?);
            let query_index = if random_bool(0.5) { queries.len() - 1 } else { random_range(0..queries.len()) };
            let query = &mut queries[query_index];
            let call = match random_range(0..10) {
                0 => Call::Cancel { id: query.document.id.clone() },
                1..3 => query.submission.clone(),
                _ => Call::Get { id: query.document.id.clone(), wait: Duration::from_millis(random_range(0..200)) },
            };
            let result = self.attempt_call(None, &call).await;
            let result =
                result.and_then(|document| document.map_or(Ok(()), |document| query.update_document(document)));
            self.allow_expiry(query.start_time, result)?;
        }
        Ok(queries)
    }

    /// Reads the terminal document and all rows of `query` from every coordinator.
    async fn verify_everywhere(&self, mut query: AcknowledgedQuery) -> Result<()> {
        let id = query.document.id.clone();
        for address in &self.coordinator_addresses {
            let call = Call::Get { id: id.clone(), wait: CALL_TIMEOUT / 2 };
            query.update_document(self.repeat_call(Some(address), &call).await?)?;
            while query.document.state == QueryState::Running {
                query.update_document(self.repeat_call(Some(address), &call).await?)?;
            }
            let Some(result) = query.document.result.clone() else { continue };
            let Some(mut rows) = result.records else { continue };
            let mut next_cursor = result.next_cursor.flatten();
            while let Some(cursor) = next_cursor {
                let page: RecordPage =
                    self.repeat_call(Some(address), &Call::GetRecords { id: id.clone(), cursor }).await?;
                rows.extend(page.records);
                next_cursor = page.next_cursor;
            }
            query.question.check_rows(&query.document, &rows).with_context(|| format!("query {id} at {address}"))?;
            self.history.lock().report.add_count("verified rows", rows.len() as u64);
        }
        self.record_event(&format!("{:?} queries", query.document.state).to_lowercase(), id);
        Ok(())
    }
}

impl AcknowledgedQuery {
    fn check_document(&self) -> Result<()> {
        if self.document.state == QueryState::Running {
            return Ok(());
        }
        self.question
            .check_document(&self.document)
            .with_context(|| format!("{:?} got {:?}", self.question, self.document))
    }

    fn update_document(&mut self, document: QueryDocument) -> Result<()> {
        ensure!(
            document.id == self.document.id,
            Expiry(format!("the ID {} changed to {}", self.document.id, document.id))
        );
        let is_allowed = self.document.state == QueryState::Running || document == self.document;
        ensure!(is_allowed, "the terminal document {:?} changed to {document:?}", self.document);
        self.document = document;
        self.check_document()
    }
}
