//! The use of cached data past `cache_ttl_s`, while its site is down and allows that with `stale_if_error_s`.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use fedvar_protocol::task::TaskError;
use tokio::time::sleep;

use crate::source::site_access::SiteAccess;

/// How often a task that waits for the site checks whether that is down.
const OUTAGE_CHECK_INTERVAL: Duration = Duration::from_millis(50);

impl SiteAccess {
    /// Returns whether the data of the object at `path`, which the site confirmed `age` ago, may answer although it has
    /// expired. If so, it raises `max_age_ms` above `cache_ttl_s`, which marks the answer as stale.
    pub fn use_stale_data(&self, path: &str, age: Duration, max_age_ms: &AtomicU64) -> bool {
        let is_usable =
            self.site.stale_if_error_ms > 0 && self.reader.can_keep_stale_data(age) && self.reader.is_in_outage(path);
        if is_usable {
            max_age_ms.fetch_max(age.as_millis() as u64 + 1, Ordering::Relaxed);
        }
        is_usable
    }

    /// Returns the result of `refresh`, or `None` as soon as `use_stale_data` holds.
    pub async fn refresh_unless_stale<T>(
        &self,
        refresh: impl Future<Output = Result<T, TaskError>>,
        use_stale_data: impl Fn() -> bool,
    ) -> Result<Option<T>, TaskError> {
        let wait_for_outage = async {
            while !use_stale_data() {
                sleep(OUTAGE_CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_outage, if self.site.stale_if_error_ms > 0 => Ok(None),
            result = refresh => match result {
                Err(TaskError::SiteUnavailable(_) | TaskError::WorkerUnavailable(_)) if use_stale_data() => Ok(None),
                result => result.map(Some),
            },
        }
    }
}
