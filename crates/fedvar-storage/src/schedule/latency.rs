//! Quantiles of recent latencies.

use std::collections::VecDeque;
use std::time::Duration;

/// The latest `CAPACITY` samples.
#[derive(Default)]
pub(crate) struct LatencyWindow<const CAPACITY: usize> {
    samples: VecDeque<Duration>,
    sorted_samples: Vec<Duration>,
}

impl<const CAPACITY: usize> LatencyWindow<CAPACITY> {
    pub fn record_sample(&mut self, latency: Duration) {
        if self.samples.len() == CAPACITY
            && let Some(oldest) = self.samples.pop_front()
        {
            self.sorted_samples.remove(self.sorted_samples.partition_point(|&sample| sample < oldest));
        }
        self.samples.push_back(latency);
        self.sorted_samples.insert(self.sorted_samples.partition_point(|&sample| sample < latency), latency);
    }

    pub fn len(&self) -> usize {
        self.samples.len()
    }

    pub fn get_quantile(&self, quantile: f64) -> Option<Duration> {
        let last_index = self.len().checked_sub(1)?;
        Some(self.sorted_samples[last_index.min((quantile * self.len() as f64) as usize)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_cover_only_the_latest_samples() {
        let mut window = LatencyWindow::<10>::default();
        assert_eq!(window.get_quantile(0.5), None);
        (0..100).rev().for_each(|sample| window.record_sample(Duration::from_millis(sample)));
        assert_eq!([0.0, 0.5, 1.0].map(|quantile| window.get_quantile(quantile).unwrap().as_millis()), [0, 5, 9]);
    }
}
