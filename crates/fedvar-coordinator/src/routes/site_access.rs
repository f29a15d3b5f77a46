//! The conversion of a site's URL, credentials and connection options between requests and the catalog.

use fedvar_api::admin::{self as api, Credentials, SecretSource, SiteRequest};
use fedvar_protocol::network::is_secure_url;
use fedvar_protocol::site_access::{
    AccessOptions, AwsRole, ClientCertificate, Proxy, SecretReference, SiteCredentials,
};
use url::Url;

use crate::error::{ApiError, ApiResult};
use crate::validation::parse_id;

const MAX_LOCATION_LENGTH: usize = 2048;

fn parse_url(field: &str, text: &str) -> ApiResult<Url> {
    // This message omits the value, which can hold a secret.
    if text.contains(['?', '#']) || Url::parse(text).is_ok_and(|url| url.authority().contains('@')) {
        return Err(ApiError::malformed(format!(
            "{field} must have no user, password, query or fragment; use the field credentials"
        )));
    }
    if text.len() > MAX_LOCATION_LENGTH {
        return Err(ApiError::invalid_field(field, text, format!("exceeds {MAX_LOCATION_LENGTH} bytes")));
    }
    Url::parse(text).map_err(|error| ApiError::invalid_field(field, text, format!("is invalid: {error}")))
}

/// Returns the normalized URL, which ends with `/`.
pub fn parse_secure_url(field: &str, text: &str) -> ApiResult<String> {
    let url = parse_url(field, text)?;
    if !is_secure_url(&url) {
        return Err(ApiError::invalid_field(field, text, "must start with https://, or with http:// on loopback"));
    }
    Ok(format!("{}/", url.as_str().trim_end_matches('/')))
}

/// The error omits `text`, which can be a secret that was passed by mistake.
fn check_text(field: &str, text: &str, is_valid: bool, expected: &str) -> ApiResult<String> {
    if is_valid && (1..=MAX_LOCATION_LENGTH).contains(&text.len()) && !text.contains(char::is_control) {
        return Ok(text.to_owned());
    }
    Err(ApiError::malformed(format!("{field} must be {expected}")))
}

pub fn check_absolute_path(field: &str, path: &str) -> ApiResult<String> {
    check_text(field, path, path.starts_with('/'), "an absolute path")
}

fn parse_secret_source(field: &str, source: &SecretSource) -> ApiResult<SecretReference> {
    match source {
        SecretSource::File(path) => check_absolute_path(&format!("{field}.file"), path).map(SecretReference::File),
        SecretSource::Env(name) => {
            let is_valid = name.len() <= 128 && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
            check_text(&format!("{field}.env"), name, is_valid, "the name of an environment variable")
                .map(SecretReference::Environment)
        }
        SecretSource::Command(name) => {
            let expected = "the name of a program in the workers' credential_command_directory, without arguments";
            check_text(&format!("{field}.command"), name, !name.contains(['/', ' ']), expected)
                .map(SecretReference::Command)
        }
    }
}

pub fn parse_credentials(credentials: &Credentials) -> ApiResult<SiteCredentials> {
    let parse_secret = |field, source| parse_secret_source(&format!("credentials.{field}"), source);
    let parse_region = |region| parse_id("credentials.region", region).map(String::from);
    Ok(match credentials {
        Credentials::Bearer { token } => SiteCredentials::Bearer { token: parse_secret("token", token)? },
        Credentials::Basic { username, password } => SiteCredentials::Basic {
            username: check_text("credentials.username", username, !username.contains(':'), "a name without a colon")?,
            password: parse_secret("password", password)?,
        },
        Credentials::S3 { region, access_key_id, secret_access_key, session_token } => SiteCredentials::S3 {
            region: parse_region(region)?,
            access_key_id: parse_secret("access_key_id", access_key_id)?,
            secret_access_key: parse_secret("secret_access_key", secret_access_key)?,
            session_token: session_token.as_ref().map(|token| parse_secret("session_token", token)).transpose()?,
        },
        Credentials::S3Process { region, keys } => {
            SiteCredentials::S3Process { region: parse_region(region)?, keys: parse_secret("keys", keys)? }
        }
        Credentials::S3WebIdentity { region, role_arn, token, sts_url } => SiteCredentials::S3WebIdentity {
            region: parse_region(region)?,
            role_arn: check_text("credentials.role_arn", role_arn, role_arn.starts_with("arn:"), "an ARN")?,
            token: parse_secret("token", token)?,
            sts_url: match sts_url {
                Some(url) => parse_secure_url("credentials.sts_url", url)?,
                None => format!("https://sts.{region}.amazonaws.com/"),
            },
        },
        Credentials::S3InstanceRole { region } => {
            SiteCredentials::S3Role { region: parse_region(region)?, role: AwsRole::Instance }
        }
        Credentials::S3ContainerRole { region } => {
            SiteCredentials::S3Role { region: parse_region(region)?, role: AwsRole::Container }
        }
        Credentials::AzureSas { token } => SiteCredentials::AzureSas { token: parse_secret("token", token)? },
        Credentials::AzureSharedKey { account, key } => SiteCredentials::AzureSharedKey {
            account: parse_id("credentials.account", account)?.into(),
            key: parse_secret("key", key)?,
        },
    })
}

fn describe_secret(reference: SecretReference) -> SecretSource {
    match reference {
        SecretReference::File(path) => SecretSource::File(path),
        SecretReference::Environment(name) => SecretSource::Env(name),
        SecretReference::Command(name) => SecretSource::Command(name),
    }
}

pub fn describe_credentials(credentials: &SiteCredentials) -> Credentials {
    match credentials.clone() {
        SiteCredentials::Bearer { token } => Credentials::Bearer { token: describe_secret(token) },
        SiteCredentials::Basic { username, password } => {
            Credentials::Basic { username, password: describe_secret(password) }
        }
        SiteCredentials::S3 { region, access_key_id, secret_access_key, session_token } => Credentials::S3 {
            region,
            access_key_id: describe_secret(access_key_id),
            secret_access_key: describe_secret(secret_access_key),
            session_token: session_token.map(describe_secret),
        },
        SiteCredentials::S3Process { region, keys } => Credentials::S3Process { region, keys: describe_secret(keys) },
        SiteCredentials::S3WebIdentity { region, role_arn, token, sts_url } => {
            Credentials::S3WebIdentity { region, role_arn, token: describe_secret(token), sts_url: Some(sts_url) }
        }
        SiteCredentials::S3Role { region, role: AwsRole::Instance } => Credentials::S3InstanceRole { region },
        SiteCredentials::S3Role { region, role: AwsRole::Container } => Credentials::S3ContainerRole { region },
        SiteCredentials::AzureSas { token } => Credentials::AzureSas { token: describe_secret(token) },
        SiteCredentials::AzureSharedKey { account, key } => {
            Credentials::AzureSharedKey { account, key: describe_secret(key) }
        }
    }
}

fn parse_proxy(proxy: &api::Proxy, site_url: &str) -> ApiResult<Proxy> {
    let url = parse_url("proxy.url", &proxy.url)?;
    if url.scheme() != "http" || url.path() != "/" {
        return Err(ApiError::invalid_field("proxy.url", &proxy.url, "must have the form http://HOST:PORT"));
    }
    if parse_url("url", site_url)?.scheme() != "https" {
        return Err(ApiError::invalid_field("url", site_url, "must start with https:// for a site behind a proxy"));
    }
    let credentials = proxy.credentials.as_ref().map(|source| parse_secret_source("proxy.credentials", source));
    Ok(Proxy { url: url.into(), credentials: credentials.transpose()? })
}

fn parse_client_certificate(files: &api::ClientCertificate) -> ApiResult<ClientCertificate> {
    Ok(ClientCertificate {
        certificate_file: check_absolute_path("client_certificate.certificate_file", &files.certificate_file)?,
        key_file: check_absolute_path("client_certificate.key_file", &files.key_file)?,
    })
}

pub fn parse_access_options(request: &SiteRequest) -> ApiResult<AccessOptions> {
    Ok(AccessOptions {
        proxy: request.proxy.as_ref().map(|proxy| parse_proxy(proxy, &request.url)).transpose()?,
        client_certificate: request.client_certificate.as_ref().map(parse_client_certificate).transpose()?,
        requester_pays: request.requester_pays,
    })
}

pub fn describe_proxy(options: &AccessOptions) -> Option<api::Proxy> {
    let Proxy { url, credentials } = options.proxy.clone()?;
    Some(api::Proxy { url, credentials: credentials.map(describe_secret) })
}

pub fn describe_client_certificate(options: &AccessOptions) -> Option<api::ClientCertificate> {
    let ClientCertificate { certificate_file, key_file } = options.client_certificate.clone()?;
    Some(api::ClientCertificate { certificate_file, key_file })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn site_url_is_normalized_or_refused() {
        let parse_site_url = |text| parse_secure_url("url", text);
        assert_eq!(parse_site_url("HTTPS://Example.org:443/a/../b").unwrap(), "https://example.org/b/");
        assert_eq!(parse_site_url("http://[::1]:9001").unwrap(), "http://[::1]:9001/");
        for url in ["http://example.org/", "file:///data/", "example.org", "https://example.org/?a", ""] {
            assert!(parse_site_url(url).is_err(), "{url}");
        }
        assert!(!parse_site_url("https://user:secret@example.org/").unwrap_err().message.contains("secret"));
    }
}
