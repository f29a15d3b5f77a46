//! Cut links, a hung site and a paused coordinator.

use std::time::{Duration, Instant};

use fedvar_api::query::{QueryRequest, QueryState};
use fedvar_cluster::{ClusterOptions, Role, Signal};
use fedvar_site::FaultKind;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::{TestCluster, TestSite, wait_until};
use crate::http_fixture::{NO_BODY, Session, build_dataset_body, start_with_two_sites};

/// Half of the default timeout.
const PROMPT_DURATION: Duration = Duration::from_secs(5);

/// Every query reads site `s1`.
async fn start_cluster() -> (TestCluster, [TestSite; 2], Session) {
    let (test, sites) = start_with_two_sites(ClusterOptions { injects_faults: true, ..Default::default() }).await;
    let admin = test.get_admin_session(0);
    admin.fetch_document("PATCH /v1/sites/s1", json!({"cache_ttl_s": 0})).await;
    (test, sites, admin)
}

fn build_query() -> Value {
    json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:G"})
}

#[tokio::test(flavor = "multi_thread")]
async fn last_reader_that_reaches_a_site_serves_queries_and_registration() {
    let (test, sites, admin) = start_cluster().await;
    for &node_index in &test.cluster.get_node_indexes(Role::Worker)[..2] {
        test.cluster.set_port_cut(node_index, sites[0].server.get_address().port(), true).unwrap();
    }
    for _ in 0..10 {
        assert_eq!(admin.fetch_document("POST /v1/queries?wait=60", build_query()).await["state"], "complete");
        let dataset =
            admin.fetch_document("PUT /v1/datasets/d1?wait=60", build_dataset_body("s1", &["one.vcf.gz"])).await;
        assert_eq!(dataset["state"], "active");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn coordinator_that_is_cut_from_the_workers_is_unready_and_hands_over_its_queries() {
    let (test, _sites, admin) = start_cluster().await;
    let workers = test.cluster.get_node_indexes(Role::Worker);
    for (is_cut, expected_status) in [(true, 503), (false, 200)] {
        test.cluster.set_links_cut(0, &workers, is_cut).unwrap();
        let has_expected_readiness = async || {
            assert_eq!(admin.fetch_document("POST /v1/queries?wait=60", build_query()).await["state"], "complete");
            admin.send_request("GET /readyz", NO_BODY).await.0 == expected_status
        };
        wait_until("the readiness has changed", has_expected_readiness).await;
        assert_eq!(admin.fetch_document("POST /v1/queries?wait=60", build_query()).await["state"], "complete");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn coordinator_that_is_cut_from_the_voters_does_not_answer_a_revoked_token() {
    let (test, _sites, admin) = start_cluster().await;
    let token = admin.fetch_document("POST /v1/tokens", json!({"user": "alice"})).await;
    let (user, coordinators) =
        (admin.with_token(token["token"].as_str()), test.cluster.get_node_indexes(Role::Coordinator));
    test.cluster.set_links_cut(0, &coordinators, true).unwrap();
    sleep(Duration::from_millis(100)).await;
    test.client.with_coordinator(1).delete_resource("tokens", token["id"].as_str().unwrap()).await.unwrap();
    assert_eq!(user.send_request_once("POST /v1/queries", &build_query()).await.0, 503);
    test.cluster.set_links_cut(0, &coordinators, false).unwrap();
    let is_refused = async || {
        let (status, document) = user.send_request("POST /v1/queries", build_query()).await;
        assert!(matches!(status, 401 | 503), "{document}");
        status == 401
    };
    wait_until("the token is refused", is_refused).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn hung_site_gives_an_interim_result_and_then_prompt_partial_answers() {
    let (test, sites, admin) = start_cluster().await;
    sites[0].server.set_fault(Some(FaultKind::Hang.into())).await;
    let id = admin.send_request("POST /v1/queries?wait=3", build_query()).await.1["id"].clone();
    let route = format!("GET /v1/queries/{}", id.as_str().unwrap());
    let (_, running) = test.get_admin_session(1).send_request(&route, NO_BODY).await;
    let partial = admin.fetch_document(&format!("{route}?wait=60"), NO_BODY).await;
    assert_eq!((&running["interim"], &partial["incomplete_sites"]), (&partial["result"], &json!(["s1"])));
    sleep(Duration::from_secs(3)).await;

    let start_time = Instant::now();
    assert_eq!(admin.fetch_document("POST /v1/queries?wait=60", build_query()).await["result"], partial["result"]);
    assert!(start_time.elapsed() < PROMPT_DURATION, "{:?}", start_time.elapsed());
    sites[0].server.set_fault(None).await;
    let is_healthy = async || admin.fetch_document("GET /v1/status", NO_BODY).await["sites"][0]["health"] == "healthy";
    wait_until("the probes have found the site", is_healthy).await;
    assert_eq!(admin.fetch_document("POST /v1/queries?wait=60", build_query()).await["state"], "complete");
}

#[tokio::test(flavor = "multi_thread")]
async fn status_reports_a_closed_port_without_a_read_and_a_changed_etag() {
    let (_test, sites, admin) = start_cluster().await;
    sites[0].server.set_fault(Some(FaultKind::ChangedEtag.into())).await;
    assert_eq!(admin.query_variant("count").await["state"], "partial");
    sites[1].server.set_fault(Some(FaultKind::RefuseConnections.into())).await;
    sleep(Duration::from_secs(1)).await;
    let status = admin.fetch_document("GET /v1/status", NO_BODY).await;
    for (site, expected_text) in status["sites"].as_array().unwrap().iter().zip(["ETag differs", "cannot connect"]) {
        assert!(site["health"] == "failing" && site["error"].as_str().unwrap().contains(expected_text), "{site}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn client_leaves_a_paused_coordinator_before_its_wait_ends() {
    let (test, _sites, _) = start_cluster().await;
    let request: QueryRequest = serde_json::from_value(build_query()).unwrap();
    for node_index in test.cluster.get_node_indexes(Role::Coordinator) {
        test.cluster.send_signal(node_index, Signal::SIGSTOP);
        let (wait, start_time) = (Duration::from_secs(60), Instant::now());
        let document = test.client.submit_query(&request, &format!("key{node_index}"), wait).await.unwrap();
        assert!(document.state == QueryState::Complete && start_time.elapsed() < wait);
        test.cluster.send_signal(node_index, Signal::SIGCONT);
        test.cluster.wait_until_ready(node_index).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn site_moves_to_another_worker_if_its_readers_are_cut_from_it_but_not_if_it_is_down() {
    let options = ClusterOptions { workers: Some(4), injects_faults: true, ..Default::default() };
    let (test, sites) = start_with_two_sites(options).await;
    let admin = test.get_admin_session(0);
    let list_readers = async |site_index: usize| {
        admin.fetch_document("GET /v1/status", NO_BODY).await["sites"][site_index]["readers"]
            .as_array()
            .unwrap()
            .clone()
    };
    for site in ["s1", "s2"] {
        admin
            .fetch_document(&format!("PATCH /v1/sites/{site}"), json!({"cache_ttl_s": 0, "max_concurrent_reads": 40}))
            .await;
    }
    let (cut_readers, down_readers) = (list_readers(0).await, list_readers(1).await);
    sites[1].server.set_fault(Some(FaultKind::RefuseConnections.into())).await;
    for (node_index, node) in test.cluster.get_description().nodes.iter().enumerate() {
        let is_cut = cut_readers.contains(&json!(node.rpc_address));
        test.cluster.set_port_cut(node_index, sites[0].server.get_address().port(), is_cut).unwrap();
    }
    let has_moved = async || {
        admin.fetch_document("POST /v1/queries?wait=60", build_query()).await["incomplete_sites"] == json!(["s2"])
    };
    wait_until("the fourth worker reads the site", has_moved).await;
    assert_eq!(list_readers(1).await, down_readers);
}

#[tokio::test(flavor = "multi_thread")]
async fn lagging_coordinator_does_not_repeat_a_released_answer_for_its_key() {
    let (test, _sites, _) = start_cluster().await;
    let (leader_index, coordinators) =
        (test.cluster.find_leader_index().await.unwrap(), test.cluster.get_node_indexes(Role::Coordinator));
    let follower_index = (leader_index + 1) % 3;
    let [leader, follower] = [leader_index, follower_index].map(|index| test.get_admin_session(index));
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let submit_query = async || loop {
        let request = client.post(format!("{}/v1/queries?wait=60", follower.url)).header("Idempotency-Key", "key");
        let response = request.bearer_auth(follower.token.as_ref().unwrap()).json(&build_query()).send().await.unwrap();
        match response.status().as_u16() {
            429 | 503 => sleep(Duration::from_millis(100)).await,
            status => break (status, response.json::<Value>().await.unwrap()),
        }
    };
    let path = format!("/v1/queries/{}", submit_query().await.1["id"].as_str().unwrap());
    follower.fetch_document(&format!("GET {path}"), NO_BODY).await;
    test.cluster.set_links_cut(follower_index, &coordinators, true).unwrap();
    sleep(Duration::from_millis(50)).await;
    leader.fetch_document(&format!("DELETE {path}/records"), NO_BODY).await;
    let restore_links = async {
        sleep(Duration::from_millis(100)).await;
        test.cluster.set_links_cut(follower_index, &coordinators, false).unwrap();
    };
    let ((status, document), ()) = tokio::join!(submit_query(), restore_links);
    assert_eq!(status, 410, "{document}");
}

#[tokio::test(flavor = "multi_thread")]
async fn leader_that_nobody_can_call_is_unready_while_a_third_voter_is_down() {
    let (test, _sites, _) = start_cluster().await;
    let (cluster, leader_index) = (&test.cluster, test.cluster.find_leader_index().await.unwrap());
    let address = cluster.get_description().nodes[leader_index].rpc_address.as_ref().unwrap().to_string();
    let (port, admin) = (address.rsplit_once(':').unwrap().1.parse().unwrap(), test.get_admin_session(leader_index));
    cluster.kill_node((leader_index + 1) % 3).await;
    for (is_cut, expected_status) in [(true, 503), (false, 200)] {
        for node_index in cluster.get_node_indexes(Role::Worker).into_iter().chain([(leader_index + 2) % 3]) {
            cluster.set_port_cut(node_index, port, is_cut).unwrap();
        }
        let has_expected_readiness = async || {
            let (status, document) = admin.send_request_once("GET /readyz", &NO_BODY).await;
            status == expected_status && (!is_cut || document.to_string().contains("RPC address"))
        };
        wait_until("the readiness has changed", has_expected_readiness).await;
    }
    cluster.restart_node((leader_index + 1) % 3).unwrap();
}
