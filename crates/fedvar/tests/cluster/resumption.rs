//! A local cluster keeps its catalog when it is resumed.

use std::path::Path;

use fedvar_api::admin::{DatasetList, SiteList, SiteUpdate};
use fedvar_api::query::QueryState;
use fedvar_cluster::{Cluster, ClusterOptions};
use fedvar_testkit::model::ModelOptions;
use fedvar_testkit::synth::generate_federation;
use indicatif::ProgressBar;
use serde_json::json;

use crate::harness::{EXECUTABLE, TIMEOUT};
use crate::limits::build_options;

#[tokio::test(flavor = "multi_thread")]
async fn resumption_with_tls_keeps_a_lower_cap_and_a_deletion() {
    let (directory, progress) = (tempfile::tempdir().unwrap(), &ProgressBar::hidden());
    let path = directory.path().join("federation");
    let model_options = ModelOptions { site_count: 2, scale: 0.05, ..ModelOptions::default() };
    let federation = generate_federation(&model_options, &path, progress).unwrap();
    let start_cluster = async |tls| {
        let options = ClusterOptions { directory: directory.path().join("cluster"), tls, ..build_options(&[]) };
        Cluster::start(Path::new(EXECUTABLE), &options, Some((&path, &federation)), progress).await.unwrap()
    };
    let (cluster, site) = (start_cluster(false).await, &federation.sites[0]);
    let update = SiteUpdate { max_concurrent_reads: Some(5), ..SiteUpdate::default() };
    cluster.get_client().update_site(&site.id, &update).await.unwrap();
    cluster.get_client().delete_resource("datasets", &site.datasets[0].id).await.unwrap();
    cluster.stop().await;

    let cluster = start_cluster(true).await;
    let client = cluster.get_client().with_retry_timeout(TIMEOUT);
    let sites = client.get_collection::<SiteList>("sites").await.unwrap().sites;
    assert_eq!(sites.iter().find(|other| other.id == site.id).unwrap().max_concurrent_reads, 5);
    let datasets = client.get_collection::<DatasetList>("datasets").await.unwrap().datasets;
    assert!(datasets.iter().all(|dataset| dataset.id != site.datasets[0].id));
    let contig = &datasets[0].active.as_ref().unwrap().contigs[0];
    let query = json!({"kind": "exists", "assembly": federation.assembly, "region": contig,
        "datasets": [datasets[0].id], "timeout_s": TIMEOUT.as_secs()});
    let document = client.run_query(&serde_json::from_value(query).unwrap()).await.unwrap();
    assert_eq!(document.state, QueryState::Complete, "{document:?}");
}
