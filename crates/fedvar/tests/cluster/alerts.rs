//! The files of `deploy/monitoring` on a real Prometheus.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use fedvar_api::admin::SiteUpdate;
use fedvar_cluster::{ClusterOptions, Role, Signal};
use fedvar_site::{Behavior, FaultKind};
use serde_json::{Value, json};
use tempfile::{NamedTempFile, TempDir};

use crate::harness::{EXECUTABLE, TestCluster, TestSite, get_repository_path, run_script, wait_until};
use crate::http_fixture::start_with_two_sites;
use crate::servers::{Server, reserve_ports};

/// Names a copy of an alert whose minutes are seconds.
const FAST_PREFIX: &str = "Fast";

const MONITOR_TOKEN: &str = "the-token-of-prometheus";

async fn start_monitored_cluster(
    mut coordinator_arguments: Vec<String>,
) -> (TestCluster, [TestSite; 2], NamedTempFile) {
    let token_file = NamedTempFile::new().unwrap();
    fs::write(&token_file, MONITOR_TOKEN).unwrap();
    coordinator_arguments.push(format!("--monitor-token-file={}", token_file.path().display()));
    let (test, sites) = start_with_two_sites(ClusterOptions { coordinator_arguments, ..Default::default() }).await;
    (test, sites, token_file)
}

fn read_shipped_file(name: &str) -> String {
    fs::read_to_string(get_repository_path("deploy/monitoring").join(name)).unwrap()
}

struct Prometheus {
    _server: Server,
    url: String,
}

impl Prometheus {
    /// The first coordinator stands for the load balancer.
    async fn start(test: &TestCluster) -> Self {
        let (directory, [port]) = (TempDir::new().unwrap(), reserve_ports());
        let get_address = |index: usize| test.cluster.get_description().nodes[index].url.replace("http://", "");
        let mut configuration = read_shipped_file("prometheus.yml").replace("fedvar.example.org:7001", &get_address(0));
        for index in 0..3 {
            configuration =
                configuration.replace(&format!("coordinator{}.example.org:7001", index + 1), &get_address(index));
        }
        for (from, to) in [("15s", "500ms"), ("https", "http"), ("/etc/prometheus/", ""), (".yml]", ".yml, fast.yml]")]
        {
            configuration = configuration.replace(from, to);
        }
        let rules = read_shipped_file("alerts.yml");
        let fast_rules = rules.replace("alert: Fedvar", &format!("alert: {FAST_PREFIX}")).replace("m]", "s]");
        let fast_rules = fast_rules.replace("m\n        labels", "s\n        labels");
        let authority = fs::read_to_string(test.cluster.get_directory().join("certificates/ca.pem")).unwrap();
        for (name, text) in [
            ("prometheus.yml", configuration),
            ("alerts.yml", rules),
            ("fast.yml", fast_rules),
            ("fedvar-token", MONITOR_TOKEN.into()),
            ("fedvar-ca.pem", authority),
        ] {
            fs::write(directory.path().join(name), text).unwrap();
        }
        let mut command = Command::new("prometheus");
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=data"]);
        command.arg(format!("--web.listen-address=127.0.0.1:{port}"));
        Self { _server: Server::start(command, directory, port).await, url: format!("http://127.0.0.1:{port}") }
    }

    /// Returns no series while the server starts.
    async fn fetch_series(&self, expression: &str) -> Vec<Value> {
        let request = reqwest::Client::new().get(format!("{}/api/v1/query", self.url)).query(&[("query", expression)]);
        let document: Value = request.send().await.unwrap().json().await.unwrap_or_default();
        assert_ne!(document["errorType"], "bad_data", "{expression}: {document}");
        document["data"]["result"].as_array().cloned().unwrap_or_default()
    }
}

async fn send_query(test: &TestCluster) {
    let query = json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:G", "timeout_s": 2});
    let description = test.cluster.get_description();
    let request = reqwest::Client::new().post(format!("{}/v1/queries?wait=0", description.nodes[0].url));
    request.bearer_auth(&description.admin_token).json(&query).send().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn no_alert_fires_during_a_rolling_restart() {
    let (test, _sites, _token_file) = start_monitored_cluster(Vec::new()).await;
    let prometheus = Prometheus::start(&test).await;
    wait_until("every target is scraped", async || prometheus.fetch_series("up == 1").await.len() == 4).await;
    for node_index in [Role::Coordinator, Role::Worker].map(|role| test.cluster.get_node_indexes(role)).concat() {
        test.cluster.stop_node(node_index).await;
        test.fetch_result(json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:G"})).await;
        test.cluster.restart_node(node_index).unwrap();
        test.cluster.wait_until_ready(node_index).await.unwrap();
    }
    // A rate keeps the restart for its window, which is shorter than the `for` of its alert.
    let pending_alerts = r#"ALERTS{alertname=~"Fedvar.*", alertname!~"FedvarSlowQueries|FedvarBusy"}"#;
    wait_until("no alert is pending", async || prometheus.fetch_series(pending_alerts).await.is_empty()).await;
    assert_eq!(
        prometheus.fetch_series(r#"max_over_time(ALERTS{alertstate="firing", alertname=~"Fedvar.*"}[1h])"#).await,
        Vec::<Value>::new()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn each_alert_fires_for_its_fault() {
    let (test, sites, _token_file) = start_monitored_cluster(vec!["--query-quota-mib=2".into()]).await;
    let (prometheus, admin) = (Prometheus::start(&test).await, test.get_admin_session(0));
    let (cluster, workers) = (&test.cluster, test.cluster.get_node_indexes(Role::Worker));
    let rules = read_shipped_file("alerts.yml");
    let mut untested_alerts: BTreeSet<_> =
        rules.lines().filter_map(|line| Some(line.split_once("alert: Fedvar")?.1)).collect();
    let runbook = fs::read_to_string(get_repository_path("docs/reference/runbook.md")).unwrap();
    let mut expect_alert = async |name: &str| {
        assert!(untested_alerts.remove(name) && runbook.contains(&format!("`Fedvar{name}`")), "{name}");
        wait_until(&format!("{name} fires"), async || {
            send_query(&test).await;
            let selector = format!(r#"ALERTS{{alertstate="firing", alertname="{FAST_PREFIX}{name}"}}"#);
            !prometheus.fetch_series(&selector).await.is_empty()
        })
        .await;
    };

    admin.create_session(json!({"user": "operator", "role": "admin", "expires_in_s": 3600})).await;
    expect_alert("TokenExpiring").await;
    let issue =
        "$0 certificates --authority certificates --directory brief --valid-days 1; cp brief/node.* certificates";
    for (script, alert) in [("echo > certificates/node.pem", "ReloadFailed"), (issue, "CertificateExpiring")] {
        run_script(cluster.get_directory(), script, EXECUTABLE);
        cluster.send_signal(workers[0], Signal::SIGHUP);
        expect_alert(alert).await;
    }

    let update = SiteUpdate { cache_ttl_s: Some(Some(0.0)), ..SiteUpdate::default() };
    test.client.update_site("s1", &update).await.unwrap();
    let behavior = sites[0].server.get_behavior();
    sites[0].server.set_behavior(Behavior { latency_median_ms: 1200.0, ..behavior }).unwrap();
    expect_alert("SlowQueries").await;
    expect_alert("SiteSlow").await;
    sites[0].server.set_behavior(behavior).unwrap();
    test.client
        .update_site("s1", &SiteUpdate { stale_if_error_s: Some(Some(3600.0)), ..update.clone() })
        .await
        .unwrap();
    sites[0].server.set_fault(Some(FaultKind::Unavailable.into())).await;
    expect_alert("SiteStale").await;
    sites[0].server.set_fault(None).await;
    fs::remove_file(sites[0].directory.join("one.vcf.gz")).unwrap();
    expect_alert("SiteFailing").await;
    expect_alert("IncompleteAnswers").await;
    test.client.update_site("s2", &SiteUpdate { max_bytes_per_day: Some(Some(3000)), ..update }).await.unwrap();
    expect_alert("DailyBytesNearLimit").await;

    cluster.stop_node(workers[0]).await;
    let worker = &cluster.get_description().nodes[workers[0]];
    let mut command = Command::new("faketime");
    command.args(["--exclude-monotonic", "-f", "+30"]).args(&worker.command);
    let probe_port = reqwest::Url::parse(&worker.url).unwrap().port().unwrap();
    let _skewed_worker = Server::start(command, TempDir::new().unwrap(), probe_port).await;
    expect_alert("ClockSkew").await;
    cluster.kill_node(workers[1]).await;
    expect_alert("WorkerDown").await;

    wait_until("the quota is full", async || {
        let draw_insertion = || String::from_iter((0..1000).map(|_| ["A", "C", "G", "T"][rand::random_range(0..4)]));
        let variants: Vec<_> = (0..500).map(|_| format!("chr1:100:A:A{}", draw_insertion())).collect();
        let query = json!({"kind": "count", "assembly": "test", "variants": variants, "timeout_s": 1});
        let user = admin.create_session(json!({"user": format!("user{}", rand::random::<u32>())})).await;
        user.send_request("POST /v1/queries", query).await.1.to_string().contains("quota")
    })
    .await;
    expect_alert("QuotaNearlyFull").await;
    expect_alert("Busy").await;

    let dashboard: Value = serde_json::from_str(&read_shipped_file("dashboard.json")).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        let expression = panel["targets"][0]["expr"].as_str().unwrap().replace("$__rate_interval", "10m");
        assert!(!prometheus.fetch_series(&expression).await.is_empty(), "{expression}");
    }

    for node_index in [1, 2] {
        cluster.kill_node(node_index).await;
    }
    for alert in ["CoordinatorDown", "CoordinatorNotReady", "NoQuorum", "SegmentsLackCopies"] {
        expect_alert(alert).await;
    }
    assert_eq!(untested_alerts, BTreeSet::new());
}
