//! `fedvar admin register-summaries`.

use anyhow::{Result, ensure};
use fedvar_api::admin::{DatasetDocument, DatasetList, DatasetRequest, DatasetState};
use fedvar_client::Client;

use crate::output::print_text;

fn is_outdated(dataset: &DatasetDocument) -> bool {
    dataset.active.as_ref().is_some_and(|active| active.is_outdated)
}

/// Fails if a dataset stays outdated, but only after it has tried all of them.
pub async fn register_summaries(client: &Client) -> Result<()> {
    let list: DatasetList = client.get_collection("datasets").await?;
    let mut outdated_count = 0;
    for DatasetDocument { id, .. } in list.datasets.into_iter().filter(is_outdated) {
        match register_summary(client, &id).await {
            Ok(()) => print_text(&format!("{id} is current.\n"))?,
            Err(error) => {
                outdated_count += 1;
                print_text(&format!("{id} stays outdated: {error:#}\n"))?;
            }
        }
    }
    ensure!(outdated_count == 0, "outdated datasets: {outdated_count}");
    Ok(())
}

async fn register_summary(client: &Client, id: &str) -> Result<()> {
    // Its steward can have changed it since the list was read.
    let dataset: DatasetDocument = client.get_resource("datasets", id).await?;
    let Some(active) = dataset.active.filter(|active| active.is_outdated) else { return Ok(()) };
    ensure!(dataset.state != DatasetState::Validating, "another registration is running");
    let summary_path = active.summary_path;
    ensure!(
        summary_path.is_some(),
        "it is registered with its files. The service reads plain files again by itself, one dataset at a time; if they \
         have summaries or their own targets, or the log has a refusal, its steward must register it again"
    );
    ensure!(
        summary_path.as_ref().is_some_and(|path| !path.ends_with(".fvs")),
        "it is registered with one version of its summary, so its steward must register it again"
    );
    let request = DatasetRequest {
        site: active.active_site,
        assembly: active.active_assembly,
        summary_path,
        limit_removals: true,
        ..DatasetRequest::default()
    };
    let dataset = client.register_dataset(id, &request, |_| {}).await?;
    ensure!(!is_outdated(&dataset), "its steward must run `fedvar summarize` of this release first");
    Ok(())
}
