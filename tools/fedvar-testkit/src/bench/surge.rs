//! Load above the capacity, which a scenario adds to its normal load.

use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::scenario::{ScenarioName, ScheduledQuery, USER_COUNT};
use super::workload::Workload;
use crate::model::random::Random;

const START_TIME_S: u32 = 10;
const OVERLOAD_DURATION_S: u32 = 15;
/// The rate before and after an overload.
pub const NORMAL_RATE: u32 = 400;
const FLOOD_SCAN_COUNT: usize = 300;
const FLOOD_SCAN_PERIOD_S: usize = 15;
/// The flooding users follow the [`USER_COUNT`] others.
pub const MAX_FLOODING_USER_COUNT: usize = 5;

#[derive(Clone, Debug, Serialize)]
pub struct Surge {
    pub times_s: Range<u32>,
    rate: u32,
    hot_percent: u32,
    scan_count: usize,
    user_indexes: Range<usize>,
    /// Every client repeats a query after a busy response, as the command line does.
    pub has_retries: bool,
}

impl Surge {
    /// For an overload, `rate` is the highest rate that the cluster sustains.
    pub fn for_scenario(name: ScenarioName, rate: u32, hot_percent: u32, duration_s: u32) -> Option<Self> {
        let start_time_s = START_TIME_S.min(duration_s / 4);
        let create_flood = |user_count| Self {
            times_s: start_time_s..duration_s,
            rate: 10 * rate,
            hot_percent: 0,
            scan_count: FLOOD_SCAN_COUNT,
            user_indexes: USER_COUNT..USER_COUNT + user_count,
            has_retries: false,
        };
        match name {
            ScenarioName::Flood => Some(create_flood(1)),
            ScenarioName::FloodOfFive => Some(create_flood(MAX_FLOODING_USER_COUNT)),
            ScenarioName::Overload => Some(Self {
                times_s: start_time_s..duration_s.min(start_time_s + OVERLOAD_DURATION_S),
                rate: 3 * rate - rate.min(NORMAL_RATE),
                hot_percent,
                scan_count: 0,
                user_indexes: 0..USER_COUNT,
                has_retries: true,
            }),
            _ => None,
        }
    }

    pub fn build_schedule(&self, workload: &mut Workload, random: &mut Random) -> Vec<ScheduledQuery> {
        let mut queries = Vec::new();
        for time_s in self.times_s.clone().step_by(FLOOD_SCAN_PERIOD_S) {
            queries.extend((0..self.scan_count).map(|index| (f64::from(time_s), workload.draw_scan(index))));
        }
        for _ in 0..self.times_s.len() * self.rate as usize {
            let time_s = f64::from(self.times_s.end) - random.draw_fraction() * self.times_s.len() as f64;
            queries.push((time_s, workload.draw_interactive_query(f64::from(self.hot_percent) / 100.0)));
        }
        let schedule_query = |(time_s, query)| ScheduledQuery {
            send_time: Duration::from_secs_f64(time_s),
            user_index: self.user_indexes.start + random.draw_below(self.user_indexes.len() as u64) as usize,
            query,
        };
        queries.into_iter().map(schedule_query).collect()
    }
}
