//! The datasets that probes name for one site and contig, as an array. A silent one then costs no lookup.

use std::sync::Arc;

use fedvar_genome::contig::ContigKey;
use fedvar_protocol::dataset::DatasetVersion;
use foldhash::HashMap;

use super::LoadedDataset;
use super::footprint::ContigFootprint;

/// Bounds the memory of all arrays to about 120 MB. Each scope can have its own.
const MAX_DATASET_COUNT: usize = 1 << 20;

pub(crate) struct CompiledDataset {
    pub footprint: ContigFootprint,
    pub dataset: Arc<LoadedDataset>,
    pub contig_number: u32,
}

impl CompiledDataset {
    /// Returns `None` until `dataset` has a footprint on `contig`, which only a dataset's summary gives it.
    pub fn new(dataset: &Arc<LoadedDataset>, contig: &ContigKey) -> Option<Self> {
        let contig_number = dataset.find_contig_number(contig)?;
        let footprint = dataset.contigs[contig_number as usize].footprint.get()?.clone();
        Some(Self { footprint, dataset: dataset.clone(), contig_number })
    }
}

/// One entry for each version of a site's list.
pub(crate) type CompiledSite = Box<[Option<CompiledDataset>]>;

/// The arrays of one contig, by their versions. None lacks a dataset.
pub(crate) type CompiledContig = HashMap<Box<[DatasetVersion]>, CompiledSite>;

#[derive(Default)]
pub(crate) struct CompiledSites {
    contigs: HashMap<ContigKey, CompiledContig>,
    /// At least the number of entries in all arrays.
    dataset_count: usize,
}

impl CompiledSites {
    pub fn get_contig(&self, contig: &ContigKey) -> Option<&CompiledContig> {
        self.contigs.get(contig)
    }

    pub fn insert_site(&mut self, contig: &ContigKey, versions: &[DatasetVersion], site: CompiledSite) {
        if self.dataset_count + site.len() > MAX_DATASET_COUNT {
            *self = Self::default();
        }
        self.dataset_count += site.len();
        self.contigs.entry(contig.clone()).or_default().insert(versions.into(), site);
    }

    /// Removes the arrays with one of `datasets`, so that a registration costs the other sites nothing.
    pub fn remove_datasets(&mut self, datasets: &[Arc<LoadedDataset>]) {
        if datasets.is_empty() {
            return;
        }
        let mut removed_versions = Vec::from_iter(datasets.iter().map(|dataset| dataset.definition.version));
        removed_versions.sort_unstable();
        for contig in self.contigs.values_mut() {
            contig
                .retain(|versions, _| versions.iter().all(|version| removed_versions.binary_search(version).is_err()));
        }
        self.dataset_count = self.contigs.values().flat_map(HashMap::keys).map(|versions| versions.len()).sum();
    }
}
