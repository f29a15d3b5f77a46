//! The single-sample VCFs and gVCFs of a lab.

use std::fs;
use std::io::Write;
use std::path::Path;

use anyhow::Result;
use fedvar_cluster::federation::FederationFile;
use fedvar_formats::{IndexFormat, IndexWriter, VirtualRange};
use fedvar_genome::interval::{Interval, merge_intervals};
use indicatif::ProgressBar;
use itertools::Itertools;
use rayon::prelude::*;

use super::data_file::create_writer;
use super::line::{Line, format_header_for_people};
use super::vcf::{MULTI_FIELD_FORMAT, encode_genotype, encode_multi_field_samples, write_allele_columns};
use crate::model::Model;
use crate::model::callability::{DROPOUT_SLOT_LENGTH, visit_dropouts};
use crate::model::calls::{Call, Genotype, Record};
use crate::model::cohort::Dataset;
use crate::model::genome::Contig;
use crate::model::loci::Locus;
use crate::model::random::{Random, Stream};

/// A caller ends a reference block where the quality changes, after up to this many bases.
const MAX_BLOCK_LENGTH: u64 = 600;

#[derive(Clone, Copy)]
struct PatientCall {
    position: u32,
    genotype: Genotype,
    fails_filter: bool,
}

/// One patient's data on one contig.
#[derive(Clone, Default)]
struct PatientContig {
    calls: Vec<PatientCall>,
    /// The first and the last position of each.
    dropouts: Vec<[u32; 2]>,
}

struct LabContig<'a> {
    contig: &'a Contig,
    /// The intervals that a gVCF describes. Empty for a VCF.
    block_intervals: Vec<Interval>,
    patients: Vec<PatientContig>,
}

enum PatientRecord {
    Variant(Box<Line>),
    Block { is_called: bool },
}

/// Writes a file and its index for each person of `dataset`, and counts them in `progress`.
pub fn write_files(
    model: &Model,
    dataset: &Dataset,
    site_directory: &Path,
    progress: &ProgressBar,
) -> Result<Vec<FederationFile>> {
    fs::create_dir_all(site_directory.join(&dataset.id))?;
    let contigs: Vec<_> = model.contigs.par_iter().map(|contig| transpose_contig(model, dataset, contig)).collect();
    let write_patient = |sample_index| {
        let (data, index) = encode_file(model, dataset, &contigs, sample_index)?;
        let path = format!("{}/PERSON{:07}.vcf.gz", dataset.id, dataset.people.start + sample_index);
        let index_path = format!("{path}.tbi");
        fs::write(site_directory.join(&path), &data)?;
        fs::write(site_directory.join(&index_path), index)?;
        progress.inc(1);
        Ok(FederationFile { path, index_path, summary_path: None, size: data.len() as u64 })
    };
    (0..dataset.sample_count()).into_par_iter().map(write_patient).collect()
}

fn transpose_contig<'a>(model: &Model, dataset: &Dataset, contig: &'a Contig) -> LabContig<'a> {
    let (mut patients, mut record) =
        (vec![PatientContig::default(); dataset.sample_count() as usize], Record::default());
    for locus in model.get_loci(contig.index).iter_within(contig.get_extent()) {
        if model.build_record(&locus, dataset, &mut record) {
            for &Call { sample_index, genotype } in &record.calls {
                let call = PatientCall { position: locus.position as u32, genotype, fails_filter: record.fails_filter };
                patients[sample_index as usize].calls.push(call);
            }
        }
    }
    let block_intervals = match (dataset.has_reference_blocks, dataset.is_exome) {
        (false, _) => Vec::new(),
        (true, false) => vec![contig.get_extent()],
        (true, true) => model.iter_targets(contig.index, dataset, contig.get_extent()).collect(),
    };
    let list_slots = |span: &Interval| (span.start - 1) / DROPOUT_SLOT_LENGTH..span.end.div_ceil(DROPOUT_SLOT_LENGTH);
    for slot_index in block_intervals.iter().flat_map(list_slots).dedup() {
        visit_dropouts(contig, dataset, slot_index, |sample_index, span| {
            patients[sample_index as usize].dropouts.push([span.start as u32, span.end as u32]);
        });
    }
    LabContig { contig, block_intervals, patients }
}

/// Returns the data file and its index.
fn encode_file(
    model: &Model,
    dataset: &Dataset,
    contigs: &[LabContig],
    sample_index: u32,
) -> Result<(Vec<u8>, Vec<u8>)> {
    let person = dataset.people.start + sample_index;
    let (mut writer, mut index_writer) = (create_writer(model), IndexWriter::new(IndexFormat::Tbi));
    writer.write_all(format_header_for_people(model, dataset, person..person + 1).as_bytes())?;
    writer.flush_block()?;
    let mut random = Random::new(model.options.seed, Stream::SampleFields).derive(person.into());
    let (mut contig_names, mut text) = (Vec::new(), Vec::new());
    for lab_contig @ LabContig { contig, .. } in contigs {
        let (name, records) =
            (contig.get_name(dataset.has_contig_prefix), list_records(model, dataset, lab_contig, sample_index));
        contig_names.extend((!records.is_empty()).then_some(name));
        for (span, record) in records {
            text.clear();
            write!(text, "{name}\t{}\t.\t", span.start)?;
            match record {
                PatientRecord::Variant(line) => write_variant(*line, &mut random, &mut text)?,
                PatientRecord::Block { is_called } => {
                    write!(
                        text,
                        "{}\t<NON_REF>\t.\t.\tEND={}\tGT:DP:GQ:MIN_DP:PL",
                        char::from(contig.get_base(span.start)),
                        span.end
                    )?;
                    let depth = if is_called { random.draw_between(12, 45) } else { 0 };
                    write_block_sample(
                        dataset.get_default_genotype(contig.inheritance, sample_index),
                        depth,
                        &mut random,
                        &mut text,
                    )?;
                }
            }
            text.push(b'\n');
            let start = writer.get_virtual_offset();
            writer.write_all(&text)?;
            let range = VirtualRange { start, end: writer.get_virtual_offset() };
            index_writer.add_record((contig_names.len() - 1) as _, span, range);
        }
    }
    Ok((writer.finish()?, index_writer.finish_vcf(&contig_names)))
}

/// Returns a patient's records with their spans, in ascending order. No block overlaps a variant.
fn list_records(
    model: &Model,
    dataset: &Dataset,
    lab: &LabContig,
    sample_index: u32,
) -> Vec<(Interval, PatientRecord)> {
    let (patient, mut records) = (&lab.patients[sample_index as usize], Vec::new());
    for &PatientCall { position, genotype, fails_filter } in &patient.calls {
        let locus = model.get_loci(lab.contig.index).find_locus(position.into()).expect("a call has a locus");
        let line = build_line(&locus, dataset, Call { sample_index, genotype }, fails_filter);
        records.push((line.span, PatientRecord::Variant(line.into())));
    }
    let blocks =
        subtract_intervals(&lab.block_intervals, &merge_intervals(records.iter().map(|entry| entry.0).collect()));
    let dropouts = patient.dropouts.iter().map(|&[start, end]| Interval::new(start.into(), end.into()));
    let called_blocks = subtract_intervals(&blocks, &merge_intervals(dropouts.collect()));
    let uncalled_blocks = subtract_intervals(&blocks, &called_blocks);
    records.extend(uncalled_blocks.into_iter().map(|span| (span, PatientRecord::Block { is_called: false })));
    let mut random = Random::new(sample_index.into(), Stream::SampleFields).derive(lab.contig.index as u64);
    for Interval { mut start, end } in called_blocks {
        while start <= end {
            let span = Interval::new(start, end.min(start + random.draw_below(MAX_BLOCK_LENGTH)));
            records.push((span, PatientRecord::Block { is_called: true }));
            start = span.end + 1;
        }
    }
    records.sort_by_key(|(span, _)| span.start);
    records
}

/// Both lists are sorted and disjoint.
pub(crate) fn subtract_intervals(intervals: &[Interval], mut removed: &[Interval]) -> Vec<Interval> {
    let mut remainders = Vec::new();
    for &Interval { mut start, end } in intervals {
        removed = &removed[removed.iter().take_while(|other| other.end < start).count()..];
        for other in removed.iter().take_while(|other| other.start <= end) {
            remainders.extend((start < other.start).then(|| Interval::new(start, other.start - 1)));
            start = other.end + 1;
        }
        remainders.extend((start <= end).then(|| Interval::new(start, end)));
    }
    remainders
}

/// Returns the line of one patient's `call`.
pub(crate) fn build_line(locus: &Locus, dataset: &Dataset, call: Call, fails_filter: bool) -> Line {
    let Call { sample_index, genotype } = call;
    let mut record = Record::default();
    record.calls.push(Call { sample_index: 0, genotype });
    (record.is_listed, record.fails_filter) = ([1, 2].map(|code| genotype.count_copies(code) > 0), fails_filter);
    let mut line = Line { allele_number: genotype.count_called_alleles(), ..Line::new(locus, dataset, &record) };
    // The tables of sample fields have at most two ALTs.
    if dataset.has_reference_blocks && line.alternates.len() == 1 {
        line.alternates.push("<NON_REF>".into());
        line.allele_counts.push(0);
    }
    line.field_random = line.field_random.derive(sample_index.into());
    line
}

fn write_variant(mut line: Line, random: &mut Random, text: &mut Vec<u8>) -> Result<()> {
    line.quality = random.draw_between(30, 3000) as u32;
    write_allele_columns(&line, text)?;
    text.extend_from_slice(MULTI_FIELD_FORMAT);
    encode_multi_field_samples(&[line.calls[0].genotype], line.field_random, line.alternates.len(), false, text);
    Ok(())
}

fn write_block_sample(genotype: Genotype, depth: u64, random: &mut Random, text: &mut Vec<u8>) -> Result<()> {
    let min_depth = depth.saturating_sub(random.draw_below(8));
    encode_genotype(genotype, false, text);
    write!(text, ":{depth}:{}:{min_depth}:0,{}", (3 * min_depth).min(99), 3 * min_depth)?;
    if genotype.0[1] != Genotype::ABSENT {
        write!(text, ",{}", min_depth * random.draw_between(28, 45))?;
    }
    Ok(())
}
