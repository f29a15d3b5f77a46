//! Filters by consequence and by protein change.

use std::sync::Arc;

use fedvar_consequence::Match::{Certain, No, Possible};
use fedvar_consequence::{
    Condition, ConsequenceFilter, ConsequenceSet, FilterParts, GeneticCode, LOSS_OF_FUNCTION, ProteinChange,
    ProteinTargetError, TranscriptModel,
};
use fedvar_genome::ambiguity::compute_certain_interval;
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::transcript::Transcript;
use fedvar_genome::variant_type::TypeSet;

use crate::gene::{CODING_BASES, Gene};
use crate::random_genome::RandomGenome;
use crate::run_seeds;

/// `text` is a protein target or a term.
pub fn parse_condition(text: &str) -> Condition {
    match fedvar_consequence::parse_consequences(text) {
        Ok(terms) => Condition { terms, protein_change: None },
        Err(_) => {
            Condition { terms: ConsequenceSet::all(), protein_change: Some(ProteinChange::parse_target(text).unwrap()) }
        }
    }
}

pub fn create_filter(condition: Condition, model: &TranscriptModel) -> ConsequenceFilter {
    let parts = FilterParts { transcripts: vec![(Arc::new(model.clone()), true)], ..FilterParts::default() };
    ConsequenceFilter::new(condition, GeneticCode::Standard, parts)
}

#[test]
fn filter_selects_the_variants_with_the_effect() {
    let cases = [
        ("p.Asp2Glu", "c.6T>A c.6T>G", Certain),
        ("p.Asp2Glu", "c.6T>C c.4G>A c.6del", No),
        ("p.Asp2Glu", "c.6_7delinsAC", Possible),
        ("p.Asp2", "c.6T>A c.4G>A c.4_6del c.6_7delinsAC c.4_6delinsTAA", Certain),
        ("p.Asp2", "c.6T>C c.6del c.7A>C c.6_7insCCC", No),
        ("p.Lys3del", "c.7_9del c.13_15del", Certain),
        ("p.Lys3", "c.13_15del", Certain),
        ("p.K5_W6insK", "c.7_9dup", Certain),
        ("p.Lys4fs", "c.11del", Certain),
        ("p.Lys4ArgfsTer11", "c.11del", Certain),
        ("p.Lys4ArgfsTer12", "c.11del", Possible),
        ("p.Lys3fs", "c.11del", Possible),
        ("p.Tyr7Ter", "c.21C>A c.21C>G c.20dup", Certain),
        ("p.Ter11Glnext*2", "c.31T>C", Certain),
        ("p.Met1?", "c.1A>G c.2T>C", Certain),
        ("p.Met1Val", "c.2T>C", No),
        // Codon 6 is split by the intron, and gives Tyr with a second change beyond it.
        ("p.Trp6Tyr", "c.17G>A c.18G>T", Possible),
        ("p.Trp6Tyr", "c.17G>C", No),
        ("lof", "c.17+1G>A c.18-2A>G c.18G>A c.11del", Certain),
        ("lof", "c.4G>A c.17+3A>C c.1A>G c.7_9del", No),
        ("splice_donor", "c.17+1del", Possible),
        ("splice_region_variant", "c.17+3A>C c.17+5G>A c.18G>T", Certain),
    ];
    for gene in [false, true].map(|is_reverse| Gene::new(CODING_BASES, is_reverse)) {
        let model = gene.translate(GeneticCode::Standard).unwrap();
        for (text, changes, expected) in cases {
            let filter = create_filter(parse_condition(text), &model);
            for change in changes.split(' ') {
                let variant = gene.map_change(change).unwrap();
                assert_eq!(filter.classify(&variant, Default::default(), &gene.sequence), expected, "{text} {change}");
            }
        }
    }
}

#[test]
fn match_on_another_transcript_is_possible() {
    let gene = Gene::new(CODING_BASES, false);
    let other =
        Transcript { exons: vec![Interval::new(6, 20), Interval::new(28, 70)], coding_span: None, ..gene.transcript };
    let models = [(gene.transcript.clone(), true), (other, false)].map(|(transcript, is_main)| {
        (Arc::new(TranscriptModel::new(transcript, &gene.sequence, GeneticCode::Standard).unwrap()), is_main)
    });
    let parts = FilterParts { transcripts: models.into(), ..FilterParts::default() };
    let filter = ConsequenceFilter::new(parse_condition("lof"), GeneticCode::Standard, parts);
    assert_eq!(filter.classify(&gene.map_change("c.11A>G").unwrap(), Default::default(), &gene.sequence), Possible);
    assert_eq!(filter.get_required_intervals(), [Interval::new(11, 29), Interval::new(46, 63)]);
}

#[test]
fn ambiguous_or_incomplete_target_is_refused() {
    assert_eq!(ProteinChange::parse_target("p.V600X"), Err(ProteinTargetError::AmbiguousResidue));
    for text in ["p.?", "p.=", "p.Val600?", "p.Val600Foo", "p.600", "p.Val600insGly"] {
        assert_eq!(ProteinChange::parse_target(text), Err(ProteinTargetError::Syntax), "{text}");
    }
}

/// A variant that a query of its own term or protein change would not read, or not keep, would be a wrong "absent".
#[test]
fn each_variant_is_found_by_its_own_terms_and_protein_change() {
    run_seeds(3, check_own_terms_and_protein_changes);
}

fn check_own_terms_and_protein_changes(seed: u64) {
    let mut genome = RandomGenome::new(seed, 20);
    for (variant, gene_index) in genome.draw_variants(20_000) {
        let model = &genome.models[gene_index];
        let effect = model.predict_effect(&variant, Default::default(), &genome.sequence);
        let terms = effect.terms.iter().map(ConsequenceSet::from);
        let terms = terms.chain((!effect.terms.is_disjoint(LOSS_OF_FUNCTION)).then_some(LOSS_OF_FUNCTION));
        let conditions = terms.map(|terms| Condition { terms, protein_change: None });
        for condition in conditions.chain(effect.format_protein_change().map(|change| parse_condition(&change))) {
            let description =
                format!("{:?} {:?} {:?}", effect.terms, effect.format_transcript_change(), condition.protein_change);
            assert!(
                condition.get_types().contains(TypeSet::from_variant(&variant, Default::default())),
                "{description}"
            );
            let filter = create_filter(condition, model);
            assert!(filter.matches(&variant, Default::default(), &genome.sequence), "{description}");
            let interval = compute_certain_interval(&variant, Some(&genome.sequence));
            assert!(overlaps_any(&filter.list_searched_intervals(&genome.sequence), interval), "{description}");
        }
    }
}
