//! A site's secrets. They are read from where the catalog says, and from nowhere else.

use std::fs::File;
use std::io::{self, Read};
use std::time::SystemTime;

use aws_sigv4::http_request::{
    PayloadChecksumKind, PercentEncodingMode, SignableBody, SignableRequest, SigningSettings, UriPathNormalizationMode,
    sign,
};
use aws_sigv4::sign::v4;
use fedvar_protocol::catalog::{SecretReference, SiteCredentials};
use http::header::AUTHORIZATION;
use http::{HeaderValue, Request};

const MAX_SECRET_SIZE: u64 = 16 << 10;

/// Implements no `Debug`, so that it cannot be logged.
pub(crate) enum Credentials {
    Bearer(HeaderValue),
    S3 { region: String, keys: aws_credential_types::Credentials },
}

impl Credentials {
    pub fn load(reference: &SiteCredentials) -> Result<Self, String> {
        match reference {
            SiteCredentials::Bearer { token } => {
                let value = HeaderValue::try_from(format!("Bearer {}", read_secret(token, "token")?));
                let mut value = value.map_err(|error| error.to_string())?;
                value.set_sensitive(true);
                Ok(Self::Bearer(value))
            }
            SiteCredentials::S3 { region, access_key_id, secret_access_key, session_token } => {
                let keys = aws_credential_types::Credentials::new(
                    read_secret(access_key_id, "access_key_id")?,
                    read_secret(secret_access_key, "secret_access_key")?,
                    session_token.as_ref().map(|token| read_secret(token, "session_token")).transpose()?,
                    None,
                    "fedvar",
                );
                Ok(Self::S3 { region: region.clone(), keys })
            }
        }
    }

    pub fn authorize_request<B>(&self, request: &mut Request<B>) -> Result<(), String> {
        match self {
            Self::Bearer(value) => {
                request.headers_mut().insert(AUTHORIZATION, value.clone());
                Ok(())
            }
            // The signer logs the canonical request, which holds the session token, at trace level.
            Self::S3 { region, keys } => {
                tracing::dispatcher::with_default(&tracing::Dispatch::none(), || sign_request(request, region, keys))
                    .ok_or_else(|| "cannot sign the request with the site's credentials".into())
            }
        }
    }
}

fn sign_request<B>(request: &mut Request<B>, region: &str, keys: &aws_credential_types::Credentials) -> Option<()> {
    let mut settings = SigningSettings::default();
    settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
    settings.percent_encoding_mode = PercentEncodingMode::Single;
    settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
    let identity = keys.clone().into();
    let parameters = v4::SigningParams::builder().identity(&identity).region(region).name("s3").settings(settings);
    let parameters = parameters.time(SystemTime::now()).build().ok()?.into();
    let host = request.headers().get(http::header::HOST)?.to_str().ok()?;
    let headers = [("host", host)].into_iter();
    let signable = SignableRequest::new("GET", request.uri().to_string(), headers, SignableBody::empty()).ok()?;
    sign(signable, &parameters).ok()?.into_parts().0.apply_to_request_http1x(request);
    Some(())
}

/// Researchers see the error, so it names neither the file nor the variable.
fn read_secret(reference: &SecretReference, name: &str) -> Result<String, String> {
    let text = match reference {
        SecretReference::File(path) => File::open(path).and_then(|file| io::read_to_string(file.take(MAX_SECRET_SIZE))),
        SecretReference::Environment(variable) => {
            std::env::var(variable).map_err(|_| io::Error::other("its environment variable is not set"))
        }
    };
    let text = text.map_err(|error| format!("the worker cannot read the site's {name}: {error}"))?;
    let secret = text.trim();
    if secret.is_empty() || !secret.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Err(format!("the site's {name} is empty, or is not one word of printable ASCII"));
    }
    Ok(secret.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Cargo sets the variable to `fedvar-storage`.
    fn refer_to_package_name() -> SecretReference {
        SecretReference::Environment("CARGO_PKG_NAME".into())
    }

    fn build_headers(reference: &SiteCredentials) -> Result<http::HeaderMap, String> {
        let mut request = Request::get("/bucket/a%20b").header("host", "127.0.0.1").body(()).unwrap();
        Credentials::load(reference)?.authorize_request(&mut request)?;
        Ok(request.headers().clone())
    }

    #[test]
    fn bearer_token_comes_from_the_environment() {
        let headers = build_headers(&SiteCredentials::Bearer { token: refer_to_package_name() }).unwrap();
        assert_eq!(headers[AUTHORIZATION], "Bearer fedvar-storage");
        assert!(!format!("{headers:?}").contains("fedvar-storage"));
    }

    #[test]
    fn session_token_is_sent_and_signed() {
        let reference = SiteCredentials::S3 {
            region: "region".into(),
            access_key_id: refer_to_package_name(),
            secret_access_key: refer_to_package_name(),
            session_token: Some(refer_to_package_name()),
        };
        let headers = build_headers(&reference).unwrap();
        assert_eq!(headers["x-amz-security-token"], "fedvar-storage");
        assert!(headers[AUTHORIZATION].to_str().unwrap().contains("x-amz-date;x-amz-security-token"));
    }

    #[test]
    fn error_reveals_neither_the_secret_nor_its_location() {
        let file = tempfile::NamedTempFile::with_prefix("hidden").unwrap();
        std::fs::write(&file, "hidden\r\nHeader: value").unwrap();
        let path = file.path().display().to_string();
        for token in [
            SecretReference::File(format!("{path}.missing")),
            SecretReference::File(path),
            SecretReference::Environment("hidden".into()),
        ] {
            let error = build_headers(&SiteCredentials::Bearer { token }).unwrap_err();
            assert!(error.contains("token") && !error.contains("hidden"), "{error}");
        }
    }
}
