mod bcftools;
mod comparison;
mod effects;
mod filter;
mod gene;
mod random_genome;
