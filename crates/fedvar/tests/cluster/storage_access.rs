//! The ways to reach a member's storage, as an admin types them, and `fedvar admin site check`.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use fedvar_cluster::ClusterOptions;
use fedvar_site::Behavior;
use futures::future::join_all;
use serde_json::json;

use crate::harness::{TestCluster, TestSite, format_vcf, run_script, wait_until};
use crate::servers::{ACCESS_KEY_ID, Nginx, S3Server, SECRET_ACCESS_KEY, Secrets};
use crate::storage_servers::{Apache, Azurite, CountingRelay, Tinyproxy};

const FILE_NAMES: [&str; 2] = ["a.bcf", "a.bcf.csi"];

struct Fixture {
    test: TestCluster,
    secrets: Secrets,
    /// Has one carrier of chr1:100:A:C.
    files: TestSite,
}

impl Fixture {
    async fn start() -> Self {
        let secrets = Secrets::generate();
        let worker_arguments = vec![format!("--credential-command-directory={}", secrets.get_path(""))];
        let options = ClusterOptions { coordinators: Some(1), worker_arguments, ..ClusterOptions::default() };
        let test = TestCluster::start_with_options(options).await;
        let files = test.add_site("files", Behavior::default()).await;
        files.write_file("a.bcf", format_vcf([("chr1", 100, "A", "C", ["0/1", "0/0"])]), "bcf+csi");
        test.add_assembly("test", None).await;
        Self { test, secrets, files }
    }

    /// Returns the standard error of a failed command. `@` in `line` stands for the directory of the secrets.
    async fn run_line(&self, line: &str) -> Result<(), String> {
        let line = line.replace('@', &self.secrets.get_path(""));
        let (exit_code, _, stderr) = self.test.run_command(&line.split_whitespace().collect::<Vec<_>>()).await;
        if exit_code == 0 { Ok(()) } else { Err(stderr) }
    }

    async fn add_site(&self, id: &str, url: &str, options: &str) -> Result<(), String> {
        self.run_line(&format!("admin site add {id} {url} --max-concurrent-reads 2 --cache-ttl-s 0 {options}")).await
    }

    async fn add_member(&self, id: &str, url: &str, options: &str, source: &str) {
        self.add_site(id, url, options).await.unwrap();
        self.run_line(&format!("dataset add {id} --site {id} --assembly test {source}")).await.expect(id);
    }

    async fn count_carriers(&self) -> serde_json::Value {
        let query = json!({"kind": "count", "assembly": "test", "variant": "chr1:100:A:C"});
        self.test.fetch_result(query).await["carrier_count"].take()
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SeaweedFS and Azurite; scripts/test runs it if they are installed"]
async fn one_query_spans_every_kind_of_storage() {
    let fixture = Fixture::start().await;
    let Fixture { secrets, files, .. } = &fixture;
    let (s3, azurite, apache, proxy) =
        tokio::join!(S3Server::start(secrets), Azurite::start(), Apache::start(&files.directory), Tinyproxy::start());
    let client_check = format!("ssl_verify_client on; ssl_client_certificate {};", secrets.get_path("ca.pem"));
    let nginx = Nginx::start(secrets, &files.directory, &format!("limit_conn reads 2; {client_check}")).await;
    let proxied_nginx = Nginx::start(secrets, &files.directory, "limit_conn reads 2;").await;
    for name in FILE_NAMES {
        let content = fs::read(files.directory.join(name)).unwrap();
        s3.put_objects("cohorts", [(format!("year=2026+1/{name}"), content.clone())]).await;
        s3.put_objects("public", [(name.to_owned(), content.clone())]).await;
        azurite.put_resource(&format!("/shared%20key/{name}"), content.clone()).await;
        azurite.put_resource(&format!("/sas/{name}"), content).await;
    }
    let keys = json!({"Version": 1, "AccessKeyId": ACCESS_KEY_ID, "SecretAccessKey": SECRET_ACCESS_KEY});
    secrets.write_secret("print-keys", &format!("#!/bin/sh\necho '{keys}'"));
    run_script(secrets.0.path(), "chmod +x $0", "print-keys");
    secrets.write_secret("password", Apache::PASSWORD);
    secrets.write_secret("proxy", Tinyproxy::CREDENTIALS);
    secrets.write_secret("azure-key", Azurite::KEY);
    secrets.write_secret("sas", Azurite::SAS_TOKEN);

    let proxy_options = format!("--ca-file @ca.pem --proxy {}", proxy.url);
    fixture.add_site("proxied", &proxied_nginx.url, &proxy_options).await.unwrap();
    let error = fixture.run_line("admin site check proxied --path a.bcf").await.unwrap_err();
    assert!(error.contains("proxy answered 407"), "{error}");

    let members = [
        ("nginx", &nginx.url, "--ca-file @ca.pem --client-certificate @node.pem --client-key @node.key", "a.bcf"),
        ("apache", &apache.url, "--basic-username reader --basic-password file:@password", "a.bcf"),
        ("proxied", &proxied_nginx.url, &format!("{proxy_options} --proxy-credentials file:@proxy"), "a.bcf"),
        (
            "s3",
            &format!("{}year=2026+1/", s3.url),
            "--ca-file @ca.pem --s3-region us-east-1 --s3-keys command:print-keys --requester-pays",
            "--prefix a",
        ),
        (
            "azure-key",
            &format!("{}/shared%20key/", azurite.url),
            "--azure-account member --azure-key file:@azure-key",
            "--prefix a",
        ),
        ("anonymous", &s3.url.replace("cohorts", "public"), "--ca-file @ca.pem", "--prefix a"),
        ("azure-sas", &format!("{}/sas/", azurite.url), "--azure-sas-token file:@sas", "--prefix a"),
    ];
    let relays = join_all(members.map(|(_, url, ..)| CountingRelay::start(url))).await;
    for ((id, _, options, source), relay) in members.iter().zip(&relays) {
        fixture.add_member(id, &relay.url, options, source).await;
        fixture.run_line(&format!("admin site check {id}")).await.expect(id);
    }
    for carrier_count in join_all((0..20).map(|_| fixture.count_carriers())).await {
        assert_eq!(carrier_count, members.len());
    }
    assert_eq!([nginx, proxied_nginx].map(|server| server.count_responses("503")), [0, 0]);
    let concurrencies: Vec<_> = relays.iter().map(CountingRelay::get_max_concurrency).collect();
    assert!(concurrencies.iter().all(|concurrency| (1..=2).contains(concurrency)), "{concurrencies:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn self_signed_certificate_is_trusted_only_for_its_name() {
    let fixture = Fixture::start().await;
    for (id, name, is_trusted) in [("own", "127.0.0.1", true), ("other", "other.example", false)] {
        let script = "openssl req -x509 -newkey rsa:2048 -nodes -keyout server.key -out server.pem -subj /CN=$0";
        run_script(fixture.secrets.0.path(), script, name);
        let nginx = Nginx::start(&fixture.secrets, &fixture.files.directory, "").await;
        fixture.add_site(id, &nginx.url, "--ca-file @server.pem").await.unwrap();
        match fixture.run_line(&format!("admin site check {id} --path a.bcf")).await {
            Ok(()) => assert!(is_trusted),
            Err(error) => assert!(!is_trusted && error.contains("invalid peer certificate"), "{error}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn check_names_each_remedy() {
    let fixture = Fixture::start().await;
    let region_error = "<Error><Code>AuthorizationHeaderMalformed</Code><Region>eu-west-2</Region></Error>";
    for (id, directives, remedy) in [
        ("region", &*format!("return 400 '{region_error}';"), "use the bucket's region, eu-west-2,"),
        ("replicas", r#"etag off; add_header ETag '"$request_id"';"#, "give all of them one modification time"),
        ("unversioned", r#"etag off; add_header Last-Modified "";"#, "register a dataset summary"),
        ("rangeless", "max_ranges 0;", "enable byte ranges"),
    ] {
        let nginx = Nginx::start(&fixture.secrets, &fixture.files.directory, directives).await;
        fixture.add_site(id, &nginx.url, "--ca-file @ca.pem").await.unwrap();
        let error = fixture.run_line(&format!("admin site check {id} --path a.bcf")).await.unwrap_err();
        assert!(error.contains(remedy), "{id}: {error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn site_moves_only_to_a_server_that_has_the_registered_versions() {
    let fixture = Fixture::start().await;
    let Fixture { secrets, files, .. } = &fixture;
    // Some WebDAV servers answer 412 to their own ETag.
    let old_server = Nginx::start(secrets, &files.directory, "if ($http_if_match) { return 412; }").await;
    fixture.add_member("s1", &old_server.url, "--ca-file @ca.pem", "a.bcf").await;
    run_script(&files.directory, "mkdir $0; cp a.* $0; touch -d 2020-01-01 $0/*", "copy");
    let new_server = Nginx::start(secrets, &files.directory.join("copy"), "").await;

    let error = fixture.add_site("s1", &new_server.url, "--ca-file @ca.pem").await.unwrap_err();
    assert!(error.contains("was not moved") && error.contains("modification time"), "{error}");
    assert_eq!(fixture.count_carriers().await, 1);

    run_script(&files.directory, "cp -p a.* $0", "copy");
    fixture.add_site("s1", &new_server.url, "--ca-file @ca.pem").await.unwrap();
    drop(old_server);
    assert_eq!(fixture.count_carriers().await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn web_identity_keys_are_renewed_before_they_expire() {
    let (fixture, exchange_count) = (Fixture::start().await, Arc::new(AtomicU32::new(0)));
    let counter = exchange_count.clone();
    let assume_role = async move |form: String| {
        assert!(form.contains("Action=AssumeRoleWithWebIdentity") && form.ends_with("WebIdentityToken=identity"));
        counter.fetch_add(1, Ordering::Relaxed);
        let expiry = jiff::Timestamp::now() + jiff::SignedDuration::from_secs(2);
        format!(
            "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>\
             <AccessKeyId>id</AccessKeyId><SecretAccessKey>key</SecretAccessKey><SessionToken>session</SessionToken>\
             <Expiration>{expiry}</Expiration>\
             </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"
        )
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options = format!(
        "--ca-file @ca.pem --s3-region eu-west-1 --s3-role-arn arn:aws:iam::1:role/reader \
         --s3-web-identity-token file:@identity --s3-sts-url http://{}",
        listener.local_addr().unwrap()
    );
    tokio::spawn(axum::serve(listener, axum::Router::new().route("/", axum::routing::post(assume_role))).into_future());
    fixture.secrets.write_secret("identity", "identity");
    let directives = r#"if ($http_x_amz_security_token != "session") { return 403; }"#;
    let nginx = Nginx::start(&fixture.secrets, &fixture.files.directory, directives).await;
    fixture.add_member("s1", &nginx.url, &options, "a.bcf").await;
    // Each of the three workers can need one exchange to start.
    wait_until("a worker has renewed its keys", async || {
        assert_eq!(fixture.count_carriers().await, 1);
        exchange_count.load(Ordering::Relaxed) > 3
    })
    .await;
    assert_eq!(nginx.count_responses("403"), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn dataset_summary_needs_no_stable_validator() {
    let fixture = Fixture::start().await;
    let script = r#"echo a.bcf > files.tsv; "$0" summarize --manifest files.tsv --output summary"#;
    run_script(&fixture.files.directory, script, crate::harness::EXECUTABLE);
    let mut servers = Vec::new();
    for (id, header) in [("replicas", r#"ETag '"$request_id"'"#), ("unversioned", r#"Last-Modified """#)] {
        let directives = format!("etag off; add_header {header};");
        let nginx = Nginx::start(&fixture.secrets, &fixture.files.directory, &directives).await;
        fixture.add_member(id, &nginx.url, "--ca-file @ca.pem", "--summary summary").await;
        servers.push(nginx);
    }
    assert_eq!(fixture.count_carriers().await, 2);
}
