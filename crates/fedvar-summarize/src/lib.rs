//! Writes the summary of a local variant file, on all cores and in bounded memory.

#![forbid(unsafe_code)]

mod content;
mod local_file;
mod sections;

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::mpsc;

use anyhow::{Context, Result, ensure};
use fedvar_formats::summary::{
    ContigHead, ContigSummarizer, MAX_WHOLLY_SAMPLED_SIZE, ShiftExceedsMargin, SourceContent, SummaryHead,
};
use fedvar_formats::{RecordDecoder, VirtualRange};
use fedvar_genome::contig::ContigKey;
use fedvar_reference::Reference;
use rayon::ThreadPool;

use self::content::compute_content_digest;
pub use self::local_file::{LocalContig, LocalFile};
use self::sections::SectionFiles;

/// Variants this close to the last record stay in memory, in case a later indel left-aligns before them.
const INITIAL_MARGIN: u64 = 16 << 10;

pub struct SummarizeOptions<'a> {
    pub data_path: &'a Path,
    /// By default `data_path` plus `.tbi`, or else plus `.csi`.
    pub index_path: Option<&'a Path>,
    pub output_path: &'a Path,
    /// The reference of the assembly that the file will be registered with, if it has one.
    pub reference: Option<&'a Reference>,
    /// 0 selects one thread for each core.
    pub thread_count: usize,
}

/// Writes the summary, and returns its size. `output_path` changes only on success, atomically.
///
/// `report_progress` receives the offset in the source file up to which records are decoded.
pub fn summarize_file(options: &SummarizeOptions<'_>, report_progress: impl Fn(u64)) -> Result<u64> {
    let file = LocalFile::open(options.data_path, options.index_path)?;
    ensure!(!file.is_stored_at(options.output_path), "the output {} is an input", options.output_path.display());
    let source = file.compute_identity(options.reference.map(Reference::digest))?;
    let directory =
        options.output_path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(".".as_ref());
    let describe_write_error = || format!("cannot write {}", options.output_path.display());
    let mut sections = SectionFiles::new(directory).with_context(describe_write_error)?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(options.thread_count).build()?;
    let (contigs, content_digest) = std::thread::scope(|threads| -> Result<_> {
        let (offset_sender, offset_receiver) = mpsc::channel();
        let hasher = (source.size > MAX_WHOLLY_SAMPLED_SIZE)
            .then(|| threads.spawn(|| compute_content_digest(&file, source.size, &pool, offset_receiver)));
        let report_offset = |offset| {
            let _ = offset_sender.send(offset);
            report_progress(offset);
        };
        let mut contigs = Vec::new();
        for contig in &file.contigs {
            let sequence = options.reference.and_then(|reference| reference.get_contig(&ContigKey::new(&contig.name)));
            let decoder = RecordDecoder { sequence, measures_spans: true, ..file.create_decoder(contig) };
            let head = summarize_contig(&file, &pool, &decoder, contig.range, &mut sections, report_offset);
            contigs.push(head.with_context(|| format!("cannot summarize contig {}", contig.name))?);
        }
        let _ = offset_sender.send(source.size);
        let digest = hasher.map(|hasher| hasher.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        Ok((contigs, digest.transpose()?))
    })?;
    ensure!(!file.has_changed()?, "{} changed while it was read", options.data_path.display());
    let file_name = options.data_path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let content = content_digest.map(|digest| SourceContent { file_name, digest });
    let head = SummaryHead { source, contigs };
    let size = sections.write_summary(&head, content.as_ref(), options.output_path, file.get_permissions());
    size.with_context(describe_write_error)
}

fn summarize_contig(
    file: &LocalFile,
    pool: &ThreadPool,
    decoder: &RecordDecoder<'_>,
    range: VirtualRange,
    sections: &mut SectionFiles,
    report_progress: impl Fn(u64),
) -> Result<ContigHead> {
    let (mut margin, checkpoint) = (INITIAL_MARGIN, sections.create_checkpoint());
    loop {
        let mut summarizer = ContigSummarizer::new(decoder.contig_name.into(), margin);
        let outcome = file.decode_in_parallel(pool, decoder, range, |records, file_offset| {
            report_progress(file_offset);
            match summarizer.push_records(records) {
                Ok(blocks) => Ok(ControlFlow::Continue(sections.append_blocks(blocks)?)),
                Err(error) => Ok(ControlFlow::Break(error)),
            }
        })?;
        let ControlFlow::Break(ShiftExceedsMargin { left_shift }) = outcome else {
            let (head, blocks) = summarizer.finish();
            sections.append_blocks(blocks)?;
            return Ok(head);
        };
        margin = 2 * left_shift;
        sections.restore_checkpoint(&checkpoint);
    }
}
