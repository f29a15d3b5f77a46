//! The assembly and the datasets that a query consults, which queries share until the catalog changes.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::{Arc, LazyLock, OnceLock};

use fedvar_api::query::{QueryRequest, UnconsultedReason};
use fedvar_genome::assembly::{HumanAssembly, resolve_assembly_name};
use fedvar_genome::contig::ContigKey;
use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Assembly, Catalog, Principal, Site};
use fedvar_protocol::dataset::{AnswerDetail, Dataset};
use itertools::Itertools;
use parking_lot::RwLock;

use super::Purpose;
use super::compiled::CompiledContig;
use super::target::find_unnamed_build;
use crate::QueryError;

/// Bounds the memory of the scopes of one catalog version.
const MAX_CACHED_SCOPE_COUNT: usize = 128;

/// Everything of a request and its user that determines the scope.
#[derive(PartialEq, Eq, Hash)]
struct ScopeKey {
    assembly: Name,
    groups: Vec<Name>,
    sites: Option<BTreeSet<Name>>,
    excluded_sites: BTreeSet<Name>,
    datasets: Option<BTreeSet<Name>>,
    /// The columns of `people`, which a dataset must have.
    required_columns: Vec<String>,
    /// With `max_carrier_frequency`, a dataset without those columns is in the frequencies.
    has_frequency_filter: bool,
    grouping_columns: Vec<String>,
    /// A field that discloses more than existence.
    disclosing_field: Option<&'static str>,
    /// A column that no dataset has is an error.
    checks_columns: bool,
}

/// The registered datasets that a query does not consult.
#[derive(Clone, Debug, Default)]
pub(crate) struct UnconsultedDatasets {
    pub reasons: Arc<Vec<(Name, UnconsultedReason)>>,
    /// For each entry of `reasons`.
    pub details: Arc<Vec<Option<String>>>,
}

impl UnconsultedDatasets {
    pub fn push_dataset(&mut self, dataset: &Dataset, (reason, detail): Exclusion) {
        Arc::make_mut(&mut self.reasons).push((dataset.id.clone(), reason));
        Arc::make_mut(&mut self.details).push(detail);
    }
}

type Exclusion = (UnconsultedReason, Option<String>);

/// Checks that `dataset` has the `columns` of `people`.
pub(super) fn check_columns<'a>(
    dataset: &Dataset,
    columns: impl IntoIterator<Item = &'a String>,
) -> Result<(), Exclusion> {
    match columns.into_iter().find(|&column| !dataset.queryable_columns.iter().any(|name| name == column)) {
        Some(column) => Err((UnconsultedReason::NotSelected, Some(format!("it has no queryable column {column}")))),
        None => Ok(()),
    }
}

pub(crate) struct ScopeContig {
    /// The spelling in one of the datasets.
    pub name: Name,
    /// Some dataset that has the columns of `people` has a record on it.
    pub has_records: bool,
    compiled: OnceLock<CompiledContig>,
}

pub(crate) struct Scope {
    pub assembly: Arc<Assembly>,
    pub user_groups: Vec<Name>,
    /// Sorted by site and then by ID. With `max_carrier_frequency`, some can lack a column of `people`.
    pub datasets: Arc<Vec<Arc<Dataset>>>,
    /// Each site with its indexes into `datasets`.
    pub sites: Vec<(Arc<Site>, Range<usize>)>,
    /// For each of `sites`, the IDs of its datasets.
    pub dataset_ids: Vec<Arc<[Name]>>,
    pub unconsulted_datasets: UnconsultedDatasets,
    /// The other assemblies of `datasets`, to which a chain maps.
    pub lifted_assemblies: Vec<Arc<Assembly>>,
    /// The scope of a variant target, if that includes datasets of other assemblies.
    pub lifted_scope: Option<Arc<Scope>>,
    /// The human build of an assembly whose ID names none.
    pub unnamed_build: Option<HumanAssembly>,
    /// The queryable columns of the datasets that are open to the user, and that the request does not select.
    pub unselected_columns: BTreeSet<Name>,
    contigs: HashMap<ContigKey, ScopeContig>,
}

/// The scopes of the latest catalog version.
#[derive(Default)]
pub(crate) struct ScopeCache(RwLock<(u64, HashMap<ScopeKey, Arc<Scope>>)>);

impl ScopeCache {
    pub fn resolve_scope(
        &self,
        request: &QueryRequest,
        principal: &Principal,
        catalog: &Catalog,
        purpose: Purpose,
    ) -> Result<Arc<Scope>, QueryError> {
        let key = ScopeKey::new(request, principal, catalog, purpose)?;
        if let (version, scopes) = &*self.0.read()
            && let Some(scope) = scopes.get(&key).filter(|_| *version == catalog.version)
        {
            return Ok(scope.clone());
        }
        let scope = Arc::new(key.build_scopes(catalog)?);
        let (version, scopes) = &mut *self.0.write();
        if *version != catalog.version || scopes.len() == MAX_CACHED_SCOPE_COUNT {
            (*version, *scopes) = (catalog.version, HashMap::new());
        }
        scopes.insert(key, scope.clone());
        Ok(scope)
    }
}

impl Scope {
    /// Returns the name with which a stated assembly is compared.
    pub fn get_build_name(&self) -> &str {
        self.unnamed_build.map_or(&self.assembly.id, |build| build.name())
    }

    pub fn find_contig(&self, key: &ContigKey) -> Option<&ScopeContig> {
        self.contigs.get(key)
    }

    /// The result is empty if no dataset has the contig.
    pub fn compile_contig(&self, key: &ContigKey) -> &CompiledContig {
        static EMPTY_CONTIG: LazyLock<CompiledContig> = LazyLock::new(CompiledContig::default);
        let compile = || CompiledContig::new(key, &self.datasets, &self.sites);
        self.find_contig(key).map_or(&EMPTY_CONTIG, |contig| contig.compiled.get_or_init(compile))
    }

    /// A dataset that is only in the frequencies has no `is_consulted`.
    fn push_dataset(&mut self, dataset: &Arc<Dataset>, catalog: &Catalog, is_consulted: bool) {
        Arc::make_mut(&mut self.datasets).push(dataset.clone());
        if !self.lifted_assemblies.iter().chain([&self.assembly]).any(|assembly| assembly.id == dataset.assembly) {
            self.lifted_assemblies.extend(catalog.assemblies.get(&dataset.assembly).cloned());
        }
        for (key, contig) in &dataset.contigs {
            let create_contig =
                || ScopeContig { name: contig.name.as_str().into(), has_records: false, compiled: OnceLock::new() };
            self.contigs.entry(key.clone()).or_insert_with(create_contig).has_records |=
                is_consulted && !contig.is_targets_only;
        }
    }
}

impl ScopeKey {
    fn new(
        request: &QueryRequest,
        principal: &Principal,
        catalog: &Catalog,
        purpose: Purpose,
    ) -> Result<Self, QueryError> {
        let is_submission = matches!(purpose, Purpose::Query | Purpose::Annotation);
        let has_frequency_filter = request.filter.as_ref().is_some_and(|filter| filter.max_carrier_frequency.is_some());
        let disclosing_fields = [
            ("people", request.people.is_some()),
            ("group_by", request.group_by.is_some()),
            ("combine", request.combine.is_some()),
            ("min_dosage", request.min_dosage > Some(1)),
            ("max_carrier_frequency", has_frequency_filter),
        ];
        Ok(Self {
            assembly: find_assembly(catalog, &request.assembly)?.id.clone(),
            groups: principal.groups.clone(),
            sites: resolve_ids("sites", "unknown_site", &request.sites, |id| catalog.sites.contains_key(id))?,
            excluded_sites: resolve_ids("exclude_sites", "unknown_site", &request.exclude_sites, |id| {
                !is_submission || catalog.sites.contains_key(id)
            })?
            .unwrap_or_default(),
            datasets: resolve_ids("datasets", "unknown_dataset", &request.datasets, |id| {
                purpose == Purpose::Subquery || catalog.datasets.contains_key(id)
            })?,
            required_columns: request.people.iter().flat_map(|people| people.keys().cloned()).collect(),
            has_frequency_filter,
            grouping_columns: request.group_by.clone().unwrap_or_default(),
            disclosing_field: disclosing_fields.into_iter().find_map(|(field, is_given)| is_given.then_some(field)),
            checks_columns: purpose != Purpose::Repetition,
        })
    }

    fn build_scopes(&self, catalog: &Catalog) -> Result<Scope, QueryError> {
        let mut scope = self.build_scope(catalog, false)?;
        let lifted_scope = (!scope.assembly.chains.is_empty()).then(|| self.build_scope(catalog, true)).transpose()?;
        scope.lifted_scope = lifted_scope.filter(|scope| !scope.lifted_assemblies.is_empty()).map(Arc::new);
        let datasets = catalog.datasets.values().filter(|dataset| self.has_access(dataset));
        let columns: BTreeSet<_> = datasets.flat_map(|dataset| &dataset.queryable_columns).map(Name::as_str).collect();
        for (field, names) in [("people", &self.required_columns), ("group_by", &self.grouping_columns)] {
            if let Some(name) = names.iter().find(|name| self.checks_columns && !columns.contains(name.as_str())) {
                let message = format!(
                    "not a queryable column of any dataset; those are [{}]",
                    columns.iter().take(20).join(", ")
                );
                return Err(QueryError::unanswerable("unknown_column", message).in_field(field, name));
            }
        }
        Ok(scope)
    }

    fn build_scope(&self, catalog: &Catalog, is_lifted: bool) -> Result<Scope, QueryError> {
        let mut scope = Scope {
            assembly: catalog.assemblies[&self.assembly].clone(),
            user_groups: self.groups.clone(),
            datasets: Arc::default(),
            sites: Vec::new(),
            dataset_ids: Vec::new(),
            unconsulted_datasets: UnconsultedDatasets::default(),
            lifted_assemblies: Vec::new(),
            lifted_scope: None,
            unnamed_build: find_unnamed_build(&catalog.assemblies[&self.assembly], catalog),
            unselected_columns: BTreeSet::new(),
            contigs: HashMap::new(),
        };
        for dataset in catalog.datasets.values() {
            if !self.required_columns.is_empty() && !self.is_selected(dataset) && self.has_access(dataset) {
                scope.unselected_columns.extend(dataset.queryable_columns.iter().cloned());
            }
            match self.check_assembly(dataset, catalog, is_lifted).and_then(|()| self.check_dataset(dataset)) {
                Ok(()) => scope.push_dataset(dataset, catalog, check_columns(dataset, &self.required_columns).is_ok()),
                Err(exclusion) => scope.unconsulted_datasets.push_dataset(dataset, exclusion),
            }
        }
        Arc::make_mut(&mut scope.datasets).sort_by(|left, right| left.site.cmp(&right.site));
        for datasets in scope.datasets.chunk_by(|left, right| left.site == right.site) {
            let (id, start) = (&datasets[0].site, scope.sites.last().map_or(0, |(_, indexes)| indexes.end));
            let site = catalog.sites.get(id).ok_or_else(|| QueryError::internal(format!("site {id} is missing")))?;
            scope.sites.push((site.clone(), start..start + datasets.len()));
            scope.dataset_ids.push(datasets.iter().map(|dataset| dataset.id.clone()).collect());
        }
        Ok(scope)
    }

    fn check_assembly(&self, dataset: &Dataset, catalog: &Catalog, is_lifted: bool) -> Result<(), Exclusion> {
        let has_reference = || catalog.assemblies.get(&dataset.assembly).is_some_and(|other| other.reference.is_some());
        let detail = if dataset.assembly == self.assembly {
            return Ok(());
        } else if !catalog.assemblies[&self.assembly].chains.contains_key(&dataset.assembly) {
            None
        } else if !has_reference() {
            Some(format!("assembly {} has no reference with which to check a lifted variant", dataset.assembly))
        } else if !is_lifted && self.check_dataset(dataset).is_ok() {
            Some("only variants are lifted, and not regions".to_owned())
        } else {
            return Ok(());
        };
        Err((UnconsultedReason::OtherAssembly, detail))
    }

    fn is_selected(&self, dataset: &Dataset) -> bool {
        let is_selected = |ids: &Option<BTreeSet<Name>>, id| ids.as_ref().is_none_or(|ids| ids.contains::<Name>(id));
        let is_site_selected = is_selected(&self.sites, &dataset.site) && !self.excluded_sites.contains(&dataset.site);
        is_site_selected && is_selected(&self.datasets, &dataset.id)
    }

    fn check_dataset(&self, dataset: &Dataset) -> Result<(), Exclusion> {
        if !self.is_selected(dataset) {
            return Err((UnconsultedReason::NotSelected, None));
        }
        if !self.has_access(dataset) {
            return Err((UnconsultedReason::AccessDenied, None));
        }
        if let Some(field) = self.disclosing_field.filter(|_| dataset.max_detail == AnswerDetail::Exists) {
            return Err((UnconsultedReason::KindNotAllowed, Some(format!("max_detail exists does not allow {field}"))));
        }
        if self.has_frequency_filter { Ok(()) } else { check_columns(dataset, &self.required_columns) }
    }

    /// Roles give no access to data: the restriction of a site's steward also binds an admin.
    fn has_access(&self, dataset: &Dataset) -> bool {
        dataset.is_open_to(&self.groups)
    }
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

fn resolve_ids(
    field: &str,
    code: &'static str,
    ids: &Option<Vec<String>>,
    is_registered: impl Fn(&str) -> bool,
) -> Result<Option<BTreeSet<Name>>, QueryError> {
    match ids.iter().flatten().find(|id| !is_registered(id)) {
        Some(id) => Err(QueryError::unanswerable(code, "not registered").in_field(field, id)),
        None => Ok(ids.as_ref().map(|ids| ids.iter().map(Name::from).collect())),
    }
}
