mod bcftools;
mod comparison;
mod effects;
mod filter;
mod gene;
mod protein_syntax;
mod random_genome;
mod unknown_effects;

/// Calls `check` with `seed`, and with `FEDVAR_SEED_COUNT` - 1 further ones.
fn run_seeds(seed: u64, check: impl Fn(u64)) {
    for index in 0..std::env::var("FEDVAR_SEED_COUNT").map_or(1, |count| count.parse().unwrap()) {
        println!("seed {}", seed + 100 * index);
        check(seed + 100 * index);
    }
}
