//! The real query engine behind one method, which stands in for the HTTP API.

use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::MemberRole;
use fedvar_protocol::catalog::{Assembly, CatalogChange, Principal, Role, Site};
use fedvar_protocol::dataset::Dataset;
use fedvar_protocol::grants::{Grant, GrantTable, Pool, PoolKey, WorkerEntry};
use fedvar_query::{QueryConfig, QueryEngine, QueryError, QuerySubmission};
use fedvar_reference::ReferenceStore;
use fedvar_results::ResultStore;
use fedvar_rpc::{Method, Router, Transport};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio_util::sync::CancellationToken;

use super::model::{ASSEMBLY, SITE_COUNT, TEMPORARY_ASSEMBLY, create_dataset, get_site_id};
use super::store_service::{StoreCall, handle_store_call};
use crate::coordinators::{DAY_MS, TRUE_DAY};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// Registers the assembly and the sites, and makes every worker a reader of every site.
    SetUp {
        worker_addresses: Vec<String>,
    },
    /// Has no effect if a later generation is registered.
    Register {
        site_index: usize,
        generation: u32,
    },
    Submit {
        request_json: String,
        idempotency_key: String,
        wait: Duration,
    },
    Get {
        id: String,
        wait: Duration,
    },
    GetRecords {
        id: String,
        cursor: String,
    },
    Cancel {
        id: String,
    },
    Release {
        id: String,
    },
    /// Adds a site without readers, with one dataset of [`TEMPORARY_ASSEMBLY`].
    AddTemporarySite {
        site_index: usize,
    },
    /// Deletes a temporary site and erases its results.
    EraseSite {
        site_index: usize,
    },
    /// Returns the IDs in the audit log, and its number of gaps.
    ReadAuditLog,
    SetMember {
        address: String,
        role: Option<MemberRole>,
    },
    Store(StoreCall),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Refusal {
    pub status: u16,
    pub message: String,
}

impl Method for Call {
    const NAME: &str = "call";
    /// JSON text.
    type Response = Result<String, Refusal>;
}

/// Without `runs_engine`, no coordinator takes a query over.
pub fn start_service(results: ResultStore, transport: Transport, runs_engine: bool) -> Router {
    let references = Arc::new(ReferenceStore::new(std::env::temp_dir()));
    let (config, mut registry) = (QueryConfig::default(), Default::default());
    let engine = QueryEngine::new(&config, results.clone(), transport, references, Default::default(), &mut registry);
    if runs_engine {
        let engine = engine.clone();
        tokio::spawn(async move { engine.run(CancellationToken::new()).await });
    }
    engine.build_router().add_unary(move |call: Call| {
        let (results, engine) = (results.clone(), engine.clone());
        async move {
            let result = handle_call(&results, &engine, call).await.map(|value| value.to_string());
            result.map_err(|error| Refusal { status: error.get_http_status(), message: error.message })
        }
    })
}

async fn handle_call(results: &ResultStore, engine: &QueryEngine, call: Call) -> Result<serde_json::Value, QueryError> {
    if let Call::Store(call) = call {
        return Ok(handle_store_call(results, call).await?);
    }
    let ledger = results.get_ledger();
    let principal = Principal { user: "researcher".into(), role: Role::Researcher, groups: Vec::new() };
    let catalog = match &call {
        Call::Submit { .. } if ledger.is_ready() => ledger.get_local_catalog(),
        _ => ledger.read_catalog().await?,
    };
    assert_eq!(ledger.get_unix_time_ms() / DAY_MS, TRUE_DAY, "one clock has changed the cluster's time");
    Ok(match call {
        Call::SetUp { worker_addresses } => {
            let mut table = GrantTable::clone(&ledger.get_local_grants());
            let entries =
                worker_addresses.into_iter().map(|rpc_address| WorkerEntry { rpc_address, ..Default::default() });
            table.workers = (0..).zip(entries).collect();
            let assembly = Assembly { id: ASSEMBLY.into(), ..Assembly::default() };
            let mut changes = vec![CatalogChange::PutAssembly(assembly.into())];
            for site_index in 0..SITE_COUNT {
                let site = Site { id: get_site_id(site_index).into(), cache_ttl_ms: 300_000, ..Default::default() };
                let grants = table
                    .workers
                    .keys()
                    .map(|&id| (id, Grant { is_member: true, permit_count: 100, ..Default::default() }))
                    .collect();
                table.pools.insert(PoolKey::for_site(&site), Pool { grants, ..Default::default() });
                changes.push(CatalogChange::PutSite(site.into()));
            }
            ledger.commit_grants(table).await?;
            json!(ledger.change_catalog(None, changes).await?)
        }
        Call::Register { site_index, generation } => {
            let dataset = create_dataset(site_index, generation);
            if catalog.datasets.get(&dataset.id).is_none_or(|current| current.sample_count < dataset.sample_count) {
                let change = CatalogChange::PutDataset(dataset.into(), Arc::default());
                ledger.change_catalog(Some(catalog.version), vec![change]).await?;
            }
            json!(null)
        }
        Call::Submit { request_json, idempotency_key, wait } => {
            let request = serde_json::from_str(&request_json).expect("the client sends valid requests");
            let (idempotency_key, authenticated) = (Some(idempotency_key), Ok::<_, QueryError>(principal.clone()));
            let submission = QuerySubmission { request, principal, catalog, idempotency_key, wait };
            json!(engine.submit_provisional_query(submission.into(), |_| std::future::ready(authenticated)).await?)
        }
        Call::Get { id, wait } => json!(engine.get_query(&id, &principal, wait).await?),
        Call::GetRecords { id, cursor } => {
            json!(engine.get_records(&id, &principal, Some(&cursor), Some(2_000)).await?)
        }
        Call::Cancel { id } => json!(engine.cancel_query(&id, &principal).await?),
        Call::Release { id } => json!(engine.release_query(&id, &principal).await?),
        Call::AddTemporarySite { site_index } => {
            let dataset = Dataset { assembly: TEMPORARY_ASSEMBLY.into(), ..create_dataset(site_index, 0) };
            let changes = vec![
                CatalogChange::PutAssembly(Assembly { id: dataset.assembly.clone(), ..Assembly::default() }.into()),
                CatalogChange::PutSite(Site { id: dataset.site.clone(), ..Site::default() }.into()),
                CatalogChange::PutDataset(dataset.into(), Arc::default()),
            ];
            json!(ledger.change_catalog(None, changes).await?)
        }
        Call::EraseSite { site_index } => {
            let Dataset { id, site, .. } = create_dataset(site_index, 0);
            if catalog.sites.contains_key(&site) {
                let changes = vec![CatalogChange::DeleteDataset(id), CatalogChange::DeleteSite(site.clone())];
                ledger.change_catalog(Some(catalog.version), changes).await?;
            }
            json!(results.erase_sites([ledger.list_site_numbers()[&(site, 0)]].into_iter().collect()).await?)
        }
        Call::ReadAuditLog => {
            let (mut ids, mut gap_count, mut cursor) = (Vec::new(), 0, None);
            loop {
                let page = results.read_audit_page(&Default::default(), cursor, usize::MAX).await?;
                ids.extend(page.records.iter().map(|record| record.id.to_string()));
                (gap_count, cursor) = (gap_count + page.gaps.len(), page.next_cursor);
                if cursor.is_none() {
                    break json!((ids, gap_count));
                }
            }
        }
        Call::SetMember { address, role: Some(role) } => json!(results.add_member(&address, role).await?),
        Call::SetMember { address, role: None } => json!(results.remove_member(&address).await?),
        Call::Store(_) => unreachable!("it needs no barrier, and was handled before it"),
    })
}
