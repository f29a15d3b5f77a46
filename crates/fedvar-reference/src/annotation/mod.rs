//! Genes and transcripts from a GFF3 or GTF file.

mod graph;
mod line;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::sync::OnceLock;

use anyhow::{Context, bail, ensure};
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::assembly_names::{find_conflict, identify_contig_assembly, list_named_assemblies};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::transcript::Transcript;
use fedvar_protocol::catalog::PinnedReference;
use fedvar_protocol::{Digest, Name};
use itertools::Itertools;
use rayon::prelude::*;

use self::graph::FeatureGraph;
pub use self::line::TranscriptRank;
use self::line::{FeatureLine, LineKind};
use crate::hash_file;

/// The lines that are parsed in parallel.
const BATCH_LINE_COUNT: usize = 16_384;
const BIN_BASE_COUNT: u64 = 1 << 20;
const MAX_SUGGESTION_COUNT: usize = 5;
const MAX_SUGGESTION_DISTANCE: usize = 2;
/// The directives and comments in which Ensembl, RefSeq and GENCODE name the assembly.
const ASSEMBLY_DIRECTIVES: [&str; 5] = ["genome-build", "genome-version", "genome_build", "assembly", "description"];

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
    transcript_indexes: Vec<usize>,
}

impl GeneLocus {
    /// Returns the sorted union over all transcripts. It is empty if the gene has no such feature.
    pub fn get_intervals(&self, feature: Feature) -> &[Interval] {
        &self.intervals[feature as usize]
    }
}

/// One transcript at one location.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AnnotatedTranscript {
    /// With its version, if the annotation states one.
    pub id: Name,
    /// The symbol of its first gene. It is empty if the annotation has none.
    pub gene: Name,
    pub contig: ContigKey,
    pub rank: TranscriptRank,
    /// `None` if the transcript has no strand.
    pub layout: Option<Transcript>,
    /// It has bases that the contig lacks, or the reverse, so its frame can change within `layout`.
    pub has_gaps: bool,
    /// The annotation states that its coding sequence is not translated.
    pub is_pseudo: bool,
}

impl AnnotatedTranscript {
    /// Returns `None` if the transcript is incomplete, has no strand, or aligns with gaps.
    pub fn get_alignment(&self) -> Option<&Transcript> {
        self.layout.as_ref().filter(|layout| !layout.is_approximate)
    }
}

/// Indexes by upper-case name.
type NameIndex = HashMap<Name, Vec<usize>>;

#[derive(Default)]
pub struct Annotation {
    loci: Vec<GeneLocus>,
    locus_indexes: NameIndex,
    alias_indexes: NameIndex,
    /// By contig and by position divided by [`BIN_BASE_COUNT`].
    locus_indexes_by_bin: OnceLock<HashMap<(ContigKey, u64), Vec<usize>>>,
    transcripts: Vec<AnnotatedTranscript>,
    /// By identifier without its version.
    transcript_indexes: NameIndex,
    /// Exons and coding sequences whose gene is unknown.
    orphaned_parts: Vec<(ContigKey, Interval)>,
    /// Each assembly that a directive or a contig's length identifies.
    stated_assemblies: BTreeSet<&'static str>,
    /// The last position of any feature, by the contig's spelling.
    contig_ends: BTreeMap<Name, u64>,
    /// The greatest of `contig_ends`.
    last_position: u64,
    digest: Digest,
}

impl Annotation {
    pub fn list_loci(&self) -> &[GeneLocus] {
        &self.loci
    }

    pub(crate) fn open(path: &Path) -> anyhow::Result<Self> {
        let mut annotation = Self { digest: hash_file(path)?, ..Self::default() };
        let mut graph = FeatureGraph::default();
        let lines = BufReader::new(File::open(path)?).split(b'\n');
        let lines = lines.take_while(|line| !line.as_ref().is_ok_and(|line| line.starts_with(b"##FASTA")));
        for (batch_index, batch) in lines.chunks(BATCH_LINE_COUNT).into_iter().enumerate() {
            let batch: Vec<_> = batch.try_collect()?;
            let has_bare_return = batch.iter().any(|text| trim_line(text).contains(&b'\r'));
            ensure!(!has_bare_return, "a line ends with a carriage return alone; save the file with line feeds");
            let parse_line = |text| Some(trim_line(text)).filter(|text| is_feature(text)).map(FeatureLine::parse);
            let features: Vec<_> = batch.par_iter().map(|text| parse_line(text)).collect();
            for (index, feature) in features.into_iter().enumerate() {
                let Some(feature) = feature else {
                    annotation.add_comment(&String::from_utf8_lossy(trim_line(&batch[index])));
                    continue;
                };
                let line_number = batch_index * BATCH_LINE_COUNT + index + 1;
                let feature = feature.with_context(|| format!("invalid GFF3 or GTF line {line_number}"))?;
                annotation.add_extent(&feature);
                graph.add_line(feature);
            }
        }
        graph.fill_annotation(&mut annotation);
        ensure!(!annotation.loci.is_empty(), "the file has no gene");
        Ok(annotation)
    }

    fn add_comment(&mut self, comment: &str) {
        let directive = comment.trim_start_matches(['#', '!', ' ']);
        if let ["sequence-region", name, _, end] = directive.split_whitespace().collect::<Vec<_>>()[..] {
            self.stated_assemblies.extend(identify_contig_assembly(name, end.parse().ok()));
        } else if ASSEMBLY_DIRECTIVES.iter().any(|key| directive.starts_with(key)) {
            // GENCODE writes "of the human genome (GRCh38), version 44, mapped to GRCh37".
            self.stated_assemblies.extend(list_named_assemblies(directive).pop());
        }
    }

    fn add_extent(&mut self, line: &FeatureLine) {
        if line.kind == LineKind::Contig {
            self.stated_assemblies.extend(identify_contig_assembly(&line.contig_name, Some(line.interval.end)));
        } else {
            let end = self.contig_ends.entry(line.contig_name.clone()).or_default();
            *end = line.interval.end.max(*end);
            self.last_position = self.last_position.max(*end);
        }
    }

    /// The first of `names` is the gene's symbol.
    fn add_gene(&mut self, contig: &ContigKey, names: &[&Name], aliases: &[Name]) -> usize {
        let index = self.loci.len();
        for name in names {
            add_name(&mut self.locus_indexes, name, index);
            if name.starts_with("ENS") {
                add_name(&mut self.locus_indexes, remove_version(name), index);
            }
        }
        aliases.iter().for_each(|alias| add_name(&mut self.alias_indexes, alias, index));
        if contig.as_str() == "MT" {
            // RefSeq has the approved symbol `MT-CO1` as the alias `MTCO1`, and `MT-ND4` as `ND4`.
            let suffixes = aliases.iter().filter_map(|alias| alias.strip_prefix("MT"));
            for suffix in suffixes.chain(names.first().map(|name| name.as_str())).filter(|name| !name.contains('-')) {
                add_name(&mut self.alias_indexes, &format!("MT-{suffix}"), index);
            }
        }
        self.loci.push(GeneLocus {
            name: names.first().map_or_else(Name::default, |&name| name.clone()),
            contig: contig.clone(),
            intervals: Default::default(),
            transcript_indexes: Vec::new(),
        });
        index
    }

    fn add_transcript(&mut self, mut transcript: AnnotatedTranscript, locus_indexes: &[usize]) {
        let index = self.transcripts.len();
        transcript.gene = locus_indexes.first().map_or_else(Name::default, |&index| self.loci[index].name.clone());
        // UCSC and GENCODE mark a further copy with a suffix such as `_2`, `_dup1` or `_PAR_Y`.
        if is_transcript_accession(&transcript.id)
            && let Some((length, _)) = transcript.id.match_indices('_').find(|&(index, _)| index > "LRG".len())
        {
            transcript.id.truncate(length);
        }
        add_name(&mut self.transcript_indexes, remove_version(&transcript.id), index);
        locus_indexes.iter().for_each(|&locus_index| self.loci[locus_index].transcript_indexes.push(index));
        self.transcripts.push(transcript);
    }

    /// Refuses an annotation of another build, and one with exons that belong to no gene.
    pub(crate) fn validate(&self, assembly_id: &str, reference: Option<&PinnedReference>) -> anyhow::Result<()> {
        let by_accession = self.contig_ends.keys().filter_map(|name| identify_contig_assembly(name, None));
        let mut stated_assemblies = self.stated_assemblies.iter().copied().chain(by_accession);
        if let Some(conflict) = stated_assemblies.find_map(|stated| find_conflict(stated, assembly_id)) {
            bail!(conflict);
        }
        for (name, &end) in &self.contig_ends {
            let key = ContigKey::new(name);
            let in_reference = reference.and_then(|reference| Some(reference.contigs.get(&key)?.base_count));
            let base_count = in_reference.or_else(|| HumanAssembly::from_name(assembly_id)?.get_contig_length(&key));
            // A feature of the circular mitochondrial genome can continue past its end.
            if let Some(base_count) = base_count.filter(|&base_count| end > base_count && key.as_str() != "MT") {
                bail!("it is of another build: a feature ends at {name}:{end}, and the contig has {base_count} bases");
            }
        }
        if let Some((contig, Interval { start, end })) = self.orphaned_parts.first() {
            bail!("the exon or CDS at {contig}:{start}-{end} has no gene; add the line of its Parent, or a gene_id");
        }
        Ok(())
    }

    /// Returns every locus of a gene symbol or identifier, in any letter case, or none if it is unknown.
    ///
    /// A gene has several loci if it is pseudoautosomal or also lies on an alternate contig.
    pub fn find_gene(&self, name: &str) -> Vec<&GeneLocus> {
        find_name(&self.locus_indexes, name).map(|index| &self.loci[index]).collect()
    }

    /// Returns the first gene that overlaps `interval`, and a coding one if there is any.
    pub fn find_overlapping_gene(&self, contig: &ContigKey, interval: Interval) -> Option<&GeneLocus> {
        let loci = self
            .loci
            .iter()
            .filter(|locus| locus.contig == *contig && overlaps_any(locus.get_intervals(Feature::Gene), interval));
        loci.min_by_key(|locus| locus.get_intervals(Feature::Cds).is_empty())
    }

    /// Returns the genes that overlap `interval`.
    pub fn list_genes_in(&self, contig: &ContigKey, interval: Interval) -> Vec<&GeneLocus> {
        let indexes_by_bin = self.locus_indexes_by_bin.get_or_init(|| {
            let entries = self.loci.iter().enumerate().flat_map(|(index, locus)| {
                let spans = locus.get_intervals(Feature::Gene).iter();
                let bins = spans.flat_map(|span| span.start / BIN_BASE_COUNT..=span.end / BIN_BASE_COUNT);
                bins.dedup().map(move |bin| ((locus.contig.clone(), bin), index))
            });
            entries.into_group_map()
        });
        let last_position = interval.end.min(self.last_position);
        let bins = interval.start / BIN_BASE_COUNT..=last_position / BIN_BASE_COUNT;
        let indexes = bins.filter_map(|bin| indexes_by_bin.get(&(contig.clone(), bin))).flatten();
        let overlaps_interval =
            |&&index: &&usize| overlaps_any(self.loci[index].get_intervals(Feature::Gene), interval);
        indexes.filter(overlaps_interval).sorted().dedup().map(|&index| &self.loci[index]).collect()
    }

    /// Returns the transcripts of the genes that contain `position`.
    pub fn list_transcripts_at(&self, contig: &ContigKey, position: u64) -> Vec<&AnnotatedTranscript> {
        let genes = self.list_genes_in(contig, Interval::new(position, position));
        genes.into_iter().flat_map(|locus| self.list_transcripts(locus)).collect()
    }

    /// Returns the symbols of the genes that have `alias`.
    pub fn find_alias(&self, alias: &str) -> Vec<&Name> {
        find_name(&self.alias_indexes, alias).map(|index| &self.loci[index].name).unique().collect()
    }

    /// Yields each symbol, alias and identifier in upper case, except for the usual accessions of transcripts.
    pub fn list_names(&self) -> impl Iterator<Item = &Name> {
        let transcripts = self.transcript_indexes.keys().filter(|id| !is_transcript_accession(id));
        self.locus_indexes.keys().chain(self.alias_indexes.keys()).chain(transcripts)
    }

    /// Returns the symbols that are closest to the unknown `name`.
    pub fn suggest_genes(&self, name: &str) -> Vec<&Name> {
        let name = name.trim().to_ascii_uppercase();
        let mut candidates = Vec::new();
        for symbol in self.loci.iter().map(|locus| &locus.name) {
            if symbol.len().abs_diff(name.len()) <= MAX_SUGGESTION_DISTANCE {
                let distance = strsim::osa_distance(&symbol.to_ascii_uppercase(), &name);
                candidates.extend((distance <= MAX_SUGGESTION_DISTANCE).then_some((distance, symbol)));
            }
        }
        candidates.into_iter().sorted().dedup().take(MAX_SUGGESTION_COUNT).map(|(_, symbol)| symbol).collect()
    }

    /// Returns whether `locus` may lack exons. Only an annotation that version 0.1 registered can have such a locus.
    pub fn overlaps_orphaned_part(&self, locus: &GeneLocus) -> bool {
        let spans = locus.get_intervals(Feature::Gene);
        self.orphaned_parts.iter().any(|(contig, part)| *contig == locus.contig && overlaps_any(spans, *part))
    }

    /// Returns every version and every copy of the transcript `id`.
    pub fn find_transcripts(&self, id: &str) -> Vec<&AnnotatedTranscript> {
        find_name(&self.transcript_indexes, remove_version(id)).map(|index| &self.transcripts[index]).collect()
    }

    pub fn list_transcripts(&self, locus: &GeneLocus) -> Vec<&AnnotatedTranscript> {
        locus.transcript_indexes.iter().map(|&index| &self.transcripts[index]).collect()
    }

    pub(crate) fn digest(&self) -> Digest {
        self.digest
    }
}

/// Returns whether `name` has the prefix of a RefSeq, Ensembl or LRG transcript.
pub fn is_transcript_accession(name: &str) -> bool {
    let name = Name::from(name).to_ascii_uppercase();
    ["NM_", "NR_", "XM_", "XR_", "ENST", "LRG_"].iter().any(|prefix| name.starts_with(prefix))
}

fn remove_version(id: &str) -> &str {
    id.split_once('.').map_or(id, |(id, _)| id)
}

fn add_name(indexes: &mut NameIndex, name: &str, index: usize) {
    let entry = indexes.entry(Name::from(name).to_ascii_uppercase()).or_default();
    if entry.last() != Some(&index) {
        entry.push(index);
    }
}

fn find_name(indexes: &NameIndex, name: &str) -> impl Iterator<Item = usize> {
    indexes.get(&Name::from(name.trim()).to_ascii_uppercase()).into_iter().flatten().copied()
}

/// Keeps a final tab, which precedes empty attributes.
fn trim_line(line: &[u8]) -> &[u8] {
    let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
    &line[..line.iter().rposition(|byte| !b" \r".contains(byte)).map_or(0, |index| index + 1)]
}

fn is_feature(line: &[u8]) -> bool {
    line.trim_ascii().first().is_some_and(|&byte| byte != b'#')
}
