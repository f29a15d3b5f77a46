//! Input that must give an error, or the right answer, and never an empty result.

use std::io::Write;

use fedvar_evaluate::{BlockOptions, Detail, FileColumns, FileProfile, Strata};
use fedvar_formats::bgzf::{Blocks, compress_all, decompress_all};
use fedvar_formats::{
    BgzfWriter, FileRecords, FormatError, Header, Index, IndexFormat, IndexWriter, RecordDecoder, Records, Result,
    SortedLines, VirtualOffset, VirtualRange,
};
use fedvar_genome::interval::Interval;
use fedvar_protocol::dataset::SampleNumbering;

use crate::fixture::{IndexedFile, decode_in_pieces};

const HEADER: &str = "##fileformat=VCFv4.3\n##contig=<ID=1>\n##FORMAT=<ID=GT,Number=1,Type=String,Description=\"\">\n\
    ##FORMAT=<ID=X,Number=.,Type=Integer,Description=\"\">\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\ta\tb\n";

/// Writes `header` and each of `records` in blocks of its own, and indexes the records with their spans.
fn write_file(header: &[u8], records: &[(&[u8], Interval)], block_size: usize) -> IndexedFile {
    let mut writer = BgzfWriter::new(Vec::new(), 1).with_block_size(block_size);
    let mut index = IndexWriter::new(IndexFormat::Csi { min_shift: 14, depth: 5 });
    writer.write_all(header).unwrap();
    for (record, span) in records {
        writer.flush_block().unwrap();
        let start = writer.get_virtual_offset();
        writer.write_all(record).unwrap();
        index.add_record(0, *span, VirtualRange::new(start, writer.get_virtual_offset()));
    }
    IndexedFile::new(
        writer.finish().unwrap(),
        if header.starts_with(b"BCF") { index.finish_bcf(1) } else { index.finish_vcf(&["1"]) },
    )
}

pub fn write_lines(lines: &str) -> IndexedFile {
    write_file(HEADER.as_bytes(), &[(lines.replace(' ', "\t").as_bytes(), Interval::new(1, 1))], 16)
}

pub fn decode_file(file: &IndexedFile) -> Result<Records> {
    let range = file.index.list_contigs()[0].range;
    file.create_decoder("1").decode_range(range, file.read_bytes(range)?)
}

fn count_alleles(records: &Records) -> u64 {
    let strata = Strata::from_file(FileProfile::COHORT, 2);
    let file = &FileColumns::new(SampleNumbering::Consecutive { first_number: 0 }, 2, FileProfile::COHORT, &strata);
    let options = BlockOptions { has_totals: true, ..BlockOptions::undivided(Detail::Counts) };
    let blocks = SortedLines::new([FileRecords { records, file }], Default::default()).build_blocks(
        &strata,
        Interval::WHOLE_CONTIG,
        options,
    );
    blocks[0].totals.as_ref().unwrap()[0].allele_count
}

#[test]
fn malformed_records_are_errors() {
    for (lines, expected) in [
        ("1 5 . A C . . . GT 0/1\n", "1 sample columns, and the header has 2"),
        ("1 5 . A C . . . GT 0/1 0/0 1/1\n", "3 sample columns"),
        ("1 5 . A C . . . GT 0 1 0/0\n", "3 sample columns"),
        ("1 5 . A C . . .\n", "0 sample columns"),
        ("1 5 . A C . . . GT 0/1 0/2\n", "allele index exceeds"),
        ("1 5 . A C . . . GT 0/1 0/x\n", "GT value is malformed"),
        ("1 5 . A <DEL> . . END=x GT 0/1 0/0\n", "INFO/END is not a number"),
        ("1 5 . A C\n", "fewer than 8 columns"),
        ("1 x . A C . . . GT 0/1 0/0\n", "POS is not an integer"),
        ("11 5 . A C . . . GT 0/1 0/0\n", "contig that the index names"),
        ("1 5 . A C . . . GT 0/1 0/0\n1 4 . A C . . . GT 0/1 0/0\n", "must be sorted"),
    ] {
        let error = decode_file(&write_lines(lines)).err().expect(lines).to_string();
        assert!(error.contains(expected), "{lines}: {error}");
    }
}

#[test]
fn only_symbolic_alternates_that_differ_in_their_end_are_limited() {
    let decode_line = |alternates: &[&str]| {
        let lengths: Vec<_> = (1..=alternates.len()).map(|length| length.to_string()).collect();
        let line = format!("1 5 . A {} . . SVLEN={} GT 0/1 0/2\n", alternates.join(","), lengths.join(","));
        decode_file(&write_lines(&line)).map(|records| count_alleles(&records))
    };
    assert_eq!((decode_line(&["C"; 5000]), decode_line(&["<DEL>"; 1001])), (Ok(2), Ok(2)));
    let message = decode_line(&["<DEL>"; 1002]).unwrap_err().to_string();
    assert!(message.contains("1001 of its ALTs repeat another, above the limit of 1000"), "{message}");
}

#[test]
fn truncation_and_bit_flips_never_change_the_answer() {
    let file = write_lines(&"1 5 . A C . . . GT 0/1 0/0\n1 5 . A G . . . GT 0/1 1/1\n".repeat(2));
    let (decoder, range) = (file.create_decoder("1"), file.index.list_contigs()[0].range);
    let bytes = file.read_bytes(range).unwrap();
    let needed_size = Blocks::new(&bytes, 0).flatten().filter(|block| block.data_size > 0).last().unwrap().end_offset();
    for size in 0..needed_size as usize {
        assert!(matches!(decoder.decode_range(range, bytes.slice(..size)), Err(FormatError::Truncated { .. })));
        assert!(matches!(
            decode_in_pieces(&decoder, range, &bytes.slice(..size), 50),
            Err(FormatError::Truncated { .. })
        ));
    }
    for bit in 0..8 * bytes.len() {
        let mut damaged = bytes.to_vec();
        damaged[bit / 8] ^= 1 << (bit % 8);
        if let Ok(records) = decoder.decode_range(range, damaged.into()) {
            assert_eq!((records.statistics.record_count, count_alleles(&records)), (4, 4));
        }
    }
}

#[test]
fn damaged_block_size_is_corruption_even_in_a_skipped_record() {
    let values = vec!["1"; 300].join(",");
    let lines: String = (1..=4).map(|position| format!("1 {position} . A C . . . GT:X 0/1:{values} 0/0:1\n")).collect();
    let text = HEADER.to_owned() + &lines.replace(' ', "\t");
    let file = IndexedFile::from_script(text.as_bytes(), "bcftools view -Ob -o data input; bcftools index data");
    let data = decompress_all(&file.unwrap().data, usize::MAX).unwrap();
    let (header, records) = data.split_at(9 + u32::from_le_bytes(*data[5..].first_chunk().unwrap()) as usize);
    let file = write_file(header, &[(records, Interval::new(1, 4))], 127);
    let range = file.index.list_contigs()[0].range;
    let (decoder, bytes) =
        (RecordDecoder { intervals: &[], ..file.create_decoder("1") }, file.read_bytes(range).unwrap());
    for block in Blocks::new(&bytes, 0).flatten().filter(|block| block.data_size > 0) {
        for bit in 0..8 {
            let mut damaged = bytes.to_vec();
            damaged[block.end_offset() as usize - 4] ^= 1 << bit;
            let error = decoder.decode_range(range, damaged.into()).err();
            assert!(
                error.as_ref().is_some_and(FormatError::is_corruption),
                "block {}, bit {bit}: {error:?}",
                block.offset
            );
        }
    }
}

#[test]
fn sample_names_can_be_windows_1252() {
    let header = [HEADER.trim_end().as_bytes(), b"\tM\xfcller\tM\xf6ller\tM\xc3\xa4ller\r\n"].concat();
    let names = write_file(&header, &[], 100).header.sample_names;
    assert!(names.iter().eq(["a", "b", "Müller", "Möller", "Mäller"]));
}

#[test]
fn offset_beyond_its_block_is_an_error() {
    let file = write_lines("1 5 . A C . . . GT 0/1 0/0\n");
    let range = file.index.list_contigs()[0].range;
    let shifted = VirtualRange::new(VirtualOffset::new(range.start.block_offset(), 17), range.end);
    let outcome = file.create_decoder("1").decode_range(shifted, file.read_bytes(range).unwrap());
    assert!(matches!(outcome, Err(FormatError::IndexMismatch { .. })));
}

#[test]
fn range_that_ends_inside_a_line_is_an_error() {
    let file = write_lines("1 5 . A C . . . GT 0/0 0/1\n");
    let (decoder, range) = (file.create_decoder("1"), file.index.list_contigs()[0].range);
    let (cut_range, bytes) =
        (VirtualRange::new(range.start, VirtualOffset(range.end.0 - 3)), file.read_bytes(range).unwrap());
    for outcome in [decoder.decode_range(cut_range, bytes.clone()), decode_in_pieces(&decoder, cut_range, &bytes, 9)] {
        assert!(matches!(outcome, Err(FormatError::IndexMismatch { .. })));
    }
}

#[test]
fn invalid_headers_are_errors() {
    let parse_error = |bytes: &[u8]| Header::parse(bytes).err().unwrap().to_string();
    assert!(parse_error(b"\x1f\x8b\x08\0\0\0\0\0\0\x03\x03\0\0\0\0\0\0\0\0\0").contains("plain gzip"));
    assert!(parse_error(HEADER.as_bytes()).contains("must be compressed with bgzip"));
    assert!(parse_error(&compress_all(HEADER.replace("\tb", "\ta").as_bytes(), 1)).contains("sample 2 repeats"));
    assert!(parse_error(&compress_all(b"##fileformat=VCFv4.2\n1\t5\n", 1)).contains("precedes the #CHROM line"));
    assert!(parse_error(&compress_all(b"BCF\x02\x02\xff\xff\xff\xff", 1)).contains("exceeds the limit"));
    assert!(Header::parse(&compress_all(HEADER.as_bytes(), 1)[..40]).unwrap().is_none());
}

#[test]
fn index_counts_are_bounded_by_the_input() {
    let words: [u32; 5] = [14, 5, 0, 1, u32::MAX];
    let data = [b"CSI\x01".to_vec(), words.iter().flat_map(|word| word.to_le_bytes()).collect()].concat();
    assert!(Index::parse(&compress_all(&data, 1)).unwrap_err().to_string().contains("n_bin"));
}

/// Some CSI writers set `loffset` to the first record assigned to a bin, which is not a lower bound.
#[test]
fn loffset_narrows_a_query_only_if_it_counts_overlapping_records() {
    let spans = [(1_000, 20_000), (30_000, 200_000), (170_000, 170_000)].map(|(start, end)| Interval::new(start, end));
    let mut index = IndexWriter::new(IndexFormat::Csi { min_shift: 14, depth: 5 });
    let get_range = |index: u64| VirtualRange::new(VirtualOffset(index << 36), VirtualOffset((index + 1) << 36));
    (1..)
        .zip([Interval::new(1, 140_000)].iter().chain(&spans))
        .for_each(|(number, span)| index.add_record(0, *span, get_range(number)));
    let mut data = decompress_all(&index.finish_bcf(1), usize::MAX).unwrap();
    let query = |data: &[u8]| Index::parse(&compress_all(data, 1)).unwrap().query_ranges(0, &spans[2..]);
    assert_eq!(query(&data), [VirtualRange::new(get_range(3).start, get_range(4).end)]);
    let mut offset = 24;
    while offset + 16 < data.len() {
        data.copy_within(offset + 16..offset + 24, offset + 4);
        offset += 16 + 16 * usize::from(data[offset + 12]);
    }
    assert_eq!(query(&data), [get_range(1), VirtualRange::new(get_range(3).start, get_range(4).end)]);
}

#[test]
fn bcf_values_that_resemble_a_record_do_not_split_a_record() {
    // The 32-bit values form the prefix of a record on contig 0 with 2 samples, and its ID.
    let prefix = "30,0,0,70000,1,0,131072,2,7";
    let line =
        |position| format!("1\t{position}\t.\tA\tC\t.\t.\t.\tGT:X\t0/1:{prefix},{prefix}\t0/0:{prefix},{prefix}\n");
    let text = HEADER.to_owned() + &(1..=20).map(line).collect::<String>();
    let script = "bcftools view -Ob -o data input; bcftools index data";
    let data = decompress_all(&IndexedFile::from_script(text.as_bytes(), script).unwrap().data, usize::MAX).unwrap();
    let (header, records) = data.split_at(data.iter().skip(9).position(|&byte| byte == 0).unwrap() + 10);
    for block_size in [50, 120, 333] {
        let file = write_file(header, &[(records, Interval::new(1, 1))], block_size);
        let range = file.index.list_contigs()[0].range;
        let records = decode_in_pieces(&file.create_decoder("1"), range, &file.read_bytes(range).unwrap(), 90).unwrap();
        assert_eq!((records.statistics.record_count, count_alleles(&records)), (20, 20));
    }
}
