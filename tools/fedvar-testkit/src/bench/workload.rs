//! Random queries on a model.

use std::time::Duration;

use compact_str::CompactString;
use fedvar_api::query::{QueryKind, QueryRequest};
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;

use super::classification;
use super::question::{Question, find_gene};
use crate::consortium::genome::{Allele, SLOT_COUNT, align_to_cells};
use crate::model::genome::{Contig, Gene};
use crate::model::loci::SYMBOLIC_DELETION;
use crate::model::random::{Random, Stream};
use crate::model::{ASSEMBLY, Model};
use crate::synth::phenotypes::Term;

const HOT_GENE_COUNT: usize = 10;
/// In `consortium`, one hot gene is replaced in each period.
const HOT_GENE_PERIOD_S: u64 = 30;
const ABSENT_VARIANT_FRACTION: f64 = 0.55;
const WATCHED_PRESENT_FRACTION: f64 = 0.1;

#[derive(Clone, Debug)]
pub struct VariantTarget {
    pub contig_index: usize,
    /// The normalized variant.
    pub variant: Variant,
    /// The spelling in the request.
    pub text: String,
}

#[derive(Clone, Debug)]
pub enum Target {
    Variant(VariantTarget),
    Region { contig_index: usize, interval: Interval },
    Panel(Vec<VariantTarget>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Hot,
    Uniform,
    Scan,
    Panel,
    Question(Question),
    /// The rare loss-of-function carriers of the gene that is the target, among the people with the term.
    Classification(Term),
}

#[derive(Clone, Debug)]
pub struct Query {
    pub kind: QueryKind,
    pub target: Target,
    pub origin: Origin,
}

impl Query {
    pub fn is_interactive(&self) -> bool {
        matches!(self.origin, Origin::Hot | Origin::Uniform)
    }

    pub fn build_request(&self, model: &Model) -> QueryRequest {
        let mut request = QueryRequest { kind: self.kind, assembly: ASSEMBLY.to_owned(), ..QueryRequest::default() };
        match &self.target {
            Target::Variant(target) => request.variant = Some(target.text.clone()),
            Target::Panel(targets) => request.variants = Some(targets.iter().map(|item| item.text.clone()).collect()),
            Target::Region { contig_index, interval } => {
                let contig = &model.contigs[*contig_index];
                request.region = Some(if *interval == contig.get_extent() {
                    contig.name.clone()
                } else {
                    format!("{}:{}-{}", contig.name, interval.start, interval.end)
                });
            }
        }
        match self.origin {
            Origin::Question(question) => question.extend_request(&mut request, model, &self.target),
            Origin::Classification(term) => {
                classification::extend_request(&mut request, find_gene(model, &self.target), term)
            }
            _ => {}
        }
        request
    }
}

/// The kinds of interactive queries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Mix {
    /// 45% variant `exists`, 30% variant `count`, 15% region `count` and 10% region `records`
    All,
    Variants,
    VariantsAndRecords,
    RegionCounts,
    Records,
}

impl Mix {
    /// Returns the weights of variant `exists`, variant `count`, region `count` and region `records`.
    fn get_weights(self) -> [u64; 4] {
        match self {
            Self::All => [45, 30, 15, 10],
            Self::Variants => [45, 30, 0, 0],
            Self::VariantsAndRecords => [45, 30, 0, 10],
            Self::RegionCounts => [0, 0, 15, 0],
            Self::Records => [0, 0, 0, 10],
        }
    }
}

/// A seeded source of queries.
pub struct Workload<'a> {
    model: &'a Model,
    /// In descending popularity.
    pub hot_genes: Vec<&'a Gene>,
    /// In `consortium`, the genes that become hot during a run.
    next_hot_genes: Vec<&'a Gene>,
    random: Random,
}

impl<'a> Workload<'a> {
    /// Selects the hot genes at random. One of them is among the longest, which are over 2 Mb at full scale.
    pub fn new(model: &'a Model, seed: u64) -> Self {
        let mut random = Random::new(seed, Stream::Traffic);
        let mut genes: Vec<&Gene> = match &model.consortium {
            Some(consortium) => {
                consortium.layout.popular_gene_indexes.iter().map(|&index| &model.genes[index]).collect()
            }
            None => model.genes.iter().collect(),
        };
        genes.sort_by_key(|gene| u64::MAX - gene.span.base_count());
        let long_gene_rank = random.draw_below(HOT_GENE_COUNT as u64) as usize;
        let hot_genes = (0..HOT_GENE_COUNT.min(genes.len()))
            .map(|rank| {
                let candidate_count = if rank == long_gene_rank { genes.len().min(2) } else { genes.len() };
                genes.remove(random.draw_below(candidate_count as u64) as usize)
            })
            .collect();
        genes.retain(|_| model.consortium.is_some());
        Self { model, hot_genes, next_hot_genes: genes, random }
    }

    /// Returns a workload with the hot genes of `time` that draws from `random`.
    pub fn fork(&self, random: Random, time: Duration) -> Self {
        let mut hot_genes = self.hot_genes.clone();
        let replacement_count = (time.as_secs() / HOT_GENE_PERIOD_S) as usize;
        hot_genes
            .iter_mut()
            .zip(&self.next_hot_genes)
            .take(replacement_count)
            .for_each(|(gene, next_gene)| *gene = next_gene);
        Self { model: self.model, hot_genes, next_hot_genes: Vec::new(), random }
    }

    pub fn draw_interactive_query(&mut self, hot_fraction: f64) -> Query {
        self.draw_query(Mix::All, hot_fraction)
    }

    /// Returns a query of `mix`, which is on a hot gene with probability `hot_fraction`.
    pub fn draw_query(&mut self, mix: Mix, hot_fraction: f64) -> Query {
        let (origin, (contig, position)) = if self.random.draw_bool(hot_fraction) {
            (Origin::Hot, self.draw_hot_position())
        } else {
            (Origin::Uniform, self.draw_uniform_position())
        };
        let weights = mix.get_weights().into_iter().map(|weight| weight as f64);
        let (kind, target) = match self.random.draw_weighted_index(weights) {
            0 => (QueryKind::Exists, Target::Variant(self.draw_variant(contig, position))),
            1 => (QueryKind::Count, Target::Variant(self.draw_variant(contig, position))),
            2 => (QueryKind::Count, self.draw_region(contig, position)),
            _ => (QueryKind::Records, self.draw_region(contig, position)),
        };
        Query { kind, target, origin }
    }

    /// Returns a scan of the mix: half are whole contigs, and one in ten is `records` except in a computed profile.
    pub fn draw_scan(&mut self, scan_index: usize) -> Query {
        let contig = self.random.draw_item(&self.model.contigs);
        let kind = if scan_index % 20 < 2 && !self.model.options.profile.is_computed() {
            QueryKind::Records
        } else {
            QueryKind::Count
        };
        self.draw_contig_scan(kind, contig.index, scan_index.is_multiple_of(2))
    }

    /// Returns a scan of a whole contig, or with random bounds over at least half of it.
    pub fn draw_contig_scan(&mut self, kind: QueryKind, contig_index: usize, is_whole_contig: bool) -> Query {
        let contig_length = self.model.contigs[contig_index].length;
        let length = self.random.draw_between(contig_length.div_ceil(2), contig_length);
        let length = if is_whole_contig { contig_length } else { length };
        let start = self.random.draw_between(1, contig_length - length + 1);
        let target = self.build_region(contig_index, Interval::new(start, start + length - 1));
        Query { kind, target, origin: Origin::Scan }
    }

    /// Returns a `count` of one variant that is uniform over the genome.
    pub fn draw_variant_count(&mut self) -> Query {
        let (contig, position) = self.draw_uniform_position();
        Query {
            kind: QueryKind::Count,
            target: Target::Variant(self.draw_variant(contig, position)),
            origin: Origin::Uniform,
        }
    }

    /// Returns a `count` of variants that are uniform over the genome.
    pub fn draw_panel(&mut self, variant_count: usize) -> Query {
        let draw_variant = |_| {
            let (contig, position) = self.draw_uniform_position();
            self.draw_variant(contig, position)
        };
        let target = Target::Panel((0..variant_count).map(draw_variant).collect());
        Query { kind: QueryKind::Count, target, origin: Origin::Panel }
    }

    /// Returns a variant that is uniform over the genome. About one in ten is a variant of the model.
    pub fn draw_watched_variant(&mut self) -> VariantTarget {
        let (contig, position) = self.draw_uniform_position();
        if self.random.draw_bool(WATCHED_PRESENT_FRACTION / (1.0 - ABSENT_VARIANT_FRACTION)) {
            return self.draw_variant(contig, position);
        }
        let variant = self.draw_substitution(contig, position);
        let text = format!("{}:{position}:{}:{}", contig.name, variant.reference, variant.alternate);
        VariantTarget { contig_index: contig.index, variant, text }
    }

    /// Returns the span of a hot gene, or of any gene.
    pub fn draw_gene(&mut self, is_hot: bool) -> Target {
        let gene = self.select_gene(is_hot);
        Target::Region { contig_index: gene.contig_index, interval: gene.span }
    }

    /// Returns a variant in or near an exon, which exomes cover too.
    pub fn draw_exonic_variant(&mut self, is_hot: bool) -> Target {
        let gene = self.select_gene(is_hot);
        let exon = self.random.draw_item(&gene.exons);
        let position = self.random.draw_between(exon.start, exon.end);
        Target::Variant(self.draw_variant(&self.model.contigs[gene.contig_index], position))
    }

    fn select_gene(&mut self, is_hot: bool) -> &'a Gene {
        if !is_hot {
            return self.random.draw_item(&self.model.genes);
        }
        let zipf_weights = (0..self.hot_genes.len()).map(|rank| 1.0 / (rank + 1) as f64);
        self.hot_genes[self.random.draw_weighted_index(zipf_weights)]
    }

    fn draw_hot_position(&mut self) -> (&'a Contig, u64) {
        let gene = self.select_gene(true);
        (&self.model.contigs[gene.contig_index], self.random.draw_between(gene.span.start, gene.span.end))
    }

    fn draw_uniform_position(&mut self) -> (&'a Contig, u64) {
        let contigs = &self.model.contigs;
        let contig = &contigs[self.random.draw_weighted_index(contigs.iter().map(|contig| contig.length as f64))];
        (contig, self.random.draw_between(1, contig.length))
    }

    /// Returns a region of 1 to 100 kb that contains `position`.
    fn draw_region(&mut self, contig: &Contig, position: u64) -> Target {
        let length = self.random.draw_between(1000, 100_000);
        let start = position.saturating_sub(self.random.draw_below(length)).max(1);
        self.build_region(contig.index, Interval::new(start, (start + length - 1).min(contig.length)))
    }

    fn build_region(&self, contig_index: usize, interval: Interval) -> Target {
        let interval = if self.model.consortium.is_some() { align_to_cells(interval) } else { interval };
        Target::Region { contig_index, interval }
    }

    fn draw_variant(&mut self, contig: &Contig, position: u64) -> VariantTarget {
        let (variant, spelling) = match &self.model.consortium {
            Some(consortium) => {
                let first_allele = Allele::new(position, self.random.draw_below(SLOT_COUNT.into()) as u32);
                let is_present = !self.random.draw_bool(ABSENT_VARIANT_FRACTION);
                let allele = consortium.get_table().find_allele(first_allele, is_present);
                (allele.build_variant(contig, (position - 1) / contig.period), None)
            }
            None => self.draw_locus_variant(contig, position),
        };
        let Variant { position, reference, alternate, .. } = spelling.as_ref().unwrap_or(&variant);
        let text = format!("{}:{position}:{reference}:{alternate}", contig.get_name(self.random.draw_bool(0.5)));
        VariantTarget { contig_index: contig.index, variant, text }
    }

    /// Returns a variant of the next locus, or a random substitution, which is almost always absent, and
    /// sometimes another spelling of it.
    fn draw_locus_variant(&mut self, contig: &Contig, position: u64) -> (Variant, Option<Variant>) {
        let mut loci = self.model.get_loci(contig.index).iter_within(Interval::new(position, contig.length));
        let locus = loci.find(|locus| locus.build_variants()[0].alternate != SYMBOLIC_DELETION);
        match locus.filter(|_| !self.random.draw_bool(ABSENT_VARIANT_FRACTION)) {
            Some(locus) => {
                let variant = self.random.draw_item(&locus.build_variants()).clone();
                let spelling = locus.shift_right(&variant).filter(|_| self.random.draw_bool(0.5));
                (variant, spelling)
            }
            None => (self.draw_substitution(contig, position), None),
        }
    }

    fn draw_substitution(&mut self, contig: &Contig, position: u64) -> Variant {
        let alternate = CompactString::from_iter([contig.get_other_base(position, self.random.draw_below(3))]);
        Variant { position, reference: contig.iter_bases(position, 1).collect(), alternate, end: position }
    }
}
