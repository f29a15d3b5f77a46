//! Reads secrets. Researchers see the errors, so they name no file, variable or command, and hold no output.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use fedvar_protocol::site_access::SecretReference;
use tokio::io::AsyncReadExt;
use tokio::process::Command;
use tokio::time::timeout;

const MAX_SECRET_SIZE: u64 = 16 << 10;
pub(super) const LOAD_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Default)]
pub(crate) struct SecretReader {
    /// Only the worker's operator can install a command, so an admin token cannot run other programs.
    pub command_directory: Option<PathBuf>,
}

impl SecretReader {
    /// `name` is the secret's field in the site's credentials.
    pub async fn read_text(&self, reference: &SecretReference, name: &str) -> Result<String, String> {
        let text = match reference {
            SecretReference::File(path) => {
                File::open(path).and_then(|file| io::read_to_string(file.take(MAX_SECRET_SIZE)))
            }
            SecretReference::Environment(variable) => {
                std::env::var(variable).map_err(|_| io::Error::other("its environment variable is not set"))
            }
            SecretReference::Command(command) => {
                timeout(LOAD_TIMEOUT, self.run_command(command)).await.map_err(io::Error::from).flatten()
            }
        };
        text.map_err(|error| format!("the worker cannot read the site's {name}: {error}"))
    }

    /// Reads a secret of one line, without surrounding whitespace.
    pub async fn read_line(&self, reference: &SecretReference, name: &str) -> Result<String, String> {
        let text = self.read_text(reference, name).await?;
        let secret = text.trim_start_matches('\u{feff}').trim();
        if secret.is_empty() || secret.contains(char::is_control) {
            return Err(format!("the site's {name} is empty, or is not one line of text"));
        }
        Ok(secret.into())
    }

    async fn run_command(&self, name: &str) -> io::Result<String> {
        let directory = self.command_directory.as_ref();
        let directory = directory.ok_or_else(|| io::Error::other("it has no --credential-command-directory"))?;
        let program = directory.join(Path::new(name).file_name().ok_or(io::ErrorKind::InvalidFilename)?);
        let mut command = Command::new(program);
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null()).kill_on_drop(true);
        let (mut child, mut output) = (command.spawn()?, String::new());
        child.stdout.take().expect("stdout is piped").take(MAX_SECRET_SIZE).read_to_string(&mut output).await?;
        let status = child.wait().await?;
        if status.success() { Ok(output) } else { Err(io::Error::other(format!("its command ended with {status}"))) }
    }
}
