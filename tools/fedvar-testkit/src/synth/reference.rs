//! The reference FASTA, the gene annotation and the exome targets.

use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::Result;
use fedvar_genome::interval::Interval;
use rayon::prelude::*;

use crate::model::Model;
use crate::model::cohort::Dataset;
use crate::model::genome::Contig;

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

/// Writes a GFF3 file with one transcript for each gene. Every exon but the last is coding.
pub fn write_annotation(model: &Model, path: &Path) -> Result<()> {
    let mut text = "##gff-version 3\n".to_owned();
    for (gene, number) in model.genes.iter().zip(1..) {
        let name = &gene.name;
        let mut features = vec![
            ("gene", gene.span, format!("ID=gene:{name};Name={name}")),
            ("mRNA", gene.span, format!("ID=transcript:{name};Parent=gene:{name};transcript_id=NM_9{number:05}.1")),
        ];
        for (feature_type, exons) in [("exon", &gene.exons[..]), ("CDS", gene.get_coding_exons())] {
            features.extend(exons.iter().map(|&exon| (feature_type, exon, format!("Parent=transcript:{name}"))));
        }
        for (feature_type, span, mut attributes) in features {
            let contig = &model.contigs[gene.contig_index];
            if feature_type == "CDS" {
                attributes += &format_recoded_stops(contig, span);
            }
            let contig_name = &contig.name;
            let phase = if feature_type == "CDS" { "0" } else { "." };
            let (start, end) = (span.start, span.end);
            writeln!(text, "{contig_name}\tfedvar\t{feature_type}\t{start}\t{end}\t.\t+\t{phase}\t{attributes}")?;
        }
    }
    Ok(fs::write(path, text)?)
}

/// The sequence is random, so each stop codon of a coding `exon` is declared as translated.
fn format_recoded_stops(contig: &Contig, exon: Interval) -> String {
    let is_stop =
        |&start: &u64| ["TAA", "TAG", "TGA"].iter().any(|codon| codon.chars().eq(contig.iter_bases(start, 3)));
    let starts = (exon.start..exon.end).step_by(3).filter(is_stop);
    let exceptions: Vec<_> = starts.map(|start| format!("(pos:{start}..{}%2Caa:OTHER)", start + 2)).collect();
    if exceptions.is_empty() { String::new() } else { format!(";transl_except={}", exceptions.join(",")) }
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
