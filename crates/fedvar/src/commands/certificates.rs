//! `fedvar certificates`.

use std::path::PathBuf;

use anyhow::Result;
use fedvar_rpc::{CertificateAuthority, DEFAULT_VALID_DAY_COUNT};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to create the files in. Existing files are never replaced.
    #[arg(long)]
    directory: PathBuf,
    /// The directory with ca.pem and ca.key of an existing authority [default: create a new authority].
    #[arg(long, value_name = "DIRECTORY")]
    authority: Option<PathBuf>,
    /// The name of the node, which becomes the subject of its certificates.
    #[arg(long, default_value = "fedvar")]
    name: String,
    /// The DNS names and IP addresses at which clients reach a coordinator, separated by commas
    /// [default: localhost,127.0.0.1 for a new authority, and otherwise no HTTPS certificate].
    #[arg(long, value_delimiter = ',', value_name = "HOST")]
    hosts: Vec<String>,
    /// How long the certificates are valid. A new authority is valid for ten years.
    #[arg(long, default_value_t = DEFAULT_VALID_DAY_COUNT, value_name = "DAYS")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    valid_days: u16,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let Arguments { directory, name, valid_days, .. } = arguments;
    let is_new_authority = arguments.authority.is_none();
    let authority = match &arguments.authority {
        Some(authority_directory) => CertificateAuthority::load(authority_directory)?,
        None => CertificateAuthority::generate()?,
    };
    let mut hosts = arguments.hosts.clone();
    if is_new_authority && hosts.is_empty() {
        hosts = vec!["localhost".into(), "127.0.0.1".into()];
    }
    authority.issue_certificates(directory, name, &hosts, *valid_days)?;
    println!("Created in {}, valid for {valid_days} days:", directory.display());
    println!("  ca.pem                  for every node, and for clients (FEDVAR_CA_FILE)");
    println!("  node.pem, node.key      for a coordinator or a worker (--certificate-directory)");
    if !hosts.is_empty() {
        println!("  server.pem, server.key  for a coordinator at {} (--tls-certificate, --tls-key)", hosts.join(", "));
    }
    if is_new_authority {
        authority.write_key(directory)?;
        println!("  ca.key                  for no node; keep it offline, and issue from it with --authority");
    }
    Ok(())
}
