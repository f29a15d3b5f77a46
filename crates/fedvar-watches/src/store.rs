//! Creates, reads and deletes watches.

use std::collections::BTreeSet;
use std::io;

use fedvar_api::query::{QueryKind, QueryRequest};
use fedvar_api::watch::{WatchDocument, WatchList, WatchRequest, WatchState};
use fedvar_ledger::{LedgerResult, RecordSnapshot, RecordTransaction, RecordVersion};
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::{Digest, Name};
use fedvar_query::{ErrorKind, QueryError};

use crate::Watches;
use crate::alleles::pin_alleles;
use crate::batches::depends_on_all_sites;
use crate::delay::check_delay;
use crate::format::{Baseline, Definition, Key, Kind, Owner, SiteProgress, Status, WatchId, format_time};
use crate::migration::check_echo;
use crate::rights::{Credential, WatchUser, is_after_removal};

const MAX_TARGET_COUNT: usize = 10_000;
/// Of the requests of one user's watches, as submitted and as normalized. Every voter stores them.
const MAX_OWNER_SIZE: usize = 16 << 20;
const MAX_LABEL_SIZE: usize = 256;
const MAX_PAGE_TARGET_COUNT: usize = 10_000;
const MAX_PAGE_SIZE: usize = 4 << 20;
/// The records of each kind that one transaction removes.
pub(crate) const MAX_REMOVAL_COUNT: usize = 1000;

pub(crate) fn refuse_request(message: impl ToString) -> QueryError {
    QueryError::new(ErrorKind::Malformed, "invalid_request", message)
}

fn report_unknown_watch() -> QueryError {
    QueryError::new(ErrorKind::NotFound, "not_found", "no watch has this ID")
}

fn check_limits(target_count: usize, size: usize) -> Result<(), QueryError> {
    let message = if target_count > MAX_TARGET_COUNT {
        format!("the user would watch {target_count} targets, and the limit is {MAX_TARGET_COUNT}; delete some")
    } else if size > MAX_OWNER_SIZE {
        format!("the user's watches would take {size} bytes, and the limit is {MAX_OWNER_SIZE}; delete some")
    } else {
        return Ok(());
    };
    let retry_after = std::time::Duration::from_secs(3600);
    Err(QueryError::new(ErrorKind::Busy { retry_after }, "too_many_watches", message))
}

fn validate_request(WatchRequest { query, label, .. }: &WatchRequest) -> Result<(), QueryError> {
    let refusals = [
        (query.kind != QueryKind::Count, "a watch needs kind \"count\""),
        (query.group_by.is_some(), "a watch cannot have group_by; watch each group with people"),
        (query.skipped_sites.is_some(), "a watch cannot have skipped_sites"),
        (
            depends_on_all_sites(query) && !query.has_single_verdict(),
            "a watched list cannot have max_carrier_frequency",
        ),
    ];
    if let Some((_, message)) = refusals.iter().find(|(is_refused, _)| *is_refused) {
        return Err(refuse_request(message));
    }
    if let Some(size) = label.as_ref().map(String::len).filter(|&size| size > MAX_LABEL_SIZE) {
        return Err(refuse_request(format!("label has {size} bytes, and the limit is {MAX_LABEL_SIZE}")));
    }
    check_limits(query.variants.as_ref().map_or(1, Vec::len), 0)
}

fn remove_response_options(query: QueryRequest) -> QueryRequest {
    QueryRequest {
        limit: None,
        timeout_s: None,
        include_datasets: false,
        site_detail: None,
        wait_for_sites: false,
        ..query
    }
}

/// An echo has `regions` beside a gene, or beside a region of Y that is partly on X.
fn remove_derived_regions(echo: QueryRequest) -> QueryRequest {
    let has_other_target = echo.gene.is_some() || echo.variant.is_some() || echo.region.is_some();
    QueryRequest { regions: echo.regions.filter(|_| !has_other_target), ..echo }
}

fn read_document(
    records: &RecordSnapshot,
    owner: &str,
    definition: Definition,
    now_ms: u64,
) -> io::Result<WatchDocument> {
    let key = Kind::Status.for_owner(owner).with_watch(definition.id).build();
    let status: Status = records.get_record(&key)?.0.unwrap_or_default();
    let Definition { id, label, created_at, query, request, .. } = definition;
    let delay_error = check_delay(records, owner, &status, now_ms)?;
    let error = status.error.or(status.warning).or(delay_error);
    let error = error.or_else(|| check_echo(&query).filter(|_| request.is_none()));
    let error = error.or_else(|| status.hidden_rise?.build_failure(now_ms));
    let query = remove_derived_regions(query);
    let state = if status.is_active { WatchState::Active } else { WatchState::Starting };
    Ok(WatchDocument { id: id.to_string(), owner: owner.into(), label, state, created_at, query, error })
}

pub(crate) fn read_definition(records: &RecordSnapshot, owner: &str, id: WatchId) -> io::Result<Option<Definition>> {
    Ok(records.get_record(&Kind::Definition.for_owner(owner).with_watch(id).build())?.0)
}

fn read_owner(records: &RecordSnapshot, name: &Name) -> io::Result<(Owner, RecordVersion)> {
    let (owner, version) = records.get_record(&Kind::Owner.for_owner(name).build())?;
    Ok((owner.unwrap_or_else(|| Owner { name: name.clone(), ..Owner::default() }), version))
}

/// Returns a transaction that replaces `version` of the owner's record, and tells the scheduler.
fn begin_owner_change(mut owner: Owner, version: RecordVersion) -> RecordTransaction {
    let (mut transaction, key) = (RecordTransaction::default(), Kind::Owner.for_owner(&owner.name).build());
    owner.revision += 1;
    transaction.expect_version(key.clone(), version);
    transaction.put_record(key, &owner);
    transaction.put_record(Key::new(Kind::Generation).build(), &(&owner.name, owner.revision));
    transaction
}

pub(crate) fn remove_event(transaction: &mut RecordTransaction, owner: &str, id: WatchId, number: u64) {
    transaction.remove_record(Kind::WatchEvent.for_watch(id).with_number(number).build());
    transaction.remove_record(Kind::Event.for_owner(owner).with_number(number).build());
    transaction.remove_record(Kind::Outbox.for_owner(owner).with_number(number).build());
}

/// Returns the next transaction that deletes a watch, which removes its events before itself.
fn plan_deletion(records: &RecordSnapshot, name: &Name, id: WatchId) -> io::Result<Option<RecordTransaction>> {
    let Some(definition) = read_definition(records, name, id)? else { return Ok(None) };
    let events = records.scan_records::<u64>(Kind::WatchEvent.for_watch(id).build(), None).take(MAX_REMOVAL_COUNT);
    let events = events.collect::<io::Result<Vec<_>>>()?;
    let mut transaction = RecordTransaction::default();
    if events.len() < MAX_REMOVAL_COUNT {
        let (owner, version) = read_owner(records, name)?;
        let (target_count, size) =
            (owner.target_count - definition.count_targets(), owner.size - definition.charged_size);
        transaction = begin_owner_change(Owner { target_count, size, ..owner }, version);
        // An evaluation changes the status with each event.
        let status_key = Kind::Status.for_owner(name).with_watch(id).build();
        transaction.expect_version(status_key.clone(), records.get_record::<Status>(&status_key)?.1);
        transaction.remove_record(status_key);
        transaction.remove_record(Kind::Definition.for_owner(name).with_watch(id).build());
        transaction.remove_record(Kind::WatchOwner.for_watch(id).build());
        if let Some(digest) = definition.key_digest {
            transaction.remove_record(Kind::IdempotencyKey.for_owner(name).with_bytes(&digest).build());
        }
        for entry in records.scan_bytes(Kind::Counts.for_watch(id).build(), None) {
            transaction.remove_record(entry?.0);
        }
    }
    events.iter().for_each(|event| remove_event(&mut transaction, name, id, event.value));
    Ok(Some(transaction))
}

enum CreationStep {
    /// This request or an earlier one with its idempotency key has created the watch.
    Exists(Box<WatchDocument>, Digest),
    Pending(Owner, RecordVersion),
}

fn check_creation(
    records: &RecordSnapshot,
    name: &Name,
    (id, key): (WatchId, Option<Digest>),
    now_ms: u64,
) -> io::Result<CreationStep> {
    let earlier_id = match key {
        Some(digest) => records.get_record(&Kind::IdempotencyKey.for_owner(name).with_bytes(&digest).build())?.0,
        None => None,
    };
    if let Some(definition) = read_definition(records, name, earlier_id.unwrap_or(id))? {
        let digest = definition.request_digest;
        return Ok(CreationStep::Exists(read_document(records, name, definition, now_ms)?.into(), digest));
    }
    read_owner(records, name).map(|(owner, version)| CreationStep::Pending(owner, version))
}

impl Watches {
    /// `catalog` is from a barrier after the request arrived, here and in the other methods.
    pub async fn create_watch(
        &self,
        user: &WatchUser,
        catalog: &Catalog,
        request: WatchRequest,
        idempotency_key: Option<String>,
    ) -> Result<WatchDocument, QueryError> {
        validate_request(&request)?;
        self.ledger.check_disks()?;
        let (id, name) = (self.ledger.create_query_id(), &user.principal.user);
        let hash_json = |json: serde_json::Value| Digest::from(blake3::hash(json.to_string().as_bytes()));
        let request_digest = hash_json(serde_json::json!(request));
        // A former holder of the name can have used the same key.
        let key_digest =
            idempotency_key.map(|key| hash_json(serde_json::json!([key, catalog.user_removal_times_ms.get(name)])));
        let resolved = self.engine.resolve_request(request.query, user.principal.clone(), catalog).await?;
        let mut definition = Definition {
            id,
            label: request.label,
            created_at: format_time(self.ledger.get_unix_time_ms()),
            request: Some(
                pin_alleles(remove_response_options(resolved.redacted_request), &resolved.normalized_request).into(),
            ),
            query: remove_derived_regions(remove_response_options(resolved.normalized_request)),
            charged_size: 0,
            is_single_variant: resolved.is_single_variant,
            request_digest,
            key_digest,
        };
        definition.charged_size = definition.measure_size();
        let owner = Owner { name: name.clone(), credential: user.credential.clone(), ..Owner::default() };
        let incomplete_sites =
            catalog.sites.keys().filter(|id| request.incomplete_sites.iter().any(|other| *id == other));
        let baseline = Baseline {
            catalog_version: request.catalog_version.map_or(catalog.version, |version| version.min(catalog.version)),
            incomplete_sites: incomplete_sites.cloned().collect(),
            ..Baseline::new(catalog, self.find_groups(&owner, catalog).unwrap_or_default())
        };
        let status = Status { baseline: Some(baseline), ..Status::default() };
        loop {
            let (owner_name, now_ms) = (name.clone(), self.ledger.get_unix_time_ms());
            let step =
                self.ledger.read_records(move |records| check_creation(records, &owner_name, (id, key_digest), now_ms));
            let (owner, version) = match step.await? {
                CreationStep::Exists(document, digest) if digest == request_digest => return Ok(*document),
                CreationStep::Exists(..) => {
                    let message = "this Idempotency-Key was used for a watch with another body; send a new key";
                    return Err(QueryError::new(ErrorKind::Unanswerable, "idempotency_key_reused", message));
                }
                CreationStep::Pending(owner, version) => (owner, version),
            };
            let (target_count, size) =
                (owner.target_count + definition.count_targets(), owner.size + definition.charged_size);
            check_limits(target_count, size)?;
            // With an early `catalog_version`, the first events are the answer of a query.
            let reservation = self.engine.reserve_variants(name, resolved.locus_count)?;
            let mut transaction =
                begin_owner_change(Owner { target_count, size, credential: user.credential.clone(), ..owner }, version);
            transaction.put_record(Kind::Definition.for_owner(name).with_watch(id).build(), &definition);
            transaction.put_record(Kind::Status.for_owner(name).with_watch(id).build(), &status);
            transaction.put_record(Kind::WatchOwner.for_watch(id).build(), name);
            if let Some(digest) = key_digest {
                transaction.put_record(Kind::IdempotencyKey.for_owner(name).with_bytes(&digest).build(), &id);
            }
            if self.ledger.commit_records(transaction).await? {
                reservation.settle_whole();
            }
        }
    }

    /// Returns the ID and the incarnation of each site of which a count or an event can be stored.
    pub async fn list_stored_sites(&self) -> LedgerResult<BTreeSet<(Name, u64)>> {
        let read = |records: &RecordSnapshot| {
            let mut keys = BTreeSet::new();
            for record in records.scan_records::<Owner>(Key::new(Kind::Owner).build(), None) {
                // The deletion of a watch removes its counts and its events.
                let Some(owner) = Some(record?.value).filter(|owner| owner.target_count > 0) else { continue };
                let sites = records.get_record::<Vec<SiteProgress>>(&Kind::Progress.for_owner(&owner.name).build())?.0;
                keys.extend(sites.into_iter().flatten().map(|site| site.0));
            }
            Ok(keys)
        };
        self.ledger.read_records(read).await
    }

    pub async fn has_watches(&self, user: &Name) -> Result<bool, QueryError> {
        let user = user.clone();
        Ok(self.ledger.read_records(move |records| read_owner(records, &user)).await?.0.target_count > 0)
    }

    /// Stores the current groups of a provider's user, if that user has watches.
    pub async fn refresh_credential(&self, user: &WatchUser) -> Result<(), QueryError> {
        if !matches!(user.credential, Credential::Provider { .. }) {
            return Ok(());
        }
        loop {
            let name = user.principal.user.clone();
            let (owner, version) = self.ledger.read_records(move |records| read_owner(records, &name)).await?;
            if owner.target_count == 0 || owner.credential == user.credential {
                break;
            }
            let owner = Owner { credential: user.credential.clone(), ..owner };
            if self.ledger.commit_records(begin_owner_change(owner, version)).await? {
                break;
            }
        }
        Ok(())
    }

    /// Returns a watch's ID and owner. Another user's watch is reported as unknown, so that its ID reveals nothing.
    pub(crate) async fn authorize_watch(
        &self,
        user: &WatchUser,
        catalog: &Catalog,
        id: &str,
    ) -> Result<(WatchId, Name), QueryError> {
        let id: WatchId = id.parse().map_err(|_| report_unknown_watch())?;
        let key = Kind::WatchOwner.for_watch(id).build();
        let owner = self.ledger.read_records(move |records| records.get_record::<Name>(&key)).await?.0;
        let is_allowed =
            |owner: &Name| is_after_removal(catalog, owner, id) && (user.is_admin() || *owner == user.principal.user);
        Ok((id, owner.filter(is_allowed).ok_or_else(report_unknown_watch)?))
    }

    pub async fn get_watch(&self, user: &WatchUser, catalog: &Catalog, id: &str) -> Result<WatchDocument, QueryError> {
        let (id, owner) = self.authorize_watch(user, catalog, id).await?;
        let now_ms = self.ledger.get_unix_time_ms();
        let read = move |records: &RecordSnapshot| {
            read_definition(records, &owner, id)?
                .map(|definition| read_document(records, &owner, definition, now_ms))
                .transpose()
        };
        self.ledger.read_records(read).await?.ok_or_else(report_unknown_watch)
    }

    /// Returns the watches of `owner`, or of everybody, by owner and then oldest first.
    pub async fn list_watches(
        &self,
        catalog: &Catalog,
        owner: Option<Name>,
        cursor: Option<&str>,
    ) -> Result<WatchList, QueryError> {
        let now_ms = self.ledger.get_unix_time_ms();
        let parse_cursor = |cursor: &str| {
            let (id, name) =
                cursor.split_once('-').filter(|(_, name)| owner.as_ref().is_none_or(|owner| owner == name))?;
            Some(Kind::Definition.for_owner(name).with_watch(id.parse().ok()?).build())
        };
        let refuse_cursor = |cursor| refuse_request(format!("cursor {cursor:?} is invalid"));
        let previous_key =
            cursor.map(|cursor| parse_cursor(cursor).ok_or_else(|| refuse_cursor(cursor))).transpose()?;
        let prefix = owner.map_or(Key::new(Kind::Definition), |owner| Kind::Definition.for_owner(&owner)).build();
        let read = move |records: &RecordSnapshot| {
            let (mut watches, mut target_count, mut size) = (Vec::<(WatchId, WatchDocument)>::new(), 0, 0);
            for record in records.scan_records::<Definition>(prefix, previous_key) {
                let definition = record?.value;
                target_count += definition.count_targets();
                size += definition.measure_size();
                let is_full = target_count > MAX_PAGE_TARGET_COUNT || size > MAX_PAGE_SIZE;
                if let Some((id, last)) = watches.last().filter(|_| is_full) {
                    let next_cursor = format!("{id}-{}", last.owner);
                    return Ok((watches, Some(next_cursor)));
                }
                let owner: Name =
                    records.get_record(&Kind::WatchOwner.for_watch(definition.id).build())?.0.unwrap_or_default();
                watches.push((definition.id, read_document(records, &owner, definition, now_ms)?));
            }
            Ok((watches, None))
        };
        let (watches, next_cursor) = self.ledger.read_records(read).await?;
        let watches = watches.into_iter().filter(|(id, watch)| is_after_removal(catalog, &watch.owner, *id));
        Ok(WatchList { watches: watches.map(|(_, watch)| watch).collect(), next_cursor })
    }

    pub async fn delete_watch(&self, user: &WatchUser, catalog: &Catalog, id: &str) -> Result<(), QueryError> {
        let (id, owner) = self.authorize_watch(user, catalog, id).await?;
        self.remove_watch(&owner, id).await
    }

    pub(crate) async fn remove_watch(&self, owner: &Name, id: WatchId) -> Result<(), QueryError> {
        loop {
            let owner = owner.clone();
            match self.ledger.read_records(move |records| plan_deletion(records, &owner, id)).await? {
                Some(transaction) => self.ledger.commit_records(transaction).await?,
                None => return Ok(()),
            };
        }
    }
}
