//! Keeps paths, which often hold patient identifiers, from researchers.

use fedvar_api::query::QueryDocument;
use fedvar_protocol::catalog::Role;

/// Removes the quoted values from the `reason` of each site that a user with `role` does not manage.
pub(super) fn redact_reasons(mut document: QueryDocument, role: &Role) -> QueryDocument {
    let site_reasons = document.sites.iter_mut().filter_map(|site| Some((&site.id, site.reason.as_mut()?)));
    for (site_id, reason) in site_reasons.chain(&mut document.incomplete_reasons) {
        redact_reason(site_id, reason, role);
    }
    document
}

pub(super) fn redact_reason(site_id: &str, reason: &mut String, role: &Role) {
    let is_manager = match role {
        Role::Steward { site: id } => id == site_id,
        role => *role == Role::Admin,
    };
    if !is_manager {
        *reason = redact_quoted_values(reason);
    }
}

/// Every message quotes a path as `{path:?}` does.
fn redact_quoted_values(message: &str) -> String {
    let (mut redacted, mut characters, mut is_quoted) = (String::new(), message.chars(), false);
    while let Some(character) = characters.next() {
        match (character, is_quoted) {
            ('"', false) => redacted.push_str("(withheld)"),
            (_, false) => redacted.push(character),
            ('\\', true) => drop(characters.next()),
            (_, true) => {}
        }
        is_quoted ^= character == '"';
    }
    redacted
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quote_inside_a_path_does_not_end_it() {
        let message = format!("file {:?} changed; \"truncated", "a\"patient\\");
        assert_eq!(redact_quoted_values(&message), "file (withheld) changed; (withheld)");
    }
}
