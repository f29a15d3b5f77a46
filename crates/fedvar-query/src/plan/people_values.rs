//! The plan that finds which values of `people` the datasets without tasks have.

use std::collections::BTreeSet;
use std::sync::Arc;

use fedvar_api::query::QueryRequest;

use super::dataset::DatasetPlanner;
use super::target::TargetResolver;
use super::{Plan, Planner};

impl Planner<'_> {
    /// Returns an existence query of one base in each dataset for which `plan` has no task.
    ///
    /// Returns `None` if no column has several values, or if one of those datasets cannot be queried.
    pub(super) async fn build_value_plan(&self, plan: &Plan, resolver: &TargetResolver<'_>) -> Option<Plan> {
        let people = plan.echo.people.as_ref().filter(|people| people.values().any(|values| values.len() > 1))?;
        let (mut ids, mut regions) = (BTreeSet::new(), BTreeSet::new());
        for planned in plan.datasets.iter().filter(|planned| planned.tasks.is_empty()) {
            ids.insert(&planned.dataset.id);
            regions.insert(format!("{}:1-1", planned.dataset.contigs.values().next()?.name));
        }
        regions.first()?;
        let mut request = QueryRequest {
            assembly: plan.echo.assembly.clone(),
            regions: Some(regions.into_iter().collect()),
            people: Some(people.clone()),
            ..QueryRequest::default()
        };
        let (scope, target) = (resolver.scope, Arc::new(resolver.resolve_target(&mut request).await.ok()?));
        let mut value_plan = self.create_empty_plan(scope, request, &target, &None);
        let dataset_planner = DatasetPlanner::new(scope, &target, None, self.tuning);
        self.fill_plan(&mut value_plan, scope, &dataset_planner, |index| ids.contains(&scope.datasets[index].id))
            .ok()?;
        let planned_count = value_plan.datasets.iter().filter(|planned| !planned.tasks.is_empty()).count();
        (planned_count == ids.len()).then_some(value_plan)
    }
}
