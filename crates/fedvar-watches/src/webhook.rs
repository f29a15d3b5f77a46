//! Delivers the ID and the owner of each event to the operator's URL, at least once.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use fedvar_ledger::{LedgerResult, Record, RecordSnapshot, RecordTransaction};
use futures::future::join_all;
use reqwest::Client;
use reqwest::redirect::Policy;
use tokio::time::sleep;
use url::Url;

use crate::Watches;
use crate::format::{Key, Kind, Notification};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_REQUEST_COUNT: usize = 32;

impl Watches {
    pub(crate) async fn deliver_events(&self) {
        let Some(url) = &self.webhook_url else { return };
        let client = Client::builder().http1_only().redirect(Policy::none()).timeout(REQUEST_TIMEOUT).build();
        let client = client.expect("the client has no option that can fail");
        // It passes over failed deliveries, so that a notification that is always refused delays no other one.
        let mut previous_key = None;
        loop {
            match self.deliver_page(&client, url, &mut previous_key).await {
                Ok(true) if previous_key.is_some() => {}
                Ok(true) => sleep(CHECK_INTERVAL).await,
                Ok(false) | Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Advances `previous_key`, or clears it at the end of the outbox. Returns false if a delivery failed.
    async fn deliver_page(&self, client: &Client, url: &Url, previous_key: &mut Option<Bytes>) -> LedgerResult<bool> {
        let start = previous_key.take();
        let read = move |records: &RecordSnapshot| {
            let outbox = records.scan_records(Key::new(Kind::Outbox).build(), start);
            outbox.take(MAX_CONCURRENT_REQUEST_COUNT).collect::<io::Result<Vec<Record<Notification>>>>()
        };
        let page = self.ledger.read_records(read).await?;
        *previous_key = page.get(MAX_CONCURRENT_REQUEST_COUNT - 1).map(|record| record.key.clone());
        let responses = join_all(page.iter().map(|record| client.post(url.clone()).json(&record.value).send())).await;
        let (mut transaction, mut last_cause) = (RecordTransaction::default(), None);
        for (record, response) in page.into_iter().zip(responses) {
            match response {
                Ok(response) if response.status().is_success() => transaction.remove_record(record.key),
                Ok(response) => last_cause = Some(format!("status {}", response.status())),
                // The URL can hold a secret.
                Err(error) => last_cause = Some(error.without_url().to_string()),
            }
        }
        last_cause.iter().for_each(|cause| tracing::warn!(cause, "cannot deliver an event to --watch-webhook-url"));
        if !transaction.is_empty() {
            self.ledger.commit_records(transaction).await?;
        }
        Ok(last_cause.is_none())
    }
}
