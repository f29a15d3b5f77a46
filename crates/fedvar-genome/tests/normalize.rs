use std::collections::BTreeMap;

use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::{AlleleKind, SpanFields, classify_allele, compute_search_interval, normalize_allele};
use rand::prelude::*;

fn generate_bases(rng: &mut StdRng, base_count: usize) -> String {
    (0..base_count).map(|_| *['A', 'A', 'C'].choose(rng).unwrap()).collect()
}

fn apply_allele(sequence: &str, position: u64, reference: &str, alternate: &str) -> String {
    let start = position as usize - 1;
    assert_eq!(&sequence[start..start + reference.len()], reference);
    format!("{}{alternate}{}", &sequence[..start], &sequence[start + reference.len()..])
}

#[test]
fn spellings_of_one_haplotype_are_one_variant_inside_its_search_interval() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..200 {
        let text = generate_bases(&mut rng, 24);
        let sequence = text.clone().into_bytes();
        let mut variants = BTreeMap::new();
        for _ in 0..500 {
            let (start, reference_length, alternate_length) =
                (rng.random_range(0..20), rng.random_range(1..=5), rng.random_range(1..=5));
            let (position, reference) = (start as u64 + 1, &text[start..start + reference_length]);
            let alternate = generate_bases(&mut rng, alternate_length);
            let Some(allele) =
                normalize_allele(position, reference, &alternate, SpanFields::default(), Some(&sequence))
            else {
                assert_eq!(reference, alternate);
                continue;
            };
            let variant = allele.variant;
            let haplotype = apply_allele(&text, position, reference, &alternate);
            assert_eq!(apply_allele(&text, variant.position, &variant.reference, &variant.alternate), haplotype);
            assert_eq!(variant.span().base_count(), variant.reference.len() as u64);
            let record_span = Interval::new(position, (start + reference_length) as u64);
            assert!(compute_search_interval(&variant, Some(&sequence)).overlaps(record_span), "{text} {variant:?}");
            assert_eq!(variants.entry(haplotype).or_insert(variant.clone()), &variant, "{text}");
        }
    }
}

#[test]
fn deletion_between_two_unknown_bases_keeps_its_position() {
    let sequence = b"GACNACNACN".to_vec();
    let allele = normalize_allele(7, "NACN", "N", SpanFields::default(), Some(&sequence)).unwrap();
    assert_eq!(allele.variant.position, 7);
}

#[test]
fn one_character_alleles_are_upper_cased_and_equal_ones_are_dropped() {
    let characters = || (0..=0x7f).map(|byte| char::from(byte).to_string());
    for (reference, alternate) in characters().flat_map(|left| characters().map(move |right| (left.clone(), right))) {
        let allele = normalize_allele(7, &reference, &alternate, SpanFields::default(), None);
        let actual = allele.map(|allele| (allele.variant.span(), allele.variant.reference, allele.variant.alternate));
        let is_variant = match classify_allele(&alternate) {
            AlleleKind::Sequence => !reference.eq_ignore_ascii_case(&alternate),
            kind => kind != AlleleKind::Placeholder,
        };
        let expected = (Interval::new(7, 7), reference.to_uppercase().into(), alternate.to_uppercase().into());
        assert_eq!(actual, is_variant.then_some(expected), "{reference:?} {alternate:?}");
    }
}

#[test]
fn masked_base_is_trimmed_against_an_n_of_the_alternate() {
    let sequence = b"GCNT".to_vec();
    let normalize =
        |reference, alternate| normalize_allele(2, reference, alternate, Default::default(), Some(&sequence));
    assert_eq!(normalize("CA", "NNNNNNN"), normalize("C", "NNNNNN"));
}
