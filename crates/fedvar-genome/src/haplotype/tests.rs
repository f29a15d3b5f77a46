use std::collections::BTreeSet;

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::allele::Window;
use super::bound::may_contain_allele;
use super::composite::Composite;
use super::decomposition::decompose_composite;
use super::distance::COST_MODELS;
use super::*;
use crate::normalize::{SpanFields, normalize_allele};

/// Bases 11 to 22 are `TACGTCAGCTGC`, and 31 to 38 are `A`.
const REFERENCE: &[u8] = b"GGATCCGATGTACGTCAGCTGCATTGGCTCAAAAAAAACTGGTCATGCGTTAGC";

/// Parses `POS REF ALT`.
fn parse_allele(text: &str, sequence: &Vec<u8>) -> Allele {
    let fields: Vec<_> = text.split(' ').collect();
    let allele =
        normalize_allele(fields[0].parse().unwrap(), fields[1], fields[2], SpanFields::default(), Some(sequence));
    Allele::new(&allele.unwrap().variant, Some(sequence)).unwrap()
}

fn find_related_alleles(target: Target<'_>, texts: &[&str], phases: &[(u32, u8)]) -> Vec<usize> {
    let sequence = REFERENCE.to_vec();
    let alleles = Vec::from_iter(texts.iter().map(|text| parse_allele(text, &sequence)));
    let get_phase =
        |index: usize| phases.get(index).map(|&(phase_set, haplotype_index)| Phase { phase_set, haplotype_index });
    let members = (0..alleles.len()).map(|allele_index| CarriedAllele { allele_index, phase: get_phase(allele_index) });
    CompositeSearch::new(target, &alleles, Some(&sequence)).find_related_alleles(members.collect(), Owner::Person)
}

fn relate_variant(query: &str, texts: &[&str], phases: &[(u32, u8)]) -> Vec<usize> {
    find_related_alleles(Target::Variant(&parse_allele(query, &REFERENCE.to_vec())), texts, phases)
}

#[test]
fn variant_is_related_to_the_smallest_composite_that_contains_it() {
    let indels = ["11 TA T", "15 TC T", "20 T TAA"];
    assert_eq!(relate_variant("12 ACGTCAGCT CGTAGCTAA", &indels, &[]), [0, 1, 2]);
    assert_eq!(relate_variant("12 A C", &["5 C T", "11 TA T", "15 T TA"], &[]), [1, 2]);
    assert_eq!(relate_variant("11 TA T", &["12 A C", "13 C A"], &[]), [0, 1]);
    // Left-alignment has moved the deletion across the SNV.
    assert_eq!(relate_variant("34 A G", &["30 CA C", "35 A G"], &[]), [0, 1]);
    assert!(relate_variant("12 A G", &["11 TA T", "15 T TA"], &[]).is_empty());
    assert!(relate_variant("11 TA T", &["11 TACG T", "20 T A"], &[]).is_empty());
}

#[test]
fn variant_is_related_if_another_cost_model_aligns_it() {
    let sequence = b"TAGCTCACTCGATCCCGAAGGAGGAGGAGGAGTACTAAGTTAAC".to_vec();
    let edits = ["14 C G", "15 C A", "16 C A", "17 G GG", "21 G GG"];
    for texts in [&["13 TCCC T", "19 A AGGAAG"][..], &["14 CCCGAA GAAGGAAG"]] {
        let alleles = Vec::from_iter(texts.iter().map(|text| parse_allele(text, &sequence)));
        let alleles = Vec::from_iter(&alleles);
        let composite = Composite::list_haplotypes(&alleles, Some(&sequence)).remove(0);
        let parts = decompose_composite(&composite, Some(&sequence)).unwrap().parts;
        for edit in edits {
            let query = parse_allele(edit, &sequence);
            assert!(composite.contains_allele(&query, Some(&sequence)), "{edit} in {texts:?}");
            assert!(may_contain_allele(&alleles, &query, Some(&sequence)), "{edit} in {texts:?}");
            assert!(parts.contains(&query.variant), "{edit} in {texts:?}");
        }
    }
}

#[test]
fn indel_can_be_between_two_alleles_in_its_repeat() {
    assert_eq!(relate_variant("32 AAAAAAA GAAAT", &["30 CAA C", "32 A G", "38 A T"], &[]), [0, 1, 2]);
    assert_eq!(relate_variant("33 AAAAAA CGAT", &["30 CAAAA C", "32 A ACG", "38 A T"], &[]), [0, 1, 2]);
}

#[test]
fn alleles_of_the_other_haplotype_do_not_hide_a_composite() {
    let texts = ["11 TA T", "15 T TA", "12 A G", "12 A T", "13 C G", "13 C T", "14 G A", "14 G C"];
    let phases = [0, 0, 1, 1, 1, 1, 1, 1].map(|haplotype_index| (7, haplotype_index));
    assert_eq!(relate_variant("12 A C", &texts, &phases), [0, 1]);
}

#[test]
fn only_one_phase_set_puts_alleles_in_trans() {
    let count_alleles = |phases| relate_variant("12 AC GT", &["12 A G", "13 C T"], phases).len();
    assert_eq!(
        [&[(7, 0), (7, 1)][..], &[(7, 1), (7, 1)], &[(7, 0), (8, 1)], &[(7, 0)]].map(count_alleles),
        [0, 2, 2, 2]
    );
}

#[test]
fn composite_query_can_consist_of_many_or_distant_alleles() {
    let snvs = ["11 T C", "12 A G", "13 C T", "14 G A", "15 T C", "16 C T", "17 A G", "18 G A"];
    assert_eq!(relate_variant("11 TACGTCAG CGTACTGA", &snvs, &[]).len(), 7);
    assert_eq!(relate_variant("2 GATCCGATGTACGTCAGC CATCCGATGTACGTCAGT", &["2 G C", "19 C T"], &[]), [0, 1]);
}

#[test]
fn region_is_related_only_where_an_alignment_has_a_change() {
    let is_related = |start, end, texts: &[&str]| {
        let target = RegionTarget::unfiltered(Interval::new(start, end));
        !find_related_alleles(Target::Region(target), texts, &[]).is_empty()
    };
    assert!(is_related(13, 14, &["11 TA T", "15 T TA"]));
    assert!(!is_related(20, 24, &["11 TA T", "15 T TA"]));
    assert!(!is_related(13, 17, &["11 T C", "19 C A"]));
    assert!(is_related(32, 33, &["38 AC T"]));
}

/// Returns a reference of low complexity, and alleles within 12 of its bases.
fn draw_locus(random: &mut StdRng, allele_count: usize) -> (Vec<u8>, Vec<Allele>) {
    let draw_bases = |random: &mut StdRng, length| {
        String::from_iter((0..length).map(|_| ['A', 'A', 'C', 'G'][random.random_range(0..4)]))
    };
    let (text, mut alleles) = (draw_bases(random, 70), Vec::new());
    let sequence = text.as_bytes().to_vec();
    while alleles.len() < allele_count {
        let (start, length) = (random.random_range(30..42), [1, 1, 2, 3][random.random_range(0..4)]);
        let alternate_length = [1, 1, 2, 3][random.random_range(0..4)];
        let (reference, alternate) = (&text[start..start + length], draw_bases(random, alternate_length));
        if reference != alternate {
            alleles.push(parse_allele(&format!("{} {reference} {alternate}", start + 1), &sequence));
        }
    }
    (sequence, alleles)
}

#[test]
fn orders_give_the_haplotypes_of_all_disjoint_placements() {
    let mut random = StdRng::seed_from_u64(3);
    for _ in 0..2000 {
        let (sequence, alleles) = draw_locus(&mut random, 3);
        let (window, alleles) = (Window::read_sequence(1..71, &sequence), Vec::from_iter(&alleles));
        let mut expected = BTreeSet::new();
        for order in alleles.iter().permutations(alleles.len()) {
            let placements = order
                .into_iter()
                .map(|allele| (allele.edit.start..=allele.get_max_start()).map(|start| allele.shift_edit(start)));
            let choices = placements.multi_cartesian_product();
            let disjoint = choices.filter(|edits| edits.is_sorted_by(|left, right| left.end <= right.start));
            expected.extend(disjoint.map(|edits| window.apply_edits(&edits)));
        }
        let composites = Composite::list_haplotypes(&alleles, Some(&sequence));
        let actual = composites.iter().map(|composite| window.apply_edits(&composite.edits));
        assert_eq!(actual.sorted().collect_vec(), Vec::from_iter(expected), "{alleles:?}");
    }
}

#[test]
fn bound_admits_every_related_query_and_excludes_others() {
    let (mut random, mut counts) = (StdRng::seed_from_u64(1), [[0; 2]; 2]);
    for _ in 0..3000 {
        let (sequence, alleles) = draw_locus(&mut random, 5);
        let (query, alleles) = (&alleles[0], Vec::from_iter(&alleles[1..]));
        let is_related = alleles.iter().copied().powerset().skip(1).any(|subset| {
            Composite::list_haplotypes(&subset, Some(&sequence))
                .iter()
                .any(|composite| composite.contains_allele(query, Some(&sequence)))
        });
        counts[usize::from(is_related)][usize::from(may_contain_allele(&alleles, query, Some(&sequence)))] += 1;
    }
    let [[excluded_count, _], [missed_count, related_count]] = counts;
    assert!(missed_count == 0 && related_count > 300 && excluded_count > 300, "{counts:?}");
}

#[test]
fn decomposition_has_only_related_variants_and_every_related_snv() {
    let mut random = StdRng::seed_from_u64(2);
    for index in 0..500 {
        let (sequence, alleles) = draw_locus(&mut random, 1 + index % 3);
        let alleles = Vec::from_iter(&alleles);
        for composite in Composite::list_haplotypes(&alleles, Some(&sequence)) {
            let parts = decompose_composite(&composite, Some(&sequence)).unwrap().parts;
            let is_related = |allele: &Allele| composite.contains_allele(allele, Some(&sequence));
            for part in &parts {
                assert!(is_related(&Allele::new(part, Some(&sequence)).unwrap()), "{part:?} of {alleles:?}");
            }
            for (position, &base) in (1..).zip(&sequence) {
                for alternate in "ACG".chars().filter(|&alternate| alternate != char::from(base)) {
                    let snv = parse_allele(&format!("{position} {} {alternate}", char::from(base)), &sequence);
                    assert_eq!(parts.contains(&snv.variant), is_related(&snv), "{snv:?} of {alleles:?}");
                }
            }
        }
    }
}

/// [`find_related_pair_positions`] and the shortcut for three SNVs rely on this.
#[test]
fn only_two_gaps_of_one_base_can_replace_two_mismatches() {
    for model in COST_MODELS {
        let other_costs =
            [3 * model.mismatch, 2 * model.compute_gap_cost(2), model.mismatch + 2 * model.compute_gap_cost(1)];
        assert!(other_costs.iter().all(|&cost| cost > 2 * model.mismatch + model.tolerance), "{model:?}");
    }
}

#[test]
fn pair_of_substitutions_is_related_only_at_its_stated_positions() {
    let (sequence, mut related_count) = (REFERENCE.to_vec(), 0);
    let get_bases = |position: usize, length: usize| str::from_utf8(&REFERENCE[position - 1..][..length]).unwrap();
    let (mut snvs, mut queries) = (Vec::new(), Vec::new());
    for position in 24..44 {
        let anchor = get_bases(position, 1);
        let other_bases = ["A", "C", "G", "T"].into_iter().filter(|&base| base != anchor);
        snvs.extend(other_bases.map(|base| parse_allele(&format!("{position} {anchor} {base}"), &sequence)));
        let insertions = ["A", "C", "T", "AA"].map(|bases| format!("{position} {anchor} {anchor}{bases}"));
        let deletions = [2, 3].map(|length| format!("{position} {} {anchor}", get_bases(position, length)));
        queries.extend(insertions.iter().chain(&deletions).map(|text| parse_allele(text, &sequence)));
    }
    for query in queries.iter().chain(&snvs) {
        let affected_bases = crate::ambiguity::compute_affected_bases(&query.variant, Some(&sequence));
        let positions = find_related_pair_positions(&query.variant, affected_bases);
        let members = snvs.iter().filter(|snv| snv.variant != query.variant);
        for [first, second] in members.array_combinations() {
            let pair = [first, second];
            if Composite::list_haplotypes(&pair, Some(&sequence))
                .iter()
                .any(|composite| composite.contains_allele(query, Some(&sequence)))
            {
                let has_member = |positions: Interval| pair.iter().any(|snv| positions.contains(snv.variant.span()));
                assert!(positions.is_some_and(has_member), "{:?} in {pair:?}", query.variant);
                related_count += 1;
            }
        }
    }
    assert!(related_count > 100, "{related_count}");
}

#[test]
fn snv_is_in_no_composite_of_two_other_snvs() {
    let sequence = b"GGGGAAACACCAGGGG".to_vec();
    let snvs = (5..=12).flat_map(|position| "ACG".chars().map(move |base| (position, base)));
    let snvs = snvs.map(|(position, base)| (position, char::from(sequence[position - 1]), base));
    let texts = snvs.filter(|(_, old, new)| old != new).map(|(position, old, new)| format!("{position} {old} {new}"));
    let alleles = Vec::from_iter(texts.map(|text| parse_allele(&text, &sequence)));
    for triple in alleles.iter().permutations(3) {
        let (query, pair) = (triple[0], &triple[1..]);
        assert!(
            !Composite::list_haplotypes(pair, Some(&sequence))
                .iter()
                .any(|composite| composite.contains_allele(query, Some(&sequence)))
        );
    }
}
