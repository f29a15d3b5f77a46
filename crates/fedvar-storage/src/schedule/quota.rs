//! This worker's share of a site's limits on bytes per second and bytes per day.

use fedvar_protocol::catalog::Site;
use fedvar_protocol::task::UserKey;
use tokio::time::Instant;

use crate::{Allowance, DailyAllowance, ReadError};

/// An idle reader saves its rate for this many seconds.
const BURST_DURATION_S: f64 = 0.25;

const MIN_REQUEST_SIZE: u64 = 16 << 10;

/// A longer range is read in parts, so that no request holds the link or a permit for long.
const MAX_REQUEST_SIZE: u64 = 1 << 20;

pub(crate) struct ByteQuota {
    pub byte_count: u64,
    bytes_per_second: Option<f64>,
    /// A token bucket. A request may take it below zero.
    balance: f64,
    update_time: Instant,
    daily: Option<DailyAllowance>,
}

impl ByteQuota {
    pub fn new() -> Self {
        Self { byte_count: 0, bytes_per_second: None, balance: 0.0, update_time: Instant::now(), daily: None }
    }

    pub fn configure(&mut self, site: &Site, allowance: Allowance) {
        // Until now, another reader can have used the added share.
        self.refill_balance(Instant::now());
        let total_count = site.max_concurrent_reads.max(1) + allowance.excess_count;
        let share = f64::from(allowance.permit_count) / f64::from(total_count);
        self.bytes_per_second = site.max_bytes_per_second.map(|rate| rate as f64 * share.min(1.0));
        self.daily = site.max_bytes_per_day.map(|max_byte_count| {
            let pending = DailyAllowance { max_byte_count, byte_ceiling: 0, is_final: false, allows_annotation: true };
            allowance.daily.filter(|daily| daily.max_byte_count == max_byte_count).unwrap_or(pending)
        });
    }

    pub fn refill_balance(&mut self, now: Instant) {
        let elapsed_s = (now - std::mem::replace(&mut self.update_time, now)).as_secs_f64();
        self.balance =
            self.bytes_per_second.map_or(0.0, |rate| (self.balance + rate * elapsed_s).min(rate * BURST_DURATION_S));
    }

    pub fn get_max_request_size(&self) -> u64 {
        let size = self.bytes_per_second.map(|rate| (rate * BURST_DURATION_S) as u64);
        size.unwrap_or(MAX_REQUEST_SIZE).clamp(MIN_REQUEST_SIZE, MAX_REQUEST_SIZE)
    }

    pub fn is_within_daily_allowance(&self, size: u64) -> bool {
        self.daily.is_none_or(|daily| self.byte_count + size <= daily.byte_ceiling)
    }

    /// Returns whether a request of `size` bytes may start now, or an error if it cannot start today.
    pub fn check_request(&self, size: u64, user: UserKey) -> Result<bool, ReadError> {
        match self.daily {
            Some(daily) if user.is_annotation() && !daily.allows_annotation => {
                Err(ReadError::SiteUnavailable(format!(
                    "annotation can read only the first half of the site's max_bytes_per_day of {}, which is used up until 00:00 UTC",
                    daily.max_byte_count
                )))
            }
            Some(daily) if daily.is_final && !self.is_within_daily_allowance(size) => Err(ReadError::SiteUnavailable(
                format!("the site's max_bytes_per_day of {} is used up until 00:00 UTC", daily.max_byte_count),
            )),
            _ => Ok(self.balance >= 0.0 && self.is_within_daily_allowance(size)),
        }
    }

    pub fn refund_bytes(&mut self, size: u64) {
        self.byte_count -= size;
        self.balance += self.bytes_per_second.map_or(0.0, |_| size as f64);
    }

    pub fn charge_bytes(&mut self, size: u64) {
        self.byte_count += size;
        self.balance -= self.bytes_per_second.map_or(0.0, |_| size as f64);
    }
}
