//! Counts the datasets whose indexes and resident data are being loaded, for the status and for placement.

use std::collections::BTreeMap;
use std::sync::Arc;

use fedvar_protocol::Name;
use parking_lot::Mutex;

/// Why a dataset is loaded.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LoadCause {
    /// This worker has become a reader of the site. The other readers have its data.
    NewSite,
    /// The dataset was registered or purged, so every reader loads it.
    NewDataset,
}

#[derive(Clone, Default)]
pub(crate) struct LoadingDatasets(Arc<Mutex<BTreeMap<(Name, LoadCause), u32>>>);

/// Dropping it ends the load.
pub(crate) struct LoadGuard {
    datasets: LoadingDatasets,
    key: (Name, LoadCause),
}

impl LoadingDatasets {
    pub fn start_load(&self, site: &Name, cause: LoadCause) -> LoadGuard {
        let key = (site.clone(), cause);
        *self.0.lock().entry(key.clone()).or_default() += 1;
        LoadGuard { datasets: self.clone(), key }
    }

    /// The result is sorted.
    pub fn list_new_sites(&self) -> Vec<Name> {
        self.0.lock().keys().filter(|(_, cause)| *cause == LoadCause::NewSite).map(|(site, _)| site.clone()).collect()
    }

    /// A site can occur once for each cause.
    pub fn list_dataset_counts(&self) -> Vec<(Name, u32)> {
        self.0.lock().iter().map(|((site, _), &count)| (site.clone(), count)).collect()
    }
}

impl LoadGuard {
    pub fn get_cause(&self) -> LoadCause {
        self.key.1
    }
}

impl Drop for LoadGuard {
    fn drop(&mut self) {
        let mut counts = self.datasets.0.lock();
        match counts[&self.key] {
            1 => counts.remove(&self.key),
            count => counts.insert(self.key.clone(), count - 1),
        };
    }
}
