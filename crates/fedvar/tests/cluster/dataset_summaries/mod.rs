//! `fedvar summarize --manifest`, and the datasets that are registered with its output.

mod edited_tables;
mod parts;
mod pruning;
mod public_files;
mod routine;
mod updates;

use fedvar_site::Behavior;
use serde_json::{Value, json};

use crate::harness::{TestCluster, TestSite};

struct Lab {
    cluster: TestCluster,
    site: TestSite,
}

impl Lab {
    async fn start() -> Self {
        let cluster = TestCluster::start().await;
        Self { site: cluster.add_site("lab", Behavior::default()).await, cluster }
    }

    /// Runs `fedvar` in the site's directory, and returns its standard output, or all output if it fails.
    async fn run_command(&self, arguments: &str) -> Result<String, String> {
        let mut command = self.cluster.create_command(&arguments.split(' ').collect::<Vec<_>>());
        let output = command.current_dir(&self.site.directory).output().await.unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        if output.status.success() { Ok(text) } else { Err(text + &String::from_utf8_lossy(&output.stderr)) }
    }

    fn write_text(&self, path: &str, text: &str) {
        std::fs::write(self.site.directory.join(path), text).unwrap();
    }

    /// Registers `body` as the dataset `id` of the assembly `id`.
    async fn register_dataset(&self, id: &str, mut body: Value) {
        (body["site"], body["assembly"]) = (json!("lab"), json!(id));
        body["allow_shared_names"] = json!(true);
        body["whole_genome"] = json!(body.get("targets_path").is_none());
        let request = serde_json::from_value(body).unwrap();
        self.cluster.client.register_dataset(id, &request, |_| {}).await.unwrap();
    }
}
