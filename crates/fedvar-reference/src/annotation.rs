//! Genes, exons and coding sequences from a GFF3 or GTF file.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, MAX_POSITION, merge_intervals};
use fedvar_protocol::{Digest, Name};
use percent_encoding::percent_decode_str;

/// The deepest chain of GFF3 `Parent` attributes that is followed.
const MAX_PARENT_DEPTH: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    Gene,
    Exon,
    Cds,
}

/// One gene on one contig.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GeneLocus {
    pub name: Name,
    pub contig: ContigKey,
    intervals: [Vec<Interval>; 3],
}

impl GeneLocus {
    /// Returns the sorted union over all transcripts. It is empty if the gene has no such feature.
    pub fn get_intervals(&self, feature: Feature) -> &[Interval] {
        &self.intervals[feature as usize]
    }
}

pub struct Annotation {
    loci: Vec<GeneLocus>,
    /// Indexes into `loci`, by upper-case name or identifier.
    locus_indexes: HashMap<Name, Vec<usize>>,
    digest: Digest,
}

impl Annotation {
    pub(crate) fn open(path: &Path) -> anyhow::Result<Self> {
        let digest = blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().into();
        let mut parser = Parser::default();
        for (line_index, line) in BufReader::new(File::open(path)?).lines().enumerate() {
            let line = line?;
            if line.starts_with("##FASTA") {
                break;
            }
            if !line.starts_with('#') && !line.trim().is_empty() {
                parser.parse_line(&line).with_context(|| format!("invalid GFF3 or GTF line {}", line_index + 1))?;
            }
        }
        let annotation = parser.build_annotation(digest);
        ensure!(!annotation.loci.is_empty(), "the file has no gene");
        Ok(annotation)
    }

    /// Returns every locus of a gene symbol or identifier, in any letter case, or none if it is unknown.
    ///
    /// A gene has several loci if it is pseudoautosomal or also lies on an alternate contig.
    pub fn find_gene(&self, name: &str) -> Vec<&GeneLocus> {
        let indexes = self.locus_indexes.get(&Name::from(name.trim()).to_ascii_uppercase());
        indexes.into_iter().flatten().map(|&index| &self.loci[index]).collect()
    }

    pub(crate) fn digest(&self) -> Digest {
        self.digest
    }
}

/// An identifier is unique within a contig only.
type FeatureKey = (ContigKey, Name);

#[derive(Default)]
struct Parser {
    loci: Vec<GeneLocus>,
    locus_indexes: HashMap<Name, Vec<usize>>,
    genes: HashMap<FeatureKey, usize>,
    parents: HashMap<FeatureKey, Name>,
    /// Exons and coding sequences by parent, which can follow them in the file.
    parts: HashMap<FeatureKey, Vec<(Feature, Interval)>>,
}

/// Finds `key=value` (GFF3) or `key "value"` (GTF).
fn find_attribute<'a>(attributes: &'a str, key: &str) -> Option<&'a str> {
    let values =
        attributes.split(';').filter_map(|attribute| attribute.trim().strip_prefix(key)?.strip_prefix(['=', ' ']));
    values.map(|value| value.trim_matches('"')).find(|value| !value.is_empty())
}

impl Parser {
    fn parse_line(&mut self, line: &str) -> anyhow::Result<()> {
        let [contig, _, kind, start, end, _, _, _, attributes] = line.splitn(9, '\t').collect::<Vec<_>>()[..] else {
            bail!("expected nine fields separated by tabs");
        };
        let (contig, interval) = (ContigKey::new(contig), Interval::new(start.parse()?, end.parse()?));
        ensure!(interval.start <= interval.end && interval.end <= MAX_POSITION, "invalid range {start}-{end}");
        let find = |key| find_attribute(attributes, key);
        let (id, parent, gene_id) = (find("ID"), find("Parent"), find("gene_id"));
        // A GTF file can omit gene lines, so each of its lines extends the gene that it names.
        let is_gene = parent.is_none() && (kind.ends_with("gene") || gene_id.is_some());
        let own_gene = id.or(gene_id).or(find("Name")).filter(|_| is_gene);
        if let Some(key) = own_gene {
            let name = ["gene_name", "Name", "gene"].into_iter().find_map(find).unwrap_or(key);
            let unversioned_id = gene_id.filter(|id| id.starts_with("ENS")).and_then(|id| id.split('.').next());
            self.extend_gene((contig.clone(), key.into()), name, [Some(key), gene_id, unversioned_id], interval);
        }
        let feature = match kind {
            "exon" => Feature::Exon,
            // GTF excludes the stop codon from the CDS, and GFF3 includes it.
            "CDS" | "stop_codon" => Feature::Cds,
            _ => {
                self.parents.extend(id.zip(parent).map(|(id, parent)| ((contig, id.into()), parent.into())));
                return Ok(());
            }
        };
        for parent in parent.or(own_gene).into_iter().flat_map(|parents| parents.split(',')) {
            self.parts.entry((contig.clone(), parent.into())).or_default().push((feature, interval));
        }
        Ok(())
    }

    fn extend_gene(&mut self, key: FeatureKey, name: &str, identifiers: [Option<&str>; 3], interval: Interval) {
        let index = *self.genes.entry(key).or_insert_with_key(|(contig, _)| {
            let name = Name::from(percent_decode_str(name).decode_utf8_lossy());
            for alias in identifiers.into_iter().flatten().chain([name.as_str()]) {
                let indexes = self.locus_indexes.entry(Name::from(alias).to_ascii_uppercase()).or_default();
                indexes.push(self.loci.len());
                indexes.dedup();
            }
            self.loci.push(GeneLocus { name, contig: contig.clone(), intervals: [vec![interval], vec![], vec![]] });
            self.loci.len() - 1
        });
        let span = &mut self.loci[index].intervals[Feature::Gene as usize][0];
        *span = Interval::new(span.start.min(interval.start), span.end.max(interval.end));
    }

    fn build_annotation(mut self, digest: Digest) -> Annotation {
        for (key, parts) in self.parts {
            let ancestors =
                std::iter::successors(Some(key), |key| Some((key.0.clone(), self.parents.get(key)?.clone())));
            if let Some(&index) = ancestors.take(MAX_PARENT_DEPTH).find_map(|key| self.genes.get(&key)) {
                parts
                    .into_iter()
                    .for_each(|(feature, interval)| self.loci[index].intervals[feature as usize].push(interval));
            }
        }
        for intervals in self.loci.iter_mut().flat_map(|locus| &mut locus.intervals) {
            *intervals = merge_intervals(std::mem::take(intervals));
            intervals.shrink_to_fit();
        }
        Annotation { loci: self.loci, locus_indexes: self.locus_indexes, digest }
    }
}
