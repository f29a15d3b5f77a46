//! The content of the simulated datasets. Each site has one, which is replaced by later generations.

use std::hash::{DefaultHasher, Hash, Hasher};

use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fedvar_protocol::dataset::{Dataset, DatasetContig};
use fedvar_protocol::evidence_version::EvidenceVersion;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub const ASSEMBLY: &str = "simulated";
/// The assembly of the sites that are erased, which the researchers' queries do not consult.
pub const TEMPORARY_ASSEMBLY: &str = "temporary";
pub const SITE_COUNT: usize = 3;
pub const CONTIG_LENGTH: u64 = 4_000;

/// A dataset has this many samples plus its generation, so every answer reveals the generation.
pub const BASE_SAMPLE_COUNT: u32 = 32;

pub fn get_site_id(site_index: usize) -> String {
    format!("s{site_index}")
}

pub fn create_dataset(site_index: usize, generation: u32) -> Dataset {
    let contig = DatasetContig {
        name: "1".into(),
        extent: Interval::new(1, CONTIG_LENGTH),
        compressed_size: 100_000 * CONTIG_LENGTH,
        point_read_size: 1_000,
        shard_shift: 8,
        right_margin: 0,
        is_summarized: false,
        gaps: Vec::new(),
        point_read_count: 0,
        is_targets_only: false,
    };
    Dataset {
        is_verified: true,
        evidence_version: EvidenceVersion::CURRENT,
        id: get_site_id(site_index).into(),
        site: get_site_id(site_index).into(),
        assembly: ASSEMBLY.into(),
        sample_count: BASE_SAMPLE_COUNT + generation,
        contigs: [(ContigKey::new("1"), contig)].into(),
        ..Dataset::default()
    }
}

/// Some variants are long insertions, so that large results need chunks.
pub fn create_variant(position: u64) -> Variant {
    let mut alternate = String::from("C");
    if position.is_multiple_of(10) {
        let mut random = StdRng::seed_from_u64(position);
        alternate.extend((0..600).map(|_| ['C', 'G', 'T'][random.random_range(0..3)]));
    }
    Variant { position, reference: "A".into(), alternate: alternate.into(), end: position }
}

/// Returns the heterozygous carriers of the variant at `position`, as a bit for each sample.
pub fn get_carriers(site: &str, sample_count: u32, position: u64) -> u32 {
    let mut hasher = DefaultHasher::new();
    (site, sample_count, position).hash(&mut hasher);
    let hash = hasher.finish();
    if hash.is_multiple_of(2) { 0 } else { 1 << ((hash >> 8) % 32) | 1 << ((hash >> 16) % 32) }
}
