//! Serves the definitions of registered datasets to workers.

use fedvar_ledger::Ledger;
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::dataset::{DatasetFiles, SampleNumbering};
use fedvar_protocol::file::FileContig;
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

/// The offset counts the files, then the sample numberings, the sets of targets, and the summary's links.
fn build_page(catalog: &Catalog, request: &FetchDataset) -> Option<DatasetPage> {
    let dataset = catalog.datasets.values().find(|dataset| dataset.version == request.version)?;
    let definition = catalog.dataset_files.get(&dataset.id)?;
    let offset = request.offset as usize;
    let mut page_size = 0;
    let mut has_space = |item_size| {
        page_size += item_size;
        page_size - item_size < PAGE_SIZE
    };
    let mut page = DatasetFiles::default();
    if offset == 0 {
        (page.summary, page.sheet) = (definition.summary.clone(), definition.sheet.clone());
        page.withdrawn = definition.withdrawn.clone();
    }
    let files = definition.files.iter().skip(offset);
    let measure_contig = |contig: &FileContig| 48 + 32 * contig.interval_links.len();
    let files = files.take_while(|file| {
        has_space(256 + 3 * file.data.path.len() + file.contigs.iter().map(measure_contig).sum::<usize>())
    });
    page.files.extend(files.cloned());
    let numberings = definition.sample_numberings.iter().skip(offset.saturating_sub(definition.files.len()));
    let numberings = numberings.take_while(|(_, numbering)| {
        has_space(if let SampleNumbering::Explicit(numbers) = numbering { 40 + 3 * numbers.len() } else { 40 })
    });
    page.sample_numberings.extend(numberings.map(|(digest, numbering)| (*digest, numbering.clone())));
    let first_targets_offset = definition.files.len() + definition.sample_numberings.len();
    let target_sets = definition.targets.iter().skip(offset.saturating_sub(first_targets_offset));
    let target_sets =
        target_sets.take_while(|(_, targets)| has_space(40 + 8 * targets.values().map(Vec::len).sum::<usize>()));
    page.targets.extend(target_sets.map(|(digest, targets)| (*digest, targets.clone())));
    let next_offset = offset + page.files.len() + page.sample_numberings.len() + page.targets.len();
    let is_last = next_offset >= first_targets_offset + definition.targets.len();
    Some(DatasetPage {
        dataset: dataset.clone(),
        assembly: catalog.assemblies.get(&dataset.assembly)?.clone(),
        files: page,
        next_offset: (!is_last).then_some(next_offset as u64),
    })
}
