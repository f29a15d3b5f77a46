//! A site's secrets. They are read from where the catalog says, and from nowhere else.

mod aws;
mod aws_roles;
mod secrets;
#[cfg(test)]
mod tests;

use std::time::SystemTime;

use base64::prelude::{BASE64_STANDARD, Engine};
use fedvar_protocol::site_access::SiteCredentials;
use futures::FutureExt;
use http::header::AUTHORIZATION;
use http::{HeaderValue, Request, StatusCode};
use reqsign_azure_storage::{Credential as AzureCredential, RequestSigner};
use reqsign_core::SignRequest;
use reqsign_crypto_rustcrypto::RustCryptoProvider;

pub(crate) use secrets::SecretReader;

/// Why a site's secrets or other access settings cannot be loaded.
#[derive(Clone, Debug)]
pub(crate) struct LoadError {
    pub message: String,
    /// The issuer of the keys is unreachable, or answers 408, 429 or 5xx. Any other failure can be a member's denial.
    pub is_outage: bool,
}

impl LoadError {
    /// `status` is that of the issuer's response, if there was one.
    fn from_issuer(message: String, status: Option<StatusCode>) -> Self {
        Self { message, is_outage: status.is_none_or(|status| matches!(status.as_u16(), 408 | 429 | 500..)) }
    }
}

impl<T: Into<String>> From<T> for LoadError {
    fn from(message: T) -> Self {
        Self { message: message.into(), is_outage: false }
    }
}

/// Implements no `Debug`, so that it cannot be logged.
pub(crate) enum Credentials {
    Header(HeaderValue),
    S3 { region: String, keys: aws_credential_types::Credentials },
    Azure(AzureCredential),
}

impl Credentials {
    /// `key_client` obtains temporary keys.
    pub async fn load(
        reference: &SiteCredentials,
        secrets: &SecretReader,
        key_client: reqwest::ClientBuilder,
    ) -> Result<Self, LoadError> {
        Ok(match reference {
            SiteCredentials::Bearer { token } => {
                Self::Header(build_secret_header(format!("Bearer {}", secrets.read_line(token, "token").await?))?)
            }
            SiteCredentials::Basic { username, password } => {
                let password = secrets.read_line(password, "password").await?;
                Self::Header(build_basic_header(&format!("{username}:{password}"))?)
            }
            SiteCredentials::S3 { region, access_key_id, secret_access_key, session_token } => {
                let access_key_id = secrets.read_line(access_key_id, "access_key_id").await?;
                let secret_access_key = secrets.read_line(secret_access_key, "secret_access_key").await?;
                let token = match session_token {
                    Some(token) => Some(secrets.read_line(token, "session_token").await?),
                    None => None,
                };
                let keys =
                    aws_credential_types::Credentials::new(access_key_id, secret_access_key, token, None, "fedvar");
                Self::S3 { region: region.clone(), keys }
            }
            SiteCredentials::S3Process { region, keys } => {
                let keys = aws::parse_process_output(&secrets.read_text(keys, "keys").await?)?;
                Self::S3 { region: region.clone(), keys }
            }
            SiteCredentials::S3WebIdentity { region, role_arn, token, sts_url } => {
                let token = secrets.read_line(token, "token").await?;
                Self::S3 {
                    region: region.clone(),
                    keys: aws::assume_role(sts_url, role_arn, &token, key_client).await?,
                }
            }
            SiteCredentials::S3Role { region, role } => {
                Self::S3 { region: region.clone(), keys: aws_roles::fetch_role_keys(*role).await? }
            }
            SiteCredentials::AzureSas { token } => {
                let token = secrets.read_line(token, "token").await?;
                Self::Azure(AzureCredential::with_sas_token(token.trim_start_matches('?')))
            }
            SiteCredentials::AzureSharedKey { account, key } => {
                Self::Azure(AzureCredential::with_shared_key(account, &secrets.read_line(key, "key").await?))
            }
        })
    }

    pub fn get_expiry(&self) -> Option<SystemTime> {
        if let Self::S3 { keys, .. } = self { keys.expiry() } else { None }
    }

    /// `request` has an absolute URI. Returns `None` if the credentials are malformed.
    pub fn authorize_request(&self, mut request: Request<()>) -> Option<Request<()>> {
        match self {
            Self::Header(value) => {
                request.headers_mut().insert(AUTHORIZATION, value.clone());
                Some(request)
            }
            Self::S3 { region, keys } => aws::sign_request(request, region, keys),
            Self::Azure(credential) => {
                let mut parts = request.into_parts().0;
                let context = reqsign_core::Context::new().with_crypto(RustCryptoProvider::new());
                // The signer awaits nothing for a shared key or an existing SAS.
                RequestSigner::new().sign_request(&context, &mut parts, Some(credential), None).now_or_never()?.ok()?;
                Some(Request::from_parts(parts, ()))
            }
        }
    }
}

/// `credentials` is `USER:PASSWORD`.
pub(crate) fn build_basic_header(credentials: &str) -> Result<HeaderValue, String> {
    build_secret_header(format!("Basic {}", BASE64_STANDARD.encode(credentials)))
}

fn build_secret_header(text: String) -> Result<HeaderValue, String> {
    let mut value = HeaderValue::try_from(text).map_err(|error| error.to_string())?;
    value.set_sensitive(true);
    Ok(value)
}
