//! Registration of a dataset: validation through its site's readers, and then one commit.
//!
//! A validation that ends within the request's wait changes the catalog only if it succeeds. A
//! longer one is first committed as a [`Registration`], which a later `PUT` replaces, a `DELETE`
//! removes, and another coordinator takes over if this one disappears.

mod attempts;
mod definition;
mod inspection;
mod readers;
mod sources;
mod takeover;

use std::sync::Arc;
use std::time::Duration;

use fedvar_core::Name;
use fedvar_core::assembly::resolve_assembly_name;
use fedvar_core::catalog::{Assembly, Catalog, CatalogChange, Site};
use fedvar_core::dataset::{Dataset, DatasetFiles, Registration, RegistrationState};
use fedvar_core::target::abbreviate_text;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::{sleep, timeout};

use self::attempts::Attempt;
pub use self::attempts::{RunningAttempts, build_rpc_router, fetch_progress};
pub use self::definition::Definition;
use self::readers::SiteReaders;
pub use self::takeover::take_over_registrations;
use crate::auth::Caller;
use crate::error::{ApiError, ApiResult};
use crate::routes::resolve_site;
use crate::state::SharedState;

const COMMIT_RETRY_INTERVAL: Duration = Duration::from_millis(500);

pub enum RegistrationOutcome {
    Active { dataset: Box<Dataset>, was_present: bool },
    Validating(Arc<Registration>),
}

/// A dataset that is valid at this site and for this assembly.
struct ValidatedDataset {
    dataset: Arc<Dataset>,
    files: Arc<DatasetFiles>,
    site: Arc<Site>,
    assembly: Arc<Assembly>,
}

type Validation = BoxFuture<'static, ApiResult<ValidatedDataset>>;

fn resolve_assembly<'a>(catalog: &'a Catalog, name: &str) -> ApiResult<&'a Arc<Assembly>> {
    let refuse = || format!("assembly {:?} is not registered", abbreviate_text(name));
    catalog
        .assemblies
        .get(&resolve_assembly_name(name))
        .ok_or_else(|| ApiError::unprocessable("unknown_assembly", refuse()))
}

/// Checks that `caller` manages the site of dataset `id` and of its registration, where they exist.
pub fn check_ownership(catalog: &Catalog, id: &str, caller: &Caller) -> ApiResult<()> {
    let dataset_site = catalog.datasets.get(id).map(|dataset| &dataset.site);
    let registration_site = catalog.registrations.get(id).map(|registration| &registration.site);
    dataset_site.into_iter().chain(registration_site).try_for_each(|site| caller.require_site_manager(site))
}

fn is_attempt_current(catalog: &Catalog, id: &str, attempt: u64) -> bool {
    catalog.registrations.get(id).is_some_and(|registration| {
        registration.attempt == attempt && matches!(registration.state, RegistrationState::Validating { .. })
    })
}

async fn validate_dataset(
    state: SharedState,
    catalog: Arc<Catalog>,
    mut definition: Definition,
    attempt: Arc<Attempt>,
) -> ApiResult<ValidatedDataset> {
    let site = resolve_site(&catalog, &definition.dataset.site)?.clone();
    let assembly = resolve_assembly(&catalog, &definition.dataset.assembly)?.clone();
    drop(catalog);
    let readers = SiteReaders::new(&state, &site);
    let paths = sources::list_files(&readers, std::mem::take(&mut definition.source)).await?;
    let mut dataset = definition.dataset;
    if let Some(path) = &dataset.targets_path {
        dataset.targets = Some(sources::read_targets(&readers, path).await?);
    }
    dataset.file_count = paths.len() as u32;
    let layout = inspection::inspect_files(&readers, &assembly, paths, &attempt).await?;
    (dataset.sample_count, dataset.contigs) = (layout.sample_count, layout.contigs);
    sources::check_targets(&dataset)?;
    Ok(ValidatedDataset { dataset: Arc::new(dataset), files: Arc::new(layout.files), site, assembly })
}

impl ValidatedDataset {
    /// Returns the changes that activate the dataset, unless `catalog` invalidates the validation.
    fn build_changes(&self, catalog: &Catalog) -> ApiResult<Vec<CatalogChange>> {
        let get_digest = |assembly: &Assembly| assembly.reference.as_ref().map(|reference| reference.digest);
        if resolve_site(catalog, &self.site.id)?.url != self.site.url
            || get_digest(resolve_assembly(catalog, &self.assembly.id)?) != get_digest(&self.assembly)
        {
            let message = "the site's url or the assembly's reference changed during validation; register again";
            return Err(ApiError::conflict("catalog_changed", message));
        }
        Ok(vec![
            CatalogChange::PutDataset(self.dataset.clone(), self.files.clone()),
            CatalogChange::DeleteRegistration(self.dataset.id.clone()),
        ])
    }
}

/// Validates and commits `definition`, in the background if that takes longer than `wait`.
pub async fn register_dataset(
    state: &SharedState,
    caller: &Caller,
    mut definition: Definition,
    wait: Duration,
) -> ApiResult<RegistrationOutcome> {
    let Dataset { id, site, assembly, .. } = definition.dataset.clone();
    let check_request = |catalog: &Catalog| {
        caller.require_site_manager(&site)?;
        check_ownership(catalog, &id, caller)?;
        resolve_site(catalog, &site)?;
        resolve_assembly(catalog, &assembly).map(drop)
    };
    check_request(&caller.catalog)?;
    let attempt = Attempt::start(state, &site)?;
    let request = std::mem::take(&mut definition.request);
    let mut validation = validate_dataset(state.clone(), caller.catalog.clone(), definition, attempt.clone()).boxed();

    if !wait.is_zero()
        && let Some(Ok(result)) = state.shutdown.run_until_cancelled(timeout(wait, &mut validation)).await
    {
        let validated = result?;
        let commit = state
            .update_catalog(|catalog| check_request(catalog).and_then(|()| validated.build_changes(catalog)))
            .await?;
        tracing::info!(actor = %caller.principal.user, dataset = %id, version = commit.version, "registered a dataset");
        let was_present = commit.previous.datasets.contains_key(&id);
        let dataset = Box::new(Dataset { version: commit.version, ..Arc::unwrap_or_clone(validated.dataset) });
        return Ok(RegistrationOutcome::Active { dataset, was_present });
    }

    let registration = Arc::new(Registration {
        attempt: attempt.id,
        site: site.clone(),
        assembly: assembly.clone(),
        state: RegistrationState::Validating { executor: state.ledger.get_executor_id(), request },
    });
    let change = CatalogChange::PutRegistration(id.clone(), registration.clone());
    state.update_catalog(|catalog| check_request(catalog).map(|()| vec![change.clone()])).await?;
    tracing::info!(actor = %caller.principal.user, dataset = %id, "started a registration");
    tokio::spawn(finish_registration(state.clone(), id, attempt, validation));
    Ok(RegistrationOutcome::Validating(registration))
}

/// Commits the result of `validation`, unless `attempt` is superseded first. The local catalog must hold `attempt`.
async fn finish_registration(state: SharedState, id: Name, attempt: Arc<Attempt>, validation: Validation) {
    let mut catalogs = state.ledger.watch_catalog();
    let result = tokio::select! {
        result = validation => result,
        _ = catalogs.wait_for(|catalog| !is_attempt_current(catalog, &id, attempt.id)) => return,
        () = state.shutdown.cancelled() => return,
    };
    loop {
        let mut outcome = None;
        let build_changes = |catalog: &Catalog| {
            outcome = None;
            if !is_attempt_current(catalog, &id, attempt.id) {
                return Ok(Vec::new());
            }
            let changes = result.as_ref().map_err(Clone::clone).and_then(|validated| validated.build_changes(catalog));
            outcome = Some(changes.as_ref().map(drop).map_err(Clone::clone));
            Ok(changes.unwrap_or_else(|error| {
                let previous = &catalog.registrations[&id];
                let registration = Registration {
                    attempt: attempt.id,
                    site: previous.site.clone(),
                    assembly: previous.assembly.clone(),
                    state: RegistrationState::Rejected { code: error.code.into(), message: error.message },
                };
                vec![CatalogChange::PutRegistration(id.clone(), Arc::new(registration))]
            }))
        };
        match (state.update_catalog(build_changes).await, outcome) {
            (Ok(commit), Some(Ok(()))) => {
                tracing::info!(dataset = %id, version = commit.version, "registered a dataset");
                return;
            }
            (Ok(_), Some(Err(error))) => return tracing::warn!(dataset = %id, %error, "rejected a dataset"),
            (Ok(_), None) => return,
            (Err(error), _) => tracing::warn!(dataset = %id, %error, "cannot commit the end of a registration"),
        }
        if state.shutdown.run_until_cancelled(sleep(COMMIT_RETRY_INTERVAL)).await.is_none() {
            return;
        }
    }
}
