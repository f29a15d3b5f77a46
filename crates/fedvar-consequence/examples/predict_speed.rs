//! Prints the time for the terms and both HGVS descriptions of 100,000 variants, and for their `lof` filter.
//!
//! Over half are indels and over 40% are coding, so they cost more than the rows of a real region.

#[path = "../tests/consequence/random_genome.rs"]
mod random_genome;

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use fedvar_consequence::{Condition, ConsequenceFilter, FilterParts, GeneticCode, LOSS_OF_FUNCTION};
use random_genome::RandomGenome;

fn main() {
    let mut genome = RandomGenome::new(1, 100);
    let variants = genome.draw_variants(100_000);
    let create_filter = |model: &_| {
        let condition = Condition { terms: LOSS_OF_FUNCTION, protein_change: None };
        let transcripts = vec![(Arc::new(Clone::clone(model)), true)];
        ConsequenceFilter::new(condition, GeneticCode::Standard, FilterParts { transcripts, ..FilterParts::default() })
    };
    let filters: Vec<_> = genome.models.iter().map(create_filter).collect();
    for _ in 0..5 {
        let start = Instant::now();
        for (variant, gene_index) in &variants {
            let effect = genome.models[*gene_index].predict_effect(variant, Default::default(), &genome.sequence);
            black_box((effect.get_most_severe(), effect.format_transcript_change(), effect.format_protein_change()));
        }
        let description_time = start.elapsed();
        for (variant, gene_index) in &variants {
            black_box(filters[*gene_index].matches(variant, Default::default(), &genome.sequence));
        }
        println!("descriptions: {description_time:.1?}; filter: {:.1?}", start.elapsed() - description_time);
    }
}
