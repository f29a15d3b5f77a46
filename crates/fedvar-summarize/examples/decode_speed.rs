//! Measures decoding on one core against inflation alone and against bcftools.
//!
//! `cargo run --release -p fedvar-summarize --example decode_speed -- [--without-bcftools] FILE...`
//!
//! It reads the first contig of each file from memory, runs the variants in turn three times, and prints
//! the range of each one's CPU time, and of its ratios to other variants in the same run.

use std::cell::Cell;
use std::hint::black_box;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use fedvar_evaluate::{BlockOptions, Detail, FileColumns, FileProfile, Strata};
use fedvar_formats::bgzf::{Blocks, Inflater, MAX_BLOCK_SIZE, PADDED_BLOCK_SIZE, inflate_with_libdeflate};
use fedvar_formats::{FileRecords, FormatError, Index, PieceSplitter, RangeAssembler, RecordDecoder, SortedLines};
use fedvar_genome::interval::Interval;
use fedvar_protocol::dataset::SampleNumbering;
use fedvar_summarize::SourceFile;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RUN_COUNT: usize = 3;
/// The variants that the others are compared with.
const LIBDEFLATE_INDEX: usize = 0;
const COUNT_INDEX: usize = 3;
const WINDOW_LENGTH: u64 = 1 << 14;
/// The golden ratio of a window, whose multiples cover its offsets evenly.
const POINT_STEP: u64 = 10_126;
const READ_SIZE: usize = 4 << 20;

/// Inflates the block with an index into a buffer.
type InflateBlock<'a> = dyn FnMut(usize, &mut [u8]) -> Result<(), FormatError> + 'a;

/// Returns the CPU seconds of this process and its finished children.
fn get_cpu_time() -> Result<f64> {
    let usages = [getrusage(UsageWho::RUSAGE_SELF)?, getrusage(UsageWho::RUSAGE_CHILDREN)?];
    Ok(usages.iter().map(|usage| (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6).sum())
}

fn read_index(path: &Path) -> Result<Index> {
    let read_bytes = |extension| std::fs::read(path.with_added_extension(extension));
    Ok(Index::parse(&read_bytes("tbi").or_else(|_| read_bytes("csi"))?)?)
}

fn measure_file(path: &Path, includes_bcftools: bool) -> Result<()> {
    let file = SourceFile::open(path, None)?;
    let contig = file.contigs.first().context("the file has no record")?;
    let range = contig.range;
    let bytes = file.read_bytes(range.start.block_offset()..range.end.block_offset() + MAX_BLOCK_SIZE as u64)?;
    let blocks: Vec<_> = Blocks::new(&bytes, 0).collect::<Result<_, _>>()?;
    let inflate = |inflate_block: &mut InflateBlock<'_>| {
        let mut buffer = vec![0; PADDED_BLOCK_SIZE];
        Ok((0..blocks.len()).try_for_each(|index| inflate_block(index, &mut buffer))?)
    };
    let inflate_in_batches = || {
        let mut inflater = Inflater::default();
        inflate(&mut |index, output| {
            inflater.inflate_block(&blocks[index], blocks[index + 1..].iter().copied(), output)
        })
    };
    let decoder = file.create_decoder(contig);
    let (numbering, strata) = (
        SampleNumbering::Consecutive { first_number: 0 },
        Strata::from_file(FileProfile::COHORT, decoder.sample_count),
    );
    let columns = FileColumns::new(numbering, decoder.sample_count, FileProfile::COHORT, &strata);
    let build_block = |lines: &SortedLines<'_>, detail| {
        lines
            .build_blocks(&strata, Interval::WHOLE_CONTIG, BlockOptions { detail, size: usize::MAX, has_totals: true })
            .remove(0)
    };
    let decode = |decoder: RecordDecoder<'_>, consume: &dyn Fn(&SortedLines<'_>)| {
        let (mut splitter, mut assembler) = (PieceSplitter::new(range), RangeAssembler::default());
        while let Some(offset) = splitter.discard_partial_block() {
            let start = (offset - range.start.block_offset()) as usize;
            for piece in splitter.push_bytes(bytes.slice(start..bytes.len().min(start + READ_SIZE)))? {
                assembler.push_piece(&decoder, decoder.decode_piece(piece))?;
                consume(&SortedLines::new(
                    [FileRecords { records: &assembler.take_records(), file: &columns }],
                    Default::default(),
                ));
            }
        }
        Ok(())
    };
    let index = read_index(path)?;
    let statistics = RecordDecoder { intervals: &[], ..decoder }.decode_range(range, bytes.clone())?.statistics;
    let first_position = statistics.first_position.context("the contig has no record")?;
    // A query decodes half an index window on average, so the queries together decode about half the contig.
    let point_count = (statistics.last_position - first_position) / WINDOW_LENGTH + 1;
    let query_points = || {
        for point_index in 0..point_count {
            let offset = point_index * WINDOW_LENGTH + (point_index + 1) * POINT_STEP % WINDOW_LENGTH;
            let position = (first_position + offset).min(statistics.last_position);
            let intervals = &[Interval::new(position, position)];
            for part in index.query_ranges(contig.number, intervals) {
                let bytes = bytes.slice((part.start.block_offset() - range.start.block_offset()) as usize..);
                black_box(RecordDecoder { intervals, last_position: position, ..decoder }.decode_range(part, bytes)?);
            }
        }
        Ok(())
    };
    let run_bcftools = |arguments: &[&str]| {
        let mut command = Command::new("bcftools");
        command.args(arguments).args(["--regions", &contig.name]).arg(path).stdout(Stdio::null());
        ensure!(command.status()?.success(), "bcftools failed");
        Ok(())
    };
    let variants: [(&str, &dyn Fn() -> Result<()>); _] = [
        ("libdeflate and CRC alone", &|| inflate(&mut |index, output| inflate_with_libdeflate(&blocks[index], output))),
        ("our inflate and CRC alone", &inflate_in_batches),
        ("seek (no genotypes)", &|| decode(RecordDecoder { intervals: &[], ..decoder }, &|_| {})),
        ("count carriers", &|| decode(decoder, &|lines| drop(black_box(build_block(lines, Detail::Counts))))),
        ("keep carrier sets", &|| decode(decoder, &|lines| drop(black_box(build_block(lines, Detail::Carriers))))),
        (&format!("{point_count} point queries"), &query_points),
        ("bcftools N_PASS(GT=alt)", &|| run_bcftools(&["query", "--format", "%N_PASS(GT=\"alt\")\\n"])),
        ("bcftools view -G -g het", &|| run_bcftools(&["view", "--drop-genotypes", "--genotype", "het", "-Ou"])),
    ];
    let variants = &variants[..if includes_bcftools { 8 } else { 6 }];
    let mut times = vec![Vec::new(); variants.len()];
    for _ in 0..RUN_COUNT {
        for ((_, run), times) in variants.iter().zip(&mut times) {
            let start_time = get_cpu_time()?;
            run()?;
            times.push(get_cpu_time()? - start_time);
        }
    }
    let data_size: usize = blocks.iter().map(|block| block.data_size).sum();
    let [compressed_mb, data_mb] = [bytes.len(), data_size].map(|size| size as f64 / 1e6);
    let allele_count = Cell::new(0);
    decode(decoder, &|lines| {
        allele_count.update(|count| {
            count + build_block(lines, Detail::Counts).totals.map_or(0, |totals| totals[0].allele_count)
        })
    })?;
    println!(
        "{}: {} samples, {compressed_mb:.1} MB, {data_mb:.0} MB decoded, {} ALT alleles",
        path.display(),
        decoder.sample_count,
        allele_count.get()
    );
    println!("  {:26}{:>16}{:>16}{:>16}{:>16}", "", "CPU s", "decoded GB/s", "/ libdeflate", "/ count");
    for ((name, _), run_times) in variants.iter().zip(&times) {
        let format_range = |precision: usize, compute_value: &dyn Fn(usize) -> f64| {
            let mut values: [_; RUN_COUNT] = std::array::from_fn(compute_value);
            values.sort_by(f64::total_cmp);
            format!("{:.precision$}-{:.precision$}", values[0], values[RUN_COUNT - 1])
        };
        println!(
            "  {name:26}{:>16}{:>16}{:>16}{:>16}",
            format_range(3, &|run| run_times[run]),
            format_range(2, &|run| data_mb / 1e3 / run_times[run]),
            format_range(2, &|run| run_times[run] / times[LIBDEFLATE_INDEX][run]),
            format_range(2, &|run| run_times[run] / times[COUNT_INDEX][run]),
        );
    }
    Ok(())
}

fn main() -> Result<()> {
    let (options, paths): (Vec<_>, Vec<_>) =
        std::env::args().skip(1).partition(|argument| argument == "--without-bcftools");
    paths.iter().try_for_each(|path| measure_file(path.as_ref(), options.is_empty()))
}
