//! Keeps paths, which often hold patient identifiers, from researchers.

use fedvar_api::query::QueryDocument;
use fedvar_protocol::catalog::Role;
pub(super) use fedvar_protocol::redaction::redact_reason;

/// Removes the quoted values from the `reason` of each site that a user with `role` does not manage.
pub(super) fn redact_reasons(mut document: QueryDocument, role: &Role) -> QueryDocument {
    let site_reasons = document.sites.iter_mut().filter_map(|site| Some((&site.id, site.reason.as_mut()?)));
    for (site_id, reason) in site_reasons.chain(&mut document.incomplete_reasons) {
        redact_reason(site_id, reason, role);
    }
    document
}
