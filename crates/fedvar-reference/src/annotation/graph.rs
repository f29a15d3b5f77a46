//! The features of an annotation with their parents, which can be in any order and can be missing.

use std::collections::{HashMap, HashSet};

use fedvar_genome::Name;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, merge_intervals};
use fedvar_genome::transcript::Transcript;
use itertools::Itertools;
use noodles_gff::feature::record::Strand;

use super::line::{FeatureLine, LineAttributes, LineKind, TranscriptRank};
use super::{AnnotatedTranscript, Annotation, Feature, GeneLocus};

/// Ensembl and UCSC write a gap in a transcript's alignment as an intron of at most this length.
const MAX_FRAMESHIFT_INTRON_LENGTH: u64 = 5;

/// An identifier is unique within a contig only.
type FeatureKey = (ContigKey, Name);

/// A gene or a transcript, whether it has a line or only children.
struct Node {
    key: FeatureKey,
    is_gene: bool,
    strand: Strand,
    /// The intervals of its own lines.
    spans: Vec<Interval>,
    /// Those of its own line, completed from the lines of its parts.
    attributes: LineAttributes,
    exons: Vec<Interval>,
    exon_numbers: Vec<u32>,
    /// Each interval of the coding sequence, and its phase.
    coding_parts: Vec<(Interval, u8)>,
    has_stop_codon: bool,
}

#[derive(Default)]
pub(super) struct FeatureGraph {
    nodes: Vec<Node>,
    node_indexes: HashMap<FeatureKey, usize>,
    /// The transcripts whose alignment lines state a gap.
    gapped_transcripts: HashSet<FeatureKey>,
}

impl FeatureGraph {
    pub fn add_line(&mut self, line: FeatureLine) {
        let attributes = &line.attributes;
        let gtf_id = attributes.transcript_id.as_ref().filter(|_| line.is_gtf);
        match line.kind {
            LineKind::Contig | LineKind::OtherPart => {}
            LineKind::Alignment => {
                let id = attributes.transcript_id.clone().filter(|_| attributes.has_gaps);
                self.gapped_transcripts.extend(id.map(|id| (ContigKey::new(&line.contig_name), id)));
            }
            LineKind::Gene | LineKind::Transcript => {
                let id = attributes.id.as_ref().or(gtf_id.filter(|_| line.kind != LineKind::Gene));
                if id.is_some() || attributes.gene_id.is_some() || line.kind == LineKind::Gene {
                    self.find_or_add_node(id, &line).add_own_line(line);
                }
            }
            _ if attributes.parents.is_empty() => {
                let id = [&attributes.transcript_id, &attributes.gene_id, &attributes.gene_name];
                self.find_or_add_node(id.into_iter().flatten().next(), &line).add_part(&line);
            }
            _ => attributes.parents.iter().for_each(|id| self.find_or_add_node(Some(id), &line).add_part(&line)),
        }
    }

    fn find_or_add_node(&mut self, id: Option<&Name>, line: &FeatureLine) -> &mut Node {
        let key = (ContigKey::new(&line.contig_name), id.cloned().unwrap_or_default());
        let index = self.node_indexes.get(&key).copied().filter(|_| id.is_some());
        let index = index.filter(|&index| !self.nodes[index].is_other_copy(line)).unwrap_or_else(|| {
            self.node_indexes.insert(key.clone(), self.nodes.len());
            self.nodes.push(Node::new(key, line));
            self.nodes.len() - 1
        });
        &mut self.nodes[index]
    }

    /// Adds the genes, the transcripts and the orphaned parts to `annotation`.
    pub fn fill_annotation(self, annotation: &mut Annotation) {
        let mut genes = GeneIndex::default();
        for (node_index, node) in self.nodes.iter().enumerate().filter(|(_, node)| node.is_gene) {
            let locus_index = genes.add_gene(node, annotation);
            genes.indexes_by_node.insert(node_index, locus_index);
        }
        for (node_index, node) in self.nodes.iter().enumerate() {
            let locus_indexes = self.find_genes(node_index, &mut genes, annotation);
            if locus_indexes.is_empty() {
                annotation.orphaned_parts.extend(node.iter_parts().map(|part| (node.key.0.clone(), part)));
            }
            for &locus_index in &locus_indexes {
                node.extend_locus(&mut annotation.loci[locus_index]);
            }
            if node.iter_parts().next().is_some() {
                annotation.add_transcript(self.build_transcript(node), &locus_indexes);
            }
        }
        for intervals in annotation.loci.iter_mut().flat_map(|locus| &mut locus.intervals) {
            *intervals = merge_intervals(std::mem::take(intervals));
            intervals.shrink_to_fit();
        }
    }

    /// Returns the loci of the genes among a node's ancestors. Attributes stand in for an ancestor without a line.
    fn find_genes(&self, node_index: usize, genes: &mut GeneIndex, annotation: &mut Annotation) -> Vec<usize> {
        let has_parts = self.nodes[node_index].iter_parts().next().is_some();
        let (mut pending_indexes, mut visited_indexes) = (vec![node_index], HashSet::from([node_index]));
        let mut locus_indexes = Vec::new();
        while let Some(index) = pending_indexes.pop() {
            let node = &self.nodes[index];
            let mut has_every_parent = !node.attributes.parents.is_empty();
            for parent in &node.attributes.parents {
                match self.node_indexes.get(&(node.key.0.clone(), parent.clone())) {
                    Some(&parent_index) if visited_indexes.insert(parent_index) => pending_indexes.push(parent_index),
                    Some(_) => {}
                    None => has_every_parent = false,
                }
            }
            let is_root = !node.spans.is_empty() && node.attributes.parents.is_empty();
            if let Some(&locus_index) = genes.indexes_by_node.get(&index) {
                locus_indexes.push(locus_index);
            } else if !has_every_parent && (node.get_gene_key().is_some() || is_root && has_parts) {
                locus_indexes.push(genes.find_gene(node).unwrap_or_else(|| genes.add_gene(node, annotation)));
            }
        }
        locus_indexes
    }

    fn build_transcript(&self, node: &Node) -> AnnotatedTranscript {
        let (attributes, is_reverse) = (&node.attributes, node.strand == Strand::Reverse);
        let own_id = ["transcript:", "rna-", "gene-"].iter().find_map(|prefix| node.key.1.strip_prefix(prefix));
        let accession = attributes.name.as_deref().filter(|name| super::is_transcript_accession(name));
        let mut id = Name::from(attributes.transcript_id.as_deref().or(accession).or(own_id).unwrap_or(&node.key.1));
        if let Some(version) = attributes.transcript_version.as_ref().filter(|_| !id.contains('.')) {
            id = format!("{id}.{version}").into();
        }
        let exons = node.list_exons();
        let coding_parts = node.coding_parts.iter();
        let first_coding_part = if is_reverse { coding_parts.max() } else { coding_parts.min() };
        let phase = first_coding_part.map_or(0, |&(_, phase)| u64::from(phase));
        let has_gaps = attributes.has_gaps
            || self.gapped_transcripts.contains(&(node.key.0.clone(), id.clone()))
            || exons.windows(2).any(|pair| pair[1].start <= pair[0].end + MAX_FRAMESHIFT_INTRON_LENGTH + 1);
        let mut transcript = Transcript {
            exons: if has_gaps { merge_intervals(exons) } else { exons },
            is_reverse,
            coding_span: node.coding_parts.iter().map(|part| part.0).reduce(Interval::enclose),
            has_stop_codon: node.has_stop_codon && !attributes.lacks_stop_codon,
            has_incomplete_end: attributes.lacks_stop_codon,
            has_recoded_stop: attributes.has_recoded_stop || attributes.has_selenocysteine,
            has_selenocysteine: attributes.has_selenocysteine,
            is_approximate: has_gaps || attributes.lacks_start_codon || phase > 0,
        };
        transcript.skip_coding_bases(phase);
        let layout = (is_reverse || node.strand == Strand::Forward).then_some(transcript);
        AnnotatedTranscript {
            id,
            gene: Name::default(),
            contig: node.key.0.clone(),
            rank: attributes.rank,
            layout,
            has_gaps,
            is_pseudo: attributes.is_pseudo,
        }
    }
}

/// Indexes into [`Annotation::loci`].
#[derive(Default)]
struct GeneIndex {
    indexes_by_node: HashMap<usize, usize>,
    indexes_by_key: HashMap<FeatureKey, usize>,
}

impl GeneIndex {
    fn find_gene(&self, node: &Node) -> Option<usize> {
        self.indexes_by_key.get(&(node.key.0.clone(), node.get_gene_key().unwrap_or(&node.key.1).clone())).copied()
    }

    /// Adds the gene that `node` is, or that its attributes name.
    fn add_gene(&mut self, node: &Node, annotation: &mut Annotation) -> usize {
        let attributes = &node.attributes;
        let is_own_gene = node.is_gene || node.get_gene_key().is_none();
        let own_name = attributes.name.as_ref().filter(|_| is_own_gene);
        let own_id = Some(&node.key.1).filter(|id| is_own_gene && !id.is_empty());
        let names: Vec<_> = [attributes.gene_name.as_ref(), own_name, attributes.gene_id.as_ref(), own_id]
            .into_iter()
            .flatten()
            .collect();
        let aliases = if is_own_gene { &attributes.aliases[..] } else { &[] };
        let index = annotation.add_gene(&node.key.0, &names, aliases);
        for name in names {
            self.indexes_by_key.entry((node.key.0.clone(), name.clone())).or_insert(index);
        }
        index
    }
}

impl Node {
    fn new(key: FeatureKey, line: &FeatureLine) -> Self {
        Self {
            key,
            is_gene: false,
            strand: line.strand,
            spans: Vec::new(),
            attributes: LineAttributes::default(),
            exons: Vec::new(),
            exon_numbers: Vec::new(),
            coding_parts: Vec::new(),
            // GTF excludes the stop codon from the CDS, and GFF3 includes it.
            has_stop_codon: !line.is_gtf,
        }
    }

    /// UCSC's GTF files can use one identifier for each place to which a transcript aligns.
    fn is_other_copy(&self, line: &FeatureLine) -> bool {
        let repeats_exon_number = line.kind == LineKind::Exon
            && line.attributes.exon_number.is_some_and(|number| self.exon_numbers.contains(&number))
            && !self.exons.contains(&line.interval);
        let is_outside = self.spans.first().is_some_and(|span| !span.overlaps(line.interval));
        line.is_gtf && (line.strand != self.strand || repeats_exon_number || is_outside)
    }

    fn add_own_line(&mut self, line: FeatureLine) {
        self.add_shared_attributes(&line.attributes);
        self.is_gene |= line.kind == LineKind::Gene;
        self.spans.push(line.interval);
        self.attributes.name = self.attributes.name.take().or(line.attributes.name);
        self.attributes.parents.extend(line.attributes.parents);
        self.attributes.aliases.extend(line.attributes.aliases);
    }

    fn add_part(&mut self, line: &FeatureLine) {
        self.add_shared_attributes(&line.attributes);
        self.has_stop_codon |= line.kind == LineKind::StopCodon;
        if line.kind == LineKind::Exon {
            self.exons.push(line.interval);
            self.exon_numbers.extend(line.attributes.exon_number);
        } else if line.kind == LineKind::Selenocysteine {
            self.attributes.has_selenocysteine = true;
        } else {
            self.coding_parts.push((line.interval, line.phase));
        }
    }

    /// Takes the attributes that a transcript's line and the lines of its parts can all state.
    fn add_shared_attributes(&mut self, other: &LineAttributes) {
        let attributes = &mut self.attributes;
        for (value, other_value) in
            [(&mut attributes.gene_id, &other.gene_id), (&mut attributes.gene_name, &other.gene_name)]
        {
            if value.is_none() {
                value.clone_from(other_value);
            }
        }
        // An Ensembl exon has its own `version`, and no `transcript_id`.
        if attributes.transcript_id.is_none() {
            attributes.transcript_id.clone_from(&other.transcript_id);
            attributes.transcript_version = other.transcript_id.as_ref().and(other.transcript_version.clone());
        }
        attributes.rank = TranscriptRank::max(attributes.rank, other.rank);
        attributes.has_gaps |= other.has_gaps;
        attributes.lacks_start_codon |= other.lacks_start_codon;
        attributes.is_pseudo |= other.is_pseudo;
        attributes.lacks_stop_codon |= other.lacks_stop_codon;
        attributes.has_recoded_stop |= other.has_recoded_stop;
        attributes.has_selenocysteine |= other.has_selenocysteine;
    }

    fn get_gene_key(&self) -> Option<&Name> {
        self.attributes.gene_id.as_ref().or(self.attributes.gene_name.as_ref())
    }

    fn iter_parts(&self) -> impl Iterator<Item = Interval> {
        self.exons.iter().copied().chain(self.coding_parts.iter().map(|part| part.0))
    }

    /// Returns the sorted exons. Without exon lines, they are the coding parts, of which GTF has the stop codon apart.
    fn list_exons(&self) -> Vec<Interval> {
        if !self.exons.is_empty() {
            return self.exons.iter().copied().sorted_unstable().dedup().collect();
        }
        let join_adjacent = |left: Interval, right: Interval| {
            if left.end + 1 == right.start { Ok(left.enclose(right)) } else { Err((left, right)) }
        };
        self.iter_parts().sorted_unstable().dedup().coalesce(join_adjacent).collect()
    }

    /// A gene covers its own lines and its transcripts, and not the bases between two copies.
    fn extend_locus(&self, locus: &mut GeneLocus) {
        let is_in_span = |part: Interval| self.spans.iter().any(|span| span.contains(part));
        let spans = &mut locus.intervals[Feature::Gene as usize];
        spans.extend(&self.spans);
        if !self.iter_parts().all(is_in_span) {
            spans.extend(self.iter_parts().reduce(Interval::enclose));
        }
        let coding_parts: Vec<_> = self.coding_parts.iter().map(|part| part.0).collect();
        locus.intervals[Feature::Exon as usize].extend(if self.exons.is_empty() { &coding_parts } else { &self.exons });
        locus.intervals[Feature::Cds as usize].extend(coding_parts);
    }
}
