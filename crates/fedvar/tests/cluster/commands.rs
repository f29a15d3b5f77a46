//! `demo`, `cluster up` and `query`, as a user runs them.

use std::path::Path;
use std::process::Stdio;

use fedvar_api::query::{QueryDocument, QueryRequest, QueryState};
use fedvar_cluster::{ClusterDescription, ClusterOptions, Role};
use fedvar_site::FaultKind;
use fedvar_testkit::model::ModelOptions;
use fedvar_testkit::synth::generate_federation;
use indicatif::ProgressBar;
use procfs::process::Process;
use tokio::process::{Child, Command};

use crate::harness::{EXECUTABLE, TIMEOUT, TestCluster, list_directory, run_script, wait_until};

fn send_signal(signal: &str, pid: u32) {
    run_script(Path::new("/"), &format!("kill -{signal} $0"), &pid.to_string());
}

/// A handle of `/proc/PID`, which stays with its process when another process or a thread reuses the ID.
fn open_processes(description: &ClusterDescription) -> Vec<Process> {
    description.nodes.iter().map(|node| Process::new(node.pid as i32).unwrap()).collect()
}

/// A zombie whose parent has died may wait for an init process that does not reap it.
fn is_running(process: &Process) -> bool {
    process.stat().is_ok_and(|status| status.state != 'Z')
}

async fn start_launcher(directory: &Path, arguments: &[&str]) -> (Child, ClusterDescription) {
    let mut command = Command::new(EXECUTABLE);
    command.args(["cluster", "up", "--directory", "cluster"]).args(arguments).current_dir(directory);
    let mut launcher = command.stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let is_ready = async || {
        assert_eq!(launcher.try_wait().unwrap(), None);
        directory.join("cluster/cluster.json").exists()
    };
    wait_until("cluster.json exists", is_ready).await;
    (launcher, ClusterDescription::read_file(&directory.join("cluster")).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn demo_prints_three_answers_and_leaves_no_files() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(EXECUTABLE);
    command.args(["demo", "--exit"]).current_dir(directory.path()).env("TMPDIR", directory.path());
    let output = command.output().await.unwrap();
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{stdout}{}", String::from_utf8_lossy(&output.stderr));
    for expected in ["3 coordinators", "40 sites", "query exists", "query count", "query records", "POSITION"] {
        assert!(stdout.contains(expected), "{expected} is not in {stdout}");
    }
    assert_eq!(list_directory(directory.path()).len(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_resumes_with_its_addresses_and_queries() {
    let directory = tempfile::tempdir().unwrap();
    let options = ModelOptions { site_count: 2, scale: 0.2, ..ModelOptions::default() };
    let federation = generate_federation(&options, &directory.path().join("data"), &ProgressBar::hidden()).unwrap();
    let request: QueryRequest = serde_json::from_value(federation.example_queries[1].clone()).unwrap();
    let request = QueryRequest { timeout_s: Some(TIMEOUT.as_secs_f64()), ..request };

    let (mut launcher, first) = start_launcher(directory.path(), &["--federation", "data", "--workers", "2"]).await;
    let first_processes = open_processes(&first);
    let counts = [Role::Coordinator, Role::Worker, Role::Site].map(|role| first.iter_nodes(role).count());
    assert_eq!(counts, [3, 2, 2]);
    let client = first.build_client().unwrap().with_retry_timeout(TIMEOUT);
    let document = client.run_query(&request).await.unwrap();
    assert_eq!(document.state, QueryState::Complete);

    let mut second_launcher = Command::new(EXECUTABLE);
    let output = second_launcher.args(["cluster", "up", "--directory", "cluster"]).current_dir(&directory).output();
    assert!(String::from_utf8(output.await.unwrap().stderr).unwrap().contains("already running"));

    // A node's `command` restarts it with an emptied disk.
    let node = &first.nodes[0];
    send_signal("KILL", node.pid);
    // The other threads of a zombie can still hold its ports.
    wait_until("the launcher has reaped the coordinator", async || first_processes[0].stat().is_err()).await;
    std::fs::remove_dir_all(&node.data_directory).unwrap();
    let mut command = Command::new(&node.command[0]);
    let mut process = command.args(&node.command[1..]).env_clear().kill_on_drop(true).spawn().unwrap();
    assert_eq!(client.with_coordinator(0).get_query(&document.id, TIMEOUT).await.unwrap(), document);
    process.kill().await.unwrap();

    send_signal("TERM", launcher.id().unwrap());
    assert!(launcher.wait().await.unwrap().success());
    assert!(!first_processes.iter().any(is_running));

    let (mut launcher, second) = start_launcher(directory.path(), &[]).await;
    let second_processes = open_processes(&second);
    let list_commands = |description: &ClusterDescription| {
        description.nodes.iter().map(|node| node.command.clone()).collect::<Vec<_>>()
    };
    assert_eq!(list_commands(&second), list_commands(&first));
    assert_eq!(client.get_query(&document.id, TIMEOUT).await.unwrap(), document);
    assert_eq!(client.run_query(&request).await.unwrap().result, document.result);

    launcher.kill().await.unwrap();
    wait_until("every node has exited", async || !second_processes.iter().any(is_running)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn query_exit_code_tells_complete_partial_and_refused_apart() {
    let options = ClusterOptions { tls: true, ..ClusterOptions::default() };
    let (cluster, federation, _) = TestCluster::start_with_federation(2, options, |federation| {
        federation.sites.iter_mut().for_each(|site| site.cache_ttl_s = 0);
    })
    .await;
    assert!(cluster.cluster.get_description().iter_nodes(Role::Site).all(|site| site.url.starts_with("https:")));
    let variant = federation.example_queries[0]["variant"].as_str().unwrap();

    let (code, stdout, stderr) = cluster.run_command(&["query", "count", variant]).await;
    assert!(code == 0 && stdout.contains("present") && stdout.contains("Carriers"), "{code} {stdout} {stderr}");
    let (code, stdout, _) = cluster.run_command(&["query", "count", variant, "--format", "json"]).await;
    assert_eq!((code, serde_json::from_str::<QueryDocument>(&stdout).unwrap().state), (0, QueryState::Complete));
    let (code, stdout, stderr) = cluster.run_command(&["query", "count", "chr99:1-2"]).await;
    assert!(code == 1 && stdout.is_empty() && stderr.contains("chr99"), "{code} {stdout} {stderr}");

    cluster.cluster.kill_node(0).await;
    for site in &federation.sites {
        let control = cluster.cluster.get_site_control(&site.id).unwrap();
        control.set_fault(Some(FaultKind::RefuseConnections.into())).await.unwrap();
    }
    let (code, stdout, stderr) = cluster.run_command(&["query", "count", variant]).await;
    assert!(code == 3 && stdout.contains("PARTIAL") && !stdout.contains("absent"), "{code} {stdout} {stderr}");
    assert!(federation.sites.iter().all(|site| stdout.contains(&site.id)), "{stdout}");
}
