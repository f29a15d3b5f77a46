//! A plan's reference to a dataset of its scope.
//!
//! Cloning the dataset's own `Arc` would move its cache line between the cores twice for each query and dataset.

use std::ops::Deref;
use std::sync::Arc;

use fedvar_protocol::dataset::Dataset;

/// The outer count is private to one plan.
#[derive(Clone)]
pub(super) struct DatasetList(Arc<SharedList>);

struct SharedList(Arc<Vec<Arc<Dataset>>>);

impl DatasetList {
    pub fn new(datasets: &Arc<Vec<Arc<Dataset>>>) -> Self {
        Self(Arc::new(SharedList(datasets.clone())))
    }

    pub fn create_handle(&self, index: usize) -> DatasetHandle {
        DatasetHandle { list: self.clone(), index }
    }
}

#[derive(Clone)]
pub(crate) struct DatasetHandle {
    list: DatasetList,
    index: usize,
}

impl DatasetHandle {
    pub fn get_scope_index(&self) -> usize {
        self.index
    }
}

impl Deref for DatasetHandle {
    type Target = Arc<Dataset>;

    fn deref(&self) -> &Arc<Dataset> {
        let SharedList(datasets) = &*self.list.0;
        &datasets[self.index]
    }
}
