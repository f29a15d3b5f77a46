//! The assembly and the datasets that a query consults.

use std::collections::BTreeSet;
use std::sync::Arc;

use fedvar_api::query::{QueryRequest, UnconsultedReason};
use fedvar_genome::assembly::resolve_assembly_name;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Assembly, Catalog, Principal};
use fedvar_protocol::dataset::Dataset;
use itertools::Itertools;

use crate::QueryError;

pub(crate) struct Scope<'a> {
    pub assembly: &'a Assembly,
    /// Sorted by site and then by ID.
    pub datasets: Vec<&'a Arc<Dataset>>,
    pub unconsulted_datasets: Vec<(Name, UnconsultedReason)>,
}

pub(crate) fn resolve_scope<'a>(
    request: &QueryRequest,
    principal: &Principal,
    catalog: &'a Catalog,
) -> Result<Scope<'a>, QueryError> {
    let assembly = find_assembly(catalog, &request.assembly)?;
    let site_ids = resolve_ids("sites", "unknown_site", &request.sites, |id| catalog.sites.contains_key(id))?;
    let dataset_ids =
        resolve_ids("datasets", "unknown_dataset", &request.datasets, |id| catalog.datasets.contains_key(id))?;
    let is_selected = |ids: &Option<BTreeSet<&str>>, id: &str| ids.as_ref().is_none_or(|ids| ids.contains(id));

    let mut scope =
        Scope { assembly, datasets: Vec::with_capacity(catalog.datasets.len()), unconsulted_datasets: Vec::new() };
    for dataset in catalog.datasets.values() {
        let reason = if dataset.assembly != assembly.id {
            UnconsultedReason::OtherAssembly
        } else if !is_selected(&site_ids, &dataset.site) || !is_selected(&dataset_ids, &dataset.id) {
            UnconsultedReason::NotSelected
        } else if !is_in_any_group(principal, &dataset.groups) {
            UnconsultedReason::AccessDenied
        } else {
            scope.datasets.push(dataset);
            continue;
        };
        scope.unconsulted_datasets.push((dataset.id.clone(), reason));
    }
    scope.datasets.sort_by(|left, right| left.site.cmp(&right.site));
    Ok(scope)
}

/// Roles give no access to data: the restriction of a site's steward also binds an admin.
fn is_in_any_group(principal: &Principal, groups: &[Name]) -> bool {
    groups.is_empty() || groups.iter().any(|group| principal.groups.contains(group))
}

fn find_assembly<'a>(catalog: &'a Catalog, name: &str) -> Result<&'a Assembly, QueryError> {
    let assembly = catalog.assemblies.get(name).or_else(|| {
        let resolved_name = resolve_assembly_name(name);
        catalog.assemblies.values().find(|assembly| resolve_assembly_name(&assembly.id) == resolved_name)
    });
    assembly.map(Arc::as_ref).ok_or_else(|| {
        let message = format!("not registered; the assemblies are [{}]", catalog.assemblies.keys().take(20).join(", "));
        QueryError::unanswerable("unknown_assembly", message).in_field("assembly", name)
    })
}

fn resolve_ids<'a>(
    field: &str,
    code: &'static str,
    ids: &'a Option<Vec<String>>,
    is_registered: impl Fn(&str) -> bool,
) -> Result<Option<BTreeSet<&'a str>>, QueryError> {
    match ids.iter().flatten().find(|id| !is_registered(id)) {
        Some(id) => Err(QueryError::unanswerable(code, "not registered").in_field(field, id)),
        None => Ok(ids.as_ref().map(|ids| ids.iter().map(String::as_str).collect())),
    }
}
