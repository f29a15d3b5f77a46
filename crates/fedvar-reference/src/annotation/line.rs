//! One feature line of a GFF3 or GTF file, reduced to the fields that queries need.

use std::borrow::Cow;

use anyhow::{Context, ensure};
use fedvar_genome::Name;
use fedvar_genome::interval::{Interval, MAX_POSITION};
use noodles_gff::feature::Record;
use noodles_gff::feature::record::{Attributes, Phase, Strand};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LineKind {
    Gene,
    Exon,
    Cds,
    StopCodon,
    Selenocysteine,
    /// RefSeq's alignment of one exon of a transcript.
    Alignment,
    /// A whole contig.
    Contig,
    /// A part of a transcript that its exons and its coding sequence imply.
    OtherPart,
    /// Anything else, which can be the parent of exons.
    Transcript,
}

/// How strongly an annotation recommends a transcript for its gene.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum TranscriptRank {
    #[default]
    Other,
    Canonical,
    ManeSelect,
}

#[derive(Default)]
pub(super) struct LineAttributes {
    pub id: Option<Name>,
    pub parents: Vec<Name>,
    pub name: Option<Name>,
    pub gene_id: Option<Name>,
    pub gene_name: Option<Name>,
    pub aliases: Vec<Name>,
    pub transcript_id: Option<Name>,
    /// Ensembl states it apart from the identifier.
    pub transcript_version: Option<Name>,
    pub exon_number: Option<u32>,
    pub rank: TranscriptRank,
    /// The transcript has bases that the contig lacks, or the reverse.
    pub has_gaps: bool,
    pub lacks_start_codon: bool,
    pub is_pseudo: bool,
    pub lacks_stop_codon: bool,
    pub has_recoded_stop: bool,
    pub has_selenocysteine: bool,
    has_sequence_exception: bool,
    has_substitution_note: bool,
}

pub(super) struct FeatureLine {
    pub is_gtf: bool,
    pub contig_name: Name,
    pub kind: LineKind,
    pub interval: Interval,
    pub strand: Strand,
    /// The bases before the first whole codon.
    pub phase: u8,
    pub attributes: LineAttributes,
}

impl FeatureLine {
    pub fn parse(text: &[u8]) -> anyhow::Result<Self> {
        let attributes =
            text.splitn(9, |&byte| byte == b'\t').nth(8).context("expected nine fields separated by tabs")?;
        if attributes.iter().find(|byte| b"= ".contains(byte)) == Some(&b' ') {
            let mut line = noodles_gtf::Line::default();
            noodles_gtf::io::Reader::new(text).read_line(&mut line)?;
            let record = line.as_record().context("expected a feature")??;
            Self::from_record(&record, &record.attributes().context("invalid GTF attributes")?, true)
        } else {
            let mut line = noodles_gff::Line::default();
            noodles_gff::io::Reader::new(text).read_line(&mut line)?;
            let record = line.as_record().context("expected a feature")??;
            Self::from_record(&record, &record.attributes(), false)
        }
    }

    fn from_record(record: &dyn Record, fields: &dyn Attributes, is_gtf: bool) -> anyhow::Result<Self> {
        let start = record.feature_start().context("invalid start")?.get() as u64;
        let end = record.feature_end().context("invalid end")?.get() as u64;
        ensure!(start <= end && end <= MAX_POSITION, "invalid range {start}-{end}");
        let interval = Interval::new(start, end);
        let mut attributes = LineAttributes::default();
        for field in fields.iter() {
            let (key, values) = field.context("invalid attributes")?;
            ensure!(!key.starts_with(b"\""), "the attributes are in quotation marks, as a spreadsheet saves them");
            for value in values.iter() {
                attributes.add_value(key.trim_ascii(), decode_text(&value?).trim(), interval);
            }
        }
        attributes.has_gaps |= attributes.has_sequence_exception && !attributes.has_substitution_note;
        Ok(Self {
            is_gtf,
            contig_name: decode_text(&record.reference_sequence_name()).trim().into(),
            kind: classify_type(decode_text(&record.ty()).trim()),
            interval,
            strand: record.strand().unwrap_or(Strand::Unknown),
            phase: match record.phase() {
                Some(Ok(Phase::One)) => 1,
                Some(Ok(Phase::Two)) => 2,
                _ => 0,
            },
            attributes,
        })
    }
}

fn decode_text(bytes: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(bytes)
}

fn classify_type(name: &str) -> LineKind {
    match Name::from(name).to_ascii_lowercase().as_str() {
        "exon" | "pseudogenic_exon" | "noncoding_exon" => LineKind::Exon,
        "cds" => LineKind::Cds,
        "stop_codon" => LineKind::StopCodon,
        "cdna_match" => LineKind::Alignment,
        "region" | "chromosome" => LineKind::Contig,
        name if name.ends_with("selenocysteine") => LineKind::Selenocysteine,
        "start_codon" | "intron" => LineKind::OtherPart,
        name if name.ends_with("utr") => LineKind::OtherPart,
        name if name.ends_with("gene") => LineKind::Gene,
        _ => LineKind::Transcript,
    }
}

impl LineAttributes {
    fn add_value(&mut self, key: &[u8], value: &str, interval: Interval) {
        let contains_any = |words: &[&str]| words.iter().any(|word| value.contains(word));
        match (key, value) {
            (_, "") => {}
            (b"ID", _) => self.id = Some(value.into()),
            (b"Parent", _) => self.parents.push(value.into()),
            (b"Name", _) => self.name = Some(value.into()),
            (b"gene_id" | b"geneID", _) => self.gene_id = Some(value.into()),
            (b"gene_name", _) => self.gene_name = Some(value.into()),
            (b"gene", _) => _ = self.gene_name.get_or_insert_with(|| value.into()),
            (b"gene_synonym" | b"Alias" | b"hgnc_id", _) => self.aliases.push(value.into()),
            (b"transcript_id", _) => self.transcript_id = Some(value.into()),
            (b"transcript_version" | b"version", _) => self.transcript_version = Some(value.into()),
            (b"exon_number", _) => self.exon_number = value.parse().ok(),
            (b"tag", "MANE_Select" | "MANE Select") => self.rank = TranscriptRank::ManeSelect,
            (b"tag", "Ensembl_canonical" | "RefSeq Select" | "RefSeq_Select" | "canonical") => {
                self.rank = self.rank.max(TranscriptRank::Canonical);
            }
            (b"tag", "cds_start_NF") => self.lacks_start_codon = true,
            (b"pseudo", "true") => self.is_pseudo = true,
            (b"partial", "true") => self.has_gaps = true,
            // GENCODE's lifted annotation: bases of the feature were not lifted, or the contig has an insertion in it.
            (b"remap_status", "partial" | "full_fragment") => self.has_gaps = true,
            (b"tag", "cds_end_NF") => self.lacks_stop_codon = true,
            (b"tag", "seleno") => self.has_selenocysteine = true,
            (b"transl_except", _) if value.contains("aa:Sec") => self.has_selenocysteine = true,
            (b"tag", "stop_codon_readthrough") | (b"transl_except", _) => self.has_recoded_stop = true,
            (b"Gap", _) => self.has_gaps |= value.contains(['I', 'D', 'F', 'R']),
            (b"gap_count", _) => self.has_gaps |= value != "0",
            (b"Target", _) => self.add_alignment_target(value, interval),
            (b"exception", _) => self.has_sequence_exception |= contains_any(&["annotated by", "discrepancy"]),
            // "The RefSeq transcript has 1 substitution, 1 frameshift and aligns at 99% coverage compared to this..."
            (b"Note" | b"note", _) if contains_any(&["The RefSeq ", "this genomic sequence"]) => {
                self.has_gaps |= contains_any(&["frameshift", "indel", "coverage", "inserted", "deleted", "added"]);
                self.has_substitution_note |= value.contains("substitut");
            }
            _ => {}
        }
    }

    /// `target` is `TRANSCRIPT START END [STRAND]`.
    fn add_alignment_target(&mut self, target: &str, interval: Interval) {
        if let [id, start, end, ..] = target.split(' ').collect::<Vec<_>>()[..] {
            self.transcript_id.get_or_insert_with(|| id.into());
            let bounds = start.parse::<u64>().ok().zip(end.parse().ok());
            self.has_gaps |= bounds.is_some_and(|(start, end)| start.abs_diff(end) != interval.end - interval.start);
        }
    }
}
