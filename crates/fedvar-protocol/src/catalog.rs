//! The replicated catalog: sites, assemblies, datasets and tokens.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::dataset::{Dataset, DatasetFiles, Registration};
use crate::dataset_upgrade::upgrade_dataset;
use crate::grants::PoolKey;
use crate::network::are_urls_overlapping;
use crate::person_directory::FormerWithdrawals;
use crate::request_order::RecentDeletions;
use crate::site_access::{AccessOptions, SiteCredentials};
use crate::{Digest, Name};
use fedvar_genome::assembly::{AccessionError, resolve_contig, resolve_contig_alias};
use fedvar_genome::contig::ContigKey;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    pub id: Name,
    /// Ends with `/`.
    pub url: String,
    pub max_concurrent_reads: u32,
    pub max_read_duration_ms: u64,
    pub cache_ttl_ms: u64,
    /// A paused site gets no reads, and nothing that derives from its files is cached or served.
    pub paused: bool,
    pub max_bytes_per_second: Option<u64>,
    /// For each UTC day.
    pub max_bytes_per_day: Option<u64>,
    pub credentials: Option<SiteCredentials>,
    /// A PEM file at every worker with the only authorities that are trusted for this site.
    pub ca_file: Option<String>,
    #[serde(default)]
    pub name: Option<String>,
    #[serde(default)]
    pub description: Option<String>,
    #[serde(default)]
    pub contact: Option<String>,
    #[serde(default)]
    pub access: AccessOptions,
    /// Drawn when the site is added, so that a later site with the same ID has another audit log.
    #[serde(default)]
    pub incarnation: u64,
    /// During an outage of the site, derived data is used until its last confirmation is this old.
    #[serde(default)]
    pub stale_if_error_ms: u64,
    #[serde(default)]
    pub resident: Residency,
}

/// What workers load of a site's dataset summaries before any query needs it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Residency {
    #[default]
    Keys,
    /// The keys, and the counts and denominators of the rows.
    Counts,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReferenceContig {
    /// The spelling in the FASTA file.
    pub name: String,
    pub base_count: u64,
}

/// An indexed FASTA file, pinned by the hash of its sequences.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedReference {
    pub url: String,
    pub digest: Digest,
    pub contigs: BTreeMap<ContigKey, ReferenceContig>,
}

/// A file of genes, rsIDs, chains or ontology terms, pinned by the hash of its bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedAnnotation {
    pub url: String,
    pub digest: Digest,
}

/// The `reference` digest of an assembly cannot change while a dataset uses the assembly.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assembly {
    pub id: Name,
    pub reference: Option<PinnedReference>,
    pub annotation: Option<PinnedAnnotation>,
    #[serde(default)]
    pub identifiers: Option<PinnedAnnotation>,
    /// By the ID of the assembly to which each chain maps.
    #[serde(default)]
    pub chains: BTreeMap<Name, PinnedAnnotation>,
}

impl Assembly {
    /// Returns false if the assembly has a reference, and that lacks `key`.
    pub fn can_have_contig(&self, key: &ContigKey) -> bool {
        self.reference.as_ref().is_none_or(|reference| reference.contigs.contains_key(key))
    }

    /// Returns X, Y or MT for a name such as `23` in a human assembly, and any other `key` unchanged.
    pub fn resolve_alias(&self, key: ContigKey) -> ContigKey {
        let is_in_reference = self.reference.is_some() && self.can_have_contig(&key);
        resolve_contig_alias(&self.id, key, is_in_reference)
    }

    /// Returns the contig that a file calls `name`.
    pub fn resolve_contig(&self, name: &str) -> Result<ContigKey, AccessionError> {
        resolve_contig(&self.id, name).map(|key| self.resolve_alias(key))
    }
}

/// The type of the queryable columns with one name, in all datasets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnDeclaration {
    Category {
        values: Vec<String>,
    },
    Number,
    /// The terms of an OBO file.
    OntologyTerms(PinnedAnnotation),
    PrefixTerms,
}

pub type ColumnDeclarations = BTreeMap<Name, Arc<ColumnDeclaration>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Researcher,
    Steward {
        site: Name,
    },
    Admin,
    /// Reads the metrics and the status, and nothing else.
    Monitor,
}

/// An authenticated caller.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Principal {
    pub user: Name,
    pub role: Role,
    pub groups: Vec<Name>,
}

impl Principal {
    /// Keeps the users of an OpenID Connect provider apart from those of stored tokens, who cannot have this prefix.
    pub const PROVIDER_PREFIX: &str = "oidc:";
    /// The user of the admin token that the configuration holds.
    pub const FIRST_ADMIN_USER: &str = "admin";

    /// Returns whether the user can have a token that the catalog lacks. The configured admin token has no groups.
    pub fn has_external_token(&self) -> bool {
        self.user.starts_with(Self::PROVIDER_PREFIX)
            || (self.role == Role::Admin && self.user == Self::FIRST_ADMIN_USER && self.groups.is_empty())
    }
}

/// A token, stored under the hash of its secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub principal: Principal,
    pub expires_at_unix_s: u64,
}

/// One request of the cap at `url`, for the check before a site moves there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UrlReservation {
    pub url: String,
    /// The site at its current URL, whose permit the request also holds.
    pub origin: PoolKey,
    /// The request has ended at most this long after the commit.
    pub duration_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupIdentity {
    /// The hash of the backup's catalog and times.
    pub digest: Digest,
    pub ledger_time_ms: u64,
    /// The time until which the backup has the audit log, or 0 if it has none.
    pub audit_end_unix_ms: u64,
}

/// What a restore has yet to load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreStage {
    Catalog,
    AuditLog,
    Finished,
}

/// One change. The ledger applies it without validation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CatalogChange {
    PutSite(Arc<Site>),
    DeleteSite(Name),
    PutAssembly(Arc<Assembly>),
    DeleteAssembly(Name),
    PutDataset(Arc<Dataset>, Arc<DatasetFiles>),
    DeleteDataset(Name),
    PutToken(Digest, Arc<Token>),
    DeleteToken(Digest),
    PutRegistration(Name, Arc<Registration>),
    DeleteRegistration(Name),
    SetRecoveryPending(bool),
    /// The user and the ledger time of the removal, in milliseconds.
    RemoveUser(Name, u64),
    /// `file:PATH` or `env:NAME`, and every origin at which the secret was used.
    PutSecretOrigins(String, BTreeSet<String>),
    PutUrlReservation(Name, UrlReservation),
    DeleteUrlReservation(Name),
    /// Needs command version 3.
    SetRestoreStage(BackupIdentity, RestoreStage),
    PutColumn(Name, Arc<ColumnDeclaration>),
    DeleteColumn(Name),
    /// Makes every coordinator remove the values that this and earlier commits have replaced or deleted from its files.
    PurgeHistory,
    /// A request has read a sheet with withdrawals from this dataset. Only [`Catalog::recent_deletions`] records it.
    ConfirmWithdrawals(Name),
    /// By site. An empty list deletes the entry.
    PutFormerWithdrawals(Name, Arc<[FormerWithdrawals]>),
}

impl CatalogChange {
    /// Returns the key of the entry that the change affects, and whether it deletes the entry.
    pub fn get_key(&self) -> (Vec<u8>, bool) {
        let (kind, id, is_deletion) = match self {
            Self::PutSite(site) => ("site/", site.id.as_bytes(), false),
            Self::DeleteSite(id) => ("site/", id.as_bytes(), true),
            Self::PutAssembly(assembly) => ("assembly/", assembly.id.as_bytes(), false),
            Self::DeleteAssembly(id) => ("assembly/", id.as_bytes(), true),
            Self::PutColumn(name, _) => ("column/", name.as_bytes(), false),
            Self::DeleteColumn(name) => ("column/", name.as_bytes(), true),
            Self::PutDataset(dataset, _) => ("dataset/", dataset.id.as_bytes(), false),
            Self::DeleteDataset(id) => ("dataset/", id.as_bytes(), true),
            Self::PutToken(digest, _) => ("token/", &digest[..], false),
            Self::DeleteToken(digest) => ("token/", &digest[..], true),
            Self::PutRegistration(id, _) => ("registration/", id.as_bytes(), false),
            Self::DeleteRegistration(id) => ("registration/", id.as_bytes(), true),
            Self::SetRecoveryPending(is_pending) => ("recovery", &[][..], !is_pending),
            Self::PurgeHistory => ("history", &[][..], true),
            Self::ConfirmWithdrawals(id) => ("withdrawals/", id.as_bytes(), true),
            Self::PutFormerWithdrawals(site, list) => ("former_withdrawals/", site.as_bytes(), list.is_empty()),
            Self::SetRestoreStage(..) => ("restore", &[][..], false),
            Self::RemoveUser(user, _) => ("removed_user/", user.as_bytes(), false),
            Self::PutSecretOrigins(source, _) => ("secret/", source.as_bytes(), false),
            Self::PutUrlReservation(id, _) => ("url_reservation/", id.as_bytes(), false),
            Self::DeleteUrlReservation(id) => ("url_reservation/", id.as_bytes(), true),
        };
        ([kind.as_bytes(), id].concat(), is_deletion)
    }
}

/// An immutable snapshot. `version` increases with every change, and differs between clusters and after a rollback.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    pub version: u64,
    pub sites: BTreeMap<Name, Arc<Site>>,
    pub assemblies: BTreeMap<Name, Arc<Assembly>>,
    pub datasets: BTreeMap<Name, Arc<Dataset>>,
    /// Has the same keys as `datasets`.
    pub dataset_files: BTreeMap<Name, Arc<DatasetFiles>>,
    pub tokens: BTreeMap<Digest, Arc<Token>>,
    /// Keyed by dataset. An entry in `datasets` with the same key stays active meanwhile.
    pub registrations: BTreeMap<Name, Arc<Registration>>,
    /// The cluster was restored or recreated, and no admin has confirmed that yet.
    #[serde(default)]
    pub is_recovery_pending: bool,
    /// The last restore that began in this cluster.
    #[serde(default)]
    pub restore: Option<(BackupIdentity, RestoreStage)>,
    /// The ledger time of each user name's last removal. Earlier queries belong to the name's former holder.
    #[serde(default)]
    pub user_removal_times_ms: BTreeMap<Name, u64>,
    /// The origins at which each secret was used, by its source. An entry outlives its sites.
    #[serde(default)]
    pub secret_origins: BTreeMap<String, BTreeSet<String>>,
    /// By a random ID.
    #[serde(default)]
    pub url_reservations: BTreeMap<Name, UrlReservation>,
    #[serde(default)]
    pub columns: ColumnDeclarations,
    /// By site, until that is removed.
    #[serde(default)]
    pub former_withdrawals: BTreeMap<Name, Arc<[FormerWithdrawals]>>,
    #[serde(skip)]
    pub recent_deletions: RecentDeletions,
    /// The last version that wrote a site or began a recovery.
    #[serde(skip)]
    pub site_or_recovery_version: u64,
}

impl Catalog {
    /// Returns the holder of each stored token that can submit a query at `now_unix_s`.
    pub fn iter_querying_principals(&self, now_unix_s: u64) -> impl Iterator<Item = &Principal> {
        let tokens = self.tokens.values().filter(move |token| now_unix_s < token.expires_at_unix_s);
        tokens.map(|token| &token.principal).filter(|principal| principal.role != Role::Monitor)
    }

    /// Returns whether the catalog holds only a part of a backup.
    pub fn is_partially_restored(&self) -> bool {
        match self.restore {
            Some((_, stage)) => stage == RestoreStage::Catalog,
            // Version 0.2 stored no stage, and wrote the sites again after the last dataset. No registration can
            // commit during a recovery, because it reads no site.
            None => {
                self.is_recovery_pending
                    && self.sites.values().all(|site| site.paused)
                    && self.datasets.values().any(|dataset| dataset.version > self.site_or_recovery_version)
            }
        }
    }

    /// Returns the declarations of those columns that `is_selected`.
    pub fn select_columns(&self, is_selected: impl Fn(&Name) -> bool) -> ColumnDeclarations {
        let columns = self.columns.iter().filter(|(name, _)| is_selected(name));
        columns.map(|(name, declaration)| (name.clone(), declaration.clone())).collect()
    }

    /// Returns the permits that `site` can grant: none while the original of a recovered cluster may still read it.
    pub fn get_effective_cap(&self, site: &Site) -> u32 {
        let is_at_site = |reservation: &&UrlReservation| {
            reservation.origin != PoolKey::for_site(site) && are_urls_overlapping(&reservation.url, &site.url)
        };
        let reserved_count = self.url_reservations.values().filter(is_at_site).count() as u32;
        if self.is_recovery_pending { 0 } else { site.max_concurrent_reads.saturating_sub(reserved_count) }
    }

    /// Applies `change` as a part of catalog version `version`.
    pub fn apply_change(&mut self, version: u64, change: CatalogChange) {
        self.version = version;
        self.recent_deletions.record_change(version, &change);
        if matches!(change, CatalogChange::PutSite(_) | CatalogChange::SetRecoveryPending(true)) {
            self.site_or_recovery_version = self.site_or_recovery_version.max(version);
        }
        match change {
            CatalogChange::PutSite(site) => drop(self.sites.insert(site.id.clone(), site)),
            CatalogChange::DeleteSite(id) => drop(self.sites.remove(&id)),
            CatalogChange::PutAssembly(assembly) => drop(self.assemblies.insert(assembly.id.clone(), assembly)),
            CatalogChange::DeleteAssembly(id) => drop(self.assemblies.remove(&id)),
            CatalogChange::PutColumn(name, declaration) => drop(self.columns.insert(name, declaration)),
            CatalogChange::DeleteColumn(name) => drop(self.columns.remove(&name)),
            CatalogChange::PutDataset(mut dataset, mut files) => {
                let assembly = self.assemblies.get(&dataset.assembly).map(Arc::as_ref);
                upgrade_dataset(Arc::make_mut(&mut dataset), &mut files, assembly);
                Arc::make_mut(&mut dataset).version = version;
                self.dataset_files.insert(dataset.id.clone(), files);
                self.datasets.insert(dataset.id.clone(), dataset);
            }
            CatalogChange::DeleteDataset(id) => {
                self.dataset_files.remove(&id);
                self.datasets.remove(&id);
            }
            CatalogChange::PutToken(digest, token) => drop(self.tokens.insert(digest, token)),
            CatalogChange::DeleteToken(digest) => drop(self.tokens.remove(&digest)),
            CatalogChange::PutRegistration(id, registration) => drop(self.registrations.insert(id, registration)),
            CatalogChange::DeleteRegistration(id) => drop(self.registrations.remove(&id)),
            CatalogChange::SetRecoveryPending(is_pending) => self.is_recovery_pending = is_pending,
            CatalogChange::SetRestoreStage(backup, stage) => self.restore = Some((backup, stage)),
            CatalogChange::RemoveUser(user, time_ms) => drop(self.user_removal_times_ms.insert(user, time_ms)),
            CatalogChange::PutSecretOrigins(source, origins) => drop(self.secret_origins.insert(source, origins)),
            CatalogChange::PutUrlReservation(id, reservation) => drop(self.url_reservations.insert(id, reservation)),
            CatalogChange::DeleteUrlReservation(id) => drop(self.url_reservations.remove(&id)),
            CatalogChange::PurgeHistory | CatalogChange::ConfirmWithdrawals(_) => {}
            CatalogChange::PutFormerWithdrawals(site, list) if list.is_empty() => {
                drop(self.former_withdrawals.remove(&site))
            }
            CatalogChange::PutFormerWithdrawals(site, list) => drop(self.former_withdrawals.insert(site, list)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_of_a_stored_token_named_admin_need_that_token() {
        let admin = Principal { user: Principal::FIRST_ADMIN_USER.into(), role: Role::Admin, groups: Vec::new() };
        assert!(admin.has_external_token());
        assert!(!Principal { groups: vec!["cardiology".into()], ..admin }.has_external_token());
    }
}
