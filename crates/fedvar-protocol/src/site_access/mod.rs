//! How workers reach a site and authenticate to it.

pub mod check;

use serde::{Deserialize, Serialize};

/// Where a worker finds a secret. The catalog never holds the secret itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SecretReference {
    File(String),
    Environment(String),
    /// The name of a program in the worker's credential command directory, which prints the secret.
    Command(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SiteCredentials {
    Bearer {
        token: SecretReference,
    },
    S3 {
        region: String,
        access_key_id: SecretReference,
        secret_access_key: SecretReference,
        session_token: Option<SecretReference>,
    },
    /// `keys` is a JSON document in the format of AWS's `credential_process`.
    S3Process {
        region: String,
        keys: SecretReference,
    },
    /// `token` is exchanged for temporary keys at `sts_url`.
    S3WebIdentity {
        region: String,
        role_arn: String,
        token: SecretReference,
        sts_url: String,
    },
    Basic {
        username: String,
        password: SecretReference,
    },
    AzureSas {
        token: SecretReference,
    },
    AzureSharedKey {
        account: String,
        key: SecretReference,
    },
    /// The keys of each worker's own role.
    S3Role {
        region: String,
        role: AwsRole,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AwsRole {
    Instance,
    /// An ECS task role, or EKS Pod Identity.
    Container,
}

/// An HTTP proxy that tunnels TLS with CONNECT.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proxy {
    pub url: String,
    /// `USER:PASSWORD`.
    pub credentials: Option<SecretReference>,
}

/// PEM files at every worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientCertificate {
    pub certificate_file: String,
    pub key_file: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct AccessOptions {
    pub proxy: Option<Proxy>,
    pub client_certificate: Option<ClientCertificate>,
    pub requester_pays: bool,
}
