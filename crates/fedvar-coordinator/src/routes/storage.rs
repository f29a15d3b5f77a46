//! The state of the stored results, and their erasure.

use fedvar_api::status::StorageStatus;
use fedvar_results::StoreStatus;

pub fn describe_storage(status: StoreStatus) -> StorageStatus {
    StorageStatus {
        query_count: status.query_count,
        byte_count: status.byte_count,
        quota_byte_count: status.quota_byte_count,
        audit_byte_count: status.audit_byte_count,
        segment_count: status.segment_count,
        under_replicated_segment_count: status.under_replicated_count,
        lost_segment_count: status.lost_count,
        pending_rewrite_segment_count: status.pending_rewrite_count,
        is_importing: status.is_importing,
    }
}
