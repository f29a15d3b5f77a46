use std::fs;
use std::os::unix::fs::PermissionsExt;

use fedvar_protocol::site_access::SecretReference;

use super::*;

/// Cargo sets the variable to `fedvar-storage`.
fn refer_to_package_name() -> SecretReference {
    SecretReference::Environment("CARGO_PKG_NAME".into())
}

async fn build_headers(reference: &SiteCredentials) -> Result<http::HeaderMap, String> {
    let request = Request::get("https://127.0.0.1/bucket/a%20b").header("host", "127.0.0.1");
    let request = request.header("x-amz-request-payer", "requester").body(()).unwrap();
    let credentials = Credentials::load(reference, &SecretReader::default(), Default::default())
        .await
        .map_err(|error| error.message)?;
    Ok(credentials.authorize_request(request).unwrap().headers().clone())
}

#[tokio::test]
async fn bearer_token_comes_from_the_environment() {
    let headers = build_headers(&SiteCredentials::Bearer { token: refer_to_package_name() }).await.unwrap();
    assert_eq!(headers[AUTHORIZATION], "Bearer fedvar-storage");
    assert!(!format!("{headers:?}").contains("fedvar-storage"));
}

#[tokio::test]
async fn session_token_and_payer_are_sent_and_signed() {
    let reference = SiteCredentials::S3 {
        region: "region".into(),
        access_key_id: refer_to_package_name(),
        secret_access_key: refer_to_package_name(),
        session_token: Some(refer_to_package_name()),
    };
    let headers = build_headers(&reference).await.unwrap();
    assert_eq!(headers["x-amz-security-token"], "fedvar-storage");
    assert!(headers[AUTHORIZATION].to_str().unwrap().contains("x-amz-date;x-amz-request-payer;x-amz-security-token"));
}

#[tokio::test]
async fn error_reveals_neither_the_secret_nor_its_location() {
    let file = tempfile::NamedTempFile::with_prefix("hidden").unwrap();
    fs::write(&file, "hidden\r\nHeader: value").unwrap();
    let path = file.path().display().to_string();
    for token in [
        SecretReference::File(format!("{path}.missing")),
        SecretReference::File(path),
        SecretReference::Environment("hidden".into()),
        SecretReference::Command("hidden".into()),
    ] {
        let error = build_headers(&SiteCredentials::Bearer { token }).await.unwrap_err();
        assert!(error.contains("token") && !error.contains("hidden"), "{error}");
    }
}

#[tokio::test]
async fn command_runs_only_from_the_command_directory() {
    let directory = tempfile::tempdir().unwrap();
    let command_directory = directory.path().join("commands");
    fs::create_dir(&command_directory).unwrap();
    for (name, exit_code) in [("outside", 0), ("commands/inside", 0), ("commands/failing", 1)] {
        let path = directory.path().join(name);
        fs::write(&path, format!("#!/bin/sh\necho secret\nexit {exit_code}\n")).unwrap();
        fs::set_permissions(path, fs::Permissions::from_mode(0o700)).unwrap();
    }
    let secrets = SecretReader { command_directory: Some(command_directory) };
    let run_command = async |name: &str| secrets.read_line(&SecretReference::Command(name.into()), "token").await;
    assert_eq!(run_command("inside").await.unwrap(), "secret");
    for name in ["failing", "../outside", directory.path().join("outside").to_str().unwrap()] {
        assert!(run_command(name).await.is_err(), "{name}");
    }
}
