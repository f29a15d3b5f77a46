//! The options of `fedvar admin site add` that say how workers reach the site and authenticate to it.

use anyhow::{Result, bail};
use clap::ArgGroup;
use fedvar_api::admin::{ClientCertificate, Credentials, Proxy, SecretSource, SiteRequest};

#[derive(clap::Args)]
#[command(next_help_heading = "Access (FILE is at every worker; SOURCE is file:/PATH, env:NAME or command:NAME there)")]
#[command(group = ArgGroup::new("credentials"), group = ArgGroup::new("s3_key_source").requires("s3_region"))]
pub struct AccessOptions {
    /// A PEM file with the site's private certificate authority, or its self-signed certificate.
    #[arg(long, value_name = "FILE")]
    ca_file: Option<String>,
    /// A PEM file with the certificate that workers present to the site.
    #[arg(long, value_name = "FILE", requires = "client_key")]
    client_certificate: Option<String>,
    #[arg(long, value_name = "FILE", requires = "client_certificate")]
    client_key: Option<String>,
    /// An HTTP proxy through which workers reach the site.
    #[arg(long, value_name = "URL")]
    proxy: Option<String>,
    /// Where the proxy's USER:PASSWORD is.
    #[arg(long, value_name = "SOURCE", requires = "proxy")]
    proxy_credentials: Option<String>,
    /// Where the site's bearer token is.
    #[arg(long, value_name = "SOURCE", group = "credentials")]
    bearer_token: Option<String>,
    /// The user for HTTP Basic authentication.
    #[arg(long, value_name = "NAME", group = "credentials", requires = "basic_password")]
    basic_username: Option<String>,
    #[arg(long, value_name = "SOURCE", requires = "basic_username")]
    basic_password: Option<String>,
    /// Signs requests for S3 in this region.
    #[arg(long, value_name = "REGION", group = "credentials", requires = "s3_key_source")]
    s3_region: Option<String>,
    #[arg(long, value_name = "SOURCE", group = "s3_key_source", requires = "s3_secret_access_key")]
    s3_access_key_id: Option<String>,
    #[arg(long, value_name = "SOURCE", requires = "s3_access_key_id")]
    s3_secret_access_key: Option<String>,
    #[arg(long, value_name = "SOURCE", requires = "s3_access_key_id")]
    s3_session_token: Option<String>,
    /// Where expiring keys are, in the JSON format of AWS's credential_process.
    #[arg(long, value_name = "SOURCE", group = "s3_key_source")]
    s3_keys: Option<String>,
    /// Uses the role of each worker's EC2 instance.
    #[arg(long, group = "s3_key_source")]
    s3_instance_role: bool,
    /// Uses each worker's ECS task role or EKS Pod Identity.
    #[arg(long, group = "s3_key_source")]
    s3_container_role: bool,
    /// The role whose keys are obtained with --s3-web-identity-token.
    #[arg(long, value_name = "ARN", group = "s3_key_source", requires = "s3_web_identity_token")]
    s3_role_arn: Option<String>,
    #[arg(long, value_name = "SOURCE", requires = "s3_role_arn")]
    s3_web_identity_token: Option<String>,
    /// [default: AWS's endpoint for the region]
    #[arg(long, value_name = "URL", requires = "s3_role_arn")]
    s3_sts_url: Option<String>,
    /// Accepts the charges of a requester-pays bucket.
    #[arg(long, requires = "s3_region")]
    requester_pays: bool,
    /// Where a shared access signature for the container is.
    #[arg(long, value_name = "SOURCE", group = "credentials")]
    azure_sas_token: Option<String>,
    /// Signs requests with a shared key of this storage account.
    #[arg(long, value_name = "NAME", group = "credentials", requires = "azure_key")]
    azure_account: Option<String>,
    #[arg(long, value_name = "SOURCE", requires = "azure_account")]
    azure_key: Option<String>,
    /// Changes the URL without checking that the registered files can be read there.
    #[arg(long)]
    skip_check: bool,
}

/// Not a value parser, because its error would print a secret that was passed by mistake.
fn parse_source(text: &Option<String>) -> Result<SecretSource> {
    match text.as_deref().and_then(|text| text.split_once(':')) {
        Some(("file", path)) => Ok(SecretSource::File(path.into())),
        Some(("env", name)) => Ok(SecretSource::Env(name.into())),
        Some(("command", name)) => Ok(SecretSource::Command(name.into())),
        _ => bail!("a credential must be given as file:/PATH, env:NAME or command:NAME, not as its value"),
    }
}

fn parse_optional_source(text: &Option<String>) -> Result<Option<SecretSource>> {
    text.is_some().then(|| parse_source(text)).transpose()
}

impl AccessOptions {
    /// Returns a request that has only these options.
    pub fn build_request(self) -> Result<SiteRequest> {
        let proxy_credentials = parse_optional_source(&self.proxy_credentials)?;
        Ok(SiteRequest {
            credentials: self.build_credentials()?,
            ca_file: self.ca_file,
            client_certificate: (self.client_certificate.zip(self.client_key))
                .map(|(certificate_file, key_file)| ClientCertificate { certificate_file, key_file }),
            proxy: self.proxy.map(|url| Proxy { url, credentials: proxy_credentials }),
            requester_pays: self.requester_pays,
            skip_check: self.skip_check,
            ..SiteRequest::default()
        })
    }

    fn build_credentials(&self) -> Result<Option<Credentials>> {
        Ok(Some(if self.bearer_token.is_some() {
            Credentials::Bearer { token: parse_source(&self.bearer_token)? }
        } else if let Some(username) = self.basic_username.clone() {
            Credentials::Basic { username, password: parse_source(&self.basic_password)? }
        } else if let Some(region) = self.s3_region.clone() {
            self.build_s3_credentials(region)?
        } else if self.azure_sas_token.is_some() {
            Credentials::AzureSas { token: parse_source(&self.azure_sas_token)? }
        } else if let Some(account) = self.azure_account.clone() {
            Credentials::AzureSharedKey { account, key: parse_source(&self.azure_key)? }
        } else {
            return Ok(None);
        }))
    }

    fn build_s3_credentials(&self, region: String) -> Result<Credentials> {
        if self.s3_instance_role {
            return Ok(Credentials::S3InstanceRole { region });
        }
        if self.s3_container_role {
            return Ok(Credentials::S3ContainerRole { region });
        }
        if self.s3_keys.is_some() {
            return Ok(Credentials::S3Process { region, keys: parse_source(&self.s3_keys)? });
        }
        if let Some(role_arn) = self.s3_role_arn.clone() {
            let token = parse_source(&self.s3_web_identity_token)?;
            return Ok(Credentials::S3WebIdentity { region, role_arn, token, sts_url: self.s3_sts_url.clone() });
        }
        Ok(Credentials::S3 {
            region,
            access_key_id: parse_source(&self.s3_access_key_id)?,
            secret_access_key: parse_source(&self.s3_secret_access_key)?,
            session_token: parse_optional_source(&self.s3_session_token)?,
        })
    }
}
