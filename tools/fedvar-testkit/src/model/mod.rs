//! A seeded model of a federation. Any locus of any dataset can be computed alone.

pub mod callability;
pub mod calls;
pub mod cohort;
pub mod genome;
mod hospitals;
pub mod loci;
pub mod pool;
pub mod random;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use fedvar_cluster::federation::Federation;
use fedvar_genome::interval::Interval;
use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};

use self::cohort::{CohortOptions, Dataset, FileLayout};
use self::genome::{Contig, Gene};
use self::loci::{ContigLoci, Locus, shows_structural_caller};
use self::pool::GenotypePool;
use crate::consortium::layout::Layout;
use crate::consortium::{self, Consortium};
use crate::oracle::CoverageCache;

/// The name of the scaled genome, whose contig lengths differ from those of every real assembly.
pub const ASSEMBLY: &str = "synthetic";

/// The exome of one patient has calls up to this far from its targets.
const OFF_TARGET_DISTANCE: u64 = 20;

/// Changes whenever equal options give different variants.
const MODEL_VERSION: u32 = 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Profile {
    /// 10,000 people on a 15 Mb genome, ready in seconds
    #[default]
    Demo,
    /// 100,000 people on a 309 Mb genome, about 16 GB
    Peak,
    /// One VCF of 75,000 samples with GT:AD:DP:GQ:PL and a variant every 8 bases, about 1 GB
    Wide,
    /// 75,000 people at each site on a 3.1 Gb genome, about 1.5 PB, which the sites compute on demand
    Full,
    /// 50,000 files of single patients, batches of exomes and cohorts on a 20 Mb genome, with dataset summaries
    Hospitals,
    /// 300 uneven sites with 3,000 datasets and 20 million people, on a twentieth of the genome, with computed summaries
    Consortium,
}

impl Profile {
    /// Returns whether the sites compute their objects on demand.
    pub fn is_computed(self) -> bool {
        matches!(self, Self::Full | Self::Consortium)
    }
}

/// The parameters that determine a federation's content.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct ModelOptions {
    #[arg(long, value_enum, default_value_t)]
    pub profile: Profile,
    /// Seed of the genome and the genotypes
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Factor on the contig lengths, and therefore on the size
    #[arg(long, default_value_t = 1.0)]
    pub scale: f64,
    /// Number of sites, which divide the profile's people; `consortium` has ten datasets for each
    #[arg(long = "sites", default_value_t = 40, default_value_ifs([("profile", "wide", "1"), ("profile", "consortium", "300")]))]
    pub site_count: usize,
    /// Each site has between 1 and this many datasets
    #[arg(long, default_value_t = 1)]
    pub max_datasets_per_site: usize,
    /// People at each site of the `full` profile [default: 75000]
    #[arg(long)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub people_per_site: Option<u32>,
    /// Number of sites, at the end, that are like the first sites of the `hospitals` profile
    #[arg(long = "hospitals", value_name = "COUNT")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hospital_count: Option<usize>,
    /// Factor on the number of people at each site of `hospitals`, `consortium` or --hospitals [default: 1]
    #[arg(long)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub people_scale: Option<f64>,
    /// Adds a dataset of exomes, with its BED file of targets, to the last site
    #[arg(long = "exome")]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_exome: bool,
    /// For `consortium`: no sheet withdraws a person whom the summary still holds
    #[arg(long = "no-withdrawals")]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_no_withdrawals: bool,
    /// For `full` on several hosts: the indexes, from 0, of the only sites that this directory can serve
    #[arg(long = "served-sites", value_delimiter = ',', num_args = 0.., value_name = "INDEX")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub served_site_indexes: Option<Vec<usize>>,
}

impl Default for ModelOptions {
    fn default() -> Self {
        Self {
            profile: Profile::Demo,
            seed: 1,
            scale: 1.0,
            site_count: 40,
            max_datasets_per_site: 1,
            people_per_site: None,
            hospital_count: None,
            people_scale: None,
            has_exome: false,
            has_no_withdrawals: false,
            served_site_indexes: None,
        }
    }
}

/// The `generator` field of a manifest.
#[derive(Serialize, Deserialize)]
struct GeneratorSettings {
    model_version: u32,
    #[serde(flatten)]
    options: ModelOptions,
}

pub struct Model {
    pub options: ModelOptions,
    pub contigs: Vec<Contig>,
    /// Sorted by contig and position, without overlaps.
    pub genes: Vec<Gene>,
    /// Sorted by site and by their people.
    pub datasets: Vec<Dataset>,
    pub person_count: u32,
    /// The mean distance between loci.
    slot_length: u64,
    /// The source of all genotypes of the `full` profile.
    pub pool: Option<GenotypePool>,
    /// The datasets of the `consortium` profile, which has no others.
    pub consortium: Option<Consortium>,
    /// This site and the later ones are hospitals.
    pub first_hospital_index: usize,
    /// The people whom the sample sheets mark as withdrawn.
    pub withdrawn_people: FixedBitSet,
    pub(crate) coverage_cache: CoverageCache,
}

impl Model {
    pub fn new(options: ModelOptions) -> Result<Self> {
        let ModelOptions {
            profile,
            seed,
            scale,
            site_count,
            max_datasets_per_site,
            people_per_site,
            hospital_count,
            people_scale,
            has_exome,
            ..
        } = options;
        ensure!(!has_exome || profile != Profile::Full, "profile full has no exome dataset");
        ensure!(scale > 0.0 && scale <= 10.0, "scale is {scale}, expected above 0 and at most 10");
        ensure!((1..=1000).contains(&site_count), "sites is {site_count}, expected 1 to 1000");
        ensure!(
            (1..=10).contains(&max_datasets_per_site),
            "max_datasets_per_site is {max_datasets_per_site}, expected 1 to 10"
        );
        let is_full = profile == Profile::Full;
        ensure!(is_full || people_per_site.is_none(), "people_per_site applies only to the profile `full`");
        ensure!(
            !is_full || (scale <= 2.0 && max_datasets_per_site == 1),
            "the profile `full` has a scale of at most 2 and one dataset a site"
        );
        let hospital_count = if profile == Profile::Hospitals { site_count } else { hospital_count.unwrap_or(0) };
        ensure!(hospital_count <= site_count, "hospitals is {hospital_count}, expected at most the {site_count} sites");
        let (has_hospitals, first_hospital_index) = (hospital_count > 0, site_count - hospital_count);
        let is_consortium = profile == Profile::Consortium;
        ensure!(
            has_hospitals || is_consortium || people_scale.is_none(),
            "people_scale applies only to hospitals and `consortium`"
        );
        ensure!(
            is_consortium || !options.has_no_withdrawals,
            "no_withdrawals applies only to the profile `consortium`"
        );
        ensure!(
            !is_consortium || (!has_hospitals && !has_exome && max_datasets_per_site == 1),
            "the profile `consortium` has no hospitals, exome or max_datasets_per_site"
        );
        ensure!(
            !has_hospitals || (!is_full && !has_exome && max_datasets_per_site == 1),
            "a federation with hospitals has one dataset a site, and is not `full`"
        );
        let people_scale = people_scale.unwrap_or(1.0);
        ensure!(
            people_scale > 0.0 && people_scale <= 10.0,
            "people_scale is {people_scale}, expected above 0 and at most 10"
        );
        let people_per_site = people_per_site.unwrap_or(75_000);
        ensure!((2..=500_000).contains(&people_per_site), "people_per_site is {people_per_site}, expected 2 to 500000");
        let (length_factor, person_count, slot_length) = match profile {
            Profile::Demo => (0.005, 10_000, 200),
            Profile::Peak => (0.1, 100_000, 36),
            Profile::Wide => (0.000_136, 75_000, 8),
            Profile::Hospitals => (0.006_476, 0, 8),
            Profile::Consortium => return Ok(Self::build_consortium(options)),
            Profile::Full => (1.0, people_per_site * site_count as u32, 8),
        };
        let is_wide = profile == Profile::Wide;
        let mut contigs = if is_full {
            genome::build_periodic_contigs(seed, length_factor * scale, pool::PERIOD)
        } else {
            genome::build_contigs(seed, length_factor * scale)
        };
        if is_wide {
            contigs.truncate(1);
        }
        let cohort = CohortOptions {
            site_count: first_hospital_index,
            person_count,
            max_datasets_per_site,
            has_exome,
            is_multi_field: is_wide || is_full,
            is_uniform: is_full,
        };
        let mut datasets = cohort::build_datasets(seed, &cohort);
        hospitals::append_datasets(&mut datasets, seed, first_hospital_index..site_count, people_scale);
        let withdrawn_people = hospitals::select_withdrawn_people(seed, &datasets, first_hospital_index);
        Ok(Self {
            options,
            genes: genome::build_genes(seed, &contigs),
            withdrawn_people,
            first_hospital_index,
            coverage_cache: CoverageCache::new(contigs.len()),
            contigs,
            person_count: datasets.iter().map(Dataset::sample_count).sum(),
            datasets,
            slot_length,
            consortium: None,
            pool: is_full.then(|| GenotypePool::new(seed, site_count, people_per_site)),
        })
    }

    fn build_consortium(options: ModelOptions) -> Self {
        let contigs = consortium::genome::build_contigs(options.seed, options.scale);
        let genes = consortium::genome::build_genes(&contigs);
        Self {
            consortium: Some(Consortium::new(Layout::new(&options, &genes))),
            first_hospital_index: options.site_count,
            coverage_cache: CoverageCache::new(contigs.len()),
            options,
            contigs,
            genes,
            datasets: Vec::new(),
            person_count: 0,
            slot_length: 1,
            pool: None,
            withdrawn_people: FixedBitSet::new(),
        }
    }

    /// Does what [`Self::from_federation`] does, and loads the expected answers that are stored in `directory`.
    pub fn open(directory: &Path, federation: &Federation) -> Result<Self> {
        let mut model = Self::from_federation(federation)?;
        model.consortium.iter_mut().try_for_each(|consortium| consortium.load_table(directory))?;
        Ok(model)
    }

    /// Rebuilds the model from which `federation` was generated.
    pub fn from_federation(federation: &Federation) -> Result<Self> {
        let settings = GeneratorSettings::deserialize(&federation.generator).context("invalid `generator` field")?;
        ensure!(
            settings.model_version == MODEL_VERSION,
            "the federation has model version {}, expected {MODEL_VERSION}; run `fedvar synth` again",
            settings.model_version
        );
        Self::new(settings.options)
    }

    pub fn describe_generator(&self) -> serde_json::Value {
        serde_json::json!(GeneratorSettings { model_version: MODEL_VERSION, options: self.options.clone() })
    }

    /// Returns the datasets of the other sites, and those of the hospitals.
    pub fn split_datasets(&self) -> (&[Dataset], &[Dataset]) {
        self.datasets.split_at(self.datasets.partition_point(|dataset| dataset.site_index < self.first_hospital_index))
    }

    pub fn get_loci(&self, contig_index: usize) -> ContigLoci<'_> {
        ContigLoci::new(&self.contigs[contig_index], self.slot_length)
    }

    /// Returns the exons of one contig that overlap `interval`.
    pub fn iter_exons(&self, contig_index: usize, interval: Interval) -> impl Iterator<Item = Interval> {
        let first_index =
            self.genes.partition_point(|gene| (gene.contig_index, gene.span.end) < (contig_index, interval.start));
        self.genes[first_index..]
            .iter()
            .take_while(move |gene| gene.contig_index == contig_index && gene.span.start <= interval.end)
            .flat_map(|gene| gene.exons.iter().copied())
            .filter(move |exon| exon.overlaps(interval))
    }

    /// Returns whether `interval` overlaps the targets of `dataset`, if it has any.
    pub fn is_targeted(&self, contig_index: usize, dataset: &Dataset, interval: Interval) -> bool {
        !dataset.is_exome || self.iter_targets(contig_index, dataset, interval).next().is_some()
    }

    /// Returns the targets of an exome `dataset` that overlap `interval`.
    pub fn iter_targets(
        &self,
        contig_index: usize,
        dataset: &Dataset,
        interval: Interval,
    ) -> impl Iterator<Item = Interval> {
        self.iter_exons(contig_index, interval).filter(|exon| Some(exon.start % 10) != dataset.capture_kit)
    }

    /// Returns whether `dataset` reports the calls of its people at `locus`.
    fn is_sequenced(&self, locus: &Locus, dataset: &Dataset) -> bool {
        let (contig_index, point) = (locus.contig.index, Interval::new(locus.position, locus.position));
        if dataset.file_layout == FileLayout::FilePerPerson {
            let interval = point.extend_left(OFF_TARGET_DISTANCE).extend_right(OFF_TARGET_DISTANCE);
            return self.is_targeted(contig_index, dataset, interval)
                && !shows_structural_caller(&locus.build_variants()[0]);
        }
        let holds_variants =
            |exon: Interval| locus.build_variants().iter().all(|variant| exon.contains(variant.span()));
        !dataset.is_exome || self.iter_targets(contig_index, dataset, point).any(holds_variants)
    }
}
