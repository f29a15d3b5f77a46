//! Terms and HGVS descriptions of single variants.

use fedvar_consequence::{Consequence, GeneticCode, LOSS_OF_FUNCTION};
use fedvar_genome::variant::Variant;

use crate::gene::{CODING_BASES, Gene};

/// The typed change, and the expected transcript change, protein change and terms.
const CASES: &str = "
c.4G>A c.4G>A p.Asp2Asn missense_variant
c.6T>C c.6T>C p.Asp2= synonymous_variant
c.18G>A c.18G>A p.Trp6Ter stop_gained splice_region_variant
c.1A>G c.1A>G p.Met1? start_lost
c.31T>C c.31T>C p.Ter11GlnextTer2 stop_lost
c.32A>G c.32A>G p.Ter11= stop_retained_variant
c.4_6delinsATC c.4_6inv p.Asp2Ile missense_variant
c.6_7delinsAC c.6_7delinsAC p.Asp2_Lys3delinsGluGln missense_variant
c.7_9del c.9_11del p.Lys5del inframe_deletion
c.7_9dup c.9_11dup p.Lys5dup inframe_insertion
c.24_25insCATTTT c.24_25insCATTTT p.Leu8_Ala9insHisPhe inframe_insertion
c.24_25insCATTAA c.24_25insCATTAA p.Leu8_Ala9insHisTer stop_gained inframe_insertion
c.25_26insAAA c.25_26insAAA p.Ala9delinsGluThr protein_altering_variant
c.23_25del c.23_25del p.Leu8_Ala9delinsPro inframe_deletion
c.7del c.11del p.Lys4ArgfsTer11 frameshift_variant
c.20dup c.20dup p.Tyr7Ter stop_gained frameshift_variant
c.17+1G>A c.17+1G>A - splice_donor_variant
c.17+3A>C c.17+3A>C - splice_donor_region_variant intron_variant
c.17+5G>A c.17+5G>A - splice_donor_5th_base_variant splice_polypyrimidine_tract_variant intron_variant
c.18-2A>G c.18-2A>G - splice_acceptor_variant
c.18-3C>G c.18-3C>G - splice_region_variant splice_polypyrimidine_tract_variant intron_variant
c.17+1del c.17+1del p.Trp6CysfsTer9 frameshift_variant splice_region_variant
c.-2C>T c.-2C>T - 5_prime_UTR_variant
c.*2C>T c.*2C>T - 3_prime_UTR_variant
c.-1_1del c.-1_1del p.Met1? start_lost coding_sequence_variant 5_prime_UTR_variant
c.-1_1insA c.1dup - 5_prime_UTR_variant
";

#[test]
fn variants_have_their_terms_and_descriptions_on_both_strands() {
    for gene in [false, true].map(|is_reverse| Gene::new(CODING_BASES, is_reverse)) {
        let model = gene.translate(GeneticCode::Standard).unwrap();
        let describe_change = |change: &str| {
            let effect = model.predict_effect(&gene.map_change(change).unwrap(), Default::default(), &gene.sequence);
            let changes = [effect.format_transcript_change(), effect.format_protein_change()];
            let terms: Vec<_> = effect.terms.iter().map(Consequence::get_name).collect();
            format!("{change} {} {}", changes.map(|text| text.unwrap_or("-".into())).join(" "), terms.join(" "))
        };
        let lines = CASES.trim().lines().map(|line| (line, describe_change(line.split(' ').next().unwrap())));
        let differences: Vec<_> = lines.filter(|(expected, actual)| expected != actual).collect();
        assert!(differences.is_empty(), "{differences:#?}");
    }
}

#[test]
fn structural_variant_is_classified_or_can_be_a_loss_of_function() {
    // The exons are at 6-27 and 48-209, and the coding sequence ends at 193.
    let gene = Gene::new(&CODING_BASES.replace("GCT", &"GCT".repeat(44)), false);
    let model = gene.translate(GeneticCode::Standard).unwrap();
    for (alternate, position, end, expected, is_loss, can_be_loss) in [
        ("<DEL>", 1, 230, "transcript_ablation", true, false),
        ("<DEL>", 40, 100, "splice_acceptor_variant", true, false),
        ("<DEL>", 60, 121, "frameshift_variant", true, false),
        ("<DEL>", 60, 120, "inframe_deletion", false, true),
        ("<DEL>", 100, 230, "stop_lost", true, false),
        ("<DEL>", 195, 300, "3_prime_UTR_variant", false, false),
        ("<DUP>", 1, 230, "transcript_amplification", false, false),
        ("<DUP>", 40, 100, "feature_elongation", false, true),
        ("<INV>", 1, 230, "coding_transcript_variant", false, false),
        ("<INV>", 40, 100, "coding_sequence_variant", false, true),
        ("<CNV>", 1, 230, "coding_sequence_variant", false, true),
        ("<INS:ME:ALU>", 100, 100, "feature_elongation", false, true),
        ("<INS:ME:ALU>", 37, 37, "intron_variant", false, false),
        ("G[chr2:5[", 100, 100, "coding_sequence_variant", false, true),
    ] {
        let variant = Variant { position, reference: "N".into(), alternate: alternate.into(), end };
        let effect = model.predict_effect(&variant, Default::default(), &gene.sequence);
        let [has_term, has_possible_term] =
            [effect.terms, effect.possible_terms].map(|terms| !terms.is_disjoint(LOSS_OF_FUNCTION));
        let actual = (effect.get_most_severe().get_name(), has_term, !has_term && has_possible_term);
        assert_eq!(actual, (expected, is_loss, can_be_loss), "{variant:?}");
        assert_eq!((effect.format_transcript_change(), effect.format_protein_change()), (None, None));
    }
}
