//! Variants, normalization, targets, contigs and coverage, without I/O.

#![forbid(unsafe_code)]

pub mod allele_spelling;
pub mod ambiguity;
pub mod assembly;
pub mod assembly_names;
pub mod bed;
pub mod breakend;
pub mod call_statistics;
pub mod contig;
pub mod coverage;
pub mod coverage_class;
pub mod filter;
pub mod gaps;
pub mod genotype_sample;
pub mod haplotype;
pub mod interval;
pub mod interval_link;
pub mod matching;
pub mod misreading;
pub mod normalize;
pub mod possible_interval;
pub mod pseudoautosomal;
pub mod record_statistics;
pub mod strand;
pub mod survey;
pub mod tandem_copy;
pub mod target;
pub mod targets_format;
pub mod text;
pub mod transcript;
pub mod variant;
pub mod variant_type;
pub mod varint;

/// A BLAKE3 hash.
pub type Digest = [u8; 32];

/// The identifier of a site, a dataset, an assembly or a user.
pub type Name = compact_str::CompactString;
