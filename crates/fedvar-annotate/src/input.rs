//! Reads a file as its header and chunks of whole records.

use std::fs::{File, Metadata};
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::num::NonZero;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use fedvar_formats::bgzf::{Block, EOF_MARKER, MAX_BLOCK_SIZE};
use flate2::bufread::MultiGzDecoder;
use indicatif::ProgressBar;
use rayon::prelude::*;

use crate::bcf;
use crate::header::Header;

/// A chunk ends with the first record that reaches this size.
const CHUNK_SIZE: usize = 512 << 10;
const BUFFER_SIZE: usize = 256 << 10;
const MAX_INFLATING_THREAD_COUNT: usize = 8;
/// The chunks that are processed at one time.
const MAX_GROUP_LENGTH: usize = 32;
const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];

/// A file that can be read repeatedly.
pub struct InputFile {
    file: File,
    metadata: Metadata,
}

impl InputFile {
    /// Copies a pipe, or standard input for the path `-`, to a file without a name in `temporary_directory`.
    pub fn open(path: &Path, temporary_directory: &Path) -> io::Result<Self> {
        let copy_stream = |stream: &mut dyn Read| {
            let mut copy = tempfile::tempfile_in(temporary_directory)?;
            io::copy(stream, &mut copy).map(|_| copy)
        };
        let mut file = if path == Path::new("-") { copy_stream(&mut io::stdin())? } else { File::open(path)? };
        if !file.metadata()?.is_file() {
            file = copy_stream(&mut file)?;
        }
        Ok(Self { metadata: file.metadata()?, file })
    }

    /// Starts at the first byte. `progress` counts the bytes of the file.
    pub fn read_header(&self, progress: &ProgressBar) -> Result<(Header, ChunkReader)> {
        let (mut file, size) = (self.file.try_clone()?, self.metadata.len());
        let mut prefix = vec![0; size.min(MAX_BLOCK_SIZE as u64) as usize];
        file.read_exact_at(&mut prefix, 0)?;
        file.rewind()?;
        progress.set_length(size);
        progress.set_position(0);
        let file = BufReader::with_capacity(BUFFER_SIZE, progress.wrap_read(file));
        let mut stream: Box<dyn BufRead + Send> = if Block::parse(&prefix, 0).is_ok_and(|block| block.is_some()) {
            // Otherwise a file that is cut between two blocks would seem whole.
            let mut suffix = [0; EOF_MARKER.len()];
            self.file.read_exact_at(&mut suffix, size.saturating_sub(EOF_MARKER.len() as u64))?;
            ensure!(suffix == EOF_MARKER, "the file is truncated: it lacks the end marker of BGZF");
            let thread_count = NonZero::new(rayon::current_num_threads().min(MAX_INFLATING_THREAD_COUNT));
            Box::new(noodles_bgzf::io::MultithreadedReader::with_worker_count(
                thread_count.expect("a pool has a thread"),
                file,
            ))
        } else if prefix.starts_with(GZIP_MAGIC) {
            Box::new(BufReader::with_capacity(BUFFER_SIZE, MultiGzDecoder::new(file)))
        } else {
            Box::new(file)
        };
        let header = Header::read(&mut stream)?;
        let next_number = if header.is_bcf { 1 } else { header.count_lines() + 1 };
        let reader = ChunkReader { stream, is_bcf: header.is_bcf, next_index: 0, next_number };
        Ok((header, reader))
    }

    pub fn check_unchanged(&self) -> Result<()> {
        let metadata = self.file.metadata()?;
        let is_unchanged = metadata.len() == self.metadata.len() && metadata.modified()? == self.metadata.modified()?;
        ensure!(is_unchanged, "the file changed while it was annotated");
        Ok(())
    }
}

/// Consecutive records. Each read of a file gives the same chunks.
pub struct Chunk {
    pub index: usize,
    is_bcf: bool,
    /// That of the first line of a VCF file's chunk, or of the first record of a BCF file's.
    first_number: u64,
    content: Vec<u8>,
}

impl Chunk {
    /// Visits each BCF record, or each line with its terminator. An error names the record.
    pub fn visit_records(&self, mut visit: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let (mut content, unit_name) = (&self.content[..], if self.is_bcf { "record" } else { "line" });
        for number in self.first_number.. {
            let size = match content.first_chunk() {
                _ if content.is_empty() => break,
                Some(size_fields) if self.is_bcf => bcf::measure_record(size_fields),
                _ => memchr::memchr(b'\n', content).map_or(content.len(), |index| index + 1),
            };
            let record = content.split_off(..size).expect("a chunk has whole records");
            visit(record).with_context(|| format!("{unit_name} {number}"))?;
        }
        Ok(())
    }
}

pub struct ChunkReader {
    stream: Box<dyn BufRead + Send>,
    is_bcf: bool,
    next_index: usize,
    next_number: u64,
}

/// Appends exactly `size` bytes, and allocates only for those that exist.
pub fn append_bytes(stream: impl Read, size: usize, content: &mut Vec<u8>) -> Result<()> {
    ensure!(stream.take(size as u64).read_to_end(content)? == size, "the file is truncated");
    Ok(())
}

impl ChunkReader {
    fn read_chunk(&mut self) -> Result<Option<Chunk>> {
        let (mut content, first_number) = (Vec::with_capacity(CHUNK_SIZE + CHUNK_SIZE / 8), self.next_number);
        if self.is_bcf {
            while content.len() < CHUNK_SIZE && !self.stream.fill_buf()?.is_empty() {
                append_bytes(&mut self.stream, bcf::SIZE_FIELDS_SIZE, &mut content)?;
                let size = bcf::measure_record(content.last_chunk().expect("the size fields were read"));
                append_bytes(&mut self.stream, size - bcf::SIZE_FIELDS_SIZE, &mut content)?;
                self.next_number += 1;
            }
        } else {
            self.stream.by_ref().take(CHUNK_SIZE as u64).read_to_end(&mut content)?;
            self.stream.read_until(b'\n', &mut content)?;
            self.next_number += memchr::memchr_iter(b'\n', &content).count() as u64;
        }
        let index = self.next_index;
        self.next_index += 1;
        Ok((!content.is_empty()).then_some(Chunk { index, is_bcf: self.is_bcf, first_number, content }))
    }

    fn read_group(&mut self) -> Result<Vec<Chunk>> {
        let group_length = (2 * rayon::current_num_threads()).min(MAX_GROUP_LENGTH);
        std::iter::from_fn(|| self.read_chunk().transpose()).take(group_length).collect()
    }

    /// Runs `map` on all cores, while this thread reads the next chunks and passes the earlier values to `consume`.
    pub fn map_chunks<T: Send>(
        mut self,
        map: impl Fn(&Chunk) -> Result<T> + Sync,
        mut consume: impl FnMut(T) -> Result<()>,
    ) -> Result<()> {
        let (mut chunks, mut values) = (self.read_group()?, Vec::<Result<T>>::new());
        while !chunks.is_empty() || !values.is_empty() {
            let earlier_values = std::mem::take(&mut values);
            chunks = rayon::in_place_scope(|scope| {
                scope.spawn(|_| values = chunks.par_iter().map(&map).collect());
                earlier_values.into_iter().try_for_each(|value| consume(value?))?;
                self.read_group()
            })?;
        }
        Ok(())
    }
}
