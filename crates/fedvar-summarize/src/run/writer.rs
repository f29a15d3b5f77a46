//! Sorts the calls of a batch of files in a buffer of fixed size, and appends them to a run.

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::path::Path;

use fedvar_coverage::survey::DatasetSurvey;
use fedvar_evaluate::{CalledSpan, Line, SitesOnlyEvidence, sort_by_integer};
use fedvar_formats::FileRecords;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{write_byte_string, write_varint};
use serde::Serialize;
use tempfile::NamedTempFile;

use super::line::{LineEncoder, encode_span};
use super::{CHUNK_SIZE, Chunk, EXTENSION, Run, RunContent, RunFooter};
use crate::checksum::encode_with_checksum;

const BUFFER_SIZE: usize = 24 << 20;

#[derive(Clone, Copy)]
struct LineEntry {
    /// From [`compute_order`]. The low byte separates most of the variants at one position.
    order: u64,
    span_length: u32,
    /// The start of the encoded key, the start of the line, and its end, in [`ContigBuffer::content`].
    offsets: [u32; 3],
}

#[derive(Default)]
struct ContigBuffer {
    lines: Vec<LineEntry>,
    content: Vec<u8>,
    /// With the number of each one's file.
    spans: Vec<(u32, CalledSpan)>,
}

impl ContigBuffer {
    fn size(&self) -> usize {
        size_of_val(&*self.lines) + self.content.len() + size_of_val(&*self.spans)
    }
}

/// Orders by length class, then by position. Long spans have their own chunks, so that the others have short extents.
#[inline]
fn compute_order(span: Interval) -> u64 {
    u64::from(((span.end - span.start) >> 6 | 1).ilog2() / 4) << 60 | span.start << 8
}

#[inline]
fn get_position(order: u64) -> u64 {
    order << 4 >> 12
}

struct Output {
    file: BufWriter<NamedTempFile>,
    size: u64,
}

impl Output {
    fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<Range<u64>> {
        self.file.write_all(bytes)?;
        self.size += bytes.len() as u64;
        Ok(self.size - bytes.len() as u64..self.size)
    }

    fn write_value(&mut self, value: &impl Serialize) -> io::Result<Range<u64>> {
        self.write_bytes(&encode_with_checksum(value).map_err(io::Error::other)?)
    }
}

/// Cuts ordered entries into chunks.
struct ChunkWriter<'a> {
    output: &'a mut Output,
    chunks: &'a mut Vec<Chunk>,
    has_spans: bool,
    content: Vec<u8>,
    extent: Interval,
    length_class: u64,
    /// The start of the previous entry.
    position: u64,
}

impl ChunkWriter<'_> {
    #[inline]
    fn start_entry(&mut self, order: u64, span: Interval) -> io::Result<()> {
        if self.content.len() >= CHUNK_SIZE || order >> 60 != self.length_class {
            self.end_chunk()?;
        }
        if self.content.is_empty() {
            (self.extent, self.position, self.length_class) = (span, span.start, order >> 60);
        }
        self.extent.end = self.extent.end.max(span.end);
        Ok(())
    }

    fn end_chunk(&mut self) -> io::Result<()> {
        if !self.content.is_empty() {
            let (offset, size) = (self.output.write_bytes(&self.content)?.start, self.content.len() as u32);
            let checksum = crc32fast::hash(&self.content);
            self.chunks.push(Chunk { extent: self.extent, offset, size, has_spans: self.has_spans, checksum });
            self.content.clear();
        }
        Ok(())
    }

    /// A row is the distance from the previous one, a key at position 0, and its lines as one byte string.
    fn write_rows(&mut self, mut entries: Vec<LineEntry>, content: &[u8]) -> io::Result<()> {
        sort_by_integer(&mut entries, |entry| entry.order);
        let read_entry = |entry: &LineEntry| {
            let [key_start, line_start, end] = entry.offsets.map(|offset| offset as usize);
            (*entry, &content[key_start..line_start], &content[line_start..end])
        };
        let (mut entries, mut lines) = (entries.iter().map(read_entry).peekable(), Vec::new());
        while let Some((entry, key, line)) = entries.next() {
            // Keys and most lines have a few bytes, for which a loop is faster than a call of `memcmp` or `memcpy`.
            lines.clear();
            lines.extend(line.iter().copied());
            while let Some((.., line)) = entries.next_if(|next| next.0.order == entry.order && next.1.iter().eq(key)) {
                lines.extend(line.iter().copied());
            }
            let start = get_position(entry.order);
            let end = if entry.span_length == u32::MAX { u64::MAX } else { start + u64::from(entry.span_length) };
            self.start_entry(entry.order, Interval::new(start, end))?;
            write_varint(start - std::mem::replace(&mut self.position, start), &mut self.content);
            self.content.extend_from_slice(key);
            write_byte_string(&lines, &mut self.content);
        }
        self.end_chunk()
    }

    fn write_spans(&mut self, spans: Vec<(u32, CalledSpan)>) -> io::Result<()> {
        self.has_spans = true;
        let mut order: Vec<_> = spans.iter().map(|entry| (compute_order(entry.1.span), entry)).collect();
        sort_by_integer(&mut order, |&(order, _)| order);
        for (order, (file_number, called)) in order {
            self.start_entry(order, called.span)?;
            encode_span(*file_number, called, &mut self.position, &mut self.content);
        }
        self.end_chunk()
    }
}

/// A failure to write a run, as opposed to a fault of a source file.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct RunWriteError(#[from] io::Error);

pub struct RunWriter {
    output: Output,
    buffers: BTreeMap<ContigKey, ContigBuffer>,
    buffered_size: usize,
    chunks: BTreeMap<ContigKey, Vec<Chunk>>,
    encoder: LineEncoder,
    file_number_count: u32,
    /// The last file that was scanned has reference blocks.
    pub has_blocks: bool,
}

impl RunWriter {
    pub fn new(directory: &Path) -> io::Result<Self> {
        let output = Output { file: BufWriter::with_capacity(1 << 18, NamedTempFile::new_in(directory)?), size: 0 };
        let (buffers, chunks, encoder) = Default::default();
        Ok(Self { output, buffers, buffered_size: 0, chunks, encoder, file_number_count: 0, has_blocks: false })
    }

    /// The next number is that of the file's records that move from Y to X, which count like another file's.
    pub fn create_file_number(&mut self) -> u32 {
        self.file_number_count += 2;
        self.file_number_count - 2
    }

    /// Returns the location for [`Run::read_value`].
    pub fn write_value(&mut self, value: &impl Serialize) -> Result<Range<u64>, RunWriteError> {
        Ok(self.output.write_value(value)?)
    }

    /// Returns whether a line without GT shows a variant.
    pub fn add_records(
        &mut self,
        key: &ContigKey,
        file_number: u32,
        records: FileRecords<'_>,
    ) -> Result<bool, RunWriteError> {
        let buffer = self.buffers.entry(key.clone()).or_default();
        let (old_size, mut has_evidence) = (buffer.size(), false);
        records.iter_lines().for_each(|line| {
            let (key, key_start) = (line.key(), buffer.content.len());
            let interval = key.get_certain_interval();
            key.encode(0, &mut { key.span.start }, &mut buffer.content);
            let hash =
                buffer.content[key_start..].iter().fold(0, |hash: u8, &byte| hash.wrapping_mul(31).wrapping_add(byte));
            let line_start = buffer.content.len();
            self.encoder.encode_line(file_number, &line, &mut buffer.content);
            buffer.lines.push(LineEntry {
                order: compute_order(interval) | u64::from(hash),
                span_length: u32::try_from(interval.end - interval.start).unwrap_or(u32::MAX),
                offsets: [key_start, line_start, buffer.content.len()].map(|offset| offset as u32),
            });
            has_evidence |= line.sites_only_evidence() != SitesOnlyEvidence::None;
        });
        buffer.spans.extend(records.records.iter_spans().map(|&called| (file_number, called)));
        self.buffered_size += buffer.size() - old_size;
        if self.buffered_size >= BUFFER_SIZE {
            self.flush_buffers()?;
        }
        Ok(has_evidence)
    }

    fn flush_buffers(&mut self) -> io::Result<()> {
        self.buffered_size = 0;
        for (key, buffer) in std::mem::take(&mut self.buffers) {
            let mut writer = ChunkWriter {
                output: &mut self.output,
                chunks: self.chunks.entry(key).or_default(),
                has_spans: false,
                content: Vec::new(),
                extent: Interval::WHOLE_CONTIG,
                length_class: 0,
                position: 0,
            };
            writer.write_rows(buffer.lines, &buffer.content)?;
            writer.write_spans(buffer.spans)?;
        }
        Ok(())
    }

    /// `survey` is that of the files of `content`.
    pub fn finish(mut self, content: RunContent, survey: &DatasetSurvey) -> io::Result<Run> {
        self.flush_buffers()?;
        let mut footer = RunFooter { survey: self.output.write_value(survey)?, ..RunFooter::default() };
        match content {
            RunContent::Files(files) => (footer.files, footer.is_self_contained) = (files, true),
            RunContent::Slice(slice) => footer.slice = Some(slice),
            RunContent::SlicedFile(file) => footer.files = vec![*file],
        }
        for (key, chunks) in self.chunks {
            footer.chunk_lists.insert(key, self.output.write_value(&chunks)?);
        }
        let range = self.output.write_value(&footer)?;
        self.output.write_bytes(&(range.end - range.start).to_le_bytes())?;
        let file = self.output.file.into_inner()?;
        file.as_file().sync_all()?;
        let path = file.path().with_added_extension(EXTENSION);
        file.persist_noclobber(&path)?;
        fedvar_process::sync_parent_directory(&path)?;
        Ok(Run { path, footer })
    }
}
