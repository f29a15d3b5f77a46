//! A dataset's definition, arranged for finding files.

pub(crate) mod compiled;
pub(crate) mod covered_people;
pub(crate) mod footprint;
pub(crate) mod handover;
mod interval_tree;
mod neighbors;
pub(crate) mod people;
pub(crate) mod store;

use std::any::Any;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use fedvar_evaluate::SampleSet;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::interval_link::IntervalLink;
use fedvar_protocol::dataset::{Dataset, DatasetFiles};
use fedvar_protocol::file::{FileContig, FileEntry, PinnedSummary};
use fedvar_reference::Reference;
use parking_lot::Mutex;

use crate::cache::CacheKey;
use crate::dataset::footprint::ContigFootprint;
use crate::dataset::interval_tree::IntervalTree;
use crate::dataset::neighbors::list_confirmed_intervals;
use crate::dataset::people::ContigPeople;
use crate::resident::ResidentData;
use crate::source::file::recent_misses::RecentMisses;
use crate::source::versions::{FileVersions, ObjectKind};
use crate::task::grid::Grid;

/// A shard has at least eight windows, and a window is no longer than a typical gene.
const MIN_WINDOWS_PER_SHARD_SHIFT: u8 = 3;
const MAX_WINDOW_SHIFT: u8 = 16;

/// Identifies one [`LoadedDataset`] in this process. A dataset that is purged and loaded again has a new one.
pub(crate) type LoadId = u32;

/// One file's records on one contig.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FilePart {
    pub file_number: u32,
    /// An index into [`FileEntry::contigs`].
    contig_index: u32,
}

pub(crate) struct LoadedContig {
    pub key: ContigKey,
    pub shards: Grid,
    pub windows: Grid,
    /// The least margin of cached and shared work.
    pub right_margin: u64,
    pub has_summaries: bool,
    pub has_no_parts: bool,
    /// The numbers of the single-sample files that cover their targets on this contig without a record on it.
    pub unlisted_files: Vec<u32>,
    pub point_read_size: u64,
    /// Derived when the contig is first queried.
    pub people: OnceLock<Arc<ContigPeople>>,
    /// Derived with `people`, if the dataset has a summary.
    pub footprint: OnceLock<ContigFootprint>,
    /// The long possible intervals on this contig, each after the part with its record.
    pub interval_links: IntervalTree<(FilePart, IntervalLink)>,
    source_size: u64,
    parts: IntervalTree<FilePart>,
}

impl LoadedContig {
    /// Returns the files that can cover a base of `interval`, or else the nearest one.
    pub fn find_parts(&self, interval: Interval) -> Vec<FilePart> {
        let mut parts = self.parts.find_overlapping(interval);
        if parts.is_empty() {
            parts.extend(self.parts.find_nearest(interval.start));
        }
        parts
    }

    /// Returns the compressed size of the source records in `interval`, at the contig's mean density.
    pub fn estimate_size(&self, interval: Interval) -> u64 {
        let extent = self.shards.extent;
        let base_count = interval.intersect(extent).map_or(0, Interval::base_count);
        (self.source_size as f64 * base_count as f64 / extent.base_count() as f64) as u64
    }
}

/// A file's summary has the records of Y's pseudoautosomal regions on Y.
fn is_summarized(file: &FileEntry, contig: &FileContig) -> bool {
    file.summary.is_some() && contig.moved_region.is_none()
}

pub(crate) struct LoadedDataset {
    pub load_id: LoadId,
    pub definition: Arc<Dataset>,
    pub reference: Option<Arc<Reference>>,
    /// Sorted by key.
    pub contigs: Vec<LoadedContig>,
    pub has_interval_links: bool,
    pub versions: FileVersions,
    /// The males and the females, once X or Y was queried.
    pub sexes: OnceLock<[SampleSet; 2]>,
    /// Without sexes in the sheet, once X or Y was queried by its generalized values.
    pub inferred_males: OnceLock<Arc<fedvar_evaluate::InferredMales>>,
    pub resident: Arc<ResidentData>,
    pub recent_misses: RecentMisses,
    /// The loads of its summary's pages that have needed the site.
    pub page_miss_count: AtomicU64,
    /// Negative while records are spaced too unevenly for a read to end at an interpolated offset.
    pub interpolation_credit: AtomicI32,
    pub files: DatasetFiles,
    /// Tasks share an index or a head that is in use even if it does not fit in the cache.
    pub shared_indexes: Mutex<foldhash::HashMap<CacheKey, Weak<dyn Any + Send + Sync>>>,
    is_unloaded: AtomicBool,
}

impl LoadedDataset {
    pub fn new(
        definition: Arc<Dataset>,
        files: DatasetFiles,
        reference: Option<Arc<Reference>>,
        max_shard_shift: u8,
    ) -> Self {
        static NEXT_LOAD_ID: AtomicU32 = AtomicU32::new(0);
        let mut entries_by_contig: foldhash::HashMap<_, Vec<_>> = Default::default();
        let mut links_by_contig: foldhash::HashMap<_, Vec<_>> = Default::default();
        for (file_number, file) in (0..).zip(&files.files) {
            for (contig_index, contig) in (0..).zip(&file.contigs) {
                let part = FilePart { file_number, contig_index };
                entries_by_contig.entry(&contig.key).or_default().push((file, contig, part));
                for link in &contig.interval_links {
                    links_by_contig
                        .entry(&link.contig)
                        .or_default()
                        .push((link.possible.interval, (part, link.clone())));
                }
            }
        }
        let has_interval_links = !links_by_contig.is_empty();
        let contigs = definition.contigs.iter().map(|(key, layout)| {
            let entries = entries_by_contig.remove(key).unwrap_or_default();
            let (extent, shift) = (layout.extent, layout.shard_shift.min(max_shard_shift));
            let covers_targets = |file: &FileEntry| {
                let targets =
                    file.targets.and_then(|digest| files.targets.get(&digest)).or(definition.targets.as_ref());
                file.is_single_sample() && targets.is_some_and(|targets| targets.contains_key(key))
            };
            let is_unlisted = |&number: &u32| {
                covers_targets(&files.files[number as usize])
                    && entries.binary_search_by_key(&number, |(.., part)| part.file_number).is_err()
            };
            let unlisted_files = (0..files.files.len() as u32).filter(is_unlisted).collect();
            // A file also covers bases outside its extent, so a query there must confirm its version.
            let contig_files = Vec::from_iter(entries.iter().map(|&(file, contig, _)| (file, contig)));
            let intervals = list_confirmed_intervals(&contig_files, covers_targets);
            LoadedContig {
                key: key.clone(),
                shards: Grid { extent, shift },
                windows: Grid {
                    extent,
                    shift: shift.saturating_sub(MIN_WINDOWS_PER_SHARD_SHIFT).min(MAX_WINDOW_SHIFT),
                },
                right_margin: layout.right_margin,
                point_read_size: layout.point_read_size,
                has_summaries: entries.iter().any(|(file, ..)| file.summary.is_some()),
                has_no_parts: entries.is_empty(),
                unlisted_files,
                people: OnceLock::new(),
                footprint: OnceLock::new(),
                interval_links: IntervalTree::new(links_by_contig.remove(key).unwrap_or_default()),
                source_size: entries.iter().map(|(_, contig, _)| contig.compressed_size).sum(),
                parts: IntervalTree::new(intervals.into_iter().zip(entries.iter().map(|&(.., part)| part))),
            }
        });
        Self {
            load_id: NEXT_LOAD_ID.fetch_add(1, Ordering::Relaxed),
            contigs: contigs.collect(),
            has_interval_links,
            definition,
            reference,
            versions: FileVersions::new(
                files.files.len().max(1),
                if files.summary.is_some() { ObjectKind::Summary } else { ObjectKind::Data },
            ),
            page_miss_count: AtomicU64::new(0),
            interpolation_credit: AtomicI32::new(0),
            sexes: OnceLock::new(),
            inferred_males: OnceLock::new(),
            resident: Arc::default(),
            recent_misses: RecentMisses::default(),
            shared_indexes: Mutex::default(),
            files,
            is_unloaded: AtomicBool::new(false),
        }
    }

    pub fn find_contig_number(&self, key: &ContigKey) -> Option<u32> {
        self.contigs.binary_search_by(|contig| contig.key.cmp(key)).ok().map(|index| index as u32)
    }

    /// The summary of a whole dataset counts as its one file.
    pub fn get_file_count(&self) -> u32 {
        self.files.files.len() as u32 + u32::from(self.has_dataset_summary())
    }

    pub fn get_file(&self, file_number: u32) -> &FileEntry {
        &self.files.files[file_number as usize]
    }

    pub fn get_file_contig(&self, part: FilePart) -> &FileContig {
        &self.get_file(part.file_number).contigs[part.contig_index as usize]
    }

    pub fn is_summarized(&self, part: FilePart) -> bool {
        is_summarized(self.get_file(part.file_number), self.get_file_contig(part))
    }

    pub fn has_dataset_summary(&self) -> bool {
        self.files.summary.is_some()
    }

    /// Returns the dataset's summary, or else that of a file.
    pub fn find_summary(&self, file_number: u32) -> Option<&PinnedSummary> {
        self.files.summary.as_ref().or_else(|| self.get_file(file_number).summary.as_ref())
    }

    pub fn get_summary(&self, file_number: u32) -> &PinnedSummary {
        self.find_summary(file_number).expect("the caller found a summary")
    }

    /// Returns the people who are not withdrawn.
    pub fn list_remaining_people(&self) -> SampleSet {
        let mut people = SampleSet::default();
        people.insert_range(0..self.definition.sample_count);
        self.files.withdrawn.iter().for_each(|&person| people.remove(person));
        people
    }

    /// Returns false if the file has people, and none of them is among `people`.
    pub fn may_have_people(&self, file_number: u32, people: &SampleSet) -> bool {
        let file = self.get_file(file_number);
        !file.has_people() || (0..file.sample_count).any(|column| people.contains(self.get_person(file, column)))
    }

    pub fn get_person(&self, file: &FileEntry, column: u32) -> u32 {
        self.files.sample_numberings[&file.sample_list_digest].get_person(column).0
    }

    /// Stops the cache from accepting the dataset's data.
    pub fn mark_unloaded(&self) {
        self.is_unloaded.store(true, Ordering::SeqCst);
    }

    pub fn is_unloaded(&self) -> bool {
        self.is_unloaded.load(Ordering::SeqCst)
    }
}
