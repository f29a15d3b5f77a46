//! Indexed files in memory, written by htslib or by this crate, and the reads that a worker makes of them.

use std::io::Write;
use std::path::Path;
use std::process::Command;

use bytes::Bytes;
use fedvar_formats::bgzf::{decompress_all, has_no_data_after};
use fedvar_formats::{
    BgzfWriter, Header, Index, IndexContig, IndexFormat, IndexWriter, PieceSplitter, RangeAssembler, RecordDecoder,
    Records, Result, VirtualRange, coalesce_ranges,
};
use fedvar_genome::interval::Interval;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

/// Runs `script` in `directory`, and returns its output if it succeeds.
pub fn run_script(directory: &Path, script: &str) -> Option<Vec<u8>> {
    let output = Command::new("sh").args(["-ec", script]).current_dir(directory).output().unwrap();
    assert_ne!(output.status.code(), Some(127), "bcftools, bgzip and tabix must be installed");
    output.status.success().then_some(output.stdout)
}

pub struct IndexedFile {
    pub data: Bytes,
    pub index_bytes: Vec<u8>,
    pub index: Index,
    pub header: Header,
    pub contigs: Vec<(String, IndexContig)>,
}

impl IndexedFile {
    pub fn new(data: Vec<u8>, index_bytes: Vec<u8>) -> Self {
        let (index, header) = (Index::parse(&index_bytes).unwrap(), Header::parse(&data).unwrap().unwrap());
        let ranges: Vec<VirtualRange> = index.list_contigs().iter().map(|contig| contig.range).collect();
        if let Some((start, end)) =
            ranges.iter().map(|range| range.start).min().zip(ranges.iter().map(|range| range.end).max())
        {
            assert_eq!(header.precedes(&data, start), Ok(true));
            assert_eq!(has_no_data_after(&data[end.block_offset() as usize..], end), Ok(true));
        }
        Self { data: data.into(), contigs: index.name_contigs(&header).unwrap(), index_bytes, index, header }
    }

    /// Runs `script`, which turns `input` into `data` and one index of it.
    pub fn from_script(input: &[u8], script: &str) -> Option<Self> {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("input"), input).unwrap();
        let index_bytes = run_script(directory.path(), &format!("{script}; cat data.*"))?;
        Some(Self::new(std::fs::read(directory.path().join("data")).unwrap(), index_bytes))
    }

    /// Writes `text` as VCF or BCF in blocks of a random size, with a random index of ours or of htslib.
    pub fn from_random_encoding(random: &mut ChaCha8Rng, text: &str) -> Self {
        let is_bcf = random.random_bool(0.4);
        let data = if is_bcf {
            let file =
                Self::from_script(text.as_bytes(), "bcftools view -Ob -o data input; bcftools index data").unwrap();
            decompress_all(&file.data, usize::MAX).unwrap()
        } else {
            let text = text.replace('\n', ["\n", "\n", "\r\n"].choose(random).unwrap());
            text[..if random.random_bool(0.2) { text.trim_end().len() } else { text.len() }].into()
        };
        let (header_size, records) = if is_bcf { frame_bcf(&data) } else { frame_vcf(&data) };
        let (min_shift, is_tbi) = (random.random_range(4..=14), !is_bcf && random.random());
        let depth = (20 - min_shift) / 3 + random.random_range(0..3);
        let mut index = IndexWriter::new(if is_tbi { IndexFormat::Tbi } else { IndexFormat::Csi { min_shift, depth } });
        let block_size = *[37, 300, 5_000, 65_280].choose(random).unwrap();
        let mut writer = BgzfWriter::new(Vec::new(), random.random_range(0..2)).with_block_size(block_size);
        let (header, mut remainder) = data.split_at(header_size);
        writer.write_all(header).unwrap();
        for (contig_number, span, size) in records {
            match random.random_range(0..40) {
                0 => writer.write_empty_block().unwrap(),
                1 => writer.flush_block().unwrap(),
                _ => {}
            }
            let start = writer.get_virtual_offset();
            writer.write_all(remainder.split_off(..size).unwrap()).unwrap();
            index.add_record(contig_number, span, VirtualRange::new(start, writer.get_virtual_offset()));
        }
        let data = writer.finish().unwrap();
        if random.random() {
            let options = if is_tbi { "-t".to_owned() } else { format!("-m {}", min_shift.max(6)) };
            return Self::from_script(&data, &format!("mv input data; bcftools index {options} data")).unwrap();
        }
        Self::new(data, if is_bcf { index.finish_bcf(3) } else { index.finish_vcf(&crate::random_vcf::CONTIG_NAMES) })
    }

    /// Returns a decoder that keeps every allele.
    pub fn create_decoder<'a>(&'a self, contig_name: &'a str) -> RecordDecoder<'a> {
        let contig_number = self.contigs.iter().find(|contig| contig.0 == contig_name).unwrap().1.number;
        RecordDecoder::new(&self.header.layout, self.header.sample_names.len() as u32, contig_name, contig_number)
    }

    pub fn read_bytes(&self, range: VirtualRange) -> Result<Bytes> {
        let bytes = self.index.get_byte_range(range, self.data.len() as u64)?;
        Ok(self.data.slice(bytes.start as usize..bytes.end as usize))
    }

    /// Decodes the records that overlap `interval`, with random merging and splitting of the ranges.
    pub fn read_records(
        &self,
        random: &mut ChaCha8Rng,
        decoder: &RecordDecoder<'_>,
        interval: Interval,
    ) -> Result<Vec<Records>> {
        let [gap_size, part_size] = [(); 2].map(|()| *[0, 1_000, 1 << 30].choose(random).unwrap());
        let ranges = coalesce_ranges(self.index.query_ranges(decoder.contig_number, &[interval]), gap_size);
        let decode_part = |range| match *[0, 0, 97, 3_000, 100_000].choose(random).unwrap() {
            0 => decoder.decode_range(range, self.read_bytes(range)?),
            read_size => decode_in_pieces(decoder, range, &self.read_bytes(range)?, read_size),
        };
        ranges.into_iter().flat_map(|range| self.index.split_range(range, part_size)).map(decode_part).collect()
    }
}

pub fn decode_in_pieces(
    decoder: &RecordDecoder<'_>,
    range: VirtualRange,
    bytes: &Bytes,
    read_size: usize,
) -> Result<Records> {
    let (mut splitter, mut assembler) = (PieceSplitter::new(range), RangeAssembler::default());
    for read in bytes.chunks(read_size) {
        for piece in splitter.push_bytes(bytes.slice_ref(read))? {
            assembler.push_piece(decoder, decoder.decode_piece(piece))?;
        }
    }
    assembler.finish()
}

/// The size of the header, and each record's contig number, indexed span and size.
type Framing = (usize, Vec<(u32, Interval, usize)>);

fn frame_vcf(data: &[u8]) -> Framing {
    let (header, lines): (Vec<&str>, Vec<&str>) =
        str::from_utf8(data).unwrap().split_inclusive('\n').partition(|line| line.starts_with('#'));
    let frame_line = |line: &str| {
        let columns: Vec<&str> = line.trim_end().split('\t').collect();
        let position: u64 = columns[1].parse().unwrap();
        let end = columns[7].split(';').find_map(|entry| entry.strip_prefix("END=")?.parse().ok());
        let end = end.filter(|&end| end >= position).unwrap_or(position + columns[3].len() as u64 - 1);
        (u32::from(columns[0] != crate::random_vcf::CONTIG_NAMES[0]), Interval::new(position, end), line.len())
    };
    (header.concat().len(), lines.into_iter().map(frame_line).collect())
}

fn frame_bcf(data: &[u8]) -> Framing {
    let get_word = |offset: usize| u32::from_le_bytes(*data[offset..].first_chunk().unwrap());
    let header_size = 9 + get_word(5) as usize;
    let (mut offset, mut records) = (header_size, Vec::new());
    while offset < data.len() {
        let [shared_size, samples_size, contig_number, start, length] =
            [0, 4, 8, 12, 16].map(|field| get_word(offset + field));
        let size = (8 + shared_size + samples_size) as usize;
        records.push((contig_number, Interval::new(u64::from(start) + 1, u64::from(start + length)), size));
        offset += size;
    }
    (header_size, records)
}
