//! nginx and SeaweedFS on loopback, with certificates from a private authority.

use std::fs::{self, File};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use fedvar_api::admin::{Credentials, SecretSource, SiteRequest};
use fedvar_cluster::PortReservation;
use futures::{StreamExt, stream};
use serde_json::json;
use tempfile::TempDir;

use crate::harness::{get_repository_path, run_script, wait_until};

pub const ACCESS_KEY_ID: &str = "AKIAFEDVARTESTKEY";
/// It has the same secret, and can also write.
pub const WRITER_KEY_ID: &str = "AKIAFEDVARWRITER";
pub const SECRET_ACCESS_KEY: &str = "s3-secret-of-the-tests";

/// A directory with `ca.pem`, `server.pem`, `server.key` and secret files.
pub struct Secrets(pub TempDir);

impl Secrets {
    pub fn generate() -> Self {
        let directory = TempDir::new().unwrap();
        fedvar_rpc::create_cluster_certificates(directory.path(), &["127.0.0.1".into()]).unwrap();
        Self(directory)
    }

    pub fn get_path(&self, name: &str) -> String {
        self.0.path().join(name).display().to_string()
    }

    pub fn write_secret(&self, name: &str, secret: &str) -> SecretSource {
        fs::write(self.get_path(name), format!("{secret}\n")).unwrap();
        SecretSource::File(self.get_path(name))
    }

    /// Every query then reads the site.
    pub fn build_site_request(&self, url: String, cap: u32, credentials: Option<Credentials>) -> SiteRequest {
        let ca_file = Some(self.get_path("ca.pem"));
        SiteRequest {
            url,
            max_concurrent_reads: cap,
            cache_ttl_s: Some(Some(0.0)),
            credentials,
            ca_file,
            ..Default::default()
        }
    }
}

/// A process group that is killed on drop.
pub struct Server {
    child: Child,
    directory: TempDir,
}

impl Server {
    pub async fn start(mut command: Command, directory: TempDir, port: u16) -> Self {
        let log_path = directory.path().join("output.log");
        let log = File::create(&log_path).unwrap();
        command.current_dir(directory.path()).stdout(log.try_clone().unwrap()).stderr(log).process_group(0);
        let mut server = Self { child: command.spawn().unwrap(), directory };
        wait_until("the server listens", async || {
            assert_eq!(server.child.try_wait().unwrap(), None, "{}", fs::read_to_string(&log_path).unwrap());
            TcpStream::connect(("127.0.0.1", port)).is_ok()
        })
        .await;
        server
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = Command::new("sh").args(["-c", &format!("kill -KILL -{}", self.child.id())]).status();
        let _ = self.child.wait();
    }
}

/// Returns a loopback address that is reserved until this process exits.
pub fn reserve_address() -> SocketAddr {
    Box::leak(Box::new(PortReservation::reserve_free_port().unwrap())).address
}

pub fn reserve_ports<const COUNT: usize>() -> [u16; COUNT] {
    std::array::from_fn(|_| reserve_address().port())
}

pub fn find_program(name: &str) -> Option<PathBuf> {
    let search_path = std::env::var_os("PATH").unwrap_or_default();
    let directories =
        std::env::split_paths(&search_path).chain(["/usr/sbin".into(), get_repository_path(".tools/bin")]);
    directories.map(|directory| directory.join(name)).find(|path| path.exists())
}

pub struct Nginx {
    server: Server,
    pub url: String,
}

impl Nginx {
    /// Serves `root` over HTTPS. `directives` go into the server block, and can use the zones `reads` and `rate`.
    pub async fn start(secrets: &Secrets, root: &Path, directives: &str) -> Self {
        let (directory, [port]) = (TempDir::new().unwrap(), reserve_ports());
        let [certificate, key] = ["server.pem", "server.key"].map(|name| secrets.get_path(name));
        let temporary_paths =
            ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|name| format!("{name}_temp_path .;"));
        let configuration = format!(
            "daemon off; user root; worker_processes 4; pid nginx.pid; error_log stderr; events {{}}
             http {{
                 {} log_format status $status; access_log access.log status;
                 limit_conn_zone $server_port zone=reads:1m; limit_req_zone $server_port zone=rate:1m rate=20r/s;
                 server {{
                     listen 127.0.0.1:{port} ssl reuseport; ssl_certificate {certificate}; ssl_certificate_key {key};
                     root {}; {directives}
                 }}
             }}",
            temporary_paths.concat(),
            root.display()
        );
        fs::write(directory.path().join("nginx.conf"), configuration).unwrap();
        let mut command = Command::new(find_program("nginx").expect("nginx is not installed; run scripts/setup"));
        command.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(directory.path());
        Self { server: Server::start(command, directory, port).await, url: format!("https://127.0.0.1:{port}/") }
    }

    pub fn request_reload(&self) {
        run_script(self.server.directory.path(), "kill -HUP $0", &self.server.child.id().to_string());
    }

    pub fn count_responses(&self, status: &str) -> usize {
        let log = fs::read_to_string(self.server.directory.path().join("access.log")).unwrap();
        log.lines().filter(|line| *line == status).count()
    }
}

pub struct S3Server {
    _server: Server,
    filer_port: u16,
    /// The URL of the bucket `cohorts`. The bucket `public` needs no keys.
    pub url: String,
}

impl S3Server {
    pub async fn start(secrets: &Secrets) -> Self {
        let (directory, ports) = (TempDir::new().unwrap(), reserve_ports::<8>());
        let credentials = json!([{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}]);
        let writer_credentials = json!([{"accessKey": WRITER_KEY_ID, "secretKey": SECRET_ACCESS_KEY}]);
        let identities = json!({"identities": [
            {"name": "fedvar", "credentials": credentials, "actions": ["Read", "List"]},
            {"name": "writer", "credentials": writer_credentials, "actions": ["Read", "List", "Write"]},
            {"name": "anonymous", "actions": ["Read:public", "List:public"]},
        ]});
        fs::write(directory.path().join("s3.json"), identities.to_string()).unwrap();
        let mut command = Command::new(find_program("weed").expect("SeaweedFS is not installed; run scripts/setup"));
        command.args("server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false".split(' '));
        command.args("-master.volumeSizeLimitMB=64 -volume.max=32 -volume.minFreeSpace=0".split(' '));
        command.args("-filer.localSocket=filer.sock -s3.localSocket=s3.sock".split(' '));
        command.args("-s3 -s3.ip.bind=127.0.0.1 -s3.config=s3.json -s3.port.iceberg=0".split(' '));
        command.arg(format!("-s3.cert.file={}", secrets.get_path("server.pem")));
        command.arg(format!("-s3.key.file={}", secrets.get_path("server.key")));
        for (name, ports) in ["s3", "filer", "master", "volume"].into_iter().zip(ports.chunks(2)) {
            command.args([format!("-{name}.port={}", ports[0]), format!("-{name}.port.grpc={}", ports[1])]);
        }
        let url = format!("https://127.0.0.1:{}/cohorts/", ports[0]);
        Self { _server: Server::start(command, directory, ports[0]).await, filer_port: ports[2], url }
    }

    /// Stores objects through the filer, which needs no signature.
    pub async fn put_objects(&self, bucket: &str, objects: impl IntoIterator<Item = (String, Vec<u8>)>) {
        let client = &reqwest::Client::builder().no_proxy().build().unwrap();
        let put_object = async |(key, content): (String, Vec<u8>)| {
            let mut url =
                reqwest::Url::parse(&format!("http://127.0.0.1:{}/buckets/{bucket}", self.filer_port)).unwrap();
            url.path_segments_mut().unwrap().extend(key.split('/'));
            wait_until("the object is stored", async || {
                client
                    .put(url.clone())
                    .body(content.clone())
                    .send()
                    .await
                    .is_ok_and(|response| response.status().is_success())
            })
            .await;
        };
        stream::iter(objects).for_each_concurrent(8, put_object).await;
    }
}
