//! An external merge sort of a file's variants.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use compact_str::CompactString;
use itertools::Itertools;

/// The memory of one run.
const RUN_SIZE: usize = 32 << 20;
const BUFFER_SIZE: usize = 32 << 10;

/// The derived order is that in which variants are sent.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SentVariant {
    pub contig_index: u32,
    pub position: u64,
    /// Among the sent variants, in the order of the file.
    pub index: u64,
    /// See [`crate::alleles::Columns::format_alleles`].
    pub alleles: CompactString,
}

impl SentVariant {
    fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.contig_index.to_le_bytes());
        output.extend(self.position.to_le_bytes());
        output.extend(self.index.to_le_bytes());
        output.extend(self.alleles.as_bytes());
        output.push(b'\n');
    }

    fn decode(input: &mut impl BufRead, line: &mut String) -> io::Result<Option<Self>> {
        if input.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let contig_index = u32::from_le_bytes(read_array(input)?);
        let (position, index) = (u64::from_le_bytes(read_array(input)?), u64::from_le_bytes(read_array(input)?));
        line.clear();
        input.read_line(line)?;
        Ok(Some(Self { contig_index, position, index, alleles: line.trim_end().into() }))
    }
}

fn read_array<const N: usize>(input: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    input.read_exact(&mut bytes).map(|()| bytes)
}

pub struct VariantSorter {
    file: File,
    /// The bytes of each sorted run in `file`.
    runs: Vec<Range<u64>>,
    variants: Vec<SentVariant>,
    memory_size: usize,
    run_size: usize,
}

impl VariantSorter {
    /// `file` is empty.
    pub fn new(file: File) -> Self {
        Self { file, runs: Vec::new(), variants: Vec::new(), memory_size: 0, run_size: RUN_SIZE }
    }

    pub fn push_variant(&mut self, variant: SentVariant) -> io::Result<()> {
        self.memory_size += size_of::<SentVariant>() + variant.alleles.len();
        self.variants.push(variant);
        if self.memory_size >= self.run_size { self.write_run() } else { Ok(()) }
    }

    /// Call it after the last variant.
    pub fn write_run(&mut self) -> io::Result<()> {
        let (mut content, start) = (Vec::new(), self.runs.last().map_or(0, |run| run.end));
        self.variants.sort_unstable();
        self.variants.drain(..).for_each(|variant| variant.encode(&mut content));
        self.runs.push(start..start + content.len() as u64);
        self.memory_size = 0;
        self.file.write_all(&content)
    }

    pub fn iter_sorted(&self) -> impl Iterator<Item = io::Result<SentVariant>> {
        assert!(self.variants.is_empty(), "the last run is not written");
        let runs = self.runs.iter().map(|range| {
            let reader = RangeReader { file: &self.file, range: range.clone() };
            let (mut reader, mut line) = (BufReader::with_capacity(BUFFER_SIZE, reader), String::new());
            std::iter::from_fn(move || SentVariant::decode(&mut reader, &mut line).transpose())
        });
        // An error is first.
        runs.kmerge_by(|left, right| left.as_ref().ok() < right.as_ref().ok())
    }
}

struct RangeReader<'a> {
    file: &'a File,
    range: Range<u64>,
}

impl Read for RangeReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let size = (buffer.len() as u64).min(self.range.end - self.range.start);
        self.file.read_exact_at(&mut buffer[..size as usize], self.range.start)?;
        self.range.start += size;
        Ok(size as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn variants_of_many_runs_are_merged_in_order() {
        let mut sorter = VariantSorter { run_size: 4000, ..VariantSorter::new(tempfile::tempfile().unwrap()) };
        let create_variant = |index: u64| SentVariant {
            contig_index: index as u32 % 3,
            position: index * 7919 % 101,
            index,
            alleles: format!("A-{}", "C".repeat(index as usize % 40 + 1)).into(),
        };
        let variants = Vec::from_iter((0..5000).map(create_variant));
        variants.iter().for_each(|variant| sorter.push_variant(variant.clone()).unwrap());
        sorter.write_run().unwrap();
        assert!(sorter.runs.len() > 50);
        assert!(sorter.iter_sorted().map(Result::unwrap).eq(variants.into_iter().sorted()));
    }
}
