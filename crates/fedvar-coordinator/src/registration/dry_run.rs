//! Measures what a registration would read, without changing anything.

use fedvar_api::admin::RegistrationEstimate;
use fedvar_protocol::inspection::{FileRequest, InspectSummary, InspectionOptions};

use super::attempts::Attempt;
use super::definition::{Definition, FileSource};
use super::file_contigs::FileContigLimit;
use super::inspection::inspect_files;
use super::readers::SiteReaders;
use super::record::RegistrationRecord;
use super::validation::Validator;
use super::{check_ownership, resolve_assembly, sources};
use crate::auth::Caller;
use crate::catalog::resolve_site;
use crate::error::ApiResult;
use crate::state::SharedState;

/// It reads the header and the index of each new or changed file, but no sample sheet, so it withdraws nobody.
pub async fn estimate_registration(
    state: &SharedState,
    caller: &Caller,
    definition: Definition,
) -> ApiResult<RegistrationEstimate> {
    let (catalog, dataset) = (&caller.catalog, &definition.dataset);
    caller.require_site_manager(&dataset.site)?;
    check_ownership(catalog, &dataset.id, caller)?;
    let (site, assembly) = (resolve_site(catalog, &dataset.site)?, resolve_assembly(catalog, &dataset.assembly)?);
    let (attempt, readers) = (Attempt::start(state, &site.id, definition.request_size)?, SiteReaders::new(state, site));
    let definitions = match definition.source {
        FileSource::List(files) => files,
        FileSource::Manifest(path) => sources::read_manifest(&readers, &path).await?,
        FileSource::Prefix(prefix) => sources::list_files(&readers, prefix).await?,
        FileSource::Summary(path) => {
            let request = InspectSummary { site: site.id.clone(), path, previous: None };
            let summary = readers.call_with_retries(&request).await?;
            let byte_count = summary.pin.object.version.size.saturating_sub(summary.description_offset);
            return Ok(RegistrationEstimate { file_count: 1, byte_count });
        }
    };
    attempt.set_file_count(definitions.len())?;
    let active = catalog.datasets.get(&dataset.id).filter(|active| active.assembly == dataset.assembly);
    let active_files = active.map(|active| &*catalog.dataset_files[&active.id]);
    let record = active_files.and_then(|files| RegistrationRecord::decode(&files.registration_record));
    let record = record.filter(|record| record.site_url == site.url).zip(active.zip(active_files));
    let mut inspections =
        record.map(|(mut record, (active, files))| record.take_inspections(active, files)).unwrap_or_default();
    let mut requests = Vec::new();
    for definition in definitions {
        requests.push(FileRequest { previous: inspections.remove(&*definition.path), definition });
    }
    let validator = Validator {
        state,
        catalog: catalog.clone(),
        readers,
        assembly: assembly.clone(),
        options: InspectionOptions { is_dry_run: true, ..definition.options },
        attempt: &attempt,
        file_contig_limit: FileContigLimit::new(catalog, dataset),
    };
    let inspected = inspect_files(&validator, &mut requests).await?;
    Ok(RegistrationEstimate { file_count: requests.len() as u64, byte_count: inspected.scanned_size })
}
