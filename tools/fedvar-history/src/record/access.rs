//! Revocations of tokens, and the audit log.

use std::time::Duration;

use fedvar_api::admin::{AuditPage, TokenRequest};
use fedvar_api::query::QueryRequest;
use fedvar_client::{Client, Method, Request, generate_idempotency_key};
use futures::future::join_all;
use tokio::time::sleep;

use super::Recorder;
use super::catalog::{ChangeResult, ignore_missing};
use crate::history::{AuditRecord, Event, Outcome};
use crate::scenario::{CHANGING_SITE_INDEX, SITES, generate_queries};

const REVOCATION_STREAM: u64 = 500;
/// A paused coordinator often answers within it.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(8);
/// The time after which the audit log has a query that caused no read.
const AUDIT_DELAY: Duration = Duration::from_secs(12);

impl Recorder {
    /// Uses each token at every coordinator, at once after its creation and after its revocation.
    pub(super) async fn run_revocations(&self) {
        let mut random = self.create_random(REVOCATION_STREAM);
        let query = generate_queries(&self.model).next().expect("the queries never end").build_request(&self.model);
        let query = QueryRequest { sites: Some(vec![SITES[CHANGING_SITE_INDEX].id.into()]), ..query };
        let request = TokenRequest { user: "revoked".into(), ..Default::default() };
        while self.wait_for_next_step(&mut random, 0.3).await {
            let Ok(token) = self.select_coordinator(&self.client).1.create_token(&request).await else { continue };
            let client = self.client.with_token(&token.token);
            // Waiting for this first would never revoke a token while a coordinator is paused or cut off.
            let use_new_token = tokio::time::timeout(Duration::from_secs(1), self.use_token(&client, &query, false));
            let _ = use_new_token.await;
            let revoke =
                async |admin: Client| ignore_missing(admin.delete_resource("tokens", &token.document.id).await);
            if let ChangeResult::Acknowledged { .. } = self.repeat_change(revoke).await {
                self.use_token(&client, &query, true).await;
            }
        }
    }

    async fn use_token(&self, client: &Client, query: &QueryRequest, is_revoked: bool) {
        let submit_query = async |coordinator_index| {
            let request = Request::build_submission(query, &generate_idempotency_key(), Duration::from_millis(300));
            let (request, start_us) = (Request { timeout: RESPONSE_TIMEOUT, ..request }, self.history.get_time_us());
            let result = client.with_coordinator(coordinator_index).fetch_bytes(&request).await;
            let outcome = result.as_ref().map_or_else(Outcome::from, |_| Outcome::Success(()));
            self.history.append_event(start_us, Event::UseToken { is_revoked, outcome });
        };
        join_all((0..client.get_coordinator_count()).map(submit_query)).await;
    }

    pub(super) async fn read_audit_log(&self) {
        sleep(AUDIT_DELAY).await;
        let (start_us, mut records, mut gap_count, mut cursor) = (self.history.get_time_us(), Vec::new(), 0, None);
        loop {
            let mut request = Request::new(Method::GET, &["v1", "audit"]).with_parameter("limit", 3000);
            request.parameters.extend(cursor.map(|cursor| ("cursor", cursor)));
            let fetch_page = async |client: Client| client.fetch_json::<AuditPage>(&request).await;
            let Some(page) = self.repeat_request(&self.client, "read the audit log", fetch_page).await else { return };
            gap_count += page.gaps.len();
            records.extend(page.entries.into_iter().map(|entry| AuditRecord {
                query_id: entry.query_id,
                user: entry.user,
                sites: entry.sites.unwrap_or_default(),
                variant_digest: entry.variant_digest,
                has_variants: entry.query.variants.is_some_and(|variants| !variants.is_empty()),
            }));
            cursor = page.next_cursor;
            if cursor.is_none() {
                return self.history.append_event(start_us, Event::ReadAuditLog { records, gap_count });
            }
        }
    }
}
