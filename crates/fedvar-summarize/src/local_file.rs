//! An indexed variant file on a local disk.

use std::fs::{self, File, Metadata};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use fedvar_formats::bgzf::{EOF_MARKER, MAX_BLOCK_SIZE, has_no_data_after};
use fedvar_formats::summary::{SourceIdentity, compute_sampled_digest, list_sampled_ranges};
use fedvar_formats::{Header, Index, Piece, PieceSplitter, RecordDecoder, VirtualOffset, VirtualRange};
use fedvar_protocol::Digest;
use itertools::Itertools;

/// It holds about 10 records of 75,000 samples with five FORMAT fields.
const MAX_READ_SIZE: u64 = 2 << 20;
/// It holds about 10,000 records of one sample, which fit in the L2 cache once they are decoded.
const MIN_READ_SIZE: u64 = 128 << 10;
const FIRST_HEADER_READ_SIZE: u64 = 64 << 10;

pub struct LocalContig {
    pub name: String,
    pub number: u32,
    /// The ranges of all contigs cover the file without gaps, so a record that the index omits is not skipped.
    pub range: VirtualRange,
}

pub struct LocalFile {
    file: File,
    metadata: Metadata,
    index_metadata: Metadata,
    pub(crate) index_digest: Digest,
    pub header: Header,
    sample_digest: Digest,
    /// In file order.
    pub contigs: Vec<LocalContig>,
}

pub(crate) fn read_range(file: &File, range: Range<u64>) -> Result<Bytes> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start)?;
    Ok(bytes.into())
}

fn read_header(file: &File, file_size: u64) -> Result<Header> {
    let mut prefix_size = FIRST_HEADER_READ_SIZE;
    loop {
        if let Some(header) = Header::parse(&read_range(file, 0..prefix_size.min(file_size))?)? {
            let marker_start = file_size.saturating_sub(EOF_MARKER.len() as u64);
            ensure!(
                *read_range(file, marker_start..file_size)? == EOF_MARKER,
                "it is truncated: it has no BGZF EOF marker"
            );
            return Ok(header);
        }
        ensure!(prefix_size < file_size, "it ends inside its header");
        prefix_size *= 4;
    }
}

impl LocalFile {
    /// `index_path` defaults to `path` plus `.tbi`, or else plus `.csi`.
    pub fn open(path: &Path, index_path: Option<&Path>) -> Result<Self> {
        let describe_error = |path: &Path| format!("cannot read {}", path.display());
        let file = File::open(path).with_context(|| describe_error(path))?;
        let metadata = file.metadata()?;
        let header = read_header(&file, metadata.len()).with_context(|| describe_error(path))?;
        let default_paths = ["tbi", "csi"].map(|extension| path.with_added_extension(extension));
        let index_path = (index_path
            .or_else(|| default_paths.iter().map(AsRef::as_ref).find(|path: &&Path| path.exists())))
        .with_context(|| format!("{} has no .tbi or .csi index; run `bcftools index`", path.display()))?;
        let index_bytes = fs::read(index_path).with_context(|| describe_error(index_path))?;
        let named_contigs = Index::parse(&index_bytes).and_then(|index| index.name_contigs(&header));
        let mut contigs: Vec<_> = (named_contigs.with_context(|| describe_error(index_path))?.into_iter())
            .map(|(name, contig)| LocalContig { name, number: contig.number, range: contig.range })
            .collect();
        contigs.sort_by_key(|contig| contig.range);
        if contigs.is_empty() {
            let tail_range = header.end.block_offset()..metadata.len();
            let is_empty = tail_range.end - tail_range.start <= MAX_READ_SIZE
                && has_no_data_after(&read_range(&file, tail_range)?, header.end)
                    .with_context(|| describe_error(path))?;
            ensure!(is_empty, "{} lists none of the file's records; rebuild it", index_path.display());
        }
        let mut end = VirtualOffset::new(metadata.len(), 0);
        for (index, contig) in contigs.iter_mut().enumerate().rev() {
            ensure!(contig.range.end <= end, "{} does not match the file; rebuild it", index_path.display());
            contig.range = VirtualRange::new(if index == 0 { header.end } else { contig.range.start }, end);
            end = contig.range.start;
        }
        let (index_metadata, index_digest) = (fs::metadata(index_path)?, blake3::hash(&index_bytes).into());
        Ok(Self {
            file,
            metadata,
            index_metadata,
            index_digest,
            sample_digest: header.compute_sample_digest(),
            header,
            contigs,
        })
    }

    pub fn read_bytes(&self, range: Range<u64>) -> Result<Bytes> {
        read_range(&self.file, range.start..range.end.min(self.metadata.len()).max(range.start))
    }

    /// Returns a decoder that keeps every allele of `contig`, without a reference.
    pub fn create_decoder<'a>(&'a self, contig: &'a LocalContig) -> RecordDecoder<'a> {
        let decoder =
            RecordDecoder::new(&self.header.layout, self.header.sample_names.len() as u32, &contig.name, contig.number);
        RecordDecoder { sample_digest: Some(&self.sample_digest), ..decoder }
    }

    pub(crate) fn compute_identity(&self, reference_digest: Option<Digest>) -> Result<SourceIdentity> {
        let sampled_parts = list_sampled_ranges(self.metadata.len()).into_iter().map(|range| self.read_bytes(range));
        Ok(SourceIdentity {
            size: self.metadata.len(),
            index_digest: self.index_digest,
            sampled_digest: compute_sampled_digest(sampled_parts.collect::<Result<Vec<_>>>()?),
            sample_list_digest: self.header.compute_sample_digest(),
            sample_count: self.header.sample_names.len() as u32,
            reference_digest,
        })
    }

    /// Returns whether `path` names this file or its index.
    pub(crate) fn is_stored_at(&self, path: &Path) -> bool {
        let identify = |metadata: &Metadata| (metadata.dev(), metadata.ino());
        fs::metadata(path)
            .is_ok_and(|other| [&self.metadata, &self.index_metadata].map(identify).contains(&identify(&other)))
    }

    pub(crate) fn has_changed(&self) -> Result<bool> {
        let current = self.file.metadata()?;
        Ok((current.len(), current.modified()?) != (self.metadata.len(), self.metadata.modified()?))
    }

    pub(crate) fn get_metadata(&self) -> &Metadata {
        &self.metadata
    }

    /// Returns the number of bytes that are decoded at a time.
    pub(crate) fn get_read_size(&self) -> u64 {
        (1024 * self.header.sample_names.len() as u64).clamp(MIN_READ_SIZE, MAX_READ_SIZE)
    }

    /// Returns the pieces of `range`, each with the file offset of its end. It must not be used after an error.
    pub(crate) fn iter_pieces(&self, range: VirtualRange) -> impl Iterator<Item = Result<(Piece, u64)>> {
        let mut splitter = PieceSplitter::new(range);
        let mut read_pieces = move || {
            let Some(mut offset) = splitter.discard_partial_block() else { return Ok(None) };
            let size = (range.end.block_offset() - offset + MAX_BLOCK_SIZE as u64).min(self.get_read_size());
            let pieces = splitter.push_bytes(self.read_bytes(offset..offset + size)?)?;
            ensure!(!pieces.is_empty(), "the file ends inside the block at byte {offset}");
            Ok(Some(pieces.into_iter().map(move |piece| {
                offset += piece.compressed_size() as u64;
                (piece, offset)
            })))
        };
        std::iter::from_fn(move || read_pieces().transpose()).flatten_ok()
    }
}

/// Refuses a URL, which the file system would read as a relative path: `s3://bucket` as the directory `s3:`.
pub fn require_local_path(path: &str) -> Result<()> {
    match path.split_once("://").filter(|(scheme, _)| !scheme.contains('/')) {
        // The rest of a URL can hold a password or a signature.
        Some((scheme, _)) => anyhow::bail!(
            "a path starts with {scheme}://, but `fedvar summarize` reads and writes only local files; mount or copy the storage"
        ),
        None => Ok(()),
    }
}
