//! Any bytes as a summary. Its checksums are repaired, so that the parsers behind them are reached.

#![no_main]

use bytes::Bytes;
use fedvar_protocol::codec;
use fedvar_protocol::dataset::SampleNumbering;
use fedvar_protocol::task::{Operation, TaskAnswer};
use fedvar_formats::summary::{
    CHECKSUM_SIZE, Summary, SummaryHead, SummaryPlan, SummaryRead, SummarySource, compute_checksum,
};
use fedvar_fuzz::{WHOLE_CONTIG, list_operations};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = Summary::parse(input, input.len() as u64);
    let Some(Ok(head)) = input.get(16..).map(codec::decode_prefix::<SummaryHead>) else { return };
    let mut file = head.encode();
    let body_size: u64 = head.contigs.iter().flat_map(|contig| &contig.block_sizes).copied().map(u64::from).sum();
    let file_size = file.len() as u64 + body_size;
    let Ok(summary) = Summary::parse(&file, file_size) else { return };
    // Registration requires the sample count of the source, so a larger one is never used.
    if body_size > 1 << 16 || head.source.sample_count > 1 << 16 {
        return;
    }
    file.extend(input.get(file.len()..).unwrap_or_default());
    file.resize(file_size as usize, 0);
    let read_block = |read: &SummaryRead| {
        let content = &file[read.range.start as usize..read.range.end as usize - CHECKSUM_SIZE];
        Bytes::from([content, &compute_checksum(content, read.section, read.block_index)].concat())
    };
    // Each contig stands for one file of a dataset.
    let numberings = [
        SampleNumbering::Consecutive { first_number: 70_000 },
        SampleNumbering::Explicit((0..head.source.sample_count).rev().collect()),
    ];
    let contigs = head.contigs.iter().take(3).map(|contig| summary.find_contig(&contig.facts.name).unwrap());
    let sources: Vec<_> =
        contigs.zip(numberings.iter().cycle()).map(|(contig, numbering)| SummarySource { contig, numbering }).collect();
    let answer_operation = |operation: &Operation, pass_only| {
        let plan = SummaryPlan::new(&sources, operation);
        plan.answer(&sources, operation, pass_only, &plan.reads.iter().map(read_block).collect::<Vec<_>>()).ok()?
    };
    let mut variants = Vec::new();
    if let Some(TaskAnswer::Rows(rows)) = answer_operation(&Operation::Rows(WHOLE_CONTIG), false) {
        variants.extend(rows.into_iter().map(|row| row.0));
        assert!(variants.is_sorted_by(|left, right| left < right));
    }
    for (index, operation) in list_operations(variants.into_iter()).iter().enumerate() {
        answer_operation(operation, index % 2 == 0);
    }
});
