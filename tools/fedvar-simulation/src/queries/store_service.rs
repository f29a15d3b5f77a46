//! The result store without the query engine, so that a run has many short queries and costs little.

use fedvar_ledger::{LedgerResult, QueryId};
use fedvar_protocol::catalog::Catalog;
use fedvar_results::{CatalogCheck, IdempotencyKey, Outcome, QueryRecord, ResultStore, Submission};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoreCall {
    /// Commits a query as the engine does. One that `is_running` never ends.
    Submit {
        owner: String,
        idempotency_key: Option<String>,
        is_running: bool,
    },
    /// Stores only the audit record that precedes a site read, and returns its ID.
    RecordStart,
    Get(QueryId),
    Release(QueryId),
    /// Returns the IDs of the owner's newest queries.
    List {
        owner: String,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredAnswer {
    pub id: QueryId,
    /// The catalog version on which the query ran, and a number that differs between runs. `None` while it is running.
    pub outcome: Option<(u64, u32)>,
}

impl From<QueryRecord> for StoredAnswer {
    fn from(record: QueryRecord) -> Self {
        let decode = |outcome: &Outcome| serde_json::from_slice(&outcome.document).expect("the document is intact");
        Self { id: record.id, outcome: record.state.get_outcome().map(decode) }
    }
}

fn create_submission(results: &ResultStore, owner: &str, idempotency_key: Option<IdempotencyKey>) -> Submission {
    let ledger = results.get_ledger();
    Submission {
        id: ledger.create_query_id(),
        owner: owner.into(),
        idempotency_key,
        submitted_at_unix_ms: ledger.get_unix_time_ms(),
        request: "request".into(),
        sites: [0].into_iter().collect(),
    }
}

async fn run_query(
    results: &ResultStore,
    owner: &str,
    mut key: Option<IdempotencyKey>,
    is_running: bool,
    (catalog, check): (&Catalog, &CatalogCheck),
) -> LedgerResult<QueryRecord> {
    if !results.get_ledger().has_current_clock() {
        results.confirm_catalog(check).await?;
    }
    if let Some(key) = &mut key
        && !matches!(results.find_query_by_key(key).await, Ok(None))
    {
        results.get_ledger().read_catalog().await?;
        if let Some(record) = results.find_query_by_key(key).await? {
            return Ok(record);
        }
    }
    let submission = create_submission(results, owner, key);
    // As a site read would, this lets other queries with the key start.
    if rand::random_bool(0.3) {
        results.record_provisional_query(submission.clone(), Some(check)).await?;
        super::sleep_up_to(60).await;
    }
    if is_running {
        results.confirm_catalog(check).await?;
        return results.submit_query(submission, None).await;
    }
    let document = json!((catalog.version, rand::random::<u32>())).to_string().into();
    results.log_query(submission, Outcome { document, chunks: Default::default() }, check).await
}

async fn submit_query(
    results: &ResultStore,
    owner: &str,
    key: Option<IdempotencyKey>,
    is_running: bool,
) -> LedgerResult<QueryRecord> {
    let catalog = results.get_ledger().get_local_catalog();
    let check = CatalogCheck::new(&catalog, key.as_ref());
    let result = run_query(results, owner, key, is_running, (&catalog, &check)).await;
    if !check.is_outdated() {
        return result;
    }
    let catalog = results.get_ledger().get_local_catalog();
    run_query(results, owner, key, is_running, (&catalog, &CatalogCheck::new_confirmed(&catalog))).await
}

pub async fn handle_store_call(results: &ResultStore, call: StoreCall) -> LedgerResult<Value> {
    Ok(match call {
        StoreCall::Submit { owner, idempotency_key, is_running } => {
            let key = idempotency_key.map(|key| IdempotencyKey::new(&owner, &key));
            json!(StoredAnswer::from(submit_query(results, &owner, key, is_running).await?))
        }
        StoreCall::RecordStart => {
            let submission = create_submission(results, "abandoned", None);
            results.record_started_query(submission.clone()).await?;
            json!(submission.id)
        }
        StoreCall::Get(id) => {
            results.get_ledger().read_catalog().await?;
            json!(StoredAnswer::from(results.get_query(id).await?))
        }
        StoreCall::Release(id) => {
            results.get_query(id).await?;
            json!(results.release_query(id).await?)
        }
        StoreCall::List { owner } => {
            json!(Vec::from_iter(results.list_queries(&owner, 8).await?.iter().map(|record| record.id)))
        }
    })
}
