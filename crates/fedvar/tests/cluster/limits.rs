//! Oversized input and slow clients.

use std::fs;
use std::time::Duration;

use fedvar_cluster::{ClusterOptions, Role};
use futures::future::join_all;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::harness::{TIMEOUT, TestCluster, run_script};
use crate::http_fixture::{Session, build_dataset_body, start_with_two_sites};

/// The peak resident size that no node may exceed, whatever its clients send.
const MEMORY_CAP_MIB: u64 = 640;

pub fn build_options(coordinator_arguments: &[&str]) -> ClusterOptions {
    let coordinator_arguments = coordinator_arguments.iter().map(ToString::to_string).collect();
    ClusterOptions { coordinators: Some(1), workers: Some(1), coordinator_arguments, ..ClusterOptions::default() }
}

pub fn assert_memory_is_capped(test: &TestCluster) {
    test.assert_nodes_are_healthy();
    for node_index in [Role::Coordinator, Role::Worker].into_iter().flat_map(|role| test.cluster.get_node_indexes(role))
    {
        let status = fs::read_to_string(format!("/proc/{}/status", test.cluster.get_pid(node_index))).unwrap();
        let peak_kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim_end_matches("kB");
        let peak_mib = peak_kib.trim().parse::<u64>().unwrap() / 1024;
        println!("node {node_index} peaked at {peak_mib} MiB");
        assert!(peak_mib < MEMORY_CAP_MIB, "node {node_index} peaked at {peak_mib} MiB");
    }
}

async fn open_connection(session: &Session) -> TcpStream {
    TcpStream::connect(session.url.trim_start_matches("http://")).await.unwrap()
}

fn format_head(session: &Session, header: &str) -> String {
    let token = session.token.as_ref().unwrap();
    format!("POST /v1/queries HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {token}\r\n{header}\r\n\r\n")
}

/// Writes `parts` and then stalls. Returns all that the server sends before it closes the connection.
async fn send_parts<'a>(session: &Session, parts: impl IntoIterator<Item = &'a [u8]>) -> String {
    let (mut reader, mut writer) = open_connection(session).await.into_split();
    let write_parts = async {
        for part in parts {
            if writer.write_all(part).await.is_err() {
                break;
            }
        }
        sleep(TIMEOUT).await;
    };
    let mut response = Vec::new();
    tokio::select! {
        _ = reader.read_to_end(&mut response) => String::from_utf8_lossy(&response).into_owned(),
        () = write_parts => panic!("the server kept a stalled connection open"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn oversized_input_is_refused_in_bounded_memory() {
    let (test, sites) = start_with_two_sites(build_options(&[])).await;
    let admin = test.get_admin_session(0);

    let response = send_parts(&admin, [format_head(&admin, "Content-Length: 1000000000000").as_bytes()]).await;
    assert!(response.starts_with("HTTP/1.1 413") && response.contains("too_large"), "{response}");
    let (head, chunk) =
        (format_head(&admin, "Transfer-Encoding: chunked"), format!("10000\r\n{}\r\n", " ".repeat(1 << 16)));
    let response = send_parts(&admin, [head.as_bytes()].into_iter().chain(std::iter::repeat(chunk.as_bytes()))).await;
    assert!(response.starts_with("HTTP/1.1 413"), "{response}");
    let response = send_parts(&admin, [format_head(&admin, &format!("X: {}", "x".repeat(1 << 20))).as_bytes()]).await;
    assert!(response.starts_with("HTTP/1.1 431"), "{response}");

    let build_query = |field: &str, value| json!({"kind": "count", "assembly": "test", field: value});
    admin.assert_refusal("POST /v1/queries", json!(" ".repeat(33 << 20)), 413, "33554432").await;
    admin.assert_refusal("POST /v1/queries", json!("[".repeat(1 << 20)), 400, "JSON").await;
    admin
        .assert_refusal("POST /v1/queries", build_query("variants", json!(vec!["1:1:A:G"; 250_001])), 413, "variants")
        .await;
    admin
        .assert_refusal("POST /v1/queries", build_query("regions", json!(vec!["1:1-2"; 400_000])), 413, "regions")
        .await;
    let (status, document) =
        admin.send_request("POST /v1/queries", build_query("limit", json!("x".repeat(1 << 20)))).await;
    assert!(status == 400 && document.to_string().len() < 1000, "{status}");
    let body =
        format!(r#"{{"site": "s1", "assembly": "test", "files": [{}{{}}]}}"#, r#"{"path":"a"},"#.repeat(5_000_000));
    admin.assert_refusal("PUT /v1/datasets/d3", json!(body), 413, "files").await;

    // Each of these files is about 2 MB, and inflates to 1 GB.
    let script = r#"head -c 10000000 /dev/zero | bgzip -c > part; printf 'TBI\001' | bgzip -c > "$0"
        for number in $(seq 100); do cat part; done >> "$0"; cp one.vcf.gz large.vcf.gz"#;
    run_script(&sites[0].directory, script, "large.vcf.gz.tbi");
    admin
        .assert_refusal(
            "PUT /v1/datasets/d3?wait=100",
            build_dataset_body("s1", &["large.vcf.gz"]),
            422,
            "large.vcf.gz",
        )
        .await;
    run_script(&sites[0].directory, "cp large.vcf.gz.tbi manifest.gz", "");
    let body = json!({"site": "s1", "assembly": "test", "manifest_path": "manifest.gz"});
    admin.assert_refusal("PUT /v1/datasets/d3?wait=100", body, 422, "exceeds the limit").await;

    assert_eq!(admin.query_variant("count").await["result"]["carrier_count"], 2);
    assert_memory_is_capped(&test);
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_clients_are_disconnected_while_others_are_served() {
    let (test, _sites) = start_with_two_sites(build_options(&[])).await;
    let admin = &test.get_admin_session(0);
    // Together the bodies of 10 users are 1.2 GiB, and each stalls before its last byte.
    let users = &join_all((0..10).map(|number| admin.create_session(json!({"user": format!("user{number}")})))).await;
    let body = vec![b' '; (4 << 20) - 1];
    let send_large_bodies = async {
        let send_body =
            async |user| send_parts(user, [format_head(user, "Content-Length: 4194304").as_bytes(), &body]).await;
        let responses = join_all(users.iter().cycle().take(300).map(send_body)).await;
        let count_responses = |status| responses.iter().filter(|response| response.starts_with(status)).count();
        assert!(count_responses("HTTP/1.1 408") > 0 && count_responses("HTTP/1.1 429") > 0, "{responses:?}");
    };
    let send_half_heads =
        join_all((0..100).map(async |_| send_parts(admin, [&b"GET /healthz HTTP/1.1\r\nHo"[..]]).await));
    let read_no_response = async {
        let mut connection = open_connection(admin).await;
        let request = b"GET /openapi.json HTTP/1.1\r\nHost: test\r\n\r\n";
        timeout(TIMEOUT, async { while connection.write_all(request).await.is_ok() {} }).await.unwrap();
    };
    let mut answer_count = 0;
    let run_queries = async {
        loop {
            assert_eq!(admin.query_variant("count").await["result"]["carrier_count"], 2);
            answer_count += 1;
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        _ = async { tokio::join!(send_large_bodies, send_half_heads, read_no_response) } => {}
        () = run_queries => {}
    }
    assert!(answer_count > 1);
    assert_memory_is_capped(&test);
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_connections_do_not_exhaust_the_connection_limit() {
    let (test, _sites) = start_with_two_sites(build_options(&["--max-connections=40"])).await;
    let admin = &test.get_admin_session(0);
    let mut connections = Vec::new();
    for _ in 0..100 {
        connections.push(open_connection(admin).await);
    }
    let response = send_parts(admin, [&b"GET /healthz HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n"[..]]).await;
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    assert_eq!(connections[0].read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn long_polls_leave_connections_for_probes_and_other_users() {
    let (test, sites) = start_with_two_sites(build_options(&["--max-connections=40"])).await;
    let admin = &test.get_admin_session(0);
    admin.send_request("PATCH /v1/sites/s1", json!({"cache_ttl_s": 0})).await;
    sites[0].server.set_fault(Some(fedvar_site::FaultKind::Hang.into())).await;
    let body = json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:G", "timeout_s": 100}).to_string();
    let mut connections = Vec::new();
    for number in 0..3 {
        let user = admin.create_session(json!({"user": format!("user{number}")})).await;
        let head =
            format_head(&user, &format!("Content-Length: {}", body.len())).replace("queries", "queries?wait=100");
        for _ in 0..40 {
            connections.push(open_connection(&user).await);
            connections.last_mut().unwrap().write_all((head.clone() + &body).as_bytes()).await.unwrap();
        }
    }
    let probe = send_parts(admin, [&b"GET /healthz HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n"[..]]);
    assert!(timeout(Duration::from_secs(20), probe).await.unwrap().starts_with("HTTP/1.1 200"));
    let query = json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:G", "sites": ["s2"]});
    assert_eq!(admin.send_request("POST /v1/queries", query).await.1["state"], "complete");
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_leave_file_descriptors_to_the_ledger() {
    const DESCRIPTOR_LIMIT: usize = 256;
    let (test, _sites) = start_with_two_sites(build_options(&[])).await;
    test.cluster.stop_node(0).await;
    let mut command = tokio::process::Command::new("sh");
    command.args(["-c", &format!(r#"ulimit -n {DESCRIPTOR_LIMIT}; exec "$0" "$@""#)]).kill_on_drop(true);
    let coordinator = command.args(&test.cluster.get_description().nodes[0].command).spawn().unwrap();
    let query = json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:G"});
    let expected_result = test.fetch_result(query.clone()).await;

    let admin = test.get_admin_session(0);
    let _connections = join_all((0..DESCRIPTOR_LIMIT + 50).map(|_| open_connection(&admin))).await;
    admin.fetch_document("POST /v1/tokens", json!({"user": "alice"})).await;
    assert_eq!(test.fetch_result(query).await, expected_result);
    let descriptor_count = fs::read_dir(format!("/proc/{}/fd", coordinator.id().unwrap())).unwrap().count();
    assert!(descriptor_count < DESCRIPTOR_LIMIT - 32, "{descriptor_count} descriptors are open");
}

#[tokio::test(flavor = "multi_thread")]
async fn beacon_reads_no_body_of_a_request_without_a_token() {
    let test = TestCluster::start_with_options(build_options(&[])).await;
    for route in ["g_variants", "datasets"] {
        // The server sends `100 Continue` when it starts to read the body.
        let head = format!(
            "POST /beacon/v2/{route} HTTP/1.1\r\nHost: test\r\nExpect: 100-continue\r\nContent-Length: 100\r\n\r\n"
        );
        let response = send_parts(&test.get_admin_session(0), [head.as_bytes()]).await;
        assert!(response.starts_with("HTTP/1.1 401"), "{response}");
    }
}
