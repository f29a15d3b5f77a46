//! Watches and their events.

use fedvar_api::watch::{WatchDocument, WatchEvent, WatchEventPage, WatchList, WatchRequest};
use reqwest::Method;
use serde::de::DeserializeOwned;

use crate::{Client, ClientError, Request, generate_idempotency_key};

impl Client {
    pub async fn create_watch(&self, watch: &WatchRequest) -> Result<WatchDocument, ClientError> {
        let request = Request::new(Method::POST, &["v1", "watches"]).with_json(watch);
        self.fetch_json(&Request { idempotency_key: Some(generate_idempotency_key()), ..request }).await
    }

    pub async fn list_watches(&self) -> Result<Vec<WatchDocument>, ClientError> {
        self.fetch_pages(&["v1", "watches"], None, |page: WatchList| (page.watches, page.next_cursor)).await
    }

    /// Returns the events that follow `cursor`, of one watch or of all.
    pub async fn list_watch_events(
        &self,
        id: Option<&str>,
        cursor: Option<String>,
    ) -> Result<Vec<WatchEvent>, ClientError> {
        let path = id.map_or(vec!["v1", "watch-events"], |id| vec!["v1", "watches", id, "events"]);
        self.fetch_pages(&path, cursor, |page: WatchEventPage| (page.events, page.next_cursor)).await
    }

    async fn fetch_pages<Page: DeserializeOwned, Entry>(
        &self,
        path_segments: &[&str],
        mut cursor: Option<String>,
        split_page: fn(Page) -> (Vec<Entry>, Option<String>),
    ) -> Result<Vec<Entry>, ClientError> {
        let mut entries = Vec::new();
        loop {
            let mut request = Request::new(Method::GET, path_segments);
            request.parameters.extend(cursor.map(|cursor| ("cursor", cursor)));
            let (page_entries, next_cursor) = split_page(self.fetch_json(&request).await?);
            entries.extend(page_entries);
            cursor = next_cursor;
            if cursor.is_none() {
                return Ok(entries);
            }
        }
    }
}
