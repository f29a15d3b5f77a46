//! How workers reach a site and authenticate to it, and `/v1/sites/{id}/check`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Where every worker finds a secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SecretSource {
    /// An absolute path.
    File(String),
    /// The name of an environment variable.
    Env(String),
    /// The name of a program in the worker's `credential_command_directory`, which prints the secret.
    Command(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Credentials {
    Bearer {
        token: SecretSource,
    },
    Basic {
        username: String,
        password: SecretSource,
    },
    /// AWS Signature Version 4.
    S3 {
        region: String,
        access_key_id: SecretSource,
        secret_access_key: SecretSource,
        #[serde(skip_serializing_if = "Option::is_none")]
        session_token: Option<SecretSource>,
    },
    /// Keys in the JSON format of AWS's `credential_process`. They are renewed before their `Expiration`.
    S3Process {
        region: String,
        keys: SecretSource,
    },
    /// Temporary keys from `AssumeRoleWithWebIdentity`.
    S3WebIdentity {
        region: String,
        role_arn: String,
        token: SecretSource,
        /// The default is AWS's endpoint for `region`.
        #[serde(skip_serializing_if = "Option::is_none")]
        sts_url: Option<String>,
    },
    /// The keys of the role of each worker's EC2 instance.
    S3InstanceRole {
        region: String,
    },
    /// The keys of each worker's ECS task role or EKS Pod Identity.
    S3ContainerRole {
        region: String,
    },
    AzureSas {
        token: SecretSource,
    },
    AzureSharedKey {
        account: String,
        key: SecretSource,
    },
}

/// An HTTP proxy through which workers tunnel TLS to the site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Proxy {
    #[schema(example = "http://proxy.example.org:3128")]
    pub url: String,
    /// Holds `USER:PASSWORD`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub credentials: Option<SecretSource>,
}

/// The absolute paths of PEM files at every worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ClientCertificate {
    pub certificate_file: String,
    pub key_file: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SiteCheckRequest {
    /// A file to read, relative to the site's URL. The default is a few registered files.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub path: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReaderCheck {
    /// The reader's RPC address.
    pub worker: String,
    pub median_latency_ms: Option<f64>,
    /// The first problem, with its remedy; `null` if every read succeeded.
    pub problem: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteCheckDocument {
    pub readers: Vec<ReaderCheck>,
}
