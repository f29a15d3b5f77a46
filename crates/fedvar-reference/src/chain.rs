//! The mapping of variants to another assembly, from a UCSC chain file.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use chainfile::alignment::Section;
use fedvar_genome::assembly_names::{find_conflict, identify_contig_assembly};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::{AlleleKind, ContigSequence, classify_allele, compute_search_interval};
use fedvar_genome::strand::reverse_complement;
use fedvar_genome::target::VariantText;
use fedvar_genome::variant::Variant;
use fedvar_protocol::Digest;
use fedvar_protocol::catalog::PinnedReference;
use itertools::Itertools;
use rust_lapper::Lapper;

use crate::{Reference, hash_file};

/// UCSC's chains between human assemblies have under 5 MB.
const MAX_CHAIN_SIZE: u64 = 1 << 30;

/// Why a variant has no certain spelling in the other assembly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LiftError {
    #[error("a symbolic allele or a breakend cannot be lifted")]
    NotSequence,
    #[error("the chain does not map the variant's span")]
    Unmapped,
    #[error("the chain maps the variant's span more than once, or with a gap")]
    NotUnique,
    #[error("the chain maps another location to the same bases, with at least the same score")]
    SharedDestination,
    #[error("the two references differ in the variant's span")]
    ReferencesDiffer,
    #[error("the chain is for a contig of another length than the reference's")]
    ContigLengthsDiffer,
}

/// Where the bases of one gapless block map to.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Destination {
    contig: ContigKey,
    /// The length of `contig` in the assembly for which the chain was made.
    base_count: u64,
    /// The position to which the block's first base maps.
    position: u64,
    is_reverse: bool,
    /// That of the block's chain.
    score: usize,
}

/// Its bounds are 1-based and half-open.
type Block = rust_lapper::Interval<u64, Destination>;

pub struct Chain {
    blocks: HashMap<ContigKey, Lapper<u64, Destination>>,
    /// By the contig to which they map, the destinations of the blocks, each with its score.
    destinations: HashMap<ContigKey, Lapper<u64, usize>>,
    /// The length of each source contig.
    base_counts: HashMap<ContigKey, u64>,
    digest: Digest,
}

impl Chain {
    pub(crate) fn open(path: &Path) -> anyhow::Result<Self> {
        ensure!(path.metadata()?.len() <= MAX_CHAIN_SIZE, "it exceeds the limit of {MAX_CHAIN_SIZE} bytes");
        // The format allows comments and any whitespace, and the parser does not.
        let text = std::fs::read_to_string(path)?;
        let format_line = |line: &str| line.split_whitespace().join(if line.starts_with("chain") { " " } else { "\t" });
        let text = text.lines().filter(|line| !line.starts_with('#')).map(format_line).join("\n");
        let (mut blocks, mut base_counts) = (HashMap::<_, Vec<_>>::new(), HashMap::new());
        for section in chainfile::Reader::new(text.as_bytes()).sections() {
            let section = section.context("invalid chain file")?;
            let source = section.reference_sequence();
            let contig = ContigKey::new(source.chromosome_name());
            base_counts.insert(contig.clone(), source.chromosome_size());
            blocks.entry(contig).or_default().extend(list_blocks(&section)?);
        }
        ensure!(!blocks.is_empty(), "the file has no chain");
        let locate_destination = |block: &Block| {
            let Interval { start, end } = map_span(block, Interval::new(block.start, block.stop - 1));
            (block.val.contig.clone(), rust_lapper::Interval { start, stop: end + 1, val: block.val.score })
        };
        let destinations = blocks.values().flatten().map(locate_destination).into_group_map();
        let destinations = destinations.into_iter().map(|(contig, spans)| (contig, Lapper::new(spans))).collect();
        let blocks = blocks.into_iter().map(|(contig, blocks)| (contig, Lapper::new(blocks))).collect();
        Ok(Self { blocks, destinations, base_counts, digest: hash_file(path)? })
    }

    /// Refuses a chain that does not start from the assembly of `reference`.
    pub(crate) fn validate(&self, assembly_id: &str, reference: &PinnedReference) -> anyhow::Result<()> {
        let shared_contigs =
            reference.contigs.iter().filter_map(|(key, contig)| Some((contig, *self.base_counts.get(key)?)));
        ensure!(shared_contigs.clone().next().is_some(), "it maps no contig of assembly {assembly_id}");
        for (contig, base_count) in shared_contigs.filter(|(contig, base_count)| contig.base_count != *base_count) {
            let stated = identify_contig_assembly(&contig.name, Some(base_count));
            if stated.is_none_or(|stated| find_conflict(stated, assembly_id).is_some()) {
                bail!(
                    "it maps from a contig {} of {base_count} bases, which has {} in {assembly_id}; check its direction",
                    contig.name,
                    contig.base_count
                );
            }
        }
        Ok(())
    }

    /// Returns the contig and the normalized spelling in `destination` of a normalized variant of `sequence`.
    pub fn lift_variant(
        &self,
        (contig, sequence): (&ContigKey, &dyn ContigSequence),
        variant: &Variant,
        destination: &Reference,
    ) -> Result<(ContigKey, Variant), LiftError> {
        if classify_allele(&variant.alternate) != AlleleKind::Sequence {
            return Err(LiftError::NotSequence);
        }
        // An indel is the same allele only if both assemblies have its whole repeat and the base after it.
        let extension_length = compute_search_interval(variant, Some(sequence)).end - variant.position;
        let span = variant.span().extend_right(extension_length);
        let span = Interval::new(span.start, span.end.min(sequence.base_count()));
        let block = self.find_block(contig, span)?;
        let orient_bases =
            |bases: &str| if block.val.is_reverse { reverse_complement(bases) } else { bases.to_owned() };
        let other_sequence = destination.get_contig(&block.val.contig).ok_or(LiftError::Unmapped)?;
        // For example, UCSC's chains map to hg19's chrM, whose positions are not those of GRCh37's MT.
        let has_other_source = contig.is_mitochondrial() && sequence.base_count() != self.base_counts[contig];
        if has_other_source || other_sequence.base_count() != block.val.base_count {
            return Err(LiftError::ContigLengthsDiffer);
        }
        if orient_bases(&read_span(sequence, span)) != read_span(other_sequence, map_span(block, span)) {
            return Err(LiftError::ReferencesDiffer);
        }
        let position = map_span(block, variant.span()).start.to_string();
        let (reference, alternate) = (orient_bases(&variant.reference), orient_bases(&variant.alternate));
        let lifted = VariantText::from_fields("", &position, &reference, &alternate)
            .and_then(|text| text.normalize(Some(other_sequence)));
        Ok((block.val.contig.clone(), lifted.map_err(|_| LiftError::ReferencesDiffer)?))
    }

    fn find_block(&self, contig: &ContigKey, span: Interval) -> Result<&Block, LiftError> {
        let blocks = self.blocks.get(contig).ok_or(LiftError::Unmapped)?.find(span.start, span.end + 1);
        let block = blocks.at_most_one().map_err(|_| LiftError::NotUnique)?;
        let block =
            block.filter(|block| block.start <= span.start && span.end < block.stop).ok_or(LiftError::Unmapped)?;
        // One call must not count for two copies of a segment, so only the best chain to its bases lifts.
        let Interval { start, end } = map_span(block, span);
        let rivals =
            self.destinations[&block.val.contig].find(start, end + 1).filter(|other| other.val >= block.val.score);
        if rivals.count() > 1 { Err(LiftError::SharedDestination) } else { Ok(block) }
    }

    pub(crate) fn digest(&self) -> Digest {
        self.digest
    }
}

/// A chain's positions are 0-based, and on the reverse strand they count from the contig's end.
fn list_blocks(section: &Section) -> anyhow::Result<Vec<Block>> {
    let (source, target, id) = (section.reference_sequence(), section.query_sequence(), section.header().id());
    ensure!(source.strand().to_string() == "+", "chain {id} starts from the reverse strand");
    let (contig, is_reverse) = (ContigKey::new(target.chromosome_name()), target.strand().to_string() == "-");
    let (mut source_offset, mut target_offset) = (source.alignment_start(), target.alignment_start());
    let target_size = target.chromosome_size();
    let mut blocks = Vec::new();
    for record in section.data() {
        let size = record.size();
        ensure!(target_offset + size <= target_size, "chain {id} continues past the end of its contig");
        let position = if is_reverse { target_size - target_offset } else { target_offset + 1 };
        let score = section.header().score();
        let val = Destination { contig: contig.clone(), base_count: target_size, position, is_reverse, score };
        blocks.extend((size > 0).then_some(Block { start: source_offset + 1, stop: source_offset + size + 1, val }));
        source_offset += size + record.dt().unwrap_or(0);
        target_offset += size + record.dq().unwrap_or(0);
    }
    let stated_ends = (source.alignment_end(), target.alignment_end());
    ensure!(
        (source_offset, target_offset) == stated_ends,
        "the blocks of chain {id} do not end where its header states"
    );
    Ok(blocks)
}

fn map_span(block: &Block, span: Interval) -> Interval {
    let (position, first_offset, last_offset) = (block.val.position, span.start - block.start, span.end - block.start);
    match block.val.is_reverse {
        true => Interval::new(position - last_offset, position - first_offset),
        false => Interval::new(position + first_offset, position + last_offset),
    }
}

fn read_span(sequence: &dyn ContigSequence, span: Interval) -> String {
    sequence.read_bases_after(span.start - 1, span.base_count() as usize).into_iter().map(char::from).collect()
}
