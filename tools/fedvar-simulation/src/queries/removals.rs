//! Clients that release, erase and cancel their own queries, which share segments with those of the researchers.

use std::time::Duration;

use anyhow::{Result, bail};
use fedvar_api::query::{QueryDocument, QueryKind, QueryState};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::checks::Question;
use super::clients::{AcknowledgedQuery, Clients, Expiry};
use super::model::{CONTIG_LENGTH, SITE_COUNT, TEMPORARY_ASSEMBLY, get_site_id};
use super::service::Call;
use super::sleep_up_to;

const WAIT: Duration = Duration::from_secs(1);

impl Clients {
    /// Returns the cancelled queries, and the IDs of the released and the erased ones.
    pub(super) async fn run_removals(&self) -> Result<(Vec<AcknowledgedQuery>, Vec<String>)> {
        if !self.has_removals {
            return Ok(Default::default());
        }
        let (cancelled_queries, released_ids, erased_ids) = tokio::try_join!(
            self.repeat_until_healed(2_000, async |_| self.cancel_large_query().await),
            self.repeat_until_healed(600, async |_| self.release_query().await),
            self.repeat_until_healed(3_000, async |index| self.erase_query(SITE_COUNT + index).await),
        )?;
        Ok((cancelled_queries, [released_ids, erased_ids].concat()))
    }

    /// Returns the output of each `operation` whose query has not expired meanwhile.
    async fn repeat_until_healed<T>(
        &self,
        max_delay_ms: u64,
        operation: impl AsyncFn(usize) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut outputs = Vec::new();
        for index in (0..).take_while(|_| !self.is_healed()) {
            sleep_up_to(max_delay_ms).await;
            let start_time = Instant::now();
            self.allow_expiry(start_time, operation(index).await.map(|output| outputs.push(output)))?;
        }
        Ok(outputs)
    }

    async fn cancel_large_query(&self) -> Result<AcknowledgedQuery> {
        let min_generations = self.history.lock().generations;
        let question = Question { kind: QueryKind::Records, start: 1, end: CONTIG_LENGTH, min_generations };
        let query = self.submit_question(question, Duration::ZERO).await?;
        sleep_up_to(1_500).await;
        let document: QueryDocument = self.repeat_call(None, &Call::Cancel { id: query.document.id.clone() }).await?;
        if document.error.is_some_and(|error| error.code == "cancelled") {
            self.record_event("cancelled large queries", document.id);
        }
        Ok(query)
    }

    async fn release_query(&self) -> Result<String> {
        let id = self.wait_for_end(self.submit_query(WAIT).await?.document).await?;
        // An attempt without a response may have released the query.
        self.repeat_unless_removed(None, &Call::Release { id: id.clone() }).await?;
        self.verify_removal(None, &id).await?;
        self.record_event("released queries", &id);
        Ok(id)
    }

    async fn erase_query(&self, site_index: usize) -> Result<String> {
        self.repeat_call::<Value>(None, &Call::AddTemporarySite { site_index }).await?;
        let sites = [get_site_id(site_index)];
        let request =
            json!({"kind": "count", "assembly": TEMPORARY_ASSEMBLY, "region": "1", "sites": sites, "timeout_s": 1});
        let submission =
            Call::Submit { request_json: request.to_string(), idempotency_key: get_site_id(site_index), wait: WAIT };
        let id = self.wait_for_end(self.repeat_call(None, &submission).await?).await?;
        self.repeat_call::<Value>(None, &Call::EraseSite { site_index }).await?;
        self.verify_removal(None, &id).await?;
        self.record_event("erased queries", &id);
        Ok(id)
    }

    /// Returns the ID of `document` once its query has ended.
    async fn wait_for_end(&self, mut document: QueryDocument) -> Result<String> {
        while document.state == QueryState::Running {
            document = self.repeat_call(None, &Call::Get { id: document.id, wait: WAIT }).await?;
        }
        Ok(document.id)
    }

    /// Returns `None` for status 410.
    pub(super) async fn repeat_unless_removed(&self, address: Option<&String>, call: &Call) -> Result<Option<Value>> {
        match self.repeat_call(address, call).await {
            Err(error) if error.is::<Expiry>() => Ok(None),
            result => result.map(Some),
        }
    }

    async fn verify_removal(&self, address: Option<&String>, id: &str) -> Result<()> {
        match self.repeat_unless_removed(address, &Call::Get { id: id.into(), wait: Duration::ZERO }).await? {
            Some(document) => bail!("query {id} is readable after its release or erasure: {document}"),
            None => Ok(()),
        }
    }

    pub(super) async fn verify_removal_everywhere(&self, id: &str) -> Result<()> {
        for address in &self.coordinator_addresses {
            self.verify_removal(Some(address), id).await?;
        }
        Ok(())
    }
}
