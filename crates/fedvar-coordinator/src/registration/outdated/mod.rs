//! Brings the datasets of earlier releases up to date, without a request from their stewards.

mod names;
mod rescan;
mod review;

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, CatalogChange};
use fedvar_protocol::dataset::{Dataset, DatasetFiles, DatasetVersion, RegistrationState};
use fedvar_protocol::evidence_version::EvidenceVersion;
use fedvar_protocol::grants::PoolKey;
use fedvar_protocol::inspection::InspectionOptions;
use fedvar_protocol::redaction::redact_quoted_values;
use futures::FutureExt;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use self::names::{compare_names, needs_name_comparison};
use self::rescan::{Rescan, can_read_again};
use self::review::{may_be_from_plink, review_dataset};
use super::attempts::Attempt;
use super::file_contigs::FileContigLimit;
use super::positions::{create_purge, has_exact_positions, round_stored_positions};
use super::readers::SiteReaders;
use super::validation::{Validator, reject_dataset};
use super::{resolve_assembly, retry_commit};
use crate::catalog::resolve_site;
use crate::error::{ApiError, ApiResult};
use crate::state::SharedState;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// It doubles with each failure of one dataset.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(60);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(24 * 3600);
/// Files are read only within this part of a site's `max_bytes_per_day`. Annotation has the first half.
const DAILY_BYTES_DIVISOR: u64 = 4;
const DAILY_BYTES_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// The work on one version of a dataset.
#[derive(Default)]
struct Update {
    /// The review has run, and has changed nothing.
    is_reviewed: bool,
    /// The daily bytes did not allow [`compare_names`], which is left to the next registration.
    skips_names: bool,
    rescan: Rescan,
    next_attempt_time: Option<Instant>,
    retry_delay: Option<Duration>,
    /// Only a new version makes the dataset valid.
    is_refused: bool,
}

fn is_validating(catalog: &Catalog, id: &Name) -> bool {
    let registration = catalog.registrations.get(id);
    registration.is_some_and(|registration| matches!(registration.state, RegistrationState::Validating { .. }))
}

/// In the order of their priority. A rescan can take days, so all other work precedes it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    RoundPositions,
    Review,
    CompareNames,
    Rescan,
}

fn find_next_step(catalog: &Catalog, dataset: &Dataset, update: &Update) -> Option<Step> {
    if update.next_attempt_time > Some(Instant::now()) || is_validating(catalog, &dataset.id) {
        return None;
    }
    // The catalog does not show all that can outdate the data of 0.4.
    let may_be_outdated = dataset.evidence_version == EvidenceVersion::RELEASE_0_4
        && (dataset.summary_path.is_some() || dataset.call_sets.iter().any(may_be_from_plink));
    if !update.is_refused && has_exact_positions(&catalog.dataset_files[&dataset.id]) {
        Some(Step::RoundPositions)
    } else if catalog.sites.get(&dataset.site).is_none_or(|site| site.paused) {
        None
    } else if !update.is_refused && !update.is_reviewed && (may_be_outdated || dataset.is_outdated()) {
        Some(Step::Review)
    } else if !update.skips_names && needs_name_comparison(catalog, dataset) {
        Some(Step::CompareNames)
    } else {
        (!update.is_refused && dataset.is_outdated()).then_some(Step::Rescan)
    }
}

fn select_dataset<'a>(
    catalog: &'a Catalog,
    updates: &HashMap<DatasetVersion, Update>,
) -> Option<(Step, &'a Arc<Dataset>)> {
    let first_update = Update::default();
    let find_step =
        |dataset: &Dataset| find_next_step(catalog, dataset, updates.get(&dataset.version).unwrap_or(&first_update));
    catalog.datasets.values().filter_map(|dataset| Some((find_step(dataset)?, dataset))).min_by_key(|&(step, _)| step)
}

/// While this coordinator leads, it updates one dataset at a time. It never returns.
pub async fn read_outdated_datasets(state: &SharedState) {
    let mut updates = HashMap::<DatasetVersion, Update>::new();
    loop {
        let (catalog, mut leadership) = (state.ledger.get_local_catalog(), state.ledger.watch_leadership());
        let is_leader = leadership.borrow().is_some();
        updates.retain(|version, _| is_leader && catalog.datasets.values().any(|dataset| dataset.version == *version));
        let can_commit = is_leader && !catalog.is_recovery_pending && !catalog.is_partially_restored();
        let Some((step, dataset)) = can_commit.then(|| select_dataset(&catalog, &updates)).flatten() else {
            sleep(CHECK_INTERVAL).await;
            continue;
        };
        let (id, mut catalogs) = (&dataset.id, state.ledger.watch_catalog());
        let update = updates.entry(dataset.version).or_default();
        let outcome = tokio::select! {
            biased;
            // A panic would otherwise stop each leader in turn.
            outcome = AssertUnwindSafe(update_dataset(state, &catalog, dataset, step, update)).catch_unwind() => {
                outcome.unwrap_or_else(|_| Err(reject_dataset("its update has failed with an internal error")))
            }
            _ = leadership.wait_for(Option::is_none) => continue,
            _ = catalogs.wait_for(|catalog| is_validating(catalog, id)) => continue,
        };
        if let Err(error) = outcome {
            tracing::warn!(dataset = %id, error = redact_quoted_values(&error.to_string()), "an outdated dataset stays unverified; register it again");
            update.skips_names |= step == Step::CompareNames && error.code == "invalid_dataset";
            let delay = update.retry_delay.map_or(FIRST_RETRY_DELAY, |delay| MAX_RETRY_DELAY.min(2 * delay));
            (update.retry_delay, update.next_attempt_time) = (Some(delay), Some(Instant::now() + delay));
            update.is_refused |= error.code == "invalid_dataset";
        }
    }
}

/// The bytes that the service may read from a site by itself. Both are `u64::MAX` without a daily limit.
#[derive(Clone, Copy)]
struct DailyBytes {
    limit: u64,
    remaining: u64,
}

fn get_daily_bytes(validator: &Validator<'_>) -> DailyBytes {
    let (site, grants) = (validator.readers.site, validator.state.ledger.get_local_grants());
    let Some(limit) = site.max_bytes_per_day.map(|byte_count| byte_count / DAILY_BYTES_DIVISOR) else {
        return DailyBytes { limit: u64::MAX, remaining: u64::MAX };
    };
    let budget = grants.pools.get(&PoolKey::for_site(site)).and_then(|pool| pool.daily_budget.as_ref());
    DailyBytes { limit, remaining: budget.map_or(0, |budget| limit.saturating_sub(budget.granted_byte_count)) }
}

/// Does `step` for `dataset`, and commits its result if it has one.
async fn update_dataset(
    state: &SharedState,
    catalog: &Arc<Catalog>,
    dataset: &Arc<Dataset>,
    step: Step,
    update: &mut Update,
) -> ApiResult<()> {
    let files = catalog.dataset_files[&dataset.id].clone();
    let dataset = &Arc::new(Dataset { lineage: dataset.continue_lineage(), ..Dataset::clone(dataset) });
    if step == Step::RoundPositions {
        let (mut new_dataset, mut files) = (Dataset::clone(dataset), files);
        let round_positions = move || {
            round_stored_positions(&mut new_dataset, Arc::make_mut(&mut files));
            (new_dataset, files)
        };
        let (new_dataset, files) = spawn_blocking(round_positions).await?;
        return commit_update(state, catalog, new_dataset, files, "removed the exact positions of a dataset").await;
    }
    let (site, assembly) = (resolve_site(catalog, &dataset.site)?, resolve_assembly(catalog, &dataset.assembly)?);
    let attempt = Attempt::start(state, &site.id, 0)?;
    let mut validator = Validator {
        state,
        catalog: catalog.clone(),
        readers: SiteReaders::new(state, site),
        assembly: assembly.clone(),
        options: InspectionOptions { trusts_index: true, compares_content: false, is_dry_run: false },
        attempt: &attempt,
        file_contig_limit: FileContigLimit::new(catalog, dataset),
    };
    if step == Step::CompareNames {
        let new_dataset = compare_names(state, &validator, dataset).await?;
        update.skips_names = new_dataset.is_none();
        let Some(new_dataset) = new_dataset else { return Ok(()) };
        return commit_update(state, catalog, new_dataset, files, "compared the names of a dataset").await;
    }
    if step == Step::Review {
        let new_dataset = review_dataset(&mut validator, dataset, &files).await?;
        update.is_reviewed = new_dataset == **dataset;
        return match update.is_reviewed {
            true => Ok(()),
            false => commit_update(state, catalog, new_dataset, files, "reviewed an outdated dataset").await,
        };
    }
    if !can_read_again(&files) {
        return Err(reject_dataset("it has summaries, or the paths of its files' own targets are unknown"));
    }
    validator.options.trusts_index = dataset.trusts_index();
    let Some((mut new_dataset, files)) = update.rescan.read_next_files(&validator, dataset).await? else {
        update.next_attempt_time = Some(Instant::now() + DAILY_BYTES_CHECK_INTERVAL);
        return Ok(());
    };
    // The current rules can find what the earlier ones missed.
    new_dataset.lineage.content_version = None;
    commit_update(state, catalog, new_dataset, files.into(), "read an outdated dataset again").await
}

/// Replaces the version of `dataset` that `catalog` has, and logs `message`.
async fn commit_update(
    state: &SharedState,
    catalog: &Catalog,
    dataset: Dataset,
    files: Arc<DatasetFiles>,
    message: &str,
) -> ApiResult<()> {
    let dataset = Arc::new(dataset);
    let get_inputs = |catalog: &Catalog| {
        let version = catalog.datasets.get(&dataset.id).map(|dataset| dataset.version);
        let url = catalog.sites.get(&dataset.site).map(|site| site.url.clone());
        (version, url, catalog.assemblies.get(&dataset.assembly).cloned())
    };
    let check_catalog = |current: &Catalog| match get_inputs(current) == get_inputs(catalog) {
        true => FileContigLimit::new(current, &dataset).check_files(&files),
        false => Err(ApiError::conflict("catalog_changed", "the dataset, its site or its assembly has changed")),
    };
    let mut changes = vec![CatalogChange::PutDataset(dataset.clone(), files.clone())];
    changes.extend(create_purge(catalog, &dataset.id));
    let commit = retry_commit(|| state.commit_checked_changes(changes.clone(), check_catalog)).await?;
    tracing::info!(dataset = %dataset.id, version = commit.version, "{message}");
    // The next step is selected from the local catalog.
    _ = state.ledger.watch_catalog().wait_for(|catalog| catalog.version >= commit.version).await;
    Ok(())
}
