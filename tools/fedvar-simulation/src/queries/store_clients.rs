//! Clients of the result store, which send one key to several coordinators at once and read each answer back.

use std::cell::Cell;

use anyhow::{Context, Result, ensure};
use fedvar_ledger::QueryId;
use futures::future::try_join_all;
use rand::{random_bool, random_range};
use serde_json::Value;
use tokio::time::Instant;

use super::clients::{Clients, Expiry};
use super::service::Call;
use super::sleep_up_to;
use super::store_service::{StoreCall, StoredAnswer};

const CLIENT_COUNT: usize = 6;
/// The listing has more entries, because an attempt without a response can add a query.
const MIN_LISTED_COUNT: usize = 8;

struct AcknowledgedAnswer {
    owner: String,
    /// Set if it has an idempotency key.
    submission: Option<Call>,
    start_time: Instant,
    answer: StoredAnswer,
    is_released: bool,
}

impl Clients {
    pub async fn run_store_clients(&self) -> Result<()> {
        self.change_catalog().await?;
        self.history.lock().is_set_up = true;
        let change_catalogs = async {
            while !self.is_healed() {
                sleep_up_to(1_500).await;
                self.change_catalog().await?;
            }
            Ok(())
        };
        let researchers = try_join_all((0..CLIENT_COUNT).map(|index| self.run_store_client(format!("user{index}"))));
        let (answers, mut ids, (), ()) =
            tokio::try_join!(researchers, self.record_starts(), change_catalogs, self.run_operator())?;
        let verify_answers = async |answers: &Vec<AcknowledgedAnswer>| {
            let checks = answers.iter().map(async |answer| {
                self.allow_expiry(answer.start_time, self.verify_id(answer).await)?;
                self.allow_expiry(answer.start_time, self.verify_key(answer).await)
            });
            try_join_all(checks).await
        };
        try_join_all(answers.iter().map(verify_answers)).await?;
        ids.extend(answers.iter().flatten().map(|acknowledged| acknowledged.answer.id));
        self.verify_audit_log(&Vec::from_iter(ids.iter().map(QueryId::to_string))).await
    }

    async fn change_catalog(&self) -> Result<()> {
        let version = self.repeat_call(None, &Call::AddTemporarySite { site_index: 0 }).await?;
        self.history.lock().catalog_version = version;
        self.record_event("registrations", version);
        // A coordinator is most likely to lack the change right after its acknowledgement.
        self.submit_store_query("steward").await.map(drop)
    }

    async fn record_starts(&self) -> Result<Vec<QueryId>> {
        let mut ids = Vec::new();
        while !self.is_healed() {
            sleep_up_to(400).await;
            let id: QueryId = self.repeat_call(None, &Call::Store(StoreCall::RecordStart)).await?;
            self.record_event("audit records", id);
            ids.push(id);
            if random_bool(0.1) {
                self.verify_audit_log(&[id.to_string()]).await?;
            }
        }
        Ok(ids)
    }

    async fn submit_store_query(&self, owner: &str) -> Result<AcknowledgedAnswer> {
        let (start_time, min_version) = (Instant::now(), self.history.lock().catalog_version);
        let idempotency_key = random_bool(0.8).then(|| rand::random::<u64>().to_string());
        let copy_counts = if self.contests_keys { [2, 2, 3, 4] } else { [1, 1, 2, 3] };
        let copy_count = if idempotency_key.is_some() { copy_counts[random_range(0..4)] } else { 1 };
        let create_call = || {
            let (owner, idempotency_key) = (owner.into(), idempotency_key.clone());
            Call::Store(StoreCall::Submit { owner, idempotency_key, is_running: random_bool(0.1) })
        };
        let is_contested = Cell::new(copy_count > 1);
        let submit_copy = async |index: u64| {
            sleep_up_to(1 + if self.contests_keys { 4 } else { 20 } * index).await;
            let call = create_call();
            loop {
                let coordinator_index = random_range(0..self.coordinator_addresses.len());
                let address = &self.coordinator_addresses[coordinator_index];
                if let Some(answer) = self.attempt_call::<StoredAnswer>(Some(address), &call).await? {
                    if is_contested.take() {
                        self.history.lock().key_winner_index = Some(coordinator_index);
                    }
                    return Ok::<_, anyhow::Error>(answer);
                }
            }
        };
        let answers = try_join_all((0..copy_count).map(submit_copy)).await?;
        let answer = answers[0].clone();
        let is_unique = answers.iter().all(|other| *other == answer);
        self.allow_expiry(start_time, check_key(is_unique, &answers))?;
        let is_current = answer.outcome.is_none_or(|(version, _)| version >= min_version);
        ensure!(is_current, "{answer:?} missed the registration of catalog version {min_version}");
        self.record_event("acknowledged queries", answer.id);
        let submission = idempotency_key.is_some().then(create_call);
        Ok(AcknowledgedAnswer { owner: owner.into(), submission, start_time, answer, is_released: false })
    }

    async fn run_store_client(&self, owner: String) -> Result<Vec<AcknowledgedAnswer>> {
        let mut answers = Vec::new();
        while !self.is_healed() {
            sleep_up_to(200).await;
            let mut acknowledged = self.submit_store_query(&owner).await?;
            let result = match random_range(0..12) {
                0 => self.verify_id(&acknowledged).await,
                1 => self.verify_key(&acknowledged).await,
                2 => self.verify_listing(&acknowledged).await,
                3 if acknowledged.answer.outcome.is_some() => self.release_answer(&mut acknowledged).await,
                _ => Ok(()),
            };
            self.allow_expiry(acknowledged.start_time, result)?;
            answers.push(acknowledged);
        }
        Ok(answers)
    }

    async fn release_answer(&self, acknowledged: &mut AcknowledgedAnswer) -> Result<()> {
        self.repeat_unless_removed(None, &Call::Store(StoreCall::Release(acknowledged.answer.id))).await?;
        acknowledged.is_released = true;
        self.record_event("released queries", acknowledged.answer.id);
        self.verify_id(acknowledged).await
    }

    /// Returns the answer to `call`, which must be status 410 if the query is released.
    async fn read_answer(&self, acknowledged: &AcknowledgedAnswer, call: &Call) -> Result<StoredAnswer> {
        if !acknowledged.is_released {
            return self.repeat_call(None, call).await;
        }
        let response: Option<Value> = self.repeat_unless_removed(None, call).await?;
        let Some(answer) = response.map(serde_json::from_value::<StoredAnswer>).transpose()? else {
            return Ok(acknowledged.answer.clone());
        };
        ensure!(answer.id != acknowledged.answer.id, "query {} is readable after its release", answer.id);
        Ok(answer)
    }

    async fn verify_id(&self, acknowledged: &AcknowledgedAnswer) -> Result<()> {
        let expected = &acknowledged.answer;
        let call = Call::Store(StoreCall::Get(expected.id));
        let answer = self.read_answer(acknowledged, &call).await.with_context(|| format!("query {}", expected.id))?;
        ensure!(answer == *expected, "{expected:?} changed to {answer:?}");
        Ok(())
    }

    async fn verify_key(&self, acknowledged: &AcknowledgedAnswer) -> Result<()> {
        let Some(submission) = &acknowledged.submission else { return Ok(()) };
        let answers = [acknowledged.answer.clone(), self.read_answer(acknowledged, submission).await?];
        check_key(answers[0] == answers[1], &answers)
    }

    async fn verify_listing(&self, acknowledged: &AcknowledgedAnswer) -> Result<()> {
        let (id, owner) = (acknowledged.answer.id, acknowledged.owner.clone());
        let ids: Vec<QueryId> = self.repeat_call(None, &Call::Store(StoreCall::List { owner })).await?;
        let is_on_later_page = ids.len() >= MIN_LISTED_COUNT && ids.iter().all(|other| *other > id);
        ensure!(ids.contains(&id) || is_on_later_page, Expiry(format!("the listing {ids:?} lacks {id}")));
        Ok(())
    }
}

/// A key is free again once its query has expired.
fn check_key(is_unique: bool, answers: &[StoredAnswer]) -> Result<()> {
    ensure!(is_unique, Expiry(format!("one idempotency key gave {answers:?}")));
    Ok(())
}
