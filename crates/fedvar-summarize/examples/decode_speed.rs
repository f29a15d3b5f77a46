//! Measures decoding on one core against inflation alone and against bcftools.
//!
//! `cargo run --release -p fedvar-summarize --example decode_speed -- [--without-bcftools] FILE...`
//!
//! It reads the first contig of each file from memory, runs the variants in turn three times, and prints
//! the least and the greatest CPU time of each.

use std::hint::black_box;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use fedvar_core::dataset::SampleNumbering;
use fedvar_core::interval::Interval;
use fedvar_core::task::Selection;
use fedvar_formats::bgzf::{Block, Blocks, MAX_BLOCK_SIZE};
use fedvar_formats::{
    Columns, FormatError, PieceSplitter, RangeAssembler, RecordDecoder, RecordSource, Segment, count_region,
};
use fedvar_summarize::LocalFile;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RUN_COUNT: usize = 3;
const READ_SIZE: usize = 4 << 20;

/// Returns the CPU seconds of this process and its finished children.
fn get_cpu_time() -> Result<f64> {
    let usages = [getrusage(UsageWho::RUSAGE_SELF)?, getrusage(UsageWho::RUSAGE_CHILDREN)?];
    Ok(usages.iter().map(|usage| (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6).sum())
}

fn measure_file(path: &Path, includes_bcftools: bool) -> Result<()> {
    let file = LocalFile::open(path, None)?;
    let contig = file.contigs.first().context("the file has no record")?;
    let range = contig.range;
    let bytes = file.read_bytes(range.start.block_offset()..range.end.block_offset() + MAX_BLOCK_SIZE as u64)?;
    let blocks: Vec<_> = Blocks::new(&bytes, 0).collect::<Result<_, _>>()?;
    let inflate = |inflate_block: fn(&Block<'_>, &mut [u8]) -> Result<(), FormatError>| {
        let mut buffer = vec![0; MAX_BLOCK_SIZE];
        Ok(blocks.iter().try_for_each(|block| inflate_block(block, &mut buffer[..block.data_size]))?)
    };
    let decode = |decoder: RecordDecoder<'_>, consume: &dyn Fn(&[RecordSource<'_>])| {
        let (mut splitter, mut assembler) = (PieceSplitter::new(range), RangeAssembler::default());
        while let Some(offset) = splitter.discard_partial_block() {
            let start = (offset - range.start.block_offset()) as usize;
            for piece in splitter.push_bytes(bytes.slice(start..bytes.len().min(start + READ_SIZE)))? {
                assembler.push_piece(&decoder, decoder.decode_piece(piece))?;
                let numbering = &SampleNumbering::Consecutive { first_number: 0 };
                consume(&[RecordSource { records: &assembler.take_records(), numbering }]);
            }
        }
        Ok(())
    };
    let decoder = file.create_decoder(contig);
    let selection = Selection { interval: Interval::WHOLE_CONTIG, min_position: 0 };
    let run_bcftools = |arguments: &[&str]| {
        let mut command = Command::new("bcftools");
        command.args(arguments).args(["--regions", &contig.name]).arg(path).stdout(Stdio::null());
        ensure!(command.status()?.success(), "bcftools failed");
        Ok(())
    };
    let variants: [(&str, &dyn Fn() -> Result<()>); 7] = [
        ("libdeflate and CRC alone", &|| inflate(|block, output| block.inflate_with_libdeflate(output))),
        ("our inflate and CRC alone", &|| inflate(|block, output| block.inflate(output))),
        ("seek (no genotypes)", &|| decode(RecordDecoder { intervals: &[], ..decoder }, &|_| {})),
        ("count carriers", &|| decode(decoder, &|sources| drop(black_box(count_region(sources, selection))))),
        ("build segments", &|| decode(decoder, &|sources| drop(black_box(Segment::build(sources, Columns::All))))),
        ("bcftools N_PASS(GT=alt)", &|| run_bcftools(&["query", "--format", "%N_PASS(GT=\"alt\")\\n"])),
        ("bcftools view -G -g het", &|| run_bcftools(&["view", "--drop-genotypes", "--genotype", "het", "-Ou"])),
    ];
    let variants = &variants[..if includes_bcftools { 7 } else { 5 }];
    let mut times = vec![Vec::new(); variants.len()];
    for _ in 0..RUN_COUNT {
        for ((_, run), times) in variants.iter().zip(&mut times) {
            let start_time = get_cpu_time()?;
            run()?;
            times.push(get_cpu_time()? - start_time);
            times.sort_by(f64::total_cmp);
        }
    }
    let data_size: usize = blocks.iter().map(|block| block.data_size).sum();
    let [compressed_mb, data_mb] = [bytes.len(), data_size].map(|size| size as f64 / 1e6);
    println!("{}: {} samples, {compressed_mb:.1} MB, {data_mb:.0} MB decoded", path.display(), decoder.sample_count);
    for ((name, _), run_times) in variants.iter().zip(&times) {
        let (best, worst) = (run_times[0], run_times[RUN_COUNT - 1]);
        let (rate, data_rate, ratio) = (compressed_mb / best, data_mb / best, best / times[0][0]);
        println!(
            "  {name:26} {best:7.3}-{worst:<7.3} s {rate:6.0} MB/s {data_rate:6.0} MB/s decoded {ratio:6.2}x libdeflate"
        );
    }
    Ok(())
}

fn main() -> Result<()> {
    let (options, paths): (Vec<_>, Vec<_>) =
        std::env::args().skip(1).partition(|argument| argument == "--without-bcftools");
    paths.iter().try_for_each(|path| measure_file(path.as_ref(), options.is_empty()))
}
