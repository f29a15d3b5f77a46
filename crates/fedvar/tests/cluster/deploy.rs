//! The units and configuration files in `deploy/`.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use fedvar_api::status::ClusterStatus;
use fedvar_client::{Client, ClientConfig};

use crate::harness::{EXECUTABLE, TIMEOUT, get_repository_path, run_script, wait_until};
use crate::servers::reserve_ports;

const ADMIN_TOKEN: &str = "admin-token-of-the-deployment-test";

/// Returns the file `name` of `deploy/` without comments, and with its paths below `root`.
fn read_deployed_file(name: &str, root: &Path) -> String {
    let text = fs::read_to_string(get_repository_path("deploy").join(name)).unwrap();
    let lines: Vec<_> = text.lines().filter(|line| !line.starts_with('#')).collect();
    let text = lines.join("\n").replace("/usr/local/bin/fedvar", EXECUTABLE);
    ["/etc/fedvar", "/var/lib"].iter().fold(text, |text, path| text.replace(path, &format!("{}{path}", root.display())))
}

/// Installs a node below `root`, with `ports` on loopback in place of the example's addresses, and runs its unit's command.
fn start_unit(role: &str, root: &Path, ports: &[(&str, u16)]) -> tokio::process::Child {
    run_script(root.parent().unwrap(), "mkdir -p $0/etc; cp -r fedvar $0/etc", root.to_str().unwrap());
    let configuration = ports.iter().fold(read_deployed_file(&format!("{role}.toml"), root), |text, (prefix, port)| {
        text.replace(prefix, &format!("127.0.0.1:{port}"))
    });
    assert!(!configuration.contains("example.org") && !configuration.contains("0.0.0.0"), "{configuration}");
    let unit = read_deployed_file(&format!("fedvar-{role}.service"), root);
    let get_setting = |key: &str| unit.lines().find_map(|line| line.strip_prefix(key)).unwrap();
    // With `ProtectSystem=strict`, no other directory is writable.
    let state_directory = root.join("var/lib").join(get_setting("StateDirectory="));
    assert!(configuration.contains(&format!("data_directory = {state_directory:?}")), "{configuration}");
    fs::create_dir_all(state_directory).unwrap();
    fs::write(root.join(format!("etc/fedvar/{role}.toml")), configuration).unwrap();
    let mut words = get_setting("ExecStart=").split(' ');
    tokio::process::Command::new(words.next().unwrap()).args(words).kill_on_drop(true).spawn().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_of_the_units_form_a_cluster_and_stop_cleanly() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_ports::<8>());
    let script = format!("$0 certificates --directory fedvar/certificates; echo {ADMIN_TOKEN} > fedvar/admin-token");
    run_script(directory.path(), &script, EXECUTABLE);
    let peers = [1, 2, 3].map(|number| format!("coordinator{number}.example.org:7101"));
    let mut nodes = Vec::new();
    for index in 0..3 {
        // Each coordinator takes the name of the first, which is the example's `rpc_address`.
        let mut addresses: Vec<_> = (0..3).map(|step| (&*peers[step], ports[(index + step) % 3])).collect();
        addresses.extend([("0.0.0.0:7101", ports[index]), ("0.0.0.0:7001", ports[3 + index])]);
        nodes.push(start_unit("coordinator", &directory.path().join(index.to_string()), &addresses));
    }
    let mut addresses: Vec<_> = peers.iter().map(String::as_str).zip(ports).collect();
    addresses.extend([("0.0.0.0:7201", ports[6]), ("worker1.example.org:7201", ports[6]), ("0.0.0.0:7202", ports[7])]);
    nodes.push(start_unit("worker", &directory.path().join("worker"), &addresses));

    let config = ClientConfig {
        urls: vec![format!("https://127.0.0.1:{}", ports[3])],
        token: Some(ADMIN_TOKEN.into()),
        ca_file: Some(directory.path().join("fedvar/certificates/ca.pem")),
    };
    let client = Client::new(&config).unwrap().with_retry_timeout(Duration::ZERO);
    wait_until("every node is ready", async || {
        assert!(nodes.iter_mut().all(|node| node.try_wait().unwrap().is_none()), "a node has exited");
        client.get_collection::<ClusterStatus>("status").await.is_ok_and(|status| {
            status.coordinators.iter().filter(|coordinator| coordinator.is_ready).count() == 3
                && status.workers.iter().any(|worker| worker.is_reachable)
        })
    })
    .await;
    for mut node in nodes.into_iter().rev() {
        run_script(directory.path(), "kill -TERM $0", &node.id().unwrap().to_string());
        assert!(tokio::time::timeout(TIMEOUT, node.wait()).await.unwrap().unwrap().success());
    }
}

#[test]
fn example_configuration_is_refused_without_tls() {
    let example = std::fs::read_to_string(get_repository_path("deploy/coordinator.toml")).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("coordinator.toml");
    // Each check precedes the first bind, so no run opens a socket.
    for (removed_prefixes, expected_text) in [
        (["certificate_directory", "admin_token"].as_slice(), "--certificate-directory is required"),
        (&["tls_", "certificate_directory", "admin_token", "rpc_"], "--tls-certificate and --tls-key are required"),
    ] {
        let lines = example.lines().filter(|line| !removed_prefixes.iter().any(|prefix| line.starts_with(prefix)));
        std::fs::write(&path, lines.collect::<Vec<_>>().join("\n")).unwrap();
        let output = Command::new(EXECUTABLE).args(["coordinator", "--config"]).arg(&path).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && stderr.contains(expected_text), "{stderr}");
    }
}
