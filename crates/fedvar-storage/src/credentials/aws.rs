//! Signature Version 4, and the sources of temporary keys.

use std::time::SystemTime;

use aws_credential_types::Credentials as Keys;
use aws_sigv4::http_request::{
    PayloadChecksumKind, PercentEncodingMode, SignableBody, SignableRequest, SigningSettings, UriPathNormalizationMode,
    sign,
};
use aws_sigv4::sign::v4;
use http::Request;
use http::header::HOST;
use jiff::Timestamp;
use serde::Deserialize;

use super::LoadError;
use super::secrets::LOAD_TIMEOUT;
use crate::service_error::find_element;

/// The fields that `credential_process` prints and that STS returns.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct KeyDocument {
    access_key_id: String,
    secret_access_key: String,
    /// The services of instance and container roles call it `Token`.
    #[serde(alias = "Token")]
    session_token: Option<String>,
    expiration: Option<Timestamp>,
}

impl From<KeyDocument> for Keys {
    fn from(keys: KeyDocument) -> Self {
        let expiry = keys.expiration.and_then(|time| time.try_into().ok());
        Self::new(keys.access_key_id, keys.secret_access_key, keys.session_token, expiry, "fedvar")
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct AssumeRoleResponse {
    assume_role_with_web_identity_result: AssumeRoleResult,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct AssumeRoleResult {
    credentials: KeyDocument,
}

pub(super) fn parse_process_output(text: &str) -> Result<Keys, String> {
    let keys = serde_json::from_str::<KeyDocument>(text);
    Ok(keys.map_err(|_| "the site's keys are not JSON with AccessKeyId and SecretAccessKey")?.into())
}

/// Calls `AssumeRoleWithWebIdentity`, which needs no signature.
pub(super) async fn assume_role(
    sts_url: &str,
    role_arn: &str,
    token: &str,
    builder: reqwest::ClientBuilder,
) -> Result<Keys, LoadError> {
    let form = [
        ("Action", "AssumeRoleWithWebIdentity"),
        ("Version", "2011-06-15"),
        ("RoleSessionName", "fedvar"),
        ("RoleArn", role_arn),
        ("WebIdentityToken", token),
    ];
    let builder = builder.redirect(reqwest::redirect::Policy::none());
    let exchange = async {
        let response = builder.timeout(LOAD_TIMEOUT).build()?.post(sts_url).form(&form).send().await?;
        Ok((response.status(), response.bytes().await?))
    };
    let (status, body) = exchange.await.map_err(|error: reqwest::Error| {
        LoadError::from_issuer(format!("cannot reach the site's sts_url: {}", error.without_url()), None)
    })?;
    let response = quick_xml::de::from_reader::<_, AssumeRoleResponse>(&body[..]).map_err(|_| {
        let code = find_element(&body, "Code").unwrap_or_else(|| "no error code".into());
        LoadError::from_issuer(format!("STS returned no keys for the site's web identity token ({code})"), Some(status))
    })?;
    Ok(response.assume_role_with_web_identity_result.credentials.into())
}

pub(super) fn sign_request(mut request: Request<()>, region: &str, keys: &Keys) -> Option<Request<()>> {
    let mut settings = SigningSettings::default();
    settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
    settings.percent_encoding_mode = PercentEncodingMode::Single;
    settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
    let identity = keys.clone().into();
    let parameters = v4::SigningParams::builder().identity(&identity).region(region).name("s3").settings(settings);
    let parameters = parameters.time(SystemTime::now()).build().ok()?.into();
    let mut signed_headers = Vec::new();
    for (name, value) in request.headers() {
        if name == HOST || name.as_str().starts_with("x-amz-") {
            signed_headers.push((name.as_str(), value.to_str().ok()?));
        }
    }
    let uri = request.uri().to_string();
    let signable = SignableRequest::new("GET", uri, signed_headers.into_iter(), SignableBody::empty()).ok()?;
    // The signer logs the canonical request, which holds the session token, at trace level.
    let output = tracing::dispatcher::with_default(&tracing::Dispatch::none(), || sign(signable, &parameters));
    output.ok()?.into_parts().0.apply_to_request_http1x(&mut request);
    Some(request)
}
