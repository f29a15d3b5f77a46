//! The comparison of a stated protein change with a variant.

use fedvar_consequence::Agreement::{Confirmed, Contradicted, Unknown};
use fedvar_consequence::{GeneticCode, ProteinChange, ProteinEffect, TranslationError};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::gene::{CODING_BASES, Gene, TAIL_BASES};

#[test]
fn protein_changes_are_compared_on_both_strands() {
    let cases = [
        ("c.4G>A", "p.Asp2Asn p.(Asp2Asn) p.D2N p.asp2asn", Confirmed),
        ("c.4G>A", "p.Asp2Tyr p.Gly2Asn p.Asp2= p.= p.Asp2fs p.Asp2del p.Lys3Asn p.Asp99Asn p.Ala9?", Contradicted),
        ("c.6T>C", "p.Asp2= p.D2D p.Asp2%3D p.(=)", Confirmed),
        ("c.6T>C", "p.Lys3= p.K3K", Contradicted),
        ("c.18G>A", "p.Trp6Ter p.W6* p.W6X", Confirmed),
        ("c.7_9del", "p.Lys5del p.Lys3del p.K5delK p.Lys4_Lys5delinsLys", Confirmed),
        ("c.7_9del", "p.Lys4_Lys5del p.Asp2del p.Lys5dup p.Lys5fs", Contradicted),
        ("c.7_9dup", "p.Lys5dup p.Asp2_Lys3insLys p.K5_W6insK", Confirmed),
        ("c.24_25insCATTTT", "p.Leu8_Ala9insHisPhe p.L8_A9insHF", Confirmed),
        ("c.11del", "p.Lys4fs p.Lys4ArgfsTer12 p.K4Rfs*12 p.Lys3fs", Confirmed),
        ("c.11del", "p.Lys4GlyfsTer12 p.Trp6fs p.Met1fs p.Lys4Arg", Contradicted),
        ("c.20dup", "p.Tyr7Ter p.Tyr7fs", Confirmed),
        ("c.31T>C", "p.Ter11Gln p.Ter11GlnextTer2 p.*11Qext*?", Confirmed),
        ("c.31T>C", "p.Ter11Lys p.Ter11=", Contradicted),
        ("c.1A>G", "p.Met1Val", Confirmed),
        ("c.1A>G", "p.Met1?", Unknown),
        ("c.17+1G>A", "p.Asp2_Lys5del p.Trp6fs p.=", Unknown),
        ("c.17+1G>A", "p.Trp6Cys p.Gly6fs", Contradicted),
    ];
    for gene in [false, true].map(|is_reverse| Gene::new(CODING_BASES, is_reverse)) {
        let model = gene.translate(GeneticCode::Standard).unwrap();
        assert_eq!(model.get_protein().unwrap(), b"MDKKKWYLAE*");
        for (change, texts, expected) in cases {
            let variant = gene.map_change(change).unwrap();
            for text in texts.split(' ') {
                let actual = ProteinChange::parse(text).unwrap().compare_variant(&model, &variant, &gene.sequence);
                assert_eq!(actual, expected, "{change} {text}");
            }
        }
    }
}

#[test]
fn change_without_a_statement_is_not_parsed() {
    for text in ["p.?", "p.(?)", "p.0", "p.0?", "p.X12_splice", "p.23_24del", "p.Lys5_Lys3del", "p.é1A", "Asp2Asn"] {
        assert_eq!(ProteinChange::parse(text), None, "{text}");
    }
}

#[test]
fn unexplained_stop_or_partial_codon_is_refused_in_a_nuclear_transcript() {
    let mut gene = Gene::new(&CODING_BASES.replace("TAC", "TGA"), true);
    assert_eq!(gene.translate(GeneticCode::Standard).err(), Some(TranslationError::InternalStop { codon_number: 7 }));
    assert_eq!(gene.translate(GeneticCode::VertebrateMitochondrial).unwrap().get_protein().unwrap(), b"MDKKKWWLAE*");
    gene.transcript.has_recoded_stop = true;
    assert_eq!(gene.translate(GeneticCode::Standard).unwrap().get_protein().unwrap(), b"MDKKKW?LAE*");
    let mut gene = Gene::new(&CODING_BASES[..28], false);
    assert_eq!(gene.translate(GeneticCode::Standard).err(), Some(TranslationError::PartialCodon { base_count: 28 }));
    assert!(gene.translate(GeneticCode::VertebrateMitochondrial).is_ok());
    gene.transcript.has_incomplete_end = true;
    assert_eq!(gene.translate(GeneticCode::Standard).unwrap().get_protein().unwrap(), b"MDKKKWYLA");
}

/// Translates by NCBI's table 1, up to the first stop.
pub fn translate_naively(bases: &str) -> Vec<u8> {
    const RESIDUES: &[u8] = b"KNKNTTTTRSRSIIMIQHQHPPPPRRRRLLLLEDEDAAAAGGGGVVVV*Y*YSSSS*CWCLFLF";
    let get_digit = |base: &u8| b"ACGT".iter().position(|other| other == base).unwrap();
    let translate_codon = |codon: &[u8]| RESIDUES[codon.iter().fold(0, |index, base| 4 * index + get_digit(base))];
    let residues: Vec<_> = bases.as_bytes().chunks_exact(3).map(translate_codon).collect();
    residues.split_inclusive(|&residue| residue == b'*').next().unwrap().to_vec()
}

#[test]
fn effect_equals_the_translation_of_the_edited_transcript() {
    let (mut random, mut checked_count) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), 0);
    for _ in 0..5000 {
        let gene = Gene::new(CODING_BASES, random.random());
        let exon = [0..17, 17..30].choose(&mut random).unwrap().clone();
        let start = random.random_range(exon.clone());
        let end = exon.end.min(start + random.random_range(1..6));
        let inserted: String =
            (0..random.random_range(0..6)).map(|_| ['A', 'C', 'G', 'T'][random.random_range(0..4)]).collect();
        let operation = if inserted.is_empty() { "del".into() } else { format!("delins{inserted}") };
        let change = format!("c.{}_{end}{operation}", start + 1);
        let Some(variant) = gene.map_change(&change) else { continue };
        let expected =
            translate_naively(&[&CODING_BASES[..start], &inserted, &CODING_BASES[end..], TAIL_BASES].concat());
        let effects = gene.translate(GeneticCode::Standard).unwrap().list_protein_effects(&variant, &gene.sequence);
        let actual = effects.iter().find_map(|effect| match effect {
            ProteinEffect::Coding { protein, .. } => Some(protein),
            _ => None,
        });
        // Bases that are inserted before an intact start codon are not translated.
        let is_before_start = start == 0 && inserted.ends_with(&CODING_BASES[..end]);
        assert!(
            actual == Some(&expected) || is_before_start && effects == [ProteinEffect::NonCoding],
            "{change}: {effects:?}"
        );
        checked_count += 1;
    }
    assert!(checked_count > 4500);
}
