//! The effect of each option of a request on the plans and the shortcuts that derive from it.
//!
//! Each function destructures the request without `..`, so a new option does not compile until it is decided here.

use fedvar_api::query::{Calls, QueryKind, QueryRequest};
use fedvar_evaluate::{TotalsKey, Unsupported};

/// Selects the hot blocks for `request`. They hold the counts of every variant, for everybody.
pub(crate) fn select_hot_totals(request: &QueryRequest) -> Result<TotalsKey, Unsupported> {
    let QueryRequest {
        pass_only,
        // Blocks cannot answer with these.
        min_dosage,
        calls,
        filter,
        people,
        group_by,
        combine,
        dataset_limit,
        // These select the loci and the datasets.
        kind: _,
        assembly: _,
        variant: _,
        region: _,
        regions: _,
        gene: _,
        feature: _,
        transcript: _,
        padding: _,
        include_consequences: _,
        variants: _,
        target: _,
        sites: _,
        exclude_sites: _,
        skipped_sites: _,
        datasets: _,
        // These change no count.
        limit: _,
        timeout_s: _,
        include_datasets: _,
        site_detail: _,
        wait_for_sites: _,
    } = request;
    let needs_people = people.is_some() || group_by.is_some() || combine.is_some() || *min_dosage > Some(1);
    if needs_people || *calls == Some(Calls::HighQuality) || filter.is_some() || dataset_limit.is_some() {
        return Err(Unsupported);
    }
    Ok(TotalsKey { pass_only: *pass_only })
}

/// Returns the request of the frequency plan of `request`, and the highest frequency that is not common.
pub(super) fn build_frequency_request(request: &QueryRequest) -> Option<(QueryRequest, f64)> {
    let QueryRequest {
        filter,
        // The frequencies depend on these.
        assembly,
        pass_only,
        calls,
        timeout_s,
        skipped_sites,
        // The plan shares the query's target, scope and conditions on variants.
        variant: _,
        region: _,
        regions: _,
        gene: _,
        feature: _,
        transcript: _,
        padding: _,
        include_consequences: _,
        variants: _,
        target: _,
        sites: _,
        exclude_sites: _,
        datasets: _,
        // A frequency is that of everybody, and its rows are not shown.
        kind: _,
        people: _,
        group_by: _,
        combine: _,
        min_dosage: _,
        limit: _,
        include_datasets: _,
        dataset_limit: _,
        site_detail: _,
        wait_for_sites: _,
    } = request;
    let max_frequency = filter.as_ref()?.max_carrier_frequency?;
    let request = QueryRequest {
        kind: QueryKind::Records,
        assembly: assembly.clone(),
        pass_only: *pass_only,
        calls: *calls,
        timeout_s: *timeout_s,
        skipped_sites: skipped_sites.clone(),
        ..QueryRequest::default()
    };
    Some((request, max_frequency))
}

/// Returns whether a dataset without rows and coverage at the target of `request` adds nothing to its answer.
pub(super) fn allows_probe(request: &QueryRequest) -> bool {
    let QueryRequest {
        // Every dataset reports its values, its groups or its people.
        people,
        group_by,
        combine,
        // A frequency counts the people of all datasets.
        filter,
        // A stored part has every dataset of its site.
        wait_for_sites,
        // These select the loci and the datasets.
        kind: _,
        assembly: _,
        variant: _,
        region: _,
        regions: _,
        gene: _,
        feature: _,
        transcript: _,
        padding: _,
        include_consequences: _,
        variants: _,
        target: _,
        sites: _,
        exclude_sites: _,
        skipped_sites: _,
        datasets: _,
        // These apply to rows, or to the answer.
        pass_only: _,
        min_dosage: _,
        calls: _,
        dataset_limit: _,
        limit: _,
        timeout_s: _,
        include_datasets: _,
        site_detail: _,
    } = request;
    let needs_people = people.is_some() || group_by.is_some() || combine.is_some();
    let has_frequency = filter.as_ref().is_some_and(|filter| filter.max_carrier_frequency.is_some());
    !(needs_people || has_frequency || *wait_for_sites)
}
