//! The figures of one run, as tables and as one line.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use comfy_table::{CellAlignment, Table, presets};
use fedvar_api::status::ResidentStatus;
use fedvar_site::Counters;
use itertools::Itertools;
use serde::Serialize;

use super::annotation::AnnotationReport;
use super::fault::{FAULTY_SITE_INDEX, Phase};
use super::read_metrics::ReadMetrics;
use super::resources::RoleUsage;
use super::scenario::Scenario;
use super::statistics::{ClassGroup, PhaseLatency, SecondLatency, Statistics, find_worst, find_worst_p99_ms};
use super::watches::WatchStatistics;
use crate::model::cohort::format_site_id;

pub const DRIVER_ROLE: &str = "driver";
/// The other roles are those of the service or of a peer.
const ENVIRONMENT_ROLES: [&str; 2] = ["site", DRIVER_ROLE];

#[derive(Debug, Serialize)]
pub struct Report {
    pub scenario: Scenario,
    pub seed: u64,
    pub source_size: u64,
    pub core_count: usize,
    pub cache_mib: Option<f64>,
    pub tuning: Vec<String>,
    /// From the start of the nodes to the last registration.
    pub startup_time_s: f64,
    /// On a computed profile, from then until the first copies of the resident data are loaded, and their state then.
    pub load_time_s: f64,
    pub resident: ResidentStatus,
    /// From the first send to the last response.
    pub run_time_s: f64,
    pub check_time_s: f64,
    /// The changes of leader during the load.
    pub election_count: u64,
    #[serde(flatten)]
    pub statistics: Statistics,
    pub annotation: Option<AnnotationReport>,
    /// By site ID.
    pub sites: BTreeMap<String, Counters>,
    /// By site ID.
    pub reads: BTreeMap<String, ReadMetrics>,
    pub roles: BTreeMap<String, RoleUsage>,
    /// By role, before the first query. Empty unless it was measured.
    pub idle_core_counts: BTreeMap<String, f64>,
    pub watches: Option<WatchStatistics>,
}

impl Report {
    fn sum_sites(&self, get_value: impl Fn(&Counters) -> u64) -> u64 {
        self.sites.values().map(get_value).sum()
    }

    pub fn count_over_cap_reads(&self) -> u64 {
        self.sum_sites(|counters| counters.over_cap_count)
    }

    /// Returns the end of the first fault.
    fn find_return_time_s(&self) -> Option<u32> {
        self.scenario.faults.first().and_then(|fault| Some(fault.start_s + fault.duration_s?))
    }

    fn count_wrong_events(&self) -> usize {
        self.watches.as_ref().map_or(0, |watches| watches.wrong_count)
    }

    /// One wrong answer or event, one read above a cap or one lost ID fails a run.
    pub fn has_passed(&self) -> bool {
        let answers = &self.statistics.answers;
        self.count_wrong_events() == 0
            && answers.wrong_count == 0
            && answers.lost_id_count == 0
            && self.count_over_cap_reads() == 0
            && self.annotation.as_ref().is_none_or(|annotation| annotation.problems.is_empty())
    }

    fn count_queries(&self) -> usize {
        let answers = &self.statistics.answers;
        answers.complete_count + answers.partial_count + answers.busy_count + answers.failed_count + answers.wrong_count
    }

    fn iter_service_roles(&self) -> impl Iterator<Item = (&String, &RoleUsage)> {
        self.roles.iter().filter(|(role, _)| !ENVIRONMENT_ROLES.contains(&role.as_str()))
    }

    /// Returns the CPU time of `role` for each query of the run, without its idle CPU time.
    fn compute_query_cpu_ms(&self, role: &str) -> f64 {
        let idle_time_s = self.idle_core_counts.get(role).unwrap_or(&0.0) * self.run_time_s;
        1000.0 * (self.roles[role].cpu_time_s - idle_time_s) / self.count_queries().max(1) as f64
    }

    fn compute_service_cpu_ms(&self) -> f64 {
        self.iter_service_roles().map(|(role, _)| self.compute_query_cpu_ms(role)).sum()
    }

    /// Returns the service's CPU time for each interactive query that was sent in `phase`, without its idle CPU time.
    fn compute_phase_cpu_ms(&self, phase: Phase) -> f64 {
        let (mut cpu_time_s, mut query_count) = (0.0, 0);
        for (index, second) in self.statistics.timeline.iter().enumerate().filter(|(_, second)| second.phase == phase) {
            query_count += second.latencies.query_count;
            for (role, usage) in self.iter_service_roles() {
                let idle_time_s = self.idle_core_counts.get(role).unwrap_or(&0.0);
                cpu_time_s += usage.cpu_timeline_s.get(index).map_or(0.0, |&time_s| f64::from(time_s) - idle_time_s);
            }
        }
        1000.0 * cpu_time_s / query_count.max(1) as f64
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
    fn compute_surge_goodput(&self) -> Option<u64> {
        let times_s = self.scenario.surge_times_s.as_ref()?;
        let seconds = &self.statistics.timeline[times_s.start as usize..times_s.end as usize];
        seconds.iter().map(|second| second.completed_count).sum::<u64>().checked_div(seconds.len() as u64)
    }

    /// Returns the second from which every interactive query was answered, with a p99 under 1 s in each second.
    fn find_normal_time_s(&self) -> usize {
        let is_disturbed =
            |SecondLatency { latencies, .. }: &_| latencies.unanswered_count > 0 || latencies.p99_ms >= 1000.0;
        self.statistics.timeline.iter().rposition(is_disturbed).map_or(0, |index| index + 1)
    }

    fn format_annotation(&self) -> Option<String> {
        let sizes = self.sites.values().map(|counters| counters.byte_count).sorted().collect_vec();
        let [median, max] = [sizes.get(sizes.len() / 2)?, sizes.last()?].map(|&size| size as f64 / 1e6);
        Some(format!("{}; a site sent {median:.0} MB at the median and {max:.0} MB at most", self.annotation.as_ref()?))
    }

    pub fn format_summary(&self) -> String {
        let Self { scenario, statistics: Statistics { answers, classes, phases, .. }, .. } = self;
        let find_p99 = |group| find_worst(classes, &[group], |latencies| latencies.p99_ms);
        let find_max = |group| find_worst(classes, &[group], |latencies| latencies.max_ms);
        let find_phase_p99 = |phase| find_worst_p99_ms(&phases.iter().find(|entry| entry.phase == phase)?.classes);
        let latencies = [
            ("p99", find_worst_p99_ms(classes)),
            ("start_p99", find_phase_p99(Phase::Start)),
            ("steady_p99", find_phase_p99(Phase::Steady)),
            ("onset_p99", find_phase_p99(Phase::FaultOnset)),
            ("fault_p99", find_phase_p99(Phase::Fault)),
            ("recovered_p99", find_phase_p99(Phase::AfterRecovery)),
            ("variant_p99", find_p99(ClassGroup::Variant)),
            ("all_p50", find_worst(classes, &[ClassGroup::Interactive], |latencies| latencies.p50_ms)),
            ("all_p99", find_p99(ClassGroup::Interactive)),
            ("exists_p99", find_p99(ClassGroup::Exists)),
            ("scan_max", find_max(ClassGroup::Scan)),
            ("panel_max", find_max(ClassGroup::Panel)),
            ("grouped_p99", find_p99(ClassGroup::GroupedCount)),
            ("burden_p99", find_p99(ClassGroup::Burden)),
            ("event_max", self.watches.as_ref().map(|watches| 1000.0 * watches.max_delay_s)),
        ];
        let latencies = latencies.iter().filter_map(|(name, value)| Some(format!("{name}={:.0}", (*value)?)));
        let counts = [
            ("ok", answers.complete_count),
            ("partial", answers.partial_count),
            ("busy", answers.busy_count),
            ("failed", answers.failed_count),
            ("surge_ok/s", self.compute_surge_goodput().unwrap_or(0) as usize),
            ("elections", self.election_count as usize),
            ("WRONG", answers.wrong_count + self.count_wrong_events()),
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
            "{}@{} {} reads={}k/{:.1}GB/{read_ms:.0}ms hedges={hedge_percent:.0}% cpu={:.3}ms {}{}",
            scenario.name,
            scenario.rate,
            latencies.chain(counts).format(" "),
            self.sum_sites(|counters| counters.read_count) / 1000,
            self.sum_sites(|counters| counters.byte_count) as f64 / 1e9,
            self.compute_service_cpu_ms(),
            roles.format(" "),
            self.format_annotation().map(|text| format!("; {text}")).unwrap_or_default(),
        )
    }

    fn build_class_table(&self) -> Table {
        let rows = self.statistics.classes.iter().map(|class| {
            let latencies = &class.latencies;
            let [p50, p99, p999, max] =
                [latencies.p50_ms, latencies.p99_ms, latencies.p999_ms, latencies.max_ms].map(|ms| format!("{ms:.0}"));
            let [queries, unanswered] =
                [latencies.query_count, latencies.unanswered_count].map(|count| count.to_string());
            [class.name.clone(), queries, unanswered, p50, p99, p999, max]
        });
        build_table(["class", "queries", "unanswered", "p50 ms", "p99 ms", "p99.9 ms", "max ms"], rows)
    }

    fn build_phase_table(&self) -> Table {
        let format_phase = |PhaseLatency { phase, classes }: &_| {
            let latencies = &classes.iter().find(|class| class.group == ClassGroup::Interactive)?.latencies;
            let format_ms = |value: Option<f64>| value.map(|ms| format!("{ms:.0}")).unwrap_or_default();
            let format_p99 = |group| format_ms(find_worst(classes, &[group], |latencies| latencies.p99_ms));
            Some([
                format!("{phase:?}"),
                latencies.query_count.to_string(),
                latencies.partial_count.to_string(),
                latencies.busy_count.to_string(),
                format_ms(find_worst_p99_ms(classes)),
                format_p99(ClassGroup::Cached),
                format_p99(ClassGroup::LacksFaultySite),
                format_p99(ClassGroup::OtherCoordinators),
                format!("{:.3}", self.compute_phase_cpu_ms(*phase)),
            ])
        };
        let header = [
            "phase",
            "queries",
            "partial",
            "busy",
            "worst p99",
            "cached p99",
            "lacks site p99",
            "other coordinators p99",
            "service CPU ms",
        ];
        build_table(header, self.statistics.phases.iter().filter_map(format_phase))
    }

    fn build_role_table(&self) -> Table {
        let rows = self.roles.iter().map(|(role, usage)| {
            [
                role.clone(),
                usage.process_count.to_string(),
                format!("{:.1}", usage.cpu_time_s),
                self.idle_core_counts.get(role).map(|core_count| format!("{core_count:.2}")).unwrap_or_default(),
                format!("{:.3}", self.compute_query_cpu_ms(role)),
                usage.max_memory_mib.to_string(),
            ]
        });
        build_table(["role", "processes", "CPU s", "idle cores", "CPU ms a query", "max MiB"], rows)
    }

    fn write_timeline(&self, formatter: &mut Formatter) -> fmt::Result {
        let seconds = self.statistics.timeline.iter().map(|second| &second.latencies);
        let p99_values = seconds.clone().map(|latencies| format!("{:.0}", latencies.p99_ms));
        writeln!(formatter, "p99 ms by second: {}", p99_values.format(" "))?;
        for (name, counts) in [
            ("Partial", seconds.clone().map(|latencies| latencies.partial_count).collect_vec()),
            ("Busy", seconds.map(|latencies| latencies.busy_count).collect_vec()),
        ] {
            if counts.iter().any(|&count| count > 0) {
                writeln!(formatter, "{name} by second: {}", counts.iter().format(" "))?;
            }
        }
        Ok(())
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
        let Self { scenario, statistics: Statistics { answers, classes, max_send_delay_ms, .. }, .. } = self;
        writeln!(
            formatter,
            "{}: {} queries/s for {} s, {} scans a wave, seed {}; {:.2} GB at {} sites; {} cores\n",
            scenario.name,
            scenario.rate,
            scenario.duration_s,
            scenario.scan_count,
            self.seed,
            self.source_size as f64 / 1e9,
            self.sites.len(),
            self.core_count,
        )?;
        for table in [self.build_class_table(), self.build_phase_table(), self.build_role_table()] {
            writeln!(formatter, "{table}\n")?;
        }
        self.write_timeline(formatter)?;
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
        self.format_annotation().iter().try_for_each(|text| writeln!(formatter, "Annotation: {text}"))?;
        answers.problems.iter().try_for_each(|problem| writeln!(formatter, "  {problem}"))?;
        writeln!(
            formatter,
            "Time: {:.1} s to start, {:.1} s to run, {:.1} s to check; the driver lagged by at most {max_send_delay_ms:.0} ms",
            self.startup_time_s, self.run_time_s, self.check_time_s
        )?;
        if let Some(fraction) = self.resident.fraction {
            let (size_gb, percent, time_s) =
                (self.resident.byte_count as f64 / 1e9, 100.0 * fraction, self.load_time_s);
            writeln!(
                formatter,
                "Resident: {size_gb:.2} GB, {percent:.0}% of the data, {time_s:.1} s after the last registration"
            )?;
        }
        if let Some((end_s, return_s)) = self.statistics.waiting_end_s.zip(self.find_return_time_s()) {
            let coordinators = &self.roles["coordinator"];
            let memory_mib = coordinators.memory_timeline_mib.get(return_s.saturating_sub(2) as usize).unwrap_or(&0);
            writeln!(
                formatter,
                "Waiting: the last query ended {:.0} s after the site's return; the coordinators had {memory_mib} MiB before it",
                end_s - f64::from(return_s)
            )?;
        }
        if let Some(watches) = &self.watches {
            let WatchStatistics {
                startup_time_s,
                registration_count,
                event_count,
                wrong_count,
                p50_delay_s,
                max_delay_s,
            } = watches;
            writeln!(
                formatter,
                "Watches: active after {startup_time_s:.0} s; {registration_count} registrations gave {event_count} events, \
                 {wrong_count} wrong, after {p50_delay_s:.1} s (p50) and at most {max_delay_s:.1} s"
            )?;
        }
        if let Some(goodput) = self.compute_surge_goodput() {
            writeln!(formatter, "Surge: {goodput} complete answers a second")?;
        }
        writeln!(
            formatter,
            "Stability: {} elections; all answered with a p99 under 1 s from second {}",
            self.election_count,
            self.find_normal_time_s()
        )?;
        writeln!(formatter, "Service CPU: {:.3} ms a query", self.compute_service_cpu_ms())?;
        find_worst_p99_ms(classes).iter().try_for_each(|p99_ms| writeln!(formatter, "Worst class p99: {p99_ms:.0} ms"))
    }
}
