//! `cluster.json`, which describes a running cluster.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use fedvar_client::{Client, ClientConfig};
use serde::{Deserialize, Serialize};

pub(crate) const DESCRIPTION_FILE_NAME: &str = "cluster.json";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Coordinator,
    Worker,
    Site,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub role: Role,
    /// For a site, its ID in the catalog.
    pub id: String,
    /// A coordinator's API, a worker's probes, or a site's files.
    pub url: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rpc_address: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub control_url: Option<String>,
    /// The process that the launcher started first.
    pub pid: u32,
    pub data_directory: PathBuf,
    pub log_path: PathBuf,
    /// Restarts the node on the same address, from any working directory and environment.
    pub command: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterDescription {
    pub admin_token: String,
    /// The certificate authority of the HTTPS URLs.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ca_file: Option<PathBuf>,
    /// The coordinators, then the workers, then the sites.
    pub nodes: Vec<Node>,
}

impl ClusterDescription {
    /// Reads `cluster.json` in `directory`.
    pub fn read_file(directory: &Path) -> Result<Self> {
        let path = directory.join(DESCRIPTION_FILE_NAME);
        let text =
            fs::read(&path).with_context(|| format!("cannot read {}; run `fedvar cluster up`", path.display()))?;
        serde_json::from_slice(&text).with_context(|| format!("invalid {}", path.display()))
    }

    pub fn iter_nodes(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// Returns the configuration of an admin client of all coordinators.
    pub fn build_client_config(&self) -> ClientConfig {
        ClientConfig {
            urls: self.iter_nodes(Role::Coordinator).map(|node| node.url.clone()).collect(),
            token: Some(self.admin_token.clone()),
            ca_file: self.ca_file.clone(),
        }
    }

    pub fn build_client(&self) -> Result<Client> {
        Ok(Client::new(&self.build_client_config())?)
    }
}

/// Replaces `path` with a file that only its owner can read.
pub(crate) fn write_file_atomically(path: &Path, content: &[u8]) -> Result<()> {
    let write_file = || -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().context("the path has no parent")?)?;
        file.write_all(content)?;
        Ok(fedvar_process::replace_file(file, path)?)
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
