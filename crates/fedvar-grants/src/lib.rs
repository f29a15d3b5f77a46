//! Division of each site's read cap among workers.
