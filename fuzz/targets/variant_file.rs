//! Any bytes as the decoded content of a VCF or BCF file.
//!
//! Decoding in one call, decoding in pieces and answering from a summary must all agree.

#![no_main]

use std::io::Write;

use bytes::Bytes;
use fedvar_protocol::dataset::SampleNumbering;
use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_evaluate::rows::RowBatch;
use fedvar_protocol::task::TaskAnswer;
use fedvar_formats::summary::{ContigSummarizer, SourceIdentity, Summary, SummaryHead, SummaryPlan, SummarySource};
use fedvar_formats::{
    BgzfWriter, Columns, Header, PieceSplitter, RangeAssembler, RecordDecoder, RecordSource, Records, Result, Segment,
    VirtualOffset, VirtualRange,
};
use fedvar_fuzz::{WHOLE_CONTIG, create_sequence, list_operations};

const NUMBERING: &SampleNumbering = &SampleNumbering::Consecutive { first_number: 3 };

fn decode_in_pieces(decoder: &RecordDecoder<'_>, range: VirtualRange, bytes: &Bytes) -> Result<Records> {
    let (mut splitter, mut assembler) = (PieceSplitter::new(range), RangeAssembler::default());
    for read in bytes.chunks(211) {
        for piece in splitter.push_bytes(bytes.slice_ref(read))? {
            assembler.push_piece(decoder, decoder.decode_piece(piece))?;
        }
    }
    assembler.finish()
}

fn summarize(records: Records, sample_count: u32) -> Bytes {
    let mut summarizer = ContigSummarizer::new("contig".into(), 0);
    let mut blocks = summarizer.push_records(records).unwrap();
    let (contig, last_blocks) = summarizer.finish();
    blocks.extend(last_blocks);
    blocks.sort_by_key(|block| block.section);
    let digest = [0; 32];
    let source = SourceIdentity {
        size: 0,
        index_digest: digest,
        sampled_digest: digest,
        sample_list_digest: digest,
        sample_count,
        reference_digest: None,
    };
    let head = SummaryHead { source, contigs: vec![contig] }.encode();
    head.into_iter().chain(blocks.into_iter().flat_map(|block| block.bytes)).collect()
}

/// Returns the part of `answer` that every path must agree on.
fn describe_answer(answer: TaskAnswer) -> Vec<u8> {
    match answer {
        TaskAnswer::Exists { has_carrier: true, .. } => Vec::new(),
        answer => fedvar_protocol::codec::encode(&answer),
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut writer = BgzfWriter::new(Vec::new(), 0).with_block_size(20 + input.len() % 300);
    writer.write_all(input).unwrap();
    let file = Bytes::from(writer.finish().unwrap());
    let Ok(Some(header)) = Header::parse(&file) else { return };
    let first_line = input.split(|&byte| byte == b'\n').find(|line| !line.starts_with(b"#")).unwrap_or_default();
    let contig_name = String::from_utf8_lossy(first_line.split(|&byte| byte == b'\t').next().unwrap_or_default());
    let (sequence, sample_count) = (create_sequence(), header.sample_names.len() as u32);
    let decoder = RecordDecoder {
        sequence: Some(&sequence),
        keeps_spans: true,
        measures_spans: true,
        ..RecordDecoder::new(&header.layout, sample_count, &contig_name, 0)
    };
    let range = VirtualRange::new(header.end, VirtualOffset::new(file.len() as u64, 0));
    let bytes = file.slice(header.end.block_offset() as usize..);
    let Ok(records) = decode_in_pieces(&decoder, range, &bytes) else {
        return assert!(decoder.decode_range(range, bytes).is_err());
    };
    let statistics = records.statistics;
    let summary_file = summarize(records, sample_count);
    let summary = Summary::parse(&summary_file, summary_file.len() as u64).unwrap();
    let sources = &[SummarySource { contig: summary.find_contig("contig").unwrap(), numbering: NUMBERING }];
    for pass_only in [false, true] {
        let records = &RecordDecoder { pass_only, ..decoder }.decode_range(range, bytes.clone()).unwrap();
        assert_eq!(records.statistics, statistics);
        let segment = Segment::build(&[RecordSource { records, numbering: NUMBERING }], Columns::All);
        let mut rows = RowBatch::default();
        segment.append_rows(WHOLE_CONTIG, &mut rows);
        for operation in list_operations(rows.into_iter().map(|row| row.0)) {
            let plan = SummaryPlan::new(sources, &operation);
            let blocks: Vec<_> = plan
                .reads
                .iter()
                .map(|read| summary_file.slice(read.range.start as usize..read.range.end as usize))
                .collect();
            let answer = plan.answer(sources, &operation, pass_only, &blocks).unwrap().unwrap();
            assert_eq!(describe_answer(answer), describe_answer(segment.answer_operation(&operation)), "{operation:?}");
        }
    }
});
