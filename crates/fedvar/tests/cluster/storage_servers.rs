//! Apache, Azurite and Tinyproxy on loopback, and a relay that measures the concurrency at any server.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use reqsign_azure_storage::{Credential, RequestSigner};
use reqsign_core::SignRequest;
use tempfile::TempDir;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::servers::{Server, find_program, reserve_ports};

fn create_command(program: &str) -> Command {
    Command::new(find_program(program).unwrap_or_else(|| panic!("{program} is not installed; run scripts/setup")))
}

pub struct Apache {
    _server: Server,
    pub url: String,
}

impl Apache {
    pub const PASSWORD: &str = "password";

    /// Serves `root` to the user `reader`, and labels every gzip file `Content-Encoding: x-gzip`.
    pub async fn start(root: &Path) -> Self {
        let (directory, [port]) = (TempDir::new().unwrap(), reserve_ports());
        let modules = ["mpm_event", "authn_core", "authn_file", "authz_core", "authz_user", "auth_basic", "mime_magic"]
            .map(|name| format!("LoadModule {name}_module /usr/lib/apache2/modules/mod_{name}.so\n"));
        let configuration = format!(
            "{}ServerName 127.0.0.1\nListen 127.0.0.1:{port}\nPidFile apache.pid\nErrorLog error.log\nUser #65534
             Group #65534\nDocumentRoot files\nMimeMagicFile magic
             <Location />\nAuthType Basic\nAuthName cohorts\nAuthUserFile users\nRequire valid-user\n</Location>\n",
            modules.concat()
        );
        for (name, text) in [
            ("apache.conf", &*configuration),
            ("magic", "0 string \\037\\213 application/octet-stream x-gzip\n"),
            ("users", "reader:{SHA}W6ph5Mm5Pz8GgiULbPgzG37mj9g=\n"),
        ] {
            fs::write(directory.path().join(name), text).unwrap();
        }
        // Apache does not serve as root, and another user cannot enter the test's directory.
        crate::harness::run_script(
            directory.path(),
            r#"cp -r "$0" files; touch -d 2020-01-01 files/*; chmod -R a+rX ."#,
            root.to_str().unwrap(),
        );
        let mut command = create_command("apache2");
        command.args(["-DFOREGROUND", "-f", "apache.conf", "-d"]).arg(directory.path());
        Self { _server: Server::start(command, directory, port).await, url: format!("http://127.0.0.1:{port}/") }
    }
}

pub struct Tinyproxy {
    _server: Server,
    pub url: String,
}

impl Tinyproxy {
    pub const CREDENTIALS: &str = "worker:proxysecret";

    pub async fn start() -> Self {
        let (directory, [port]) = (TempDir::new().unwrap(), reserve_ports());
        let user = Self::CREDENTIALS.replace(':', " ");
        let configuration = format!("Listen 127.0.0.1\nPort {port}\nBasicAuth {user}\n");
        fs::write(directory.path().join("proxy.conf"), configuration).unwrap();
        let mut command = create_command("tinyproxy");
        command.args(["-d", "-c", "proxy.conf"]);
        Self { _server: Server::start(command, directory, port).await, url: format!("http://127.0.0.1:{port}") }
    }
}

pub struct Azurite {
    _server: Server,
    /// The URL of the container `cohorts`.
    pub url: String,
}

impl Azurite {
    pub const ACCOUNT: &str = "member";
    pub const KEY: &str = "YXp1cmUta2V5LW9mLXRoZS10ZXN0cw==";
    /// An account SAS of [`Self::KEY`] that reads and lists, with the leading `?` that Azure's portal shows.
    pub const SAS_TOKEN: &str =
        "?sv=2019-12-12&ss=b&srt=co&sp=rl&se=2099-01-01&sig=9%2BLn7Eh893kUIOsU9gNWbyNANEJchnWTGd%2FAEUAM6m8%3D";

    pub async fn start() -> Self {
        let (directory, [port]) = (TempDir::new().unwrap(), reserve_ports());
        let mut command = create_command("azurite-blob");
        command.args(["--blobHost", "127.0.0.1", "--inMemoryPersistence", "--disableTelemetry", "--blobPort"]);
        command.arg(port.to_string()).env("AZURITE_ACCOUNTS", format!("{}:{}", Self::ACCOUNT, Self::KEY));
        let url = format!("http://127.0.0.1:{port}/{}/cohorts", Self::ACCOUNT);
        let server = Self { _server: Server::start(command, directory, port).await, url };
        server.put_resource("?restype=container", Vec::new()).await;
        server
    }

    /// `suffix` follows the container's URL.
    pub async fn put_resource(&self, suffix: &str, content: Vec<u8>) {
        let request = axum::http::Request::put(format!("{}{suffix}", self.url)).header("x-ms-version", "2021-12-02");
        let request = request.header("x-ms-blob-type", "BlockBlob").header("content-length", content.len());
        let (mut parts, content) = request.body(content).unwrap().into_parts();
        let key = Credential::with_shared_key(Self::ACCOUNT, Self::KEY);
        let context = reqsign_core::Context::new().with_crypto(reqsign_crypto_rustcrypto::RustCryptoProvider::new());
        RequestSigner::new().sign_request(&context, &mut parts, Some(&key), None).await.unwrap();
        let request = axum::http::Request::from_parts(parts, content).try_into().unwrap();
        reqwest::Client::builder()
            .no_proxy()
            .build()
            .unwrap()
            .execute(request)
            .await
            .unwrap()
            .error_for_status()
            .unwrap();
    }
}

/// Forwards TCP to a server. It delays what clients send, so that their concurrent requests overlap, and counts them.
pub struct CountingRelay {
    /// The server's URL with the relay's port.
    pub url: String,
    /// The delayed requests, and their maximum.
    counts: Arc<[AtomicU32; 2]>,
}

impl CountingRelay {
    pub async fn start(server_url: &str) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server_port = reqwest::Url::parse(server_url).unwrap().port().unwrap();
        let url = server_url.replacen(&server_port.to_string(), &listener.local_addr().unwrap().port().to_string(), 1);
        let relay = Self { url, counts: Arc::default() };
        let counts = relay.counts.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay_connection(client, server_port, counts.clone()));
            }
        });
        relay
    }

    pub fn get_max_concurrency(&self) -> u32 {
        self.counts[1].load(SeqCst)
    }
}

async fn relay_connection(mut client: TcpStream, server_port: u16, counts: Arc<[AtomicU32; 2]>) -> io::Result<()> {
    let mut server = TcpStream::connect(("127.0.0.1", server_port)).await?;
    let ((mut client_input, mut client_output), (mut server_input, mut server_output)) =
        (client.split(), server.split());
    let forward_requests = async {
        let mut buffer = [0; 8192];
        while let size @ 1.. = client_input.read(&mut buffer).await? {
            counts[1].fetch_max(counts[0].fetch_add(1, SeqCst) + 1, SeqCst);
            tokio::time::sleep(Duration::from_millis(20)).await;
            counts[0].fetch_sub(1, SeqCst);
            server_output.write_all(&buffer[..size]).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = forward_requests => result,
        result = io::copy(&mut server_input, &mut client_output) => result.map(drop),
    }
}
