//! Sites on nginx and S3, over TLS and with credentials.

use std::fs;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use fedvar_api::admin::{Credentials, DatasetRequest, SiteRequest};
use fedvar_api::query::QueryState;
use fedvar_cluster::{ClusterOptions, build_assembly_request, build_dataset_request};
use fedvar_site::{Behavior, DirectorySource, Site, SiteConfig};
use fedvar_storage::{Connector, SiteAddress, TcpConnector};
use fedvar_testkit::bench::check::{AnswerChecker, Checker};
use fedvar_testkit::bench::workload::{Query, Workload};
use fedvar_testkit::model::{Model, ModelOptions};
use fedvar_testkit::synth::generate_federation;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use serde_json::{Value, json};

use crate::harness::{TestCluster, TestSite, format_vcf, list_directory, run_script, wait_until};
use crate::http_fixture::NO_BODY;
use crate::servers::{ACCESS_KEY_ID, Nginx, S3Server, SECRET_ACCESS_KEY, Secrets};

const TOKEN: &str = "bearer-secret-of-the-tests";
const CAP: u32 = 6;

fn build_token_check() -> String {
    format!(r#"if ($http_authorization != "Bearer {TOKEN}") {{ return 401; }}"#)
}

fn write_s3_keys(secrets: &Secrets, key_file_name: &str, secret_access_key: &str) -> Credentials {
    Credentials::S3 {
        region: "us-east-1".into(),
        access_key_id: secrets.write_secret("id", ACCESS_KEY_ID),
        secret_access_key: secrets.write_secret(key_file_name, secret_access_key),
        session_token: None,
    }
}

fn build_count_query(site: &str) -> Value {
    json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:C", "sites": [site]})
}

async fn fetch_reason(test: &TestCluster, query: Value) -> String {
    let document = test.run_query(query).await.unwrap();
    assert_eq!(document.state, QueryState::Partial, "{document:?}");
    json!(document.sites).to_string()
}

/// Writes `a.vcf.gz` with one carrier of chr1:100:A:C in the directory of a site that is not otherwise used.
async fn write_small_file(test: &TestCluster) -> TestSite {
    let site = test.add_site("files", Behavior::default()).await;
    site.write_file("a.vcf.gz", format_vcf([("chr1", 100, "A", "C", ["0/1", "0/0"])]), "vcf.gz+tbi");
    test.add_assembly("test", None).await;
    site
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SeaweedFS; scripts/test runs it if that is installed"]
async fn one_query_spans_nginx_s3_and_fedvar_site_over_tls() {
    let secrets = Secrets::generate();
    let s3 = S3Server::start(&secrets).await;
    let test = TestCluster::start_with_options(ClusterOptions { tls: true, ..Default::default() }).await;
    let root = test.directory.path().join("federation");
    let options = ModelOptions { site_count: 3, scale: 0.2, ..ModelOptions::default() };
    let federation = generate_federation(&options, &root, &ProgressBar::hidden()).unwrap();
    let directories = [0, 1, 2].map(|index| root.join(&federation.sites[index].directory));

    let bearer = Some(Credentials::Bearer { token: secrets.write_secret("token", TOKEN) });
    let directives = format!("limit_conn reads {CAP}; keepalive_requests 20; {}", build_token_check());
    let nginx = Nginx::start(&secrets, &directories[0], &directives).await;
    let paths = String::from_utf8(run_script(&directories[1], "find * -type f", "find")).unwrap();
    s3.put_objects(
        "cohorts",
        paths.lines().map(|path| (path.to_owned(), fs::read(directories[1].join(path)).unwrap())),
    )
    .await;
    let keys = Some(write_s3_keys(&secrets, "key", SECRET_ACCESS_KEY));
    let [tls_certificate, tls_key, token_file] =
        ["server.pem", "server.key", "token"].map(|name| Some(secrets.get_path(name).into()));
    let behavior = Behavior { max_concurrent_reads: CAP, latency_median_ms: 5.0, ..Behavior::default() };
    let config = SiteConfig { tls_certificate, tls_key, token_file, ..behavior.into() };
    let site = Site::start(&config, Arc::new(DirectorySource::new(&directories[2]).unwrap())).await.unwrap();

    test.client.put_assembly(&federation.assembly, &build_assembly_request(&root, &federation).unwrap()).await.unwrap();
    let site_bearer = Some(Credentials::Bearer { token: secrets.write_secret("site-token", TOKEN) });
    let servers = [(nginx.url.clone(), bearer), (s3.url.clone(), keys), (site.get_url(), site_bearer)];
    for (member, (url, credentials)) in federation.sites.iter().zip(servers) {
        test.client.put_site(&member.id, &secrets.build_site_request(url, CAP, credentials)).await.unwrap();
        for dataset in &member.datasets {
            let request = build_dataset_request(&federation.assembly, &member.id, dataset);
            test.client.register_dataset(&dataset.id, &request, |_| {}).await.unwrap();
        }
    }

    let model = Model::new(options).unwrap();
    let (checker, mut workload) = (Checker::new(&model), Workload::new(&model, 1));
    let queries = (0..600)
        .map(|index| if index % 100 == 0 { workload.draw_scan(index) } else { workload.draw_interactive_query(0.0) });
    let check_query = async |query: Query| {
        let document = test.run_query(json!(query.build_request(&model))).await.unwrap();
        assert_eq!((document.state, document.sites.len()), (QueryState::Complete, 3), "{document:?}");
        checker.check_document(&query, &document).unwrap();
    };
    stream::iter(queries).for_each_concurrent(32, check_query).await;
    println!("nginx served {} reads", nginx.count_responses("206"));
    assert!(nginx.count_responses("206") > 100);
    assert_eq!((nginx.count_responses("503"), site.get_counters().over_cap_count), (0, 0));

    let search = format!("grep -rlaF -e {TOKEN} -e {SECRET_ACCESS_KEY} -e {ACCESS_KEY_ID} \"$0\" || true");
    assert_eq!(run_script(test.directory.path(), &search, "cluster"), b"");
    let sites: Value = test.client.get_collection("sites").await.unwrap();
    assert!(!sites.to_string().contains("secret-of-the-tests"));
    test.assert_nodes_are_healthy();
}

/// `limit_rate` makes each read last, so that reads overlap. A limit below the assigned permits, which are one fewer
/// than the cap, shows that they do.
#[tokio::test(flavor = "multi_thread")]
async fn nginx_with_limit_conn_at_the_cap_rejects_nothing() {
    let (secrets, test) = (Secrets::generate(), TestCluster::start().await);
    let files = write_small_file(&test).await;
    let records = (1..1500).map(|index| ("chr1", 10 * index, "A", "C", ["0/1", "0/0"]));
    files.write_file("a.vcf.gz", format_vcf(records), "vcf.gz+tbi");
    let names: Vec<_> = (0..5 * CAP).map(|index| format!("{index}.vcf.gz")).collect();
    for name in &names {
        run_script(&files.directory, r#"cp a.vcf.gz "$0"; cp a.vcf.gz.tbi "$0.tbi""#, name);
    }
    for (id, limit) in [("exact", CAP - 1), ("too-low", CAP - 2)] {
        let switch_path = secrets.get_path(id);
        let directives =
            format!("limit_conn reads {limit}; keepalive_requests 3; if (-f {switch_path}) {{ set $limit_rate 3k; }}");
        let nginx = Nginx::start(&secrets, &files.directory, &directives).await;
        test.client.put_site(id, &secrets.build_site_request(nginx.url.clone(), CAP, None)).await.unwrap();
        let register_file =
            async |name: &String| test.add_dataset(&format!("{id}-{name}"), id, "test", &[name]).await.unwrap();
        futures::future::join_all(names.iter().map(register_file)).await;
        fs::write(switch_path, "").unwrap();
        assert_eq!(test.fetch_result(build_count_query(id)).await["carrier_count"], names.len());
        println!("{id}: {} served, {} rejected", nginx.count_responses("206"), nginx.count_responses("503"));
        assert_eq!(nginx.count_responses("503") > 0, limit < CAP - 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn change_is_detected_with_strong_weak_and_missing_etags() {
    let (secrets, test) = (Secrets::generate(), TestCluster::start().await);
    let files = write_small_file(&test).await;
    let variants = [
        ("strong", "keepalive_timeout 1s;"),
        ("weak", r#"etag off; add_header ETag 'W/"constant"';"#),
        ("missing", "etag off; keepalive_timeout 0;"),
        ("throttled", "limit_req zone=rate;"),
    ];
    let mut servers = Vec::new();
    for (id, directives) in variants {
        let nginx = Nginx::start(&secrets, &files.directory, directives).await;
        test.client.put_site(id, &secrets.build_site_request(nginx.url.clone(), CAP, None)).await.unwrap();
        test.add_dataset(id, id, "test", &["a.vcf.gz"]).await.unwrap();
        servers.push(nginx);
    }
    tokio::time::sleep(Duration::from_millis(1500)).await;
    for (id, _) in variants {
        assert_eq!(test.fetch_result(build_count_query(id)).await["carrier_count"], 1);
    }
    run_script(&files.directory, "touch -d '2020-01-01' \"$0\"", "a.vcf.gz");
    for (id, _) in variants {
        assert!(fetch_reason(&test, build_count_query(id)).await.contains("changed after its registration"), "{id}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unsafe_servers_are_refused_with_their_cause() {
    let (secrets, other_secrets, test) = (Secrets::generate(), Secrets::generate(), TestCluster::start().await);
    let files = write_small_file(&test).await;
    for (id, directives, client_secrets, cause) in [
        ("unversioned", r#"etag off; add_header Last-Modified "";"#, &secrets, "no ETag or Last-Modified"),
        ("redirecting", "return 302 /elsewhere;", &secrets, "redirects are not followed"),
        ("rangeless", "max_ranges 0;", &secrets, "ignored the Range header"),
        ("untrusted", "", &other_secrets, "invalid peer certificate"),
    ] {
        let nginx = Nginx::start(&secrets, &files.directory, directives).await;
        test.client.put_site(id, &client_secrets.build_site_request(nginx.url.clone(), CAP, None)).await.unwrap();
        let error = test.add_dataset(id, id, "test", &["a.vcf.gz"]).await.unwrap_err().to_string();
        assert!(error.contains(cause), "{id}: {error}");
    }
}

/// S3 throttles with this response, which has no `Retry-After`.
#[tokio::test(flavor = "multi_thread")]
async fn slow_down_response_is_retried_and_withholds_no_permit() {
    let (secrets, test) = (Secrets::generate(), TestCluster::start().await);
    let files = write_small_file(&test).await;
    let body = r#"<?xml version="1.0" encoding="UTF-8"?>\n<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message><RequestId>4442587FB7D0A2F9</RequestId></Error>"#;
    let switch_path = secrets.get_path("throttled");
    let directives = format!("default_type application/xml; if (-f {switch_path}) {{ return 503 '{body}'; }}");
    let nginx = Nginx::start(&secrets, &files.directory, &directives).await;
    // A withheld permit would stop this site for longer than any timeout of the test.
    let request =
        secrets.build_site_request(nginx.url.clone(), 1, Some(write_s3_keys(&secrets, "key", SECRET_ACCESS_KEY)));
    test.client.put_site("s1", &SiteRequest { max_read_duration_s: Some(Some(3600.0)), ..request }).await.unwrap();
    test.add_dataset("d1", "s1", "test", &["a.vcf.gz"]).await.unwrap();

    fs::write(&switch_path, "").unwrap();
    let end_throttling = async {
        wait_until("a read is retried", async || nginx.count_responses("503") >= 2).await;
        fs::remove_file(&switch_path).unwrap();
    };
    let (result, ()) = tokio::join!(test.fetch_result(build_count_query("s1")), end_throttling);
    assert_eq!(result["carrier_count"], 1);

    fs::write(&switch_path, "").unwrap();
    let mut query = build_count_query("s1");
    query["timeout_s"] = json!(3);
    let document = test.run_query(query).await.unwrap();
    assert_eq!((document.state, document.result.unwrap().exists), (QueryState::Partial, None));
    assert!(nginx.count_responses("503") < 100, "{} reads were throttled", nginx.count_responses("503"));
}

/// Neither host counts as loopback, yet a connection to either would arrive at this test's listener.
#[tokio::test(flavor = "multi_thread")]
async fn plain_http_off_loopback_is_refused_without_a_connection() {
    let (test, listener) = (TestCluster::start().await, TcpListener::bind("127.0.0.1:0").unwrap());
    let (admin, port) = (test.get_admin_session(0), listener.local_addr().unwrap().port());
    listener.set_nonblocking(true).unwrap();
    let connect = |host: &str, uses_tls| TcpConnector.connect(SiteAddress { host: host.into(), port, uses_tls });
    for (url_host, host) in [("0.0.0.0", "0.0.0.0"), ("[::ffff:127.0.0.1]", "::ffff:127.0.0.1")] {
        let body = json!({"url": format!("http://{url_host}:{port}/"), "max_concurrent_reads": CAP});
        admin.assert_refusal("PUT /v1/sites/s1", body, 400, "must start with https://").await;
        admin.assert_refusal("GET /v1/sites/s1", NO_BODY, 404, "s1").await;
        // A worker checks the resolved address too.
        let error = connect(host, false).await.err().unwrap();
        assert!(error.to_string().contains("requires https"), "{error}");
    }
    assert_eq!(listener.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
    let _socket = connect("0.0.0.0", true).await.unwrap();
    wait_until("the permitted connection arrives", async || listener.accept().is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rotated_token_is_used_without_a_restart() {
    let (secrets, test) = (Secrets::generate(), TestCluster::start().await);
    let files = write_small_file(&test).await;
    let expiry_path = secrets.get_path("expired");
    let directives = format!(
        r#"set $token first; if (-f {expiry_path}) {{ set $token second; }} if ($http_authorization != "Bearer $token") {{ return 401; }}"#
    );
    let nginx = Nginx::start(&secrets, &files.directory, &directives).await;
    let credentials = Some(Credentials::Bearer { token: secrets.write_secret("token", "first") });
    test.client.put_site("s1", &secrets.build_site_request(nginx.url.clone(), CAP, credentials)).await.unwrap();
    test.add_dataset("d1", "s1", "test", &["a.vcf.gz"]).await.unwrap();

    fs::write(expiry_path, "").unwrap();
    assert!(fetch_reason(&test, build_count_query("s1")).await.contains("have not expired"));
    secrets.write_secret("token", "second");
    assert_eq!(test.fetch_result(build_count_query("s1")).await["carrier_count"], 1);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SeaweedFS; scripts/test runs it if that is installed"]
async fn s3_prefix_is_listed_in_pages_and_its_objects_are_pinned() {
    let secrets = Secrets::generate();
    let s3 = S3Server::start(&secrets).await;
    let test = TestCluster::start().await;
    let files = write_small_file(&test).await;
    let put_files = async |prefix: &str| {
        let objects = list_directory(&files.directory)
            .into_iter()
            .map(|path| (format!("{prefix}{}", path.file_name().unwrap().display()), fs::read(&path).unwrap()));
        s3.put_objects("cohorts", objects).await;
    };
    // The variant file is on the second page.
    s3.put_objects("cohorts", (0..1001).map(|index| (format!("member one/run 1/{index}.txt"), b"note".to_vec()))).await;
    put_files("member one/run 1/z&é+=").await;
    put_files("member one/run 2/").await;

    let put_site = async |secret_access_key: &str| {
        let credentials = write_s3_keys(&secrets, secret_access_key, secret_access_key);
        let request = secrets.build_site_request(format!("{}member%20one/", s3.url), CAP, Some(credentials));
        test.client.put_site("s1", &request).await.unwrap();
    };
    let request = DatasetRequest {
        site: "s1".into(),
        assembly: "test".into(),
        prefix: Some("run 1/".into()),
        ..Default::default()
    };
    put_site("wrong").await;
    assert!(test.client.register_dataset("d1", &request, |_| {}).await.unwrap_err().to_string().contains("403"));
    put_site(SECRET_ACCESS_KEY).await;
    let document = test.client.register_dataset("d1", &request, |_| {}).await.unwrap();
    assert_eq!(json!(document)["file_count"], 1);
    assert_eq!(test.fetch_result(build_count_query("s1")).await["carrier_count"], 1);

    files.write_file("a.vcf.gz", format_vcf([("chr1", 100, "A", "C", ["0/0", "0/1"])]), "vcf.gz+tbi");
    put_files("member one/run 1/z&é+=").await;
    wait_until("the change is reported", async || {
        test.run_query(build_count_query("s1")).await.unwrap().state == QueryState::Partial
    })
    .await;
    assert!(fetch_reason(&test, build_count_query("s1")).await.contains("changed after its registration"));
}
