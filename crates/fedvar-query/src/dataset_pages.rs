//! Serves the definitions of registered datasets to workers.

use fedvar_ledger::Ledger;
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::dataset::SampleNumbering;
use fedvar_protocol::protocol::{DatasetPage, FetchDataset, FetchDatasetError};

/// The approximate encoded size of a page.
const PAGE_SIZE: usize = 2 << 20;

pub(crate) async fn fetch_dataset_page(
    ledger: &Ledger,
    request: FetchDataset,
) -> Result<DatasetPage, FetchDatasetError> {
    let mut catalog = ledger.get_local_catalog();
    if catalog.version < request.version {
        catalog = ledger.read_catalog().await.map_err(|error| FetchDatasetError::Unavailable(error.to_string()))?;
    }
    build_page(&catalog, &request).ok_or(FetchDatasetError::Retired)
}

/// The offset counts the files and then the sample numberings.
fn build_page(catalog: &Catalog, request: &FetchDataset) -> Option<DatasetPage> {
    let dataset = catalog.datasets.values().find(|dataset| dataset.version == request.version)?;
    let definition = catalog.dataset_files.get(&dataset.id)?;
    let offset = request.offset as usize;
    let mut page_size = 0;
    let mut has_space = |item_size| {
        page_size += item_size;
        page_size - item_size < PAGE_SIZE
    };
    let files = definition.files.iter().skip(offset);
    let files = files.take_while(|file| has_space(256 + 3 * file.data.path.len() + 48 * file.contigs.len()));
    let files: Vec<_> = files.cloned().collect();
    let numberings = definition.sample_numberings.iter().skip(offset.saturating_sub(definition.files.len()));
    let numberings = numberings.take_while(|(_, numbering)| {
        has_space(if let SampleNumbering::Explicit(numbers) = numbering { 40 + 3 * numbers.len() } else { 40 })
    });
    let sample_numberings: Vec<_> = numberings.map(|(digest, numbering)| (*digest, numbering.clone())).collect();
    let next_offset = offset + files.len() + sample_numberings.len();
    let is_last = next_offset >= definition.files.len() + definition.sample_numberings.len();
    Some(DatasetPage {
        dataset: dataset.clone(),
        assembly: catalog.assemblies.get(&dataset.assembly)?.clone(),
        files,
        sample_numberings,
        next_offset: (!is_last).then_some(next_offset as u64),
    })
}
