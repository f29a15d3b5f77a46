//! The streams of queries that a scenario sends. A query is a function of its arrival, so no schedule is stored.

use std::ops::Range;
use std::time::Duration;

use fedvar_api::query::QueryKind;
use fedvar_genome::interval::Interval;
use serde::{Deserialize, Serialize};

use super::question::draw_question;
use super::workload::{Mix, Origin, Query, Target, Workload};
use crate::model::Model;
use crate::model::random::{self, Random};
use crate::synth::phenotypes::Term;

pub const USER_COUNT: usize = 2000;
/// The flooding users follow the [`USER_COUNT`] others.
pub const MAX_FLOODING_USER_COUNT: usize = 5;
pub const CHR22_INDEX: usize = 21;
/// A query of the usual mix costs a sender 0.10 to 0.17 ms. One that is busier falls behind in a cold start, and its
/// backlog then counts as latency of the service.
const MAX_SENDER_RATE: f64 = 1500.0;

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Timing {
    /// Poisson arrivals.
    Random { rate: f64 },
    /// `query_count` queries at the start of each period.
    Waves { period_s: u32, query_count: u64 },
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Content {
    Interactive {
        mix: Mix,
        hot_percent: u32,
    },
    Question {
        hot_percent: u32,
    },
    Classification {
        hot_percent: u32,
    },
    Scan,
    ContigScan {
        kind: QueryKind,
        contig_index: usize,
        is_whole_contig: bool,
    },
    /// A count of the first 500 kb of one contig after another.
    ContigStart,
    Panel {
        variant_count: usize,
    },
    VariantCount,
    /// A count of a variant with `wait_for_sites`. It is read after the schedule's end.
    WaitingCount,
}

#[derive(Clone, Debug, Serialize)]
pub struct Stream {
    pub times_s: Range<u32>,
    pub timing: Timing,
    pub content: Content,
    pub user_indexes: Range<usize>,
}

impl Stream {
    pub fn new(times_s: Range<u32>, timing: Timing, content: Content) -> Self {
        Self { times_s, timing, content, user_indexes: 0..USER_COUNT }
    }

    /// Returns the number of threads that send the stream.
    pub fn count_senders(&self) -> u64 {
        match self.timing {
            Timing::Random { rate } => (rate / MAX_SENDER_RATE).ceil() as u64,
            Timing::Waves { query_count, .. } => query_count.min(1),
        }
    }

    pub fn estimate_query_count(&self) -> u64 {
        match self.timing {
            Timing::Random { rate } => (rate * self.times_s.len() as f64) as u64,
            Timing::Waves { period_s, query_count } => {
                query_count * (self.times_s.len() as u64).div_ceil(period_s.into())
            }
        }
    }
}

/// Identifies one query of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    pub stream_index: usize,
    /// Unique within the stream.
    pub query_index: u64,
    pub send_time: Duration,
}

pub struct ScheduledQuery {
    pub user_index: usize,
    /// The coordinator that gets the first attempt is this number modulo their count.
    pub coordinator_number: usize,
    pub query: Query,
}

pub struct Traffic<'a> {
    streams: &'a [Stream],
    workload: Workload<'a>,
    random: Random,
}

impl<'a> Traffic<'a> {
    pub fn new(model: &'a Model, streams: &'a [Stream], seed: u64) -> Self {
        Self { streams, workload: Workload::new(model, seed), random: Random::new(seed, random::Stream::Traffic) }
    }

    /// Returns one sender's share of a stream, in the order of the send times.
    pub fn iter_arrivals(&self, stream_index: usize, sender_index: u64) -> impl Iterator<Item = Arrival> {
        let Stream { ref times_s, timing, .. } = self.streams[stream_index];
        let sender_count = self.streams[stream_index].count_senders();
        let mut random = self.random.derive(2).derive(stream_index as u64).derive(sender_index);
        let mut offset_s = 0.0;
        (sender_index..).step_by(sender_count as usize).map_while(move |query_index| {
            offset_s = match timing {
                Timing::Random { rate } => offset_s - random.draw_fraction().ln() * sender_count as f64 / rate,
                Timing::Waves { period_s, query_count } => (query_index / query_count * u64::from(period_s)) as f64,
            };
            let send_time = Duration::from_secs_f64(f64::from(times_s.start) + offset_s);
            (send_time.as_secs() < times_s.end.into()).then_some(Arrival { stream_index, query_index, send_time })
        })
    }

    pub fn build_query(&self, arrival: Arrival) -> ScheduledQuery {
        let Stream { content, ref user_indexes, .. } = self.streams[arrival.stream_index];
        let mut random = self.random.derive(3).derive(arrival.stream_index as u64).derive(arrival.query_index);
        let (mut workload, query_index) =
            (self.workload.fork(random.derive(0), arrival.send_time), arrival.query_index as usize);
        let query = match content {
            Content::Interactive { mix, hot_percent } => workload.draw_query(mix, f64::from(hot_percent) / 100.0),
            Content::Question { hot_percent } => {
                draw_question(&mut workload, query_index, random.draw_bool(f64::from(hot_percent) / 100.0))
            }
            Content::Classification { hot_percent } => Query {
                kind: QueryKind::Count,
                target: workload.draw_gene(random.draw_bool(f64::from(hot_percent) / 100.0)),
                origin: Origin::Classification(Term::draw_term(&mut random)),
            },
            Content::Scan => workload.draw_scan(query_index),
            Content::ContigScan { kind, contig_index, is_whole_contig } => {
                workload.draw_contig_scan(kind, contig_index, is_whole_contig)
            }
            Content::ContigStart => {
                let (contig_index, interval) = (query_index % CHR22_INDEX, Interval::new(1, 500_000));
                Query {
                    kind: QueryKind::Count,
                    target: Target::Region { contig_index, interval },
                    origin: Origin::Scan,
                }
            }
            Content::Panel { variant_count } => workload.draw_panel(variant_count),
            Content::VariantCount | Content::WaitingCount => workload.draw_variant_count(),
        };
        ScheduledQuery {
            user_index: user_indexes.start + random.draw_below(user_indexes.len() as u64) as usize,
            coordinator_number: random.draw_below(u32::MAX.into()) as usize,
            query,
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;
    use crate::model::ModelOptions;

    #[test]
    fn senders_divide_the_rate_of_a_stream() {
        let model = Model::new(ModelOptions::default()).unwrap();
        let streams = [Stream::new(1..3, Timing::Random { rate: 50_000.0 }, Content::VariantCount)];
        let traffic = Traffic::new(&model, &streams, 1);
        let senders = 0..streams[0].count_senders();
        let arrivals = senders.flat_map(|sender_index| traffic.iter_arrivals(0, sender_index)).collect_vec();
        assert!((98_000..102_000).contains(&arrivals.len()), "{} arrivals", arrivals.len());
        assert!(arrivals.iter().map(|arrival| arrival.query_index).all_unique());
        assert!(arrivals.iter().all(|arrival| (1..3).contains(&arrival.send_time.as_secs())));
    }

    #[test]
    fn waves_start_at_each_period() {
        let model = Model::new(ModelOptions::default()).unwrap();
        let streams = [Stream::new(1..61, Timing::Waves { period_s: 30, query_count: 2 }, Content::Scan)];
        let traffic = Traffic::new(&model, &streams, 1);
        let times_s = traffic.iter_arrivals(0, 0).map(|arrival| arrival.send_time.as_secs()).collect_vec();
        assert_eq!(times_s, [1, 1, 31, 31]);
    }
}
