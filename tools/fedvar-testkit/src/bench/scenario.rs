//! The scenarios of the benchmark and their schedules of queries.

use std::time::Duration;

use fedvar_api::query::QueryKind;
use fedvar_cluster::federation::{Federation, FederationSite};
use fedvar_genome::interval::Interval;
use serde::Serialize;

use super::fault::Fault;
use super::question::schedule_questions;
use super::surge::{NORMAL_RATE, Surge};
use super::workload::{Origin, Query, Target, Workload};
use crate::model::random::{Random, Stream};
use crate::synth::hospitals::SUMMARY_PATH;

pub const USER_COUNT: usize = 2000;
/// The site that a site fault affects. It has multi-field files and does not stall.
pub const FAULTY_SITE_INDEX: usize = 2;

const SCAN_PERIOD_S: usize = 30;
const CHR22_INDEX: usize = 21;
const UNSUMMARIZED_PERIOD_S: usize = 10;
const PANEL_PERIOD_S: usize = 5;
const PANEL_VARIANT_COUNT: usize = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum ScenarioName {
    /// 400 queries/s, 200 scans every 30 s and a stalling site, for 120 s
    Peak,
    /// `peak` with `cache_ttl_s` 0 at every site
    NoCache,
    /// `peak` with uneven caps, latencies and bandwidths
    Uneven,
    /// `peak` with a panel of 500 variants every 5 s
    Panel,
    /// `peak` on `hospitals`, with 40 grouped variant counts and 10 rare-variant burdens of genes each second
    Questions,
    /// `peak` with a worker killed after 32 s
    WorkerKilled,
    /// `peak` with a worker paused after 32 s
    WorkerPaused,
    /// `peak` with the Raft leader killed after 32 s
    LeaderKilled,
    /// `peak` with the Raft leader paused after 32 s
    LeaderPaused,
    /// `peak` with the Raft leader cut from the other coordinators after 32 s
    LeaderIsolated,
    /// `peak` with a worker cut from one site after 32 s
    WorkerCut,
    /// `peak` with a coordinator cut from all workers after 32 s
    CoordinatorCut,
    /// `peak` with a quarter of the workers killed after 22 s
    WorkersLost,
    /// `peak` with every coordinator and worker killed and restarted after 22 s
    PowerLoss,
    /// `peak` while one user sends ten times its rate, uncached, and 300 scans every 15 s
    Flood,
    /// `flood` from five users
    FloodOfFive,
    /// 400 queries/s, and for 15 s three times --rate [default: 2000], from clients that retry
    Overload,
    /// `peak` with a site that refuses connections after 32 s
    SiteKilled,
    /// `peak` with a site that hangs after 32 s
    SitePaused,
    /// `peak` with a site that takes 2 s for every read
    SlowSite,
    /// 200 scans of the largest contig, with random bounds, and no other load
    Scans,
    /// One scan of the whole largest contig, without a stalling site
    Contig,
    /// 2,000 queries/s without scans
    Interactive,
    /// 10,000 queries/s on the hot genes without scans
    Hot,
    /// 400 queries/s without scans and without a stalling site
    Quiet,
    /// All rows of chr22, and no other load
    Rows,
    /// A count of one variant every 10 s, with the datasets registered without their summaries
    Unsummarized,
    /// Counts of the first 500 kb of four contigs, without summaries, stalls or a cache
    Decoding,
    /// `peak` on `hospitals`, while a lab summarizes and registers a new version every 2 s
    WeeklyUpdate,
    /// `interactive` on `hospitals`, with the versions of the summaries that leave out the withdrawn people
    SummarizedWithdrawals,
}

/// Changes to the load of a scenario.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct LoadOverrides {
    /// Interactive queries per second; each rate of a list is a separate run
    #[arg(long = "rate", value_delimiter = ',', value_name = "RATE")]
    pub rates: Vec<u32>,
    /// Length of the schedule
    #[arg(long)]
    pub duration_s: Option<u32>,
    /// Percentage of the interactive queries that are on the hot genes
    #[arg(long, value_parser = clap::value_parser!(u32).range(0..=100))]
    pub hot_percent: Option<u32>,
    /// Scans in each wave
    #[arg(long)]
    pub scan_count: Option<usize>,
    /// Variants in each list of `panel`; a list of over 10,000 is sent once in 30 s
    #[arg(long)]
    pub panel_variant_count: Option<usize>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Scenario {
    pub name: ScenarioName,
    pub rate: u32,
    pub duration_s: u32,
    pub hot_percent: u32,
    pub scan_count: usize,
    pub panel_variant_count: usize,
    pub fault: Option<Fault>,
    pub surge: Option<Surge>,
}

pub struct ScheduledQuery {
    pub send_time: Duration,
    pub user_index: usize,
    pub query: Query,
}

impl Scenario {
    /// Returns one scenario for each rate of `overrides`.
    pub fn build_variants(name: ScenarioName, overrides: &LoadOverrides) -> Vec<Self> {
        use ScenarioName::*;
        let (rate, duration_s, hot_percent, scan_count) = match name {
            Peak | NoCache | Uneven | Questions => (400, 120, 70, 200),
            Panel | SlowSite => (400, 60, 70, 200),
            WorkerKilled | WorkerPaused | LeaderKilled | LeaderPaused | SiteKilled => (400, 45, 70, 200),
            WorkerCut | CoordinatorCut | LeaderIsolated | WorkersLost | Flood | FloodOfFive => (400, 45, 70, 200),
            SitePaused | PowerLoss => (400, 65, 70, 200),
            Overload => (2000, 45, 70, 0),
            Scans => (0, 1, 0, 200),
            Contig | Rows => (0, 1, 0, 1),
            Unsummarized => (0, 60, 0, 0),
            WeeklyUpdate => (400, 45, 70, 200),
            SummarizedWithdrawals => (5000, 45, 70, 0),
            Decoding => (0, 1, 0, 4),
            Interactive => (2000, 120, 70, 0),
            Hot => (10_000, 20, 100, 0),
            Quiet => (400, 30, 70, 0),
        };
        let duration_s = overrides.duration_s.unwrap_or(duration_s);
        let hot_percent = overrides.hot_percent.unwrap_or(hot_percent);
        let build_scenario = |&rate: &u32| Self {
            name,
            rate: if name == Overload { rate.min(NORMAL_RATE) } else { rate },
            duration_s,
            hot_percent,
            scan_count: overrides.scan_count.unwrap_or(scan_count),
            panel_variant_count: overrides.panel_variant_count.unwrap_or(PANEL_VARIANT_COUNT),
            fault: Fault::for_scenario(name, duration_s),
            surge: Surge::for_scenario(name, rate, hot_percent, duration_s),
        };
        if overrides.rates.is_empty() {
            vec![build_scenario(&rate)]
        } else {
            overrides.rates.iter().map(build_scenario).collect()
        }
    }

    /// Returns whether [`Self::configure_sites`] registers every dataset with `trust_index`.
    pub fn trusts_indexes(&self) -> bool {
        matches!(self.name, ScenarioName::Unsummarized | ScenarioName::Decoding)
    }

    /// Changes the settings of the sites as the scenario requires.
    pub fn configure_sites(&self, federation: &mut Federation, seed: u64) {
        let mut random = Random::new(seed, Stream::Traffic).derive(1);
        for (site_index, site) in federation.sites.iter_mut().enumerate() {
            match self.name {
                ScenarioName::NoCache => site.cache_ttl_s = 0,
                ScenarioName::Contig | ScenarioName::Quiet => site.stall_probability = 0.0,
                ScenarioName::SlowSite if site_index == FAULTY_SITE_INDEX => {
                    (site.latency_median_ms, site.latency_p99_ms) = (2000.0, 2000.0);
                }
                ScenarioName::SummarizedWithdrawals => site.datasets[0].summary_path = Some(SUMMARY_PATH.into()),
                ScenarioName::Unsummarized => remove_summaries(site),
                ScenarioName::Decoding => {
                    remove_summaries(site);
                    (site.stall_probability, site.cache_ttl_s) = (0.0, 0);
                }
                ScenarioName::Uneven => {
                    site.max_concurrent_reads = random.draw_log_uniform(60.0, 600.0) as u32;
                    site.latency_median_ms = random.draw_log_uniform(5.0, 60.0);
                    site.latency_p99_ms = site.latency_median_ms * random.draw_log_uniform(2.0, 6.0);
                    site.bandwidth_mbit_s = Some(random.draw_log_uniform(1000.0, 10_000.0));
                }
                _ => {}
            }
        }
    }

    /// Returns all queries in the order of their send times.
    pub fn build_schedule(&self, workload: &mut Workload, seed: u64) -> Vec<ScheduledQuery> {
        let mut random = Random::new(seed, Stream::Traffic).derive(2);
        let mut queries = Vec::new();
        let duration_s = self.duration_s as usize;
        for time_s in (0..duration_s).step_by(SCAN_PERIOD_S) {
            let draw_scan = |scan_index| match self.name {
                ScenarioName::Scans => workload.draw_contig_scan(QueryKind::Count, 0, false),
                ScenarioName::Contig => workload.draw_contig_scan(QueryKind::Count, 0, true),
                ScenarioName::Rows => workload.draw_contig_scan(QueryKind::Records, CHR22_INDEX, true),
                ScenarioName::Decoding => {
                    let target =
                        Target::Region { contig_index: scan_index % CHR22_INDEX, interval: Interval::new(1, 500_000) };
                    Query { kind: QueryKind::Count, target, origin: Origin::Scan }
                }
                _ => workload.draw_scan(scan_index),
            };
            queries.extend((0..self.scan_count).map(draw_scan).map(|query| (time_s as f64, query)));
        }
        if self.name == ScenarioName::Panel {
            let period_s = if self.panel_variant_count > 10_000 { SCAN_PERIOD_S } else { PANEL_PERIOD_S };
            let times_s = (1..duration_s).step_by(period_s);
            queries.extend(times_s.map(|time_s| (time_s as f64, workload.draw_panel(self.panel_variant_count))));
        }
        if self.name == ScenarioName::Unsummarized {
            let times_s = (0..duration_s).step_by(UNSUMMARIZED_PERIOD_S);
            queries.extend(times_s.map(|time_s| (time_s as f64, workload.draw_variant_count())));
        }
        let mut time_s = 0.0;
        loop {
            time_s -= random.draw_fraction().ln() / f64::from(self.rate);
            if self.rate == 0 || time_s >= f64::from(self.duration_s) {
                break;
            }
            queries.push((time_s, workload.draw_interactive_query(f64::from(self.hot_percent) / 100.0)));
        }
        queries.sort_by(|left, right| left.0.total_cmp(&right.0));
        let schedule_query = |(time_s, query)| ScheduledQuery {
            send_time: Duration::from_secs_f64(time_s),
            user_index: random.draw_below(USER_COUNT as u64) as usize,
            query,
        };
        let mut schedule: Vec<_> = queries.into_iter().map(schedule_query).collect();
        if let Some(surge) = &self.surge {
            schedule.extend(surge.build_schedule(workload, &mut random));
        }
        if self.name == ScenarioName::Questions {
            schedule.extend(schedule_questions(self, workload, &mut random));
        }
        schedule.sort_by_key(|scheduled| scheduled.send_time);
        schedule
    }
}

fn remove_summaries(site: &mut FederationSite) {
    for dataset in &mut site.datasets {
        (dataset.summary_path, dataset.trust_index) = (None, true);
        dataset.files.iter_mut().for_each(|file| file.summary_path = None);
    }
}

impl std::fmt::Display for ScenarioName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(clap::ValueEnum::to_possible_value(self).expect("no scenario is hidden").get_name())
    }
}
