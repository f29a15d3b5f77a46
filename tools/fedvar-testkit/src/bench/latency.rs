//! Latency percentiles by class of query.

use fedvar_api::query::{GeneFeature, QueryKind};
use itertools::{Itertools, izip};
use serde::Serialize;

use super::driver::Outcome;
use super::fault::FaultTarget;
use super::question::Question;
use super::scenario::{FAULTY_SITE_INDEX, Scenario, ScheduledQuery, USER_COUNT};
use super::verify::{Status, Verdict};
use super::workload::Origin;
use crate::model::cohort::format_site_id;

const FAULT_WINDOW_S: f64 = 10.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ClassGroup {
    Variant,
    Region,
    /// The interactive queries that needed a site read.
    SiteRead,
    /// The interactive queries sent in the 10 s after the fault.
    AfterFault,
    /// All interactive queries.
    Interactive,
    /// The interactive `exists` queries.
    Exists,
    Scan,
    Panel,
    GroupedCount,
    Burden,
}

/// A busy, partial, failed or wrong answer has an infinite latency, which is `null` in JSON.
#[derive(Clone, Debug, Serialize)]
pub struct ClassLatency {
    pub name: String,
    pub group: ClassGroup,
    pub query_count: usize,
    pub unanswered_count: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

/// The interactive queries that were sent in one second, to show when the slow ones occurred.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SecondLatency {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub unanswered_count: usize,
    /// The queries of any user and class that became complete in this second.
    pub completed_count: usize,
}

/// Returns the nearest-rank percentile of `sorted_latencies`.
fn get_percentile(sorted_latencies: &[f64], fraction: f64) -> f64 {
    sorted_latencies[(fraction * sorted_latencies.len() as f64).ceil() as usize - 1]
}

/// With a site down, the expected answer is a partial one that names that site alone.
fn compute_latency_ms(scenario: &Scenario, outcome: &Outcome, verdict: &Verdict) -> f64 {
    let is_site_down = scenario.fault.is_some_and(|fault| fault.target == FaultTarget::Site);
    let is_answered = match &verdict.status {
        Status::Complete => true,
        Status::Partial { incomplete_sites, .. } => {
            is_site_down && *incomplete_sites == [format_site_id(FAULTY_SITE_INDEX)]
        }
        _ => false,
    };
    if is_answered { outcome.latency.as_secs_f64() * 1000.0 } else { f64::INFINITY }
}

/// Returns the classes that have at least one query, and the timeline. Both leave out the latencies of flooding users.
pub fn summarize_latencies(
    scenario: &Scenario,
    schedule: &[ScheduledQuery],
    outcomes: &[Outcome],
    verdicts: &[Verdict],
) -> (Vec<ClassLatency>, Vec<SecondLatency>) {
    let samples = izip!(schedule, outcomes, verdicts)
        .filter(|(scheduled, ..)| scheduled.user_index < USER_COUNT)
        .map(|(scheduled, outcome, verdict)| (compute_latency_ms(scenario, outcome, verdict), scheduled, verdict))
        .sorted_by(|left, right| left.0.total_cmp(&right.0))
        .collect_vec();
    let mut classes = Vec::new();
    let mut add_class = |name: &str, group, is_member: &dyn Fn(&ScheduledQuery, &Verdict) -> bool| {
        let latencies =
            samples.iter().filter(|sample| is_member(sample.1, sample.2)).map(|sample| sample.0).collect_vec();
        classes.extend(latencies.last().map(|&max_ms| ClassLatency {
            name: name.to_owned(),
            group,
            query_count: latencies.len(),
            unanswered_count: latencies.iter().filter(|latency| latency.is_infinite()).count(),
            p50_ms: get_percentile(&latencies, 0.5),
            p99_ms: get_percentile(&latencies, 0.99),
            p999_ms: get_percentile(&latencies, 0.999),
            max_ms,
        }));
    };
    for (origin, origin_name) in [(Origin::Hot, "hot"), (Origin::Uniform, "uniform")] {
        for (is_present, target_name, group) in [
            (Some(true), "present variant", ClassGroup::Variant),
            (Some(false), "absent variant", ClassGroup::Variant),
            (None, "region", ClassGroup::Region),
        ] {
            add_class(&format!("{origin_name} {target_name}"), group, &|scheduled, verdict| {
                scheduled.query.origin == origin && verdict.is_present == is_present
            });
        }
    }
    add_class("needed a site read", ClassGroup::SiteRead, &|scheduled, verdict| {
        scheduled.query.is_interactive() && verdict.has_read_site
    });
    add_class("all interactive", ClassGroup::Interactive, &|scheduled, _| scheduled.query.is_interactive());
    add_class("variant exists", ClassGroup::Exists, &|scheduled, _| {
        scheduled.query.is_interactive() && scheduled.query.kind == QueryKind::Exists
    });
    if let Some(fault) = scenario.fault {
        add_class("10 s after the fault", ClassGroup::AfterFault, &|scheduled, _| {
            let elapsed_s = scheduled.send_time.as_secs_f64() - fault.time_s;
            scheduled.query.is_interactive() && (0.0..FAULT_WINDOW_S).contains(&elapsed_s)
        });
    }
    for (kind, name) in [(QueryKind::Count, "count scan"), (QueryKind::Records, "records scan")] {
        add_class(name, ClassGroup::Scan, &|scheduled, _| {
            scheduled.query.origin == Origin::Scan && scheduled.query.kind == kind
        });
    }
    add_class("panel", ClassGroup::Panel, &|scheduled, _| scheduled.query.origin == Origin::Panel);
    for (name, group, question) in [
        ("grouped count", ClassGroup::GroupedCount, Question::GroupedCount),
        ("burden of a CDS", ClassGroup::Burden, Question::Burden(GeneFeature::Cds)),
        ("burden of a gene", ClassGroup::Burden, Question::Burden(GeneFeature::Gene)),
    ] {
        add_class(name, group, &|scheduled, _| scheduled.query.origin == Origin::Question(question));
    }

    let mut latencies_by_second = vec![Vec::new(); scenario.duration_s as usize];
    for (latency, scheduled, _) in samples.iter().filter(|sample| sample.1.query.is_interactive()) {
        latencies_by_second[scheduled.send_time.as_secs() as usize].push(*latency);
    }
    let summarize_second = |latencies: &Vec<f64>| match latencies.as_slice() {
        [] => SecondLatency::default(),
        _ => SecondLatency {
            p50_ms: get_percentile(latencies, 0.5),
            p99_ms: get_percentile(latencies, 0.99),
            unanswered_count: latencies.iter().filter(|latency| latency.is_infinite()).count(),
            completed_count: 0,
        },
    };
    let mut timeline = latencies_by_second.iter().map(summarize_second).collect_vec();
    for (scheduled, outcome, verdict) in izip!(schedule, outcomes, verdicts) {
        if let Some(second) = timeline.get_mut((scheduled.send_time + outcome.latency).as_secs() as usize) {
            second.completed_count += usize::from(verdict.status == Status::Complete);
        }
    }
    (classes, timeline)
}
