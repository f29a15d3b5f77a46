//! Certificates, status, metrics, draining and rolling restarts.

use std::process::Stdio;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use fedvar_api::query::{QueryDocument, QueryRequest, QueryState};
use fedvar_api::status::{ClusterStatus, SiteHealth};
use fedvar_client::{Client, ClientConfig, Method, Request, generate_idempotency_key};
use fedvar_cluster::{ClusterOptions, Role, Signal};
use fedvar_protocol::monitoring::FetchMetrics;
use fedvar_protocol::protocol::FetchDataset;
use fedvar_rpc::{Lane, Transport};
use fedvar_site::FaultKind;
use futures::future::join_all;
use serde_json::json;

use crate::harness::{TIMEOUT, TestCluster, wait_until};
use crate::http_fixture::{NO_BODY, start_with_two_sites};

async fn get_status(test: &TestCluster) -> ClusterStatus {
    test.client.get_collection("status").await.unwrap()
}

fn get_rpc_address(test: &TestCluster, node_index: usize) -> &str {
    test.cluster.get_description().nodes[node_index].rpc_address.as_deref().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn process_without_a_cluster_certificate_cannot_call_or_join() {
    let options = ClusterOptions { coordinators: Some(1), workers: Some(1), tls: true, ..ClusterOptions::default() };
    let test = TestCluster::start_with_options(options).await;
    let own_directory = test.cluster.get_directory().join("certificates");
    // The outsider trusts the cluster's authority, and has a certificate of another one.
    let foreign_directory = test.directory.path().join("foreign");
    assert_eq!(test.run_command(&["certificates", "--directory", foreign_directory.to_str().unwrap()]).await.0, 0);
    let authorities = [&own_directory, &foreign_directory].map(|path| std::fs::read(path.join("ca.pem")).unwrap());
    std::fs::write(foreign_directory.join("ca.pem"), authorities.concat()).unwrap();
    let (coordinator_address, worker_address) = (get_rpc_address(&test, 0), get_rpc_address(&test, 1));
    for directory in [Some(&own_directory), Some(&foreign_directory), None] {
        let transport = Transport::new(directory.map(AsRef::as_ref)).unwrap();
        let get_channel = |address| transport.get_channel(address, Lane::Control);
        let is_served = [
            get_channel(coordinator_address).call(&FetchDataset { version: 1, offset: 0 }).await.is_ok(),
            get_channel(worker_address).call(&FetchMetrics).await.is_ok(),
        ];
        assert_eq!(is_served, [directory == Some(&own_directory); 2], "{directory:?}");
    }

    let count_refusals = || {
        let log = std::fs::read_to_string(&test.cluster.get_description().nodes[0].log_path).unwrap();
        log.matches("refused a node connection").count()
    };
    let refusal_count = count_refusals();
    let mut command = test.create_command(&["worker", "--listen=127.0.0.1:0", "--coordinators", coordinator_address]);
    command.arg("--certificate-directory").arg(&foreign_directory).arg("--data-directory").arg(&foreign_directory);
    let mut outsider = command.stderr(Stdio::null()).spawn().unwrap();
    wait_until("the outsider is refused", async || count_refusals() > refusal_count + 1).await;
    assert!(get_status(&test).await.workers.iter().all(|worker| worker.rpc_address == worker_address));
    outsider.kill().await.unwrap();

    let config = test.cluster.get_description().build_client_config();
    let plain_urls = vec![config.urls[0].replace("https:", "http:")];
    let plain_client =
        Client::new(&ClientConfig { urls: plain_urls, ..config }).unwrap().with_retry_timeout(Duration::ZERO);
    assert!(plain_client.get_collection::<ClusterStatus>("status").await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn first_readiness_probe_after_the_loss_of_a_quorum_fails() {
    let test = TestCluster::start_with_options(ClusterOptions { workers: Some(1), ..ClusterOptions::default() }).await;
    for node_index in 0..3 {
        let signal_others = |signal| (1..3).for_each(|step| test.cluster.send_signal((node_index + step) % 3, signal));
        test.cluster.wait_until_ready(node_index).await.unwrap();
        signal_others(Signal::SIGSTOP);
        // A process stops shortly after its signal is sent.
        tokio::time::sleep(Duration::from_millis(200)).await;
        let client = test.client.with_coordinator(node_index).with_retry_timeout(Duration::ZERO);
        let start_time = Instant::now();
        let outcome = client.fetch_bytes(&Request::new(Method::GET, &["readyz"])).await;
        assert!(outcome.as_ref().is_err_and(|error| error.to_string().contains("quorum")), "{outcome:?}");
        assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
        signal_others(Signal::SIGCONT);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn status_and_metrics_follow_drains_and_failures() {
    let (test, sites) = start_with_two_sites(ClusterOptions::default()).await;
    let admin = test.get_admin_session(0);
    admin.fetch_document("PATCH /v1/sites/s1", json!({"cache_ttl_s": 0})).await;
    wait_until("every worker has joined", async || get_status(&test).await.workers.len() == 3).await;
    let worker_address = get_rpc_address(&test, 3);
    assert_eq!(test.run_command(&["admin", "worker", "drain", worker_address]).await.0, 0);
    assert_eq!(admin.query_variant("count").await["result"]["carrier_count"], 2);
    let status = get_status(&test).await;
    let worker = status.workers.iter().find(|worker| worker.rpc_address == worker_address).unwrap();
    assert!(worker.is_reachable && worker.is_draining && worker.permit_count == 0, "{worker:?}");
    assert_eq!(status.coordinators.len(), 3);
    assert!(status.sites[0].health == SiteHealth::Healthy && status.sites[0].latency_p50_ms.is_some(), "{status:?}");
    let metrics = admin.fetch_document("GET /metrics", NO_BODY).await.to_string();
    assert!(metrics.contains(r#"fedvar_http_responses_total{route=\"/readyz\",status=\"200\"}"#), "{metrics}");
    let metrics = admin.fetch_document("GET /metrics/workers", NO_BODY).await.to_string();
    assert!(metrics.contains(r#"site=\"s1\""#) && metrics.matches(worker_address).count() > 1, "{metrics}");

    sites[0].server.set_fault(Some(FaultKind::ServerError.into())).await;
    assert_eq!(admin.query_variant("count").await["state"], "partial");
    let (exit_code, text, _) = test.run_command(&["admin", "status"]).await;
    let has_line = |cells: [&str; 2]| text.lines().any(|line| line.split_whitespace().take(2).eq(cells));
    assert!(exit_code == 0 && has_line(["s1", "failing"]) && has_line(["s2", "healthy"]), "{text}");
    assert!(has_line([worker_address, "draining"]), "{text}");

    // Status needs no quorum, and everything else does.
    test.cluster.kill_node(1).await;
    test.cluster.kill_node(2).await;
    let client = test.client.with_coordinator(0).with_retry_timeout(Duration::ZERO);
    let is_refused = async || {
        let result = client.get_collection::<serde_json::Value>("sites").await;
        result.is_err_and(|error| error.get_status() == Some(503))
    };
    wait_until("the quorum is lost", is_refused).await;
    let status: ClusterStatus = client.get_collection("status").await.unwrap();
    assert_eq!(status.coordinators.iter().filter(|coordinator| coordinator.is_reachable).count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn rolling_restart_under_load_loses_no_query() {
    let options = ClusterOptions { tls: true, ..ClusterOptions::default() };
    let (test, federation, _) = TestCluster::start_with_federation(4, options, |federation| {
        for site in &mut federation.sites {
            (site.latency_median_ms, site.latency_p99_ms, site.cache_ttl_s, site.max_concurrent_reads) =
                (10.0, 50.0, 0, 12);
        }
    })
    .await;
    let mut examples = Vec::new();
    for body in &federation.example_queries {
        let request: QueryRequest = serde_json::from_value(body.clone()).unwrap();
        let expected = test.fetch_result(body.clone()).await;
        examples.push((QueryRequest { timeout_s: Some(TIMEOUT.as_secs_f64()), ..request }, expected));
    }
    let (is_done, answer_count) = (&AtomicBool::new(false), &AtomicUsize::new(0));
    let run_queries = async |client_index: usize| {
        let client = test.cluster.get_description().build_client().unwrap().with_retry_timeout(TIMEOUT);
        let (request, expected) = &examples[client_index % examples.len()];
        let wait = Duration::from_secs(10 * (client_index as u64 % 2));
        let mut documents = Vec::new();
        while !is_done.load(Ordering::Relaxed) {
            let document = client.submit_query(request, &generate_idempotency_key(), wait).await.unwrap();
            let document = client.wait_for_query(document, |_| {}).await.unwrap();
            assert_eq!(
                (document.state, &json!(document.result)),
                (QueryState::Complete, expected),
                "{:?}",
                document.sites
            );
            answer_count.fetch_add(1, Ordering::Relaxed);
            documents.push(document);
        }
        documents
    };
    let restart_nodes = async {
        for node_index in
            [Role::Coordinator, Role::Worker].into_iter().flat_map(|role| test.cluster.get_node_indexes(role))
        {
            let next_count = answer_count.load(Ordering::Relaxed) + 50;
            wait_until("queries are answered", async || answer_count.load(Ordering::Relaxed) >= next_count).await;
            assert!(test.cluster.stop_node(node_index).await.success(), "{}", test.cluster.describe_log(node_index));
            test.cluster.restart_node(node_index).unwrap();
            test.cluster.wait_until_ready(node_index).await.unwrap();
        }
        is_done.store(true, Ordering::Relaxed);
    };
    let (documents, ()) = tokio::join!(join_all((0..12).map(run_queries)), restart_nodes);

    let check_documents = async |documents: &Vec<QueryDocument>| {
        for (index, document) in documents.iter().enumerate() {
            let client = test.client.with_coordinator(index % 3);
            assert_eq!(&client.get_query(&document.id, Duration::ZERO).await.unwrap(), document);
        }
    };
    join_all(documents.iter().map(check_documents)).await;
    println!("{answer_count:?} queries were complete and unchanged");
    for site in &federation.sites {
        assert_eq!(test.cluster.get_site_control(&site.id).unwrap().get_counters().await.unwrap().over_cap_count, 0);
    }
    test.assert_nodes_are_healthy();
}
