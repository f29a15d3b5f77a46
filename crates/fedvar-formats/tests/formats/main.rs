//! Compares index-guided decoding with a naive scan of the VCF text. It needs bcftools, bgzip and tabix.

mod fixture;
mod invalid_input;
mod naive;
mod properties;
mod random_vcf;
mod real_files;
mod summaries;
