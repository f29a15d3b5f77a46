//! Watches the disk's free space and the duration of its writes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::sleep;

use crate::node::Node;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const MAX_WRITE_DURATION: Duration = Duration::from_secs(2);

impl Node {
    pub fn is_disk_hung(&self) -> bool {
        let log_write_age = self.stores.read().as_ref().and_then(|stores| stores.log.get_write_age());
        let state_write_age = self.state_write_start_time.lock().map(|time| time.elapsed());
        log_write_age.max(state_write_age) > Some(MAX_WRITE_DURATION)
    }
}

pub async fn run_space_monitor(node: Arc<Node>) {
    loop {
        sleep(CHECK_INTERVAL).await;
        let disk = node.disk.clone();
        if let Ok(byte_count) = node.disk.run_blocking(move || disk.get_available_byte_count()).await {
            node.available_byte_count.store(byte_count, Ordering::Relaxed);
        }
    }
}
