//! The reference FASTA, the gene annotation and the exome targets.

use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::Result;
use fedvar_genome::interval::Interval;
use rayon::prelude::*;

use crate::model::Model;
use crate::model::cohort::Dataset;
use crate::model::genome::{Contig, Gene};

const LINE_LENGTH: u64 = 60;

/// Writes the FASTA file and its `.fai` index.
pub fn write_reference(model: &Model, path: &Path) -> Result<()> {
    let sequences: Vec<String> = model.contigs.par_iter().map(format_sequence).collect();
    let (mut fasta, mut index, mut size) = (fs::File::create(path)?, String::new(), 0);
    for (contig, sequence) in model.contigs.iter().zip(sequences) {
        let title = format!(">{}\n", contig.name);
        writeln!(
            index,
            "{}\t{}\t{}\t{LINE_LENGTH}\t{}",
            contig.name,
            contig.length,
            size + title.len(),
            LINE_LENGTH + 1
        )?;
        for text in [title, sequence] {
            std::io::Write::write_all(&mut fasta, text.as_bytes())?;
            size += text.len();
        }
    }
    Ok(fs::write(path.with_added_extension("fai"), index)?)
}

fn format_sequence(contig: &Contig) -> String {
    let mut text = String::new();
    for start in (1..=contig.length).step_by(LINE_LENGTH as usize) {
        text.extend(contig.iter_bases(start, LINE_LENGTH.min(contig.length + 1 - start)));
        text.push('\n');
    }
    text
}

/// Writes a GFF3 file with two transcripts for each gene.
///
/// The sequence is random, so the transcript with the gene's whole exons, of which all but the last are coding, is marked
/// as incomplete. The main one keeps an open reading frame of each coding exon.
pub fn write_annotation(model: &Model, path: &Path) -> Result<()> {
    let mut text = "##gff-version 3\n".to_owned();
    for (gene, number) in model.genes.iter().zip(1..) {
        let (name, contig, coding_exons) = (&gene.name, &model.contigs[gene.contig_index], gene.get_coding_exons());
        let (main_exons, frames) = build_main_transcript(contig, gene);
        let mut features = vec![("gene", gene.span, format!("ID=gene:{name};Name={name}"))];
        for (prefix, tag, exons, coding_parts) in
            [("NM", "MANE_Select", &main_exons, &frames[..]), ("XM", "cds_start_NF", &gene.exons, coding_exons)]
        {
            let id = format!("{prefix}_9{number:05}.1");
            features.push(("mRNA", gene.span, format!("ID={id};Parent=gene:{name};transcript_id={id};tag={tag}")));
            for (feature_type, parts) in [("exon", &exons[..]), ("CDS", coding_parts)] {
                features.extend(parts.iter().map(|&part| (feature_type, part, format!("Parent={id}"))));
            }
        }
        for (feature_type, Interval { start, end }, attributes) in features {
            let phase = if feature_type == "CDS" { "0" } else { "." };
            writeln!(text, "{}\tfedvar\t{feature_type}\t{start}\t{end}\t.\t+\t{phase}\t{attributes}", contig.name)?;
        }
    }
    Ok(fs::write(path, text)?)
}

/// Returns the exons of the main transcript of `gene`, and their coding parts.
pub fn build_main_transcript(contig: &Contig, gene: &Gene) -> (Vec<Interval>, Vec<Interval>) {
    let coding_exons = gene.get_coding_exons();
    let last_index = coding_exons.len() - 1;
    let find_frame = |(index, &exon)| find_reading_frame(contig, exon, index == 0, index == last_index);
    let frames: Vec<_> = coding_exons.iter().enumerate().map(find_frame).collect();
    let mut main_exons = [&frames[..], &gene.exons[last_index + 1..]].concat();
    (main_exons[0].start, main_exons[last_index].end) = (gene.span.start, coding_exons[last_index].end);
    (main_exons, frames)
}

/// Returns the longest run of codons without an internal stop that leaves room for both splice sites in `exon`.
/// If there is one, it starts with ATG in the first coding exon, and ends with a stop in the last.
fn find_reading_frame(contig: &Contig, exon: Interval, is_first: bool, is_last: bool) -> Interval {
    const SPLICE_SITE_LENGTH: u64 = 2;
    let first_position = exon.start + SPLICE_SITE_LENGTH;
    let bases: String = contig.iter_bases(first_position, exon.base_count() - 2 * SPLICE_SITE_LENGTH).collect();
    let is_stop = |codon: &[u8]| matches!(codon, b"TAA" | b"TAG" | b"TGA");
    let measure_frame = |offset: usize| {
        let codons = bases.as_bytes()[offset..].chunks_exact(3);
        let codon_count = codons.clone().take_while(|codon| !is_stop(codon)).count();
        let has_stop = is_last && (1..codons.len()).contains(&codon_count);
        let has_start = is_first && bases[offset..].starts_with("ATG");
        (has_stop, has_start, codon_count + usize::from(has_stop), offset)
    };
    let (.., codon_count, offset) = (0..bases.len()).map(measure_frame).max().expect("an exon has bases");
    let start = first_position + offset as u64;
    Interval::new(start, start + 3 * codon_count as u64 - 1)
}

/// Writes the targets of an exome `dataset` as a BED file.
pub fn write_exome_targets(model: &Model, dataset: &Dataset, path: &Path) -> Result<()> {
    let mut text = String::new();
    for contig in &model.contigs {
        for exon in model.iter_targets(contig.index, dataset, contig.get_extent()) {
            writeln!(text, "{}\t{}\t{}", contig.name, exon.start - 1, exon.end)?;
        }
    }
    Ok(fs::write(path, text)?)
}
