//! A dataset's definition, arranged for finding files, and what the worker knows of their versions.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use fedvar_core::contig::ContigKey;
use fedvar_core::dataset::{Dataset, DatasetFiles, SampleNumbering};
use fedvar_core::file::{FileContig, FileEntry};
use fedvar_formats::Index;
use fedvar_reference::Reference;
use foldhash::HashMap;
use parking_lot::Mutex;

use crate::interval_tree::IntervalTree;

/// Identifies one [`LoadedDataset`] in this process. A dataset that is purged and loaded again has a new one.
pub(crate) type LoadId = u32;

/// One file's records on one contig.
#[derive(Clone, Copy)]
pub(crate) struct FilePart {
    pub file_number: u32,
    /// An index into [`FileEntry::contigs`].
    contig_index: u32,
}

#[derive(Default)]
struct FileState {
    /// The start of the last request that the site answered with the registered version.
    confirmed_at: Option<Instant>,
    /// Lets tasks share an index that is in use but does not fit in the cache.
    index: Weak<Index>,
}

pub(crate) struct LoadedDataset {
    pub load_id: LoadId,
    pub definition: Arc<Dataset>,
    pub reference: Option<Arc<Reference>>,
    pub parts_by_contig: HashMap<ContigKey, IntervalTree<FilePart>>,
    files: DatasetFiles,
    file_states: Vec<Mutex<FileState>>,
    is_unloaded: AtomicBool,
}

impl LoadedDataset {
    pub fn new(definition: Arc<Dataset>, files: DatasetFiles, reference: Option<Arc<Reference>>) -> Self {
        static NEXT_LOAD_ID: AtomicU32 = AtomicU32::new(0);
        let mut parts_by_contig: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (file_number, file) in (0..).zip(&files.files) {
            for (contig_index, contig) in (0..).zip(&file.contigs) {
                let part = FilePart { file_number, contig_index };
                parts_by_contig.entry(&contig.key).or_default().push((contig.extent, part));
            }
        }
        Self {
            load_id: NEXT_LOAD_ID.fetch_add(1, Ordering::Relaxed),
            definition,
            reference,
            parts_by_contig: (parts_by_contig.into_iter())
                .map(|(contig, parts)| (contig.clone(), IntervalTree::new(parts)))
                .collect(),
            file_states: files.files.iter().map(|_| Mutex::default()).collect(),
            files,
            is_unloaded: AtomicBool::new(false),
        }
    }

    pub fn get_file(&self, file_number: u32) -> &FileEntry {
        &self.files.files[file_number as usize]
    }

    pub fn get_file_contig(&self, part: FilePart) -> &FileContig {
        &self.get_file(part.file_number).contigs[part.contig_index as usize]
    }

    pub fn get_numbering(&self, file_number: u32) -> &SampleNumbering {
        &self.files.sample_numberings[&self.get_file(file_number).sample_list_digest]
    }

    fn lock_file(&self, file_number: u32) -> parking_lot::MutexGuard<'_, FileState> {
        self.file_states[file_number as usize].lock()
    }

    pub fn record_confirmation(&self, file_number: u32, requested_at: Instant) {
        let mut state = self.lock_file(file_number);
        state.confirmed_at = state.confirmed_at.max(Some(requested_at));
    }

    pub fn is_confirmed(&self, file_number: u32, max_age: Duration) -> bool {
        self.lock_file(file_number).confirmed_at.is_some_and(|confirmed_at| confirmed_at.elapsed() < max_age)
    }

    pub fn get_shared_index(&self, file_number: u32) -> Option<Arc<Index>> {
        self.lock_file(file_number).index.upgrade()
    }

    pub fn share_index(&self, file_number: u32, index: &Arc<Index>) {
        self.lock_file(file_number).index = Arc::downgrade(index);
    }

    /// Stops the cache from accepting the dataset's data.
    pub fn mark_unloaded(&self) {
        self.is_unloaded.store(true, Ordering::SeqCst);
    }

    pub fn is_unloaded(&self) -> bool {
        self.is_unloaded.load(Ordering::SeqCst)
    }
}
