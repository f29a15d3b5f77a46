//! Counts and latency percentiles by class of query, by phase and by second.

use std::collections::BTreeMap;
use std::time::Duration;

use fedvar_api::query::{GeneFeature, QueryKind};
use hdrhistogram::Histogram;
use itertools::Itertools;
use serde::Serialize;

use super::fault::{Phase, find_phase};
use super::outcome::Outcome;
use super::question::Question;
use super::scenario::Scenario;
use super::traffic::{Content, USER_COUNT};
use super::verify::{CheckedQuery, Status};
use super::workload::Origin;

const SIGNIFICANT_DIGIT_COUNT: u8 = 3;
const MAX_PROBLEM_COUNT: usize = 8;
const MAX_PROBLEM_LENGTH: usize = 600;
/// For each kind of problem.
const MAX_DISTINCT_MESSAGE_COUNT: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ClassGroup {
    /// With `Region`, the classes of which the worst is the benchmark's number.
    Variant,
    Region,
    /// The interactive queries that needed a site read.
    SiteRead,
    /// The admitted interactive queries that needed none.
    Cached,
    /// The interactive queries whose partial answer lacks only sites with a fault.
    LacksFaultySite,
    /// The interactive queries that went to a coordinator without a fault first, if one has a fault.
    OtherCoordinators,
    /// All interactive queries.
    Interactive,
    /// The interactive `exists` queries.
    Exists,
    Scan,
    Panel,
    GroupedCount,
    Burden,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Class {
    group: ClassGroup,
    /// The two parts of the name.
    name: [&'static str; 2],
}

/// A busy, partial, failed or wrong answer has an infinite latency, which is `null` in JSON. A partial answer that
/// lacks only sites with a fault has its own.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Latencies {
    pub query_count: u64,
    pub unanswered_count: u64,
    pub partial_count: u64,
    pub busy_count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct ClassLatency {
    pub name: String,
    pub group: ClassGroup,
    #[serde(flatten)]
    pub latencies: Latencies,
}

/// Returns the largest value of the classes in `groups`.
pub fn find_worst(classes: &[ClassLatency], groups: &[ClassGroup], get_value: fn(&Latencies) -> f64) -> Option<f64> {
    let members = classes.iter().filter(|class| groups.contains(&class.group));
    members.map(|class| get_value(&class.latencies)).reduce(f64::max)
}

/// Returns the p99 of the worst class of interactive queries, which is the benchmark's number.
pub fn find_worst_p99_ms(classes: &[ClassLatency]) -> Option<f64> {
    find_worst(classes, &[ClassGroup::Variant, ClassGroup::Region], |latencies| latencies.p99_ms)
}

#[derive(Clone, Debug, Serialize)]
pub struct PhaseLatency {
    pub phase: Phase,
    pub classes: Vec<ClassLatency>,
}

/// The interactive queries that were sent in one second.
#[derive(Clone, Debug, Serialize)]
pub struct SecondLatency {
    pub phase: Phase,
    #[serde(flatten)]
    pub latencies: Latencies,
    /// The queries of any user and class that became complete in this second.
    pub completed_count: u64,
}

#[derive(Debug, Default, Serialize)]
pub struct AnswerCounts {
    pub complete_count: usize,
    pub partial_count: usize,
    pub busy_count: usize,
    pub failed_count: usize,
    pub wrong_count: usize,
    pub lost_id_count: usize,
    /// The rows of the queries whose every page was checked.
    pub paged_row_count: usize,
    /// A sample of the messages of wrong answers, lost IDs, failures, partial answers and busy responses.
    pub problems: Vec<String>,
}

/// The latencies leave out those of flooding users.
#[derive(Debug, Serialize)]
pub struct Statistics {
    pub answers: AnswerCounts,
    /// The classes that have at least one query.
    pub classes: Vec<ClassLatency>,
    pub phases: Vec<PhaseLatency>,
    pub timeline: Vec<SecondLatency>,
    /// The driver's largest lag behind the schedule. It is part of the latencies.
    pub max_send_delay_ms: f64,
    /// The time in the run at which the last query with `wait_for_sites` ended.
    pub waiting_end_s: Option<f64>,
}

#[derive(Clone)]
struct Distribution {
    latencies_us: Histogram<u32>,
    unanswered_count: u64,
    partial_count: u64,
    busy_count: u64,
}

impl Default for Distribution {
    fn default() -> Self {
        let latencies_us = Histogram::new(SIGNIFICANT_DIGIT_COUNT).expect("the digit count is at most 5");
        Self { latencies_us, unanswered_count: 0, partial_count: 0, busy_count: 0 }
    }
}

impl Distribution {
    /// `latency` is `None` for a query without an acceptable answer.
    fn record_query(&mut self, status: &Status, latency: Option<Duration>) {
        match latency {
            Some(latency) => self.latencies_us += latency.as_micros() as u64,
            None => self.unanswered_count += 1,
        }
        self.partial_count += u64::from(matches!(status, Status::Partial { .. }));
        self.busy_count += u64::from(matches!(status, Status::Busy(_)));
    }

    fn summarize(&self) -> Latencies {
        let &Self { ref latencies_us, unanswered_count, partial_count, busy_count } = self;
        let query_count = latencies_us.len() + unanswered_count;
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|fraction| match (fraction * query_count as f64).ceil() {
                0.0 => 0.0,
                rank if rank > latencies_us.len() as f64 => f64::INFINITY,
                rank => latencies_us.value_at_quantile((rank - 0.5) / latencies_us.len() as f64) as f64 / 1000.0,
            });
        Latencies { query_count, unanswered_count, partial_count, busy_count, p50_ms, p99_ms, p999_ms, max_ms }
    }
}

/// In descending severity.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ProblemKind {
    Wrong,
    LostId,
    Failed,
    Partial,
    Busy,
}

#[derive(Clone)]
struct Second {
    phase: Phase,
    distribution: Distribution,
    completed_count: u64,
}

/// Its size does not depend on the number of queries.
pub struct StatisticsBuilder<'a> {
    scenario: &'a Scenario,
    /// By coordinator.
    has_coordinator_fault: Vec<bool>,
    answers: AnswerCounts,
    message_counts: BTreeMap<ProblemKind, BTreeMap<String, usize>>,
    classes: BTreeMap<Class, Distribution>,
    phases: BTreeMap<Phase, BTreeMap<Class, Distribution>>,
    seconds: Vec<Second>,
    max_send_delay: Duration,
    waiting_end: Option<Duration>,
}

impl<'a> StatisticsBuilder<'a> {
    pub fn new(scenario: &'a Scenario, has_coordinator_fault: Vec<bool>) -> Self {
        let disturbances = scenario.list_disturbances();
        let create_second = |second| Second {
            phase: find_phase(&disturbances, second),
            distribution: Distribution::default(),
            completed_count: 0,
        };
        Self {
            scenario,
            has_coordinator_fault,
            answers: AnswerCounts::default(),
            message_counts: BTreeMap::new(),
            classes: BTreeMap::new(),
            phases: BTreeMap::new(),
            seconds: (0..scenario.duration_s).map(create_second).collect(),
            max_send_delay: Duration::ZERO,
            waiting_end: None,
        }
    }

    pub fn record_query(&mut self, outcome: &Outcome, checked: &CheckedQuery) {
        let (send_time, status) = (outcome.arrival.send_time, &checked.status);
        self.count_answer(checked);
        self.max_send_delay = self.max_send_delay.max(outcome.send_delay);
        if let Some(second) = self.seconds.get_mut((send_time + outcome.latency).as_secs() as usize) {
            second.completed_count += u64::from(*status == Status::Complete);
        }
        if let Content::WaitingCount = self.scenario.streams[outcome.arrival.stream_index].content {
            self.waiting_end = self.waiting_end.max(Some(send_time + outcome.latency));
        }
        if checked.scheduled.user_index >= USER_COUNT {
            return;
        }
        let lacks_faulty_site = matches!(status, Status::Partial { incomplete_sites, .. }
            if self.scenario.expects_incomplete_sites(incomplete_sites, send_time..send_time + outcome.latency));
        let latency = (*status == Status::Complete || lacks_faulty_site).then_some(outcome.latency);
        let classes = self.list_classes(checked, lacks_faulty_site);
        let second = &mut self.seconds[send_time.as_secs() as usize];
        if checked.scheduled.query.is_interactive() {
            second.distribution.record_query(status, latency);
        }
        for class in classes {
            self.classes.entry(class).or_default().record_query(status, latency);
            self.phases.entry(second.phase).or_default().entry(class).or_default().record_query(status, latency);
        }
    }

    fn list_classes(&self, checked: &CheckedQuery, lacks_faulty_site: bool) -> Vec<Class> {
        use ClassGroup::*;
        let query = &checked.scheduled.query;
        let (prefix, (group, name)) = match query.origin {
            Origin::Hot | Origin::Uniform => (
                if query.origin == Origin::Hot { "hot " } else { "uniform " },
                match (checked.is_present, query.kind) {
                    (Some(true), _) => (Variant, "present variant"),
                    (Some(false), _) => (Variant, "absent variant"),
                    (None, QueryKind::Records) => (Region, "region records"),
                    (None, _) => (Region, "region count"),
                },
            ),
            Origin::Scan if query.kind == QueryKind::Records => ("", (Scan, "records scan")),
            Origin::Scan => ("", (Scan, "count scan")),
            Origin::Panel => ("", (Panel, "panel")),
            Origin::Question(Question::GroupedCount) => ("", (GroupedCount, "grouped count")),
            Origin::Question(Question::Burden(GeneFeature::Cds)) => ("", (Burden, "burden of a CDS")),
            Origin::Question(Question::Burden(_)) => ("", (Burden, "burden of a gene")),
            Origin::Classification(_) => ("", (Burden, "lof by phenotype")),
        };
        let mut classes = vec![Class { group, name: [prefix, name] }];
        if query.is_interactive() {
            let coordinator_index = checked.scheduled.coordinator_number % self.has_coordinator_fault.len();
            let is_at_other_coordinator =
                self.has_coordinator_fault.contains(&true) && !self.has_coordinator_fault[coordinator_index];
            let memberships = [
                (true, Interactive, "all interactive"),
                (checked.has_read_site, SiteRead, "needed a site read"),
                (!checked.has_read_site, Cached, "admitted, without a read"),
                (!checked.has_read_site && checked.is_present == Some(false), Cached, "absent, without a read"),
                (query.kind == QueryKind::Exists, Exists, "variant exists"),
                (lacks_faulty_site, LacksFaultySite, "lacks a faulty site"),
                (is_at_other_coordinator, OtherCoordinators, "at the other coordinators"),
            ];
            let memberships = memberships.into_iter().filter(|&(is_member, ..)| is_member);
            classes.extend(memberships.map(|(_, group, name)| Class { group, name: ["", name] }));
        }
        classes
    }

    fn count_answer(&mut self, checked: &CheckedQuery) {
        let answers = &mut self.answers;
        let (count, problem) = match &checked.status {
            Status::Complete => (&mut answers.complete_count, None),
            Status::Busy(body) => (&mut answers.busy_count, Some((ProblemKind::Busy, format!("busy: {body}")))),
            Status::Wrong(text) => (&mut answers.wrong_count, Some((ProblemKind::Wrong, format!("wrong: {text}")))),
            Status::Failed(text) => (&mut answers.failed_count, Some((ProblemKind::Failed, format!("failed: {text}")))),
            Status::Partial { incomplete_sites, reason } => (
                &mut answers.partial_count,
                Some((ProblemKind::Partial, format!("partial without {}: {reason}", incomplete_sites.join(", ")))),
            ),
        };
        *count += 1;
        answers.lost_id_count += usize::from(checked.lost_id.is_some());
        answers.paged_row_count += checked.paged_row_count;
        let lost_id = checked.lost_id.as_ref().map(|text| (ProblemKind::LostId, format!("lost ID {text}")));
        for (kind, message) in problem.into_iter().chain(lost_id) {
            let counts = self.message_counts.entry(kind).or_default();
            if counts.len() < MAX_DISTINCT_MESSAGE_COUNT || counts.contains_key(&message) {
                *counts.entry(message).or_default() += 1;
            }
        }
    }

    pub fn build(self) -> Statistics {
        let summarize_classes = |classes: &BTreeMap<Class, Distribution>| {
            let summarize_class = |(class, distribution): (&Class, &Distribution)| ClassLatency {
                name: class.name.concat(),
                group: class.group,
                latencies: distribution.summarize(),
            };
            classes.iter().map(summarize_class).collect()
        };
        let problems = (self.message_counts.values())
            .flat_map(|counts| counts.iter().sorted_by_key(|&(_, count)| std::cmp::Reverse(count)))
            .take(MAX_PROBLEM_COUNT)
            .map(|(message, count)| format!("{count}x {message:.MAX_PROBLEM_LENGTH$}"));
        let summarize_second = |&Second { phase, ref distribution, completed_count }| SecondLatency {
            phase,
            latencies: distribution.summarize(),
            completed_count,
        };
        let phases = self.phases.iter();
        Statistics {
            answers: AnswerCounts { problems: problems.collect(), ..self.answers },
            classes: summarize_classes(&self.classes),
            phases: phases
                .map(|(&phase, classes)| PhaseLatency { phase, classes: summarize_classes(classes) })
                .collect(),
            timeline: self.seconds.iter().map(summarize_second).collect(),
            max_send_delay_ms: self.max_send_delay.as_secs_f64() * 1000.0,
            waiting_end_s: self.waiting_end.map(|time| time.as_secs_f64()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unanswered_queries_count_as_infinite() {
        let mut distribution = Distribution::default();
        for latency_ms in 1..=99 {
            distribution.record_query(&Status::Complete, Some(Duration::from_millis(latency_ms)));
        }
        distribution.record_query(&Status::Busy(String::new()), None);
        let latencies = distribution.summarize();
        assert_eq!([latencies.p50_ms.round(), latencies.p99_ms.round()], [50.0, 99.0]);
        assert_eq!((latencies.p999_ms, latencies.busy_count), (f64::INFINITY, 1));
    }
}
