//! The keys of the worker's own AWS role. Only the worker's environment says where they are, so no request can choose a URL.

use std::time::Duration;

use aws_credential_types::Credentials as Keys;
use fedvar_protocol::site_access::AwsRole;
use reqwest::header::AUTHORIZATION;
use reqwest::{Client, RequestBuilder};

use super::LoadError;
use super::aws::parse_process_output;

const INSTANCE_ENDPOINT: &str = "http://169.254.169.254";
const CONTAINER_ENDPOINT: &str = "http://169.254.170.2";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) async fn fetch_role_keys(role: AwsRole) -> Result<Keys, LoadError> {
    let builder = Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none()).timeout(REQUEST_TIMEOUT);
    let client = builder.build().map_err(|error| error.to_string())?;
    let request = match role {
        AwsRole::Instance => build_instance_request(&client).await?,
        AwsRole::Container => build_container_request(&client)?,
    };
    Ok(parse_process_output(&fetch_text(request).await?)?)
}

fn get_variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

async fn fetch_text(request: RequestBuilder) -> Result<String, LoadError> {
    let exchange = async { request.send().await?.error_for_status()?.text().await };
    exchange.await.map_err(|error| {
        let status = error.status();
        LoadError::from_issuer(
            format!("the worker cannot get the keys of its AWS role: {}", error.without_url()),
            status,
        )
    })
}

/// Uses version 2 of the instance metadata service.
async fn build_instance_request(client: &Client) -> Result<RequestBuilder, LoadError> {
    let endpoint = get_variable("AWS_EC2_METADATA_SERVICE_ENDPOINT");
    let endpoint = endpoint.as_deref().unwrap_or(INSTANCE_ENDPOINT).trim_end_matches('/');
    let token_request = client.put(format!("{endpoint}/latest/api/token"));
    let token = fetch_text(token_request.header("x-aws-ec2-metadata-token-ttl-seconds", "60")).await?;
    let build_request = |role_name: &str| {
        let url = format!("{endpoint}/latest/meta-data/iam/security-credentials/{role_name}");
        client.get(url).header("x-aws-ec2-metadata-token", token.trim())
    };
    let role_names = fetch_text(build_request("")).await?;
    Ok(build_request(role_names.lines().next().ok_or("the worker's instance has no AWS role")?))
}

/// Covers ECS task roles and EKS Pod Identity.
fn build_container_request(client: &Client) -> Result<RequestBuilder, String> {
    let relative_url = get_variable("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI");
    let url = (relative_url.map(|path| format!("{CONTAINER_ENDPOINT}{path}")))
        .or_else(|| get_variable("AWS_CONTAINER_CREDENTIALS_FULL_URI"))
        .ok_or(
            "the worker has neither AWS_CONTAINER_CREDENTIALS_RELATIVE_URI nor AWS_CONTAINER_CREDENTIALS_FULL_URI",
        )?;
    let token =
        match get_variable("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE") {
            Some(path) => Some(std::fs::read_to_string(path).map_err(|error| {
                format!("the worker cannot read its AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE: {error}")
            })?),
            None => get_variable("AWS_CONTAINER_AUTHORIZATION_TOKEN"),
        };
    Ok(token.iter().fold(client.get(url), |request, token| request.header(AUTHORIZATION, token.trim())))
}
