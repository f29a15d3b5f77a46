//! Resident data as workers copy it from each other, and as they report it.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::dataset::DatasetVersion;
use crate::method::Method;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ResidentSection {
    Keys,
    Counts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    pub section: ResidentSection,
    /// That of its first page in the summary.
    pub offset: u64,
}

#[derive(Serialize, Deserialize)]
pub struct SegmentPage {
    /// With `size`, its range in the summary.
    pub offset: u64,
    pub size: u32,
    /// The end of its part of [`Segment::content`].
    pub content_end: u32,
}

/// Consecutive pages of one section. It has no `Debug` implementation, which keeps its content out of logs.
#[derive(Serialize, Deserialize)]
pub struct Segment {
    pub pages: Box<[SegmentPage]>,
    pub content: Bytes,
}

/// Copies segments from the memory of another reader of their site. Unary; served by workers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchSegments {
    pub version: DatasetVersion,
    pub ids: Vec<SegmentId>,
}

#[derive(Serialize, Deserialize)]
pub struct FetchedSegments {
    /// One for each ID.
    pub segments: Vec<Option<Arc<Segment>>>,
    /// The worker will load no further first copy of the dataset by itself.
    pub has_ended_load: bool,
}

impl Method for FetchSegments {
    const NAME: &'static str = "fetch_segments";
    type Response = FetchedSegments;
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
