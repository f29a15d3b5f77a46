//! A protein target is all of its text.

use fedvar_consequence::{Condition, ConsequenceSet, GeneticCode, Match, ProteinChange, ProteinTargetError};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::filter::{create_filter, parse_condition};
use crate::gene::{CODING_BASES, Gene};
use crate::random_genome::RandomGenome;
use crate::run_seeds;

#[test]
fn text_that_is_not_consumed_is_refused() {
    let texts = "p.Ala2[13] p.[Trp80del;Ile70Thr] p.Ala2(13) p.V600delins p.V600dupinsE p.V600Eext p.V600Efs*1x \
                 p.V600foofs p.Met1Valext-12 p.Met1foo? p.K5_W6ins p.K5_W6ins(5) p.V600fs*0 p.V600E;K601E";
    for text in texts.split(' ').chain(["p.Val60 0", "p.V600fs*1 2"]) {
        assert_eq!(ProteinChange::parse_target(text), Err(ProteinTargetError::Syntax), "{text}");
    }
    for text in ["p.I59delIF", "p.Ile59del2", "p.F60delW", "p.I59_F60dupI", "p.I59_F60delFIinsK", "p.I59dupfoo"] {
        assert_eq!(ProteinChange::parse_target(text), Err(ProteinTargetError::RangeMismatch), "{text}");
    }
}

#[test]
fn spellings_of_one_change_are_equal() {
    for texts in [
        "p.Ile59_Phe60del;p.(I59_F60del);p.[(I59_F60delIF)];p.Ile59_Phe60del2;p.ile59_phe60delilephe;p. I59_F60 del",
        "p.Val600delinsLysGlu;p.V600delinsKE;p.V600delinsLysGlu;p.V600delVinsKE",
        "p.Glu23ValfsTer17;p.E23Vfs*17;p.Glu23Val fs X17",
        "p.Ter110GlnextTer17;p.*110Qext*17",
    ] {
        let changes = Vec::from_iter(texts.split(';').map(|text| ProteinChange::parse_target(text).expect(text)));
        assert!(changes.iter().all(|change| *change == changes[0]), "{changes:?}");
    }
}

#[test]
fn repeated_residues_inside_a_range_must_fit() {
    let model = Gene::new(CODING_BASES, false).translate(GeneticCode::Standard).unwrap();
    assert!(parse_condition("p.W6_L8delWYL").fits_transcript(&model));
    assert!(!parse_condition("p.W6_L8delWAL").fits_transcript(&model));
}

#[test]
fn duplicated_stop_codon_is_a_retained_stop() {
    for gene in [false, true].map(|is_reverse| Gene::new(CODING_BASES, is_reverse)) {
        let model = gene.translate(GeneticCode::Standard).unwrap();
        for text in ["p.Ter11dup", "p.Glu10_Ter11dup"] {
            let filter = create_filter(parse_condition(text), &model);
            let classify =
                |change| filter.classify(&gene.map_change(change).unwrap(), Default::default(), &gene.sequence);
            assert_ne!(classify("c.31_33dup"), Match::No, "{text}");
            assert_eq!(classify("c.31T>C"), Match::No, "{text}");
        }
    }
}

#[test]
fn stop_can_follow_the_last_residue_of_an_incomplete_protein() {
    let mut gene = Gene::new(&CODING_BASES[..27], false);
    gene.transcript.has_incomplete_end = true;
    let filter = create_filter(parse_condition("p.Ala9delinsAlaTer"), &gene.translate(GeneticCode::Standard).unwrap());
    assert_eq!(filter.get_required_intervals().len(), 1);
}

/// A suffix can only repeat what the notation states: the deleted or duplicated range, or that a new stop exists.
#[test]
fn appended_text_changes_the_target_or_is_refused() {
    run_seeds(5, check_appended_texts);
}

fn check_appended_texts(seed: u64) {
    const SUFFIXES: [&str; 16] =
        ["Ala", "W", "Ter", "*", "7", "[13]", "(2)", ";Ala2Gly", "del", "dup", "ins", "fs", "ext", "_", "foo", "="];
    let (mut genome, mut random) = (RandomGenome::new(seed, 10), rand_chacha::ChaCha8Rng::seed_from_u64(seed));
    for (variant, gene_index) in genome.draw_variants(10_000) {
        let model = &genome.models[gene_index];
        let effect = model.predict_effect(&variant, Default::default(), &genome.sequence);
        let Some(text) = effect.format_protein_change() else { continue };
        let suffix: String = (0..random.random_range(1..3)).map(|_| *SUFFIXES.choose(&mut random).unwrap()).collect();
        let Ok(change) = ProteinChange::parse_target(&format!("{text}{suffix}")) else { continue };
        let range = text.strip_suffix("del").or(text.strip_suffix("dup"));
        let repeats_range = range.is_some_and(|range| is_repeated_range(&range[2..], &suffix));
        assert!(repeats_range || change != ProteinChange::parse_target(&text).unwrap(), "{text} {suffix}");
        let condition = Condition { terms: ConsequenceSet::all(), protein_change: Some(change) };
        if condition.fits_transcript(model) {
            create_filter(condition, model).classify(&variant, Default::default(), &genome.sequence);
        }
    }
}

/// Returns whether `suffix` is the length of `range`, such as `Ala2_Gly3`, or all of its residues.
fn is_repeated_range(range: &str, suffix: &str) -> bool {
    let (names, numbers): (String, Vec<_>) = range.split('_').map(|end| end.split_at(3)).unzip();
    let [first, last] = [numbers[0], numbers[numbers.len() - 1]].map(|number| number.parse::<usize>().unwrap());
    let length = last + 1 - first;
    suffix == length.to_string() || length <= 2 && suffix.replace('W', "Trp").replace('*', "Ter") == names
}
