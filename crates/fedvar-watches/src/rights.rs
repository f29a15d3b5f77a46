//! The rights with which a watch is evaluated while its owner sends no request.

use std::collections::{BTreeMap, BTreeSet};

use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, Principal, Role};
use serde::{Deserialize, Serialize};

use crate::format::{Owner, WatchId};

const DAY_S: u64 = 24 * 3600;
/// How long the groups of a provider's token are trusted. It is the default lifetime of a stored token.
const PROVIDER_GRANT_DURATION_S: u64 = 90 * DAY_S;

/// What shows that an owner has access.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Credential {
    /// The unexpired tokens of the catalog.
    #[default]
    StoredTokens,
    ConfiguredToken,
    /// The provider cannot be asked, so these are the groups of the owner's latest request about watches.
    Provider {
        groups: Vec<Name>,
        expires_at_unix_s: u64,
    },
}

impl Credential {
    /// The expiry is rounded to days, so that only a user's first request of a day changes the stored value.
    pub fn from_provider(principal: &Principal, now_s: u64) -> Self {
        Self::Provider {
            groups: principal.groups.clone(),
            expires_at_unix_s: now_s / DAY_S * DAY_S + PROVIDER_GRANT_DURATION_S,
        }
    }
}

/// An authenticated caller.
pub struct WatchUser {
    pub principal: Principal,
    pub credential: Credential,
}

impl WatchUser {
    pub(crate) fn is_admin(&self) -> bool {
        self.principal.role == Role::Admin
    }
}

/// A watch from before the removal of a user belongs to the name's former holder.
pub fn is_after_removal(catalog: &Catalog, owner: &str, id: WatchId) -> bool {
    Some(id.get_ledger_time_ms()) > catalog.user_removal_times_ms.get(owner).copied()
}

/// The groups of every user who has access at one instant.
pub struct CurrentRights {
    stored_groups: BTreeMap<Name, BTreeSet<Name>>,
    now_s: u64,
}

impl CurrentRights {
    /// Has only the users who are selected.
    pub fn new(catalog: &Catalog, now_s: u64, is_selected: impl Fn(&Name) -> bool) -> Self {
        let mut stored_groups = BTreeMap::<_, BTreeSet<_>>::new();
        for principal in catalog.iter_querying_principals(now_s).filter(|principal| is_selected(&principal.user)) {
            stored_groups.entry(principal.user.clone()).or_default().extend(principal.groups.iter().cloned());
        }
        Self { stored_groups, now_s }
    }

    /// Returns `None` if `owner` has lost access. Only a user's groups decide which datasets a query consults.
    pub fn find_groups(&self, owner: &Owner) -> Option<Vec<Name>> {
        match &owner.credential {
            Credential::StoredTokens => Some(self.stored_groups.get(&owner.name)?.iter().cloned().collect()),
            Credential::ConfiguredToken => Some(Vec::new()),
            Credential::Provider { groups, expires_at_unix_s } => {
                (self.now_s < *expires_at_unix_s).then(|| groups.clone())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_of_a_provider_expire() {
        let principal = Principal { user: "oidc:a".into(), role: Role::Researcher, groups: vec!["g".into()] };
        let owner = Owner { credential: Credential::from_provider(&principal, DAY_S + 5), ..Owner::default() };
        let find_groups = |now_s| CurrentRights::new(&Catalog::default(), now_s, |_| true).find_groups(&owner);
        assert_eq!(find_groups(91 * DAY_S - 1), Some(principal.groups));
        assert_eq!(find_groups(91 * DAY_S), None);
    }
}
