//! The summaries that a plan reads, of any version, and their pages.

use std::ops::Range;

use fedvar_evaluate::FileColumns;
use fedvar_genome::contig::ContigKey;

use super::{LegacyContig, LegacySummary, PageLocation, PagedContig, PagedSummary, legacy};
use crate::{FormatError, Result};

/// The head of a summary of any version.
pub enum AnySummary {
    Paged(PagedSummary),
    Legacy(LegacySummary),
}

impl AnySummary {
    /// Parses `head`, which starts at `offset` in a file of `file_size` bytes.
    pub fn parse(head: &[u8], offset: u64, file_size: u64) -> Result<Self> {
        match offset {
            0 => LegacySummary::parse(head, file_size).map(Self::Legacy),
            _ => PagedSummary::parse(head, file_size).map(Self::Paged),
        }
    }

    /// Returns the contig with `key`, which the summarized file spells `name`.
    pub fn find_contig(&self, key: &ContigKey, name: &str) -> Option<SourceContig<'_>> {
        match self {
            Self::Paged(summary) => summary.contigs.get(key).map(SourceContig::Paged),
            Self::Legacy(summary) => summary.find_contig(name).map(SourceContig::Legacy),
        }
    }

    /// # Panics
    /// If it is of version 1 or 2, which a dataset's summary never is.
    pub fn expect_paged(&self) -> &PagedSummary {
        let Self::Paged(summary) = self else { panic!("registration accepts only a paged summary for a dataset") };
        summary
    }

    pub fn memory_size(&self) -> usize {
        match self {
            Self::Paged(summary) => summary.memory_size(),
            Self::Legacy(summary) => summary.memory_size(),
        }
    }
}

#[derive(Clone, Copy)]
pub enum SourceContig<'a> {
    Paged(&'a PagedContig),
    Legacy(&'a LegacyContig),
}

/// One contig of one summary.
#[derive(Clone, Copy)]
pub struct PageSource<'a> {
    pub contig: SourceContig<'a>,
    /// The file that was summarized. `None` for the summary of the whole dataset, which is then the only source.
    pub file: Option<&'a FileColumns>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PageCheck {
    Checksum(u32),
    /// The page ends with a checksum of its content and its identity.
    Legacy {
        section: usize,
        block_index: usize,
    },
}

/// One whole page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageRead {
    pub source_index: usize,
    pub range: Range<u64>,
    pub(super) check: PageCheck,
}

impl PageRead {
    pub fn new(source_index: usize, location: PageLocation) -> Self {
        Self { source_index, range: location.range, check: PageCheck::Checksum(location.checksum) }
    }

    /// Checks the size and the checksum of `page`.
    pub fn verify(&self, page: &[u8]) -> Result<()> {
        let has_checksum = match self.check {
            PageCheck::Checksum(checksum) => libdeflater::crc32(page) == checksum,
            PageCheck::Legacy { section, block_index } => legacy::lines::has_checksum(page, section, block_index),
        };
        match has_checksum && page.len() as u64 == self.range.end - self.range.start {
            true => Ok(()),
            false => Err(FormatError::CorruptSummary { offset: self.range.start }),
        }
    }
}
