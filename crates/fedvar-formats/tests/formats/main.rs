//! Compares index-guided decoding with a naive scan of the VCF text. It needs bcftools, bgzip and tabix.

mod all_sites;
mod evaluation;
mod evidence_version;
mod fixture;
mod invalid_input;
mod masked_pages;
mod merged_blocks;
#[allow(dead_code, reason = "the cluster tests use the rest")]
mod naive;
mod people;
#[allow(dead_code, reason = "the cluster tests use the rest")]
mod people_model;
mod properties;
mod random_vcf;
mod real_files;
mod record_fields;
mod shared_counts;
mod summaries;
