//! The weekly routine of the labs of `hospitals`, during a run.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use fedvar_client::Client;
use fedvar_cluster::build_dataset_request;
use fedvar_cluster::federation::{Federation, FederationDataset, FederationSite};
use tempfile::TempDir;

use crate::synth::hospitals::{MANIFEST_PATH, SHEET_PATH, SiteSummary};

const UPDATE_INTERVAL: Duration = Duration::from_secs(2);
const THREAD_COUNT: usize = 4;
const GZIP_TIME_OFFSET: u64 = 4;

/// Each lab in turn replaces 1% of its files, leaves out its withdrawn people, and registers the new version. The
/// expected answers stay the same. Returns the directories of the new versions.
pub async fn update_labs(client: &Client, directory: &Path, federation: &Federation) -> Result<Vec<TempDir>> {
    let (mut output_directories, mut interval) = (Vec::new(), tokio::time::interval(UPDATE_INTERVAL));
    interval.tick().await;
    for site in federation.sites.iter().step_by(2) {
        interval.tick().await;
        let arguments = (directory.to_owned(), site.clone());
        let (output_directory, dataset) =
            tokio::task::spawn_blocking(move || write_next_version(&arguments.0, &arguments.1)).await??;
        output_directories.push(output_directory);
        let request = build_dataset_request(&federation.assembly, &site.id, &dataset);
        client.register_dataset(&dataset.id, &request, |_| {}).await?;
    }
    Ok(output_directories)
}

fn write_next_version(directory: &Path, site: &FederationSite) -> Result<(TempDir, FederationDataset)> {
    let (mut dataset, site_directory) = (site.datasets[0].clone(), directory.join(&site.directory));
    let output_directory = tempfile::Builder::new().prefix("summary-").tempdir_in(&site_directory)?;
    let summary_path = output_directory.path().file_name().unwrap_or_default().display().to_string();
    let first_version_path =
        dataset.summary_path.replace(summary_path.clone()).context("the profile is not `hospitals`")?;
    fs::hard_link(site_directory.join(first_version_path), output_directory.path().join("00000001.fvs"))?;
    for file in dataset.files.iter().step_by(100) {
        // A new time in the first gzip header changes the content, and no record.
        let time_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() as u32;
        let file = File::options().write(true).open(site_directory.join(&file.path))?;
        file.write_all_at(&time_s.to_le_bytes(), GZIP_TIME_OFFSET)?;
    }
    let outcome = SiteSummary::new(directory, site, &summary_path).write_version(
        MANIFEST_PATH,
        Some(SHEET_PATH),
        THREAD_COUNT,
    )?;
    ensure!(outcome.is_new_version, "the summary of {} did not change", dataset.id);
    Ok((output_directory, dataset))
}
