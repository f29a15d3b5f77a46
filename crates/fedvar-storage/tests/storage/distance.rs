//! A site whose connections take long to open.

use std::time::Duration;

use fedvar_protocol::tuning::StorageTuning;
use tokio::time::sleep;

use crate::harness::{INTERACTIVE, create_storage, grant_permits};
use crate::model::{ModelSite, build_model_site, time_read, time_reads};

#[tokio::test(start_paused = true)]
async fn burst_at_a_distant_site_finds_a_connection_for_each_permit_and_no_more() {
    let site = ModelSite::with_latency(150);
    site.0.lock().connect_delay = Duration::from_millis(300);
    let storage = create_storage(&StorageTuning::default(), site);
    let reader = grant_permits(&storage, &build_model_site(20), 20, Duration::from_secs(3600));
    let count_connections = || storage.get_usage().values().map(|usage| usage.occupied_count).sum::<u32>();
    time_read(reader.clone(), 100, INTERACTIVE).await.unwrap();
    sleep(Duration::from_secs(80)).await;
    assert_eq!(count_connections(), 20);
    assert!(time_reads(&reader, 15, 1000, 100, INTERACTIVE).await[14] < Duration::from_millis(160));
    sleep(Duration::from_secs(400)).await;
    assert_eq!(count_connections(), 0);
}
