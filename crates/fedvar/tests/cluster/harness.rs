//! Clusters and files for tests. Every test needs `#[tokio::test(flavor = "multi_thread")]`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use fedvar_api::admin::{AssemblyRequest, DatasetDocument, DatasetFile, DatasetRequest, SiteRequest};
use fedvar_api::query::{QueryDocument, QueryState};
use fedvar_client::{Client, ClientError, Request};
use fedvar_cluster::federation::Federation;
use fedvar_cluster::{Cluster, ClusterOptions, Role};
use fedvar_site::{Behavior, Site};
use fedvar_testkit::model::{Model, ModelOptions};
use fedvar_testkit::synth::generate_federation;
use indicatif::ProgressBar;
use serde_json::{Value, json};
use tempfile::TempDir;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_fedvar");
/// Long enough for two loaded cores. No test waits this long when it passes.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// A cluster in a temporary directory. A failing test prints the end of each node's log.
pub struct TestCluster {
    pub cluster: Cluster,
    /// An admin client of all coordinators.
    pub client: Client,
    pub directory: TempDir,
}

impl TestCluster {
    /// Starts three coordinators and three workers, without sites.
    pub async fn start() -> Self {
        Self::start_with_options(ClusterOptions::default()).await
    }

    /// `options.directory` is ignored.
    pub async fn start_with_options(options: ClusterOptions) -> Self {
        Self::start_in_directory(TempDir::new().unwrap(), options, None).await
    }

    /// Starts and registers a small generated federation without latency. `configure` may edit its sites.
    pub async fn start_with_federation(
        site_count: usize,
        options: ClusterOptions,
        configure: impl FnOnce(&mut Federation),
    ) -> (Self, Federation, Model) {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join("federation");
        let model_options = ModelOptions { site_count, scale: 0.2, ..ModelOptions::default() };
        let mut federation = generate_federation(&model_options, &path, &ProgressBar::hidden()).unwrap();
        for site in &mut federation.sites {
            (site.latency_median_ms, site.latency_p99_ms, site.stall_probability) = (0.0, 0.0, 0.0);
        }
        configure(&mut federation);
        let cluster = Self::start_in_directory(directory, options, Some((&path, &federation))).await;
        (cluster, federation, Model::new(model_options).unwrap())
    }

    async fn start_in_directory(
        directory: TempDir,
        options: ClusterOptions,
        federation: Option<(&Path, &Federation)>,
    ) -> Self {
        let workers = options.workers.or(Some(3));
        let options = ClusterOptions { directory: directory.path().join("cluster"), workers, ..options };
        let cluster =
            Cluster::start(Path::new(EXECUTABLE), &options, federation, &ProgressBar::hidden()).await.unwrap();
        Self { client: cluster.get_client().with_retry_timeout(TIMEOUT), cluster, directory }
    }

    /// Serves a new, empty directory from this process, and registers it as site `id`.
    pub async fn add_site(&self, id: &str, behavior: Behavior) -> TestSite {
        let directory = self.directory.path().join("sites").join(id);
        fs::create_dir_all(&directory).unwrap();
        let server = Site::serve_directory(&directory, behavior).await.unwrap();
        let request = SiteRequest {
            url: server.get_url(),
            max_concurrent_reads: behavior.max_concurrent_reads,
            max_read_duration_s: Some(Some(behavior.max_read_duration_s)),
            ..SiteRequest::default()
        };
        self.client.put_site(id, &request).await.unwrap();
        TestSite { server, directory }
    }

    pub async fn add_assembly(&self, id: &str, reference_path: Option<&Path>) {
        let request = AssemblyRequest {
            reference_url: reference_path.map(|path| format!("file://{}", path.canonicalize().unwrap().display())),
            allow_missing_reference: reference_path.is_none(),
            ..AssemblyRequest::default()
        };
        self.client.put_assembly(id, &request).await.unwrap();
    }

    /// Registers `paths` as whole genomes, each with its default index.
    pub async fn add_dataset(
        &self,
        id: &str,
        site: &str,
        assembly: &str,
        paths: &[&str],
    ) -> Result<DatasetDocument, ClientError> {
        let files = paths.iter().map(|&path| DatasetFile { path: path.into(), ..DatasetFile::default() }).collect();
        let request = DatasetRequest { site: site.into(), assembly: assembly.into(), files, ..Default::default() };
        let request = DatasetRequest { whole_genome: true, allow_shared_names: true, ..request };
        self.client.register_dataset(id, &request, |_| {}).await
    }

    /// Sends `body` as a query, and returns its terminal document. The default `timeout_s` is [`TIMEOUT`].
    pub async fn run_query(&self, mut body: Value) -> Result<QueryDocument, ClientError> {
        if body.get("timeout_s").is_none() {
            body["timeout_s"] = json!(TIMEOUT.as_secs());
        }
        let request = Request::new(fedvar_client::Method::POST, &["v1", "queries"]).with_json(&body);
        self.client.wait_for_query(self.client.fetch_json(&request).await?, |_| {}).await
    }

    /// Runs a query that must be complete, and returns its `result`.
    pub async fn fetch_result(&self, body: Value) -> Value {
        let document = self.run_query(body.clone()).await.unwrap_or_else(|error| panic!("{body}: {error}"));
        assert_eq!(document.state, QueryState::Complete, "{body}: {document:?}");
        json!(document.result)
    }

    /// Returns a `fedvar` command whose environment points at this cluster.
    pub fn create_command(&self, arguments: &[&str]) -> tokio::process::Command {
        let config = self.cluster.get_description().build_client_config();
        let mut command = tokio::process::Command::new(EXECUTABLE);
        command.args(arguments).kill_on_drop(true).env("FEDVAR_URL", config.urls.join(","));
        command.env("FEDVAR_TOKEN", config.token.unwrap()).envs(config.ca_file.map(|path| ("FEDVAR_CA_FILE", path)));
        command
    }

    /// Runs `fedvar` with `arguments`, and returns its exit code, standard output and standard error.
    pub async fn run_command(&self, arguments: &[&str]) -> (i32, String, String) {
        let output = self.create_command(arguments).output().await.unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
        (output.status.code().unwrap(), stdout, stderr)
    }

    /// Fails if a node has exited or has logged a panic.
    pub fn assert_nodes_are_healthy(&self) {
        for (node_index, node) in self.cluster.get_description().nodes.iter().enumerate() {
            assert_eq!(self.cluster.get_exit_status(node_index), None, "{} has exited", node.id);
            assert!(!fs::read_to_string(&node.log_path).unwrap().contains("panicked at"), "{} has panicked", node.id);
        }
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let node_indexes = [Role::Coordinator, Role::Worker].map(|role| self.cluster.get_node_indexes(role));
            node_indexes.concat().into_iter().for_each(|index| eprintln!("{}", self.cluster.describe_log(index)));
        }
    }
}

pub struct TestSite {
    pub server: Site,
    pub directory: PathBuf,
}

impl TestSite {
    /// Writes `reference.fa`, whose contigs `chr1` and `chr2` are both `sequence`, and its index. Returns its path.
    pub fn write_reference(&self, sequence: &str) -> PathBuf {
        let (path, length) = (self.directory.join("reference.fa"), sequence.len());
        fs::write(&path, format!(">chr1\n{sequence}\n>chr2\n{sequence}\n")).unwrap();
        let format_line = |(name, offset)| format!("{name}\t{length}\t{offset}\t{length}\t{}\n", length + 1);
        let index = [("chr1", 6), ("chr2", length + 13)].map(format_line).concat();
        fs::write(path.with_added_extension("fai"), index).unwrap();
        path
    }

    /// Writes `text` with htslib as `name` and its index. `encoding` is as in a case's `encodings`.
    pub fn write_file(&self, name: &str, text: impl AsRef<[u8]>, encoding: &str) {
        let script = match encoding {
            "vcf.gz+tbi" => r#"bgzip -c input > "$0"; tabix -f -p vcf "$0""#,
            "vcf.gz+csi" => r#"bgzip -c input > "$0"; tabix -f -C -p vcf "$0""#,
            "bcf+csi" => r#"bcftools view -Ob -o "$0" input; bcftools index -f "$0""#,
            _ => panic!("unknown encoding {encoding}"),
        };
        fs::write(self.directory.join("input"), text).unwrap();
        run_script(&self.directory, script, name);
    }
}

/// Runs a shell script in `directory` with `argument` as `$0`, and returns its standard output.
pub fn run_script(directory: &Path, script: &str, argument: &str) -> Vec<u8> {
    let output = Command::new("sh").args(["-ec", script, argument]).current_dir(directory).output().unwrap();
    assert!(output.status.success(), "{script} with {argument}: {}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

/// Returns a VCF of samples `A` and `B`. Each record is (contig, position, REF, ALT, the two calls).
pub fn format_vcf<'a>(records: impl IntoIterator<Item = (&'a str, u64, &'a str, &'a str, [&'a str; 2])>) -> String {
    let mut text = String::from("##fileformat=VCFv4.2\n##contig=<ID=chr1>\n##contig=<ID=chr2>\n");
    text += "##FORMAT=<ID=GT,Number=1,Type=String,Description=\"Genotype\">\n";
    text += "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tA\tB\n";
    for (contig, position, reference, alternate, [first, second]) in records {
        text += &format!("{contig}\t{position}\t.\t{reference}\t{alternate}\t.\tPASS\t.\tGT\t{first}\t{second}\n");
    }
    text
}

pub fn get_repository_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(relative_path)
}

/// Returns the sorted entries of `directory`.
pub fn list_directory(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

/// Polls `condition` until it holds, and fails after [`TIMEOUT`].
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
