//! Any bytes as the decoded content of a VCF or BCF file.
//!
//! Decoding in one call, decoding in pieces and answering from a summary must all agree.

#![no_main]

use std::io::Write;
use std::sync::Arc;

use bytes::Bytes;
use fedvar_evaluate::{FileColumns, FileProfile, Operation, RegionAnswer, SampleNumbering, Strata, TaskAnswer};
use fedvar_formats::{
    BgzfWriter, FileRecords, Header, PieceSplitter, RangeAssembler, RecordDecoder, Records, Result, SortedLines,
    VirtualOffset, VirtualRange,
};
use fedvar_fuzz::evaluation::{Query, write_summary};
use fedvar_fuzz::{WHOLE_CONTIG, create_sequence, list_operations};
use fedvar_genome::interval::Interval;

fn decode_in_pieces(decoder: &RecordDecoder<'_>, range: VirtualRange, bytes: &Bytes) -> Result<Records> {
    let (mut splitter, mut assembler) = (PieceSplitter::new(range), RangeAssembler::default());
    for read in bytes.chunks(211) {
        for piece in splitter.push_bytes(bytes.slice_ref(read))? {
            assembler.push_piece(decoder, decoder.decode_piece(piece))?;
        }
    }
    assembler.finish()
}

/// Returns the part of `answer` that every path must agree on.
fn describe_answer(operation: &Operation, answer: TaskAnswer) -> Option<TaskAnswer> {
    let TaskAnswer::Region(region) = answer else { return Some(answer) };
    let RegionAnswer { evidence, groups, mut rows, .. } = *region;
    // The counts of a row that starts before its block depend on the block.
    if operation.get_selection() != Some(WHOLE_CONTIG) {
        rows = Default::default();
    }
    let mut answer = RegionAnswer { groups, rows, ..RegionAnswer::default() };
    answer.evidence.counts = evidence.counts;
    Some(TaskAnswer::Region(answer.into())).filter(|answer| !answer.decides(operation))
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut writer = BgzfWriter::new(Vec::new(), 0).with_block_size(20 + input.len() % 300);
    writer.write_all(input).unwrap();
    let file = Bytes::from(writer.finish().unwrap());
    let Ok(Some(header)) = Header::parse(&file) else { return };
    let first_line = input.split(|&byte| byte == b'\n').find(|line| !line.starts_with(b"#")).unwrap_or_default();
    let contig_name = String::from_utf8_lossy(first_line.split(|&byte| byte == b'\t').next().unwrap_or_default());
    let (sequence, sample_count) = (create_sequence(), header.sample_names.len() as u32);
    let decoder = RecordDecoder::new(&header.layout, sample_count, &contig_name, 0);
    let [keeps_spans, measures_spans] = [1, 2].map(|bit| input.len() & bit != 0);
    let decoder = RecordDecoder { sequence: Some(&sequence), keeps_spans, measures_spans, ..decoder };
    let range = VirtualRange::new(header.end, VirtualOffset::new(file.len() as u64, 0));
    let bytes = file.slice(header.end.block_offset() as usize..);
    let Ok(records) = decode_in_pieces(&decoder, range, &bytes) else {
        return assert!(decoder.decode_range(range, bytes).is_err());
    };
    let whole_records = decoder.decode_range(range, bytes).unwrap();
    assert_eq!(whole_records.statistics, records.statistics);
    let mut profile = FileProfile::COHORT;
    profile.content.has_reference_blocks = decoder.keeps_spans;
    let (strata, numbering) =
        (Arc::new(Strata::from_file(profile, sample_count)), SampleNumbering::Consecutive { first_number: 0 });
    let file = &FileColumns::new(numbering, sample_count, profile, &strata);
    let [lines, whole_lines] =
        [&records, &whole_records].map(|records| SortedLines::new([FileRecords { records, file }], Default::default()));
    let mut query = Query::new("1", strata, false);
    let summary = [write_summary(&query.contig, &query.strata, &lines, &[9], [20, 20])];
    for pass_only in [false, true] {
        query.options.pass_only = pass_only;
        let answer_from_lines = |operation: &Operation| {
            query.answer_from_lines(&whole_lines, Interval::WHOLE_CONTIG, (usize::MAX, false), operation)
        };
        for operation in &list_operations(Some(answer_from_lines(&Operation::Rows(WHOLE_CONTIG)))) {
            let expected = describe_answer(operation, answer_from_lines(operation));
            for columns in [None, Some(std::slice::from_ref(file))] {
                let (answer, _) = query.answer_from_summaries(&summary, columns, operation).unwrap();
                assert_eq!(describe_answer(operation, answer), expected, "{operation:?}");
            }
        }
    }
});
