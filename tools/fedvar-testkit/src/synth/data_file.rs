//! The BGZF data files of a dataset and their indexes.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::Result;
use fedvar_cluster::federation::FederationFile;
use fedvar_formats::bgzf::EOF_MARKER;
use fedvar_formats::{BgzfWriter, IndexFormat, IndexWriter, VirtualOffset, VirtualRange};
use fedvar_genome::interval::Interval;
use indicatif::ProgressBar;
use rayon::prelude::*;

use super::bcf::{self, BcfEncoder};
use super::line::{self, Line, LineEncoder};
use super::vcf::VcfEncoder;
use crate::model::calls::Record;
use crate::model::cohort::{Dataset, Encoding, FileLayout};
use crate::model::genome::REPEAT_BLOCK_LENGTH;
use crate::model::{Model, Profile};

const SEGMENTS_PER_INTERVAL_FILE: u64 = 5;
/// The number of segments of one file that are in memory at a time.
const SEGMENT_BATCH_SIZE: usize = 64;

/// The unit of parallel work: an interval of one contig.
#[derive(Clone, Copy)]
pub struct Segment {
    contig_index: usize,
    interval: Interval,
}

pub struct FilePlan<'a> {
    pub dataset: &'a Dataset,
    pub segments: Vec<Segment>,
    stem: String,
}

/// Whole BGZF blocks, and the span and the relative virtual range of each record in them.
struct EncodedSegment {
    blocks: Vec<u8>,
    records: Vec<(Interval, VirtualRange)>,
}

pub fn plan_files<'a>(model: &Model, dataset: &'a Dataset) -> Vec<FilePlan<'a>> {
    // A multiple of the repeat block, so that a right-shifted record stays in its segment.
    let segment_length = REPEAT_BLOCK_LENGTH * if model.options.profile == Profile::Wide { 1 } else { 1000 };
    let mut plans: Vec<FilePlan> = Vec::new();
    for contig in &model.contigs {
        for index in 0..contig.length.div_ceil(segment_length) {
            let stem = match dataset.file_layout {
                FileLayout::SingleFile if dataset.capture_kit.is_some() => format!("batch{}", dataset.index),
                FileLayout::SingleFile | FileLayout::FilePerPerson => "all".to_owned(),
                FileLayout::FilePerContig => contig.name.clone(),
                FileLayout::FilePerInterval => format!("{}.part{}", contig.name, index / SEGMENTS_PER_INTERVAL_FILE),
            };
            let interval = Interval::new(index * segment_length + 1, (index + 1) * segment_length);
            let segment = Segment { contig_index: contig.index, interval };
            match plans.last_mut() {
                Some(plan) if plan.stem == stem => plan.segments.push(segment),
                _ => plans.push(FilePlan { dataset, segments: vec![segment], stem }),
            }
        }
    }
    plans
}

/// Writes one data file and its index under `site_directory`, and counts its segments in `progress`.
pub fn write_file(
    model: &Model,
    plan: &FilePlan,
    site_directory: &Path,
    progress: &ProgressBar,
) -> Result<FederationFile> {
    let dataset = plan.dataset;
    let is_bcf = dataset.encoding == Encoding::BcfWithCsi;
    let (index_format, index_extension) = match dataset.encoding {
        Encoding::VcfWithTbi => (IndexFormat::Tbi, "tbi"),
        _ => (IndexFormat::Csi { min_shift: 14, depth: 5 }, "csi"),
    };
    let path = format!("{}/{}.{}", dataset.id, plan.stem, if is_bcf { "bcf" } else { "vcf.gz" });
    let index_path = format!("{path}.{index_extension}");
    fs::create_dir_all(site_directory.join(&dataset.id))?;
    let mut file = File::create(site_directory.join(&path))?;

    let header = line::format_header(model, dataset);
    let mut header_writer = create_writer(model);
    header_writer.write_all(&if is_bcf { bcf::encode_header(&header) } else { header.into_bytes() })?;
    let header_blocks = finish_blocks(header_writer)?;
    file.write_all(&header_blocks)?;

    let mut size = header_blocks.len() as u64;
    let mut index_writer = IndexWriter::new(index_format);
    let mut contig_names = Vec::new();
    for segments in plan.segments.chunks(SEGMENT_BATCH_SIZE) {
        let encoded_segments: Vec<_> = segments
            .par_iter()
            .map(|&segment| encode_segment(model, dataset, segment))
            .inspect(|_| progress.inc(1))
            .collect::<Result<_>>()?;
        for (segment, encoded) in segments.iter().zip(encoded_segments).filter(|pair| !pair.1.records.is_empty()) {
            let contig_name = model.contigs[segment.contig_index].get_name(dataset.has_contig_prefix);
            if contig_names.last() != Some(&contig_name) {
                contig_names.push(contig_name);
            }
            let contig_number = if is_bcf { segment.contig_index } else { contig_names.len() - 1 };
            let relocate = |offset: VirtualOffset| VirtualOffset(offset.0 + (size << 16));
            for (span, range) in encoded.records {
                let range = VirtualRange { start: relocate(range.start), end: relocate(range.end) };
                index_writer.add_record(contig_number as _, span, range);
            }
            file.write_all(&encoded.blocks)?;
            size += encoded.blocks.len() as u64;
        }
    }
    file.write_all(&EOF_MARKER)?;
    let index =
        if is_bcf { index_writer.finish_bcf(model.contigs.len() as _) } else { index_writer.finish_vcf(&contig_names) };
    fs::write(site_directory.join(&index_path), index)?;
    Ok(FederationFile { path, index_path, summary_path: None, size: size + EOF_MARKER.len() as u64 })
}

fn encode_segment(model: &Model, dataset: &Dataset, segment: Segment) -> Result<EncodedSegment> {
    let mut record = Record::default();
    let mut lines = Vec::new();
    for locus in model.get_loci(segment.contig_index).iter_within(segment.interval) {
        if model.build_record(&locus, dataset, &mut record) {
            lines.push(Line::new(&locus, dataset, &record));
        }
    }
    lines.sort_by_key(|line| line.span.start);

    let contig = &model.contigs[segment.contig_index];
    let default_genotypes =
        (0..dataset.sample_count()).map(|index| dataset.get_default_genotype(contig.inheritance, index)).collect();
    let encoder: Box<dyn LineEncoder> = match dataset.encoding {
        Encoding::BcfWithCsi => Box::new(BcfEncoder::new(dataset, contig, default_genotypes)),
        _ => Box::new(VcfEncoder::new(dataset, contig, default_genotypes)),
    };
    let mut writer = create_writer(model);
    let mut records = Vec::with_capacity(lines.len());
    let mut buffer = Vec::new();
    for line in &lines {
        buffer.clear();
        encoder.encode_line(line, &mut buffer);
        let start = writer.get_virtual_offset();
        writer.write_all(&buffer)?;
        records.push((line.span, VirtualRange { start, end: writer.get_virtual_offset() }));
    }
    let blocks = finish_blocks(writer)?;
    if let Some((_, range)) = records.last_mut() {
        range.end = VirtualOffset::new(blocks.len() as u64, 0);
    }
    Ok(EncodedSegment { blocks, records })
}

pub fn create_writer(model: &Model) -> BgzfWriter<Vec<u8>> {
    // Level 6 is the default of bgzip, and the level affects the speed of decoding.
    BgzfWriter::new(Vec::new(), if model.options.profile == Profile::Demo { 1 } else { 6 })
}

/// Returns the written blocks without the EOF marker.
pub fn finish_blocks(writer: BgzfWriter<Vec<u8>>) -> Result<Vec<u8>> {
    let mut blocks = writer.finish()?;
    blocks.truncate(blocks.len() - EOF_MARKER.len());
    Ok(blocks)
}
