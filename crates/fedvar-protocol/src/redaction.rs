//! Hides the paths in messages, because a path can identify a patient.

use crate::catalog::Role;

/// Hides the paths in `reason`, a failure of site `site_id`, unless `role` manages that site.
pub fn redact_reason(site_id: &str, reason: &mut String, role: &Role) {
    let is_manager = match role {
        Role::Steward { site: id } => id == site_id,
        role => *role == Role::Admin,
    };
    if !is_manager {
        *reason = redact_quoted_values(reason);
    }
}

/// Every message quotes a path as `{path:?}` does.
pub fn redact_quoted_values(message: &str) -> String {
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
