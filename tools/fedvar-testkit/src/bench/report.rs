//! The figures of one run, as tables and as one line.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use comfy_table::{CellAlignment, Table, presets};
use fedvar_site::Counters;
use itertools::Itertools;
use serde::Serialize;

use super::latency::{ClassGroup, ClassLatency, SecondLatency};
use super::read_metrics::ReadMetrics;
use super::resources::RoleUsage;
use super::scenario::{FAULTY_SITE_INDEX, Scenario};
use super::verify::{Status, Verification};
use crate::model::cohort::format_site_id;

const MAX_PROBLEM_COUNT: usize = 8;
const MAX_PROBLEM_LENGTH: usize = 600;

#[derive(Debug, Serialize)]
pub struct Report {
    pub scenario: Scenario,
    pub seed: u64,
    pub source_size: u64,
    pub core_count: usize,
    pub cache_mib: Option<f64>,
    pub tuning: Vec<String>,
    pub startup_time_s: f64,
    /// From the first send to the last response.
    pub run_time_s: f64,
    /// The driver's largest lag behind the schedule. It is part of the latencies.
    pub max_send_delay_ms: f64,
    pub answers: AnswerCounts,
    /// The changes of leader during the load.
    pub election_count: u64,
    pub classes: Vec<ClassLatency>,
    pub timeline: Vec<SecondLatency>,
    /// By site ID. A killed site has its counters at the time of the fault.
    pub sites: BTreeMap<String, Counters>,
    /// By site ID.
    pub reads: BTreeMap<String, ReadMetrics>,
    pub roles: BTreeMap<String, RoleUsage>,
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

impl AnswerCounts {
    pub fn new(verification: &Verification) -> Self {
        let Verification { verdicts, lost_ids, paged_row_count } = verification;
        let mut counts = Self { lost_id_count: lost_ids.len(), paged_row_count: *paged_row_count, ..Self::default() };
        let mut messages: Vec<_> = lost_ids.iter().map(|message| (1, format!("lost ID {message}"))).collect();
        for verdict in verdicts {
            let (count, message) = match &verdict.status {
                Status::Complete => (&mut counts.complete_count, None),
                Status::Busy(body) => (&mut counts.busy_count, Some((3, format!("busy: {body}")))),
                Status::Wrong(message) => (&mut counts.wrong_count, Some((0, format!("wrong: {message}")))),
                Status::Failed(message) => (&mut counts.failed_count, Some((2, format!("failed: {message}")))),
                Status::Partial { incomplete_sites, reason } => (
                    &mut counts.partial_count,
                    Some((2, format!("partial without {}: {reason}", incomplete_sites.join(", ")))),
                ),
            };
            *count += 1;
            messages.extend(message);
        }
        counts.problems = (messages.into_iter().sorted().dedup_with_count())
            .sorted_by_key(|&(count, (severity, _))| (severity, usize::MAX - count))
            .take(MAX_PROBLEM_COUNT)
            .map(|(count, (_, message))| format!("{count}x {message:.MAX_PROBLEM_LENGTH$}"))
            .collect();
        counts
    }
}

impl Report {
    fn sum_sites(&self, get_value: impl Fn(&Counters) -> u64) -> u64 {
        self.sites.values().map(get_value).sum()
    }

    pub fn count_over_cap_reads(&self) -> u64 {
        self.sum_sites(|counters| counters.over_cap_count)
    }

    /// One wrong answer, one read above a cap or one lost ID fails a run.
    pub fn has_passed(&self) -> bool {
        self.answers.wrong_count == 0 && self.answers.lost_id_count == 0 && self.count_over_cap_reads() == 0
    }

    fn find_worst(&self, groups: &[ClassGroup], get_value: impl Fn(&ClassLatency) -> f64) -> Option<f64> {
        self.classes.iter().filter(|class| groups.contains(&class.group)).map(get_value).reduce(f64::max)
    }

    /// Returns the p99 of the worst class of interactive queries, which is the benchmark's number.
    pub fn get_worst_p99_ms(&self) -> Option<f64> {
        self.find_worst(&[ClassGroup::Variant, ClassGroup::Region, ClassGroup::SiteRead], |class| class.p99_ms)
    }

    /// Returns the hedge percentage of the site that faults affect, and the mean interactive read of the others in ms.
    fn compute_read_figures(&self) -> (f64, f64) {
        let faulty_site_id = format_site_id(FAULTY_SITE_INDEX);
        let other_sites = || self.reads.iter().filter(|(id, _)| **id != faulty_site_id).map(|(_, reads)| reads);
        let duration_s: f64 = other_sites().map(|reads| reads.interactive_duration_s).sum();
        let read_count: f64 = other_sites().map(|reads| reads.interactive_read_count).sum();
        let hedge_percent = self.reads.get(&faulty_site_id).map_or(0.0, ReadMetrics::compute_hedge_percent);
        (hedge_percent, 1000.0 * duration_s / read_count.max(1.0))
    }

    /// Returns the queries that became complete in each second of the surge.
    fn compute_surge_goodput(&self) -> Option<usize> {
        let times_s = &self.scenario.surge.as_ref()?.times_s;
        let seconds = &self.timeline[times_s.start as usize..times_s.end as usize];
        seconds.iter().map(|second| second.completed_count).sum::<usize>().checked_div(seconds.len())
    }

    /// Returns the second from which every interactive query was answered, with a p99 under 1 s in each second.
    fn find_normal_time_s(&self) -> usize {
        let is_disturbed = |second: &SecondLatency| second.unanswered_count > 0 || second.p99_ms >= 1000.0;
        self.timeline.iter().rposition(is_disturbed).map_or(0, |index| index + 1)
    }

    pub fn format_summary(&self) -> String {
        let Self { scenario, answers, .. } = self;
        let find_p99 = |group| self.find_worst(&[group], |class| class.p99_ms);
        let find_max = |group| self.find_worst(&[group], |class| class.max_ms);
        let latencies = [
            ("p99", self.get_worst_p99_ms()),
            ("variant_p99", find_p99(ClassGroup::Variant)),
            ("all_p50", self.find_worst(&[ClassGroup::Interactive], |class| class.p50_ms)),
            ("all_p99", find_p99(ClassGroup::Interactive)),
            ("exists_p99", find_p99(ClassGroup::Exists)),
            ("fault_p99", find_p99(ClassGroup::AfterFault)),
            ("scan_max", find_max(ClassGroup::Scan)),
            ("panel_max", find_max(ClassGroup::Panel)),
            ("grouped_p99", find_p99(ClassGroup::GroupedCount)),
            ("burden_p99", find_p99(ClassGroup::Burden)),
        ];
        let latencies = latencies.iter().filter_map(|(name, value)| Some(format!("{name}={:.0}", (*value)?)));
        let counts = [
            ("ok", answers.complete_count),
            ("partial", answers.partial_count),
            ("busy", answers.busy_count),
            ("failed", answers.failed_count),
            ("surge_ok/s", self.compute_surge_goodput().unwrap_or(0)),
            ("elections", self.election_count as usize),
            ("WRONG", answers.wrong_count),
            ("LOST", answers.lost_id_count),
            ("OVER_CAP", self.count_over_cap_reads() as usize),
        ];
        let counts = counts.iter().filter(|entry| entry.1 > 0).map(|(name, count)| format!("{name}={count}"));
        let roles = self
            .roles
            .iter()
            .map(|(role, usage)| format!("{role:.5}={:.0}s/{}M", usage.cpu_time_s, usage.max_memory_mib));
        let (hedge_percent, read_ms) = self.compute_read_figures();
        format!(
            "{}@{} {} reads={}k/{:.1}GB/{read_ms:.0}ms hedges={hedge_percent:.0}% {}",
            scenario.name,
            scenario.rate,
            latencies.chain(counts).format(" "),
            self.sum_sites(|counters| counters.read_count) / 1000,
            self.sum_sites(|counters| counters.byte_count) as f64 / 1e9,
            roles.format(" "),
        )
    }
}

fn build_table<const N: usize>(header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> Table {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().skip(1).for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    table
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        let Self { scenario, answers, .. } = self;
        writeln!(
            formatter,
            "{}: {} queries/s for {} s, {} scans a wave, seed {}; {:.2} GB at {} sites; {} cores",
            scenario.name,
            scenario.rate,
            scenario.duration_s,
            scenario.scan_count,
            self.seed,
            self.source_size as f64 / 1e9,
            self.sites.len(),
            self.core_count,
        )?;
        let class_rows = self.classes.iter().map(|class| {
            let [p50, p99, p999, max] =
                [class.p50_ms, class.p99_ms, class.p999_ms, class.max_ms].map(|ms| format!("{ms:.0}"));
            [class.name.clone(), class.query_count.to_string(), class.unanswered_count.to_string(), p50, p99, p999, max]
        });
        let class_header = ["class", "queries", "unanswered", "p50 ms", "p99 ms", "p99.9 ms", "max ms"];
        writeln!(formatter, "\n{}", build_table(class_header, class_rows))?;
        let role_rows = self.roles.iter().map(|(role, usage)| {
            [
                role.clone(),
                usage.process_count.to_string(),
                format!("{:.1}", usage.cpu_time_s),
                usage.max_memory_mib.to_string(),
            ]
        });
        writeln!(formatter, "\n{}\n", build_table(["role", "processes", "CPU s", "max MiB"], role_rows))?;
        writeln!(
            formatter,
            "Sites: {} reads, {:.2} GB, at most {} concurrent at one site, {} above a cap",
            self.sum_sites(|counters| counters.read_count),
            self.sum_sites(|counters| counters.byte_count) as f64 / 1e9,
            self.sites.values().map(|counters| counters.max_concurrency).max().unwrap_or(0),
            self.count_over_cap_reads(),
        )?;
        let (hedge_percent, read_ms) = self.compute_read_figures();
        writeln!(
            formatter,
            "Reads: hedges added {hedge_percent:.1}% at {}; an interactive read took {read_ms:.1} ms at the other sites",
            format_site_id(FAULTY_SITE_INDEX),
        )?;
        writeln!(
            formatter,
            "Answers: {} complete, {} partial, {} busy, {} failed, {} wrong; {} lost IDs; {} rows checked by paging",
            answers.complete_count,
            answers.partial_count,
            answers.busy_count,
            answers.failed_count,
            answers.wrong_count,
            answers.lost_id_count,
            answers.paged_row_count,
        )?;
        answers.problems.iter().try_for_each(|problem| writeln!(formatter, "  {problem}"))?;
        writeln!(
            formatter,
            "Time: {:.1} s to start, {:.1} s to run; the driver lagged by at most {:.0} ms",
            self.startup_time_s, self.run_time_s, self.max_send_delay_ms
        )?;
        if let Some(goodput) = self.compute_surge_goodput() {
            writeln!(formatter, "Surge: {goodput} complete answers a second")?;
        }
        writeln!(
            formatter,
            "Stability: {} elections; all answered with a p99 under 1 s from second {}",
            self.election_count,
            self.find_normal_time_s()
        )?;
        self.get_worst_p99_ms().iter().try_for_each(|p99_ms| writeln!(formatter, "Worst class p99: {p99_ms:.0} ms"))
    }
}
