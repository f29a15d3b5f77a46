//! Any bytes as a summary of any version. Checksums are repaired or skipped, so that the parsers behind them are reached.

#![no_main]

use std::sync::Arc;

use bytes::Bytes;
use fedvar_evaluate::{FileColumns, FileProfile, Group, SampleNumbering, Strata};
use fedvar_formats::summary::{
    PagePlan, PageSource, PagedContig, PagedSummary, PlanOutcome, Precision, Section, TRAILER_SIZE,
};
use fedvar_fuzz::evaluation::Query;
use fedvar_fuzz::{WHOLE_CONTIG, list_operations};
use fedvar_protocol::task::{Operation, TaskAnswer};

/// More people only make the same code slower.
const MAX_PERSON_COUNT: u32 = 1 << 10;

fn answer_operation(
    query: &Query,
    sources: &[PageSource<'_>],
    file: &Bytes,
    operation: &Operation,
) -> Option<TaskAnswer> {
    let evaluator = query.create_evaluator();
    let mut precision = Precision::predict(&evaluator, operation);
    if file.len().is_multiple_of(2) {
        precision = precision.with_counted_people();
    }
    loop {
        let plan = PagePlan::new(sources, &evaluator, operation, precision);
        let pages: Vec<_> =
            plan.reads.iter().map(|read| file.slice(read.range.start as usize..read.range.end as usize)).collect();
        match plan.answer(sources, &evaluator, operation, &pages).ok()? {
            PlanOutcome::Answer(answer) => return Some(answer),
            PlanOutcome::Replan(next_precision) => precision = next_precision,
        }
    }
}

/// Runs every kind of operation, for everybody and for two groups.
fn run_operations(strata: Arc<Strata>, sources: &[PageSource<'_>], file: &Bytes) {
    let groups = [0, 1].map(|first| Group::new((first..strata.number_count()).step_by(3).collect(), &strata));
    let mut query = Query::new("1", strata, false);
    let rows = answer_operation(&query, sources, file, &Operation::Rows(WHOLE_CONTIG));
    for (index, operation) in list_operations(rows).iter().enumerate() {
        query.options.pass_only = index % 2 == 0;
        for groups in [None, Some(groups.to_vec())] {
            query.groups = groups;
            answer_operation(&query, sources, file, operation);
        }
    }
}

/// Reads `contig` as the summary of one file, and of two with the same people.
fn run_as_files(contig: &PagedContig, column_count: u32, profile: FileProfile, bytes: &Bytes) {
    let strata = Arc::new(Strata::from_file(profile, column_count));
    let numberings = [
        SampleNumbering::Consecutive { first_number: 0 },
        SampleNumbering::Explicit((0..column_count).rev().collect()),
    ];
    let files = numberings.map(|numbering| FileColumns::new(numbering, column_count, profile, &strata));
    let sources = files.each_ref().map(|file| PageSource { contig, file: Some(file) });
    run_operations(strata.clone(), &sources[..1], bytes);
    run_operations(strata, &sources, bytes);
}

fn run_paged_summary(mut bytes: Vec<u8>) -> Option<()> {
    let (size, start) = (bytes.len(), PagedSummary::locate_head(&bytes, bytes.len() as u64).ok()?.start as usize);
    let checksum = libdeflater::crc32(&bytes[start..size - TRAILER_SIZE]);
    bytes[size - TRAILER_SIZE..][..4].copy_from_slice(&checksum.to_le_bytes());
    let (summary, bytes) = (PagedSummary::parse(&bytes, size as u64).ok()?, Bytes::from(bytes));
    for contig in summary.contigs.values().filter(|contig| contig.strata.number_count() <= MAX_PERSON_COUNT).take(2) {
        for pages in contig.index.iter_pages(Section::Keys, 0).zip(contig.index.iter_pages(Section::KeyCounts, 0)) {
            let [keys, counts] = [&pages.0, &pages.1].map(|page| &page.location.range);
            let [keys, counts] = [keys, counts].map(|range| &bytes[range.start as usize..range.end as usize]);
            let page = fedvar_evaluate::KeyPage { interval: pages.0.interval, keys, counts: Some(counts) };
            fedvar_evaluate::unpack_block(page, page.interval, contig.strata.person_counts().len());
        }
        run_operations(contig.strata.clone(), &[PageSource { contig, file: None }], &bytes);
        let mut profile = FileProfile::COHORT;
        profile.content.has_reference_blocks = size % 2 == 0;
        run_as_files(contig, contig.strata.number_count(), profile, &bytes);
    }
    Some(())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    run_paged_summary(input.to_vec());
});
