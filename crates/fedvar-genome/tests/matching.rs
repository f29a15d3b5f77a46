//! Matching and related spellings.

use fedvar_genome::contig::ContigKey;
use fedvar_genome::matching::{Relation, VariantMatcher};
use fedvar_genome::normalize::{ContigSequence, SpanFields, normalize_allele};
use fedvar_genome::variant::{Variant, VariantAttributes};

/// Parses `POS REF ALT [END]`.
fn parse_record(text: &str, sequence: Option<&dyn ContigSequence>) -> Variant {
    let fields: Vec<_> = text.split(' ').collect();
    let span_fields = SpanFields { end: fields.get(3).map(|end| end.parse().unwrap()), ..SpanFields::default() };
    normalize_allele(fields[0].parse().unwrap(), fields[1], fields[2], span_fields, sequence).unwrap().variant
}

fn check_outcomes(sequence: Option<&dyn ContigSequence>, cases: &[(&str, &str, &str)]) {
    let contig = ContigKey::new("1");
    for &(query_text, record_text, expected) in cases {
        let (query, record) = (parse_record(query_text, sequence), parse_record(record_text, sequence));
        let matcher = VariantMatcher::new(&contig, &query, None, sequence);
        let outcome = match matcher.relate(&contig, &record, VariantAttributes::default()) {
            None if matcher.matches(&record) => "match",
            None => "unrelated",
            Some(Relation::Related) => "related",
            Some(Relation::Composite) => "composite",
            Some(Relation::Exchanged) => "exchanged",
        };
        assert_eq!(outcome, expected, "query {query_text}, record {record_text}");
        let mut intervals = matcher.get_mate_interval().map(|mate| mate.1).into_iter().chain([matcher.get_interval()]);
        assert!(outcome == "unrelated" || intervals.any(|interval| interval.overlaps(record.span())));
    }
}

#[test]
fn structural_spellings_match_or_are_related() {
    let deletion = format!("1000 A{} A", "C".repeat(100));
    let insertion = format!("1100 A A{}", "C".repeat(60));
    let inversion = format!("1001 {} {}", "A".repeat(60), "T".repeat(60));
    check_outcomes(
        None,
        &[
            ("1000 A <DUP>", "1000 N <DUP:TANDEM> 2000", "match"),
            ("1000 A <DUP:TANDEM>", "1000 A <DUP> 2000", "related"),
            ("1000 A <INS>", "1000 A A<INS>", "match"),
            ("1000 A <INV>", "1000 A <INVDUP> 2000", "related"),
            ("1000 A <DEL>", "1100 A <CNV> 2000", "related"),
            ("1000 A <DEL>", "1101 A <DEL> 2000", "unrelated"),
            (&deletion, "1050 A <DEL> 1150", "related"),
            (&deletion, "1051 A <DEL> 1151", "unrelated"),
            (&deletion, "1000 A <DEL>", "related"),
            (&deletion, "1200 A A[2:5[", "related"),
            (&insertion, "1000 A <DUP> 1120", "related"),
            (&insertion, "1000 A <DUP> 1121", "unrelated"),
            (&inversion, "1000 A <INV> 1060", "related"),
            ("1000 A A[chrX:5[", "1000 N N[23:5[", "match"),
            ("1000 A A[chr2:5[", "1000 A A]chr2:5]", "related"),
            ("1000 A A[chr1:5000[", "5000 C ]chr1:1000]C", "related"),
            ("1000 A A[chr1:5000[", "1000 A <DEL> 4999", "related"),
            ("1000 A A[chr1:5000[", "1000 A <DEL> 2000", "unrelated"),
        ],
    );
}

#[test]
fn small_spellings_match_or_are_related() {
    let sequence = b"ACGTCRATGCAT".to_vec();
    check_outcomes(
        Some(&sequence),
        &[
            ("4 TCGA T", "4 TCRA T", "match"),
            ("6 AA A", "5 CNA CN", "match"),
            ("6 A T", "6 N T", "match"),
            ("5 C T", "4 TCNA T", "unrelated"),
            ("2 C T", "1 NNN N", "related"),
            ("4 T A", "4 T -T", "related"),
            ("2 C T", "2 T C", "exchanged"),
            ("2 C T", "2 G A", "related"),
            ("2 C T", "2 C A", "unrelated"),
            ("2 C T", "1 AC GT", "composite"),
            ("1 AC GT", "2 C T", "unrelated"),
            ("2 C T", "1 ACG TT", "composite"),
            ("2 C G", "1 ACG TT", "unrelated"),
            ("7 AT A", "8 TGCA GCAG", "composite"),
            ("2 CG T", "1 AC A", "related"),
        ],
    );
}
