//! A coordinator whose clock is wrong.

use std::process::Command;

use fedvar_cluster::ClusterOptions;
use serde_json::json;
use tempfile::TempDir;

use crate::harness::wait_until;
use crate::http_fixture::{NO_BODY, start_with_two_sites};
use crate::servers::Server;

#[tokio::test(flavor = "multi_thread")]
async fn wrong_clock_neither_deletes_nor_extends_a_token_and_is_named_in_the_status() {
    for clock_offset in ["+500d", "-500d"] {
        let (test, _sites) = start_with_two_sites(ClusterOptions::default()).await;
        let admin = test.get_admin_session(2);
        let valid = admin.create_session(json!({"user": "alice"})).await;
        let expired = admin.create_session(json!({"user": "bob", "expires_in_s": 1})).await;
        wait_until("the token expires", async || expired.send_request("GET /v1/sites", NO_BODY).await.0 == 401).await;

        test.cluster.stop_node(2).await;
        let node = &test.cluster.get_description().nodes[2];
        let mut command = Command::new("faketime");
        command.args(["--exclude-monotonic", "-f", clock_offset]).args(&node.command).arg("--retention-s=60");
        let port = reqwest::Url::parse(&node.url).unwrap().port().unwrap();
        let _coordinator = Server::start(command, TempDir::new().unwrap(), port).await;

        admin.create_session(json!({"user": "carol"})).await;
        valid.fetch_document("GET /v1/sites", NO_BODY).await;
        expired.assert_refusal("GET /v1/sites", NO_BODY, 401, "expired_token").await;
        wait_until("the status names the clock and the setting", async || {
            let status = test.get_admin_session(0).fetch_document("GET /v1/status", NO_BODY).await;
            let mut entries = status["coordinators"].as_array().unwrap().iter();
            let warnings =
                entries.find(|entry| entry["rpc_address"] == json!(node.rpc_address)).unwrap()["warnings"].to_string();
            warnings.contains("clock") && warnings.contains("retention_s")
        })
        .await;
    }
}
