//! Holds each section of a summary in an unnamed temporary file until the head is known.

use std::fs::{File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use fedvar_formats::summary::{SealedBlock, SourceContent, Summary, SummaryHead, count_section_blocks};

/// Enough for 16^7 blocks on one contig, which is more than a head can describe.
const SECTION_COUNT: usize = 10;

pub struct SectionFiles {
    directory: PathBuf,
    files: Vec<File>,
    sizes: [u64; SECTION_COUNT],
}

pub struct Checkpoint([u64; SECTION_COUNT]);

impl SectionFiles {
    pub fn new(directory: &Path) -> io::Result<Self> {
        let files = (0..SECTION_COUNT).map(|_| tempfile::tempfile_in(directory)).collect::<io::Result<_>>()?;
        Ok(Self { directory: directory.into(), files, sizes: [0; SECTION_COUNT] })
    }

    pub fn append_blocks(&mut self, blocks: Vec<SealedBlock>) -> io::Result<()> {
        for SealedBlock { section, bytes } in blocks {
            self.files[section].write_all_at(&bytes, self.sizes[section])?;
            self.sizes[section] += bytes.len() as u64;
        }
        Ok(())
    }

    pub fn create_checkpoint(&self) -> Checkpoint {
        Checkpoint(self.sizes)
    }

    /// Discards the blocks appended since `checkpoint`.
    pub fn restore_checkpoint(&mut self, checkpoint: &Checkpoint) {
        self.sizes = checkpoint.0;
    }

    /// Writes `head` and the blocks to `path` through a rename, and returns the size.
    pub fn write_summary(
        self,
        head: &SummaryHead,
        content: Option<&SourceContent>,
        path: &Path,
        permissions: Permissions,
    ) -> Result<u64> {
        let head_bytes = head.encode_with_content(content);
        let size = head_bytes.len() as u64 + self.sizes.iter().sum::<u64>();
        // A summary that exceeds a limit of the readers is an error now, not at registration.
        Summary::parse(&head_bytes, size)?;
        let mut output = tempfile::NamedTempFile::new_in(&self.directory)?;
        output.write_all(&head_bytes)?;
        for contig in &head.contigs {
            let mut block_sizes = contig.block_sizes.iter().copied().map(u64::from);
            for (file, block_count) in self.files.iter().zip(count_section_blocks(contig.extents.len())) {
                io::copy(&mut file.take(block_sizes.by_ref().take(block_count).sum()), output.as_file_mut())?;
            }
        }
        output.as_file().set_permissions(permissions)?;
        output.as_file().sync_all()?;
        output.persist(path)?;
        File::open(&self.directory)?.sync_all()?;
        Ok(size)
    }
}
