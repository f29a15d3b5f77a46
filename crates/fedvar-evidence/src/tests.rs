use super::*;

/// Returns the empty evidence, and each fact by itself.
fn list_facts() -> Vec<Evidence> {
    let setters: [fn(&mut Evidence); 10] = [
        |_| {},
        |evidence| evidence.counts = HitCounts { has_carrier: true, carrier_count: 1, ..HitCounts::default() },
        |evidence| evidence.counts.has_uncounted_evidence = true,
        |evidence| evidence.witnesses.has_witness = true,
        |evidence| evidence.witnesses.needs_call = true,
        |evidence| evidence.witnesses.has_call = true,
        |evidence| evidence.witnesses.add_listed_variant(ListedVariant::Small(1), false),
        |evidence| evidence.witnesses.add_listed_variant(ListedVariant::Small(1), true),
        |evidence| evidence.witnesses.add_listed_variant(ListedVariant::Structural(1), false),
        |evidence| evidence.witnesses.add_listed_variant(ListedVariant::Structural(1), true),
    ];
    let facts = setters.into_iter().map(|set_fact| {
        let mut evidence = Evidence::default();
        set_fact(&mut evidence);
        evidence
    });
    let reasons = Reasons::all().iter().map(|reason| Evidence { reasons: reason.into(), ..Evidence::default() });
    facts.chain(reasons).collect()
}

fn merge_pair(left: &Evidence, right: &Evidence) -> Evidence {
    let mut merged = left.clone();
    merged.merge(right);
    merged
}

fn check_triples(check: impl Fn(&Evidence, &Evidence, &Evidence)) {
    let facts = list_facts();
    for first in &facts {
        for second in &facts {
            facts.iter().for_each(|third| check(first, second, third));
        }
    }
}

#[test]
fn merge_does_not_depend_on_order_or_grouping() {
    check_triples(|first, second, third| {
        let merged = merge_pair(&merge_pair(first, second), third);
        assert_eq!(merged, merge_pair(first, &merge_pair(second, third)));
        assert_eq!(merged, merge_pair(third, &merge_pair(second, first)));
    });
}

#[test]
fn absent_needs_a_witness_and_no_hit_or_reason() {
    check_triples(|first, second, third| {
        let (parts, decision) =
            ([first, second, third], merge_pair(&merge_pair(first, second), third).decide_verdict());
        assert_eq!(decision == Decision::Present, parts.iter().any(|part| part.counts.has_hit()));
        assert_ne!(decision, Decision::Inconclusive(Reasons::empty()));
        if decision == Decision::Absent {
            assert!(parts.iter().any(|part| part.witnesses.has_witness));
            assert!(parts.iter().all(|part| part.reasons.is_empty()));
        }
    });
}

#[test]
fn reference_block_is_no_call_of_a_structural_variant() {
    let mut evidence = Evidence { witnesses: Witnesses::new(true), ..Evidence::default() };
    evidence.witnesses.add_listed_variant(ListedVariant::Small(1), false);
    assert_eq!(evidence.decide_verdict(), Decision::default());
    evidence.witnesses.has_call = true;
    assert_eq!(evidence.decide_verdict(), Decision::Absent);
    evidence.witnesses.add_listed_variant(ListedVariant::Structural(2), false);
    assert_eq!(evidence.decide_verdict(), Decision::default());
    evidence.witnesses.add_listed_variant(ListedVariant::Structural(2), true);
    assert_eq!(evidence.decide_verdict(), Decision::Absent);
}

#[test]
fn whole_is_absent_only_if_it_has_parts_and_all_are_absent() {
    let decide_whole = |parts: &[Decision]| parts.iter().copied().collect::<Evidence>().decide_verdict();
    let related = Decision::Inconclusive(Reason::RelatedVariants.into());
    assert_eq!(decide_whole(&[]), Decision::default());
    assert_eq!(decide_whole(&[Decision::Absent, Decision::Absent]), Decision::Absent);
    assert_eq!(decide_whole(&[Decision::Absent, Decision::default()]), Decision::default());
    assert_eq!(decide_whole(&[related]), related);
    assert_eq!(decide_whole(&[related, Decision::Present]), Decision::Present);
}
