//! Timed faults, and the phases into which they divide a run.

use std::ops::Range;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use itertools::Itertools;
use serde::Serialize;

/// The site that a fault of one site affects. It has multi-field files and does not stall.
pub const FAULTY_SITE_INDEX: usize = 2;
/// The start of a run and of a node's fault is reported apart for this long.
pub const ONSET_DURATION_S: u32 = 10;
/// The same for the start and the end of a site's fault.
pub const SITE_ONSET_DURATION_S: u32 = 5;
/// `site-twentieth` is every site whose index has the same remainder.
const SITE_GROUP_COUNT: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    /// SIGKILL. The end of the fault restarts the node.
    Kill,
    /// SIGTERM. The end of the fault restarts the node.
    Stop,
    Pause,
    /// The target is stopped before the run, and starts at this time.
    Add,
    CutFromSite,
    CutFromWorkers,
    CutFromCoordinators,
    /// A site answers 503.
    Unavailable,
    /// A site accepts requests and sends nothing.
    Hang,
    /// A site refuses connections.
    Refuse,
    /// A site takes 3 s for each read.
    Slow,
    /// One dataset after another is registered again.
    Register,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Target {
    Leader,
    /// A reader of the faulty site.
    Reader,
    /// The last worker.
    Worker,
    /// One worker after another.
    NextWorker,
    QuarterOfWorkers,
    /// Every coordinator and worker.
    Service,
    Site,
    /// One twentieth of the sites after another.
    SiteTwentieth,
    Dataset,
}

impl Target {
    pub fn is_site(self) -> bool {
        matches!(self, Self::Site | Self::SiteTwentieth)
    }

    /// Returns whether the occurrence of a fault with `occurrence_index` affects the site with `site_index`.
    pub fn contains_site(self, occurrence_index: usize, site_index: usize) -> bool {
        match self {
            Self::Site => site_index == FAULTY_SITE_INDEX,
            Self::SiteTwentieth => {
                site_index % SITE_GROUP_COUNT == (FAULTY_SITE_INDEX + occurrence_index) % SITE_GROUP_COUNT
            }
            _ => false,
        }
    }
}

/// Its text form is `ACTION:TARGET,at=SECONDS[,for=SECONDS][,every=SECONDS]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Fault {
    pub action: Action,
    pub target: Target,
    pub start_s: u32,
    /// `None` lasts until the end of the run.
    pub duration_s: Option<u32>,
    pub period_s: Option<u32>,
}

impl Fault {
    pub const fn new(action: Action, target: Target, start_s: u32) -> Self {
        Self { action, target, start_s, duration_s: None, period_s: None }
    }

    pub const fn with_duration(self, duration_s: u32) -> Self {
        Self { duration_s: Some(duration_s), ..self }
    }

    pub const fn with_period(self, period_s: u32) -> Self {
        Self { period_s: Some(period_s), ..self }
    }

    /// Returns the times of each occurrence that starts before `end_s`.
    pub fn iter_occurrences(self, end_s: u32) -> impl Iterator<Item = Range<u32>> {
        let start_times_s = (self.start_s..end_s).step_by(self.period_s.unwrap_or(u32::MAX) as usize);
        start_times_s.map(move |start_s| start_s..start_s.saturating_add(self.duration_s.unwrap_or(u32::MAX)))
    }

    fn validate(self) -> Result<Self> {
        let Self { action, target, duration_s, period_s, .. } = self;
        let is_supported = match action {
            Action::Register => target == Target::Dataset,
            Action::Unavailable | Action::Hang | Action::Refuse | Action::Slow => target.is_site(),
            Action::Add => target == Target::Worker && duration_s.or(period_s).is_none(),
            Action::Pause => target != Target::Dataset,
            // A restarted site would lose its count of reads above the cap.
            _ => target != Target::Dataset && !target.is_site(),
        };
        ensure!(is_supported, "action {action:?} does not apply to target {target:?} at these times");
        if let Some(period_s) = period_s {
            let is_overlapping =
                action != Action::Register && duration_s.is_none_or(|duration_s| duration_s > period_s);
            ensure!(period_s > 0 && !is_overlapping, "every is {period_s}, expected above 0 and at least `for`");
        }
        Ok(self)
    }
}

fn parse_name<T: ValueEnum>(kind: &str, text: &str) -> Result<T> {
    T::from_str(text, false).ok().with_context(|| {
        let names =
            T::value_variants().iter().filter_map(T::to_possible_value).map(|value| value.get_name().to_owned());
        format!("{kind} is {text:?}, expected one of {}", names.format(", "))
    })
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut parts = text.split(',');
        let (action, target) = parts.next().and_then(|part| part.split_once(':')).context("expected ACTION:TARGET")?;
        let mut fault = Self::new(parse_name("action", action)?, parse_name("target", target)?, 0);
        for part in parts {
            match part.split_once('=').map(|(name, value)| (name, value.parse::<u32>())) {
                Some(("at", Ok(start_s))) => fault.start_s = start_s,
                Some(("for", Ok(duration_s))) => fault.duration_s = Some(duration_s),
                Some(("every", Ok(period_s))) => fault.period_s = Some(period_s),
                _ => bail!("{part:?} is not at=SECONDS, for=SECONDS or every=SECONDS"),
            }
        }
        fault.validate()
    }
}

/// A query belongs to the phase of the second in which it was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The first 10 s of the run.
    Start,
    Steady,
    /// The first 10 s after a node's fault or the start of a surge, or 5 s for a site.
    FaultOnset,
    Fault,
    /// The first 5 s after the end of a fault or a surge.
    Recovery,
    AfterRecovery,
}

/// One occurrence of a fault, or a surge.
pub struct Disturbance {
    pub times_s: Range<u32>,
    pub onset_duration_s: u32,
}

/// Returns the phase that the latest of `disturbances` gives to `second`.
pub fn find_phase(disturbances: &[Disturbance], second: u32) -> Phase {
    let started_disturbances = disturbances.iter().filter(|disturbance| disturbance.times_s.start <= second);
    let Some(Disturbance { times_s, onset_duration_s }) = started_disturbances.max_by_key(|item| item.times_s.start)
    else {
        return if second < ONSET_DURATION_S { Phase::Start } else { Phase::Steady };
    };
    if second < times_s.start + onset_duration_s {
        Phase::FaultOnset
    } else if second < times_s.end {
        Phase::Fault
    } else if second < times_s.end + SITE_ONSET_DURATION_S {
        Phase::Recovery
    } else {
        Phase::AfterRecovery
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn periodic_fault_has_an_occurrence_in_each_period() {
        let fault: Fault = "kill:next-worker,at=3,for=1,every=6".parse().unwrap();
        assert_eq!(fault.iter_occurrences(15).collect_vec(), [3..4, 9..10]);
    }

    #[test]
    fn invalid_fault_names_its_cause() {
        for (text, expected) in [
            ("kill", "ACTION:TARGET"),
            ("kill:driver", "expected one of leader"),
            ("slow:leader", "does not apply"),
            ("kill:leader,at=soon", "at=SECONDS"),
            ("kill:leader,every=5", "at least `for`"),
        ] {
            let message = text.parse::<Fault>().unwrap_err().to_string();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }

    #[test]
    fn outage_divides_a_run_into_phases() {
        let disturbances = [Disturbance { times_s: 12..30, onset_duration_s: SITE_ONSET_DURATION_S }];
        let lengths = (0..40).map(|second| find_phase(&disturbances, second)).dedup_with_count().collect_vec();
        use Phase::*;
        assert_eq!(
            lengths,
            [(10, Start), (2, Steady), (5, FaultOnset), (13, Fault), (5, Recovery), (5, AfterRecovery)]
        );
    }
}
