//! The scenarios of the benchmark: their traffic, faults and site settings.

use std::ops::Range;
use std::time::Duration;

use fedvar_api::admin::Resident;
use fedvar_api::query::{QueryKind, SiteDetail};
use fedvar_cluster::federation::{Federation, FederationSite};
use serde::Serialize;

use super::annotation::AnnotationLoad;
use super::fault::{Action, Disturbance, FAULTY_SITE_INDEX, Fault, ONSET_DURATION_S, SITE_ONSET_DURATION_S, Target};
use super::traffic::{CHR22_INDEX, Content, MAX_FLOODING_USER_COUNT, Stream, Timing, USER_COUNT};
use super::watches::WatchLoad;
use super::workload::Mix;
use crate::model::cohort::parse_site_id;
use crate::model::random::{self, Random};
use crate::synth::hospitals::SUMMARY_PATH;

const SCAN_PERIOD_S: u32 = 30;
const UNSUMMARIZED_PERIOD_S: u32 = 10;
const PANEL_PERIOD_S: u32 = 5;
const PANEL_VARIANT_COUNT: usize = 500;
/// One question is added for this many interactive queries.
const QUERIES_PER_QUESTION: f64 = 8.0;
const CLASSIFICATION_RATE: f64 = 10.0;
const WATCHES: WatchLoad = WatchLoad { watch_count: 100_000, user_count: 1000 };
/// Most faults begin while the second wave of scans is running.
const FAULT_TIME_S: u32 = 32;
/// The others begin between the first two waves.
const EARLY_FAULT_TIME_S: u32 = 22;
const SURGE_TIME_S: u32 = 12;
const SURGE_DURATION_S: u32 = 10;
/// The rate before and after a surge.
const PEAK_RATE: u32 = 400;
const FLOOD_SCANS: Timing = Timing::Waves { period_s: 15, query_count: 300 };
const WAITING_COUNT: usize = 100_000;
/// On average, so that no user reaches the limit of 1,000.
const WAITING_COUNT_PER_USER: usize = 800;
const OUTAGE_DURATION_S: u32 = 60;
const RESIDENT_STALE_IF_ERROR_S: u32 = 86_400;
/// Each of the small caps applies to one in this many sites.
const SMALL_CAP_PERIOD: usize = 40;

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
    /// `peak` on `hospitals`, with 10 counts a second of a gene's rare `lof` carriers with high quality and an HPO term
    Classification,
    /// `peak` for 180 s with 100,000 watched variants, while a registration opens a dataset to their owners every 5 s
    FollowUp,
    /// `peak` with a worker killed after 32 s
    WorkerKilled,
    /// `peak` with a worker paused after 32 s
    WorkerPaused,
    /// `peak` with a worker killed after 22 s, and restarted 1 s later
    WorkerRestarted,
    /// `peak` with the last worker joining after 22 s
    WorkerAdded,
    /// 20 queries/s, some sites with caps of 2 and 4, and a worker that crashes every 6 s
    CrashLoop,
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
    /// 400 queries/s, and for 10 s --surge-factor times --rate [default: 2000]
    Surge,
    /// `surge` from clients that retry after a busy response, as the command line does
    Overload,
    /// `peak` with a site that answers 503 from second 12 to 32
    SiteUnavailable,
    /// The same with a site that takes 3 s for each read
    SiteSlow,
    /// The same with a site that hangs
    SiteHung,
    /// The same with a site that refuses connections
    SiteKilled,
    /// `peak` for 150 s, with 100,000 counts that wait for a site without a cache, which answers 503 for the first minute
    Waiting,
    /// `peak` with a site whose process is paused after 32 s
    SitePaused,
    /// `peak` with a site that takes 2 s for every read from its registration on
    SlowSite,
    /// 1,000 queries/s with scans and `site_detail: hits`, while a dataset is registered again every 5 s
    Consortium,
    /// `consortium` with --resident and `cache_ttl_s` 20, while a twentieth of the sites after another is down for 60 s
    ConsortiumOutages,
    /// `peak` on `full` for 60 s, while one user runs `fedvar annotate` on a genome
    Annotate,
    /// `consortium` with --resident for 60 s, while each of 20 users runs `fedvar annotate` on a genome
    ConsortiumAnnotate,
    /// 200 scans of the largest contig, with random bounds, and no other load
    Scans,
    /// One scan of the whole largest contig, without a stalling site
    Contig,
    /// 2,000 queries/s without scans
    Interactive,
    /// 10,000 queries/s on the hot genes without scans
    Hot,
    /// 50,000 variants a second of the hot genes, for 30 s
    HotVariants,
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

/// Changes to a scenario.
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
    /// The kinds of interactive queries, in their usual proportions
    #[arg(long)]
    pub mix: Option<Mix>,
    /// Scans in each wave
    #[arg(long)]
    pub scan_count: Option<u64>,
    /// Variants in each list of `panel`; a list of over 10,000 is sent once in 30 s
    #[arg(long)]
    pub panel_variant_count: Option<usize>,
    /// The watches of `follow-up`, each of one variant [default: 100000]
    #[arg(long)]
    pub watch_count: Option<usize>,
    /// The users who own them [default: 1000]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub watch_user_count: Option<u16>,
    /// Users who run `fedvar annotate` from the start [default: 1 in `annotate`, 20 in `consortium-annotate`]
    #[arg(long)]
    pub annotator_count: Option<usize>,
    /// Genomes that each of those users annotates, one after another [default: 1]
    #[arg(long)]
    pub genome_count: Option<usize>,
    /// The counts that wait in `waiting` [default: 100000]
    #[arg(long)]
    pub waiting_count: Option<usize>,
    /// The rate of a surge or a flood, as a multiple of --rate [default: 3 and 10]
    #[arg(long, value_name = "FACTOR", value_parser = clap::value_parser!(u32).range(1..=100))]
    pub surge_factor: Option<u32>,
    /// Each of these caps replaces that of one site in 40
    #[arg(long, value_delimiter = ',', value_name = "CAP")]
    pub small_caps: Option<Vec<u32>>,
    /// Replaces the scenario's faults, such as kill:leader,at=10,for=2,every=6. The option can be repeated
    #[arg(long = "fault", value_name = "ACTION:TARGET,at=S[,for=S][,every=S]")]
    pub faults: Vec<Fault>,
    /// Sends `site_detail: hits` with each query
    #[arg(long)]
    pub only_hits: bool,
    /// Gives every site `resident: counts` and a `stale_if_error_s` of a day, and doubles the default cache of `full`
    #[arg(long)]
    pub resident: bool,
    /// Sends no Idempotency-Key, unlike the command line and Python
    #[arg(long)]
    pub no_idempotency_keys: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct Scenario {
    pub name: ScenarioName,
    pub rate: u32,
    pub duration_s: u32,
    pub scan_count: u64,
    pub streams: Vec<Stream>,
    pub annotation: Option<AnnotationLoad>,
    pub faults: Vec<Fault>,
    pub surge_times_s: Option<Range<u32>>,
    pub small_caps: Vec<u32>,
    pub watches: Option<WatchLoad>,
    pub site_detail: Option<SiteDetail>,
    pub is_resident: bool,
    pub retries_busy: bool,
    pub sends_idempotency_keys: bool,
}

/// The values that [`LoadOverrides`] can replace.
struct Load {
    rate: u32,
    duration_s: u32,
    hot_percent: u32,
    scan_count: u64,
}

impl ScenarioName {
    fn get_default_load(self) -> Load {
        use ScenarioName::*;
        let (rate, duration_s, hot_percent, scan_count) = match self {
            Peak | NoCache | Uneven | Questions => (PEAK_RATE, 120, 70, 200),
            Classification => (PEAK_RATE, 45, 70, 200),
            FollowUp => (PEAK_RATE, 180, 70, 200),
            Panel | SlowSite | Annotate => (PEAK_RATE, 60, 70, 200),
            SitePaused | PowerLoss => (PEAK_RATE, 65, 70, 200),
            WorkerKilled | WorkerPaused | WorkerRestarted | WorkerAdded | WorkerCut | WorkersLost | LeaderKilled
            | LeaderPaused | LeaderIsolated | CoordinatorCut | SiteUnavailable | SiteSlow | SiteHung | SiteKilled
            | Flood | FloodOfFive | WeeklyUpdate => (PEAK_RATE, 45, 70, 200),
            Consortium | ConsortiumOutages => (1000, 120, 70, 200),
            ConsortiumAnnotate => (1000, 60, 70, 200),
            Waiting => (PEAK_RATE, 150, 70, 200),
            CrashLoop => (20, 180, 70, 0),
            Surge | Overload => (2000, 35, 70, 0),
            Scans => (0, 1, 0, 200),
            Contig | Rows => (0, 1, 0, 1),
            Unsummarized => (0, 60, 0, 0),
            SummarizedWithdrawals => (5000, 45, 70, 0),
            Decoding => (0, 1, 0, 4),
            Interactive => (2000, 120, 70, 0),
            Hot => (10_000, 20, 100, 0),
            HotVariants => (50_000, 30, 100, 0),
            Quiet => (PEAK_RATE, 30, 70, 0),
        };
        Load { rate, duration_s, hot_percent, scan_count }
    }

    /// In a run that is shorter than the default, the fault's times shrink in proportion.
    fn build_faults(self, duration_s: u32) -> Vec<Fault> {
        use ScenarioName::*;
        let default_duration_s = self.get_default_load().duration_s;
        let scale_time = |time_s: u32| time_s * duration_s.min(default_duration_s) / default_duration_s;
        let (time_s, early_time_s) = (scale_time(FAULT_TIME_S), scale_time(EARLY_FAULT_TIME_S));
        let build_outage = |action| Fault::new(action, Target::Site, scale_time(12)).with_duration(scale_time(20));
        let registrations = Fault::new(Action::Register, Target::Dataset, 5).with_period(5);
        let fault = match self {
            WorkerKilled => Fault::new(Action::Kill, Target::Reader, time_s),
            WorkerPaused => Fault::new(Action::Pause, Target::Reader, time_s),
            WorkerCut => Fault::new(Action::CutFromSite, Target::Reader, time_s),
            WorkerRestarted => Fault::new(Action::Kill, Target::Reader, early_time_s).with_duration(1),
            WorkerAdded => Fault::new(Action::Add, Target::Worker, early_time_s),
            WorkersLost => Fault::new(Action::Kill, Target::QuarterOfWorkers, early_time_s),
            CrashLoop => Fault::new(Action::Kill, Target::Worker, 6).with_duration(0).with_period(6),
            LeaderKilled => Fault::new(Action::Kill, Target::Leader, time_s),
            LeaderPaused => Fault::new(Action::Pause, Target::Leader, time_s),
            LeaderIsolated => Fault::new(Action::CutFromCoordinators, Target::Leader, time_s),
            CoordinatorCut => Fault::new(Action::CutFromWorkers, Target::Leader, time_s),
            PowerLoss => Fault::new(Action::Kill, Target::Service, early_time_s).with_duration(0),
            Consortium | ConsortiumAnnotate => registrations,
            ConsortiumOutages => {
                let outages = Fault::new(Action::Unavailable, Target::SiteTwentieth, scale_time(10));
                return vec![outages.with_duration(OUTAGE_DURATION_S).with_period(OUTAGE_DURATION_S), registrations];
            }
            SiteUnavailable => build_outage(Action::Unavailable),
            Waiting => Fault::new(Action::Unavailable, Target::Site, 0).with_duration(scale_time(OUTAGE_DURATION_S)),
            SiteSlow => build_outage(Action::Slow),
            SiteHung => build_outage(Action::Hang),
            SiteKilled => build_outage(Action::Refuse),
            SitePaused => Fault::new(Action::Pause, Target::Site, time_s),
            _ => return Vec::new(),
        };
        vec![fault]
    }

    fn get_scan_content(self) -> Content {
        let build_content =
            |kind, contig_index, is_whole_contig| Content::ContigScan { kind, contig_index, is_whole_contig };
        match self {
            Self::Scans => build_content(QueryKind::Count, 0, false),
            Self::Contig => build_content(QueryKind::Count, 0, true),
            Self::Rows => build_content(QueryKind::Records, CHR22_INDEX, true),
            Self::Decoding => Content::ContigStart,
            _ => Content::Scan,
        }
    }
}

impl Scenario {
    /// Returns one scenario for each rate of `overrides`.
    pub fn build_variants(name: ScenarioName, overrides: &LoadOverrides) -> Vec<Self> {
        let default = name.get_default_load();
        let build_scenario = |&rate: &u32| {
            let load = Load {
                rate,
                duration_s: overrides.duration_s.unwrap_or(default.duration_s),
                hot_percent: overrides.hot_percent.unwrap_or(default.hot_percent),
                scan_count: overrides.scan_count.unwrap_or(default.scan_count),
            };
            Self::new(name, load, overrides)
        };
        let rates = if overrides.rates.is_empty() { &[default.rate] } else { &overrides.rates[..] };
        rates.iter().map(build_scenario).collect()
    }

    fn new(name: ScenarioName, load: Load, overrides: &LoadOverrides) -> Self {
        use ScenarioName::*;
        let Load { rate, duration_s, hot_percent, scan_count } = load;
        let mix = overrides.mix.unwrap_or(if name == HotVariants { Mix::Variants } else { Mix::All });
        let build_interactive = |times_s, rate: u32, hot_percent| {
            Stream::new(times_s, Timing::Random { rate: rate.into() }, Content::Interactive { mix, hot_percent })
        };
        let build_waves = |start_s, period_s, query_count, content| {
            Stream::new(start_s..duration_s, Timing::Waves { period_s, query_count }, content)
        };
        let normal_rate = if matches!(name, Surge | Overload) { rate.min(PEAK_RATE) } else { rate };
        let mut streams = vec![
            build_interactive(0..duration_s, normal_rate, hot_percent),
            build_waves(0, SCAN_PERIOD_S, scan_count, name.get_scan_content()),
        ];
        let (surge_start_s, mut surge_times_s) = (SURGE_TIME_S.min(duration_s / 3), None);
        match name {
            Panel => {
                let variant_count = overrides.panel_variant_count.unwrap_or(PANEL_VARIANT_COUNT);
                let period_s = if variant_count > 10_000 { SCAN_PERIOD_S } else { PANEL_PERIOD_S };
                streams.push(build_waves(1, period_s, 1, Content::Panel { variant_count }));
            }
            Unsummarized => streams.push(build_waves(0, UNSUMMARIZED_PERIOD_S, 1, Content::VariantCount)),
            Questions => {
                let timing = Timing::Random { rate: f64::from(rate) / QUERIES_PER_QUESTION };
                streams.push(Stream::new(0..duration_s, timing, Content::Question { hot_percent }));
            }
            Classification => {
                let timing = Timing::Random { rate: CLASSIFICATION_RATE };
                streams.push(Stream::new(0..duration_s, timing, Content::Classification { hot_percent }));
            }
            Waiting => {
                let (times_s, query_count) =
                    (duration_s / 20..duration_s / 3, overrides.waiting_count.unwrap_or(WAITING_COUNT));
                let timing = Timing::Random { rate: query_count as f64 / times_s.len() as f64 };
                let user_indexes = USER_COUNT..USER_COUNT + query_count.div_ceil(WAITING_COUNT_PER_USER).max(1);
                streams.push(Stream { user_indexes, ..Stream::new(times_s, timing, Content::WaitingCount) });
            }
            Flood | FloodOfFive => {
                let times_s = surge_times_s.insert(surge_start_s..duration_s);
                let user_count = if name == Flood { 1 } else { MAX_FLOODING_USER_COUNT };
                let flood = [
                    build_interactive(times_s.clone(), overrides.surge_factor.unwrap_or(10) * rate, 0),
                    Stream::new(times_s.clone(), FLOOD_SCANS, Content::Scan),
                ];
                streams
                    .extend(flood.map(|stream| Stream { user_indexes: USER_COUNT..USER_COUNT + user_count, ..stream }));
            }
            Surge | Overload => {
                let times_s = surge_times_s.insert(surge_start_s..duration_s.min(surge_start_s + SURGE_DURATION_S));
                let surge_rate = overrides.surge_factor.unwrap_or(3) * rate - normal_rate;
                streams.push(build_interactive(times_s.clone(), surge_rate, hot_percent));
            }
            _ => {}
        }
        // Each user costs a change of the catalog, and a short run has fewer queries than users.
        let query_count = streams.iter().map(Stream::estimate_query_count).sum::<u64>() as usize;
        for stream in streams.iter_mut().filter(|stream| stream.user_indexes.start == 0) {
            stream.user_indexes.end = query_count.clamp(1, USER_COUNT);
        }
        let annotator_count = overrides.annotator_count.unwrap_or(match name {
            Annotate => 1,
            ConsortiumAnnotate => 20,
            _ => 0,
        });
        Self {
            name,
            annotation: (annotator_count > 0).then(|| AnnotationLoad {
                user_count: annotator_count,
                genome_count: overrides.genome_count.unwrap_or(1),
            }),
            rate: normal_rate,
            duration_s,
            scan_count,
            streams,
            faults: match &overrides.faults[..] {
                [] => name.build_faults(duration_s),
                faults => faults.to_vec(),
            },
            surge_times_s,
            watches: (name == FollowUp).then(|| WatchLoad {
                watch_count: overrides.watch_count.unwrap_or(WATCHES.watch_count),
                user_count: overrides.watch_user_count.map_or(WATCHES.user_count, usize::from),
            }),
            small_caps: overrides.small_caps.clone().unwrap_or(if name == CrashLoop { vec![2, 4] } else { Vec::new() }),
            site_detail: (overrides.only_hits || matches!(name, Consortium | ConsortiumOutages | ConsortiumAnnotate))
                .then_some(SiteDetail::Hits),
            is_resident: overrides.resident || matches!(name, ConsortiumOutages | ConsortiumAnnotate),
            retries_busy: name == Overload,
            sends_idempotency_keys: !overrides.no_idempotency_keys,
        }
    }

    /// Returns whether [`Self::configure_sites`] registers every dataset with `trust_index`.
    pub fn trusts_indexes(&self) -> bool {
        self.name == ScenarioName::Unsummarized
    }

    pub fn affects_leader(&self) -> bool {
        self.faults.iter().any(|fault| fault.target == Target::Leader)
    }

    pub fn list_disturbances(&self) -> Vec<Disturbance> {
        let list_occurrences = |fault: &Fault| {
            let onset_duration_s = if fault.target.is_site() { SITE_ONSET_DURATION_S } else { ONSET_DURATION_S };
            fault.iter_occurrences(self.duration_s).map(move |times_s| Disturbance { times_s, onset_duration_s })
        };
        let surge =
            self.surge_times_s.clone().map(|times_s| Disturbance { times_s, onset_duration_s: ONSET_DURATION_S });
        self.faults
            .iter()
            .filter(|fault| fault.action != Action::Register)
            .flat_map(list_occurrences)
            .chain(surge)
            .collect()
    }

    /// Returns whether each of `site_ids` has a fault during `times`, or has had one in the 5 s before.
    pub fn expects_incomplete_sites(&self, site_ids: &[String], times: Range<Duration>) -> bool {
        let (start_s, end_s) = (times.start.as_secs() as u32, times.end.as_secs() as u32 + 1);
        let has_fault = |site_index| {
            self.faults.iter().any(|fault| {
                fault.iter_occurrences(end_s).enumerate().any(|(occurrence_index, fault_times_s)| {
                    fault.target.contains_site(occurrence_index, site_index)
                        && start_s < fault_times_s.end.saturating_add(SITE_ONSET_DURATION_S)
                })
            })
        };
        site_ids.iter().all(|id| parse_site_id(id).is_some_and(has_fault))
    }

    /// Changes the settings of the sites as the scenario requires.
    pub fn configure_sites(&self, federation: &mut Federation, seed: u64) {
        let mut random = Random::new(seed, random::Stream::Traffic).derive(1);
        for (site_index, site) in federation.sites.iter_mut().enumerate() {
            // The first sites are the largest, and one of them stalls.
            let cap_index = (site_index + SMALL_CAP_PERIOD - FAULTY_SITE_INDEX) % SMALL_CAP_PERIOD;
            site.max_concurrent_reads = *self.small_caps.get(cap_index).unwrap_or(&site.max_concurrent_reads);
            if self.is_resident {
                (site.resident, site.stale_if_error_s) = (Some(Resident::Counts), Some(RESIDENT_STALE_IF_ERROR_S));
            }
            match self.name {
                ScenarioName::ConsortiumOutages => site.cache_ttl_s = 20,
                ScenarioName::NoCache => site.cache_ttl_s = 0,
                ScenarioName::Contig | ScenarioName::Quiet => site.stall_probability = 0.0,
                ScenarioName::Waiting if site_index == FAULTY_SITE_INDEX => {
                    (site.stall_probability, site.cache_ttl_s) = (0.0, 0)
                }
                ScenarioName::SlowSite if site_index == FAULTY_SITE_INDEX => {
                    (site.latency_median_ms, site.latency_p99_ms) = (2000.0, 2000.0);
                }
                ScenarioName::SummarizedWithdrawals => site.datasets[0].summary_path = Some(SUMMARY_PATH.into()),
                ScenarioName::Unsummarized => remove_summaries(site, self.trusts_indexes()),
                ScenarioName::Decoding => {
                    remove_summaries(site, self.trusts_indexes());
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
}

fn remove_summaries(site: &mut FederationSite, trusts_index: bool) {
    for dataset in &mut site.datasets {
        (dataset.summary_path, dataset.trust_index) = (None, trusts_index);
        dataset.files.iter_mut().for_each(|file| file.summary_path = None);
    }
}

impl std::fmt::Display for ScenarioName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(clap::ValueEnum::to_possible_value(self).expect("no scenario is hidden").get_name())
    }
}
