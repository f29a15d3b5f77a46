//! Compares index-guided decoding with a naive scan of the VCF text. It needs bcftools, bgzip and tabix.

mod evaluation;
mod fixture;
mod invalid_input;
mod naive;
mod people;
mod people_model;
mod properties;
mod random_vcf;
mod real_files;
mod summaries;
