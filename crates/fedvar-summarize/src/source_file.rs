//! An indexed variant file, on a disk or in a bucket.

use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use fedvar_formats::bgzf::{EOF_MARKER, MAX_BLOCK_SIZE, has_no_data_after};
use fedvar_formats::summary::{SourceIdentity, compute_sampled_digest, list_sampled_ranges};
use fedvar_formats::{Header, Index, Piece, PieceSplitter, RecordDecoder, VirtualOffset, VirtualRange};
use fedvar_genome::contig::ContigKey;
use fedvar_protocol::Digest;
use itertools::Itertools;

use crate::content_digest::{ContentDigest, ContentHasher, UNIT_SIZE};
use crate::storage::{Location, ObjectReader, ObjectVersion};

/// It holds about 10 records of 75,000 samples with five FORMAT fields.
const MAX_READ_SIZE: u64 = 2 << 20;
/// It holds about 10,000 records of one sample, which fit in the L2 cache once they are decoded.
const MIN_READ_SIZE: u64 = 128 << 10;
const FIRST_HEADER_READ_SIZE: u64 = 64 << 10;

pub struct SourceContig {
    pub name: String,
    pub number: u32,
    /// The ranges of all contigs cover the file without gaps, so a record that the index omits is not skipped.
    pub range: VirtualRange,
}

pub struct SourceFile {
    pub(crate) reader: ObjectReader,
    pub(crate) index_location: Location,
    index: Index,
    pub(crate) index_digest: Digest,
    pub header: Header,
    sample_digest: Digest,
    /// In file order.
    pub contigs: Vec<SourceContig>,
    hasher: Mutex<Option<ContentHasher>>,
}

pub(crate) fn read_header(reader: &ObjectReader) -> Result<Header> {
    let (mut prefix_size, file_size) = (FIRST_HEADER_READ_SIZE, reader.version.size);
    loop {
        if let Some(header) = Header::parse(&reader.read_range(0..prefix_size.min(file_size))?)? {
            return Ok(header);
        }
        ensure!(prefix_size < file_size, "it ends inside its header");
        prefix_size *= 4;
    }
}

fn require_end_marker(reader: &ObjectReader) -> Result<()> {
    let size = reader.version.size;
    let tail = reader.read_range(size.saturating_sub(EOF_MARKER.len() as u64)..size)?;
    ensure!(*tail == EOF_MARKER, "it is truncated: it has no BGZF EOF marker");
    Ok(())
}

/// Returns the index at `index_location`, or else the one beside the file at `location`.
fn read_index(location: &Location, index_location: Option<Location>) -> Result<(Location, Bytes)> {
    if let Some(location) = index_location {
        let content = location.read_content()?.with_context(|| format!("cannot read {location}: it does not exist"))?;
        return Ok((location, content));
    }
    for location in ["tbi", "csi"].map(|extension| location.append_extension(extension)) {
        if let Some(content) = location.read_content()? {
            return Ok((location, content));
        }
    }
    bail!("{location} has no .tbi or .csi index; run `bcftools index`")
}

impl SourceFile {
    /// `index_path` defaults to `path` plus `.tbi`, or else plus `.csi`.
    pub fn open(path: &Path, index_path: Option<&Path>) -> Result<Self> {
        Self::open_location(&Location::Local(path.into()), None, index_path.map(|path| Location::Local(path.into())))
    }

    pub(crate) fn open_location(
        location: &Location,
        known_version: Option<&ObjectVersion>,
        index_location: Option<Location>,
    ) -> Result<Self> {
        let describe_error = || location.describe_read_error();
        let reader = ObjectReader::open(location, known_version).with_context(describe_error)?;
        let (size, header) = (reader.version.size, read_header(&reader).with_context(describe_error)?);
        require_end_marker(&reader).with_context(describe_error)?;
        let (index_location, index_bytes) = read_index(location, index_location)?;
        let index = Index::parse(&index_bytes).with_context(|| index_location.describe_read_error())?;
        let named_contigs = index.name_contigs(&header).with_context(|| index_location.describe_read_error())?;
        let mut contigs: Vec<_> = (named_contigs.into_iter())
            .map(|(name, contig)| SourceContig { name, number: contig.number, range: contig.range })
            .collect();
        contigs.sort_by_key(|contig| contig.range);
        if contigs.is_empty() {
            let tail_range = header.end.block_offset()..size;
            let is_empty = tail_range.end - tail_range.start <= MAX_READ_SIZE
                && has_no_data_after(&reader.read_range(tail_range)?, header.end).with_context(describe_error)?;
            ensure!(is_empty, "{index_location} lists none of the file's records; rebuild it");
        }
        let mut end = VirtualOffset::new(size, 0);
        for (index, contig) in contigs.iter_mut().enumerate().rev() {
            ensure!(contig.range.end <= end, "{index_location} does not match the file; rebuild it");
            contig.range = VirtualRange::new(if index == 0 { header.end } else { contig.range.start }, end);
            end = contig.range.start;
        }
        let (index_digest, sample_digest) = (blake3::hash(&index_bytes).into(), header.compute_sample_digest());
        let hasher = Mutex::default();
        Ok(Self { reader, index_location, index, index_digest, sample_digest, header, contigs, hasher })
    }

    pub fn read_bytes(&self, range: Range<u64>) -> Result<Bytes> {
        let bytes = self.reader.read_sequentially(range.start..range.end.min(self.get_size()).max(range.start))?;
        if let Some(hasher) = &mut *self.hasher.lock().expect("no holder panics") {
            hasher.push_bytes(&self.reader, range.start, &bytes)?;
        }
        Ok(bytes)
    }

    /// Returns the output of `read`, which reads the records of `range`, and their part of the file's digest.
    pub(crate) fn hash_while_reading<T>(
        &self,
        range: VirtualRange,
        read: impl FnOnce() -> Result<T>,
    ) -> Result<(T, ContentDigest)> {
        let get_offset = |offset: VirtualOffset| if offset == self.header.end { 0 } else { offset.block_offset() };
        let hasher = ContentHasher::new(get_offset(range.start)..get_offset(range.end), self.get_size());
        *self.hasher.lock().expect("no holder panics") = Some(hasher);
        let output = read()?;
        let hasher = self.hasher.lock().expect("no holder panics").take().expect("it was just set");
        Ok((output, hasher.finish(&self.reader)?))
    }

    /// Hashes the bytes that a read of the slice `range` decodes, and that only other slices add to the file's digest.
    pub(crate) fn hash_slice_bounds(&self, range: VirtualRange) -> Result<Digest> {
        let (start, end) = (range.start.block_offset(), range.end.block_offset());
        let mut hasher = blake3::Hasher::new();
        for range in
            [0..self.header.compressed_size, start..start.next_multiple_of(UNIT_SIZE), end..end + MAX_BLOCK_SIZE as u64]
        {
            let [start, end] = [range.start, range.end].map(|offset| offset.min(self.get_size()));
            self.reader.visit_content(start..end, |bytes| Ok(_ = hasher.update(bytes)))?;
        }
        Ok(hasher.finalize().into())
    }

    pub(crate) fn get_size(&self) -> u64 {
        self.reader.version.size
    }

    pub(crate) fn get_record_range(&self) -> VirtualRange {
        VirtualRange::new(self.header.end, VirtualOffset::new(self.get_size(), 0))
    }

    /// Returns the records that start at about the offsets `bytes`. Ranges that tile the file give slices that do.
    pub(crate) fn find_slice(&self, bytes: &Range<u64>) -> VirtualRange {
        let VirtualRange { start, end } = self.get_record_range();
        let find_boundary = |offset: u64| {
            let offset = VirtualOffset::new(offset, 0);
            let Some(contig) = self.contigs.iter().find(|contig| offset < contig.range.end) else { return end };
            // The pseudoautosomal regions of Y are read again after all its records.
            let key = ContigKey::new(&contig.name);
            let is_y = key.resolve_plink_alias().unwrap_or(key).as_str() == "Y";
            let mut points = self.index.get_split_points(contig.range).iter().copied().take_while(|_| !is_y);
            match offset <= contig.range.start {
                true => contig.range.start,
                false => points.find(|&point| point >= offset).unwrap_or(contig.range.end),
            }
        };
        VirtualRange::new(if bytes.start == 0 { start } else { find_boundary(bytes.start) }, find_boundary(bytes.end))
    }

    /// Returns the parts of the contigs that are in `slice`.
    pub(crate) fn slice_contigs(&self, slice: VirtualRange) -> Vec<SourceContig> {
        let slice_contig = |contig: &SourceContig| {
            let (start, end) = (contig.range.start.max(slice.start), contig.range.end.min(slice.end));
            let (name, number) = (contig.name.clone(), contig.number);
            (start < end).then(|| SourceContig { name, number, range: VirtualRange::new(start, end) })
        };
        self.contigs.iter().filter_map(slice_contig).collect()
    }

    /// Returns a decoder that keeps every allele of `contig`, without a reference.
    pub fn create_decoder<'a>(&'a self, contig: &'a SourceContig) -> RecordDecoder<'a> {
        let decoder =
            RecordDecoder::new(&self.header.layout, self.header.sample_names.len() as u32, &contig.name, contig.number);
        RecordDecoder { sample_digest: Some(&self.sample_digest), ..decoder }
    }

    pub(crate) fn compute_identity(&self, reference_digest: Option<Digest>) -> Result<SourceIdentity> {
        let sampled_parts = list_sampled_ranges(self.get_size()).into_iter().map(|range| self.read_bytes(range));
        Ok(SourceIdentity {
            size: self.get_size(),
            index_digest: self.index_digest,
            sampled_digest: compute_sampled_digest(sampled_parts.collect::<Result<Vec<_>>>()?),
            sample_list_digest: self.header.compute_sample_digest(),
            sample_count: self.header.sample_names.len() as u32,
            reference_digest,
        })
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
