mod bcftools;
mod comparison;
mod effects;
mod filter;
mod gene;
mod protein_syntax;
mod random_genome;
mod unknown_effects;
