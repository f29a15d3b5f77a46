//! The plan that finds which values of `people` the datasets without tasks have.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fedvar_api::query::QueryRequest;
use fedvar_protocol::task::PeopleQuery;

use super::dataset::DatasetPlanner;
use super::scope::Scope;
use super::{Plan, Planner};

impl Planner<'_> {
    /// Returns an existence query of one base in each dataset for which `plan` has no task.
    ///
    /// Returns `None` if `people` has no undeclared column, or if one of those datasets cannot be queried.
    pub(super) fn build_value_plan(&self, plan: &Plan, scope: &Arc<Scope>) -> Option<Plan> {
        plan.people.list_unchecked_values().iter().find(|values| !values.is_empty())?;
        let (mut ids, mut contigs) = (BTreeSet::new(), BTreeMap::new());
        for planned in plan.datasets.iter().filter(|planned| planned.tasks.is_empty()) {
            ids.insert(&planned.dataset.id);
            let (key, contig) = planned.dataset.contigs.iter().next()?;
            contigs.insert(key.clone(), contig.name.as_str().into());
        }
        ids.first()?;
        let request = QueryRequest {
            assembly: plan.echo.assembly.clone(),
            people: plan.echo.people.clone(),
            skipped_sites: plan.echo.skipped_sites.clone(),
            ..QueryRequest::default()
        };
        let target = Arc::new(plan.target.build_first_bases(contigs));
        let mut value_plan = self.create_empty_plan(scope, request, &target, &None);
        value_plan.people = PeopleQuery { group_by: Vec::new(), ..plan.people.clone() };
        let dataset_planner = DatasetPlanner::new(scope, &target, None, self.tuning);
        self.fill_plan(&mut value_plan, scope, &dataset_planner, |index| ids.contains(&scope.datasets[index].id))
            .ok()?;
        let planned_count = value_plan.datasets.iter().filter(|planned| !planned.tasks.is_empty()).count();
        (planned_count == ids.len()).then_some(value_plan)
    }
}
