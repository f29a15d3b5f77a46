//! Resident data as workers copy it from each other, and as they report it.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::dataset::DatasetVersion;
use crate::method::Method;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ResidentSection {
    Keys,
    Counts,
}

/// A page of a dataset's summary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PageId {
    pub section: ResidentSection,
    /// An index into the dataset's contigs.
    pub contig_number: u32,
    pub page_index: u32,
}

/// Copies pages from the memory of another reader of their site. Unary; served by workers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchPages {
    pub version: DatasetVersion,
    pub ids: Vec<PageId>,
}

/// It has no `Debug` implementation, which keeps the pages out of logs.
#[derive(Default, Serialize, Deserialize)]
pub struct FetchedPages {
    /// One for each ID, unless the worker lacks the dataset.
    pub pages: Vec<Option<Bytes>>,
    /// The worker will load no further first copy of the dataset by itself.
    pub has_ended_load: bool,
}

impl Method for FetchPages {
    const NAME: &'static str = "fetch_pages";
    type Response = FetchedPages;
}

/// Copies the head of a dataset's summary from another reader of its site. Unary; served by workers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchHead {
    pub version: DatasetVersion,
}

#[derive(Serialize, Deserialize)]
pub struct ConfirmedHead {
    pub head: Bytes,
    /// The time since the site last confirmed the summary to that reader.
    pub confirmation_age: Duration,
}

impl Method for FetchHead {
    const NAME: &'static str = "fetch_head";
    type Response = Option<ConfirmedHead>;
}

/// One worker's resident data of one site.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ResidentReport {
    /// The memory of both copies.
    pub byte_count: u64,
    /// The size in the summaries of the first copies that the worker should hold, and of those that it holds.
    pub assigned_size: u64,
    pub loaded_size: u64,
    /// The datasets whose indexes and first copies are still being loaded.
    pub loading_dataset_count: u32,
}
