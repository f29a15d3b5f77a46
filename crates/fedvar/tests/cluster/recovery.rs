//! Coordinators with older, empty and damaged disks, changes of membership, and backups.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use fedvar_api::query::{QueryDocument, QueryState, Row};
use fedvar_api::status::ClusterStatus;
use fedvar_client::{Client, ClientConfig, ClientError};
use fedvar_cluster::ClusterOptions;
use fedvar_cluster::Signal;
use fedvar_site::Behavior;
use serde_json::json;

use crate::harness::{TIMEOUT, TestCluster, TestSite, format_vcf, list_directory, run_script, wait_until};
use crate::http_fixture::NO_BODY;
use crate::servers::reserve_address;

/// Enough rows for a result to be stored in chunks.
const ROW_COUNT: u64 = 20_000;

/// A terminal document and all of its rows.
type Answer = (QueryDocument, Vec<Row>);

struct Fixture {
    test: TestCluster,
    site: TestSite,
    answers: Vec<Answer>,
}

impl Fixture {
    /// The log is short, so a coordinator that lags needs a snapshot.
    async fn start() -> Self {
        let coordinator_arguments = vec!["--retained-log-kib=8".into()];
        let options = ClusterOptions { workers: Some(2), coordinator_arguments, ..Default::default() };
        let test = TestCluster::start_with_options(options).await;
        let site = test.add_site("s1", Behavior::default()).await;
        let records = (1..=ROW_COUNT).map(|row_number| ("chr1", 10 * row_number, "A", "C", ["0/1", "1/1"]));
        site.write_file("a.vcf.gz", format_vcf(records), "vcf.gz+tbi");
        test.add_assembly("test", None).await;
        test.add_dataset("d1", "s1", "test", &["a.vcf.gz"]).await.unwrap();
        Self { test, site, answers: Vec::new() }
    }

    fn get_directory(&self, node_index: usize) -> PathBuf {
        self.test.cluster.get_description().nodes[node_index].data_directory.clone()
    }

    fn get_rpc_address(&self, node_index: usize) -> String {
        self.test.cluster.get_description().nodes[node_index].rpc_address.clone().unwrap()
    }

    /// Runs a script with the node's data directory as `$0`.
    fn edit_directory(&self, node_index: usize, script: &str) {
        run_script(self.test.directory.path(), script, self.get_directory(node_index).to_str().unwrap());
    }

    async fn find_leader(&self) -> usize {
        let mut leader_index = None;
        wait_until("a leader is elected", async || {
            let status: ClusterStatus = self.test.client.get_collection("status").await.unwrap();
            let leader = status.coordinators.iter().find(|coordinator| coordinator.is_leader);
            leader_index =
                leader.and_then(|leader| (0..3).find(|&index| self.get_rpc_address(index) == leader.rpc_address));
            leader_index.is_some()
        })
        .await;
        leader_index.unwrap()
    }

    /// Runs small `records` queries, and one whose rows are in chunks.
    async fn run_queries(&mut self, client: &Client) {
        for row_count in [1, 100, 200, 300, 400, ROW_COUNT] {
            let region = format!("chr1:1-{}", 10 * row_count);
            let request =
                json!({"kind": "records", "assembly": "test", "region": region, "timeout_s": TIMEOUT.as_secs()});
            let document = client.run_query(&serde_json::from_value(request).unwrap()).await.unwrap();
            assert_eq!(document.state, QueryState::Complete, "{document:?}");
            let rows = client.fetch_all_records(&document).await.unwrap();
            let expected_rows = (1..=row_count).map(|row_number| (10 * row_number, Some(3)));
            assert!(rows.iter().map(|row| (row.position, row.allele_count)).eq(expected_rows));
            self.answers.push((document, rows));
        }
    }

    async fn assert_answers(&self, client: &Client) {
        for (document, rows) in &self.answers {
            assert_eq!(&client.get_query(&document.id, Duration::ZERO).await.unwrap(), document);
            assert!(&client.fetch_all_records(document).await.unwrap() == rows, "the rows of {} changed", document.id);
        }
    }

    async fn assert_answers_everywhere(&self) {
        for node_index in 0..3 {
            self.test.cluster.wait_until_ready(node_index).await.unwrap();
            self.assert_answers(&self.test.client.with_coordinator(node_index)).await;
        }
    }

    /// Runs `script` on each coordinator's directory in turn, while it is down.
    async fn edit_each_directory(&mut self, scripts: [&str; 3]) {
        for (node_index, script) in scripts.into_iter().enumerate() {
            // The chunks of these queries are on two coordinators only.
            let absent_index = (node_index + 1) % 3;
            self.test.cluster.kill_node(absent_index).await;
            self.run_queries(&self.test.client.with_coordinator(node_index)).await;
            self.test.cluster.kill_node(node_index).await;
            self.edit_directory(node_index, script);
            for index in [node_index, absent_index] {
                self.test.cluster.restart_node(index).unwrap();
            }
            self.assert_answers_everywhere().await;
        }
        self.test.assert_nodes_are_healthy();
    }

    async fn run_admin_command(&self, arguments: &[&str]) {
        let (exit_code, _, stderr) = self.test.run_command(&[&["admin"], arguments].concat()).await;
        assert_eq!(exit_code, 0, "{arguments:?}: {stderr}");
    }

    /// Starts a stopped coordinator with another value of `--peers`.
    fn spawn_with_peers(&self, node_index: usize, peers: String) -> tokio::process::Child {
        let mut command = self.test.cluster.get_description().nodes[node_index].command.clone();
        let option_index = command.iter().position(|argument| argument == "--peers").unwrap();
        command[option_index + 1] = peers;
        let mut process = tokio::process::Command::new(&command[0]);
        process.args(&command[1..]).stderr(std::process::Stdio::null()).kill_on_drop(true).spawn().unwrap()
    }

    /// Starts a coordinator with the command of the first one, on new ports and in a new directory.
    fn spawn_coordinator(&self) -> (tokio::process::Child, String, Client) {
        let [http_address, rpc_address] = [(); 2].map(|()| reserve_address().to_string());
        let directory = self.test.directory.path().join(rpc_address.replace(':', "-")).display().to_string();
        let description = self.test.cluster.get_description();
        let mut command = description.nodes[0].command.clone();
        for (option, value) in
            [("--listen", &http_address), ("--rpc-listen", &rpc_address), ("--data-directory", &directory)]
        {
            let option_index = command.iter().position(|argument| argument == option).unwrap();
            command[option_index + 1] = value.clone();
        }
        let mut process = tokio::process::Command::new(&command[0]);
        let process =
            process.args(&command[1..]).stderr(std::process::Stdio::null()).kill_on_drop(true).spawn().unwrap();
        let config = ClientConfig { urls: vec![format!("http://{http_address}")], ..description.build_client_config() };
        (process, rpc_address, Client::new(&config).unwrap().with_retry_timeout(TIMEOUT))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn older_disk_and_lagging_coordinator_wait_for_the_paused_one() {
    let mut fixture = Fixture::start().await;
    let paused = fixture.find_leader().await;
    let [restored, lagging] = [(paused + 1) % 3, (paused + 2) % 3];
    let send_signal = |fixture: &Fixture, node_index, signal| fixture.test.cluster.send_signal(node_index, signal);
    fixture.test.cluster.kill_node(restored).await;
    fixture.edit_directory(restored, r#"cp -a "$0" older"#);
    fixture.test.cluster.restart_node(restored).unwrap();
    fixture.test.cluster.wait_until_ready(restored).await.unwrap();

    send_signal(&fixture, lagging, Signal::SIGSTOP);
    fixture.run_queries(&fixture.test.client.with_coordinator(paused)).await;
    fixture.test.cluster.kill_node(restored).await;
    send_signal(&fixture, paused, Signal::SIGSTOP);
    fixture.edit_directory(restored, r#"rm -r "$0"; mv older "$0""#);
    fixture.test.cluster.restart_node(restored).unwrap();
    send_signal(&fixture, lagging, Signal::SIGCONT);

    let id = &fixture.answers.last().unwrap().0.id;
    for node_index in [lagging, restored, lagging, restored] {
        let client = fixture.test.client.with_coordinator(node_index).with_retry_timeout(Duration::from_secs(2));
        let error = client.get_query(id, Duration::ZERO).await.unwrap_err();
        assert!(matches!(error, ClientError::Api { status: 503, .. } | ClientError::Transport { .. }), "{error}");
    }
    send_signal(&fixture, paused, Signal::SIGCONT);
    fixture.assert_answers_everywhere().await;
    fixture.test.cluster.kill_node(paused).await;
    fixture.assert_answers(&fixture.test.client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn emptying_each_disk_in_turn_loses_nothing() {
    let mut fixture = Fixture::start().await;
    fixture.edit_each_directory([r#"rm -r "$0""#, r#"rm -r "$0"/*"#, r#"rm -r "$0""#]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damaging_each_disk_in_turn_loses_nothing() {
    let overwrite =
        r#"find "$0"/ledger -type f -size +0 -exec sh -c 'yes | head -c 300 | dd of="$0" conv=notrunc' {} \;"#;
    let truncate = r#"find "$0"/ledger -name '*.jnl' -exec truncate -s 2000 {} +"#;
    Fixture::start().await.edit_each_directory([overwrite, truncate, r#"rm -r "$0"/ledger/state-*"#]).await;
}

/// Flips a bit at `fraction` of the journal of each of a node's stores whose name has one of `prefixes`.
fn flip_journal_bits(fixture: &Fixture, node_index: usize, prefixes: &[&str], fraction: f64) {
    for store in list_directory(&fixture.get_directory(node_index).join("ledger")) {
        if prefixes.iter().any(|prefix| store.file_name().unwrap().to_string_lossy().starts_with(prefix)) {
            let path = store.join("0.jnl");
            let content = fs::read(&path).unwrap();
            let offset = (content.iter().rposition(|&byte| byte != 0).unwrap() as f64 * fraction) as usize;
            let file = fs::File::options().write(true).open(path).unwrap();
            file.write_all_at(&[content[offset] ^ 4], offset as u64).unwrap();
        }
    }
}

/// Revokes a token, registers a dataset and runs queries. Then damages the stores `prefixes` at coordinators 0 and 1,
/// and leaves all three stopped. Returns the revoked token.
async fn damage_majority(fixture: &mut Fixture, prefixes: &[&str], is_third_stale: bool) -> String {
    let client = fixture.test.client.with_coordinator(0);
    let token = client.create_token(&serde_json::from_value(json!({"user": "alice"})).unwrap()).await.unwrap();
    if is_third_stale {
        fixture.test.cluster.kill_node(2).await;
    }
    fixture.run_queries(&client).await;
    fixture.run_admin_command(&["token", "revoke", &token.document.id]).await;
    fixture.site.write_file("b.vcf.gz", format_vcf([("chr2", 5, "A", "G", ["0/1", "0/0"])]), "vcf.gz+tbi");
    fixture.test.add_dataset("d2", "s1", "test", &["b.vcf.gz"]).await.unwrap();
    fixture.test.cluster.kill_node(0).await;
    if !is_third_stale {
        // Every later commit needs the third coordinator.
        fixture.test.add_assembly("other", None).await;
    }
    for node_index in 1..3 {
        fixture.test.cluster.kill_node(node_index).await;
    }
    flip_journal_bits(fixture, 0, prefixes, 0.4);
    flip_journal_bits(fixture, 1, prefixes, 0.6);
    token.token
}

#[tokio::test(flavor = "multi_thread")]
async fn majority_with_flipped_bits_keeps_queries_datasets_and_revocations() {
    for (prefixes, is_third_stale) in [(&["state"][..], true), (&["log"], true), (&["log", "state"], false)] {
        let mut fixture = Fixture::start().await;
        let revoked_token = damage_majority(&mut fixture, prefixes, is_third_stale).await;
        (0..3).for_each(|node_index| fixture.test.cluster.restart_node(node_index).unwrap());
        fixture.assert_answers_everywhere().await;
        let admin = fixture.test.get_admin_session(2);
        admin.fetch_document("GET /v1/datasets/d2", NO_BODY).await;
        admin.with_token(Some(&revoked_token)).assert_refusal("GET /v1/sites", NO_BODY, 401, "").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn majority_beyond_repair_gives_503_and_names_the_remedy() {
    let mut fixture = Fixture::start().await;
    damage_majority(&mut fixture, &["log", "state"], true).await;
    // Disjoint damage is repaired, so both logs must lose the same entries.
    for node_index in 0..2 {
        let path = fixture.get_directory(node_index).join("ledger/log/0.jnl");
        let mut content = fs::read(&path).unwrap();
        let length = content.iter().rposition(|&byte| byte != 0).unwrap();
        content[length / 2..length].iter_mut().for_each(|byte| *byte ^= 8);
        fs::write(path, content).unwrap();
    }
    (0..3).for_each(|node_index| fixture.test.cluster.restart_node(node_index).unwrap());
    for node_index in 0..3 {
        let client = fixture.test.client.with_coordinator(node_index).with_retry_timeout(Duration::ZERO);
        let mut last_message = String::new();
        wait_until("the error names the remedy", async || {
            let error = client.get_query(&fixture.answers[0].0.id, Duration::ZERO).await.unwrap_err();
            if std::mem::replace(&mut last_message, error.to_string()) != last_message {
                println!("coordinator {node_index}: {error}");
            }
            assert!(error.get_status().is_none_or(|status| status == 503), "{error}");
            error.to_string().contains("--force-new-cluster")
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_replace_coordinators_while_the_cluster_serves() {
    let mut fixture = Fixture::start().await;
    fixture.run_queries(&fixture.test.client.clone()).await;
    let (mut replacements, mut peers, mut third_process) = (Vec::new(), vec![fixture.get_rpc_address(2)], None);
    for old_index in 0..2 {
        let (process, address, client) = fixture.spawn_coordinator();
        let add =
            async || fixture.test.run_command(&["admin", "coordinator", "add", &address, "--non-voter"]).await.0 == 0;
        wait_until("the new coordinator is a member", add).await;
        fixture.run_queries(&client).await;
        peers.push(address.clone());
        let arguments = ["admin", "coordinator", "replace", &fixture.get_rpc_address(old_index), &address];
        if old_index == 0 {
            fixture.test.cluster.kill_node(old_index).await;
        } else {
            // The first `--peers` would list only one of the three voters.
            let (exit_code, _, stderr) = fixture.test.run_command(&arguments).await;
            assert!(exit_code != 0 && stderr.contains("restart it with --peers"), "exit code {exit_code}: {stderr}");
            fixture.test.cluster.stop_node(2).await;
            third_process = Some(fixture.spawn_with_peers(2, peers.join(",")));
            let client = fixture.test.client.with_coordinator(2);
            wait_until("it serves", async || client.get_collection::<serde_json::Value>("sites").await.is_ok()).await;
        }
        fixture.run_admin_command(&arguments[1..]).await;
        replacements.push((process, client));
    }
    fixture.test.cluster.kill_node(1).await;
    third_process.unwrap().kill().await.unwrap();
    for (_, client) in &replacements {
        fixture.run_queries(client).await;
        fixture.assert_answers(client).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn voter_is_added_only_once_every_member_lists_it() {
    let fixture = Fixture::start().await;
    let (_process, address, _) = fixture.spawn_coordinator();
    let add = async || fixture.test.run_command(&["admin", "coordinator", "add", &address, "--non-voter"]).await.0 == 0;
    wait_until("the new coordinator is a member", add).await;
    let peers = (0..3).map(|index| fixture.get_rpc_address(index)).chain([address.clone()]).collect::<Vec<_>>();
    let mut processes = Vec::new();
    for node_index in 0..3 {
        let (exit_code, _, stderr) = fixture.test.run_command(&["admin", "coordinator", "add", &address]).await;
        assert!(exit_code != 0 && stderr.contains("--peers"), "exit code {exit_code}: {stderr}");
        fixture.test.cluster.stop_node(node_index).await;
        processes.push(fixture.spawn_with_peers(node_index, peers.join(",")));
        let client = fixture.test.client.with_coordinator(node_index);
        wait_until("it serves", async || client.get_collection::<serde_json::Value>("sites").await.is_ok()).await;
    }
    fixture.run_admin_command(&["coordinator", "add", &address]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_membership_change_or_restore_names_a_safe_remedy() {
    let fixture = Fixture::start().await;
    let (_process, address, _) = fixture.spawn_coordinator();
    let add = async || fixture.test.run_command(&["admin", "coordinator", "add", &address, "--non-voter"]).await.0 == 0;
    wait_until("the new coordinator is a member", add).await;
    let assert_refusal = async |arguments: &[&str], expected: &str| {
        let (exit_code, _, stderr) = fixture.test.run_command(&[&["admin"], arguments].concat()).await;
        assert!(exit_code != 0 && stderr.contains(expected), "exit code {exit_code}: {stderr}");
    };
    assert_refusal(&["coordinator", "replace", "127.0.0.1:1", &address], "is not in the cluster").await;

    // A site lacks the route of a restore.
    let path = fixture.test.directory.path().join("backup").display().to_string();
    fixture.run_admin_command(&["backup", &path]).await;
    let site = fixture.test.add_site("empty", Default::default()).await;
    let url = site.server.get_url();
    assert_refusal(&["restore", &path, "--url", &url], &format!("{url} answered 405")).await;

    fixture.test.cluster.kill_node(2).await;
    assert_refusal(&["coordinator", "add", &address], "coordinator replace").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_coordinators_go_on_once_the_third_is_declared_lost() {
    let mut fixture = Fixture::start().await;
    fixture.run_queries(&fixture.test.client.clone()).await;
    for node_index in 0..3 {
        fixture.test.cluster.kill_node(node_index).await;
    }
    (0..2).for_each(|node_index| fixture.test.cluster.restart_node(node_index).unwrap());
    let lost_address = fixture.get_rpc_address(2);
    wait_until("both coordinators wait for the third", async || {
        let status: ClusterStatus = fixture.test.client.get_collection("status").await.unwrap();
        let messages =
            status.coordinators.iter().filter(|node| node.is_reachable).filter_map(|node| node.message.as_ref());
        messages.filter(|message| message.contains(&lost_address)).count() == 2
    })
    .await;
    fixture.run_admin_command(&["coordinator", "declare-lost", &lost_address]).await;
    fixture.run_admin_command(&["coordinator", "remove", &lost_address]).await;
    fixture.assert_answers(&fixture.test.client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_restores_the_catalog_in_a_new_cluster() {
    let mut fixture = Fixture::start().await;
    let token =
        fixture.test.client.create_token(&serde_json::from_value(json!({"user": "alice"})).unwrap()).await.unwrap();
    let revoked =
        fixture.test.client.create_token(&serde_json::from_value(json!({"user": "bob"})).unwrap()).await.unwrap();
    let path = fixture.test.directory.path().join("backup").display().to_string();
    fixture.run_queries(&fixture.test.client.clone()).await;
    let read_audit_log = async |test: &TestCluster| {
        let page = test.run_command(&["admin", "site", "audit", "s1", "--json"]).await.1;
        serde_json::from_str::<fedvar_api::admin::AuditPage>(&page).unwrap().entries
    };
    let audit_entries = read_audit_log(&fixture.test).await;
    fixture.run_admin_command(&["backup", &path]).await;
    assert_ne!(fixture.test.run_command(&["admin", "restore", &path]).await.0, 0, "the catalog is not empty");
    // The site keeps running.
    for node_index in (0..5).rev() {
        fixture.test.cluster.stop_node(node_index).await;
    }

    let restored = TestCluster::start().await;
    let truncated_path = format!("{path}.truncated");
    fs::write(&truncated_path, &fs::read(&path).unwrap()[..200]).unwrap();
    let (exit_code, _, stderr) = restored.run_command(&["admin", "restore", &truncated_path]).await;
    assert!(exit_code != 0 && stderr.contains("invalid catalog backup"), "{stderr}");
    assert_eq!(restored.run_command(&["admin", "restore", &path]).await.0, 0);
    assert_eq!((fixture.answers.len(), read_audit_log(&restored).await), (audit_entries.len(), audit_entries));
    assert_recovery_is_pending(&restored.client, &token.token, &fixture.site).await;
    let admin = restored.get_admin_session(0);
    admin.fetch_document(&format!("DELETE /v1/tokens/{}", revoked.document.id), NO_BODY).await;
    for is_paused in [true, false] {
        admin.fetch_document("PATCH /v1/sites/s1", json!({"paused": is_paused})).await;
    }
    assert_eq!(restored.run_command(&["admin", "confirm-recovery", "--keep-tokens"]).await.0, 0);
    admin.with_token(Some(&revoked.token)).assert_refusal("GET /v1/sites", NO_BODY, 401, "").await;
    let lost = restored.client.get_query(&fixture.answers[0].0.id, Duration::ZERO).await;
    assert_eq!(lost.unwrap_err().get_status(), Some(410));
    fixture.run_queries(&restored.client.with_token(&token.token)).await;
    assert_eq!(read_audit_log(&restored).await.last().unwrap().query_id, fixture.answers[0].0.id);
}

async fn assert_recovery_is_pending(admin: &Client, stored_token: &str, site: &TestSite) {
    let refused = admin.with_token(stored_token).get_collection::<serde_json::Value>("identity").await;
    assert_eq!(refused.unwrap_err().get_status(), Some(401));
    site.server.reset_counters();
    let request = json!({"kind": "exists", "assembly": "test", "variant": "chr1:11:A:C", "timeout_s": 1});
    assert_ne!(admin.run_query(&serde_json::from_value(request).unwrap()).await.unwrap().state, QueryState::Complete);
    assert_eq!(site.server.get_counters().max_concurrency, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn sole_survivor_becomes_a_new_cluster_without_its_tokens() {
    let mut fixture = Fixture::start().await;
    let client = fixture.test.client.with_coordinator(0);
    let token = client.create_token(&serde_json::from_value(json!({"user": "alice"})).unwrap()).await.unwrap().token;
    let command = fixture.test.cluster.get_description().nodes[0].command.clone();
    let force_new_cluster = async || {
        tokio::process::Command::new(&command[0]).args(&command[1..]).arg("--force-new-cluster").output().await.unwrap()
    };
    assert!(!force_new_cluster().await.status.success(), "the directory is in use");
    for node_index in (0..5).rev() {
        fixture.test.cluster.stop_node(node_index).await;
    }
    let output = force_new_cluster().await;
    assert!(output.status.success(), "{output:?}");
    let _survivor = fixture.spawn_with_peers(0, fixture.get_rpc_address(0));
    [3, 4].into_iter().for_each(|node_index| fixture.test.cluster.restart_node(node_index).unwrap());
    assert_recovery_is_pending(&client, &token, &fixture.site).await;
    fixture.run_admin_command(&["confirm-recovery"]).await;
    fixture.run_queries(&client).await;
    let refused = client.with_token(&token).get_collection::<serde_json::Value>("identity").await;
    assert_eq!(refused.unwrap_err().get_status(), Some(401));
}
