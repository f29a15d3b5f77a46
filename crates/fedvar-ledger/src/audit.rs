//! The audit log: the stored requests, filtered by site.

use std::ops::Bound;
use std::sync::Arc;

use crate::disk::{Table, decode_value};
use crate::node::Node;
use crate::state::StoredRequest;
use crate::{AuditPage, AuditRecord, LedgerResult, QueryId};

/// A page ends after this many rows were examined, even if it has fewer than `limit` records.
const MAX_SCANNED_COUNT: usize = 500_000;
const MAX_PAGE_SIZE: usize = 16 << 20;

pub async fn read_page(node: &Arc<Node>, site: &str, cursor: Option<QueryId>, limit: usize) -> LedgerResult<AuditPage> {
    let Some(&site_number) = node.published.get_registry().site_numbers.get(site) else {
        return Ok(AuditPage::default());
    };
    let store = node.get_stores()?.get_state_store();
    let scan = move || {
        let (mut page, mut page_size) = (AuditPage::default(), 0);
        let range = (Bound::Unbounded, cursor.map_or(Bound::Unbounded, |id| Bound::Excluded(id.to_key())));
        for (scanned_count, entry) in store.scan(Table::Requests, range).rev().enumerate() {
            if page.records.len() >= limit.max(1) || scanned_count == MAX_SCANNED_COUNT || page_size >= MAX_PAGE_SIZE {
                return Ok(page);
            }
            let (key, value) = entry?;
            let (query_id, request) = (QueryId::from_key(&key)?, decode_value::<StoredRequest>(&value)?);
            page.next_cursor = Some(query_id);
            if request.sites.contains(site_number) {
                let StoredRequest { owner, submitted_at_unix_ms, body, .. } = request;
                page_size += body.len();
                page.records.push(AuditRecord { query_id, owner, submitted_at_unix_ms, request: body });
            }
        }
        Ok(AuditPage { next_cursor: None, ..page })
    };
    node.disk.run_blocking(scan).await.map_err(|error| node.report_storage_error(error))
}
