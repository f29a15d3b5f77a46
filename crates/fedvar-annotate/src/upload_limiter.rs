//! Lowers the number of concurrent requests until each upload has the rate that a coordinator requires.

use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::Result;
use fedvar_client::ClientError;
use tokio::sync::Semaphore;

const REQUEST_TIMEOUT_STATUS: u16 = 408;

pub struct UploadLimiter {
    permits: Semaphore,
    total_permit_count: u32,
    /// What one request takes.
    request_permit_count: AtomicU32,
}

impl UploadLimiter {
    pub fn new(concurrency: usize) -> Self {
        Self {
            permits: Semaphore::new(concurrency),
            total_permit_count: concurrency as u32,
            request_permit_count: 1.into(),
        }
    }

    /// Repeats `send` at half the concurrency while its body is too slow, until it has run alone.
    pub async fn send_request<T, F: Future<Output = Result<T>>>(&self, send: impl Fn() -> F) -> Result<T> {
        let is_too_slow = |error: &anyhow::Error| {
            error.downcast_ref().and_then(ClientError::get_status) == Some(REQUEST_TIMEOUT_STATUS)
        };
        loop {
            let permit_count = self.request_permit_count.load(Ordering::Relaxed);
            let _permits = self.permits.acquire_many(permit_count).await.expect("it is never closed");
            match send().await {
                Err(error) if is_too_slow(&error) && permit_count < self.total_permit_count => {
                    let next_count = self.total_permit_count.min(2 * permit_count);
                    self.request_permit_count.fetch_max(next_count, Ordering::Relaxed);
                }
                result => return result,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use fedvar_api::error::ErrorDetail;

    use super::*;

    async fn send_batches(link_capacity: u32) -> Result<Vec<()>> {
        let (limiter, upload_count) = (UploadLimiter::new(18), AtomicU32::new(0));
        let upload = || async {
            let concurrency = upload_count.fetch_add(1, Ordering::Relaxed) + 1;
            tokio::task::yield_now().await;
            let concurrency = concurrency.max(upload_count.fetch_sub(1, Ordering::Relaxed));
            let error = ErrorDetail { code: "request_timeout".into(), message: String::new() };
            anyhow::ensure!(concurrency <= link_capacity, ClientError::Api { status: 408, error, retry_after: None });
            Ok(())
        };
        futures::future::try_join_all((0..18).map(|_| limiter.send_request(upload))).await
    }

    #[tokio::test]
    async fn uploads_fail_only_if_one_alone_is_too_slow() {
        assert_eq!(send_batches(1).await.unwrap().len(), 18);
        assert!(send_batches(0).await.is_err());
    }
}
