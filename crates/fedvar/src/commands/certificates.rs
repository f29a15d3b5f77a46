//! `fedvar certificates`.

use std::path::PathBuf;

use anyhow::Result;
use fedvar_rpc::create_cluster_certificates;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to create the files in. Existing files are never replaced.
    #[arg(long)]
    directory: PathBuf,
    /// The DNS names and IP addresses at which clients reach the coordinators, separated by commas.
    #[arg(long, value_delimiter = ',', default_value = "localhost,127.0.0.1", value_name = "HOST")]
    hosts: Vec<String>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    create_cluster_certificates(&arguments.directory, &arguments.hosts)?;
    println!(
        "Created in {}:
  ca.pem                  for every node, and for clients (FEDVAR_CA_FILE)
  node.pem, node.key      for every coordinator and worker (--certificate-directory)
  server.pem, server.key  for the coordinators (--tls-certificate, --tls-key); valid for {}
  ca.key                  for no node; keep it offline",
        arguments.directory.display(),
        arguments.hosts.join(", "),
    );
    Ok(())
}
