//! A variant whose effect is unknown, or is only in part the queried one, is a possible match.

use fedvar_consequence::Match::{Certain, No, Possible};
use fedvar_consequence::{Consequence, GeneticCode, Match, TranscriptModel, TranslationError};
use fedvar_genome::ambiguity::compute_certain_interval;
use fedvar_genome::interval::{Interval, overlaps_any};
use fedvar_genome::strand::reverse_complement;
use fedvar_genome::target::parse_variant;
use fedvar_genome::transcript::Transcript;
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::{TypeSet, VariantClass};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::filter::{create_filter, parse_condition};
use crate::gene::{CODING_BASES, Gene};
use crate::random_genome::RandomGenome;
use crate::run_seeds;

/// Each case has a protein target or a term, and changes that are separated by spaces.
fn check_matches(create_gene: impl Fn(bool) -> Gene, code: GeneticCode, cases: &[(&str, &str, Match)]) {
    for gene in [false, true].map(create_gene) {
        let model = gene.translate(code).unwrap();
        for &(text, changes, expected) in cases {
            let filter = create_filter(parse_condition(text), &model);
            for change in changes.split(' ') {
                let actual = filter.classify(&gene.map_change(change).unwrap(), Default::default(), &gene.sequence);
                assert_eq!(actual, expected, "{text} {change}");
            }
        }
    }
}

#[test]
fn deletion_across_an_edge_is_related_to_the_changes_of_its_codons() {
    let cases = [
        ("p.Lys5fs", "c.14_17+4del c.14_17+3delinsC", Possible),
        ("p.Trp6_Tyr7delinsTer", "c.18-4_20del", Possible),
        ("p.Tyr7His", "c.18-4_20del", Possible),
        ("p.Met1_Asp2del", "c.-2_6del", Possible),
        ("p.Glu10del", "c.14_17+4del c.-2_6del", No),
        ("p.Lys5fs", "c.17+2_17+4del c.17+1G>A", No),
        ("frameshift", "c.14_17+4del c.-2_5del", Possible),
        ("inframe_deletion", "c.-2_6del", Possible),
        ("lof", "c.-2_6del", No),
        ("inframe_insertion", "c.25_26insAAA", Possible),
    ];
    for code in [GeneticCode::Standard, GeneticCode::VertebrateMitochondrial] {
        check_matches(|is_reverse| Gene::new(CODING_BASES, is_reverse), code, &cases);
    }
}

#[test]
fn change_inside_a_longer_allele_is_related() {
    let cases = [
        ("p.Leu8Lys", "c.22_23delinsAA", Certain),
        ("p.Leu8Lys", "c.20_23delinsTCAA c.22_26delinsAAGGA c.22_27delinsAAG c.19_23delinsAA", Possible),
        ("p.Leu8Lys", "c.20_23delinsTCAT c.22_26delinsCAGGA", No),
        ("p.Leu8Ter", "c.20_23delinsTCTA", Possible),
    ];
    for code in [GeneticCode::Standard, GeneticCode::VertebrateMitochondrial] {
        check_matches(|is_reverse| Gene::new(CODING_BASES, is_reverse), code, &cases);
    }
}

#[test]
fn mnv_has_only_the_effect_of_its_changed_bases() {
    let cases = [
        ("p.Leu8", "c.20_25delinsTCCTGA c.20_25delinsTCCTAA", No),
        ("p.Ala9", "c.20_25delinsTCCTGA", Certain),
        ("p.Leu8=", "c.21_27delinsTCTGGCC", No),
        ("p.Tyr7=", "c.21_27delinsTCTGGCC", Certain),
        ("splice_donor", "c.17_17+3delinsTGTC", No),
        ("p.Trp6Leu", "c.17_17+3delinsTGTC", Certain),
        ("splice_donor", "c.17_17+3delinsTGAC", Certain),
        ("start_lost", "c.-1_4delinsGATGA", No),
        ("p.Asp2Asn", "c.-1_4delinsGATGA", Certain),
        ("start_lost", "c.-1_4delinsGACGA", Certain),
    ];
    check_matches(|is_reverse| Gene::new(CODING_BASES, is_reverse), GeneticCode::Standard, &cases);
}

#[test]
fn selenocysteine_is_a_residue() {
    let create_gene = |is_reverse| {
        let mut gene = Gene::new(&CODING_BASES.replacen("CTG", "TGA", 1), is_reverse);
        (gene.transcript.has_recoded_stop, gene.transcript.has_selenocysteine) = (true, true);
        gene
    };
    let cases = [
        ("stop_gained", "c.23G>A", Certain),
        ("p.Sec8Gly", "c.22T>G", Certain),
        ("p.Sec8del", "c.22_24del", Certain),
        ("lof", "c.22T>G c.20_25delinsTCTGAA", No),
        ("p.Tyr7_Ala9delinsPheSecThr", "c.20_25delinsTCTGAA", Certain),
        ("p.Ala9Ter", "c.25_27delinsTGA", Certain),
    ];
    check_matches(create_gene, GeneticCode::Standard, &cases);
    assert!(
        !parse_condition("p.Trp8Ter").fits_transcript(&create_gene(false).translate(GeneticCode::Standard).unwrap())
    );
}

#[test]
fn other_mitochondrial_start_codon_is_retained() {
    let create_gene = |is_reverse| Gene::new(&CODING_BASES.replacen("ATG", "ATT", 1), is_reverse);
    let cases = [("start_lost", "c.3T>C c.3T>G", No), ("start_lost", "c.2T>C", Certain)];
    check_matches(create_gene, GeneticCode::VertebrateMitochondrial, &cases);
}

/// The base before the start codon is a C, so `c.4_11del` is also `c.-1_7del`.
#[test]
fn frameshift_that_can_be_placed_across_the_start_codon_keeps_it() {
    let create_gene = |is_reverse| Gene::new("ATGGATACATGGTACCTGGCTGAATAA", is_reverse);
    let cases =
        [("lof", "c.4_11del", Certain), ("p.Asp2fs", "c.4_11del", Certain), ("start_lost", "c.4_11del", Possible)];
    check_matches(create_gene, GeneticCode::Standard, &cases);
}

/// The duplication of the donor is also an insertion in the codon of Trp6, which puts a stop after that residue.
#[test]
fn coding_placement_of_an_intronic_insertion_is_related_to_its_residue() {
    let cases = [("p.Tyr7", "c.17+1_17+3dup", Possible), ("p.Trp6", "c.17+1_17+3dup", No)];
    let create_gene = |is_reverse| Gene::new(CODING_BASES, is_reverse);
    check_matches(create_gene, GeneticCode::Standard, &cases);
}

#[test]
fn first_codon_of_an_incomplete_transcript_is_no_start_codon() {
    let (sequence, span) = (b"TACGATAAATAA".to_vec(), Interval::new(1, 12));
    let transcript = Transcript { exons: vec![span], coding_span: Some(span), ..Transcript::default() };
    let translate = |transcript| TranscriptModel::new(transcript, &sequence, GeneticCode::Standard);
    assert_eq!(translate(transcript.clone()).err(), Some(TranslationError::UnknownStart));
    let model = translate(Transcript { is_approximate: true, ..transcript }).unwrap();
    let effect = model.predict_effect(&create_variant(&sequence, 3, 1, "A"), Default::default(), &sequence);
    assert_eq!(effect.terms, Consequence::StopGained);
}

#[test]
fn symbolic_allele_is_related_only_to_a_change_of_length() {
    for gene in [false, true].map(|is_reverse| Gene::new(CODING_BASES, is_reverse)) {
        let model = gene.translate(GeneticCode::Standard).unwrap();
        // The bases are those of the forward strand, on which the coding sequence is 11-27 and 48-63.
        for (text, alternate, (start, end), expected) in [
            ("p.Tyr7_Ala9del", "<DEL>", (35, 66), Possible),
            ("p.Tyr7fs", "<DEL>", (35, 66), Possible),
            ("p.Tyr7_Ala9dup", "<DUP:TANDEM>", (49, 57), Possible),
            ("p.Tyr7_Ala9dup", "<CNV>", (49, 57), Possible),
            ("inframe_insertion", "<DUP>", (49, 57), Possible),
            ("inframe_deletion", "<CNV>", (49, 57), Possible),
            ("transcript_amplification", "<CNV>", (3, 82), Possible),
            ("p.Tyr7His", "<DEL>", (35, 66), No),
            ("p.Asp2del", "<DEL>", (35, 66), No),
            ("p.Tyr7_Ala9del", "<DEL>", (3, 82), No),
            ("p.Tyr7_Ala9del", "<DEL>", (31, 44), No),
        ] {
            let mirror = gene.sequence.len() as u64 + 1;
            let (start, end) = if gene.transcript.is_reverse { (mirror - end, mirror - start) } else { (start, end) };
            let variant = Variant { position: start - 1, reference: "N".into(), alternate: alternate.into(), end };
            let actual =
                create_filter(parse_condition(text), &model).classify(&variant, Default::default(), &gene.sequence);
            assert_eq!(actual, expected, "{text} {variant:?}");
        }
    }
}

#[test]
fn change_of_seventeen_residues_needs_structural_calls() {
    use VariantClass::{Duplication, LongDeletion, ShortDeletion};
    let get_types = |text| parse_condition(text).get_types();
    assert!(get_types("p.Ala2_Ala17del").contains(ShortDeletion.into()));
    assert!(get_types("p.Ala2_Ala18delinsGly").contains(ShortDeletion.into()));
    for (text, class, other_class) in
        [("p.Ala2_Ala18del", LongDeletion, Duplication), ("p.Ala2_Ala18dup", Duplication, LongDeletion)]
    {
        assert!(get_types(text).contains(class.into()), "{text}");
        assert!(!get_types(text).overlaps(TypeSet::SMALL.union(other_class.into())), "{text}");
    }
}

fn create_variant(sequence: &[u8], start: u64, deleted_count: u64, inserted: &str) -> Variant {
    let reference = String::from_utf8_lossy(&sequence[start as usize - 2..][..deleted_count as usize + 1]);
    let text = format!("chr1:{}:{reference}:{}{inserted}", start - 1, &reference[..1]);
    parse_variant(&text).unwrap().normalize(Some(&sequence.to_vec())).unwrap()
}

fn assert_found(model: &TranscriptModel, text: &str, variant: &Variant, sequence: &Vec<u8>) {
    let filter = create_filter(parse_condition(text), model);
    assert_ne!(filter.classify(variant, Default::default(), sequence), No, "{text} {variant:?}");
    let interval = compute_certain_interval(variant, Some(sequence));
    assert!(overlaps_any(&filter.list_searched_intervals(sequence), interval), "{text} {variant:?}");
}

/// Annotators name a deletion by what it removes from the spliced transcript.
#[test]
fn deletion_is_found_by_the_name_of_its_coding_bases() {
    run_seeds(7, check_deletion_names);
}

fn check_deletion_names(seed: u64) {
    let (genome, mut random, mut checked_count) = (RandomGenome::new(seed, 10), ChaCha8Rng::seed_from_u64(seed), 0);
    for _ in 0..3000 {
        let model = genome.models.choose(&mut random).unwrap();
        let transcript = model.get_transcript();
        let part = *model.list_coding_intervals().choose(&mut random).unwrap();
        let start = [part.start, part.end].choose(&mut random).unwrap() - random.random_range(0..12);
        let max_length = if random.random() { 20 } else { 300 };
        let deleted = Interval::new(start, start + random.random_range(1..max_length));
        let coding = transcript.find_coding_indexes().unwrap();
        let indexes = (deleted.start..=deleted.end).filter_map(|position| transcript.find_index(position));
        let indexes = Vec::from_iter(indexes.filter(|&index| index >= coding.start));
        let Some((first_index, count)) = indexes.iter().min().map(|&index| (index, indexes.len() as u64)) else {
            continue;
        };
        if deleted.contains(transcript.get_span()) || deleted.end >= genome.sequence.len() as u64 {
            continue;
        }
        let spliced = transcript.read_bases(Interval::new(0, u32::MAX.into()), &genome.sequence);
        let spliced_transcript = Transcript {
            exons: vec![Interval::new(1, spliced.len() as u64)],
            coding_span: Some(Interval::new(coding.start + 1, coding.end + 1)),
            ..Transcript::default()
        };
        let spliced_model = TranscriptModel::new(spliced_transcript, &spliced, GeneticCode::Standard).unwrap();
        let spliced_variant = create_variant(&spliced, first_index + 1, count, "");
        let effect = spliced_model.predict_effect(&spliced_variant, Default::default(), &spliced);
        let Some(name) = effect.format_protein_change().filter(|name| !name.ends_with('=')) else { continue };
        let symbolic =
            Variant { position: start - 1, reference: "N".into(), alternate: "<DEL>".into(), end: deleted.end };
        for variant in [create_variant(&genome.sequence, start, deleted.base_count(), ""), symbolic] {
            assert_found(model, &name, &variant, &genome.sequence);
            if effect.terms.contains(Consequence::Frameshift) {
                assert_found(model, "frameshift", &variant, &genome.sequence);
            }
        }
        checked_count += 1;
    }
    assert!(checked_count > 2000, "{checked_count}");
}

#[test]
fn mnv_is_found_by_its_own_name_and_by_that_of_each_codon() {
    run_seeds(8, check_mnv_names);
}

fn check_mnv_names(seed: u64) {
    let (genome, mut random, mut checked_count) = (RandomGenome::new(seed, 10), ChaCha8Rng::seed_from_u64(seed), 0);
    let sequence = &genome.sequence;
    for _ in 0..4000 {
        let model = genome.models.choose(&mut random).unwrap();
        let (transcript, part) = (model.get_transcript(), *model.list_coding_intervals().choose(&mut random).unwrap());
        let start = random.random_range(part.start - 3..=part.end);
        let old_bases = &sequence[start as usize - 1..][..random.random_range(2..9)];
        let new_bases: String = old_bases.iter().map(|_| ['A', 'C', 'G', 'T'][random.random_range(0..4)]).collect();
        if old_bases == new_bases.as_bytes() {
            continue;
        }
        let variant = create_variant(sequence, start, old_bases.len() as u64, &new_bases);
        let first_index = transcript.find_coding_indexes().unwrap().start;
        let find_codon = |position| Some(transcript.find_index(position)?.checked_sub(first_index)? / 3);
        let positions = Vec::from_iter(start..start + old_bases.len() as u64);
        let codon_parts = positions.chunk_by(|&left, &right| find_codon(left) == find_codon(right));
        for positions in codon_parts.chain([&positions[..]]) {
            let range = (positions[0] - start) as usize..(positions[0] - start) as usize + positions.len();
            if old_bases[range.clone()] == new_bases.as_bytes()[range.clone()] {
                continue;
            }
            let part_variant = create_variant(sequence, positions[0], positions.len() as u64, &new_bases[range]);
            let effect = model.predict_effect(&part_variant, Default::default(), sequence);
            if let Some(name) = effect.format_protein_change() {
                assert_found(model, &name, &variant, sequence);
                checked_count += 1;
            }
        }
    }
    assert!(checked_count > 8000, "{checked_count}");
}

/// Leu (TTA), Lys, Leu (CTG), Lys (AAG): the protein repeats further than the bases do.
#[test]
fn deletion_is_found_by_each_residue_that_it_can_remove() {
    for gene in [false, true].map(|is_reverse| Gene::new("ATGGGCGATGGCGATGGCTTAAAACTGAAGGATTAA", is_reverse)) {
        let model = gene.translate(GeneticCode::Standard).unwrap();
        for change in ["c.19_24del", "c.25_30del"] {
            for text in ["p.Leu7", "p.Lys8", "p.Leu9", "p.Lys10"] {
                assert_found(&model, text, &gene.map_change(change).unwrap(), &gene.sequence);
            }
        }
    }
}

/// The insertion's anchor base is in the intron, which splits the codon of Trp6.
#[test]
fn symbolic_insertion_before_an_exon_is_found_by_its_possible_terms() {
    for gene in [false, true].map(|is_reverse| Gene::new(CODING_BASES, is_reverse)) {
        let position = gene.transcript.exons[1].start - 1;
        let variant = Variant { position, reference: "N".into(), alternate: "<INS>".into(), end: position };
        for text in ["frameshift", "inframe_insertion", "stop_gained", "lof", "p.Trp6", "p.Trp6fs", "p.Trp6_Tyr7insAla"]
        {
            assert_found(&gene.translate(GeneticCode::Standard).unwrap(), text, &variant, &gene.sequence);
        }
    }
}

/// The intron ends the repeat of the variant, and the lysines continue for 35 residues after it.
#[test]
fn frameshift_in_an_interrupted_repeat_is_found_by_its_name() {
    for is_reverse in [false, true] {
        for (last_codons, change, name) in
            [("GCTTAA", "c.5del", "p.Ala42"), ("GCTTAA", "c.5dup", "p.Ala42"), ("GTAGCTTAA", "c.5del", "p.Val42Ter")]
        {
            let gene = Gene::new(&format!("ATG{}{last_codons}", "AAA".repeat(40)), is_reverse);
            let (model, variant) = (gene.translate(GeneticCode::Standard).unwrap(), gene.map_change(change).unwrap());
            let own_name =
                model.predict_effect(&variant, Default::default(), &gene.sequence).format_protein_change().unwrap();
            assert!(own_name.starts_with(name), "{own_name}");
            assert_found(&model, &own_name, &variant, &gene.sequence);
        }
    }
}

/// Returns a gene of 40 alanines, and an insertion after its second codon that repeats `codon_count` with other bases.
fn create_synonymous_insertion(codon_count: usize) -> (Gene, Variant) {
    let gene = Gene::new(&format!("ATG{}TAA", "GCT".repeat(40)), false);
    let variant = gene.map_change(&format!("c.6_7ins{}A", "GCC".repeat(codon_count))).unwrap();
    (gene, variant)
}

#[test]
fn frameshift_after_a_short_synonymous_insertion_is_found_by_its_name() {
    let (gene, variant) = create_synonymous_insertion(16);
    assert_found(&gene.translate(GeneticCode::Standard).unwrap(), "p.Ala19fs", &variant, &gene.sequence);
}

#[test]
fn frameshift_after_a_long_synonymous_insertion_is_found_by_its_name() {
    let (gene, variant) = create_synonymous_insertion(30);
    assert_found(&gene.translate(GeneticCode::Standard).unwrap(), "p.Ala33fs", &variant, &gene.sequence);
}

/// The insertion encodes the next residues with random codons, and then has random bases or a stop codon.
#[test]
fn synonymous_insertion_is_searched_by_each_target_that_can_select_it() {
    run_seeds(9, check_synonymous_insertions);
}

fn check_synonymous_insertions(seed: u64) {
    let (genome, mut random, mut selected_count) = (RandomGenome::new(seed, 6), ChaCha8Rng::seed_from_u64(seed), 0);
    let (sequence, bases) = (&genome.sequence, ["A", "C", "G", "T"]);
    let codons = Vec::from_iter((0..64).map(|bits| [4, 2, 0].map(|shift| bases[bits >> shift & 3]).concat()));
    let translate_codon = |codon: &str| {
        let span = Interval::new(1, 6);
        let transcript = Transcript { exons: vec![span], coding_span: Some(span), ..Transcript::default() };
        let model = TranscriptModel::new(transcript, &format!("ATG{codon}").into_bytes(), GeneticCode::Standard);
        model.unwrap().get_protein().unwrap()[1]
    };
    let residues = Vec::from_iter(codons.iter().map(|codon| translate_codon(codon)));
    for _ in 0..1000 {
        let model = genome.models.choose(&mut random).unwrap();
        let (transcript, protein) = (model.get_transcript(), model.get_protein().unwrap());
        let part = *model.list_coding_intervals().choose(&mut random).unwrap();
        let position = random.random_range(part.start..=part.end);
        let offset = transcript.find_index(position).unwrap() - transcript.find_coding_indexes().unwrap().start;
        if offset % 3 != 0 || offset == 0 {
            continue;
        }
        let mut inserted = String::new();
        for &residue in protein[offset as usize / 3..].iter().take(random.random_range(1..80)) {
            let synonyms = codons.iter().zip(&residues).filter(|(_, other)| **other == residue);
            inserted += Vec::from_iter(synonyms).choose(&mut random).unwrap().0;
        }
        inserted += *["A", "CT", "GGA", "TAA", "CATTAG"].choose(&mut random).unwrap();
        let variant = match transcript.is_reverse {
            true => create_variant(sequence, position + 1, 0, &reverse_complement(&inserted)),
            false => create_variant(sequence, position, 0, &inserted),
        };
        let effect = model.predict_effect(&variant, Default::default(), sequence);
        let own_texts = effect.terms.iter().map(|term| term.get_name().to_owned());
        for text in own_texts.chain(effect.format_protein_change().map(String::from)) {
            assert_found(model, &text, &variant, sequence);
        }
        let last_index = (offset as usize + inserted.len()) / 3;
        let numbered_residues = protein[..protein.len() - 1].iter().enumerate();
        for (index, &residue) in numbered_residues.skip(last_index.saturating_sub(2).max(1)).take(4) {
            for operation in ["", "fs", "*", "=", "del", "dup"] {
                let text = format!("p.{}{}{operation}", char::from(residue), index + 1);
                if create_filter(parse_condition(&text), model).matches(&variant, Default::default(), sequence) {
                    assert_found(model, &text, &variant, sequence);
                    selected_count += 1;
                }
            }
        }
    }
    assert!(selected_count > 100, "{selected_count}");
}

#[test]
fn symbolic_insertion_after_the_last_base_is_found_by_the_term_of_its_flank() {
    for (is_reverse, text) in [(false, "downstream_gene_variant"), (true, "upstream_gene_variant")] {
        let gene = Gene::new(CODING_BASES, is_reverse);
        let position = gene.transcript.get_span().end;
        let variant = Variant { position, reference: "N".into(), alternate: "<INS>".into(), end: position };
        assert_found(&gene.translate(GeneticCode::Standard).unwrap(), text, &variant, &gene.sequence);
    }
}
