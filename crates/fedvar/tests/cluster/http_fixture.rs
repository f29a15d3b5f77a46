//! Raw HTTP requests, and a cluster with two small sites.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use fedvar_cluster::ClusterOptions;
use fedvar_site::Behavior;
use serde_json::{Value, json};

use crate::harness::{TIMEOUT, TestCluster, TestSite, format_vcf, run_script};

pub const NO_BODY: Value = Value::Null;

static HTTP_CLIENT: LazyLock<reqwest::Client> =
    LazyLock::new(|| reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(TIMEOUT).build().unwrap());

/// Sends requests with one token to one coordinator.
#[derive(Clone)]
pub struct Session {
    pub url: String,
    pub token: Option<String>,
}

impl Session {
    /// Sends `route`, such as `GET /v1/sites`, again while there is no quorum. Returns the status and the body.
    ///
    /// Fails if an error outside Beacon lacks the API's error body.
    pub async fn send_request(&self, route: &str, body: Value) -> (u16, Value) {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let (status, document) = self.send_request_once(route, &body).await;
            if status != 503 || Instant::now() > deadline {
                return (status, document);
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    pub async fn send_request_once(&self, route: &str, body: &Value) -> (u16, Value) {
        let (method, path) = route.split_once(' ').unwrap();
        let mut request = HTTP_CLIENT.request(method.parse().unwrap(), format!("{}{path}", self.url));
        request = self.token.iter().fold(request, |request, token| request.bearer_auth(token));
        request = match body {
            Value::Null => request,
            Value::String(text) => request.body(text.clone()),
            _ => request.json(body),
        };
        let response = request.send().await.unwrap();
        let (status, content) = (response.status().as_u16(), response.bytes().await.unwrap());
        let document = serde_json::from_slice(&content).unwrap_or_else(|_| json!(String::from_utf8_lossy(&content)));
        if status >= 400 && !path.starts_with("/beacon") && !path.starts_with("/vlm") {
            let error = &document["error"];
            assert!(error["code"].is_string() && error["message"].is_string(), "{route}: {status} {document}");
        }
        (status, document)
    }

    /// Returns the body of a request that must succeed.
    pub async fn fetch_document(&self, route: &str, body: Value) -> Value {
        let (status, document) = self.send_request(route, body).await;
        assert!(status < 300, "{route}: {status} {document}");
        document
    }

    /// Checks that a request fails with `expected_status`, and that its code or message has `expected_text`.
    pub async fn assert_refusal(&self, route: &str, body: Value, expected_status: u16, expected_text: &str) {
        let (status, document) = self.send_request(route, body).await;
        assert!(
            status == expected_status && document.to_string().contains(expected_text),
            "{route}: {status} {document}"
        );
    }

    /// Returns the terminal document of a query of `chr1:100:A:G`.
    pub async fn query_variant(&self, kind: &str) -> Value {
        let body = json!({"kind": kind, "assembly": "test", "variant": "chr1:100:A:G", "timeout_s": TIMEOUT.as_secs()});
        self.fetch_document(&format!("POST /v1/queries?wait={}", TIMEOUT.as_secs()), body).await
    }

    pub async fn create_session(&self, token_request: Value) -> Self {
        self.with_token(self.fetch_document("POST /v1/tokens", token_request).await["token"].as_str())
    }

    pub fn with_token(&self, token: Option<&str>) -> Self {
        Self { url: self.url.clone(), token: token.map(Into::into) }
    }
}

impl TestCluster {
    pub fn get_admin_session(&self, coordinator_index: usize) -> Session {
        let description = self.cluster.get_description();
        Session { url: description.nodes[coordinator_index].url.clone(), token: Some(description.admin_token.clone()) }
    }
}

pub fn build_dataset_body(site: &str, paths: &[&str]) -> Value {
    let files: Vec<_> = paths.iter().map(|path| json!({"path": path})).collect();
    json!({"site": site, "assembly": "test", "files": files, "whole_genome": true})
}

/// Copies `one.vcf.gz` and its index at site `s1` to `path`, and returns the body of a dataset of the copy.
pub fn copy_dataset(site: &TestSite, path: &str) -> Value {
    run_script(&site.directory, r#"cp one.vcf.gz "$0"; cp one.vcf.gz.tbi "$0.tbi""#, path);
    build_dataset_body("s1", &[path])
}

/// Starts a cluster with assembly `test`, and sites `s1` and `s2` with datasets `d1` and `d2` of `one.vcf.gz`.
///
/// `chr1:100:A:G` has one carrier in `one.vcf.gz`, and two in `two.vcf.gz`.
pub async fn start_with_two_sites(options: ClusterOptions) -> (TestCluster, [TestSite; 2]) {
    let test = TestCluster::start_with_options(options).await;
    test.add_assembly("test", None).await;
    let behavior = Behavior { max_read_duration_s: 2.0, ..Behavior::default() };
    let sites = [test.add_site("s1", behavior).await, test.add_site("s2", behavior).await];
    for (site, number) in sites.iter().zip(1..) {
        for (name, calls) in [("one.vcf.gz", ["0/1", "0/0"]), ("two.vcf.gz", ["0/1", "1/1"])] {
            site.write_file(name, format_vcf([("chr1", 100, "A", "G", calls)]), "vcf.gz+tbi");
        }
        test.add_dataset(&format!("d{number}"), &format!("s{number}"), "test", &["one.vcf.gz"]).await.unwrap();
    }
    (test, sites)
}
